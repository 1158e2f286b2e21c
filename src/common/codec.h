#pragma once

// The binary encoding of node messages, log entries and stored metadata.
//
//   bool, enum, unsigned integer   LEB128 varint
//   signed integer                 zigzag, then varint
//   double                         its bits as a varint
//   string, string_view            length, then bytes (a decoded view points into the input)
//   std::array, pair, tuple        the elements
//   vector, deque, map, set        count, then the elements
//   optional, smart pointer        presence flag, then the value
//   variant                        index, then the alternative
//   struct                         the members named by SNAPSHARD_FIELDS; nothing if it is empty
//   struct with added fields       extension marker, the number of SNAPSHARD_ADDED_FIELDS, the
//                                  SNAPSHARD_FIELDS, then the SNAPSHARD_ADDED_FIELDS
//
// Trailing fields with a cluster version are omitted while they are zero, and so is a marker
// without fields. The bytes thus depend only on the value, and a binary of an earlier version can
// decode each value that uses nothing newer.
//
// A class with its own encoding defines EncodeTo(Encoder&) const and DecodeFrom(Decoder&).

#include <algorithm>
#include <array>
#include <bit>
#include <concepts>
#include <cstdint>
#include <limits>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>
#include <type_traits>
#include <utility>
#include <variant>

#include "common/cluster_version.h"
#include "common/fields.h"
#include "common/status.h"

namespace snapshard {
namespace codec_internal {

template <typename T, template <typename...> typename Template>
inline constexpr bool kIsInstance = false;
template <template <typename...> typename Template, typename... Arguments>
inline constexpr bool kIsInstance<Template<Arguments...>, Template> = true;

template <typename T>
concept Text = std::same_as<T, std::string> || std::same_as<T, std::string_view>;
template <typename T>
concept TupleLike = requires { std::tuple_size<T>::value; };
template <typename T>
concept SmartPointer = kIsInstance<T, std::unique_ptr> || kIsInstance<T, std::shared_ptr>;

template <typename T>
concept HasAddedFields = requires(T value) { value.GetAddedFields(); };

// Returns the number of nested structs and tuples whose encodings start at the first byte of T.
template <typename T>
consteval uint8_t CountLeadingLevels() {
  static_assert(
      !std::is_empty_v<T> && !requires { &T::DecodeFrom; },
      "the encoding of a struct with SNAPSHARD_ADDED_FIELDS must start with a varint");
  if constexpr (requires(T value) { value.GetFields(); }) {
    return CountLeadingLevels<decltype(std::declval<T&>().GetFields())>();
  } else if constexpr (TupleLike<T>) {
    return 1 + CountLeadingLevels<std::remove_cvref_t<std::tuple_element_t<0, T>>>();
  } else {
    return 0;
  }
}

// An overlong varint, which WriteVarint() never emits, so no encoding of T without added fields
// starts with it. Its value distinguishes it from the marker of T's first member.
template <typename T>
inline constexpr std::array kExtensionMarkerBytes = {
    static_cast<char>(0x80 | CountLeadingLevels<T>()), '\0'};
template <typename T>
inline constexpr std::string_view kExtensionMarker(kExtensionMarkerBytes<T>.data(),
                                                   kExtensionMarkerBytes<T>.size());

template <ClusterVersion... kVersions>
consteval auto ConvertToArray(std::integer_sequence<ClusterVersion, kVersions...> /*versions*/) {
  constexpr std::array kArray = {kVersions...};
  static_assert(std::ranges::is_sorted(kArray),
                "the versions in SNAPSHARD_ADDED_FIELDS must not decrease");
  return kArray;
}

template <typename T>
inline constexpr std::array kAddedFieldVersions =
    ConvertToArray(decltype(std::declval<T&>().GetAddedFieldVersions())());

template <typename T>
bool IsZeroField(const T& field) {
  if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
    return field == T{};
  } else if constexpr (kIsInstance<T, std::optional> || SmartPointer<T>) {
    return !field;
  } else {
    static_assert(requires { field.empty(); }, "wrap this argument of AddedIn() in std::optional");
    return field.empty();
  }
}

}  // namespace codec_internal

// Appends encoded values to a string.
class Encoder {
 public:
  // Requires: no written value needs a cluster version above the active one.
  explicit Encoder(std::string& output) : output_(output) {}

  // Accepts any value, and raises `required_version` to the cluster version that it needs.
  Encoder(std::string& output, ClusterVersion& required_version)
      : output_(output), required_version_(&required_version) {}

  // Declares that the output needs `version`, as an EncodeTo() does for a new enumerator or layout.
  void RequireVersion(ClusterVersion version);

  void WriteVarint(uint64_t value) {
    for (; value >= 0x80; value >>= 7) output_.push_back(static_cast<char>(value | 0x80));
    output_.push_back(static_cast<char>(value));
  }

  // Writes `bytes` without a length.
  void WriteBytes(std::string_view bytes) { output_.append(bytes); }

  template <typename T>
  void Write(const T& value) {
    using namespace codec_internal;
    if constexpr (requires { T::kAddedInVersion; }) RequireVersion(T::kAddedInVersion);
    if constexpr (requires { value.EncodeTo(*this); }) {
      value.EncodeTo(*this);
    } else if constexpr (HasAddedFields<T>) {
      WriteExtendedStruct(value, std::make_index_sequence<kAddedFieldVersions<T>.size()>());
    } else if constexpr (requires { value.GetFields(); }) {
      Write(value.GetFields());
    } else if constexpr (std::is_enum_v<T>) {
      Write(static_cast<std::make_unsigned_t<T>>(value));
    } else if constexpr (std::is_unsigned_v<T>) {
      WriteVarint(value);
    } else if constexpr (std::is_integral_v<T>) {
      WriteVarint((static_cast<uint64_t>(value) << 1) ^ (value < 0 ? ~uint64_t{0} : 0));
    } else if constexpr (std::same_as<T, double>) {
      WriteVarint(std::bit_cast<uint64_t>(value));
    } else if constexpr (Text<T>) {
      WriteVarint(value.size());
      WriteBytes(value);
    } else if constexpr (TupleLike<T>) {
      std::apply([&](const auto&... elements) { (Write(elements), ...); }, value);
    } else if constexpr (kIsInstance<T, std::optional> || SmartPointer<T>) {
      Write(static_cast<bool>(value));
      if (value) Write(*value);
    } else if constexpr (kIsInstance<T, std::variant>) {
      WriteVarint(value.index());
      std::visit([&](const auto& alternative) { Write(alternative); }, value);
    } else if constexpr (!std::is_empty_v<T>) {
      WriteVarint(value.size());
      for (const auto& element : value) Write(element);
    }
  }

 private:
  template <typename T, size_t... kIndexes>
  void WriteExtendedStruct(const T& value, std::index_sequence<kIndexes...> /*indexes*/) {
    constexpr auto kVersions = codec_internal::kAddedFieldVersions<T>;
    const auto fields = value.GetAddedFields();
    const size_t added_count = std::max(
        {IsFieldNeeded<kVersions[kIndexes]>(std::get<kIndexes>(fields)) ? kIndexes + 1 : 0 ...});
    if (added_count > 0) {
      if (kVersions[added_count - 1] != 0) RequireVersion(kVersions[added_count - 1]);
      WriteBytes(codec_internal::kExtensionMarker<T>);
      WriteVarint(added_count);
    }
    Write(value.GetFields());
    ((kIndexes < added_count ? Write(std::get<kIndexes>(fields)) : void()), ...);
  }

  template <ClusterVersion kVersion, typename T>
  static bool IsFieldNeeded(const T& field) {
    if constexpr (kVersion == 0) {
      return true;
    } else {
      return !codec_internal::IsZeroField(field);
    }
  }

  std::string& output_;
  ClusterVersion* required_version_ = nullptr;
};

// Reads encoded values from untrusted bytes. After a failure every read yields a default value,
// so a caller checks HasFailed() once at the end. The range of an enum is not validated.
class Decoder {
 public:
  static constexpr int kMaxDepth = 4000;

  explicit Decoder(std::string_view input) : input_(input) {}

  bool HasFailed() const { return has_failed_; }
  bool IsAtEnd() const { return input_.empty(); }
  std::string_view GetRemainingBytes() const { return input_; }

  void Fail() {
    has_failed_ = true;
    input_ = {};
  }

  [[gnu::always_inline]] uint64_t ReadVarint() {
    if (input_.empty() || static_cast<uint8_t>(input_.front()) >= 0x80) return ReadLongVarint();
    const auto value = static_cast<uint8_t>(input_.front());
    input_.remove_prefix(1);
    return value;
  }

  std::string_view ReadBytes(uint64_t size) {
    if (size > input_.size()) [[unlikely]] {
      Fail();
      return {};
    }
    const std::string_view bytes = input_.substr(0, size);
    input_.remove_prefix(size);
    return bytes;
  }

  template <typename T>
  T Read() {
    T value{};
    Read(value);
    return value;
  }

  // Requires: `value` is default-constructed.
  template <typename T>
  void Read(T& value) {
    using namespace codec_internal;
    if constexpr (requires { value.DecodeFrom(*this); }) {
      ReadNested([&] { value.DecodeFrom(*this); });
    } else if constexpr (HasAddedFields<T>) {
      ReadNested([&] {
        ReadExtendedStruct(value, std::make_index_sequence<kAddedFieldVersions<T>.size()>());
      });
    } else if constexpr (requires { value.GetFields(); }) {
      ReadNested([&] { ReadElements(value.GetFields()); });
    } else if constexpr (std::is_enum_v<T>) {
      value = static_cast<T>(Read<std::make_unsigned_t<T>>());
    } else if constexpr (std::is_unsigned_v<T>) {
      const uint64_t bits = ReadVarint();
      if (bits > std::numeric_limits<T>::max()) [[unlikely]]
        Fail();
      value = static_cast<T>(bits);
    } else if constexpr (std::is_integral_v<T>) {
      const uint64_t bits = Read<std::make_unsigned_t<T>>();
      value = static_cast<T>((bits >> 1) ^ -(bits & 1));
    } else if constexpr (std::same_as<T, double>) {
      value = std::bit_cast<double>(ReadVarint());
    } else if constexpr (Text<T>) {
      value = ReadBytes(ReadVarint());
    } else if constexpr (TupleLike<T>) {
      ReadElements(value);
    } else if constexpr (kIsInstance<T, std::optional>) {
      if (Read<bool>()) value = Read<typename T::value_type>();
    } else if constexpr (SmartPointer<T>) {
      using Element = std::remove_const_t<typename T::element_type>;
      if (Read<bool>()) value = std::make_unique<Element>(Read<Element>());
    } else if constexpr (kIsInstance<T, std::variant>) {
      ReadAlternative<0>(value, ReadVarint());
    } else if constexpr (!std::is_empty_v<T>) {
      ReadContainer(value);
    }
  }

 private:
  static constexpr size_t kMaxReservedSize = size_t{32} << 10;

  uint64_t ReadLongVarint() {
    uint64_t value = 0;
    const size_t max_size = std::min<size_t>(input_.size(), 10);
    for (size_t index = 0; index < max_size; ++index) {
      const auto byte = static_cast<uint8_t>(input_[index]);
      value |= static_cast<uint64_t>(byte & 0x7f) << (7 * index);
      if (byte >= 0x80) continue;
      input_.remove_prefix(index + 1);
      return value;
    }
    Fail();
    return 0;
  }

  template <typename Function>
  void ReadNested(Function read) {
    if (++depth_ > kMaxDepth) [[unlikely]]
      Fail();
    if (!has_failed_) read();
    --depth_;
  }

  template <typename Tuple>
  void ReadElements(Tuple&& tuple) {
    std::apply([&](auto&... elements) { (Read(elements), ...); }, tuple);
  }

  template <typename T, size_t... kIndexes>
  void ReadExtendedStruct(T& value, std::index_sequence<kIndexes...> /*indexes*/) {
    constexpr std::string_view kMarker = codec_internal::kExtensionMarker<T>;
    uint64_t added_count = 0;
    if (input_.starts_with(kMarker)) {
      input_.remove_prefix(kMarker.size());
      added_count = ReadVarint();
    }
    // A field of a later version has no length prefix, so it cannot be skipped.
    if (added_count > sizeof...(kIndexes)) return Fail();
    ReadElements(value.GetFields());
    constexpr auto kVersions = codec_internal::kAddedFieldVersions<T>;
    const auto fields = value.GetAddedFields();
    (ReadAddedField<kVersions[kIndexes]>(std::get<kIndexes>(fields), kIndexes < added_count), ...);
  }

  template <ClusterVersion kVersion, typename T>
  void ReadAddedField(T& field, bool is_present) {
    if (is_present) {
      Read(field);
    } else if constexpr (kVersion != 0) {
      field = T{};
    }
  }

  template <size_t kIndex, typename Variant>
  void ReadAlternative(Variant& variant, uint64_t index) {
    if constexpr (kIndex == std::variant_size_v<Variant>) {
      Fail();
    } else if (index == kIndex) {
      Read(variant.template emplace<kIndex>());
    } else {
      ReadAlternative<kIndex + 1>(variant, index);
    }
  }

  template <typename Container>
  void ReadContainer(Container& container) {
    container.clear();  // A member can have default elements.
    const uint64_t count = ReadVarint();
    // An element takes at least one byte, so `count` cannot cause unbounded allocation.
    if (count > input_.size()) return Fail();
    using Element = typename Container::value_type;
    constexpr bool kIsStructVector = codec_internal::kIsInstance<Container, std::vector> &&
                                     requires(Element element) { element.GetFields(); };
    if constexpr (kIsStructVector)
      container.reserve(std::min<size_t>(count, kMaxReservedSize / sizeof(Element)));
    for (uint64_t index = 0; index < count && !has_failed_; ++index) {
      if constexpr (requires { typename Container::mapped_type; }) {
        Read(container[Read<typename Container::key_type>()]);
      } else if constexpr (requires { typename Container::key_type; }) {
        container.insert(Read<typename Container::key_type>());
      } else if constexpr (kIsStructVector) {
        Read(container.emplace_back());
      } else {
        container.push_back(Read<Element>());
      }
    }
  }

  std::string_view input_;
  int depth_ = 0;
  bool has_failed_ = false;
};

template <typename T>
std::string Encode(const T& value) {
  std::string output;
  Encoder(output).Write(value);
  return output;
}

// For a value that a client's statement determines. Returns 0A000 if it needs a cluster version
// above the active one.
template <typename T>
Result<std::string> EncodeAtActiveVersion(const T& value) {
  std::string output;
  ClusterVersion required_version = 0;
  Encoder(output, required_version).Write(value);
  RETURN_IF_ERROR(CheckClusterVersionIsActive(required_version));
  return output;
}

// For bytes that are neither stored nor sent, which may use any cluster version.
template <typename T>
std::string EncodeLocally(const T& value) {
  std::string output;
  ClusterVersion required_version = 0;
  Encoder(output, required_version).Write(value);
  return output;
}

// Returns XX001 unless `input` is exactly one encoded T.
template <typename T>
Result<T> Decode(std::string_view input) {
  Decoder decoder(input);
  T value = decoder.Read<T>();
  if (decoder.HasFailed() || !decoder.IsAtEnd()) [[unlikely]] {
    return MakeError(sql_state::kDataCorrupted, "malformed record of {} bytes", input.size());
  }
  return value;
}

}  // namespace snapshard
