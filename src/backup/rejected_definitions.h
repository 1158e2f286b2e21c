#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "backup/archive.h"
#include "backup/client.h"

namespace snapshard::backup {

// Whether the server has refused the statement for its own contents, so that it has had no effect.
// False for success, and for a failure of the connection or the cluster.
bool IsRejection(const Status& status);
// Returns `statement` for a message: shortened, and without a password verifier.
std::string DescribeStatement(std::string_view statement);

// The definitions of a backup that this release refuses, or that its rows no longer satisfy. None
// of them may keep a restore from loading the rows.
class RejectedDefinitions {
 public:
  explicit RejectedDefinitions(Client& client) : client_(client) {}

  // Omits the statements that are rejected, except for a constraint that can be NOT VALID.
  Status RunStatements(const std::vector<std::string>& statements);
  // Drops the definition because of which `copy_row`, which loads a row of `chunk` on the client,
  // has failed with `error`. Returns false if there is none.
  Result<bool> DropViolatedDefinition(const Chunk& chunk, const Error& error,
                                      const std::function<Status()>& copy_row);
  // These recreate the dropped definitions.
  const std::vector<std::string>& GetDroppedStatements() const { return dropped_statements_; }
  size_t GetOmittedStatementCount() const { return omitted_statement_count_; }
  void RecordOmittedRows(const Chunk& chunk, size_t first_line, size_t row_count,
                         const Error& error);
  // Fails if anything was omitted.
  Status GetStatus() const;

 private:
  // `statement` creates a check or an index as the server prints it, without saved bodies.
  std::string FindOriginalStatement(const std::string& statement) const;
  void RecordOmission(std::string_view statement, const Error& error);

  Client& client_;
  std::vector<std::string> dropped_statements_;
  std::vector<std::string> saved_call_statements_;
  size_t omitted_statement_count_ = 0;
  size_t omitted_row_count_ = 0;
};

}  // namespace snapshard::backup
