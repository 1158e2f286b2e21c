#include "sql/types/json_parser.h"

#include "common/computation.h"
#include "common/query_memory.h"
#include "sql/types/text.h"

namespace snapshard::sql {
namespace {

// Of a child in its container's vectors, which double as they grow.
constexpr int64_t kChildMemorySize = 96;
constexpr size_t kChildCost = 64;  // For AddWork().

class JsonParser {
 public:
  explicit JsonParser(std::string_view text) : rest_(text) {}

  Status ExpectEnd() {
    SkipWhitespace();
    return rest_.empty() ? Status() : MakeTokenError();
  }

  Status SkipValue() {
    ASSIGN_OR_RETURN(const JsonKind kind, PeekKind());
    if (kind == JsonKind::kArray || kind == JsonKind::kObject) {
      return ParseChildren(kind, nullptr, [&] { return SkipValue(); });
    }
    return ParseScalar(kind, nullptr);
  }

  Result<Jsonb> ParseValue() {
    ASSIGN_OR_RETURN(const JsonKind kind, PeekKind());
    std::string text;
    if (kind == JsonKind::kArray || kind == JsonKind::kObject) {
      MemoryCharge memory_charge;
      std::vector<Jsonb> elements;
      std::vector<Jsonb::Member> members;
      RETURN_IF_ERROR(ParseChildren(kind, &text, [&]() -> Status {
        ASSIGN_OR_RETURN(Jsonb child, ParseValue());
        memory_charge.AddSize(kChildMemorySize + 2 * std::ssize(child.bytes));
        AddWork(kChildCost + child.bytes.size());
        if (kind == JsonKind::kArray) {
          elements.push_back(std::move(child));
        } else {
          members.push_back({std::exchange(text, {}), std::move(child)});
        }
        return {};
      }));
      return kind == JsonKind::kArray ? Jsonb::FromElements(elements) : Jsonb::FromMembers(members);
    }
    RETURN_IF_ERROR(ParseScalar(kind, &text));
    if (kind == JsonKind::kNumber) {
      ASSIGN_OR_RETURN(const Numeric number, Numeric::Parse(text));
      // An exponent expands to its digits, so a short text can describe a huge value.
      expanded_size_ += (text = number.ToString()).size();
      if (expanded_size_ > Value::kMaxStringSize) return MakeStringSizeError();
    }
    return Jsonb::FromScalar(kind, text);
  }

  Result<JsonOutline> ParseOutline() {
    JsonOutline outline;
    ASSIGN_OR_RETURN(outline.kind, PeekKind());
    if (outline.kind != JsonKind::kArray && outline.kind != JsonKind::kObject) {
      RETURN_IF_ERROR(ParseScalar(outline.kind, &outline.string_value));
      return outline;
    }
    std::string key;
    MemoryCharge memory_charge;
    RETURN_IF_ERROR(ParseChildren(outline.kind, &key, [&]() -> Status {
      SkipWhitespace();
      const char* start = rest_.begin();
      RETURN_IF_ERROR(SkipValue());
      memory_charge.AddSize(kChildMemorySize);
      AddWork(kChildCost);
      outline.children.push_back({std::exchange(key, {}), {start, rest_.begin()}});
      return {};
    }));
    return outline;
  }

 private:
  Error MakeTokenError() const {
    Error error =
        MakeError(sql_state::kInvalidTextRepresentation, "invalid input syntax for type json");
    error.detail = rest_.empty() ? "The input string ended unexpectedly."
                                 : fmt::format("Unexpected \"{}\".", TakeCharacters(rest_, 20));
    return error;
  }

  void SkipWhitespace() {
    ConsumeWhile(rest_, [](char byte) { return IsSpace(byte) && byte != '\f' && byte != '\v'; });
  }

  bool ConsumeToken(char expected) {
    SkipWhitespace();
    return ConsumeByte(rest_, expected);
  }

  Result<JsonKind> PeekKind() {
    SkipWhitespace();
    if (rest_.starts_with('"')) return JsonKind::kString;
    if (rest_.starts_with('{')) return JsonKind::kObject;
    if (rest_.starts_with('[')) return JsonKind::kArray;
    if (rest_.starts_with("true")) return JsonKind::kTrue;
    if (rest_.starts_with("false")) return JsonKind::kFalse;
    if (rest_.starts_with("null")) return JsonKind::kNull;
    if (rest_.empty()) return MakeTokenError();
    return JsonKind::kNumber;
  }

  // Appends each key to `key`, unless it is null, before it calls `parse_child`.
  template <typename ParseChild>
  Status ParseChildren(JsonKind kind, std::string* key, ParseChild parse_child) {
    if (depth_ == kMaxJsonDepth) return MakeJsonDepthError();
    rest_.remove_prefix(1);
    const char closing_bracket = kind == JsonKind::kObject ? '}' : ']';
    if (ConsumeToken(closing_bracket)) return {};
    ++depth_;
    do {
      if (kind == JsonKind::kObject) {
        RETURN_IF_ERROR(ParseString(key));
        if (!ConsumeToken(':')) return MakeTokenError();
      }
      RETURN_IF_ERROR(parse_child());
    } while (ConsumeToken(','));
    --depth_;
    return ConsumeToken(closing_bracket) ? Status() : MakeTokenError();
  }

  // Stores a string or a number in `text`, unless it is null.
  Status ParseScalar(JsonKind kind, std::string* text) {
    if (kind == JsonKind::kString) return ParseString(text);
    if (kind != JsonKind::kNumber) {
      rest_.remove_prefix(kind == JsonKind::kFalse ? 5 : 4);
      return {};
    }
    const char* start = rest_.begin();
    const auto consume_digits = [&] { return !ConsumeWhile(rest_, IsDigit).empty(); };
    ConsumeByte(rest_, '-');
    if (!ConsumeByte(rest_, '0') && !consume_digits()) return MakeTokenError();
    if (ConsumeByte(rest_, '.') && !consume_digits()) return MakeTokenError();
    if (ConsumeByte(rest_, 'e') || ConsumeByte(rest_, 'E')) {
      ConsumeSign(rest_);
      if (!consume_digits()) return MakeTokenError();
    }
    if (text != nullptr) text->assign(start, rest_.begin());
    return {};
  }

  Status ParseString(std::string* text) {
    if (!ConsumeToken('"')) return MakeTokenError();
    while (true) {
      const std::string_view run = ConsumeWhile(rest_, [](char byte) {
        return static_cast<uint8_t>(byte) >= ' ' && byte != '"' && byte != '\\';
      });
      if (text != nullptr) *text += run;
      if (ConsumeByte(rest_, '"')) return {};
      ASSIGN_OR_RETURN(const char32_t code_unit, ParseEscape());
      if (text != nullptr) RETURN_IF_ERROR(AppendEscapedCharacter(code_unit, *text));
    }
  }

  Result<char32_t> ParseEscape() {
    if (!ConsumeByte(rest_, '\\') || rest_.empty()) return MakeTokenError();
    if (!ConsumeByte(rest_, 'u')) {
      const size_t index = std::string_view("\"\\/bfnrt").find(rest_[0]);
      if (index == std::string_view::npos) return MakeTokenError();
      rest_.remove_prefix(1);
      return U"\"\\/\b\f\n\r\t"[index];
    }
    char32_t code_unit = 0;
    for (int index = 0; index < 4; ++index, rest_.remove_prefix(1)) {
      if (rest_.empty() || ParseHexDigit(rest_[0]) < 0) return MakeTokenError();
      code_unit = code_unit * 16 + ParseHexDigit(rest_[0]);
    }
    return code_unit;
  }

  // Consumes the second half of a surrogate pair.
  Status AppendEscapedCharacter(char32_t code_point, std::string& text) {
    if (code_point == 0) {
      return MakeError(sql_state::kUntranslatableCharacter, "unsupported Unicode escape sequence");
    }
    if (code_point >= 0xd800 && code_point <= 0xdfff) {
      ASSIGN_OR_RETURN(const char32_t low, ParseEscape());
      if (code_point >= 0xdc00 || low < 0xdc00 || low > 0xdfff) return MakeTokenError();
      code_point = 0x10000 + ((code_point - 0xd800) << 10) + (low - 0xdc00);
    }
    AppendCharacter(code_point, text);
    return {};
  }

  std::string_view rest_;
  int depth_ = 0;
  size_t expanded_size_ = 0;
};

}  // namespace

Error MakeJsonDepthError() {
  return MakeError(sql_state::kStatementTooComplex, "JSON nesting depth exceeds the limit of {}",
                   kMaxJsonDepth);
}

Status ValidateJson(std::string_view text) {
  JsonParser parser(text);
  RETURN_IF_ERROR(parser.SkipValue());
  return parser.ExpectEnd();
}

Result<Jsonb> ParseJsonb(std::string_view text) {
  JsonParser parser(text);
  ASSIGN_OR_RETURN(Jsonb json, parser.ParseValue());
  RETURN_IF_ERROR(parser.ExpectEnd());
  return json;
}

Result<JsonOutline> ParseJsonOutline(std::string_view text) {
  return JsonParser(text).ParseOutline();
}

}  // namespace snapshard::sql
