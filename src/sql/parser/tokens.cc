#include "sql/parser/tokens.h"

#include <absl/strings/ascii.h>
#include <pg_query.h>
#include <pg_query/pg_query.pb-c.h>

#include <algorithm>
#include <cstring>
#include <map>
#include <set>
#include <span>

#include "common/computation.h"
#include "sql/parser/parser.h"
#include "sql/parser/sql_scanner.h"

namespace snapshard::sql {
namespace {

constexpr size_t kScanCostPerByte = 64;  // For AddWork().

struct Token {
  uint32_t offset = 0;
  std::string_view text;
  int parenthesis_depth = 0;  // A parenthesis has the depth outside it.
  bool is_word = false;       // An identifier or a keyword.
  bool can_be_alias = false;

  bool Is(std::string_view word) const {
    return std::ranges::equal(text, word, {},
                              [](char character) { return absl::ascii_tolower(character); });
  }
};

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
      const bool is_word = token->token == PG_QUERY__TOKEN__IDENT ||
                           token->token == PG_QUERY__TOKEN__UIDENT ||
                           token->keyword_kind != PG_QUERY__KEYWORD_KIND__NO_KEYWORD;
      tokens.push_back(
          {static_cast<uint32_t>(token->start), spelling, depth, is_word,
           is_word && token->keyword_kind <= PG_QUERY__KEYWORD_KIND__COL_NAME_KEYWORD});
      if (spelling == "(") ++depth;
    }
    pg_query__scan_result__free_unpacked(result, nullptr);
  }
  pg_query_free_scan_result(scan);
  return tokens;
}

// Omits comments. Returns no tokens if `text` has a lexical error.
std::vector<Token> ScanTokens(std::string_view text) {
  AddWork(kScanCostPerByte * text.size());
  if (text.size() <= kMaxOnLoopTextSize) return RunLexer(text);
  std::vector<Token> tokens =
      RunOffLoop(OffLoopWork::kFunctionCall, [copy = std::string(text)] { return RunLexer(copy); });
  for (Token& token : tokens) token.text = text.substr(token.offset, token.text.size());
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

// Inserts a space if `text` would otherwise continue the word at the end of `output`.
void AppendTokens(std::string& output, std::string_view text) {
  const auto is_word_character = [](unsigned char byte) {
    return absl::ascii_isalnum(byte) || byte == '_' || byte == '$' || byte >= 0x80;
  };
  if (!output.empty() && !text.empty() && is_word_character(output.back()) &&
      is_word_character(text.front())) {
    output += ' ';
  }
  output += text;
}

class QueryRewriter {
 public:
  explicit QueryRewriter(std::string_view text) : text_(text), tokens_(ScanTokens(text)) {}

  std::string ReadLastName(uint32_t offset) const { return ParseName(FindName(offset).second); }

  void ReplaceName(const RelationReplacement& replacement) {
    auto [first, last] = FindName(replacement.offset);
    std::string text = replacement.text;
    if (!replacement.is_name) {
      // Without inheritance, ONLY and * have no effect.
      if (IsToken(first - 1, "only")) {
        --first;
      } else if (IsToken(first - 1, "(") && IsToken(first - 2, "only")) {
        first -= 2;
        ++last;
      } else if (IsToken(last + 1, "*")) {
        ++last;
      }
      if (IsToken(first - 1, "table")) {
        --first;
        text.insert(0, "SELECT * FROM ");
      }
    }
    if (replacement.column_aliases) {
      if (const auto list = FindColumnAliases(replacement.offset)) {
        edits_[list->first] = {list->second, *replacement.column_aliases};
      } else if (!replacement.column_aliases->empty()) {
        suffixes_[FindAlias(last + 1).value_or(last)] = " " + *replacement.column_aliases;
      }
    }
    edits_[first] = {last, std::move(text)};
    if (!replacement.item_alias.empty())
      suffixes_[FindEndOfSelectItem(last)] = " AS " + replacement.item_alias;
  }

  void ReplaceQualifiers(const RelationReplacement& replacement) {
    for (const uint32_t offset : replacement.qualifier_offsets) {
      const auto [first, last] = FindName(offset);
      if (last >= first + 4) {
        edits_[first] = {last - 2, replacement.long_qualifier};
      } else if (!replacement.short_qualifier.empty()) {
        edits_[first] = {first, replacement.short_qualifier};
      }
    }
  }

  void ReplaceStar(uint32_t offset, const std::string& text) {
    const auto [first, last] = FindName(offset);
    edits_[first] = {last, text};
  }

  // `offset` is that of the name in a call with several arguments.
  void CastFirstArgument(uint32_t offset, const std::string& type_name) {
    const size_t opening_index = FindName(offset).second + 1;
    size_t index = opening_index + 1;
    for (int depth = 0; index < tokens_.size() && (depth > 0 || !IsToken(index, ",")); ++index) {
      if (IsToken(index, "(") || IsToken(index, "[")) ++depth;
      if (IsToken(index, ")") || IsToken(index, "]")) --depth;
    }
    edits_[opening_index] = {opening_index, "(CAST("};
    edits_[index] = {index, fmt::format(" AS {}),", type_name)};
  }

  ColumnSyntax AnalyzeColumnSyntax(const std::vector<uint32_t>& relation_offsets) const {
    ColumnSyntax syntax;
    std::vector<size_t> openings;  // The parentheses that are not closed yet.
    size_t last_join = 0;
    for (size_t index = 0; index < tokens_.size(); ++index) {
      const Token& token = tokens_[index];
      syntax.has_star |= token.Is("table") || (token.Is("*") && !IsToken(index - 1, "("));
      if (IsToken(index - 1, ".")) continue;
      if (IsReplaceableStar(index)) syntax.replaceable_star_offsets.insert(token.offset);
      if (token.is_word) syntax.unqualified_names.insert(ParseName(index));
      syntax.has_natural_join |= token.Is("natural");
      if (token.Is("join")) last_join = index;
      if (token.Is("(")) openings.push_back(index);
      if (!token.Is(")")) continue;
      syntax.has_implicit_matching |= last_join > openings.back() &&
                                      !IsToken(openings.back() + 1, "select") &&
                                      FindAlias(index + 1);
      openings.pop_back();
    }
    for (const uint32_t offset : relation_offsets) {
      const auto list = FindColumnAliases(offset);
      if (!list) continue;
      for (size_t index = list->first + 1; index < list->second; index += 2) {
        syntax.has_implicit_matching |= IsToken(index + 1, "uescape");
        syntax.column_aliases[offset].push_back(ParseName(index));
      }
    }
    return syntax;
  }

  std::string GetText() const {
    std::string result;
    size_t offset = 0;
    for (size_t index = 0; index < tokens_.size(); ++index) {
      if (const auto edit = edits_.find(index); edit != edits_.end()) {
        AppendTokens(result, text_.substr(offset, tokens_[index].offset - offset));
        AppendTokens(result, edit->second.text);
        index = edit->second.last_token;
        offset = GetEndOffset(index);
      }
      if (const auto suffix = suffixes_.find(index); suffix != suffixes_.end()) {
        AppendTokens(result, text_.substr(offset, GetEndOffset(index) - offset));
        result.append(suffix->second);
        offset = GetEndOffset(index);
      }
    }
    AppendTokens(result, text_.substr(offset));
    return result;
  }

 private:
  struct Edit {
    size_t last_token = 0;
    std::string text;
  };

  // False for an index that is out of range, including one that has wrapped around.
  bool IsToken(size_t index, std::string_view word) const {
    return index < tokens_.size() && tokens_[index].Is(word);
  }

  // After a dot, a keyword is a name.
  bool IsUnqualifiedToken(size_t index, std::string_view word) const {
    return IsToken(index, word) && !IsToken(index - 1, ".");
  }

  // `(t.*)` and `t.* AS name` are expanded too, but would mean something else with a list.
  bool IsReplaceableStar(size_t first) const {
    const size_t last = FindName(tokens_[first].offset).second;
    return IsToken(last, "*") &&
           (IsToken(last + 1, ",") || IsToken(last + 1, "from") ||
            (IsToken(last + 1, ")") &&
             (!IsToken(first - 1, "(") || IsUnqualifiedToken(first - 2, "row"))));
  }

  // Returns the last token of the innermost select item that contains the token at `index`.
  size_t FindEndOfSelectItem(size_t index) const {
    static constexpr std::string_view kTerminators[] = {
        ",",         ";",     "except", "fetch", "for",   "from",  "group", "having",
        "intersect", "limit", "offset", "order", "union", "where", "window"};
    int depth = tokens_[index].parenthesis_depth;
    for (size_t other = index; other-- > 0;) {
      depth = std::min(depth, tokens_[other].parenthesis_depth);
      if (tokens_[other].parenthesis_depth == depth && IsUnqualifiedToken(other, "select")) break;
    }
    for (; index + 1 < tokens_.size(); ++index) {
      const Token& next = tokens_[index + 1];
      const bool is_terminator = std::ranges::any_of(
          kTerminators, [&](auto word) { return IsUnqualifiedToken(index + 1, word); });
      if (next.parenthesis_depth < depth || (next.parenthesis_depth == depth && is_terminator))
        break;
    }
    return index;
  }

  // Returns the first and the last token of the possibly qualified name at `offset`.
  std::pair<size_t, size_t> FindName(uint32_t offset) const {
    const size_t first =
        std::ranges::lower_bound(tokens_, offset, {}, &Token::offset) - tokens_.begin();
    size_t last = first;
    while (IsToken(last + 1, ".")) last += 2;
    return {first, last};
  }

  // Returns the index of the name, if `[AS] name` starts at `index`.
  std::optional<size_t> FindAlias(size_t index) const {
    if (IsToken(index, "as")) ++index;
    if (index < tokens_.size() && tokens_[index].can_be_alias) return index;
    return std::nullopt;
  }

  // Returns the indexes of the parentheses around the column aliases of the relation at `offset`.
  std::optional<std::pair<size_t, size_t>> FindColumnAliases(uint32_t offset) const {
    const auto [first, last] = FindName(offset);
    const bool has_suffix = IsToken(last + 1, "*") || IsToken(first - 2, "only");
    const std::optional<size_t> alias = FindAlias(has_suffix ? last + 2 : last + 1);
    if (!alias || !IsToken(*alias + 1, "(")) return std::nullopt;
    size_t closing_index = *alias + 2;
    while (closing_index + 1 < tokens_.size() && !IsToken(closing_index, ")")) ++closing_index;
    return std::pair(*alias + 1, closing_index);
  }

  size_t GetEndOffset(size_t index) const {
    const Token& token = tokens_[index];
    if (!Token{.text = text_.substr(token.offset, 3)}.Is("u&\"")) {
      return token.offset + token.text.size();
    }
    // The scanner reports a wrong end for U&"...".
    const size_t end = index + 1 < tokens_.size() ? tokens_[index + 1].offset : text_.size();
    return text_.find_last_of("\"'", end - 1) + 1;
  }

  std::string ParseName(size_t index) const {
    const size_t offset = tokens_[index].offset;
    const std::string_view text = text_.substr(offset, GetEndOffset(index) - offset);
    constexpr size_t kMaxKeywordSize = 32;  // After a dot, a reserved keyword needs no quotes.
    if (text.size() <= kMaxKeywordSize && text.find('"') == std::string_view::npos)
      return absl::AsciiStrToLower(std::string(text));
    return ParseColumnName(text).value_or("");
  }

  std::string_view text_;
  std::vector<Token> tokens_;
  std::map<size_t, Edit> edits_;            // By the index of the first token that each replaces.
  std::map<size_t, std::string> suffixes_;  // By the index of the token that each follows.
};

}  // namespace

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
  for (size_t index = 0; index + 1 < tokens.size(); ++index) {
    const Token& token = tokens[index];
    if (index == 0 || tokens[index - 1].text == ";") is_create = token.Is("create");
    if (!is_create || token.parenthesis_depth != 0) continue;
    if (!token.Is("distribute") || !tokens[index + 1].Is("by")) continue;

    size_t token_count = 0;
    ASSIGN_OR_RETURN(clauses.emplace_back(),
                     ParseDistributionClause(text, std::span(tokens).subspan(index), token_count));
    index += token_count - 1;
    std::fill(text.begin() + token.offset,
              text.begin() + tokens[index].offset + tokens[index].text.size(), ' ');
  }
  return clauses;
}

std::optional<uint32_t> FindViewQueryOffset(std::string_view statement_text) {
  const std::vector<Token> tokens = ScanTokens(statement_text);
  for (size_t index = 1; index + 1 < tokens.size(); ++index) {
    if (tokens[index - 1].Is("recursive") && tokens[index].Is("view")) break;
    if (tokens[index].parenthesis_depth == 0 && tokens[index].Is("as") &&
        tokens[index - 1].text != ".") {
      return tokens[index + 1].offset;
    }
  }
  return std::nullopt;
}

size_t GetLiteralSize(std::string_view query_text, uint32_t offset) {
  std::string_view text = query_text.substr(offset);
  const std::vector<Token> tokens = ScanTokens(text);
  const size_t token_count = tokens.size() > 1 && tokens[1].Is("uescape") ? 3 : 1;
  if (token_count < tokens.size()) text = text.substr(0, tokens[token_count].offset);
  return text.find_last_not_of(" \t\r\n") + 1;
}

std::vector<std::string> ReadRelationNames(std::string_view query_text,
                                           const std::vector<uint32_t>& offsets) {
  if (offsets.empty()) return {};
  const QueryRewriter rewriter(query_text);
  std::vector<std::string> names;
  names.reserve(offsets.size());
  for (const uint32_t offset : offsets) names.push_back(rewriter.ReadLastName(offset));
  return names;
}

ColumnSyntax AnalyzeColumnSyntax(std::string_view query_text,
                                 const std::vector<uint32_t>& relation_offsets) {
  return QueryRewriter(query_text).AnalyzeColumnSyntax(relation_offsets);
}

std::string ReplaceRelationNames(std::string_view query_text,
                                 const std::vector<RelationReplacement>& replacements,
                                 const std::map<uint32_t, std::string>& star_texts,
                                 const std::map<uint32_t, std::string>& nullif_types) {
  QueryRewriter rewriter(query_text);
  for (const RelationReplacement& replacement : replacements) {
    rewriter.ReplaceName(replacement);
    rewriter.ReplaceQualifiers(replacement);
  }
  for (const auto& [offset, text] : star_texts) rewriter.ReplaceStar(offset, text);
  for (const auto& [offset, type] : nullif_types) rewriter.CastFirstArgument(offset, type);
  return rewriter.GetText();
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
