#include "sql/expression/regex_automaton.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "sql/types/utf8.h"

namespace interlock::sql::regex {
namespace {

using Kind = Node::Kind;

constexpr std::size_t max_state_count = 100'000;
constexpr int max_back_reference_depth = 4;
constexpr std::size_t max_dfa_bytes = std::size_t{1} << 20;
constexpr std::size_t unbounded_size = std::size_t{1} << 40;
constexpr kv::Work work_per_character{4};
constexpr kv::Work work_per_state{30};

// All that an assertion needs to know about an adjacent character.
enum Neighbor { text_edge, newline, word_character, other_character };

Neighbor classify_character(char32_t character) {
  if (character == 0 || character == '\n') return character == 0 ? text_edge : newline;
  return is_word_character(character) ? word_character : other_character;
}

Neighbor classify_previous(std::string_view text, std::size_t position) {
  if (position == 0) return text_edge;
  do --position;
  while ((text[position] & 0xc0) == 0x80);
  text.remove_prefix(position);
  return classify_character(consume_code_point(text));
}

bool test_assertion(Assertion assertion, Neighbor previous, Neighbor next) {
  const bool is_boundary = (previous == word_character) != (next == word_character);
  switch (assertion) {
    case Assertion::text_begin:
      return previous == text_edge;
    case Assertion::text_end:
      return next == text_edge;
    case Assertion::line_begin:
      return previous <= newline;
    case Assertion::line_end:
      return next <= newline;
    case Assertion::word_begin:
      return is_boundary && next == word_character;
    case Assertion::word_end:
      return is_boundary && previous == word_character;
    default:
      return is_boundary == (assertion == Assertion::word_boundary);
  }
}

// Returns an upper bound for the bytes of a match.
std::size_t compute_max_size(const Node& node) {
  std::size_t size = node.kind == Kind::character ? 4 : 0;
  for (const Node& child : node.children) size += compute_max_size(child);
  return node.max_count == Node::unbounded ? unbounded_size
                                           : std::min(size * node.max_count, unbounded_size);
}

}  // namespace

Automaton::Automaton(const Pattern& pattern) : pattern_(pattern), groups_(pattern.group_count + 1) {
  find_groups(pattern.root);
  const auto split_classes = [&](const auto& is_member) {
    std::array<std::uint8_t, 256> numbers{};  // From 1, by old class and membership.
    class_count_ = 0;
    for (char32_t character = 0; character < ascii_classes_.size(); ++character) {
      std::uint8_t& number =
          numbers[2 * ascii_classes_[character] + (is_member(character) ? 1 : 0)];
      if (number == 0) number = ++class_count_;
      ascii_classes_[character] = number - 1;
    }
  };
  for (const Neighbor neighbor : {text_edge, newline, word_character}) {
    split_classes([&](char32_t character) { return classify_character(character) == neighbor; });
  }
  for (const CharacterSet& set : pattern.sets)
    split_classes([&](char32_t character) { return set.contains(character); });
}

void Automaton::find_groups(const Node& node) {
  if (node.kind == Kind::group) groups_[node.value] = &node;
  for (const Node& child : node.children) find_groups(child);
}

int Automaton::add_state(State state) {
  if (states_.size() == max_state_count || back_reference_depth_ > max_back_reference_depth) {
    throw_invalid_pattern("regular expression is too complex");
  }
  states_.push_back(state);
  return static_cast<int>(states_.size() - 1);
}

Fragment Automaton::add_step(Kind kind, int value) {
  const int exit = add_state({});
  return {kind == Kind::sequence ? exit : add_state({kind, value, exit}), exit};
}

Fragment Automaton::concatenate(Fragment left, Fragment right) {
  states_[left.exit].next = right.entry;
  return {left.entry, right.exit};
}

Fragment Automaton::alternate(Fragment left, Fragment right) {
  const int exit = add_state({});
  states_[left.exit].next = states_[right.exit].next = exit;
  return {add_state({Kind::alternation, left.entry, right.entry}), exit};
}

Fragment Automaton::add_node(const Node& node) {
  const bool is_constraint = node.kind >= Kind::assertion && node.kind <= Kind::lookbehind;
  if (is_constraint && back_reference_depth_ != 0) return add_step(Kind::sequence, 0);
  switch (node.kind) {
    case Kind::assertion:
      has_assertions_ = true;
      [[fallthrough]];
    case Kind::character:
      return add_step(node.kind, node.value);
    case Kind::lookahead:
    case Kind::lookbehind: {
      const Fragment fragment = add_node(node.children.front());
      lookarounds_.push_back({fragment, node.is_negated, compute_max_size(node)});
      return add_step(node.kind, static_cast<int>(lookarounds_.size() - 1));
    }
    case Kind::back_reference: {
      ++back_reference_depth_;
      const Fragment fragment = add_node(*groups_[node.value]);
      --back_reference_depth_;
      return fragment;
    }
    case Kind::repetition:
      return add_repetition(node.children.front(), node.min_count, node.max_count);
    default:
      Fragment fragment =
          node.children.empty() ? add_step(Kind::sequence, 0) : add_node(node.children.front());
      for (std::size_t index = 1; index < node.children.size(); ++index) {
        const Fragment next = add_node(node.children[index]);
        fragment = node.kind == Kind::alternation ? alternate(fragment, next)
                                                  : concatenate(fragment, next);
      }
      return fragment;
  }
}

Fragment Automaton::add_repetition(const Node& node, int min_count, int max_count) {
  const int exit = add_state({});
  Fragment fragment = add_step(Kind::sequence, 0);
  const int copy_count = max_count == Node::unbounded ? std::max(min_count, 1) : max_count;
  Fragment copy;
  for (int index = 0; index < copy_count; ++index) {
    if (index >= min_count) fragment = concatenate(fragment, add_step(Kind::alternation, exit));
    copy = add_node(node);
    fragment = concatenate(fragment, copy);
  }
  if (max_count == Node::unbounded)
    fragment = concatenate(fragment, add_step(Kind::alternation, copy.entry));
  return concatenate(fragment, {exit, exit});
}

int Automaton::find_dfa_state(const DfaKey& key) {
  const auto [entry, is_new] = dfa_states_.try_emplace(key, dfa_keys_.size());
  if (is_new) {
    dfa_keys_.push_back(&entry->first);
    ascii_transitions_.resize(dfa_keys_.size() * class_count_);
    dfa_bytes_ += 2 * sizeof(*entry) + key.size() * sizeof(int) + class_count_ * sizeof(Transition);
  }
  return entry->second;
}

bool Automaton::test_lookaround(const Input& input, const State& state, std::size_t position) {
  const Lookaround& lookaround = lookarounds_[state.value];
  const bool is_behind = state.kind == Kind::lookbehind;
  std::size_t begin = position - (is_behind ? std::min(position, lookaround.max_size) : 0);
  while (begin < position && (input.text[begin] & 0xc0) == 0x80) ++begin;
  bool is_found = false;
  scan_text(input, lookaround.fragment, is_behind, begin,
            [&](std::size_t end, Transition transition) {
              is_found = transition.is_match;
              return is_behind ? end < position : !is_found && !transition.is_empty;
            });
  return is_found != lookaround.is_negated;
}

Automaton::Transition Automaton::compute_transition(const Input& input, int source,
                                                    std::size_t position, char32_t character) {
  // A lookaround may discard the DFA, so this works on a copy.
  std::vector<int> unvisited = *dfa_keys_[source];
  const auto [exit, search_entry, previous] =
      std::array{unvisited.end()[-3], unvisited.end()[-2], unvisited.back()};
  unvisited.resize(unvisited.size() - 3);
  if (search_entry != no_state) unvisited.push_back(search_entry);
  const Neighbor next = classify_character(character);
  absl::flat_hash_set<int> visited;
  DfaKey target;
  while (!unvisited.empty()) {
    const int index = unvisited.back();
    unvisited.pop_back();
    if (!visited.insert(index).second || index == exit) continue;
    input.environment.charge_work(work_per_state);
    const State& state = states_[index];
    bool can_pass = state.kind != Kind::character;
    if (state.kind == Kind::character) {
      const CharacterSet& set = pattern_.sets[state.value];
      input.environment.charge_work(work_per_character * (set.ranges.size() + set.classes.size()));
      if (next != text_edge && set.contains(character)) target.push_back(state.next);
    } else if (state.kind == Kind::alternation) {
      unvisited.push_back(state.value);
    } else if (state.kind == Kind::assertion) {
      can_pass = test_assertion(static_cast<Assertion>(state.value),
                                static_cast<Neighbor>(previous), next);
    } else if (state.kind != Kind::sequence) {
      can_pass = test_lookaround(input, state, position);
    }
    if (can_pass) unvisited.push_back(state.next);
  }

  const bool is_full = (dfa_bytes_ += 32) > max_dfa_bytes;
  if (is_full) {
    dfa_states_.clear();
    dfa_keys_.clear();
    ascii_transitions_.clear();
    other_transitions_.clear();
    dfa_bytes_ = 0;
  }
  const bool is_empty = target.empty();
  std::ranges::sort(target);
  target.insert(target.end(), {exit, search_entry, has_assertions_ ? next : other_character});
  const Transition transition{find_dfa_state(target), visited.contains(exit), is_empty};
  // The result of a lookaround depends on more than the adjacent characters.
  const bool has_lookaround = std::ranges::any_of(visited, [&](int index) {
    return states_[index].kind == Kind::lookahead || states_[index].kind == Kind::lookbehind;
  });
  if (is_full || has_lookaround) return transition;
  if (character >= ascii_classes_.size())
    return other_transitions_[{source, character}] = transition;
  return ascii_transitions_[source * class_count_ + ascii_classes_[character]] = transition;
}

// Calls visitor(position, transition) for each character and the end of the text, until it returns
// false. With `is_search`, a match may start at any position.
template <typename Visitor>
void Automaton::scan_text(const Input& input, Fragment fragment, bool is_search,
                          std::size_t position, const Visitor& visitor) {
  const std::string_view text = input.text;
  input.environment.charge_work(work_per_state);
  start_key_.assign(is_search ? 0 : 1, fragment.entry);
  start_key_.insert(start_key_.end(),
                    {fragment.exit, is_search ? fragment.entry : no_state,
                     has_assertions_ ? classify_previous(text, position) : other_character});
  for (int state = find_dfa_state(start_key_);;) {
    input.environment.charge_work(work_per_character);
    char32_t character = position < text.size() ? static_cast<unsigned char>(text[position]) : 0;
    std::size_t next_position = position + 1;
    Transition transition;
    if (character < ascii_classes_.size()) {
      transition = ascii_transitions_[state * class_count_ + ascii_classes_[character]];
    } else {
      std::string_view rest = text.substr(position);
      character = consume_code_point(rest);
      next_position = text.size() - rest.size();
      const auto entry = other_transitions_.find({state, character});
      if (entry != other_transitions_.end()) transition = entry->second;
    }
    if (transition.target == no_state)
      transition = compute_transition(input, state, position, character);
    if (!visitor(position, transition) || position == text.size()) return;
    state = transition.target;
    position = next_position;
  }
}

void Automaton::visit_ends(const Input& input, Fragment fragment, std::size_t begin,
                           std::size_t limit, absl::FunctionRef<bool(std::size_t)> visitor) {
  scan_text(input, fragment, false, begin, [&](std::size_t position, Transition transition) {
    return position <= limit && (!transition.is_match || visitor(position)) &&
           !transition.is_empty && position != limit;
  });
}

bool Automaton::matches(const Input& input, Fragment fragment, std::size_t begin, std::size_t end) {
  bool is_match = false;
  scan_text(input, fragment, false, begin, [&](std::size_t position, Transition transition) {
    is_match = position == end && transition.is_match;
    return position < end && !transition.is_empty;
  });
  return is_match;
}

std::optional<std::size_t> Automaton::find_candidate(const Input& input, Fragment fragment,
                                                     std::size_t begin) {
  Transition last;
  scan_text(input, fragment, true, begin, [&](std::size_t position, Transition transition) {
    if (last.is_empty) begin = position;
    last = transition;
    return !transition.is_match;
  });
  return last.is_match ? std::optional(begin) : std::nullopt;
}

}  // namespace interlock::sql::regex
