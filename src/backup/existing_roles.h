#pragma once

#include <set>
#include <string>
#include <vector>

namespace snapshard::backup {

// Whether a dumped statement defines a role or a setting that all databases share.
bool IsClusterWideStatement(const std::string& statement);

// The roles and cluster-wide settings that the target has before a restore. Other databases may use
// them, so the restore does not change them.
class ExistingRoles {
 public:
  explicit ExistingRoles(const std::vector<std::string>& target_statements);

  // Returns `statements` without those that define one of them, and prints each removed statement
  // that differs from the target's definition.
  std::vector<std::string> FilterStatements(std::vector<std::string> statements) const;

 private:
  std::set<std::string> target_statements_;
  std::set<std::string> subjects_;
};

}  // namespace snapshard::backup
