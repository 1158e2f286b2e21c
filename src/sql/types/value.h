#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <cstring>
#include <span>
#include <string_view>
#include <vector>

#include "common/codec.h"
#include "sql/types/type.h"

namespace snapshard::sql {

using Int128 = __int128;

class Numeric;
class Value;
struct Array;
struct Record;

using Row = std::vector<Value>;
using RowView = std::span<const Value>;

struct Interval {
  int64_t microseconds = 0;
  int32_t days = 0;
  int32_t months = 0;
};

// The representation of a value. It determines comparison, hashing and the stored encodings, so
// none of them needs the Type. TypeId lists the kind of each type.
enum class ValueKind : uint8_t {
  kNull,
  kBool,
  kInteger,
  kFloat,
  kNumeric,
  kString,
  kPaddedString,  // Trailing spaces are insignificant in comparisons.
  kInterval,
  kJsonb,  // The bytes are in the format of jsonb.h.
  kArray,
  kRecord,
  kNamedOid,        // Compares as its OID and prints as its name.
  kCaselessString,  // Compares as its lowercase form.
};

// The kind of the non-null values of `type`. A value of oid or a reg* type may be either kInteger
// or kNamedOid.
ValueKind GetValueKind(Type type);

// An immutable SQL value in 24 bytes. Strings of up to 21 bytes and numerics of up to 37 digits are
// stored inline. Larger contents are shared by an atomic reference count, so a copy never
// allocates and may be used by another thread. The accessors require the matching kind.
class Value {
 public:
  static constexpr size_t kMaxInlineSize = 21;
  // The limit on the size of a string that a function produces.
  static constexpr size_t kMaxStringSize = size_t{1} << 28;

  Value() = default;  // NULL.
  Value(const Value& other) noexcept : data_(other.data_) { Retain(); }
  Value(Value&& other) noexcept : data_(other.data_) { other.data_ = {}; }
  Value& operator=(const Value& other) noexcept {
    if (this != &other) {
      other.Retain();
      Replace(other.data_);
    }
    return *this;
  }
  Value& operator=(Value&& other) noexcept {
    Replace(std::exchange(other.data_, {}));
    return *this;
  }
  ~Value() {
    if (IsShared()) ReleaseShared(GetHeader(), GetKind());
  }

  static Value FromBool(bool value) { return {ValueKind::kBool, int64_t{value}}; }
  static Value FromInteger(int64_t value) { return {ValueKind::kInteger, value}; }
  static Value FromFloat(double value) { return {ValueKind::kFloat, value}; }
  static Value FromInterval(Interval value) { return {ValueKind::kInterval, value}; }
  static Value FromNumeric(Numeric value);
  // `kind` is kString, kPaddedString, kCaselessString or kJsonb.
  static Value FromString(std::string_view bytes, ValueKind kind = ValueKind::kString);
  static Value FromArray(std::vector<Value> elements, int32_t lower_bound = 1);
  static Value FromRecord(Record record);
  static Value FromNamedOid(uint32_t oid, std::string_view name);

  ValueKind GetKind() const { return static_cast<ValueKind>(data_[2] >> kKindShift); }
  bool IsNull() const { return GetKind() == ValueKind::kNull; }
  // False for NULL.
  bool IsTrue() const { return GetKind() == ValueKind::kBool && AsBool(); }

  bool AsBool() const { return Load<int64_t>() != 0; }
  int64_t AsInteger() const { return Load<int64_t>(); }  // Also the OID of kNamedOid.
  double AsFloat() const { return Load<double>(); }
  Interval AsInterval() const { return Load<Interval>(); }
  Numeric AsNumeric() const;
  // For the kinds of FromString(), and the name of kNamedOid. An inline string lives in this
  // object, so moving the Value invalidates the view.
  std::string_view AsString() const {
    if (IsShared()) return {&GetShared<char>(), GetHeader()->size};
    return {reinterpret_cast<const char*>(data_.data()),
            static_cast<uint8_t>(data_[2] >> kInlineSizeShift)};
  }
  const Array& AsArray() const;
  const Record& AsRecord() const;

  // Replaces an element of an array, which first grows by NULLs to include `index`. It copies the
  // array only if another value shares it, so no other value changes.
  void SetElement(size_t index, Value element);

  // The bytes that this value keeps allocated, including sizeof(Value).
  size_t GetMemorySize() const { return sizeof(Value) + (IsShared() ? GetSharedSize() : 0); }

  // Identity of representation: NULL equals NULL, and 1.0 differs from 1.00. For SQL equality, see
  // comparison.h.
  bool operator==(const Value& other) const;
  // The encoding is self-describing, and part of the stored format.
  void EncodeTo(Encoder& encoder) const;
  void DecodeFrom(Decoder& decoder);

 private:
  friend class Numeric;

  // Starts every shared allocation. The contents follow it.
  struct alignas(8) SharedHeader {
    std::atomic<uint32_t> reference_count{1};
    uint32_t size = 0;
  };

  // Bytes 0 to 20 hold the payload, in which a shared value has its SharedHeader* at offset 8.
  // The last three hold the inline string size, the shared flag and the kind. Whole words are
  // written wherever possible, because a load that spans narrower stores stalls.
  using Data = std::array<uint64_t, 3>;
  static_assert(std::endian::native == std::endian::little);
  static constexpr int kInlineSizeShift = 40;
  static constexpr uint64_t kSharedFlag = uint64_t{1} << 48;
  static constexpr int kKindShift = 56;

  template <typename T>
  Value(ValueKind kind, T payload, uint32_t extra_payload = 0) {
    std::memcpy(data_.data(), &payload, sizeof(T));
    data_[2] = static_cast<uint64_t>(kind) << kKindShift | extra_payload;
  }

  template <typename T>
  T Load() const {
    T payload;
    std::memcpy(static_cast<void*>(&payload), data_.data(), sizeof(T));
    return payload;
  }

  bool IsShared() const { return (data_[2] & kSharedFlag) != 0; }
  SharedHeader* GetHeader() const { return std::bit_cast<SharedHeader*>(data_[1]); }
  template <typename T>
  const T& GetShared() const {
    return *reinterpret_cast<const T*>(GetHeader() + 1);
  }

  void Retain() const {
    if (IsShared()) GetHeader()->reference_count.fetch_add(1, std::memory_order_relaxed);
  }
  void Replace(Data data) {
    if (IsShared()) ReleaseShared(GetHeader(), GetKind());
    data_ = data;
  }

  static void ReleaseShared(SharedHeader* header, ValueKind kind);
  // Makes this value shared, and returns the address of `size` uninitialized bytes.
  char* AllocateShared(size_t size);
  size_t GetSharedSize() const;

  Data data_{};
};

static_assert(sizeof(Value) == 24);

inline size_t GetMemorySize(RowView row) {
  size_t size = 0;
  for (const Value& value : row) size += value.GetMemorySize();
  return size;
}

struct Array {
  std::vector<Value> elements;
  int32_t lower_bound = 1;
};

// An anonymous row. It carries the types, names and collations of its fields, which a Type cannot
// express.
struct Record {
  std::vector<Value> fields;
  std::vector<Type> types;
  std::vector<std::string> names;  // Empty for "f1", "f2", ...
  // The fields whose collation limits letter case to ASCII, ascending. Only `record` variables use
  // them, so comparisons ignore them. They are encoded from cluster version 6 on.
  std::vector<size_t> ascii_only_indexes;
};

}  // namespace snapshard::sql
