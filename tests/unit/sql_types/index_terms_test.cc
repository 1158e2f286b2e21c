#include "sql/types/index_terms.h"

#include <gtest/gtest.h>

#include <set>

#include "sql/types/value_io.h"

namespace snapshard::sql {
namespace {

using enum TypeId;
using TermSet = std::set<uint64_t>;

TermSet ParseTerms(Type type, std::string_view text, bool includes_keys = false) {
  const std::vector<int64_t> terms = ListTerms(*ParseText(type, text, {}), includes_keys);
  return {terms.begin(), terms.end()};
}

// Existing GIN indexes depend on these terms. They follow from docs/formats.md and libxxhash.
constexpr uint64_t kLetterTerm = 0xe6c632b61e964e1f;    // "a"
constexpr uint64_t kIntegerTerm = 0x81671e58d6b596af;   // 7
constexpr uint64_t kFractionTerm = 0xc5b4720a70ce538d;  // 1.5

TEST(IndexTermsTest, ArrayTermsAreStable) {
  EXPECT_EQ(ParseTerms(Type::ArrayOf(kInt4), "{}"), TermSet{0});
  EXPECT_EQ(ParseTerms(Type::ArrayOf(kInt4), "{NULL}"), TermSet{});
  EXPECT_EQ(ParseTerms(Type::ArrayOf(kInt4), "{7,NULL,7}"), TermSet{kIntegerTerm});
  EXPECT_EQ(ParseTerms(Type::ArrayOf(kBool), "{t}"), TermSet{0x2fbc593564db792e});
  EXPECT_EQ(ParseTerms(Type::ArrayOf(kNumeric), "{7.0,1.50}"),
            (TermSet{kIntegerTerm, kFractionTerm}));
  EXPECT_EQ(ParseTerms(Type::ArrayOf(kFloat8), "{7,1.5}"),
            (TermSet{kIntegerTerm, 0x2561a4889ff63458}));
  EXPECT_EQ(ParseTerms(Type::ArrayOf(kText), "{a}"), TermSet{kLetterTerm});
  EXPECT_EQ(ParseTerms(Type::ArrayOf(kBpchar), R"({"a  "})"), TermSet{kLetterTerm});
}

TEST(IndexTermsTest, JsonbTermsAreStable) {
  EXPECT_EQ(ParseTerms(kJsonb, R"(["a", [7.00, 1.5], {}])"),
            (TermSet{kLetterTerm, kIntegerTerm, kFractionTerm}));
  EXPECT_EQ(ParseTerms(kJsonb, "null"), TermSet{0x4dc5b0cc826f6703});
  EXPECT_EQ(ParseTerms(kJsonb, "false"), TermSet{0xc43113f04ee401de});
  EXPECT_EQ(ParseTerms(kJsonb, "true"), TermSet{0x388ec5bd0562e095});
  const std::string_view object = R"({"a": [7, null, {"b": "x"}]})";
  TermSet expected_terms = {0xb21985d296025d42, 0x0d74a6b5b6de0217, 0x81e4710a6471e073};
  EXPECT_EQ(ParseTerms(kJsonb, object), expected_terms);
  expected_terms.insert(kLetterTerm);
  EXPECT_EQ(ParseTerms(kJsonb, object, /*includes_keys=*/true), expected_terms);
}

}  // namespace
}  // namespace snapshard::sql
