#include "store/partitions/id_time.h"

#include <array>

namespace sitelog::store {
namespace {

constexpr std::size_t kUuidSize = 36;
constexpr std::size_t kUlidSize = 26;
constexpr std::size_t kUlidTimeDigitCount = 10;
constexpr std::size_t kPrefixDigitCount = 13;

// An entry of a DigitTable is a digit's value and these flags.
constexpr unsigned kValueMask = 0x1F;
constexpr unsigned kLowerCase = 0x20;
constexpr unsigned kUpperCase = 0x40;
constexpr unsigned kInvalid = kLowerCase | kUpperCase;
using DigitTable = std::array<std::uint8_t, 256>;

constexpr DigitTable make_digit_table(std::string_view lower_case_digits) {
  DigitTable table{};
  table.fill(kInvalid);
  for (std::size_t value = 0; value < lower_case_digits.size(); ++value) {
    const auto digit = static_cast<std::uint8_t>(lower_case_digits[value]);
    table[digit] = value | (digit >= 'a' ? kLowerCase : 0);
    if (digit >= 'a') table[digit - 'a' + 'A'] = value | kUpperCase;
  }
  return table;
}

constexpr DigitTable kDecimalDigits = make_digit_table("0123456789");
constexpr DigitTable kHexadecimalDigits = make_digit_table("0123456789abcdef");
constexpr DigitTable kCrockfordDigits = make_digit_table("0123456789abcdefghjkmnpqrstvwxyz");

class IdReader {
 public:
  IdReader(const DigitTable& table, std::int64_t radix) : table_(table), radix_(radix) {}

  void add_time_digits(std::string_view digits) {
    for (const std::uint8_t digit : digits) {
      flags_ |= table_[digit];
      time_ms_ = time_ms_ * radix_ + (table_[digit] & kValueMask);
    }
  }

  void check_digits(std::string_view digits) {
    for (const std::uint8_t digit : digits) flags_ |= table_[digit];
  }

  std::optional<IdTime> get_time(IdFormat lower_case_format, IdFormat upper_case_format) const {
    if ((flags_ & kInvalid) == kInvalid) return std::nullopt;
    return IdTime{(flags_ & kUpperCase) != 0 ? upper_case_format : lower_case_format, time_ms_};
  }

 private:
  const DigitTable& table_;
  const std::int64_t radix_;
  unsigned flags_ = 0;
  std::int64_t time_ms_ = 0;
};

}  // namespace

std::optional<IdTime> parse_id_time(std::string_view id) {
  if (id.size() == kUuidSize && id[8] == '-' && id[13] == '-' && id[14] == '7' && id[18] == '-' &&
      id[23] == '-') {
    IdReader reader(kHexadecimalDigits, 16);
    reader.add_time_digits(id.substr(0, 8));
    reader.add_time_digits(id.substr(9, 4));
    reader.check_digits(id.substr(15, 3));
    reader.check_digits(id.substr(19, 4));
    reader.check_digits(id.substr(24));
    return reader.get_time(IdFormat::kLowerCaseUuid, IdFormat::kUpperCaseUuid);
  }
  if (id.size() > kPrefixDigitCount && id[kPrefixDigitCount] == '-') {
    IdReader reader(kDecimalDigits, 10);
    reader.add_time_digits(id.substr(0, kPrefixDigitCount));
    return reader.get_time(IdFormat::kPrefix, IdFormat::kPrefix);
  }
  if (id.size() != kUlidSize) return std::nullopt;
  IdReader reader(kCrockfordDigits, 32);
  reader.add_time_digits(id.substr(0, kUlidTimeDigitCount));
  reader.check_digits(id.substr(kUlidTimeDigitCount));
  return reader.get_time(IdFormat::kLowerCaseUlid, IdFormat::kUpperCaseUlid);
}

}  // namespace sitelog::store
