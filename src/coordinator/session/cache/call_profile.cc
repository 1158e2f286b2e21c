#include "coordinator/session/cache/call_profile.h"

#include "crypto/crypto.h"
#include "sql/types/comparison.h"

namespace snapshard {
namespace {

constexpr size_t kMaxTracedPlanCount = 64;
constexpr size_t kMaxRoutingInputCount = 64;  // The bits of the mask.
constexpr size_t kMaxRoutingValueSize = 1024;
// A call whose queries overlap already takes one round trip.
constexpr size_t kMinRoundCount = 2;

// A member that is not encoded would have its default value on the data node.
struct AnyMember {
  template <typename Member>
  operator Member() const;
};
template <typename Aggregate, size_t... kIndexes>
constexpr bool HasMembers(std::index_sequence<kIndexes...> /*indexes*/) {
  return requires { Aggregate{(void(kIndexes), AnyMember())...}; };
}
constexpr size_t kEncodedMemberCount =
    std::tuple_size_v<decltype(sql::AccessContext().GetFields())>;
static_assert(
    HasMembers<sql::AccessContext>(std::make_index_sequence<kEncodedMemberCount>()) &&
        !HasMembers<sql::AccessContext>(std::make_index_sequence<kEncodedMemberCount + 1>()),
    "SNAPSHARD_FIELDS of AccessContext must list every member");

std::optional<GroupId> FindGroup(const sql::Value& input, const BucketMap& map) {
  if (input.IsNull() || input.GetMemorySize() > kMaxRoutingValueSize) return std::nullopt;
  return map.GetGroup(sql::GetBucket(input));
}

}  // namespace

void CallTrace::RecordQuery(const std::shared_ptr<const PlannedStatement>& plan,
                            bool starts_round) {
  is_delegable &= plan != nullptr && plan->is_delegable && plans.size() < kMaxTracedPlanCount;
  if (!is_delegable || sql::GetTableAccesses(*plan->plan).GetAccesses().empty()) return;
  if (std::ranges::count(plans, plan) == 0) plans.push_back(plan);
  if (starts_round) ++round_count;
}

std::optional<GroupId> CallProfile::ChooseGroup(sql::RowView inputs, const BucketMap& map) const {
  return credit_ > 0 ? PredictGroup(inputs, map) : std::nullopt;
}

std::optional<GroupId> CallProfile::PredictGroup(sql::RowView inputs, const BucketMap& map) const {
  std::optional<GroupId> result;
  for (size_t index = 0; index < std::min(inputs.size(), kMaxRoutingInputCount); ++index) {
    if ((routing_mask_ >> index & 1) == 0) continue;
    const std::optional<GroupId> group = FindGroup(inputs[index], map);
    if (group && result && group != result) return std::nullopt;
    if (group) result = group;
  }
  return result;
}

const std::shared_ptr<const FragmentCode>& CallProfile::GetCode(
    ObjectId routine_id, const BucketMap& map,
    const std::shared_ptr<const FragmentCode>& catalog_code) {
  if (code_ != nullptr && code_map_version_ == map.version) return code_;
  CallDefinition definition{.catalog_digest = ComputeSha256(catalog_code->bytes),
                            .routine_id = routine_id,
                            .access = access_,
                            .bucket_map = map,
                            .row_counts = row_counts_};
  for (const TableAccess& access : accesses_.GetAccesses())
    definition.access_kinds[access.table_id] = access.kinds;
  code_ = FragmentCode::Create(std::string(kCallDefinitionMarker) + Encode(definition),
                               /*scanned_table_ids=*/{}, {catalog_code});
  code_map_version_ = map.version;
  return code_;
}

void CallProfile::RecordCoordinatorCall(const CallTrace& trace, sql::RowView inputs,
                                        const BucketMap& map, std::optional<GroupId> group) {
  if (!group || !trace.is_delegable || trace.round_count < kMinRoundCount) {
    if (credit_ > -kInitialDebt && PredictGroup(inputs, map)) SpendCredit(1);
    return;
  }
  for (size_t index = 0; index < std::min(inputs.size(), kMaxRoutingInputCount); ++index) {
    if ((routing_mask_ >> index & 1) != 0 &&
        FindGroup(inputs[index], map).value_or(*group) != group)
      routing_mask_ &= ~(uint64_t{1} << index);
  }
  AddPlans(trace);
  credit_ = credit_ == -1 ? kInitialCredit : std::min(credit_ + 1, kMaxCredit);
}

void CallProfile::AddPlans(const CallTrace& trace) {
  const auto count_kinds = [&] {
    int count = 0;
    for (const TableAccess& access : accesses_.GetAccesses()) count += std::popcount(access.kinds);
    return count;
  };
  const int old_kind_count = count_kinds();
  for (const auto& plan : trace.plans) {
    for (const TableAccess& access : sql::GetTableAccesses(*plan->plan).GetAccesses())
      accesses_.Add(access);
    for (const auto& [id, count] : plan->row_counts) row_counts_[id] = static_cast<uint64_t>(count);
    locks_all_reads_ &= plan->locks_all_reads;
  }
  if (count_kinds() != old_kind_count) code_.reset();
}

void CallProfile::RecordDelegatedCall() {
  if (credit_ > 0) credit_ = std::min(credit_ + 1, kMaxCredit);
  if (credit_ == kMaxCredit) next_debt_ = kInitialDebt;
}

void CallProfile::RecordDeclinedCall() {
  if (credit_ > 0) SpendCredit(kDeclinedCallCost);
}

void CallProfile::SpendCredit(int cost) {
  const bool had_credit = credit_ > 0;
  credit_ -= cost;
  if (!had_credit || credit_ > 0) return;
  credit_ = -next_debt_;
  next_debt_ = std::min(2 * next_debt_, kMaxDebt);
}

}  // namespace snapshard
