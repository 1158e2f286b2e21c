#pragma once

#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/fields.h"
#include "common/status.h"
#include "txn/identifiers.h"

namespace snapshard::sql {

class Catalog;

inline constexpr ObjectId kDatabaseId = 5;
inline constexpr ObjectId kAdministratorId = 10;
// The only parameter that can be stored, and that only a superuser may change.
inline constexpr std::string_view kSuperuserSettingName = "log_min_duration_statement";

// The value that a run-time parameter has at the start of a session.
struct StoredSetting {
  std::string name;  // In lower case.
  std::string text;
  std::vector<std::string> items;  // The comma-separated values of SET, from which `text` follows.

  SNAPSHARD_FIELDS(name, text, items)
};

// The catalog object kDatabaseId. The settings are not part of a RoleDefinition, because the
// administrator has none, and because a change of a role aborts its writers.
struct DatabaseDefinition {
  static constexpr ObjectId kAllRoles = 0;

  std::map<ObjectId, std::vector<StoredSetting>> settings;  // By role ID. None is empty.

  SNAPSHARD_FIELDS(settings)
};

const DatabaseDefinition& GetDatabase(const Catalog& catalog);
// Converts the comma-separated items of a SET statement into the variable's text.
Result<std::string> JoinVariableItems(std::string_view name, std::span<const std::string> items);
// Returns the statements that store the settings again.
std::vector<std::string> DumpStoredSettings(const Catalog& catalog);

}  // namespace snapshard::sql
