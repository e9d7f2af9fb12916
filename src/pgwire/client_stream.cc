#include "pgwire/client_stream.h"

#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "pgwire/message_writer.h"

namespace interlock::pgwire {
namespace {

constexpr std::size_t length_size = 4;
constexpr std::size_t max_buffered_output_bytes = std::size_t{256} << 10;
constexpr std::size_t max_retained_buffer_bytes = std::size_t{64} << 10;
// Output is copied and spilled in pieces of about this size.
constexpr std::size_t output_piece_bytes = std::size_t{64} << 10;
// Reservations of input are rounded down to this, so that small messages never touch the budget.
constexpr std::size_t input_unit_bytes = std::size_t{128} << 10;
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

void skip_output_piece(std::string_view& unread) {
  unread.remove_prefix(std::min(unread.size(), output_piece_bytes));
}

void copy_output_piece(std::string_view& unread, std::string& output) {
  output += unread.substr(0, output_piece_bytes);
  skip_output_piece(unread);
}

// Returns the sizes of the pieces of `bytes`. Only a piece of one part exceeds output_piece_bytes.
std::deque<std::size_t> list_piece_sizes(std::string_view bytes, ClientStream::Splitter split) {
  std::deque<std::size_t> sizes;
  while (!bytes.empty()) {
    const std::size_t initial_size = bytes.size();
    split(bytes);
    const std::size_t part_size = initial_size - bytes.size();
    if (sizes.empty() || sizes.back() + part_size > output_piece_bytes) sizes.push_back(0);
    sizes.back() += part_size;
  }
  return sizes;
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

ClientStream::ClientStream(Transport& transport, sql::Engine& engine, OutputFile& output_file)
    : transport_(transport),
      engine_(engine),
      output_file_(output_file),
      budget_(engine.environment.get_query_resources().get_connection_memory()),
      input_memory_(budget_) {}

void ClientStream::receive_bytes(std::string_view bytes) {
  const std::size_t discarded_count = std::min(discard_count_, bytes.size());
  discard_count_ -= discarded_count;
  input_.append(bytes.substr(discarded_count));
  update_input_memory();
  if (is_awaiting_input_) {
    resume_waiter();
  } else if (!is_reading_paused_ &&
             is_buffer_full(input_.size() - read_offset_, read_ahead_limit_)) {
    is_reading_paused_ = true;
    transport_.set_reading_paused(true);
  }
}

bool ClientStream::is_buffer_full(std::size_t size, std::size_t max_size) const {
  return size >= max_size || (size >= input_unit_bytes && !can_take_memory(budget_, 0, max_size));
}

void ClientStream::update_input_memory() {
  input_memory_.resize((input_.capacity() + batch_bytes_.capacity()) / input_unit_bytes *
                       input_unit_bytes);
}

// Makes room for the partial frame at `offset`, which counts from read_offset_. If the node lacks
// the memory, leaves a complete frame with only the first byte of its body, and returns the size of
// the whole body. That byte tells whether a Parse replaces the unnamed statement.
std::size_t ClientStream::reserve_or_discard_frame(std::size_t offset) {
  const std::size_t body_offset = read_offset_ + offset + 1 + length_size;
  if (input_.size() <= body_offset) return 0;
  const std::size_t body_size =
      MessageReader(std::string_view(input_).substr(body_offset - length_size)).read_uint32() -
      length_size;
  const std::size_t end_offset = body_offset + body_size;
  if (body_size <= guaranteed_connection_bytes || input_.capacity() >= end_offset) return 0;
  if (can_take_memory(budget_, 0, body_size)) {
    // The last read also brings the next messages, which must not double the buffer.
    input_.reserve(end_offset + guaranteed_connection_bytes);
    update_input_memory();
    return 0;
  }
  discard_count_ = end_offset - input_.size();
  const char first_byte = input_[body_offset];
  input_.resize(body_offset - length_size);
  input_.append(length_size - 1, '\0').push_back(length_size + 1);
  input_.push_back(first_byte);
  return body_size;
}

void ClientStream::check_message(const Message& message) const {
  if (message.discarded_bytes != 0)
    throw make_connection_memory_error(budget_, "the message", message.discarded_bytes);
}

void ClientStream::release_batch() {
  batch_.clear();
  if (batch_.capacity() * sizeof(Message) > max_retained_buffer_bytes) batch_.shrink_to_fit();
  clear_buffer(batch_bytes_);
  update_input_memory();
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
  std::size_t batch_offset = 0;
  if (end_offset > max_batch_bytes) {  // A copy would double the memory.
    batch_bytes_.swap(input_);
    batch_offset = std::exchange(read_offset_, 0);
    input_.append(batch_bytes_, batch_offset + end_offset);
  } else {
    batch_bytes_.append(input_, read_offset_, end_offset);
    read_offset_ += end_offset;
  }
  if (read_offset_ == input_.size()) {
    clear_buffer(input_);
    read_offset_ = 0;
  } else if (read_offset_ > input_.size() / 2) {
    input_.erase(0, std::exchange(read_offset_, 0));
  }
  update_input_memory();
  return std::string_view(batch_bytes_).substr(batch_offset, end_offset);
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

void ClientStream::begin_read(std::size_t message_size_limit) {
  check_interruption();
  if (producers_.empty()) may_have_committed_ = false;
  read_ahead_limit_ = std::min(max_batch_bytes, message_size_limit);
}

ClientStream::Suspension ClientStream::wait_for_batch() {
  begin_read(max_message_bytes);
  return wait_for_input();
}

bool ClientStream::try_read_batch() {
  begin_read(max_message_bytes);
  std::size_t batch_size = 0;
  while (const auto end_offset = find_frame_end(batch_size + 1, max_message_bytes)) {
    const char type = input_[read_offset_ + batch_size];
    batch_size = *end_offset;
    if (type == frontend::flush) return false;
    if (!is_deferrable(type) || is_buffer_full(batch_size, read_ahead_limit_)) {
      take_batch(batch_size, 0);
      return true;
    }
  }
  return false;
}

Task<> ClientStream::read_batch(std::size_t message_size_limit) {
  begin_read(message_size_limit);
  std::size_t batch_size = 0;
  std::size_t discarded_bytes = 0;
  bool has_execute = false;
  for (bool is_complete = false; !is_complete;) {
    const auto end_offset = find_frame_end(batch_size + 1, message_size_limit);
    if (!end_offset) {
      discarded_bytes = reserve_or_discard_frame(batch_size);
      if (discarded_bytes == 0) co_await wait_for_input();
      continue;
    }
    const char type = input_[read_offset_ + batch_size];
    batch_size = *end_offset;
    has_execute |= type == frontend::execute;
    bool can_continue = is_deferrable(type);
    if (type == frontend::flush && has_execute && discarded_bytes == 0)
      can_continue = co_await is_sync_next(batch_size);
    is_complete =
        !can_continue || discarded_bytes != 0 || is_buffer_full(batch_size, read_ahead_limit_);
  }
  take_batch(batch_size, discarded_bytes);
}

void ClientStream::take_batch(std::size_t batch_size, std::size_t discarded_bytes) {
  batch_.clear();
  MessageReader reader(take_input(batch_size));
  while (!reader.is_at_end()) {
    const char type = reader.read_byte();
    batch_.push_back({type, reader.read_bytes(reader.read_uint32() - length_size)});
  }
  batch_.back().discarded_bytes = discarded_bytes;
}

bool ClientStream::can_hold_output(std::size_t byte_count) const {
  constexpr std::size_t min_spilled_bytes = 4096;
  return byte_count < min_spilled_bytes || can_take_memory(budget_, producer_bytes_, byte_count);
}

// Results that could not be paged arise while running statements hold their own budget. They leave
// most of this one to what cannot wait on disk.
bool ClientStream::should_spill_early(std::size_t byte_count) const {
  constexpr std::size_t max_paged_bytes = std::size_t{8} << 20;
  return producer_bytes_ + byte_count > max_paged_bytes &&
         budget_.get_used_bytes() + byte_count > budget_.get_limit() / 4;
}

ClientStream::Producer ClientStream::make_producer(std::string bytes, Formatter format,
                                                   Splitter split) {
  const bool can_hold = can_hold_output(bytes.size());
  if (!can_hold || should_spill_early(bytes.size())) {
    try {
      return make_spilled_producer(bytes, format, split);
    } catch (const Error& error) {
      // The connection fails after its earlier output.
      if (!can_hold) return [error](std::string&) -> bool { throw Error(error); };
    }
  }
  const auto memory = std::make_shared<MemoryReservation>(budget_, &producer_bytes_);
  memory->resize(bytes.capacity());
  return [source = std::move(bytes), write = std::move(format), memory,
          offset = std::size_t{0}](std::string& output) mutable {
    std::string_view unread = std::string_view(source).substr(offset);
    write(unread, output);
    offset = source.size() - unread.size();
    return !unread.empty();
  };
}

// The result of a transaction that has committed cannot be refused, so it waits on disk. Throws
// Error.
ClientStream::Producer ClientStream::make_spilled_producer(std::string_view bytes, Formatter format,
                                                           Splitter split) {
  const auto spilled = std::make_shared<SpilledBytes>(output_file_);
  spilled->write_bytes(bytes);
  return [spilled, write = std::move(format), sizes = list_piece_sizes(bytes, split),
          piece = std::string(), offset = std::size_t{0}](std::string& output) mutable {
    if (piece.empty()) {
      spilled->read_bytes(sizes.front(), piece);
      sizes.pop_front();
    }
    std::string_view unread = std::string_view(piece).substr(offset);
    write(unread, output);
    offset = unread.empty() ? 0 : piece.size() - unread.size();
    if (unread.empty()) clear_buffer(piece);
    return !piece.empty() || !sizes.empty();
  };
}

ClientStream::Producer ClientStream::make_copying_producer(std::string bytes) {
  return make_producer(std::move(bytes), copy_output_piece, skip_output_piece);
}

void ClientStream::append_formatted(std::string bytes, Formatter format, Splitter split) {
  if (!output_.empty()) producers_.push_back(make_copying_producer(std::exchange(output_, {})));
  producers_.push_back(make_producer(std::move(bytes), std::move(format), split));
}

void ClientStream::send_output() {
  if (has_failed_producer_) {
    producers_.clear();
    return output_.clear();
  }
  // The transport's buffer belongs to no budget, so it never takes a large piece.
  if (output_.size() > max_buffered_output_bytes)
    producers_.push_back(make_copying_producer(std::exchange(output_, {})));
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
    if (slice.size() > max_buffered_output_bytes) {
      producers_.push_front(make_copying_producer(std::exchange(slice, {})));
    } else if (!slice.empty()) {
      transport_.send_bytes(slice);
    }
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

Task<> ClientStream::finish_output() {
  drain_callback_ = nullptr;  // Its session has ended.
  bool has_timed_out = false;
  for (send_output(); !producers_.empty() && !has_timed_out;) {
    const auto timer = engine_.start_timer(final_output_timeout, [&] {
      has_timed_out = true;
      resume_waiter();
    });
    Suspension suspension{{}, this, false};
    co_await suspension;
  }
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
