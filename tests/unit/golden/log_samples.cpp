// Frames, the files in `log/`, and the archive's log objects.
#include "archive/format/log_object.h"
#include "copy/missing_log.h"
#include "log/format/payload_table.h"
#include "log/log.h"
#include "log/segment_file.h"
#include "log/segments/log_directory.h"
#include "store/record.h"
#include "unit/golden/samples.h"

namespace sitelog::golden {
namespace {

using std::filesystem::path;

constexpr log::Salt kSalt{0x5a17};

env::FileSystem& get_disk() { return env::get_posix_file_system(); }

struct FrameContent {
  log::FrameHeader header;
  std::vector<std::vector<store::Change>> records;
  std::optional<log::Frame> owner;  // Of the bytes of decoded changes.
};

log::Frame build_frame(FrameContent content) {
  log::FrameBuilder builder;
  builder.start_frame(content.header.lsn, content.header.acked_lsns.size());
  for (std::vector<store::Change>& changes : content.records) store::append_record(changes, builder);
  return builder.seal(content.header);
}

FrameContent decode_frame(const log::Frame& frame) {
  FrameContent content{.header = frame.get_header(), .owner = frame};
  for (const log::Record record : frame)
    get_or_throw(store::decode_record(record.bytes, content.records.emplace_back()));
  return content;
}

// Its records have each kind of change: a value, an empty value, a deletion, and a value with a payload.
FrameContent make_frame_content(Lsn lsn, std::string_view payload = "payload") {
  using enum store::KeySpace;
  return {{.epoch = Epoch{3},
           .lsn = lsn,
           .unix_time_us = 1'800'000'000'000'001,
           .commit_lsn = Lsn{lsn.get_offset() / 2},
           .acked_lsns = {Lsn{lsn.get_offset() / 3}, Lsn{lsn.get_offset() / 4}},
           .claim_id = 0xc1a1},
          {{{{kKeyValue, "k"}, "v"}, {{kDeadline, "empty"}, ""}, {{kKeyValue, "deleted"}}},
           {{{kTransfer, "t1"}, "one", store::make_payload(payload)},
            {{kAccount, "a"}, "two"},
            {{kTransfer, "t2"}, "three", store::make_payload("second")}}}};
}

std::unique_ptr<log::Log> open_log(const path& directory) {
  return get_or_throw(
      log::Log::open(get_disk(), directory,
                     {.segment_bytes = env::kBlockBytes, .salt = static_cast<std::uint64_t>(kSalt)}, Lsn{}));
}

void add_directory_samples(Samples& samples) {
  samples.add_files(
      "log/segment", make_frame_content(Lsn{}),
      [](const path& directory, const FrameContent& content) {
        const auto log = open_log(directory);
        log->append(build_frame(content));
        get_or_throw(log->flush(/*may_prewrite=*/false));
      },
      [](const path& directory) {
        const auto log = open_log(directory);
        if (log->get_open_report().condition != log::LogCondition::kClean)
          throw std::runtime_error(log->get_open_report().detail);
        return decode_frame(get_or_throw(log->read_frames(Lsn{}, kMiB)).at(0));
      });
  samples.add_value("log/kept_segment_name", log::SegmentName{Lsn{10}, Lsn{20}}, log::format_segment_name,
                    [](const std::string& name) { return log::parse_segment_name(name).value(); });
  samples.add_value(
      "log/truncation_marker", log::WriteMarker{Lsn{10}, Lsn{20}, /*is_truncation=*/true},
      [](const log::WriteMarker& marker) {
        std::string bytes(log::WriteMarker::kBytes, '\0');
        marker.store(bytes.data(), Lsn{4064}, kSalt);
        return bytes;
      },
      [](const std::string& bytes) {
        return log::WriteMarker::parse(bytes.data(), Lsn{4064}, kSalt).value();
      });
  samples.add_files(
      "log/max_end_lsn", log::SavedBound{Lsn{30}, Lsn{20}, Lsn{10}},
      [](const path& directory, const log::SavedBound& bound) {
        get_or_throw(log::LogDirectory(get_disk(), directory).save_bound(bound));
      },
      [](const path& directory) {
        return get_or_throw(log::LogDirectory(get_disk(), directory).load_bound()).value();
      });
  samples.add_files(
      "log/whole_copy", true,
      [](const path& directory, bool is_copy) {
        if (is_copy) get_or_throw(log::mark_as_copy(get_disk(), directory));
      },
      [](const path& directory) { return log::LogDirectory(get_disk(), directory).is_marked_as_copy(); });
  samples.add_files(
      "log/missing_payloads", LsnRanges{{Lsn{10}, Lsn{20}}, {Lsn{300}, Lsn{400}}},
      [](const path& directory, const LsnRanges& ranges) {
        get_or_throw(replication::save_missing_log(get_disk(), directory, ranges));
      },
      [](const path& directory) {
        return get_or_throw(replication::load_missing_log(get_disk(), directory));
      });
}

void add_log_object_samples(Samples& samples) {
  const auto make_object = [](std::string_view payload) {
    archive::LogObject object{{.branch = {0xc1, Epoch{3}, 0xc1a1}, .previous_chain = {1, 2, 3}},
                              {build_frame(make_frame_content(Lsn{123'456'789'000}, payload))}};
    FrameContent second_content = make_frame_content(object.frames[0].get_end_lsn());
    ++second_content.header.unix_time_us;
    object.frames.push_back(build_frame(second_content));
    return object;
  };
  const auto encode_object = [](const archive::LogObject& object) {
    archive::EncodedLogObject encoded(object.header.branch, object.frames);
    encoded.set_previous_chain(object.header.previous_chain);
    return encoded;
  };
  const auto add_object = [&](const std::string& name, const archive::LogObject& object) -> Sample& {
    return samples.add_value(
        name, object, [=](const auto& value) { return std::string(encode_object(value).get_bytes()); },
        [](const std::string& bytes) { return get_or_throw(archive::decode_log_object(bytes)); });
  };
  // No compressor shrinks its frames by an eighth, so the block is stored as it is.
  std::string random_bytes;
  for (std::uint64_t seed = 0; seed < 256; ++seed) random_bytes += view_bytes(compute_checksum("", seed));
  const archive::LogObject plain_object = make_object(random_bytes);
  add_object("archive/log_object", plain_object);
  // Its second block starts within a frame.
  add_object("archive/compressed_log_object", make_object(std::string(archive::kLogBlockBytes, 'x')))
      .is_decode_only = true;
  const archive::EncodedLogObject encoded = encode_object(plain_object);
  samples.add_constant("archive/log_object_name", encoded.get_name());
  samples.add_constant("archive/chain_hash", std::string(view_bytes(encoded.get_header().compute_chain())));
}

}  // namespace

void add_log_samples(Samples& samples) {
  samples.add_value(
      "log/frame", make_frame_content(Lsn{1200}),
      [](const FrameContent& content) { return std::string(build_frame(content).get_bytes().get_view()); },
      [](const std::string& bytes) {
        return decode_frame(get_or_throw(log::parse_first_frame(SharedBytes(bytes))));
      });
  add_directory_samples(samples);
  add_log_object_samples(samples);
}

}  // namespace sitelog::golden
