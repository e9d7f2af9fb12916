#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/big_endian.h"
#include "kv/key_range.h"

// A transaction sends a notification by erasing a key at its home site that never has a row. So the
// notification is in the site's log if and only if the transaction commits. Only the sender's
// session uses the key, so its lock never waits.
namespace interlock::kv {

inline constexpr std::string_view notification_key_space{"\x01\0\0\0\0\0\0\x50", key_space_size};

// Gateways ask for notifications by bucket, so that a request is small for any number of channels.
inline constexpr std::uint32_t channel_bucket_count = 4096;

// It is FNV-1a, and part of the protocol.
constexpr std::uint32_t get_channel_bucket(std::string_view channel) {
  std::uint32_t hash = 0x811c9dc5;
  for (const char byte : channel) hash = (hash ^ static_cast<std::uint8_t>(byte)) * 0x01000193;
  return (hash ^ hash >> 16) % channel_bucket_count;
}

struct NotificationKey {
  // `key` starts with notification_key_space.
  static NotificationKey decode_key(std::string_view key) {
    const std::string_view text = key.substr(key_space_size + 8);
    const std::size_t channel_size = text.find('\0');
    return {static_cast<std::uint32_t>(load_big_endian(key.substr(key_space_size, 4))),
            static_cast<std::uint32_t>(load_big_endian(key.substr(key_space_size + 4, 4))),
            text.substr(0, channel_size), text.substr(channel_size + 1)};
  }

  std::string encode_key() const {
    std::string key(notification_key_space);
    append_big_endian(key, process_id, 4);
    append_big_endian(key, sequence_number, 4);
    key.append(channel).push_back('\0');
    return key.append(payload);
  }

  std::uint32_t process_id = 0;
  std::uint32_t sequence_number = 0;  // Within the transaction.
  std::string_view channel;
  std::string_view payload;
};

}  // namespace interlock::kv
