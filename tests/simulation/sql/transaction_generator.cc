#include "simulation/sql/transaction_generator.h"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>

#include "sql/types/comparison.h"

namespace snapshard::simulation {
namespace {

using enum StatementType;
using enum Table;

// Batch n has the reference n, and IDs from this multiple of n.
constexpr int64_t kBatchStride = 100;
constexpr int64_t kMaxAliasCount = 8;
constexpr size_t kActiveParentCount = 3;
constexpr std::array<uint64_t, 4> kSchemaChangePeriods = {0, 4, 12, 60};

void Append(Statements& statements, Statements more) {
  std::ranges::move(more, std::back_inserter(statements));
}

void EncloseInSavepoint(Statements& statements, bool rolls_back) {
  statements.insert(statements.begin(), {.text = "SAVEPOINT s", .type = kSavepoint});
  if (rolls_back) statements.push_back({.text = "ROLLBACK TO s", .type = kRollBackToSavepoint});
  statements.push_back({.text = "RELEASE s", .type = kReleaseSavepoint});
}

}  // namespace

TransactionGenerator::TransactionGenerator(Random& random)
    : random_(random),
      active_account_count_(GenerateInteger(2, kAccountCount)),
      max_amount_(random.IsOneIn(2) ? 5 : kInitialBalance),
      alias_count_(GenerateInteger(2, kMaxAliasCount)),
      batch_count_(2 << random.GenerateBelow(5)),
      max_batch_row_count_(GenerateInteger(4, 30)),
      schema_change_period_(random.Choose(kSchemaChangePeriods)) {
  constexpr auto kGenerators = std::to_array<std::pair<Generator, Table>>({
      {&TransactionGenerator::GenerateTransfer, kAccounts},
      {&TransactionGenerator::GenerateTransfer, kEntries},
      {&TransactionGenerator::GenerateAccountUpdate, kAccounts},
      {&TransactionGenerator::GenerateLockCheckWrite, kAccounts},
      {&TransactionGenerator::GenerateHoldChange, kHolds},
      {&TransactionGenerator::GenerateForeignKeyChange, kChildren},
      {&TransactionGenerator::GenerateAliasChange, kAliases},
      {&TransactionGenerator::GenerateBatchChange, kBatches},
      {&TransactionGenerator::GenerateSequenceUse, kSequence},
  });
  generators_.push_back(random.Choose(kGenerators));
  const uint64_t period = uint64_t{1} << random.GenerateBelow(5);
  for (const auto& generator : kGenerators) {
    if (random.IsOneIn(period))
      generators_.insert(generators_.end(), random.GenerateBetween(1, 3), generator);
  }
}

Statements TransactionGenerator::GenerateTransaction() {
  if (!next_transaction_.empty()) return std::exchange(next_transaction_, {});
  Statements statements;
  if (schema_change_period_ > 0 && random_.IsOneIn(schema_change_period_)) {
    if (has_counters_ && random_.IsOneIn(4)) {
      const Statements changes =
          random_.IsOneIn(3) ? StatementCall::MakeFunctionCreation() : ListCounterSchemaChanges();
      return {random_.Choose(changes)};
    }
    statements = GenerateSchemaChange(ChooseTable());
    // A retry would repeat the values that its transaction draws after the restart.
    if (statements.front().type == kRestartSequence) return statements;
    if (random_.IsOneIn(3)) Append(statements, GenerateChange());
  } else if (random_.IsOneIn(6)) {
    return random_.IsOneIn(4) ? GenerateReport() : GenerateRead();
  } else {
    statements = GenerateChange();
  }
  const bool must_run_first =
      has_published_tables_ && statements.front().text.find(" TYPE ") != std::string::npos;
  if (random_.IsOneIn(10)) AddSavepoint(statements);
  while (random_.IsOneIn(4) && statements.size() < 10) {
    Statements more = random_.IsOneIn(2) ? GenerateRead() : GenerateChange();
    if (random_.IsOneIn(4)) AddSavepoint(more);
    if (random_.IsOneIn(2) && !must_run_first) std::swap(statements, more);
    Append(statements, std::move(more));
  }
  if (random_.IsOneIn(30)) statements.insert(statements.begin(), GenerateSleep());
  // An entry is never deleted, so it reveals an unknown outcome.
  if (statements.size() > 1 && random_.IsOneIn(4))
    statements.push_back(MakeInsert(kEntries, GenerateNewRow(0)));
  if (random_.IsOneIn(30)) statements.push_back({"SELECT pg_current_xact_id()"});
  return statements;
}

Statements TransactionGenerator::GenerateReport() {
  Statements statements = {MakeAccountRead({})};
  for (int64_t count = GenerateInteger(1, 4); count > 0; --count) {
    Statements read = GenerateRead();
    if (random_.IsOneIn(3))
      read = MakeCursorRead(read.front(), count, random_.GenerateBetween(1, 4));
    if (random_.IsOneIn(2)) std::swap(statements, read);
    Append(statements, std::move(read));
  }
  const Statements violation_queries = MakeViolationQueries();
  statements.push_back(random_.Choose(violation_queries));
  if (has_counters_) statements.push_back(MakeCounterAudit());
  return statements;
}

Statements TransactionGenerator::GenerateFullRead() {
  Statements statements = {MakeAccountRead({}), MakeRead(kSchemaObjects)};
  for (const Table table : kRowTables) {
    Append(statements, {MakeRead(table), MakeRead(table, {&Row::reference, 0, INT32_MAX})});
  }
  for (int64_t key = 1; key <= alias_count_; ++key)
    statements.push_back(MakeRead(kAliases, {&Row::reference, key}));
  Append(statements, MakeViolationQueries());
  if (has_counters_) statements.push_back(MakeCounterAudit());
  return statements;
}

Statements TransactionGenerator::GenerateInsertsOnAllGroups() {
  constexpr int64_t kRowCount = 40;
  const Token token = AllocateTokens(kRowCount);
  return {MakeBatchInsert(kEntries, {token, 0, token}, kRowCount, /*uses_copy=*/false)};
}

Statements TransactionGenerator::GenerateLocksOnAllRows() {
  Statements statements = {{"SELECT FROM accounts FOR UPDATE"}};
  for (const Table table : kRowTables)
    statements.push_back({fmt::format("SELECT FROM {} FOR UPDATE", GetTableName(table))});
  return statements;
}

void TransactionGenerator::RecordCommit(const Statements& statements) {
  for (const Statement& statement : statements) {
    if (statement.type == kInsert && statement.table == kSchemaObjects) {
      created_objects_.push_back(*std::ranges::find(
          requested_objects_, statement.written_rows.front().token, &SchemaObject::token));
    } else if (statement.type == kDrop) {
      std::erase_if(created_objects_, [&](const SchemaObject& object) {
        return object.token == statement.filter.low;
      });
    }
  }
}

Statements TransactionGenerator::GenerateChange() {
  if (has_counters_ && random_.IsOneIn(4)) return GenerateIncrement();
  return (this->*random_.Choose(generators_).first)();
}

Statements TransactionGenerator::GenerateTransfer() {
  const int64_t amount = GenerateInteger(1, max_amount_);
  Row first = GenerateUpdate(ChooseAccount(), -amount);
  Row second = GenerateUpdate(ChooseAccount(), amount);
  if (first.id != second.id && random_.IsOneIn(5)) return {MakeTransfer(first, second)};
  if (random_.IsOneIn(2)) std::swap(first, second);
  const bool returns_rows = random_.IsOneIn(2);
  Statements statements = {MakeAccountUpdate(first, returns_rows),
                           MakeAccountUpdate(second, returns_rows)};
  if (random_.IsOneIn(2)) statements.push_back(MakeInsert(kEntries, GenerateNewRow(0)));
  return statements;
}

Statements TransactionGenerator::GenerateOrderedPayment() {
  Statements statements = {{"SELECT pg_current_xact_id()"}};
  if (has_counters_ && random_.IsOneIn(2)) Append(statements, GenerateIncrement());
  for (const int64_t account_id : {1, 2}) {
    if (random_.IsOneIn(3)) continue;
    const Row update = GenerateUpdate(account_id, GenerateInteger(-max_amount_, max_amount_));
    Statements step = {random_.IsOneIn(4)
                           ? MakeAccountRead({&Row::id, account_id}, kLockAccountExclusive)
                           : MakeAccountUpdate(update, /*returns_row=*/random_.IsOneIn(8))};
    if (random_.IsOneIn(10)) AddSavepoint(step);
    Append(statements, std::move(step));
  }
  if (random_.IsOneIn(6))
    Append(statements, random_.IsOneIn(2) ? GenerateRead() : GenerateChange());
  statements.push_back(MakeInsert(kEntries, GenerateNewRow(0)));
  if (random_.IsOneIn(3))
    statements.push_back(
        {fmt::format("SET LOCAL {}_timeout = {}", random_.IsOneIn(2) ? "lock" : "statement",
                     GenerateInteger(1, 30))});
  return statements;
}

StatementCall TransactionGenerator::GenerateCall(const BucketMap& map) {
  StatementCall call{.routing_key = ChooseAccount()};
  const auto get_group = [&](int64_t key) {
    return map.GetGroup(sql::GetBucket(sql::Value::FromInteger(key)));
  };
  const bool uses_any_group = random_.IsOneIn(8);
  const auto is_local = [&](int64_t key) {
    return uses_any_group || get_group(key) == get_group(call.routing_key);
  };
  if (random_.IsOneIn(2)) call.statements.push_back(GenerateLocalRead(is_local));
  call.statements.push_back(
      random_.IsOneIn(4)
          ? MakeAccountRead({&Row::id, call.routing_key}, kLockAccountExclusive)
          : MakeAccountUpdate(GenerateUpdate(call.routing_key, GenerateInteger(-1, 2)), true));
  for (int64_t count = GenerateInteger(1, 3); count > 0; --count) {
    if (random_.IsOneIn(2)) {
      Append(call.statements, GenerateLocalChange(is_local));
    } else if (random_.IsOneIn(map.group_count == 1 ? 2 : 30)) {
      const Statements more = random_.IsOneIn(2) ? GenerateRead() : GenerateChange();
      if (std::ranges::all_of(more, StatementCall::SupportsStatement))
        Append(call.statements, more);
    } else {
      call.statements.push_back(GenerateLocalRead(is_local));
    }
  }
  return call;
}

int64_t TransactionGenerator::FindLocalKey(KeyFilter is_local, int64_t first_key, int64_t max_key) {
  while (!is_local(first_key)) first_key = first_key % max_key + 1;
  return first_key;
}

Statement TransactionGenerator::GenerateLocalRead(KeyFilter is_local) {
  if (random_.IsOneIn(2))
    return MakeAccountRead({&Row::id, FindLocalKey(is_local, ChooseAccount(), kAccountCount)});
  const Token recent_token = std::max<Token>(1, next_token_ - GenerateInteger(1, 20));
  return random_.IsOneIn(2) ? MakeRead(kEntries, {&Row::id, FindLocalKey(is_local, recent_token)})
                            : MakeRead(kBatches, {&Row::id, FindLocalKey(is_local, kBatchStride)});
}

Statements TransactionGenerator::GenerateLocalChange(KeyFilter is_local) {
  const int64_t account_id = FindLocalKey(is_local, ChooseAccount(), kAccountCount);
  const int64_t batch_row_id = FindLocalKey(is_local, kBatchStride);
  switch (random_.GenerateBelow(8)) {
    case 0:
      return {MakeAccountUpdate(GenerateUpdate(account_id, 1), random_.IsOneIn(2))};
    case 1:
      return {MakeDelete(kBatches, {&Row::id, batch_row_id})};
    case 2:
      return {MakeInsertIfAbsent(kBatches, {batch_row_id, 1, AllocateTokens()})};
    default:
      next_token_ = FindLocalKey(is_local, next_token_);
      return {MakeInsert(kEntries, GenerateNewRow(account_id))};
  }
}

Statements TransactionGenerator::GenerateIncrement() {
  const Row change = GenerateUpdate(ChooseAccount(), GenerateInteger(-5, 5));
  return MakeCounterIncrement(change, random_.GenerateBelow(kIncrementFormCount));
}

Statements TransactionGenerator::GenerateAccountUpdate() {
  const int64_t amount = GenerateInteger(-max_amount_, max_amount_);
  const Row update = GenerateUpdate(ChooseAccount(), amount);
  return {MakeAccountUpdate(update, /*returns_row=*/random_.IsOneIn(2))};
}

Statements TransactionGenerator::GenerateLockCheckWrite() {
  const int64_t account_id = ChooseAccount();
  return {MakeAccountRead({&Row::id, account_id},
                          random_.IsOneIn(4) ? kLockAccountShared : kLockAccountExclusive),
          MakeRead(kEntries, {&Row::reference, account_id}),
          MakeInsert(kEntries, GenerateNewRow(account_id))};
}

Statements TransactionGenerator::GenerateHoldChange() {
  const int64_t account_id = ChooseAccount();
  const bool is_release = random_.IsOneIn(3);
  return {MakeAccountUpdate(GenerateUpdate(account_id, is_release ? 2 : -1), /*returns_row=*/false),
          is_release ? MakeDelete(kHolds, {&Row::reference, account_id})
                     : MakeInsert(kHolds, GenerateNewRow(account_id))};
}

Statements TransactionGenerator::GenerateForeignKeyChange() {
  const Table child_table = random_.IsOneIn(3) ? kDependents : kChildren;
  switch (random_.GenerateBelow(7)) {
    case 0:
    case 1: {
      const Row parent = GenerateNewRow(0);
      parent_ids_.push_back(parent.id);
      return {MakeInsert(kParents, parent)};
    }
    case 2:
      return {MakeDelete(kParents, {&Row::id, ChooseParent()})};
    case 3: {
      const int64_t parent_id = ChooseParent();
      return {MakeDelete(kChildren, {&Row::reference, parent_id}),
              MakeDelete(kParents, {&Row::id, parent_id})};
    }
    case 4: {
      const int64_t parent_id = ChooseParent();
      // By chance alone, DDL and a child of the same parent would hardly ever fall into the sleep.
      if (schema_change_period_ > 0 && random_.IsOneIn(2)) {
        next_transaction_ = GenerateSchemaChange(child_table);
        next_transaction_.push_back(MakeInsert(child_table, GenerateNewRow(parent_id)));
      }
      return {GenerateSleep(), MakeDelete(kParents, {&Row::id, parent_id})};
    }
    default:
      return {MakeInsert(child_table, GenerateNewRow(ChooseParent()))};
  }
}

Statements TransactionGenerator::GenerateAliasChange() {
  const Row row{GenerateInteger(1, alias_count_), GenerateInteger(1, alias_count_),
                AllocateTokens()};
  switch (random_.GenerateBelow(5)) {
    case 0:
      return {MakeInsert(kAliases, row)};
    case 1:
      return {MakeInsertIfAbsent(kAliases, row)};
    case 2:
      return {MakeReplace(
          kAliases, random_.IsOneIn(2) ? Filter{&Row::id, row.id} : ChooseFilter(kAliases), row)};
    default:
      return {MakeDelete(kAliases, ChooseFilter(kAliases))};
  }
}

Statements TransactionGenerator::GenerateBatchChange() {
  if (random_.IsOneIn(2)) return {MakeDelete(kBatches, ChooseFilter(kBatches))};
  const int64_t batch = GenerateInteger(1, batch_count_);
  const int64_t row_count = GenerateInteger(max_batch_row_count_ / 2, max_batch_row_count_);
  const Row first_row{batch * kBatchStride, batch, AllocateTokens(row_count)};
  Statements statements;
  if (random_.IsOneIn(4)) statements.push_back(MakeDelete(kBatches, {&Row::reference, batch}));
  statements.push_back(
      MakeBatchInsert(kBatches, first_row, row_count, /*uses_copy=*/random_.IsOneIn(3)));
  return statements;
}

Statements TransactionGenerator::GenerateSequenceUse() {
  Statements statements = {MakeSequenceDraw(random_.IsOneIn(3) ? GenerateInteger(2, 20) : 1)};
  if (random_.IsOneIn(2)) statements.push_back(MakeSequenceDraw(1));
  return statements;
}

Statements TransactionGenerator::GenerateRead() {
  if (schema_change_period_ > 0 && random_.IsOneIn(20)) return {MakeRead(kSchemaObjects)};
  const Table table = ChooseTable();
  const Filter filter = table != kEntries && random_.IsOneIn(2) ? Filter() : ChooseFilter(table);
  return {table == kAccounts || table == kSequence ? MakeAccountRead(filter)
                                                   : MakeRead(table, filter)};
}

Statements TransactionGenerator::GenerateSchemaChange(Table table) {
  if (table == kSequence) return {MakeSequenceRestart(AllocateTokens())};

  if (table != kAccounts && table != kEntries && table != kParents && random_.IsOneIn(4))
    return MakeTruncation(table);
  if (random_.IsOneIn(4)) return {MakeRewrite(table)};
  if (table == kHolds) return MakeHoldsReplacement(/*drops_original=*/random_.IsOneIn(2));
  if (random_.GenerateBelow(3) < created_objects_.size() && !random_.IsOneIn(4))
    return {random_.Choose(created_objects_).MakeDrop()};
  const auto type =
      static_cast<SchemaObject::Type>(random_.GenerateBelow(SchemaObject::kTypeCount));
  return {
      requested_objects_.emplace_back(SchemaObject{type, table, AllocateTokens()}).MakeCreate()};
}

Statement TransactionGenerator::GenerateSleep() {
  return {"SELECT pg_sleep($1::float8 / 1000)", {GenerateInteger(1, 400)}};
}

void TransactionGenerator::AddSavepoint(Statements& statements) {
  EncloseInSavepoint(statements, /*rolls_back=*/random_.IsOneIn(2));
  if (random_.IsOneIn(2)) Append(statements, GenerateRead());
}

Row TransactionGenerator::GenerateNewRow(int64_t reference) {
  const Token token = AllocateTokens();
  return {token, reference, token};
}

Row TransactionGenerator::GenerateUpdate(int64_t account_id, int64_t amount) {
  return {account_id, amount, AllocateTokens()};
}

int64_t TransactionGenerator::GenerateInteger(int64_t low, int64_t high) {
  return low + static_cast<int64_t>(random_.GenerateBelow(high - low + 1));
}

// Account 1 is hot.
int64_t TransactionGenerator::ChooseAccount() {
  return random_.IsOneIn(4) ? 1 : GenerateInteger(1, active_account_count_);
}

int64_t TransactionGenerator::ChooseParent() {
  return parent_ids_
      .rbegin()[random_.GenerateBelow(std::min(parent_ids_.size(), kActiveParentCount))];
}

Table TransactionGenerator::ChooseTable() {
  constexpr std::array kForeignKeyTables = {kParents, kChildren, kChildren, kChildren, kDependents};
  const Table table = random_.Choose(generators_).second;
  return table == kChildren ? random_.Choose(kForeignKeyTables) : table;
}

Filter TransactionGenerator::ChooseFilter(Table table) {
  constexpr int64_t kRecentTokenCount = 50;
  switch (table) {
    case kEntries:
      return {&Row::id, next_token_ - kRecentTokenCount, next_token_ + kRecentTokenCount};
    case kHolds:
      return {&Row::reference, ChooseAccount()};
    case kBatches: {
      const int64_t batch = GenerateInteger(1, batch_count_);
      if (random_.IsOneIn(2)) return {&Row::reference, batch};
      return {&Row::id, batch * kBatchStride, (batch + 1) * kBatchStride - 1};
    }
    case kAliases:
      return {random_.IsOneIn(2) ? &Row::id : &Row::reference, GenerateInteger(1, alias_count_)};
    case kParents:
      return {&Row::id, ChooseParent()};
    case kChildren:
    case kDependents:
      return {&Row::reference, ChooseParent()};
    default:
      return {&Row::id, ChooseAccount()};
  }
}

}  // namespace snapshard::simulation
