#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <stdexcept>

#include "env/file_system.h"

namespace sitelog::test_support {

// Thrown where a real process would end. Catch it, destroy the objects that use the file system, and
// construct them again.
struct SimulatedCrash : std::runtime_error {
  using std::runtime_error::runtime_error;
};

struct SimulatedPowerLoss : SimulatedCrash {
  SimulatedPowerLoss() : SimulatedCrash("simulated power loss") {}
};

// An in-memory disk whose faults depend only on the seed. Thread-safe. To simulate a killed process,
// destroy its objects without calling lose_power: unsynced writes then stay visible, and unsynced.
class SimulatedFileSystem final : public env::FileSystem {
 public:
  explicit SimulatedFileSystem(std::uint64_t seed = 0);
  // A copy is an independent disk with the same synced and unsynced state. No file of the assignment's
  // target may be open.
  SimulatedFileSystem(const SimulatedFileSystem& other);
  SimulatedFileSystem& operator=(const SimulatedFileSystem& other);
  ~SimulatedFileSystem() override;

  // Keeps a random subset of the unsynced sectors, size changes and directory changes, and cancels a
  // scheduled crash. Files that are open must not be used afterwards.
  void lose_power();
  // After `operation_count` more modifying operations, the next one loses power and throws SimulatedCrash.
  void schedule_power_loss(std::uint64_t operation_count);
  // The same, but only the process ends: unsynced changes stay.
  void schedule_process_crash(std::uint64_t operation_count);
  // The next sync of a file drops a random subset of its unsynced sectors, and fails.
  void fail_next_sync();
  void cancel_scheduled_faults();
  // While the disk is full, creating or extending a file fails, possibly after a partial write.
  void set_disk_full(bool is_full);
  // While set, link_file fails, as on tmpfs without a free inode.
  void set_link_failure(bool should_fail);
  // The next File::write first calls `callback`, without any lock. No other thread may write until then.
  void intercept_next_write(std::function<void()> callback);
  // Durably inverts bit `bit_index` of the byte at `offset`.
  void flip_bit(const std::filesystem::path& path, std::uint64_t offset, unsigned bit_index = 0);
  // Reads of the block that holds the byte at `offset` fail, until a write covers that block.
  void make_block_unreadable(const std::filesystem::path& path, std::uint64_t offset);
  // The next `read_count` reads of the byte at `offset` return it with one bit inverted.
  void schedule_misreads(const std::filesystem::path& path, std::uint64_t offset, unsigned read_count);
  // Ends all misreads, and makes every block readable with its old content.
  void end_read_errors();

  std::uint64_t get_operation_count() const;  // Modifying operations so far.
  std::uint64_t get_read_byte_count() const;
  std::uint64_t get_written_byte_count() const;
  std::size_t get_open_file_count() const;

  Result<std::shared_ptr<env::File>> open_file(const std::filesystem::path& path, env::OpenMode mode,
                                               env::Caching caching) override;
  Result<bool> has_file(const std::filesystem::path& path) override;
  Result<> rename_file(const std::filesystem::path& old_path, const std::filesystem::path& new_path) override;
  Result<> remove_file(const std::filesystem::path& path) override;
  Result<> link_file(const std::filesystem::path& old_path, const std::filesystem::path& new_path) override;
  Result<env::FileStatus> get_file_status(const std::filesystem::path& path) override;
  // Changes of directories themselves are durable at once.
  Result<> rename_directory(const std::filesystem::path& old_path,
                            const std::filesystem::path& new_path) override;
  Result<> remove_directory(const std::filesystem::path& directory) override;
  Result<> create_directory(const std::filesystem::path& directory) override;
  Result<std::vector<std::string>> list_directory(const std::filesystem::path& directory) override;
  Result<> sync_directory(const std::filesystem::path& directory) override;

 private:
  struct Disk;
  class SimulatedFile;

  std::shared_ptr<Disk> disk_;
};

}  // namespace sitelog::test_support
