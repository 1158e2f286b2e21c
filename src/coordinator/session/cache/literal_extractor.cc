#include "coordinator/session/cache/literal_extractor.h"

#include <algorithm>
#include <charconv>
#include <limits>

#include "common/functional.h"
#include "sql/parser/parser.h"
#include "sql/types/value_io.h"

namespace snapshard {
namespace {

namespace ast = sql::ast;
using TokenKind = SqlToken::Kind;

// Collects the positions of the literals that can become parameters.
class LiteralFinder {
 public:
  std::vector<ast::Position> FindPositions(const ast::Query& query) && {
    std::visit(Overloaded{[&](const ast::Select& select) { Visit(select.where); },
                          [&](const ast::Delete& deletion) { Visit(deletion.where); },
                          [&](const ast::Update& update) { VisitUpdate(update); },
                          [&](const ast::Insert& insert) { VisitInsert(insert); },
                          [](const auto& /*other*/) {}},
               query.body);
    std::ranges::sort(positions_);
    return std::move(positions_);
  }

 private:
  void VisitUpdate(const ast::Update& update) {
    for (const ast::Assignment& assignment : update.assignments) Visit(assignment.value);
    Visit(update.where);
  }

  void VisitInsert(const ast::Insert& insert) {
    const auto* values = insert.source ? std::get_if<ast::Values>(&insert.source->body) : nullptr;
    if (values == nullptr) return;
    for (const ast::ExpressionList& row : values->rows) Visit(row);
  }

  void Visit(const ast::ExpressionList& expressions) {
    for (const ast::ExpressionPointer& expression : expressions) Visit(expression);
  }

  void Visit(const ast::ExpressionPointer& expression) {
    if (expression == nullptr) return;
    if (const auto* literal = expression->GetIf<ast::Literal>()) {
      if (literal->kind >= ast::Literal::Kind::kInteger && expression->position > 0) {
        positions_.push_back(expression->position);
      }
    } else if (const auto* operation = expression->GetIf<ast::Operator>()) {
      // A constant pattern can be compiled once, or become a key range.
      if (operation->name.find_first_not_of("=<>+-*/|") != std::string::npos) return;
      Visit(operation->left);
      Visit(operation->right);
    } else if (const auto* logical = expression->GetIf<ast::Logical>()) {
      Visit(logical->operands);
    } else if (const auto* between = expression->GetIf<ast::Between>()) {
      Visit(between->lower);
      Visit(between->upper);
    } else if (const auto* list = expression->GetIf<ast::InList>()) {
      Visit(list->elements);
    } else if (const auto* cast = expression->GetIf<ast::Cast>()) {
      // In `date '2024-01-01'` the cast precedes its operand, and the grammar needs a literal.
      if (cast->type.modifiers.empty() && expression->position > cast->operand->position)
        Visit(cast->operand);
    }
  }

  std::vector<ast::Position> positions_;
};

// Returns false for the integers whose type depends on a preceding minus sign, or that are numeric.
bool AddLiteral(TokenKind kind, std::string_view text, ExtractedLiterals& literals) {
  std::string& value = literals.texts.emplace_back();
  if (kind == TokenKind::kString) {
    literals.types.emplace_back();
    for (size_t index = 1; index + 1 < text.size(); index += text[index] == '\'' ? 2 : 1) {
      value.push_back(text[index]);
    }
    return true;
  }
  value = text;
  if (kind == TokenKind::kDecimal) {
    literals.types.emplace_back(sql::TypeId::kNumeric);
    return true;
  }
  constexpr int64_t kMaxInt4 = std::numeric_limits<int32_t>::max();
  int64_t number = 0;
  const bool fits = std::from_chars(text.begin(), text.end(), number).ec == std::errc();
  literals.types.emplace_back(number <= kMaxInt4 ? sql::TypeId::kInt4 : sql::TypeId::kInt8);
  return fits && number != kMaxInt4 + 1;
}

}  // namespace

std::optional<ParameterizedText> LiteralExtractor::ExtractLiterals(std::string_view text) {
  if (text.size() > kMaxTextSize || !ScanLiterals(text) || !sql::ValidateUtf8(text).IsOk())
    return std::nullopt;
  auto entry = shapes_.find(shape_key_);
  if (entry == shapes_.end()) {
    std::optional<Shape> shape = AnalyzeShape(text);
    if (!shape) return std::nullopt;
    if (shapes_.size() == kMaxShapeCount) shapes_.clear();
    entry = shapes_.emplace(shape_key_, *std::move(shape)).first;
  }
  const Shape& shape = entry->second;
  if (shape.parameters.empty()) return std::nullopt;

  ParameterizedText result;
  result.text.reserve(text.size() + 4 * shape.parameters.size());
  result.statements.resize(shape.statement_count);
  size_t copied_size = 0;
  for (const auto [literal_index, statement_index] : shape.parameters) {
    const SqlToken& token = literals_[literal_index];
    ExtractedLiterals& literals = result.statements[statement_index];
    if (!AddLiteral(token.kind, text.substr(token.offset, token.size), literals))
      return std::nullopt;
    result.text.append(text.substr(copied_size, token.offset - copied_size))
        .append(" $")
        .append(fmt::format_int(literals.types.size()).c_str())
        .push_back(' ');
    copied_size = token.offset + token.size;
  }
  result.text.append(text.substr(copied_size));
  return result;
}

bool LiteralExtractor::ScanLiterals(std::string_view text) {
  literals_.clear();
  shape_key_.clear();
  size_t copied_size = 0;
  SqlScanner scanner(text);
  while (const std::optional<SqlToken> token = scanner.ReadToken()) {
    if (token->kind == TokenKind::kParameter) return false;
    if (token->kind == TokenKind::kComment || token->kind == TokenKind::kSemicolon) continue;
    literals_.push_back(*token);
    // Valid text has no zero byte, so it cannot imitate this placeholder.
    shape_key_.append(text.substr(copied_size, token->offset - copied_size))
        .append({'\0', static_cast<char>(token->kind)});
    copied_size = token->offset + token->size;
  }
  shape_key_.append(text.substr(copied_size));
  return !literals_.empty();
}

std::optional<LiteralExtractor::Shape> LiteralExtractor::AnalyzeShape(std::string_view text) const {
  const Result<std::vector<ast::StatementPointer>> statements = sql::ParseStatements(text);
  if (!statements.IsOk()) return std::nullopt;
  Shape shape{.statement_count = statements->size()};
  for (size_t statement_index = 0; statement_index < statements->size(); ++statement_index) {
    const ast::Statement& statement = *(*statements)[statement_index];
    if (statement.GetIf<ast::TransactionControl>() != nullptr) continue;
    const auto* query = statement.GetIf<ast::Query>();
    if (query == nullptr) return Shape();
    for (const ast::Position position : LiteralFinder().FindPositions(*query)) {
      // The position of a negative number is that of its sign.
      const auto token = std::ranges::lower_bound(literals_, position - 1, {}, &SqlToken::offset);
      if (token == literals_.end() || token->kind == TokenKind::kOtherLiteral) continue;
      shape.parameters.emplace_back(token - literals_.begin(), statement_index);
    }
  }
  shape.parameters.erase(std::ranges::unique(shape.parameters).begin(), shape.parameters.end());
  return shape;
}

}  // namespace snapshard
