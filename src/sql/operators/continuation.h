#pragma once

namespace interlock::sql {

// What a statement does once the results of a round arrive.
enum class Continuation {
  // It may use the context again. Later statements must not start yet.
  more_rounds,
  // It only computes its result, which may fail. Later statements may join this round.
  may_fail,
  // It only computes its result, which cannot fail. COMMIT may join this round too.
  cannot_fail,
};

}  // namespace interlock::sql
