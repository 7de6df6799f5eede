#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <utility>

namespace sitelog {

// An immutable byte range that shares ownership of its buffer. Copies and slices copy no bytes.
class SharedBytes {
 public:
  SharedBytes() = default;
  SharedBytes(std::shared_ptr<const void> owner, std::string_view view)
      : owner_(std::move(owner)), view_(view) {}
  explicit SharedBytes(std::string bytes) {
    auto owner = std::make_shared<const std::string>(std::move(bytes));
    view_ = *owner;
    owner_ = std::move(owner);
  }

  std::string_view get_view() const { return view_; }
  const char* data() const { return view_.data(); }
  std::size_t size() const { return view_.size(); }
  bool empty() const { return view_.empty(); }
  SharedBytes make_slice(std::size_t offset, std::size_t byte_count = std::string_view::npos) const {
    return {owner_, view_.substr(offset, byte_count)};
  }

 private:
  std::shared_ptr<const void> owner_;
  std::string_view view_;
};

}  // namespace sitelog
