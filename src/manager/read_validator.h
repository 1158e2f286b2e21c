#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <deque>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "txn/key_access_set.h"

namespace snapshard::manager {

// The primary's record of the recent writes of SERIALIZABLE transactions. It is not replicated, and
// does no I/O. A write that it does not know counts as a conflict.
class ReadValidator {
 public:
  // A read of a range with more recently written keys conflicts with any write to its storage.
  static constexpr size_t kMaxScannedKeyCount = 4096;

  explicit ReadValidator(size_t max_key_count = size_t{1} << 17) : max_key_count_(max_key_count) {}

  bool IsStarted() const { return unknown_writes_.version != kUnknownVersion; }
  // Earlier primaries have accepted the commits up to `version`, and those of `deferred_ids`.
  void Start(SnapshotVersion version, std::span<const TransactionId> deferred_ids);

  // Returns false if an accepted commit that `snapshot_version` does not include may have written
  // one of the kRead `accesses`. Otherwise accepts the commit. Requires: calls are in log order.
  bool AcceptCommit(TransactionId id, SnapshotVersion snapshot_version,
                    std::span<const KeyAccess> accesses);
  // Follows each step of the manager.
  void RecordStep(SnapshotVersion version, absl::FunctionRef<bool(TransactionId)> is_in_flight);

 private:
  struct Writes {
    bool AreVisibleAt(SnapshotVersion snapshot_version) const {
      return undecided_count == 0 && version <= snapshot_version;
    }

    SnapshotVersion version = 0;  // At which the last of the decided ones finished.
    uint32_t undecided_count = 0;
    uint32_t reference_count = 0;  // Of a key, by `undecided_commits_` and `decided_keys_`.
  };
  using KeyMap = std::map<std::string, Writes, std::less<>>;

  struct Storage {
    Writes all_writes;
    Writes unlisted_writes;  // Those whose keys are not in `keys_`.
  };

  struct UndecidedCommit {
    TransactionId id;
    std::vector<Writes*> writes;
    std::vector<KeyMap::iterator> keys;
  };

  bool IsCurrent(const KeyAccess& read, SnapshotVersion snapshot_version,
                 size_t& scan_budget) const;
  Storage& GetStorage(std::string_view key);
  void EvictOldestKey();

  static constexpr SnapshotVersion kUnknownVersion = UINT64_MAX;

  const size_t max_key_count_;
  Writes unknown_writes_{.version = kUnknownVersion};  // To any storage.
  std::map<std::string, Storage, std::less<>> storages_;
  KeyMap keys_;
  std::vector<UndecidedCommit> undecided_commits_;
  std::deque<KeyMap::iterator> decided_keys_;  // Oldest first.
};

}  // namespace snapshard::manager
