#include "sql/catalog/sequence_skip.h"

#include <algorithm>

#include "sql/catalog/catalog.h"

namespace snapshard::sql {

std::vector<SequenceOperation> ListSequenceOperations(const CatalogImage& image) {
  static const size_t kSequenceIndex = CatalogObject(SequenceDefinition()).index();
  std::vector<SequenceOperation> operations;
  image.definitions.VisitAll([&](ObjectId /*id*/, const auto& stored) {
    std::string_view bytes = stored->bytes;
    RemoveDatabaseTag(bytes);
    if (Decoder(bytes).Read<size_t>() != kSequenceIndex) return;
    Result<CatalogObject> object = Decode<CatalogObject>(bytes);
    if (!object.IsOk()) return;
    auto& sequence = std::get<SequenceDefinition>(*object);
    sequence.committed_version = stored->version;
    operations.push_back(sequence.MakeOperation());
  });
  return operations;
}

SequencePosition SkipUnarchivedValues(const SequenceParameters& parameters,
                                      SequencePosition position) {
  constexpr __int128 kMinSkippedCount = 1000;
  position = parameters.ClampPosition({position.last_value, position.is_called});
  const __int128 value = position.last_value;
  const int64_t last_value = parameters.increment > 0 ? parameters.maximum : parameters.minimum;
  const __int128 used_count = (value - parameters.origin) / parameters.increment;
  const __int128 remaining_count = (last_value - value) / parameters.increment;
  const auto values = parameters.GetNextValues(
      position, std::min(std::max(used_count / 100, kMinSkippedCount), remaining_count / 10));
  return values ? SequencePosition{values->last, true} : position;
}

}  // namespace snapshard::sql
