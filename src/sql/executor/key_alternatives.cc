#include "sql/executor/key_alternatives.h"

#include <algorithm>

#include "common/computation.h"
#include "sql/types/key_encoding.h"

namespace snapshard::sql {
namespace {

// Each key costs a seek. A list of any length is combined with one of about half this many values.
constexpr size_t kMaxGrowthFactor = 32;

size_t GetSize(const std::vector<std::string>& keys) {
  size_t size = keys.size() * sizeof(std::string);
  for (const std::string& key : keys) size += key.size();
  return size;
}

}  // namespace

KeyAlternatives::KeyAlternatives(const Value& array, SortOrder order) {
  keys_ = EncodeElements(array, order);
  first_element_count_ = keys_.size();
}

std::vector<std::string> KeyAlternatives::EncodeElements(const Value& array, SortOrder order) {
  std::vector<std::string> keys;
  if (array.GetKind() != ValueKind::kArray) return keys;
  charge_.AddSize(2 * array.GetMemorySize());
  keys.reserve(array.AsArray().elements.size());
  for (const Value& element : array.AsArray().elements) {
    AddWork(element.GetMemorySize());
    std::string& key = keys.emplace_back();
    if (!element.IsNull()) AppendKey(element, order, key);
  }
  input_size_ += GetSize(keys);
  return keys;
}

bool KeyAlternatives::Extend(std::string_view infix, const Value& array, SortOrder order,
                             bool is_parallel) {
  if (keys_.empty()) return false;
  const std::vector<std::string> suffixes = EncodeElements(array, order);
  if (is_parallel && suffixes.size() != first_element_count_) return false;
  const size_t suffix_count = is_parallel ? 1 : suffixes.size();  // For each key.
  const size_t group_size = keys_.size() / first_element_count_;
  const size_t size = suffix_count * (GetSize(keys_) + keys_.size() * infix.size()) +
                      (is_parallel ? group_size : keys_.size()) * GetSize(suffixes);
  if (size > kMaxGrowthFactor * input_size_) return false;
  charge_.AddSize(static_cast<int64_t>(size));
  std::vector<std::string> keys;
  keys.reserve(keys_.size() * suffix_count);
  for (size_t index = 0; index < keys_.size(); ++index) {
    for (const std::string& suffix :
         std::span(suffixes).subspan(is_parallel ? index / group_size : 0, suffix_count)) {
      std::string& key = keys.emplace_back();
      if (!keys_[index].empty() && !suffix.empty())
        key.append(keys_[index]).append(infix).append(suffix);
      AddWork(sizeof(std::string) + key.size());
    }
  }
  keys_ = std::move(keys);
  return true;
}

std::vector<std::string> KeyAlternatives::TakeSortedKeys(MemoryCharge& charge) {
  std::erase(keys_, "");
  std::ranges::sort(keys_, [](const std::string& left, const std::string& right) {
    AddWork(left.size());
    return left < right;
  });
  keys_.erase(std::ranges::unique(keys_).begin(), keys_.end());
  charge_.SetSize(0);
  charge.SetSize(static_cast<int64_t>(GetSize(keys_)));
  return std::move(keys_);
}

}  // namespace snapshard::sql
