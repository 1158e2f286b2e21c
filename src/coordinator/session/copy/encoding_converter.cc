#include "coordinator/session/copy/encoding_converter.h"

#include <iconv.h>

#include "coordinator/session/variables/variables.h"

namespace snapshard {
namespace {

// Converts each byte alone. In longer text, iconv composes the characters of CP1255 and CP1258,
// and PostgreSQL does not.
EncodingConverter::CharacterTable BuildCharacterTable(iconv_t descriptor) {
  EncodingConverter::CharacterTable characters;
  for (size_t index = 0; index < characters.size(); ++index) {
    char byte = static_cast<char>(index);
    std::array<char, 8> buffer{};
    char* input = &byte;
    char* output = buffer.data();
    size_t input_size = 1;
    size_t free_size = buffer.size();
    iconv(descriptor, &input, &input_size, &output, &free_size);
    iconv(descriptor, nullptr, nullptr, &output, &free_size);  // Flushes a buffered character.
    characters[index].assign(buffer.data(), output);
  }
  return characters;
}

}  // namespace

Result<std::unique_ptr<EncodingConverter>> EncodingConverter::Create(std::string_view name) {
  if (VariableValues().SetText("client_encoding", name).IsOk()) return nullptr;
  std::string key = ToLowerCase(name);
  std::erase_if(key, [](uint8_t byte) { return std::isalnum(byte) == 0; });
  if (key.starts_with("win")) key.replace(0, key.starts_with("windows") ? 7 : 3, "cp");
  const bool is_single_byte = key.starts_with("latin") || key.starts_with("iso8859") ||
                              key.starts_with("cp125") || key == "cp866" || key == "cp874" ||
                              key == "koi8r" || key == "koi8u";
  if (is_single_byte) {
    iconv_t descriptor = iconv_open("UTF-8", key.c_str());
    if (reinterpret_cast<intptr_t>(descriptor) != -1) {
      auto converter = std::make_unique<EncodingConverter>(BuildCharacterTable(descriptor));
      iconv_close(descriptor);
      return converter;
    }
  }
  return MakeError(sql_state::kFeatureNotSupported, R"(encoding "{}" is not supported)", name);
}

Status EncodingConverter::ConvertToUtf8(std::string_view text, std::string& result) const {
  result.clear();
  result.reserve(text.size());
  for (const char byte : text) {
    const std::string& character = characters_[static_cast<uint8_t>(byte)];
    if (character.empty()) {
      return MakeError(sql_state::kUntranslatableCharacter,
                       "byte {:#04x} has no equivalent in UTF8", static_cast<uint8_t>(byte));
    }
    for (const char output_byte : character) result.push_back(output_byte);
  }
  return {};
}

}  // namespace snapshard
