#include "sql/ddl/ddl_editor.h"

#include <absl/strings/escaping.h>
#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sql/binder/stored_views.h"
#include "sql/catalog/format.h"
#include "sql/catalog/partition_defects.h"
#include "sql/parser/parser.h"

namespace snapshard::sql {
namespace {

// A catalog that is edited without a cluster.
class Database {
 public:
  // Applies the DDL and binds the queries of `text`, and then commits.
  Status Run(std::string_view text, TransactionId builder_id = kInvalidTransactionId) {
    ASSIGN_OR_RETURN(const auto statements, ParseStatements(text));
    for (const ast::StatementPointer& statement : statements) {
      if (const auto* rejected = statement->GetIf<ast::Rejected>()) return rejected->error;
      if (const auto* query = statement->GetIf<ast::Query>()) {
        RETURN_IF_ERROR(BindQuery(*query, {*catalog, access}).GetStatus());
        continue;
      }
      DdlEditor editor(*catalog, {access, evaluation_, next_id_, builder_id});
      RETURN_IF_ERROR(editor.Apply(*statement->GetIf<ast::Ddl>()));
      next_id_ += editor.GetUsedIdCount();
      catalog = editor.GetCatalog();
      scanned_table_ids = catalog->GetUncommittedChange().consumed_table_ids;
      for (const RowWork& work : editor.GetRowWork()) {
        std::ranges::copy(work.scanned_table_ids, std::back_inserter(scanned_table_ids));
      }
    }
    Commit();
    return {};
  }

  void FinishBuild(TransactionId builder_id, bool is_successful) {
    DdlEditor editor(*catalog, {access, evaluation_});
    CHECK_OK(editor.FinishBuild(builder_id, is_successful));
    catalog = editor.GetCatalog();
    Commit();
  }

  // Commits a definition that no statement produces, as an earlier release can have stored it.
  void CorruptTable(std::string_view name, absl::FunctionRef<void(TableDefinition&)> edit) {
    TableDefinition table = *Find(name).table;
    edit(table);
    CatalogChange change{.definitions = {{table.id, Encode(CatalogObject(table))}}};
    if (table.parent_id != 0) {
      TableDefinition parent = *catalog->GetTable(table.parent_id);
      *std::ranges::find(parent.partitions, table.id, &TableDefinition::id) = table;
      change.definitions[parent.id] = Encode(CatalogObject(parent));
    }
    image.ApplyChange(change, image.version + 1);
    catalog = *Catalog::Decode(image, catalog.get());
    live_storage_ids.clear();
  }

  Relation Find(std::string_view name) const {
    return catalog->FindRelation(kPublicSchemaId, name);
  }

  // Returns "<distribution column>: <how each index is stored>".
  std::string DescribeLayout(std::string_view name) const {
    const TableDefinition& table = *Find(name).table;
    std::string text =
        table.IsReplicated() ? "replicated:" : table.columns[*table.distribution_column].name + ":";
    for (const IndexDefinition& index : table.indexes) {
      EXPECT_EQ(index.is_clustered, index.storage_id == table.storage_id);
      text += index.is_clustered ? " clustered" : index.is_global ? " global" : " local";
    }
    return text;
  }

  AccessContext access{.role = "administrator", .is_administrator = true};
  CatalogImage image;
  std::shared_ptr<const Catalog> catalog = *Catalog::Decode(image);
  CatalogChange last_change;
  std::vector<ObjectId> scanned_table_ids;  // Read or discarded by the last statement.
  std::set<StorageId> live_storage_ids;     // Those that were in use and have not been dropped.

 private:
  void Commit() {
    last_change = catalog->GetUncommittedChange();
    image.ApplyChange(last_change, image.version + 1);
    for (const StorageId id : last_change.dropped_storage_ids) live_storage_ids.erase(id);
    catalog = *Catalog::Decode(image, catalog.get());
    std::set<StorageId> used_ids;
    for (const TableDefinition* table : catalog->List<TableDefinition>()) {
      used_ids.insert(table->storage_id);
      for (const IndexDefinition& index : table->indexes) used_ids.insert(index.storage_id);
    }
    for (const StorageId id : last_change.dropped_storage_ids) EXPECT_FALSE(used_ids.contains(id));
    EXPECT_THAT(live_storage_ids, testing::IsSubsetOf(used_ids)) << "storage has leaked";
    live_storage_ids = used_ids;
  }

  EvaluationContext evaluation_;
  ObjectId next_id_ = kFirstUserObjectId;
};

TEST(DdlEditorTest, DecodingCorrectsTheVolatilityOfAStoredCall) {
  Database database;
  CHECK_OK(
      database.Run("CREATE FUNCTION f() RETURNS int STABLE LANGUAGE sql AS 'SELECT 1';"
                   "CREATE TABLE t (a int DEFAULT f() + 1)"));
  const auto is_volatile = [&] {
    return database.Find("t").table->columns[0].default_value->Has(Expression::kVolatile);
  };
  EXPECT_FALSE(is_volatile());
  const TableDefinition outdated = *database.Find("t").table;
  CHECK_OK(database.Run("ALTER FUNCTION f() VOLATILE"));
  database.CorruptTable("t", [&](TableDefinition& table) { table = outdated; });
  EXPECT_TRUE(is_volatile());
}

TEST(DdlEditorTest, ChoosesTheLayout) {
  const struct {
    std::string_view definition, alteration, expected_layout;
  } kTestCases[] = {
      {"(a int, b int)", "", "a:"},
      {"(a json, b int)", "", "b:"},
      {"(a json)", "", "replicated:"},
      {"(a int UNIQUE, b int, c int, PRIMARY KEY (b, c), UNIQUE (a, b))", "",
       "b: clustered global local"},
      {"(a int PRIMARY KEY, b int UNIQUE) DISTRIBUTE BY HASH (b)", "", "b: global local"},
      {"(a int PRIMARY KEY, b int UNIQUE) DISTRIBUTE BY REPLICATION", "",
       "replicated: clustered local"},
      {"(a int PRIMARY KEY UNIQUE)", "CREATE UNIQUE INDEX ON t ((a % 2))", "a: clustered global"},
      {"(a int UNIQUE, b int)", "ALTER TABLE t ADD PRIMARY KEY (b)", "b: global clustered"},
      {"(a int, b int PRIMARY KEY)", "ALTER TABLE t DROP CONSTRAINT t_pkey", "b:"},
      {"(a int PRIMARY KEY, b int UNIQUE)", "ALTER TABLE t DROP a", "b: local"},
      {"(a int PRIMARY KEY, b int UNIQUE)", "ALTER TABLE t DROP b; TRUNCATE t", "a: clustered"},
  };
  for (const auto& [definition, alteration, expected_layout] : kTestCases) {
    Database database;
    CHECK_OK(database.Run(fmt::format("CREATE TABLE t {}", definition)));
    CHECK_OK(database.Run(alteration));
    EXPECT_EQ(database.DescribeLayout("t"), expected_layout) << definition << alteration;
    CHECK_OK(database.Run("DROP TABLE t"));
    EXPECT_THAT(database.image.definitions.ListKeys(), testing::IsEmpty());
  }
}

constexpr std::string_view kPartitionedSchema = R"(
    CREATE TABLE parent (id int, month int, amount int CONSTRAINT is_positive CHECK (amount > 0),
                         note text DEFAULT 'none', PRIMARY KEY (id, month)) PARTITION BY LIST (month);
    CREATE TABLE part PARTITION OF parent FOR VALUES IN (1);
    CREATE POLICY own_rows ON part USING (note = 'none');
    CREATE TABLE copied (LIKE part INCLUDING ALL);
    CREATE TABLE child (id int, month int, CONSTRAINT link FOREIGN KEY (id, month) REFERENCES parent))";

TEST(DdlEditorTest, RefusesToDropStorageThatIsInUse) {
  Database database;
  CHECK_OK(database.Run("CREATE TABLE t (a int PRIMARY KEY, b int); CREATE INDEX by_b ON t (b)"));
  database.CorruptTable("t", [](auto& table) { table.indexes[1].storage_id = table.storage_id; });
  EXPECT_TRUE(database.Run("DROP INDEX by_b").HasCode(sql_state::kInternalError));
}

TEST(DdlEditorTest, RepairsStoredDefinitions) {
  Database database;
  CHECK_OK(database.Run(kPartitionedSchema));
  const ObjectId index_id = database.Find("parent_pkey").GetId();
  database.CorruptTable("copied", [&](auto& table) { table.indexes[0].parent_id = index_id; });
  const StorageId storage_id = database.Find("copied").table->storage_id;
  CHECK_OK(
      database.Run(R"(CREATE TABLE archive (LIKE parent INCLUDING ALL) PARTITION BY LIST (month);
                           ALTER TABLE archive ATTACH PARTITION copied DEFAULT)"));
  EXPECT_EQ(database.Find("copied").table->storage_id, storage_id);
  EXPECT_THAT(database.last_change.dropped_storage_ids, testing::IsEmpty());

  database.CorruptTable("child", [](auto& table) {
    ForeignKeyDefinition key = table.foreign_keys[0];
    key.id = key.referenced_table_id = 1'000'000;
    table.foreign_keys.push_back(key);
  });
  EXPECT_THAT(database.Find("child").table->foreign_keys, testing::SizeIs(1));
}

TEST(DdlEditorTest, ReportsStoredDefectsUntilDdlCorrectsThem) {
  const struct {
    std::function<void(TableDefinition&)> edit;
    std::string_view expected_description, correction;
  } kTestCases[] = {
      {[](auto& table) { table.checks[0].name = "other"; }, "inherited constraint",
       "ALTER TABLE part RENAME CONSTRAINT other TO is_positive"},
      {[](auto& table) { table.columns[3].default_value = MakeBoolConstant(true); },
       "default of another type", "ALTER TABLE part ALTER note SET DEFAULT 'none'"},
      {[](auto& table) { table.policies[0].condition = MakeIsNull(MakeColumn(4, TypeId::kText)); },
       "admits no row", "ALTER POLICY own_rows ON part USING (note = 'none')"},
      {[](auto& table) { table.policies[0].condition = MakeIsNull(MakeColumn(2, TypeId::kText)); },
       "admits no row", "DROP POLICY own_rows ON part"},
  };
  for (const auto& [edit, expected_description, correction] : kTestCases) {
    SCOPED_TRACE(correction);
    Database database;
    const auto describe_defects = [&] {
      return DescribeStoredDefects(*database.catalog, *database.Find("part").table);
    };
    CHECK_OK(database.Run(kPartitionedSchema));
    EXPECT_THAT(describe_defects(), testing::IsEmpty());
    database.CorruptTable("part", edit);
    CHECK_OK(database.Run("COMMENT ON TABLE part IS 'other DDL is accepted'"));
    EXPECT_THAT(describe_defects(), testing::ElementsAre(testing::HasSubstr(expected_description)));
    CHECK_OK(database.Run(correction));
    EXPECT_THAT(describe_defects(), testing::IsEmpty());
  }
}

TEST(DdlEditorTest, RefusesAnInvalidDistributionColumn) {
  EXPECT_TRUE(Database()
                  .Run("CREATE TABLE t (a int) DISTRIBUTE BY HASH (b)")
                  .HasCode(sql_state::kUndefinedColumn));
  EXPECT_TRUE(Database()
                  .Run("CREATE TABLE t (a json) DISTRIBUTE BY HASH (a)")
                  .HasCode(sql_state::kUndefinedObject));
}

// DDL locks the tables that it changes or scans, and a scan makes it take long.
TEST(DdlEditorTest, ConflictsOnlyWithTheWritersThatMatter) {
  const struct {
    std::string_view statement, expected_changed, expected_consumed;
  } kTestCases[] = {
      {"ALTER TABLE child ADD x int NOT NULL DEFAULT 1 CHECK (x > 0)", "child", ""},
      {"ALTER TABLE child ADD x int DEFAULT 0 CHECK (x > 0)", "child", "child"},
      {"ALTER TABLE child ADD x int CHECK (x > id)", "child", "child"},
      {"ALTER TABLE child ADD x int REFERENCES parent", "parent child", ""},
      {"ALTER TABLE child ADD x int DEFAULT 1 REFERENCES parent", "parent child", "parent child"},
      {"ALTER TABLE child DROP CONSTRAINT child_id_fkey", "parent child", ""},
      {"ALTER TABLE child VALIDATE CONSTRAINT positive", "child", "child"},
      {"ALTER TABLE parent ALTER id TYPE bigint", "parent", ""},
      {"ALTER TABLE parent ADD x serial", "parent", "parent"},
      {"TRUNCATE child", "child", "child"},
      {"CREATE INDEX ON child (id)", "child", "child"},
  };
  for (const auto& [statement, expected_changed, expected_consumed] : kTestCases) {
    Database database;
    CHECK_OK(database.Run(
        "CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (id int REFERENCES parent);"
        "ALTER TABLE child ADD CONSTRAINT positive CHECK (id > 0) NOT VALID"));
    CHECK_OK(database.Run(statement));
    std::vector<std::string> changed;
    std::vector<std::string> consumed;
    for (const TableDefinition* table : database.catalog->List<TableDefinition>()) {
      const CatalogChange& change = database.last_change;
      if (change.definitions.contains(table->id)) changed.push_back(table->name);
      if (std::ranges::count(database.scanned_table_ids, table->id) > 0)
        consumed.push_back(table->name);
    }
    EXPECT_EQ(fmt::to_string(fmt::join(changed, " ")), expected_changed) << statement;
    EXPECT_EQ(fmt::to_string(fmt::join(consumed, " ")), expected_consumed) << statement;
  }
}

TEST(DdlEditorTest, FinishesEachOnlineBuildSeparately) {
  Database database;
  CHECK_OK(database.Run("CREATE TABLE t (a int, b int, c int)"));
  const std::string original = database.image.definitions.FindOrDefault(kFirstUserObjectId)->bytes;
  CHECK_OK(database.Run("ALTER TABLE t ADD PRIMARY KEY (b), ADD CHECK (c > 0)", 1));
  EXPECT_THAT(database.scanned_table_ids, testing::IsEmpty());
  database.FinishBuild(1, false);
  EXPECT_EQ(database.image.definitions.FindOrDefault(kFirstUserObjectId)->bytes, original);

  CHECK_OK(database.Run("ALTER TABLE t ADD PRIMARY KEY (b)", 2));
  CHECK_OK(database.Run("ALTER TABLE t ALTER c SET NOT NULL", 3));
  CHECK_OK(database.Run("ALTER TABLE t ADD d serial"));  // A rewrite must not cluster the key yet.
  EXPECT_EQ(database.DescribeLayout("t"), "a: global");
  database.FinishBuild(2, true);
  database.FinishBuild(3, false);
  const TableDefinition& table = *database.Find("t").table;
  EXPECT_EQ(table.FindPrimaryKey()->state, BuildState::kValid);
  EXPECT_TRUE(table.columns[1].is_not_null);
  EXPECT_FALSE(table.columns[2].is_not_null);
  EXPECT_THAT(table.checks, testing::IsEmpty());
}

TEST(DdlEditorTest, StartsCascadingOnlyAfterTheBuild) {
  Database database;
  CHECK_OK(database.Run("CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (id int)"));
  CHECK_OK(database.Run(
      "ALTER TABLE child ADD FOREIGN KEY (id) REFERENCES parent ON DELETE CASCADE", 1));
  const auto get_key = [&] { return database.Find("parent").table->incoming_foreign_keys.at(0); };
  EXPECT_EQ(get_key().builder_id, 1);
  database.FinishBuild(1, true);
  EXPECT_EQ(get_key().builder_id, kInvalidTransactionId);
  EXPECT_EQ(get_key().on_delete, ReferentialAction::kCascade);
}

TEST(DdlEditorTest, FormatsDefinitionsWithCurrentNames) {
  Database database;
  CHECK_OK(database.Run(R"(
      CREATE TABLE t (a serial, b int); CREATE TABLE u (a int);
      CREATE VIEW v AS SELECT t.*, x.a AS c FROM public . t JOIN u x USING (a), u;
      ALTER TABLE t RENAME b TO "B"; ALTER TABLE u RENAME TO w; ALTER TABLE t_a_seq RENAME TO "S")"));
  const TableDefinition& table = *database.Find("t").table;
  EXPECT_EQ(FormatStoredExpression(*database.catalog, database.access, table,
                                   table.columns[0].GetWrittenDefault()),
            R"(nextval('"S"'::regclass))");
  const std::string query =
      FormatViewQuery(*database.catalog, database.access, *database.Find("v").view);
  EXPECT_EQ(query,
            "SELECT t.a,\n    t.\"B\" AS b,\n    x.a AS c\n   FROM (t JOIN w x ON (t.a = x.a)), w");
  EXPECT_EQ(database.Run(query).ToString(), "OK");
}

// Never regenerate kStoredTree: catalogs have such bytes.
TEST(DdlEditorTest, DecodesAViewOfFormat4) {
  constexpr std::string_view kStoredTree =
      "AQF3AQFuAQEAAAIAAQIBAAABAQEBAAIBMQAAAAAAAAEBAAAAAAABARgCAAFuAQECAAABdwAAAQFuAAAAAAAAAAAAAAAA"
      "AAMAAAAAAAAEAQABAQEAAgExBAEYCQABYQEVAQEYCQAIZ3JvdXBpbmcBDLb/"
      "46UHAARyYW5rAAAAAAAAAAEAAXgAAAECAQEAAgExAgADBHJhbmsBDL+"
      "94rQBAANtYXgBAQsBGAkCAUMAAAEAAAEEAQIBBQABARgJAgEGAAEKARgJAKQNAQAAAAABAQADAzEuNQADbWF4AgEJAwE"
      "BBQSAgAEAAXQCAAEAAAABCAEBAAAAAAACAQoBGAYAFAEABGludDgAAAABYQEYBgEBdQEBBgSAgAEAAXQCAAEBdQAAAAA"
      "AAAAAAAAAAAABAQIBAAF1AAcAAXMAAgFhAXUAAAABAAAUAAAAAQoCAQEMAAAOanNvbl90b19yZWNvcmQBARdyBAcCe30"
      "AAAAAAAAAAQFjkwgOAAd2YXJjaGFyAAAAAXIAAQFjAQ8AAQEHAAEBGAkAAQACATEBAAIBMgEIAAETARgJBAFigIABAQI"
      "BFxkDBwF4AQoBDQxjdXJyZW50X2RhdGUAGQEABHRleHQAAAABBAACAQkBPAEBDgMCARgJAAEAAgEyARIBEAEBAAIBMQE"
      "BAAIBMQAAARQCAREBARgJAAE9AQAAAAAAAQEYCwABbgEBCwAAAXcAAAEBbgAAAAAAAAAAAAAAAAYMAQEYCQACAAEAAQI"
      "BAAABAQABBHRydWUBAXgAAAEBGAkAAQEAAAAAAgAAAQEAAgExAAABAAIBMgEAAgExAAAADQ==";
  Database database;
  CHECK_OK(database.Run(R"(
      CREATE TABLE t (a int, b text);
      CREATE VIEW v AS WITH RECURSIVE w (n) AS MATERIALIZED (VALUES (1) UNION ALL TABLE w)
      SELECT DISTINCT ON (1) a, GROUPING(a), rank() OVER (x GROUPS 1 PRECEDING EXCLUDE TIES),
        max(DISTINCT b COLLATE "C") FILTER (WHERE b IS NOT NULL OR a IS DISTINCT FROM 1.5)
      FROM t LEFT JOIN (SELECT a::int8, u FROM t u FOR SHARE OF u NOWAIT) s USING (a),
        json_to_record('{}') r (c varchar(3))
      WHERE CASE WHEN a BETWEEN SYMMETRIC 1 AND 2 THEN (u).b IN ('x', current_date::text)
        ELSE least(a, 2) < ALL ((ARRAY[1])[1:]) AND ROW(a) = ANY (TABLE w) END
      GROUP BY ROLLUP (a) HAVING true WINDOW x AS (ORDER BY a DESC) ORDER BY a OFFSET 1 LIMIT 2)"));
  ViewDefinition view = *database.Find("v").view;
  const std::string expected_text = FormatViewQuery(*database.catalog, database.access, view);
  ASSERT_TRUE(absl::Base64Unescape(std::string(kStoredTree), &view.query.tree));
  EXPECT_EQ(FormatViewQuery(*database.catalog, database.access, view), expected_text);
}

TEST(DdlEditorTest, BoundsTheExpansionOfAStatement) {
  Database database;
  CHECK_OK(database.Run("CREATE VIEW v0 AS SELECT 1 AS a"));
  Status status;
  for (int index = 1; index < 40 && status.IsOk(); ++index) {
    status = database.Run(
        fmt::format("CREATE VIEW v{0} AS SELECT v{1}.a FROM v{1}, v{1} x", index, index - 1));
  }
  EXPECT_TRUE(status.HasCode(sql_state::kStatementTooComplex));
  EXPECT_TRUE(database.Run("CREATE OR REPLACE VIEW v0 AS SELECT a FROM v0; TABLE v0")
                  .HasCode(sql_state::kStatementTooComplex));

  std::string windows = "SELECT 1";
  std::string chain = "WITH c0 AS (SELECT 1)";
  for (int index = 1; index < 1000; ++index) {
    chain += fmt::format(", c{} AS (TABLE c{})", index, index - 1);
    if (index > 40) continue;
    windows =
        fmt::format("SELECT rank() OVER w + count(*) OVER w WINDOW w AS (ORDER BY ({}))", windows);
  }
  EXPECT_TRUE(database.Run(windows).HasCode(sql_state::kStatementTooComplex));
  EXPECT_TRUE(database.Run(chain + " TABLE c999").HasCode(sql_state::kStatementTooComplex));
}

}  // namespace
}  // namespace snapshard::sql
