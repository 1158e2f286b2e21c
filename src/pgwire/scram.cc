#include "pgwire/scram.h"

#include <absl/strings/escaping.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include <charconv>

#include "pgwire/saslprep.h"

namespace snapshard::pgwire {
namespace {

constexpr size_t kKeySize = SHA256_DIGEST_LENGTH;
constexpr uint32_t kMaxIterationCount = 10'000'000;
constexpr std::string_view kNoBindingHeader = "n,,";
constexpr std::string_view kNoOfferHeader = "y,,";
constexpr std::string_view kBindingHeader = "p=tls-server-end-point,,";

const unsigned char* GetBytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

unsigned char* GetMutableBytes(std::string& text) {
  return reinterpret_cast<unsigned char*>(text.data());
}

std::string ComputeSaltedPassword(std::string_view password, std::string_view salt,
                                  uint32_t iteration_count) {
  const std::string normalized = NormalizePassword(password);
  std::string key(kKeySize, 0);
  CHECK(PKCS5_PBKDF2_HMAC(normalized.data(), normalized.size(), GetBytes(salt), salt.size(),
                          iteration_count, EVP_sha256(), key.size(), GetMutableBytes(key)) == 1);
  return key;
}

// Requires: both have kKeySize bytes.
std::string ComputeXor(std::string left, std::string_view right) {
  for (size_t index = 0; index < kKeySize; ++index) left[index] ^= right[index];
  return left;
}

std::string EncodeBase64(std::string_view bytes) {
  return absl::Base64Escape({bytes.data(), bytes.size()});
}

// Returns an empty string for invalid input.
std::string DecodeBase64(std::string_view text) {
  std::string bytes;
  return absl::Base64Unescape({text.data(), text.size()}, &bytes) ? bytes : "";
}

// Returns 0 for invalid input.
uint32_t ParseIterationCount(std::string_view text) {
  uint32_t count = 0;
  const bool is_whole = std::from_chars(text.begin(), text.end(), count).ptr == text.end();
  return is_whole && count <= kMaxIterationCount ? count : 0;
}

// Removes the text up to and including the first `separator`, and returns it without the separator.
std::string_view ConsumeToken(std::string_view& text, char separator) {
  const std::string_view token = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(token.size() + 1, text.size()));
  return token;
}

Error MakeMalformedError(std::string_view reason) {
  return MakeError(sql_state::kProtocolViolation, "malformed SCRAM message: {}", reason);
}

Result<std::string_view> ConsumeAttribute(std::string_view& message, char name) {
  const std::string_view token = ConsumeToken(message, ',');
  if (token.size() < 2 || token[0] != name || token[1] != '=') {
    return MakeMalformedError(fmt::format("expected attribute \"{}\"", name));
  }
  return token.substr(2);
}

}  // namespace

ScramVerifier ScramVerifier::Create(std::string_view password, std::string salt,
                                    uint32_t iteration_count) {
  const std::string salted_password = ComputeSaltedPassword(password, salt, iteration_count);
  return {.iteration_count = iteration_count,
          .salt = std::move(salt),
          .stored_key = ComputeSha256(ComputeHmac(salted_password, "Client Key")),
          .server_key = ComputeHmac(salted_password, "Server Key")};
}

ScramVerifier ScramVerifier::CreateUnmatchable(std::string_view role_name,
                                               std::string_view secret) {
  return {.iteration_count = kDefaultIterationCount,
          .salt = ComputeHmac(secret, role_name).substr(0, kSaltSize),
          .stored_key = GenerateSecureBytes(kKeySize),
          .server_key = GenerateSecureBytes(kKeySize)};
}

std::optional<ScramVerifier> ScramVerifier::Parse(std::string_view text) {
  if (ConsumeToken(text, '$') != kScramMechanism) return std::nullopt;
  ScramVerifier verifier{.iteration_count = ParseIterationCount(ConsumeToken(text, ':')),
                         .salt = DecodeBase64(ConsumeToken(text, '$')),
                         .stored_key = DecodeBase64(ConsumeToken(text, ':')),
                         .server_key = DecodeBase64(text)};
  if (verifier.iteration_count == 0 || verifier.salt.empty() ||
      verifier.stored_key.size() != kKeySize || verifier.server_key.size() != kKeySize) {
    return std::nullopt;
  }
  return verifier;
}

std::string ScramVerifier::Format() const {
  return fmt::format("{}${}:{}${}:{}", kScramMechanism, iteration_count, EncodeBase64(salt),
                     EncodeBase64(stored_key), EncodeBase64(server_key));
}

std::string ScramServer::GenerateNonce() { return EncodeBase64(GenerateSecureBytes(18)); }

Result<std::string> ScramServer::HandleClientFirst(std::string_view mechanism,
                                                   std::string_view message) {
  const bool is_bound = mechanism == kScramPlusMechanism && !channel_binding_.empty();
  if (!is_bound && mechanism != kScramMechanism) return MakeMalformedError("mechanism not offered");
  // "y" means that the client could bind but saw no offer. If there was one, it was removed in
  // transit.
  const std::string_view header = is_bound ? kBindingHeader
                                  : channel_binding_.empty() && message.starts_with('y')
                                      ? kNoOfferHeader
                                      : kNoBindingHeader;
  if (!message.starts_with(header)) {
    return MakeMalformedError(fmt::format(R"(expected the header "{}")", header));
  }
  expected_binding_ = fmt::format("{}{}", header, is_bound ? channel_binding_ : "");
  message.remove_prefix(header.size());
  transcript_ = message;
  // The role name of the startup packet applies, as in PostgreSQL.
  RETURN_IF_ERROR(ConsumeAttribute(message, 'n').GetStatus());
  ASSIGN_OR_RETURN(const std::string_view client_nonce, ConsumeAttribute(message, 'r'));
  nonce_.insert(0, client_nonce);
  std::string reply = fmt::format("r={},s={},i={}", nonce_, EncodeBase64(verifier_.salt),
                                  verifier_.iteration_count);
  transcript_ += fmt::format(",{},", reply);
  return reply;
}

Result<std::string> ScramServer::HandleClientFinal(std::string_view message) {
  const size_t proof_offset = message.rfind(",p=");
  if (proof_offset == std::string_view::npos) return MakeMalformedError("expected a proof");
  const std::string proof = DecodeBase64(message.substr(proof_offset + 3));
  if (proof.size() != kKeySize) return MakeMalformedError("invalid proof");
  message = message.substr(0, proof_offset);
  transcript_ += message;
  ASSIGN_OR_RETURN(const std::string_view binding, ConsumeAttribute(message, 'c'));
  if (DecodeBase64(binding) != expected_binding_)
    return MakeMalformedError("channel binding differs");
  ASSIGN_OR_RETURN(const std::string_view nonce, ConsumeAttribute(message, 'r'));
  if (nonce != nonce_) return MakeMalformedError("nonce differs");

  const std::string client_key = ComputeXor(proof, ComputeHmac(verifier_.stored_key, transcript_));
  if (!AreSecretsEqual(ComputeSha256(client_key), verifier_.stored_key)) {
    return MakeError(sql_state::kInvalidPassword, "password authentication failed");
  }
  return "v=" + EncodeBase64(ComputeHmac(verifier_.server_key, transcript_));
}

std::string_view ScramClient::SelectMechanism(bool is_plus_offered, std::string channel_binding) {
  if (channel_binding.empty()) return kScramMechanism;
  header_ = is_plus_offered ? kBindingHeader : kNoOfferHeader;
  if (!is_plus_offered) return kScramMechanism;
  channel_binding_ = std::move(channel_binding);
  return kScramPlusMechanism;
}

std::string ScramClient::GetClientFirst() const {
  return fmt::format("{}n=,r={}", header_, nonce_);
}

Result<std::string> ScramClient::HandleServerFirst(std::string_view message) {
  std::string_view rest = message;
  ASSIGN_OR_RETURN(const std::string_view nonce, ConsumeAttribute(rest, 'r'));
  ASSIGN_OR_RETURN(const std::string_view salt, ConsumeAttribute(rest, 's'));
  ASSIGN_OR_RETURN(const std::string_view iterations, ConsumeAttribute(rest, 'i'));
  if (!nonce.starts_with(nonce_)) return MakeMalformedError("nonce differs");
  const uint32_t iteration_count = ParseIterationCount(iterations);
  if (iteration_count == 0) return MakeMalformedError("invalid iteration count");

  const std::string reply =
      fmt::format("c={},r={}", EncodeBase64(std::string(header_) + channel_binding_), nonce);
  const std::string transcript =
      fmt::format("{},{},{}", GetClientFirst().substr(header_.size()), message, reply);
  if (key_cache_.salt != salt || key_cache_.iteration_count != iteration_count) {
    key_cache_ = {std::string(salt), iteration_count,
                  ComputeSaltedPassword(password_, DecodeBase64(salt), iteration_count)};
  }
  const std::string& salted_password = key_cache_.salted_password;
  const std::string client_key = ComputeHmac(salted_password, "Client Key");
  const std::string proof =
      ComputeXor(client_key, ComputeHmac(ComputeSha256(client_key), transcript));
  expected_server_final_ =
      "v=" + EncodeBase64(ComputeHmac(ComputeHmac(salted_password, "Server Key"), transcript));
  return fmt::format("{},p={}", reply, EncodeBase64(proof));
}

Status ScramClient::HandleServerFinal(std::string_view message) const {
  if (!expected_server_final_.empty() && message == expected_server_final_) return {};
  return MakeError(sql_state::kInvalidAuthorizationSpecification,
                   "incorrect SCRAM server signature");
}

}  // namespace snapshard::pgwire
