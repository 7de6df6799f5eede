#include "copy/file_verifier.h"

#include "log/segment_file.h"

namespace sitelog::replication {

FileVerifier::FileVerifier(const std::filesystem::path& name) : name_(name.filename()) {
  if (const auto segment_name = log::parse_segment_name(name.filename().native())) {
    end_lsn_ = segment_name->start_lsn;
    frames_.emplace(end_lsn_);
  }
}

Result<> FileVerifier::add_chunk(SharedBytes bytes,
                                 const std::function<void(const log::Frame&)>& visit_frame) {
  if (!frames_) return {};
  end_lsn_ = end_lsn_ + bytes.size();
  frames_->append_bytes(std::move(bytes));
  while (true) {
    const auto frame = frames_->take_frame();
    if (!frame)
      return make_error(ErrorCode::kCorruption, "the frame at lsn={} is invalid: {}", frames_->get_lsn(),
                        frame.error().message);
    if (!*frame) return {};
    if (visit_frame) visit_frame(**frame);
  }
}

Result<> FileVerifier::verify_file(const CopyDisk& disk, const std::filesystem::path& path) const {
  if (!frames_) {
    const Result<> verified = disk.verify_store_file(path, name_.extension());
    return verified ? verified : wrap_error(verified.error(), "the copy of {} is damaged", name_.native());
  }
  if (frames_->get_lsn() == end_lsn_) return {};
  return make_error(ErrorCode::kCorruption, "the segment ends inside the frame at lsn={}",
                    frames_->get_lsn());
}

}  // namespace sitelog::replication
