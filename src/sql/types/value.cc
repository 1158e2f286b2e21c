#include "sql/types/value.h"

#include <memory>

#include "common/preemptible_copy.h"
#include "common/query_memory.h"
#include "sql/types/numeric.h"

namespace snapshard::sql {
namespace {

constexpr int64_t kValueSize = sizeof(Value);

}  // namespace

ValueKind GetValueKind(Type type) {
  using enum TypeId;
  if (type.is_array) return ValueKind::kArray;
  if (type.IsObjectReference() || type.id == kEnum) return ValueKind::kNamedOid;
  switch (type.id) {
    case kBool:
      return ValueKind::kBool;
    case kInt2:
    case kInt4:
    case kInt8:
    case kOid:
    case kXid:
    case kXid8:
    case kDate:
    case kTime:
    case kTimestamp:
    case kTimestampTz:
      return ValueKind::kInteger;
    case kFloat4:
    case kFloat8:
      return ValueKind::kFloat;
    case kNumeric:
      return ValueKind::kNumeric;
    case kBpchar:
      return ValueKind::kPaddedString;
    case kCitext:
      return ValueKind::kCaselessString;
    case kInterval:
      return ValueKind::kInterval;
    case kJsonb:
      return ValueKind::kJsonb;
    case kInt2Vector:
    case kOidVector:
      return ValueKind::kArray;
    case kRecord:
      return ValueKind::kRecord;
    default:
      return ValueKind::kString;
  }
}

Value Value::FromString(std::string_view bytes, ValueKind kind) {
  Value value(kind, int64_t{0});
  char* destination = reinterpret_cast<char*>(value.data_.data());
  if (bytes.size() <= kMaxInlineSize) {
    value.data_[2] |= bytes.size() << kInlineSizeShift;
  } else {
    destination = value.AllocateShared(bytes.size());
  }
  CopyPreemptibly(
      bytes, [&](std::string_view part) { destination += part.copy(destination, part.size()); });
  return value;
}

Value Value::FromArray(std::vector<Value> elements, int32_t lower_bound) {
  Value value(ValueKind::kArray, int64_t{0});
  value.data_[0] = sql::GetMemorySize(elements);
  // All empty arrays are equal.
  if (elements.empty()) lower_bound = 1;
  ChargeQueryMemory(std::ssize(elements) * kValueSize);
  new (value.AllocateShared(sizeof(Array))) Array{std::move(elements), lower_bound};
  return value;
}

Value Value::FromRecord(Record record) {
  Value value(ValueKind::kRecord, int64_t{0});
  value.data_[0] = sql::GetMemorySize(record.fields) + record.types.size() * sizeof(Type) +
                   record.names.size() * sizeof(std::string);
  ChargeQueryMemory(std::ssize(record.fields) * kValueSize);
  new (value.AllocateShared(sizeof(Record))) Record(std::move(record));
  return value;
}

Value Value::FromNamedOid(uint32_t oid, std::string_view name) {
  Value value(ValueKind::kNamedOid, int64_t{oid});
  name.copy(value.AllocateShared(name.size()), name.size());
  return value;
}

const Array& Value::AsArray() const {
  CHECK(GetKind() == ValueKind::kArray);
  return GetShared<Array>();
}

const Record& Value::AsRecord() const {
  CHECK(GetKind() == ValueKind::kRecord);
  return GetShared<Record>();
}

void Value::SetElement(size_t index, Value element) {
  if (const Array& array = AsArray();
      GetHeader()->reference_count.load(std::memory_order_acquire) > 1) {
    AddWork(array.elements.size() * sizeof(Value));
    *this = FromArray(array.elements, array.lower_bound);
  }
  Row& elements = reinterpret_cast<Array*>(GetHeader() + 1)->elements;
  if (index >= elements.size()) {
    const auto added_size = static_cast<int64_t>(index + 1 - elements.size()) * kValueSize;
    elements.resize(index + 1);
    ChargeQueryMemory(added_size);
    data_[0] += added_size;
  }
  data_[0] = data_[0] - elements[index].GetMemorySize() + element.GetMemorySize();
  elements[index] = std::move(element);
}

char* Value::AllocateShared(size_t size) {
  CHECK_LE(size, UINT32_MAX);
  auto* header = new (operator new(sizeof(SharedHeader) + size)) SharedHeader;
  header->size = size;
  ChargeQueryMemory(header->size);
  data_[1] = std::bit_cast<uint64_t>(header);
  data_[2] |= kSharedFlag;
  return reinterpret_cast<char*>(header + 1);
}

void Value::ReleaseShared(SharedHeader* header, ValueKind kind) {
  if (header->reference_count.fetch_sub(1, std::memory_order_acq_rel) != 1) return;
  void* contents = header + 1;
  int64_t charged_size = header->size;
  if (kind == ValueKind::kArray) {
    charged_size += std::ssize(static_cast<Array*>(contents)->elements) * kValueSize;
    std::destroy_at(static_cast<Array*>(contents));
  } else if (kind == ValueKind::kRecord) {
    charged_size += std::ssize(static_cast<Record*>(contents)->fields) * kValueSize;
    std::destroy_at(static_cast<Record*>(contents));
  }
  ChargeQueryMemory(-charged_size);
  if (kind == ValueKind::kNumeric) Numeric::DestroyShared(contents);
  operator delete(header);
}

size_t Value::GetSharedSize() const {
  // The first word of a container caches the size of its elements.
  const bool is_container = GetKind() == ValueKind::kArray || GetKind() == ValueKind::kRecord;
  return sizeof(SharedHeader) + GetHeader()->size + (is_container ? data_[0] : 0);
}

bool Value::operator==(const Value& other) const {
  if (!IsShared() || !other.IsShared()) return data_ == other.data_;
  return Encode(*this) == Encode(other);
}

}  // namespace snapshard::sql
