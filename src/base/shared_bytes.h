#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <utility>

#include "base/deferred_copies.h"

namespace sitelog {

// An immutable byte range that shares ownership of its buffer. Copies and slices copy no bytes.
//
// Parts of the buffer may be DeferredCopies. get_view and data complete those first, so a thread that only
// passes the range on should call neither.
class SharedBytes {
 public:
  SharedBytes() = default;
  SharedBytes(std::shared_ptr<const void> owner, std::string_view view)
      : owner_(std::move(owner)), view_(view) {}
  // `view` lies in the buffer of `copies`.
  static SharedBytes make_deferred(std::shared_ptr<DeferredCopies> copies, std::string_view view) {
    SharedBytes bytes;
    bytes.deferred_copies_ = copies.get();
    bytes.owner_ = std::move(copies);
    bytes.view_ = view;
    return bytes;
  }
  explicit SharedBytes(std::string bytes) {
    auto owner = std::make_shared<const std::string>(std::move(bytes));
    view_ = *owner;
    owner_ = std::move(owner);
  }

  std::string_view get_view() const {
    if (deferred_copies_ != nullptr) deferred_copies_->complete();
    return view_;
  }
  const char* data() const { return get_view().data(); }
  // Only for reading bytes that are no destination of a deferred copy.
  const char* get_incomplete_data() const { return view_.data(); }
  std::size_t size() const { return view_.size(); }
  bool empty() const { return view_.empty(); }
  SharedBytes make_slice(std::size_t offset, std::size_t byte_count = std::string_view::npos) const {
    SharedBytes slice = *this;
    slice.view_ = view_.substr(offset, byte_count);
    return slice;
  }

 private:
  std::shared_ptr<const void> owner_;
  std::string_view view_;
  DeferredCopies* deferred_copies_ = nullptr;  // If not null, it is the object of owner_.
};

}  // namespace sitelog
