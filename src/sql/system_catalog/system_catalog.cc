#include "sql/system_catalog/system_catalog.h"

#include <algorithm>
#include <mutex>

#include "common/computation.h"
#include "sql/catalog/portable_definitions.h"
#include "sql/catalog/virtual_table.h"
#include "sql/functions/string_functions.h"
#include "sql/system_catalog/description_functions.h"
#include "sql/system_catalog/system_tables.h"
#include "sql/system_catalog/system_views.h"

namespace snapshard::sql {
namespace {

constexpr ObjectId kFirstViewId = kInformationSchemaId + 1;

struct TableLayout {
  const SystemTable* table = nullptr;
  std::vector<NamedColumn> columns;
  Row defaults;
};

Value GetImplicitDefault(Type type) {
  if (type.Is(TypeId::kRegproc)) return Value::FromNamedOid(0, "-");
  if (type.Is(TypeId::kName) || type.Is(TypeId::kChar)) return Value::FromString("");
  const ValueKind kind = GetValueKind(type);
  if (kind == ValueKind::kBool) return Value::FromBool(false);
  return kind == ValueKind::kInteger && !type.Is(TypeId::kTimestampTz) ? Value::FromInteger(0)
                                                                       : Value();
}

const std::vector<TableLayout>& GetLayouts() {
  static const auto& layouts = *[] {
    auto* parsed = new std::vector<TableLayout>;
    for (const SystemTable& table : GetSystemTables()) {
      TableLayout& layout = parsed->emplace_back(TableLayout{.table = &table});
      for (const std::string_view word : SplitText(table.columns, " ")) {
        const auto declaration_and_default = SplitText(word, "=");
        const auto name_and_type = SplitText(declaration_and_default[0], ":");
        const Type type = *Type::FromName(name_and_type[1]);
        layout.columns.push_back({std::string(name_and_type[0]), type});
        layout.defaults.push_back(declaration_and_default.size() == 1
                                      ? GetImplicitDefault(type)
                                      : *ParseText(type, declaration_and_default[1], {}));
      }
      layout.columns.push_back({std::string(kTableOidColumn), TypeId::kOid});
      layout.defaults.push_back(Value::FromInteger(table.id));
    }
    return parsed;
  }();
  return layouts;
}

OwnedObject MakePublicObject(ObjectId id, ObjectId schema_id, std::string_view name) {
  return {.id = id,
          .schema_id = schema_id,
          .name = std::string(name),
          .grants = {{std::string(kPublicRole), kSelectPrivilege}}};
}

void RegisterDefinitions() {
  std::vector<VirtualTable> relations;
  for (const TableLayout& layout : GetLayouts()) {
    relations.push_back(
        {MakePublicObject(layout.table->id, kSystemSchemaId, layout.table->name), layout.columns});
  }
  ObjectId view_id = kFirstViewId;
  for (const SystemViewDefinition& view : GetSystemViewDefinitions()) {
    relations.push_back(
        {MakePublicObject(view_id++, view.schema_id, view.name), {}, std::string(view.query)});
  }
  RegisterVirtualTables(std::move(relations));
  RegisterDescriptionFunctions();
}

}  // namespace

void RowWriter::AddRow(std::initializer_list<Cell> cells) {
  const size_t row_size = sizeof(Row) + defaults_.size() * sizeof(Value);
  memory_charge_.AddSize(static_cast<int64_t>(row_size));
  AddWork(row_size);
  Row& row = rows_.emplace_back(defaults_);
  for (const Cell& cell : cells) {
    const auto column = std::ranges::find(columns_, cell.column, &NamedColumn::name);
    CHECK(column != columns_.end());
    row[column - columns_.begin()] = cell.value;
  }
}

void RegisterSystemCatalog() {
  static std::once_flag flag;
  std::call_once(flag, RegisterDefinitions);
}

Result<std::vector<Row>> ReadSystemTable(SystemCatalogHost& host, const SessionSettings& settings,
                                         std::string_view name) {
  for (const TableLayout& layout : GetLayouts()) {
    if (layout.table->name != name) continue;
    std::optional<Catalog> dump_catalog;
    if (host.GetAccessContext().is_dumping) {
      ASSIGN_OR_RETURN(dump_catalog, MakeDumpCatalog(host.GetCatalog()));
    }
    RowWriter writer(host, dump_catalog ? *dump_catalog : host.GetCatalog(), settings,
                     layout.columns, layout.defaults);
    if (layout.table->write_rows != nullptr) layout.table->write_rows(writer);
    return writer.TakeRows();
  }
  return MakeError(sql_state::kInternalError, "virtual table \"{}\" has no reader", name);
}

}  // namespace snapshard::sql
