#include "node/monitor/authenticator.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "pgwire/scram.h"
#include "sql/catalog/keys.h"
#include "sql/catalog/role_privileges.h"
#include "sql/types/environment.h"

namespace interlock::node {
namespace {

// Returns a catalog with only the user `name` and the roles of which it is a member.
sql::Catalog read_roles(const kv::RowReader& store, const std::string& name) {
  std::vector<std::string> names = {name};
  std::vector<sql::KeyValue> rows;
  for (std::size_t index = 0; index < names.size(); ++index) {
    sql::KeyValue row{sql::make_user_key(names[index])};
    if (!store.read_row(row.key, row.value)) continue;
    for (const sql::Membership& membership : sql::decode_user(row.value).memberships) {
      if (std::ranges::count(names, membership.role) == 0) names.push_back(membership.role);
    }
    rows.push_back(std::move(row));
  }
  return sql::Catalog(rows);
}

// Returns an empty string unless the user may monitor.
std::string find_verifier(const kv::RowReader& store, const std::string& name) {
  try {
    const sql::Catalog catalog = read_roles(store, name);
    const sql::RolePrivileges privileges(catalog, name);
    const sql::User& user = privileges.get_role();
    const bool is_admitted = user.can_login &&
                             privileges.has_privileges_of(sql::predefined_role::monitor) &&
                             user.password_expiry >= sql::to_timestamp(net::read_wall_clock());
    return is_admitted ? user.password_verifier : "";
  } catch (const Error& error) {
    spdlog::error("could not read a user of the HTTP port: {}", error.message);
    return "";
  }
}

}  // namespace

Authenticator::Authenticator(net::EventLoop& loop, ReplicaThread& replica,
                             const ClusterConfig& config)
    : loop_(loop),
      replica_(replica),
      administrator_name_(config.administrator_name),
      administrator_verifier_(config.administrator_verifier) {}

void Authenticator::authenticate(const std::string& authorization,
                                 std::function<void(Verdict)> on_result) const {
  const std::string scheme = "Basic ";
  std::string credentials;
  if (!absl::StartsWithIgnoreCase(authorization, scheme) ||
      !absl::Base64Unescape(authorization.substr(scheme.size()), &credentials) ||
      credentials.find(':') == std::string::npos) {
    return on_result(Verdict::refused);
  }
  const std::string name = credentials.substr(0, credentials.find(':'));
  const std::string password = credentials.substr(name.size() + 1);
  if (name == administrator_name_) {
    const bool is_valid = pgwire::verify_password(password, administrator_verifier_);
    return on_result(is_valid ? Verdict::admitted : Verdict::refused);
  }
  replica_.read_recent_rows([this, name, password,
                             on_result = std::move(on_result)](const kv::RowReader* store) {
    if (store == nullptr) return loop_.post([on_result] { on_result(Verdict::unknown); });
    loop_.post([this, password, on_result, verifier = find_verifier(*store, name)] {
      // A refused name takes as long as a wrong password.
      const bool is_valid =
          pgwire::verify_password(password, verifier.empty() ? administrator_verifier_ : verifier);
      on_result(is_valid && !verifier.empty() ? Verdict::admitted : Verdict::refused);
    });
  });
}

}  // namespace interlock::node
