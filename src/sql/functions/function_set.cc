#include "sql/functions/function_set.h"

#include "common/query_memory.h"

namespace snapshard::sql {
namespace {

class ListGenerator final : public RowGenerator {
 public:
  explicit ListGenerator(std::vector<Value> values) : values_(std::move(values)) {
    memory_charge_.SetSize(values_.size() * sizeof(Value));
  }

  Result<bool> GenerateRow(std::span<Value> row) override {
    if (next_index_ == values_.size()) return false;
    for (Value& column : row) column = std::move(values_[next_index_++]);
    return true;
  }

 private:
  std::vector<Value> values_;
  MemoryCharge memory_charge_;
  size_t next_index_ = 0;
};

}  // namespace

Overloads FunctionSet::AddDefinition(std::string_view name, Signature arguments, Type result,
                                     Implementation implementation, size_t optional_count) {
  std::vector<FunctionDefinition*> definitions;
  for (size_t omitted_count = 0; omitted_count <= optional_count; ++omitted_count) {
    functions_.push_back({.name = std::string(name),
                          .argument_types = {arguments.begin(), arguments.end() - omitted_count},
                          .result_type = result,
                          .implementation = implementation});
    definitions.push_back(&functions_.back());
  }
  return Overloads(std::move(definitions));
}

FunctionSet CreateBuiltinFunctions() {
  FunctionSet set;
  for (const auto add_family : {AddAggregates,           AddArithmeticOperators,
                                AddArrayFunctions,       AddBitStringFunctions,
                                AddByteaFunctions,       AddCasts,
                                AddCollectingAggregates, AddCryptographicFunctions,
                                AddOrderedSetAggregates, AddDatetimeFields,
                                AddDatetimeFormatting,   AddDatetimeFunctions,
                                AddDatetimeScanning,     AddGeneralFunctions,
                                AddHashFunctions,        AddJsonAccessors,
                                AddJsonBuilders,         AddJsonbOperators,
                                AddMathFunctions,        AddNumberFormatting,
                                AddPatternFunctions,     AddQuotingFunctions,
                                AddRangeBounds,          AddSeriesFunctions,
                                AddStringFunctions,      AddUserTypeFunctions}) {
    add_family(set);
  }
  return set;
}

std::unique_ptr<RowGenerator> MakeListGenerator(std::vector<Value> values) {
  return std::make_unique<ListGenerator>(std::move(values));
}

}  // namespace snapshard::sql
