#include "unit/protocol/protocol_format.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "base/check.h"
#include "base/serialization.h"
#include "kv/write_batch.h"

namespace interlock::txn {
namespace {

constexpr std::uint64_t microseconds_per_millisecond = 1000;

std::string format_error(const proto::Error& error) {
  return fmt::format("{} ({})", error.code(), error.message());
}

// Returns the rows that were read.
std::string format_result(const std::string& encoded) {
  proto::PartResult result;
  CHECK(parse_message(encoded, result));
  std::string text;
  for (const proto::OperationResult& operation : result.results()) text += operation.data();
  return result.has_error() ? text + " " + format_error(result.error()) : text;
}

std::string format_writes(std::string_view writes) {
  std::string text;
  kv::visit_writes(writes, [&](const kv::Write& write) {
    text += fmt::format(" {}={}", write.key, write.value);
  });
  return text;
}

std::string format_execute_reply(const proto::ExecuteReply& reply) {
  const std::string text =
      fmt::format("reply {} round={}", format_id(reply.transaction_id()), reply.round_number());
  if (reply.has_abort()) return text + " abort=" + format_error(reply.abort());
  return fmt::format("{} lease={}{}{}", text, reply.lease() / microseconds_per_millisecond,
                     reply.has_writes() ? " has_writes" : "", format_result(reply.result()));
}

}  // namespace

TransactionId parse_id(const std::string& text) {
  return make_transaction_id(std::stoi(text), 1, std::stoi(text.substr(text.find('.') + 1)));
}

std::string format_id(std::uint64_t id) {
  return fmt::format("{}.{}", get_home_site(TransactionId{id}), id % get_id_count(1));
}

std::string encode_part(SiteId site, const std::string& operations) {
  proto::Part part;
  part.set_site(site);
  const std::vector<std::string> programs = absl::StrSplit(operations, ',', absl::SkipEmpty());
  for (const std::string& program : programs) {
    proto::Operation& operation = *part.add_operations();
    operation.set_program(program);
    proto::Lock& lock = *operation.add_locks();
    lock.set_key(program.substr(0, program.find('=')));
    lock.set_is_exclusive(lock.key() != program);
  }
  return serialize_message(part);
}

std::string format_site_message(SiteId destination, const proto::SiteMessage& message) {
  std::string text;
  const auto add_line = [&](const std::string& line) {
    text += fmt::format("to site {}: {}\n", destination, line);
  };
  for (const proto::Decision& decision : message.decisions()) {
    add_line(fmt::format("decision {} {}", format_id(decision.transaction_id()),
                         proto::Outcome_Name(decision.outcome())));
  }
  for (const proto::Execute& execute : message.executes()) {
    add_line(fmt::format("execute {} round={}{}", format_id(execute.transaction_id()),
                         execute.round_number(), execute.prepare() ? " prepare" : ""));
  }
  for (const proto::ExecuteReply& reply : message.execute_replies())
    add_line(format_execute_reply(reply));
  for (const std::uint64_t id : message.acknowledged_ids())
    add_line("acknowledge " + format_id(id));
  for (const proto::LeaseRequest& request : message.lease_requests()) {
    add_line(fmt::format("lease_request {} round={}", format_id(request.transaction_id()),
                         request.round_number()));
  }
  for (const proto::LeaseReply& reply : message.lease_replies()) {
    add_line(fmt::format("lease_reply {} lease={}{}", format_id(reply.transaction_id()),
                         reply.lease() / microseconds_per_millisecond,
                         reply.is_executing() ? " is_executing" : ""));
  }
  for (const proto::Inquiry& inquiry : message.inquiries())
    add_line("inquiry " + format_id(inquiry.transaction_id()));
  return text;
}

std::string format_gateway_reply(const proto::GatewayReply& reply) {
  if (!reply.has_round()) return "";
  const proto::RoundReply& round = reply.round();
  std::string text = round.has_error() ? "abort=" + format_error(round.error())
                                       : fmt::format("result round={}", round.round_number());
  for (const std::string& result : round.results()) text += format_result(result);
  return fmt::format("to gateway: {} {}\n", format_id(round.transaction_id()), text);
}

std::string format_record(const proto::Record& record) {
  if (record.has_prepare()) {
    return fmt::format("log: prepare {}{}\n", format_id(record.prepare().transaction_id()),
                       format_writes(record.prepare().writes()));
  }
  if (record.has_decision()) {
    return fmt::format("log: decision {} {}\n", format_id(record.decision().transaction_id()),
                       record.decision().is_committed() ? "committed" : "aborted");
  }
  if (record.has_commit()) {
    return fmt::format("log: commit {}{}\n", format_id(record.commit().transaction_id()),
                       format_writes(record.commit().writes()));
  }
  return "log: barrier\n";
}

std::string format_status(std::uint64_t id, proto::TransactionStatus status) {
  return fmt::format("status {} {}\n", format_id(id), proto::TransactionStatus_Name(status));
}

}  // namespace interlock::txn
