#pragma once

#include <boost/endian/conversion.hpp>

#include <array>
#include <concepts>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace snapshard::pgwire {

// Overwrites sizeof(T) bytes at `destination` with `value` in big-endian order.
template <std::integral T>
void StoreInteger(char* destination, T value) {
  boost::endian::endian_store<T, sizeof(T), boost::endian::order::big>(
      reinterpret_cast<unsigned char*>(destination), value);
}

template <std::integral T>
void AppendInteger(std::string& output, T value) {
  std::array<char, sizeof(T)> bytes{};
  StoreInteger(bytes.data(), value);
  output.append(bytes.data(), bytes.size());
}

// Appends a 32-bit length and the bytes that `append_bytes()` appends to `output`.
template <typename Appender>
void AppendValueWith(std::string& output, Appender append_bytes) {
  const size_t length_offset = output.size();
  AppendInteger<int32_t>(output, 0);
  append_bytes();
  StoreInteger<int32_t>(&output[length_offset], output.size() - length_offset - 4);
}

// Appends a 32-bit length and the bytes of `value`, or the length -1 for NULL.
inline void AppendValue(std::string& output, std::optional<std::string_view> value) {
  AppendInteger<int32_t>(output, value ? static_cast<int32_t>(value->size()) : -1);
  if (value) output.append(*value);
}

// Appends one message of either direction to `output`. The destructor fills in its length, which
// covers everything that was appended to `output` in the meantime.
//   MessageWriter(output, 'Q').WriteString("SELECT 1");
class MessageWriter {
 public:
  // For the startup packets, which have no type byte.
  explicit MessageWriter(std::string& output) : output_(output), length_offset_(output.size()) {
    AppendInteger<int32_t>(output, 0);
  }
  MessageWriter(std::string& output, char type)
      : output_(output), length_offset_(output.size() + 1) {
    const std::array<char, 5> header = {type};
    output.append(header.data(), header.size());
  }
  MessageWriter(const MessageWriter&) = delete;
  MessageWriter& operator=(const MessageWriter&) = delete;
  ~MessageWriter() {
    StoreInteger<int32_t>(&output_[length_offset_], output_.size() - length_offset_);
  }

  // The width is always explicit: WriteInteger<int16_t>(count).
  template <std::integral T>
  MessageWriter& WriteInteger(std::type_identity_t<T> value) {
    AppendInteger<T>(output_, value);
    return *this;
  }

  MessageWriter& WriteBytes(std::string_view bytes) {
    output_.append(bytes);
    return *this;
  }

  // Writes `text` up to its first zero byte, then a zero byte.
  MessageWriter& WriteString(std::string_view text) {
    output_.append(text.substr(0, text.find('\0'))).push_back('\0');
    return *this;
  }

  MessageWriter& WriteValue(std::optional<std::string_view> value) {
    AppendValue(output_, value);
    return *this;
  }

 private:
  std::string& output_;
  size_t length_offset_;
};

}  // namespace snapshard::pgwire
