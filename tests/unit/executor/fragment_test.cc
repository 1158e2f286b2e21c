#include "sql/executor/fragment.h"

#include <gtest/gtest.h>

#include <random>

#include "sql/expression/evaluator.h"
#include "unit/executor/test_database.h"

namespace snapshard::sql {
namespace {

std::vector<RequestRecord> RecordRequests(TestDatabase& database) {
  std::vector<RequestRecord> requests;
  for (const std::string_view statement : {
           "CREATE TABLE t (id int PRIMARY KEY, v int CHECK (v > 0), u int UNIQUE)",
           "CREATE INDEX ON t (v)",
           "INSERT INTO t VALUES (1, 1, 1), (2, 2, 2)",
           "INSERT INTO t VALUES (1, 1, 1) ON CONFLICT (id) DO UPDATE SET v = t.v + 1",
           "SELECT v, count(*) FROM t WHERE id > 0 GROUP BY v",
           "SELECT DISTINCT a.v FROM t a JOIN t b ON a.id = b.id ORDER BY 1 LIMIT 3",
           "SELECT rank() OVER (ORDER BY v), generate_series(1, v) FROM t WHERE id = 1",
           "SELECT (SELECT max(v) FROM t b WHERE b.id = a.id) FROM t a FOR UPDATE",
       }) {
    EXPECT_EQ(database.Run(statement).find(": "), std::string::npos) << statement;
    requests.insert(requests.end(), database.GetCluster().requests.begin(),
                    database.GetCluster().requests.end());
  }
  return requests;
}

void Corrupt(std::string& bytes, std::mt19937& generator) {
  const size_t index = generator() % bytes.size();
  switch (generator() % 4) {
    case 0:
      bytes.resize(index);
      break;
    case 1:
      bytes[index] = static_cast<char>(generator());
      break;
    default:
      bytes[index] = static_cast<char>(generator() % 32);
  }
}

// Under AddressSanitizer, this also finds indexes that validation has missed.
TEST(FragmentTest, CorruptedFragmentsAreRefusedOrRun) {
  TestDatabase database(1);
  std::mt19937 generator(1);
  size_t refused_count = 0;
  size_t run_count = 0;
  for (const RequestRecord& request : RecordRequests(database)) {
    for (int attempt = 0; attempt < 2000; ++attempt) {
      std::string code = request.code->bytes;
      std::string arguments = request.arguments;
      Corrupt(attempt % 8 == 0 ? arguments : code, generator);
      MemoryCluster cluster(1);
      cluster.groups[0].rows = database.GetCluster().groups[0].rows;
      MemoryShard shard(cluster, 0, 1);
      const Result<std::shared_ptr<const Fragment>> fragment = DecodeFragment(code);
      const auto execution =
          fragment.IsOk() ? (*fragment)->Start(arguments, 0, shard) : fragment.GetStatus();
      if (execution.IsOk()) {
        std::ignore = RunSynchronously((*execution)->ProduceChunk());
        ++run_count;
      } else {
        EXPECT_TRUE(execution.GetStatus().HasCode(sql_state::kDataCorrupted));
        ++refused_count;
      }
    }
  }
  EXPECT_GT(refused_count, 1000);
  EXPECT_GT(run_count, 1000);
}

TEST(FragmentTest, AnyWithAScalarOperandFails) {
  const ExpressionPtr operand = MakeConstant(Value::FromInteger(1), TypeId::kInt4);
  const ExpressionPtr expression = MakeExpression(
      {.kind = ExpressionKind::kAny, .type = TypeId::kBool, .arguments = {operand, operand}});
  EXPECT_FALSE(Evaluate(*expression, {}, {}).IsOk());
}

}  // namespace
}  // namespace snapshard::sql
