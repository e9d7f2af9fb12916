#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "base/ids.h"

namespace interlock::net {

// The files of a certificate directory. A node needs the authority's certificate and its own two
// files. The authority's key is needed only to create node certificates.
struct CertificatePaths {
  std::filesystem::path certificate;
  std::filesystem::path private_key;
};

// ca.crt and ca.key.
CertificatePaths get_authority_paths(const std::filesystem::path& directory);
// site<S>-node<N>.crt and site<S>-node<N>.key.
CertificatePaths get_node_paths(const std::filesystem::path& directory, NodeAddress address);

// Returns the common name in a node's certificate: "<cluster_id>/site<S>/node<N>".
std::string format_node_identity(std::string_view cluster_id, NodeAddress address);

// Both functions create `directory` and their files with access for the owner only, never replace
// an existing file, and throw Error on failure.
void create_authority(const std::filesystem::path& directory, std::string_view cluster_id);
// The certificate serves peer, SQL and HTTP connections. It is valid for `host`, "localhost" and
// 127.0.0.1, so that clients can use sslmode=verify-full with ca.crt.
void create_node_certificate(const std::filesystem::path& directory, std::string_view cluster_id,
                             NodeAddress address, const std::string& host);

}  // namespace interlock::net
