#include "ledger/change_feed.h"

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
  writer.write_bulk_string("type");
  writer.write_bulk_string(type);
  writer.write_bulk_string(has_id ? "id" : "key");
  writer.write_bulk_string(key.name);
}

// Returns false if the value does not decode.
bool write_change(resp::Writer& writer, const store::Change& change) {
  if (change.key.space == store::KeySpace::kAccount) {
    const auto account = decode_account(change.value.value_or(""));
    if (!account) return false;
    write_change_header(writer, "account", change.key, kAccountFieldCount);
    write_account_fields(writer, make_account_reply(*account), std::nullopt);
  } else if (change.key.space == store::KeySpace::kTransfer) {
    const auto transfer = decode_transfer(change.value.value_or(""));
    if (!transfer) return false;
    const auto payload = change.payload.bytes.empty() ? std::nullopt : std::optional(change.payload.bytes);
    write_change_header(writer, "transfer", change.key, count_transfer_fields(*transfer, payload));
    write_transfer_fields(writer, *transfer, payload);
  } else if (change.key.space == store::KeySpace::kMeta) {
    write_change_header(writer, "system", change.key, 0);
  } else if (change.value) {
    write_change_header(writer, "set", change.key, 1);
    writer.write_bulk_string("value");
    writer.write_bulk_string(*change.value);
  } else {
    write_change_header(writer, "del", change.key, 0);
  }
  return true;
}

}  // namespace

Result<bool> write_log_transaction(resp::Writer& writer, std::string_view record, Position position,
                                   std::int64_t unix_time_us, Lsn payload_expiry_lsn) {
  std::vector<store::Change> changes;
  if (const auto decoded = store::decode_record(record, changes); !decoded) {
    return make_error("ERR invalid record at {}: {}", format_position(position), decoded.error().message);
  }
  writer.write_map_header(3);
  writer.write_bulk_string("position");
  writer.write_position(position);
  writer.write_bulk_string("time");
  writer.write_integer(unix_time_us);
  writer.write_bulk_string("changes");
  writer.write_array_header(changes.size());
  const Lsn record_lsn{position.lsn.get_offset() - record.size()};
  bool has_expired_payload = false;
  for (store::Change& change : changes) {
    if (store::make_payload_reference(change, record.data(), record_lsn).address < payload_expiry_lsn) {
      has_expired_payload |= !change.payload.bytes.empty();
      change.payload = {};
    }
    if (!write_change(writer, change)) return tl::unexpected(make_corruption_error(change.key));
  }
  return has_expired_payload;
}

}  // namespace sitelog::ledger
