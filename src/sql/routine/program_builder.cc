#include "sql/routine/program_builder.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <set>

#include "sql/parser/parser.h"
#include "sql/types/text.h"
#include "sql/types/type.h"

namespace snapshard::sql::program {
namespace {

Status ParseSql(std::string_view body, const Signature& signature, ProgramBuilder& builder) {
  ASSIGN_OR_RETURN(const auto statements, ParseStatements(body));
  Program& program = builder.GetProgram();
  program.conflict_rule = NameConflictRule::kUseColumn;
  for (const ast::StatementPointer& statement : statements) {
    ASSIGN_OR_RETURN(
        const QueryIndex query,
        builder.AddQuery(std::string(body.substr(statement->text_offset, statement->text_size))));
    if (statement == statements.back() && !signature.returns_void) {
      program.body.push_back({ReturnQuery{{query}}});
    } else {
      program.body.push_back({Execution{.command = {query}, .is_perform = true}});
    }
  }
  return {};
}

}  // namespace

std::string GetIdentifier(const Token& token) {
  const std::string text(token.text);
  if (text.size() > 1 && text[0] == '$' && absl::ascii_isdigit(text[1]))
    return std::string(token.text);
  std::string name;
  if (text.starts_with('"')) {
    name = absl::StrReplaceAll(text.substr(1, text.size() - 2), {{"\"\"", "\""}});
  } else if ((absl::ascii_isalpha(text[0]) || text[0] == '_' || !absl::ascii_isascii(text[0])) &&
             text.find_first_of("'\"") == std::string::npos) {
    name = absl::AsciiStrToLower(text);
  }
  return std::string(TruncateUtf8(name, kMaxNameSize));
}

ast::NameList ReadDottedName(std::span<const Token> tokens, size_t& index) {
  ast::NameList names;
  for (size_t next_index = index; next_index < tokens.size(); next_index += 2) {
    std::string name = GetIdentifier(tokens[next_index]);
    if (name.empty() || (!names.empty() && !tokens[index].Is("."))) break;
    names.push_back(std::move(name));
    index = next_index + 1;
  }
  return names;
}

ProgramBuilder::ProgramBuilder(const Signature& signature) : program_{.is_sql = signature.is_sql} {
  OpenScope(signature.name, /*is_loop=*/false);
  size_t number = 0;
  for (const auto& [name, is_input] : signature.parameters) {
    const VariableIndex index = AddVariable({name, Variable::TypeSource::kParameter});
    if (signature.is_sql && !is_input) continue;
    scopes_[0].variables[name] = scopes_[0].variables[fmt::format("${}", ++number)] = index;
  }
  program_.found_variable = DeclareImplicitVariable(signature.is_sql ? "" : "found", "bool");
}

ScopeDepth ProgramBuilder::OpenScope(std::string label, bool is_loop) {
  scopes_.push_back({std::move(label), is_loop});
  return scopes_.size() - 1;
}

Result<ScopeDepth> ProgramBuilder::ResolveJump(const std::string& label, bool is_continue) const {
  for (ScopeDepth depth = scopes_.size() - 1; depth > 0; --depth) {
    const Scope& scope = scopes_[depth];
    if (label.empty() ? !scope.is_loop : scope.label != label) continue;
    if (scope.is_loop || !is_continue) return depth;
    return MakeError(sql_state::kSyntaxError, R"(block label "{}" cannot be used in CONTINUE)",
                     label);
  }
  if (label.empty())
    return MakeError(sql_state::kSyntaxError, "{} cannot be used outside a loop",
                     is_continue ? "CONTINUE" : "EXIT");
  return MakeError(sql_state::kSyntaxError, R"(no enclosing block or loop has the label "{}")",
                   label);
}

VariableIndex ProgramBuilder::AddVariable(Variable variable) {
  program_.variables.push_back(std::move(variable));
  return program_.variables.size() - 1;
}

Status ProgramBuilder::DeclareName(const std::string& name, VariableIndex variable) {
  if (scopes_.back().variables.emplace(name, variable).second) return {};
  return MakeError(sql_state::kSyntaxError, R"(duplicate declaration at or near "{}")", name);
}

VariableIndex ProgramBuilder::DeclareImplicitVariable(const std::string& name,
                                                      std::string type_name) {
  Variable variable{name};
  variable.type.type.name = {"pg_catalog", std::move(type_name)};
  return scopes_.back().variables[name] = AddVariable(std::move(variable));
}

std::optional<Target> ProgramBuilder::FindVariable(std::span<const std::string> names) const {
  for (auto scope = scopes_.rbegin(); scope != scopes_.rend() && !names.empty(); ++scope) {
    for (const size_t label_count : {1, 0}) {
      const auto rest = names.subspan(label_count);
      if (rest.empty() || rest.size() > 2 || (label_count == 1 && names[0] != scope->label))
        continue;
      if (const auto entry = scope->variables.find(rest[0]); entry != scope->variables.end())
        return Target{entry->second, rest.size() == 2 ? rest[1] : ""};
    }
  }
  return std::nullopt;
}

// It also lists the names of tables and functions that equal a variable's, which no query reads.
std::vector<Reference> ProgramBuilder::ListReferences(std::string_view text) const {
  const std::vector<Token> tokens = ScanTokens(text);
  const auto is_token = [&](size_t index, std::string_view word) {
    return index < tokens.size() && tokens[index].Is(word);
  };
  std::set<std::pair<ast::NameList, bool>> written_names;
  for (size_t index = 0; index < tokens.size();) {
    ast::NameList names = ReadDottedName(tokens, index);
    if (names.empty()) {
      ++index;
      continue;
    }
    written_names.emplace(names, false);
    if (names[0].starts_with('$')) written_names.emplace(ast::NameList{names[0]}, false);
    if (is_token(index, ".") && is_token(index + 1, "*")) written_names.emplace(names, true);
    // `(name).field` is `name.field`.
    if (is_token(index, ")") && is_token(index + 1, ".") && index + 2 < tokens.size()) {
      names.push_back(GetIdentifier(tokens[index + 2]));
      written_names.emplace(names, false);
    }
  }
  std::vector<Reference> references;
  for (const auto& [names, is_star] : written_names) {
    if (auto target = FindVariable(names))
      references.push_back({names, *std::move(target), is_star});
  }
  return references;
}

Result<QueryIndex> ProgramBuilder::AddQuery(std::string text) {
  ASSIGN_OR_RETURN(const auto statements, ParseStatements(text));
  if (statements.size() != 1) return MakeError(sql_state::kSyntaxError, "missing SQL statement");
  std::vector<Reference> references = ListReferences(text);
  program_.queries.push_back(
      {std::make_shared<const std::string>(std::move(text)), statements[0], std::move(references)});
  return program_.queries.size() - 1;
}

Result<Program> ParseProgram(std::string_view body, const Signature& signature) {
  if (body.size() > kMaxBodySize) {
    return MakeError(sql_state::kProgramLimitExceeded,
                     "function body of {} bytes exceeds the limit of {} bytes", body.size(),
                     kMaxBodySize);
  }
  RETURN_IF_ERROR(CheckLexerCost(body));
  ProgramBuilder builder(signature);
  const Status status = (signature.is_sql ? ParseSql : ParsePlpgsql)(body, signature, builder);
  if (status.IsOk()) {
    Program& program = builder.GetProgram();
    for (const Query& query : program.queries) {
      for (const Reference& reference : query.references)
        program.reads_row_counts |= reference.target.variable == program.found_variable;
    }
    return std::move(program);
  }
  Error error = status.GetError();
  error.position = 0;  // It does not refer to the client's text.
  return error;
}

}  // namespace snapshard::sql::program
