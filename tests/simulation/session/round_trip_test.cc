// Counts the sequential round trips and the data messages of ordinary payments. Only the packets of
// the coordinator are delayed, so a latency is a multiple of kRoundTrip, and replication is free.

#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <set>

#include "pgwire/frontend_messages.h"
#include "pgwire/message_writer.h"
#include "simulation/session/contention_fixture.h"

namespace snapshard::simulation {
namespace {

using namespace std::chrono_literals;
namespace frontend = pgwire::frontend;
using pgwire::MessageWriter;

constexpr Duration kRoundTrip = 4ms;
constexpr int kSampleCount = 8;

constexpr std::string_view kSchema = R"(
  CREATE TABLE currencies (code text PRIMARY KEY, fee bigint) DISTRIBUTE BY REPLICATION;
  CREATE TABLE accounts (id bigint PRIMARY KEY, handle text UNIQUE, balance bigint);
  CREATE TABLE entries (account_id bigint, payment_id bigint, amount bigint,
                        PRIMARY KEY (account_id, payment_id));
  CREATE TABLE payments (id bigint PRIMARY KEY, idempotency_key text UNIQUE);
  CREATE TABLE transfers (id bigint PRIMARY KEY, payer_id bigint REFERENCES accounts,
                          payee_id bigint REFERENCES accounts, currency text REFERENCES currencies);
  CREATE TABLE orders (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, amount bigint);
  CREATE TABLE postings (account_id bigint, id bigserial, order_id bigint,
                         PRIMARY KEY (account_id, id));
  INSERT INTO currencies VALUES ('EUR', 1);
  INSERT INTO accounts SELECT n, 'handle' || n, 1000000 FROM generate_series(1, 2) n)";

// $1 is the payer, $2 the payee on another group, and $3 a new number.
constexpr std::string_view kDebit = "UPDATE accounts SET balance = balance - 5 WHERE id = $1";
constexpr std::string_view kCredit = "UPDATE accounts SET balance = balance + 5 WHERE id = $2";
constexpr std::string_view kEntries = "INSERT INTO entries VALUES ($1, $3, -5), ($2, $3, 5)";
constexpr std::string_view kTransfer = "INSERT INTO transfers VALUES ($3, $1, $2, 'EUR')";

struct Shape {
  std::string_view name;
  std::vector<std::string_view> statements;
  // Of a pipeline, a query string or a pipeline of unprepared statements, with the commit.
  int whole_round_trip_count = 0;
  int interactive_round_trip_count = 0;
  int read_committed_round_trip_count = 0;  // Of a pipeline.
};

const Shape kShapes[] = {
    {"Wallet",
     {kDebit, kCredit, "INSERT INTO entries VALUES ($1, $3, -5)",
      "INSERT INTO entries VALUES ($2, $3, 5)"},
     2,
     5,
     2},
    {"MultiRowInsertFirst", {kEntries, kDebit, kCredit}, 2, 5, 2},
    {"IndependentWithQueries",
     {"WITH debit AS (UPDATE accounts SET balance = balance - 5 WHERE id = $1 RETURNING id), "
      "credit AS (UPDATE accounts SET balance = balance + 5 WHERE id = $2 RETURNING id) "
      "INSERT INTO entries SELECT id, $3, -5 FROM debit UNION ALL SELECT id, $3, 5 FROM credit"},
     4,
     5,
     4},
    {"DependentWithQueries",
     {"WITH payment AS (INSERT INTO payments VALUES ($3, 'key' || $3) "
      "ON CONFLICT (idempotency_key) DO NOTHING RETURNING id), "
      "debit AS (UPDATE accounts SET balance = balance - 5 FROM payment WHERE accounts.id = $1 "
      "RETURNING accounts.id), "
      "credit AS (UPDATE accounts SET balance = balance + 5 FROM payment WHERE accounts.id = $2 "
      "RETURNING accounts.id) "
      "INSERT INTO entries SELECT id, $3, -5 FROM debit UNION ALL SELECT id, $3, 5 FROM credit"},
     5,
     6,
     5},
    {"GlobalUniqueKey",
     {"INSERT INTO payments VALUES ($3, 'key' || $3)", kDebit, kCredit, kEntries},
     2,
     6,
     2},
    {"IdempotencyKey",
     {"INSERT INTO payments VALUES ($3, 'key' || $3) ON CONFLICT (idempotency_key) DO NOTHING",
      kDebit, kCredit, kEntries},
     3,
     7,
     3},
    {"ForeignKeys", {kTransfer, kDebit, kCredit, kEntries}, 2, 6, 2},
    {"SequencesFirst",
     {"INSERT INTO orders (amount) VALUES (5)",
      "INSERT INTO postings (account_id, order_id) VALUES ($1, currval('orders_id_seq')), "
      "($2, currval('orders_id_seq'))",
      kDebit, kCredit},
     7,
     9,
     7},
    {"SequencesLast",
     {kDebit, kCredit, "INSERT INTO postings (account_id) VALUES ($1)",
      "INSERT INTO postings (account_id) VALUES ($2)"},
     6,
     7,
     6},
    {"FeeSubquery",
     {"UPDATE accounts SET balance = balance - 5 - (SELECT fee FROM currencies WHERE code = 'EUR') "
      "WHERE id = $1",
      kCredit, kEntries, kTransfer},
     4,
     7,
     7},
    {"FeeInInsert",
     {kDebit, kCredit,
      "INSERT INTO entries VALUES ($1, $3, (SELECT fee FROM currencies WHERE code = 'EUR'))"},
     5,
     5,
     5},
    {"FeeJoin",
     {"UPDATE accounts SET balance = balance - 5 - fee FROM currencies "
      "WHERE id = $1 AND code = 'EUR'",
      kCredit, kEntries, kTransfer},
     3,
     6,
     6},
    {"UpdatesByGlobalKey",
     {"UPDATE accounts SET balance = balance - 5 WHERE handle = 'handle' || $1",
      "UPDATE accounts SET balance = balance + 5 WHERE handle = 'handle' || $2", kEntries},
     6,
     7,
     8},
    {"ReadByGlobalKey", {"SELECT balance FROM accounts WHERE handle = 'handle' || $1"}, 2, 3, 2},
    {"Reads",
     {"SELECT balance FROM accounts WHERE id = $1", "SELECT balance FROM accounts WHERE id = $2"},
     3,
     3,
     3},
};

enum class Mode : uint8_t { kPipeline, kQueryString, kUnprepared, kInteractive, kReadCommitted };

struct Cost {
  int round_trip_count = 0;  // The lowest of the samples: the pacing of batches can add to it.
  double message_count = 0;
  double packet_count = 0;  // Messages that leave together for one node are one packet.
};

ClusterOptions MakeOptions() {
  return {.simulation = {.group_count = 16,
                         .packet_delay = {},
                         .flush_delay = {.typical = 10us},
                         .worker_delay = {}},
          .coordinator_count = 1};
}

bool IsCounted(const ObservedMessage& message) {
  namespace protocol = data_protocol;
  if (message.service != Service::kData) return false;
  if (message.sender.role == NodeRole::kData)
    return std::holds_alternative<protocol::Response>(*Decode<protocol::Reply>(message.bytes));
  const auto request = *Decode<protocol::Request>(message.bytes);
  return std::holds_alternative<protocol::Execute>(request) ||
         std::holds_alternative<protocol::Prepare>(request) ||
         std::holds_alternative<protocol::Decide>(request);
}

class RoundTripTest : public testing::TestWithParam<Shape> {
 protected:
  RoundTripTest() {
    RunSuccessfully(*client_, kSchema);
    simulation_.RunFor(1s);
    cluster_.GetNode(SqlCluster::kCoordinatorId).GetHost().extra_delay = kRoundTrip;
    simulation_.GetNetwork().SetObserver([this](const ObservedMessage& message) {
      if (!IsCounted(message)) return;
      ++message_count_;
      packets_.emplace(message.sender, message.receiver, simulation_.GetTime());
    });
    while (background_clients_.size() < 32) background_clients_.push_back(cluster_.LogIn());
  }

  Cost Measure(Mode mode) {
    // The first runs prepare the statements, and train the prediction of last requests.
    for (int count = 0; count < 8; ++count) RunTransaction(mode);
    message_count_ = 0;
    packets_.clear();
    Duration latency = Duration::max();
    for (int count = 0; count < kSampleCount; ++count)
      latency = std::min(latency, RunTransaction(mode));
    return {static_cast<int>(latency / kRoundTrip), 1.0 * message_count_ / kSampleCount,
            1.0 * static_cast<double>(packets_.size()) / kSampleCount};
  }

 private:
  Duration RunTransaction(Mode mode) {
    // Only a busy coordinator keeps IDs ahead of use.
    for (const auto& client : background_clients_) client->SendQuery("SELECT 1");
    simulation_.RunFor(4 * kRoundTrip);
    ++payment_id_;
    std::vector<std::string_view> statements = GetParam().statements;
    statements.insert(statements.begin(), mode == Mode::kReadCommitted
                                              ? "BEGIN ISOLATION LEVEL READ COMMITTED"
                                              : "BEGIN");
    statements.emplace_back("COMMIT");
    const Duration start_time = simulation_.GetTime();
    if (mode == Mode::kQueryString) {
      RunSuccessfully(*client_,
                      absl::StrReplaceAll(fmt::to_string(fmt::join(statements, ";")),
                                          {{"$1", "1"}, {"$2", "2"}, {"$3", GetPaymentId()}}));
    } else {
      std::string bytes;
      for (const std::string_view statement : statements) {
        AppendExecution(statement, mode != Mode::kUnprepared, bytes);
        if (mode != Mode::kInteractive && statement != "COMMIT") continue;
        std::ignore = MessageWriter(bytes, frontend::kSync);
        client_->Send(std::exchange(bytes, {}));
        const std::string replies = client_->AwaitReplies();
        EXPECT_EQ(replies.find("error"), std::string::npos) << replies;
      }
    }
    return simulation_.GetTime() - start_time;
  }

  void AppendExecution(std::string_view text, bool is_named, std::string& bytes) {
    constexpr uint32_t kBigintOid = 20;
    const std::string name = is_named ? fmt::to_string(std::hash<std::string_view>()(text)) : "";
    if (!is_named || prepared_names_.insert(name).second) {
      MessageWriter parse(bytes, frontend::kParse);
      parse.WriteString(name).WriteString(text).WriteInteger<uint16_t>(3);
      for (int count = 0; count < 3; ++count) parse.WriteInteger<uint32_t>(kBigintOid);
    }
    MessageWriter(bytes, frontend::kBind)
        .WriteString("")
        .WriteString(name)
        .WriteInteger<uint16_t>(0)
        .WriteInteger<uint16_t>(3)
        .WriteValue("1")
        .WriteValue("2")
        .WriteValue(GetPaymentId())
        .WriteInteger<uint16_t>(0);
    MessageWriter(bytes, frontend::kExecute).WriteString("").WriteInteger<int32_t>(0);
  }

  std::string GetPaymentId() const { return fmt::to_string(payment_id_); }

  int message_count_ = 0;
  std::set<std::tuple<NodeId, NodeId, Duration>> packets_;
  SqlCluster cluster_{MakeOptions()};
  Simulation& simulation_ = cluster_.simulation;
  std::unique_ptr<SqlClient> client_ = cluster_.LogIn();
  std::vector<std::unique_ptr<SqlClient>> background_clients_;
  std::set<std::string> prepared_names_;
  int payment_id_ = 100;
};

TEST_P(RoundTripTest, TakesTheExpectedRoundTripCount) {
  const Shape& shape = GetParam();
  std::string summary = fmt::format("| {} |", shape.name);
  for (const Mode mode : {Mode::kPipeline, Mode::kQueryString, Mode::kUnprepared,
                          Mode::kInteractive, Mode::kReadCommitted}) {
    SCOPED_TRACE(fmt::format("mode {}", fmt::underlying(mode)));
    const Cost cost = Measure(mode);
    summary += fmt::format(" {} / {:.1f} / {:.1f} |", cost.round_trip_count, cost.message_count,
                           cost.packet_count);
    EXPECT_EQ(cost.round_trip_count, mode == Mode::kInteractive ? shape.interactive_round_trip_count
                                     : mode == Mode::kReadCommitted
                                         ? shape.read_committed_round_trip_count
                                         : shape.whole_round_trip_count);
  }
  fmt::print("{}\n", summary);
}

INSTANTIATE_TEST_SUITE_P(AllShapes, RoundTripTest, testing::ValuesIn(kShapes),
                         [](const auto& entry) { return std::string(entry.param.name); });

}  // namespace
}  // namespace snapshard::simulation
