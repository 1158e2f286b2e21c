// The functions of the extensions pgcrypto and uuid-ossp.

#include <crypt.h>
#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <re2/re2.h>

#include <chrono>

#include "common/computation.h"
#include "sql/functions/function_set.h"
#include "sql/types/string_codecs.h"

namespace snapshard::sql {
namespace {

using enum TypeId;
using std::string_view;

constexpr SqlState kExternalRoutineException("39000");
// A hash cannot be canceled. At this cost it occupies a thread for seconds.
constexpr int kMaxBlowfishCost = 16;
constexpr size_t kAesBlockSize = 16;
constexpr size_t kCipherStepSize = size_t{64} << 10;

// digest(data, algorithm) and hmac(data, key, algorithm).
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
    return MakeError(kExternalRoutineException, "length {} is not in the range 1..{}", size,
                     sizeof(bytes));
  CHECK_EQ(RAND_bytes(bytes, static_cast<int>(size)), 1);
  return std::string(bytes, bytes + size);
}

Result<std::string> GenerateSalt(string_view algorithm, std::optional<int64_t> requested_cost) {
  const bool is_blowfish = RE2::FullMatch(algorithm, "(?i)bf");
  if (RE2::FullMatch(algorithm, "(?i)x?des"))
    return MakeError(sql_state::kFeatureNotSupported, "salt algorithm {} is not supported",
                     algorithm);
  if (!is_blowfish && !RE2::FullMatch(algorithm, "(?i)md5"))
    return MakeError(sql_state::kInvalidParameterValue, R"(salt algorithm "{}" does not exist)",
                     algorithm);
  const int64_t cost = requested_cost.value_or(0) == 0 ? 6 : *requested_cost;
  std::array<char, CRYPT_GENSALT_OUTPUT_SIZE> salt{};
  if (crypt_gensalt_rn(is_blowfish ? "$2a$" : "$1$", is_blowfish ? cost : 0, nullptr, 0,
                       salt.data(), salt.size()) == nullptr)
    return MakeError(sql_state::kInvalidParameterValue, "cost {} is not in the range 4..31", cost);
  return salt.data();
}

Result<std::string> HashPassword(string_view password, string_view salt) {
  static const RE2 kBlowfishPrefix(R"(^\$2[ax]\$(\d\d)\$)");
  int cost = 0;
  if (!salt.starts_with("$1$") && !RE2::PartialMatch(salt, kBlowfishPrefix, &cost)) {
    return MakeError(sql_state::kFeatureNotSupported,
                     "crypt with a salt of an algorithm other than bf or md5 is not supported");
  }
  if (cost > kMaxBlowfishCost || password.size() >= CRYPT_MAX_PASSPHRASE_SIZE) {
    return MakeError(sql_state::kProgramLimitExceeded,
                     "crypt accepts a cost of at most {}, and a password of less than {} bytes",
                     kMaxBlowfishCost, CRYPT_MAX_PASSPHRASE_SIZE);
  }
  return RunOffLoop(
      OffLoopWork::kLongFunctionCall,
      [phrase = std::string(password), setting = std::string(salt)]() -> Result<std::string> {
        const auto state = std::make_unique<crypt_data>();
        const char* hash = crypt_rn(phrase.c_str(), setting.c_str(), state.get(), sizeof(*state));
        if (hash != nullptr) return hash;
        return MakeError(sql_state::kInvalidParameterValue, "invalid salt");
      });
}

// The arguments are (data, key [, initialization vector], cipher).
template <bool kEncrypts>
Result<std::string> ApplyCipher(string_view data, string_view short_key, const FunctionCall& call) {
  static const RE2 kCipherName(
      R"((?i)(?:aes|rijndael)(?:-cbc|(-ecb))?(?:/pad(?:ding)?:(?:pkcs|(none)))?)");
  const string_view name = call.arguments.back().AsString();
  std::string ecb_suffix;
  std::string no_padding;
  if (!RE2::FullMatch(name, kCipherName, &ecb_suffix, &no_padding))
    return MakeError(sql_state::kFeatureNotSupported, R"(cipher "{}" is not supported)", name);
  // As in pgcrypto, both are padded with zeros or truncated.
  std::vector<unsigned char> key(short_key.begin(), short_key.end());
  key.resize(std::clamp<size_t>((key.size() + 7) / 8 * 8, 16, 32));
  std::array<char, kAesBlockSize> vector{};
  if (call.arguments.size() == 4) call[2].AsString().copy(vector.data(), vector.size());
  const EVP_CIPHER* cipher = EVP_get_cipherbyname(
      fmt::format("aes-{}-{}", 8 * key.size(), ecb_suffix.empty() ? "cbc" : "ecb").c_str());
  const std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context(EVP_CIPHER_CTX_new(),
                                                                           EVP_CIPHER_CTX_free);
  CHECK_EQ(EVP_CipherInit(context.get(), cipher, key.data(),
                          reinterpret_cast<const unsigned char*>(vector.data()), kEncrypts),
           1);
  EVP_CIPHER_CTX_set_padding(context.get(), no_padding.empty() ? 1 : 0);
  std::string output(data.size() + 2 * kAesBlockSize, '\0');
  auto* end = reinterpret_cast<unsigned char*>(output.data());
  int size = 0;
  for (size_t offset = 0; offset < data.size(); offset += kCipherStepSize, end += size) {
    const string_view part = data.substr(offset, kCipherStepSize);
    AddWork(part.size());
    CHECK_EQ(EVP_CipherUpdate(context.get(), end, &size,
                              reinterpret_cast<const unsigned char*>(part.data()),
                              static_cast<int>(part.size())),
             1);
  }
  if (EVP_CipherFinal(context.get(), end, &size) != 1) {
    ERR_clear_error();  // TLS reads this thread's queue too.
    return MakeError(kExternalRoutineException, "the data has an invalid length or padding");
  }
  output.resize(reinterpret_cast<char*>(end + size) - output.data());
  return output;
}

std::string SetUuidVersion(std::string bytes, int version) {
  bytes.resize(16);
  bytes[6] = static_cast<char>((bytes[6] & 0x0f) | version << 4);
  bytes[8] = static_cast<char>((bytes[8] & 0x3f) | 0x80);
  return bytes;
}

template <int kVersion>
std::string DeriveUuid(string_view name_space, string_view name) {
  const std::string input = std::string(name_space).append(name);
  std::string digest(EVP_MAX_MD_SIZE, '\0');
  CHECK_EQ(EVP_Digest(input.data(), input.size(), reinterpret_cast<unsigned char*>(digest.data()),
                      nullptr, kVersion == 3 ? EVP_md5() : EVP_sha1(), nullptr),
           1);
  return SetUuidVersion(std::move(digest), kVersion);
}

// The clock sequence and the node, a multicast address, are random.
std::string GenerateTimeUuid() {
  using Ticks = std::chrono::duration<int64_t, std::ratio<1, 10'000'000>>;
  constexpr std::chrono::sys_days kEpoch = std::chrono::year(1582) / 10 / 15;
  const int64_t ticks =
      (std::chrono::floor<Ticks>(std::chrono::system_clock::now()) - kEpoch).count();
  std::string bytes = EncodeBigEndian(ticks, 4) + EncodeBigEndian(ticks >> 32, 2) +
                      EncodeBigEndian(ticks >> 48, 2) + *GenerateRandomBytes(8);
  bytes[10] |= 1;
  return SetUuidVersion(std::move(bytes), 1);
}

// The name spaces of RFC 4122 differ in one byte.
template <int kByte>
std::string GetUuidNameSpace() {
  return EncodeBigEndian(0x6ba7b8009dad11d1 | int64_t{kByte} << 32, 8) +
         EncodeBigEndian(0x80b400c04fd430c8, 8);
}

}  // namespace

void AddCryptographicFunctions(FunctionSet& set) {
  for (const TypeId type : {kText, kBytea}) {
    set.Add<ComputeNamedDigest>("digest", {type, kText}, kBytea);
    set.Add<ComputeNamedDigest>("hmac", {type, type, kText}, kBytea);
  }
  set.Add<GenerateRandomBytes>("gen_random_bytes", {kInt4}, kBytea).MarkVolatile();
  set.Add<GenerateSalt>("gen_salt", {kText, kInt4}, kText).MarkVolatile();
  set.Add<HashPassword>("crypt", {kText, kText}, kText);
  set.Add<ApplyCipher<true>>("encrypt", {kBytea, kBytea, kText}, kBytea);
  set.Add<ApplyCipher<false>>("decrypt", {kBytea, kBytea, kText}, kBytea);
  set.Add<ApplyCipher<true>>("encrypt_iv", {kBytea, kBytea, kBytea, kText}, kBytea);
  set.Add<ApplyCipher<false>>("decrypt_iv", {kBytea, kBytea, kBytea, kText}, kBytea);
  for (const char* name : {"uuid_generate_v1", "uuid_generate_v1mc"})
    set.Add<GenerateTimeUuid>(name, {}, kUuid).MarkVolatile();
  set.Add<DeriveUuid<3>>("uuid_generate_v3", {kUuid, kText}, kUuid);
  set.Add<DeriveUuid<5>>("uuid_generate_v5", {kUuid, kText}, kUuid);
  set.Add("uuid_nil", {}, kUuid, [] { return std::string(16, '\0'); });
  set.Add<GetUuidNameSpace<0x10>>("uuid_ns_dns", {}, kUuid);
  set.Add<GetUuidNameSpace<0x11>>("uuid_ns_url", {}, kUuid);
  set.Add<GetUuidNameSpace<0x12>>("uuid_ns_oid", {}, kUuid);
  set.Add<GetUuidNameSpace<0x14>>("uuid_ns_x500", {}, kUuid);
}

}  // namespace snapshard::sql
