#pragma once

#include <map>

#include "sql/binder/variable_names.h"
#include "sql/parser/ast.h"

// The body of a SQL or PL/pgSQL routine. It depends on no catalog: types stay names, and only
// variables and labels are resolved.

namespace snapshard::sql::program {

using VariableIndex = size_t;  // In Program::variables.
using QueryIndex = size_t;     // In Program::queries.
using ScopeDepth = size_t;     // Identifies one of the enclosing blocks and loops.

struct Variable {
  enum class TypeSource : uint8_t {
    kParameter,
    kName,      // `type`, which may be the row type of a relation.
    kVariable,  // `type_variable`%TYPE.
    kValue,     // That of `initial_value`.
  };

  std::string name;
  TypeSource type_source = TypeSource::kName;
  ast::DeclaredType type;
  VariableIndex type_variable = 0;
  bool is_constant = false;
  bool is_not_null = false;
  std::optional<QueryIndex> initial_value;
};

// A variable, one of its fields, or an element of either.
struct Target {
  VariableIndex variable = 0;
  std::string field;
  std::optional<QueryIndex> subscript;
};

// A name in a query that denotes a variable, unless it denotes a column.
struct Reference {
  ast::NameList names;  // As written, without `.*`.
  Target target;
  bool is_star = false;
};

// A SQL statement. An expression is a SELECT.
struct Query {
  std::shared_ptr<const std::string> text;
  ast::StatementPointer node;
  std::vector<Reference> references;
};

// A statement, or EXECUTE of the text that an expression yields.
struct Command {
  QueryIndex query = 0;
  bool is_dynamic = false;
  std::vector<QueryIndex> arguments;  // USING.
};

struct Statement;
using Statements = std::vector<Statement>;

struct Handler {
  // A code that ends in 000 matches its class. kSuccessfulCompletion stands for OTHERS.
  std::vector<SqlState> conditions;
  Statements body;
};

struct Block {
  ScopeDepth depth = 0;
  std::vector<VariableIndex> variables;
  Statements body;
  std::vector<Handler> handlers;
  VariableIndex state_variable = 0;    // SQLSTATE, if there are handlers.
  VariableIndex message_variable = 0;  // SQLERRM.
};

struct Assignment {
  Target target;
  QueryIndex value = 0;
};

// IF and CASE.
struct Conditional {
  struct Branch {
    std::optional<QueryIndex> condition;  // Empty for ELSE.
    Statements body;
  };

  bool is_case = false;
  std::optional<VariableIndex> operand;  // Of a simple CASE. The conditions read it.
  std::vector<Branch> branches;
};

struct Loop {
  struct While {
    std::optional<QueryIndex> condition;
  };
  struct Range {
    QueryIndex first = 0;
    QueryIndex last = 0;
    std::optional<QueryIndex> step;
    bool is_reverse = false;
  };
  struct Elements {
    QueryIndex array = 0;
  };

  ScopeDepth depth = 0;
  std::variant<Command, While, Range, Elements> source;
  std::vector<Target> targets;
  Statements body;
};

// EXIT and CONTINUE.
struct Jump {
  ScopeDepth depth = 0;
  bool is_continue = false;
  std::optional<QueryIndex> condition;
};

struct Return {
  bool is_next = false;
  std::optional<QueryIndex> value;
};

// Also the last statement of a SQL routine.
struct ReturnQuery {
  Command command;
};

struct Raise {
  std::string level = "exception";
  bool is_rethrow = false;
  std::optional<SqlState> code;
  std::string condition;                   // As written.
  std::vector<std::string> message_parts;  // The format, split at each placeholder.
  std::vector<QueryIndex> arguments;
  std::map<std::string, QueryIndex> options;  // By lower-case name.
};

struct Assertion {
  QueryIndex condition = 0;
  std::optional<QueryIndex> message;
};

struct Execution {
  Command command;
  std::vector<Target> targets;  // INTO.
  bool is_strict = false;
  bool is_perform = false;
};

struct Diagnostics {
  bool is_stacked = false;
  std::vector<std::pair<Target, std::string>> items;  // With lower-case names.
};

struct Statement {
  std::variant<Block, Assignment, Conditional, Loop, Jump, Return, ReturnQuery, Raise, Assertion,
               Execution, Diagnostics>
      node;
  size_t line_number = 0;
};

struct Program {
  bool is_sql = false;
  NameConflictRule conflict_rule = NameConflictRule::kError;
  std::vector<Variable> variables;  // The routine's parameters come first.
  VariableIndex found_variable = 0;
  bool reads_row_counts = false;  // It has FOUND or GET DIAGNOSTICS.
  std::vector<Query> queries;
  std::vector<Target> assigned_targets;  // Of all statements but CALL.
  std::vector<QueryIndex> returned_values;
  std::vector<VariableIndex> diagnostics_variables;  // GET DIAGNOSTICS assigns them as a whole.
  std::string shadowing_name;  // Of the first declaration that hides another, or empty.
  Statements body;
};

// What the syntax of a body depends on.
struct Signature {
  struct Parameter {
    std::string name;
    bool is_input = true;
  };

  std::string name;
  bool is_sql = false;
  std::vector<Parameter> parameters;
  bool has_outputs = false;
  bool returns_void = false;
  bool returns_set = false;
};

inline constexpr size_t kMaxBodySize = size_t{1} << 20;

// Fails with 42601 for a syntax error, and with 0A000 for an unsupported statement of PL/pgSQL. An
// unsupported SQL statement fails only when it runs. May suspend a computation, as AddWork() does.
Result<Program> ParseProgram(std::string_view body, const Signature& signature);

// Returns the code of a condition name of PL/pgSQL, such as unique_violation, or of a SQLSTATE.
// Fails with 42704.
Result<SqlState> ParseCondition(std::string_view text);

}  // namespace snapshard::sql::program
