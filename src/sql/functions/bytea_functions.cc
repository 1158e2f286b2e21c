// Encodings, digests and byte access. The functions that bytea shares with text are with those.

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>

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

// pgcrypto's digest(data, algorithm) and hmac(data, key, algorithm).
Result<std::string> ComputeNamedDigest(string_view data, const FunctionCall& call) {
  const std::string name(call.arguments.back().AsString());
  const EVP_MD* algorithm = EVP_get_digestbyname(name.c_str());
  unsigned char digest[EVP_MAX_MD_SIZE];
  unsigned size = 0;
  const string_view key = call[1].AsString();
  const bool is_computed =
      algorithm != nullptr &&
      (call.arguments.size() == 2
           ? EVP_Digest(data.data(), data.size(), digest, &size, algorithm, nullptr) == 1
           : HMAC(algorithm, key.data(), static_cast<int>(key.size()),
                  reinterpret_cast<const unsigned char*>(data.data()), data.size(), digest,
                  &size) != nullptr);
  if (is_computed) return std::string(digest, digest + size);
  return MakeError(sql_state::kInvalidParameterValue, R"(hash algorithm "{}" does not exist)",
                   name);
}

Result<std::string> GenerateRandomBytes(int64_t size) {
  unsigned char bytes[1024];
  if (size < 1 || size > std::ssize(bytes))
    return MakeError(SqlState("39000"), "length {} is not in the range 1..{}", size, sizeof(bytes));
  CHECK_EQ(RAND_bytes(bytes, static_cast<int>(size)), 1);
  return std::string(bytes, bytes + size);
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
  for (const TypeId type : {kText, kBytea}) {
    set.Add<ComputeNamedDigest>("digest", {type, kText}, kBytea);
    set.Add<ComputeNamedDigest>("hmac", {type, type, kText}, kBytea);
  }
  set.Add<GenerateRandomBytes>("gen_random_bytes", {kInt4}, kBytea).MarkVolatile();
  set.Add<EncodeInteger>("int2send", {kInt2}, kBytea);
  set.Add<EncodeInteger>("int4send", {kInt4}, kBytea);
  set.Add<EncodeInteger>("int8send", {kInt8}, kBytea);
  set.Add<CopyString>("uuid_send", {kUuid}, kBytea);
  set.Add<EncodeBytes>("encode", {kBytea, kText}, kText);
  set.Add<DecodeBytes>("decode", {kText, kText}, kBytea);
  set.Add<ConvertEncoding>("convert_to", {kText, kName}, kBytea);
  set.Add<ConvertEncoding>("convert_from", {kBytea, kName}, kText);
  set.Add<GetByte>("get_byte", {kBytea, kInt4}, kInt4);
  set.Add<SetByte>("set_byte", {kBytea, kInt4, kInt4}, kBytea);
}

}  // namespace snapshard::sql
