#include "sql/planner/key_conditions.h"

#include <absl/strings/ascii.h>

#include "common/cluster_version.h"
#include "sql/catalog/routine_format.h"
#include "sql/expression/evaluator.h"
#include "sql/expression/resolver.h"
#include "sql/functions/ascii_variants.h"
#include "sql/functions/general_functions.h"
#include "sql/functions/registry.h"
#include "sql/planner/statistics.h"

namespace snapshard::sql {
namespace {

using enum ExpressionKind;

Comparison MakeInclusive(Comparison comparison) {
  if (comparison == Comparison::kLess) return Comparison::kLessOrEqual;
  return comparison == Comparison::kGreater ? Comparison::kGreaterOrEqual : comparison;
}

// Whether `key` converts an integer to another number type, without changing any comparison.
bool IsWidenedInteger(const Expression& key) {
  if (key.kind != kCast || key.type.modifier != Type::kNoModifier) return false;
  const Type source = key.arguments[0]->type;
  const bool is_small = source.Is(TypeId::kInt2) || source.Is(TypeId::kInt4);
  return (key.type.Is(TypeId::kNumeric) && (is_small || source.Is(TypeId::kInt8))) ||
         (key.type.Is(TypeId::kFloat8) && is_small);
}

// Returns the bigint that is nearest to a numeric or a float.
ExpressionPtr RoundToBigint(const ExpressionPtr& value) {
  const int64_t bound = value->type.Is(TypeId::kNumeric) ? INT64_MAX : int64_t{1} << 32;
  const ExpressionPtr clamped = MakeBuiltinCall(
      "least", {MakeBuiltinCall("greatest", {value, MakeBigint(-bound - 1)}), MakeBigint(bound)});
  return FoldConstants(
      *ExpressionResolver().Coerce(clamped, TypeId::kInt8, CoercionContext::kExplicit));
}

ExpressionPtr RoundToBigintArray(const ExpressionPtr& array) {
  return FoldConstants(MakeCall(
      {FindOverloads(kIntegerKeysFunctionName)[0], {array->type}, Type::ArrayOf(TypeId::kInt8)},
      {array}));
}

// Returns nothing unless `array` is a constant or a constructor.
std::vector<ExpressionPtr> ListElements(const Expression& array) {
  if (array.kind == kArray) return array.arguments;
  std::vector<ExpressionPtr> elements;
  if (array.kind != kConstant || array.value.IsNull()) return elements;
  for (const Value& element : array.value.AsArray().elements)
    elements.push_back(MakeConstant(element, array.type.GetElementType()));
  return elements;
}

// Returns some text with which every match of the regular expression `pattern` starts.
std::string_view FindRegexPrefix(std::string_view pattern) {
  if (!pattern.starts_with('^') || pattern.find('|') != std::string_view::npos) return {};
  pattern.remove_prefix(1);
  const auto is_literal = [](char character) {
    return absl::ascii_isalnum(character) ||
           std::string_view("-_@/:").find(character) != std::string_view::npos;
  };
  const size_t size = std::ranges::find_if_not(pattern, is_literal) - pattern.begin();
  // What follows can make the last character optional.
  return pattern.substr(0, size == pattern.size() || size == 0 ? size : size - 1);
}

class ConditionFinder {
 public:
  ConditionFinder(const ColumnSet& table_columns, StatementAnalysis& analysis)
      : table_columns_(table_columns), analysis_(analysis) {}

  void AddConditions(const Expression& conjunct, std::vector<KeyCondition>& conditions) {
    if (conjunct.kind == kOr) return AddDisjunction(conjunct, conditions);
    if (conjunct.kind == kCall) return AddPatternRange(conjunct, conditions);
    if (conjunct.kind == kIsNull)
      return AddNullTest(conjunct.arguments[0], Comparison::kEqual, conditions);
    // Without statistics, these would be guessed to be as selective as any other condition.
    if (analysis_.GetStatistics() != nullptr) {
      if (conjunct.kind == kIsNotNull)
        return AddNullTest(conjunct.arguments[0], Comparison::kNotEqual, conditions);
      const Expression& operand = conjunct.kind == kNot ? *conjunct.arguments[0] : conjunct;
      if (operand.kind == kColumn && table_columns_.contains(operand.index)) {
        return conditions.push_back({.keys = {MakeColumn(operand.index, operand.type)},
                                     .values = {MakeBoolConstant(&operand == &conjunct)}});
      }
      if (conjunct.kind == kNot && operand.kind == kIsDistinct)
        return AddIdentityTest(operand.arguments[0], operand.arguments[1], conditions);
    }
    const bool is_array = conjunct.kind == kAny && conjunct.function.definition == nullptr &&
                          conjunct.comparison == Comparison::kEqual;
    const bool is_comparison = (conjunct.kind == kComparison || conjunct.kind == kRowComparison) &&
                               conjunct.comparison != Comparison::kNotEqual;
    if (!is_array && !is_comparison) return;
    for (size_t side = 0; side < (is_array ? 1 : 2); ++side) {
      KeyCondition condition{
          .comparison = side == 0 ? conjunct.comparison : CommuteComparison(conjunct.comparison),
          .is_array = is_array};
      for (size_t index = 0; index < conjunct.arguments.size(); index += 2) {
        const ExpressionPtr& key = conjunct.arguments[index + side];
        const ExpressionPtr& value = conjunct.arguments[index + 1 - side];
        if (!UsesTable(key) || !IsKnownValue(value)) break;
        condition.keys.push_back(SkipRelabeling(key));
        condition.values.push_back(SkipRelabeling(value));
      }
      if (condition.keys.empty()) continue;
      if (conjunct.kind == kRowComparison) {
        condition.comparison = MakeInclusive(condition.comparison);
        condition.is_exact = false;
      } else if (IsWidenedInteger(*condition.keys[0])) {
        AddIntegerCondition(condition, conditions);
      } else if (condition.comparison == Comparison::kEqual) {
        AddUnicodeCondition(condition, conditions);
      }
      conditions.push_back(std::move(condition));
    }
  }

  std::optional<TermCondition> FindTermCondition(const Expression& conjunct) {
    using enum TermOperator;
    if (conjunct.kind != kCall || conjunct.arguments.size() != 2) return std::nullopt;
    const size_t index = std::ranges::find(kTermOperatorNames, conjunct.function.definition->name) -
                         kTermOperatorNames.begin();
    if (index == kTermOperatorNames.size()) return std::nullopt;
    TermCondition condition{SkipRelabeling(conjunct.arguments[0]), static_cast<TermOperator>(index),
                            conjunct.arguments[1]};
    if (!UsesTable(condition.key) && !TestsKeys(condition.term_operator)) {
      condition = {SkipRelabeling(condition.operand),
                   condition.term_operator == kContains      ? kIsContained
                   : condition.term_operator == kIsContained ? kContains
                                                             : kOverlaps,
                   condition.key};
    }
    // A jsonb value without any term, such as {"a": {}}, can be contained in the operand.
    const Type type = condition.key->type;
    if (!HasTerms(type) || (!type.is_array && condition.term_operator == kIsContained) ||
        !UsesTable(condition.key) || !IsKnownValue(condition.operand))
      return std::nullopt;
    return condition;
  }

 private:
  bool UsesTable(const ExpressionPtr& expression) {
    return Intersects(analysis_.GetReferences(expression), table_columns_);
  }

  bool IsKnownValue(const ExpressionPtr& value) {
    return CanRunOnDataNode(*value) && !UsesTable(value) && !analysis_.HasCorrelatedSubquery(value);
  }

  // IS NULL of a record tests its fields.
  void AddNullTest(const ExpressionPtr& key, Comparison comparison,
                   std::vector<KeyCondition>& conditions) {
    if (!UsesTable(key) || key->type.Is(TypeId::kRecord) || GetActiveClusterVersion() < 6) return;
    conditions.push_back({.comparison = comparison,
                          .keys = {SkipRelabeling(key)},
                          .values = {MakeConstant({}, key->type)},
                          .is_null = true});
  }

  // IS NOT DISTINCT FROM, and so IS TRUE and IS FALSE. Requires: there are statistics.
  void AddIdentityTest(const ExpressionPtr& key, const ExpressionPtr& value,
                       std::vector<KeyCondition>& conditions) {
    if (key->type.Is(TypeId::kRecord) || !UsesTable(key)) return;
    TruthTest::Outcome is_null = TruthTest::kError;
    if (value->kind == kConstant) {
      is_null = value->value.IsNull() ? TruthTest::kTrue : TruthTest::kFalse;
    } else if (IsParameterExpression(*value)) {
      is_null = analysis_.GetStatistics()->EvaluateCondition(MakeIsNull(value));
    }
    if (is_null == TruthTest::kTrue) AddNullTest(key, Comparison::kEqual, conditions);
    if (is_null == TruthTest::kFalse)
      AddConditions(*MakeComparison(Comparison::kEqual, key, value), conditions);
  }

  static void AddIntegerCondition(KeyCondition condition, std::vector<KeyCondition>& conditions) {
    condition.keys[0] = SkipRelabeling(condition.keys[0]->arguments[0]);
    condition.comparison = MakeInclusive(condition.comparison);
    condition.is_exact = false;
    ExpressionPtr& value = condition.values[0];
    value = condition.is_array ? RoundToBigintArray(value) : RoundToBigint(value);
    conditions.push_back(std::move(condition));
  }

  // An index of release 0.5.0 has lower() or upper() where a query has the ASCII variant. If that
  // yields a value, the Unicode variant yields the same for the operand and for that value.
  static void AddUnicodeCondition(KeyCondition condition, std::vector<KeyCondition>& conditions) {
    BoundFunction function = condition.keys[0]->function;
    function.definition = FindUnicodeVariant(function.definition);
    if (function.definition == nullptr ||
        (function.definition->name != "lower" && function.definition->name != "upper"))
      return;
    ExpressionPtr& value = condition.values[0];
    if (!condition.is_array) {
      value = FoldConstants(MakeCall(function, {value}));
    } else {
      const std::vector<ExpressionPtr> elements = ListElements(*value);
      if (elements.empty()) return;
      std::vector<ExpressionPtr> keys;
      keys.reserve(elements.size());
      for (const ExpressionPtr& element : elements) keys.push_back(MakeCall(function, {element}));
      value = MakeKeyArray(std::move(keys));
    }
    condition.keys[0] = MakeCall(std::move(function), condition.keys[0]->arguments);
    condition.is_exact = false;
    conditions.push_back(std::move(condition));
  }

  // Text sorts bytewise, so the matches of a pattern lie in the range of its literal prefix.
  void AddPatternRange(const Expression& call, std::vector<KeyCondition>& conditions) {
    const std::string& name = call.function.definition->name;
    if ((name != "~~" && name != "~" && name != "starts_with" && name != "^@") ||
        call.arguments.size() != 2)
      return;
    const ExpressionPtr& key = SkipRelabeling(call.arguments[0]);
    const Expression& pattern = *call.arguments[1];
    if (!UsesTable(key) || !(key->type.Is(TypeId::kText) || key->type.Is(TypeId::kVarchar))) return;
    if (pattern.kind != kConstant && name == "~~")
      return AddUnknownPatternRange(key, call.arguments[1], conditions);
    if (pattern.kind != kConstant || pattern.value.IsNull()) return;
    const std::string_view text = pattern.value.AsString();
    std::string bound(name == "~~"  ? text.substr(0, text.find_first_of("%_\\"))
                      : name == "~" ? FindRegexPrefix(text)
                                    : text);
    const auto add_bound = [&](Comparison comparison) {
      conditions.push_back({.comparison = comparison,
                            .keys = {key},
                            .values = {MakeConstant(Value::FromString(bound), TypeId::kText)},
                            .is_exact = false});
    };
    if (!bound.empty()) add_bound(Comparison::kGreaterOrEqual);
    // Only an ASCII character can be incremented without leaving UTF-8.
    while (!bound.empty() && static_cast<unsigned char>(bound.back()) >= 0x7f) bound.pop_back();
    if (bound.empty()) return;
    ++bound.back();
    add_bound(Comparison::kLess);
  }

  // Only a plan for patterns with a literal prefix has the range.
  void AddUnknownPatternRange(const ExpressionPtr& key, const ExpressionPtr& pattern,
                              std::vector<KeyCondition>& conditions) {
    Statistics* statistics = analysis_.GetStatistics();
    if (statistics == nullptr || !IsParameterExpression(*pattern)) return;
    const BoundFunction function{
        FindOverloads(kPatternBoundFunctionName)[0], {TypeId::kText, TypeId::kBool}, TypeId::kText};
    const auto make_bound = [&](bool is_upper) {
      return MakeCall(function, {pattern, MakeBoolConstant(is_upper)});
    };
    if (statistics->EvaluateCondition(MakeIsNull(make_bound(true))) == TruthTest::kError) return;
    for (const bool is_upper : {false, true}) {
      conditions.push_back(
          {.comparison = is_upper ? Comparison::kLess : Comparison::kGreaterOrEqual,
           .keys = {key},
           .values = {make_bound(is_upper)},
           .is_exact = false});
    }
  }

  // Every branch must restrict the same key: to one value, or on the same side of the same value.
  void AddDisjunction(const Expression& disjunction, std::vector<KeyCondition>& conditions) {
    std::vector<std::vector<KeyCondition>> branches;
    for (const ExpressionPtr& branch : disjunction.arguments) {
      std::vector<KeyCondition>& found = branches.emplace_back();
      for (const ExpressionPtr& conjunct : SplitConjuncts(branch)) AddConditions(*conjunct, found);
      std::erase_if(found, [](const KeyCondition& entry) {
        return entry.is_array || entry.is_null || entry.keys.size() > 1 ||
               entry.keys[0]->type.is_array;
      });
      if (found.empty()) return;
    }
    for (KeyCondition combined : branches[0]) {
      combined.comparison = MakeInclusive(combined.comparison);
      combined.is_array = combined.comparison == Comparison::kEqual;
      combined.is_exact = false;
      std::vector<ExpressionPtr> values;
      for (const std::vector<KeyCondition>& branch : branches) {
        const auto match = std::ranges::find_if(branch, [&](const KeyCondition& entry) {
          if (!IsSameKey(entry.keys[0], combined.keys[0])) return false;
          if (combined.is_array) return entry.comparison == Comparison::kEqual;
          return *entry.values[0] == *combined.values[0] &&
                 (entry.comparison == Comparison::kEqual ||
                  MakeInclusive(entry.comparison) == combined.comparison);
        });
        if (match == branch.end()) break;
        values.push_back(match->values[0]);
      }
      if (values.size() < branches.size()) continue;
      if (combined.is_array) combined.values[0] = MakeKeyArray(std::move(values));
      conditions.push_back(std::move(combined));
    }
  }

  const ColumnSet& table_columns_;
  StatementAnalysis& analysis_;
};

}  // namespace

ExpressionPtr BindIndexExpression(const ExpressionPtr& expression, const TableReference& source) {
  return FoldConstants(BindToColumns(ExpandInlinedCalls(expression), source.columns));
}

ExpressionPtr MakeKeyArray(std::vector<ExpressionPtr> elements) {
  const Type type = Type::ArrayOf(elements[0]->type.WithoutModifier());
  return FoldConstants(
      MakeExpression({.kind = kArray, .type = type, .arguments = std::move(elements)}));
}

std::vector<KeyCondition> FindKeyConditions(const Conjuncts& conjuncts,
                                            const ColumnSet& table_columns,
                                            StatementAnalysis& analysis) {
  std::vector<KeyCondition> conditions;
  ConditionFinder finder(table_columns, analysis);
  for (size_t index = 0; index < conjuncts.size(); ++index) {
    const size_t first_added = conditions.size();
    finder.AddConditions(*conjuncts[index], conditions);
    for (KeyCondition& added : std::span(conditions).subspan(first_added))
      added.conjunct_index = index;
  }
  return conditions;
}

std::optional<TermCondition> FindTermCondition(const Expression& conjunct,
                                               const ColumnSet& table_columns,
                                               StatementAnalysis& analysis) {
  return ConditionFinder(table_columns, analysis).FindTermCondition(conjunct);
}

}  // namespace snapshard::sql
