#pragma once

// Divides a match among the groups of a greedy pattern as PostgreSQL does: from left to right, each
// part takes the longest text with which the rest still matches. RE2 prefers the earlier
// alternative instead.

#include <re2/set.h>

#include <array>
#include <clocale>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/hash_map.h"
#include "common/status.h"
#include "sql/functions/pattern_translator.h"

namespace snapshard::sql {

class CaptureResolver {
 public:
  // Without an alternative or a repeated group, RE2's division is the same.
  static bool IsNeeded(std::span<const PatternToken> tokens);

  // Requires: RE2 accepts the concatenation of `tokens`.
  CaptureResolver(std::span<const PatternToken> tokens, const RE2::Options& options,
                  locale_t locale);

  // Sets groups[1] and the later ones. groups[0] is a match of the whole pattern within `text`.
  Status ResolveGroups(std::string_view text, std::span<std::string_view> groups) const;

 private:
  class Division;
  using Tokens = std::span<const PatternToken>;

  // Of a nondeterministic automaton.
  struct State {
    int character_index = -1;  // In `characters_`, if leaving the state consumes a character.
    char anchor = 0;           // The last byte of an anchor that must hold to leave the state.
    std::vector<uint32_t> successors;
    std::vector<uint32_t> predecessors;
  };

  // A part of the pattern. It has the states from `entry` to `exit`, and only those two have edges
  // to other states.
  struct Node {
    enum class Kind : uint8_t { kSequence, kAlternatives, kIteration };

    Kind kind = Kind::kSequence;
    uint32_t entry = 0;
    uint32_t exit = 0;
    uint32_t group_number = 0;  // 0 unless it captures.
    bool has_groups = false;
    std::vector<Node> children;
  };

  uint32_t AddState();
  void AddEdge(uint32_t source, uint32_t target);
  // Adds the exit of `node` and the edges between its children.
  Node FinishNode(Node node);
  // `group_count` is the number of groups that open before `tokens`.
  Node BuildAlternatives(Tokens tokens, uint32_t group_count);
  Node BuildBranch(Tokens tokens, uint32_t group_count);
  Node BuildRepetition(Tokens atom, uint32_t group_count, int min_count, int max_count);
  Node BuildAtom(Tokens atom, uint32_t group_count);

  bool is_multiline_;
  locale_t locale_;
  RE2::Set characters_;
  StringMap<int> character_indexes_;
  std::array<std::vector<int>, 128> ascii_matches_;  // The results of `characters_`, by byte.
  std::vector<State> states_;
  int depth_ = 0;
  bool is_too_complex_ = false;
  Node root_;
};

}  // namespace snapshard::sql
