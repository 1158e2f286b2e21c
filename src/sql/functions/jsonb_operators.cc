// Containment and modification of jsonb.

#include <algorithm>

#include "common/computation.h"
#include "common/query_memory.h"
#include "sql/functions/function_set.h"
#include "sql/functions/json_functions.h"
#include "sql/types/json_parser.h"

namespace snapshard::sql {
namespace {

using enum TypeId;
using std::string_view;

constexpr size_t kComparisonCost = 8;  // For AddWork(): containment compares all pairs.

Error MakeArgumentError(string_view message) {
  return MakeError(sql_state::kInvalidParameterValue, "{}", message);
}

// A container in a form that can be edited. The keys of an array are empty.
struct Children {
  // Any value that is not of `kind` becomes the only child.
  Children(JsonbView json, JsonKind kind) : kind(kind) { Append(json); }
  explicit Children(JsonbView json) : Children(json, json.GetKind()) {}

  void Append(JsonbView json) {
    if (json.GetKind() != kind) return members.push_back({"", json});
    // The vector doubles, and Build() needs as much again as it holds.
    memory_charge.AddSize(static_cast<int64_t>(3 * sizeof(Jsonb::Member) * json.GetSize()));
    AddWork(json.GetSize());
    for (uint32_t index = 0; index < json.GetSize(); ++index) {
      members.push_back(
          {std::string(json.IsObject() ? json.GetKey(index) : ""), json.GetElement(index)});
    }
  }

  Jsonb Build() && {
    if (kind == JsonKind::kObject) return Jsonb::FromMembers(members);
    std::vector<Jsonb> elements;
    elements.reserve(members.size());
    for (Jsonb::Member& member : members) elements.push_back(std::move(member.value));
    return Jsonb::FromElements(elements);
  }

  JsonKind kind;
  std::vector<Jsonb::Member> members;
  MemoryCharge memory_charge;
};

Result<Jsonb> CheckDepth(Jsonb json) {
  if (json.GetView().GetDepth() > kMaxJsonDepth) return MakeJsonDepthError();
  return json;
}

template <typename Predicate>
bool HasElement(JsonbView json, Predicate predicate) {
  for (uint32_t index = 0; index < json.GetSize(); ++index) {
    if (predicate(json.GetElement(index))) return true;
  }
  return false;
}

bool ContainsNested(JsonbView outer, JsonbView inner) {
  AddWork(kComparisonCost);
  if (outer.GetKind() != inner.GetKind()) return false;
  if (inner.GetKind() == JsonKind::kNumber)
    return outer.GetNumber().Compare(inner.GetNumber()) == 0;
  if (!inner.IsContainer()) return outer.GetBytes() == inner.GetBytes();
  for (uint32_t index = 0; index < inner.GetSize(); ++index) {
    const auto contains = [&](JsonbView candidate) {
      return ContainsNested(candidate, inner.GetElement(index));
    };
    if (inner.IsArray()) {
      if (!HasElement(outer, contains)) return false;
    } else if (const auto member = outer.FindMember(inner.GetKey(index));
               !member || !contains(*member)) {
      return false;
    }
  }
  return true;
}

// Only at the top level does an array contain a scalar.
bool Contains(JsonbView outer, JsonbView inner) {
  if (!outer.IsArray() || inner.IsContainer()) return ContainsNested(outer, inner);
  return HasElement(outer, [&](JsonbView element) { return ContainsNested(element, inner); });
}

bool IsString(JsonbView json, string_view text) {
  AddWork(kComparisonCost);
  return json.GetKind() == JsonKind::kString && json.GetText() == text;
}

bool HasKey(JsonbView json, string_view key) {
  if (json.IsObject()) return json.FindMember(key).has_value();
  return IsString(json, key) ||
         HasElement(json, [&](JsonbView element) { return IsString(element, key); });
}

template <bool kRequiresAll>
bool HasKeys(JsonbView json, const Array& keys) {
  return kRequiresAll != std::ranges::any_of(keys.elements, [&](const Value& key) {
           return !key.IsNull() && HasKey(json, key.AsString()) != kRequiresAll;
         });
}

Result<Jsonb> Concatenate(JsonbView left, JsonbView right) {
  Children children(left,
                    left.IsObject() && right.IsObject() ? JsonKind::kObject : JsonKind::kArray);
  children.Append(right);
  return CheckDepth(std::move(children).Build());
}

Result<Jsonb> DeleteKeys(JsonbView json, RowView keys) {
  if (!json.IsContainer()) return MakeArgumentError("cannot delete from scalar");
  Children children(json);
  std::erase_if(children.members, [&](const Jsonb::Member& member) {
    return std::ranges::any_of(keys, [&](const Value& key) {
      if (key.IsNull()) return false;
      return json.IsObject() ? member.key == key.AsString()
                             : IsString(member.value.GetView(), key.AsString());
    });
  });
  return std::move(children).Build();
}

enum class Edit : uint8_t { kDelete, kReplace, kReplaceOrCreate, kInsertBefore, kInsertAfter };

// The index of the child that `step` names. One that does not exist is -1 or the child count.
Result<int64_t> FindChild(const Children& children, const Value& step) {
  if (step.IsNull()) return MakeError(sql_state::kNullValueNotAllowed, "path element is null");
  const int64_t size = std::ssize(children.members);
  if (children.kind == JsonKind::kObject) {
    return std::ranges::find(children.members, step.AsString(), &Jsonb::Member::key) -
           children.members.begin();
  }
  const std::optional<int64_t> index = ParseJsonIndex(step.AsString());
  if (!index) {
    return MakeError(sql_state::kInvalidTextRepresentation,
                     "path element is not an integer: \"{}\"", step.AsString());
  }
  return std::clamp<int64_t>(*index < 0 ? *index + size : *index, -1, size);
}

Result<Jsonb> EditNested(JsonbView json, RowView path, Edit edit, const Jsonb& new_value) {
  if (!json.IsContainer() || path.empty()) return Jsonb(json);
  Children children(json);
  auto& members = children.members;
  ASSIGN_OR_RETURN(const int64_t index, FindChild(children, path[0]));
  const bool exists = index >= 0 && index < std::ssize(members);
  if (path.size() > 1) {
    if (!exists) return Jsonb(json);
    ASSIGN_OR_RETURN(members[index].value,
                     EditNested(json.GetElement(index), path.subspan(1), edit, new_value));
  } else if (exists && edit == Edit::kDelete) {
    members.erase(members.begin() + index);
  } else if (exists && edit <= Edit::kReplaceOrCreate) {
    members[index].value = new_value;
  } else if (exists && json.IsObject()) {
    return MakeArgumentError("cannot replace existing key");
  } else if (edit >= Edit::kReplaceOrCreate) {
    const int64_t position =
        std::max<int64_t>(index, 0) + (exists && edit == Edit::kInsertAfter ? 1 : 0);
    members.insert(members.begin() + position, {std::string(path[0].AsString()), new_value});
  }
  return std::move(children).Build();
}

Result<Jsonb> EditPath(JsonbView json, RowView path, Edit edit, const Jsonb& new_value = {}) {
  if (!json.IsContainer()) return MakeArgumentError("cannot modify a path in a scalar");
  if (json.GetSize() == 0 && edit < Edit::kReplaceOrCreate) return Jsonb(json);
  ASSIGN_OR_RETURN(Jsonb result, EditNested(json, path, edit, new_value));
  return CheckDepth(std::move(result));
}

Result<Jsonb> DeleteElement(JsonbView json, int64_t index) {
  if (!json.IsArray()) return MakeArgumentError("cannot delete by integer index from a non-array");
  const Value step = Value::FromString(std::to_string(index));
  return EditPath(json, {&step, 1}, Edit::kDelete);
}

Jsonb StripNulls(JsonbView json) {
  if (!json.IsContainer()) return json;
  Children children(json);
  std::erase_if(children.members, [&](const Jsonb::Member& member) {
    return json.IsObject() && member.value.GetView().GetKind() == JsonKind::kNull;
  });
  for (Jsonb::Member& member : children.members) member.value = StripNulls(member.value.GetView());
  return std::move(children).Build();
}

void AppendIndented(JsonbView json, size_t indentation, std::string& output) {
  constexpr size_t kIndentationStep = 4;
  if (!json.IsContainer()) return json.AppendText(output);
  output.push_back(json.IsObject() ? '{' : '[');
  for (uint32_t index = 0; index < json.GetSize() && output.size() <= Value::kMaxStringSize;
       ++index) {
    output.append(index > 0 ? ",\n" : "\n").append(indentation + kIndentationStep, ' ');
    if (json.IsObject()) {
      AppendJsonString(json.GetKey(index), output);
      output += ": ";
    }
    AppendIndented(json.GetElement(index), indentation + kIndentationStep, output);
  }
  output.append("\n").append(indentation, ' ').push_back(json.IsObject() ? '}' : ']');
}

}  // namespace

void AddJsonbOperators(FunctionSet& set) {
  const Type text_array = Type::ArrayOf(kText);
  for (const char* name : {"@>", "jsonb_contains"})
    set.Add<Contains>(name, {kJsonb, kJsonb}, kBool);
  set.Add("<@", {kJsonb, kJsonb}, kBool,
          [](JsonbView inner, JsonbView outer) { return Contains(outer, inner); });
  // JDBC reads "?" as a parameter, so its users call these operators by their function names.
  for (const char* name : {"?", "jsonb_exists"}) set.Add<HasKey>(name, {kJsonb, kText}, kBool);
  for (const char* name : {"?|", "jsonb_exists_any"}) {
    set.Add<HasKeys<false>>(name, {kJsonb, text_array}, kBool);
  }
  for (const char* name : {"?&", "jsonb_exists_all"}) {
    set.Add<HasKeys<true>>(name, {kJsonb, text_array}, kBool);
  }
  set.Add<Concatenate>("||", {kJsonb, kJsonb}, kJsonb);
  set.Add("-", {kJsonb, kText}, kJsonb,
          [](JsonbView json, const Value& key) { return DeleteKeys(json, {&key, 1}); });
  set.Add("-", {kJsonb, text_array}, kJsonb,
          [](JsonbView json, const Array& keys) { return DeleteKeys(json, keys.elements); });
  set.Add<DeleteElement>("-", {kJsonb, kInt4}, kJsonb);
  set.Add("#-", {kJsonb, text_array}, kJsonb, [](JsonbView json, const Array& path) {
    return EditPath(json, path.elements, Edit::kDelete);
  });
  set.Add("jsonb_set", {kJsonb, text_array, kJsonb, kBool}, kJsonb,
          [](JsonbView json, const Array& path, JsonbView value, std::optional<bool> creates) {
            return EditPath(json, path.elements,
                            creates.value_or(true) ? Edit::kReplaceOrCreate : Edit::kReplace,
                            value);
          });
  set.Add("jsonb_insert", {kJsonb, text_array, kJsonb, kBool}, kJsonb,
          [](JsonbView json, const Array& path, JsonbView value, std::optional<bool> is_after) {
            return EditPath(json, path.elements,
                            is_after.value_or(false) ? Edit::kInsertAfter : Edit::kInsertBefore,
                            value);
          });
  set.Add<StripNulls>("jsonb_strip_nulls", {kJsonb}, kJsonb);
  set.Add("jsonb_pretty", {kJsonb}, kText, [](JsonbView json) {
    std::string text;
    AppendIndented(json, 0, text);
    return text;
  });
}

}  // namespace snapshard::sql
