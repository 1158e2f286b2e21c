#include "sql/functions/capture_resolver.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <charconv>
#include <cwctype>

#include "common/computation.h"
#include "common/query_memory.h"
#include "common/scoped_value.h"
#include "sql/functions/string_functions.h"
#include "sql/types/text.h"

namespace snapshard::sql {
namespace {

using Tokens = std::span<const PatternToken>;
using StateStack = absl::InlinedVector<uint32_t, 32>;

constexpr int kUnbounded = -1;
constexpr int kMaxDepth = 200;
constexpr size_t kMaxStateCount = 1 << 18;
constexpr size_t kMaxTableBitCount = size_t{1} << 32;
// For AddWork().
constexpr size_t kStateCost = 8;
constexpr size_t kCharacterCost = 150;

bool IsQuantifier(const PatternToken& token) {
  return !token.is_character && token.text.find_first_of("*+?{") == 0;
}

// Returns the minimum and the maximum number of repetitions.
std::pair<int, int> ParseQuantifier(std::string_view text) {
  if (text[0] != '{') return {text[0] == '+' ? 1 : 0, text[0] == '?' ? 1 : kUnbounded};
  int min_count = 0;
  const char* rest = std::from_chars(text.begin() + 1, text.end(), min_count).ptr;
  int max_count = *rest == ',' ? kUnbounded : min_count;
  if (*rest == ',') std::from_chars(rest + 1, text.end(), max_count);
  return {min_count, max_count};
}

uint32_t CountGroups(Tokens tokens) {
  return static_cast<uint32_t>(std::ranges::count(tokens, "(", &PatternToken::text));
}

// Returns the number of tokens in the parenthesized group with which `tokens` starts, or else 1.
size_t GetAtomSize(Tokens tokens) {
  size_t size = 0;
  int depth = 0;
  do {
    depth += tokens[size].text.starts_with('(') ? 1 : tokens[size].text == ")" ? -1 : 0;
  } while (++size < tokens.size() && depth > 0);
  return size;
}

bool IsWordCharacter(std::string_view text, locale_t locale) {
  if (text.empty()) return false;
  return text[0] == '_' || iswalnum_l(ConsumeCharacter(text), locale) != 0;
}

}  // namespace

// The division of one match. An offset is that of a character in the whole text.
class CaptureResolver::Division {
 public:
  Division(const CaptureResolver& pattern, std::string_view text,
           std::span<std::string_view> groups)
      : pattern_(pattern),
        text_(text),
        groups_(groups),
        match_offset_(groups[0].data() - text.data()) {}

  void AssignGroups() {
    const size_t end = match_offset_ + groups_[0].size();
    character_matches_.resize(GetMatchIndex(end, 0));
    std::vector<int> indexes;
    for (size_t offset = match_offset_; offset < end; offset = GetNextOffset(offset)) {
      AddWork(kCharacterCost);
      if (!IsAscii(offset))
        pattern_.characters_.Match(TakeCharacters(text_.substr(offset), 1), &indexes);
      for (const int index : IsAscii(offset) ? pattern_.ascii_matches_[text_[offset]] : indexes)
        character_matches_[GetMatchIndex(offset, index)] = true;
    }
    std::ranges::fill(groups_.subspan(1), std::string_view());
    AddPart(pattern_.root_, match_offset_, end);
    while (!pending_parts_.empty()) {
      part_ = pending_parts_.back();
      pending_parts_.pop_back();
      DividePart();
    }
  }

 private:
  // A node and the text that it matches.
  struct Part {
    const Node* node = nullptr;
    size_t begin = 0;
    size_t end = 0;
  };

  void AddPart(const Node& node, size_t begin, size_t end) {
    if (!node.has_groups) return;
    if (node.group_number != 0) groups_[node.group_number] = text_.substr(begin, end - begin);
    if (std::ranges::any_of(node.children, &Node::has_groups))
      pending_parts_.push_back({&node, begin, end});
  }

  void DividePart() {
    const auto [node, begin, end] = part_;
    const std::vector<Node>& children = node->children;
    if (children.size() == 1 && node->kind != Node::Kind::kIteration)
      return AddPart(children[0], begin, end);
    MarkViableStates();
    if (node->kind == Node::Kind::kSequence) {
      size_t offset = begin;
      for (const Node& child : children) {
        const size_t child_begin = std::exchange(offset, FindLongestEnd(child, offset));
        AddPart(child, child_begin, offset);
      }
    } else if (node->kind == Node::Kind::kAlternatives || begin == end) {
      for (const Node& child : children) {
        if (IsViable(begin, child.entry)) return AddPart(child, begin, end);
      }
    } else {
      // Only the last iteration captures.
      for (size_t index = 0, offset = begin; offset < end; ++index) {
        const Node& child = children[std::min(index, children.size() - 1)];
        const size_t child_begin = std::exchange(offset, FindLongestEnd(child, offset));
        if (offset == end) AddPart(child, child_begin, end);
        if (offset == child_begin && index >= children.size()) return;
      }
    }
  }

  // A state is viable at an offset if the rest of `part_` can match from there.
  void MarkViableStates() {
    const Node& node = *part_.node;
    viable_states_.assign(GetViableIndex(part_.end + 1, node.entry), false);
    StateStack states = {node.exit};
    StateStack earlier_states;
    for (size_t offset = part_.end; !states.empty(); states.swap(earlier_states)) {
      const size_t previous_offset = GetPreviousOffset(offset);
      while (!states.empty()) {
        AddWork(kStateCost);
        const uint32_t state = states.back();
        states.pop_back();
        if (IsViable(offset, state)) continue;
        viable_states_[GetViableIndex(offset, state)] = true;
        if (state == node.entry) continue;
        for (const uint32_t predecessor : pattern_.states_[state].predecessors) {
          const State& source = pattern_.states_[predecessor];
          if (source.character_index < 0) {
            if (MatchesAnchor(source.anchor, offset)) states.push_back(predecessor);
          } else if (offset > part_.begin &&
                     character_matches_[GetMatchIndex(previous_offset, source.character_index)]) {
            earlier_states.push_back(predecessor);
          }
        }
      }
      offset = previous_offset;
    }
  }

  // It follows only viable states, so it reads no text beyond its result.
  size_t FindLongestEnd(const Node& node, size_t begin) const {
    size_t end = begin;
    absl::InlinedVector<size_t, 64> visit_offsets(node.exit - node.entry + 1, SIZE_MAX);
    StateStack states = {node.entry};
    StateStack later_states;
    for (size_t offset = begin; !states.empty(); states.swap(later_states)) {
      while (!states.empty()) {
        AddWork(kStateCost);
        const uint32_t state = states.back();
        states.pop_back();
        if (!IsViable(offset, state) ||
            std::exchange(visit_offsets[state - node.entry], offset) == offset)
          continue;
        if (state == node.exit) {
          end = offset;
          continue;
        }
        const State& source = pattern_.states_[state];
        std::ranges::copy(source.successors,
                          std::back_inserter(source.character_index < 0 ? states : later_states));
      }
      offset = GetNextOffset(offset);
    }
    return end;
  }

  bool MatchesAnchor(char anchor, size_t offset) const {
    if (anchor == 0) return true;
    const std::string_view before = text_.substr(0, offset).substr(GetPreviousOffset(offset));
    const std::string_view after = text_.substr(offset);
    if (anchor == 'b' || anchor == 'B')
      return (IsWordCharacter(before, pattern_.locale_) !=
              IsWordCharacter(after, pattern_.locale_)) == (anchor == 'b');
    const std::string_view neighbor = anchor == '^' || anchor == 'A' ? before : after;
    return neighbor.empty() || (pattern_.is_multiline_ && !IsLetter(anchor) && neighbor[0] == '\n');
  }

  bool IsAscii(size_t offset) const {
    return offset < text_.size() && static_cast<uint8_t>(text_[offset]) < 0x80;
  }
  size_t GetNextOffset(size_t offset) const {
    if (IsAscii(offset)) return offset + 1;
    return offset + TakeCharacters(text_.substr(offset), 1).size();
  }
  size_t GetPreviousOffset(size_t offset) const {
    if (offset == 0) return 0;
    return IsAscii(offset - 1) ? offset - 1 : TruncateUtf8(text_, offset - 1).size();
  }
  size_t GetMatchIndex(size_t offset, int character_index) const {
    return (offset - match_offset_) * pattern_.character_indexes_.size() + character_index;
  }
  size_t GetViableIndex(size_t offset, uint32_t state) const {
    const Node& node = *part_.node;
    return (offset - part_.begin) * (node.exit - node.entry + 1) + state - node.entry;
  }
  bool IsViable(size_t offset, uint32_t state) const {
    return viable_states_[GetViableIndex(offset, state)];
  }

  const CaptureResolver& pattern_;
  std::string_view text_;
  std::span<std::string_view> groups_;
  size_t match_offset_;
  std::vector<bool> character_matches_;
  absl::InlinedVector<Part, 8> pending_parts_;
  Part part_;  // The one being divided.
  std::vector<bool> viable_states_;
};

bool CaptureResolver::IsNeeded(Tokens tokens) {
  const auto repeats_group = [](const PatternToken& token, const PatternToken& next) {
    return token.text == ")" && IsQuantifier(next);
  };
  return CountGroups(tokens) > 0 &&
         (std::ranges::count(tokens, "|", &PatternToken::text) > 0 ||
          std::ranges::adjacent_find(tokens, repeats_group) != tokens.end());
}

CaptureResolver::CaptureResolver(Tokens tokens, const RE2::Options& options, locale_t locale)
    : is_multiline_(!options.dot_nl()),
      locale_(locale),
      characters_(options, RE2::ANCHOR_BOTH),
      root_(BuildAlternatives(tokens, 0)) {
  is_too_complex_ |= !characters_.Compile();
  for (size_t byte = 0; byte < ascii_matches_.size() && !is_too_complex_; ++byte)
    characters_.Match(std::string(1, static_cast<char>(byte)), &ascii_matches_[byte]);
}

Status CaptureResolver::ResolveGroups(std::string_view text,
                                      std::span<std::string_view> groups) const {
  const size_t bit_count = groups[0].size() * (states_.size() + character_indexes_.size());
  if (is_too_complex_ || bit_count > kMaxTableBitCount) {
    return MakeError(
        sql_state::kProgramLimitExceeded,
        "regular expression is too complex to divide a match of {} bytes among its groups",
        groups[0].size());
  }
  MemoryCharge memory_charge;
  memory_charge.SetSize(bit_count / 8);
  Division(*this, text, groups).AssignGroups();
  return {};
}

uint32_t CaptureResolver::AddState() {
  is_too_complex_ |= states_.size() >= kMaxStateCount || depth_ > kMaxDepth;
  states_.emplace_back();
  return static_cast<uint32_t>(states_.size() - 1);
}

void CaptureResolver::AddEdge(uint32_t source, uint32_t target) {
  states_[source].successors.push_back(target);
  states_[target].predecessors.push_back(source);
}

CaptureResolver::Node CaptureResolver::FinishNode(Node node) {
  node.exit = AddState();
  node.has_groups = std::ranges::any_of(node.children, &Node::has_groups);
  uint32_t previous = node.entry;
  for (const Node& child : node.children) {
    AddEdge(previous, child.entry);
    if (node.kind == Node::Kind::kAlternatives) {
      AddEdge(child.exit, node.exit);
      continue;
    }
    if (node.kind == Node::Kind::kIteration) AddEdge(previous, node.exit);
    previous = child.exit;
  }
  if (node.kind != Node::Kind::kAlternatives) AddEdge(previous, node.exit);
  return node;
}

CaptureResolver::Node CaptureResolver::BuildAlternatives(Tokens tokens, uint32_t group_count) {
  const ScopedValue depth(depth_, depth_ + 1);
  Node node{Node::Kind::kAlternatives, AddState()};
  while (!is_too_complex_) {
    size_t size = 0;
    while (size < tokens.size() && tokens[size].text != "|")
      size += GetAtomSize(tokens.subspan(size));
    node.children.push_back(BuildBranch(tokens.first(size), group_count));
    if (size == tokens.size()) break;
    group_count += CountGroups(tokens.first(size));
    tokens = tokens.subspan(size + 1);
  }
  return FinishNode(std::move(node));
}

CaptureResolver::Node CaptureResolver::BuildBranch(Tokens tokens, uint32_t group_count) {
  Node node{Node::Kind::kSequence, AddState()};
  while (!tokens.empty() && !is_too_complex_) {
    const Tokens atom = tokens.first(GetAtomSize(tokens));
    tokens = tokens.subspan(atom.size());
    const auto [min_count, max_count] = !tokens.empty() && IsQuantifier(tokens[0])
                                            ? ParseQuantifier(tokens[0].text)
                                            : std::pair(1, 1);
    tokens = {std::ranges::find_if_not(tokens, IsQuantifier), tokens.end()};
    Node part = BuildRepetition(atom, group_count, min_count, max_count);
    group_count += CountGroups(atom);
    if (node.children.empty() || node.children.back().has_groups || part.has_groups) {
      node.children.push_back(std::move(part));
    } else {
      // Adjacent parts without groups take the longest text together.
      AddEdge(std::exchange(node.children.back().exit, part.exit), part.entry);
    }
  }
  return FinishNode(std::move(node));
}

CaptureResolver::Node CaptureResolver::BuildRepetition(Tokens atom, uint32_t group_count,
                                                       int min_count, int max_count) {
  if (min_count == 1 && max_count == 1) return BuildAtom(atom, group_count);
  const auto start_node = [&](Node::Kind kind, int copy_count) {
    Node node{kind, AddState()};
    while (copy_count-- > 0 && !is_too_complex_)
      node.children.push_back(BuildAtom(atom, group_count));
    return node;
  };
  const auto build_optional_copies = [&] {
    Node node =
        start_node(Node::Kind::kIteration, max_count == kUnbounded ? 1 : max_count - min_count);
    if (max_count == kUnbounded && !is_too_complex_)
      AddEdge(node.children[0].exit, node.children[0].entry);
    return FinishNode(std::move(node));
  };
  if (min_count == 0) return build_optional_copies();
  // PostgreSQL reads x{m,n} as x{m-1,n-1} without groups, followed by x.
  Node node = start_node(Node::Kind::kSequence, 0);
  Node prefix = start_node(Node::Kind::kSequence, min_count - 1);
  prefix.children.push_back(build_optional_copies());
  node.children.emplace_back(FinishNode(std::move(prefix))).has_groups = false;
  node.children.push_back(BuildAtom(atom, group_count));
  return FinishNode(std::move(node));
}

CaptureResolver::Node CaptureResolver::BuildAtom(Tokens atom, uint32_t group_count) {
  const std::string& text = atom[0].text;
  if (atom.size() > 1) {
    const bool captures = text == "(";
    Node node =
        BuildAlternatives(atom.subspan(1, atom.size() - 2), group_count + (captures ? 1 : 0));
    node.group_number = captures ? group_count + 1 : 0;
    node.has_groups |= captures;
    return node;
  }
  Node node = FinishNode({Node::Kind::kSequence, AddState()});
  if (atom[0].is_character) {
    const auto [entry, is_new] = character_indexes_.try_emplace(text);
    if (is_new) entry->second = characters_.Add(text, nullptr);
    states_[node.entry].character_index = entry->second;
  } else {
    states_[node.entry].anchor = text.back();
  }
  return node;
}

}  // namespace snapshard::sql
