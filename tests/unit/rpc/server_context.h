#pragma once

#include <gtest/gtest.h>
#include <openssl/pem.h>
#include <unistd.h>

#include "crypto/tls_context.h"

namespace snapshard {

// Has a new self-signed certificate.
inline TlsContext CreateServerContext() {
  EVP_PKEY* key = EVP_EC_gen("P-256");
  X509* certificate = X509_new();
  X509_gmtime_adj(X509_getm_notBefore(certificate), 0);
  X509_gmtime_adj(X509_getm_notAfter(certificate), 60);
  X509_set_pubkey(certificate, key);
  X509_sign(certificate, key, EVP_sha256());
  const Path path = fmt::format("{}/tls-{}.pem", testing::TempDir(), getpid());
  BIO* file = BIO_new_file(path.c_str(), "w");
  PEM_write_bio_X509(file, certificate);
  PEM_write_bio_PrivateKey(file, key, nullptr, nullptr, 0, nullptr, nullptr);
  BIO_free(file);
  X509_free(certificate);
  EVP_PKEY_free(key);
  Result<TlsContext> context = TlsContext::CreateServer(path, path);
  std::filesystem::remove(path);
  return *std::move(context);
}

}  // namespace snapshard
