#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "sql/expression/regex_parser.h"
#include "sql/types/environment.h"

namespace interlock::sql::regex {

struct Input {
  std::string_view text;
  Environment& environment;  // Is charged for all work, and so can interrupt it.
};

// The states through which a part of a pattern is entered and left.
struct Fragment {
  int entry = 0;
  int exit = 0;
};

// An NFA, any fragment of which can be matched through a lazily built DFA of bounded size. It knows
// nothing of groups. Positions are byte offsets. Not thread-safe. Methods throw Error.
class Automaton {
 public:
  // `pattern` must outlive the automaton.
  explicit Automaton(const Pattern& pattern);

  // A back reference matches any text that its group could match, without that group's constraints.
  Fragment add_node(const Node& node);
  Fragment add_repetition(const Node& node, int min_count, int max_count);
  // Each fragment may be the operand of only one of these.
  Fragment concatenate(Fragment left, Fragment right);
  Fragment alternate(Fragment left, Fragment right);

  std::size_t get_state_count() const { return states_.size(); }

  // Visits the ends of the matches that start at `begin`, in ascending order up to `limit`, until
  // `visitor` returns false.
  void visit_ends(const Input& input, Fragment fragment, std::size_t begin, std::size_t limit,
                  absl::FunctionRef<bool(std::size_t)> visitor);
  bool matches(const Input& input, Fragment fragment, std::size_t begin, std::size_t end);
  // Returns nullopt if no match starts at `begin` or later, otherwise a lower bound for the first
  // start.
  std::optional<std::size_t> find_candidate(const Input& input, Fragment fragment,
                                            std::size_t begin);

 private:
  static constexpr int no_state = -1;

  struct State {
    Node::Kind kind =
        Node::Kind::sequence;  // `sequence` and `alternation` consume and test nothing.
    int value = 0;  // As Node::value, or a second successor, or an index in lookarounds_.
    int next = no_state;
  };
  struct Lookaround {
    Fragment fragment;
    bool is_negated = false;
    std::size_t max_size = 0;  // Of a match.
  };
  // The NFA states before the transitions that consume nothing, and then the fragment's exit, its
  // entry if a match may start anywhere, and the kind of the previous character.
  using DfaKey = std::vector<int>;
  struct Transition {
    std::int32_t target : 30 = no_state;
    std::uint32_t is_match : 1 = 0;  // A match ends before the character.
    std::uint32_t is_empty : 1 = 0;  // No partial match continues after it.
  };

  int add_state(State state);
  Fragment add_step(Node::Kind kind, int value);
  void find_groups(const Node& node);

  template <typename Visitor>
  void scan_text(const Input& input, Fragment fragment, bool is_search, std::size_t position,
                 const Visitor& visitor);
  int find_dfa_state(const DfaKey& key);
  Transition compute_transition(const Input& input, int source, std::size_t position,
                                char32_t character);
  bool test_lookaround(const Input& input, const State& state, std::size_t position);

  const Pattern& pattern_;
  std::vector<const Node*> groups_;  // By number.
  std::vector<State> states_;
  std::vector<Lookaround> lookarounds_;
  int back_reference_depth_ = 0;
  bool has_assertions_ = false;

  // ASCII characters that the pattern does not distinguish share a class. NUL is the end of the
  // text.
  std::array<std::uint8_t, 128> ascii_classes_{};
  std::size_t class_count_ = 1;
  absl::node_hash_map<DfaKey, int> dfa_states_;
  std::vector<const DfaKey*> dfa_keys_;
  std::vector<Transition> ascii_transitions_;  // By DFA state and class.
  absl::flat_hash_map<std::pair<int, char32_t>, Transition> other_transitions_;
  std::size_t dfa_bytes_ = 0;
  DfaKey start_key_;
};

}  // namespace interlock::sql::regex
