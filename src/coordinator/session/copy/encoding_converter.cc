#include "coordinator/session/copy/encoding_converter.h"

#include "coordinator/session/variables/variables.h"

namespace snapshard {

Result<std::unique_ptr<EncodingConverter>> EncodingConverter::Create(std::string_view name) {
  if (VariableValues().SetText("client_encoding", name).IsOk()) return nullptr;
  std::string key = ToLowerCase(name);
  std::erase_if(key, [](uint8_t byte) { return std::isalnum(byte) == 0; });
  if (key.starts_with("win125") || key.starts_with("windows125")) {
    key = "cp" + key.substr(key.find('1'));
  }
  // The converters of CP1255 and CP1258 hold characters back to compose them.
  const bool is_single_byte = key.starts_with("latin") || key.starts_with("iso8859") ||
                              (key.starts_with("cp125") && key != "cp1255" && key != "cp1258");
  if (is_single_byte) {
    iconv_t descriptor = iconv_open("UTF-8", key.c_str());
    if (reinterpret_cast<intptr_t>(descriptor) != -1)
      return std::make_unique<EncodingConverter>(descriptor);
  }
  return MakeError(sql_state::kFeatureNotSupported, R"(encoding "{}" is not supported)", name);
}

Status EncodingConverter::ConvertToUtf8(std::string_view text, std::string& result) {
  constexpr size_t kMaxUtf8SizePerByte = 3;
  result.resize(text.size() * kMaxUtf8SizePerByte);
  char* input = const_cast<char*>(text.data());
  char* output = result.data();
  size_t input_size = text.size();
  size_t free_size = result.size();
  iconv(descriptor_, &input, &input_size, &output, &free_size);
  result.resize(result.size() - free_size);
  if (input_size > 0) {
    return MakeError(sql_state::kUntranslatableCharacter, "byte {:#04x} has no equivalent in UTF8",
                     static_cast<uint8_t>(*input));
  }
  return {};
}

}  // namespace snapshard
