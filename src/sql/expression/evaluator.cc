#include "sql/expression/evaluator.h"

#include <absl/container/fixed_array.h>

#include <algorithm>

#include "sql/functions/call_cost.h"
#include "sql/functions/general_functions.h"
#include "sql/types/comparison.h"
#include "sql/types/container_text.h"
#include "sql/types/record_types.h"

namespace snapshard::sql {
namespace {

using enum ExpressionKind;

constexpr size_t kOperandCost = 4;  // For AddWork(), in a list of any length.

// The result of a condition, which is returned in a register instead of a Value.
enum class Truth : uint8_t { kFalse, kTrue, kNull, kError };

Truth ToTruth(bool value) { return static_cast<Truth>(value); }
Truth ToTruth(const Value& value) {
  return value.IsNull() ? Truth::kNull : ToTruth(value.AsBool());
}

bool IsSatisfied(Comparison comparison, int order) {
  // For each comparison, bit 0 is its result for "less", bit 1 for "equal" and bit 2 for "greater".
  constexpr uint8_t kResults[] = {0b010, 0b101, 0b001, 0b011, 0b100, 0b110};
  return (kResults[static_cast<int>(comparison)] >> ((order >= 0) + (order > 0)) & 1) != 0;
}

// The three-valued AND, or else OR, of test(item) over `items`. Stops at a decisive one or an
// error.
template <typename Items, typename Function>
Truth CombineTruths(bool is_conjunction, const Items& items, Function test) {
  Truth result = ToTruth(is_conjunction);
  for (const auto& item : items) {
    AddWork(kOperandCost);
    const Truth truth = test(item);
    if (truth == Truth::kNull) {
      result = truth;
    } else if (truth != ToTruth(is_conjunction)) {
      return truth;
    }
  }
  return result;
}

bool TestNull(const Value& value, bool is_null_expected) {
  if (value.GetKind() != ValueKind::kRecord) return value.IsNull() == is_null_expected;
  return std::ranges::all_of(value.AsRecord().fields, [&](const Value& field) {
    return field.IsNull() == is_null_expected;
  });
}

// Walks a tree. A method returns false, null or Truth::kError after it has stored an error, so that
// the successful path constructs no Status.
class Evaluator {
 public:
  Evaluator(RowView row, const EvaluationContext& context) : row_(row), context_(context) {}

  Status TakeError() { return std::move(error_); }

  // Returns the value of a leaf without copying it, and computes any other into `storage`.
  [[gnu::always_inline]] const Value* GetValue(const Expression& node, Value& storage) {
    if (const Value* value = FindLeafValue(node)) return value;
    return Compute(node, storage) ? &storage : nullptr;
  }

  // Requires: `node` is boolean.
  Truth Test(const Expression& node) {
    switch (node.kind) {
      case kComparison: {
        const Value* left = FindLeafValue(*node.arguments[0]);
        const Value* right = FindLeafValue(*node.arguments[1]);
        if (left == nullptr || right == nullptr) return TestComparison(node);
        return Compare(node.comparison, *left, *right);
      }
      case kRowComparison:
      case kIsDistinct:
        return TestComparison(node);
      case kAnd:
      case kOr:
        return TestConnective(node);
      case kNot: {
        const Truth operand = Test(*node.arguments[0]);
        return operand >= Truth::kNull ? operand : ToTruth(operand == Truth::kFalse);
      }
      case kAny:
      case kAll:
        return TestQuantified(node);
      default:
        return TestValue(node);
    }
  }

  [[gnu::always_inline]] bool Evaluate(const Expression& node, Value& result) {
    const Value* value = GetValue(node, result);
    if (value == nullptr) return false;
    if (value != &result) result = *value;
    return true;
  }

 private:
  [[gnu::always_inline]] const Value* FindLeafValue(const Expression& node) const {
    if (node.kind == kColumn && node.index < row_.size()) return &row_[node.index];
    if (node.kind == kConstant) return &node.value;
    if (node.kind == kParameter && node.index < context_.parameters.size()) {
      return &context_.parameters[node.index];
    }
    return nullptr;
  }

  [[gnu::always_inline]] Truth Compare(Comparison comparison, const Value& left,
                                       const Value& right) {
    if (left.IsNull() || right.IsNull()) return Truth::kNull;
    if (left.GetKind() >= ValueKind::kArray && !CheckTypes(left, right)) [[unlikely]]
      return Truth::kError;
    return ToTruth(IsSatisfied(comparison, CompareValues(left, right)));
  }

  [[gnu::noinline]] bool CheckTypes(const Value& left, const Value& right) {
    error_ = CheckRecordTypes(left, right);
    return error_.IsOk();
  }

  bool Compute(const Expression& node, Value& result) {
    switch (node.kind) {
      case kCall:
        return ComputeCall(node, result);
      case kCast:
        return ComputeCast(node, result);
      case kComparison:
      case kRowComparison:
      case kIsDistinct:
      case kAnd:
      case kOr:
      case kNot:
      case kIsNull:
      case kIsNotNull:
      case kAny:
      case kAll: {
        const Truth truth = Test(node);
        result = truth == Truth::kNull ? Value() : Value::FromBool(truth == Truth::kTrue);
        return truth != Truth::kError;
      }
      case kCase:
        return ComputeCase(node, result);
      case kCoalesce:
        return ComputeCoalesce(node, result);
      case kArray:
      case kRow:
        return ComputeContainer(node, result);
      case kLet:
        return ComputeLet(node, result);
      case kLetValue:
        if (let_value_ == nullptr) break;
        result = *let_value_;
        return true;
      default:
        break;
    }
    return Fail("expression refers to a value that is not available");
  }

  [[gnu::noinline]] bool Fail(std::string_view message) {
    error_ = MakeError(sql_state::kInternalError, "{}", message);
    return false;
  }

  bool Store(Result<Value>&& computed, Value& result) {
    if (!computed.IsOk()) [[unlikely]] {
      error_ = computed.GetStatus();
      return false;
    }
    result = *std::move(computed);
    return true;
  }

  bool Invoke(const BoundFunction& function, RowView arguments, Value& result) {
    const FunctionDefinition& definition = *function.definition;
    if (definition.is_strict && std::ranges::any_of(arguments, &Value::IsNull)) {
      result = {};
      return true;
    }
    const auto* scalar = std::get_if<ScalarFunction>(&definition.implementation);
    if (scalar == nullptr ||
        (definition.is_coordinator_only &&
         (context_.host == nullptr || !context_.host->SupportsFunction(definition)))) [[unlikely]] {
      return Fail("function cannot be evaluated in this context");
    }
    return Store(CallWithCost(EstimateCallCost(definition, arguments), *scalar,
                              {arguments, function.argument_types, function.result_type, context_}),
                 result);
  }

  bool EvaluateArguments(const Expression& node, std::span<Value> values) {
    for (size_t index = 0; index < values.size(); ++index) {
      if (!Evaluate(*node.arguments[index], values[index])) return false;
    }
    return true;
  }

  [[gnu::noinline]] bool ComputeCall(const Expression& node, Value& result) {
    if (node.arguments.size() > 2) return ComputeLongCall(node, result);
    Value storage[2];
    const std::span arguments(storage, node.arguments.size());
    return EvaluateArguments(node, arguments) ? Invoke(node.function, arguments, result)
                                              : CatchError(node, result);
  }

  // Returns whether the call `node` turns the error of its argument into its result.
  [[gnu::noinline, gnu::cold]] bool CatchError(const Expression& node, Value& result) {
    if (node.function.definition->name != kCatchErrorFunctionName ||
        !error_.GetError().code.GetText().starts_with("22"))
      return false;
    result = Value::FromArray({Value::FromString(Encode(TakeError().GetError()))});
    return true;
  }

  [[gnu::noinline]] bool ComputeLongCall(const Expression& node, Value& result) {
    absl::FixedArray<Value, 4> arguments(node.arguments.size());
    return EvaluateArguments(node, arguments) && Invoke(node.function, arguments, result);
  }

  [[gnu::noinline]] bool ComputeCast(const Expression& node, Value& result) {
    const bool has_function = node.function.definition != nullptr;
    if (!(has_function ? ComputeCall(node, result) : Evaluate(*node.arguments[0], result))) {
      return false;
    }
    return node.type.modifier == Type::kNoModifier ||
           Store(ApplyModifier(node.type, std::move(result), node.is_explicit), result);
  }

  // The first pair of operands that is not equal decides.
  [[gnu::noinline]] Truth TestComparison(const Expression& node) {
    Value storage[2];
    for (size_t index = 0;; index += 2) {
      const Value* left = GetValue(*node.arguments[index], storage[0]);
      const Value* right =
          left == nullptr ? nullptr : GetValue(*node.arguments[index + 1], storage[1]);
      if (right == nullptr) return Truth::kError;
      if (node.kind == kIsDistinct) {
        const Truth differs = Compare(Comparison::kNotEqual, *left, *right);
        return differs == Truth::kNull ? ToTruth(left->IsNull() != right->IsNull()) : differs;
      }
      if (index + 2 == node.arguments.size() ||
          Compare(Comparison::kEqual, *left, *right) != Truth::kTrue) {
        return Compare(node.comparison, *left, *right);
      }
    }
  }

  [[gnu::noinline]] Truth TestConnective(const Expression& node) {
    return CombineTruths(node.kind == kAnd, node.arguments,
                         [&](const ExpressionPtr& operand) { return Test(*operand); });
  }

  [[gnu::noinline]] Truth TestValue(const Expression& node) {
    const bool is_null_test = node.kind == kIsNull || node.kind == kIsNotNull;
    Value storage;
    const Value* value = GetValue(is_null_test ? *node.arguments[0] : node, storage);
    if (value == nullptr) return Truth::kError;
    return is_null_test ? ToTruth(TestNull(*value, node.kind == kIsNull)) : ToTruth(*value);
  }

  [[gnu::noinline]] bool ComputeCase(const Expression& node, Value& result) {
    AddWork(node.arguments.size() * kOperandCost);
    for (size_t index = 0; index + 1 < node.arguments.size(); index += 2) {
      const Truth condition = Test(*node.arguments[index]);
      if (condition == Truth::kError) return false;
      if (condition == Truth::kTrue) return Evaluate(*node.arguments[index + 1], result);
    }
    return Evaluate(*node.arguments.back(), result);
  }

  [[gnu::noinline]] bool ComputeCoalesce(const Expression& node, Value& result) {
    AddWork(node.arguments.size() * kOperandCost);
    for (const ExpressionPtr& operand : node.arguments) {
      if (!Evaluate(*operand, result)) return false;
      if (!result.IsNull()) break;
    }
    return true;
  }

  // Requires: node.value holds the sorted elements, in which NULLs come last.
  static Truth SearchSortedArray(const Expression& node, const Value& left) {
    if (left.IsNull()) return Truth::kNull;
    const Row& elements = node.value.AsArray().elements;
    const bool is_found = std::ranges::binary_search(elements, left, ValueLess());
    if (!is_found && elements.back().IsNull()) return Truth::kNull;
    return ToTruth(is_found == (node.kind == kAny));
  }

  Truth TestElement(const Expression& node, const Value& left, const Value& element) {
    if (node.function.definition == nullptr) return Compare(node.comparison, left, element);
    const Value operands[] = {left, element};
    Value result;
    return Invoke(node.function, operands, result) ? ToTruth(result) : Truth::kError;
  }

  [[gnu::noinline]] Truth TestQuantified(const Expression& node) {
    Value storage[2];
    const Value* left = GetValue(*node.arguments[0], storage[0]);
    const Value* array = left == nullptr ? nullptr : GetValue(*node.arguments[1], storage[1]);
    if (array == nullptr) return Truth::kError;
    if (array->IsNull()) return Truth::kNull;
    if (array->GetKind() != ValueKind::kArray) {
      Fail("the operand of ANY or ALL is not an array");
      return Truth::kError;
    }
    if (!node.value.IsNull()) return SearchSortedArray(node, *left);
    return CombineTruths(node.kind == kAll, array->AsArray().elements,
                         [&](const Value& element) { return TestElement(node, *left, element); });
  }

  [[gnu::noinline]] bool ComputeContainer(const Expression& node, Value& result) {
    AddWork(node.arguments.size() * kOperandCost);
    Row values(node.arguments.size());
    if (!EvaluateArguments(node, values)) return false;
    if (node.kind == kArray) return Store(MakeArray(std::move(values)), result);
    Record record = DescribeRow(node);
    record.fields = std::move(values);
    return Store(MakeRecord(std::move(record)), result);
  }

  [[gnu::noinline]] bool ComputeLet(const Expression& node, Value& result) {
    Value value;
    if (!Evaluate(*node.arguments[0], value)) return false;
    const Value* outer_value = std::exchange(let_value_, &value);
    const bool is_ok = Evaluate(*node.arguments[1], result);
    let_value_ = outer_value;
    return is_ok;
  }

  RowView row_;
  const EvaluationContext& context_;
  const Value* let_value_ = nullptr;
  Status error_;
};

}  // namespace

Status EvaluateInto(const Expression& expression, RowView row, const EvaluationContext& context,
                    Value& result) {
  Evaluator evaluator(row, context);
  if (evaluator.Evaluate(expression, result)) return {};
  return evaluator.TakeError();
}

Result<Value> Evaluate(const Expression& expression, RowView row,
                       const EvaluationContext& context) {
  Value result;
  RETURN_IF_ERROR(EvaluateInto(expression, row, context, result));
  return result;
}

Result<bool> EvaluatePredicate(const Expression& predicate, RowView row,
                               const EvaluationContext& context) {
  Evaluator evaluator(row, context);
  const Truth truth = evaluator.Test(predicate);
  if (truth == Truth::kError) return evaluator.TakeError();
  return truth == Truth::kTrue;
}

}  // namespace snapshard::sql
