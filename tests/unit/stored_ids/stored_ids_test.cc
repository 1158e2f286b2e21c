// Stored expressions hold the IDs of functions, and stored views those of system relations and the
// positions of their columns. The files beside this one list them: never change or remove a line.

#include <gmock/gmock.h>

#include <fstream>
#include <map>

#include "coordinator/session/statement/lock_statements.h"
#include "coordinator/session/views/session_functions.h"
#include "coordinator/session/views/storage_statistics.h"
#include "coordinator/session/views/system_views.h"
#include "sql/binder/binder.h"
#include "sql/catalog/catalog_functions.h"
#include "sql/catalog/virtual_table.h"
#include "sql/functions/registry.h"
#include "sql/parser/parser.h"

namespace snapshard::sql {
namespace {

class StoredIdsTest : public testing::Test {
 protected:
  StoredIdsTest() {
    RegisterCatalogFunctions();
    RegisterSessionFunctions();
    RegisterSizeFunctions();
    RegisterAdvisoryLockFunctions();
    RegisterSystemViews();
  }
};

std::map<uint32_t, std::string> ReadDescriptions(const std::string& file_name) {
  std::map<uint32_t, std::string> descriptions;
  std::ifstream file(DATA_DIRECTORY "/" + file_name);
  for (uint32_t id = 0; file >> id >> std::ws;) std::getline(file, descriptions[id]);
  EXPECT_TRUE(file.eof() && !descriptions.empty()) << file_name;
  return descriptions;
}

// A description is the name, and the OIDs of the result type and the argument types.
TEST_F(StoredIdsTest, FunctionsKeepTheirIds) {
  for (const auto& [id, expected] : ReadDescriptions("functions.txt")) {
    const FunctionDefinition* function = FindFunctionById(id);
    ASSERT_NE(function, nullptr) << expected;
    std::string description = fmt::format("{} {}", function->name, function->result_type.GetOid());
    for (const Type& type : function->argument_types)
      description += fmt::format(" {}", type.GetOid());
    EXPECT_EQ(description, expected);
  }
}

// A description is the name and the columns. A new column must come last.
TEST_F(StoredIdsTest, SystemRelationsKeepTheirIdsAndColumns) {
  const auto descriptions = ReadDescriptions("relations.txt");
  const auto catalog = *Catalog::Decode({});
  const AccessContext access{.search_path = {"information_schema"}, .is_administrator = true};
  for (const auto& [id, expected] : descriptions) {
    const VirtualTable* table = FindVirtualTable(id);
    ASSERT_NE(table, nullptr) << expected;
    const auto statement = ParseStatements("TABLE " + table->name)->front();
    const BindResult bound = *BindQuery(*statement->GetIf<ast::Query>(), {*catalog, access});
    std::string description = table->name + " ";
    for (const ResultColumn& column : bound.columns) description += column.name + " ";
    EXPECT_THAT(description, testing::StartsWith(expected + " "));
  }
  for (const VirtualTable* table : ListVirtualTables()) {
    EXPECT_TRUE(descriptions.contains(table->id))
        << "relations.txt lacks " << table->id << " " << table->name;
  }
}

}  // namespace
}  // namespace snapshard::sql
