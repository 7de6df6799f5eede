#include <limits>

#include "ledger_fixture.h"

namespace sitelog::ledger {
namespace {

constexpr std::int64_t kMinNumber = std::numeric_limits<std::int64_t>::min();
constexpr Position kLongestPosition{Epoch{~std::uint64_t{}}, Lsn::max()};

void expect_tight_bound(Reply reply, std::size_t max_excess_bytes) {
  reply.position = kLongestPosition;
  for (const resp::Version version : {resp::Version::kResp3, resp::Version::kResp2}) {
    std::string bytes;
    resp::Writer writer(bytes, version);
    write_reply(writer, reply);
    EXPECT_GE(reply.get_byte_count(), bytes.size()) << bytes.substr(0, 300);
    if (version == resp::Version::kResp2) {
      EXPECT_LE(reply.get_byte_count(), bytes.size() + max_excess_bytes) << bytes.substr(0, 300);
    }
  }
}

std::unique_ptr<RowReply> make_row_reply(RowReply::Kind kind, const TransferBuffer& value,
                                         std::size_t field_bytes,
                                         const std::optional<std::string>& payload = {}) {
  return std::make_unique<RowReply>(RowReply{kind, {value.begin(), value.end()}, field_bytes, {}, payload});
}

TEST(ReplySizeTest, BoundsTheBytesOfSimpleReplies) {
  expect_tight_bound({NullReply{}}, 0);
  expect_tight_bound({OkReply{}}, 0);
  expect_tight_bound({PositionReply{}}, 0);
  expect_tight_bound({kMinNumber}, 0);
  expect_tight_bound({std::string(1000, 'v')}, 0);
  expect_tight_bound({ValueList{"", std::nullopt, std::string(10, 'v')}}, 0);
  expect_tight_bound({AccountReply{kMinNumber, kMinNumber, kMinNumber, kMinNumber,
                                   *parse_currency("ABCDEFGH"), true, true, true}},
                     0);
  expect_tight_bound({Error{"ERR text"}}, 0);
}

TEST(ReplySizeTest, BoundsTheBytesOfTransfers) {
  const std::string account(kMaxIdBytes, '\n');
  for (const Outcome outcome : {Outcome::kCommitted, Outcome::kVoided, Outcome::kInsufficientFunds}) {
    for (const std::size_t leg_count : {std::size_t{1}, std::size_t{2}, kMaxLegCount}) {
      for (const auto& payload : {std::optional<std::string>(), std::optional(std::string(kMiB, 'p'))}) {
        Transfer transfer{.outcome = outcome, .payload_hash = PayloadHash{}};
        if (outcome != Outcome::kVoided) transfer.legs.assign(leg_count, {account, "b", 12345});
        const TransferBuffer value = encode_transfer(transfer);
        expect_tight_bound(
            {make_row_reply(RowReply::Kind::kTransfer, value, compute_max_field_bytes(transfer), payload)},
            160);
      }
    }
  }
}

TEST(ReplySizeTest, BoundsTheBytesOfReservationsAndReturns) {
  const std::string id(kMaxIdBytes, 'i');
  const Leg leg{id, id, INT64_MAX};
  for (const TransferType type : {TransferType::kReservation, TransferType::kReturn}) {
    const Transfer transfer{Outcome::kDebitBlocked,
                            0,
                            PayloadHash{},
                            {leg},
                            type,
                            true,
                            kMinNumber,
                            kMinNumber,
                            type == TransferType::kReturn ? std::string_view(id) : ""};
    expect_tight_bound({make_row_reply(RowReply::Kind::kTransfer, encode_transfer(transfer),
                                       compute_max_field_bytes(transfer))},
                       160);
  }
  const ReservationEnd end{ReservationEnd::Cause::kReleased, kMinNumber, kMinNumber, leg, PayloadHash{}};
  expect_tight_bound({make_row_reply(RowReply::Kind::kEndedReservation, encode_reservation_end(end),
                                     compute_max_field_bytes(leg))},
                     160);
}

// The stored value's last leg is cut off, so decoding it would report corruption.
TEST_F(LedgerFixture, RetryDoesNotDecodeALargerStoredBatch) {
  Transfer batch;
  batch.legs.assign(kMaxLegCount, {"a", "b", 1});
  const TransferBuffer value = encode_transfer(batch);
  store::Transaction transaction(ledger_.get_database());
  transaction.put({store::KeySpace::kTransfer, "batch"}, {value.data(), value.size() - 1});
  const std::vector<std::string_view> arguments{"TRANSFER", "batch", "a", "b", "1"};
  Command retry = get_or_throw(parse_command(*find_command_spec("TRANSFER"), arguments));
  store::ReadSet keys;
  Reply reply = execute_command(retry, keys, retry.add_keys(keys), transaction).value();
  EXPECT_THAT(std::get<Error>(reply.value).message, testing::StartsWith("CONFLICT"));
}

}  // namespace
}  // namespace sitelog::ledger
