#include "kv/round.h"

#include "kv/wire_format.h"

namespace interlock::kv {

void append_part_options(std::string& part, std::uint64_t rollback_savepoint,
                         std::uint64_t savepoint, bool may_decline) {
  append_varint_field(part, proto::Part::kMayDeclineFieldNumber, may_decline ? 1 : 0);
  append_varint_field(part, proto::Part::kRollbackSavepointFieldNumber, rollback_savepoint);
  append_varint_field(part, proto::Part::kSavepointFieldNumber, savepoint);
}

std::string encode_part(const Part& part) {
  std::string encoding;
  for (const Operation& operation : part.operations) operation.append_to_part(encoding);
  append_part_options(encoding, part.rollback_savepoint, part.savepoint, part.may_decline);
  return encoding;
}

}  // namespace interlock::kv
