#pragma once

// Declares built-in functions from ordinary C++ functions and captureless lambdas.
//
// A parameter may be bool, int64_t, double, std::string_view, Numeric, Interval, Array, JsonbView
// or Value. A trailing std::optional of one is an argument that may be omitted. After the arguments
// may come the FunctionCall, or the SessionSettings, which makes the function stable. The result
// may be any of those types, std::string or Jsonb, a std::optional of one for NULL, or a Result.

#include <deque>
#include <functional>
#include <optional>
#include <tuple>

#include "sql/functions/function.h"
#include "sql/types/jsonb.h"
#include "sql/types/numeric.h"
#include "sql/types/text.h"

namespace snapshard::sql {
namespace function_internal {

using codec_internal::kIsInstance;

template <typename T>
decltype(auto) GetArgument(const FunctionCall& call, size_t index) {
  if constexpr (std::same_as<T, FunctionCall>) {
    return (call);
  } else if constexpr (std::same_as<T, SessionSettings>) {
    return call.GetSettings();
  } else if constexpr (kIsInstance<T, std::optional>) {
    if (index >= call.arguments.size() || call[index].IsNull()) return T();
    return T(GetArgument<typename T::value_type>(call, index));
  } else if constexpr (std::same_as<T, bool>) {
    return call[index].AsBool();
  } else if constexpr (std::same_as<T, int64_t>) {
    return call[index].AsInteger();
  } else if constexpr (std::same_as<T, double>) {
    return call[index].AsFloat();
  } else if constexpr (std::same_as<T, std::string_view> || std::same_as<T, JsonbView>) {
    return T(call[index].AsString());
  } else if constexpr (std::same_as<T, Numeric>) {
    return call[index].AsNumeric();
  } else if constexpr (std::same_as<T, Interval>) {
    return call[index].AsInterval();
  } else if constexpr (std::same_as<T, Array>) {
    return call[index].AsArray();
  } else {
    static_assert(std::same_as<T, Value>);
    return call[index];
  }
}

template <typename Signature>
struct SignatureTraits;

template <typename Return, typename... Parameters>
struct SignatureTraits<std::function<Return(Parameters...)>> {
  static constexpr size_t kOptionalCount =
      (0 + ... + kIsInstance<std::remove_cvref_t<Parameters>, std::optional>);
  static constexpr bool kUsesSettings =
      (std::same_as<std::remove_cvref_t<Parameters>, SessionSettings> || ...);

  template <auto kFunction>
  static Return Invoke(const FunctionCall& call) {
    return [&]<size_t... kIndexes>(std::index_sequence<kIndexes...>) {
      return kFunction(GetArgument<std::remove_cvref_t<Parameters>>(call, kIndexes)...);
    }(std::index_sequence_for<Parameters...>());
  }
};

template <auto kFunction>
using Traits = SignatureTraits<decltype(std::function(kFunction))>;

}  // namespace function_internal

template <typename Argument>
Result<Value> ToValue(Argument&& result) {
  using function_internal::kIsInstance;
  using T = std::remove_cvref_t<Argument>;
  if constexpr (kIsInstance<T, Result>) {
    if (!result.IsOk()) [[unlikely]]
      return result.GetStatus();
    return ToValue(*std::forward<Argument>(result));
  } else if constexpr (kIsInstance<T, std::optional>) {
    if (!result) return Value();
    return ToValue(*std::forward<Argument>(result));
  } else if constexpr (std::same_as<T, bool>) {
    return Value::FromBool(result);
  } else if constexpr (std::is_integral_v<T>) {
    return Value::FromInteger(result);
  } else if constexpr (std::is_floating_point_v<T>) {
    return Value::FromFloat(result);
  } else if constexpr (std::is_convertible_v<T, std::string_view>) {
    if (std::string_view(result).size() > Value::kMaxStringSize) return MakeStringSizeError();
    return Value::FromString(result);
  } else if constexpr (std::same_as<T, JsonbView>) {
    if (result.GetBytes().size() > Value::kMaxStringSize) return MakeStringSizeError();
    return Value::FromString(result.GetBytes(), ValueKind::kJsonb);
  } else if constexpr (std::same_as<T, Jsonb>) {
    return ToValue(result.GetView());
  } else if constexpr (std::same_as<T, Numeric>) {
    return Value::FromNumeric(std::forward<Argument>(result));
  } else if constexpr (std::same_as<T, Interval>) {
    return Value::FromInterval(result);
  } else {
    return std::forward<Argument>(result);
  }
}

// The ScalarFunction that calls `kFunction`.
template <auto kFunction>
Result<Value> CallScalar(const FunctionCall& call) {
  return ToValue(function_internal::Traits<kFunction>::template Invoke<kFunction>(call));
}

// The definitions that one call of FunctionSet::Add() created.
class Overloads {
 public:
  explicit Overloads(std::vector<FunctionDefinition*> definitions)
      : definitions_(std::move(definitions)) {}

  Overloads& AcceptNulls() { return Set(&FunctionDefinition::is_strict, false); }
  Overloads& MarkVariadic() { return Set(&FunctionDefinition::is_variadic, true); }
  Overloads& MarkOrderedSet() { return Set(&FunctionDefinition::is_ordered_set, true); }
  Overloads& MarkStable() { return Set(&FunctionDefinition::volatility, Volatility::kStable); }
  Overloads& MarkConvertingToText() {
    return Set(&FunctionDefinition::converts_arguments_to_text, true);
  }
  Overloads& MarkVolatile() { return Set(&FunctionDefinition::volatility, Volatility::kVolatile); }
  Overloads& SetColumns(const std::vector<OutputColumn>& columns) {
    return Set(&FunctionDefinition::output_columns, columns);
  }

 private:
  template <typename T>
  Overloads& Set(T FunctionDefinition::* member, const T& value) {
    for (FunctionDefinition* definition : definitions_) definition->*member = value;
    return *this;
  }

  std::vector<FunctionDefinition*> definitions_;
};

struct CastDefinition {
  Type source;
  Type target;
  CoercionContext context;
  ScalarFunction function = nullptr;  // Null if the value is unchanged.
  Volatility volatility = Volatility::kImmutable;
};

class FunctionSet {
 public:
  using Signature = std::initializer_list<Type>;
  using Implementation = decltype(FunctionDefinition::implementation);

  template <auto kFunction>
  Overloads Add(std::string_view name, Signature arguments, Type result) {
    return AddTyped<kFunction>(name, arguments, result, CallScalar<kFunction>);
  }
  template <typename Lambda>
  Overloads Add(std::string_view name, Signature arguments, Type result, Lambda /*function*/) {
    return Add<Lambda{}>(name, arguments, result);
  }

  // `kFunction` returns a Result<std::unique_ptr<RowGenerator>>.
  template <auto kFunction>
  Overloads AddSetReturning(std::string_view name, Signature arguments, Type result) {
    const SetReturningFunction function =
        function_internal::Traits<kFunction>::template Invoke<kFunction>;
    return AddTyped<kFunction>(name, arguments, result, function);
  }

  // `State` is an Accumulator, constructed from the FunctionCall if it accepts one.
  template <typename State>
  Overloads AddAggregate(std::string_view name, Signature arguments, Type result) {
    const AggregateFunction create = [](const FunctionCall& call) -> std::unique_ptr<Accumulator> {
      if constexpr (std::is_constructible_v<State, const FunctionCall&>) {
        return std::make_unique<State>(call);
      } else {
        return std::make_unique<State>();
      }
    };
    return AddDefinition(name, arguments, result, create);
  }

  // Also defines the overloads that omit up to `optional_count` trailing arguments.
  Overloads AddDefinition(std::string_view name, Signature arguments, Type result,
                          Implementation implementation, size_t optional_count = 0);

  template <auto kFunction>
  void AddCast(Type source, Type target, CoercionContext context) {
    casts_.push_back({source, target, context, CallScalar<kFunction>,
                      function_internal::Traits<kFunction>::kUsesSettings
                          ? Volatility::kStable
                          : Volatility::kImmutable});
  }
  template <typename Lambda>
  void AddCast(Type source, Type target, CoercionContext context, Lambda /*function*/) {
    AddCast<Lambda{}>(source, target, context);
  }
  void AddRelabeling(Type source, Type target, CoercionContext context) {
    casts_.push_back({source, target, context});
  }

  const std::deque<FunctionDefinition>& GetFunctions() const { return functions_; }
  const std::vector<CastDefinition>& GetCasts() const { return casts_; }

 private:
  template <auto kFunction>
  Overloads AddTyped(std::string_view name, Signature arguments, Type result,
                     Implementation implementation) {
    using Traits = function_internal::Traits<kFunction>;
    Overloads overloads =
        AddDefinition(name, arguments, result, implementation, Traits::kOptionalCount);
    if (Traits::kUsesSettings) overloads.MarkStable();
    return overloads;
  }

  std::deque<FunctionDefinition> functions_;
  std::vector<CastDefinition> casts_;
};

// Yields `values`, a row at a time.
std::unique_ptr<RowGenerator> MakeListGenerator(std::vector<Value> values);

FunctionSet CreateBuiltinFunctions();

// Each is defined in the file of the same name.
void AddAggregates(FunctionSet& set);
void AddArithmeticOperators(FunctionSet& set);
void AddArrayFunctions(FunctionSet& set);
void AddBitStringFunctions(FunctionSet& set);
void AddByteaFunctions(FunctionSet& set);
void AddCasts(FunctionSet& set);
void AddCollectingAggregates(FunctionSet& set);
void AddCryptographicFunctions(FunctionSet& set);
void AddOrderedSetAggregates(FunctionSet& set);
void AddDatetimeFields(FunctionSet& set);
void AddDatetimeFormatting(FunctionSet& set);
void AddDatetimeFunctions(FunctionSet& set);
void AddDatetimeScanning(FunctionSet& set);
void AddGeneralFunctions(FunctionSet& set);
void AddHashFunctions(FunctionSet& set);
void AddJsonAccessors(FunctionSet& set);
void AddJsonBuilders(FunctionSet& set);
void AddJsonbOperators(FunctionSet& set);
void AddMathFunctions(FunctionSet& set);
void AddNumberFormatting(FunctionSet& set);
void AddPatternFunctions(FunctionSet& set);
void AddQuotingFunctions(FunctionSet& set);
void AddRangeBounds(FunctionSet& set);
void AddSeriesFunctions(FunctionSet& set);
void AddStringFunctions(FunctionSet& set);
void AddUserTypeFunctions(FunctionSet& set);

}  // namespace snapshard::sql
