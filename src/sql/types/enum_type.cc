#include "sql/types/enum_type.h"

#include <algorithm>
#include <atomic>
#include <map>
#include <mutex>

namespace snapshard::sql {
namespace {

struct SharedVersion : EnumType {
  explicit SharedVersion(const EnumType& type) : EnumType(type) {}

  // It changes from and to 0 only under Registry::mutex.
  mutable std::atomic<size_t> reference_count = 0;
};

struct Registry {
  std::mutex mutex;
  std::map<std::string, SharedVersion> versions;  // By encoding.
};

Registry& GetRegistry() {
  static auto& registry = *new Registry;
  return registry;
}

std::atomic<size_t>& GetReferenceCount(const EnumType* type) {
  return static_cast<const SharedVersion*>(type)->reference_count;
}

}  // namespace

EnumTypePtr::EnumTypePtr(const EnumType& type) {
  std::string bytes = Encode(type);
  const std::lock_guard lock(GetRegistry().mutex);
  type_ = &GetRegistry().versions.try_emplace(std::move(bytes), type).first->second;
  AddReference(type_);
}

void EnumTypePtr::AddReference(const EnumType* type) noexcept { ++GetReferenceCount(type); }

void EnumTypePtr::RemoveReference(const EnumType* type) noexcept {
  std::atomic<size_t>& reference_count = GetReferenceCount(type);
  for (size_t count = reference_count; count > 1;) {
    if (reference_count.compare_exchange_weak(count, count - 1)) return;
  }
  const std::string bytes = Encode(*type);
  const std::lock_guard lock(GetRegistry().mutex);
  if (--reference_count == 0) GetRegistry().versions.erase(bytes);
}

Type EnumType::ToType() const {
  Type type(TypeId::kEnum);
  type.enum_type = EnumTypePtr(*this);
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
