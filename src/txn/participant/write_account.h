#pragma once

#include <cstddef>

namespace interlock::txn {

// What one transaction has charged to its site's WriteAccount.
struct WriteCharge {
  std::size_t open_bytes = 0;    // The memory of writes that may still change.
  std::size_t sealed_bytes = 0;  // The size of final writes whose outcome is not applied yet.
};

// Bounds the uncommitted writes of all transactions at one site. Small transactions have limits of
// their own, so large ones cannot stop the bookings.
class WriteAccount {
 public:
  static constexpr std::size_t max_small_transaction_bytes = std::size_t{256} << 10;
  // Small transactions are bounded by the number of connections.
  static constexpr std::size_t max_open_bytes = std::size_t{1} << 30;
  // Prepared writes are part of every checkpoint, which is one message, and in-doubt ones
  // accumulate.
  static constexpr std::size_t max_sealed_bytes = std::size_t{256} << 20;
  static constexpr std::size_t max_sealed_bytes_for_small = 2 * max_sealed_bytes;

  // Return whether a transaction with `charge` may grow to `byte_count` of that kind.
  bool can_open(const WriteCharge& charge, std::size_t byte_count) const {
    return byte_count <= max_small_transaction_bytes ||
           total_.open_bytes - charge.open_bytes + byte_count <= max_open_bytes;
  }
  bool can_seal(std::size_t byte_count) const {
    const bool is_small = byte_count <= max_small_transaction_bytes;
    return total_.sealed_bytes + byte_count <=
           (is_small ? max_sealed_bytes_for_small : max_sealed_bytes);
  }

  // Replaces a transaction's `charge`, without regard to the limits.
  void set_charge(WriteCharge& charge, const WriteCharge& new_charge) {
    total_.open_bytes += new_charge.open_bytes - charge.open_bytes;
    total_.sealed_bytes += new_charge.sealed_bytes - charge.sealed_bytes;
    charge = new_charge;
  }
  const WriteCharge& get_total() const { return total_; }

 private:
  WriteCharge total_;
};

}  // namespace interlock::txn
