#include "sql/types/type.h"

#include <algorithm>

#include "sql/types/enum_type.h"
#include "sql/types/type_modifier.h"

namespace snapshard::sql {
namespace {

using enum TypeId;
using Category = TypeCategory;

// Sorted by id.
constexpr TypeDefinition kDefinitions[] = {
    {kBool, "bool", "boolean", 1000, 1, Category::kBoolean, true},
    {kBytea, "bytea", "bytea", 1001, -1, Category::kUser},
    {kChar, "char", "\"char\"", 1002, 1, Category::kInternal},
    {kName, "name", "name", 1003, 64, Category::kString},
    {kInt8, "int8", "bigint", 1016, 8, Category::kNumeric},
    {kInt2, "int2", "smallint", 1005, 2, Category::kNumeric},
    {kInt2Vector, "int2vector", "int2vector", 0, -1, Category::kArray},
    {kInt4, "int4", "integer", 1007, 4, Category::kNumeric},
    {kRegproc, "regproc", "regproc", 1008, 4, Category::kNumeric},
    {kText, "text", "text", 1009, -1, Category::kString, true},
    {kOid, "oid", "oid", 1028, 4, Category::kNumeric, true},
    {kXid, "xid", "xid", 1011, 4, Category::kUser},
    {kOidVector, "oidvector", "oidvector", 0, -1, Category::kArray},
    {kJson, "json", "json", 199, -1, Category::kUser},
    {kPgNodeTree, "pg_node_tree", "pg_node_tree", 0, -1, Category::kInternal},
    {kFloat4, "float4", "real", 1021, 4, Category::kNumeric},
    {kFloat8, "float8", "double precision", 1022, 8, Category::kNumeric, true},
    {kUnknown, "unknown", "unknown", 0, -2, Category::kUnknown},
    {kInet, "inet", "inet", 1041, -1, Category::kNetwork, true},
    {kAclItem, "aclitem", "aclitem", 1034, 12, Category::kUser},
    {kBpchar, "bpchar", "character", 1014, -1, Category::kString},
    {kVarchar, "varchar", "character varying", 1015, -1, Category::kString},
    {kDate, "date", "date", 1182, 4, Category::kDateTime},
    {kTime, "time", "time without time zone", 1183, 8, Category::kDateTime},
    {kTimestamp, "timestamp", "timestamp without time zone", 1115, 8, Category::kDateTime},
    {kTimestampTz, "timestamptz", "timestamp with time zone", 1185, 8, Category::kDateTime, true},
    {kInterval, "interval", "interval", 1187, 16, Category::kTimespan, true},
    {kBit, "bit", "bit", 1561, -1, Category::kBitString},
    {kVarbit, "varbit", "bit varying", 1563, -1, Category::kBitString, true},
    {kNumeric, "numeric", "numeric", 1231, -1, Category::kNumeric},
    {kRegprocedure, "regprocedure", "regprocedure", 2207, 4, Category::kNumeric},
    {kRegclass, "regclass", "regclass", 2210, 4, Category::kNumeric},
    {kRegtype, "regtype", "regtype", 2211, 4, Category::kNumeric},
    {kRecord, "record", "record", 2287, -1, Category::kPseudo},
    {kAny, "any", "\"any\"", 0, 4, Category::kPseudo},
    {kVoid, "void", "void", 0, 4, Category::kPseudo},
    {kInternal, "internal", "internal", 0, 8, Category::kPseudo},
    {kAnyElement, "anyelement", "anyelement", 0, 4, Category::kPseudo},
    {kAnyNonArray, "anynonarray", "anynonarray", 0, 4, Category::kPseudo},
    {kUuid, "uuid", "uuid", 2951, 16, Category::kUser},
    {kAnyEnum, "anyenum", "anyenum", 0, 4, Category::kPseudo},
    {kTsvector, "tsvector", "tsvector", 3643, -1, Category::kUser},
    {kJsonb, "jsonb", "jsonb", 3807, -1, Category::kUser},
    {kRegnamespace, "regnamespace", "regnamespace", 4090, 4, Category::kNumeric},
    {kRegrole, "regrole", "regrole", 4097, 4, Category::kNumeric},
    {kPgSnapshot, "pg_snapshot", "pg_snapshot", 5039, -1, Category::kUser},
    {kXid8, "xid8", "xid8", 271, 8, Category::kUser},
    {kAnyCompatible, "anycompatible", "anycompatible", 0, 4, Category::kPseudo},
    {kCitext, "citext", "citext", 16001, -1, Category::kString},
};
static_assert(std::ranges::is_sorted(kDefinitions, {}, &TypeDefinition::id));

constexpr std::string_view kUnsupportedTypeNames[] = {
    "box",      "cid",    "cidr",    "circle",  "daterange", "int4range", "int8range",
    "jsonpath", "line",   "lseg",    "macaddr", "macaddr8",  "money",     "numrange",
    "path",     "pg_lsn", "point",   "polygon", "refcursor", "regconfig", "regoper",
    "tid",      "timetz", "tsquery", "tsrange", "tstzrange", "xml",       "regoperator"};

// The names and OIDs are placeholders for those of the EnumType.
constexpr TypeDefinition kEnumDefinition = {kEnum, "enum", "enum", 1, 4, Category::kEnum};

const TypeDefinition* FindDefinition(TypeId id) {
  if (id == kEnum) return &kEnumDefinition;
  const auto* found = std::ranges::lower_bound(kDefinitions, id, {}, &TypeDefinition::id);
  return found != std::end(kDefinitions) && found->id == id ? found : nullptr;
}

// Whether a value can be declared with, or converted to, this type.
bool IsConcrete(const TypeDefinition& definition) {
  return definition.category != Category::kPseudo || definition.id == kRecord ||
         definition.id == kVoid;
}

}  // namespace

std::span<const TypeDefinition> GetTypeDefinitions() { return kDefinitions; }

std::optional<Type> Type::FromOid(uint32_t oid) {
  for (const TypeDefinition& definition : kDefinitions) {
    if (!IsConcrete(definition)) continue;
    if (static_cast<uint32_t>(definition.id) == oid) return Type(definition.id);
    if (definition.array_oid == oid && oid != 0) return ArrayOf(definition.id);
  }
  return std::nullopt;
}

Result<Type> Type::FromName(std::string_view name, std::span<const int32_t> modifiers,
                            bool is_array) {
  const std::string_view element_name = name.starts_with('_') ? name.substr(1) : name;
  const auto* definition = std::ranges::find(kDefinitions, element_name, &TypeDefinition::name);
  const bool is_defined = definition != std::end(kDefinitions);
  if (is_defined ? !IsConcrete(*definition)
                 : std::ranges::count(kUnsupportedTypeNames, element_name) > 0) {
    return MakeError(sql_state::kFeatureNotSupported, "type {} is not supported", element_name);
  }
  if (!is_defined) {
    return MakeError(sql_state::kUndefinedObject, "type \"{}\" does not exist", name);
  }
  Type type(definition->id);
  type.is_array = is_array || element_name != name;
  if (type.is_array && definition->array_oid == 0) {
    return MakeError(sql_state::kUndefinedObject, "type \"{}[]\" does not exist", element_name);
  }
  ASSIGN_OR_RETURN(type.modifier, EncodeModifier(type.id, modifiers));
  return type;
}

const TypeDefinition& Type::GetDefinition() const {
  const TypeDefinition* definition = FindDefinition(id);
  CHECK(definition != nullptr);
  return *definition;
}

uint32_t Type::GetOid() const {
  if (enum_type != nullptr) return is_array ? enum_type->array_oid : enum_type->oid;
  return is_array ? GetDefinition().array_oid : static_cast<uint32_t>(id);
}

int16_t Type::GetSize() const { return is_array ? int16_t{-1} : GetDefinition().size; }

TypeCategory Type::GetCategory() const {
  const Category category = GetDefinition().category;
  return is_array && category != Category::kPseudo ? Category::kArray : category;
}

bool Type::IsComparable() const {
  return id != kJson && id != kVoid && id != kPgSnapshot && id != kTsvector;
}

bool Type::IsObjectReference() const {
  return id == kRegclass || id == kRegtype || id == kRegproc || id == kRegprocedure ||
         id == kRegnamespace || id == kRegrole;
}

std::string Type::ToString() const {
  std::string text(enum_type != nullptr ? enum_type->sql_name : GetDefinition().sql_name);
  if (modifier != kNoModifier) {
    text.insert(std::min(text.find(" with"), text.size()), FormatModifier(id, modifier));
  }
  return is_array ? text + "[]" : text;
}

std::string Type::ToSql() const {
  if (id == kBit && modifier == kNoModifier) return is_array ? R"("bit"[])" : R"("bit")";
  if (id != kBpchar || modifier != kNoModifier) return ToString();
  return is_array ? "bpchar[]" : "bpchar";
}

void Type::EncodeTo(Encoder& encoder) const {
  encoder.Write(std::tie(id, is_array, modifier));
  if (id == kEnum) encoder.Write(*enum_type);
}

void Type::DecodeFrom(Decoder& decoder) {
  auto fields = std::tie(id, is_array, modifier);
  decoder.Read(fields);
  if (id == kEnum) enum_type = decoder.Read<EnumType>().ToType().enum_type;
  if (FindDefinition(id) == nullptr) {
    *this = {};
    decoder.Fail();
  }
}

}  // namespace snapshard::sql
