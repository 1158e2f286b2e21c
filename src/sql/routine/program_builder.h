#pragma once

#include "sql/parser/tokens.h"
#include "sql/routine/program.h"

// Internal to the parsers of routine bodies.

namespace snapshard::sql::program {

// Returns the case-folded or unquoted name, or "$1" for a parameter. Returns an empty string for
// any other token.
std::string GetIdentifier(const Token& token);

// Reads `a.b.c` at `index`, and advances `index` past it.
ast::NameList ReadDottedName(std::span<const Token> tokens, size_t& index);

// The variables, the queries and the open scopes of a program that is being parsed.
class ProgramBuilder {
 public:
  // Declares the parameters and FOUND, in a scope that has the routine's name.
  explicit ProgramBuilder(const Signature& signature);

  Program& GetProgram() { return program_; }

  ScopeDepth OpenScope(std::string label, bool is_loop);
  void CloseScope() { scopes_.pop_back(); }
  // An empty `label` denotes the innermost loop.
  Result<ScopeDepth> ResolveJump(const std::string& label, bool is_continue) const;

  // The variable has no visible name until DeclareName().
  VariableIndex AddVariable(Variable variable);
  // Fails with 42601 if the innermost scope has that name.
  Status DeclareName(const std::string& name, VariableIndex variable);
  // Declares a variable of a built-in type, which hides any other of that name.
  VariableIndex DeclareImplicitVariable(const std::string& name, std::string type_name);
  std::optional<Target> FindVariable(std::span<const std::string> names) const;

  // Fails unless `text` is one statement.
  Result<QueryIndex> AddQuery(std::string text);

 private:
  struct Scope {
    std::string label;
    bool is_loop = false;
    std::map<std::string, VariableIndex> variables;
  };

  std::vector<Reference> ListReferences(std::string_view text) const;

  Program program_;
  std::vector<Scope> scopes_;
};

// In plpgsql_parser.cc.
Status ParsePlpgsql(std::string_view body, const Signature& signature, ProgramBuilder& builder);

}  // namespace snapshard::sql::program
