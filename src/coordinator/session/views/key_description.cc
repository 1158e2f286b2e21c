#include "coordinator/session/views/key_description.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <vector>

#include "sql/types/key_encoding.h"

namespace snapshard {

std::string DescribeKey(const sql::TableDefinition& table, StorageId storage_id,
                        std::string_view key, const sql::SessionSettings& settings) {
  const auto format_remainder = [&] {
    return sql::FormatValue(sql::TypeId::kBytea, sql::Value::FromString(key), settings);
  };
  const auto index =
      std::ranges::find(table.indexes, storage_id, &sql::IndexDefinition::storage_id);
  if (index == table.indexes.end()) return fmt::format("(row ID)=({})", format_remainder());
  std::vector<std::string> names;
  std::vector<std::string> texts;
  bool is_decodable = true;
  for (const sql::IndexKey& part : index->keys) {
    names.push_back(sql::FormatExpression(
        *part.expression, [&](uint32_t position) { return table.columns[position].name; }));
    if (!is_decodable) continue;
    const sql::Type type = part.expression->type;
    const std::optional<sql::Value> value = sql::DecodeKey(type, part.order, key);
    is_decodable = value.has_value();
    texts.push_back(value ? sql::FormatValue(type, *value, settings) : format_remainder());
  }
  return fmt::format("({})=({})", fmt::join(names, ", "), fmt::join(texts, ", "));
}

}  // namespace snapshard
