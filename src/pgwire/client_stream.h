#pragma once

#include <coroutine>
#include <cstddef>
#include <deque>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "base/task.h"
#include "pgwire/connection.h"
#include "pgwire/connection_memory.h"
#include "pgwire/message_reader.h"
#include "sql/session/engine.h"

namespace interlock::pgwire {

inline constexpr std::size_t max_startup_message_bytes = 10'000;
inline constexpr std::size_t max_message_bytes = std::size_t{32} << 20;
// A longer batch is split, as if the client had sent Flush.
inline constexpr std::size_t max_batch_bytes = std::size_t{1} << 20;

// Thrown to end the connection. It is not an Error, so no transaction logic handles it.
struct ConnectionEnd {
  std::optional<Error> fatal_error;  // Sent to the client first.
};

[[noreturn]] void throw_fatal_error(std::string_view code, std::string message);
// Ends a connection whose result is lost to `cause` after its transaction may have committed. The
// code of `cause` would tell the client that it has not.
Error make_lost_result_error(const Error& cause);

// Frames one client's bytes for the coroutine that serves it, with backpressure in both directions.
// What it buffers counts toward the node's connection memory. When that is short, it discards large
// messages, and keeps output in a file.
// The tasks throw ConnectionEnd for a malformed frame, and after interrupt().
class ClientStream {
 public:
  // Formats some of `unread` into `output`, and removes that part.
  using Formatter = std::function<void(std::string_view& unread, std::string& output)>;
  // Removes the smallest part of `unread` that a Formatter can take.
  using Splitter = void (*)(std::string_view& unread);

  struct Suspension : std::suspend_always {
    void await_suspend(std::coroutine_handle<> handle) const { stream->waiter_ = handle; }
    void await_resume() const {
      if (is_interruptible) stream->check_interruption();
    }
    ClientStream* stream;
    bool is_interruptible = true;
  };

  ClientStream(Transport& transport, sql::Engine& engine, OutputFile& output_file);

  // These may resume the coroutine.
  void receive_bytes(std::string_view bytes);
  void notify_output_drained();
  void interrupt(Error fatal_error);

  // Returns the body of a message that has no type byte. It is valid until the next read.
  Task<std::string_view> read_startup_packet();
  // Replaces get_batch() with the next messages, through the first that expects an answer.
  Task<> read_batch(std::size_t message_size_limit = max_message_bytes);
  // These two spare the usual batch a coroutine. Await the first unless has_unread_input(). If the
  // second returns false, it has consumed no input, and read_batch() follows.
  Suspension wait_for_batch();
  bool try_read_batch();
  std::span<const Message> get_batch() const { return batch_; }
  // Throws Error (53200) if the body of `message` was discarded.
  void check_message(const Message& message) const;
  // Frees the memory of get_batch().
  void release_batch();
  // True if the connection should not let a buffer grow beyond `size`, which is `max_size` unless
  // the node's memory is short.
  bool is_buffer_full(std::size_t size, std::size_t max_size) const;
  MemoryBudget& get_memory_budget() const { return budget_; }
  // Call it after destroying a suspended read_batch(), which has then consumed no input.
  void abandon_read() {
    waiter_ = nullptr;
    is_awaiting_input_ = false;
  }
  bool has_unread_input() const { return read_offset_ < input_.size(); }
  bool is_awaiting_input() const { return is_awaiting_input_; }

  std::string& get_output() { return output_; }
  // Appends to the output what `format` makes of `bytes` in one or more calls. These are made only
  // as fast as the client reads.
  void append_formatted(std::string bytes, Formatter format, Splitter split);
  // Passes output to the transport. Every read does so before it waits.
  void send_output();
  bool is_output_full() const;
  // Sends the output, and waits while the client is far behind in reading it.
  Task<> drain_output();
  // Passes all output to the transport, even after interrupt(), unless the client stops reading.
  Task<> finish_output();
  // As drain_output(), with a callback that may run inside this call. It replaces an earlier one.
  void notify_when_drained(std::function<void()> callback);
  // Call it before a commit of the current batch is sent. Throws ConnectionEnd if the client has
  // been told that a producer failed.
  void prepare_commit();

  Transport& get_transport() { return transport_; }

 private:
  // Appends to its argument in repeated calls, until it returns false.
  using Producer = std::function<bool(std::string&)>;

  bool can_hold_output(std::size_t byte_count) const;
  bool should_spill_early(std::size_t byte_count) const;
  Producer make_producer(std::string bytes, Formatter format, Splitter split);
  Producer make_spilled_producer(std::string_view bytes, Formatter format, Splitter split);
  Producer make_copying_producer(std::string bytes);
  std::size_t reserve_or_discard_frame(std::size_t offset);
  void update_input_memory();
  void begin_read(std::size_t message_size_limit);
  void take_batch(std::size_t batch_size, std::size_t discarded_bytes);
  Suspension wait_for_input();
  Task<bool> is_sync_next(std::size_t offset);
  void resume_waiter();
  void check_interruption() const;
  std::optional<std::size_t> find_frame_end(std::size_t length_offset, std::size_t limit) const;
  std::string_view take_input(std::size_t end_offset);

  Transport& transport_;
  sql::Engine& engine_;
  OutputFile& output_file_;
  MemoryBudget& budget_;
  MemoryReservation input_memory_;  // Of input_ and batch_bytes_.
  std::size_t producer_bytes_ = 0;  // The memory of producers_.
  std::size_t read_ahead_limit_ = max_startup_message_bytes;
  std::size_t discard_count_ = 0;  // The bytes of a discarded message that have yet to arrive.
  std::string input_;
  std::size_t read_offset_ = 0;
  std::string batch_bytes_;  // A copy, because input_ grows while a batch runs.
  std::vector<Message> batch_;
  std::deque<Producer> producers_;  // They precede output_.
  std::string output_;
  std::function<void()> drain_callback_;
  std::coroutine_handle<> waiter_;
  std::optional<Error> interruption_;
  bool is_awaiting_input_ = false;
  bool has_failed_producer_ = false;  // Nothing more is sent.
  bool may_have_committed_ = false;   // Since the producers were last empty at a read.
  bool is_reading_paused_ = false;
};

}  // namespace interlock::pgwire
