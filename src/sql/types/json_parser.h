#pragma once

// The JSON text format. The json type keeps its input unchanged, and jsonb keeps numbers exactly,
// so the parser exposes source ranges and never converts to double. Malformed text gives 22P02.

#include <string>
#include <string_view>
#include <vector>

#include "sql/types/jsonb.h"

namespace snapshard::sql {

Status ValidateJson(std::string_view text);
Result<Jsonb> ParseJsonb(std::string_view text);

// The top level of a JSON text.
struct JsonOutline {
  struct Child {
    std::string key;  // Empty in an array.
    std::string_view text;
  };

  JsonKind kind = JsonKind::kNull;
  std::string string_value;  // For JsonKind::kString.
  std::vector<Child> children;
};

Result<JsonOutline> ParseJsonOutline(std::string_view text);

// 54001, for a value past kMaxJsonDepth.
Error MakeJsonDepthError();

}  // namespace snapshard::sql
