#include "sql/planner/table_sample.h"

#include "common/planning_work.h"
#include "sql/executor/stored_table.h"
#include "sql/expression/evaluator.h"
#include "sql/types/index_terms.h"

namespace snapshard::sql {
namespace {

std::vector<SampledValue> ListSampledTerms(const std::vector<SampledValue>& values) {
  std::vector<SampledValue> terms;
  for (const SampledValue& entry : values) {
    for (const int64_t term : ListTerms(entry.value, /*includes_keys=*/true))
      terms.push_back({Value::FromInteger(term), entry.weight, entry.block_index});
  }
  return terms;
}

}  // namespace

TableSample::TableSample(std::vector<SampledBlock> blocks) : blocks_(std::move(blocks)) {
  std::erase_if(blocks_, [](const SampledBlock& block) {
    return block.rows.empty() || !(block.row_weight > 0);
  });
  for (const SampledBlock& block : blocks_) {
    for (const std::string& row : block.rows) {
      row_count_ += block.row_weight;
      table_size_bytes_ += block.row_weight * static_cast<double>(row.size());
      memory_size_bytes_ += sizeof(std::string) + row.size();
    }
  }
}

std::shared_ptr<const ValueDistribution> TableSample::GetDistribution(const TableDefinition& table,
                                                                      const ExpressionPtr& key,
                                                                      bool counts_terms) const {
  {
    const std::lock_guard lock(mutex_);
    for (const DerivedDistribution& known : distributions_) {
      if (*known.key == *key && known.counts_terms == counts_terms) return known.distribution;
    }
  }
  std::vector<SampledValue> values = EvaluateKey(table, *key);
  if (counts_terms) values = ListSampledTerms(values);
  auto distribution = std::make_shared<const ValueDistribution>(std::move(values));
  const std::lock_guard lock(mutex_);
  return distributions_.emplace_back(key, counts_terms, std::move(distribution)).distribution;
}

std::vector<SampledValue> TableSample::EvaluateKey(const TableDefinition& table,
                                                   const Expression& key) const {
  std::vector<ColumnPosition> positions;
  VisitExpression(key, [&](const Expression& part) {
    if (part.kind == ExpressionKind::kColumn) positions.push_back(part.index);
  });
  const ColumnReader reader = ColumnReader::ForTable(table, positions);
  Row columns(positions.size());
  Row row(table.columns.size());
  std::vector<SampledValue> values;
  for (uint32_t block_index = 0; const SampledBlock& block : blocks_) {
    for (const std::string& bytes : block.rows) {
      AddPlanningWork(kNodeVisitCost * key.node_count);
      bool is_valid = reader.Decode(bytes, columns).IsOk();
      for (size_t index = 0; index < positions.size(); ++index)
        row[positions[index]] = std::move(columns[index]);
      Value value;
      is_valid = is_valid && EvaluateInto(key, row, {}, value).IsOk();
      values.push_back({is_valid ? std::move(value) : Value(), block.row_weight, block_index});
    }
    ++block_index;
  }
  return values;
}

}  // namespace snapshard::sql
