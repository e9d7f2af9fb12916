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
// The tasks throw ConnectionEnd for a malformed frame, and after interrupt().
class ClientStream {
 public:
  ClientStream(Transport& transport, sql::Engine& engine)
      : transport_(transport), engine_(engine) {}

  // These may resume the coroutine.
  void receive_bytes(std::string_view bytes);
  void notify_output_drained();
  void interrupt(Error fatal_error);

  // Returns the body of a message that has no type byte. It is valid until the next read.
  Task<std::string_view> read_startup_packet();
  // Replaces get_batch() with the next messages, through the first that expects an answer.
  Task<> read_batch(std::size_t message_size_limit = max_message_bytes);
  std::span<const Message> get_batch() const { return batch_; }
  // Call it after destroying a suspended read_batch(), which has then consumed no input.
  void abandon_read() {
    waiter_ = nullptr;
    is_awaiting_input_ = false;
  }
  bool has_unread_input() const { return read_offset_ < input_.size(); }
  bool is_awaiting_input() const { return is_awaiting_input_; }

  std::string& get_output() { return output_; }
  // Appends to the output what `producer` writes in repeated calls, until it returns false. The
  // calls are made only as fast as the client reads.
  void append_producer(std::function<bool(std::string&)> producer);
  // Passes output to the transport. Every read does so before it waits.
  void send_output();
  bool is_output_full() const;
  // Sends the output, and waits while the client is far behind in reading it.
  Task<> drain_output();
  // As drain_output(), with a callback that may run inside this call. It replaces an earlier one.
  void notify_when_drained(std::function<void()> callback);
  // Call it before a commit of the current batch is sent. Throws ConnectionEnd if the client has
  // been told that a producer failed.
  void prepare_commit();

  Transport& get_transport() { return transport_; }

 private:
  struct Suspension : std::suspend_always {
    void await_suspend(std::coroutine_handle<> handle) const { stream->waiter_ = handle; }
    void await_resume() const { stream->check_interruption(); }
    ClientStream* stream;
  };

  Suspension wait_for_input();
  Task<bool> is_sync_next(std::size_t offset);
  void resume_waiter();
  void check_interruption() const;
  std::optional<std::size_t> find_frame_end(std::size_t length_offset, std::size_t limit) const;
  std::string_view take_input(std::size_t end_offset);

  Transport& transport_;
  sql::Engine& engine_;
  std::string input_;
  std::size_t read_offset_ = 0;
  std::string batch_bytes_;  // A copy, because input_ grows while a batch runs.
  std::vector<Message> batch_;
  std::deque<std::function<bool(std::string&)>> producers_;  // They precede output_.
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
