#pragma once

#include <string_view>

namespace snapshard::sql {

// (value, is_valid, domain_name, constraint_name): returns `value` unless `is_valid` is FALSE. A
// NULL `constraint_name` stands for NOT NULL.
inline constexpr std::string_view kCheckDomainFunctionName = "snapshard_check_domain";
// (checked_value, domain): returns `checked_value`, which is an operand within the calls that check
// the domain's constraints. It keeps the identity of a cast to a domain in a stored expression.
inline constexpr std::string_view kDomainCastFunctionName = "domain cast";
// (value): UpdateEnumLabels() with the result type. The space keeps queries from calling it.
inline constexpr std::string_view kUpdateLabelsFunctionName = "update labels";
// Returns TRUE if its first argument is, and otherwise fails for the table of that name.
inline constexpr std::string_view kEnforcePolicyFunctionName = "(enforce policy)";
// Its arguments are the ID of a function, its body, and its inputs. It returns the second.
inline constexpr std::string_view kInlinedRoutineFunctionName = "(inlined routine)";
// (record, index): returns that field.
inline constexpr std::string_view kRecordFieldFunction = "record field";

}  // namespace snapshard::sql
