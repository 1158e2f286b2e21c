#include "sql/planner/statistics.h"

namespace snapshard::sql {
namespace {

using enum ExpressionKind;

// These apply where the sample has no answer.
constexpr double kArrayElementCount = 10;
constexpr double kBoundSelectivity = 0.1;
constexpr double kEqualitySelectivity = 0.005;
constexpr double kOtherSelectivity = 0.3;
constexpr double kPredicateSelectivity = 0.01;
constexpr double kMinComplement = 1e-4;  // A sample does not prove that all rows match.
constexpr size_t kMaxEstimatedBranchCount = 32;

bool IsLowerBound(const KeyCondition* condition) {
  return condition->comparison == Comparison::kGreater ||
         condition->comparison == Comparison::kGreaterOrEqual;
}

bool CanEvaluateOnSample(const Expression& key) {
  return CanRunOnDataNode(key) && !key.Has(Expression::kUsesSettings);
}

Selectivity Complement(Selectivity selectivity) {
  return {std::max(1 - selectivity.fraction, kMinComplement), selectivity.has_unknown_value};
}

void Multiply(Selectivity& product, Selectivity factor) {
  product.fraction *= factor.fraction;
  product.has_unknown_value |= factor.has_unknown_value;
}

}  // namespace

Statistics::Statistics(Specialization& specialization, StatementAnalysis& analysis,
                       const PlannerOptions& options)
    : specialization_(specialization), analysis_(analysis), options_(options) {
  const auto add_source = [&](const PlanNode& node) {
    const auto* scan = std::get_if<TableScan>(&node.operation);
    if (scan == nullptr) return;
    const auto table = std::ranges::find(specialization.tables, scan->source.table->storage_id,
                                         &ScannedTable::storage_id);
    if (table == specialization.tables.end()) return;
    const Source& source = sources_.emplace_back(scan->source, &*table);
    for (ColumnPosition position = 0; const ColumnId column : source.reference.columns)
      column_sources_[column] = {&source, position++};
  };
  VisitTrees(analysis.GetStatement(), [&](const PlanNode& root) { VisitNodes(root, add_source); });
}

const TableSample* Statistics::FindSample(const TableReference& source) const {
  const auto entry =
      source.columns.empty() ? column_sources_.end() : column_sources_.find(source.columns[0]);
  return entry == column_sources_.end() ? nullptr : entry->second.first->table->sample.get();
}

std::optional<Statistics::Key> Statistics::FindKey(const ExpressionPtr& expression,
                                                   bool counts_terms) const {
  auto entry = column_sources_.end();
  VisitExpression(*expression, [&](const Expression& part) {
    if (part.kind == kColumn) entry = column_sources_.find(part.index);
  });
  if (entry == column_sources_.end()) return std::nullopt;
  const auto [source, position] = entry->second;
  const TableDefinition& table = *source->reference.table;
  const auto make_key = [&](const ExpressionPtr& key) {
    return Key{source->table->sample->GetDistribution(table, key, counts_terms), source->table};
  };
  if (GetColumn(expression)) return make_key(MakeColumn(position, table.columns[position].type));
  // Only the owner's expressions are evaluated: those of a query can be costly, or reveal a row.
  for (const IndexDefinition& index : table.indexes) {
    for (size_t key_index = 0; key_index < index.keys.size(); ++key_index) {
      const ExpressionPtr& key = index.keys[key_index].expression;
      if (key->kind == kColumn || !CanEvaluateOnSample(*key)) continue;
      if (IsSameKey(expression,
                    BindIndexExpression(index.GetQueryKey(key_index), source->reference)))
        return make_key(key);
    }
  }
  return std::nullopt;
}

std::optional<double> Statistics::CountDistinctValues(const ExpressionPtr& key) const {
  const std::optional<Key> found = FindKey(key);
  return found ? std::optional(found->distribution->GetDistinctCount()) : std::nullopt;
}

double Statistics::EstimatePredicate(const TableReference& source,
                                     const IndexDefinition& index) const {
  if (!CanEvaluateOnSample(*index.predicate)) return kPredicateSelectivity;
  return FindSample(source)
      ->GetDistribution(*source.table, index.predicate)
      ->EstimateEqualFraction(Value::FromBool(true));
}

std::optional<double> Statistics::RunSelectivityTest(const Key& key, SelectivityTest test) {
  // The share of TRUE, like that of NULL, identifies no row.
  if (key.table->hides_values && !(test.value && test.value->type.Is(TypeId::kBool)))
    return std::nullopt;
  for (const ExpressionPtr& operand : {test.value, test.lower.value, test.upper.value}) {
    if (operand != nullptr && !IsKnownAtStart(*operand)) return std::nullopt;
  }
  const double table_row_count = std::max(key.table->sample->GetRowCount(), 1.0);
  test.distribution = key.distribution;
  test.table_row_count = table_row_count;
  const std::optional<double> row_count =
      specialization_.tests.RunAndRecord(std::move(test), specialization_.context);
  return row_count ? std::optional(std::max(*row_count, 1.0) / table_row_count) : std::nullopt;
}

Selectivity Statistics::EstimateKey(const Key& key, std::span<const KeyCondition* const> conditions,
                                    double& max_row_count) {
  const ValueDistribution& distribution = *key.distribution;
  const double row_count = std::max(key.table->sample->GetRowCount(), 1.0);
  max_row_count = std::max(max_row_count, row_count);
  std::optional<double> known_fraction;
  std::optional<double> unknown_fraction;
  const auto keep_minimum = [](std::optional<double>& minimum, double fraction) {
    minimum = std::min(minimum.value_or(1), fraction);
  };
  SelectivityTest range;
  std::array<bool, 2> has_unknown_bound{};
  for (const KeyCondition* condition : conditions) {
    const ExpressionPtr& value = condition->values[0];
    if (condition->is_null) {
      const double null_fraction = distribution.GetNullFraction();
      if (condition->comparison == Comparison::kEqual) {
        keep_minimum(known_fraction, std::max(null_fraction, 1 / row_count));
      } else if (conditions.size() == 1) {  // Any other condition implies it.
        known_fraction = std::max(1 - null_fraction, 1 / row_count);
      }
    } else if (condition->comparison != Comparison::kEqual) {
      SelectivityTest::Bound& bound = IsLowerBound(condition) ? range.lower : range.upper;
      const bool is_known = IsKnownAtStart(*value) && !key.table->hides_values;
      has_unknown_bound[IsLowerBound(condition) ? 0 : 1] |= !is_known;
      if (!is_known || bound.value != nullptr) continue;
      bound = {value, condition->comparison == Comparison::kGreaterOrEqual ||
                          condition->comparison == Comparison::kLessOrEqual};
    } else if (const std::optional<double> fraction =
                   RunSelectivityTest(key, {.value = value, .is_array = condition->is_array})) {
      keep_minimum(known_fraction, *fraction);
    } else {
      // Each value of the side with fewer values is assumed to occur in the other side.
      double distinct_count = distribution.GetDistinctCount();
      if (const std::optional<Key> other = condition->is_array ? std::nullopt : FindKey(value)) {
        distinct_count = std::max(distinct_count, other->distribution->GetDistinctCount());
        max_row_count = std::max(max_row_count, other->table->sample->GetRowCount());
      }
      keep_minimum(unknown_fraction, (1 - distribution.GetNullFraction()) / distinct_count *
                                         (condition->is_array ? kArrayElementCount : 1));
    }
  }
  // A join's equality beside one with a constant is implied by it.
  if (known_fraction && (!unknown_fraction || *known_fraction <= *unknown_fraction ||
                         std::ranges::none_of(conditions, &KeyCondition::is_array)))
    return {*known_fraction};
  if (unknown_fraction) return {*unknown_fraction, true};
  Selectivity result;
  if (range.lower.value != nullptr || range.upper.value != nullptr) {
    const std::optional<double> fraction = RunSelectivityTest(key, std::move(range));
    result = {fraction.value_or(kBoundSelectivity), !fraction};
  }
  for (const bool is_unknown : has_unknown_bound) {
    if (is_unknown) Multiply(result, {kBoundSelectivity, true});
  }
  return result;
}

Selectivity Statistics::EstimateConditions(std::span<const KeyCondition* const> conditions) {
  Selectivity known;
  Selectivity unknown;
  double max_row_count = 1;
  std::vector<const KeyCondition*> remaining(conditions.begin(), conditions.end());
  while (!remaining.empty()) {
    const ExpressionPtr expression = remaining[0]->keys[0];
    std::vector<const KeyCondition*> own_conditions;
    std::erase_if(remaining, [&](const KeyCondition* condition) {
      const bool is_own = IsSameKey(condition->keys[0], expression);
      if (is_own) own_conditions.push_back(condition);
      return is_own;
    });
    const std::optional<Key> key = FindKey(expression);
    const bool is_equality = own_conditions[0]->comparison == Comparison::kEqual;
    const Selectivity part =
        key ? EstimateKey(*key, own_conditions, max_row_count)
            : Selectivity{is_equality ? kEqualitySelectivity : kBoundSelectivity, true};
    Multiply(part.has_unknown_value ? unknown : known, part);
  }
  // The columns of a composite join key are not independent: together they have at most one value
  // for each row.
  if (max_row_count > 1) unknown.fraction = std::max(unknown.fraction, 1 / max_row_count);
  Multiply(known, unknown);
  return known;
}

Selectivity Statistics::EstimateTermCondition(const TermCondition& condition) {
  const std::optional<Key> key = FindKey(condition.key, /*counts_terms=*/true);
  const std::optional<double> fraction =
      key ? RunSelectivityTest(
                *key, {.value = condition.operand, .term_operator = condition.term_operator})
          : std::nullopt;
  return {fraction.value_or(kEqualitySelectivity), !fraction};
}

Selectivity Statistics::EstimateConjuncts(const Conjuncts& conjuncts, const ColumnSet& columns) {
  const std::vector<KeyCondition> conditions = FindKeyConditions(conjuncts, columns, analysis_);
  std::vector<bool> is_estimated(conjuncts.size());
  std::vector<const KeyCondition*> sampled_conditions;
  for (const KeyCondition& condition : conditions) {
    const Expression& conjunct = *conjuncts[condition.conjunct_index];
    if ((conjunct.kind == kOr && conjunct.arguments.size() <= kMaxEstimatedBranchCount) ||
        !FindKey(condition.keys[0]))
      continue;
    is_estimated[condition.conjunct_index] = true;
    sampled_conditions.push_back(&condition);
  }
  Selectivity result = EstimateConditions(sampled_conditions);
  for (size_t index = 0; index < conjuncts.size(); ++index) {
    if (!is_estimated[index]) Multiply(result, EstimateOtherConjunct(conjuncts[index], columns));
  }
  return result;
}

Selectivity Statistics::EstimateOtherConjunct(const ExpressionPtr& conjunct,
                                              const ColumnSet& columns) {
  if (!Intersects(analysis_.GetReferences(conjunct), columns)) return {};
  if (const auto condition = FindTermCondition(*conjunct, columns, analysis_))
    return EstimateTermCondition(*condition);
  const auto estimate = [&](const ExpressionPtr& part) {
    return EstimateConjuncts(SplitConjuncts(part), columns);
  };
  const std::vector<ExpressionPtr>& arguments = conjunct->arguments;
  if (conjunct->kind == kOr && arguments.size() <= kMaxEstimatedBranchCount) {
    Selectivity rejected;
    for (const ExpressionPtr& branch : arguments) {
      const Selectivity part = estimate(branch);
      Multiply(rejected, {1 - part.fraction, part.has_unknown_value});
    }
    return {1 - rejected.fraction, rejected.has_unknown_value};
  }
  if (conjunct->kind == kIsDistinct ||
      (conjunct->kind == kNot && arguments[0]->kind == kIsDistinct)) {
    const auto& operands = conjunct->kind == kNot ? arguments[0]->arguments : arguments;
    const Selectivity equal =
        estimate(MakeComparison(Comparison::kEqual, operands[0], operands[1]));
    return conjunct->kind == kNot ? equal : Complement(equal);
  }
  if (conjunct->kind == kNot) return Complement(estimate(arguments[0]));
  const bool compares = conjunct->function.definition == nullptr &&
                        (conjunct->kind == kComparison || conjunct->kind == kAll);
  if (compares && conjunct->comparison == Comparison::kNotEqual) {
    return Complement(estimate(MakeExpression({.kind = conjunct->kind == kAll ? kAny : kComparison,
                                               .type = conjunct->type,
                                               .arguments = arguments})));
  }
  if (conjunct->kind != kComparison || conjunct->comparison != Comparison::kEqual)
    return {kOtherSelectivity, true};
  for (const ExpressionPtr& operand : arguments) {
    if (const std::optional<double> count = CountDistinctValues(operand)) return {1 / *count, true};
  }
  return {kEqualitySelectivity, true};
}

bool Statistics::ImpliesWithParameters(const Conjuncts& conjuncts, const ExpressionPtr& predicate) {
  const ColumnSet columns = analysis_.GetReferences(predicate);
  Conjuncts related;
  for (const ExpressionPtr& conjunct : conjuncts) {
    if (CanEvaluateOnSample(*conjunct) && Intersects(analysis_.GetReferences(conjunct), columns))
      related.push_back(conjunct);
  }
  const ExpressionPtr condition = MakeAnd(std::move(related));
  return condition->Has(Expression::kUsesParameters) &&
         specialization_.tests.RunAndRecord(ImplicationTest{condition, predicate},
                                            specialization_.context);
}

std::optional<double> Statistics::CountLimitedRows(const Limit& limit) {
  if (!limit.count || !IsKnownAtStart(*limit.count) ||
      (limit.offset && !IsKnownAtStart(*limit.offset)))
    return std::nullopt;
  return specialization_.tests.RunAndRecord(LimitTest{limit.count, limit.offset},
                                            specialization_.context);
}

}  // namespace snapshard::sql
