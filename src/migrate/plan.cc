#include "migrate/plan.h"

#define TOML_EXCEPTIONS 0
#include <fmt/ranges.h>
#include <toml++/toml.h>

#include <algorithm>
#include <sstream>

#include "files/system_file_system.h"
#include "files/whole_file.h"
#include "migrate/connection.h"

namespace snapshard::migrate {
namespace {

std::string FormatString(const std::string& text) {
  std::ostringstream output;
  const toml::value<std::string> value(text);
  output << toml::toml_formatter(value, toml::format_flags::none);
  return output.str();
}

// Records the first error, and returns empty values after it.
class PlanReader {
 public:
  explicit PlanReader(const Path& file) : file_(file) {}

  const Status& GetStatus() const { return status_; }

  void Fail(const toml::source_region& source, std::string_view message) {
    if (!status_.IsOk()) return;
    status_ = MakeError(sql_state::kConfigFileError, "{}, line {}: {}", file_.string(),
                        source.begin.line, message);
  }

  void CheckKeys(const toml::table& table, std::initializer_list<std::string_view> keys) {
    for (const auto& [key, node] : table) {
      if (std::ranges::count(keys, key.str()) == 0)
        Fail(node.source(), fmt::format("unknown key {}", key.str()));
    }
  }

  std::string ReadString(const toml::node& node) {
    if (!node.is_string()) Fail(node.source(), "expected a string");
    return node.value_or(std::string());
  }

  std::string ReadString(const toml::table& table, std::string_view key) {
    if (const toml::node* node = table.get(key)) return ReadString(*node);
    Fail(table.source(), fmt::format("the key {} is missing", key));
    return {};
  }

  // Calls visit(element) for each element of the optional array `key`.
  void VisitArray(const toml::table& table, std::string_view key, const auto& visit) {
    const toml::node* node = table.get(key);
    if (node == nullptr) return;
    if (!node->is_array()) return Fail(node->source(), "expected an array");
    for (const toml::node& element : *node->as_array()) visit(element);
  }

  void VisitTables(const toml::table& table, std::string_view key, const auto& visit) {
    VisitArray(table, key, [&](const toml::node& node) {
      node.is_table() ? visit(*node.as_table()) : Fail(node.source(), "expected a table");
    });
  }

 private:
  const Path& file_;
  Status status_;
};

}  // namespace

Status CheckConnectionStrings(const Plan& plan) {
  if (plan.source_url.empty() || plan.target_urls.empty())
    return MakeError(sql_state::kConfigFileError, "a plan needs a source and a target");
  std::vector<std::string> texts = plan.target_urls;
  texts.insert(texts.end(), {plan.source_url, plan.reverse_connection_string});
  for (const std::string& text : texts) RETURN_IF_ERROR(ParseConnectionString(text).GetStatus());
  return {};
}

Result<Plan> ReadPlan(const Path& file) {
  ASSIGN_OR_RETURN(const std::string text, ReadWholeFile(GetSystemFileSystem(), file));
  PlanReader reader(file);
  const toml::parse_result document = toml::parse(text);
  if (!document) {
    reader.Fail(document.error().source(), document.error().description());
    return reader.GetStatus();
  }
  const toml::table& root = document.table();
  reader.CheckKeys(root, {"source", "targets", "reverse_connection", "tables", "unsupported"});
  Plan plan{.source_url = reader.ReadString(root, "source"),
            .reverse_connection_string = reader.ReadString(root, "reverse_connection")};
  reader.VisitArray(root, "targets", [&](const toml::node& node) {
    plan.target_urls.push_back(reader.ReadString(node));
  });
  reader.VisitTables(root, "tables", [&](const toml::table& table) {
    reader.CheckKeys(table, {"name", "distribute_by", "reason"});
    plan.distributions[reader.ReadString(table, "name")] = {
        reader.ReadString(table, "distribute_by"), table["reason"].value_or(std::string())};
  });
  reader.VisitTables(root, "unsupported", [&](const toml::table& table) {
    reader.CheckKeys(table, {"statement", "error", "replacement"});
    auto& entry = plan.unsupported_statements[reader.ReadString(table, "statement")];
    entry.error = table["error"].value_or(std::string());
    if (table.contains("replacement")) entry.replacement = reader.ReadString(table, "replacement");
  });
  RETURN_IF_ERROR(reader.GetStatus());
  RETURN_IF_ERROR(CheckConnectionStrings(plan));
  return plan;
}

Status WritePlan(const Plan& plan, const Path& file) {
  std::vector<std::string> targets;
  std::ranges::transform(plan.target_urls, std::back_inserter(targets), FormatString);
  std::string text = fmt::format(
      "# The plan of `snapshard migrate`. After an edit, run `assess` again.\n"
      "source = {}\ntargets = [\n  {},\n]\n"
      "# How the source's server reaches the target, for the stream back. Empty for no stream "
      "back.\n"
      "reverse_connection = {}\n",
      FormatString(plan.source_url), fmt::join(targets, ",\n  "),
      FormatString(plan.reverse_connection_string));
  std::vector<std::pair<std::string, Plan::UnsupportedStatement>> statements(
      plan.unsupported_statements.begin(), plan.unsupported_statements.end());
  std::ranges::sort(statements, {}, [](const auto& statement) { return statement.second.index; });
  for (const auto& [statement, entry] : statements) {
    text += fmt::format("\n[[unsupported]]\nstatement = {}\nerror = {}\n", FormatString(statement),
                        FormatString(entry.error));
    text += entry.replacement
                ? fmt::format("replacement = {}\n", FormatString(*entry.replacement))
                : "# replacement = \"\"  # SQL to run in its place. Empty text omits it.\n";
  }
  for (const auto& [name, distribution] : plan.distributions) {
    text += fmt::format("\n[[tables]]\nname = {}\ndistribute_by = {}\nreason = {}\n",
                        FormatString(name), FormatString(distribution.clause),
                        FormatString(distribution.reason));
  }
  return ReplaceFile(GetSystemFileSystem(), std::filesystem::absolute(file), text);
}

}  // namespace snapshard::migrate
