#include "ledger/change_feed.h"

#include <functional>
#include <vector>

#include "ledger/reply.h"
#include "store/model/key_spaces.h"
#include "store/record.h"

namespace sitelog::ledger {
namespace {

// Starts a change's map, whose `field_count` other fields follow.
void write_change_header(resp::Writer& writer, std::string_view type, store::Key key,
                         std::size_t field_count) {
  const bool has_id = store::get_key_space_info(key.space).has_ids;
  writer.write_map_header(2 + field_count);
  write_field(writer, "type", type);
  write_field(writer, has_id ? "id" : "key", key.name);
}

// The rows of the other key spaces only index what these changes say.
bool is_reported(const store::Change& change) { return change.key.space <= store::KeySpace::kReservationEnd; }

Result<> write_change(resp::Writer& writer, const store::Change& change, PayloadField payload,
                      const DictionaryFinder& find_dictionary) {
  std::string plain_bytes;
  const auto expand_field = [&](const std::optional<PayloadHash>& hash) -> Result<> {
    if (!payload.bytes || !hash || !hash->is_compressed()) return {};
    Result<std::string> bytes = expand_payload(*payload.bytes, *hash, find_dictionary);
    if (!bytes) return make_error("ERR {}", bytes.error().message);
    payload.bytes = plain_bytes = std::move(*bytes);
    return {};
  };
  if (change.key.space == store::KeySpace::kAccount) {
    const auto account = decode_account(change.value.value_or(""));
    if (!account) return tl::unexpected(make_corruption_error(change.key));
    const AccountReply fields = make_account_reply(*account);
    write_change_header(writer, "account", change.key, count_account_fields(fields));
    write_account_fields(writer, fields, std::nullopt);
  } else if (change.key.space == store::KeySpace::kTransfer) {
    const auto transfer = decode_transfer(change.value.value_or(""));
    if (!transfer) return tl::unexpected(make_corruption_error(change.key));
    SITELOG_RETURN_IF_ERROR(expand_field(transfer->payload_hash));
    write_change_header(writer, "transfer", change.key, count_transfer_fields(*transfer, payload));
    write_transfer_fields(writer, *transfer, payload);
  } else if (change.key.space == store::KeySpace::kReservationEnd) {
    const auto end = decode_reservation_end(change.value.value_or(""));
    if (!end) return tl::unexpected(make_corruption_error(change.key));
    SITELOG_RETURN_IF_ERROR(expand_field(end->payload_hash));
    write_change_header(writer, "reservation", change.key, count_reservation_fields(*end, payload));
    write_reservation_fields(writer, *end, payload);
  } else if (change.key.space == store::KeySpace::kMeta) {
    write_change_header(writer, "system", change.key, 0);
  } else if (change.value) {
    write_change_header(writer, "set", change.key, 1);
    write_field(writer, "value", change.value);
  } else {
    write_change_header(writer, "del", change.key, 0);
  }
  return {};
}

}  // namespace

Result<bool> write_log_transaction(resp::Writer& writer, std::string_view record, Position position,
                                   std::int64_t unix_time_us, Lsn payload_expiry_lsn, bool omits_payloads,
                                   const DictionaryFinder& find_dictionary) {
  std::vector<store::Change> changes;
  if (const auto decoded = store::decode_record(record, changes); !decoded) {
    return make_error("ERR invalid record at {}: {}", format_position(position), decoded.error().message);
  }
  std::erase_if(changes, std::not_fn(is_reported));
  writer.write_map_header(3);
  write_field(writer, "position", position);
  write_field(writer, "time", unix_time_us);
  writer.write_bulk_string("changes");
  writer.write_array_header(changes.size());
  const Lsn record_lsn{position.lsn.get_offset() - record.size()};
  bool has_expired_payload = false;
  for (const store::Change& change : changes) {
    PayloadField payload{.is_omitted = omits_payloads};
    if (!omits_payloads && !change.payload.bytes.empty()) {
      const bool has_expired =
          store::make_payload_reference(change, record.data(), record_lsn).address < payload_expiry_lsn;
      has_expired_payload |= has_expired;
      if (!has_expired) payload.bytes = change.payload.bytes;
    }
    SITELOG_RETURN_IF_ERROR(write_change(writer, change, payload, find_dictionary));
  }
  return has_expired_payload;
}

}  // namespace sitelog::ledger
