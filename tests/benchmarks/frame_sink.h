#pragma once

#include <functional>
#include <memory>
#include <string>

#include "log/frame.h"

namespace sitelog::log {

// Makes frames durable. Calls to the callback are serialized.
class FrameSink {
 public:
  using Callback = std::function<void(Lsn flushed_lsn)>;
  virtual ~FrameSink() = default;
  virtual void append(Frame frame) = 0;
};

// `variant` is a comma-separated list of the switches in write_path_prototype.cpp.
std::unique_ptr<FrameSink> make_prototype_sink(const std::string& variant, const std::string& directory,
                                               FrameSink::Callback on_flush);

}  // namespace sitelog::log
