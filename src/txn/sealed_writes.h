#pragma once

#include "kv/sealed_writes.h"

namespace interlock::txn {

using kv::SealedWrites;

}  // namespace interlock::txn
