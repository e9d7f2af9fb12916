#include "net/tls_records.h"

#include <openssl/core_names.h>
#include <openssl/err.h>
#include <openssl/kdf.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/copy_bytes.h"
#include "net/openssl.h"

namespace interlock::net {
namespace {

constexpr std::size_t record_header_size = SSL3_RT_HEADER_LENGTH;
constexpr std::size_t record_tag_size = EVP_GCM_TLS_TAG_LEN;  // Of every suite that is offered.
constexpr std::string_view record_prefix = "\x17\x03\x03";    // Application data, version 1.2.
// The type and the length of the message. One byte follows: whether it requests an update.
constexpr std::string_view key_update_prefix("\x18\0\0\1", 4);
// Consecutive records without application data. A key update costs much more than its 27 bytes.
constexpr std::uint32_t max_control_record_count = 32;

const unsigned char* to_octets(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}
unsigned char* to_octets(char* bytes) { return reinterpret_cast<unsigned char*>(bytes); }

void check_cipher_result(int result) {
  if (result != 1) throw_tls_error(take_openssl_error());
}

}  // namespace

TrafficKey::TrafficKey(Use use, const EVP_CIPHER* cipher, const EVP_MD* digest,
                       std::string_view secret)
    : context_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free), digest_(digest) {
  CHECK(std::cmp_equal(secret.size(), EVP_MD_get_size(digest)));
  CHECK(secret.size() <= secret_.size());
  std::ranges::copy(secret, secret_.begin());
  check_cipher_result(EVP_CipherInit_ex(context_.get(), cipher, nullptr, nullptr, nullptr,
                                        use == Use::encryption ? 1 : 0));
  derive_key();
}

TrafficKey::~TrafficKey() {
  OPENSSL_cleanse(secret_.data(), secret_.size());
  OPENSSL_cleanse(iv_.data(), iv_.size());
}

// HKDF-Expand-Label, with an empty context.
void TrafficKey::expand_secret(std::string_view label, std::span<unsigned char> output) const {
  const OpenSslPointer<EVP_KDF, EVP_KDF_free> function(
      EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, nullptr));
  const OpenSslPointer<EVP_KDF_CTX, EVP_KDF_CTX_free> context(EVP_KDF_CTX_new(function.get()));
  const auto make_parameter = [](const char* name, const void* data, std::size_t size) {
    return OSSL_PARAM_construct_octet_string(name, const_cast<void*>(data), size);
  };
  constexpr std::string_view prefix = "tls13 ";
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  const std::array parameters = {
      OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST,
                                       const_cast<char*>(EVP_MD_get0_name(digest_)), 0),
      make_parameter(OSSL_KDF_PARAM_KEY, secret_.data(), EVP_MD_get_size(digest_)),
      make_parameter(OSSL_KDF_PARAM_PREFIX, prefix.data(), prefix.size()),
      make_parameter(OSSL_KDF_PARAM_LABEL, label.data(), label.size()),
      OSSL_PARAM_construct_end()};
  check_cipher_result(
      EVP_KDF_derive(context.get(), output.data(), output.size(), parameters.data()));
}

void TrafficKey::derive_key() {
  std::array<unsigned char, EVP_MAX_KEY_LENGTH> key{};
  expand_secret("key", std::span(key).first(EVP_CIPHER_CTX_get_key_length(context_.get())));
  expand_secret("iv", iv_);
  check_cipher_result(EVP_CipherInit_ex(context_.get(), nullptr, nullptr, key.data(), nullptr, -1));
  OPENSSL_cleanse(key.data(), key.size());
  sequence_number_ = 0;
}

void TrafficKey::update_secret() {
  decltype(secret_) next_secret{};
  expand_secret("traffic upd", std::span(next_secret).first(EVP_MD_get_size(digest_)));
  secret_ = next_secret;
  OPENSSL_cleanse(next_secret.data(), next_secret.size());
  derive_key();
}

void TrafficKey::start_record(std::string_view record) {
  decltype(iv_) nonce = iv_;
  for (std::size_t index = 0; index < sizeof(sequence_number_); ++index)
    nonce[nonce.size() - 1 - index] ^= static_cast<unsigned char>(sequence_number_ >> (8 * index));
  ++sequence_number_;
  int size = 0;
  check_cipher_result(
      EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr, nonce.data(), -1));
  check_cipher_result(
      EVP_CipherUpdate(context_.get(), nullptr, &size, to_octets(record), record_header_size));
}

void TrafficKey::seal_record(std::span<char> record) {
  start_record({record.data(), record.size()});
  unsigned char* content = to_octets(record.data()) + record_header_size;
  int size = static_cast<int>(record.size() - record_header_size - record_tag_size);
  unsigned char* tag = content + size;
  check_cipher_result(EVP_EncryptUpdate(context_.get(), content, &size, content, size));
  check_cipher_result(EVP_EncryptFinal_ex(context_.get(), tag, &size));
  check_cipher_result(
      EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, record_tag_size, tag));
}

bool TrafficKey::open_record(std::string_view record, std::span<char> content) {
  CHECK(record.size() == record_header_size + content.size() + record_tag_size);
  start_record(record);
  int size = static_cast<int>(content.size());
  check_cipher_result(EVP_DecryptUpdate(context_.get(), to_octets(content.data()), &size,
                                        to_octets(record) + record_header_size, size));
  check_cipher_result(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, record_tag_size,
                                          const_cast<char*>(record.end() - record_tag_size)));
  return EVP_DecryptFinal_ex(context_.get(), to_octets(content.data()) + size, &size) == 1;
}

TlsRecordLayer::TlsRecordLayer(const Parameters& parameters, std::string& output)
    : output_(output),
      max_fragment_size_(parameters.max_fragment_size),
      max_key_record_count_(parameters.max_key_record_count),
      read_key_(TrafficKey::Use::decryption, parameters.cipher, parameters.digest,
                parameters.read_secret),
      write_key_(TrafficKey::Use::encryption, parameters.cipher, parameters.digest,
                 parameters.write_secret) {}

std::size_t TlsRecordLayer::get_record_size(std::string_view bytes) {
  if (bytes.size() < record_header_size) return record_header_size;
  if (!bytes.starts_with(record_prefix)) throw_alert(SSL_AD_UNEXPECTED_MESSAGE, "bad record type");
  const std::size_t size = to_octets(bytes)[3] * 256 + to_octets(bytes)[4];
  if (size <= record_tag_size) throw_alert(SSL_AD_DECODE_ERROR, "the record is too short");
  if (size > SSL3_RT_MAX_PLAIN_LENGTH + 1 + record_tag_size)
    throw_alert(SSL_AD_RECORD_OVERFLOW, "the record is too long");
  return record_header_size + size;
}

bool TlsRecordLayer::decrypt(std::string_view ciphertext, std::string& plaintext) {
  while (!ciphertext.empty() && !is_input_closed_) {
    const std::size_t size =
        get_record_size(partial_record_.empty() ? ciphertext : partial_record_);
    const std::string_view piece = ciphertext.substr(0, size - partial_record_.size());
    ciphertext.remove_prefix(piece.size());
    if (piece.size() == size) {
      read_record(piece, plaintext);
      continue;
    }
    partial_record_.append(piece);
    if (partial_record_.size() < get_record_size(partial_record_)) continue;
    read_record(std::exchange(partial_record_, {}), plaintext);
  }
  return !is_input_closed_;
}

void TlsRecordLayer::read_record(std::string_view record, std::string& plaintext) {
  const std::size_t start = plaintext.size();
  plaintext.resize(start + record.size() - record_header_size - record_tag_size);
  if (!read_key_.open_record(record, std::span(plaintext).subspan(start))) {
    plaintext.resize(start);
    ERR_clear_error();
    throw_alert(SSL_AD_BAD_RECORD_MAC, "decryption failed or bad record mac");
  }
  // The content is followed by its type, and then by zeros.
  const std::size_t size = std::string_view(plaintext).substr(start).find_last_not_of('\0');
  const char content_type = size != std::string_view::npos ? plaintext[start + size] : '\0';
  if (content_type == SSL3_RT_APPLICATION_DATA && size != 0 && partial_key_update_.empty()) {
    plaintext.resize(start + size);
    control_record_count_ = 0;
    return;
  }
  const std::string content = plaintext.substr(start, size);
  plaintext.resize(start);
  // Until our key update arrives, Java repeats its request for each record that it reads.
  if (content_type == SSL3_RT_HANDSHAKE && key_update_allowance_ > 0) {
    --key_update_allowance_;
  } else if (++control_record_count_ > max_control_record_count) {
    throw_alert(SSL_AD_UNEXPECTED_MESSAGE, "too many records without application data");
  }
  if (content_type == SSL3_RT_HANDSHAKE && !content.empty()) return read_key_update(content);
  if (!partial_key_update_.empty())
    throw_alert(SSL_AD_UNEXPECTED_MESSAGE, "a record interrupts a key update");
  if (content_type == SSL3_RT_ALERT) return read_alert(content);
  if (content_type != SSL3_RT_APPLICATION_DATA)
    throw_alert(SSL_AD_UNEXPECTED_MESSAGE, "unexpected content type");
}

// The description alone determines whether an alert is fatal.
void TlsRecordLayer::read_alert(std::string_view alert) {
  if (alert.empty()) throw_alert(SSL_AD_UNEXPECTED_MESSAGE, "empty alert");
  if (alert.size() != 2) throw_alert(SSL_AD_DECODE_ERROR, "invalid alert");
  const int description = static_cast<unsigned char>(alert[1]);
  if (description == SSL_AD_USER_CANCELLED) return;  // The close notification follows it.
  is_input_closed_ = true;
  if (description == SSL_AD_CLOSE_NOTIFY) return;
  is_output_closed_ = true;
  const char* reason =
      ERR_reason_error_string(ERR_PACK(ERR_LIB_SSL, 0, SSL_AD_REASON_OFFSET + description));
  throw_tls_error(reason != nullptr ? reason : "unknown alert");
}

// No other handshake message can follow a handshake: no node issues tickets or asks for a
// certificate later.
void TlsRecordLayer::read_key_update(std::string_view fragment) {
  const std::string_view message = partial_key_update_.append(fragment);
  if (!key_update_prefix.starts_with(message.substr(0, key_update_prefix.size())) ||
      message.size() > key_update_prefix.size() + 1) {
    throw_alert(SSL_AD_UNEXPECTED_MESSAGE, "unexpected handshake message");
  }
  if (message.size() <= key_update_prefix.size()) return;
  if (message.back() == SSL_KEY_UPDATE_REQUESTED) {
    is_key_update_requested_ = true;
  } else if (message.back() != SSL_KEY_UPDATE_NOT_REQUESTED) {
    throw_alert(SSL_AD_ILLEGAL_PARAMETER, "bad key update");
  }
  partial_key_update_.clear();
  read_key_.update_secret();
}

void TlsRecordLayer::encrypt(std::string_view plaintext) {
  if (is_output_closed_) throw_tls_error("the session is closed");
  for (std::size_t offset = 0; offset < plaintext.size(); offset += max_fragment_size_) {
    if (is_key_update_requested_ || write_key_.get_record_count() + 1 >= max_key_record_count_)
      update_write_key();
    write_record(SSL3_RT_APPLICATION_DATA, plaintext.substr(offset, max_fragment_size_));
  }
}

void TlsRecordLayer::update_write_key() {
  write_record(SSL3_RT_HANDSHAKE,
               std::string(key_update_prefix) + char{SSL_KEY_UPDATE_NOT_REQUESTED});
  write_key_.update_secret();
  is_key_update_requested_ = false;
}

void TlsRecordLayer::write_record(char content_type, std::string_view content) {
  ++key_update_allowance_;
  const std::size_t start = output_.size();
  const std::size_t size = content.size() + 1 + record_tag_size;
  output_.resize(start + record_header_size + size);
  char* next = std::ranges::copy(record_prefix, &output_[start]).out;
  *next++ = static_cast<char>(size >> 8);
  *next++ = static_cast<char>(size);
  *copy_bytes(content, next) = content_type;
  try {
    write_key_.seal_record(std::span(output_).subspan(start));
  } catch (...) {
    output_.resize(start);  // It may be in clear text.
    throw;
  }
}

void TlsRecordLayer::send_close_notification() {
  if (std::exchange(is_output_closed_, true)) return;
  write_record(SSL3_RT_ALERT, std::string{SSL3_AL_WARNING, SSL_AD_CLOSE_NOTIFY});
}

void TlsRecordLayer::throw_alert(char description, std::string_view reason) {
  is_input_closed_ = true;
  if (!std::exchange(is_output_closed_, true))
    write_record(SSL3_RT_ALERT, std::string{SSL3_AL_FATAL, description});
  throw_tls_error(reason);
}

}  // namespace interlock::net
