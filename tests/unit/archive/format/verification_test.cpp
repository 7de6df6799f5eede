#include "archive/format/verification.h"

#include <gmock/gmock.h>

#include "archived_log.h"

namespace sitelog::archive {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;
using testing::Not;

// Three objects of a parent branch, a discarded one, and three of its child.
class VerificationTest : public testing::Test {
 protected:
  VerificationTest() {
    for (int count = 0; count < 3; ++count) objects_.push_back(log_.add_object({100, 200}));
    const LogObjectHeader base = objects_.back().get_header();
    log_.add_object({50});
    log_.start_branch({{7, Epoch{9}, 1}, log_.branch.id, base.end_lsn, base.end_lsn, base.compute_chain()});
    for (int count = 0; count < 3; ++count) objects_.push_back(log_.add_object({100, 200}));
    consensus::ClusterRecord record;
    record.set_cluster_id(7);
    record.set_epoch(1);
    record.add_history()->set_epoch(1);
    for (const auto& store : log_.stores) get_or_throw(upload_record(*store, log_.branch.id, record));
    options_ = {.branch = log_.branch.id, .head = ChainPoint{Lsn{log_.bytes.size()}, log_.chain}};
  }

  std::vector<std::string> list_problems() {
    std::vector<std::string> problems;
    for (const ObjectProblem& problem : get_or_throw(verify_archive(log_.get_locations(), options_)).problems)
      problems.push_back(
          fmt::format("{} {}{}", problem.is_repaired ? "repaired" : "damaged", problem.url, problem.subject));
    return problems;
  }

  // Stores other frames under the name of `original`, with valid checksums.
  void forge_object(ObjectStore& store, const EncodedLogObject& original) {
    ArchivedLog other_log;
    other_log.bytes.resize(original.get_header().start_lsn.get_offset());
    EncodedLogObject forged(original.get_header().branch, other_log.make_frames({150, 150}, false));
    forged.set_previous_chain(original.get_header().previous_chain);
    get_or_throw(store.replace(original.get_name(), forged.get_bytes()));
  }

  ArchivedLog log_;
  std::vector<EncodedLogObject> objects_;
  VerificationOptions options_;
};

TEST_F(VerificationTest, LocationNeedsOnlyTheNewestRecord) {
  const auto add_record = [&](std::size_t index, const BranchId& branch, std::uint64_t epoch) {
    consensus::ClusterRecord record;
    record.set_cluster_id(7);
    record.set_epoch(epoch);
    get_or_throw(upload_record(*log_.stores[index], branch, record));
  };
  add_record(0, log_.branch.parent.value(), 1);
  add_record(1, log_.branch.parent.value(), 2);
  add_record(0, log_.branch.id, 10);
  add_record(1, log_.branch.id, 11);
  add_record(0, log_.branch.id, 12);
  EXPECT_THAT(list_problems(), ElementsAre(testing::MatchesRegex("repaired second://.*/record/0*12-.*")));
  EXPECT_THAT(list_problems(), IsEmpty());
}

TEST_F(VerificationTest, RepairsEachKindOfDamageToEachObject) {
  const auto expected_objects = log_.stores[0]->copy_objects();
  for (const auto& store : log_.stores) {
    for (const EncodedLogObject& object : objects_) {
      const std::string name = object.get_name();
      for (const auto& damage : std::vector<std::function<void()>>{
               [&] { store->remove_object(name); }, [&] { store->flip_bit(name, 300); },
               [&] { get_or_throw(store->replace(name, object.get_bytes().substr(0, 200))); },
               [&] { forge_object(*store, object); }}) {
        damage();
        EXPECT_THAT(list_problems(), ElementsAre("repaired " + store->get_url() + name));
        ASSERT_EQ(store->copy_objects(), expected_objects);
      }
    }
  }
}

TEST_F(VerificationTest, DryRunChangesNothing) {
  const std::string name = format_branch_object_name(log_.branch.id);
  log_.stores[0]->flip_bit(name, 20);
  options_.should_repair = false;
  EXPECT_THAT(list_problems(), ElementsAre("damaged first://" + name));
  options_.should_repair = true;
  EXPECT_THAT(list_problems(), ElementsAre("repaired first://" + name));
  EXPECT_THAT(list_problems(), IsEmpty());
}

TEST_F(VerificationTest, ReportsLogThatEveryLocationLacks) {
  for (const EncodedLogObject& object : objects_) {
    for (const auto& store : log_.stores) store->remove_object(object.get_name());
    EXPECT_THAT(list_problems(),
                ElementsAre(fmt::format("damaged the log from LSN {} to LSN {}",
                                        object.get_header().start_lsn, object.get_header().end_lsn)));
    for (const auto& store : log_.stores) get_or_throw(upload_log_object(*store, object));
  }
}

TEST_F(VerificationTest, NeverSpreadsAForgedObject) {
  const std::string name = objects_[4].get_name();
  forge_object(*log_.stores[0], objects_[4]);
  log_.stores[1]->remove_object(name);
  EXPECT_THAT(list_problems(), ElementsAre("damaged first://" + name, "damaged second://" + name));
  EXPECT_FALSE(log_.stores[1]->copy_objects().contains(name));
}

TEST_F(VerificationTest, WithoutTheLoggedHashTwoVersionsOfTheLastObjectAreBothKept) {
  const std::string name = objects_.back().get_name();
  forge_object(*log_.stores[0], objects_.back());
  options_.head.reset();
  EXPECT_THAT(list_problems(), ElementsAre("damaged first://" + name, "damaged second://" + name));
}

TEST_F(VerificationTest, AcceptsALaggingLocationAndLogThatWasNeverArchived) {
  log_.make_frames({500}, false);
  const EncodedLogObject last = log_.add_object({100});
  log_.stores[1]->remove_object(last.get_name());
  options_.head = {last.get_header().end_lsn, log_.chain};
  options_.due_lsns = {last.get_header().end_lsn, objects_.back().get_header().end_lsn};
  EXPECT_THAT(list_problems(),
              ElementsAre(fmt::format("damaged first://the log up to LSN {}", last.get_header().end_lsn)));
  log_.add_checkpoint(0, last.get_header().end_lsn);
  EXPECT_THAT(list_problems(), IsEmpty());
}

TEST(RecordVerificationTest, ReportsThatNoRecordHasTheEpochOfTheLastLog) {
  ArchivedLog log;
  log.add_object({100});
  consensus::ClusterRecord record;
  record.set_cluster_id(7);
  get_or_throw(upload_record(*log.stores[0], log.branch.id, record));
  EXPECT_THAT(get_or_throw(verify_archive({log.stores[0]}, {.branch = log.branch.id})).problems,
              ElementsAre(Field(&ObjectProblem::description, "the record of epoch 1 is missing")));
}

TEST_F(VerificationTest, IgnoresALaterReleasesRecordOfAnAncestor) {
  consensus::ClusterRecord record;
  record.set_cluster_id(7);
  record.mutable_configuration()->set_feature_level(1000);
  for (const auto& store : log_.stores)
    get_or_throw(upload_record(*store, log_.branch.parent.value(), record));
  EXPECT_THAT(list_problems(), IsEmpty());
}

// An archive that starts after LSN 0, with one checkpoint in each location.
class CheckpointVerificationTest : public testing::Test {
 protected:
  CheckpointVerificationTest() {
    log_.start_branch({.id = {7, Epoch{1}, 0}, .base_lsn = Lsn{1000}});
    log_.add_record();
    for (std::size_t index = 0; index < 2; ++index)
      names_.push_back(log_.add_checkpoint(index, log_.add_object({100}).get_header().end_lsn));
    log_.add_object({100});
  }

  VerificationReport verify_locations(const Locations& locations) {
    return get_or_throw(verify_archive(locations, {.branch = log_.branch.id}));
  }
  static bool advises_deletion(const VerificationReport& report) {
    return std::ranges::any_of(report.problems, [](const ObjectProblem& problem) {
      return problem.description.find("delete") != std::string::npos;
    });
  }

  ArchivedLog log_;
  std::vector<CheckpointName> names_;
};

TEST_F(CheckpointVerificationTest, OutageIsNeverDamage) {
  using Fault = test_support::FaultyObjectStore::Fault;
  const auto expected_objects = log_.stores[0]->copy_objects();
  std::atomic<int> request_count = 0;
  int first_index = 0;
  int failure_count = 0;
  log_.stores[0]->set_request_hook([&](const std::string&) {
    const int index = request_count++ - first_index;
    log_.stores[0]->set_fault(index >= 0 && index < failure_count ? Fault::kOutage : Fault::kNone);
  });
  for (const Locations& locations : {log_.get_locations(), Locations{log_.stores[0]}}) {
    for (const int count : {1, 2, 3, 1000}) {
      failure_count = count;
      for (first_index = 0; first_index < 60; ++first_index) {
        request_count = 0;
        const auto report = verify_archive(locations, {.branch = log_.branch.id});
        if (!report) continue;
        for (const ObjectProblem& problem : report->problems)
          EXPECT_TRUE(problem.is_unreadable) << problem.subject << ": " << problem.description;
        ASSERT_EQ(log_.stores[0]->copy_objects(), expected_objects);
      }
    }
  }
}

TEST_F(CheckpointVerificationTest, LocationWithoutCheckpointFailsOrGetsACopy) {
  EXPECT_THAT(verify_locations(log_.get_locations()).problems, IsEmpty());
  log_.stores[1]->remove_object(format_manifest_name(names_[1]));
  EXPECT_THAT(verify_locations({log_.stores[1]}).problems,
              ElementsAre(Field(&ObjectProblem::is_repaired, false)));
  EXPECT_THAT(verify_locations(log_.get_locations()).problems,
              ElementsAre(Field(&ObjectProblem::is_repaired, true)));
  const VerificationReport report = verify_locations({log_.stores[1]});
  EXPECT_THAT(report.problems, IsEmpty());
  EXPECT_EQ(report.restorable_cuts.at("second://"), (LsnRanges{{names_[0].lsn, Lsn{log_.bytes.size()}}}));
}

TEST_F(CheckpointVerificationTest, AdvisesDeletingAManifestOnlyOnceAnotherReplacesIt) {
  log_.stores[1]->flip_bit(ArchivedLog::format_only_chunk_name(names_[1]), 0);
  const VerificationReport report = verify_locations({log_.stores[1]});
  EXPECT_THAT(report.problems, Not(IsEmpty()));
  EXPECT_FALSE(advises_deletion(report));
  EXPECT_TRUE(advises_deletion(verify_locations(log_.get_locations())));
  log_.stores[1]->remove_object(format_manifest_name(names_[1]));
  EXPECT_THAT(verify_locations({log_.stores[1]}).problems, IsEmpty());
}

TEST_F(CheckpointVerificationTest, WithoutTheClusterAManifestStatesTheGaps) {
  const Sha256 counted_chain = log_.chain;
  const Lsn gap_lsn = log_.add_object({100}).get_header().start_lsn;  // It never counts.
  log_.make_frames({500}, false);
  log_.chain = counted_chain;
  const LogObjectHeader next = log_.add_object({100}).get_header();
  log_.gaps = {{gap_lsn, next.start_lsn}};
  for (std::size_t index = 0; index < 2; ++index) log_.add_checkpoint(index, next.end_lsn);
  EXPECT_THAT(verify_locations(log_.get_locations()).problems, IsEmpty());
}

}  // namespace
}  // namespace sitelog::archive
