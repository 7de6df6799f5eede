#include "copy/file_verifier.h"

#include "log/segment_file.h"

namespace sitelog::replication {

FileVerifier::FileVerifier(const std::filesystem::path& name, FrameCheck check)
    : name_(name.filename()), check_(std::move(check)) {
  if (const auto segment_name = log::parse_segment_name(name.filename().native())) {
    end_lsn_ = verified_lsn_ = segment_name->start_lsn;
    named_end_lsn_ = segment_name->end_lsn;
    frames_.emplace(end_lsn_);
  }
}

Result<> FileVerifier::add_chunk(SharedBytes bytes,
                                 const std::function<void(const log::Frame&)>& visit_frame) {
  if (!frames_) return {};
  end_lsn_ = end_lsn_ + bytes.size();
  if (check_.accepts_damage) {
    if (end_lsn_ == named_end_lsn_) verified_lsn_ = end_lsn_;
    return {};
  }
  frames_->append_bytes(std::move(bytes));
  while (true) {
    const auto frame = frames_->take_frame();
    if (!frame)
      return make_error(ErrorCode::kCorruption, "the frame at lsn={} is invalid: {}", frames_->get_lsn(),
                        frame.error().message);
    if (!*frame) return {};
    if (check_.is_on_history && !check_.is_on_history(**frame)) {
      return make_error(ErrorCode::kCorruption,
                        "the history does not prescribe the frame of epoch={} at lsn={}",
                        (*frame)->get_epoch(), verified_lsn_);
    }
    verified_lsn_ = frames_->get_lsn();
    if (visit_frame) visit_frame(**frame);
  }
}

Result<> FileVerifier::verify_file(const CopyDisk& disk, const std::filesystem::path& path) const {
  if (!frames_) {
    const Result<> verified = disk.verify_store_file(path, name_.extension());
    return verified ? verified : wrap_error(verified.error(), "the copy of {} is damaged", name_.native());
  }
  if (verified_lsn_ == end_lsn_) return {};
  return make_error(ErrorCode::kCorruption, "the segment ends inside the frame at lsn={}", verified_lsn_);
}

}  // namespace sitelog::replication
