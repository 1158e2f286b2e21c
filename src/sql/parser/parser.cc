#include "sql/parser/parser.h"

#include <absl/cleanup/cleanup.h>
#include <sys/mman.h>
#include <ucontext.h>

#include <algorithm>

#include "common/planning_work.h"
#include "common/scoped_value.h"
#include "sql/parser/sql_scanner.h"
#include "sql/parser/tree_converter.h"
#include "sql/types/text.h"
#include "sql/types/value_io.h"

// PostgreSQL's utils/builtins.h declares it, along with much that does not compile as C++.
extern "C" const char* quote_identifier(const char* name);  // NOLINT(readability-identifier-naming)

namespace snapshard::sql {
namespace {

// Some error paths of the grammar walk the tree recursively, and libpg_query has no stack check.
// They were measured at 16 bytes of stack per byte of text.
constexpr size_t kStackBytesPerTextByte = 64;
constexpr size_t kMaxTextSizeForThreadStack = size_t{16} << 10;
constexpr size_t kParseCostPerByte = 64;

struct RawParse {
  const char* text = nullptr;
  PgQueryInternalParsetreeAndError result{};
};

void RunRawParser(RawParse* parse) { parse->result = pg_query_raw_parse(parse->text); }

// Only the pages that the parser touches are allocated.
Status RunRawParserOnOwnStack(RawParse& parse, size_t stack_size) {
  void* stack = mmap(nullptr, stack_size, PROT_READ | PROT_WRITE,
                     MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_STACK, -1, 0);
  if (stack == MAP_FAILED) {
    return MakeError(sql_state::kOutOfMemory, "could not map a parser stack of {} bytes",
                     stack_size);
  }
  ucontext_t caller;
  ucontext_t callee;
  CHECK(getcontext(&callee) == 0);
  callee.uc_stack = {.ss_sp = stack, .ss_size = stack_size};
  callee.uc_link = &caller;
  // glibc passes pointer arguments intact on 64-bit systems.
  makecontext(&callee, reinterpret_cast<void (*)()>(&RunRawParser), 1, &parse);
  CHECK(swapcontext(&caller, &callee) == 0);
  munmap(stack, stack_size);
  return {};
}

// libpg_query drops the SQLSTATE of an error.
SqlState ClassifyGrammarError(std::string_view message) {
  static constexpr std::pair<std::string_view, SqlState> kCodesByPrefix[] = {
      {"syntax error", sql_state::kSyntaxError},
      {"memory exhausted", sql_state::kStatementTooComplex},
      {"frame ", sql_state::kWindowingError},
      {"invalid byte sequence", sql_state::kCharacterNotInRepertoire},
      {"precision for type", sql_state::kInvalidParameterValue},
      {"role name", sql_state::kReservedName}};
  for (const auto& [prefix, code] : kCodesByPrefix) {
    if (message.starts_with(prefix)) return code;
  }
  const bool is_unsupported =
      message.ends_with(" implemented") || message.ends_with("no longer supported") ||
      message.find("constraints cannot be marked") != std::string_view::npos;
  return is_unsupported ? sql_state::kFeatureNotSupported : sql_state::kSyntaxError;
}

// Both positions are 1-based.
uint32_t ConvertToBytePosition(std::string_view text, int character_position) {
  if (character_position <= 0) return 0;
  size_t offset = 0;
  for (; offset < text.size(); ++offset) {
    if (!IsContinuationByte(text[offset]) && --character_position == 0) break;
  }
  return static_cast<uint32_t>(offset + 1);
}

std::vector<ast::StatementPointer> ConvertStatements(const List* tree, std::string_view text,
                                                     std::span<const DistributionClause> clauses) {
  std::vector<ast::StatementPointer> statements;
  for (const RawStmt* raw : GetElements<RawStmt>(tree)) {
    const auto offset = static_cast<uint32_t>(raw->stmt_location);
    const auto size =
        static_cast<uint32_t>(raw->stmt_len > 0 ? raw->stmt_len : text.size() - offset);
    size_t clause_count = 0;
    while (clause_count < clauses.size() && clauses[clause_count].position <= offset + size) {
      ++clause_count;
    }
    statements.push_back(
        TreeConverter(text, offset, size, clauses.first(clause_count)).ConvertRoot(raw->stmt));
    clauses = clauses.subspan(clause_count);
  }
  return statements;
}

Error MakeUnexpectedNodeError(const Node* node) {
  if (node != nullptr && node->type == T_ParamRef) {
    const auto& parameter = CastNode<ParamRef>(node);
    return Error{.code = sql_state::kSyntaxError,
                 .message = fmt::format("syntax error at or near \"${}\"", parameter.number),
                 .position = ToPosition(parameter.location)};
  }
  return MakeError(sql_state::kFeatureNotSupported,
                   "a syntax node with tag {} is not supported in its position",
                   static_cast<int>(node == nullptr ? T_Invalid : node->type));
}

// `text` is `commented_text`, possibly with spaces in place of its comments.
Result<std::vector<ast::StatementPointer>> ParseStandardText(
    const std::string& text, std::string_view commented_text,
    std::span<const DistributionClause> clauses) {
  RawParse parse{.text = text.c_str()};
  const MemoryContext memory = pg_query_enter_memory_context();
  const absl::Cleanup release = [&] {
    free(parse.result.stderr_buffer);
    if (parse.result.error != nullptr) pg_query_free_error(parse.result.error);
    pg_query_exit_memory_context(memory);
  };
  if (text.size() <= kMaxTextSizeForThreadStack) {
    RunRawParser(&parse);
  } else {
    RETURN_IF_ERROR(RunRawParserOnOwnStack(parse, text.size() * kStackBytesPerTextByte));
  }
  if (const PgQueryError* error = parse.result.error) {
    return Error{.code = ClassifyGrammarError(error->message),
                 .message = error->message,
                 .position = ConvertToBytePosition(text, error->cursorpos)};
  }
  try {
    return ConvertStatements(parse.result.tree, commented_text, clauses);
  } catch (const UnexpectedNode& unexpected) {
    return MakeUnexpectedNodeError(unexpected.node);
  }
}

Result<std::vector<ast::StatementPointer>> ParseWithoutCheckpoints(std::string text) {
  // The memory context of libpg_query belongs to the thread, so no other parse may interleave.
  const ScopedValue computation(Computation::GetThreadState().computation, nullptr);
  RETURN_IF_ERROR(ValidateUtf8(text));
  RETURN_IF_ERROR(CheckLexerCost(text));
  auto statements = ParseStandardText(text, text, {});
  // DISTRIBUTE BY and the comments that libpg_query misreads are never grammatical, so other
  // statements do not pay for the search.
  if (!statements.GetStatus().HasCode(sql_state::kSyntaxError)) return statements;
  ASSIGN_OR_RETURN(const auto clauses, ExtractDistributionClauses(text));
  const std::string uncommented_text = ReplaceCommentsBySpaces(text);
  if (clauses.empty() && uncommented_text == text) return statements;
  return ParseStandardText(uncommented_text, text, clauses);
}

}  // namespace

Result<std::vector<ast::StatementPointer>> ParseStatements(std::string_view text) {
  if (text.size() > kMaxSqlTextSize) {
    return MakeError(sql_state::kProgramLimitExceeded,
                     "SQL text of {} bytes exceeds the limit of {} bytes", text.size(),
                     kMaxSqlTextSize);
  }
  AddPlanningWork(kParseCostPerByte * text.size());  // For the text of a view.
  if (text.size() <= kMaxOnLoopTextSize) return ParseWithoutCheckpoints(std::string(text));
  return RunOffLoop(OffLoopWork::kFunctionCall, [copy = std::string(text)]() mutable {
    return ParseWithoutCheckpoints(std::move(copy));
  });
}

std::vector<Keyword> ListKeywords() {
  std::vector<Keyword> keywords;
  keywords.reserve(ScanKeywords.num_keywords);
  for (int index = 0; index < ScanKeywords.num_keywords; ++index)
    keywords.push_back(
        {GetScanKeyword(index, &ScanKeywords), "UCTR"[ScanKeywordCategories[index]]});
  return keywords;
}

std::string QuoteIdentifier(std::string_view name) {
  const std::string terminated_name(name);
  const MemoryContext memory = pg_query_enter_memory_context();
  std::string quoted = quote_identifier(terminated_name.c_str());
  pg_query_exit_memory_context(memory);
  return quoted;
}

}  // namespace snapshard::sql
