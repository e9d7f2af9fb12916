#include "net/certificates.h"

#include <fmt/format.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "base/error.h"
#include "net/openssl.h"
#include "storage/io/file.h"

namespace interlock::net {
namespace {

using Certificate = OpenSslPointer<X509, X509_free>;
using PrivateKey = OpenSslPointer<EVP_PKEY, EVP_PKEY_free>;
using Buffer = OpenSslPointer<BIO, BIO_free>;

// Validity starts in the past, because the clocks of the sites may differ.
constexpr int valid_from_days = -2;
constexpr int valid_until_days = 10 * 365;

struct Credentials {
  Certificate certificate;
  PrivateKey key;
};

Credentials create_unsigned_credentials(const std::string& common_name) {
  Credentials result{Certificate(X509_new()), PrivateKey(EVP_EC_gen("P-256"))};
  X509* certificate = result.certificate.get();
  check_openssl(certificate != nullptr && result.key != nullptr, "generate a key");
  const OpenSslPointer<BIGNUM, BN_free> serial(BN_new());
  check_openssl(
      BN_rand(serial.get(), 127, BN_RAND_TOP_ANY, BN_RAND_BOTTOM_ANY) == 1 &&
          BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(certificate)) != nullptr &&
          X509_set_version(certificate, X509_VERSION_3) == 1 &&
          X509_time_adj_ex(X509_getm_notBefore(certificate), valid_from_days, 0, nullptr) &&
          X509_time_adj_ex(X509_getm_notAfter(certificate), valid_until_days, 0, nullptr) &&
          X509_set_pubkey(certificate, result.key.get()) == 1 &&
          X509_NAME_add_entry_by_NID(
              X509_get_subject_name(certificate), NID_commonName, MBSTRING_UTF8,
              reinterpret_cast<const unsigned char*>(common_name.c_str()), -1, -1, 0) == 1,
      fmt::format("create the certificate of {}", common_name));
  return result;
}

struct Extension {
  int identifier;
  std::string value;
};

void sign_certificate(X509* certificate, const Credentials& issuer,
                      std::initializer_list<Extension> extensions) {
  X509_set_issuer_name(certificate, X509_get_subject_name(issuer.certificate.get()));
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer.certificate.get(), certificate, nullptr, nullptr, 0);
  for (const auto& [identifier, value] : extensions) {
    const OpenSslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, identifier, value.c_str()));
    check_openssl(extension != nullptr && X509_add_ext(certificate, extension.get(), -1) == 1,
                  fmt::format("add the certificate extension {}", value));
  }
  check_openssl(X509_sign(certificate, issuer.key.get(), EVP_sha256()) > 0, "sign a certificate");
}

void save_buffer(const std::filesystem::path& path, const Buffer& buffer) {
  char* data = nullptr;
  const auto size = static_cast<std::size_t>(BIO_get_mem_data(buffer.get(), &data));
  storage::replace_file(path, {data, size});
}

void save_credentials(const Credentials& credentials, const CertificatePaths& paths) {
  for (const auto& path : {paths.certificate, paths.private_key}) {
    if (std::filesystem::exists(path)) {
      throw_error(error_code::duplicate_object, "{} already exists", path.string());
    }
  }
  const Buffer key(BIO_new(BIO_s_mem()));
  const Buffer certificate(BIO_new(BIO_s_mem()));
  check_openssl(PEM_write_bio_PrivateKey(key.get(), credentials.key.get(), nullptr, nullptr, 0,
                                         nullptr, nullptr) == 1 &&
                    PEM_write_bio_X509(certificate.get(), credentials.certificate.get()) == 1,
                "encode a certificate");
  const std::filesystem::path directory = absolute(paths.certificate).parent_path();
  std::filesystem::create_directories(directory);
  std::filesystem::permissions(directory, std::filesystem::perms::owner_all);
  save_buffer(paths.private_key, key);
  save_buffer(paths.certificate, certificate);
}

Credentials load_credentials(const CertificatePaths& paths) {
  const Buffer certificate(BIO_new_file(paths.certificate.c_str(), "r"));
  const Buffer key(BIO_new_file(paths.private_key.c_str(), "r"));
  Credentials result;
  if (certificate && key) {
    result.certificate.reset(PEM_read_bio_X509(certificate.get(), nullptr, nullptr, nullptr));
    result.key.reset(PEM_read_bio_PrivateKey(key.get(), nullptr, nullptr, nullptr));
  }
  check_openssl(
      result.certificate && result.key,
      fmt::format("read {} and {}", paths.certificate.string(), paths.private_key.string()));
  return result;
}

std::string format_alternative_name(const std::string& host) {
  const OpenSslPointer<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free> address(
      a2i_IPADDRESS(host.c_str()));
  return fmt::format("{}:{}", address ? "IP" : "DNS", host);
}

}  // namespace

CertificatePaths get_authority_paths(const std::filesystem::path& directory) {
  return {directory / "ca.crt", directory / "ca.key"};
}

CertificatePaths get_node_paths(const std::filesystem::path& directory, NodeAddress address) {
  const std::string stem = fmt::format("site{}-node{}", address.site, address.node);
  return {directory / (stem + ".crt"), directory / (stem + ".key")};
}

std::string format_node_identity(std::string_view cluster_id, NodeAddress address) {
  return fmt::format("{}/site{}/node{}", cluster_id, address.site, address.node);
}

void create_authority(const std::filesystem::path& directory, std::string_view cluster_id) {
  const Credentials authority = create_unsigned_credentials(fmt::format("{} CA", cluster_id));
  sign_certificate(authority.certificate.get(), authority,
                   {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                    {NID_key_usage, "critical,keyCertSign,cRLSign"},
                    {NID_subject_key_identifier, "hash"}});
  save_credentials(authority, get_authority_paths(directory));
}

void create_node_certificate(const std::filesystem::path& directory, std::string_view cluster_id,
                             NodeAddress address, const std::string& host) {
  const Credentials node = create_unsigned_credentials(format_node_identity(cluster_id, address));
  sign_certificate(
      node.certificate.get(), load_credentials(get_authority_paths(directory)),
      {{NID_basic_constraints, "critical,CA:FALSE"},
       {NID_key_usage, "critical,digitalSignature"},
       {NID_ext_key_usage, "serverAuth,clientAuth"},
       {NID_authority_key_identifier, "keyid"},
       {NID_subject_alt_name, format_alternative_name(host) + ",DNS:localhost,IP:127.0.0.1"}});
  save_credentials(node, get_node_paths(directory, address));
}

}  // namespace interlock::net
