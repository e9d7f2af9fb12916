#pragma once

#include <string>
#include <string_view>

#include "base/ids.h"
#include "proto/gateway.pb.h"
#include "proto/records.pb.h"
#include "proto/site.pb.h"

// The text form of ids, parts and messages in the files of cases/. Times are in milliseconds.
namespace interlock::txn {

// "2.5" is the transaction with sequence number 5 in term 1 of site 2.
TransactionId parse_id(const std::string& text);
std::string format_id(std::uint64_t id);

// Returns an encoded Part. In "a=1,b", one operation writes 1 to row a, and one reads row b.
std::string encode_part(SiteId site, const std::string& operations);

// Each returns one line for each body.
std::string format_site_message(SiteId destination, const proto::SiteMessage& message);
std::string format_gateway_reply(const proto::GatewayReply& reply);
std::string format_record(const proto::Record& record);

std::string format_status(std::uint64_t id, proto::TransactionStatus status);

}  // namespace interlock::txn
