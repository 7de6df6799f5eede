// `sitelog log dump`: inspects segment files without modifying them.
#include <nlohmann/json.hpp>

#include "log/scan/tail_diagnosis.h"
#include "log/segment_file.h"
#include "log/segments/log_directory.h"
#include "tools/backup/backup_set.h"
#include "tools/cli/commands.h"

namespace sitelog::cli {
namespace {

using Json = nlohmann::ordered_json;

struct DumpOptions {
  std::filesystem::path directory;
  std::uint64_t from_offset = 0;
  std::uint64_t to_offset = Lsn::max().get_offset();
  bool shows_frames = false;
  bool is_json = false;
};

// Prints as it goes, so memory does not grow with the log.
class ReportPrinter {
 public:
  explicit ReportPrinter(bool is_json) : is_json_(is_json) {}

  void print_entry(const Json& entry) {
    if (is_json_) {
      fmt::print("{}\n{}", entry_count_++ == 0 ? "[" : ",", entry.dump());
      return;
    }
    fmt::print("{}", entry.at("type").get<std::string>());
    for (const auto& field : entry.items()) {
      if (field.key() != "type") fmt::print(" {}={}", field.key(), field.value().dump());
    }
    fmt::print("\n");
  }

  void finish_report() const {
    if (is_json_) fmt::print("{}\n]\n", entry_count_ == 0 ? "[" : "");
  }

 private:
  const bool is_json_;
  std::uint64_t entry_count_ = 0;
};

Json describe_frame(const log::Frame& frame) {
  const log::FrameHeader header = frame.get_header();
  Json entry = {{"type", "frame"},
                {"epoch", get_number(header.epoch)},
                {"claim_id", fmt::format("{:016x}", header.claim_id)},
                {"lsn", header.lsn.get_offset()},
                {"end_lsn", frame.get_end_lsn().get_offset()},
                {"unix_time_us", header.unix_time_us},
                {"commit_lsn", header.commit_lsn.get_offset()},
                {"acked_lsns", Json::array()},
                {"positions", Json::array()}};
  for (const Lsn lsn : header.acked_lsns) entry["acked_lsns"].push_back(lsn.get_offset());
  for (const log::Record record : frame)
    entry["positions"].push_back(format_position({header.epoch, record.end_lsn}));
  return entry;
}

// Only the last segment of a node's log has no known end.
log::TailDiagnosis diagnose_segment(const DumpOptions& options, const log::SegmentFile& segment, Lsn lsn) {
  const log::LogDirectory directory(env::get_posix_file_system(), options.directory);
  // A repair in progress has saved the end, and may have overwritten the evidence for it.
  const std::optional<Lsn> end_lsn =
      segment.end_lsn != Lsn::max() ? segment.end_lsn : get_or_throw(directory.load_max_end_lsn());
  if (!end_lsn)
    return log::diagnose_tail(segment, lsn, directory.load_salt(), log::LogOptions{}.segment_bytes);
  return {.max_end_lsn = *end_lsn,
          .condition = lsn < *end_lsn ? log::LogCondition::kDamaged : log::LogCondition::kClean};
}

// Returns false if the segment is damaged.
bool dump_segment(const DumpOptions& options, const log::SegmentName& name, Lsn end_lsn,
                  ReportPrinter& printer) {
  const std::string file_name = log::format_segment_name(name);
  const log::SegmentFile segment{
      get_or_throw(env::get_posix_file_system().open_file(options.directory / file_name, env::OpenMode::kRead,
                                                          env::Caching::kDirect)),
      name.start_lsn, end_lsn};
  std::uint64_t frame_count = 0;
  std::uint64_t record_count = 0;
  const log::ScanResult scan =
      get_or_throw(log::scan_segment(segment, name.start_lsn, 4 * kMiB, [&](const log::Frame& frame) {
        ++frame_count;
        record_count += frame.get_record_count();
        if (options.shows_frames && frame.get_end_lsn() > Lsn{options.from_offset} &&
            frame.get_lsn() < Lsn{options.to_offset}) {
          printer.print_entry(describe_frame(frame));
        }
        return true;
      }));
  const log::TailDiagnosis diagnosis = diagnose_segment(options, segment, scan.end_lsn);
  Json entry = {{"type", "segment"},
                {"file", file_name},
                {"start_lsn", name.start_lsn.get_offset()},
                {"end_lsn", scan.end_lsn.get_offset()},
                {"frame_count", frame_count},
                {"record_count", record_count},
                {"condition", log::format_log_condition(diagnosis.condition)}};
  if (diagnosis.condition != log::LogCondition::kClean) entry["detail"] = log::describe_tail(scan, diagnosis);
  printer.print_entry(entry);
  return diagnosis.condition != log::LogCondition::kDamaged;
}

// Lists the segments of the manifest that the directory lacks, and returns their number.
unsigned dump_missing_segments(const DumpOptions& options, const admin::Backup& backup,
                               ReportPrinter& printer) {
  unsigned missing_count = 0;
  for (const admin::BackupFile& file : backup.manifest.files()) {
    const std::filesystem::path path = file.path();
    const std::optional<log::SegmentName> name = log::parse_segment_name(path.filename().native());
    if (path.parent_path() != "log" || !name || exists(options.directory / path.filename())) continue;
    const Lsn end_lsn = name->end_lsn.value_or(name->start_lsn + file.byte_count());
    if (end_lsn <= Lsn{options.from_offset} || name->start_lsn >= Lsn{options.to_offset}) continue;
    printer.print_entry({{"type", "segment"},
                         {"file", path.filename()},
                         {"start_lsn", name->start_lsn.get_offset()},
                         {"end_lsn", name->start_lsn.get_offset()},
                         {"frame_count", 0},
                         {"record_count", 0},
                         {"condition", log::format_log_condition(log::LogCondition::kDamaged)},
                         {"detail", "the backup's manifest lists this file, but it is missing"}});
    ++missing_count;
  }
  return missing_count;
}

void dump_log(DumpOptions options) {
  if (options.from_offset > options.to_offset) {
    throw std::runtime_error(
        fmt::format("--from-lsn {} exceeds --to-lsn {}", options.from_offset, options.to_offset));
  }
  if (std::filesystem::is_directory(options.directory / "log")) options.directory /= "log";
  const auto names = get_or_throw(log::list_segment_names(env::get_posix_file_system(), options.directory));
  if (names.empty())
    throw std::runtime_error(fmt::format("{} holds no log segments", options.directory.native()));

  // Only a node's log can end with an unfinished write. The names in a backup of release 0.1.0 have no end.
  const Result<admin::Backup> backup = admin::load_backup(options.directory / "..");
  const Lsn log_end_lsn = backup ? backup->get_position().lsn : Lsn::max();
  ReportPrinter printer(options.is_json);
  unsigned damaged_count = 0;
  for (std::size_t index = 0; index < names.size() && names[index].start_lsn < Lsn{options.to_offset};
       ++index) {
    const bool is_last = index + 1 == names.size();
    const Lsn end_lsn = std::min(names[index].end_lsn.value_or(Lsn::max()),
                                 is_last ? log_end_lsn : names[index + 1].start_lsn);
    if (end_lsn > Lsn{options.from_offset} && !dump_segment(options, names[index], end_lsn, printer))
      ++damaged_count;
  }
  if (backup) damaged_count += dump_missing_segments(options, *backup, printer);
  printer.finish_report();
  if (damaged_count > 0) throw std::runtime_error(fmt::format("damaged segments: {}", damaged_count));
  const std::filesystem::directory_entry parent(canonical(options.directory).parent_path());
  const bool is_of_backup = admin::has_backup_name(parent) && !exists(options.directory / "owner");
  if (!backup && (exists(parent.path() / "manifest") || is_of_backup)) {
    throw std::runtime_error(fmt::format("cannot check {} for missing segments: {}", parent.path().string(),
                                         backup.error().message));
  }
}

}  // namespace

void add_log_commands(CLI::App& application) {
  CLI::App& command =
      *application.add_subcommand("log", "Inspect a node's log files")
           ->require_subcommand(1)
           ->add_subcommand("dump", "Verify and list segments; the exit status is 1 if one is damaged");
  command.footer(
      "Modifies nothing. On a running node, the condition of the last segment can be wrong, because it\n"
      "changes during the scan.");
  const auto options = std::make_shared<DumpOptions>();
  command.add_option("directory,--dir", options->directory, "A node's data directory, or its log directory")
      ->required()
      ->check(CLI::ExistingDirectory);
  command.add_option("--from-lsn", options->from_offset, "Skip the log below this LSN")
      ->check(check_not_negative);
  command.add_option("--to-lsn", options->to_offset, "Skip the log from this LSN")->check(check_not_negative);
  command.add_flag("--frames", options->shows_frames, "Also list each frame and its transactions' positions");
  command.add_flag("--json", options->is_json, "Print a JSON array");
  command.callback([options] { dump_log(*options); });
}

}  // namespace sitelog::cli
