#include "simulation/session/harness/protocol_fuzzer.h"

#include <fmt/ranges.h>

#include "pgwire/message_writer.h"

namespace snapshard::simulation {
namespace {

using namespace std::string_literals;

// Inputs can leave tables behind, so a cluster is not used for ever.
constexpr size_t kInputsPerCluster = 200;
constexpr Duration kStepDuration = std::chrono::milliseconds(10);

std::string JoinRecords(const std::vector<std::string>& records) {
  return fmt::to_string(fmt::join(records, {&ProtocolFuzzer::kRecordSeparator, 1}));
}

std::string MakeQuery(std::string_view text) { return fmt::format("Q{}", text) + '\0'; }
std::string MakeParse(std::string_view name, std::string_view text) {
  return fmt::format("P{0}{2}{1}{2}{2}{2}", name, text, '\0');
}

}  // namespace

std::vector<std::string> ProtocolFuzzer::GetSeedInputs() {
  const std::string bind = "B\0\0\0\0\0\0\0\0"s;
  const std::string execute = "E\0\0\0\0\0"s;
  const std::string execute_one_row = "Ep\0\0\0\0\1"s;
  const std::vector<std::vector<std::string>> flows = {
      {"^", "!\0\0\0\x08\x04\xd2\x16\x2f"s,
       "!\0\0\0\x33\0\3\0\0user\0snapshard\0options\0-c work_mem=1024MB\0\0"s,
       MakeQuery("SHOW ALL"), "X"},
      {"^", "!\0\0\0\x10\x04\xd2\x16\x2e\0\0\0\1\0\0\0\2"s},
      {MakeQuery("INSERT INTO t VALUES (1, 'a', -1.5), (2, 'it''s', 2e3); SELECT * FROM t WHERE id "
                 "= 1; DELETE FROM t")},
      {MakeQuery("BEGIN; SET LOCAL lock_timeout = '1s'; SAVEPOINT a; UPDATE t SET b = b / 0"), ".",
       MakeQuery("ROLLBACK TO a; RELEASE a; COMMIT AND CHAIN; ROLLBACK; DISCARD ALL")},
      {MakeQuery("BEGIN; DECLARE p CURSOR WITH HOLD FOR SELECT * FROM t; FETCH 1 p; COMMIT"),
       "DPp\0"s, execute_one_row, MakeQuery("MOVE ALL p; CLOSE ALL")},
      {MakeQuery("PREPARE s (int) AS SELECT a FROM t WHERE id > $1; EXPLAIN ANALYZE EXECUTE s (1); "
                 "DEALLOCATE s")},
      {MakeParse("s", "SELECT * FROM t WHERE id > $1 AND a <> $2"), "DSs\0"s, "H", ".",
       "Bp\0s\0\0\2\0\1\0\0\0\2\0\0\0\4\0\0\0\1\0\0\0\1x\0\1\0\1"s, "DPp\0"s, execute_one_row,
       execute_one_row, "CPp\0"s, "CSs\0"s, "S"},
      {MakeParse("", "BEGIN"), bind, execute,
       MakeParse("", "UPDATE t SET a = a || 'x' RETURNING *"), bind, execute,
       MakeParse("", "COMMIT"), bind, execute, "S"},
      {MakeParse("s", "DELETE FROM t WHERE id = 8"),
       MakeParse("", "INSERT INTO t VALUES (1) RETURNING a"), bind, execute, "B\0s\0\0\0\0\0\0\0"s,
       "DP\0"s, execute, MakeParse("", "UPDATE t SET b = 1"), bind, execute, bind, execute, "S"},
      {MakeQuery("COPY t FROM STDIN"), "d3\t\\x41\\t\t\\N\n4\t", ".", "db\t1\n\\.\n", "c"},
      {MakeQuery("COPY t FROM STDIN (FORMAT csv, HEADER match, ESCAPE '\\')"),
       "did,a,b\r\n5,\"x\\\"\n\",\r\n", "c"},
      {MakeParse("", "COPY t (id) FROM STDIN BINARY"), bind, execute, "S",
       "dPGCOPY\n\377\r\n\0\0\0\0\0\0\0\0\0\0\1\0\0\0\4\0\0\0\6\377\377"s, "c", "S"},
      {MakeQuery("COPY t FROM STDIN"), "fcanceled\0"s,
       MakeQuery("COPY t TO STDOUT CSV FORCE QUOTE *")},
  };
  std::vector<std::string> inputs;
  inputs.reserve(flows.size());
  for (const auto& flow : flows) inputs.push_back(JoinRecords(flow));
  return inputs;
}

std::string ProtocolFuzzer::RunInput(std::string_view input) {
  if (input_count_++ % kInputsPerCluster == 0) {
    cluster_.reset();
    cluster_ = std::make_unique<SqlCluster>(/*seed=*/1);
  }
  CHECK_EQ(
      cluster_->LogIn()->RunQuery(
          "SET client_min_messages = error; DROP TABLE IF EXISTS t;"
          "CREATE TABLE t (id int PRIMARY KEY, a text, b numeric); INSERT INTO t VALUES (8), (9)"),
      "SET;DROP TABLE;CREATE TABLE;INSERT 0 2;Z;");
  std::unique_ptr<SqlClient> client =
      input.starts_with('^') ? cluster_->Connect() : cluster_->LogIn();
  while (!input.empty()) {
    const std::string_view record = input.substr(0, input.find(kRecordSeparator));
    input.remove_prefix(std::min(record.size() + 1, input.size()));
    if (record.empty() || record.front() == '^') continue;
    if (record.front() == '.') {
      cluster_->simulation.RunFor(kStepDuration);
    } else if (record.front() == '!') {
      client->Send(record.substr(1));
    } else {
      std::string message;
      pgwire::MessageWriter(message, record.front()).WriteBytes(record.substr(1));
      client->Send(message);
    }
  }
  cluster_->simulation.RunFor(3 * kStepDuration);
  std::string replies = client->TakeReplies();
  CHECK(replies.find("error XX") == std::string::npos);
  client.reset();
  CHECK(cluster_->simulation.RunUntil([&] { return cluster_->GetConnectionCount() == 0; },
                                      std::chrono::seconds(10)));
  // A lock that was left behind would keep this from finishing.
  CHECK(cluster_->LogIn()->RunQuery("DELETE FROM t").ends_with("Z;"));
  return replies;
}

}  // namespace snapshard::simulation
