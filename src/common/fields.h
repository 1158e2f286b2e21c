#pragma once

#include <cstdint>
#include <tuple>
#include <utility>

namespace snapshard {

using ClusterVersion = uint32_t;  // See common/cluster_version.h.

namespace fields_internal {

template <ClusterVersion kVersion, typename T>
struct VersionedField {
  T& value;
};

template <typename T>
inline constexpr ClusterVersion kFieldVersion = 0;
template <ClusterVersion kVersion, typename T>
inline constexpr ClusterVersion kFieldVersion<VersionedField<kVersion, T>> = kVersion;

template <typename T>
T* GetFieldAddress(T& field) {
  return &field;
}
template <ClusterVersion kVersion, typename T>
T* GetFieldAddress(VersionedField<kVersion, T>& field) {
  return &field.value;
}

template <typename... Fields>
auto TieFields(Fields&&... fields) {
  return std::tie(*GetFieldAddress(fields)...);
}

template <typename... Fields>
auto ListFieldVersions(const Fields&... /*fields*/) {
  return std::integer_sequence<ClusterVersion, kFieldVersion<Fields>...>();
}

}  // namespace fields_internal

// Marks an argument of SNAPSHARD_ADDED_FIELDS as introduced by `kVersion`. The member must be zero,
// empty or null until that version is active, and decodes as such from an encoding that lacks it.
template <ClusterVersion kVersion, typename T>
fields_internal::VersionedField<kVersion, T> AddedIn(T& field) {
  return {field};
}

}  // namespace snapshard

// Lists the members that common/codec.h encodes, in the order of the encoding.
#define SNAPSHARD_FIELDS(...)                        \
  auto GetFields() { return std::tie(__VA_ARGS__); } \
  auto GetFields() const { return std::tie(__VA_ARGS__); }

// Lists the members that a struct gained after its SNAPSHARD_FIELDS were released. The list may
// only be appended to, with AddedIn<VERSION>(member). A member without a version precedes version
// 5: it is always encoded, and keeps its default initializer if an older encoding lacks it.
#define SNAPSHARD_ADDED_FIELDS(...)                                                            \
  auto GetAddedFields() { return ::snapshard::fields_internal::TieFields(__VA_ARGS__); }       \
  auto GetAddedFields() const { return ::snapshard::fields_internal::TieFields(__VA_ARGS__); } \
  auto GetAddedFieldVersions() const {                                                         \
    return ::snapshard::fields_internal::ListFieldVersions(__VA_ARGS__);                       \
  }

// Marks a struct, usually a new variant alternative, as introduced by `version`.
#define SNAPSHARD_ADDED_IN(version) \
  static constexpr ::snapshard::ClusterVersion kAddedInVersion = version;
