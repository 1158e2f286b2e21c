// The conversions of ExpressionResolver.

#include <algorithm>

#include "sql/expression/resolver.h"
#include "sql/functions/registry.h"
#include "sql/types/datetime.h"
#include "sql/types/numeric.h"

namespace snapshard::sql {
namespace {

using enum TypeId;
using enum CoercionContext;

// A literal that reads the current time has another value at this one than at the default.
constexpr int64_t kLaterTimestamp = 10 * kMicrosecondsPerDay;

// Returns nothing unless `literal` is a timestamptz that does not depend on the current time.
std::optional<Value> ParseLocalTime(const Value& literal, Type target, SessionSettings settings) {
  if (target.id != kTimestampTz) return std::nullopt;
  Result<Value> value = ParseText(target, literal.AsString(), settings);
  settings.transaction_timestamp = kLaterTimestamp;
  const Result<Value> later_value = ParseText(target, literal.AsString(), settings);
  if (!value.IsOk() || !later_value.IsOk() || *value != *later_value) return std::nullopt;
  return *std::move(value);
}

Type ReplaceId(Type type, TypeId id) { return type.is_array ? Type::ArrayOf(id) : Type(id); }

// The type through which `source` reaches a reg* type, if it needs one.
std::optional<Type> FindIntermediateType(Type source, Type target) {
  if (!target.IsObjectReference() || source.is_array != target.is_array) return std::nullopt;
  switch (source.id) {
    case kVarchar:
    case kBpchar:
    case kName:
      return ReplaceId(source, kText);
    case kInt2:
    case kInt4:
    case kInt8:
      return ReplaceId(source, kOid);
    default:
      return std::nullopt;
  }
}

ExpressionPtr MakeCast(ExpressionPtr operand, Type target, const FunctionDefinition* function,
                       CoercionContext context) {
  if (function == nullptr && target.modifier == Type::kNoModifier &&
      operand->kind == ExpressionKind::kConstant) {
    return MakeConstant(operand->value, target);
  }
  Expression cast{.kind = ExpressionKind::kCast,
                  .is_explicit = context == kExplicit && target.modifier != Type::kNoModifier,
                  .type = target};
  if (function != nullptr) cast.function = {function, {operand->type}, target.WithoutModifier()};
  cast.arguments.push_back(std::move(operand));
  return MakeExpression(std::move(cast));
}

}  // namespace

Result<ExpressionPtr> MakeNumberLiteral(std::string_view text) {
  if (text.find_first_of(".eE") == std::string_view::npos) {
    for (const TypeId type : {kInt4, kInt8}) {
      if (Result<Value> value = ParseText(type, text, {}); value.IsOk()) {
        return MakeConstant(*std::move(value), type);
      }
    }
  }
  ASSIGN_OR_RETURN(Value value, ParseText(kNumeric, text, {}));
  return MakeConstant(std::move(value), kNumeric);
}

Result<Type> SelectCommonType(std::span<const Type> types, std::string_view construct) {
  Type common;
  for (const Type& full_type : types) {
    const Type type = full_type.WithoutModifier();
    if (type.Is(kUnknown) || type == common) continue;
    if (!common.Is(kUnknown) && type.GetCategory() != common.GetCategory()) {
      return MakeError(sql_state::kDatatypeMismatch, "{} types {} and {} cannot be matched",
                       construct, common.ToString(), type.ToString());
    }
    const bool is_preferred = !common.is_array && common.GetDefinition().is_preferred;
    if (common.Is(kUnknown) ||
        (!is_preferred && ExpressionResolver::CanCoerce(common, type, kImplicit) &&
         !ExpressionResolver::CanCoerce(type, common, kImplicit))) {
      common = type;
    }
  }
  if (common.Is(kUnknown)) return Type(kText);
  return std::ranges::count(types, types[0]) == std::ssize(types) ? types[0] : common;
}

bool ExpressionResolver::CanCoerce(Type source, Type target, CoercionContext context) {
  if (source.Is(kUnknown)) return true;
  const std::optional<Cast> cast =
      FindCast(FindIntermediateType(source, target).value_or(source), target);
  return cast && cast->context <= context;
}

Result<ExpressionPtr> ExpressionResolver::Coerce(ExpressionPtr operand, Type target,
                                                 CoercionContext context) {
  if (operand->type.Is(kUnknown) && !target.Is(kUnknown)) {
    ASSIGN_OR_RETURN(operand, CoerceUnknown(std::move(operand), target));
    // CoerceUnknown() yields text if the conversion must happen at execution.
    if (operand->type.WithoutModifier() != target.WithoutModifier()) context = kExplicit;
  }
  const Type source = operand->type;
  if (source == target || (source.WithoutModifier() == target && context != kExplicit)) {
    return operand;
  }
  if (!CanCoerce(source, target, context)) {
    return MakeError(sql_state::kCannotCoerce, "cannot cast type {} to {}",
                     source.WithoutModifier().ToString(), target.WithoutModifier().ToString());
  }
  if (const std::optional<Type> intermediate = FindIntermediateType(source, target)) {
    ASSIGN_OR_RETURN(operand, Coerce(std::move(operand), *intermediate, kImplicit));
  }
  const FunctionDefinition* function = FindCast(operand->type, target)->function;
  return CheckDepth(MakeCast(std::move(operand), target, function, context));
}

Result<ExpressionPtr> ExpressionResolver::CoerceUnknown(ExpressionPtr operand, Type target) {
  Type type = target.IsObjectReference() ? ReplaceId(target, kText) : target.WithoutModifier();
  if (operand->kind == ExpressionKind::kConstant) {
    if (operand->value.IsNull()) return MakeConstant({}, target);
    // The fields of an interval type determine how its literal is read.
    Result<ExpressionPtr> converted =
        CoerceLiteral(operand->value, target.Is(kInterval) ? target : type);
    if (const auto tracked = tracked_literals_.find(operand); tracked != tracked_literals_.end()) {
      target = target.WithoutModifier();
      if (std::ranges::count(tracked->second, target, &LiteralConversion::target) == 0)
        tracked->second.push_back({target, converted.IsOk() ? *converted : nullptr});
    }
    return converted;
  }
  if (operand->kind != ExpressionKind::kParameter) {
    return MakeCast(std::move(operand), kText, nullptr, kImplicit);
  }
  if (parameter_types_ != nullptr && operand->index < parameter_types_->size()) {
    Type& inferred = (*parameter_types_)[operand->index];
    if (!inferred.Is(kUnknown) && inferred != type) {
      Error error = MakeError(sql_state::kAmbiguousParameter,
                              "inconsistent types deduced for parameter ${}", operand->index + 1);
      error.detail = fmt::format("{} versus {}", inferred.ToString(), type.ToString());
      return error;
    }
    inferred = type;
  }
  return MakeParameter(operand->index, type);
}

Result<ExpressionPtr> ExpressionResolver::CoerceLiteral(const Value& literal, Type target) {
  SessionSettings settings =
      settings_ != nullptr ? *settings_ : SessionSettings{.date_order = date_order_};
  settings.is_strict = is_strict_;
  ASSIGN_OR_RETURN(Value value, ParseText(target, literal.AsString(), settings));
  if (settings_ == nullptr && target.GetDefinition().category == TypeCategory::kDateTime) {
    const Result<Value> alternative = ParseText(target, literal.AsString(),
                                                {.time_zone = TimeZone::FromOffset(1),
                                                 .transaction_timestamp = kLaterTimestamp,
                                                 .date_order = date_order_});
    if (!alternative.IsOk() || *alternative != value) {
      std::optional<Value> local_time =
          time_zone_ ? ParseLocalTime(literal, target,
                                      {.time_zone = *time_zone_, .date_order = date_order_})
                     : std::nullopt;
      if (!local_time) return MakeConstant(literal, kText);
      uses_time_zone_ = true;
      value = *std::move(local_time);
    }
  }
  return MakeConstant(std::move(value), target);
}

Result<ExpressionPtr> ExpressionResolver::CoerceArgument(const ExpressionPtr& operand,
                                                         Type target) {
  // An argument of type "any" keeps an unknown literal, but a parameter needs a type.
  if (target.Is(kUnknown) && operand->kind != ExpressionKind::kConstant) target = kText;
  ASSIGN_OR_RETURN(const ExpressionPtr converted, Coerce(operand, target, kImplicit));
  return converted == operand ? operand : SkipRelabeling(converted);
}

Result<ExpressionPtr> ExpressionResolver::CoerceToBoolean(ExpressionPtr operand,
                                                          std::string_view construct) {
  if (!CanCoerce(operand->type, kBool, kAssignment)) {
    return MakeError(sql_state::kDatatypeMismatch,
                     "argument of {} must be type boolean, not type {}", construct,
                     operand->type.WithoutModifier().ToString());
  }
  return Coerce(std::move(operand), kBool, kAssignment);
}

Result<ExpressionPtr> ExpressionResolver::CoerceUnknownToText(ExpressionPtr operand) {
  if (!operand->type.Is(kUnknown)) return operand;
  return Coerce(std::move(operand), kText, kImplicit);
}

Result<Type> ExpressionResolver::CoerceToCommonType(std::span<ExpressionPtr> operands,
                                                    std::string_view construct) {
  ASSIGN_OR_RETURN(Type common, SelectCommonType(GetTypes(operands), construct));
  for (ExpressionPtr& operand : operands) {
    if (!CanCoerce(operand->type, common, kImplicit)) {
      return MakeError(sql_state::kCannotCoerce, "{} could not convert type {} to {}", construct,
                       operand->type.ToString(), common.ToString());
    }
    ASSIGN_OR_RETURN(operand, Coerce(std::move(operand), common, kImplicit));
  }
  return common;
}

}  // namespace snapshard::sql
