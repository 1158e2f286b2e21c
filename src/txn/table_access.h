#pragma once

#include <boost/container/small_vector.hpp>

#include <algorithm>
#include <cstdint>
#include <span>

#include "txn/identifiers.h"

namespace snapshard {

// What a plan or a transaction does to the rows of one table.
struct TableAccess {
  enum Kind : uint8_t {
    kRead = 1 << 0,
    // It relies on rows staying present or absent: FOR UPDATE, FOR SHARE, and foreign key checks.
    kLock = 1 << 1,
    kWrite = 1 << 2,
    kConflictSearch = 1 << 3,  // ON CONFLICT, which reads only rows that it locks.
    kRole = 1 << 4,            // `table_id` is a role whose privileges a lock or a write has used.
    kPlainRead = 1 << 5,       // With kRead: a scan that finds no rows to write or lock.
    // It holds ROW EXCLUSIVE on an object without rows, such as a sequence. No commit validates it.
    kObjectLock = 1 << 6,
  };

  ObjectId table_id = 0;
  uint8_t kinds = 0;
  // The oldest catalog under which a lock or a write was planned.
  SnapshotVersion catalog_version = 0;

  // Whether the access is valid only while the table's definition stays the same.
  bool DependsOnDefinition() const { return (kinds & (kLock | kWrite)) != 0; }
  bool HoldsImplicitLock() const { return (kinds & (kLock | kWrite | kObjectLock)) != 0; }
};

// At most one TableAccess per table.
class TableAccessSet {
 public:
  std::span<const TableAccess> GetAccesses() const { return {accesses_.data(), accesses_.size()}; }
  bool HasRead() const {
    return std::ranges::any_of(accesses_, [](const TableAccess& access) {
      return (access.kinds & TableAccess::kRead) != 0;
    });
  }
  bool HasWrite(ObjectId table_id) const {
    return std::ranges::any_of(accesses_, [&](const TableAccess& access) {
      return access.table_id == table_id && (access.kinds & TableAccess::kWrite) != 0;
    });
  }

  void Add(const TableAccess& added) {
    for (TableAccess& access : accesses_) {
      if (access.table_id != added.table_id) continue;
      if (!access.DependsOnDefinition() ||
          (added.DependsOnDefinition() && added.catalog_version < access.catalog_version)) {
        access.catalog_version = added.catalog_version;
      }
      access.kinds |= added.kinds;
      return;
    }
    accesses_.push_back(added);
  }

 private:
  boost::container::small_vector<TableAccess, 4> accesses_;
};

}  // namespace snapshard
