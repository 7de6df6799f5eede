#include "tools/bench/payment_message.h"

#include <algorithm>
#include <array>
#include <string_view>

namespace sitelog::bench {
namespace {

using namespace std::string_view_literals;

constexpr std::string_view kDigits = "0123456789";
constexpr std::string_view kHexDigits = "0123456789abcdef";
constexpr std::string_view kCapitals = "ABCDEFGHIJKLMNOPQRSTUVWXYZ";
constexpr std::string_view kBase64Digits = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";

constexpr std::array kSyllables{"an"sv,  "ber"sv, "ca"sv,  "del"sv, "en"sv,   "fi"sv, "gar"sv, "hol"sv,
                                "is"sv,  "jo"sv,  "kov"sv, "la"sv,  "mann"sv, "ne"sv, "o"sv,   "pe"sv,
                                "qui"sv, "ro"sv,  "son"sv, "ta"sv,  "ul"sv,   "vi"sv, "wer"sv, "ya"sv,
                                "zi"sv,  "sch"sv, "ri"sv,  "mar"sv, "li"sv,   "st"sv, "dou"sv, "ez"sv};
constexpr std::array kCountries{"DE"sv, "FR"sv, "NL"sv, "ES"sv, "IT"sv, "BE"sv, "AT"sv, "PT"sv};
constexpr std::array kPurposes{"SALA"sv, "SUPP"sv, "RENT"sv, "GDDS"sv, "TAXS"sv, "INSU"sv};
constexpr std::array kWords{"Invoice"sv, "Order"sv,   "Customer"sv, "Rent"sv,   "Salary"sv, "Contract"sv,
                            "Refund"sv,  "Premium"sv, "Ref"sv,      "Ticket"sv, "Fee"sv,    "Instalment"sv};
constexpr std::uint64_t kBankCount = 2'000;

constexpr std::string_view kTransactionEnd = "</Ustrd></RmtInf></CdtTrfTxInf>";
constexpr std::string_view kDigestStart = "</FIToFICstmrCdtTrf><Sgntr><DigestValue>";
constexpr std::string_view kSignatureStart = "=</DigestValue><SignatureValue>";
constexpr std::string_view kMessageEnd = "==</SignatureValue></Sgntr></Document>";
constexpr std::size_t kDigestDigitCount = 43;
constexpr std::size_t kSignatureDigitCount = 342;
constexpr std::size_t kTrailerBytes = kTransactionEnd.size() + kDigestStart.size() + kDigestDigitCount +
                                      kSignatureStart.size() + kSignatureDigitCount + kMessageEnd.size();
constexpr std::size_t kMaxTransactionBytes = 1'100;

// Each function appends `markup`, and then a random value.
class MessageWriter {
 public:
  MessageWriter(Random& random, std::string& output) : random_(random), output_(output) {}

  void write_characters(std::string_view markup, std::string_view alphabet, std::size_t count) {
    constexpr std::size_t kCharactersPerDraw = 8;
    output_.append(markup).append(count, ' ');
    char* const characters = output_.data() + output_.size() - count;
    std::uint64_t bits = 0;
    for (std::size_t index = 0; index < count; ++index, bits >>= 8) {
      if (index % kCharactersPerDraw == 0) bits = random_.draw_bits();
      characters[index] = alphabet[(bits & 0xff) * alphabet.size() >> 8];
    }
  }

  void write_choice(std::string_view markup, const auto& choices) {
    output_.append(markup).append(choices[random_.draw_index(choices.size())]);
  }

  void write_name(std::string_view markup) {
    write_characters(markup, kCapitals, 1);
    for (std::uint64_t count = 1 + random_.draw_index(3); count > 0; --count) write_choice("", kSyllables);
  }

  void write_header() {
    write_characters(
        R"(<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf><GrpHdr><MsgId>)",
        kHexDigits, 20);
    write_characters("</MsgId><CreDtTm>2027-01-11T09:30:0", kDigits, 1);
    write_characters(".", kDigits, 3);
    output_ += "Z</CreDtTm><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>";
  }

  // Leaves the remittance text open.
  void write_transaction() {
    write_characters("<CdtTrfTxInf><PmtId><EndToEndId>", kDigits, 8 + random_.draw_index(12));
    write_characters("</EndToEndId><UETR>", kHexDigits, 8);
    for (const std::size_t count : {4U, 4U, 4U, 12U}) write_characters("-", kHexDigits, count);
    write_characters(R"(</UETR></PmtId><IntrBkSttlmAmt Ccy="EUR">)", kDigits, 1 + random_.draw_index(5));
    write_characters(".", kDigits, 2);
    output_ += "</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr>";
    write_party("Dbtr");
    write_party("Cdtr");
    if (random_.draw_index(3) == 0) {
      write_choice("<Purp><Cd>", kPurposes);
      output_ += "</Cd></Purp>";
    }
    output_ += "<RmtInf><Ustrd>";
    write_remittance_item();
  }

  void write_remittance_item() {
    write_choice("", kWords);
    write_characters(" ", kDigits, 3 + random_.draw_index(7));
    write_name(" ");
    output_ += ' ';
  }

 private:
  void write_party(std::string_view role) {
    output_.append("<").append(role);
    write_name("><Nm>");
    write_name(" ");
    output_ += "</Nm>";
    if (random_.draw_index(2) == 0) {
      write_name("<PstlAdr><TwnNm>");
      write_choice("</TwnNm><Ctry>", kCountries);
      output_ += "</Ctry></PstlAdr>";
    }
    output_.append("</").append(role).append("><").append(role);
    write_choice("Acct><Id><IBAN>", kCountries);
    write_characters("", kDigits, 16 + random_.draw_index(8));
    output_.append("</IBAN></Id></").append(role).append("Acct><").append(role);
    Random bank(random_.draw_index(kBankCount));
    MessageWriter(bank, output_).write_characters("Agt><FinInstnId><BICFI>", kCapitals, 8);
    output_.append("</BICFI></FinInstnId></").append(role).append("Agt>");
  }

  Random& random_;
  std::string& output_;
};

}  // namespace

void generate_payment_message(Random& random, std::size_t byte_count, std::string& output) {
  const std::size_t body_bytes = byte_count - std::min(byte_count, kTrailerBytes);
  output.clear();
  MessageWriter writer(random, output);
  writer.write_header();
  writer.write_transaction();
  while (output.size() + kMaxTransactionBytes < body_bytes) {
    output += kTransactionEnd;
    writer.write_transaction();
  }
  while (output.size() < body_bytes) writer.write_remittance_item();
  output.resize(body_bytes);
  output += kTransactionEnd;
  writer.write_characters(kDigestStart, kBase64Digits, kDigestDigitCount);
  writer.write_characters(kSignatureStart, kBase64Digits, kSignatureDigitCount);
  output.append(kMessageEnd).resize(byte_count);
}

}  // namespace sitelog::bench
