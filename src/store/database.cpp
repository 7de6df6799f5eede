#include "store/database.h"

#include <algorithm>

#include "base/check.h"
#include "store/applier.h"
#include "store/loader.h"
#include "store/replayer.h"
#include "store/row_collector.h"
#include "store/tail/tail.h"

namespace sitelog::store {
namespace {

// Requires Tail::lock_applied_mark and applied <= lsn <= visible.
std::shared_ptr<const Snapshot> make_snapshot(const Tail& tail, Lsn lsn, std::optional<KeySpace> space) {
  const FrameMark end = tail.get_frames().find_mark(lsn);
  RowCollector collector;
  collector.collect_rows(tail.get_arena(), tail.get_applied_mark(), end, space);
  std::shared_ptr<const StorageSnapshot> base = Tail::Reader(tail).get_base();
  if (space) base = base->select_space(*space);
  return std::make_shared<const Snapshot>(end.position, std::move(base), std::move(collector.get_rows()));
}

// The log has the payload unless it was trimmed, and then the Storage already had it, so the order matters.
Result<std::string> read_payload_bytes(const PayloadReference& payload, const log::Log& log,
                                       const Storage& storage) {
  const auto logged = log.read_bytes(payload.address, payload.size);
  if (logged && payload.matches(make_payload(logged->get_view()))) return std::string(logged->get_view());
  if (logged) log.report_damage(payload.address);

  auto stored = storage.read_payload(payload.address);
  if (stored && *stored && payload.matches(make_payload(**stored))) return std::move(**stored);

  const char* stored_problem = stored && *stored ? "checksum mismatch" : "absent";
  return make_error("cannot read the payload of {} bytes at lsn={}: log: {}; store: {}", payload.size,
                    payload.address, logged ? "checksum mismatch" : logged.error().message,
                    stored ? stored_problem : stored.error().message);
}

}  // namespace

Database::Database(const DatabaseOptions& options, Storage& storage, const log::Log& log)
    : storage_(storage),
      log_(log),
      payload_cache_(options.payload_cache_bytes),
      tail_(std::make_unique<Tail>(options.tail_bytes, storage.get_applied_state().position,
                                   storage.create_snapshot())),
      replayer_(std::make_unique<Replayer>(*tail_, log)),
      applier_(std::make_unique<Applier>(options, *tail_, storage, log)) {}

Database::~Database() = default;

Result<LoadStatus> Database::read(ReadSet& keys, IoMode mode) const {
  return Loader(*tail_, keys, mode).read();
}

Result<LoadStatus> Database::prefetch(ReadSet& keys, IoMode mode) const {
  return Loader(*tail_, keys, mode).prefetch();
}

Result<std::optional<std::string>> Database::read_payload(const PayloadReference& payload) const {
  if (payload.size == 0) return std::string();
  if (std::optional<std::string> bytes = read_cached_payload(payload)) return bytes;
  Result<std::string> bytes = read_payload_bytes(payload, log_, storage_);
  // Checked last: the payload may expire, and be deleted, during the read.
  const Result<std::optional<PayloadExpiry>> expiry = read_payload_expiry(IoMode::kBlocking);
  if (!expiry) return tl::unexpected(expiry.error());
  if (payload.address < expiry->value().lsn) return std::nullopt;
  if (!bytes) return tl::unexpected(bytes.error());
  payload_cache_.insert_payload(payload, *bytes);
  return std::move(*bytes);
}

std::optional<std::string> Database::read_cached_payload(const PayloadReference& payload) const {
  std::optional<std::string> bytes = payload_cache_.find_payload(payload);
  if (!bytes) {
    const std::optional<SharedBytes> logged = log_.read_cached_bytes(payload.address, payload.size);
    if (!logged || !payload.matches(make_payload(logged->get_view()))) return std::nullopt;
    payload_cache_.insert_payload(payload, bytes.emplace(logged->get_view()));
  }
  const std::optional<PayloadExpiry> expiry =
      read_payload_expiry(IoMode::kNonBlocking).value_or(std::nullopt);
  if (!expiry || payload.address < expiry->lsn) return std::nullopt;
  return bytes;
}

Result<std::optional<PayloadExpiry>> Database::read_payload_expiry(IoMode mode) const {
  thread_local ReadSet keys;
  keys.clear();
  const ReadSet::Index index = keys.add_key(kPayloadExpiryKey);
  return read(keys, mode).map([&](LoadStatus status) -> std::optional<PayloadExpiry> {
    if (status != LoadStatus::kLoaded) return std::nullopt;
    const Version version = keys.get_version(index);
    return PayloadExpiry{decode_payload_expiry(version.value), version.position};
  });
}

Result<Lsn> Database::scan_applied_rows(KeySpace space, const KeyRange& range,
                                        const RowVisitor& visit) const {
  const auto [base, lsn] = [&] {
    const Tail::Reader reader(*tail_);
    return std::pair(reader.get_base(), reader.get_applied_mark().position.lsn);
  }();
  SITELOG_RETURN_IF_ERROR(base->scan_range(space, range, visit));
  return lsn;
}

std::shared_ptr<const Snapshot> Database::create_snapshot(std::optional<KeySpace> space) const {
  const auto lock = tail_->lock_applied_mark();
  return make_snapshot(*tail_, get_visible_lsn(), space);
}

Result<std::shared_ptr<const Snapshot>> Database::create_snapshot_at(Lsn lsn) const {
  const auto lock = tail_->lock_applied_mark();
  const Lsn applied_lsn = get_applied_position().lsn;
  const Lsn visible_lsn = get_visible_lsn();
  if (lsn < applied_lsn || lsn > visible_lsn) {
    return make_error("lsn={} is not between applied_lsn={} and visible_lsn={}", lsn, applied_lsn,
                      visible_lsn);
  }
  return make_snapshot(*tail_, lsn, std::nullopt);
}

Position Database::hold_apply(Lsn max_lsn) { return applier_->hold_position(max_lsn); }

void Database::release_apply() { applier_->release_position(); }

Lsn Database::get_replayed_lsn() const { return tail_->get_frames().get_replayed_lsn(); }

Lsn Database::get_visible_lsn() const { return get_visible_position().lsn; }

Position Database::get_visible_position() const { return tail_->get_frames().get_visible_position(); }

Position Database::get_applied_position() const { return tail_->get_applied_mark().position; }

Position Database::get_durable_position() const { return storage_.get_durable_state().position; }

std::vector<LsnRange> Database::get_log_payload_ranges() const {
  return storage_.get_durable_state().log_payload_ranges;
}

bool Database::is_tail_full() const { return tail_->is_full(); }

std::uint64_t Database::get_unapplied_tail_bytes() const { return tail_->get_unapplied_bytes(); }

Result<bool> Database::replay_step() { return replayer_->replay_step(); }

bool Database::try_replay_new_frames() { return replayer_->try_replay_new_frames(); }

Result<bool> Database::apply_step(bool force) {
  tail_->prepare_memory();
  return applier_->apply_step(force);
}

void Database::set_commit_lsn(Lsn commit_lsn) { tail_->get_frames().set_commit_lsn(commit_lsn); }

void Database::set_flushed_lsn(Lsn flushed_lsn) { applier_->set_flushed_lsn(flushed_lsn); }

Result<> Database::truncate(Lsn lsn) {
  return replayer_->truncate(lsn).map(
      [&] { applier_->set_flushed_lsn(std::min(applier_->get_flushed_lsn(), lsn)); });
}

void Database::start_executing(Epoch epoch) { replayer_->start_executing(epoch); }

void Database::finish_frame(const log::Frame& frame) {
  SITELOG_CHECK(tail_->get_executing_epoch() == frame.get_epoch() && frame.get_lsn() == get_replayed_lsn(),
                "frame epoch={} lsn={}; executing epoch={} replayed_lsn={}", frame.get_epoch(),
                frame.get_lsn(), tail_->get_executing_epoch().value_or(Epoch{}), get_replayed_lsn());
  tail_->finish_frame({frame.get_epoch(), frame.get_end_lsn()}, get_trusted_time_us(frame),
                      frame.get_claim_id());
}

std::int64_t Database::get_log_time_us() const {
  return std::max(storage_.get_applied_state().log_time_us, tail_->get_log_time_us());
}

void Database::stop_executing() { replayer_->stop_executing(); }

}  // namespace sitelog::store
