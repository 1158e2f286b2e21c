#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "common/codec.h"
#include "common/status.h"

namespace snapshard::sql {

// The limit in bytes on an identifier, and on a value of type name.
inline constexpr size_t kMaxNameSize = 63;

// The values are PostgreSQL's OIDs. The comments name the ValueKind of a non-null value.
enum class TypeId : uint16_t {
  kBool = 16,           // kBool
  kBytea = 17,          // kString
  kChar = 18,           // kString of at most one byte: the catalog type "char"
  kName = 19,           // kString
  kInt8 = 20,           // kInteger
  kInt2 = 21,           // kInteger
  kInt2Vector = 22,     // kArray with lower bound 0
  kInt4 = 23,           // kInteger
  kRegproc = 24,        // kNamedOid or kInteger, as are the other reg* types
  kText = 25,           // kString
  kOid = 26,            // kInteger
  kXid = 28,            // kInteger
  kOidVector = 30,      // kArray with lower bound 0
  kJson = 114,          // kString
  kPgNodeTree = 194,    // kString
  kFloat4 = 700,        // kFloat, exactly representable as a float
  kFloat8 = 701,        // kFloat
  kUnknown = 705,       // kString: a literal or parameter whose type is not yet resolved
  kInet = 869,          // kString: see inet.cc
  kAclItem = 1033,      // kString
  kBpchar = 1042,       // kPaddedString: char(n)
  kVarchar = 1043,      // kString
  kDate = 1082,         // kInteger: days since 2000-01-01
  kTime = 1083,         // kInteger: microseconds since midnight
  kTimestamp = 1114,    // kInteger: microseconds since 2000-01-01 00:00
  kTimestampTz = 1184,  // kInteger: microseconds since 2000-01-01 00:00 UTC
  kInterval = 1186,     // kInterval
  kBit = 1560,          // kString of the digits 0 and 1, as is kVarbit
  kVarbit = 1562,
  kNumeric = 1700,  // kNumeric
  kRegprocedure = 2202,
  kRegclass = 2205,
  kRegtype = 2206,
  kRecord = 2249,    // kRecord
  kVoid = 2278,      // kString, empty
  kInternal = 2281,  // any kind: the partial state of an aggregate
  kUuid = 2950,      // kString of 16 bytes
  kEnum = 3501,      // kNamedOid. Its OID is that of Type::enum_type.
  kTsvector = 3614,  // kString: the normalized text form
  kJsonb = 3802,     // kJsonb
  kRegnamespace = 4089,
  kRegrole = 4096,
  kPgSnapshot = 5038,  // kString: the text form, "xmin:xmax:id,id"
  kXid8 = 5069,        // kInteger
  kCitext = 16000,     // kCaselessString. Drivers expect the OID of an extension's type above 9999.

  // Only in function signatures. With Type::is_array: anyarray and anycompatiblearray.
  kAny = 2276,
  kAnyElement = 2283,
  kAnyNonArray = 2776,
  kAnyEnum = 3500,
  kAnyCompatible = 5077,
};

// pg_type.typcategory.
enum class TypeCategory : char {
  kArray = 'A',
  kBoolean = 'B',
  kDateTime = 'D',
  kEnum = 'E',
  kNetwork = 'I',
  kNumeric = 'N',
  kPseudo = 'P',
  kString = 'S',
  kTimespan = 'T',
  kUser = 'U',
  kBitString = 'V',
  kUnknown = 'X',
  kInternal = 'Z',
};

// A row of pg_type, together with its array type.
struct TypeDefinition {
  TypeId id;
  std::string_view name;      // "int4"
  std::string_view sql_name;  // "integer"
  uint32_t array_oid;         // 0 if there is no array type.
  int16_t size;               // pg_type.typlen
  TypeCategory category;
  bool is_preferred = false;
};

std::span<const TypeDefinition> GetTypeDefinitions();

struct EnumType;

// Counts the references to a version of an enum, which all equal versions share. Unlike a
// std::shared_ptr, it lets a Type be a constant expression, and be passed in registers.
// Thread-safe.
class [[clang::trivial_abi]] EnumTypePtr {
 public:
  constexpr EnumTypePtr() = default;
  explicit EnumTypePtr(const EnumType& type);
  constexpr EnumTypePtr(const EnumTypePtr& other) noexcept : type_(other.type_) {
    if (type_ != nullptr) [[unlikely]]
      AddReference(type_);
  }
  constexpr EnumTypePtr& operator=(EnumTypePtr other) noexcept {
    std::swap(type_, other.type_);
    return *this;
  }
  constexpr ~EnumTypePtr() {
    if (type_ != nullptr) [[unlikely]]
      RemoveReference(type_);
  }

  const EnumType& operator*() const { return *type_; }
  const EnumType* operator->() const { return type_; }
  bool operator==(const EnumTypePtr&) const = default;
  bool operator==(std::nullptr_t) const { return type_ == nullptr; }

 private:
  static void AddReference(const EnumType* type) noexcept;
  static void RemoveReference(const EnumType* type) noexcept;

  const EnumType* type_ = nullptr;
};

// A scalar type, or a one-dimensional array of one.
struct Type {
  static constexpr int32_t kNoModifier = -1;

  TypeId id = TypeId::kUnknown;
  bool is_array = false;
  int32_t modifier = kNoModifier;  // PostgreSQL's typmod, as in RowDescription.
  EnumTypePtr enum_type;           // Null unless `id` is TypeId::kEnum.

  constexpr Type() = default;
  constexpr Type(TypeId id, int32_t modifier = kNoModifier) : id(id), modifier(modifier) {}

  static constexpr Type ArrayOf(Type element) {
    element.is_array = true;
    return element;
  }
  static std::optional<Type> FromOid(uint32_t oid);
  // `name` is a pg_type.typname ("int4", "_int4"), as the grammar produces it. `modifiers` are the
  // integers in parentheses. Fails with 42704 for an unknown name, and with 0A000 for a PostgreSQL
  // type that is not supported.
  static Result<Type> FromName(std::string_view name, std::span<const int32_t> modifiers = {},
                               bool is_array = false);

  // Whether this is the scalar type `other`, with any modifier.
  constexpr bool Is(TypeId other) const { return id == other && !is_array; }
  constexpr Type GetElementType() const {
    Type element = *this;
    element.is_array = false;
    return element;
  }
  constexpr Type WithoutModifier() const {
    Type type = *this;
    type.modifier = kNoModifier;
    return type;
  }

  const TypeDefinition& GetDefinition() const;  // Of the element type, for an array.
  uint32_t GetOid() const;
  int16_t GetSize() const;
  TypeCategory GetCategory() const;
  // Whether values can be compared, grouped, sorted and used as keys. False for json.
  bool IsComparable() const;
  // Whether the type, or its element type, is one of the reg* types.
  bool IsObjectReference() const;
  // As format_type(): "numeric(18,2)", "character varying(5)[]".
  std::string ToString() const;
  // The same, but "bpchar" without a modifier, since "character" parses as character(1).
  std::string ToSql() const;

  // The versions of one enum are equal.
  bool operator==(const Type& other) const {
    return id == other.id && is_array == other.is_array && modifier == other.modifier &&
           (enum_type == other.enum_type || GetOid() == other.GetOid());
  }
  void EncodeTo(Encoder& encoder) const;
  void DecodeFrom(Decoder& decoder);
};

}  // namespace snapshard::sql
