#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "common/status.h"
#include "crypto/tls_context.h"

struct bio_st;
struct ssl_st;

namespace snapshard {

// One side of a TLS connection, as a transformation of bytes without I/O.
class TlsSession {
 public:
  // At most 64 GiB. RFC 8446, section 5.5, allows AES-GCM 2^24.5 records, and OpenSSL 3.0 does not
  // count them.
  static constexpr uint64_t kMaxRecordsPerKey = uint64_t{1} << 22;
  // That bound is on cipher blocks, and equals 362 GiB.
  static constexpr uint64_t kMaxBytesPerKey = uint64_t{256} << 30;

  // All records for the peer are appended to `output`, which must outlive the session. Under
  // TLS 1.3, the sending key is replaced once it has protected `max_records_per_key`. TLS 1.2
  // cannot replace a key, so its session ends once either key has protected `max_bytes_per_key`.
  TlsSession(const TlsContext& context, std::string& output,
             uint64_t max_records_per_key = kMaxRecordsPerKey,
             uint64_t max_bytes_per_key = kMaxBytesPerKey);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  // Whether Decrypt() may sign and exchange keys as a server, which can take milliseconds.
  bool IsInCertificateHandshake() const;
  // The tls-server-end-point data of the peer's certificate. Empty if there is none.
  std::string GetPeerChannelBinding() const;
  // The common name of the peer's verified certificate. Empty unless it has exactly one.
  std::string GetPeerCommonName() const;
  // Replaces the constructor's `output`.
  void SetOutput(std::string& output) { output_ = &output; }

  // Consumes all of `ciphertext`, and appends the contents of each complete record to `plaintext`,
  // also of those that precede an error or the peer's end of the session.
  Status Decrypt(std::string_view ciphertext, std::string& plaintext);
  // Returns false, and consumes nothing, before the end of the handshake and after that of the
  // session.
  bool Encrypt(std::string_view plaintext);
  // Tells the peer that the output is complete.
  void Close();

 private:
  bio_st* CreateBio();
  void UseSharedKey();
  // Ends a TLS 1.2 session that has reached the limit of its keys, and returns whether it has.
  bool CloseIfKeyIsExhausted();

  std::string shared_key_;
  std::string* output_;
  uint64_t max_records_per_key_;
  uint64_t max_bytes_per_key_;
  uint64_t key_record_count_ = 0;  // Records sent under the current key.
  std::string_view input_;         // The part of Decrypt()'s ciphertext that OpenSSL has not read.
  std::unique_ptr<ssl_st, void (*)(ssl_st*)> ssl_;
};

}  // namespace snapshard
