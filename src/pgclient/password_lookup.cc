#include "pgclient/password_lookup.h"

#include <filesystem>
#include <fstream>

namespace snapshard::pgclient {
namespace {

// Removes the first field and its separator from `line`, and returns the field without escapes.
std::string ConsumeField(std::string_view& line) {
  std::string field;
  for (; !line.empty() && line.front() != ':'; line.remove_prefix(1)) {
    if (line.front() == '\\' && line.size() > 1) line.remove_prefix(1);
    field.push_back(line.front());
  }
  if (!line.empty()) line.remove_prefix(1);
  return field;
}

bool ConsumeMatchingField(std::string_view& line, std::string_view expected) {
  const bool is_wildcard = line.starts_with("*:");
  return ConsumeField(line) == expected || is_wildcard;
}

}  // namespace

std::string FindPasswordInFile(std::istream& file, const ConnectionUrl& url) {
  for (std::string text; std::getline(file, text);) {
    std::string_view line = text;
    if (line.ends_with('\r')) line.remove_suffix(1);
    if (ConsumeMatchingField(line, url.address.host) &&
        ConsumeMatchingField(line, fmt::to_string(url.address.port)) &&
        ConsumeMatchingField(line, url.database) && ConsumeMatchingField(line, url.user)) {
      return ConsumeField(line);
    }
  }
  return "";
}

Result<std::string> LookUpPassword(const ConnectionUrl& url) {
  if (!url.password.empty()) return url.password;
  const std::string& path = url.password_file;
  std::error_code error;
  if (const auto status = std::filesystem::status(path, error); is_regular_file(status)) {
    using std::filesystem::perms;
    if ((status.permissions() & (perms::group_all | perms::others_all)) != perms::none) {
      return MakeError(sql_state::kConfigFileError,
                       R"(other users have access to the password file "{}": run chmod 600 on it)",
                       path);
    }
    std::ifstream file(path);
    if (std::string password = FindPasswordInFile(file, url); !password.empty()) return password;
  }
  return MakeError(sql_state::kInvalidPassword,
                   R"(no password for user "{}" in the URL, in PGPASSWORD or in the file "{}")",
                   url.user, path);
}

}  // namespace snapshard::pgclient
