// Runs each file of cases/ against the Coordinator and the Participant of site 1 of 3. The file
// plays the gateway, the other sites and the log. It holds commands, each followed by "----" and
// its expected output. Set INTERLOCK_REWRITE_CASES=1 to rewrite the outputs, and review the diff.
#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <sstream>

#include "base/check.h"
#include "kv/transaction_service.h"
#include "txn/coordinator/coordinator.h"
#include "unit/protocol/fake_site_log.h"
#include "unit/protocol/protocol_format.h"

namespace interlock::txn {
namespace {

constexpr SiteId own_site = 1;
constexpr SiteId site_count = 3;
constexpr Duration clock_bound_lead = 3s;

// A command's name, then a transaction id if it takes one, then `name=value` arguments and flags.
class Command {
 public:
  explicit Command(const std::string& line) : words_(absl::StrSplit(line, ' ')) {}

  const std::string& get_name() const { return words_.at(0); }
  TransactionId get_id() const { return parse_id(words_.at(1)); }
  bool has_flag(std::string_view flag) const { return std::ranges::count(words_, flag) > 0; }
  std::string get_text(const std::string& name) const {
    for (const std::string& word : words_) {
      if (word.starts_with(name + "=")) return word.substr(name.size() + 1);
    }
    return "";
  }
  std::uint64_t get_number(const std::string& name, std::uint64_t default_value) const {
    return get_text(name).empty() ? default_value : std::stoull(get_text(name));
  }
  std::uint64_t get_microseconds(const std::string& name) const {
    return 1000 * get_number(name, 0);
  }

 private:
  std::vector<std::string> words_;
};

// See encode_part() for its programs.
class TextExecutor final : public kv::OperationExecutor {
 public:
  proto::OperationResult execute_operation(const kv::OperationView& operation,
                                           kv::TransactionView& view) override {
    const kv::LockView& lock = operation.locks.front();
    proto::OperationResult result;
    if (std::string row; lock.access == kv::Access::exclusive) {
      view.put_row(lock.key, operation.program.substr(lock.key.size() + 1));
    } else {
      result.set_data(fmt::format(
          " {}={}", lock.key, view.read_row(lock.key, kv::Access::shared, row) ? row : "absent"));
    }
    return result;
  }
  std::optional<std::int64_t> get_counter(std::string_view, std::uint32_t) const override {
    return std::nullopt;
  }
  void apply_update(std::string&, std::string_view, const kv::CommitStamp&,
                    kv::ColumnMask) const override {}
  kv::KeyDescription describe_key(std::string_view key, const kv::RowReader&) override {
    return {"rows", std::string(key)};
  }
};

// What exists for one term.
struct Roles {
  Roles(Term term, FakeSiteLog& log, const FailureDetector& detector,
        kv::OperationExecutor& executor, TimePoint now, GatewaySender send_to_gateway)
      : context{.site = own_site,
                .term = term,
                .log = log,
                .failure_detector = detector,
                .random = Random(1),
                .outbox = Outbox(site_count),
                .round_trip_times = RoundTripTimes(term),
                .now = now,
                .vote_times = std::vector<LogicalTime>(site_count)},
        tuner({}, own_site, SiteSet::from_count(site_count), {}, 1, now),
        participant(context, log.store, executor),
        delivery(context),
        coordinator(context, participant, delivery, tuner, std::move(send_to_gateway)) {
    context.clock.start_at(log.clock_bound + 1, now);
    participant.restore_prepared(log.end_term());
  }

  LeaderContext context;
  tuner::Tuner tuner;
  Participant participant;
  CommitDelivery delivery;
  Coordinator coordinator;
};

class ScriptedSite {
 public:
  ScriptedSite() {
    log_.on_append = [this](const proto::Record& record) { output_ += format_record(record); };
    start_term({});
  }

  std::string run_command(const Command& command) {
    using Handler = void (ScriptedSite::*)(const Command&);
    static const std::map<std::string, Handler> handlers = {
        {"round", &ScriptedSite::receive_round},
        {"execute", &ScriptedSite::receive_execute},
        {"reply", &ScriptedSite::receive_reply},
        {"lease_request", &ScriptedSite::receive_lease_request},
        {"lease_reply", &ScriptedSite::receive_lease_reply},
        {"decision", &ScriptedSite::receive_decision},
        {"acknowledge", &ScriptedSite::receive_acknowledgement},
        {"watermark", &ScriptedSite::receive_watermark},
        {"inquiry", &ScriptedSite::resolve_status},
        {"apply", &ScriptedSite::apply_records},
        {"confirm", &ScriptedSite::confirm_leadership},
        {"wait", &ScriptedSite::advance_time},
        {"failover", &ScriptedSite::fail_over},
        {"locks", &ScriptedSite::report_locks}};
    (this->*handlers.at(command.get_name()))(command);
    finish_turn();
    return std::exchange(output_, {});
  }

 private:
  void start_term(TimePoint now) {
    const Term term = roles_ ? roles_->context.term + 1 : Term{1};
    roles_.emplace(term, log_, detector_, executor_, now,
                   [this](const proto::GatewayAddress&, const proto::GatewayReply& reply) {
                     output_ += format_gateway_reply(reply);
                   });
    proto::GatewayRequest request;
    request.mutable_id_block();
    roles_->coordinator.receive_gateway_request(request);
    receive_heartbeats(0);
  }

  // Also extends the clock bound, as the leader does continuously.
  void receive_heartbeats(SiteMask silent_sites) {
    log_.clock_bound = roles_->context.read_clock() + clock_bound_lead.count();
    roles_->coordinator.receive_gateway_request({});
    proto::SiteMessage message;
    message.set_term(1);
    message.mutable_heartbeat()->set_heard_sites(get_site_bit(own_site));
    for (SiteId site = own_site + 1; site <= site_count; ++site) {
      if ((silent_sites & get_site_bit(site)) != 0) continue;
      detector_.record_message({site, 1}, message, roles_->context.now);
      roles_->participant.receive_watermark(site, 1, 0);
    }
    roles_->participant.receive_watermark(own_site, roles_->context.term, 0);
  }

  // Delivers the messages between the two roles of this site, and prints the others.
  void finish_turn() {
    const auto deliver = [this](SiteId site, proto::SiteMessage message, bool /*is_bulk*/) {
      if (site != own_site) {
        output_ += format_site_message(site, message);
        return;
      }
      for (const auto& decision : message.decisions())
        roles_->participant.receive_decision(decision);
      for (const auto& execute : message.executes()) roles_->participant.receive_execute(execute);
      for (auto& reply : *message.mutable_execute_replies())
        roles_->coordinator.receive_execute_reply(site, reply);
    };
    for (SiteId site = own_site + 1; site <= site_count; ++site)
      roles_->context.outbox.get_message(site);
    do {
      roles_->coordinator.admit_transactions();
      roles_->participant.run_pending_work();
    } while (roles_->context.outbox.take_messages(~SiteMask{0}, roles_->context.now, deliver));
    roles_->coordinator.check_invariants();
    roles_->participant.check_invariants();
  }

  // round ID [round=N] [commit] [site1=OPERATIONS] [site2=...] [site3=...]
  void receive_round(const Command& command) {
    proto::GatewayRequest request;
    proto::RoundRequest& round = *request.mutable_round();
    round.set_transaction_id(to_integer(command.get_id()));
    round.set_round_number(command.get_number("round", 1));
    round.set_remaining_us(kv::transaction_timeout.count());
    round.set_commit(command.has_flag("commit"));
    for (SiteId site = 1; site <= site_count; ++site) {
      const std::string operations = command.get_text(fmt::format("site{}", site));
      if (operations.empty()) continue;
      proto::EncodedPart& part = *round.add_parts();
      part.set_site(site);
      part.set_part(encode_part(site, operations));
    }
    roles_->coordinator.receive_gateway_request(request);
  }

  // execute ID [round=N] [term=N] [prepare] run=OPERATIONS. Its serial is its sequence number.
  void receive_execute(const Command& command) {
    proto::Execute execute;
    execute.set_transaction_id(to_integer(command.get_id()));
    execute.set_serial(execute.transaction_id() % id_block_size);
    execute.set_round_number(command.get_number("round", 1));
    execute.set_participant_term(command.get_number("term", 1));
    execute.set_prepare(command.has_flag("prepare"));
    execute.set_part(encode_part(own_site, command.get_text("run")));
    execute.set_remaining_us(kv::transaction_timeout.count());
    execute.add_timeouts_us(kv::transaction_timeout.count());
    roles_->participant.receive_execute(execute);
  }

  // reply ID from=SITE [round=N] [clock=MS] lease=MS [has_writes]
  void receive_reply(const Command& command) {
    proto::ExecuteReply reply;
    reply.set_transaction_id(to_integer(command.get_id()));
    reply.set_round_number(command.get_number("round", 1));
    reply.set_clock(command.get_microseconds("clock"));
    reply.set_lease(command.get_microseconds("lease"));
    reply.set_has_writes(command.has_flag("has_writes"));
    roles_->context.clock.move_past(reply.clock(), roles_->context.now);
    roles_->coordinator.receive_execute_reply(command.get_number("from", 0), reply);
  }

  // lease_request ID [round=N] [term=N]
  void receive_lease_request(const Command& command) {
    proto::LeaseRequest request;
    request.set_transaction_id(to_integer(command.get_id()));
    request.set_round_number(command.get_number("round", 1));
    request.set_participant_term(command.get_number("term", 1));
    roles_->participant.receive_lease_request(request);
  }

  // lease_reply ID from=SITE [round=N] lease=MS [is_executing]
  void receive_lease_reply(const Command& command) {
    proto::LeaseReply reply;
    reply.set_transaction_id(to_integer(command.get_id()));
    reply.set_round_number(command.get_number("round", 1));
    reply.set_lease(command.get_microseconds("lease"));
    reply.set_is_executing(command.has_flag("is_executing"));
    roles_->coordinator.receive_lease_reply(command.get_number("from", 0), reply);
  }

  // decision ID commit|abort|release
  void receive_decision(const Command& command) {
    proto::Decision decision;
    decision.set_transaction_id(to_integer(command.get_id()));
    decision.set_serial(decision.transaction_id() % id_block_size);
    if (command.has_flag("commit")) decision.set_outcome(proto::OUTCOME_COMMIT);
    if (command.has_flag("release")) decision.set_outcome(proto::OUTCOME_RELEASE);
    roles_->participant.receive_decision(decision);
  }

  // acknowledge ID from=SITE
  void receive_acknowledgement(const Command& command) {
    roles_->delivery.receive_acknowledgement(command.get_number("from", 0), command.get_id());
  }

  // watermark from=SITE [term=N] serial=N
  void receive_watermark(const Command& command) {
    roles_->participant.receive_watermark(command.get_number("from", 0),
                                          command.get_number("term", 1),
                                          command.get_number("serial", 0));
  }

  // inquiry ID, for a transaction of this site.
  void resolve_status(const Command& command) {
    roles_->coordinator.resolve_status(
        command.get_id(), [this, id = command.get_id()](proto::TransactionStatus status) {
          output_ += format_status(to_integer(id), status);
        });
  }

  void apply_records(const Command& /*command*/) {
    log_.clock_bound = roles_->context.read_clock() + clock_bound_lead.count();
    log_.apply_records(
        [this](std::uint64_t number) { roles_->participant.on_records_applied(number); });
  }

  void confirm_leadership(const Command& /*command*/) { log_.complete_confirmations(); }

  // wait ms=MS [silent=SITE]
  void advance_time(const Command& command) {
    const TimePoint end_time = roles_->context.now + Duration(command.get_microseconds("ms"));
    while (roles_->context.now < end_time) {
      roles_->context.now += sweep_interval;
      receive_heartbeats(get_site_bit(command.get_number("silent", 0)));
      detector_.update_health(roles_->context.now);
      roles_->coordinator.sweep_timeouts();
      roles_->delivery.sweep_timeouts();
      roles_->participant.sweep_timeouts();
      finish_turn();
    }
  }

  void fail_over(const Command& /*command*/) { start_term(roles_->context.now); }

  void report_locks(const Command& /*command*/) {
    output_ += fmt::format("locks={} prepared={}\n", roles_->participant.get_lock_count(),
                           roles_->participant.get_prepared_count());
  }

  FakeSiteLog log_;
  FailureDetector detector_{own_site, SiteSet::from_count(site_count)};
  TextExecutor executor_;
  std::optional<Roles> roles_;
  std::string output_;
};

// Returns `script` with the actual output of each command. Each "# case" starts a new site.
std::string run_script(const std::string& script) {
  std::optional<ScriptedSite> site;
  std::string result;
  std::istringstream lines(script);
  for (std::string line; std::getline(lines, line);) {
    result += line + "\n";
    if (line.starts_with("# case")) site.emplace();
    if (line.empty() || line.starts_with('#')) continue;
    CHECK(site.has_value());
    result += "----\n" + site->run_command(Command(line)) + "\n";
    while (std::getline(lines, line) && !line.empty()) {
    }
  }
  return result.substr(0, result.find_last_not_of('\n') + 1) + "\n";
}

class ProtocolTest : public testing::TestWithParam<const char*> {};

TEST_P(ProtocolTest, GivesTheExpectedOutput) {
  const std::filesystem::path path =
      std::filesystem::path(CASE_DIRECTORY) / fmt::format("{}.txt", GetParam());
  std::stringstream expected;
  ASSERT_TRUE(expected << std::ifstream(path).rdbuf()) << path;
  const std::string actual = run_script(expected.str());
  if (std::getenv("INTERLOCK_REWRITE_CASES") != nullptr) std::ofstream(path) << actual;
  EXPECT_EQ(actual, expected.str());
}

INSTANTIATE_TEST_SUITE_P(Cases, ProtocolTest, testing::Values("duplicates", "inquiries", "leases"),
                         [](const auto& instance) { return instance.param; });

}  // namespace
}  // namespace interlock::txn
