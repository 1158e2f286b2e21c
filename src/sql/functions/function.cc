#include "sql/functions/function.h"

#include <algorithm>

#include "sql/functions/call_cost.h"
#include "sql/functions/function_set.h"
#include "sql/functions/registry.h"
#include "sql/types/container_text.h"

namespace snapshard::sql {

std::unique_ptr<Accumulator> BoundFunction::CreateAccumulator(
    const EvaluationContext& context) const {
  return std::get<AggregateFunction>(definition->implementation)(
      {{}, argument_types, result_type, context});
}

std::vector<OutputColumn> BoundFunction::GetOutputColumns() const {
  if (definition->output_columns.empty()) return {{"", result_type}};
  std::vector<OutputColumn> columns = definition->output_columns;
  for (OutputColumn& column : columns) {
    if (column.type.Is(TypeId::kAnyElement)) {
      column.type = GetContainerElementType(argument_types[0]);
    }
  }
  return columns;
}

Result<std::unique_ptr<RowGenerator>> BoundFunction::CreateGenerator(
    RowView arguments, const EvaluationContext& context) const {
  if (definition->is_strict && std::ranges::any_of(arguments, &Value::IsNull)) {
    return MakeListGenerator({});
  }
  return CallWithCost(EstimateCallCost(*definition, arguments),
                      std::get<SetReturningFunction>(definition->implementation),
                      {arguments, argument_types, result_type, context});
}

void BoundFunction::EncodeTo(Encoder& encoder) const {
  encoder.Write(definition != nullptr);
  if (definition != nullptr) encoder.Write(std::tie(definition->id, argument_types, result_type));
}

void BoundFunction::DecodeFrom(Decoder& decoder) {
  if (!decoder.Read<bool>()) return;
  definition = FindFunctionById(decoder.Read<uint32_t>());
  decoder.Read(argument_types);
  decoder.Read(result_type);
  if (definition == nullptr || !definition->AcceptsArgumentCount(argument_types.size())) {
    decoder.Fail();
  }
}

}  // namespace snapshard::sql
