#pragma once

#include <memory>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "common/status.h"
#include "common/task.h"
#include "sql/functions/evaluation_context.h"

namespace snapshard::sql {

// The arguments of one call, after coercion to the declared types.
struct FunctionCall {
  RowView arguments;
  std::span<const Type> argument_types;  // The actual types, for polymorphic functions.
  Type result_type;
  const EvaluationContext& context;

  const Value& operator[](size_t index) const { return arguments[index]; }
  const SessionSettings& GetSettings() const { return context.settings; }

  // Requires: the function is_coordinator_only, and the host implements `Interface`.
  template <typename Interface>
  Interface& GetHost() const {
    auto* host = dynamic_cast<Interface*>(context.host);
    CHECK(host != nullptr);
    return *host;
  }
};

// The adjacent arguments of one call in each of several rows of equal width.
struct ArgumentRows {
  RowView Get(size_t index) const { return {first_argument + index * row_width, argument_count}; }

  const Value* first_argument = nullptr;
  size_t argument_count = 0;
  size_t row_width = 0;
  size_t row_count = 0;
};

// The state of one aggregate for one group. The caller applies FILTER, DISTINCT and ORDER BY.
class Accumulator {
 public:
  virtual ~Accumulator() = default;

  // With ORDER BY or WITHIN GROUP: shows each input row, unsorted, before the first Add().
  virtual void PreviewRow(RowView /*arguments*/) {}
  // Adds one input row. Skips NULLs itself where the aggregate does.
  virtual Status Add(RowView arguments) = 0;
  // Equivalent to Add() for each row. An override saves the virtual call per row.
  virtual Status AddRows(const ArgumentRows& rows) { return AddEachRow(*this, rows); }
  // The state, as a value of TypeId::kInternal that Merge() accepts on any node.
  virtual Value GetPartialState() const = 0;
  // Equivalent to adding the rows of `partial_state` after those added so far.
  virtual Status Merge(const Value& partial_state) = 0;
  // More rows may be added afterwards, as for a window frame.
  virtual Result<Value> GetResult() const = 0;
  // The approximate bytes allocated, including this object. Takes constant time.
  virtual size_t GetMemorySize() const = 0;

 protected:
  template <typename Derived>
  static Status AddEachRow(Derived& accumulator, ArgumentRows rows) {
    for (size_t index = 0; index < rows.row_count; ++index) {
      RETURN_IF_ERROR(accumulator.Add(rows.Get(index)));
    }
    return {};
  }
};

// The rows of one call of a set-returning function. It owns copies of its arguments.
class RowGenerator {
 public:
  virtual ~RowGenerator() = default;
  // Sets every column of `row`, or returns false at the end.
  virtual Result<bool> GenerateRow(std::span<Value> row) = 0;
};

// The executor implements these.
enum class WindowFunction : uint8_t {
  kRowNumber,
  kRank,
  kDenseRank,
  kPercentRank,
  kCumeDist,
  kNtile,
  kLag,   // (value [, offset [, default]])
  kLead,  // (value [, offset [, default]])
  kFirstValue,
  kLastValue,
  kNthValue,
};

using ScalarFunction = Result<Value> (*)(const FunctionCall& call);
// A function that waits, such as nextval(). `call` outlives the task. Always coordinator-only.
using AsyncFunction = Task<Result<Value>> (*)(const FunctionCall& call);
// `call.arguments` is empty. The accumulator copies what it needs from `call`.
using AggregateFunction = std::unique_ptr<Accumulator> (*)(const FunctionCall& call);
using SetReturningFunction = Result<std::unique_ptr<RowGenerator>> (*)(const FunctionCall& call);

enum class Volatility : uint8_t {
  kImmutable,
  kStable,    // Constant within a statement. It may read SessionSettings.
  kVolatile,  // May differ on each call.
};

// Where a cast is applied, from the most to the least restrictive.
enum class CoercionContext : uint8_t { kImplicit, kAssignment, kExplicit };

struct OutputColumn {
  std::string name;
  Type type;
};

// One overload of a function, or of an operator if `name` is its symbol.
struct FunctionDefinition {
  std::string name;
  std::vector<Type> argument_types;
  Type result_type;
  std::variant<ScalarFunction, AsyncFunction, AggregateFunction, SetReturningFunction,
               WindowFunction>
      implementation;
  Volatility volatility = Volatility::kImmutable;
  bool is_coordinator_only = false;
  // A scalar function returns NULL, and a set-returning function no rows, without being called when
  // an argument is NULL.
  bool is_strict = true;
  bool is_variadic = false;  // The last argument type repeats one or more times.
  // An ordered-set aggregate: the last argument is the WITHIN GROUP expression, the others are the
  // direct arguments, and the rows must be added to one accumulator in the WITHIN GROUP order.
  bool is_ordered_set = false;
  // A call is only stable if the cast of one of its arguments to text is.
  bool converts_arguments_to_text = false;
  // The OUT parameters of a set-returning function. If empty, it has one unnamed column of
  // result_type. With more than one, result_type is record.
  std::vector<OutputColumn> output_columns;

  // Set by the registry: a hash of the name and the argument types, stable across versions.
  uint32_t id = 0;

  bool AcceptsArgumentCount(size_t count) const {
    return is_variadic ? count >= argument_types.size() : count == argument_types.size();
  }
  bool IsAggregate() const { return std::holds_alternative<AggregateFunction>(implementation); }
  bool IsWindow() const { return std::holds_alternative<WindowFunction>(implementation); }
  bool IsSetReturning() const {
    return std::holds_alternative<SetReturningFunction>(implementation);
  }
};

// An overload together with the actual types of one call. Encodable.
struct BoundFunction {
  const FunctionDefinition* definition = nullptr;
  std::vector<Type> argument_types;
  Type result_type;

  // Requires: definition->IsAggregate().
  std::unique_ptr<Accumulator> CreateAccumulator(const EvaluationContext& context) const;
  // These require definition->IsSetReturning(). An unnamed column has an empty name.
  std::vector<OutputColumn> GetOutputColumns() const;
  Result<std::unique_ptr<RowGenerator>> CreateGenerator(RowView arguments,
                                                        const EvaluationContext& context) const;

  bool operator==(const BoundFunction&) const = default;
  void EncodeTo(Encoder& encoder) const;
  void DecodeFrom(Decoder& decoder);
};

}  // namespace snapshard::sql
