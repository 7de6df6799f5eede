#include "store/model/archive_coverage.h"

namespace sitelog::store {

void append_archive_coverage(std::string& output, const ArchiveCoverage& coverage) {
  append_varint(output, coverage.hold_lsn.value_or(Lsn::max()).get_offset());
  append_varint(output, coverage.ranges.size());
  for (const LsnRange& range : coverage.ranges) {
    append_varint(output, range.begin.get_offset());
    append_varint(output, range.end.get_offset());
  }
}

ArchiveCoverage read_archive_coverage(ByteReader& reader) {
  ArchiveCoverage coverage;
  if (const Lsn hold_lsn{reader.read_varint()}; hold_lsn != Lsn::max()) coverage.hold_lsn = hold_lsn;
  for (std::uint64_t count = reader.read_varint(); count > 0 && !reader.has_failed(); --count)
    coverage.ranges.push_back({Lsn{reader.read_varint()}, Lsn{reader.read_varint()}});
  return coverage;
}

}  // namespace sitelog::store
