#pragma once

#include <cstdint>
#include <random>

namespace interlock {

// A seeded generator for jitter and search. Not for secrets. Not thread-safe.
class Random {
 public:
  explicit Random(std::uint64_t seed) : engine_(seed) {}

  std::uint64_t draw_bits() { return engine_(); }
  // Returns a value in [0, limit).
  std::uint64_t draw_below(std::uint64_t limit) { return engine_() % limit; }
  // Returns a value in [low, high).
  double draw_uniform(double low = 0, double high = 1) {
    return low + (high - low) * static_cast<double>(engine_() >> 11) * 0x1p-53;
  }
  bool draw_chance(double probability) { return draw_uniform() < probability; }

 private:
  std::mt19937_64 engine_;
};

}  // namespace interlock
