#pragma once

#include <memory>
#include <string>

#include "common/status.h"
#include "files/file_system.h"

struct ssl_ctx_st;
struct x509_st;

namespace snapshard {

enum class TlsRole : uint8_t { kClient, kServer };

// The settings for ByteStream::StartTls(). Copies share them, also between threads.
class TlsContext {
 public:
  // Reads a PEM certificate chain and its private key.
  static Result<TlsContext> CreateServer(const Path& certificate_file, const Path& key_file);
  // Encrypts without verifying the server's certificate, as libpq's sslmode=require does.
  static TlsContext CreateClient();
  // Verifies the server's certificate against the PEM file `root_certificate_file`, and its name
  // against `host` unless that is empty.
  static Result<TlsContext> CreateVerifyingClient(const Path& root_certificate_file,
                                                  const std::string& host);
  // TLS 1.3 in which both sides prove that they hold `key`, without certificates.
  static TlsContext CreateWithSharedKey(TlsRole role, std::string key);

  // Requires: no session uses the context yet.
  void RequireTls13();
  // Makes a server ask for a certificate. A client may present none, but the handshake fails for
  // one that the authorities of the PEM file have not issued. Requires: as for RequireTls13().
  Status RequestClientCertificates(const Path& root_certificate_file);

  // A server's tls-server-end-point data (RFC 5929), for SCRAM-SHA-256-PLUS. Empty if the
  // certificate's signature algorithm defines none.
  const std::string& GetChannelBinding() const { return channel_binding_; }

 private:
  friend class TlsSession;

  TlsContext(TlsRole role, std::shared_ptr<ssl_ctx_st> context)
      : role_(role), context_(std::move(context)) {}

  static std::string ComputeChannelBinding(x509_st& certificate);

  TlsRole role_;
  std::shared_ptr<ssl_ctx_st> context_;
  std::string shared_key_;
  std::string channel_binding_;
};

}  // namespace snapshard
