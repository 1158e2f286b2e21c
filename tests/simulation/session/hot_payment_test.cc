// Ordinary payments into one account join its chain, and none runs twice.

#include "common/metrics.h"
#include "simulation/session/contention_fixture.h"

namespace snapshard::simulation {
namespace {

using namespace std::chrono_literals;

int64_t GetRetryCount() {
  constexpr std::string_view kPrefix = "\nsnapshard_coordinator_retries_total ";
  const std::string text = FormatMetrics(std::vector<std::string_view>{"coordinator"});
  return std::stoll(text.substr(text.find(kPrefix) + kPrefix.size()));
}

struct Payment {
  std::string_view name;
  std::string_view query;  // {0} is the payer. It adds 1 to account 1.
};

constexpr Payment kPayments[] = {
    {"ForeignKeys",
     "INSERT INTO payments VALUES (gen_random_uuid(), NULL, {0}, 1, 'EUR');"
     "UPDATE accounts SET balance = balance - 1 WHERE id = {0};"
     "UPDATE accounts SET balance = balance + 1 WHERE id = 1;"
     "INSERT INTO payments VALUES (gen_random_uuid(), NULL, 1, {0}, 'EUR')"},
    {"NewIdempotencyKey",
     "INSERT INTO payments VALUES (gen_random_uuid(), gen_random_uuid()::text, {0}, 1, 'EUR') "
     "ON CONFLICT (key) DO NOTHING;"
     "UPDATE accounts SET balance = balance + 1 WHERE id = 1"},
    {"UsedIdempotencyKey",
     "INSERT INTO payments VALUES (gen_random_uuid(), 'used') ON CONFLICT (key) DO NOTHING;"
     "UPDATE accounts SET balance = balance + 1 WHERE id = 1"},
    {"FeeSubquery",
     "UPDATE accounts SET balance = balance + 1 WHERE id = 1;"
     "INSERT INTO payments VALUES (gen_random_uuid(), NULL, {0}, 1, 'EUR');"
     "UPDATE accounts SET balance = balance - (SELECT max(fee) FROM currencies) WHERE id = {0}"},
    {"FeeInInsert",
     "UPDATE accounts SET balance = balance + 1 WHERE id = 1;"
     "INSERT INTO payments VALUES (gen_random_uuid(), NULL, {0}, 1, (SELECT code FROM "
     "currencies))"},
    {"FeeJoin", "UPDATE accounts SET balance = balance + fee FROM currencies WHERE id = 1"},
    {"GlobalKeys",
     "UPDATE accounts SET balance = balance + 1 WHERE handle = 'handle1';"
     "UPDATE accounts SET balance = balance - 1 WHERE handle = 'handle{0}'"},
    {"IndependentWithQueries",
     "WITH credit AS (UPDATE accounts SET balance = balance + 1 WHERE id = 1 RETURNING balance), "
     "debit AS (UPDATE accounts SET balance = balance - 1 WHERE id = {0} RETURNING balance) "
     "SELECT * FROM credit, debit"},
    {"SequenceFirst",
     "INSERT INTO entries DEFAULT VALUES; UPDATE accounts SET balance = balance + 1 WHERE id = 1"},
    {"CachedSequenceLast",
     "UPDATE accounts SET balance = balance + 1 WHERE id = 1;"
     "INSERT INTO entries VALUES (-nextval('cached'))"},
};

class HotPaymentTest : public ContentionFixture, public testing::WithParamInterface<Payment> {};

TEST_P(HotPaymentTest, JoinsTheChainWithoutRetries) {
  RunSuccessfully(*client_, R"(
    ALTER TABLE accounts ADD handle text UNIQUE;
    CREATE TABLE currencies (code text PRIMARY KEY, fee int) DISTRIBUTE BY REPLICATION;
    CREATE TABLE payments (id uuid PRIMARY KEY, key text UNIQUE, payer_id bigint REFERENCES accounts,
                           payee_id bigint REFERENCES accounts, currency text REFERENCES currencies);
    CREATE TABLE entries (id bigserial PRIMARY KEY);
    CREATE SEQUENCE cached CACHE 1000)");
  RunSuccessfully(*client_, R"(
    INSERT INTO currencies VALUES ('EUR', 1);
    INSERT INTO payments VALUES (gen_random_uuid(), 'used');
    INSERT INTO accounts SELECT generate_series(3, 40), 10000;
    UPDATE accounts SET handle = 'handle' || id)");
  simulation_.RunFor(1s);
  std::vector<std::string> queries;
  for (int payer_id = 3; payer_id < 19; ++payer_id)
    queries.push_back(fmt::format(fmt::runtime(GetParam().query), payer_id));
  const int64_t initial_retry_count = GetRetryCount();
  const Duration end_time = simulation_.GetTime() + 200ms;
  const int payment_count = RunTraffic(queries, [&] { return simulation_.GetTime() >= end_time; });
  EXPECT_EQ(GetRetryCount(), initial_retry_count);
  EXPECT_GT(chained_response_count_, payment_count / 2);
  EXPECT_EQ(client_->RunQuery("SELECT balance FROM accounts WHERE id = 1"),
            fmt::format("{};SELECT 1;Z;", 100 + payment_count));
}

INSTANTIATE_TEST_SUITE_P(AllShapes, HotPaymentTest, testing::ValuesIn(kPayments),
                         [](const auto& entry) { return std::string(entry.param.name); });

}  // namespace
}  // namespace snapshard::simulation
