#pragma once

#include <chrono>
#include <optional>

#include "crypto/tls_context.h"
#include "pgwire/scram.h"

namespace snapshard {

// What a client certificate with the role's name means. The administrator needs only its password.
enum class CertificateUse : uint8_t { kIgnored, kSufficient, kRequired };

// The settings of logins, which a reload replaces. One login uses one policy throughout.
struct LoginPolicy {
  // Without it, no role is authenticated.
  std::optional<pgwire::ScramVerifier> superuser_verifier;
  // Without it, TLS is not offered.
  std::optional<TlsContext> tls_context;
  bool requires_tls = true;
  // Exempts clients with a loopback address from `requires_tls`.
  bool allows_loopback_plaintext = true;
  CertificateUse certificate_use = CertificateUse::kIgnored;
  std::chrono::milliseconds login_delay{};  // See LoginThrottle.
  // A random secret that all coordinators share, from which an unknown role's SCRAM salt derives.
  // Any client can read such a salt, so a key that derived from a password would allow offline
  // guesses.
  std::string unknown_role_salt_key;
};

}  // namespace snapshard
