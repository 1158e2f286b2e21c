#include "sql/types/jsonb.h"

#include <algorithm>

#include "common/computation.h"

namespace snapshard::sql {
namespace {

constexpr size_t kWordSize = sizeof(uint32_t);

bool IsKeyLess(std::string_view left, std::string_view right) {
  return left.size() != right.size() ? left.size() < right.size() : left < right;
}

Jsonb BuildContainer(JsonKind kind, uint32_t size, const std::vector<std::string_view>& children) {
  Jsonb json = Jsonb::FromScalar(kind);
  const auto append_word = [&](uint32_t word) {
    json.bytes.append(reinterpret_cast<const char*>(&word), kWordSize);
  };
  append_word(size);
  size_t end_offset = 0;
  for (const std::string_view child : children) append_word(end_offset += child.size());
  json.bytes.reserve(json.bytes.size() + end_offset);
  for (const std::string_view child : children) json.bytes += child;
  return json;
}

}  // namespace

std::string_view GetJsonKindName(JsonKind kind) {
  static constexpr std::string_view kNames[] = {"null",    "string", "number", "boolean",
                                                "boolean", "array",  "object"};
  return kNames[static_cast<int>(kind)];
}

uint32_t JsonbView::LoadWord(size_t index) const {
  uint32_t word = 0;
  std::memcpy(&word, bytes_.data() + 1 + index * kWordSize, kWordSize);
  return word;
}

std::string_view JsonbView::GetChild(uint32_t index) const {
  const size_t child_count = size_t{GetSize()} * (IsObject() ? 2 : 1);
  const uint32_t begin = index == 0 ? 0 : LoadWord(index);
  return bytes_.substr(1 + (1 + child_count) * kWordSize + begin, LoadWord(index + 1) - begin);
}

bool JsonbView::IsWellFormed() const {
  if (bytes_.empty() || GetKind() > JsonKind::kObject) return false;
  if (GetKind() == JsonKind::kNumber) return Numeric::Parse(GetText()).IsOk();
  if (!IsContainer()) return true;
  if (bytes_.size() < 1 + kWordSize) return false;
  const size_t child_count = size_t{GetSize()} * (IsObject() ? 2 : 1);
  const size_t header_size = 1 + (1 + child_count) * kWordSize;
  if (bytes_.size() < header_size) return false;
  for (uint32_t index = 0, begin = 0; index < child_count; ++index) {
    AddWork(kWordSize);
    const uint32_t end = LoadWord(index + 1);
    if (end < std::exchange(begin, end) || end > bytes_.size() - header_size) return false;
    const bool is_key = IsObject() && index % 2 == 0;
    if (!is_key && !JsonbView(GetChild(index)).IsWellFormed()) return false;
  }
  return true;
}

std::optional<JsonbView> JsonbView::FindMember(std::string_view key) const {
  if (!IsObject()) return std::nullopt;
  uint32_t low = 0;
  for (uint32_t high = GetSize(); low < high;) {
    const uint32_t middle = low + (high - low) / 2;
    if (IsKeyLess(GetKey(middle), key)) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  if (low == GetSize() || GetKey(low) != key) return std::nullopt;
  return GetElement(low);
}

int JsonbView::GetDepth() const {
  int depth = 0;
  for (uint32_t index = 0; index < GetSize(); ++index) {
    depth = std::max(depth, GetElement(index).GetDepth());
  }
  return IsContainer() ? depth + 1 : 0;
}

void JsonbView::AppendText(std::string& output) const {
  switch (GetKind()) {
    case JsonKind::kNull:
      output += "null";
      return;
    case JsonKind::kFalse:
      output += "false";
      return;
    case JsonKind::kTrue:
      output += "true";
      return;
    case JsonKind::kNumber:
      output += GetText();
      return;
    case JsonKind::kString:
      return AppendJsonString(GetText(), output);
    default:
      break;
  }
  output.push_back(IsObject() ? '{' : '[');
  for (uint32_t index = 0; index < GetSize(); ++index) {
    if (index > 0) output += ", ";
    if (IsObject()) {
      AppendJsonString(GetKey(index), output);
      output += ": ";
    }
    GetElement(index).AppendText(output);
  }
  output.push_back(IsObject() ? '}' : ']');
}

Jsonb Jsonb::FromScalar(JsonKind kind, std::string_view text) {
  Jsonb json;
  json.bytes.append(1, static_cast<char>(kind)).append(text);
  return json;
}

Jsonb Jsonb::FromElements(const std::vector<Jsonb>& elements) {
  std::vector<std::string_view> children;
  children.reserve(elements.size());
  for (const Jsonb& element : elements) children.emplace_back(element.bytes);
  return BuildContainer(JsonKind::kArray, elements.size(), children);
}

Jsonb Jsonb::FromMembers(const std::vector<Member>& members) {
  std::vector<const Member*> order;
  order.reserve(members.size());
  for (const Member& member : members) order.push_back(&member);
  std::ranges::sort(order, [](const Member* left, const Member* right) {
    return left->key == right->key ? left > right : IsKeyLess(left->key, right->key);
  });
  std::vector<std::string_view> children;
  for (const Member* member : order) {
    if (!children.empty() && children.end()[-2] == member->key) continue;
    children.insert(children.end(), {member->key, member->value.bytes});
  }
  return BuildContainer(JsonKind::kObject, children.size() / 2, children);
}

void AppendJsonString(std::string_view text, std::string& output) {
  constexpr std::string_view kEscapedBytes = "\"\\\b\f\n\r\t";
  constexpr std::string_view kEscapeLetters = "\"\\bfnrt";
  output.push_back('"');
  for (const char byte : text) {
    if (static_cast<uint8_t>(byte) >= ' ' && byte != '"' && byte != '\\') {
      output.push_back(byte);
    } else if (const size_t index = kEscapedBytes.find(byte); index != std::string_view::npos) {
      output.append({'\\', kEscapeLetters[index]});
    } else {
      fmt::format_to(std::back_inserter(output), "\\u{:04x}", static_cast<int>(byte));
    }
  }
  output.push_back('"');
}

}  // namespace snapshard::sql
