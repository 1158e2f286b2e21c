#include "sql/types/index_terms.h"

#include <xxhash.h>

#include <algorithm>

#include "common/preemptible_copy.h"
#include "sql/types/comparison.h"
#include "sql/types/jsonb.h"

namespace snapshard::sql {
namespace {

constexpr int64_t kEmptyArrayTerm = 0;
constexpr uint64_t kRootPath = 0;
constexpr size_t kTermCost = 64;  // For AddWork().

// A top-level key has the term of a top-level string, because the operator ? matches both.
uint64_t HashText(std::string_view text, uint64_t path) {
  return XXH3_64bits_withSeed(text.data(), text.size(), path);
}

void AddTerm(uint64_t hash, std::vector<int64_t>& terms) {
  AddWork(kTermCost);
  terms.push_back(static_cast<int64_t>(hash));
}

// `path` is a hash of the keys above `json`. It omits arrays: an array contains its own scalars.
void AddScalarTerms(JsonbView json, uint64_t path, std::vector<int64_t>& terms) {
  const JsonKind kind = json.GetKind();
  if (kind == JsonKind::kString) return AddTerm(HashText(json.GetText(), path), terms);
  if (kind == JsonKind::kNumber)
    return AddTerm(HashValue(Value::FromNumeric(json.GetNumber()), path), terms);
  if (!json.IsContainer()) return AddTerm(HashText("", path + 1 + static_cast<int>(kind)), terms);
  for (uint32_t index = 0; index < json.GetSize(); ++index) {
    AddScalarTerms(json.GetElement(index),
                   json.IsObject() ? HashText(json.GetKey(index), path) : path, terms);
  }
}

// Omits NULLs, which no operator matches.
void AddElementTerms(const Array& array, bool are_keys, std::vector<int64_t>& terms) {
  for (const Value& element : array.elements) {
    if (element.IsNull()) continue;
    const bool is_key = are_keys && element.GetKind() == ValueKind::kString;
    AddTerm(is_key ? HashText(element.AsString(), kRootPath) : HashValue(element), terms);
  }
}

void RemoveDuplicates(std::vector<int64_t>& terms) {
  std::ranges::sort(terms);
  terms.erase(std::ranges::unique(terms).begin(), terms.end());
}

}  // namespace

std::vector<int64_t> ListTerms(const Value& value, bool includes_keys) {
  std::vector<int64_t> terms;
  if (value.GetKind() == ValueKind::kArray) {
    AddElementTerms(value.AsArray(), /*are_keys=*/false, terms);
    if (value.AsArray().elements.empty()) terms.push_back(kEmptyArrayTerm);
  } else if (value.GetKind() == ValueKind::kJsonb) {
    const JsonbView json(value.AsString());
    AddScalarTerms(json, kRootPath, terms);
    for (uint32_t index = 0; includes_keys && json.IsObject() && index < json.GetSize(); ++index)
      AddTerm(HashText(json.GetKey(index), kRootPath), terms);
  }
  RemoveDuplicates(terms);
  return terms;
}

TermQuery MakeTermQuery(TermOperator term_operator, const Value& operand) {
  using enum TermOperator;
  if (operand.IsNull()) return {};
  TermQuery query{.needs_all_terms = term_operator == kContains || term_operator == kHasAllKeys};
  if (operand.GetKind() == ValueKind::kArray) {
    AddElementTerms(operand.AsArray(), TestsKeys(term_operator), query.terms);
    if (term_operator == kIsContained) query.terms.push_back(kEmptyArrayTerm);
  } else if (operand.GetKind() == ValueKind::kJsonb) {
    AddScalarTerms(JsonbView(operand.AsString()), kRootPath, query.terms);
  } else if (operand.GetKind() == ValueKind::kString) {
    AddTerm(HashText(operand.AsString(), kRootPath), query.terms);
  }
  RemoveDuplicates(query.terms);
  return query;
}

}  // namespace snapshard::sql
