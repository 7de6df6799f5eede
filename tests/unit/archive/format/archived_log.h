#pragma once

#include <random>

#include "archive/format/archive_reader.h"
#include "archive/format/object_upload.h"
#include "support/faulty_object_store.h"

namespace sitelog::archive {

// A seeded log, and its objects in two locations. Log time is the frame's LSN.
struct ArchivedLog {
  ArchivedLog() { start_branch({.id = {7, Epoch{0}, 0}}); }

  void start_branch(const Branch& new_branch) {
    branch = new_branch;
    chain = branch.base_chain;
    bytes.resize(branch.base_lsn.get_offset());
    for (const auto& store : stores) get_or_throw(upload_branch(*store, branch));
  }

  std::vector<log::Frame> make_frames(const std::vector<std::size_t>& record_sizes, bool is_compressible) {
    std::vector<log::Frame> frames;
    for (const std::size_t size : record_sizes) {
      std::string record(size, 'x');
      if (!is_compressible) std::ranges::generate(record, std::ref(random));
      const Lsn lsn{bytes.size()};
      builder.start_frame(lsn, 0);
      builder.append_record(record);
      frames.push_back(builder.seal({Epoch{1}, lsn, static_cast<std::int64_t>(lsn.get_offset())}));
      bytes += frames.back().get_bytes().get_view();
    }
    return frames;
  }

  EncodedLogObject add_object(const std::vector<std::size_t>& record_sizes, bool is_compressible = false) {
    EncodedLogObject object(branch.id, make_frames(record_sizes, is_compressible));
    object.set_previous_chain(chain);
    chain = object.get_header().compute_chain();
    for (const auto& store : stores) get_or_throw(upload_log_object(*store, object));
    return object;
  }

  Locations get_locations() const { return {stores.begin(), stores.end()}; }

  std::array<std::shared_ptr<test_support::FaultyObjectStore>, 2> stores{
      std::make_shared<test_support::FaultyObjectStore>("first://"),
      std::make_shared<test_support::FaultyObjectStore>("second://")};
  Branch branch;
  Sha256 chain{};
  std::string bytes;
  log::FrameBuilder builder;
  std::mt19937 random{1};
};

}  // namespace sitelog::archive
