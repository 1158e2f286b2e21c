#pragma once

// Private to src/rpc.

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

#include "common/status.h"

namespace snapshard {

// The record protocol of TLS 1.3 (RFC 8446, sections 4.6.3, 5 and 7) after the handshake, on
// OpenSSL's ciphers. A connection's state is only its keys and counters, because OpenSSL's own
// record layer spends most of its time in cache misses on the state of a connection
// (journal/tls-records.md). The peer must not send session tickets.
class TlsRecordLayer {
 public:
  struct CipherSuite;

  // Returns null if this class does not implement the suite with that IANA number.
  static const CipherSuite* FindCipherSuite(uint16_t suite_id);

  // Takes the application traffic secrets, with which no record has been protected yet. All records
  // for the peer are appended to `output`, which must outlive this object.
  TlsRecordLayer(const CipherSuite& suite, std::string read_secret, std::string write_secret,
                 std::string& output);

  // Consumes all of `ciphertext`, and appends the contents of each complete record to `plaintext`.
  // An error is final, and has appended only authentic bytes.
  Status Decrypt(std::string_view ciphertext, std::string& plaintext);
  void Encrypt(std::string_view plaintext);
  // Sends close_notify.
  void Close();

 private:
  enum class ContentType : uint8_t { kAlert = 21, kHandshake = 22, kApplicationData = 23 };
  enum class Alert : uint8_t {
    kCloseNotify = 0,
    kUnexpectedMessage = 10,
    kBadRecordMac = 20,
    kRecordOverflow = 22,
  };
  using Nonce = std::array<unsigned char, 12>;

  // The keys of one direction.
  class TrafficKeys {
   public:
    TrafficKeys(const CipherSuite& suite, std::string secret);
    TrafficKeys(const TrafficKeys&) = delete;
    TrafficKeys& operator=(const TrafficKeys&) = delete;
    ~TrafficKeys();

    const unsigned char* GetKey() const { return key_.data(); }
    // Returns the nonce of the next record, and counts that record.
    Nonce TakeNonce();
    // Moves to the next generation of the secret.
    void Update(const CipherSuite& suite);

   private:
    void DeriveKeys(const CipherSuite& suite);

    std::array<unsigned char, 32> key_{};
    Nonce initialization_vector_{};
    uint64_t sequence_number_ = 0;
    std::string secret_;
  };

  // Removes the complete records from `input`.
  Status ReadRecords(std::string_view& input, std::string& plaintext);
  Status ReadRecord(std::string_view record, std::string& plaintext);
  Status HandleHandshakeBytes(std::string_view bytes);
  void WriteRecord(ContentType type, std::string_view content);
  Error SendFatalAlert(Alert alert, std::string_view reason);

  const CipherSuite& suite_;
  std::string& output_;
  TrafficKeys read_keys_;
  TrafficKeys write_keys_;
  std::string partial_record_;
  std::string partial_key_update_;
  // Answered once, before the next data, so that requests cannot make the output grow.
  bool is_key_update_requested_ = false;
};

}  // namespace snapshard
