#pragma once

#include "coordinator/session/cache/call_format.h"
#include "coordinator/session/cache/statement_cache.h"

namespace snapshard {

// The queries of one call on the coordinator, including those of its nested calls.
struct CallTrace {
  // `plan` is null for a utility statement. With `starts_round`, it overlaps no earlier query.
  void RecordQuery(const std::shared_ptr<const PlannedStatement>& plan, bool starts_round);

  std::vector<std::shared_ptr<const PlannedStatement>> plans;  // Distinct.
  size_t round_count = 0;                                      // Of the queries that use tables.
  bool is_delegable = true;
};

// Predicts from earlier calls whether a call of one routine can run on a single data node, and on
// which. A wrong prediction costs an attempt, and changes no result. No I/O.
class CallProfile {
 public:
  CallProfile(const std::shared_ptr<const sql::Catalog>& catalog, sql::AccessContext access)
      : catalog_(catalog), access_(std::move(access)) {}

  bool IsValidFor(const std::shared_ptr<const sql::Catalog>& catalog,
                  const sql::AccessContext& access) const {
    return !catalog_.owner_before(catalog) && !catalog.owner_before(catalog_) && access_ == access;
  }
  bool IsExpired() const { return catalog_.expired(); }

  // Returns the group to which a call should be delegated, if there is one.
  std::optional<GroupId> ChooseGroup(sql::RowView inputs, const BucketMap& map) const;
  // Of all plans so far.
  const TableAccessSet& GetTableAccesses() const { return accesses_; }
  bool LocksAllReads() const { return locks_all_reads_; }
  // `catalog_code` has the CallCatalog of this profile.
  const std::shared_ptr<const FragmentCode>& GetCode(
      ObjectId routine_id, const BucketMap& map,
      const std::shared_ptr<const FragmentCode>& catalog_code);

  // `group` is the only one on which the call has locked rows, and empty if the call has failed.
  void RecordCoordinatorCall(const CallTrace& trace, sql::RowView inputs, const BucketMap& map,
                             std::optional<GroupId> group);
  void RecordDelegatedCall();
  // The call had a group, but its attempt may not delegate it, because earlier ones have failed.
  void RecordDeclinedCall();

 private:
  // Calls are delegated while `credit_` is positive. Each suitable call adds 1.
  static constexpr int kInitialDebt = 4;
  static constexpr int kMaxDebt = 1024;
  static constexpr int kInitialCredit = 16;
  static constexpr int kMaxCredit = 32;
  static constexpr int kDeclinedCallCost = 4;  // Its run on the coordinator may add 1.

  // Returns the group to which all routing inputs hash, if there is one.
  std::optional<GroupId> PredictGroup(sql::RowView inputs, const BucketMap& map) const;
  void AddPlans(const CallTrace& trace);
  void SpendCredit(int cost);

  std::weak_ptr<const sql::Catalog> catalog_;
  sql::AccessContext access_;
  TableAccessSet accesses_;
  std::map<StorageId, uint64_t> row_counts_;
  bool locks_all_reads_ = true;
  // Bit i: input i has hashed to the group of each suitable call so far.
  uint64_t routing_mask_ = UINT64_MAX;
  int credit_ = -kInitialDebt;
  int next_debt_ = kInitialDebt;              // It doubles whenever the credit is used up.
  std::shared_ptr<const FragmentCode> code_;  // Null if it is outdated.
  SnapshotVersion code_map_version_ = 0;
};

}  // namespace snapshard
