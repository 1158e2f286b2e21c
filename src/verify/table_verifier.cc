#include "verify/table_verifier.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <span>

#include "runtime/concurrent_tasks.h"

namespace snapshard::verify {
namespace {

// Larger sets are narrowed to a differing partition, by further scans, before they are listed.
constexpr uint64_t kMaxListedRecordCount = 20'000;
constexpr uint64_t kMaxModulus = uint64_t{1} << 48;
constexpr size_t kMaxExampleCount = 5;

std::string FormatExamples(std::string_view label, std::span<const std::string> descriptions) {
  std::string text;
  for (const std::string& description :
       descriptions.first(std::min(descriptions.size(), kMaxExampleCount))) {
    text += fmt::format("\n  {}: {}", label, description);
  }
  return text;
}

}  // namespace

void VerificationState::ReportProblem(std::string_view text) {
  ++problem_count;
  fmt::print("{}\n", text);
  std::ignore = std::fflush(stdout);
}

Task<Status> TableVerifier::RunChecks() {
  const std::vector members(state_.members.begin(), state_.members.end());
  CO_RETURN_IF_ERROR(co_await RunConcurrently(
      state_.loop, members.size(), [&](size_t index) { return ScanMember(members[index]); }));
  const std::vector<NodeId> references = ChooseReferenceMembers();
  const RecordSetId rows{RecordKind::kStored, definition_.storage_id};
  const std::string name = DescribeStorage(definition_.storage_id);
  for (const NodeId member : references) {
    CO_RETURN_IF_ERROR(co_await CompareReplicas(member));
    CO_RETURN_IF_ERROR(
        co_await CompareRecords(fmt::format("{}: group {} has invalid rows", name, member.group),
                                {{member}, {RecordKind::kInvalidRow, definition_.storage_id}}, {}));
    if (definition_.IsReplicated() && member != references.front()) {
      CO_RETURN_IF_ERROR(co_await CompareRecords(
          fmt::format("{}: the copy on group {} differs from that on group {}", name, member.group,
                      references.front().group),
          {{member}, rows}, {{references.front()}, rows}));
    } else {
      state_.row_count += digests_[member][rows].CountRecords();
    }
  }
  for (const sql::IndexDefinition& index : definition_.indexes) {
    if (!index.is_clustered) CO_RETURN_IF_ERROR(co_await CompareWithRows(references, index));
  }
  co_return Status();
}

std::vector<StorageId> TableVerifier::ListStorageIds() const {
  std::vector storage_ids = {definition_.storage_id};
  for (const sql::IndexDefinition& index : definition_.indexes) {
    if (!index.is_clustered) storage_ids.push_back(index.storage_id);
  }
  return storage_ids;
}

std::string TableVerifier::DescribeStorage(StorageId storage_id) const {
  if (storage_id == definition_.storage_id) return "table " + table_.qualified_name;
  const auto index =
      std::ranges::find(definition_.indexes, storage_id, &sql::IndexDefinition::storage_id);
  return fmt::format("index {} of table {}", index->name, table_.qualified_name);
}

Task<Status> TableVerifier::ScanMember(NodeId member) {
  for (const StorageId storage_id : ListStorageIds()) {
    auto digests = co_await state_.scanner.ScanStorage(member, table_.stored_table, storage_id, {});
    if (digests.IsOk()) {
      digests_[member].merge(*digests);
      continue;
    }
    if (IsRefusedForResize(digests.GetStatus())) co_return digests.GetStatus();
    state_.members.erase(member);
    const bool has_other_member =
        std::ranges::count(state_.members, member.group, &NodeId::group) > 0;
    state_.ReportProblem(fmt::format("{} could not be checked: {}", member.GetName(),
                                     digests.GetStatus().GetError().message));
    co_return has_other_member ? Status() : digests.GetStatus();
  }
  co_return Status();
}

std::vector<NodeId> TableVerifier::ChooseReferenceMembers() {
  const std::vector<StorageId> storage_ids = ListStorageIds();
  const auto has_equal_peer = [&](NodeId member) {
    return std::ranges::any_of(cluster::GetGroupMembers(member), [&](NodeId peer) {
      return peer != member && state_.members.contains(peer) &&
             std::ranges::all_of(storage_ids, [&](StorageId storage_id) {
               const RecordSetId id{RecordKind::kStored, storage_id};
               return digests_[member][id].partitions == digests_[peer][id].partitions;
             });
    });
  };
  std::vector<NodeId> references;
  for (const NodeId member : state_.members) {
    if (references.empty() || references.back().group != member.group) {
      references.push_back(member);
    } else if (!has_equal_peer(references.back()) && has_equal_peer(member)) {
      references.back() = member;
    }
  }
  return references;
}

Task<Status> TableVerifier::CompareReplicas(NodeId reference) {
  for (const NodeId member : cluster::GetGroupMembers(reference)) {
    if (member == reference || !state_.members.contains(member)) continue;
    for (const StorageId storage_id : ListStorageIds()) {
      const RecordSetId id{RecordKind::kStored, storage_id};
      CO_RETURN_IF_ERROR(co_await CompareRecords(
          fmt::format("{}: replica {} differs from {}", DescribeStorage(storage_id),
                      member.GetName(), reference.GetName()),
          {{member}, id}, {{reference}, id}));
    }
  }
  co_return Status();
}

Task<Status> TableVerifier::CompareWithRows(std::vector<NodeId> members,
                                            const sql::IndexDefinition& index) {
  const RecordSetId actual{RecordKind::kStored, index.storage_id};
  const RecordSetId expected{RecordKind::kExpectedEntry, index.storage_id};
  state_.entry_count += SumDigests({members, actual}).CountRecords();
  // Two rows with one unique key expect two entries, of which the index can hold only one.
  const std::string problem =
      fmt::format("{}: {}the entries differ from the rows", DescribeStorage(index.storage_id),
                  index.is_unique ? "a key is duplicated, or " : "");
  if (index.is_global)
    co_return co_await CompareRecords(problem, {members, actual}, {members, expected});
  for (const NodeId member : members) {
    CO_RETURN_IF_ERROR(co_await CompareRecords(fmt::format("{} on group {}", problem, member.group),
                                               {{member}, actual}, {{member}, expected}));
  }
  co_return Status();
}

RecordDigest TableVerifier::SumDigests(const RecordSource& source) {
  RecordDigest sum;
  for (const NodeId member : source.members) sum.AddDigest(digests_[member][source.id]);
  return sum;
}

Task<Status> TableVerifier::RescanMember(NodeId member, RecordSetId id, RecordFilter filter,
                                         RecordDigest& sum) {
  const StorageId storage_id =
      id.kind == RecordKind::kStored ? id.storage_id : definition_.storage_id;
  CO_ASSIGN_OR_RETURN(
      RecordDigests digests,
      co_await state_.scanner.ScanStorage(member, table_.stored_table, storage_id, filter, id));
  sum.AddDigest(digests[id]);
  co_return Status();
}

Task<Result<RecordDigest>> TableVerifier::Rescan(const RecordSource& source, RecordFilter filter) {
  RecordDigest sum;
  CO_RETURN_IF_ERROR(co_await RunConcurrently(
      state_.loop, source.members.size(),
      [&](size_t index) { return RescanMember(source.members[index], source.id, filter, sum); }));
  co_return sum;
}

Task<Status> TableVerifier::CompareRecords(std::string problem, RecordSource actual,
                                           RecordSource expected) {
  RecordDigest actual_digest = SumDigests(actual);
  RecordDigest expected_digest = SumDigests(expected);
  if (actual_digest.partitions == expected_digest.partitions) co_return Status();
  problem += fmt::format(" ({} found, {} expected)", actual_digest.CountRecords(),
                         expected_digest.CountRecords());
  const auto count_records = [&](size_t index) {
    return actual_digest.partitions[index].record_count +
           expected_digest.partitions[index].record_count;
  };
  for (RecordFilter filter; !filter.lists_records && filter.modulus < kMaxModulus;) {
    const size_t index =
        std::ranges::mismatch(actual_digest.partitions, expected_digest.partitions).in1 -
        actual_digest.partitions.begin();
    if (index == kPartitionCount) {
      problem += "\n  a second scan under the same snapshot found no difference";
      break;
    }
    if (actual_digest.CountRecords() + expected_digest.CountRecords() > kMaxListedRecordCount)
      filter = filter.SelectPartition(index);
    filter.lists_records = count_records(index) <= kMaxListedRecordCount;
    CO_ASSIGN_OR_RETURN(actual_digest, co_await Rescan(actual, filter));
    CO_ASSIGN_OR_RETURN(expected_digest, co_await Rescan(expected, filter));
  }
  state_.ReportProblem(
      problem + FormatExamples("missing", SubtractRecords(expected_digest, actual_digest)) +
      FormatExamples("unexpected", SubtractRecords(actual_digest, expected_digest)));
  co_return Status();
}

}  // namespace snapshard::verify
