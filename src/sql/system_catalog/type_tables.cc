// The system tables that describe types.

#include <numeric>

#include "sql/catalog/format.h"
#include "sql/system_catalog/system_tables.h"
#include "sql/types/enum_type.h"

namespace snapshard::sql {
namespace {

Value FormatDomainExpression(const RowWriter& writer, const TableDefinition& table,
                             const ExpressionPtr& expression) {
  if (expression == nullptr) return {};
  return Value::FromString(FormatStoredExpression(writer.GetCatalog(),
                                                  writer.GetHost().GetAccessContext(), table,
                                                  expression, writer.GetSettings()));
}

// Also for a built-in type, in the form of an enum's definition.
void WriteType(RowWriter& writer, const UserTypeDefinition& object, bool is_array) {
  const Type type = is_array ? Type::ArrayOf(object.type) : object.type;
  const TypeDefinition& definition = type.GetDefinition();
  const bool is_pseudo =
      definition.category == TypeCategory::kPseudo || type.id == TypeId::kUnknown;
  const bool is_composite = !object.fields.empty() && !is_array;
  const auto get_oid = [&](bool of_array) {
    if (object.id != 0) return object.id + (of_array ? 1 : 0);
    return (of_array ? Type::ArrayOf(object.type) : object.type).GetOid();
  };
  const int size = type.GetSize();
  const TableDefinition table = object.MakeValueTable();
  const Value default_text =
      FormatDomainExpression(writer, table, table.columns[0].GetWrittenDefault());
  writer.AddRow({{"oid", get_oid(is_array)},
                 {"typname", (is_array ? "_" : "") + object.name},
                 {"typnamespace", object.schema_id},
                 {"typowner", GetRoleId(writer.GetCatalog(), object.owner)},
                 {"typlen", size},
                 {"typbyval", size > 0 && size <= 8},
                 {"typrelid", is_composite ? object.id : 0},
                 {"typtype", object.IsComposite() && object.id != 0 ? (is_array ? "b" : "c")
                             : object.is_domain                     ? "d"
                             : type.Is(TypeId::kEnum)               ? "e"
                             : is_pseudo                            ? "p"
                                                                    : "b"},
                 {"typcategory", std::string(1, static_cast<char>(type.GetCategory()))},
                 {"typispreferred", definition.is_preferred && !type.is_array && !object.is_domain},
                 {"typelem", is_array ? get_oid(false) : 0},
                 {"typarray", is_array || object.is_domain ? 0 : get_oid(true)},
                 // Drivers recognize an array type by this function.
                 {"typinput", is_array ? Value::FromNamedOid(kArrayInputFunctionId, "array_in")
                                       : Value::FromNamedOid(0, "-")},
                 {"typnotnull", object.is_not_null},
                 {"typbasetype", object.is_domain ? type.GetOid() : 0},
                 {"typtypmod", type.modifier},
                 {"typcollation", GetCollationId(type, object.collation)},
                 {"typdefaultbin", default_text},
                 {"typdefault", default_text}});
  if (!is_array && !object.is_domain && definition.array_oid != 0) WriteType(writer, object, true);
}

// As in PostgreSQL, a new label changes no other's number, unless a float cannot separate them.
std::vector<float> ListSortOrders(const std::vector<EnumLabel>& labels) {
  std::vector<float> orders;
  orders.reserve(labels.size());
  for (const EnumLabel& label : labels)
    orders.push_back(static_cast<float>(
        1 + (static_cast<double>(label.rank) - EnumLabel::kFirstRank) / EnumLabel::kRankStep));
  if (std::ranges::adjacent_find(orders) != orders.end())
    std::iota(orders.begin(), orders.end(), 1.0F);
  return orders;
}

}  // namespace

void WriteTypes(RowWriter& writer) {
  for (const TypeDefinition& definition : GetTypeDefinitions()) {
    WriteType(writer,
              {{.schema_id = kSystemSchemaId, .name = std::string(definition.name)}, definition.id},
              false);
  }
  for (const auto* type : writer.GetCatalog().List<UserTypeDefinition>())
    WriteType(writer, *type, false);
}

void WriteEnumLabels(RowWriter& writer) {
  ObjectId row_id = ~ObjectId{0};  // Nothing refers to a label's OID.
  for (const auto* type : writer.GetCatalog().List<UserTypeDefinition>()) {
    if (type->is_domain || type->IsComposite()) continue;
    const std::vector<EnumLabel>& labels = type->type.enum_type->labels;
    row_id -= labels.size();
    const std::vector<float> sort_orders = ListSortOrders(labels);
    for (size_t index = 0; index < labels.size(); ++index) {
      writer.AddRow({{"oid", row_id + index},
                     {"enumtypid", type->id},
                     {"enumsortorder", Value::FromFloat(sort_orders[index])},
                     {"enumlabel", labels[index].text}});
    }
  }
}

void WriteDomainConstraints(RowWriter& writer) {
  for (const auto* type : writer.GetCatalog().List<UserTypeDefinition>()) {
    for (const CheckDefinition& check : type->checks) {
      writer.AddRow(
          {{"oid", check.id},
           {"conname", check.name},
           {"connamespace", type->schema_id},
           {"contype", "c"},
           {"convalidated", check.state == BuildState::kValid},
           {"contypid", type->id},
           {"conbin", FormatDomainExpression(writer, type->MakeValueTable(), check.condition)}});
    }
  }
}

}  // namespace snapshard::sql
