#include "net/tls.h"

#include <absl/strings/escaping.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <ctime>
#include <mutex>
#include <utility>

#include "base/check.h"
#include "base/error.h"
#include "net/certificates.h"
#include "net/openssl.h"

namespace interlock::net {
namespace {

std::string get_common_name(const X509* certificate) {
  if (certificate == nullptr) return {};
  std::array<char, 128> name{};
  const int size = X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), NID_commonName,
                                             name.data(), name.size());
  return size < 0 ? std::string() : std::string(name.data(), size);
}

// Reports at start-up what peers would otherwise report as failed handshakes. Returns the
// earliest expiry in the chain.
WallTime verify_own_certificate(SSL_CTX* context, const std::filesystem::path& path,
                                const std::string& expected_identity) {
  X509* certificate = SSL_CTX_get0_certificate(context);
  if (const std::string identity = get_common_name(certificate); identity != expected_identity) {
    throw_error(error_code::invalid_parameter_value, "{} has common name \"{}\", expected \"{}\"",
                path.string(), identity, expected_identity);
  }
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(context, static_cast<void*>(&chain));
  const OpenSslPointer<X509_STORE_CTX, X509_STORE_CTX_free> verifier(X509_STORE_CTX_new());
  // A node has both roles, and its peers check the purpose in each handshake.
  for (const auto& [purpose, role] :
       {std::pair(X509_PURPOSE_SSL_SERVER, "server"), {X509_PURPOSE_SSL_CLIENT, "client"}}) {
    X509_STORE_CTX_init(verifier.get(), SSL_CTX_get_cert_store(context), certificate, chain);
    X509_STORE_CTX_set_purpose(verifier.get(), purpose);
    if (X509_verify_cert(verifier.get()) == 1) continue;
    const int error = X509_STORE_CTX_get_error(verifier.get());
    throw_error(error_code::invalid_parameter_value, "{} is not valid: {}{}", path.string(),
                X509_verify_cert_error_string(error),
                error == X509_V_ERR_INVALID_PURPOSE
                    ? fmt::format(": it must allow {} authentication", role)
                    : "");
  }
  WallTime expiry_time = WallTime::max();
  const STACK_OF(X509)* verified = X509_STORE_CTX_get0_chain(verifier.get());
  for (int index = 0; index < sk_X509_num(verified); ++index) {
    std::tm fields{};
    ASN1_TIME_to_tm(X509_get0_notAfter(sk_X509_value(verified, index)), &fields);
    expiry_time = std::min(expiry_time, WallTime(std::chrono::seconds(timegm(&fields))));
  }
  return expiry_time;
}

}  // namespace

class TlsSession::LibrarySession {
 public:
  LibrarySession(SSL_CTX* context, TlsRole role, std::string& output)
      : session_(SSL_new(context)), output_(output) {
    SSL* session = session_.get();
    CHECK(session != nullptr);
    SSL_set_app_data(session, this);
    SSL_set_bio(session, BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    if (role == TlsRole::server) {
      // libpq reads at least 8 KiB at once, and then waits for its socket. The rest of a larger
      // record would stay in its TLS library, and an asynchronous client would wait forever.
      max_fragment_size_ = 8192;
      SSL_set_max_send_fragment(session, max_fragment_size_);
    } else {
      SSL_set_min_proto_version(session, TLS1_3_VERSION);
      SSL_set_verify(session, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
    }
    if (role == TlsRole::peer_dialer) {
      SSL_set_connect_state(session);
      advance_handshake();
    } else {
      SSL_set_accept_state(session);
    }
  }

  ~LibrarySession() {
    for (std::string* secret : {&client_secret_, &server_secret_})
      OPENSSL_cleanse(secret->data(), secret->size());
  }

  // OpenSSL's key log is its only interface to the traffic secrets. `line` has a label, the
  // client's random value and the secret.
  static void record_secret(const SSL* session, const char* line) {
    auto& self = *static_cast<LibrarySession*>(SSL_get_app_data(session));
    const std::string_view text = line;
    const bool is_client = text.starts_with("CLIENT_TRAFFIC_SECRET_0 ");
    if (!is_client && !text.starts_with("SERVER_TRAFFIC_SECRET_0 ")) return;
    (is_client ? self.client_secret_ : self.server_secret_) =
        absl::HexStringToBytes(std::strrchr(line, ' ') + 1);
  }

  void add_input(std::string_view ciphertext) {
    BIO_write(SSL_get_rbio(session_.get()), ciphertext.data(), static_cast<int>(ciphertext.size()));
  }
  std::string take_input() {
    std::string ciphertext;
    take_bytes(SSL_get_rbio(session_.get()), ciphertext);
    return ciphertext;
  }

  // Returns true once it is complete. It reads no record beyond its last.
  bool advance_handshake() {
    const int result = SSL_do_handshake(session_.get());
    if (finish_call(result) == SSL_ERROR_ZERO_RETURN)
      throw_tls_error("the other side closed the session during the handshake");
    return result == 1;
  }

  // Sets `records` if the completed handshake has selected TLS 1.3.
  void export_keys(std::optional<TlsRecordLayer>& records) const {
    const SSL* session = session_.get();
    if (SSL_version(session) != TLS1_3_VERSION) return;
    std::size_t max_fragment_size = max_fragment_size_;
    // A client may ask for smaller records: see RFC 6066.
    if (const int code = SSL_SESSION_get_max_fragment_length(SSL_get_session(session));
        code >= TLSEXT_max_fragment_length_512 && code <= TLSEXT_max_fragment_length_4096) {
      max_fragment_size = std::size_t{256} << code;
    }
    const SSL_CIPHER* suite = SSL_get_current_cipher(session);
    const bool is_server = SSL_is_server(session) == 1;
    records.emplace(
        TlsRecordLayer::Parameters{.cipher = EVP_get_cipherbynid(SSL_CIPHER_get_cipher_nid(suite)),
                                   .digest = SSL_CIPHER_get_handshake_digest(suite),
                                   .read_secret = is_server ? client_secret_ : server_secret_,
                                   .write_secret = is_server ? server_secret_ : client_secret_,
                                   .max_fragment_size = max_fragment_size},
        output_);
  }

  std::string get_peer_identity() const {
    return get_common_name(SSL_get0_peer_certificate(session_.get()));
  }

  bool decrypt_input(std::string& plaintext) {
    // The buffer holds any record, so no plaintext stays inside the session.
    std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> record;
    while (BIO_ctrl_pending(SSL_get_rbio(session_.get())) > 0) {
      const int size = SSL_read(session_.get(), record.data(), record.size());
      const int status = finish_call(size);
      if (status != SSL_ERROR_NONE) return status != SSL_ERROR_ZERO_RETURN;
      plaintext.append(record.data(), size);
    }
    return true;
  }

  void encrypt(std::string_view plaintext) {
    const int size =
        SSL_write(session_.get(), plaintext.data(), static_cast<int>(plaintext.size()));
    if (finish_call(size) != SSL_ERROR_NONE) throw_tls_error("the session is closed");
  }

  void send_close_notification() {
    SSL_shutdown(session_.get());
    ERR_clear_error();
    take_bytes(SSL_get_wbio(session_.get()), output_);
  }

 private:
  static void take_bytes(BIO* source, std::string& destination) {
    const std::size_t size = BIO_ctrl_pending(source);
    if (size == 0) return;
    destination.resize(destination.size() + size);
    BIO_read(source, destination.data() + destination.size() - size, static_cast<int>(size));
  }

  // Passes on the output of the call that returned `result`, which may be an alert. Returns its
  // status, or throws if the session has failed.
  int finish_call(int result) {
    const int status = SSL_get_error(session_.get(), result);
    take_bytes(SSL_get_wbio(session_.get()), output_);
    if (status != SSL_ERROR_NONE && status != SSL_ERROR_WANT_READ &&
        status != SSL_ERROR_ZERO_RETURN) {
      throw_tls_error(take_openssl_error());
    }
    return status;
  }

  const OpenSslPointer<SSL, SSL_free> session_;
  std::string& output_;
  std::size_t max_fragment_size_ = SSL3_RT_MAX_PLAIN_LENGTH;
  std::string client_secret_;
  std::string server_secret_;
};

struct TlsContext::State {
  const CertificatePaths paths;
  const std::filesystem::path authority;
  const std::string identity;
  std::mutex mutex;  // Protects the following members.
  std::shared_ptr<SSL_CTX> context;
  WallTime expiry_time;
};

TlsContext::TlsContext(const std::filesystem::path& certificate_directory,
                       std::string_view cluster_id, NodeAddress address)
    : state_(new State{get_node_paths(certificate_directory, address),
                       get_authority_paths(certificate_directory).certificate,
                       format_node_identity(cluster_id, address)}) {
  reload_files();
}

WallTime TlsContext::get_expiry_time() const {
  const std::lock_guard lock(state_->mutex);
  return state_->expiry_time;
}

std::shared_ptr<SSL_CTX> TlsContext::get_context() const {
  const std::lock_guard lock(state_->mutex);
  return state_->context;
}

void TlsContext::reload_files() {
  const std::shared_ptr<SSL_CTX> new_context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX* context = new_context.get();
  check_openssl(context != nullptr, "create a TLS context");
  const CertificatePaths& paths = state_->paths;
  const std::filesystem::path& authority = state_->authority;
  check_openssl(SSL_CTX_use_certificate_chain_file(context, paths.certificate.c_str()) == 1,
                "load " + paths.certificate.string());
  check_openssl(
      SSL_CTX_use_PrivateKey_file(context, paths.private_key.c_str(), SSL_FILETYPE_PEM) == 1,
      "load " + paths.private_key.string());
  check_openssl(SSL_CTX_load_verify_file(context, authority.c_str()) == 1,
                "load " + authority.string());
  const WallTime expiry_time = verify_own_certificate(context, paths.certificate, state_->identity);

  SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
  SSL_CTX_set_options(context,
                      SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET | SSL_OP_CIPHER_SERVER_PREFERENCE);
  SSL_CTX_set_ciphersuites(
      context, "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256");
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  // A ticket would use the traffic keys before the TlsRecordLayer does.
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_keylog_callback(context, TlsSession::LibrarySession::record_secret);
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);

  const std::lock_guard lock(state_->mutex);
  state_->context = new_context;
  state_->expiry_time = expiry_time;
}

TlsSession::TlsSession(const TlsContext& context, TlsRole role, std::string& output)
    : library_session_(
          std::make_unique<LibrarySession>(context.get_context().get(), role, output)) {}

TlsSession::~TlsSession() = default;

bool TlsSession::decrypt(std::string_view ciphertext, std::string& plaintext) {
  if (records_) return records_->decrypt(ciphertext, plaintext);
  library_session_->add_input(ciphertext);
  if (!is_established_) {
    if (!library_session_->advance_handshake()) return true;
    peer_identity_ = library_session_->get_peer_identity();
    library_session_->export_keys(records_);
    is_established_ = true;
  }
  if (!records_) return library_session_->decrypt_input(plaintext);
  return records_->decrypt(std::exchange(library_session_, nullptr)->take_input(), plaintext);
}

void TlsSession::encrypt(std::string_view plaintext) {
  records_ ? records_->encrypt(plaintext) : library_session_->encrypt(plaintext);
}

void TlsSession::send_close_notification() {
  records_ ? records_->send_close_notification() : library_session_->send_close_notification();
}

}  // namespace interlock::net
