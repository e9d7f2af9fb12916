#pragma once

#include <vector>

#include "sql/operators/operator.h"

namespace interlock::sql {

struct ZipInput {
  OperatorPointer rows;
  ColumnIds columns;  // They become NULL after its last row.
};

// Runs a logical::Zip, with a coroutine for each input.
OperatorPointer make_zip(std::vector<ZipInput> inputs);

}  // namespace interlock::sql
