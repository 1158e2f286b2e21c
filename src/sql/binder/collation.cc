#include "sql/binder/collation.h"

#include <algorithm>

namespace snapshard::sql {
namespace {

using enum Collation::Id;

// In the order of Collation::Id.
constexpr std::string_view kNames[] = {"", "default", "C", "POSIX", "ucs_basic"};

}  // namespace

bool IsCollatable(Type type) {
  return type.GetElementType().GetCategory() == TypeCategory::kString;
}

Status CheckCollatable(std::string_view name, Type type) {
  if (name.empty() || IsCollatable(type)) return {};
  return MakeError(sql_state::kDatatypeMismatch, "collations are not supported by type {}",
                   type.ToString());
}

Collation::Id FindCollationId(std::string_view name) {
  const auto* entry = std::ranges::find(kNames, name);
  return entry == std::end(kNames) ? kNone : static_cast<Collation::Id>(entry - kNames);
}

std::string_view GetDeclaredCollationName(Collation collation, Type type) {
  return collation.id == DeriveCollation(type, {}).id ? ""
                                                      : kNames[static_cast<size_t>(collation.id)];
}

Collation MergeCollations(Collation left, Collation right) {
  if (left.is_explicit != right.is_explicit) return left.is_explicit ? left : right;
  if (left.is_explicit || (left.id > kDefault && right.id > kDefault)) {
    left.has_conflict |= right.has_conflict || left.id != right.id;
    return left;
  }
  return left.id > kDefault || right.id == kNone ? left : right;
}

Collation DeriveCollation(Type type, std::span<const Collation> operands) {
  Collation result;
  for (const Collation operand : operands) result = MergeCollations(result, operand);
  if (type.Is(TypeId::kUnknown)) return result;
  if (type.GetDefinition().category != TypeCategory::kString) return {};
  if (result.id != kNone) return result;
  return {type.id == TypeId::kName ? kC : kDefault};
}

}  // namespace snapshard::sql
