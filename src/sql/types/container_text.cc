#include "sql/types/container_text.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <charconv>
#include <utility>

#include "common/preemptible_copy.h"
#include "sql/types/text.h"
#include "sql/types/value_vector.h"

namespace snapshard::sql {
namespace {

constexpr int kMaxContainerDepth = 10;
constexpr size_t kMaxContainerMemorySize = size_t{1} << 30;

Status CheckMemorySize(size_t size) {
  if (size <= kMaxContainerMemorySize) return {};
  return MakeError(sql_state::kProgramLimitExceeded, "value size exceeds the limit of {} bytes",
                   kMaxContainerMemorySize);
}

Result<Value> CheckMemorySize(Value container) {
  RETURN_IF_ERROR(CheckMemorySize(container.GetMemorySize()));
  return container;
}

Status CheckArrayBounds(int64_t lower_bound, int64_t element_count) {
  if (std::cmp_less_equal(element_count, kMaxArraySize) && lower_bound >= INT32_MIN &&
      lower_bound + element_count <= INT32_MAX)
    return {};
  return MakeError(sql_state::kProgramLimitExceeded, "array size exceeds the maximum allowed ({})",
                   kMaxArraySize);
}

bool IsNullKeyword(const std::string& text) { return absl::EqualsIgnoreCase(text, "null"); }

class ArrayParser {
 public:
  ArrayParser(Type element_type, std::string_view text, const SessionSettings& settings)
      : element_type_(element_type), text_(text), rest_(text), settings_(settings) {}

  Result<Value> Parse() {
    std::optional<int32_t> lower_bound;
    std::optional<int32_t> upper_bound;
    if (ConsumeToken('[')) {
      upper_bound = ParseBound();
      lower_bound = ConsumeToken(':') ? std::exchange(upper_bound, ParseBound()) : 1;
      if (!lower_bound || !upper_bound || !ConsumeToken(']')) return MakeFormatError();
      if (ConsumeToken('[')) return MakeMultidimensionalArrayError();
      if (!ConsumeToken('=')) return MakeFormatError();
    }
    if (!ConsumeToken('{')) return MakeFormatError();
    if (ConsumeToken('{')) return MakeMultidimensionalArrayError();
    std::vector<Value> elements;
    if (!ConsumeToken('}')) {
      MemoryCharge memory_charge;
      do {
        ASSIGN_OR_RETURN(AppendValue(elements, memory_charge), ParseElement());
      } while (ConsumeToken(',') && elements.size() <= kMaxArraySize);
      if (!ConsumeToken('}') && elements.size() <= kMaxArraySize) return MakeFormatError();
    }
    const bool has_declared_size =
        !upper_bound || int64_t{*upper_bound} - *lower_bound + 1 == std::ssize(elements);
    ASSIGN_OR_RETURN(Value array, MakeArray(std::move(elements), lower_bound.value_or(1)));
    if (!has_declared_size || !TrimWhitespace(rest_).empty()) return MakeFormatError();
    return array;
  }

 private:
  Error MakeFormatError() const {
    return MakeError(sql_state::kInvalidTextRepresentation, "malformed array literal: \"{}\"",
                     text_);
  }

  bool ConsumeToken(char expected) {
    ConsumeWhile(rest_, IsSpace);
    return ConsumeByte(rest_, expected);
  }

  std::optional<int32_t> ParseBound() {
    int32_t bound = 0;
    const auto [end, error] = std::from_chars(rest_.begin(), rest_.end(), bound);
    rest_.remove_prefix(end - rest_.begin());
    return error == std::errc() ? std::optional(bound) : std::nullopt;
  }

  Result<Value> ParseElement() {
    const bool is_quoted = ConsumeToken('"');
    const std::string_view delimiters = is_quoted ? "\"" : "\"{},";
    std::string text;
    bool has_escape = false;
    size_t significant_size = 0;  // Excludes unquoted trailing whitespace.
    while (!rest_.empty() && delimiters.find(rest_[0]) == std::string_view::npos) {
      const bool is_escaped = ConsumeByte(rest_, '\\');
      if (rest_.empty()) return MakeFormatError();
      has_escape |= is_escaped;
      text.push_back(rest_[0]);
      if (is_quoted || is_escaped || !IsSpace(rest_[0])) significant_size = text.size();
      rest_.remove_prefix(1);
    }
    text.resize(significant_size);
    if (is_quoted ? !ConsumeByte(rest_, '"') : text.empty()) return MakeFormatError();
    if (!is_quoted && !has_escape && IsNullKeyword(text)) return Value();
    return ParseText(element_type_, text, settings_);
  }

  Type element_type_;
  std::string_view text_;
  std::string_view rest_;
  const SessionSettings& settings_;
};

Result<Value> ParseVectorText(Type element_type, std::string_view text) {
  std::vector<Value> elements;
  for (ConsumeWhile(text, IsSpace); !text.empty(); ConsumeWhile(text, IsSpace)) {
    const std::string_view element = ConsumeWhile(text, [](char byte) { return !IsSpace(byte); });
    ASSIGN_OR_RETURN(elements.emplace_back(), ParseText(element_type, element, {}));
  }
  return MakeArray(std::move(elements), 0);
}

// Quotes `text`, which is that of `item`, if `is_quoted`, or if it is empty or contains whitespace
// or `special_bytes`. An array escapes with a backslash, and a record by doubling.
void AppendItem(const Value& item, const std::string& text, std::string_view special_bytes,
                bool is_quoted, bool is_array, std::string& output) {
  // Each level of nesting can double the text, so the memory size of `item` does not bound it.
  const bool is_nested =
      item.GetKind() == ValueKind::kArray || item.GetKind() == ValueKind::kRecord;
  MemoryCharge memory_charge;
  if (is_nested) {
    memory_charge.SetSize(static_cast<int64_t>(output.size() + 3 * text.size()));
    AddWork(text.size());  // Fails before the allocation.
  }
  is_quoted |= text.empty() || text.find_first_of(special_bytes) != std::string::npos ||
               std::ranges::any_of(text, IsSpace);
  if (!is_quoted) {
    output += text;
    return;
  }
  output.push_back('"');
  const auto append_escaped = [&](std::string_view part) {
    for (const char byte : part) {
      if (byte == '"' || byte == '\\') output.push_back(is_array ? '\\' : byte);
      output.push_back(byte);
    }
  };
  is_nested ? CopyPreemptibly(text, append_escaped) : append_escaped(text);
  output.push_back('"');
}

}  // namespace

int GetContainerDepth(const Value& value) {
  const bool is_array = value.GetKind() == ValueKind::kArray;
  if (!is_array && value.GetKind() != ValueKind::kRecord) return 0;
  int depth = 0;
  for (const Value& item : is_array ? value.AsArray().elements : value.AsRecord().fields) {
    depth = std::max(depth, GetContainerDepth(item));
  }
  return depth + 1;
}

Result<Value> MakeArray(std::vector<Value> elements, int64_t lower_bound) {
  RETURN_IF_ERROR(CheckArrayBounds(lower_bound, std::ssize(elements)));
  return CheckMemorySize(Value::FromArray(std::move(elements), lower_bound));
}

Status ReplaceElement(Value& array, int64_t subscript, Value element) {
  const RowView old_elements = array.IsNull() ? RowView() : array.AsArray().elements;
  const int64_t old_count = std::ssize(old_elements);
  const int64_t old_first = old_count == 0 ? subscript : array.AsArray().lower_bound;
  const int64_t first = std::min(old_first, subscript);
  const int64_t count = std::max(old_first + old_count, subscript + 1) - first;
  RETURN_IF_ERROR(CheckArrayBounds(first, count));
  if (old_count == 0 || first < old_first) {
    AddWork(count * sizeof(Value));
    Row elements(count);
    std::ranges::copy(old_elements, elements.begin() + (old_first - first));
    elements[0] = std::move(element);
    ASSIGN_OR_RETURN(array, MakeArray(std::move(elements), first));
    return {};
  }
  const size_t index = subscript - first;
  const size_t added_size = (count - old_count) * sizeof(Value);
  const size_t replaced_size =
      count > old_count ? sizeof(Value) : old_elements[index].GetMemorySize();
  RETURN_IF_ERROR(CheckMemorySize(array.GetMemorySize() + added_size + element.GetMemorySize() -
                                  replaced_size));
  AddWork(added_size);
  array.SetElement(index, std::move(element));
  return {};
}

Result<Value> MakeRecord(Record record) {
  ASSIGN_OR_RETURN(Value value, CheckMemorySize(Value::FromRecord(std::move(record))));
  if (GetContainerDepth(value) <= kMaxContainerDepth) return value;
  return MakeError(sql_state::kStatementTooComplex, "row nesting depth exceeds the limit of {}",
                   kMaxContainerDepth);
}

Error MakeMultidimensionalArrayError() {
  return MakeError(sql_state::kFeatureNotSupported, "multidimensional arrays are not supported");
}

Type GetContainerElementType(Type type) {
  if (type.is_array) return type.GetElementType();
  return type.id == TypeId::kInt2Vector ? TypeId::kInt2 : TypeId::kOid;
}

Result<Value> ParseArrayText(Type type, std::string_view text, const SessionSettings& settings) {
  const Type element_type = GetContainerElementType(type);
  return type.is_array ? ArrayParser(element_type, text, settings).Parse()
                       : ParseVectorText(element_type, text);
}

void AppendArrayText(Type type, const Array& array, const SessionSettings& settings,
                     std::string& output) {
  if (type.is_array && array.lower_bound != 1) {
    output += fmt::format("[{}:{}]=", array.lower_bound,
                          array.lower_bound + std::ssize(array.elements) - 1);
  }
  if (type.is_array) output.push_back('{');
  for (const Value& element : array.elements) {
    if (&element != array.elements.data()) output.push_back(type.is_array ? ',' : ' ');
    if (element.IsNull()) {
      output += "NULL";
      continue;
    }
    const std::string text = FormatValue(GetContainerElementType(type), element, settings);
    AppendItem(element, text, "\"\\{},", IsNullKeyword(text), /*is_array=*/true, output);
  }
  if (type.is_array) output.push_back('}');
}

void AppendRecordText(const Record& record, const SessionSettings& settings, std::string& output) {
  output.push_back('(');
  for (size_t index = 0; index < record.fields.size(); ++index) {
    if (index > 0) output.push_back(',');
    if (record.fields[index].IsNull()) continue;
    AppendItem(record.fields[index],
               FormatValue(record.types[index], record.fields[index], settings), "\"\\(),",
               /*is_quoted=*/false, /*is_array=*/false, output);
  }
  output.push_back(')');
}

}  // namespace snapshard::sql
