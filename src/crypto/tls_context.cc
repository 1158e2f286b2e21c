#include "crypto/tls_context.h"

#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <array>

#include "crypto/crypto.h"

namespace snapshard {
namespace {

// A new context has the MinProtocol of the system's OpenSSL configuration.
void RaiseMinVersion(SSL_CTX* context, int min_version) {
  if (SSL_CTX_get_min_proto_version(context) < min_version)
    SSL_CTX_set_min_proto_version(context, min_version);
}

std::shared_ptr<SSL_CTX> CreateContext(int min_version) {
  std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  CHECK(context != nullptr);
  RaiseMinVersion(context.get(), min_version);
  SSL_CTX_set_options(context.get(), SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
  SSL_CTX_set_num_tickets(context.get(), 0);
  SSL_CTX_set_session_cache_mode(context.get(), SSL_SESS_CACHE_OFF);
  // An idle connection then holds no record buffers.
  SSL_CTX_set_mode(context.get(), SSL_MODE_RELEASE_BUFFERS);
  return context;
}

Error MakeLoadError(std::string_view description, const Path& path) {
  return MakeError(sql_state::kConfigFileError, "could not load the {} \"{}\": {}", description,
                   path.string(), TakeOpenSslError());
}

}  // namespace

// RFC 5929: the certificate's hash under its signature's digest, or SHA-256 for MD5 and SHA-1.
std::string TlsContext::ComputeChannelBinding(X509& certificate) {
  int digest_id = NID_undef;
  X509_get_signature_info(&certificate, &digest_id, nullptr, nullptr, nullptr);
  if (digest_id == NID_md5 || digest_id == NID_sha1) digest_id = NID_sha256;
  const EVP_MD* digest = EVP_get_digestbynid(digest_id);
  if (digest == nullptr) return {};
  std::array<unsigned char, EVP_MAX_MD_SIZE> hash{};
  unsigned int size = 0;
  CHECK_EQ(X509_digest(&certificate, digest, hash.data(), &size), 1);
  return {hash.begin(), hash.begin() + size};
}

Result<TlsContext> TlsContext::CreateServer(const Path& certificate_file, const Path& key_file) {
  TlsContext result(TlsRole::kServer, CreateContext(TLS1_2_VERSION));
  SSL_CTX* context = result.context_.get();
  // The default callback would prompt on the terminal for an encrypted key's passphrase.
  SSL_CTX_set_default_passwd_cb(context, [](char*, int, int, void*) { return 0; });
  if (SSL_CTX_use_certificate_chain_file(context, certificate_file.c_str()) != 1) {
    return MakeLoadError("TLS certificate", certificate_file);
  }
  if (SSL_CTX_use_PrivateKey_file(context, key_file.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context) != 1) {
    return MakeLoadError("TLS private key", key_file);
  }
  result.channel_binding_ = ComputeChannelBinding(*SSL_CTX_get0_certificate(context));
  return result;
}

TlsContext TlsContext::CreateClient() { return {TlsRole::kClient, CreateContext(TLS1_2_VERSION)}; }

Result<TlsContext> TlsContext::CreateVerifyingClient(const Path& root_certificate_file,
                                                     const std::string& host) {
  TlsContext result = CreateClient();
  SSL_CTX* context = result.context_.get();
  if (SSL_CTX_load_verify_file(context, root_certificate_file.c_str()) != 1) {
    return MakeLoadError("root certificate", root_certificate_file);
  }
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER, nullptr);
  X509_VERIFY_PARAM* parameters = SSL_CTX_get0_param(context);
  if (!host.empty() && X509_VERIFY_PARAM_set1_ip_asc(parameters, host.c_str()) != 1) {
    CHECK_EQ(X509_VERIFY_PARAM_set1_host(parameters, host.data(), host.size()), 1);
  }
  return result;
}

void TlsContext::RequireTls13() { RaiseMinVersion(context_.get(), TLS1_3_VERSION); }

Status TlsContext::RequestClientCertificates(const Path& root_certificate_file) {
  if (SSL_CTX_load_verify_file(context_.get(), root_certificate_file.c_str()) != 1)
    return MakeLoadError("client root certificate", root_certificate_file);
  SSL_CTX_set_client_CA_list(context_.get(),
                             SSL_load_client_CA_file(root_certificate_file.c_str()));
  SSL_CTX_set_verify(context_.get(), SSL_VERIFY_PEER, nullptr);
  // The server would otherwise send these authorities as part of its own chain.
  SSL_CTX_set_mode(context_.get(), SSL_MODE_NO_AUTO_CHAIN);
  return {};
}

TlsContext TlsContext::CreateWithSharedKey(TlsRole role, std::string key) {
  // Each link has its own key, so the key belongs to the session and one context serves them all.
  static const std::shared_ptr<SSL_CTX> shared_context = [] {
    auto context = CreateContext(TLS1_3_VERSION);
    SSL_CTX_set_ciphersuites(context.get(), "TLS_AES_128_GCM_SHA256");
    // A failover opens hundreds of links at once. The system's OpenSSL configuration, which still
    // governs clients' connections, may prefer a group that takes milliseconds for each.
    SSL_CTX_set1_groups_list(context.get(), "X25519");
    return context;
  }();
  TlsContext result(role, shared_context);
  result.shared_key_ = std::move(key);
  return result;
}

}  // namespace snapshard
