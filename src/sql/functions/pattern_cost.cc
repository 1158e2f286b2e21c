#include "sql/functions/pattern_cost.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "sql/types/text.h"

namespace snapshard::sql {
namespace {

constexpr size_t kMaxStepCount = size_t{1} << 32;
constexpr size_t kMaxStepsPerByte = size_t{1} << 20;  // RE2 compiles no larger program.
// Each group copies the positions of all groups, and this many take as long as a step.
constexpr size_t kGroupCountPerStep = 16;

// `rest` follows the "{". Returns the larger number.
size_t ConsumeBound(std::string_view& rest) {
  size_t max_count = 1;
  do {
    size_t count = 0;
    for (const char digit : ConsumeWhile(rest, IsDigit)) {
      count = std::min(count * 10 + (digit - '0'), kMaxStepsPerByte);
    }
    max_count = std::max(max_count, count);
  } while (ConsumeByte(rest, ','));
  ConsumeByte(rest, '}');
  return max_count;
}

// `rest` follows the "[".
void SkipBracketExpression(std::string_view& rest) {
  ConsumeByte(rest, '^');
  ConsumeByte(rest, ']');
  for (bool is_in_class_name = false; !rest.empty(); rest.remove_prefix(1)) {
    if (!is_in_class_name && ConsumeByte(rest, ']')) return;
    is_in_class_name = rest.starts_with("[:") || (is_in_class_name && rest[0] != ']');
    if (rest.size() > 1) ConsumeByte(rest, '\\');
  }
}

}  // namespace

size_t EstimateMatchStepsPerByte(std::string_view pattern) {
  size_t step_count = 0;
  size_t atom_start = 0;  // step_count before the atom that a bound would repeat.
  size_t group_count = 0;
  absl::InlinedVector<size_t, 8> group_starts;
  while (!pattern.empty() && step_count < kMaxStepsPerByte) {
    const char byte = pattern[0];
    pattern.remove_prefix(1);
    if (byte == '(') {
      group_starts.push_back(step_count);
      if (!pattern.starts_with('?')) ++group_count;
    } else if (byte == ')' && !group_starts.empty()) {
      atom_start = group_starts.back();
      group_starts.pop_back();
    } else if (byte == '{') {
      step_count = atom_start + (step_count - atom_start) * ConsumeBound(pattern);
    } else if (byte != '*' && byte != '+' && byte != '?') {
      atom_start = step_count++;
      if (byte == '[') SkipBracketExpression(pattern);
      if (byte == '\\' && !pattern.empty()) pattern.remove_prefix(1);
    }
  }
  return std::min(step_count + group_count * group_count / kGroupCountPerStep, kMaxStepsPerByte);
}

Status CheckMatchCost(std::string_view pattern, size_t text_size) {
  if (text_size <= kMaxStepCount / kMaxStepsPerByte) return {};
  const size_t steps_per_byte = EstimateMatchStepsPerByte(pattern);
  if (text_size * steps_per_byte <= kMaxStepCount) return {};
  return MakeError(sql_state::kProgramLimitExceeded,
                   "text of {} bytes exceeds the limit of {} bytes for this regular expression",
                   text_size, kMaxStepCount / steps_per_byte);
}

}  // namespace snapshard::sql
