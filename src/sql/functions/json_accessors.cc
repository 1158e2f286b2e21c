// The functions that read json and jsonb alike.

#include "sql/functions/function_set.h"
#include "sql/functions/json_functions.h"
#include "sql/types/json_parser.h"
#include "sql/types/value_vector.h"

namespace snapshard::sql {
namespace {

using enum TypeId;
using Generator = Result<std::unique_ptr<RowGenerator>>;

// The top level of a json or jsonb value. The children of json are parsed when they are opened.
class JsonNode {
 public:
  static Result<JsonNode> Open(std::string_view bytes, bool is_binary) {
    if (is_binary) return JsonNode(bytes, std::nullopt);
    ASSIGN_OR_RETURN(JsonOutline outline, ParseJsonOutline(bytes));
    return JsonNode(bytes, std::move(outline));
  }
  static Result<JsonNode> Open(const Value& value) {
    return Open(value.AsString(), value.GetKind() == ValueKind::kJsonb);
  }

  JsonKind GetKind() const { return outline_ ? outline_->kind : GetView().GetKind(); }
  size_t GetSize() const { return outline_ ? outline_->children.size() : GetView().GetSize(); }
  std::string_view GetKey(size_t index) const {
    return outline_ ? outline_->children[index].key : GetView().GetKey(index);
  }
  std::string_view GetChild(size_t index) const {
    return outline_ ? outline_->children[index].text : GetView().GetElement(index).GetBytes();
  }

  // Of several members with one key, the last counts.
  std::optional<std::string_view> FindMember(std::string_view key) const {
    if (GetKind() != JsonKind::kObject) return std::nullopt;
    if (!outline_) {
      const std::optional<JsonbView> member = GetView().FindMember(key);
      return member ? std::optional(member->GetBytes()) : std::nullopt;
    }
    for (size_t index = GetSize(); index-- > 0;) {
      if (GetKey(index) == key) return GetChild(index);
    }
    return std::nullopt;
  }

  // A negative index counts from the end.
  std::optional<std::string_view> FindElement(std::optional<int64_t> index) const {
    const auto size = static_cast<int64_t>(GetSize());
    if (GetKind() != JsonKind::kArray || !index || *index < -size || *index >= size)
      return std::nullopt;
    return GetChild(*index < 0 ? *index + size : *index);
  }

  // As text, a string loses its quotes and null is NULL.
  Result<Value> ConvertChild(std::optional<std::string_view> child, bool is_text) const {
    if (!child) return Value();
    if (!is_text)
      return Value::FromString(*child, outline_ ? ValueKind::kString : ValueKind::kJsonb);
    ASSIGN_OR_RETURN(const JsonNode node, Open(*child, !outline_));
    if (node.GetKind() == JsonKind::kNull) return Value();
    if (node.GetKind() == JsonKind::kString) {
      return Value::FromString(outline_ ? node.outline_->string_value : node.GetView().GetText());
    }
    if (outline_) return Value::FromString(*child);
    std::string text;
    node.GetView().AppendText(text);
    return ToValue(std::move(text));
  }

  Status Expect(JsonKind kind) const {
    if (GetKind() == kind) return {};
    return MakeError(sql_state::kInvalidParameterValue, "expected a JSON {}, found {}",
                     GetJsonKindName(kind), GetJsonKindName(GetKind()));
  }

 private:
  JsonNode(std::string_view bytes, std::optional<JsonOutline> outline)
      : bytes_(bytes), outline_(std::move(outline)) {}

  JsonbView GetView() const { return JsonbView(bytes_); }

  std::string_view bytes_;
  std::optional<JsonOutline> outline_;  // For json.
};

template <bool kIsText>
Result<Value> GetMember(const Value& json, std::string_view key) {
  ASSIGN_OR_RETURN(const JsonNode node, JsonNode::Open(json));
  return node.ConvertChild(node.FindMember(key), kIsText);
}

template <bool kIsText>
Result<Value> GetElement(const Value& json, int64_t index) {
  ASSIGN_OR_RETURN(const JsonNode node, JsonNode::Open(json));
  // A jsonb scalar acts as an array of itself.
  if (json.GetKind() == ValueKind::kJsonb && node.GetKind() < JsonKind::kArray &&
      (index == 0 || index == -1)) {
    return node.ConvertChild(json.AsString(), kIsText);
  }
  return node.ConvertChild(node.FindElement(index), kIsText);
}

Result<Value> FollowPath(const Value& json, RowView path, bool is_text) {
  ASSIGN_OR_RETURN(const JsonNode root, JsonNode::Open(json));
  std::optional<std::string_view> bytes = json.AsString();
  for (const Value& step : path) {
    if (step.IsNull() || !bytes) return Value();
    ASSIGN_OR_RETURN(const JsonNode node,
                     JsonNode::Open(*bytes, json.GetKind() == ValueKind::kJsonb));
    bytes = node.GetKind() == JsonKind::kObject ? node.FindMember(step.AsString())
                                                : node.FindElement(ParseJsonIndex(step.AsString()));
  }
  return root.ConvertChild(bytes, is_text);
}

template <bool kIsText>
Generator ListElements(const Value& json) {
  ASSIGN_OR_RETURN(const JsonNode node, JsonNode::Open(json));
  RETURN_IF_ERROR(node.Expect(JsonKind::kArray));
  Row values;
  MemoryCharge memory_charge;
  for (size_t index = 0; index < node.GetSize(); ++index) {
    ASSIGN_OR_RETURN(AppendValue(values, memory_charge),
                     node.ConvertChild(node.GetChild(index), kIsText));
  }
  return MakeListGenerator(std::move(values));
}

template <bool kHasValues, bool kIsText>
Generator ListMembers(const Value& json) {
  ASSIGN_OR_RETURN(const JsonNode node, JsonNode::Open(json));
  RETURN_IF_ERROR(node.Expect(JsonKind::kObject));
  Row values;
  MemoryCharge memory_charge;
  for (size_t index = 0; index < node.GetSize(); ++index) {
    AppendValue(values, memory_charge) = Value::FromString(node.GetKey(index));
    if (!kHasValues) continue;
    ASSIGN_OR_RETURN(AppendValue(values, memory_charge),
                     node.ConvertChild(node.GetChild(index), kIsText));
  }
  return MakeListGenerator(std::move(values));
}

template <bool kIsSet>
Generator ListObjects(const Value& json) {
  Row objects;
  MemoryCharge memory_charge;
  if (kIsSet) {
    ASSIGN_OR_RETURN(const JsonNode node, JsonNode::Open(json));
    RETURN_IF_ERROR(node.Expect(JsonKind::kArray));
    for (size_t index = 0; index < node.GetSize(); ++index) {
      ASSIGN_OR_RETURN(AppendValue(objects, memory_charge),
                       node.ConvertChild(node.GetChild(index), false));
    }
  } else if (json.IsNull()) {
    return MakeListGenerator({json});  // One row of NULLs.
  } else {
    objects.push_back(json);
  }
  for (const Value& object : objects) {
    ASSIGN_OR_RETURN(const JsonNode node, JsonNode::Open(object));
    RETURN_IF_ERROR(node.Expect(JsonKind::kObject));
  }
  return MakeListGenerator(std::move(objects));
}

Result<Value> GetNonNullMember(const Value& json, std::string_view key) {
  ASSIGN_OR_RETURN(Value member, GetMember<false>(json, key));
  if (member.IsNull()) return member;
  ASSIGN_OR_RETURN(const JsonNode node, JsonNode::Open(member));
  return node.GetKind() == JsonKind::kNull ? Value() : member;
}

// Adds the variants that return either JSON or text.
template <bool kIsText>
void AddVariants(FunctionSet& set, TypeId type, const std::string& prefix) {
  const TypeId result = kIsText ? kText : type;
  const std::string suffix = kIsText ? "_text" : "";
  set.Add<GetMember<kIsText>>(kIsText ? "->>" : "->", {type, kText}, result);
  set.Add<GetElement<kIsText>>(kIsText ? "->>" : "->", {type, kInt4}, result);
  set.Add(kIsText ? "#>>" : "#>", {type, Type::ArrayOf(kText)}, result,
          [](const Value& json, const Array& path) {
            return FollowPath(json, path.elements, kIsText);
          });
  set.Add(prefix + "_extract_path" + suffix, {type, kText}, result,
          [](const FunctionCall& call) {
            return FollowPath(call[0], call.arguments.subspan(1), kIsText);
          })
      .MarkVariadic();
  set.AddSetReturning<ListElements<kIsText>>(prefix + "_array_elements" + suffix, {type}, result)
      .SetColumns({{"value", result}});
  set.AddSetReturning<ListMembers<true, kIsText>>(prefix + "_each" + suffix, {type}, kRecord)
      .SetColumns({{"key", kText}, {"value", result}});
}

}  // namespace

std::optional<int64_t> ParseJsonIndex(std::string_view text) {
  const Result<Value> index = ParseText(kInt4, text, {});
  return index.IsOk() ? std::optional(index->AsInteger()) : std::nullopt;
}

void AddJsonAccessors(FunctionSet& set) {
  set.Add(kIntervalInputFunction, {TypeId::kText}, TypeId::kInterval,
          [](std::string_view text, const FunctionCall& call) {
            return ParseText(call.result_type, text, call.GetSettings());
          });
  for (const TypeId type : {kJson, kJsonb}) {
    const std::string prefix = Type(type).ToString();
    AddVariants<false>(set, type, prefix);
    AddVariants<true>(set, type, prefix);
    set.AddSetReturning<ListMembers<false, false>>(prefix + "_object_keys", {type}, kText);
    const std::string scan_name = std::string(kRecordScanPrefix) + prefix + "_to_record";
    set.AddSetReturning<ListObjects<false>>(scan_name, {type}, type).AcceptNulls();
    set.AddSetReturning<ListObjects<true>>(scan_name + "set", {type}, type);
    set.Add<GetNonNullMember>(kNonNullMemberFunction, {type, kText}, type);
    set.Add(prefix + "_typeof", {type}, kText, [](const Value& json) -> Result<std::string_view> {
      ASSIGN_OR_RETURN(const JsonNode node, JsonNode::Open(json));
      return GetJsonKindName(node.GetKind());
    });
    set.Add(prefix + "_array_length", {type}, kInt4, [](const Value& json) -> Result<size_t> {
      ASSIGN_OR_RETURN(const JsonNode node, JsonNode::Open(json));
      RETURN_IF_ERROR(node.Expect(JsonKind::kArray));
      return node.GetSize();
    });
  }
}

}  // namespace snapshard::sql
