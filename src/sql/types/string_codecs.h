#pragma once

#include "sql/types/type.h"

namespace snapshard::sql {

// The formats of a type whose values are strings in a form of its own.
struct StringCodec {
  Result<std::string> (*parse_text)(std::string_view text);
  Result<std::string> (*parse_binary)(std::string_view bytes);
  std::string (*format_text)(std::string_view value);
  std::string (*format_binary)(std::string_view value);
};

// Each is defined in the file of its type.
extern const StringCodec kBitStringCodec;
extern const StringCodec kInetCodec;
extern const StringCodec kTsvectorCodec;

inline const StringCodec* FindStringCodec(TypeId id) {
  if (id == TypeId::kBit || id == TypeId::kVarbit) return &kBitStringCodec;
  if (id == TypeId::kInet) return &kInetCodec;
  return id == TypeId::kTsvector ? &kTsvectorCodec : nullptr;
}

inline std::string CopyString(std::string_view value) { return std::string(value); }

inline std::string EncodeBigEndian(uint64_t number, size_t size) {
  std::string bytes(size, '\0');
  for (; size > 0; number >>= 8) bytes[--size] = static_cast<char>(number);
  return bytes;
}

}  // namespace snapshard::sql
