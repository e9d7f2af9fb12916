#include "pgwire/client_stream.h"

#include <fmt/format.h>

#include <utility>

#include "pgwire/message_writer.h"

namespace interlock::pgwire {
namespace {

constexpr std::size_t length_size = 4;
constexpr std::size_t max_buffered_output_bytes = std::size_t{256} << 10;
constexpr std::size_t max_retained_buffer_bytes = std::size_t{64} << 10;
constexpr Duration sync_wait_timeout = 1ms;

// No client waits for an answer to these without sending Sync or Flush.
bool is_deferrable(char type) {
  return type == frontend::bind || type == frontend::describe || type == frontend::execute ||
         type == frontend::parse || type == frontend::close;
}

void clear_buffer(std::string& buffer) {
  buffer.clear();
  if (buffer.capacity() > max_retained_buffer_bytes) buffer.shrink_to_fit();
}

}  // namespace

void throw_fatal_error(std::string_view code, std::string message) {
  throw ConnectionEnd{Error(code, std::move(message))};
}

Error make_lost_result_error(const Error& cause) {
  Error error(error_code::statement_completion_unknown,
              "the transaction may have committed, but its result could not be sent");
  error.detail = fmt::format("{}: {}", cause.code, cause.message);
  return error;
}

void ClientStream::receive_bytes(std::string_view bytes) {
  input_.append(bytes);
  if (is_awaiting_input_) {
    resume_waiter();
  } else if (!is_reading_paused_ && input_.size() - read_offset_ > max_batch_bytes) {
    is_reading_paused_ = true;
    transport_.set_reading_paused(true);
  }
}

void ClientStream::notify_output_drained() {
  if (!producers_.empty()) send_output();
  if (drain_callback_ && !is_output_full()) std::exchange(drain_callback_, nullptr)();
  resume_waiter();
}

void ClientStream::notify_when_drained(std::function<void()> callback) {
  send_output();
  drain_callback_ = std::move(callback);
  if (!is_output_full()) std::exchange(drain_callback_, nullptr)();
}

void ClientStream::interrupt(Error fatal_error) {
  interruption_ = std::move(fatal_error);
  resume_waiter();
}

void ClientStream::resume_waiter() {
  is_awaiting_input_ = false;
  if (waiter_) std::exchange(waiter_, nullptr).resume();
}

void ClientStream::check_interruption() const {
  if (interruption_) throw ConnectionEnd{interruption_};
}

ClientStream::Suspension ClientStream::wait_for_input() {
  send_output();
  if (std::exchange(is_reading_paused_, false)) transport_.set_reading_paused(false);
  is_awaiting_input_ = true;
  return {{}, this};
}

// `length_offset` and the result count from read_offset_. Returns nullopt for a partial frame.
std::optional<std::size_t> ClientStream::find_frame_end(std::size_t length_offset,
                                                        std::size_t limit) const {
  const std::string_view unread = std::string_view(input_).substr(read_offset_);
  if (unread.size() < length_offset + length_size) return std::nullopt;
  const std::size_t length = MessageReader(unread.substr(length_offset)).read_uint32();
  if (length < length_size) {
    throw_fatal_error(error_code::protocol_violation, "invalid message length");
  }
  if (length > limit) {
    throw_fatal_error(error_code::program_limit_exceeded,
                      fmt::format("message of {} bytes exceeds the limit of {}", length, limit));
  }
  if (unread.size() < length_offset + length) return std::nullopt;
  return length_offset + length;
}

std::string_view ClientStream::take_input(std::size_t end_offset) {
  clear_buffer(batch_bytes_);
  batch_bytes_.append(input_, read_offset_, end_offset);
  read_offset_ += end_offset;
  if (read_offset_ == input_.size()) {
    clear_buffer(input_);
    read_offset_ = 0;
  } else if (read_offset_ > input_.size() / 2) {
    input_.erase(0, std::exchange(read_offset_, 0));
  }
  return batch_bytes_;
}

Task<std::string_view> ClientStream::read_startup_packet() {
  check_interruption();
  std::optional<std::size_t> end_offset;
  while (!(end_offset = find_frame_end(0, max_startup_message_bytes))) co_await wait_for_input();
  co_return take_input(*end_offset).substr(length_size);
}

// node-postgres 8.8 sends Flush and then Sync, in separate writes. Answering that Flush would put
// the commit in a second WAN round. `offset` counts from read_offset_.
Task<bool> ClientStream::is_sync_next(std::size_t offset) {
  if (read_offset_ + offset == input_.size()) {
    const auto timer = engine_.start_timer(sync_wait_timeout, [this] { resume_waiter(); });
    co_await wait_for_input();
  }
  const bool is_sync =
      std::string_view(input_).substr(read_offset_ + offset).starts_with(frontend::sync);
  co_return is_sync;
}

Task<> ClientStream::read_batch(std::size_t message_size_limit) {
  check_interruption();
  if (producers_.empty()) may_have_committed_ = false;
  std::size_t batch_size = 0;
  bool has_execute = false;
  for (bool is_complete = false; !is_complete;) {
    const auto end_offset = find_frame_end(batch_size + 1, message_size_limit);
    if (!end_offset) {
      co_await wait_for_input();
      continue;
    }
    const char type = input_[read_offset_ + batch_size];
    batch_size = *end_offset;
    has_execute |= type == frontend::execute;
    bool can_continue = is_deferrable(type);
    if (type == frontend::flush && has_execute) can_continue = co_await is_sync_next(batch_size);
    is_complete = !can_continue || batch_size >= std::min(max_batch_bytes, message_size_limit);
  }
  batch_.clear();
  MessageReader reader(take_input(batch_size));
  while (!reader.is_at_end()) {
    const char type = reader.read_byte();
    batch_.push_back({type, reader.read_bytes(reader.read_uint32() - length_size)});
  }
}

void ClientStream::append_producer(std::function<bool(std::string&)> producer) {
  producers_.emplace_back([bytes = std::exchange(output_, {})](std::string& output) {
    output += bytes;
    return false;
  });
  producers_.push_back(std::move(producer));
}

void ClientStream::send_output() {
  if (has_failed_producer_) {
    producers_.clear();
    return output_.clear();
  }
  for (std::string slice; !producers_.empty(); slice.clear()) {
    if (transport_.get_unsent_byte_count() > max_buffered_output_bytes) return;
    try {
      if (!producers_.front()(slice)) producers_.pop_front();
    } catch (const Error& error) {
      // Later statements have run, which an ordinary error would deny.
      interruption_ = may_have_committed_ ? make_lost_result_error(error) : error;
      std::string report;
      write_report(report, Severity::fatal, *interruption_);
      transport_.send_bytes(report);
      has_failed_producer_ = true;
      return send_output();
    }
    if (!slice.empty()) transport_.send_bytes(slice);
  }
  if (output_.empty()) return;
  transport_.send_bytes(output_);
  clear_buffer(output_);
}

void ClientStream::prepare_commit() {
  if (has_failed_producer_) check_interruption();
  may_have_committed_ = true;
}

bool ClientStream::is_output_full() const {
  return !producers_.empty() ||
         output_.size() + transport_.get_unsent_byte_count() > max_buffered_output_bytes;
}

Task<> ClientStream::drain_output() {
  send_output();
  while (is_output_full()) {
    check_interruption();
    Suspension suspension{{}, this};
    co_await suspension;
  }
}

}  // namespace interlock::pgwire
