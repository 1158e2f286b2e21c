#pragma once

// The virtual tables whose rows a session supplies.

#include <string_view>
#include <vector>

#include "coordinator/session/state/session_state.h"

namespace snapshard {

struct SystemView {
  ObjectId id = 0;
  std::string name;
  std::vector<sql::NamedColumn> columns;
  Task<Result<std::vector<sql::Row>>> (*read_rows)(SessionState& session) = nullptr;
};

// Returns NULL for an empty `text`.
inline sql::Value MakeNullableText(std::string_view text) {
  return text.empty() ? sql::Value() : sql::Value::FromString(text);
}

// Idempotent and thread-safe.
void RegisterSystemViews();

Task<Result<std::vector<sql::Row>>> ReadSystemView(SessionState& session,
                                                   std::shared_ptr<const sql::Catalog> catalog,
                                                   std::string_view name);

}  // namespace snapshard
