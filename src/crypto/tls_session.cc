#include "crypto/tls_session.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <array>

#include "crypto/crypto.h"

namespace snapshard {

TlsSession::TlsSession(const TlsContext& context, std::string& output, uint64_t max_records_per_key,
                       uint64_t max_bytes_per_key)
    : shared_key_(context.shared_key_),
      output_(&output),
      max_records_per_key_(max_records_per_key),
      max_bytes_per_key_(max_bytes_per_key),
      ssl_(SSL_new(context.context_.get()), SSL_free) {
  CHECK(ssl_ != nullptr);
  BIO* bio = CreateBio();
  SSL_set_bio(ssl_.get(), bio, bio);
  if (!shared_key_.empty()) UseSharedKey();
  if (context.role_ == TlsRole::kServer) {
    SSL_set_accept_state(ssl_.get());
  } else {
    // No certificate is trusted then, so a server cannot present one in place of the key.
    if (!shared_key_.empty()) SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER, nullptr);
    SSL_set_connect_state(ssl_.get());
    SSL_do_handshake(ssl_.get());  // Writes the ClientHello.
  }
}

// OpenSSL's memory BIOs would copy all bytes once more, and keep a buffer per connection.
BIO* TlsSession::CreateBio() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* created = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "snapshard");
    BIO_meth_set_read_ex(created, [](BIO* bio, char* buffer, size_t capacity, size_t* size) {
      std::string_view& input = static_cast<TlsSession*>(BIO_get_data(bio))->input_;
      *size = input.copy(buffer, capacity);
      input.remove_prefix(*size);
      BIO_clear_retry_flags(bio);
      if (*size == 0) BIO_set_retry_read(bio);
      return *size == 0 ? 0 : 1;
    });
    BIO_meth_set_write_ex(created, [](BIO* bio, const char* bytes, size_t size, size_t* written) {
      static_cast<TlsSession*>(BIO_get_data(bio))->output_->append(bytes, size);
      *written = size;
      return 1;
    });
    BIO_meth_set_ctrl(created, [](BIO*, int command, long, void*) -> long {
      return command == BIO_CTRL_FLUSH ? 1 : 0;
    });
    return created;
  }();
  BIO* bio = BIO_new(method);
  CHECK(bio != nullptr);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  return bio;
}

void TlsSession::UseSharedKey() {
  static constexpr auto kCopyKey = [](SSL* ssl, const char*, unsigned char* key,
                                      unsigned int capacity) {
    const std::string& shared_key = static_cast<TlsSession*>(SSL_get_app_data(ssl))->shared_key_;
    return static_cast<unsigned int>(shared_key.copy(reinterpret_cast<char*>(key), capacity));
  };
  SSL_set_app_data(ssl_.get(), this);
  SSL_set_psk_server_callback(ssl_.get(), kCopyKey);
  SSL_set_psk_client_callback(
      ssl_.get(), [](SSL* ssl, const char* hint, char* identity, unsigned int identity_capacity,
                     unsigned char* key, unsigned int key_capacity) {
        OPENSSL_strlcpy(identity, "snapshard", identity_capacity);
        return kCopyKey(ssl, hint, key, key_capacity);
      });
}

bool TlsSession::IsInCertificateHandshake() const {
  return shared_key_.empty() && SSL_is_init_finished(ssl_.get()) != 1 &&
         SSL_is_server(ssl_.get()) == 1;
}

bool TlsSession::CloseIfKeyIsExhausted() {
  if (SSL_version(ssl_.get()) != TLS1_2_VERSION) return false;
  BIO* const bio = SSL_get_rbio(ssl_.get());
  if (std::max(BIO_number_read(bio), BIO_number_written(bio)) < max_bytes_per_key_) return false;
  if ((SSL_get_shutdown(ssl_.get()) & SSL_SENT_SHUTDOWN) == 0) Close();
  return true;
}

Status TlsSession::Decrypt(std::string_view ciphertext, std::string& plaintext) {
  if (CloseIfKeyIsExhausted()) {
    return MakeError(sql_state::kConnectionFailure,
                     "TLS: the TLS 1.2 key has reached its usage limit");
  }
  input_ = ciphertext;
  // SSL_get_error() requires an empty queue. Clearing even an empty one calls free() 32 times.
  if (ERR_peek_error() != 0) ERR_clear_error();
  std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> record;
  size_t size = 0;
  while (SSL_read_ex(ssl_.get(), record.data(), record.size(), &size) == 1) {
    plaintext.append(record.data(), size);
    if (input_.empty()) return {};
  }
  if (SSL_get_error(ssl_.get(), 0) == SSL_ERROR_WANT_READ) return {};
  input_ = {};
  return MakeError(sql_state::kConnectionFailure, "TLS: {}", TakeOpenSslError());
}

bool TlsSession::Encrypt(std::string_view plaintext) {
  if (SSL_is_init_finished(ssl_.get()) != 1 || CloseIfKeyIsExhausted()) return false;
  if (key_record_count_ >= max_records_per_key_ && SSL_version(ssl_.get()) == TLS1_3_VERSION) {
    // The write below sends the KeyUpdate first.
    CHECK_EQ(SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED), 1);
    key_record_count_ = 0;
  }
  key_record_count_ += (plaintext.size() + SSL3_RT_MAX_PLAIN_LENGTH - 1) / SSL3_RT_MAX_PLAIN_LENGTH;
  size_t size = 0;
  return SSL_write_ex(ssl_.get(), plaintext.data(), plaintext.size(), &size) == 1;
}

std::string TlsSession::GetPeerChannelBinding() const {
  X509* const certificate = SSL_get0_peer_certificate(ssl_.get());
  return certificate == nullptr ? "" : TlsContext::ComputeChannelBinding(*certificate);
}

std::string TlsSession::GetPeerCommonName() const {
  const X509* certificate = SSL_get0_peer_certificate(ssl_.get());
  if (certificate == nullptr || SSL_get_verify_result(ssl_.get()) != X509_V_OK) return "";
  const X509_NAME* subject = X509_get_subject_name(certificate);
  const int index = X509_NAME_get_index_by_NID(subject, NID_commonName, -1);
  if (index < 0 || X509_NAME_get_index_by_NID(subject, NID_commonName, index) >= 0) return "";
  unsigned char* bytes = nullptr;
  const int size =
      ASN1_STRING_to_UTF8(&bytes, X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index)));
  if (size < 0) return "";
  std::string name(bytes, bytes + size);
  OPENSSL_free(bytes);
  return name;
}

void TlsSession::Close() {
  if (SSL_is_init_finished(ssl_.get()) == 1) SSL_shutdown(ssl_.get());
}

}  // namespace snapshard
