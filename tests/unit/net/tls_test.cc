#include "net/tls.h"

#include <gmock/gmock.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <array>
#include <optional>
#include <vector>

#include "base/error.h"
#include "net/openssl.h"
#include "unit/net/network_fixture.h"

namespace interlock::net {
namespace {

std::string make_text(std::size_t size) {
  std::string text(size, '\0');  // Zeros at the end of a record must not count as padding.
  for (std::size_t index = 0; index < size / 2; ++index) text[index] = static_cast<char>(index);
  return text;
}

// Connects a TlsSession to a client that uses only OpenSSL. The parameter is a cipher suite of
// TLS 1.3, or empty for TLS 1.2.
class TlsSessionTest : public NetworkFixture, public testing::WithParamInterface<std::string> {
 protected:
  // Leaves the client's last handshake message unsent under TLS 1.3.
  void connect_client(std::uint8_t max_fragment_code = TLSEXT_max_fragment_length_DISABLED) {
    server_output.clear();
    server_input.clear();
    server.emplace(load_tls(first_node), TlsRole::server, server_output);
    client.reset(SSL_new(client_context.get()));
    if (is_version_1_3()) {
      SSL_set_ciphersuites(client.get(), GetParam().c_str());
    } else {
      SSL_set_max_proto_version(client.get(), TLS1_2_VERSION);
    }
    SSL_set_tlsext_max_fragment_length(client.get(), max_fragment_code);
    SSL_set_bio(client.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    for (int flight_count = 0; SSL_connect(client.get()) != 1; ++flight_count) {
      CHECK(flight_count < 3);
      deliver_to_server();
      deliver_to_client();
    }
  }

  static bool is_version_1_3() { return !GetParam().empty(); }

  void write_at_client(std::string_view text) {
    CHECK(SSL_write(client.get(), text.data(), static_cast<int>(text.size())) > 0);
  }

  std::string take_client_output() {
    std::string bytes(BIO_ctrl_pending(SSL_get_wbio(client.get())), '\0');
    BIO_read(SSL_get_wbio(client.get()), bytes.data(), static_cast<int>(bytes.size()));
    return bytes;
  }

  bool deliver_to_server(std::size_t piece_size = SIZE_MAX) {
    const std::string bytes = take_client_output();
    bool is_open = true;
    for (std::size_t offset = 0; offset < bytes.size(); offset += piece_size)
      is_open = server->decrypt(std::string_view(bytes).substr(offset, piece_size), server_input);
    return is_open;
  }

  void deliver_to_client() {
    const std::string bytes = std::exchange(server_output, {});
    BIO_write(SSL_get_rbio(client.get()), bytes.data(), static_cast<int>(bytes.size()));
  }

  std::string read_at_client() {
    deliver_to_client();
    std::string text;
    std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> record{};
    for (int size = 0; (size = SSL_read(client.get(), record.data(), record.size())) > 0;) {
      text.append(record.data(), size);
      max_record_size = std::max(max_record_size, size);
    }
    return text;
  }

  const OpenSslPointer<SSL_CTX, SSL_CTX_free> client_context{SSL_CTX_new(TLS_client_method())};
  OpenSslPointer<SSL, SSL_free> client;
  int max_record_size = 0;
  std::string server_output;
  std::string server_input;
  std::optional<TlsSession> server;
};

INSTANTIATE_TEST_SUITE_P(, TlsSessionTest,
                         testing::Values("TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384",
                                         "TLS_CHACHA20_POLY1305_SHA256", ""));

TEST_P(TlsSessionTest, ExchangesRecordsThatArriveInAnyPieces) {
  for (const std::size_t piece_size : {1, 3, 5, 22, 1000, 1 << 20}) {
    connect_client();
    SSL_set_block_padding(client.get(), piece_size % 2 == 0 ? 64 : 0);
    std::string expected;
    for (const std::size_t size : {1, 100, 16384, 16385, 40000}) {
      write_at_client(make_text(size));
      expected += make_text(size);
    }
    EXPECT_TRUE(deliver_to_server(piece_size));
    EXPECT_TRUE(server_input == expected);
    server->encrypt(expected);
    EXPECT_TRUE(read_at_client() == expected);
    EXPECT_EQ(max_record_size, 8192);
  }
}

TEST_P(TlsSessionTest, CountsMoreRecordsThanTwoBytesHold) {
  connect_client();
  constexpr std::size_t record_count = 66000;
  for (std::size_t index = 0; index < record_count; ++index) write_at_client("x");
  deliver_to_server();
  EXPECT_EQ(server_input.size(), record_count);
}

TEST_P(TlsSessionTest, KeepsTheFragmentSizeThatTheClientRequested) {
  connect_client(TLSEXT_max_fragment_length_1024);
  deliver_to_server();
  server->encrypt(make_text(5000));
  EXPECT_EQ(read_at_client(), make_text(5000));
  EXPECT_EQ(max_record_size, 1024);
}

TEST_P(TlsSessionTest, FollowsKeyUpdates) {
  if (!is_version_1_3()) return;
  connect_client();
  for (const int request : {SSL_KEY_UPDATE_NOT_REQUESTED, SSL_KEY_UPDATE_REQUESTED,
                            SSL_KEY_UPDATE_REQUESTED, SSL_KEY_UPDATE_NOT_REQUESTED}) {
    ASSERT_EQ(SSL_key_update(client.get(), request), 1);
    write_at_client("request");
    deliver_to_server();
    EXPECT_EQ(std::exchange(server_input, {}), "request");
    server->encrypt("reply");
    // Either record has 5 bytes of content.
    EXPECT_EQ(server_output.size(), request == SSL_KEY_UPDATE_REQUESTED ? 54U : 27U);
    EXPECT_EQ(read_at_client(), "reply");
  }
}

TEST_P(TlsSessionTest, RejectsEndlessKeyUpdates) {
  if (!is_version_1_3()) return;
  connect_client();
  const auto update_keys = [&](int count) {
    for (int index = 0; index < count; ++index) {
      CHECK(SSL_key_update(client.get(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1);
      CHECK(SSL_do_handshake(client.get()) == 1);
    }
  };
  update_keys(32);
  write_at_client("x");
  update_keys(32);
  EXPECT_TRUE(deliver_to_server());
  update_keys(1);
  EXPECT_THROW(deliver_to_server(), Error);
}

TEST_P(TlsSessionTest, AcceptsAKeyUpdateForEachRecordThatItHasSent) {
  if (!is_version_1_3()) return;
  connect_client();
  deliver_to_server();
  for (int count = 0; count < 100; ++count) server->encrypt("row");
  for (int count = 0; count < 100; ++count) {
    ASSERT_EQ(SSL_key_update(client.get(), SSL_KEY_UPDATE_REQUESTED), 1);
    ASSERT_EQ(SSL_do_handshake(client.get()), 1);
  }
  write_at_client("request");
  EXPECT_TRUE(deliver_to_server());
  EXPECT_EQ(server_input, "request");
}

TEST_P(TlsSessionTest, RejectsAChangedOrRepeatedRecord) {
  for (std::size_t index = 0;; ++index) {
    connect_client();
    deliver_to_server();
    write_at_client("abc");
    std::string bytes = take_client_output();
    if (index > bytes.size()) break;
    if (index == bytes.size()) {
      bytes += bytes;
    } else {
      bytes[index] ^= 1;
    }
    bytes.append(300, '\0');  // Completes a record whose length has grown.
    EXPECT_THROW(server->decrypt(bytes, server_input), Error) << "index=" << index;
    ERR_clear_error();
  }
}

TEST_P(TlsSessionTest, ReportsAForgedRecordToTheClient) {
  connect_client();
  write_at_client("abc");
  std::string bytes = take_client_output();
  bytes.back() ^= 1;
  EXPECT_THROW(server->decrypt(bytes, server_input), Error);
  EXPECT_EQ(read_at_client(), "");
  EXPECT_THAT(take_openssl_error(), testing::HasSubstr("alert bad record mac"));
}

TEST_P(TlsSessionTest, ExchangesCloseNotifications) {
  connect_client();
  write_at_client("last");
  SSL_shutdown(client.get());
  EXPECT_FALSE(deliver_to_server());
  EXPECT_EQ(server_input, "last");
  server->send_close_notification();
  deliver_to_client();
  EXPECT_EQ(SSL_shutdown(client.get()), 1);
}

// A record layer that reads what it writes, and a key that forges its input.
class TlsRecordLayerTest : public testing::Test {
 protected:
  std::string make_record(char content_type, std::string_view content) {
    std::string record = std::string("\x17\x03\x03\0", 4) + static_cast<char>(content.size() + 17);
    record.append(content).append(1, content_type).append(16, '\0');
    peer_key.seal_record(record);
    return record;
  }

  const std::string secret = std::string(32, 's');
  TrafficKey peer_key{TrafficKey::Use::encryption, EVP_aes_128_gcm(), EVP_sha256(), secret};
  std::string output;
  std::string input;
  TlsRecordLayer records{{.cipher = EVP_aes_128_gcm(),
                          .digest = EVP_sha256(),
                          .read_secret = secret,
                          .write_secret = secret,
                          .max_fragment_size = 5,
                          .max_key_record_count = 4},
                         output};
};

TEST_F(TlsRecordLayerTest, UpdatesItsKeyAtTheRecordLimit) {
  const std::string text = make_text(50);
  records.encrypt(text);
  std::vector<std::size_t> update_indexes;
  constexpr std::size_t record_size = 27;  // Either kind has 5 bytes of content.
  for (std::size_t index = 0; index * record_size < output.size(); ++index) {
    const std::size_t input_size = input.size();
    records.decrypt(output.substr(index * record_size, record_size), input);
    if (input.size() == input_size) update_indexes.push_back(index);
  }
  EXPECT_EQ(input, text);
  EXPECT_THAT(update_indexes, testing::ElementsAre(3, 7, 11));
}

TEST_F(TlsRecordLayerTest, IgnoresInputAfterACloseNotification) {
  EXPECT_TRUE(
      records.decrypt(make_record(SSL3_RT_ALERT, std::string{1, SSL_AD_USER_CANCELLED}), input));
  EXPECT_FALSE(
      records.decrypt(make_record(SSL3_RT_ALERT, std::string{1, SSL_AD_CLOSE_NOTIFY}), input));
  EXPECT_FALSE(records.decrypt(make_record(SSL3_RT_APPLICATION_DATA, "late"), input));
  EXPECT_EQ(input, "");
}

TEST_F(TlsRecordLayerTest, SendsNothingAfterAnErrorAlertOfAnyLevel) {
  EXPECT_THROW(
      records.decrypt(make_record(SSL3_RT_ALERT, std::string{1, SSL_AD_DECODE_ERROR}), input),
      Error);
  EXPECT_THROW(records.encrypt("reply"), Error);
  records.send_close_notification();
  EXPECT_EQ(output, "");
}

TEST_F(TlsRecordLayerTest, RejectsAnAlertWithinAKeyUpdate) {
  EXPECT_TRUE(records.decrypt(make_record(SSL3_RT_HANDSHAKE, "\x18"), input));
  EXPECT_THROW(
      records.decrypt(make_record(SSL3_RT_ALERT, std::string{1, SSL_AD_USER_CANCELLED}), input),
      Error);
}

TEST_F(TlsRecordLayerTest, ReturnsNothingOfAForgedRecord) {
  std::string record = make_record(SSL3_RT_APPLICATION_DATA, "forged");
  record.back() ^= 1;
  EXPECT_THROW(records.decrypt(record, input), Error);
  EXPECT_EQ(input, "");
}

}  // namespace
}  // namespace interlock::net
