#pragma once

#include <openssl/types.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/time.h"
#include "net/tls_records.h"

namespace interlock::net {

// Starts the message of every error that a TlsSession throws.
inline constexpr std::string_view tls_failure_prefix = "TLS failed: ";

enum class TlsRole {
  peer_dialer,    // Mutual authentication against the cluster's authority.
  peer_acceptor,  // Likewise.
  server,         // For SQL and HTTP clients, which present no certificate.
};

// A node's certificate, key and authority. Thread-safe. Copies share their state.
class TlsContext {
 public:
  // Reads the files of `address` from `certificate_directory`. Throws Error if they are missing,
  // do not match, or are not valid for that node of `cluster_id`.
  TlsContext(const std::filesystem::path& certificate_directory, std::string_view cluster_id,
             NodeAddress address);

  // Reads the files again, for later sessions. After an Error the previous ones stay in use.
  void reload_files();
  // Returns when the first of its certificate and its authority's expires.
  WallTime get_expiry_time() const;

 private:
  friend class TlsSession;
  struct State;

  std::shared_ptr<SSL_CTX> get_context() const;

  std::shared_ptr<State> state_;
};

// One TLS connection, as a transformation of bytes. Performs no I/O. Not thread-safe.
class TlsSession {
 public:
  // Every call appends the bytes that it produces for the socket to `output`, which outlives it.
  TlsSession(const TlsContext& context, TlsRole role, std::string& output);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;
  ~TlsSession();

  // Takes `ciphertext` from the socket, advances the handshake, and appends to `plaintext`. Throws
  // Error if the session has failed, and then `plaintext` must be discarded. Returns false once the
  // other side has closed the session.
  bool decrypt(std::string_view ciphertext, std::string& plaintext);
  // Requires is_established().
  void encrypt(std::string_view plaintext);
  // Tells the other side that no more data follows.
  void send_close_notification();

  bool is_established() const { return is_established_; }
  // Returns the common name in the other side's verified certificate.
  const std::string& get_peer_identity() const { return peer_identity_; }

 private:
  friend class TlsContext;
  class LibrarySession;

  bool is_established_ = false;
  // OpenSSL runs the handshake, and all of TLS 1.2. Exactly one of these two is set.
  std::optional<TlsRecordLayer> records_;
  std::unique_ptr<LibrarySession> library_session_;
  std::string peer_identity_;
};

}  // namespace interlock::net
