#include "sql/types/enum_type.h"

#include <algorithm>
#include <map>
#include <mutex>

namespace snapshard::sql {

Type EnumType::ToType() const {
  static std::mutex mutex;
  static auto& versions = *new std::map<std::string, EnumType>;
  std::string bytes = Encode(*this);
  const std::lock_guard lock(mutex);
  Type type(TypeId::kEnum);
  type.enum_type = &versions.try_emplace(std::move(bytes), *this).first->second;
  return type;
}

Result<Value> EnumType::ParseLabel(std::string_view text) const {
  const auto label = std::ranges::find(labels, text, &EnumLabel::text);
  if (label != labels.end()) return label->ToValue();
  return MakeError(sql_state::kInvalidTextRepresentation,
                   R"(invalid input value for enum {}: "{}")", sql_name, text);
}

Value UpdateEnumLabels(Type type, const Value& value) {
  if (value.IsNull()) return value;
  if (type.is_array) {
    Array array = value.AsArray();
    for (Value& element : array.elements)
      element = UpdateEnumLabels(type.GetElementType(), element);
    return Value::FromArray(std::move(array.elements), array.lower_bound);
  }
  const std::vector<EnumLabel>& labels = type.enum_type->labels;
  const auto label = std::ranges::find(labels, value.AsInteger(), &EnumLabel::rank);
  return label == labels.end() ? value : label->ToValue();
}

}  // namespace snapshard::sql
