#include "monitor/sentinel_query.h"

#include "base/feature_level.h"
#include "resp/text.h"

namespace sitelog::monitor {
namespace {

using Fields = std::vector<std::pair<std::string_view, std::string>>;

// Sentinel sends every value as a string, in RESP3 too.
void write_instance(const Instance& instance, std::string_view role, const std::string& name,
                    const Fields& role_fields, resp::Writer& writer) {
  Fields fields{{"name", name},
                {"ip", instance.host},
                {"port", std::to_string(instance.port)},
                {"runid", instance.name},
                {"flags", fmt::format("{}{}", role, instance.is_down ? ",s_down,disconnected" : "")}};
  fields.insert(fields.end(), role_fields.begin(), role_fields.end());
  writer.write_map_header(fields.size());
  for (const auto& [field_name, value] : fields) {
    writer.write_bulk_string(field_name);
    writer.write_bulk_string(value);
  }
}

void write_primary(const Discovery& discovery, resp::Writer& writer) {
  write_instance(*discovery.primary, "master", std::string(kServiceName),
                 {{"role-reported", "master"},
                  {"config-epoch", std::to_string(discovery.epoch)},
                  {"num-slaves", std::to_string(discovery.standbys.size())},
                  {"num-other-sentinels", std::to_string(discovery.other_monitors.size())},
                  {"quorum", "1"}},
                 writer);
}

void write_standbys(const Discovery& discovery, resp::Writer& writer) {
  writer.write_array_header(discovery.standbys.size());
  for (const Instance& standby : discovery.standbys) {
    write_instance(standby, "slave", fmt::format("{}:{}", standby.host, standby.port),
                   {{"role-reported", "slave"},
                    {"master-link-status", standby.is_down || discovery.primary->is_down ? "err" : "ok"},
                    {"master-host", discovery.primary->host},
                    {"master-port", std::to_string(discovery.primary->port)}},
                   writer);
  }
}

void write_monitors(const Discovery& discovery, resp::Writer& writer) {
  writer.write_array_header(discovery.other_monitors.size());
  for (const Instance& monitor : discovery.other_monitors)
    write_instance(monitor, "sentinel", monitor.name, {}, writer);
}

// Redis names a failed primary until it is replaced. A null instead makes clients ask the next monitor,
// rather than wait for a connection timeout.
void write_primary_address(const Discovery& discovery, std::string_view service_name, resp::Writer& writer) {
  if (service_name != kServiceName || !discovery.has_serving_primary()) {
    return writer.write_null_array();
  }
  writer.write_string_array({discovery.primary->host, std::to_string(discovery.primary->port)});
}

}  // namespace

void write_sentinel_reply(const Discovery& discovery, resp::Arguments arguments, resp::Writer& writer) {
  const auto is_subcommand = [&](std::string_view name, std::size_t argument_count) {
    return arguments.size() == argument_count && resp::matches_keyword(arguments[1], name);
  };
  const auto write_for_service = [&](void (*write)(const Discovery&, resp::Writer&)) {
    if (arguments[2] == kServiceName && discovery.primary) return write(discovery, writer);
    writer.write_error("ERR No such master with that name");
  };
  if (is_subcommand("MASTERS", 2)) {
    writer.write_array_header(discovery.primary ? 1 : 0);
    if (discovery.primary) write_primary(discovery, writer);
  } else if (is_subcommand("GET-MASTER-ADDR-BY-NAME", 3)) {
    write_primary_address(discovery, arguments[2], writer);
  } else if (is_subcommand("MASTER", 3)) {
    write_for_service(write_primary);
  } else if (is_subcommand("REPLICAS", 3) || is_subcommand("SLAVES", 3)) {
    write_for_service(write_standbys);
  } else if (is_subcommand("SENTINELS", 3)) {
    write_for_service(write_monitors);
  } else {
    writer.write_error(fmt::format(
        "ERR unknown subcommand or wrong number of arguments for {}; SENTINEL supports MASTERS, and "
        "MASTER, REPLICAS, SLAVES, SENTINELS or GET-MASTER-ADDR-BY-NAME followed by '{}'",
        resp::quote_text(arguments[1]), kServiceName));
  }
}

void write_info_reply(const Discovery& discovery, resp::Writer& writer) {
  std::string text = fmt::format(
      "# Server\r\nsitelog_version:{}\r\nredis_mode:sentinel\r\nloading:0\r\n\r\n# "
      "Sentinel\r\nsentinel_masters:{}\r\n",
      get_release().name, discovery.primary ? 1 : 0);
  if (const auto& primary = discovery.primary) {
    text += fmt::format("master0:name={},status={},address={}:{},slaves={},sentinels={}\r\n", kServiceName,
                        primary->is_down ? "sdown" : "ok", primary->host, primary->port,
                        discovery.standbys.size(), discovery.other_monitors.size() + 1);
  }
  writer.write_verbatim_text(text);
}

}  // namespace sitelog::monitor
