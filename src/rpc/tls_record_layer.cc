#include "rpc/tls_record_layer.h"

#include <boost/endian/conversion.hpp>
#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <algorithm>
#include <memory>
#include <span>

namespace snapshard {

struct TlsRecordLayer::CipherSuite {
  uint16_t id;
  const EVP_CIPHER* (*get_cipher)();
  const EVP_MD* (*get_digest)();
};

namespace {

using namespace std::string_view_literals;
using CipherSuite = TlsRecordLayer::CipherSuite;

constexpr std::array<CipherSuite, 3> kCipherSuites = {
    {{0x1301, EVP_aes_128_gcm, EVP_sha256},
     {0x1302, EVP_aes_256_gcm, EVP_sha384},
     {0x1303, EVP_chacha20_poly1305, EVP_sha256}}};

// The content type and the legacy version with which every protected record starts.
constexpr std::string_view kHeaderPrefix = "\x17\x03\x03";
constexpr size_t kHeaderSize = 5;
constexpr size_t kTagSize = 16;
constexpr size_t kMaxContentSize = size_t{1} << 14;
constexpr size_t kMaxBodySize = kMaxContentSize + 1 + kTagSize;
constexpr std::string_view kKeyUpdate = "\x18\x00\x00\x01\x00"sv;
constexpr std::string_view kKeyUpdateWithRequest = "\x18\x00\x00\x01\x01"sv;

const unsigned char* GetBytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

std::span<unsigned char> GetMutableBytes(std::string& text, size_t offset) {
  return {reinterpret_cast<unsigned char*>(text.data()) + offset, text.size() - offset};
}

// HKDF-Expand-Label with an empty context, for a `result` of at most one digest.
void ExpandLabel(const CipherSuite& suite, std::string_view secret, std::string_view label,
                 std::span<unsigned char> result) {
  std::string message = {0, static_cast<char>(result.size()), static_cast<char>(label.size())};
  message.append(label).append("\x00\x01"sv);
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  CHECK(HMAC(suite.get_digest(), secret.data(), secret.size(), GetBytes(message), message.size(),
             digest.data(), nullptr) != nullptr);
  std::copy_n(digest.begin(), result.size(), result.begin());
  OPENSSL_cleanse(digest.data(), digest.size());
}

// Returns the thread's context of the cipher, ready for the body of the record with `header`.
// Expanding the key each time is faster than loading a connection's own context from memory.
EVP_CIPHER_CTX* StartRecord(const CipherSuite& suite, bool encrypts, const unsigned char* key,
                            const unsigned char* nonce, const unsigned char* header) {
  using Context =
      std::unique_ptr<EVP_CIPHER_CTX,
                      decltype([](EVP_CIPHER_CTX* context) { EVP_CIPHER_CTX_free(context); })>;
  thread_local std::array<Context, kCipherSuites.size()> contexts;
  Context& context = contexts[&suite - kCipherSuites.data()];
  const EVP_CIPHER* new_cipher = context == nullptr ? suite.get_cipher() : nullptr;
  if (context == nullptr) context.reset(EVP_CIPHER_CTX_new());
  CHECK_EQ(EVP_CipherInit_ex2(context.get(), new_cipher, key, nonce, encrypts, nullptr), 1);
  int size = 0;
  CHECK_EQ(EVP_CipherUpdate(context.get(), nullptr, &size, header, kHeaderSize), 1);
  return context.get();
}

}  // namespace

TlsRecordLayer::TrafficKeys::TrafficKeys(const CipherSuite& suite, std::string secret)
    : secret_(std::move(secret)) {
  CHECK_EQ(std::ssize(secret_), EVP_MD_get_size(suite.get_digest()));
  DeriveKeys(suite);
}

TlsRecordLayer::TrafficKeys::~TrafficKeys() {
  OPENSSL_cleanse(key_.data(), key_.size());
  OPENSSL_cleanse(secret_.data(), secret_.size());
}

TlsRecordLayer::Nonce TlsRecordLayer::TrafficKeys::TakeNonce() {
  Nonce nonce = initialization_vector_;
  unsigned char* const suffix = &nonce[nonce.size() - sizeof(sequence_number_)];
  boost::endian::store_big_u64(suffix, boost::endian::load_big_u64(suffix) ^ sequence_number_++);
  return nonce;
}

void TlsRecordLayer::TrafficKeys::Update(const CipherSuite& suite) {
  ExpandLabel(suite, secret_, "tls13 traffic upd", GetMutableBytes(secret_, 0));
  DeriveKeys(suite);
}

void TlsRecordLayer::TrafficKeys::DeriveKeys(const CipherSuite& suite) {
  const size_t key_size = EVP_CIPHER_get_key_length(suite.get_cipher());
  ExpandLabel(suite, secret_, "tls13 key", std::span(key_).first(key_size));
  ExpandLabel(suite, secret_, "tls13 iv", initialization_vector_);
  sequence_number_ = 0;
}

const CipherSuite* TlsRecordLayer::FindCipherSuite(uint16_t suite_id) {
  const auto* suite = std::ranges::find(kCipherSuites, suite_id, &CipherSuite::id);
  return suite == kCipherSuites.end() ? nullptr : suite;
}

TlsRecordLayer::TlsRecordLayer(const CipherSuite& suite, std::string read_secret,
                               std::string write_secret, std::string& output)
    : suite_(suite),
      output_(output),
      read_keys_(suite, std::move(read_secret)),
      write_keys_(suite, std::move(write_secret)) {}

Status TlsRecordLayer::Decrypt(std::string_view ciphertext, std::string& plaintext) {
  if (partial_record_.empty()) [[likely]] {
    RETURN_IF_ERROR(ReadRecords(ciphertext, plaintext));
    if (!ciphertext.empty()) partial_record_ = ciphertext;
    return {};
  }
  std::string_view input = partial_record_.append(ciphertext);
  RETURN_IF_ERROR(ReadRecords(input, plaintext));
  // A new string, so that the connection does not keep the capacity of a whole read.
  if (input.size() < partial_record_.size()) std::string(input).swap(partial_record_);
  return {};
}

Status TlsRecordLayer::ReadRecords(std::string_view& input, std::string& plaintext) {
  while (input.size() >= kHeaderSize) {
    if (!input.starts_with(kHeaderPrefix)) {
      return SendFatalAlert(Alert::kUnexpectedMessage, "unprotected record");
    }
    const size_t body_size = boost::endian::load_big_u16(GetBytes(input) + kHeaderPrefix.size());
    if (body_size > kMaxBodySize) return SendFatalAlert(Alert::kRecordOverflow, "record too long");
    if (body_size <= kTagSize) return SendFatalAlert(Alert::kBadRecordMac, "record too short");
    if (input.size() < kHeaderSize + body_size) break;
    RETURN_IF_ERROR(ReadRecord(input.substr(0, kHeaderSize + body_size), plaintext));
    input.remove_prefix(kHeaderSize + body_size);
  }
  return {};
}

Status TlsRecordLayer::ReadRecord(std::string_view record, std::string& plaintext) {
  const size_t offset = plaintext.size();
  plaintext.append(record.substr(kHeaderSize));
  const std::span<unsigned char> body = GetMutableBytes(plaintext, offset);
  const size_t inner_size = body.size() - kTagSize;
  EVP_CIPHER_CTX* context = StartRecord(suite_, /*encrypts=*/false, read_keys_.GetKey(),
                                        read_keys_.TakeNonce().data(), GetBytes(record));
  int size = 0;
  if (EVP_CipherUpdate(context, body.data(), &size, body.data(), inner_size) != 1 ||
      EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, kTagSize, &body[inner_size]) != 1 ||
      EVP_CipherFinal_ex(context, &body[inner_size], &size) != 1) {
    plaintext.resize(offset);
    return SendFatalAlert(Alert::kBadRecordMac, "record is not authentic");
  }

  // The content is followed by its type, and then by zeros as padding.
  const std::string_view inner = std::string_view(plaintext).substr(offset, inner_size);
  const size_t content_size = inner.find_last_not_of('\0');
  const auto type = static_cast<ContentType>(content_size < inner_size ? body[content_size] : 0);
  if (type == ContentType::kApplicationData && partial_key_update_.empty()) [[likely]] {
    plaintext.resize(offset + content_size);
    return {};
  }
  const std::string content(inner.substr(0, content_size));
  plaintext.resize(offset);
  if (type == ContentType::kHandshake && !content.empty()) return HandleHandshakeBytes(content);
  if (type != ContentType::kAlert || content.size() != 2) {
    return SendFatalAlert(Alert::kUnexpectedMessage, "unexpected content type");
  }
  return MakeError(sql_state::kConnectionFailure, "TLS: closed by the peer with alert {}",
                   static_cast<uint8_t>(content[1]));
}

// A KeyUpdate may be split over records, but must end one.
Status TlsRecordLayer::HandleHandshakeBytes(std::string_view bytes) {
  partial_key_update_.append(bytes);
  if (!kKeyUpdate.starts_with(partial_key_update_) &&
      partial_key_update_ != kKeyUpdateWithRequest) {
    return SendFatalAlert(Alert::kUnexpectedMessage, "handshake message other than KeyUpdate");
  }
  if (partial_key_update_.size() < kKeyUpdate.size()) return {};
  is_key_update_requested_ |= std::exchange(partial_key_update_, {}) == kKeyUpdateWithRequest;
  read_keys_.Update(suite_);
  return {};
}

void TlsRecordLayer::Encrypt(std::string_view plaintext) {
  if (std::exchange(is_key_update_requested_, false)) [[unlikely]] {
    WriteRecord(ContentType::kHandshake, kKeyUpdate);
    write_keys_.Update(suite_);
  }
  for (size_t offset = 0; offset < plaintext.size(); offset += kMaxContentSize) {
    WriteRecord(ContentType::kApplicationData, plaintext.substr(offset, kMaxContentSize));
  }
}

void TlsRecordLayer::Close() {
  constexpr char kWarningLevel = 1;
  WriteRecord(ContentType::kAlert,
              std::string{kWarningLevel, static_cast<char>(Alert::kCloseNotify)});
}

void TlsRecordLayer::WriteRecord(ContentType type, std::string_view content) {
  const size_t offset = output_.size();
  const size_t inner_size = content.size() + 1;
  output_.append(kHeaderPrefix).append(2, 0).append(content).push_back(static_cast<char>(type));
  output_.append(kTagSize, 0);
  unsigned char* const header = GetMutableBytes(output_, offset).data();
  unsigned char* const body = header + kHeaderSize;
  boost::endian::store_big_u16(header + kHeaderPrefix.size(), inner_size + kTagSize);
  EVP_CIPHER_CTX* context = StartRecord(suite_, /*encrypts=*/true, write_keys_.GetKey(),
                                        write_keys_.TakeNonce().data(), header);
  int size = 0;
  CHECK_EQ(EVP_CipherUpdate(context, body, &size, body, inner_size), 1);
  CHECK_EQ(EVP_CipherFinal_ex(context, body + inner_size, &size), 1);
  CHECK_EQ(EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, kTagSize, body + inner_size), 1);
}

Error TlsRecordLayer::SendFatalAlert(Alert alert, std::string_view reason) {
  constexpr char kFatalLevel = 2;
  WriteRecord(ContentType::kAlert, std::string{kFatalLevel, static_cast<char>(alert)});
  return MakeError(sql_state::kConnectionFailure, "TLS: {}", reason);
}

}  // namespace snapshard
