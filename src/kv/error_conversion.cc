#include "kv/error_conversion.h"

namespace interlock::kv {

proto::Error encode_error(const Error& error) {
  proto::Error encoded;
  encoded.set_code(error.code);
  encoded.set_message(error.message);
  encoded.set_detail(error.detail);
  encoded.set_hint(error.hint);
  encoded.set_table_name(error.table_name);
  encoded.set_column_name(error.column_name);
  encoded.set_constraint_name(error.constraint_name);
  return encoded;
}

Error decode_error(const proto::Error& encoded) {
  Error error(encoded.code(), encoded.message());
  error.detail = encoded.detail();
  error.hint = encoded.hint();
  error.table_name = encoded.table_name();
  error.column_name = encoded.column_name();
  error.constraint_name = encoded.constraint_name();
  return error;
}

}  // namespace interlock::kv
