// Encodings, digests and byte access. The functions that bytea shares with text are with those.

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <openssl/evp.h>

#include "sql/functions/function_set.h"
#include "sql/types/string_codecs.h"

namespace snapshard::sql {
namespace {

using enum TypeId;
using std::string_view;

constexpr size_t kBase64LineSize = 76;

template <const EVP_MD* (*kGetAlgorithm)()>
std::string ComputeDigest(string_view bytes) {
  unsigned char digest[EVP_MAX_MD_SIZE];
  unsigned size = 0;
  CHECK_EQ(EVP_Digest(bytes.data(), bytes.size(), digest, &size, kGetAlgorithm(), nullptr), 1);
  return {digest, digest + size};
}

std::string ComputeMd5(string_view bytes) {
  std::string text;
  AppendHex(ComputeDigest<EVP_md5>(bytes), text);
  return text;
}

Error MakeEncodingError(string_view name) {
  return MakeError(sql_state::kInvalidParameterValue, "unrecognized encoding: \"{}\"", name);
}

Result<std::string> EncodeBytes(string_view bytes, string_view encoding) {
  const std::string name = absl::AsciiStrToLower(std::string(encoding));
  std::string text;
  if (name == "hex") {
    AppendHex(bytes, text);
  } else if (name == "base64") {
    const std::string encoded = absl::Base64Escape({bytes.data(), bytes.size()});
    for (size_t offset = 0; offset < encoded.size(); offset += kBase64LineSize) {
      text.append(encoded, offset, kBase64LineSize);
      if ((offset + kBase64LineSize) / 4 * 3 <= bytes.size()) text.push_back('\n');
    }
  } else if (name == "escape") {
    for (const uint8_t byte : bytes) {
      if (byte == 0 || byte >= 0x80) {
        text += fmt::format("\\{:03o}", byte);
      } else {
        text.append(byte == '\\' ? 2 : 1, static_cast<char>(byte));
      }
    }
  } else {
    return MakeEncodingError(encoding);
  }
  return text;
}

Result<std::string> DecodeBytes(string_view text, string_view encoding) {
  const std::string name = absl::AsciiStrToLower(std::string(encoding));
  if (name == "hex") return DecodeHex(text);
  if (name == "escape") return DecodeEscapes(text);
  if (name != "base64") return MakeEncodingError(encoding);
  std::string symbols(text);
  std::erase_if(symbols, IsSpace);
  std::string bytes;
  if (symbols.size() % 4 != 0 || !absl::Base64Unescape(symbols, &bytes)) {
    return MakeError(sql_state::kInvalidParameterValue, "invalid base64 sequence");
  }
  return bytes;
}

Result<string_view> ConvertEncoding(string_view bytes, string_view encoding) {
  const std::string name = absl::AsciiStrToLower(std::string(encoding));
  if (name != "utf8" && name != "utf-8") {
    return MakeError(sql_state::kFeatureNotSupported, "encoding \"{}\" is not supported", encoding);
  }
  RETURN_IF_ERROR(ValidateUtf8(bytes));
  return bytes;
}

Result<int64_t> GetByte(string_view bytes, int64_t index) {
  if (index < 0 || index >= std::ssize(bytes)) {
    return MakeError(sql_state::kArraySubscriptError, "index {} out of valid range, 0..{}", index,
                     std::ssize(bytes) - 1);
  }
  return static_cast<uint8_t>(bytes[index]);
}

Result<std::string> SetByte(string_view bytes, int64_t index, int64_t value) {
  RETURN_IF_ERROR(GetByte(bytes, index).GetStatus());
  std::string result(bytes);
  result[index] = static_cast<char>(value);
  return result;
}

template <bool kTrimsStart, bool kTrimsEnd>
string_view TrimBytes(string_view bytes, string_view trimmed_bytes) {
  if (kTrimsStart)
    bytes.remove_prefix(std::min(bytes.find_first_not_of(trimmed_bytes), bytes.size()));
  return kTrimsEnd ? bytes.substr(0, bytes.find_last_not_of(trimmed_bytes) + 1) : bytes;
}

std::string EncodeInteger(int64_t number, const FunctionCall& call) {
  return EncodeBigEndian(number, call.argument_types[0].GetSize());
}

}  // namespace

void AddByteaFunctions(FunctionSet& set) {
  for (const TypeId type : {kText, kBytea}) set.Add<ComputeMd5>("md5", {type}, kText);
  set.Add<ComputeDigest<EVP_sha224>>("sha224", {kBytea}, kBytea);
  set.Add<ComputeDigest<EVP_sha256>>("sha256", {kBytea}, kBytea);
  set.Add<ComputeDigest<EVP_sha384>>("sha384", {kBytea}, kBytea);
  set.Add<ComputeDigest<EVP_sha512>>("sha512", {kBytea}, kBytea);
  set.Add<EncodeInteger>("int2send", {kInt2}, kBytea);
  set.Add<EncodeInteger>("int4send", {kInt4}, kBytea);
  set.Add<EncodeInteger>("int8send", {kInt8}, kBytea);
  set.Add<CopyString>("uuid_send", {kUuid}, kBytea);
  set.Add<EncodeBytes>("encode", {kBytea, kText}, kText);
  set.Add<DecodeBytes>("decode", {kText, kText}, kBytea);
  set.Add<ConvertEncoding>("convert_to", {kText, kName}, kBytea);
  set.Add<ConvertEncoding>("convert_from", {kBytea, kName}, kText);
  set.Add<TrimBytes<true, true>>("btrim", {kBytea, kBytea}, kBytea);
  set.Add<TrimBytes<true, false>>("ltrim", {kBytea, kBytea}, kBytea);
  set.Add<TrimBytes<false, true>>("rtrim", {kBytea, kBytea}, kBytea);
  set.Add<GetByte>("get_byte", {kBytea, kInt4}, kInt4);
  set.Add<SetByte>("set_byte", {kBytea, kInt4, kInt4}, kBytea);
}

}  // namespace snapshard::sql
