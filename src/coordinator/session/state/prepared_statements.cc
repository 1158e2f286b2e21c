#include "coordinator/session/state/prepared_statements.h"

#include "coordinator/session/state/undo_log.h"

namespace snapshard {

const std::shared_ptr<PreparedStatement>* PreparedStatements::Find(std::string_view name) const {
  const auto entry = statements_.find(name);
  return entry == statements_.end() ? nullptr : &entry->second;
}

Result<std::shared_ptr<PreparedStatement>> PreparedStatements::Get(std::string_view name) const {
  if (const auto* statement = Find(name)) [[likely]]
    return *statement;
  if (name.empty()) {
    return MakeError(sql_state::kInvalidSqlStatementName,
                     "unnamed prepared statement does not exist");
  }
  return MakeError(sql_state::kInvalidSqlStatementName, R"(prepared statement "{}" does not exist)",
                   name);
}

Status PreparedStatements::Add(std::string_view name,
                               std::shared_ptr<PreparedStatement> statement) {
  if (!name.empty() && Find(name) != nullptr) {
    return MakeError(sql_state::kDuplicatePreparedStatement,
                     R"(prepared statement "{}" already exists)", name);
  }
  if (!name.empty()) {
    ParsedStatement* parsed = statement->statement.get();
    const size_t size = name.size() + statement->parameter_types.size() * sizeof(sql::Type);
    ASSIGN_OR_RETURN(statement->charge, quota_.Acquire(size, parsed ? parsed->GetText() : nullptr));
    if (parsed != nullptr) {
      statement->memory_charge = parsed->AcquireMemoryCharge();
      ASSIGN_OR_RETURN(statement->memory_share, memory_quota_.Acquire(parsed->GetMemorySize()));
      if (ExceedsQueryMemoryShare(static_cast<int64_t>(memory_quota_.GetTotalSize())))
        return MakeQueryMemoryError();
    }
    statement->inference.reset();
  }
  Replace(name, std::move(statement));
  return {};
}

void PreparedStatements::Remove(std::string_view name) { Replace(name, nullptr); }

void PreparedStatements::RemoveNamedStatements() {
  std::vector<std::string> names;
  for (const auto& [name, statement] : statements_) {
    if (!name.empty()) names.push_back(name);
  }
  for (const std::string& name : names) Remove(name);
}

std::shared_ptr<PreparedStatement> PreparedStatements::Exchange(
    std::string_view name, std::shared_ptr<PreparedStatement> statement) {
  const auto entry = statements_.find(name);
  if (entry == statements_.end()) {
    if (statement != nullptr) statements_.emplace(name, std::move(statement));
    return nullptr;
  }
  statement.swap(entry->second);
  if (entry->second == nullptr) statements_.erase(entry);
  return statement;
}

void PreparedStatements::Replace(std::string_view name,
                                 std::shared_ptr<PreparedStatement> statement) {
  std::shared_ptr<PreparedStatement> previous = Exchange(name, std::move(statement));
  undo_log_->RecordChange(
      [this, key = std::string(name), previous = std::move(previous)] { Exchange(key, previous); });
}

}  // namespace snapshard
