#include "sql/parser/tokens.h"

#include <absl/strings/ascii.h>
#include <pg_query.h>
#include <pg_query/pg_query.pb-c.h>

#include <algorithm>
#include <cstring>
#include <span>

#include "common/computation.h"
#include "sql/parser/parser.h"
#include "sql/parser/sql_scanner.h"

namespace snapshard::sql {
namespace {

constexpr size_t kScanCostPerByte = 64;  // For AddWork().

std::vector<Token> RunLexer(std::string_view text) {
  const PgQueryScanResult scan = pg_query_scan(std::string(text).c_str());
  std::vector<Token> tokens;
  if (scan.error == nullptr) {
    PgQuery__ScanResult* result = pg_query__scan_result__unpack(
        nullptr, scan.pbuf.len, reinterpret_cast<const uint8_t*>(scan.pbuf.data));
    int depth = 0;
    for (const PgQuery__ScanToken* token : std::span(result->tokens, result->n_tokens)) {
      if (token->token == PG_QUERY__TOKEN__SQL_COMMENT) continue;
      if (token->token == PG_QUERY__TOKEN__C_COMMENT) continue;
      // The end of a U&"..." token can precede its start.
      const auto spelling = text.substr(token->start, std::max(token->end - token->start, 0));
      if (spelling == ")") --depth;
      tokens.push_back({static_cast<uint32_t>(token->start), spelling, depth});
      if (spelling == "(") ++depth;
    }
    pg_query__scan_result__free_unpacked(result, nullptr);
  }
  pg_query_free_scan_result(scan);
  return tokens;
}

size_t CountRescannedBytes(std::string_view text) {
  constexpr std::string_view kOperatorCharacters = "~!@#^&|`?+-*/%<>=";
  size_t byte_count = 0;
  size_t restart_count = 0;  // In the current sequence of operator characters.
  size_t offset = 0;
  const auto advance_to = [&](size_t end_offset, bool counts_signs, bool counts_comments) {
    for (; offset < end_offset; ++offset) {
      const char byte = text[offset];
      if ((counts_signs && (byte == '+' || byte == '-')) ||
          (counts_comments && text.substr(offset).starts_with("/*"))) {
        ++restart_count;
      } else if (restart_count > 0 && kOperatorCharacters.find(byte) == std::string_view::npos) {
        restart_count = 0;
      }
      byte_count += restart_count;
    }
  };
  SqlScanner scanner(text);
  while (true) {
    const std::optional<SqlToken> token = scanner.ReadToken();
    advance_to(token ? token->offset : text.size(), /*counts_signs=*/true,
               /*counts_comments=*/true);
    if (!token) return byte_count;
    advance_to(offset + token->size, /*counts_signs=*/false,
               /*counts_comments=*/text[offset] == '/');
  }
}

// Lets the grammar fold the case and decode the quoting.
std::optional<std::string> ParseColumnName(std::string_view text) {
  const auto statements = ParseStatements(fmt::format("COPY t ({}) FROM STDIN", text));
  if (!statements.IsOk()) return std::nullopt;
  return statements->front()->GetIf<ast::Copy>()->columns.front();
}

// `tokens` starts at DISTRIBUTE. Sets `token_count` to the length of the clause.
Result<DistributionClause> ParseDistributionClause(std::string_view text,
                                                   std::span<const Token> tokens,
                                                   size_t& token_count) {
  DistributionClause clause{.position = tokens[0].offset + 1};
  const auto is_token = [&](size_t index, std::string_view word) {
    return index < tokens.size() && tokens[index].Is(word);
  };
  if (is_token(2, "replication")) {
    clause.distribution.is_replicated = true;
    token_count = 3;
    return clause;
  }
  if (is_token(2, "hash") && is_token(3, "(") && is_token(5, ")")) {
    const uint32_t offset = tokens[4].offset;
    if (auto name = ParseColumnName(text.substr(offset, tokens[5].offset - offset))) {
      clause.distribution.column = {.name = *std::move(name), .position = offset + 1};
      token_count = 6;
      return clause;
    }
  }
  const bool is_other_method = is_token(2, "roundrobin") || is_token(2, "modulo");
  return Error{.code = is_other_method ? sql_state::kFeatureNotSupported : sql_state::kSyntaxError,
               .message = is_other_method
                              ? fmt::format("DISTRIBUTE BY {} is not supported",
                                            absl::AsciiStrToUpper(std::string(tokens[2].text)))
                              : "syntax error in DISTRIBUTE BY",
               .hint = "Use DISTRIBUTE BY HASH (column) or DISTRIBUTE BY REPLICATION.",
               .position = clause.position};
}

// Returns the last part of the possibly qualified name at `offset` in `text`.
std::string ReadLastName(std::string_view text, std::span<const Token> tokens, uint32_t offset) {
  size_t index = std::ranges::lower_bound(tokens, offset, {}, &Token::offset) - tokens.begin();
  while (index + 2 < tokens.size() && tokens[index + 1].Is(".")) index += 2;
  // The scanner reports a wrong end for U&"...", so the name extends to the next token.
  if (index + 1 < tokens.size()) text = text.substr(0, tokens[index + 1].offset);
  return ParseColumnName(fmt::format("{}\n", text.substr(tokens[index].offset))).value_or("");
}

}  // namespace

std::vector<Token> ScanTokens(std::string_view text) {
  AddWork(kScanCostPerByte * text.size());
  if (text.size() <= kMaxOnLoopTextSize) return RunLexer(text);
  std::vector<Token> tokens =
      RunOffLoop(OffLoopWork::kFunctionCall, [copy = std::string(text)] { return RunLexer(copy); });
  for (Token& token : tokens) token.text = text.substr(token.offset, token.text.size());
  return tokens;
}

Status CheckLexerCost(std::string_view text) {
  constexpr size_t kMaxRescannedSize = kMaxSqlTextSize;
  if (text.size() * text.size() <= kMaxRescannedSize ||
      CountRescannedBytes(text) <= kMaxRescannedSize)
    return {};
  Error error = MakeError(sql_state::kStatementTooComplex,
                          "statement has too many consecutive signs or comment delimiters");
  error.hint = "Separate them with spaces.";
  return error;
}

Result<std::vector<DistributionClause>> ExtractDistributionClauses(std::string& text) {
  std::vector<DistributionClause> clauses;
  if (strcasestr(text.c_str(), "distribute") == nullptr) return clauses;
  const std::vector<Token> tokens = ScanTokens(text);
  bool is_create = false;
  bool is_alter = false;
  for (size_t index = 0; index + 1 < tokens.size(); ++index) {
    const Token& token = tokens[index];
    if (index == 0 || tokens[index - 1].text == ";") {
      is_create = token.Is("create");
      is_alter = token.Is("alter") && tokens[index + 1].Is("table");
    }
    if (!(is_create || is_alter) || token.parenthesis_depth != 0) continue;
    if (!token.Is("distribute") || !tokens[index + 1].Is("by")) continue;

    size_t token_count = 0;
    ASSIGN_OR_RETURN(clauses.emplace_back(),
                     ParseDistributionClause(text, std::span(tokens).subspan(index), token_count));
    index += token_count - 1;
    std::fill(text.begin() + token.offset,
              text.begin() + tokens[index].offset + tokens[index].text.size(), ' ');
    if (is_alter)
      std::ranges::copy(std::string_view("SET WITHOUT OIDS"), text.begin() + token.offset);
  }
  return clauses;
}

bool IsRecursiveView(std::string_view statement_text) {
  const std::vector<Token> tokens = ScanTokens(statement_text);
  const auto view =
      std::ranges::find_if(tokens, [](const Token& token) { return token.Is("view"); });
  return view != tokens.begin() && std::prev(view)->Is("recursive");
}

std::vector<std::string> ReadRelationNames(std::string_view query_text,
                                           const std::vector<uint32_t>& offsets) {
  if (offsets.empty()) return {};
  const std::vector<Token> tokens = ScanTokens(query_text);
  std::vector<std::string> names;
  names.reserve(offsets.size());
  for (const uint32_t offset : offsets) names.push_back(ReadLastName(query_text, tokens, offset));
  return names;
}

std::string GetStatementName(std::string_view statement_text) {
  static constexpr std::string_view kIncompleteWords[] = {
      "access",       "alter", "constraint", "create",  "default", "drop",     "event", "foreign",
      "materialized", "or",    "reassign",   "refresh", "replace", "security", "set",   "text"};
  std::string name;
  for (const Token& token : ScanTokens(statement_text)) {
    if (!token.Is("or") && !token.Is("replace")) {
      name.append(name.empty() ? "" : " ").append(token.text);
    }
    if (std::ranges::none_of(kIncompleteWords, [&](auto word) { return token.Is(word); })) break;
  }
  return absl::AsciiStrToUpper(name);
}

}  // namespace snapshard::sql
