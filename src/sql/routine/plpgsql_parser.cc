// A recursive-descent parser of PL/pgSQL. It delimits each SQL statement and expression by its
// tokens, and leaves their syntax to ParseStatements().

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "common/computation.h"
#include "common/scoped_value.h"
#include "sql/parser/parser.h"
#include "sql/routine/program_builder.h"

namespace snapshard::sql::program {
namespace {

using Words = std::initializer_list<std::string_view>;
using Node = decltype(Statement::node);

constexpr int kMaxStatementDepth = 100;

bool Contains(Words words, std::string_view word) { return std::ranges::count(words, word) > 0; }

// Returns the expression of `SELECT text`, which must be of the type `Expected`.
template <typename Expected>
Result<std::shared_ptr<const Expected>> ParseSoleExpression(std::string_view text) {
  ASSIGN_OR_RETURN(const auto statements, ParseStatements(fmt::format("VALUES ({}\n)", text)));
  if (const auto* rejected = statements[0]->GetIf<ast::Rejected>()) return rejected->error;
  const auto* values = std::get_if<ast::Values>(&statements[0]->GetIf<ast::Query>()->body);
  if (values != nullptr && values->rows[0].size() == 1) {
    if (const auto* node = values->rows[0][0]->GetIf<Expected>())
      return std::shared_ptr<const Expected>(statements[0], node);
  }
  return MakeError(sql_state::kSyntaxError, R"(syntax error at or near "{}")", text);
}

std::vector<std::string> SplitFormat(std::string_view format) {
  std::vector<std::string> parts(1);
  for (size_t index = 0; index < format.size(); ++index) {
    if (format.substr(index).starts_with("%%")) {
      parts.back() += format[index++];
    } else if (format[index] == '%') {
      parts.emplace_back();
    } else {
      parts.back() += format[index];
    }
  }
  return parts;
}

class Parser {
 public:
  Parser(std::string_view text, const Signature& signature, ProgramBuilder& builder)
      : text_(text), tokens_(ScanTokens(text)), signature_(signature), builder_(builder) {
    tokens_.push_back({static_cast<uint32_t>(text.size())});
  }

  Status ParseBody() {
    while (Accept("#")) RETURN_IF_ERROR(ParseCompilerOption());
    ASSIGN_OR_RETURN(const std::string label, ParseLabel());
    const size_t line_number = GetLineNumber();
    ASSIGN_OR_RETURN(Node block, ParseBlock(label));
    builder_.GetProgram().body.push_back({std::move(block), line_number});
    Accept(";");
    return IsAtEnd() ? Status() : MakeSyntaxError();
  }

  size_t GetLineNumber() {
    for (; counted_size_ < GetToken().offset; ++counted_size_)
      line_number_ += text_[counted_size_] == '\n' ? 1 : 0;
    return line_number_;
  }

 private:
  const Token& GetToken(size_t distance = 0) const {
    return tokens_[std::min(index_ + distance, tokens_.size() - 1)];
  }
  bool IsAtEnd() const { return index_ + 1 == tokens_.size(); }
  bool IsAt(Words words) const {
    return std::ranges::any_of(words, [&](std::string_view word) { return GetToken().Is(word); });
  }
  bool Accept(std::string_view word) {
    if (!GetToken().Is(word)) return false;
    ++index_;
    return true;
  }
  Status Expect(std::string_view word) { return Accept(word) ? Status() : MakeSyntaxError(); }
  bool AcceptAssignmentSign() { return Accept(":=") || Accept("="); }

  Error MakeSyntaxError() const {
    if (IsAtEnd()) return MakeError(sql_state::kSyntaxError, "syntax error at end of input");
    return MakeError(sql_state::kSyntaxError, R"(syntax error at or near "{}")", GetToken().text);
  }
  static Error MakeUnsupportedError(std::string_view feature) {
    return MakeError(sql_state::kFeatureNotSupported, "{} is not supported in PL/pgSQL", feature);
  }

  Result<std::string> ReadName() {
    std::string name = GetIdentifier(GetToken());
    if (name.empty()) return MakeSyntaxError();
    ++index_;
    return name;
  }

  // Reads up to a semicolon, or up to one of `terminators` outside parentheses and brackets.
  Result<std::string_view> ReadText(Words terminators) {
    const size_t start_offset = GetToken().offset;
    for (int depth = 0; !IsAt({";"}) && (depth > 0 || !IsAt(terminators)); ++index_) {
      AddWork(sizeof(Token));
      if (IsAt({"(", "["})) ++depth;
      if (IsAtEnd() || (IsAt({")", "]"}) && --depth < 0)) return MakeSyntaxError();
    }
    return text_.substr(start_offset, GetToken().offset - start_offset);
  }

  Result<std::string> ReadString(Words terminators) {
    ASSIGN_OR_RETURN(const std::string_view text, ReadText(terminators));
    ASSIGN_OR_RETURN(const auto literal, ParseSoleExpression<ast::Literal>(text));
    if (literal->kind != ast::Literal::Kind::kString) return MakeSyntaxError();
    return literal->text;
  }

  Result<QueryIndex> ParseExpression(Words terminators = {}) {
    ASSIGN_OR_RETURN(const std::string_view text, ReadText(terminators));
    if (text.empty()) return MakeSyntaxError();
    return builder_.AddQuery(fmt::format("SELECT {}", text));
  }

  Status ParseCompilerOption() {
    if (!Accept("variable_conflict"))
      return MakeUnsupportedError(fmt::format("#{}", GetToken().text));
    NameConflictRule& rule = builder_.GetProgram().conflict_rule;
    rule = Accept("use_variable") ? NameConflictRule::kUseVariable
           : Accept("use_column") ? NameConflictRule::kUseColumn
                                  : NameConflictRule::kError;
    return rule == NameConflictRule::kError ? Expect("error") : Status();
  }

  Result<std::string> ParseLabel() {
    if (!Accept("<<")) return "";
    ASSIGN_OR_RETURN(std::string label, ReadName());
    RETURN_IF_ERROR(Expect(">>"));
    return label;
  }

  void CloseScope(const std::string& label) {
    if (!label.empty() && GetIdentifier(GetToken()) == label) ++index_;
    builder_.CloseScope();
  }

  Result<Node> ParseBlock(const std::string& label) {
    Block block{builder_.OpenScope(label, /*is_loop=*/false)};
    while (Accept("declare")) {
      while (!IsAt({"begin", "declare"})) RETURN_IF_ERROR(ParseDeclaration(block));
    }
    RETURN_IF_ERROR(Expect("begin"));
    ASSIGN_OR_RETURN(block.body, ParseStatementList());
    if (Accept("exception")) {
      block.state_variable = builder_.DeclareImplicitVariable("sqlstate", "text");
      block.message_variable = builder_.DeclareImplicitVariable("sqlerrm", "text");
      do {
        ASSIGN_OR_RETURN(block.handlers.emplace_back(), ParseHandler());
      } while (IsAt({"when"}));
    }
    RETURN_IF_ERROR(Expect("end"));
    CloseScope(label);
    return block;
  }

  Result<Handler> ParseHandler() {
    Handler handler;
    RETURN_IF_ERROR(Expect("when"));
    do {
      ASSIGN_OR_RETURN(const std::string name,
                       Accept("sqlstate") ? ReadString({"or", "then"}) : ReadName());
      ASSIGN_OR_RETURN(handler.conditions.emplace_back(),
                       name == "others" ? sql_state::kSuccessfulCompletion : ParseCondition(name));
    } while (Accept("or"));
    RETURN_IF_ERROR(Expect("then"));
    ASSIGN_OR_RETURN(handler.body, ParseStatementList());
    return handler;
  }

  Status ParseDeclaration(Block& block) {
    Variable variable;
    ASSIGN_OR_RETURN(variable.name, ReadName());
    if (std::string& name = builder_.GetProgram().shadowing_name;
        name.empty() && builder_.FindVariable({&variable.name, 1}))
      name = variable.name;
    if (Accept("alias")) {
      RETURN_IF_ERROR(Expect("for"));
      const auto target = builder_.FindVariable(ReadDottedName(tokens_, index_));
      if (!target || !target->field.empty())
        return MakeError(sql_state::kUndefinedObject, R"(alias "{}" names no variable)",
                         variable.name);
      RETURN_IF_ERROR(builder_.DeclareName(variable.name, target->variable));
      return Expect(";");
    }
    if (IsAt({"cursor", "scroll", "no"})) return MakeUnsupportedError("a cursor variable");
    variable.is_constant = Accept("constant");
    RETURN_IF_ERROR(ParseVariableType(variable));
    if (IsAt({"collate"})) return MakeUnsupportedError("COLLATE in a declaration");
    variable.is_not_null = Accept("not");
    if (variable.is_not_null) RETURN_IF_ERROR(Expect("null"));
    if (AcceptAssignmentSign() || Accept("default")) {
      ASSIGN_OR_RETURN(variable.initial_value, ParseExpression());
    } else if (variable.is_not_null) {
      return MakeError(sql_state::kNullValueNotAllowed,
                       R"(NOT NULL variable "{}" must have a default value)", variable.name);
    }
    block.variables.push_back(builder_.AddVariable(variable));
    RETURN_IF_ERROR(builder_.DeclareName(variable.name, block.variables.back()));
    return Expect(";");
  }

  Status ParseVariableType(Variable& variable) {
    const size_t start_index = index_;
    const ast::NameList names = ReadDottedName(tokens_, index_);
    if (names.empty() || !Accept("%")) {
      index_ = start_index;
      ASSIGN_OR_RETURN(const auto text, ReadText({"collate", "not", ":=", "=", "default"}));
      ASSIGN_OR_RETURN(const auto cast,
                       ParseSoleExpression<ast::Cast>(fmt::format("CAST(NULL AS {})", text)));
      variable.type.type = cast->type;
      return {};
    }
    if (names.size() <= 2 && Accept("rowtype")) {
      variable.type.type.name = {names.size() == 2 ? names[0] : "", names.back()};
      return {};
    }
    if (const auto source = builder_.FindVariable(names); source && source->field.empty()) {
      variable.type_source = Variable::TypeSource::kVariable;
      variable.type_variable = source->variable;
    } else {
      variable.type.column = names;
    }
    return Expect("type");
  }

  Result<Statements> ParseStatementList() {
    const ScopedValue depth(depth_, depth_ + 1);
    if (depth_ > kMaxStatementDepth) {
      return MakeError(sql_state::kStatementTooComplex,
                       "PL/pgSQL statements are nested more than {} levels deep",
                       kMaxStatementDepth);
    }
    Statements statements;
    while (!IsAt({"end", "else", "elsif", "elseif", "when", "exception"})) {
      if (!Accept("null")) {
        const size_t line_number = GetLineNumber();
        ASSIGN_OR_RETURN(Node node, ParseStatement());
        statements.push_back({std::move(node), line_number});
      }
      RETURN_IF_ERROR(Expect(";"));
    }
    return statements;
  }

  bool IsAtAssignment() {
    const ScopedValue start_index(index_, index_);
    const ast::NameList names = ReadDottedName(tokens_, index_);
    return IsAt({":=", "="}) || (IsAt({"["}) && builder_.FindVariable(names));
  }

  Result<Node> ParseStatement() {
    ASSIGN_OR_RETURN(const std::string label, ParseLabel());
    if (IsAt({"declare", "begin"})) return ParseBlock(label);
    if (IsAt({"loop", "while", "for", "foreach"})) return ParseLoop(label);
    if (!label.empty()) return MakeSyntaxError();
    if (IsAtAssignment()) return ParseAssignment();
    if (Accept("if")) return ParseIf();
    if (Accept("case")) return ParseCase();
    if (Accept("exit")) return ParseJump(/*is_continue=*/false);
    if (Accept("continue")) return ParseJump(/*is_continue=*/true);
    if (Accept("return")) return ParseReturn();
    if (Accept("raise")) return ParseRaise();
    if (Accept("assert")) return ParseAssertion();
    if (Accept("get")) return ParseDiagnostics();
    if (Accept("execute")) return ParseExecute();
    if (Accept("perform")) {
      ASSIGN_OR_RETURN(const QueryIndex query, ParseExpression());
      return Execution{.command = {query}, .is_perform = true};
    }
    if (IsAt({"open", "fetch", "move", "close", "commit", "rollback"}))
      return MakeUnsupportedError(absl::AsciiStrToUpper(std::string(GetToken().text)));
    return ParseSqlStatement();
  }

  Result<Target> ParseTarget() {
    const ast::NameList names = ReadDottedName(tokens_, index_);
    if (names.empty()) return MakeSyntaxError();
    std::optional<Target> target = builder_.FindVariable(names);
    if (!target)
      return MakeError(sql_state::kSyntaxError, R"("{}" is not a known variable)",
                       fmt::join(names, "."));
    if (const Variable& variable = builder_.GetProgram().variables[target->variable];
        variable.is_constant)
      return MakeError(sql_state::kErrorInAssignment, R"(variable "{}" is declared CONSTANT)",
                       variable.name);
    builder_.GetProgram().assigned_targets.push_back(*target);
    return *std::move(target);
  }

  Status ParseTargets(std::vector<Target>& targets) {
    do {
      ASSIGN_OR_RETURN(targets.emplace_back(), ParseTarget());
    } while (Accept(","));
    return {};
  }

  Result<Node> ParseAssignment() {
    Assignment assignment;
    ASSIGN_OR_RETURN(assignment.target, ParseTarget());
    if (Accept("[")) {
      ASSIGN_OR_RETURN(assignment.target.subscript, ParseExpression({"]", ":"}));
      if (!Accept("]") || IsAt({"[", "."}))
        return MakeUnsupportedError("assignment to a slice or to a part of an element");
    }
    if (!AcceptAssignmentSign()) return MakeSyntaxError();
    ASSIGN_OR_RETURN(assignment.value, ParseExpression());
    return assignment;
  }

  Status ParseBranch(std::optional<QueryIndex> condition, Conditional& conditional) {
    if (condition) RETURN_IF_ERROR(Expect("then"));
    ASSIGN_OR_RETURN(Statements body, ParseStatementList());
    conditional.branches.push_back({condition, std::move(body)});
    return {};
  }

  Result<Node> FinishConditional(Conditional conditional) {
    if (Accept("else")) RETURN_IF_ERROR(ParseBranch(std::nullopt, conditional));
    RETURN_IF_ERROR(Expect("end"));
    RETURN_IF_ERROR(Expect(conditional.is_case ? "case" : "if"));
    return conditional;
  }

  Result<Node> ParseIf() {
    Conditional conditional;
    do {
      ASSIGN_OR_RETURN(const QueryIndex condition, ParseExpression({"then"}));
      RETURN_IF_ERROR(ParseBranch(condition, conditional));
    } while (Accept("elsif") || Accept("elseif"));
    return FinishConditional(std::move(conditional));
  }

  Result<Node> ParseCase() {
    Conditional conditional{.is_case = true};
    const std::string name = fmt::format("CASE operand {}", index_);
    if (!IsAt({"when"})) {
      Variable operand{name, Variable::TypeSource::kValue};
      ASSIGN_OR_RETURN(operand.initial_value, ParseExpression({"when"}));
      conditional.operand = builder_.AddVariable(std::move(operand));
      RETURN_IF_ERROR(builder_.DeclareName(name, *conditional.operand));
    }
    do {
      RETURN_IF_ERROR(Expect("when"));
      ASSIGN_OR_RETURN(const std::string_view text, ReadText({"then"}));
      ASSIGN_OR_RETURN(
          const QueryIndex condition,
          builder_.AddQuery(conditional.operand ? fmt::format("SELECT \"{}\" IN ({})", name, text)
                                                : fmt::format("SELECT {}", text)));
      RETURN_IF_ERROR(ParseBranch(condition, conditional));
    } while (IsAt({"when"}));
    return FinishConditional(std::move(conditional));
  }

  bool IsAtIntegerLoop() {
    const ScopedValue start_index(index_, index_);
    return ReadText({"..", "loop"}).IsOk() && IsAt({".."});
  }

  Result<Node> ParseLoop(const std::string& label) {
    Loop loop{builder_.OpenScope(label, /*is_loop=*/true), Loop::While()};
    if (Accept("while")) {
      ASSIGN_OR_RETURN(std::get<Loop::While>(loop.source).condition, ParseExpression({"loop"}));
    } else if (Accept("foreach")) {
      RETURN_IF_ERROR(ParseTargets(loop.targets));
      if (IsAt({"slice"})) return MakeUnsupportedError("FOREACH with SLICE");
      RETURN_IF_ERROR(Expect("in"));
      RETURN_IF_ERROR(Expect("array"));
      ASSIGN_OR_RETURN(loop.source.emplace<Loop::Elements>().array, ParseExpression({"loop"}));
    } else if (Accept("for")) {
      RETURN_IF_ERROR(IsAtIntegerLoop() ? ParseIntegerRange(loop) : ParseRowSource(loop));
    }
    RETURN_IF_ERROR(Expect("loop"));
    ASSIGN_OR_RETURN(loop.body, ParseStatementList());
    RETURN_IF_ERROR(Expect("end"));
    RETURN_IF_ERROR(Expect("loop"));
    CloseScope(label);
    return loop;
  }

  Status ParseIntegerRange(Loop& loop) {
    ASSIGN_OR_RETURN(const std::string name, ReadName());
    RETURN_IF_ERROR(Expect("in"));
    Loop::Range range{.is_reverse = Accept("reverse")};
    ASSIGN_OR_RETURN(range.first, ParseExpression({".."}));
    RETURN_IF_ERROR(Expect(".."));
    ASSIGN_OR_RETURN(range.last, ParseExpression({"by", "loop"}));
    if (Accept("by")) {
      ASSIGN_OR_RETURN(range.step, ParseExpression({"loop"}));
    }
    loop.source = range;
    loop.targets = {{builder_.DeclareImplicitVariable(name, "int4")}};
    return {};
  }

  Status ParseRowSource(Loop& loop) {
    RETURN_IF_ERROR(ParseTargets(loop.targets));
    RETURN_IF_ERROR(Expect("in"));
    ASSIGN_OR_RETURN(loop.source, ParseCommand("loop"));
    return {};
  }

  Status ParseArguments(Command& command) {
    do {
      ASSIGN_OR_RETURN(command.arguments.emplace_back(), ParseExpression({",", "into", "loop"}));
    } while (Accept(","));
    return {};
  }

  Result<Command> ParseCommand(std::string_view terminator) {
    Command command{.is_dynamic = Accept("execute")};
    if (command.is_dynamic) {
      ASSIGN_OR_RETURN(command.query, ParseExpression({"using", terminator}));
      if (Accept("using")) RETURN_IF_ERROR(ParseArguments(command));
    } else {
      ASSIGN_OR_RETURN(const std::string_view text, ReadText({terminator}));
      ASSIGN_OR_RETURN(command.query, builder_.AddQuery(std::string(text)));
    }
    return command;
  }

  Status ParseInto(Execution& execution) {
    if (!execution.targets.empty())
      return MakeError(sql_state::kSyntaxError, "INTO specified more than once");
    execution.is_strict = Accept("strict");
    return ParseTargets(execution.targets);
  }

  Result<Node> ParseExecute() {
    Execution execution{.command = {.is_dynamic = true}};
    ASSIGN_OR_RETURN(execution.command.query, ParseExpression({"into", "using"}));
    if (Accept("into")) RETURN_IF_ERROR(ParseInto(execution));
    if (Accept("using")) RETURN_IF_ERROR(ParseArguments(execution.command));
    if (Accept("into")) RETURN_IF_ERROR(ParseInto(execution));
    return execution;
  }

  Result<Node> ParseSqlStatement() {
    Execution execution;
    std::string text;
    while (true) {
      ASSIGN_OR_RETURN(const std::string_view part, ReadText({"into"}));
      text += part;
      const Token& previous = tokens_[index_ - 1];
      if (!Accept("into")) break;
      const bool names_table = previous.Is("insert") || previous.Is("merge");
      text += names_table ? "INTO " : " ";
      if (!names_table) RETURN_IF_ERROR(ParseInto(execution));
    }
    ASSIGN_OR_RETURN(execution.command.query, builder_.AddQuery(std::move(text)));
    return execution;
  }

  Result<Node> ParseJump(bool is_continue) {
    Jump jump{.is_continue = is_continue};
    ASSIGN_OR_RETURN(const std::string label,
                     IsAt({";", "when"}) ? Result<std::string>("") : ReadName());
    ASSIGN_OR_RETURN(jump.depth, builder_.ResolveJump(label, is_continue));
    if (Accept("when")) {
      ASSIGN_OR_RETURN(jump.condition, ParseExpression());
    }
    return jump;
  }

  Result<Node> ParseReturn() {
    // In a function that returns one value, these words can be variables.
    const bool is_variable =
        !signature_.returns_set && builder_.FindVariable(ast::NameList{GetIdentifier(GetToken())});
    const bool adds_rows = IsAt({"next", "query"}) && !is_variable;
    if (adds_rows && !signature_.returns_set)
      return MakeError(sql_state::kDatatypeMismatch,
                       "cannot use RETURN NEXT or RETURN QUERY in a non-SETOF function");
    if (adds_rows && Accept("query")) {
      ASSIGN_OR_RETURN(Command command, ParseCommand(";"));
      return ReturnQuery{std::move(command)};
    }
    Return statement{.is_next = adds_rows && Accept("next")};
    if (!signature_.has_outputs && !signature_.returns_void &&
        signature_.returns_set == statement.is_next) {
      ASSIGN_OR_RETURN(statement.value, ParseExpression());
      builder_.GetProgram().returned_values.push_back(*statement.value);
    } else if (!IsAt({";"})) {
      return MakeError(sql_state::kDatatypeMismatch,
                       "RETURN cannot have a parameter in a function that returns void or a set, "
                       "or has OUT parameters");
    }
    return statement;
  }

  Result<Node> ParseRaise() {
    Raise raise{.is_rethrow = IsAt({";"})};
    if (raise.is_rethrow) return raise;
    if (IsAt({"debug", "log", "info", "notice", "warning", "exception"})) raise.level = *ReadName();
    if (GetIdentifier(GetToken()).empty()) {
      ASSIGN_OR_RETURN(const std::string format, ReadString({",", "using"}));
      raise.message_parts = SplitFormat(format);
      while (Accept(",")) {
        ASSIGN_OR_RETURN(raise.arguments.emplace_back(), ParseExpression({",", "using"}));
      }
      if (raise.arguments.size() + 1 != raise.message_parts.size()) {
        return MakeError(sql_state::kSyntaxError, "RAISE has {} placeholders and {} parameters",
                         raise.message_parts.size() - 1, raise.arguments.size());
      }
    } else if (!IsAt({"using"})) {
      ASSIGN_OR_RETURN(raise.condition, Accept("sqlstate") ? ReadString({"using"}) : ReadName());
      ASSIGN_OR_RETURN(raise.code, ParseCondition(raise.condition));
    }
    if (!Accept("using")) return raise;
    do {
      RETURN_IF_ERROR(ParseRaiseOption(raise));
    } while (Accept(","));
    return raise;
  }

  Status ParseRaiseOption(Raise& raise) {
    if (IsAt({"datatype", "schema"}))
      return MakeUnsupportedError(fmt::format("RAISE option {}", GetToken().text));
    if (!IsAt({"errcode", "message", "detail", "hint", "column", "constraint", "table"}))
      return MakeSyntaxError();
    const std::string name = *ReadName();
    if (raise.options.contains(name) || (name == "errcode" && raise.code) ||
        (name == "message" && !raise.message_parts.empty()))
      return MakeError(sql_state::kSyntaxError, "RAISE option already specified: {}", name);
    if (!AcceptAssignmentSign()) return MakeSyntaxError();
    ASSIGN_OR_RETURN(raise.options[name], ParseExpression({","}));
    return {};
  }

  Result<Node> ParseAssertion() {
    Assertion assertion;
    ASSIGN_OR_RETURN(assertion.condition, ParseExpression({","}));
    if (Accept(",")) {
      ASSIGN_OR_RETURN(assertion.message, ParseExpression());
    }
    return assertion;
  }

  Result<Node> ParseDiagnostics() {
    Diagnostics diagnostics{.is_stacked = !Accept("current") && Accept("stacked")};
    RETURN_IF_ERROR(Expect("diagnostics"));
    builder_.GetProgram().reads_row_counts |= !diagnostics.is_stacked;
    do {
      ASSIGN_OR_RETURN(Target target, ParseTarget());
      if (!AcceptAssignmentSign()) return MakeSyntaxError();
      ASSIGN_OR_RETURN(std::string item, ReadName());
      if (Contains({"pg_context", "pg_datatype_name", "schema_name"}, item))
        return MakeUnsupportedError("diagnostics item " + absl::AsciiStrToUpper(item));
      const bool describes_error =
          Contains({"returned_sqlstate", "message_text", "pg_exception_detail", "pg_exception_hint",
                    "pg_exception_context", "column_name", "constraint_name", "table_name"},
                   item);
      if (diagnostics.is_stacked ? !describes_error : item != "row_count")
        return MakeError(sql_state::kSyntaxError, R"(diagnostics item "{}" is not allowed here)",
                         item);
      if (target.field.empty())
        builder_.GetProgram().diagnostics_variables.push_back(target.variable);
      diagnostics.items.emplace_back(std::move(target), std::move(item));
    } while (Accept(","));
    return diagnostics;
  }

  std::string_view text_;
  std::vector<Token> tokens_;  // An empty one follows the last.
  const Signature& signature_;
  ProgramBuilder& builder_;
  size_t index_ = 0;
  int depth_ = 0;
  size_t counted_size_ = 0;  // The prefix of `text_` that `line_number_` covers.
  size_t line_number_ = 1;
};

}  // namespace

Status ParsePlpgsql(std::string_view body, const Signature& signature, ProgramBuilder& builder) {
  Parser parser(body, signature, builder);
  const Status status = parser.ParseBody();
  if (status.IsOk()) return {};
  Error error = status.GetError();
  error.context = fmt::format(R"(compilation of PL/pgSQL function "{}" near line {})",
                              signature.name, parser.GetLineNumber());
  return error;
}

}  // namespace snapshard::sql::program
