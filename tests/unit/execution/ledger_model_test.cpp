// Compares random ledger commands with the model. They run on the real Executor, Reader and Database, with
// the expiry job, a tail that evicts, delayed workers, failovers that lose frames, and clock steps.
#include "ledger_model.h"

#include <gmock/gmock.h>

#include <list>
#include <random>

#include "consensus/record.pb.h"
#include "execution/executor.h"
#include "execution/reader.h"
#include "ledger/key_resolution.h"
#include "ledger/ledger_check.h"
#include "support/memory_storage.h"
#include "support/simulated_file_system.h"

namespace sitelog::execution {
namespace {

using model::kMaxAmount;
using model::Operation;
using Words = std::vector<std::string>;

constexpr resp::Version kVersion = resp::Version::kResp3;

class Generator {
 public:
  explicit Generator(std::uint64_t seed) : random_(seed), has_extreme_amounts_(seed % 3 == 0) {}

  std::int64_t draw_below(std::size_t bound) { return static_cast<std::int64_t>(random_() % bound); }
  bool draw_percent(std::int64_t percent) { return draw_below(100) < percent; }
  template <typename T>
  T draw_element(const std::vector<T>& elements) {
    return elements[random_() % elements.size()];
  }
  std::string draw_account() {
    return draw_element<std::string>({"a", "a", "a", "ab", "ab", "b", "b", "c", "d"});
  }

  Operation draw_operation(std::int64_t time_ms) {
    Operation operation =
        !operations_.empty() && draw_percent(15) ? draw_retry() : draw_new_operation(time_ms);
    operations_.push_back(operation);
    if (operation.is_write() && draw_percent(12)) operation.before_ms = draw_deadline(time_ms);
    if (operation.name == "TRANSFER.BATCH") operation.is_forced = draw_percent(30);
    return operation;
  }

 private:
  std::int64_t draw_amount() {
    if (!has_extreme_amounts_ || draw_percent(50)) return 1 + draw_below(draw_percent(50) ? 5 : 60);
    return draw_element<std::int64_t>({kMaxAmount, kMaxAmount / 2 + 2, kMaxAmount / 3}) - draw_below(3);
  }
  std::int64_t draw_deadline(std::int64_t time_ms) {
    if (draw_percent(5)) return draw_element<std::int64_t>({0, kMaxAmount / 1000});
    return time_ms - 1 + draw_below(draw_percent(30) ? 4 : 40);
  }
  std::string draw_payload() { return draw_element<std::string>({"", "", "p", "q"}); }
  // A recent id, or one of the next two.
  std::string draw_known_id() {
    return fmt::format("t{}", id_count_ + 1 - draw_below(draw_percent(80) ? 8 : 100));
  }
  std::string draw_original_id(const std::string& return_id) {
    const std::string id = draw_known_id();
    return id == return_id ? draw_original_id(return_id) : id;
  }
  model::Leg draw_leg() { return {draw_account(), draw_account(), draw_amount()}; }

  Operation draw_retry() {
    Operation operation =
        operations_[operations_.size() - 1 - random_() % std::min(operations_.size(), 30UL)];
    if (draw_percent(75)) return operation;
    if (operation.name == "TRANSFER.RESERVE" && draw_percent(50)) {
      operation.deadline_ms ^= 1;
    } else if (operation.name == "TRANSFER.RETURN" && draw_percent(50)) {
      operation.original_id = draw_original_id(operation.id);
    } else if (operation.name == "ACCOUNT.CREATE") {
      operation.enables_history ^= draw_percent(50);
      if (draw_percent(50)) operation.currency = "USD";
    } else if (operation.legs.size() == 1 && draw_percent(50)) {
      operation.name = draw_element<std::string>({"TRANSFER", "TRANSFER.BATCH"});
      operation.deadline_ms = 0;
    } else if (!operation.payload.empty()) {
      operation.payload = draw_payload();
    }
    return operation;
  }

  Operation draw_account_write() {
    Operation operation{.name = draw_percent(id_count_ < 5 ? 90 : 20) ? "ACCOUNT.CREATE" : "ACCOUNT.UPDATE",
                        .id = draw_account()};
    if (draw_percent(60)) operation.overdraft = draw_percent(20) ? 0 : draw_amount();
    if (operation.name == "ACCOUNT.CREATE") {
      operation.amount = draw_percent(20) ? 0 : draw_amount();
      operation.enables_history = draw_percent(50);
      operation.currency = draw_percent(90) ? "EUR" : draw_element<std::string>({"", "JPY"});
      return operation;
    }
    operation.enables_history = draw_percent(20);
    if (draw_percent(50)) operation.blocks_debits = draw_percent(20);
    if (draw_percent(50) || !operation.overdraft) operation.blocks_credits = draw_percent(20);
    if (draw_percent(20)) operation.expected_version = draw_below(4);
    return operation;
  }

  Operation draw_new_operation(std::int64_t time_ms) {
    if (draw_percent(id_count_ < 5 ? 70 : 10)) return draw_account_write();
    const auto name = draw_element<std::string>(
        {"TRANSFER", "TRANSFER", "TRANSFER.BATCH", "TRANSFER.RESERVE", "TRANSFER.RESERVE", "TRANSFER.RESERVE",
         "TRANSFER.RETURN", "TRANSFER.RETURN", "TRANSFER.SETTLE", "TRANSFER.SETTLE", "TRANSFER.SETTLE",
         "TRANSFER.RELEASE", "TRANSFER.RESOLVE", "TRANSFER.GET", "RESERVATION.GET", "ACCOUNT.GET"});
    Operation operation{.name = name, .id = name == "ACCOUNT.GET" ? draw_account() : draw_known_id()};
    if (!operation.is_write() || name == "TRANSFER.RESOLVE") return operation;
    operation.payload = draw_payload();
    if (name == "TRANSFER.SETTLE" || name == "TRANSFER.RELEASE") return operation;
    if (draw_percent(95)) operation.id = fmt::format("t{}", id_count_++);
    if (name == "TRANSFER.RETURN") {
      operation.original_id = draw_original_id(operation.id);
      operation.amount = draw_amount();
      return operation;
    }
    operation.legs = {draw_leg()};
    while (name == "TRANSFER.BATCH" && draw_percent(55)) operation.legs.push_back(draw_leg());
    if (name == "TRANSFER.RESERVE") operation.deadline_ms = draw_deadline(time_ms);
    return operation;
  }

  std::mt19937_64 random_;
  const bool has_extreme_amounts_;
  std::int64_t id_count_ = 0;
  std::vector<Operation> operations_;
};

// One node's state. A failover replaces it with a node that has replayed the same log.
struct Node {
  Node(const log::Log& log, ExecutorHost& host, PrimaryPort& port, store::DatabaseOptions options,
       const Node* previous_node)
      : database(options, copy_storage(previous_node), log),
        executor({host, database, port, published_state, config}),
        reader(database, log, published_state, cursors) {}

  store::Storage& copy_storage(const Node* previous_node) {
    if (previous_node != nullptr) storage.copy_from(previous_node->storage);
    return storage;
  }

  test_support::MemoryStorage storage;
  store::Database database;
  PublishedState published_state;
  config::Config config;
  Executor executor;
  ScanCursors cursors;
  Reader reader;
};

class ModelRun : private ExecutorHost, private PrimaryPort {
 public:
  ModelRun(std::uint64_t seed, std::map<std::string, int>& reply_counts)
      : generator_(seed), keeps_payloads_in_log_(seed % 2 == 0), reply_counts_(reply_counts) {
    start_epoch();
  }

  void run_step() {
    const std::int64_t choice = generator_.draw_below(100);
    if (choice < 50) return run_writes();
    if (choice < 60) return check_statement();
    if (choice < 66) return check_past_account();
    if (choice < 68) return check_log_position();
    if (choice < 78) return step_clock();
    if (choice < 89) return run_tick();
    if (choice < 94) return run_until_idle(/*finishes_all_jobs=*/true);
    if (choice < 96) return check_state();
    if (choice < 98) return apply_log();
    fail_over();
  }

  // Once the log is applied, one pass of the expiry job must end every due reservation.
  void check_state() {
    run_until_idle(/*finishes_all_jobs=*/true);
    apply_log();
    run_tick();
    run_until_idle(/*finishes_all_jobs=*/true);
    EXPECT_THAT(model_.list_due_reservations(get_log_time_us()), testing::IsEmpty());
    ledger::LedgerCheck check;
    get_or_throw(store::compute_digest(*node_->database.create_snapshot(), [&](const store::Row& row) {
      check.add_row(row);
      return true;
    }));
    const Result<> checked = check.check_invariants();
    EXPECT_TRUE(checked) << checked.error().message;
  }

  std::string format_trace() const {
    return fmt::format("{}", fmt::join(std::span(trace_).last(std::min(trace_.size(), 25UL)), "\n"));
  }

 private:
  struct Write {
    Request request;
    std::vector<Operation> operations;
  };

  std::int64_t get_log_time_us() const { return std::max(clock_us_, min_log_time_us_); }

  void step_clock() {
    min_log_time_us_ = get_log_time_us();
    clock_us_ += generator_.draw_element<std::int64_t>({1, 999, 1000, 1000, 3000, 20'000, -10'000});
    if (generator_.draw_percent(50)) clock_us_ -= clock_us_ % 1000;
  }

  void start_epoch() {
    const store::DatabaseOptions options{.tail_bytes = generator_.draw_percent(70) ? 8 * kKiB : kMiB,
                                         .keep_payloads_in_log = keeps_payloads_in_log_};
    ExecutorHost& host = *this;
    PrimaryPort& port = *this;
    node_ = std::make_unique<Node>(*log_, host, port, options, node_.get());
    node_->database.set_commit_lsn(log_->get_end_lsn());
    while (node_->database.get_replayed_lsn() < log_->get_end_lsn()) {
      if (!get_or_throw(node_->database.replay_step())) apply_log();
    }
    min_log_time_us_ = node_->database.get_log_time_us();
    consensus::EpochEntry& entry = *record_.add_history();
    entry.set_epoch(static_cast<std::uint64_t>(record_.history_size()));
    entry.set_start_lsn(log_->get_end_lsn().get_offset());
    node_->database.start_executing(Epoch{entry.epoch()});
    state_.serving = std::make_shared<consensus::ServingState>(consensus::ServingState{
        .is_primary = true, .is_readable = true, .history = consensus::History(record_)});
    node_->executor.set_serving_state(state_.serving);
  }

  // The old primary logs writes that no standby receives. The generator retries some of them later.
  void fail_over() {
    trace_.emplace_back("failover");
    const Lsn commit_lsn = log_->get_end_lsn();
    step_clock();
    submit_writes();
    node_->executor.run(now_);
    get_or_throw(log_->truncate(commit_lsn));
    jobs_.clear();
    answered_requests_.clear();
    clock_us_ -= generator_.draw_below(30'000);
    start_epoch();
    writes_.clear();
  }

  void apply_log() {
    get_or_throw(log_->flush());
    node_->database.set_flushed_lsn(log_->get_flushed_lsn());
    while (get_or_throw(node_->database.apply_step(/*force=*/true))) {
    }
    if (generator_.draw_percent(30)) get_or_throw(node_->storage.flush());
  }

  void run_tick() {
    now_ += Executor::kTickInterval;
    node_->executor.handle_tick(now_);
    run_until_idle(/*finishes_all_jobs=*/false);
  }

  static void add_step(Request& request, const Words& words) {
    Step& step = request.steps.emplace_back();
    const auto arguments = step.copy_arguments(std::vector<std::string_view>(words.begin(), words.end()));
    step.command = get_or_throw(ledger::parse_command(*ledger::find_command_spec(arguments[0]), arguments));
  }

  // One connection's pipeline. All its keys are loaded before its first write runs.
  void submit_writes() {
    std::vector<Request*> requests;
    std::vector<ledger::Command*> unresolved_commands;
    do {
      Write& write = writes_.emplace_back();
      Request& request = write.request;
      request.kind = Request::Kind::kWrite;
      request.version = kVersion;
      request.client = ClientHandle{1};
      request.queue_time = now_;
      request.is_exec = generator_.draw_percent(20);
      do {
        write.operations.push_back(generator_.draw_operation(get_log_time_us() / 1000));
        add_step(request, write.operations.back().format_words());
      } while (request.is_exec && generator_.draw_percent(80));
      request.list_unresolved_commands(unresolved_commands);
      requests.push_back(&request);
    } while (generator_.draw_percent(50));
    if (generator_.draw_percent(70))
      ledger::resolve_accounts(node_->database, unresolved_commands, store::IoMode::kBlocking);
    const auto keys = std::make_shared<store::ReadSet>();
    for (Request* request : requests) {
      request->add_keys(*keys);
      request->keys = keys;
    }
    get_or_throw(node_->database.prefetch(*keys, store::IoMode::kBlocking));
    node_->executor.add_requests(requests);
  }

  void run_writes() {
    node_->storage.set_cache_cold(generator_.draw_percent(30));
    submit_writes();
    run_until_idle(/*finishes_all_jobs=*/false);
  }

  // A job reads the store at once, and delivers its result later, so that the result can be stale.
  void run_until_idle(bool finishes_all_jobs) {
    for (int count = 0; !testing::Test::HasFailure(); ++count) {
      ASSERT_LT(count, 1000) << "the executor makes no progress";
      node_->executor.run(now_);
      node_->database.set_commit_lsn(log_->get_end_lsn());
      node_->executor.set_confirmed_lsn(log_->get_end_lsn());
      node_->executor.complete_barrier(barrier_count_);
      check_run();
      if (node_->database.is_tail_full() || generator_.draw_percent(apply_percent_)) {
        apply_log();
        continue;
      }
      if (writes_.empty() && (jobs_.empty() || !finishes_all_jobs)) return;
      if (jobs_.empty()) continue;
      const auto on_done = std::move(jobs_.front());
      jobs_.pop_front();
      on_done();
    }
  }

  // A run logs the expiry job's records first, and then those of the requests.
  void check_run() {
    std::deque<std::pair<Position, std::string>> feed = read_feed();
    const auto first_logged =
        std::ranges::find_if(writes_, [](auto& write) { return write.request.is_logged; });
    while (!feed.empty() &&
           (first_logged == writes_.end() || feed.front().first < first_logged->request.position)) {
      model_.start_transaction(feed.front().first, get_log_time_us());
      trace_.push_back("expiry " + feed.front().second);
      for (const std::string& id : model_.list_due_reservations(get_log_time_us())) {
        if (feed.front().second.find(" id " + id + " ") == std::string::npos) continue;
        ASSERT_TRUE(model_.expire_reservation(id));
      }
      ++reply_counts_["expiry job"];
      check_changes(feed);
    }
    while (!answered_requests_.empty()) {
      ASSERT_EQ(std::erase(answered_requests_, &writes_.front().request), 1U) << "a later write ran first";
      check_write(writes_.front());
      if (writes_.front().request.is_logged) check_changes(feed);
      EXPECT_THAT(model_.finish_transaction(), testing::IsEmpty()) << "the write was not logged";
      writes_.pop_front();
      if (testing::Test::HasFailure()) return;
    }
    EXPECT_THAT(feed, testing::IsEmpty());
  }

  void check_write(Write& write) {
    Request& request = write.request;
    model_.start_transaction(request.is_logged ? request.position : Position{}, get_log_time_us());
    Words replies;
    for (const Operation& operation : write.operations) {
      replies.push_back(model_.run_operation(operation));
      trace_.push_back(fmt::format("{} us{}: {} -> {}", get_log_time_us(), request.is_exec ? " MULTI" : "",
                                   fmt::join(operation.format_words(), " "), replies.back()));
      const std::string& reply = replies.back();
      ++reply_counts_[operation.name + (reply.starts_with('-') ? reply.substr(0, reply.find(':')) : "")];
    }
    if (request.has_missing_payload()) {
      request.kind = Request::Kind::kLoadPayloads;
      request.read = std::make_unique<ReadState>();
      ASSERT_EQ(node_->reader.attempt_read(request, state_, store::IoMode::kBlocking), ReadStatus::kDone);
    }
    EXPECT_EQ(model::normalize_reply(format_reply(request)),
              request.is_exec ? fmt::format("[{}]", fmt::join(replies, " ")) : replies.front());
  }

  void check_changes(std::deque<std::pair<Position, std::string>>& feed) {
    ASSERT_FALSE(feed.empty());
    const auto [position, entry] = feed.front();
    feed.pop_front();
    const std::string changes = fmt::format("[{}]", fmt::join(model_.finish_transaction(), " "));
    EXPECT_EQ(entry, model::format_fields({{"position", format_position(position)},
                                           {"time", std::to_string(get_log_time_us())},
                                           {"changes", changes}}));
    positions_.push_back(position);
    times_us_.push_back(get_log_time_us());
  }

  static std::string format_reply(const Request& request) {
    std::string reply;
    request.write_reply(reply, {});
    return reply;
  }

  // `request.read` must be set. A read that waits returns "waiting".
  std::string run_read(Request& request) const {
    request.version = kVersion;
    request.is_on_bulk_worker = true;
    if (!request.read->after_position) request.read->after_position = positions_.back();
    if (node_->reader.attempt_read(request, state_, store::IoMode::kBlocking) != ReadStatus::kDone)
      return "waiting";
    return model::normalize_reply(format_reply(request));
  }

  std::deque<std::pair<Position, std::string>> read_feed() const {
    std::deque<std::pair<Position, std::string>> feed;
    for (Position position = positions_.back();;) {
      Request request{.kind = Request::Kind::kLogRead, .read = std::make_unique<ReadState>()};
      request.read->log_read = {.position = position, .record_count = 1};
      const std::string page = run_read(request);
      if (page == "[]") return feed;
      const std::size_t start = page.rfind(" position ") + 10;
      position = parse_position(page.substr(start, page.find(' ', start) - start)).value();
      feed.emplace_back(position, page.substr(1, page.size() - 2));
    }
  }

  void check_history_query(const Words& words, const std::string& expected_reply) {
    const std::vector<std::string_view> arguments(words.begin(), words.end());
    const auto query =
        (words[0] == "ACCOUNT.GET" ? ledger::parse_past_account : ledger::parse_statement)(arguments);
    Request request{.kind = Request::Kind::kScan, .read = std::make_unique<ReadState>()};
    request.read->history = get_or_throw(query);
    request.read->after_position = query->until;
    EXPECT_EQ(run_read(request), expected_reply) << fmt::format("{}", fmt::join(words, " "));
    ++reply_counts_[words[0] + (expected_reply.size() > 200 ? " entries" : "")];
  }

  // Reads every page of a random statement.
  void check_statement() {
    model::Statement statement{.account = generator_.draw_account(),
                               .count = static_cast<std::size_t>(1 + generator_.draw_below(12))};
    if (generator_.draw_percent(50)) statement.after = generator_.draw_element(positions_);
    if (generator_.draw_percent(50)) statement.until = generator_.draw_element(positions_);
    if (statement.until && statement.after > statement.until) std::swap(statement.after, statement.until);
    if (generator_.draw_percent(20)) statement.first_sequence = 1 + generator_.draw_below(20);
    while (!testing::Test::HasFailure()) {
      const std::string page = model_.read_statement(statement);
      check_history_query(statement.format_words(), page);
      if (page.starts_with('-') || page.ends_with("nil]")) return;
      statement.first_sequence = std::stoul(page.substr(page.rfind(' ')));
    }
  }

  void check_past_account() {
    const std::string id = generator_.draw_account();
    for (int count = 0; count < 10 && !testing::Test::HasFailure(); ++count) {
      const Position position = generator_.draw_element(positions_);
      check_history_query({"ACCOUNT.GET", id, "AT", format_position(position)},
                          model_.read_past_account(id, position));
    }
  }

  // The answer may be the end of an empty frame, so it is compared by the transactions that it covers.
  void check_log_position() {
    const std::int64_t time_us = generator_.draw_element(times_us_) + generator_.draw_below(2);
    const auto first_later = std::ranges::upper_bound(times_us_, time_us);
    if (first_later == times_us_.end()) return;
    Request request{.kind = Request::Kind::kScan, .read = std::make_unique<ReadState>()};
    request.read->position_time_us = time_us;
    const std::string reply = run_read(request);
    const std::optional<Position> position = parse_position(reply);
    ASSERT_TRUE(position) << reply;
    EXPECT_EQ(std::ranges::upper_bound(positions_, *position) - positions_.begin(),
              first_later - times_us_.begin());
    EXPECT_EQ(state_.serving->history.check_position(*position), consensus::History::Validity::kValid);
    ++reply_counts_["LOG.POSITION"];
  }

  void schedule_run() override {}
  void await_tail_space() override {}
  void start_job(std::function<void()> job, std::function<void()> on_done, bool /*is_large*/) override {
    job();
    jobs_.push_back(std::move(on_done));
  }
  void return_requests(std::size_t /*thread_index*/, std::vector<Request*>& requests) override {
    for (Request* request : requests) request->adopt_result();
    answered_requests_.insert(answered_requests_.end(), requests.begin(), requests.end());
    requests.clear();
  }
  void notify_barrier_completed() override {}

  log::FrameHeader make_frame_header() override {
    return {.epoch = state_.serving->history.get_last_epoch(),
            .lsn = log_->get_end_lsn(),
            .unix_time_us = get_log_time_us(),
            .claim_id = 1};
  }
  void append_frame(log::Frame frame) override { log_->append(std::move(frame)); }
  Duration get_frame_interval() override { return {}; }
  std::uint64_t get_write_budget() override { return kGiB; }
  std::uint64_t start_barrier() override { return ++barrier_count_; }

  Generator generator_;
  const bool keeps_payloads_in_log_;
  const std::int64_t apply_percent_ = generator_.draw_element<std::int64_t>({0, 20});  // After each run.
  std::map<std::string, int>& reply_counts_;
  model::Ledger model_;
  Words trace_;
  std::vector<Position> positions_{Position{}};  // Of each committed transaction.
  std::vector<std::int64_t> times_us_{0};        // Of `positions_`.

  test_support::SimulatedFileSystem file_system_;
  std::unique_ptr<log::Log> log_ =
      get_or_throw(log::Log::open(file_system_, "/log", {.segment_bytes = kMiB}, Lsn{}));
  consensus::ClusterRecord record_;
  StateSnapshot state_;
  std::list<Write> writes_;
  std::unique_ptr<Node> node_;
  std::deque<std::function<void()>> jobs_;
  std::vector<Request*> answered_requests_;
  std::uint64_t barrier_count_ = 0;
  TimePoint now_{std::chrono::hours(1)};
  std::int64_t clock_us_ = 1'000'000'000;
  std::int64_t min_log_time_us_ = 0;
};

// Catches: settle_after_deadline, skip_unapplied_deadline
// SITELOG_MODEL_SEEDS sets the number of seeds, for a longer search.
TEST(LedgerModelTest, RandomCommandsMatchTheModel) {
  const char* const seed_count_text = std::getenv("SITELOG_MODEL_SEEDS");
  const std::uint64_t seed_count = seed_count_text == nullptr ? 60 : std::stoul(seed_count_text);
  std::map<std::string, int> reply_counts;
  for (std::uint64_t seed = 0; seed < seed_count; ++seed) {
    ModelRun run(seed, reply_counts);
    for (int step = 0; step < 400 && !HasFailure(); ++step) run.run_step();
    if (!HasFailure()) run.check_state();
    ASSERT_FALSE(HasFailure()) << "seed " << seed << ", with these expected replies:\n" << run.format_trace();
  }
  for (const char* const outcome :
       {"expiry job", "LOG.POSITION", "ACCOUNT.HISTORY entries", "TRANSFER.SETTLE", "TRANSFER.RETURN",
        "TRANSFER.SETTLE-DECLINED expired", "TRANSFER.SETTLE-DECLINED overflow", "TRANSFER.SETTLE-EXPIRED",
        "TRANSFER.SETTLE-DECLINED released", "TRANSFER.RELEASE-DECLINED already settled",
        "TRANSFER.RESERVE-DECLINED overflow", "TRANSFER.RESERVE-CONFLICT", "TRANSFER-DECLINED blocked",
        "TRANSFER-DECLINED currency mismatch", "TRANSFER.RETURN-DECLINED exceeds original"}) {
    EXPECT_GT(reply_counts[outcome], 0) << "the generator never reached: " << outcome;
  }
}

}  // namespace
}  // namespace sitelog::execution
