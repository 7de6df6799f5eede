#include "store/rocksdb/store_verification.h"

namespace sitelog::store {

Result<> verify_live_file(const Storage& storage, const DataFiles::value_type& file,
                          const ScrubHooks& hooks) {
  const auto& [number, path] = file;
  Result<> result = verify_store_file(path, path.extension(), &hooks);
  if (!result && !storage.list_data_files().contains(number)) return {};
  return result;
}

Result<> verify_open_store(const Storage& storage, const ReadErrorHandler& on_read_error,
                           const std::stop_token& stop_token, const std::function<void()>& on_progress) {
  SITELOG_RETURN_IF_ERROR(storage.verify_file_list());
  const ScrubHooks hooks{.before_read =
                             [&](std::uint64_t) {
                               on_progress();
                               return !stop_token.stop_requested();
                             },
                         .on_read_error = on_read_error};
  for (const auto& file : storage.list_data_files())
    SITELOG_RETURN_IF_ERROR(verify_live_file(storage, file, hooks));
  return {};
}

}  // namespace sitelog::store
