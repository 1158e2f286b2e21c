#include "pgwire/scram.h"

#include <gtest/gtest.h>

namespace snapshard::pgwire {
namespace {

// The example exchange of RFC 7677, section 3.
constexpr std::string_view kSalt =
    "\x5b\x6d\x99\x68\x9d\x12\x35\x8e\xec\xa0\x4b\x14\x12\x36\xfa\x81";
constexpr std::string_view kServerNonce = "%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0";
constexpr std::string_view kClientFirst = "n,,n=user,r=rOprNGfwEbeRWgbNEkqO";
constexpr std::string_view kClientFinal =
    "c=biws,r=rOprNGfwEbeRWgbNEkqO%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0,"
    "p=dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ=";

ScramServer CreateExampleServer() {
  return ScramServer(ScramVerifier::Create("pencil", std::string(kSalt)), "",
                     std::string(kServerNonce));
}

Status RunExchange(const ScramVerifier& verifier, const std::string& password) {
  ScramServer server(verifier, "");
  ScramKeyCache key_cache;
  ScramClient client(password, key_cache);
  ASSIGN_OR_RETURN(const std::string server_first,
                   server.HandleClientFirst(kScramMechanism, client.GetClientFirst()));
  ASSIGN_OR_RETURN(const std::string client_final, client.HandleServerFirst(server_first));
  ASSIGN_OR_RETURN(const std::string server_final, server.HandleClientFinal(client_final));
  EXPECT_FALSE(client.HandleServerFinal("v=AAAA").IsOk());
  return client.HandleServerFinal(server_final);
}

TEST(ScramTest, ServerReproducesTheExampleOfTheRfc) {
  ScramServer server = CreateExampleServer();
  EXPECT_EQ(
      *server.HandleClientFirst(kScramMechanism, kClientFirst),
      "r=rOprNGfwEbeRWgbNEkqO%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0,s=W22ZaJ0SNY7soEsUEjb6gQ==,i=4096");
  EXPECT_EQ(*server.HandleClientFinal(kClientFinal),
            "v=6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=");
}

TEST(ScramTest, ServerRefusesEveryAlteredFinalMessage) {
  // The last two characters are the padding of the proof and the digit that holds unused bits.
  for (size_t index = 0; index + 2 < kClientFinal.size(); ++index) {
    ScramServer server = CreateExampleServer();
    ASSERT_TRUE(server.HandleClientFirst(kScramMechanism, kClientFirst).IsOk());
    std::string message(kClientFinal);
    message[index] ^= 1;
    EXPECT_FALSE(server.HandleClientFinal(message).IsOk()) << message;
  }
}

TEST(ScramTest, OnlyTheStoredPasswordIsAccepted) {
  const ScramVerifier verifier = *ScramVerifier::Parse(ScramVerifier::Create("secret").Format());
  EXPECT_TRUE(RunExchange(verifier, "secret").IsOk());
  EXPECT_TRUE(RunExchange(verifier, "Secret").HasCode(sql_state::kInvalidPassword));
  EXPECT_TRUE(RunExchange(ScramVerifier::CreateUnmatchable("role", "secret"), "secret")
                  .HasCode(sql_state::kInvalidPassword));
}

TEST(ScramTest, RemovalOfTheChannelBindingOfferIsDetected) {
  const ScramVerifier verifier = ScramVerifier::Create("secret");
  EXPECT_TRUE(ScramServer(verifier, "").HandleClientFirst(kScramMechanism, "y,,n=,r=x").IsOk());
  EXPECT_FALSE(
      ScramServer(verifier, "hash").HandleClientFirst(kScramMechanism, "y,,n=,r=x").IsOk());
}

TEST(ScramTest, MalformedFirstMessagesAreRefused) {
  for (const std::string_view message :
       {"", "n,,", "n,,n=", "n,,r=x", "n,a=other,n=,r=x", "n,,m=extension,n=,r=x"}) {
    EXPECT_TRUE(CreateExampleServer()
                    .HandleClientFirst(kScramMechanism, message)
                    .GetStatus()
                    .HasCode(sql_state::kProtocolViolation))
        << message;
  }
}

}  // namespace
}  // namespace snapshard::pgwire
