#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "common/status.h"
#include "rpc/tls_context.h"
#include "rpc/tls_record_layer.h"

struct bio_st;
struct ssl_st;

namespace snapshard {

// One side of a TLS connection, as a transformation of bytes without I/O. OpenSSL runs the
// handshake. A TlsRecordLayer then replaces it where it can, which is for all usual peers.
class TlsSession {
 public:
  // All records for the peer are appended to `output`, which must outlive the session.
  TlsSession(const TlsContext& context, std::string& output);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  // Consumes all of `ciphertext`, and appends the contents of each complete record to `plaintext`,
  // also of those that precede an error or the peer's end of the session.
  Status Decrypt(std::string_view ciphertext, std::string& plaintext);
  // Returns false, and consumes nothing, until the handshake has ended.
  bool Encrypt(std::string_view plaintext);
  // Tells the peer that the output is complete.
  void Close();

  // OpenSSL's key log callback, which is its only interface to the traffic secrets.
  static void HandleKeyLogLine(const ssl_st* ssl, const char* line);

 private:
  // Requires: the handshake has just ended.
  void StartRecordLayer();
  Status CheckOpenSslError();
  bio_st* CreateBio();
  void UseSharedKey();

  std::optional<TlsRecordLayer> record_layer_;
  bool has_handshake_ended_ = false;
  std::string shared_key_;
  std::string client_secret_;
  std::string server_secret_;
  std::string& output_;
  std::string_view input_;  // The part of Decrypt()'s ciphertext that OpenSSL has not read.
  std::unique_ptr<ssl_st, void (*)(ssl_st*)> ssl_;  // Null once record_layer_ is set.
};

}  // namespace snapshard
