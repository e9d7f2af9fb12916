#include "sql/ddl/sequence_options.h"

#include "sql/bind/bind_context.h"
#include "sql/types/cast.h"
#include "sql/types/text_format.h"

namespace interlock::sql {
namespace {

std::int64_t get_integer(const PgQuery__DefElem& option) {
  if (option.arg->node_case == PG_QUERY__NODE__NODE_INTEGER) return option.arg->integer->ival;
  return parse_text(option.arg->float_->fval, TypeId::bigint, {}).get_integer();
}

// NO MINVALUE and NO MAXVALUE have no argument.
void apply_bound(const PgQuery__DefElem* option, bool follows_default, std::int64_t default_value,
                 std::int64_t& bound) {
  if (option != nullptr && option->arg != nullptr) {
    bound = get_integer(*option);
  } else if (option != nullptr || follows_default) {
    bound = default_value;
  }
}

void check_bound_type(const Sequence& sequence, std::string_view option, std::int64_t bound) {
  const IntegerRange range = get_integer_range(sequence.type);
  if (bound >= range.min && bound <= range.max) return;
  throw_error(error_code::invalid_parameter_value,
              "{} ({}) is out of range for sequence data type {}", option, bound,
              format_type(sequence.type));
}

}  // namespace

const PgQuery__DefElem* find_option(NodeList options, std::string_view name) {
  const PgQuery__DefElem* match = nullptr;
  for (const Node* node : options) {
    if (node->def_elem->defname != name) continue;
    if (match != nullptr) throw Error(error_code::syntax_error, "conflicting or redundant options");
    match = node->def_elem;
  }
  return match;
}

void check_sequence_bounds(const Sequence& sequence, std::string_view option, std::int64_t value) {
  if (value >= sequence.min_value && value <= sequence.max_value) return;
  const bool is_low = value < sequence.min_value;
  throw_error(error_code::invalid_parameter_value, "{} value ({}) cannot be {} ({})", option, value,
              is_low ? "less than MINVALUE" : "greater than MAXVALUE",
              is_low ? sequence.min_value : sequence.max_value);
}

std::optional<std::int64_t> apply_sequence_options(Sequence& sequence, NodeList options,
                                                   bool is_new) {
  const IntegerRange old_range = get_integer_range(sequence.type);
  if (const auto* option = find_option(options, "as")) {
    const Type type = bind_type(*option->arg->type_name);
    if (!type.is_integer())
      throw Error(error_code::invalid_parameter_value,
                  "sequence type must be smallint, integer, or bigint");
    sequence.type = type.id;
  }
  if (const auto* option = find_option(options, "increment"))
    sequence.increment = get_integer(*option);
  if (sequence.increment == 0)
    throw Error(error_code::invalid_parameter_value, "INCREMENT must not be zero");
  if (const auto* option = find_option(options, "cycle"))
    sequence.is_cycling = option->arg->boolean->boolval != 0;
  if (const auto* option = find_option(options, "cache"))
    sequence.cache_size = get_integer(*option);
  if (sequence.cache_size <= 0)
    throw_error(error_code::invalid_parameter_value, "CACHE ({}) must be greater than zero",
                sequence.cache_size);

  // A bound that was that of the old type follows the new type.
  const IntegerRange range = get_integer_range(sequence.type);
  if (sequence.max_value == old_range.max) sequence.max_value = range.max;
  if (sequence.min_value == old_range.min) sequence.min_value = range.min;
  const bool is_ascending = sequence.increment > 0;
  apply_bound(find_option(options, "maxvalue"), is_new, is_ascending ? range.max : -1,
              sequence.max_value);
  apply_bound(find_option(options, "minvalue"), is_new, is_ascending ? 1 : range.min,
              sequence.min_value);
  check_bound_type(sequence, "MAXVALUE", sequence.max_value);
  check_bound_type(sequence, "MINVALUE", sequence.min_value);
  if (sequence.min_value >= sequence.max_value) {
    throw_error(error_code::invalid_parameter_value,
                "MINVALUE ({}) must be less than MAXVALUE ({})", sequence.min_value,
                sequence.max_value);
  }

  apply_bound(find_option(options, "start"), is_new,
              is_ascending ? sequence.min_value : sequence.max_value, sequence.start);
  check_sequence_bounds(sequence, "START", sequence.start);
  const PgQuery__DefElem* restart = find_option(options, "restart");
  if (restart == nullptr) return std::nullopt;
  return restart->arg != nullptr ? get_integer(*restart) : sequence.start;
}

}  // namespace interlock::sql
