#include "sql/execute/operation_executor.h"

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <utility>
#include <variant>

#include "base/ascii.h"
#include "base/big_endian.h"
#include "base/error.h"
#include "base/serialization.h"
#include "kv/error_conversion.h"
#include "kv/query_meter.h"
#include "kv/write_batch.h"
#include "proto/catalog.pb.h"
#include "proto/program.pb.h"
#include "sql/catalog/additive_change.h"
#include "sql/catalog/databases.h"
#include "sql/catalog/job_rows.h"
#include "sql/catalog/keys.h"
#include "sql/catalog/pending_change.h"
#include "sql/catalog/recovery_keys.h"
#include "sql/execute/column_update.h"
#include "sql/execute/fragment_run.h"
#include "sql/execute/key_description.h"
#include "sql/execute/program_run.h"
#include "sql/execute/raw_operations.h"
#include "sql/execute/sequence_counters.h"
#include "sql/execute/table_watch.h"
#include "sql/types/enum_type.h"
#include "sql/types/row_encoding.h"

namespace interlock::sql {
namespace {

// The caches are cleared when they hold programs and descriptors of this encoded size.
constexpr std::size_t max_cached_bytes = std::size_t{4} << 20;
constexpr kv::Work base_work = std::chrono::microseconds(2);
constexpr kv::Work decoding_work_per_byte{10};

void run_program(ProgramRun& run) {
  switch (run.definition.kind) {
    case ProgramKind::select:
      break;
    case ProgramKind::update:
      return run_update(run);
    case ProgramKind::erase:
      return run_erase(run);
    case ProgramKind::insert:
    case ProgramKind::insert_series:
      return run_insert(run);
    case ProgramKind::backfill:
      return run_backfill(run);
  }
  throw_malformed_encoding();
}

// True if `error` depends only on the values that were read. Classes 21 and 22 are cardinality
// violations and data exceptions.
bool is_value_error(const Error& error) {
  return error.code.starts_with("21") || error.code.starts_with("22") ||
         error.code == error_code::feature_not_supported;
}

kv::MirroredTable make_mirrored_table(const proto::Table& table, const std::string& name) {
  kv::KeySpaceSet key_spaces{kv::get_key_space(get_catalog_range().begin)};
  for (const auto& index : table.indexes()) key_spaces.insert(index.key_space());
  return {format_cluster_name(DatabaseId{table.database_id()}, name), std::move(key_spaces)};
}

// What Operation.program decodes to: a read or a write.
using CachedProgram = std::variant<CompiledFragment, DecodedProgram>;

class Executor final : public kv::OperationExecutor {
 public:
  Executor(kv::QueryResources& resources, SiteId site, Clock clock)
      : resources_(resources), site_(site), clock_(std::move(clock)) {}

  proto::OperationResult execute_operation(const kv::OperationView& operation,
                                           kv::TransactionView& view) override {
    return execute_at_site(operation, view, site_);
  }

  proto::OperationResult predict_operation(const kv::OperationView& operation,
                                           kv::TransactionView& view) override {
    return execute_at_site(operation, view, 0);
  }

  proto::OperationResult execute_at_site(const kv::OperationView& operation,
                                         kv::TransactionView& view, SiteId site) {
    proto::OperationResult result = run_unexpired_operation(operation, view, site);
    if (result.has_expired()) return result;
    if (result.row_count() == 0 && operation.no_row_error) {
      throw operation.no_row_error->decode_error();
    }
    if (result.row_count() > 1 && operation.second_row_error) {
      throw operation.second_row_error->decode_error();
    }
    return result;
  }

  proto::OperationResult run_unexpired_operation(const kv::OperationView& operation,
                                                 kv::TransactionView& view, SiteId site) {
    if (operation.max_clock_time != 0 && clock_ && clock_() > operation.max_clock_time) {
      proto::OperationResult result;
      result.set_has_expired(true);
      result.set_clock_time(clock_());
      return result;
    }
    try {
      return run_operation(operation, view, site);
    } catch (const Error& error) {
      if (!operation.returns_value_error || !is_value_error(error)) throw;
      proto::OperationResult result;
      result.set_value_error(serialize_message(kv::encode_error(error)));
      return result;
    }
  }

  proto::OperationResult run_operation(const kv::OperationView& operation,
                                       kv::TransactionView& view, SiteId site) {
    if (operation.program.starts_with(static_cast<char>(Opcode::sequence_counter))) {
      return sequence_counters_.run_operation(operation, view);
    }
    if (!operation.program.starts_with(static_cast<char>(Opcode::run_program)) &&
        !operation.program.starts_with(static_cast<char>(Opcode::run_fragment))) {
      if (operation.program.starts_with(static_cast<char>(Opcode::watch_table)))
        return table_watches_.run_operation(operation.arguments, view);
      return run_raw_operation(operation, view);
    }
    view.charge_work(base_work + decoding_work_per_byte *
                                     (operation.program.size() + operation.arguments.size()));
    const std::shared_ptr<const CachedProgram> cached = get_program(operation.program, view);
    kv::QueryMeter meter(resources_.get_measured_memory(), view);
    const kv::QueryMeter::Scope scope(&meter);
    const Clock* clock = operation.samples_clock && clock_ ? &clock_ : nullptr;
    const auto* program = std::get_if<DecodedProgram>(cached.get());
    if (program == nullptr) {
      const auto& fragment = std::get<CompiledFragment>(*cached);
      proto::OperationResult result = fragment.run(operation, view, resources_, site, clock);
      if (fragment.get_write()) record_write(*fragment.get_write(), result, view);
      return result;
    }
    DecodedArguments arguments =
        decode_arguments(operation.arguments, program->used_parameters, clock);
    arguments.environment.work_meter = &view;

    std::optional<ProgramDefinition> folded_definition;
    if (operation.is_bulk) {
      visit_expressions(folded_definition.emplace(program->definition), [&](Expression& root) {
        fold_constants(root, {{}, arguments.parameters, arguments.environment});
      });
    }
    ProgramRun run{*program->table,
                   folded_definition ? *folded_definition : program->definition,
                   program->codec,
                   program->update_plan.get(),
                   arguments,
                   view,
                   site};
    run_program(run);
    record_write(*program, run.result, view);
    record_clock_time(arguments.environment, run.result);
    return std::move(run.result);
  }

  void record_reservation(std::string_view key) override {
    if (!table_watches_.is_empty()) table_watches_.record_reservation(key);
  }

  std::optional<std::int64_t> get_counter(std::string_view row,
                                          std::uint32_t column) const override {
    return get_row_counter(row, column);
  }

  void apply_update(std::string& row, std::string_view update, const kv::CommitStamp& stamp,
                    kv::ColumnMask stamped_columns) const override {
    apply_column_update(row, update, stamp, stamped_columns);
  }

  std::vector<std::string> list_additive_keys(std::string_view writes,
                                              const kv::RowReader& rows) const override {
    return list_additive_table_keys(writes, rows);
  }

  kv::RecoveryStatus read_recovery_status(std::uint64_t term,
                                          const kv::RowReader& rows) const override {
    const auto read_row = [&](RecoveryRowKind kind) {
      std::string row;
      return rows.read_row(make_recovery_key(kind), row) ? row : std::string();
    };
    if (read_row(RecoveryRowKind::completed_term) == encode_version(term)) return {};
    const std::string status = read_row(RecoveryRowKind::status);
    return {read_row(RecoveryRowKind::recorded_term) == encode_version(term)
                ? kv::RecoveryState::recorded
                : kv::RecoveryState::unrecorded,
            status.empty() ? "starting" : status};
  }

  std::uint64_t read_catalog_version(const kv::RowReader& rows) const override {
    std::string row;
    return rows.read_row(make_catalog_version_key(), row) ? load_big_endian(row) : 0;
  }

  std::optional<std::uint64_t> find_catalog_version(std::string_view writes) const override {
    static const std::string key = make_catalog_version_key();
    const std::optional<std::string_view> row = kv::find_put_row(writes, key);
    return row ? std::optional(load_big_endian(*row)) : std::nullopt;
  }

  std::vector<kv::MirroredTable> list_mirrored_tables(const kv::RowReader& rows) const override {
    std::vector<kv::MirroredTable> tables;
    rows.scan_rows(
        get_catalog_range(CatalogRowKind::table), kv::ScanOrder::ascending,
        [&](std::string_view, std::string_view row) {
          if (proto::Table table; parse_message(row, table) && table.is_mirrored()) {
            tables.push_back(make_mirrored_table(table, table.name()));
            if (proto::Table shadow;
                parse_message(table.pending().shadow().table(), shadow) && shadow.is_mirrored())
              tables.push_back(make_mirrored_table(shadow, make_shadow_name(shadow.id(), false)));
          }
          return true;
        });
    return tables;
  }

  proto::TextTable list_jobs(SiteId site, const kv::RowReader& rows) const override {
    return format_job_view(site, rows);
  }

  kv::KeyDescription describe_key(std::string_view key, const kv::RowReader& rows) override {
    const KeySpace key_space{load_big_endian(key.substr(0, kv::key_space_size))};
    std::shared_ptr<const Table> table = find_cached(tables_by_key_space_, key_space);
    if (!table && !get_catalog_range().contains(key)) {
      rows.scan_rows(get_catalog_range(CatalogRowKind::table), kv::ScanOrder::ascending,
                     [&](std::string_view, std::string_view row) {
                       cache_table(row);
                       table = find_cached(tables_by_key_space_, key_space);
                       return table == nullptr;
                     });
    }
    return table ? describe_table_key(*table, key) : describe_system_key(key, rows);
  }

 private:
  void record_write(const DecodedProgram& write, const proto::OperationResult& result,
                    kv::TransactionView& view) {
    if (!table_watches_.is_empty() && result.row_count() != 0)
      table_watches_.record_write(*write.table, write.definition, view);
  }

  template <typename Map, typename Key>
  typename Map::mapped_type find_cached(const Map& cache, const Key& key) {
    const std::lock_guard lock(mutex_);
    // An expression does not keep the labels of its enums, but decoding it restores them.
    if (const std::uint64_t count = get_freed_enum_count();
        std::exchange(freed_enum_count_, count) != count)
      clear_caches();
    const auto entry = cache.find(key);
    return entry == cache.end() ? nullptr : entry->second;
  }

  std::shared_ptr<const CachedProgram> get_program(std::string_view encoded,
                                                   kv::TransactionView& view) {
    if (auto program = find_cached(programs_, to_absl(encoded))) return program;
    auto program = decode_program(encoded, view);
    const std::lock_guard lock(mutex_);
    reserve_cache_space(encoded.size());
    programs_.emplace(encoded, program);
    return program;
  }

  std::shared_ptr<const CachedProgram> decode_program(std::string_view encoded,
                                                      kv::TransactionView& view) {
    const auto find_table = [&](std::uint64_t id, std::uint64_t version) {
      return get_table(id, version, view);
    };
    const auto compile = [](const Fragment& fragment) {
      return std::make_shared<const CachedProgram>(std::in_place_type<CompiledFragment>, fragment);
    };
    if (static_cast<Opcode>(consume_byte(encoded)) == Opcode::run_fragment) {
      return compile(decode_fragment(encoded, find_table));
    }
    proto::Program message;
    if (!parse_message(encoded, message)) throw_malformed_encoding();
    std::shared_ptr<const Table> table = find_table(message.table_id(), message.table_version());
    ProgramDefinition definition = decode_definition(message);
    if (definition.kind == ProgramKind::select) {
      return compile(convert_to_fragment(std::move(table), std::move(definition)));
    }
    return std::make_shared<const CachedProgram>(std::in_place_type<DecodedProgram>,
                                                 std::move(table), std::move(definition));
  }

  // A version names one descriptor for ever, even if its transaction aborts, so entries stay valid.
  std::shared_ptr<const Table> get_table(std::uint64_t id, std::uint64_t version,
                                         kv::TransactionView& view) {
    if (auto table = find_cached(tables_, std::pair(id, version))) return table;
    if (std::string row; view.read_row(make_table_key(id), kv::Access::shared, row)) {
      if (auto table = cache_table(row); table->version == version) return table;
    }
    throw Error(error_code::stale_catalog, "the table changed concurrently");
  }

  std::shared_ptr<const Table> cache_table(std::string_view row) {
    auto table = std::make_shared<const Table>(decode_table(row));
    const std::lock_guard lock(mutex_);
    reserve_cache_space(row.size());
    tables_[std::pair(table->id, table->version)] = table;
    for (const KeySpace key_space : list_key_spaces(*table))
      tables_by_key_space_[key_space] = table;
    return table;
  }

  // Requires mutex_.
  void reserve_cache_space(std::size_t byte_count) {
    cached_byte_count_ += byte_count;
    if (cached_byte_count_ <= max_cached_bytes) return;
    clear_caches();
    cached_byte_count_ = byte_count;
  }

  // Requires mutex_.
  void clear_caches() {
    programs_.clear();
    tables_.clear();
    tables_by_key_space_.clear();
    cached_byte_count_ = 0;
  }

  SequenceCounters sequence_counters_;
  TableWatches table_watches_;
  kv::QueryResources& resources_;
  const SiteId site_;
  const Clock clock_;
  std::mutex mutex_;  // Protects the members below.
  absl::flat_hash_map<std::string, std::shared_ptr<const CachedProgram>> programs_;
  std::uint64_t freed_enum_count_ = 0;
  // By id and version.
  absl::flat_hash_map<std::pair<std::uint64_t, std::uint64_t>, std::shared_ptr<const Table>>
      tables_;
  absl::flat_hash_map<KeySpace, std::shared_ptr<const Table>> tables_by_key_space_;
  std::size_t cached_byte_count_ = 0;
};

}  // namespace

std::unique_ptr<kv::OperationExecutor> create_operation_executor(
    kv::QueryResources& resources, SiteId site, std::function<WallTime()> read_wall_clock) {
  Clock clock;
  if (read_wall_clock) clock = [read = std::move(read_wall_clock)] { return to_timestamp(read()); };
  return std::make_unique<Executor>(resources, site, std::move(clock));
}

}  // namespace interlock::sql
