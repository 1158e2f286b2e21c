#pragma once

// Framing and field access for the PostgreSQL protocol, version 3. Used in both directions.

#include <boost/endian/conversion.hpp>

#include <concepts>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>

#include "common/status.h"

namespace snapshard::pgwire {

// The type byte and the length.
inline constexpr size_t kMessageHeaderSize = 5;

struct Message {
  char type = 0;
  std::string_view body;

  size_t GetFramedSize() const { return kMessageHeaderSize + body.size(); }
};

// Returns the message at the start of `input`, or nullopt if it is incomplete. Fails as soon as the
// header is complete if the length is invalid (08P01) or the body exceeds `max_body_size` (54000).
Result<std::optional<Message>> PeekMessage(std::string_view input, size_t max_body_size);

// Reads the fields of an untrusted message body. After a failure every read yields a default
// value, so a caller checks once at the end. Returned views point into the body.
class MessageReader {
 public:
  explicit MessageReader(std::string_view body) : input_(body) {}

  bool HasFailed() const { return has_failed_; }
  bool IsAtEnd() const { return input_.empty(); }
  std::string_view GetRemainingBytes() const { return input_; }
  // Returns 08P01 unless the reads consumed exactly the body.
  Status CheckEnd() const;

  std::string_view ReadBytes(size_t size) {
    if (size > input_.size()) [[unlikely]] {
      has_failed_ = true;
      input_ = {};
      return {};
    }
    const std::string_view bytes = input_.substr(0, size);
    input_.remove_prefix(size);
    return bytes;
  }

  // Reads a big-endian integer.
  template <std::integral T>
  T ReadInteger() {
    const std::string_view bytes = ReadBytes(sizeof(T));
    if (bytes.empty()) return 0;
    return boost::endian::endian_load<T, sizeof(T), boost::endian::order::big>(
        reinterpret_cast<const unsigned char*>(bytes.data()));
  }

  // Reads a string and its terminating zero byte.
  std::string_view ReadString() {
    const std::string_view text = ReadBytes(input_.find('\0'));
    ReadBytes(1);
    return text;
  }

  // Reads a 32-bit length and that many bytes. The length -1 is NULL.
  std::optional<std::string_view> ReadValue() {
    const auto size = ReadInteger<int32_t>();
    if (size == -1) return std::nullopt;
    return ReadBytes(static_cast<uint32_t>(size));
  }

 private:
  std::string_view input_;
  bool has_failed_ = false;
};

}  // namespace snapshard::pgwire
