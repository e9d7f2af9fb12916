#include "net/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <mutex>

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

[[noreturn]] void throw_session_error() {
  throw_error(error_code::connection_failure, "{}{}", tls_failure_prefix, take_openssl_error());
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
  X509_STORE_CTX_init(verifier.get(), SSL_CTX_get_cert_store(context), certificate, chain);
  if (X509_verify_cert(verifier.get()) != 1) {
    throw_error(error_code::invalid_parameter_value, "{} is not valid: {}", path.string(),
                X509_verify_cert_error_string(X509_STORE_CTX_get_error(verifier.get())));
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
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);

  const std::lock_guard lock(state_->mutex);
  state_->context = new_context;
  state_->expiry_time = expiry_time;
}

TlsSession::TlsSession(const TlsContext& context, TlsRole role)
    : session_(SSL_new(context.get_context().get()), SSL_free) {
  SSL* session = session_.get();
  CHECK(session != nullptr);
  SSL_set_bio(session, BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  if (role == TlsRole::server) {
    // libpq reads at least 8 KiB at once, and then waits for its socket. The rest of a larger
    // record would stay in its TLS library, and an asynchronous client would wait forever.
    SSL_set_max_send_fragment(session, 8192);
  } else {
    SSL_set_min_proto_version(session, TLS1_3_VERSION);
    SSL_set_verify(session, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  }
  if (role == TlsRole::peer_dialer) {
    SSL_set_connect_state(session);
    SSL_do_handshake(session);
  } else {
    SSL_set_accept_state(session);
  }
}

bool TlsSession::decrypt(std::string_view ciphertext, std::string& plaintext) {
  SSL* session = session_.get();
  BIO* input = SSL_get_rbio(session);
  BIO_write(input, ciphertext.data(), static_cast<int>(ciphertext.size()));
  // The buffer holds any record, so no plaintext stays inside the session.
  std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> record;
  while (BIO_ctrl_pending(input) > 0) {
    const int size = SSL_read(session, record.data(), record.size());
    if (size > 0) {
      plaintext.append(record.data(), size);
      continue;
    }
    const int error = SSL_get_error(session, size);
    if (error == SSL_ERROR_WANT_READ) break;
    if (error == SSL_ERROR_ZERO_RETURN) return false;
    throw_session_error();
  }
  return true;
}

void TlsSession::encrypt(std::string_view plaintext) {
  if (SSL_write(session_.get(), plaintext.data(), static_cast<int>(plaintext.size())) <= 0) {
    throw_session_error();
  }
}

void TlsSession::send_close_notification() {
  SSL_shutdown(session_.get());
  ERR_clear_error();
}

void TlsSession::take_output(std::string& ciphertext) {
  BIO* output = SSL_get_wbio(session_.get());
  const std::size_t size = BIO_ctrl_pending(output);
  if (size == 0) return;
  ciphertext.resize(ciphertext.size() + size);
  BIO_read(output, ciphertext.data() + ciphertext.size() - size, static_cast<int>(size));
}

bool TlsSession::is_established() const { return SSL_is_init_finished(session_.get()) == 1; }

std::string TlsSession::get_peer_identity() const {
  return get_common_name(SSL_get0_peer_certificate(session_.get()));
}

}  // namespace interlock::net
