#include "sql/plan/zip.h"

#include <memory>
#include <utility>

#include "sql/plan/execution.h"

namespace interlock::sql {
namespace {

class Zip final : public Operator {
 public:
  explicit Zip(std::vector<ZipInput> inputs)
      : Operator(Continuation::more_rounds), inputs_(std::move(inputs)) {}

 private:
  Continuation start_inputs(Frame&) const override { return Continuation::more_rounds; }

  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    // A coroutine cannot probe, so a probe only requests the reads.
    if (frame.is_probing) {
      for (const ZipInput& input : inputs_) input.rows->start_and_run(frame, [] { return true; });
      throw ProbeInterruption();
    }
    std::vector<const ZipInput*> unfinished;
    for (const ZipInput& input : inputs_) {
      frame.discard_coroutine(&input);  // An earlier run may have ended early.
      unfinished.push_back(&input);
    }
    do {
      std::erase_if(unfinished, [&](const ZipInput* input) { return !fetch_row(frame, *input); });
    } while (!unfinished.empty() && consumer());
    return unfinished.empty();
  }

  static bool fetch_row(Frame& frame, const ZipInput& input) {
    const bool has_ended = frame.resume_coroutine(&input, [&frame, &input] {
      input.rows->start_and_run(frame, [&] {
        frame.yield_coroutine();
        return true;
      });
    });
    if (!has_ended) return true;
    for (const ColumnId column : input.columns) frame.values[column] = Value();
    return false;
  }

  std::vector<ZipInput> inputs_;
};

}  // namespace

OperatorPointer make_zip(std::vector<ZipInput> inputs) {
  return std::make_unique<Zip>(std::move(inputs));
}

}  // namespace interlock::sql
