#pragma once

#include <set>
#include <string>
#include <string_view>
#include <vector>

namespace snapshard::backup {

// Matches a name in a dumped statement.
inline constexpr std::string_view kDumpedNamePattern = R"((?:"[^"]*"|[^" ])+)";

// Whether a dumped statement defines a role or a setting that all databases share.
bool IsClusterWideStatement(const std::string& statement);

// The roles and cluster-wide settings that the target has before a restore. Other databases may use
// them, so the restore does not change them.
class ExistingRoles {
 public:
  // `has_other_data`: another database of the target has a relation or a routine.
  ExistingRoles(const std::vector<std::string>& target_statements, bool has_other_data);

  // Returns `statements` without those that define one of them, and prints each removed statement
  // that differs from the target's definition. With `has_other_data`, it also removes and prints
  // whatever would affect that data: a new role's attributes and its memberships in existing roles,
  // and new settings for all roles or for the administrator.
  std::vector<std::string> FilterStatements(std::vector<std::string> statements) const;

 private:
  bool AffectsOtherDatabases(const std::string& statement) const;

  std::set<std::string> target_statements_;
  std::set<std::string> subjects_;
  bool has_other_data_;
};

}  // namespace snapshard::backup
