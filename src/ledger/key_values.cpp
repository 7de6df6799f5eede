#include "ledger/execution.h"
#include "resp/text.h"

namespace sitelog::ledger {

Reply get_value(Execution& execution) {
  const auto value = execution.get_version(0).value;
  if (!value) return {NullReply{}};
  return {std::string(*value)};
}

Reply get_values(const Command& command, Execution& execution, std::size_t max_bytes) {
  std::size_t byte_count = 0;
  std::vector<std::optional<std::string_view>> values(command.get_key_count());
  for (std::uint32_t index = 0; index < values.size(); ++index) {
    values[index] = execution.get_version(index).value;
    byte_count += values[index].value_or("").size();
  }
  if (byte_count > max_bytes) return {OversizedReply{byte_count}};
  return {ValueList(values.begin(), values.end())};
}

Reply count_present_keys(const Command& command, Execution& execution) {
  std::int64_t present_count = 0;
  for (std::uint32_t index = 0; index < command.get_key_count(); ++index) {
    if (execution.get_version(index).value) ++present_count;
  }
  return {present_count};
}

bool has_expected_value(const Command& command, Execution& execution) {
  return execution.get_version(0).value == command.expected_value;
}

Reply set_values(const Command& command, Execution& execution) {
  if (command.kind == CommandKind::kSetIfPresent) {
    if (!execution.get_version(0).value) return {NullReply{}};
  } else if (command.kind != CommandKind::kSet && !has_expected_value(command, execution)) {
    return {NullReply{}};
  }
  for (std::uint32_t index = 0; index < command.get_key_count(); ++index) {
    execution.put_value(index, command.values[index]);
  }
  return make_logged_reply(OkReply{});
}

// Flattened for the same reason as execute_transfer.
[[gnu::flatten]] Reply delete_keys(const Command& command, Execution& execution) {
  std::int64_t deleted_count = 0;
  for (std::uint32_t index = 0; index < command.get_key_count(); ++index) {
    if (!execution.get_version(index).value) continue;
    execution.remove_value(index);
    ++deleted_count;
  }
  return deleted_count > 0 ? make_logged_reply(deleted_count) : Reply{deleted_count};
}

Reply increment_value(const Command& command, Execution& execution) {
  const auto number = resp::parse_integer(execution.get_version(0).value.value_or("0"));
  if (!number) return {Error{"ERR value is not an integer or out of range"}};
  std::int64_t sum = 0;
  if (__builtin_add_overflow(*number, command.amount, &sum)) {
    return {Error{"ERR increment or decrement would overflow"}};
  }
  const fmt::format_int text(sum);
  execution.put_value(0, {text.data(), text.size()});
  return make_logged_reply(sum);
}

}  // namespace sitelog::ledger
