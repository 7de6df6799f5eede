// Fails when a stored format or a message changes without a feature level. CONTRIBUTING.md says how to add
// the samples of a level.
#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include <fstream>

#include "base/encoding.h"
#include "base/feature_level.h"
#include "unit/golden/samples.h"

namespace sitelog::golden {
namespace {

using std::filesystem::path;

// The XXH3 of the file of each released level. A release adds an entry, and nothing changes one.
const std::map<FeatureLevel, std::uint64_t> kReleasedChecksums{{FeatureLevel::kInitial, 0x35882ff6a9871fea}};

const path kDirectory = path(SITELOG_SOURCE_DIRECTORY) / "tests/unit/golden";

path get_level_path(FeatureLevel level) { return kDirectory / fmt::format("level-{}.txt", level); }

// A line is `NAME "BYTES"` with the escapes of C, or `NAME retired`. A missing file has no lines.
std::map<std::string, std::string> read_golden_bytes() {
  std::vector<path> paths{kDirectory / "without-level.txt"};
  for (std::uint32_t number = 1; number <= get_number(kMaxFeatureLevel); ++number)
    paths.push_back(get_level_path(FeatureLevel{number}));
  std::map<std::string, std::string> golden_bytes;
  std::vector<std::string> retired_names;
  for (const path& file_path : paths) {
    std::ifstream file(file_path);
    for (std::string name, text; std::getline(file >> name >> std::ws, text);) {
      std::string bytes;
      if (text == "retired") {
        retired_names.push_back(name);
      } else {
        EXPECT_TRUE(absl::CUnescape(text.substr(1, text.size() - 2), &bytes)) << name;
        EXPECT_TRUE(golden_bytes.emplace(name, bytes).second) << name << " has two lines";
      }
    }
  }
  for (const std::string& name : retired_names) golden_bytes.erase(name);
  return golden_bytes;
}

std::string format_line(const std::string& name, const std::string& bytes) {
  return fmt::format("{} \"{}\"\n", name, absl::CHexEscape(bytes));
}

class GoldenTest : public testing::Test {
 protected:
  GoldenTest() {
    for (const auto add_samples : {add_log_samples, add_store_samples, add_file_samples, add_message_samples})
      add_samples(samples_);
  }

  std::string format_missing_lines() const {
    std::string lines;
    for (const auto& [name, sample] : samples_.get_samples()) {
      if (!golden_bytes_.contains(name)) lines += format_line(name, sample.encode());
    }
    return lines;
  }

  Samples samples_;
  const std::map<std::string, std::string> golden_bytes_ = read_golden_bytes();
};

TEST_F(GoldenTest, EncodesAndDecodesTheBytesOfEachLevel) {
  for (const auto& [name, expected_bytes] : golden_bytes_) {
    SCOPED_TRACE(name);
    const auto entry = samples_.get_samples().find(name);
    if (entry == samples_.get_samples().end()) {
      ADD_FAILURE() << "the product no longer has this part of a feature level";
      continue;
    }
    const Sample& sample = entry->second;
    const std::string bytes = sample.encode();
    if (!sample.is_decode_only) {
      EXPECT_EQ(bytes, expected_bytes) << "another encoding needs a new feature level";
    }
    if (sample.reencode) {
      EXPECT_NO_THROW(EXPECT_EQ(sample.reencode(expected_bytes), bytes) << "it decodes to another value");
    }
  }
}

TEST_F(GoldenTest, HasBytesForEverySample) {
  const std::string lines = format_missing_lines();
  EXPECT_TRUE(lines.empty()) << "see \"Golden bytes\" in CONTRIBUTING.md; no file has these lines:\n"
                             << lines;
}

TEST(ReleasedLevelTest, KeepsItsFile) {
  for (std::uint32_t number = 1; number <= get_number(kMaxFeatureLevel); ++number) {
    const FeatureLevel level{number};
    const std::uint64_t checksum = compute_checksum(read_file(get_level_path(level)));
    if (level == kMaxFeatureLevel && !kReleasedChecksums.contains(level)) continue;
    const auto entry = kReleasedChecksums.find(level);
    EXPECT_TRUE(entry != kReleasedChecksums.end() && entry->second == checksum) << fmt::format(
        "level {} is released, but kReleasedChecksums lacks its file's checksum={:#x}", level, checksum);
  }
}

// Changes no existing line.
TEST_F(GoldenTest, DISABLED_AppendMissingLines) {
  ASSERT_FALSE(kReleasedChecksums.contains(kMaxFeatureLevel))
      << "level " << get_number(kMaxFeatureLevel) << " is released, so add a feature level first";
  ASSERT_TRUE(std::ofstream(get_level_path(kMaxFeatureLevel), std::ios::app) << format_missing_lines());
}

}  // namespace
}  // namespace sitelog::golden
