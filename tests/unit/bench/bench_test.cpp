// Runs the whole load generator against a server that is correct, fails or lies.
#include "tools/bench/bench.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "fake_cluster.h"

namespace sitelog::bench {
namespace {

using testing::Contains;
using testing::HasSubstr;
using Request = FakeCluster::Request;

constexpr std::uint64_t kWriteCount = 400;

Options make_options() {
  return {
      .rate = 2000, .seconds = 0.2, .account_count = 10, .connection_count = 4, .thread_count = 2, .seed = 1};
}

std::string answer_correctly(FakeCluster& cluster, const Request& request) {
  return cluster.run_request(request);
}

// Uses `fault` for the 10th request that is named `command`.
FakeCluster::Interceptor inject_fault(std::string command, FakeCluster::Interceptor fault) {
  return [=, count = 0](FakeCluster& cluster, const Request& request) mutable {
    return request[0] == command && ++count == 10 ? fault(cluster, request) : cluster.run_request(request);
  };
}

FakeCluster::Interceptor inject_reply(std::string command, std::string reply) {
  return inject_fault(std::move(command), [=](FakeCluster&, const Request&) { return reply; });
}

Report run_against(FakeCluster::Interceptor interceptor, const Options& options = make_options()) {
  const FakeCluster cluster(std::move(interceptor));
  return get_or_throw(run_bench(cluster.make_config(), options));
}

void expect_clean_run(const Report& report) {
  EXPECT_THAT(report.problems, testing::IsEmpty());
  EXPECT_EQ(report.confirmed_count, kWriteCount);
  EXPECT_EQ(report.error_count, 0U);
  EXPECT_EQ(report.wrong_count, 0U);
  EXPECT_TRUE(report.is_verified);
}

void expect_wrong_answer(const Report& report, const std::string& expected_problem) {
  EXPECT_GT(report.wrong_count, 0U);
  EXPECT_THAT(report.problems, Contains(HasSubstr(expected_problem)));
}

TEST(BenchTest, DefaultTransferMakesAtLeast2000BytesOfLog) {
  const Report report = run_against(answer_correctly);
  expect_clean_run(report);
  EXPECT_EQ(report.read_back_count, kWriteCount);
  EXPECT_GE(report.log_bytes_per_second / report.confirmed_per_second, 2000);
  const auto json = convert_to_json(report);
  for (const char* key : {"confirmed_per_second", "log_bytes_per_second", "p50_ms", "p99_ms", "p999_ms",
                          "max_ms", "max_gap_ms", "error_count", "wrong_count"}) {
    EXPECT_TRUE(json.at(key).is_number()) << key;
  }
}

TEST(BenchTest, RunsEveryWorkloadOnOneCluster) {
  const FakeCluster cluster(answer_correctly);
  for (const auto& [name, workload] : get_workload_names()) {
    SCOPED_TRACE(name);
    Options options = make_options();
    options.workload = workload;
    options.payload_kind = PayloadKind::kXml;
    options.warmup_seconds = 0.05;
    options.pipeline_depth = 7;
    options.account_prefix = workload == WorkloadKind::kHistory ? "history" : "shared";
    options.duplicate_percent = options.has_transfers() && workload != WorkloadKind::kReserve ? 20 : 0;
    expect_clean_run(get_or_throw(run_bench(cluster.make_config(), options)));
  }
}

// Replaces the integer `field` in the 10th reply to `command`.
FakeCluster::Interceptor inject_field(std::string command, const std::string& field, std::int64_t value) {
  return inject_fault(std::move(command), [=](FakeCluster& cluster, const Request& request) {
    std::string reply = cluster.run_request(request);
    const std::size_t start = reply.find(':', reply.find("\n" + field + "\r")) + 1;
    return reply.replace(start, reply.find('\r', start) - start, std::to_string(value));
  });
}

TEST(BenchTest, DetectsWrongSettlementsAndHistoryEntries) {
  Options options = make_options();
  options.workload = WorkloadKind::kReserve;
  expect_wrong_answer(run_against(inject_field("RESERVATION.GET", "time", INT64_MAX), options), "settled at");
  expect_wrong_answer(run_against(inject_reply("TRANSFER.SETTLE", "+9-9\r\n"), options), "reserved");
  expect_wrong_answer(run_against(inject_reply("TRANSFER.SETTLE", "-DECLINED expired\r\n"), options),
                      "before its deadline");
  options.workload = WorkloadKind::kHistory;
  expect_wrong_answer(run_against(inject_field("ACCOUNT.HISTORY", "balance", 1), options), "balance");
  expect_wrong_answer(run_against(inject_reply("ACCOUNT.HISTORY", "*3\r\n:0\r\n*0\r\n$-1\r\n"), options),
                      "one entry");
}

TEST(BenchTest, CountsExpiredPaymentsAndReleasesUnconfirmedOnes) {
  Options options = make_options();
  options.workload = WorkloadKind::kReserve;
  options.deadline_ms = 1;
  Report report = run_against(inject_reply("TRANSFER.RESERVE", "-DECLINED expired\r\n"), options);
  EXPECT_EQ(report.expired_count, 1U);
  EXPECT_EQ(report.confirmed_count, kWriteCount - 1);
  EXPECT_EQ(report.wrong_count, 0U);
  for (const char* const command : {"TRANSFER.RESERVE", "TRANSFER.SETTLE"}) {
    report = run_against(inject_fault(command,
                                      [](FakeCluster& cluster, const Request& request) {
                                        cluster.run_request(request);
                                        return "-ERR reason\r\n";
                                      }),
                         options);
    EXPECT_EQ(report.error_count, 1U);
    EXPECT_EQ(report.wrong_count, 0U);
    EXPECT_TRUE(report.is_verified);
  }
}

TEST(BenchTest, RetriesByIdAcrossAFailover) {
  const Report report =
      run_against(inject_fault("TRANSFER", [](FakeCluster& cluster, const Request& request) {
        cluster.run_request(request);
        cluster.fail_over();
        return "";
      }));
  expect_clean_run(report);
  EXPECT_EQ(report.failover_count, 1U);
  EXPECT_GT(report.retry_counts.at("DISCONNECTED"), 0U);
}

TEST(BenchTest, RetriesErrorsThatAreNotFinal) {
  for (const std::string code : {"BUSY", "NOQUORUM", "READONLY", "UNKNOWN"}) {
    const Report report = run_against(inject_reply("TRANSFER", "-" + code + " reason\r\n"));
    expect_clean_run(report);
    EXPECT_EQ(report.retry_counts.at(code), 1U);
  }
}

TEST(BenchTest, NeverRetriesAnIncrementWithAnUnknownOutcome) {
  Options options = make_options();
  options.workload = WorkloadKind::kIncrement;
  const Report report = run_against(inject_fault("INCRBY",
                                                 [](FakeCluster& cluster, const Request& request) {
                                                   cluster.run_request(request);
                                                   return "-UNKNOWN reason\r\n";
                                                 }),
                                    options);
  EXPECT_EQ(report.error_count, 1U);
  EXPECT_EQ(report.wrong_count, 0U);
}

TEST(BenchTest, CountsAndResolvesWritesThatAreNeverConfirmed) {
  Options options = make_options();
  options.drain_seconds = 0.1;
  const Report report = run_against(
      [](FakeCluster& cluster, const Request& request) {
        const std::string reply = cluster.run_request(request);
        return request[0] == "TRANSFER" ? "-UNKNOWN reason\r\n" : reply;
      },
      options);
  EXPECT_EQ(report.error_count, kWriteCount);
  EXPECT_GE(report.max_gap_ms, 300);
  EXPECT_EQ(report.wrong_count, 0U);
  EXPECT_TRUE(report.is_verified);
}

TEST(BenchTest, LatencyIncludesTheTimeBeforeARequestIsSent) {
  Options options = make_options();
  options.max_in_flight = 1;
  const Report report =
      run_against(inject_fault("TRANSFER",
                               [](FakeCluster& cluster, const Request& request) {
                                 std::this_thread::sleep_for(std::chrono::milliseconds(500));
                                 return cluster.run_request(request);
                               }),
                  options);
  EXPECT_GE(report.latency.p50_ms, 300);
}

TEST(BenchTest, ResendsTheSameIdAfterATimeout) {
  Options options = make_options();
  options.timeout_ms = 300;
  std::map<std::string, int> attempt_counts;
  std::string delayed_id;
  const Report report = run_against(
      [&](FakeCluster& cluster, const Request& request) {
        if (request[0] == "TRANSFER" && ++attempt_counts[request[1]] == 1 && attempt_counts.size() == 10) {
          delayed_id = request[1];
          std::this_thread::sleep_for(std::chrono::seconds(1));
        }
        return cluster.run_request(request);
      },
      options);
  expect_clean_run(report);
  EXPECT_GT(report.retry_counts.at("TIMEOUT"), 0U);
  EXPECT_GT(attempt_counts.at(delayed_id), 1);
}

TEST(BenchTest, ReusesAConnectionAfterItsBackoff) {
  Options options = make_options();
  options.timeout_ms = 60'000;
  options.connection_count = 1;
  const Report report = run_against(inject_reply("TRANSFER", "-BUSY reason\r\n"), options);
  expect_clean_run(report);
  EXPECT_EQ(report.retry_counts.at("BUSY"), 1U);
}

TEST(BenchTest, TimelineShowsTheBacklogOfAStall) {
  Options options = make_options();
  options.interval_ms = 20;
  options.max_in_flight = 1;
  const Report report = run_against(inject_fault("TRANSFER",
                                                 [](FakeCluster& cluster, const Request& request) {
                                                   std::this_thread::sleep_for(std::chrono::seconds(1));
                                                   return cluster.run_request(request);
                                                 }),
                                    options);
  const Interval peak = std::ranges::max(report.timeline, {}, &Interval::backlog_count);
  EXPECT_NEAR(peak.backlog_count, kWriteCount, 10);
  EXPECT_EQ(peak.connection_count, options.connection_count);
  EXPECT_EQ(report.timeline.back().backlog_count, 0U);
}

TEST(BenchTest, RecoveryEndsWithTheFirstWholeSecondWithinTheTarget) {
  std::vector<Interval> timeline;
  for (const double p99_ms : {5, 5, 5, 900, 8, 30, 9, 9, 50})
    timeline.push_back({.end_seconds = 0.5 * static_cast<double>(timeline.size() + 1),
                        .confirmed_count = 1,
                        .latency = {.p99_ms = p99_ms}});
  EXPECT_EQ(compute_recovery_seconds(timeline, 1.75, 10), 1.25);
  EXPECT_EQ(compute_recovery_seconds(timeline, 1.75, 8), std::nullopt);
  timeline[7] = {.end_seconds = 4, .backlog_count = 1};
  EXPECT_EQ(compute_recovery_seconds(timeline, 1.75, 10), std::nullopt);
}

TEST(BenchTest, ParsesDisturbances) {
  EXPECT_EQ(parse_disturbance("pipeline")->connection_count, 40U);
  EXPECT_EQ(parse_disturbance("unread-get=1000")->connection_count, 1000U);
  for (const char* text : {"", "unread", "connect=0", "connect=x"})
    EXPECT_FALSE(parse_disturbance(text)) << text;
}

TEST(BenchTest, DetectsALostTransfer) {
  const Report report = run_against(inject_fault("TRANSFER", [](FakeCluster& cluster, const Request&) {
    return cluster.run_request({"ACCOUNT.CREATE", "other"});
  }));
  expect_wrong_answer(report, "is absent");
  expect_wrong_answer(report, "expected the balance");
}

TEST(BenchTest, DetectsATransferThatIsAppliedTwice) {
  expect_wrong_answer(run_against(inject_fault(
                          "TRANSFER",
                          [](FakeCluster& cluster, const Request& request) {
                            cluster.run_request({"TRANSFER", "other", request[2], request[3], request[4]});
                            return cluster.run_request(request);
                          })),
                      "expected the balance");
}

TEST(BenchTest, DetectsAChangedPayload) {
  expect_wrong_answer(run_against(inject_fault("TRANSFER",
                                               [](FakeCluster& cluster, Request request) {
                                                 request.back().back() ^= 1;
                                                 return cluster.run_request(request);
                                               })),
                      "the payload differs");
}

TEST(BenchTest, DetectsWrongReplies) {
  expect_wrong_answer(run_against(inject_reply("TRANSFER", "+1-1\r\n")), "position 1-1 is not after");
  expect_wrong_answer(run_against(inject_reply("TRANSFER", "-DECLINED overflow\r\n")), "DECLINED");
}

TEST(BenchTest, DetectsADuplicateWithANewPosition) {
  Options options = make_options();
  options.duplicate_percent = 50;
  options.max_in_flight = 1;
  const auto interceptor = [ids = std::set<std::string>()](FakeCluster& cluster,
                                                           const Request& request) mutable {
    return request[0] == "TRANSFER" && !ids.insert(request[1]).second ? "+9-9\r\n"
                                                                      : cluster.run_request(request);
  };
  expect_wrong_answer(run_against(interceptor, options), "expected the confirmed position");
}

TEST(BenchTest, DetectsAStaleRead) {
  for (const ReadKind read_kind : {ReadKind::kAfter, ReadKind::kLinearizable}) {
    Options options = make_options();
    options.seconds = 1;
    options.read_rate = 100;
    options.read_kind = read_kind;
    const Report report = run_against(answer_correctly, options);
    EXPECT_GT(report.read_count, 0U);
    EXPECT_EQ(report.wrong_count, 0U);
    const auto interceptor = [cache = std::map<Request, std::string>()](FakeCluster& cluster,
                                                                        const Request& request) mutable {
      return cache.try_emplace(request, cluster.run_request(request)).first->second;
    };
    expect_wrong_answer(run_against(interceptor, options), "before the confirmed position");
  }
}

}  // namespace
}  // namespace sitelog::bench
