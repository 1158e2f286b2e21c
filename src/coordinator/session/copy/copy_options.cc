#include "coordinator/session/copy/copy_options.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <map>

#include "coordinator/session/variables/variables.h"

namespace snapshard {
namespace {

using pgwire::CopyFormat;
using sql::ast::Option;
using Kind = CopyFormat::Kind;

template <typename... Arguments>
Error MakeUnsupportedError(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return MakeError(sql_state::kFeatureNotSupported, format, std::forward<Arguments>(arguments)...);
}

Status ApplyFormatOption(const Option& option, CopyFormat& format) {
  const std::string name = option.value.value_or("");
  if (name == "csv") {
    format.kind = Kind::kCsv;
    format.delimiter = ',';
    format.null_text = "";
  } else if (name == "binary") {
    format.kind = Kind::kBinary;
  } else if (name != "text") {
    return MakeError(sql_state::kInvalidParameterValue, R"(COPY format "{}" not recognized)", name);
  }
  return {};
}

Status ApplyCharacterOption(const Option& option, char& character) {
  const std::string text = option.value.value_or("");
  if (text.size() != 1) {
    return MakeUnsupportedError("COPY {} must be a single one-byte character", option.name);
  }
  if (text == "\n" || text == "\r") {
    return MakeError(sql_state::kInvalidParameterValue,
                     "COPY {} cannot be newline or carriage return", option.name);
  }
  character = text.front();
  return {};
}

Status ApplyHeaderOption(const Option& option, bool is_from, CopyFormat& format) {
  const std::string text = ToLowerCase(option.value.value_or("true"));
  if (text == "match") {
    if (!is_from) return MakeUnsupportedError(R"(cannot use "match" with HEADER in COPY TO)");
    format.header = CopyFormat::Header::kMatch;
    return {};
  }
  const Result<bool> has_header = ParseBooleanOption(option.name, text);
  if (!has_header.IsOk()) {
    return MakeError(sql_state::kSyntaxError, R"(header requires a Boolean value or "match")");
  }
  if (*has_header && format.kind == Kind::kBinary) {
    return MakeUnsupportedError("cannot specify HEADER in BINARY mode");
  }
  if (*has_header) format.header = CopyFormat::Header::kPresent;
  return {};
}

Status ApplyColumnOption(const Option& option, bool is_from, CopyFormat& format) {
  const auto flag = option.name == "force_quote"  ? &CopyFormat::Column::force_quote
                    : option.name == "force_null" ? &CopyFormat::Column::force_null
                                                  : &CopyFormat::Column::force_not_null;
  if (is_from == (option.name == "force_quote")) {
    return MakeUnsupportedError("COPY {} only available using COPY {}", option.name,
                                is_from ? "TO" : "FROM");
  }
  for (CopyFormat::Column& column : format.columns) column.*flag = option.value == "*";
  for (const std::string& name : option.list) {
    const auto column = std::ranges::find(format.columns, name, &CopyFormat::Column::name);
    if (column == format.columns.end()) {
      return MakeError(sql_state::kInvalidColumnReference,
                       R"({} column "{}" not referenced by COPY)", option.name, name);
    }
    (*column).*flag = true;
  }
  return {};
}

Status ApplyOption(const Option& option, bool is_from, CopyFormat& format) {
  const std::string& name = option.name;
  // FREEZE only affects PostgreSQL's vacuum, and RunCopy() handles ENCODING, SHARD and BACKUP.
  if (name == "format" || name == "encoding" || name == "freeze" || name == "shard" ||
      name == "backup")
    return {};
  if (name == "header") return ApplyHeaderOption(option, is_from, format);
  if (name == "delimiter" || name == "null") {
    if (format.kind == Kind::kBinary) {
      return MakeError(sql_state::kSyntaxError, "cannot specify {} in BINARY mode", name);
    }
    if (name == "delimiter") return ApplyCharacterOption(option, format.delimiter);
    format.null_text = option.value.value_or("");
    return {};
  }
  const bool is_column_option =
      name == "force_quote" || name == "force_null" || name == "force_not_null";
  if (!is_column_option && name != "quote" && name != "escape") {
    return MakeError(sql_state::kSyntaxError, R"(option "{}" not recognized)", name);
  }
  if (format.kind != Kind::kCsv)
    return MakeUnsupportedError("COPY {} available only in CSV mode", name);
  if (is_column_option) return ApplyColumnOption(option, is_from, format);
  return ApplyCharacterOption(option, name == "quote" ? format.quote : format.escape);
}

// Refuses the combinations with which data could not be read back.
Status CheckUnambiguous(const CopyFormat& format) {
  constexpr std::string_view kEscapeBytes = "\\.abcdefghijklmnopqrstuvwxyz0123456789";
  const auto make_error = [](std::string_view message) {
    return MakeError(sql_state::kInvalidParameterValue, "{}", message);
  };
  if (format.null_text.find_first_of("\r\n") != std::string::npos) {
    return make_error("COPY null representation cannot use newline or carriage return");
  }
  if (format.kind == Kind::kText && kEscapeBytes.find(format.delimiter) != std::string::npos) {
    return make_error(fmt::format(R"(COPY delimiter cannot be "{}")", format.delimiter));
  }
  if (format.kind == Kind::kCsv && format.delimiter == format.quote) {
    return make_error("COPY delimiter and quote must be different");
  }
  if (format.null_text.find(format.delimiter) != std::string::npos) {
    return MakeUnsupportedError("COPY delimiter must not appear in the NULL specification");
  }
  if (format.kind == Kind::kCsv && format.null_text.find(format.quote) != std::string::npos) {
    return MakeUnsupportedError("CSV quote character must not appear in the NULL specification");
  }
  return {};
}

}  // namespace

Result<CopyFormat> ParseCopyOptions(const sql::ast::Copy& copy,
                                    std::span<const pgwire::FieldDescription> columns) {
  std::map<std::string_view, const Option*> options;
  for (const Option& option : copy.options) {
    if (!options.emplace(option.name, &option).second) {
      return Error{.code = sql_state::kSyntaxError,
                   .message = "conflicting or redundant options",
                   .position = option.position};
    }
  }
  CopyFormat format;
  for (const pgwire::FieldDescription& column : columns) format.columns.push_back({column.name});
  if (options.contains("format")) RETURN_IF_ERROR(ApplyFormatOption(*options["format"], format));
  for (const Option& option : copy.options)
    RETURN_IF_ERROR(ApplyOption(option, copy.is_from, format));
  if (!options.contains("escape")) format.escape = format.quote;
  RETURN_IF_ERROR(CheckUnambiguous(format));
  return format;
}

Result<std::optional<GroupId>> ParseShardOption(const sql::ast::Copy& copy, GroupId group_count) {
  const auto option = std::ranges::find(copy.options, "shard", &Option::name);
  if (option == copy.options.end()) return std::nullopt;
  if (copy.is_from || copy.query != nullptr) {
    return MakeUnsupportedError("COPY shard available only using COPY table TO");
  }
  uint32_t group = 0;
  if (absl::SimpleAtoi(option->value.value_or(""), &group) && group < group_count) return group;
  return MakeError(sql_state::kInvalidParameterValue, "COPY shard must be from 0 to {}",
                   group_count - 1);
}

}  // namespace snapshard
