#include "site/topology_calls.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <optional>
#include <utility>
#include <vector>

#include "base/serialization.h"
#include "kv/lost_site_fence.h"
#include "kv/site_calls.h"
#include "kv/text_table.h"

namespace interlock::site {
namespace {

using Callback = SiteCallHandler::Callback;

constexpr std::uint64_t lost_site_term_gap = 16384;  // For the terms that no site has heard.
// A gateway names the timestamp of a read within 1 s, and its leader and this one each pass that on
// within 0.5 s.
constexpr Duration hold_notice_delay = 3s;
constexpr Duration read_silence_timeout = 8s;  // It covers a failover at the site of a reader.

template <typename... Values>
proto::TextTable make_row_table(const Values&... values) {
  proto::TextTable table;
  kv::add_text_row(table, values...);
  return table;
}

Error make_argument_error(const proto::SiteCall& call) {
  return {error_code::invalid_parameter_value,
          fmt::format("the arguments of site call \"{}\" are malformed", call.name())};
}

// As for a restore that never happens. The next entry logs it. Returns false if it is refused.
bool fence_lost_site(const SiteCallHandler& handler, SiteId site) {
  const auto& positions = handler.state.get_lineage().sites();
  if (site == handler.context.site || std::cmp_greater(site.get_value(), positions.size()))
    return false;
  const proto::SitePosition& logged = positions[static_cast<int>(site - 1)];
  if (logged.leader_nonce() == kv::lost_site_nonce) return true;
  proto::SitePosition fence;
  fence.set_site_id(logged.site_id());
  fence.set_restore_term(std::max(logged.term(), logged.restore_term()) + lost_site_term_gap);
  fence.set_term(fence.restore_term() - 1);
  fence.set_leader_nonce(kv::lost_site_nonce);
  return !handler.lineage_guard.fence_site(site, fence);
}

// Returns the sites that `call` has fenced, or nullopt unless its epoch is applied. After a
// barrier, every later leader refuses their messages, and those of the sites that the epoch has
// removed.
std::optional<SiteSet> refuse_lost_sites(const SiteCallHandler& handler,
                                         const proto::SiteCall& call) {
  handler.topology.read_row();
  const std::optional<kv::Topology>& applied = handler.topology.get_applied();
  // An orphaned transaction can block the recovery that brings the applied topology up to date.
  const std::uint64_t own_epoch = handler.context.is_recovering()
                                      ? handler.topology.get_known()->epoch
                                      : (applied ? applied->epoch : 0);
  std::uint64_t epoch = 0;
  std::uint32_t site = 0;
  if (call.arguments_size() < 2 || !absl::SimpleAtoi(call.arguments(0), &epoch) ||
      !absl::SimpleAtoi(call.arguments(1), &site) || own_epoch < epoch)
    return std::nullopt;
  if (site == 0) return SiteSet();
  return fence_lost_site(handler, site) ? std::optional(SiteSet{site}) : std::nullopt;
}

// The barrier follows every decision that this leader has accepted.
void list_orphaned_commits(const SiteCallHandler& handler, const proto::SiteCall& call,
                           const Callback& on_result) {
  const std::optional<SiteSet> fenced_sites = refuse_lost_sites(handler, call);
  if (!fenced_sites) return on_result(proto::TextTable());
  handler.context.log.append_barrier([&resolver = handler.resolver, fenced_sites, on_result] {
    on_result(make_row_table(resolver.list_orphaned_ids(*fenced_sites).size(),
                             serialize_message(resolver.list_orphaned_commits(*fenced_sites))));
  });
}

void decide_orphaned_transactions(const SiteCallHandler& handler, const proto::SiteCall& call,
                                  const Callback& on_result) {
  const std::optional<SiteSet> fenced_sites = refuse_lost_sites(handler, call);
  if (!fenced_sites) return on_result(proto::TextTable());
  std::vector<kv::CommitStamp> commits;
  for (int index = 2; index < call.arguments_size(); ++index) {
    proto::CommitStamps stamps;
    if (!parse_message(call.arguments(index), stamps)) return on_result(make_argument_error(call));
    try {
      std::ranges::copy(decode_stamps(stamps), std::back_inserter(commits));
    } catch (const Error& error) {
      return on_result(error);
    }
  }
  handler.resolver.decide_orphaned_transactions(*fenced_sites, commits);
  handler.context.log.append_barrier([on_result] { on_result(make_row_table(1)); });
}

void add_log_readers(const SiteCallHandler& handler, const proto::SiteCall& call,
                     const Callback& on_result) {
  proto::LogReaders readers;
  if (call.arguments_size() != 1 || !parse_message(call.arguments(0), readers))
    return on_result(make_argument_error(call));
  handler.exporter.add_readers(readers);
  handler.context.log.append_barrier([on_result] { on_result(proto::TextTable()); });
}

}  // namespace

std::string describe_site_wait(const SiteCallHandler& handler) {
  const txn::LeaderContext& context = handler.context;
  const kv::SiteState state = handler.topology.get_own_site().state;
  const SiteSet unreachable_sites =
      SiteSet::from_mask(context.failure_detector.get_sites(txn::SiteHealth::unreachable));
  // A site that cannot reach a new one would fail every statement that needs all sites.
  if (state < kv::SiteState::active && !unreachable_sites.empty()) {
    return fmt::format("connections between sites {} and {}", context.site,
                       unreachable_sites.get_min());
  }
  if (state != kv::SiteState::closed) return {};
  if (handler.coordinator.get_running_count() != 0) return "the end of its transactions";
  if (handler.resolver.has_undelivered_commits()) return "the acknowledgements of its commits";
  if (handler.participant.get_prepared_count() != 0)
    return "the decisions of its prepared transactions";
  // The last write has closed the site, so only an earlier snapshot can have rows here.
  if (context.outdated_read_time &&
      context.now < *context.outdated_read_time + read_silence_timeout)
    return "the end of the long reads that began before it closed";
  if (context.read_clock() <
          handler.state.get_versions().get_max_timestamp() + hold_notice_delay.count() ||
      context.now < context.term_start_time + hold_notice_delay)
    return "the other sites to report their long reads";
  for (const proto::LogReader& reader : handler.exporter.get_readers().readers()) {
    if (!reader.retains_log()) continue;
    return fmt::format(
        "{} {} to read the end of its log. Resume it, or call interlock_drop_log_reader()",
        reader.kind() == proto::LogReader::ARCHIVE ? "archive" : "change feed", reader.id());
  }
  return {};
}

bool run_topology_call(const SiteCallHandler& handler, const proto::SiteCall& call,
                       const Callback& on_result) {
  if (call.name() == kv::site_call::read_topology) {
    handler.topology.read_row();
    on_result(
        make_row_table(absl::Base64Escape(serialize_message(handler.topology.encode_known()))));
  } else if (call.name() == kv::site_call::read_log_readers) {
    on_result(make_row_table(serialize_message(handler.exporter.get_readers())));
  } else if (call.name() == kv::site_call::add_log_readers) {
    add_log_readers(handler, call, on_result);
  } else if (call.name() == kv::site_call::list_orphaned_commits) {
    list_orphaned_commits(handler, call, on_result);
  } else if (call.name() == kv::site_call::decide_orphaned_transactions) {
    decide_orphaned_transactions(handler, call, on_result);
  } else {
    return false;
  }
  return true;
}

}  // namespace interlock::site
