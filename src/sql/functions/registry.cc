#include "sql/functions/registry.h"

#include <xxhash.h>

#include <map>
#include <mutex>
#include <shared_mutex>

#include "common/hash_map.h"
#include "sql/functions/ascii_variants.h"
#include "sql/functions/casts.h"
#include "sql/functions/function_set.h"
#include "sql/types/container_text.h"

namespace snapshard::sql {
namespace {

// Whether the text format of `type` depends on SessionSettings or on DDL, as output or as input.
bool IsOutputStable(Type type) {
  return type.id == TypeId::kTimestampTz || type.id == TypeId::kInterval ||
         type.id == TypeId::kRecord || type.id == TypeId::kEnum;
}
bool IsInputStable(Type type) {
  return type.GetDefinition().category == TypeCategory::kDateTime || type.id == TypeId::kEnum;
}

template <ScalarFunction kFunction>
Result<Value> CallWithDefaultSettings(const FunctionCall& call) {
  return kFunction({call.arguments, call.argument_types, call.result_type, EvaluationContext()});
}

class Registry {
 public:
  static Registry& GetInstance() {
    static auto* const registry = new Registry;
    return *registry;
  }

  std::shared_mutex& GetMutex() { return mutex_; }

  const FunctionDefinition* AddFunction(FunctionDefinition definition,
                                        bool is_ascii_variant = false) {
    const std::string signature = Encode(std::tie(definition.name, definition.argument_types));
    definition.id = XXH32(signature.data(), signature.size(), is_ascii_variant ? 1 : 0);
    const auto [entry, is_new] = functions_by_id_.try_emplace(definition.id, definition);
    const FunctionDefinition* stored = &entry->second;
    CHECK(stored->name == definition.name && stored->argument_types == definition.argument_types);
    if (is_new && !is_ascii_variant && !stored->name.starts_with(kCastPrefix)) {
      overloads_[stored->name].push_back(stored);
    }
    return stored;
  }

  void AddCast(CoercionContext context, FunctionDefinition definition) {
    const CastKey key(definition.argument_types[0].id, definition.result_type.id);
    definition.name = fmt::format("{}{}", kCastPrefix, definition.result_type.GetOid());
    casts_.try_emplace(key, Cast{context, AddFunction(std::move(definition))});
  }

  std::vector<const FunctionDefinition*> FindOverloads(std::string_view name) const {
    const auto found = overloads_.find(name);
    if (found == overloads_.end()) return {};
    return found->second;
  }

  const FunctionDefinition* FindFunctionById(uint32_t id) const {
    const auto found = functions_by_id_.find(id);
    return found == functions_by_id_.end() ? nullptr : &found->second;
  }

  // Needs no lock, because only the constructor adds variants.
  const FunctionDefinition* FindVariant(const FunctionDefinition* function, bool is_ascii) const {
    const auto& variants = is_ascii ? ascii_variants_ : unicode_variants_;
    const auto found = variants.find(function);
    return found == variants.end() ? nullptr : found->second;
  }

  std::optional<Cast> FindCast(Type source, Type target) const {
    if (source.WithoutModifier() == target.WithoutModifier()) {
      return Cast{CoercionContext::kImplicit};
    }
    if (target.is_array && GetValueKind(source) == ValueKind::kArray) {
      return FindArrayCast(GetContainerElementType(source), target.GetElementType());
    }
    if (const auto found = casts_.find({source.id, target.id});
        found != casts_.end() && !source.is_array && !target.is_array) {
      return found->second;
    }
    const bool is_to_string = target.GetCategory() == TypeCategory::kString;
    if (!is_to_string && source.GetCategory() != TypeCategory::kString) return std::nullopt;
    const bool is_stable = IsOutputStable(source) || IsInputStable(target);
    return Cast{is_to_string ? CoercionContext::kAssignment : CoercionContext::kExplicit,
                text_casts_[is_stable ? 1 : 0]};
  }

  const FunctionDefinition* GetImmutableCast(const FunctionDefinition* function) const {
    if (function == text_casts_[1]) return text_casts_[0];
    return function == array_casts_[1] ? array_casts_[0] : function;
  }

 private:
  using CastKey = std::pair<TypeId, TypeId>;

  static constexpr std::string_view kCastPrefix = "cast:";

  Registry() {
    const FunctionSet set = CreateBuiltinFunctions();
    for (const FunctionDefinition& definition : set.GetFunctions()) AddFunction(definition);
    for (const CastDefinition& cast : set.GetCasts()) {
      if (cast.function == nullptr) {
        casts_.try_emplace({cast.source.id, cast.target.id}, Cast{cast.context});
        continue;
      }
      AddCast(cast.context, {.argument_types = {cast.source},
                             .result_type = cast.target,
                             .implementation = cast.function,
                             .volatility = cast.volatility});
    }
    text_casts_ = AddGenericCast<CastThroughText>("text");
    array_casts_ = AddGenericCast<CastArrayElements>("array");
    FunctionSet variants;
    AddAsciiPatternFunctions(variants);
    AddAsciiStringFunctions(variants);
    for (const FunctionDefinition& definition : variants.GetFunctions()) {
      const FunctionDefinition* original = AddFunction(definition);  // It exists already.
      const FunctionDefinition* variant = AddFunction(definition, /*is_ascii_variant=*/true);
      ascii_variants_[original] = variant;
      unicode_variants_[variant] = original;
    }
  }

  // Returns an immutable, a stable and a coordinator-only definition.
  template <ScalarFunction kFunction>
  std::array<const FunctionDefinition*, 3> AddGenericCast(std::string_view name) {
    std::array<const FunctionDefinition*, 3> definitions{};
    for (size_t index = 0; index < definitions.size(); ++index) {
      definitions[index] = AddFunction(
          {.name = fmt::format("{}{}{}", kCastPrefix, name, index),
           .argument_types = {TypeId::kAny},
           .result_type = TypeId::kAny,
           .implementation = index == 0 ? CallWithDefaultSettings<kFunction> : kFunction,
           .volatility = index == 0 ? Volatility::kImmutable : Volatility::kStable,
           .is_coordinator_only = index == 2});
    }
    return definitions;
  }

  std::optional<Cast> FindArrayCast(Type source_element, Type target_element) const {
    std::optional<Cast> cast = FindCast(source_element, target_element);
    if (cast && cast->function != nullptr) {
      const bool is_stable = cast->function->volatility != Volatility::kImmutable;
      cast->function = array_casts_[cast->function->is_coordinator_only ? 2 : is_stable ? 1 : 0];
    }
    return cast;
  }

  std::shared_mutex mutex_;
  std::map<uint32_t, FunctionDefinition> functions_by_id_;
  StringMap<std::vector<const FunctionDefinition*>> overloads_;
  HashMap<const FunctionDefinition*, const FunctionDefinition*> ascii_variants_;
  HashMap<const FunctionDefinition*, const FunctionDefinition*> unicode_variants_;
  HashMap<CastKey, Cast> casts_;
  std::array<const FunctionDefinition*, 3> text_casts_{};
  std::array<const FunctionDefinition*, 3> array_casts_{};
};

}  // namespace

void RegisterFunctions(std::vector<FunctionDefinition> definitions) {
  Registry& registry = Registry::GetInstance();
  const std::unique_lock lock(registry.GetMutex());
  for (FunctionDefinition& definition : definitions) {
    definition.is_coordinator_only = true;
    registry.AddFunction(std::move(definition));
  }
}

void RegisterCast(CoercionContext context, FunctionDefinition definition) {
  Registry& registry = Registry::GetInstance();
  const std::unique_lock lock(registry.GetMutex());
  definition.is_coordinator_only = true;
  registry.AddCast(context, std::move(definition));
}

std::vector<const FunctionDefinition*> FindOverloads(std::string_view name) {
  Registry& registry = Registry::GetInstance();
  const std::shared_lock lock(registry.GetMutex());
  return registry.FindOverloads(name);
}

const FunctionDefinition* FindFunctionById(uint32_t id) {
  Registry& registry = Registry::GetInstance();
  const std::shared_lock lock(registry.GetMutex());
  return registry.FindFunctionById(id);
}

const FunctionDefinition* FindAsciiVariant(const FunctionDefinition* function) {
  return Registry::GetInstance().FindVariant(function, /*is_ascii=*/true);
}

const FunctionDefinition* FindUnicodeVariant(const FunctionDefinition* function) {
  return Registry::GetInstance().FindVariant(function, /*is_ascii=*/false);
}

std::optional<Cast> FindCast(Type source, Type target) {
  Registry& registry = Registry::GetInstance();
  const std::shared_lock lock(registry.GetMutex());
  return registry.FindCast(source, target);
}

const FunctionDefinition* GetImmutableCast(const FunctionDefinition* function) {
  return Registry::GetInstance().GetImmutableCast(function);
}

}  // namespace snapshard::sql
