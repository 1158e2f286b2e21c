// Runs a TlsSession as the server against a plain OpenSSL client.

#include "crypto/tls_session.h"

#include <gtest/gtest.h>
#include <openssl/ssl.h>

#include "common/functional.h"
#include "unit/rpc/server_context.h"

namespace snapshard {
namespace {

class Connection {
 public:
  explicit Connection(Function<void(SSL*)> configure_client = [](SSL*) {}) {
    configure_client(GetClient());
    SSL_set_bio(GetClient(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_set_connect_state(GetClient());
    for (int flight = 0; flight < 4; ++flight) {
      EXPECT_EQ(ReadAtClient(), "");
      EXPECT_TRUE(server.Decrypt(TakeClientOutput(), server_input).IsOk());
    }
    EXPECT_EQ(SSL_is_init_finished(GetClient()), 1);
  }

  SSL* GetClient() { return client_.get(); }

  // Returns all that the client has to send after it has encrypted `plaintext`.
  std::string EncryptAtClient(std::string_view plaintext) {
    EXPECT_EQ(SSL_write(GetClient(), plaintext.data(), plaintext.size()), plaintext.size());
    return TakeClientOutput();
  }

  std::string TakeClientOutput() {
    std::string bytes(BIO_pending(SSL_get_wbio(GetClient())), 0);
    BIO_read(SSL_get_wbio(GetClient()), bytes.data(), bytes.size());
    return bytes;
  }

  // Returns the plaintext of the server's output.
  std::string ReadAtClient() {
    BIO_write(SSL_get_rbio(GetClient()), server_output.data(), server_output.size());
    server_output.clear();
    std::string plaintext;
    std::array<char, 4096> buffer{};
    for (size_t size = 0; SSL_read_ex(GetClient(), buffer.data(), buffer.size(), &size) == 1;) {
      plaintext.append(buffer.data(), size);
    }
    return plaintext;
  }

  void ExpectEcho(const std::string& plaintext, size_t read_size) {
    const std::string ciphertext = EncryptAtClient(plaintext);
    for (size_t offset = 0; offset < ciphertext.size(); offset += read_size) {
      ASSERT_TRUE(server.Decrypt(ciphertext.substr(offset, read_size), server_input).IsOk());
    }
    ASSERT_TRUE(server.Encrypt(std::exchange(server_input, {})));
    EXPECT_TRUE(ReadAtClient() == plaintext) << plaintext.size() << " bytes by " << read_size;
  }

  std::string server_input;
  std::string server_output;
  TlsSession server{CreateServerContext(), server_output, /*max_records_per_key=*/4,
                    /*max_bytes_per_key=*/1'000'000};

 private:
  std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> context_{SSL_CTX_new(TLS_method()), SSL_CTX_free};
  std::unique_ptr<SSL, void (*)(SSL*)> client_{SSL_new(context_.get()), SSL_free};
};

TEST(TlsSessionTest, EchoesAllSizesWithEachKindOfClient) {
  const struct {
    std::string_view name;
    long (*configure)(SSL*);
  } kTestCases[] = {
      {"AES-128",
       [](SSL* ssl) -> long { return SSL_set_ciphersuites(ssl, "TLS_AES_128_GCM_SHA256"); }},
      {"AES-256",
       [](SSL* ssl) -> long { return SSL_set_ciphersuites(ssl, "TLS_AES_256_GCM_SHA384"); }},
      {"ChaCha20",
       [](SSL* ssl) -> long { return SSL_set_ciphersuites(ssl, "TLS_CHACHA20_POLY1305_SHA256"); }},
      {"padding", [](SSL* ssl) -> long { return SSL_set_block_padding(ssl, 4096); }},
      {"fragment limit",
       [](SSL* ssl) -> long {
         return SSL_set_tlsext_max_fragment_length(ssl, TLSEXT_max_fragment_length_512);
       }},
      {"TLS 1.2", [](SSL* ssl) { return SSL_set_max_proto_version(ssl, TLS1_2_VERSION); }},
  };
  for (const auto& test_case : kTestCases) {
    SCOPED_TRACE(test_case.name);
    Connection connection([&](SSL* ssl) { EXPECT_EQ(test_case.configure(ssl), 1); });
    for (const size_t size : {1, 15, 16, 17, 16383, 16384, 16385, 100'000}) {
      std::string plaintext;
      // It ends with zeros, which must not be taken for padding.
      while (plaintext.size() < size) plaintext += std::to_string(plaintext.size());
      plaintext.resize(size / 2);
      plaintext.resize(size);
      for (const size_t read_size : {1, 7, 16000, 1'000'000})
        connection.ExpectEcho(plaintext, read_size);
    }
  }
}

TEST(TlsSessionTest, ReplacesItsKeyAfterTheRecordLimit) {
  const struct {
    int version;
    size_t write_size;
    int expected_update_count;
  } kTestCases[] = {{TLS1_3_VERSION, 1, 2}, {TLS1_3_VERSION, 16385, 4}, {TLS1_2_VERSION, 1, 0}};
  for (const auto& test_case : kTestCases) {
    int update_count = 0;
    Connection connection([&](SSL* ssl) {
      SSL_set_max_proto_version(ssl, test_case.version);
      SSL_set_msg_callback_arg(ssl, &update_count);
      SSL_set_msg_callback(ssl, [](int, int, int type, const void* message, size_t, SSL*,
                                   void* count) {
        if (type == SSL3_RT_HANDSHAKE && *static_cast<const char*>(message) == SSL3_MT_KEY_UPDATE) {
          ++*static_cast<int*>(count);
        }
      });
    });
    for (int count = 0; count < 10; ++count)
      connection.ExpectEcho(std::string(test_case.write_size, 'x'), 1000);
    EXPECT_EQ(update_count, test_case.expected_update_count) << test_case.write_size;
  }
}

TEST(TlsSessionTest, EndsOnlyATls12SessionAtTheByteLimitOfEitherKey) {
  const std::string plaintext(1'000'000, 'x');
  for (const int version : {TLS1_2_VERSION, TLS1_3_VERSION}) {
    for (const bool is_sent_by_server : {false, true}) {
      Connection connection([&](SSL* ssl) { SSL_set_max_proto_version(ssl, version); });
      const auto send_to_server = [&](std::string_view text) {
        return connection.server.Decrypt(connection.EncryptAtClient(text), connection.server_input)
            .IsOk();
      };
      ASSERT_TRUE(is_sent_by_server ? connection.server.Encrypt(plaintext)
                                    : send_to_server(plaintext));
      const bool stays_open = version == TLS1_3_VERSION;
      EXPECT_EQ(connection.server.Encrypt("x"), stays_open);
      EXPECT_EQ(send_to_server("x"), stays_open);
      connection.ReadAtClient();
      EXPECT_EQ(SSL_get_shutdown(connection.GetClient()), stays_open ? 0 : SSL_RECEIVED_SHUTDOWN);
    }
  }
}

TEST(TlsSessionTest, FollowsAKeyUpdateOfThePeer) {
  Connection connection;
  for (int count = 0; count < 10; ++count) {
    ASSERT_EQ(SSL_key_update(connection.GetClient(), SSL_KEY_UPDATE_REQUESTED), 1);
    connection.ExpectEcho("data", 1);
  }
}

}  // namespace
}  // namespace snapshard
