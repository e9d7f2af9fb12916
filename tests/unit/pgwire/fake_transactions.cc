#include "fake_transactions.h"

#include <algorithm>
#include <utility>

#include "base/future.h"
#include "kv/error_conversion.h"
#include "kv/site_calls.h"
#include "sql/execute/operation_executor.h"

namespace interlock::pgwire {

class FakeTransactions::Attempt final : public kv::Transaction {
 public:
  Attempt(FakeTransactions& service, std::uint32_t session_id)
      : service_(service), session_id_(session_id) {
    ++service_.open_transaction_count;
  }
  ~Attempt() override { --service_.open_transaction_count; }

  void run_round(kv::Round round,
                 std::function<void(Result<proto::RoundResult>)> on_result) override {
    (session_id_ != 0 ? service_.rounds : service_.catalog_rounds).push_back(round);
    service_.events_.emplace_back([this, round, on_result, token = std::weak_ptr(lifetime_token_)] {
      if (!token.expired()) on_result(execute_round(round));
    });
  }
  void inherit_deadline(const kv::Transaction&) override {}
  void cancel() override { is_canceled_ = true; }
  TransactionId get_id() const override { return make_transaction_id(1, 1, 1); }

 private:
  Result<proto::RoundResult> execute_round(const kv::Round& round) {
    if (session_id_ != 0 && service_.before_next_round)
      std::exchange(service_.before_next_round, nullptr)();
    if (is_canceled_) return Error(error_code::query_canceled, "canceled");
    if (round.commit && session_id_ != 0 && service_.commit_error) {
      return *std::exchange(service_.commit_error, std::nullopt);
    }
    if (rows_.empty()) rows_ = service_.committed_;
    proto::RoundResult result;
    bool should_commit = round.commit;
    const bool has_same_catalog =
        !round.catalog_version.has_value() ||
        round.catalog_version.value_or(0) == service_.read_catalog_version();
    for (const kv::Part& part : round.parts) {
      proto::PartResult& part_result = *result.add_parts();
      try {
        for (const kv::Operation& operation : part.operations) {
          part_result.mutable_results()->Add(
              execute_operation(operation.make_message(), rows_[part.site]));
        }
      } catch (const Error& error) {
        *part_result.mutable_error() = kv::encode_error(error);
        should_commit = false;
      }
    }
    if (should_commit && !has_same_catalog) {
      return Error(error_code::stale_catalog, "the commit has another catalog version");
    }
    if (has_same_catalog) result.set_catalog_status(proto::CATALOG_CONFIRMED);
    if (should_commit) service_.committed_ = rows_;
    return result;
  }

  proto::OperationResult execute_operation(const proto::Operation& operation,
                                           support::MapView& rows) {
    for (const proto::VersionCheck& check : operation.version_checks()) {
      std::string version;
      rows.read_row(check.key(), version);
      if (version != check.expected_value()) {
        throw Error(error_code::stale_catalog, "stale catalog");
      }
    }

    return service_.executor_->execute_operation(operation, rows);
  }

  FakeTransactions& service_;
  std::uint32_t session_id_;
  std::map<SiteId, support::MapView> rows_;
  bool is_canceled_ = false;
  std::shared_ptr<int> lifetime_token_ = std::make_shared<int>();
};

FakeTransactions::FakeTransactions() : executor_(sql::create_operation_executor()) {}

std::unique_ptr<kv::Transaction> FakeTransactions::begin_transaction(std::uint32_t session_id) {
  return std::make_unique<Attempt>(*this, session_id);
}

void FakeTransactions::call_site(proto::SiteCall call,
                                 std::function<void(Result<proto::TextTable>)> on_result) {
  proto::TextTable table;
  if (call.name() == kv::site_call::read_prepared_writes) table.add_rows()->add_values();
  if (call.name() == kv::site_call::estimate_commit_rate)
    table.add_rows()->add_values(std::to_string(commit_rate));
  events_.emplace_back([on_result, table] { on_result(table); });
}

Task<std::optional<std::uint64_t>> FakeTransactions::confirm_catalog_version(Duration) {
  ++confirmation_count;
  const Future<bool> answered;
  events_.emplace_back(std::bind_front(answered.get_resolver(), true));
  co_await answered;
  co_return read_catalog_version();
}

std::uint64_t FakeTransactions::read_catalog_version() {
  return executor_->read_catalog_version(committed_[get_home_site()]);
}

void FakeTransactions::run_until_idle() {
  while (!events_.empty()) {
    const std::function<void()> event = std::move(events_.front());
    events_.pop_front();
    event();
  }
}

}  // namespace interlock::pgwire
