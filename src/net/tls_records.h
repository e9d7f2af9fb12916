#pragma once

#include <openssl/types.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>

namespace interlock::net {

// The key of one direction of a TLS 1.3 connection. Its methods throw Error.
class TrafficKey {
 public:
  enum class Use : std::uint8_t { decryption, encryption };

  // `cipher` and `digest` are those of the cipher suite, and are never freed.
  TrafficKey(Use use, const EVP_CIPHER* cipher, const EVP_MD* digest, std::string_view secret);
  TrafficKey(const TrafficKey&) = delete;
  TrafficKey& operator=(const TrafficKey&) = delete;
  ~TrafficKey();

  // Encrypts the next record in place. `record` has its header, its content and room for its tag.
  void seal_record(std::span<char> record);
  // Decrypts the next record into `content`. Returns false if it is not authentic.
  bool open_record(std::string_view record, std::span<char> content);
  // Switches to the key that follows a KeyUpdate.
  void update_secret();
  std::uint64_t get_record_count() const { return sequence_number_; }  // Under the current key.

 private:
  void derive_key();
  void expand_secret(std::string_view label, std::span<unsigned char> output) const;
  void start_record(std::string_view record);

  std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context_;
  std::uint64_t sequence_number_ = 0;
  std::array<unsigned char, 12> iv_{};
  const EVP_MD* digest_;
  std::array<unsigned char, 48> secret_{};
};

// The record layer of a TLS 1.3 connection after its handshake (RFC 8446, sections 4.6.3 and 5).
// OpenSSL's own takes several times as long for a small record: see journal/sql_thread.md.
class TlsRecordLayer {
 public:
  struct Parameters {
    const EVP_CIPHER* cipher;
    const EVP_MD* digest;
    // The application traffic secrets. No record has used them.
    std::string_view read_secret;
    std::string_view write_secret;
    std::size_t max_fragment_size;  // Of the records that it writes.
    // Of those under one key, with the KeyUpdate. AES-GCM allows 2^24.5 (RFC 8446, section 5.5).
    std::uint64_t max_key_record_count = std::uint64_t{1} << 24;
  };

  // It appends the bytes for the socket to `output`, which outlives it.
  TlsRecordLayer(const Parameters& parameters, std::string& output);

  // As in TlsSession.
  bool decrypt(std::string_view ciphertext, std::string& plaintext);
  void encrypt(std::string_view plaintext);
  void send_close_notification();

 private:
  // Returns the size of the record at the start of `bytes`, or of a header if that is incomplete.
  std::size_t get_record_size(std::string_view bytes);
  void read_record(std::string_view record, std::string& plaintext);
  void read_alert(std::string_view alert);
  void read_key_update(std::string_view fragment);
  void update_write_key();
  void write_record(char content_type, std::string_view content);
  [[noreturn]] void throw_alert(char description, std::string_view reason);

  std::string& output_;
  const std::size_t max_fragment_size_;
  const std::uint64_t max_key_record_count_;
  std::uint32_t control_record_count_ = 0;  // Those read since the last application data.
  std::uint64_t key_update_allowance_ = 0;  // The written records, less the updates that used one.
  bool is_key_update_requested_ = false;
  bool is_input_closed_ = false;
  bool is_output_closed_ = false;
  std::string partial_record_;
  std::string partial_key_update_;
  TrafficKey read_key_;
  TrafficKey write_key_;
};

}  // namespace interlock::net
