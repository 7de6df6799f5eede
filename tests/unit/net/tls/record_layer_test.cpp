// Records that no correct peer sends. stream_test.cpp checks the valid ones against OpenSSL.
#include "net/tls/record_layer.h"

#include <gtest/gtest.h>

#include "net/tls/certificates.h"
#include "net/tls/tls.h"
#include "support/temporary_directory.h"

namespace sitelog::net {
namespace {

using namespace std::string_literals;
using enum ContentType;

const std::string kKeyUpdate = "\x18\0\0\x01\0"s;
const std::string kTicket = "\x04\0\0\x03xyz"s;

class RecordLayerTest : public testing::Test {
 protected:
  struct Record {
    ContentType type;
    std::string content;
  };

  RecordLayerTest() {
    const config::TlsConfig tls{directory_.get_path() / "tls"};
    get_or_throw(issue_certificates(tls, {{"server"}}));
    client_ = get_or_throw(TlsContext::create(tls, TlsMode::kClient))->create_session();
    server_ = get_or_throw(TlsContext::create(tls, TlsMode::kServer, "server"))->create_session();
    BIO* client_end = nullptr;
    BIO* server_end = nullptr;
    BIO_new_bio_pair(&client_end, 0, &server_end, 0);
    SSL_set_bio(client_.get(), client_end, client_end);
    SSL_set_bio(server_.get(), server_end, server_end);
    SSL_set_app_data(server_.get(), &secrets_);
    for (int flight = 0; flight < 3; ++flight) {
      SSL_connect(client_.get());
      SSL_accept(server_.get());
    }
  }

  // The keys change after a record that is the last byte of kKeyUpdate, or all of it.
  std::string seal_records(const std::vector<Record>& records, bool is_from_server = false) const {
    RecordCipher cipher(*SSL_get_current_cipher(server_.get()),
                        is_from_server ? secrets_.server : secrets_.client);
    std::string bytes;
    for (const auto& [type, content] : records) {
      std::string record(content.size() + kRecordOverheadBytes, '\0');
      cipher.seal_record(type, record.replace(kRecordHeaderBytes, content.size(), content));
      bytes += record;
      if (type == kHandshake && (content == kKeyUpdate || content == "\0"s)) cipher.update_keys();
    }
    return bytes;
  }

  // Returns the plaintext, and then the error. The input arrives in parts of `part_bytes`.
  std::string read_all(const SSL& session, std::string_view input, std::size_t part_bytes = SIZE_MAX) const {
    RecordLayer layer(session, secrets_);
    const auto receive = [&](asio::mutable_buffer buffer, asio::error_code& error) {
      const std::size_t byte_count = asio::buffer_copy(buffer, asio::buffer(input, part_bytes));
      input.remove_prefix(byte_count);
      error = byte_count == 0 ? asio::error::eof : asio::error_code{};
      return byte_count;
    };
    std::string output;
    asio::error_code error;
    for (std::array<char, 3> buffer{}; !error || error == asio::error::would_block;)
      output.append(buffer.data(), layer.read_some(asio::buffer(buffer), receive, error));
    return output + (error == asio::error::eof ? "|end" : "|" + error.message());
  }

  test_support::TemporaryDirectory directory_;
  TrafficSecrets secrets_;
  TlsSession client_;
  TlsSession server_;
};

TEST_F(RecordLayerTest, AcceptsEmptyRecordsAndDividedMessagesInAnyParts) {
  const std::string input = seal_records({{kApplicationData, "first"},
                                          {kApplicationData, ""},
                                          {kHandshake, kKeyUpdate.substr(0, 4)},
                                          {kHandshake, "\0"s},
                                          {kApplicationData, "second"},
                                          {kAlert, "\x01\x5a"},
                                          {kAlert, "\x01\0"s},
                                          {kApplicationData, "after the close"}});
  for (std::size_t part_bytes = 1; part_bytes <= input.size(); ++part_bytes)
    EXPECT_EQ(read_all(*server_, input, part_bytes), "firstsecond|end") << "parts of " << part_bytes;
}

TEST_F(RecordLayerTest, OnlyAClientAcceptsTickets) {
  const std::vector<Record> records{{kHandshake, kTicket + kTicket.substr(0, 5)},
                                    {kHandshake, kTicket.substr(5)},
                                    {kApplicationData, "data"}};
  EXPECT_EQ(read_all(*client_, seal_records(records, /*is_from_server=*/true)), "data|end");
  EXPECT_EQ(read_all(*server_, seal_records(records)), "|TLS: unexpected message");
}

TEST_F(RecordLayerTest, NoChangedOrTruncatedRecordYieldsData) {
  const std::string input = seal_records({{kApplicationData, "data"}});
  ASSERT_EQ(read_all(*server_, input), "data|end");
  for (std::size_t bit = 0; bit < 8 * input.size(); ++bit) {
    std::string changed = input;
    changed[bit / 8] = static_cast<char>(changed[bit / 8] ^ (1 << bit % 8));
    EXPECT_TRUE(read_all(*server_, changed).starts_with("|")) << "bit " << bit;
    EXPECT_EQ(read_all(*server_, input.substr(0, bit / 8)), "|end");
  }
  EXPECT_EQ(read_all(*client_, input), "|TLS: decryption failed or bad record mac");  // Reflected.
}

TEST_F(RecordLayerTest, RejectsInvalidRecords) {
  const std::pair<std::vector<Record>, std::string> cases[] = {
      {{{ContentType{0}, ""}}, "unexpected record"},
      {{{ContentType{20}, "\x01"}}, "unexpected record"},
      {{{kHandshake, ""}}, "unexpected record"},
      {{{kHandshake, "\x18"}}, "unexpected record"},  // Application data interrupts the message.
      {{{kHandshake, kKeyUpdate + kKeyUpdate}}, "not on record boundary"},
      {{{kHandshake, "\x18\0\0\x01\x02"s}}, "bad key update"},
      {{{kHandshake, "\x18\0\0\x02\0\0"s}}, "unexpected message"},
      {{{kAlert, "\x01"}}, "invalid alert"},
      {{{kAlert, "\x01\x50"}}, "tlsv1 alert internal error"},
      {{{kApplicationData, std::string(kMaxRecordContentBytes + 1, 'x')}}, "data length too long"},
      {{{kApplicationData, std::string(kMaxRecordContentBytes + 240, 'x')}}, "encrypted length too long"},
  };
  for (auto [records, expected_reason] : cases) {
    records.insert(records.begin(), {kApplicationData, "before"});
    records.push_back({kApplicationData, "after"});
    EXPECT_EQ(read_all(*server_, seal_records(records)), "before|TLS: " + expected_reason);
  }
  EXPECT_EQ(read_all(*server_, "\x15\x03\x03\0\x02\x01\0"s),
            "|TLS: bad record type");  // An unprotected close_notify.
  EXPECT_EQ(read_all(*server_, "\x17\x03\x03\0\x10"s), "|TLS: length too short");
}

}  // namespace
}  // namespace sitelog::net
