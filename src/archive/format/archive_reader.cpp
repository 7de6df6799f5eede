#include "archive/format/archive_reader.h"

#include <algorithm>
#include <numeric>
#include <ranges>

#include "archive/format/object_download.h"

namespace sitelog::archive {
namespace {

constexpr std::size_t kMaxCachedIndexCount = 1024;  // About 3 KiB each.
constexpr auto kFailurePenalty = std::chrono::seconds(30);

// Returns the log from `start_lsn` to `end_lsn`, which lie in the object.
Result<SharedBytes> read_log_range(ObjectStore& store, const std::string& name, const LogObjectIndex& index,
                                   Lsn start_lsn, Lsn end_lsn) {
  const std::size_t first = (start_lsn - index.header.start_lsn) / kLogBlockBytes;
  const std::size_t last = (end_lsn - index.header.start_lsn - 1) / kLogBlockBytes;
  const auto blocks = std::span(index.blocks).subspan(first, last - first + 1);
  const std::uint64_t offset = blocks.front().offset;
  return store.read_range(name, offset, blocks.back().offset + blocks.back().stored_bytes - offset)
      .and_then([&](const SharedBytes& bytes) { return decode_log_blocks(blocks, bytes.get_view()); })
      .map([&](const SharedBytes& log) {
        return log.make_slice(start_lsn - blocks.front().lsn, end_lsn - start_lsn);
      });
}

// Returns the highest end LSN among the log objects under `prefix`, which lies `depth` levels above them.
Result<Lsn> find_last_under(ObjectStore& store, const BranchId& branch, const std::string& prefix,
                            int depth) {
  const auto names = depth == 0 ? store.list_after(prefix, "", SIZE_MAX) : store.list_directories(prefix);
  SITELOG_RETURN_IF_ERROR(names);
  for (const std::string& name : std::views::reverse(*names)) {
    Result<Lsn> lsn = depth == 0 ? parse_log_object_name(branch, name).value_or(Lsn{})
                                 : find_last_under(store, branch, prefix + name + '/', depth - 1);
    if (!lsn || *lsn != Lsn{}) return lsn;
  }
  return Lsn{};
}

}  // namespace

ArchiveReader::ArchiveReader(Locations locations, const BranchId& branch)
    : locations_(std::move(locations)), branch_(branch), states_(locations_.size()) {}

Result<SharedBytes> ArchiveReader::read_bytes(Lsn lsn, std::size_t byte_count) {
  std::string result;
  while (result.size() < byte_count) {
    const Lsn start_lsn = lsn + result.size();
    SITELOG_RETURN_IF_ERROR(visit_object(start_lsn, [&](ObjectStore& store, const auto& name,
                                                        const auto& index) {
      return read_log_range(store, name, index, start_lsn, std::min(lsn + byte_count, index.header.end_lsn))
          .map([&](const SharedBytes& bytes) { result += bytes.get_view(); });
    }));
  }
  return SharedBytes(std::move(result));
}

Result<std::vector<log::Frame>> ArchiveReader::read_frames(Lsn lsn, std::size_t max_bytes) {
  const Lsn limit_lsn = lsn + std::clamp<std::size_t>(max_bytes, 1, kMaxObjectLogBytes);
  std::vector<log::Frame> frames;
  const auto read = [&](ObjectStore& store, const std::string& name,
                        const LogObjectIndex& index) -> Result<> {
    const Lsn start_lsn = index.blocks[(lsn - index.header.start_lsn) / kLogBlockBytes].frame_lsn;
    // The first block that starts in a later frame than the one at `lsn` bounds that frame.
    const auto next_block = std::ranges::upper_bound(index.blocks, lsn, {}, &LogBlock::frame_lsn);
    const Lsn end_lsn = next_block == index.blocks.end()
                            ? index.header.end_lsn
                            : std::min(std::max(next_block->frame_lsn, limit_lsn), index.header.end_lsn);
    Result<std::vector<log::Frame>> parsed =
        read_log_range(store, name, index, start_lsn, end_lsn).and_then([&](const SharedBytes& bytes) {
          return parse_whole_frames(start_lsn, bytes);
        });
    SITELOG_RETURN_IF_ERROR(parsed);
    frames = std::move(*parsed);
    std::erase_if(frames, [&](const log::Frame& frame) {
      return frame.get_end_lsn() <= lsn || (frame.get_lsn() > lsn && frame.get_end_lsn() > limit_lsn);
    });
    if (frames.empty()) return make_error(ErrorCode::kCorruption, "it has no frame at lsn={}", lsn);
    return {};
  };
  return visit_object(lsn, read).map([&] { return std::move(frames); });
}

Result<LogObject> ArchiveReader::read_object(Lsn lsn) {
  Result<LogObject> object;
  const auto read = [&](ObjectStore& store, const std::string& name,
                        const LogObjectIndex& index) -> Result<> {
    object = store.read_object(name).and_then(
        [](const SharedBytes& bytes) { return decode_log_object(bytes.get_view()); });
    SITELOG_RETURN_IF_ERROR(object);
    if (object->header != index.header) return make_error(ErrorCode::kCorruption, "its header has changed");
    return {};
  };
  SITELOG_RETURN_IF_ERROR(visit_object(lsn, read));
  return object;
}

Result<LogObjectHeader> ArchiveReader::read_header(Lsn lsn) {
  LogObjectHeader header;
  SITELOG_RETURN_IF_ERROR(visit_object(lsn, [&](ObjectStore&, const auto&, const auto& index) -> Result<> {
    header = index.header;
    return {};
  }));
  return header;
}

Result<std::vector<Branch>> ArchiveReader::load_lineage() {
  if (const Result<BranchId> oldest = find_branch(Lsn{}); !oldest) return tl::unexpected(oldest.error());
  const std::lock_guard lock(mutex_);
  return lineage_;
}

// Returns the oldest branch for an `lsn` before the archive's start.
Result<BranchId> ArchiveReader::find_branch(Lsn lsn) {
  Locations ordered;
  for (const std::size_t index : order_locations()) ordered.push_back(locations_[index]);
  std::unique_lock lock(mutex_);
  std::vector<Branch> lineage = lineage_;
  lock.unlock();
  SITELOG_RETURN_IF_ERROR(extend_lineage(ordered, branch_, lsn, lineage));
  lock.lock();
  if (lineage.size() > lineage_.size()) lineage_ = lineage;
  const auto branch =
      std::ranges::find_if(lineage, [&](const Branch& entry) { return entry.base_lsn <= lsn; });
  return branch == lineage.end() ? lineage.back().id : branch->id;
}

std::vector<std::size_t> ArchiveReader::order_locations() {
  std::vector<std::size_t> indexes(locations_.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  const TimePoint now = std::chrono::steady_clock::now();
  const std::lock_guard lock(mutex_);
  std::ranges::stable_sort(indexes, {},
                           [&](std::size_t index) { return std::max(now, states_[index].penalty_end_time); });
  return indexes;
}

Result<> ArchiveReader::visit_object(Lsn lsn, const ObjectVisitor& visit) {
  const Result<BranchId> branch = find_branch(lsn);
  SITELOG_RETURN_IF_ERROR(branch);
  LocationErrors errors;
  for (const std::size_t index : order_locations()) {
    const Result<> result = visit_copy(index, *branch, lsn, visit);
    if (result) return {};
    errors.add_error(*locations_[index], result.error());
    const std::lock_guard lock(mutex_);
    if (result.error().code == ErrorCode::kIo)
      states_[index].penalty_end_time = std::chrono::steady_clock::now() + kFailurePenalty;
  }
  return errors.make_merged_error(fmt::format("lsn={}", lsn));
}

Result<> ArchiveReader::visit_copy(std::size_t location_index, const BranchId& branch, Lsn lsn,
                                   const ObjectVisitor& visit) {
  std::map<Lsn, IndexPointer>& cache = states_[location_index].indexes;
  const auto visit_index = [&](const IndexPointer& index) -> Result<> {
    const std::string name = format_log_object_name(branch, index->header.end_lsn);
    const Result<> result = visit(*locations_[location_index], name, *index);
    if (result) return {};
    const std::lock_guard lock(mutex_);
    cache.erase(index->header.end_lsn);
    return wrap_error(result.error(), "{}", name);
  };
  std::unique_lock lock(mutex_);
  const auto entry = cache.upper_bound(lsn);
  const IndexPointer cached = entry == cache.end() ? nullptr : entry->second;
  lock.unlock();
  if (cached && cached->header.start_lsn <= lsn && cached->header.branch == branch) {
    // A repair may have replaced the object by one that is compressed differently.
    Result<> result = visit_index(cached);
    if (result || result.error().code != ErrorCode::kCorruption) return result;
  }
  return load_index(location_index, branch, lsn).and_then(visit_index);
}

Result<ArchiveReader::IndexPointer> ArchiveReader::load_index(std::size_t location_index,
                                                              const BranchId& branch, Lsn lsn) {
  ObjectStore& store = *locations_[location_index];
  const Result<std::vector<Lsn>> end_lsns = list_log_objects(store, branch, lsn, 1);
  SITELOG_RETURN_IF_ERROR(end_lsns);
  if (end_lsns->empty()) return make_error(ErrorCode::kNotFound, "no object ends after it");
  Result<LogObjectIndex> index = read_log_object_index(store, branch, end_lsns->front());
  SITELOG_RETURN_IF_ERROR(index);
  if (index->header.start_lsn > lsn)
    return make_error(ErrorCode::kNotFound, "the next object starts at lsn={}", index->header.start_lsn);

  const std::lock_guard lock(mutex_);
  std::map<Lsn, IndexPointer>& cache = states_[location_index].indexes;
  if (cache.size() >= kMaxCachedIndexCount) cache.clear();
  return cache[end_lsns->front()] = std::make_shared<const LogObjectIndex>(std::move(*index));
}

Result<LogObjectIndex> read_log_object_index(ObjectStore& store, const BranchId& branch, Lsn end_lsn) {
  const std::string name = format_log_object_name(branch, end_lsn);
  Result<LogObjectIndex> index =
      store.read_range(name, 0, kMaxLogIndexBytes).and_then([](const SharedBytes& bytes) {
        return parse_log_object_index(bytes.get_view());
      });
  if (!index) return wrap_error(index.error(), "{}", name);
  if (index->header.branch != branch || index->header.end_lsn != end_lsn)
    return make_error(ErrorCode::kCorruption, "{} has the header of another object", name);
  return index;
}

Result<std::vector<Lsn>> list_log_objects(ObjectStore& store, const BranchId& branch, Lsn lsn,
                                          std::size_t max_count) {
  std::vector<Lsn> end_lsns;
  std::string last_name = format_log_object_name(branch, lsn);
  while (end_lsns.size() < max_count) {
    const std::size_t count = max_count - end_lsns.size();
    const auto names = store.list_after(format_log_prefix(branch), last_name, count);
    SITELOG_RETURN_IF_ERROR(names);
    for (const std::string& name : *names) {
      if (const std::optional<Lsn> end_lsn = parse_log_object_name(branch, name))
        end_lsns.push_back(*end_lsn);
    }
    if (names->size() < count) break;
    last_name = names->back();
  }
  return end_lsns;
}

Result<Lsn> find_last_log_object(ObjectStore& store, const BranchId& branch) {
  return find_last_under(store, branch, format_log_prefix(branch), /*depth=*/2);
}

}  // namespace sitelog::archive
