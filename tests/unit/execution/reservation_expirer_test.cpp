#include "executor_fixture.h"

namespace sitelog::execution {
namespace {

using testing::HasSubstr;

class ReservationExpirerTest : public ExecutorFixture {
 protected:
  void SetUp() override {
    submit_write(0, {"ACCOUNT.UPDATE", "a", "OVERDRAFT", "1000"});
    run_until_idle();
  }

  void reserve_funds(int count, int deadline_ms) {
    for (int index = 0; index < count; ++index) {
      submit_write(0, {"TRANSFER.RESERVE", fmt::format("r{}", reservation_count_++), "a", "b", "1",
                       "DEADLINE", std::to_string(deadline_ms)});
    }
    run_until_idle();
  }

  void apply_log() {
    get_or_throw(log_->flush());
    database_.set_flushed_lsn(log_->get_flushed_lsn());
    database_.set_commit_lsn(log_->get_end_lsn());
    while (get_or_throw(database_.apply_step(/*force=*/true))) {
    }
  }

  void start_pass(int log_time_ms) {
    log_time_us_ = log_time_ms * 1000;
    now_ += Executor::kTickInterval;
    executor_.handle_tick(now_);
    run_executor();
  }

  void run_pass(int log_time_ms) {
    start_pass(log_time_ms);
    while (!prefetches_.empty()) finish_prefetch();
  }

  std::int64_t get_reserved_amount() {
    database_.set_commit_lsn(log_->get_end_lsn());
    store::ReadSet keys;
    keys.add_key({store::KeySpace::kAccount, "a"});
    get_or_throw(database_.read(keys, store::IoMode::kBlocking));
    return ledger::decode_account(keys.get_version(0).value.value())->reserved;
  }

  int reservation_count_ = 0;
};

TEST_F(ReservationExpirerTest, ExpiresExactlyTheDueReservationsInBoundedBatches) {
  reserve_funds(300, 10);
  reserve_funds(7, 11);
  apply_log();
  run_pass(9);
  EXPECT_EQ(get_reserved_amount(), 307);
  start_pass(10);
  finish_prefetch();
  EXPECT_EQ(get_reserved_amount(), 307 - 128);
  while (!prefetches_.empty()) finish_prefetch();
  EXPECT_EQ(get_reserved_amount(), 7);
}

// Catches: skip_unapplied_deadline
TEST_F(ReservationExpirerTest, FindsAReservationThatWasDueBeforeItWasApplied) {
  reserve_funds(1, 10);
  for (const int log_time_ms : {20, 30, 40}) run_pass(log_time_ms);
  apply_log();
  run_pass(50);
  EXPECT_EQ(get_reserved_amount(), 0);
}

TEST_F(ReservationExpirerTest, SkipsAReservationThatEndedAfterItsRowWasRead) {
  reserve_funds(2, 10);
  apply_log();
  const Request* settlement = submit_write(0, {"TRANSFER.SETTLE", "r0"});
  run_until_idle();
  EXPECT_THAT(format_reply(settlement), HasSubstr("1-"));
  run_pass(10);
  const Lsn end_lsn = log_->get_end_lsn();
  run_pass(11);
  EXPECT_EQ(log_->get_end_lsn(), end_lsn);
  EXPECT_EQ(get_reserved_amount(), 0);
}

TEST_F(ReservationExpirerTest, RepeatsAnExpiryThatGotAnError) {
  const auto replace_account = [&](std::string_view value) {
    store::ReadSet keys;
    keys.add_key({store::KeySpace::kAccount, "b"});
    get_or_throw(database_.read(keys, store::IoMode::kBlocking));
    std::string old_value(keys.get_version(0).value.value());
    executor_.log_meta_key(keys.get_key(0), std::string(value));
    run_until_idle();
    apply_log();
    return old_value;
  };
  reserve_funds(1, 10);
  apply_log();
  const std::string intact_value = replace_account("\xff");
  for (const int log_time_ms : {20, 30, 40}) run_pass(log_time_ms);
  EXPECT_EQ(get_reserved_amount(), 1);
  replace_account(intact_value);
  run_pass(50);
  EXPECT_EQ(get_reserved_amount(), 0);
}

TEST_F(ReservationExpirerTest, NewEpochDropsALoadedBatchAndStartsAgain) {
  reserve_funds(1, 10);
  apply_log();
  start_pass(10);
  set_primary(false);
  set_primary(true);
  finish_prefetch();
  EXPECT_EQ(get_reserved_amount(), 1);
  run_pass(10);
  EXPECT_EQ(get_reserved_amount(), 0);
}

// A new primary has no write budget, and no log time, until its standbys have reported their clocks.
TEST_F(ReservationExpirerTest, TickReadsLogTimeOnlyWithAWriteBudget) {
  reserve_funds(1, 10);
  apply_log();
  write_budget_ = 0;
  run_pass(10);
  EXPECT_EQ(published_state_.get_log_time_us(), INT64_MAX);
  write_budget_ = kGiB;
  run_executor();
  finish_prefetch();
  EXPECT_EQ(get_reserved_amount(), 0);
}

TEST_F(ReservationExpirerTest, OneRunOfATransactionFindsTheAccountsOfAllItsSteps) {
  Request* const request = prepare_write(0, {"TRANSFER.RESERVE", "r0", "a", "b", "1", "DEADLINE", "10"});
  for (const Words& words : {Words{"TRANSFER.SETTLE", "r0"}, Words{"TRANSFER.RETURN", "back", "r0", "1"}})
    request->steps.push_back(std::move(prepare_write(0, words)->steps.front()));
  request->is_exec = true;
  store::Transaction transaction(database_);
  for (const bool is_complete : {false, true}) {
    const auto keys = std::make_shared<store::ReadSet>();
    request->add_keys(*keys);
    get_or_throw(database_.prefetch(*keys, store::IoMode::kBlocking));
    request->keys = keys;
    EXPECT_EQ(run_request(*request, transaction, kMiB, 0).has_value(), is_complete);
    transaction.abort();
  }
  EXPECT_EQ(request->steps.back().reply.effect, ledger::Effect::kLogged);
}

}  // namespace
}  // namespace sitelog::execution
