#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "sql/dump/verification_plan.h"
#include "verify/member_scanner.h"

namespace snapshard::verify {

// What the checks of one run share.
struct VerificationState {
  void ReportProblem(std::string_view text);

  EventLoop& loop;
  MemberScanner& scanner;
  std::set<NodeId> members;  // The data nodes that have not failed a request.
  uint64_t problem_count = 0;
  uint64_t row_count = 0;
  uint64_t entry_count = 0;
};

// Compares the replicas of one table and of its indexes, and the indexes with the rows.
class TableVerifier {
 public:
  TableVerifier(VerificationState& state, const sql::VerificationPlan::Table& table)
      : state_(state), table_(table), definition_(table.stored_table.GetDefinition()) {}

  // A difference is reported to the state. An error means that no further check can run.
  Task<Status> RunChecks();

 private:
  // The union of one record set over several members.
  struct RecordSource {
    std::vector<NodeId> members;
    RecordSetId id;
  };

  std::vector<StorageId> ListStorageIds() const;
  std::string DescribeStorage(StorageId storage_id) const;
  Task<Status> ScanMember(NodeId member);
  // Returns a member of each group: one that agrees with another member, if there is one.
  std::vector<NodeId> ChooseReferenceMembers();
  Task<Status> CompareReplicas(NodeId reference);
  Task<Status> CompareWithRows(std::vector<NodeId> members, const sql::IndexDefinition& index);

  RecordDigest SumDigests(const RecordSource& source);
  Task<Status> RescanMember(NodeId member, RecordSetId id, RecordFilter filter, RecordDigest& sum);
  Task<Result<RecordDigest>> Rescan(const RecordSource& source, RecordFilter filter);
  // Reports `problem` with examples, unless the sources have the same records.
  Task<Status> CompareRecords(std::string problem, RecordSource actual, RecordSource expected);

  VerificationState& state_;
  const sql::VerificationPlan::Table& table_;
  const sql::TableDefinition& definition_;
  std::map<NodeId, RecordDigests> digests_;
};

}  // namespace snapshard::verify
