#pragma once

#include <absl/functional/any_invocable.h>

namespace snapshard {

// A move-only std::function.
template <typename Signature>
using Function = absl::AnyInvocable<Signature>;

// Combines lambdas into one visitor for std::visit.
template <typename... Lambdas>
struct Overloaded : Lambdas... {
  using Lambdas::operator()...;
};

}  // namespace snapshard
