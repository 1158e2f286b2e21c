#include "sql/expression/overload_resolution.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "sql/expression/resolver.h"
#include "sql/functions/missing_names.h"
#include "sql/functions/registry.h"
#include "sql/types/container_text.h"

namespace snapshard::sql {
namespace {

using enum TypeId;
using Candidates = std::vector<const FunctionDefinition*>;
using Types = std::span<const Type>;

bool IsUnknown(Type type) { return type.Is(kUnknown); }
bool IsArray(Type type) { return type.is_array || type.GetCategory() == TypeCategory::kArray; }
bool IsPreferred(Type type) { return !type.is_array && type.GetDefinition().is_preferred; }

bool IsPolymorphic(Type type) {
  return type.id == kAnyElement || type.id == kAnyNonArray || type.id == kAnyCompatible ||
         type.id == kAnyEnum;
}

Type GetDeclaredType(const FunctionDefinition& function, size_t index) {
  return function.argument_types[std::min(index, function.argument_types.size() - 1)];
}

// The type that the polymorphic arguments of one call determine; unknown if all are unknown. No
// built-in function mixes the anyelement and anycompatible families.
std::optional<Type> InferElementType(const FunctionDefinition& function, Types actual_types) {
  std::vector<Type> elements;
  bool allows_conversion = false;
  bool requires_scalar = false;
  for (size_t index = 0; index < actual_types.size(); ++index) {
    const Type declared = GetDeclaredType(function, index);
    const Type actual = actual_types[index];
    if (!IsPolymorphic(declared)) continue;
    allows_conversion = declared.id == kAnyCompatible;
    requires_scalar |= declared.is_array || declared.id == kAnyNonArray;
    if (IsUnknown(actual)) continue;
    if (declared.id == kAnyEnum && !actual.Is(kEnum)) return std::nullopt;
    if (declared.is_array && !IsArray(actual)) return std::nullopt;
    elements.push_back(
        (declared.is_array ? GetContainerElementType(actual) : actual).WithoutModifier());
  }
  if (elements.empty() && std::ranges::count(function.argument_types, Type(kAnyEnum)) > 0)
    return std::nullopt;
  if (elements.empty()) return allows_conversion ? Type(kText) : Type();
  const Result<Type> common_type = SelectCommonType(elements, "");
  if (!common_type.IsOk() || (requires_scalar && IsArray(*common_type))) return std::nullopt;
  const bool is_consistent = std::ranges::all_of(elements, [&](Type element) {
    return allows_conversion
               ? ExpressionResolver::CanCoerce(element, *common_type, CoercionContext::kImplicit)
               : element == *common_type;
  });
  return is_consistent ? std::optional(*common_type) : std::nullopt;
}

bool AcceptsArguments(const FunctionDefinition& function, Types actual_types) {
  if (!function.AcceptsArgumentCount(actual_types.size())) return false;
  for (size_t index = 0; index < actual_types.size(); ++index) {
    const Type declared = GetDeclaredType(function, index);
    if (declared.id != kAny && !IsPolymorphic(declared) &&
        !ExpressionResolver::CanCoerce(actual_types[index], declared, CoercionContext::kImplicit)) {
      return false;
    }
  }
  return InferElementType(function, actual_types).has_value();
}

// Keeps the candidates with the most known arguments for which matches(declared, actual) holds.
template <typename Predicate>
void KeepBestMatches(Candidates& candidates, Types actual_types, Predicate matches) {
  const auto count_matches = [&](const FunctionDefinition* function) {
    int count = 0;
    for (size_t index = 0; index < actual_types.size(); ++index) {
      const Type actual = actual_types[index].WithoutModifier();
      if (!IsUnknown(actual) && matches(GetDeclaredType(*function, index), actual)) ++count;
    }
    return count;
  };
  int best_count = 0;
  for (const FunctionDefinition* function : candidates) {
    best_count = std::max(best_count, count_matches(function));
  }
  std::erase_if(candidates,
                [&](const auto* function) { return count_matches(function) < best_count; });
}

// At each unknown argument, selects the string category if any candidate has it, or else the one
// category of all candidates, and within it the preferred type.
void KeepBestCategories(Candidates& candidates, Types actual_types) {
  Candidates remaining = candidates;
  for (size_t index = 0; index < actual_types.size(); ++index) {
    if (!IsUnknown(actual_types[index])) continue;
    std::vector<Type> types;
    for (const auto* function : candidates) types.push_back(GetDeclaredType(*function, index));
    TypeCategory category = TypeCategory::kString;
    if (std::ranges::count(types, category, &Type::GetCategory) == 0) {
      category = types[0].GetCategory();
      if (std::ranges::count(types, category, &Type::GetCategory) != std::ssize(types)) return;
    }
    const bool has_preferred = std::ranges::any_of(
        types, [&](Type type) { return type.GetCategory() == category && IsPreferred(type); });
    std::erase_if(remaining, [&](const FunctionDefinition* function) {
      const Type type = GetDeclaredType(*function, index);
      return type.GetCategory() != category || (has_preferred && !IsPreferred(type));
    });
  }
  if (!remaining.empty()) candidates = std::move(remaining);
}

// If all known arguments have one type, returns `actual_types` with that type for the unknown ones.
std::optional<std::vector<Type>> AssumeUniformType(Types actual_types) {
  const auto known = std::ranges::find_if_not(actual_types, IsUnknown);
  if (known == actual_types.end()) return std::nullopt;
  const Type type = known->WithoutModifier();
  if (!std::ranges::all_of(actual_types, [&](Type actual) {
        return IsUnknown(actual) || actual.WithoutModifier() == type;
      })) {
    return std::nullopt;
  }
  return std::vector(actual_types.size(), type);
}

// Returns the equally good candidates.
Candidates SelectCandidates(Candidates candidates, Types actual_types, bool is_operator) {
  const auto uniform_types = AssumeUniformType(actual_types);
  const Types exact_types = is_operator && uniform_types ? Types(*uniform_types) : actual_types;
  for (const FunctionDefinition* function : candidates) {
    if (std::ranges::equal(function->argument_types, exact_types, {}, {}, &Type::WithoutModifier)) {
      return {function};
    }
  }
  std::erase_if(candidates,
                [&](const auto* function) { return !AcceptsArguments(*function, actual_types); });
  KeepBestMatches(candidates, actual_types, std::equal_to<>());
  KeepBestMatches(candidates, actual_types, [](Type declared, Type actual) {
    return declared == actual ||
           (IsPreferred(declared) && declared.GetCategory() == actual.GetCategory());
  });
  if (candidates.size() > 1) KeepBestCategories(candidates, actual_types);
  if (candidates.size() > 1 && uniform_types) {
    Candidates remaining = candidates;
    std::erase_if(remaining, [&](const auto* function) {
      return !AcceptsArguments(*function, *uniform_types);
    });
    if (remaining.size() == 1) return remaining;
  }
  return candidates;
}

Result<BoundFunction> BindTypes(const FunctionDefinition& function, Types actual_types) {
  const Type element = InferElementType(function, actual_types).value_or(Type());
  const auto substitute = [&](Type declared) -> Result<Type> {
    if (!IsPolymorphic(declared)) return declared;
    if (IsUnknown(element)) {
      return MakeError(sql_state::kDatatypeMismatch,
                       "could not determine polymorphic type because input has type unknown");
    }
    if (!declared.is_array) return element;
    if (IsArray(element)) return MakeMultidimensionalArrayError();
    if (element.GetDefinition().array_oid == 0) {
      return MakeError(sql_state::kUndefinedObject, "could not find array type for data type {}",
                       element.ToString());
    }
    return Type::ArrayOf(element);
  };
  BoundFunction bound{.definition = &function};
  for (size_t index = 0; index < actual_types.size(); ++index) {
    const Type declared = GetDeclaredType(function, index);
    ASSIGN_OR_RETURN(bound.argument_types.emplace_back(),
                     declared.id == kAny ? actual_types[index] : substitute(declared));
  }
  ASSIGN_OR_RETURN(bound.result_type, substitute(function.result_type));
  return bound;
}

std::vector<std::string> GetTypeNames(Types types) {
  std::vector<std::string> names;
  for (const Type& type : types) names.push_back(type.WithoutModifier().ToString());
  return names;
}

Error MakeResolutionError(bool is_ambiguous, std::string_view kind, std::string message) {
  return {.code = is_ambiguous ? sql_state::kAmbiguousFunction : sql_state::kUndefinedFunction,
          .message = std::move(message),
          .hint = (is_ambiguous
                       ? fmt::format("Could not choose a best candidate {}.", kind)
                       : fmt::format("No {} matches the given name and argument types.", kind)) +
                  " You might need to add explicit type casts."};
}

bool IsByteaLike(std::string_view operator_name, Types operand_types) {
  return (operator_name == "~~" || operator_name == "!~~") && operand_types.size() == 2 &&
         std::ranges::all_of(operand_types, [](const Type& type) {
           return type.Is(TypeId::kBytea) || type.Is(TypeId::kUnknown);
         });
}

}  // namespace

Result<BoundFunction> SelectFunction(std::string_view name, Types argument_types,
                                     uint32_t function_id) {
  Candidates overloads = FindOverloads(name);
  if (function_id != 0)
    std::erase_if(overloads, [&](const auto* function) { return function->id != function_id; });
  return SelectOverload(name, std::move(overloads), argument_types);
}

Result<BoundFunction> SelectOverload(std::string_view name, Candidates overloads,
                                     Types argument_types) {
  const Candidates candidates =
      SelectCandidates(std::move(overloads), argument_types, /*is_operator=*/false);
  if (candidates.size() == 1) return BindTypes(*candidates[0], argument_types);
  const std::string signature =
      fmt::format("{}({})", name, fmt::join(GetTypeNames(argument_types), ", "));
  if (candidates.empty() && IsMissingFunction(name, argument_types)) {
    return MakeError(sql_state::kFeatureNotSupported, "function {} is not supported", signature);
  }
  return MakeResolutionError(!candidates.empty(), "function",
                             fmt::format("function {} {}", signature,
                                         candidates.empty() ? "does not exist" : "is not unique"));
}

Result<BoundFunction> SelectOperator(std::string_view name, Types operand_types) {
  const Candidates candidates =
      SelectCandidates(FindOverloads(name), operand_types, /*is_operator=*/true);
  if (candidates.size() == 1) return BindTypes(*candidates[0], operand_types);
  if (IsByteaLike(name, operand_types)) {
    return MakeError(sql_state::kFeatureNotSupported, "LIKE on type bytea is not supported");
  }
  if (IsMissingOperator(name, operand_types))
    return MakeError(sql_state::kFeatureNotSupported, "operator {} is not supported", name);
  std::vector<std::string> words = GetTypeNames(operand_types);
  words.emplace(words.end() - 1, name);
  return MakeResolutionError(
      !candidates.empty(), "operator",
      fmt::format("operator {}: {}", candidates.empty() ? "does not exist" : "is not unique",
                  fmt::join(words, " ")));
}

}  // namespace snapshard::sql
