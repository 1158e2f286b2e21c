#pragma once

#include <boost/intrusive/list.hpp>

#include <span>
#include <string>
#include <vector>

#include "datanode/lock_table.h"

namespace snapshard::datanode {

// The exclusive locks of a batch of keys that had no holder. Each enters the LockTable only when a
// request asks for its key, which saves the cost of the others.
class BulkLock : public boost::intrusive::list_base_hook<
                     boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  using List = boost::intrusive::list<BulkLock, boost::intrusive::constant_time_size<false>>;

  // Locks the keys of `rows` for which `is_locked` is true. `owner` outlives this object.
  // Requires: the keys ascend.
  BulkLock(LockOwner& owner, std::span<const BulkRow> rows, const std::vector<bool>& is_locked);
  BulkLock(const BulkLock&) = delete;

  // Precedes each request for the lock of `key`.
  static void RestoreLock(List& bulk_locks, std::string_view key, LockTable& locks);

  bool HasKey(std::string_view key) const;
  // Sets `is_free` to false for each of `rows` whose key this has. Requires: the keys ascend.
  void ExcludeKeys(std::span<const BulkRow> rows, std::vector<bool>& is_free) const;
  // Releases those of its keys for which `is_kept`, which is parallel to the constructor's `rows`,
  // is false.
  void RetainKeys(const std::vector<bool>& is_kept, LockTable& locks);

 private:
  LockOwner& owner_;
  std::string bytes_;
  std::vector<std::string_view> keys_;  // They ascend, and point into `bytes_`.
  std::vector<size_t> row_indexes_;     // Parallel to `keys_`, until RetainKeys().
};

}  // namespace snapshard::datanode
