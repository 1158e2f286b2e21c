#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

namespace snapshard {

// Unpredictable values, for secrets and nonces. Requires: size <= 256.
std::string GenerateSecureBytes(size_t size);
uint64_t GenerateSecureInteger();

// Each returns 32 bytes: the SHA-256 digest, and HMAC-SHA-256.
std::string ComputeSha256(std::string_view bytes);
std::string ComputeHmac(std::string_view key, std::string_view message);

// Takes a time that depends only on the sizes.
bool AreSecretsEqual(std::string_view left, std::string_view right);

// Returns the reason for the calling thread's first OpenSSL error, and clears all its errors.
std::string TakeOpenSslError();

}  // namespace snapshard
