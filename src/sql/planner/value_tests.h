#pragma once

// What a plan assumes about the values of a statement's parameters and stable functions. The
// planner learns about those values only by recording a test, so the plan serves every execution in
// which its tests have the same results.

#include <memory>
#include <optional>
#include <variant>
#include <vector>

#include "sql/expression/expression.h"
#include "sql/planner/value_distribution.h"
#include "sql/types/index_terms.h"

namespace snapshard::sql {

// Whether the value of `expression` follows from an EvaluationContext alone.
bool IsKnownAtStart(const Expression& expression);
// The same for one that follows from the parameters alone, and depends on them.
bool IsParameterExpression(const Expression& expression);

// The result of a statement depends on the next two tests. They read only parameters.

struct TruthTest {
  enum Outcome : uint8_t { kFalse, kTrue, kNull, kError };

  Outcome Run(const EvaluationContext& context) const;

  ExpressionPtr condition;
};

// Whether `condition`, with the values of its parameters, implies the predicate of a partial index.
struct ImplicationTest {
  bool Run(const EvaluationContext& context) const;

  ExpressionPtr condition;
  ExpressionPtr predicate;
};

// The next two affect only speed. They return a number of rows, or nothing if an evaluation fails.
// Numbers of a similar magnitude count as the same result.

struct SelectivityTest {
  struct Bound {
    ExpressionPtr value;  // Null if it is absent.
    bool is_inclusive = true;
  };

  std::optional<double> Run(const EvaluationContext& context) const;

  std::shared_ptr<const ValueDistribution> distribution;
  double table_row_count = 0;
  ExpressionPtr value;  // Null for a range.
  bool is_array = false;
  Bound lower;
  Bound upper;
  std::optional<TermOperator> term_operator;  // With it, `distribution` is one of terms.
};

// The rows that a LIMIT reads. `offset` may be null.
struct LimitTest {
  std::optional<double> Run(const EvaluationContext& context) const;

  ExpressionPtr count;
  ExpressionPtr offset;
};

class ValueTests {
 public:
  // Runs `test`, and records its result unless it has only constants.
  template <typename Test>
  auto RunAndRecord(Test test, const EvaluationContext& context) {
    const auto result = test.Run(context);
    Record(std::move(test), Classify(result));
    return result;
  }

  bool HaveSameResults(const EvaluationContext& context) const;

 private:
  using Test = std::variant<TruthTest, ImplicationTest, SelectivityTest, LimitTest>;

  static int Classify(int outcome) { return outcome; }
  static int Classify(std::optional<double> row_count);
  void Record(Test test, int result);

  std::vector<std::pair<Test, int>> results_;
};

}  // namespace snapshard::sql
