#include "sql/parser/parser.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace snapshard::sql {
namespace {

// Returns the error of the text, or else of its last statement.
Status Parse(std::string_view text) {
  ASSIGN_OR_RETURN(const auto statements, ParseStatements(text));
  const auto* rejected = statements.back()->GetIf<ast::Rejected>();
  return rejected == nullptr ? Status() : rejected->error;
}

std::string Repeat(std::string_view text, size_t count) {
  std::string result;
  for (size_t index = 0; index < count; ++index) result += text;
  return result;
}

TEST(ParserTest, NamesWhatIsNotSupported) {
  const struct {
    std::string_view text, expected_name;
  } kTestCases[] = {
      {"/* a */ create or replace rule r as on insert to t do nothing", "CREATE RULE"},
      {"CREATE TYPE e AS RANGE (subtype = int)", "CREATE TYPE"},
      {"PREPARE TRANSACTION 'a'", "PREPARE TRANSACTION"},
      {"WITH m AS (MERGE INTO t USING u ON true WHEN MATCHED THEN DELETE) SELECT",
       "MERGE in a WITH query"},
      {"COPY t FROM 'rows.csv'", "COPY with a file"},
      {"DELETE FROM t WHERE CURRENT OF c", "WHERE CURRENT OF"},
      {"UPDATE t SET a[1] = 1", "assignment to a part of a column"},
      {"SELECT * FROM t TABLESAMPLE SYSTEM (1)", "TABLESAMPLE"},
      {"SELECT 'a' COLLATE \"en_US\"", "collation \"en_US\""},
      {"SELECT xmlelement(name a)", "XML"},
      {"CREATE TABLE t (a int[][])", "a multidimensional array"},
      {"CREATE TABLE t (a int) PARTITION BY HASH (a)", "PARTITION BY hash"},
      {"CREATE TABLE t (a int) WITH (oids)", "storage parameter \"oids\""},
      {"CREATE TABLE t (a int) DISTRIBUTE BY ROUNDROBIN", "DISTRIBUTE BY ROUNDROBIN"},
      {"CREATE INDEX ON t USING gist (a)", "index method \"gist\""},
      {"CREATE RECURSIVE VIEW v (a) AS SELECT 1", "CREATE RECURSIVE VIEW"},
      {"ALTER TABLE t DISABLE RULE r", "ALTER TABLE ENABLE or DISABLE RULE"},
      {"CREATE ROLE r CREATEROLE", "role option \"createrole\""},
      {"CREATE ROLE r NOINHERIT", "role option \"noinherit\""},
      {"CREATE ROLE r ROLE other", "role option \"role\""},
      {"CREATE ROLE r ADMIN other", "role option \"admin\""},
  };
  for (const auto& [text, expected_name] : kTestCases) {
    EXPECT_THAT(Parse(text).ToString(),
                testing::StartsWith(fmt::format("0A000: {}", expected_name)));
  }
}

TEST(ParserTest, ReportsBytePositions) {
  const struct {
    std::string_view text;
    uint32_t expected_position;
  } kTestCases[] = {
      {"SELECT 'é' FROM FROM", 18},
      {"SELECT 'é'; SELECT f(VARIADIC a)", 21},
      {"CREATE TABLE t (a int) DISTRIBUTE BY HASH (a, b)", 24},
      {"CREATE TABLE t (a int) DISTRIBUTE BY HASH (a); SELEC", 48},
      {"CREATE SCHEMA s DISTRIBUTE BY REPLICATION", 17},
  };
  for (const auto& [text, expected_position] : kTestCases) {
    EXPECT_EQ(Parse(text).GetError().position, expected_position) << text;
  }
}

TEST(ParserTest, AssignsEachDistributionClauseToItsStatement) {
  const auto statements = *ParseStatements(R"(
      CREATE TABLE a (distribute text DEFAULT 'DISTRIBUTE BY HASH (x)') /* distribute by */;
      CREATE TABLE b (k int) distribute /* comment */ by hash (Key);
      CREATE TABLE c (k int) DISTRIBUTE BY REPLICATION;
      CREATE TABLE d (k int) DISTRIBUTE BY HASH (U&"\00e9 ""X""");)");
  std::vector<std::string> descriptions;
  for (const auto& statement : statements) {
    const auto& clause =
        std::get<ast::CreateTable>(statement->GetIf<ast::Ddl>()->node).distribution;
    descriptions.push_back(!clause                 ? "none"
                           : clause->is_replicated ? "replicated"
                                                   : clause->column.name);
  }
  EXPECT_THAT(descriptions, testing::ElementsAre("none", "key", "replicated", "é \"X\""));
}

TEST(ParserTest, EnforcesLimitsWithoutOverflowingTheStack) {
  const std::string chain = "1" + Repeat("+1", 300'000);
  const struct {
    std::string text;
    std::string_view expected_status;
  } kTestCases[] = {
      {"SELECT 1" + Repeat("+1", kMaxNestingDepth - 2), "OK"},
      {"SELECT 1" + Repeat("+1", kMaxNestingDepth), "54001"},
      {"SELECT " + chain, "54001"},
      // The grammar walks the whole clause recursively to find the position of this error.
      {"(SELECT 1 ORDER BY 1) ORDER BY " + chain, "42601"},
      {"SELECT " + Repeat("(", 100'000), "54001"},
      {"SELECT 1" + Repeat("::int", 20'000), "54001"},
      {"SELECT a" + Repeat("[1]", 20'000), "54001"},
      {"SELECT 1 FROM t" + Repeat(" CROSS JOIN t", 20'000), "54001"},
      {"SELECT 1" + Repeat(" EXCEPT SELECT 1", 20'000), "54001"},
      {"SELECT 1" + Repeat(" UNION SELECT 1", 20'000), "OK"},
      {"SELECT true" + Repeat(" OR true", 20'000), "OK"},
      {"SELECT 1 GROUP BY CUBE (a" + Repeat(", a", 40) + ")", "54001"},
      {std::string(kMaxSqlTextSize + 1, ' '), "54000"},
      {"SELECT '\xff'", "22021"},
      {std::string("SELECT 1\0 2", 11), "22021"},
  };
  for (const auto& [text, expected_status] : kTestCases) {
    EXPECT_THAT(Parse(text).ToString(), testing::StartsWith(std::string(expected_status)))
        << text.substr(0, 40);
  }
}

TEST(ParserTest, QuotesOnlyTheIdentifiersThatNeedIt) {
  EXPECT_EQ(QuoteIdentifier("balance_1"), "balance_1");
  EXPECT_EQ(QuoteIdentifier("order"), "\"order\"");
  EXPECT_EQ(QuoteIdentifier("A\"b"), "\"A\"\"b\"");
}

}  // namespace
}  // namespace snapshard::sql
