#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/expression/expression.h"
#include "sql/types/environment.h"

// Machines can have different tzdata, as while it is updated. So an operation has a checksum of the
// gateway's rules for each zone that it is known to use, and a site with other rules refuses it.
namespace interlock::sql {

// The constants and parameters of a program that name a zone, as in AT TIME ZONE.
class ZoneArguments {
 public:
  void add_expression(const Expression& root);
  bool is_empty() const { return arguments_.empty(); }
  // Returns the names and checksums of these zones and `session_zone`, except for fixed offsets.
  std::string encode_checks(const TimeZone& session_zone, std::span<const Value> parameters) const;

 private:
  std::vector<Expression> arguments_;
};

// Throws Error (40001) unless this machine has the rules of ZoneArguments::encode_checks().
void verify_zone_checks(std::string_view checks);

}  // namespace interlock::sql
