#pragma once

#include <string>
#include <vector>

#include "backup/archive.h"
#include "backup/client.h"

namespace snapshard::backup {

// The definitions of a backup that this release evaluates differently from the one that accepted
// them. None of them may keep a restore from loading the rows.
class RejectedDefinitions {
 public:
  // Returns whether the restore continues without `statement`, which has failed with `error`: it
  // creates a view, or refers to an omitted object.
  bool OmitStatement(const std::string& statement, const Error& error);
  // Drops the check, or the unique index with an expression, that a row of `chunk` has violated.
  // Returns `error` if it names neither.
  Status DropViolatedDefinition(Client& client, const Chunk& chunk, const Error& error);
  // These add the dropped checks as NOT VALID.
  const std::vector<std::string>& GetCheckStatements() const { return check_statements_; }
  // Fails if a statement was omitted.
  Status GetStatus() const;

 private:
  void RecordOmission(const std::string& statement, const Error& error);

  std::vector<std::string> check_statements_;
  size_t omitted_count_ = 0;
};

}  // namespace snapshard::backup
