// Every ObjectStore passes these tests. Those of S3 run if SITELOG_TEST_S3_ENDPOINT and
// SITELOG_TEST_S3_CREDENTIALS_FILE name a server with the bucket "sitelog".
#include <gmock/gmock.h>
#include <httplib.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <future>
#include <random>

#include "archive/store/retrying_store.h"
#include "base/system.h"
#include "env/buffer_pool.h"
#include "support/fake_name_server.h"
#include "support/faulty_object_store.h"
#include "support/temporary_directory.h"

namespace sitelog::archive {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ObjectStoreTest : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    LocationOptions options{"file://" + directory_.get_path().string()};
    if (GetParam() == "S3") {
      const char* endpoint = secure_getenv("SITELOG_TEST_S3_ENDPOINT");
      if (endpoint == nullptr) GTEST_SKIP() << "SITELOG_TEST_S3_ENDPOINT is not set";
      options = {fmt::format("s3://sitelog/test/{}?endpoint={}", make_random_id(), endpoint),
                 secure_getenv("SITELOG_TEST_S3_CREDENTIALS_FILE")};
      options.timeout = std::chrono::minutes(2);  // A new SeaweedFS can take 15 s to create its volumes.
    }
    store_ = GetParam() == "Memory" ? std::make_shared<test_support::FaultyObjectStore>()
                                    : get_or_throw(open_location(options));
  }

  std::string read_range(const std::string& name, std::uint64_t offset, std::uint64_t byte_count) {
    return std::string(get_or_throw(store_->read_range(name, offset, byte_count)).get_view());
  }

  test_support::TemporaryDirectory directory_;
  std::shared_ptr<ObjectStore> store_;
};

TEST_P(ObjectStoreTest, OnlyReplaceChangesAnObject) {
  EXPECT_TRUE(get_or_throw(store_->put_if_absent("a/b", "first")));
  EXPECT_FALSE(get_or_throw(store_->put_if_absent("a/b", "second")));
  EXPECT_EQ(read_range("a/b", 0, kMaxObjectBytes), "first");
  get_or_throw(store_->replace("a/b", "third"));
  EXPECT_EQ(read_range("a/b", 0, kMaxObjectBytes), "third");
}

TEST_P(ObjectStoreTest, ReadsRangesUpToTheEnd) {
  get_or_throw(store_->put_if_absent("digits", "0123456789"));
  EXPECT_EQ(read_range("digits", 2, 3), "234");
  EXPECT_EQ(read_range("digits", 8, 100), "89");
  EXPECT_EQ(read_range("digits", 10, 5), "");
  EXPECT_EQ(store_->read_object("other").error().code, ErrorCode::kNotFound);
  EXPECT_EQ(store_->read_range("other/name", 1, 1).error().code, ErrorCode::kNotFound);
}

TEST_P(ObjectStoreTest, ConcurrentWritersOfOneLargeObjectAllSucceed) {
  constexpr std::size_t kByteCount = 9 * kMiB + 123;
  const std::shared_ptr<char> buffer = env::allocate_aligned(kByteCount);
  std::generate_n(buffer.get(), kByteCount, std::minstd_rand(1));
  const std::string_view bytes(buffer.get(), kByteCount);
  std::vector<std::future<Result<bool>>> writes(4);
  for (auto& write : writes) write = std::async([&] { return store_->put_if_absent("x/y/large", bytes); });
  for (auto& write : writes) get_or_throw(write.get());
  EXPECT_FALSE(get_or_throw(store_->put_if_absent("x/y/large", bytes)));
  EXPECT_TRUE(read_range("x/y/large", 0, kMaxObjectBytes) == bytes);
  EXPECT_EQ(read_range("x/y/large", 8 * kMiB - 5, 10), bytes.substr(8 * kMiB - 5, 10));
}

TEST_P(ObjectStoreTest, ListsInOrderAcrossDirectories) {
  const std::vector<std::string> names{"log/0/1/15", "log/0/1/17", "log/0/3/31", "log/2/0/70", "log/2/5/99"};
  for (const std::string& name : names) get_or_throw(store_->put_if_absent(name, "x"));
  for (const char* name : {"a", "logs/1", "z/1"}) get_or_throw(store_->put_if_absent(name, "x"));
  for (const char* start :
       {"", "log/0/0/03", "log/0/1/15", "log/0/1/16", "log/0/1/17", "log/0/2/20", "log/0/3/31", "log/0/9/40",
        "log/1/7/50", "log/2/0/69", "log/2/5/99", "log/3/0/00"}) {
    for (const std::size_t max_count : {1, 2, 100}) {
      std::vector expected_names(std::ranges::upper_bound(names, std::string(start)), names.end());
      expected_names.resize(std::min(expected_names.size(), max_count));
      EXPECT_EQ(get_or_throw(store_->list_after("log/", start, max_count)), expected_names)
          << "start=" << start << " max_count=" << max_count;
    }
  }
  EXPECT_THAT(get_or_throw(store_->list_after("none/", "", 10)), IsEmpty());
  EXPECT_THAT(get_or_throw(store_->list_directories("")), ElementsAre("log", "logs", "z"));
  EXPECT_THAT(get_or_throw(store_->list_directories("log/0/")), ElementsAre("1", "3"));
}

TEST_P(ObjectStoreTest, ListsMoreThanOnePage) {
  if (GetParam() != "S3") GTEST_SKIP() << "only S3 has pages";
  std::vector<std::string> names;
  for (int index = 1000; index < 2100; ++index) {
    names.push_back(fmt::format("log/{}/{}/{}", index / 500, index / 100 % 5, index));
    get_or_throw(store_->put_if_absent(names.back(), "x"));
  }
  EXPECT_EQ(get_or_throw(store_->list_after("log/", "", SIZE_MAX)), names);
  EXPECT_EQ(get_or_throw(store_->list_after("log/", names[9], SIZE_MAX)),
            std::vector(names.begin() + 10, names.end()));
}

INSTANTIATE_TEST_SUITE_P(Stores, ObjectStoreTest, testing::Values("Memory", "Directory", "S3"),
                         [](const auto& parameter) { return parameter.param; });

TEST(DirectoryStoreTest, MissingRootIsAnOutageAndIsNotCreated) {
  const test_support::TemporaryDirectory directory;
  const std::filesystem::path root = directory.get_path() / "unmounted";
  const auto store = get_or_throw(open_location({"file://" + root.string()}));
  EXPECT_EQ(store->put_if_absent("a/b", "x").error().code, ErrorCode::kIo);
  EXPECT_EQ(store->read_object("a/b").error().code, ErrorCode::kIo);
  EXPECT_EQ(store->list_after("a/", "", 1).error().code, ErrorCode::kIo);
  EXPECT_FALSE(exists(root));
}

TEST(DirectoryStoreTest, EntryThatCannotBeExaminedFailsTheListing) {
  const test_support::TemporaryDirectory directory;
  std::filesystem::create_directory_symlink("loop", directory.get_path() / "loop");
  const auto store = get_or_throw(open_location({"file://" + directory.get_path().string()}));
  EXPECT_FALSE(store->list_after("", "", SIZE_MAX));
}

TEST(DirectoryStoreTest, ObjectsThatRootWritesBelongToTheOwnerOfTheLocation) {
  constexpr uid_t kServiceUid = 65534;
  const test_support::TemporaryDirectory directory;
  if (chown(directory.get_path().c_str(), kServiceUid, kServiceUid) != 0) GTEST_SKIP() << "it needs root";
  const auto store = get_or_throw(open_location({"file://" + directory.get_path().string()}));
  get_or_throw(store->put_if_absent("a/created", "x"));
  get_or_throw(store->replace("a/replaced", "x"));
  for (const char* name : {".incomplete", "a", "a/created", "a/replaced"}) {
    struct stat status {};
    ASSERT_EQ(stat((directory.get_path() / name).c_str(), &status), 0);
    EXPECT_EQ(status.st_uid, kServiceUid) << name;
  }
}

TEST(RetryingStoreTest, RepeatsUnlessTheLastRequestFailedForGood) {
  using Fault = test_support::FaultyObjectStore::Fault;
  const auto faulty_store = std::make_shared<test_support::FaultyObjectStore>();
  int failure_count = 0;
  faulty_store->set_request_hook([&](const std::string&) {
    faulty_store->set_fault(failure_count-- > 0 ? Fault::kOutage : Fault::kNone);
  });
  const auto store = make_retrying_store(faulty_store, Duration{});
  const auto survives_failures = [&](int count) {
    failure_count = count;
    return store->replace("name", "x").has_value();
  };
  EXPECT_TRUE(survives_failures(4));
  EXPECT_FALSE(survives_failures(5));
  EXPECT_FALSE(survives_failures(1));
  EXPECT_TRUE(survives_failures(0));
  EXPECT_TRUE(survives_failures(4));
}

TEST(LocationTest, RefusesInvalidUrls) {
  for (const char* url :
       {"", "/archive", "file://archive", "s3://", "s3://a b", "s3://b/../c", "s3://b?colour=1",
        "s3://b?endpoint=ftp://127.0.0.1", "s3://b?endpoint=http://user@127.0.0.1/path"})
    EXPECT_FALSE(check_location_url(url)) << url;
  EXPECT_TRUE(check_location_url("s3://b/p/q?endpoint=https://127.0.0.1:9000/&region=eu-west-1"));
}

TEST(LocationTest, InvalidCredentialsAreRefusedAndNotQuoted) {
  const test_support::TemporaryDirectory directory;
  const LocationOptions options{"s3://b?endpoint=http://127.0.0.1:1", directory.get_path() / "credentials"};
  const auto store = get_or_throw(open_location(options));  // A node must start without the file.
  EXPECT_THAT(store->replace("object", "").error().message, testing::HasSubstr("credentials_file"));
  std::ofstream(options.credentials_file) << "aws_access_key_id = id\naws_secret_access_key = top secret\n";
  EXPECT_THAT(store->replace("object", "").error().message,
              AllOf(testing::HasSubstr("aws_secret_access_key"), Not(testing::HasSubstr("top"))));
}

TEST(LocationTest, EmptyCredentialsFileIsAnOutage) {
  const test_support::TemporaryDirectory directory;
  const LocationOptions options{"s3://b?endpoint=http://127.0.0.1:1", directory.get_path() / "credentials"};
  std::ofstream(options.credentials_file).flush();
  const Error error = get_or_throw(open_location(options))->read_object("object").error();
  EXPECT_THAT(error.message, testing::HasSubstr("credentials_file"));
  EXPECT_EQ(error.code, ErrorCode::kIo);
}

TEST(LocationTest, S3RepeatsARequestAfterAGatewayErrorOrATruncatedReply) {
  httplib::Server server;
  std::atomic<int> request_count = 0;
  server.Get("/b/object", [&](const httplib::Request&, httplib::Response& response) {
    const int index = request_count++;
    if (index == 0) response.status = 502;
    if (index == 1) response.set_content_provider(10, "text/plain", [](auto, auto, auto&) { return false; });
    if (index == 2) response.set_content("content", "text/plain");
  });
  const int port = server.bind_to_any_port("127.0.0.1");
  const std::jthread server_thread([&] { server.listen_after_bind(); });
  while (!server.is_running()) std::this_thread::yield();
  const test_support::TemporaryDirectory directory;
  const LocationOptions options{fmt::format("s3://b?endpoint=http://127.0.0.1:{}", port),
                                directory.get_path() / "credentials"};
  std::ofstream(options.credentials_file) << "aws_access_key_id = id\naws_secret_access_key = secret\n";
  const Result<SharedBytes> bytes = get_or_throw(open_location(options))->read_object("object");
  EXPECT_EQ(bytes ? std::string(bytes->get_view()) : bytes.error().message, "content");
  server.stop();
}

TEST(LocationTest, S3ReadsTheCaFileForEachConnection) {
  const test_support::TemporaryDirectory directory;
  const std::filesystem::path& root = directory.get_path();
  for (const char* name : {"old", "new"}) {
    const std::string command = fmt::format(
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN={1} "
        "-addext subjectAltName=IP:127.0.0.1 -out {0}/{1}.crt -keyout {0}/{1}.key 2>/dev/null",
        root.native(), name);
    ASSERT_EQ(std::system(command.c_str()), 0);  // NOLINT(concurrency-mt-unsafe,cert-env33-c)
  }
  httplib::SSLServer server((root / "new.crt").c_str(), (root / "new.key").c_str());
  server.Get("/b/object", [](const httplib::Request&, httplib::Response& response) { response.body = "x"; });
  const int port = server.bind_to_any_port("127.0.0.1");
  const std::jthread server_thread([&] { server.listen_after_bind(); });
  while (!server.is_running()) std::this_thread::yield();
  std::ofstream(root / "credentials") << "aws_access_key_id = id\naws_secret_access_key = secret\n";
  auto store = get_or_throw(open_location(
      {fmt::format("s3://b?endpoint=https://127.0.0.1:{}", port), root / "credentials", root / "old.crt"}));
  EXPECT_FALSE(store->read_object("object"));
  std::filesystem::rename(root / "new.crt", root / "old.crt");
  EXPECT_TRUE(store->read_object("object"));
  store.reset();
  server.stop();
}

TEST(LocationTest, S3KeepsItsAddressesWhileTheNameServerIsSilent) {
  httplib::Server server;
  server.Get("/b/object", [](const httplib::Request& request, httplib::Response& response) {
    response.set_content(request.get_header_value("Host"), "text/plain");
  });
  const std::string host = fmt::format("s3.localhost:{}", server.bind_to_any_port("127.0.0.2"));
  const std::jthread server_thread([&] { server.listen_after_bind(); });
  while (!server.is_running()) std::this_thread::yield();
  const test_support::TemporaryDirectory directory;
  const LocationOptions options{"s3://b?endpoint=http://" + host, directory.get_path() / "credentials"};
  std::ofstream(options.credentials_file) << "aws_access_key_id = id\naws_secret_access_key = secret\n";
  const auto read_host_header = [&] {
    const Result<SharedBytes> bytes = get_or_throw(open_location(options))->read_object("object");
    return bytes ? std::string(bytes->get_view()) : bytes.error().message;
  };

  test_support::FakeNameServer name_server;
  name_server.set_addresses("s3.localhost", {"127.0.0.2", "::1"});
  EXPECT_EQ(read_host_header(), host);
  name_server.block_lookups("s3.localhost");
  EXPECT_EQ(read_host_header(), host);
  server.stop();
}

}  // namespace
}  // namespace sitelog::archive
