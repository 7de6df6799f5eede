#include "node/storage/absent_store.h"

namespace sitelog::node {
namespace {

tl::unexpected<Error> make_absence_error() { return make_error("this node has no usable store"); }

class AbsentSnapshot final : public store::StorageSnapshot {
 public:
  Result<> get_versions(std::span<const store::Key> /*keys*/, store::IoMode /*mode*/,
                        const VersionVisitor& /*visit*/) const override {
    return make_absence_error();
  }
  Result<> scan_range(store::KeySpace /*space*/, const store::KeyRange& /*range*/,
                      const store::RowVisitor& /*visit*/) const override {
    return make_absence_error();
  }
};

class AbsentStore final : public store::Storage {
 public:
  store::StorageState get_applied_state() const override { return {}; }
  store::StorageState get_durable_state() const override { return {}; }
  Result<> write(const store::StorageBatch& /*batch*/) override { return make_absence_error(); }
  Result<> flush() override { return make_absence_error(); }
  std::shared_ptr<const store::StorageSnapshot> create_snapshot() const override {
    return std::make_shared<AbsentSnapshot>();
  }
  Result<std::optional<std::string>> read_payload(Lsn /*address*/) const override {
    return make_absence_error();
  }
  Result<> scan_payloads(Lsn /*start_address*/, const store::PayloadVisitor& /*visit*/) const override {
    return make_absence_error();
  }
  store::DataFiles list_data_files() const override { return {}; }
  Result<> verify_file_list() const override { return make_absence_error(); }
  Result<store::StorageState> create_checkpoint(const std::filesystem::path& /*directory*/) override {
    return make_absence_error();
  }
};

}  // namespace

store::Storage& get_absent_store() {
  static AbsentStore store;
  return store;
}

}  // namespace sitelog::node
