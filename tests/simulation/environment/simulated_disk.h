#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "files/file_system.h"
#include "simulation/environment/scheduler.h"

namespace snapshard::simulation {

inline const Path kDataDirectory = "/data";

// A node's files. Each file and directory has a visible and a durable state, as with a page cache.
class SimulatedDisk {
 public:
  struct Inode;
  using Image = std::shared_ptr<const Inode>;

  SimulatedDisk(Scheduler& scheduler, DelayDistribution flush_delay);

  // Its operations fail, without an effect, once `process` is dead.
  std::unique_ptr<FileSystem> Mount(std::shared_ptr<Process> process);

  // Each write that was not flushed is kept, dropped or torn. Each directory keeps a prefix of the
  // changes that were not flushed.
  void LosePower();
  Image CreateImage() const;
  // These two require that no process uses the disk.
  void RestoreImage(const Image& image);
  void Erase();

  // The paths of the files under `directory`, recursively.
  std::vector<Path> ListFiles(const Path& directory = kDataDirectory) const;
  std::string ReadFile(const Path& path) const;
  // Inverts one byte, on the disk and in the cache.
  void DamageFile(const Path& path, uint64_t offset);
  void RemoveFile(const Path& path);

  // On a full disk, files can neither be created nor grow.
  void SetFull(bool is_full) { is_full_ = is_full; }
  // Sets the result of GetAvailableSize(), which does not limit writes.
  void SetAvailableSize(uint64_t size) { available_size_ = size; }
  // As on Linux, a flush that fails leaves its writes visible, and no later flush stores them.
  void SetFlushesFailing(bool are_failing) { are_flushes_failing_ = are_failing; }
  // A worker job that flushes within `duration` from now does not complete before then.
  void HangFlushes(Duration duration) { hang_end_time_ = scheduler_.GetTime() + duration; }
  void SetExtraFlushDelay(Duration delay) { extra_flush_delay_ = delay; }
  // Calls `crash` instead of the change that follows the next `change_count` ones.
  void ScheduleCrash(uint64_t change_count, Function<void()> crash);
  void CancelCrash() { crash_ = nullptr; }

  // Returns how long the flushes since the last call have taken.
  Duration TakeFlushTime() { return std::exchange(flush_time_, {}); }

 private:
  class MountedFileSystem;
  class OpenFile;

  std::shared_ptr<Inode> Find(const Path& path) const;
  Status BeginChange(const Process& process);
  Status BeginFlush(const Process& process);

  Scheduler& scheduler_;
  DelayDistribution flush_delay_;
  std::shared_ptr<Inode> root_;
  uint64_t available_size_ = uint64_t{1} << 40;
  bool is_full_ = false;
  bool are_flushes_failing_ = false;
  Duration hang_end_time_{};
  Duration extra_flush_delay_{};
  Duration flush_time_{};
  uint64_t change_count_until_crash_ = 0;
  Function<void()> crash_;
};

}  // namespace snapshard::simulation
