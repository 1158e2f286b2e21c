#pragma once

#include <optional>
#include <tuple>
#include <type_traits>
#include <variant>
#include <vector>

#include "common/codec.h"

namespace snapshard::sql {

// Calls `visit` on every member of type Target that SNAPSHARD_FIELDS lists under `object`, at any
// depth. The members are mutable if `object` is.
template <typename Target, typename Object, typename Visitor>
void VisitFields(Object& object, Visitor&& visit) {
  using Plain = std::remove_const_t<Object>;
  const auto recurse = [&](auto& member) { VisitFields<Target>(member, visit); };
  if constexpr (std::is_same_v<Plain, Target>) {
    visit(object);
  } else if constexpr (requires { object.GetFields(); }) {
    const auto visit_members = [&](auto&... members) { (recurse(members), ...); };
    std::apply(visit_members, object.GetFields());
    if constexpr (codec_internal::HasAddedFields<Plain>) {
      std::apply(visit_members, object.GetAddedFields());
    }
  } else if constexpr (codec_internal::kIsInstance<Plain, std::vector>) {
    for (auto& element : object) recurse(element);
  } else if constexpr (codec_internal::kIsInstance<Plain, std::optional>) {
    if (object) recurse(*object);
  } else if constexpr (codec_internal::kIsInstance<Plain, std::variant>) {
    std::visit(recurse, object);
  }
}

}  // namespace snapshard::sql
