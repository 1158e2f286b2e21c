#include "sql/expression/evaluator.h"

#include <absl/container/fixed_array.h>

#include <algorithm>

#include "sql/types/comparison.h"
#include "sql/types/container_text.h"

namespace snapshard::sql {
namespace {

using enum ExpressionKind;

bool IsSatisfied(Comparison comparison, int order) {
  // For each comparison, bit 0 is its result for "less", bit 1 for "equal" and bit 2 for "greater".
  constexpr uint8_t kResults[] = {0b010, 0b101, 0b001, 0b011, 0b100, 0b110};
  return (kResults[static_cast<int>(comparison)] >> ((order >= 0) + (order > 0)) & 1) != 0;
}

bool TestNull(const Value& value, bool is_null_expected) {
  if (value.GetKind() != ValueKind::kRecord) return value.IsNull() == is_null_expected;
  return std::ranges::all_of(value.AsRecord().fields, [&](const Value& field) {
    return field.IsNull() == is_null_expected;
  });
}

// Walks a tree. A method returns false or null after it has stored an error, so that the successful
// path constructs no Status.
class Evaluator {
 public:
  Evaluator(RowView row, const EvaluationContext& context) : row_(row), context_(context) {}

  Status TakeError() { return std::move(error_); }

  // Returns the value of a leaf without copying it, and computes any other into `storage`.
  [[gnu::always_inline]] const Value* GetValue(const Expression& node, Value& storage) {
    if (node.kind == kColumn && node.index < row_.size()) return &row_[node.index];
    if (node.kind == kConstant) return &node.value;
    if (node.kind == kParameter && node.index < context_.parameters.size()) {
      return &context_.parameters[node.index];
    }
    return Compute(node, storage) ? &storage : nullptr;
  }

  [[gnu::always_inline]] bool Evaluate(const Expression& node, Value& result) {
    const Value* value = GetValue(node, result);
    if (value == nullptr) return false;
    if (value != &result) result = *value;
    return true;
  }

 private:
  bool Compute(const Expression& node, Value& result) {
    switch (node.kind) {
      case kCall:
        return ComputeCall(node, result);
      case kCast:
        return ComputeCast(node, result);
      case kComparison:
      case kIsDistinct:
        return ComputeComparison(node, result);
      case kRowComparison:
        return ComputeRowComparison(node, result);
      case kAnd:
      case kOr:
        return ComputeConnective(node, result);
      case kNot:
      case kIsNull:
      case kIsNotNull:
        return ComputeTest(node, result);
      case kCase:
        return ComputeCase(node, result);
      case kCoalesce:
        return ComputeCoalesce(node, result);
      case kAny:
      case kAll:
        return ComputeQuantified(node, result);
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
    if (scalar == nullptr || (definition.is_coordinator_only && context_.host == nullptr))
        [[unlikely]] {
      return Fail("function cannot be evaluated in this context");
    }
    return Store((*scalar)({arguments, function.argument_types, function.result_type, context_}),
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
    return EvaluateArguments(node, arguments) && Invoke(node.function, arguments, result);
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

  // Compares arguments `index` and `index` + 1.
  [[gnu::always_inline]] bool ComparePair(const Expression& node, size_t index, int& order,
                                          bool& has_null) {
    Value left_storage;
    Value right_storage;
    const Value* left = GetValue(*node.arguments[index], left_storage);
    if (left == nullptr) return false;
    const Value* right = GetValue(*node.arguments[index + 1], right_storage);
    if (right == nullptr) return false;
    order = CompareValues(*left, *right);
    has_null = left->IsNull() || right->IsNull();
    return true;
  }

  [[gnu::noinline]] bool ComputeComparison(const Expression& node, Value& result) {
    int order = 0;
    bool has_null = false;
    if (!ComparePair(node, 0, order, has_null)) return false;
    if (node.kind == kIsDistinct) {
      result = Value::FromBool(order != 0);
    } else {
      result = has_null ? Value() : Value::FromBool(IsSatisfied(node.comparison, order));
    }
    return true;
  }

  [[gnu::noinline]] bool ComputeRowComparison(const Expression& node, Value& result) {
    int order = 0;
    bool has_null = false;
    for (size_t index = 0; index < node.arguments.size() && order == 0 && !has_null; index += 2) {
      if (!ComparePair(node, index, order, has_null)) return false;
    }
    result = has_null ? Value() : Value::FromBool(IsSatisfied(node.comparison, order));
    return true;
  }

  [[gnu::noinline]] bool ComputeConnective(const Expression& node, Value& result) {
    const bool decisive_value = node.kind == kOr;
    bool has_null = false;
    for (const ExpressionPtr& operand : node.arguments) {
      if (!Evaluate(*operand, result)) return false;
      has_null |= result.IsNull();
      if (!result.IsNull() && result.AsBool() == decisive_value) return true;
    }
    if (has_null) result = {};
    return true;
  }

  [[gnu::noinline]] bool ComputeTest(const Expression& node, Value& result) {
    const Value* operand = GetValue(*node.arguments[0], result);
    if (operand == nullptr) return false;
    if (node.kind != kNot) {
      result = Value::FromBool(TestNull(*operand, node.kind == kIsNull));
    } else {
      result = operand->IsNull() ? Value() : Value::FromBool(!operand->AsBool());
    }
    return true;
  }

  [[gnu::noinline]] bool ComputeCase(const Expression& node, Value& result) {
    for (size_t index = 0; index + 1 < node.arguments.size(); index += 2) {
      if (!Evaluate(*node.arguments[index], result)) return false;
      if (result.IsTrue()) return Evaluate(*node.arguments[index + 1], result);
    }
    return Evaluate(*node.arguments.back(), result);
  }

  [[gnu::noinline]] bool ComputeCoalesce(const Expression& node, Value& result) {
    for (const ExpressionPtr& operand : node.arguments) {
      if (!Evaluate(*operand, result)) return false;
      if (!result.IsNull()) break;
    }
    return true;
  }

  // Requires: node.value holds the sorted elements, in which NULLs come last.
  static Value SearchSortedArray(const Expression& node, const Value& left) {
    if (left.IsNull()) return {};
    const Row& elements = node.value.AsArray().elements;
    const bool is_found = std::ranges::binary_search(
        elements, left, [](const Value& a, const Value& b) { return CompareValues(a, b) < 0; });
    if (!is_found && elements.back().IsNull()) return {};
    return Value::FromBool(is_found == (node.kind == kAny));
  }

  [[gnu::noinline]] bool ComputeQuantified(const Expression& node, Value& result) {
    Value operands[2];
    if (!Evaluate(*node.arguments[0], operands[0])) return false;
    if (!node.value.IsNull()) {
      result = SearchSortedArray(node, operands[0]);
      return true;
    }
    Value array_storage;
    const Value* array = GetValue(*node.arguments[1], array_storage);
    if (array == nullptr) return false;
    const bool decisive_value = node.kind == kAny;
    bool has_null = array->IsNull();
    for (const Value& element : has_null ? RowView() : array->AsArray().elements) {
      if (node.function.definition != nullptr) {
        operands[1] = element;
        if (!Invoke(node.function, operands, result)) return false;
      } else if (operands[0].IsNull() || element.IsNull()) {
        result = {};
      } else {
        result = Value::FromBool(IsSatisfied(node.comparison, CompareValues(operands[0], element)));
      }
      has_null |= result.IsNull();
      if (!result.IsNull() && result.AsBool() == decisive_value) return true;
    }
    result = has_null ? Value() : Value::FromBool(!decisive_value);
    return true;
  }

  [[gnu::noinline]] bool ComputeContainer(const Expression& node, Value& result) {
    Row values(node.arguments.size());
    if (!EvaluateArguments(node, values)) return false;
    if (node.kind == kArray) return Store(MakeArray(std::move(values)), result);
    Record record{.fields = std::move(values)};
    for (const ExpressionPtr& field : node.arguments) record.types.push_back(field->type);
    if (!node.value.IsNull()) {
      for (const Value& name : node.value.AsArray().elements) {
        record.names.emplace_back(name.AsString());
      }
    }
    result = Value::FromRecord(std::move(record));
    return true;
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
  Value storage;
  const Value* value = evaluator.GetValue(predicate, storage);
  if (value == nullptr) return evaluator.TakeError();
  return value->IsTrue();
}

}  // namespace snapshard::sql
