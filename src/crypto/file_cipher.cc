#include "crypto/file_cipher.h"

#include <openssl/evp.h>

#include <algorithm>
#include <array>
#include <memory>

#include "common/check.h"
#include "crypto/crypto.h"

namespace snapshard {
namespace {

constexpr std::string_view kMagic = "SSENC001";
constexpr size_t kKeyIdSize = 8;
constexpr size_t kSaltSize = 32;
constexpr size_t kChecksumSize = 8;
constexpr size_t kHeaderSize = kMagic.size() + kKeyIdSize + kSaltSize + kChecksumSize;
constexpr size_t kTagSize = 16;

using CipherContext = std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)>;

const unsigned char* GetBytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

std::string ComputeKeyId(std::string_view key) {
  return ComputeHmac(key, "key ID").substr(0, kKeyIdSize);
}

// It tells a damaged key ID from that of another key.
std::string AddChecksum(std::string_view fields) {
  return std::string(fields) + ComputeSha256(fields).substr(0, kChecksumSize);
}

bool HasHeader(std::string_view bytes) {
  return bytes.size() >= kHeaderSize + kTagSize && bytes.starts_with(kMagic) &&
         bytes.starts_with(AddChecksum(bytes.substr(0, kHeaderSize - kChecksumSize)));
}

// Encrypts or decrypts `size` bytes in place. The caller finishes the context.
CipherContext TransformBytes(std::string_view key, std::string_view header, std::string_view name,
                             bool is_encryption, char* bytes, size_t size) {
  // The salt makes the key unique, so the nonce can be constant.
  const std::string file_key = ComputeHmac(key, header);
  constexpr std::array<unsigned char, 12> kNonce{};
  CipherContext context(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  CHECK(context != nullptr);
  CHECK_EQ(EVP_CipherInit_ex(context.get(), EVP_aes_256_gcm(), nullptr, GetBytes(file_key),
                             kNonce.data(), is_encryption),
           1);
  int output_size = 0;
  CHECK_EQ(EVP_CipherUpdate(context.get(), nullptr, &output_size, GetBytes(name),
                            static_cast<int>(name.size())),
           1);
  auto* data = reinterpret_cast<unsigned char*>(bytes);
  CHECK_EQ(EVP_CipherUpdate(context.get(), data, &output_size, data, static_cast<int>(size)), 1);
  return context;
}

// When decrypting, returns whether the tag matches. GCM has no final output.
bool FinishTransformation(const CipherContext& context) {
  unsigned char output = 0;
  int output_size = 0;
  return EVP_CipherFinal_ex(context.get(), &output, &output_size) == 1;
}

}  // namespace

std::string FileCipher::Encrypt(std::string_view name, std::string plaintext) const {
  if (!HasKey()) return plaintext;
  CHECK_LE(plaintext.size(), kMaxPlaintextSize);
  const std::string header = AddChecksum(std::string(kMagic) + ComputeKeyId(keys_.front()) +
                                         GenerateSecureBytes(kSaltSize));
  const CipherContext context = TransformBytes(keys_.front(), header, name, /*is_encryption=*/true,
                                               plaintext.data(), plaintext.size());
  CHECK(FinishTransformation(context));
  std::string tag(kTagSize, '\0');
  CHECK_EQ(EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_AEAD_GET_TAG, kTagSize, tag.data()), 1);
  return std::string(header).append(plaintext).append(tag);
}

Result<std::string> FileCipher::Decrypt(std::string_view name, std::string bytes) const {
  const auto make_damage_error = [&] {
    return MakeError(sql_state::kDataCorrupted, "{} is damaged, or is not encrypted", name);
  };
  if (!HasHeader(bytes) || bytes.size() > kHeaderSize + kMaxPlaintextSize + kTagSize) {
    if (HasKey()) return make_damage_error();
    return bytes;
  }
  const std::string header = bytes.substr(0, kHeaderSize);
  const auto key = std::ranges::find(keys_, header.substr(kMagic.size(), kKeyIdSize), ComputeKeyId);
  if (key == keys_.end()) {
    return MakeError(sql_state::kConfigFileError, "{} is encrypted{}", name,
                     HasKey() ? " with a key that the key file lacks" : ", and needs a key file");
  }
  const size_t size = bytes.size() - kHeaderSize - kTagSize;
  const CipherContext context =
      TransformBytes(*key, header, name, /*is_encryption=*/false, &bytes[kHeaderSize], size);
  CHECK_EQ(EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_AEAD_SET_TAG, kTagSize,
                               &bytes[kHeaderSize + size]),
           1);
  if (!FinishTransformation(context)) return make_damage_error();
  bytes.resize(kHeaderSize + size);
  bytes.erase(0, kHeaderSize);
  return bytes;
}

}  // namespace snapshard
