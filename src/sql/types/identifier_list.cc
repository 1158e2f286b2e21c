#include "sql/types/identifier_list.h"

#include <absl/strings/ascii.h>

#include "sql/types/text.h"
#include "sql/types/type.h"

namespace snapshard::sql {

std::optional<std::vector<std::string>> SplitIdentifiers(std::string_view text, char separator) {
  std::vector<std::string> names;
  std::string_view rest = TrimWhitespace(text);
  if (rest.empty()) return names;
  do {
    ConsumeWhile(rest, IsSpace);
    std::string& name = names.emplace_back();
    if (!rest.starts_with('"')) {
      name = ConsumeWhile(rest, [&](char byte) { return byte != separator && !IsSpace(byte); });
      absl::AsciiStrToLower(&name);
      if (name.empty()) return std::nullopt;
    }
    while (ConsumeByte(rest, '"')) {
      name += ConsumeWhile(rest, [](char byte) { return byte != '"'; });
      if (!ConsumeByte(rest, '"')) return std::nullopt;
      if (rest.starts_with('"')) name += '"';
    }
    name.resize(TruncateUtf8(name, kMaxNameSize).size());
    ConsumeWhile(rest, IsSpace);
  } while (ConsumeByte(rest, separator));
  if (!rest.empty()) return std::nullopt;
  return names;
}

}  // namespace snapshard::sql
