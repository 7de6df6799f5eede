// A sample is one value of a stored format or a message, with the product's encoder and decoder for it.
// golden_test.cpp compares the samples with the bytes in level-<n>.txt.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "base/check.h"

namespace sitelog::golden {

struct Sample {
  std::function<std::string()> encode;
  // Decodes its argument, and encodes the result. The encoders are injective, so the result equals that of
  // `encode` only if the argument decodes to the sample's value. Empty for a constant.
  std::function<std::string(const std::string&)> reencode;
  // The encoder may produce other bytes, because it compresses or because the level's writer was deleted.
  bool is_decode_only = false;
};

class Samples {
 public:
  const std::map<std::string, Sample>& get_samples() const { return samples_; }

  // For a name, a number or a hash, which the product only compares.
  void add_constant(const std::string& name, std::string bytes) {
    add_sample(name, {.encode = [bytes = std::move(bytes)] { return bytes; }});
  }

  // `decode` throws if it refuses the bytes.
  Sample& add_value(const std::string& name, auto value, auto encode, auto decode) {
    return add_sample(name, {[=] { return std::string(encode(value)); },
                             [=](const std::string& bytes) { return std::string(encode(decode(bytes))); }});
  }

  // The bytes are the names and contents of the files that `write(directory, value)` creates.
  void add_files(const std::string& name, auto value, auto write, auto read) {
    const auto encode = [=](const auto& written_value) {
      return pack_files([&](const std::filesystem::path& directory) { write(directory, written_value); });
    };
    add_value(name, value, encode, [=](const std::string& bytes) {
      std::optional<decltype(value)> read_value;
      unpack_files(bytes, [&](const std::filesystem::path& directory) { read_value = read(directory); });
      return read_value.value();
    });
  }

  // Adds the number of each enumerator below 64, so that a new one lacks a sample. Returns their names.
  template <class Enum>
  std::map<Enum, std::string> add_enumerators() {
    std::map<Enum, std::string> names;
    [&]<std::size_t... kNumbers>(std::index_sequence<kNumbers...>) {
      for (const auto& [number, signature] : {std::pair{kNumbers, get_signature<Enum{kNumbers}>()}...}) {
        if (const auto name = add_enumerator(number, signature)) names[static_cast<Enum>(number)] = *name;
      }
    }(std::make_index_sequence<64>());
    return names;
  }

 private:
  using DirectoryVisitor = std::function<void(const std::filesystem::path&)>;

  // GCC and Clang end it with the enumerator's qualified name, or with a cast if `kValue` has no name.
  template <auto kValue>
  static const char* get_signature() {
    return __PRETTY_FUNCTION__;
  }
  static std::string pack_files(const DirectoryVisitor& write);
  static void unpack_files(std::string_view bytes, const DirectoryVisitor& read);

  Sample& add_sample(const std::string& name, Sample sample);
  std::optional<std::string> add_enumerator(std::size_t number, std::string_view signature);

  std::map<std::string, Sample> samples_;
};

std::string read_file(const std::filesystem::path& path);
void write_file(const std::filesystem::path& path, std::string_view bytes);

void add_log_samples(Samples& samples);
void add_store_samples(Samples& samples);
void add_file_samples(Samples& samples);
void add_message_samples(Samples& samples);

}  // namespace sitelog::golden
