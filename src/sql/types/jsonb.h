#pragma once

// The binary format of jsonb; part of the stored format. A node is its JsonKind, then:
//
//   string   its bytes            number   its text format as a numeric
//   array    the element count, the end offset of each child (4 bytes each), then the children
//   object   the same with two children per member: the key's bytes, then the value's node
//
// The parent gives the size of a node, so every subtree is itself a jsonb value. Members are sorted
// by key size and then bytewise, with no duplicates.

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/types/numeric.h"

namespace snapshard::sql {

// The limit on the nesting of JSON arrays and objects. A deeper value gives 54001.
inline constexpr int kMaxJsonDepth = 200;

// In the order in which values sort.
enum class JsonKind : uint8_t { kNull, kString, kNumber, kFalse, kTrue, kArray, kObject };

// As jsonb_typeof() returns it.
std::string_view GetJsonKindName(JsonKind kind);

// A node of a well-formed jsonb value. It does not own its bytes.
class JsonbView {
 public:
  explicit JsonbView(std::string_view bytes) : bytes_(bytes) {}

  // The only method that accepts arbitrary bytes.
  bool IsWellFormed() const;

  std::string_view GetBytes() const { return bytes_; }
  JsonKind GetKind() const { return static_cast<JsonKind>(bytes_[0]); }
  bool IsArray() const { return GetKind() == JsonKind::kArray; }
  bool IsObject() const { return GetKind() == JsonKind::kObject; }
  bool IsContainer() const { return IsArray() || IsObject(); }

  // Of a string or a number.
  std::string_view GetText() const { return bytes_.substr(1); }
  Numeric GetNumber() const { return *Numeric::Parse(GetText()); }

  // The number of elements or members; 0 for a scalar.
  uint32_t GetSize() const { return IsContainer() ? LoadWord(0) : 0; }
  // An element of an array, or the value of a member.
  JsonbView GetElement(uint32_t index) const {
    return JsonbView(GetChild(IsObject() ? 2 * index + 1 : index));
  }
  std::string_view GetKey(uint32_t index) const { return GetChild(2 * index); }
  // Returns nothing if this is not an object.
  std::optional<JsonbView> FindMember(std::string_view key) const;
  // 0 for a scalar.
  int GetDepth() const;

  void AppendText(std::string& output) const;

 private:
  uint32_t LoadWord(size_t index) const;
  std::string_view GetChild(uint32_t index) const;

  std::string_view bytes_;
};

// The bytes of a jsonb value.
struct Jsonb {
  struct Member;

  static Jsonb FromScalar(JsonKind kind, std::string_view text = {});
  static Jsonb FromElements(const std::vector<Jsonb>& elements);
  // The last of several members with one key is kept.
  static Jsonb FromMembers(const std::vector<Member>& members);

  Jsonb() = default;
  Jsonb(JsonbView view) : bytes(view.GetBytes()) {}  // Implicit, to copy a subtree.
  JsonbView GetView() const { return JsonbView(bytes); }

  std::string bytes;
};

struct Jsonb::Member {
  std::string key;
  Jsonb value;
};

// Appends `text` as a JSON string, with its quotes.
void AppendJsonString(std::string_view text, std::string& output);

}  // namespace snapshard::sql
