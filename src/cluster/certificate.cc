#include "cluster/certificate.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <memory>
#include <vector>

#include "crypto/crypto.h"
#include "net/address.h"

namespace snapshard::cluster {
namespace {

constexpr int kValidityDays = 3653;

template <typename T, typename Deleter>
std::unique_ptr<T, Deleter> TakeOwnership(T* object, Deleter deleter) {
  return {object, deleter};
}

bool AddExtension(X509* certificate, int id, const std::string& value) {
  const auto extension =
      TakeOwnership(X509V3_EXT_nconf_nid(nullptr, nullptr, id, value.c_str()), X509_EXTENSION_free);
  return extension != nullptr && X509_add_ext(certificate, extension.get(), -1) == 1;
}

std::string FormatAlternativeNames(const std::set<std::string>& hosts) {
  std::vector<std::string> names;
  names.reserve(hosts.size());
  for (const std::string& host : hosts)
    names.push_back((IsIpAddress(host) ? "IP:" : "DNS:") + host);
  return fmt::to_string(fmt::join(names, ","));
}

bool FillCertificate(X509* certificate, EVP_PKEY* key, const std::string& common_name,
                     const std::set<std::string>& hosts) {
  X509_NAME* name = X509_get_subject_name(certificate);
  const auto* name_bytes = reinterpret_cast<const unsigned char*>(common_name.c_str());
  // It is valid from yesterday, for clients whose clock is behind.
  return X509_set_version(certificate, X509_VERSION_3) == 1 &&
         ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), GenerateSecureInteger()) ==
             1 &&
         X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr) != nullptr &&
         X509_time_adj_ex(X509_getm_notAfter(certificate), kValidityDays, 0, nullptr) != nullptr &&
         X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC, name_bytes, -1, -1, 0) == 1 &&
         X509_set_issuer_name(certificate, name) == 1 && X509_set_pubkey(certificate, key) == 1 &&
         AddExtension(certificate, NID_subject_alt_name, FormatAlternativeNames(hosts)) &&
         AddExtension(certificate, NID_ext_key_usage, "serverAuth") &&
         X509_sign(certificate, key, EVP_sha256()) > 0;
}

template <typename Writer>
std::string WritePem(Writer write) {
  const auto buffer = TakeOwnership(BIO_new(BIO_s_mem()), BIO_free);
  CHECK_EQ(write(buffer.get()), 1);
  char* text = nullptr;
  const size_t size = BIO_get_mem_data(buffer.get(), &text);
  return {text, size};
}

}  // namespace

Result<Certificate> GenerateCertificate(const std::string& common_name,
                                        const std::set<std::string>& hosts) {
  const auto key = TakeOwnership(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free);
  const auto certificate = TakeOwnership(X509_new(), X509_free);
  if (!key || !certificate || !FillCertificate(certificate.get(), key.get(), common_name, hosts)) {
    return MakeError(sql_state::kInternalError, "could not generate a certificate: {}",
                     TakeOpenSslError());
  }
  return Certificate{
      .certificate_pem =
          WritePem([&](BIO* bio) { return PEM_write_bio_X509(bio, certificate.get()); }),
      .private_key_pem = WritePem([&](BIO* bio) {
        return PEM_write_bio_PrivateKey(bio, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
      })};
}

bool IsSelfSignedCertificate(const Path& path) {
  const auto file = TakeOwnership(BIO_new_file(path.c_str(), "r"), BIO_free);
  const auto certificate = TakeOwnership(
      file ? PEM_read_bio_X509(file.get(), nullptr, nullptr, nullptr) : nullptr, X509_free);
  const bool is_self_signed =
      certificate && X509_self_signed(certificate.get(), /*verify_signature=*/1) == 1;
  ERR_clear_error();
  return is_self_signed;
}

}  // namespace snapshard::cluster
