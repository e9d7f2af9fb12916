#include "sql/expression/regex.h"

#include <algorithm>

#include "base/error.h"
#include "sql/types/utf8.h"

namespace interlock::sql::regex {

// A part of a pattern among whose children a match must be divided, or a leaf.
struct Part {
  enum class Kind { leaf, concatenation, alternation, iteration, group, back_reference };

  struct Traits {
    // Adds those of a later or inner part. The first preference decides.
    void append(const Traits& other) {
      if (preference == Preference::none) preference = other.preference;
      is_mixed |= other.is_mixed ||
                  (other.preference != Preference::none && other.preference != preference);
      has_group |= other.has_group;
      has_back_reference |= other.has_back_reference;
    }
    bool needs_division() const { return has_group || has_back_reference; }

    Preference preference = Preference::none;
    bool is_mixed = false;  // It has both preferences.
    bool has_group = false;
    bool has_back_reference = false;
  };

  bool prefers_shortest() const { return traits.preference == Preference::shortest; }

  Fragment fragment;
  Traits traits;
  Kind kind = Kind::leaf;
  const Node* node = nullptr;  // Of an iteration, a group or a back reference.
  std::vector<Part> children;
};

namespace {

constexpr std::size_t max_pattern_bytes = std::size_t{32} << 10;
constexpr std::size_t max_concatenation_count = 1000;  // Bounds the depth of recursion.
constexpr std::size_t max_cached_regex_count = 16;
constexpr kv::Work compile_work_per_byte{1000};
constexpr kv::Work compile_work_per_state{30};

class PartBuilder {
 public:
  explicit PartBuilder(Automaton& automaton) : automaton_(automaton) {}

  Part build_part(const Node& node) {
    switch (node.kind) {
      case Node::Kind::sequence:
        return build_sequence(node);
      case Node::Kind::alternation:
        return build_alternation(node);
      case Node::Kind::repetition:
        return build_repetition(node);
      case Node::Kind::back_reference:
        return {automaton_.add_node(node),
                {.has_back_reference = true},
                Part::Kind::back_reference,
                &node};
      case Node::Kind::group: {
        Part content = build_part(node.children.front());
        if (node.value == 0) return content;
        Part group{content.fragment, content.traits, Part::Kind::group, &node};
        group.traits.has_group = true;
        group.children.push_back(std::move(content));
        return group;
      }
      default:
        return {automaton_.add_node(node)};
    }
  }

 private:
  Part concatenate(Part left, Part right) {
    Part part{automaton_.concatenate(left.fragment, right.fragment), left.traits};
    part.traits.append(right.traits);
    if (!part.traits.needs_division()) return part;
    if (++concatenation_count_ > max_concatenation_count)
      throw_invalid_pattern("regular expression is too complex");
    part.kind = Part::Kind::concatenation;
    part.children.push_back(std::move(left));
    part.children.push_back(std::move(right));
    return part;
  }

  // Adjacent items without groups take their text together, as long as their preferences agree.
  Part build_sequence(const Node& node) {
    std::vector<Part> parts;
    for (const Node& child : node.children) {
      Part part = build_part(child);
      Part::Traits traits = part.traits;
      if (!parts.empty()) traits.append(parts.back().traits);
      if (parts.empty() || traits.is_mixed || traits.needs_division()) {
        parts.push_back(std::move(part));
      } else {
        parts.back() = concatenate(std::move(parts.back()), std::move(part));
      }
    }
    for (; parts.size() > 1; parts.pop_back()) {
      parts.end()[-2] = concatenate(std::move(parts.end()[-2]), std::move(parts.back()));
    }
    return parts.empty() ? Part{automaton_.add_node(node)} : std::move(parts.front());
  }

  Part build_alternation(const Node& node) {
    Part part{.traits = {Preference::longest}, .kind = Part::Kind::alternation};
    for (const Node& child : node.children) {
      const Part& branch = part.children.emplace_back(build_part(child));
      part.traits.append(branch.traits);
      part.fragment = part.children.size() == 1
                          ? branch.fragment
                          : automaton_.alternate(part.fragment, branch.fragment);
    }
    return part;
  }

  Part build_repetition(const Node& node) {
    if (node.max_count == 0) return {automaton_.add_node({})};
    const Node& operand = node.children.front();
    Part last = build_part(operand);
    Part::Traits traits{node.preference};
    traits.append(last.traits);
    if (node.min_count > 0 && traits.has_group && !traits.has_back_reference) {
      // Only the last iteration sets the groups, so x{m,n} is x{m-1,n-1}x.
      const int max_count =
          node.max_count == Node::unbounded ? Node::unbounded : node.max_count - 1;
      return concatenate(
          {automaton_.add_repetition(operand, node.min_count - 1, max_count), {traits.preference}},
          std::move(last));
    }
    Part part{automaton_.add_node(node), traits, Part::Kind::iteration, &node};
    part.children.push_back(std::move(last));
    return part;
  }

  Automaton& automaton_;
  std::size_t concatenation_count_ = 0;
};

// Divides a match among the parts of its pattern. Only a back reference can make that fail.
class GroupFinder {
 public:
  GroupFinder(Automaton& automaton, const Input& input, std::span<std::string_view> groups,
              bool ignores_case)
      : automaton_(automaton), input_(input), groups_(groups), ignores_case_(ignores_case) {}

  // Calls `accept` with the ends of `part` up to `limit`, in its preferred order, until one
  // succeeds.
  bool try_ends(const Part& part, std::size_t begin, std::size_t limit,
                absl::FunctionRef<bool(std::size_t)> accept) {
    const std::optional<std::size_t> best = find_end(part, begin, begin, limit);
    if (!best) return false;
    if (accept(*best)) return true;
    std::vector<bool> is_end;
    automaton_.visit_ends(input_, part.fragment, begin, limit, [&](std::size_t end) {
      is_end.resize(end - begin);
      is_end.push_back(end != *best);
      return true;
    });
    for (std::size_t index = 0; index < is_end.size(); ++index) {
      const std::size_t size = part.prefers_shortest() ? index : is_end.size() - 1 - index;
      if (is_end[size] && accept(begin + size)) return true;
    }
    return false;
  }

  // The automaton matches `part` from `begin` to `end`. After a failure its groups are unset.
  bool divide_match(const Part& part, std::size_t begin, std::size_t end) {
    if (!part.traits.needs_division() || divide_among_children(part, begin, end)) return true;
    clear_groups(part);
    return false;
  }

 private:
  bool matches(const Part& part, std::size_t begin, std::size_t end) {
    return automaton_.matches(input_, part.fragment, begin, end);
  }

  // Returns the preferred end from `min_end` to `max_end`.
  std::optional<std::size_t> find_end(const Part& part, std::size_t begin, std::size_t min_end,
                                      std::size_t max_end) {
    std::optional<std::size_t> best;
    automaton_.visit_ends(input_, part.fragment, begin, max_end, [&](std::size_t end) {
      if (end >= min_end) best = end;
      return !best || !part.prefers_shortest();
    });
    return best;
  }

  void clear_groups(const Part& part) {
    input_.environment.charge_work(kv::Work(10));
    if (!part.traits.has_group) return;
    if (part.kind == Part::Kind::group) groups_[part.node->value] = {};
    for (const Part& child : part.children) clear_groups(child);
  }

  bool divide_among_children(const Part& part, std::size_t begin, std::size_t end) {
    const std::string_view text = input_.text.substr(begin, end - begin);
    switch (part.kind) {
      case Part::Kind::concatenation:
        return try_ends(part.children[0], begin, end, [&](std::size_t middle) {
          return matches(part.children[1], middle, end) &&
                 divide_match(part.children[0], begin, middle) &&
                 divide_match(part.children[1], middle, end);
        });
      case Part::Kind::alternation:
        clear_groups(part);
        return std::ranges::any_of(part.children, [&](const Part& branch) {
          return matches(branch, begin, end) && divide_match(branch, begin, end);
        });
      case Part::Kind::group:
        groups_[part.node->value] = text;
        return divide_match(part.children.front(), begin, end);
      case Part::Kind::back_reference: {
        const std::string_view group = groups_[part.node->value];
        input_.environment.charge_work(kv::Work(group.size()));
        return group.data() != nullptr &&
               (ignores_case_ ? convert_to_lower_case(text) == convert_to_lower_case(group)
                              : text == group);
      }
      default:
        clear_groups(part);
        return divide_iterations(*part.node, part.children.front(), begin, end);
    }
  }

  // A depth-first search for the ends of the iterations. One is empty only if the count needs it.
  bool divide_iterations(const Node& repetition, const Part& operand, std::size_t begin,
                         std::size_t end) {
    if (repetition.children.front().kind == Node::Kind::back_reference &&
        groups_[operand.node->value].data() == nullptr)
      return false;
    if (begin == end) {
      if (repetition.min_count == 0 && operand.prefers_shortest()) return true;
      return (matches(operand, end, end) && divide_match(operand, end, end)) ||
             repetition.min_count == 0;
    }
    std::vector<std::uint32_t> ends = {static_cast<std::uint32_t>(begin)};
    std::optional<std::size_t> rejected_end;  // The last end that was tried for the next iteration.
    while (!ends.empty()) {
      const std::size_t start = ends.back();
      const auto count = static_cast<int>(ends.size());
      std::size_t min_end =
          count == repetition.max_count ? end : start + (count < repetition.min_count ? 0 : 1);
      std::size_t max_end = end;
      if (rejected_end && operand.prefers_shortest())
        min_end = std::max(min_end, *rejected_end + 1);
      if (rejected_end && !operand.prefers_shortest()) max_end = *rejected_end - 1;
      const bool is_exhausted = rejected_end == start && !operand.prefers_shortest();
      const std::optional<std::size_t> next =
          is_exhausted ? std::nullopt : find_end(operand, start, min_end, max_end);
      if (!next) {
        rejected_end = start;
        ends.pop_back();
        continue;
      }
      rejected_end = next;
      // Without a back reference, only the last iteration matters.
      if ((*next == end || operand.traits.has_back_reference) &&
          !divide_match(operand, start, *next))
        continue;
      if (*next == end && count >= repetition.min_count) return true;
      ends.push_back(*next);
      rejected_end.reset();
    }
    return false;
  }

  Automaton& automaton_;
  const Input& input_;
  std::span<std::string_view> groups_;
  bool ignores_case_;
};

bool starts_at_text_begin(const Node& node) {
  if (node.kind == Node::Kind::assertion)
    return node.value == static_cast<int>(Assertion::text_begin);
  return node.kind == Node::Kind::sequence && !node.children.empty() &&
         starts_at_text_begin(node.children.front());
}

// Never inlined, because a fiber may change threads between two calls. The newest entry is the
// last.
[[gnu::noinline]] std::vector<std::unique_ptr<Regex>>& get_thread_cache() {
  thread_local std::vector<std::unique_ptr<Regex>> cache;
  return cache;
}

}  // namespace

Regex::Regex(std::string_view text, std::string_view flags, Environment& environment)
    : text_(text),
      flags_(flags),
      pattern_(parse_pattern(text, flags)),
      automaton_(pattern_),
      root_(std::make_unique<Part>(PartBuilder(automaton_).build_part(pattern_.root))) {
  environment.charge_work(compile_work_per_state * automaton_.get_state_count());
}

Regex::~Regex() = default;

bool Regex::find_match(const Input& input, std::size_t position,
                       std::span<std::string_view> groups) {
  const std::string_view text = input.text;
  if (groups.empty() && root_->traits.has_back_reference) {
    std::vector<std::string_view> all_groups(1 + get_group_count());
    return find_match(input, position, all_groups);
  }
  GroupFinder finder(automaton_, input, groups, pattern_.ignores_case);
  const auto try_start = [&](std::size_t begin) {
    return finder.try_ends(*root_, begin, text.size(), [&](std::size_t end) {
      if (groups.empty()) return true;
      std::ranges::fill(groups, std::string_view());
      groups.front() = text.substr(begin, end - begin);
      return finder.divide_match(*root_, begin, end);
    });
  };
  if (starts_at_text_begin(pattern_.root)) return position == 0 && try_start(0);
  const std::optional<std::size_t> candidate =
      automaton_.find_candidate(input, root_->fragment, position);
  if (!candidate || groups.empty()) return candidate.has_value();
  for (position = *candidate; !try_start(position);
       position += get_prefix_size(text.substr(position), 1)) {
    if (position == text.size()) return false;
  }
  return true;
}

void ReturnToCache::operator()(Regex* regex) const {
  std::vector<std::unique_ptr<Regex>>& cache = get_thread_cache();
  if (cache.size() == max_cached_regex_count) cache.erase(cache.begin());
  cache.emplace_back(regex);
}

std::unique_ptr<Regex, ReturnToCache> acquire_regex(std::string_view text, std::string_view flags,
                                                    Environment& environment) {
  if (text.size() > max_pattern_bytes) {
    throw_error(error_code::program_limit_exceeded,
                "regular expression of {} bytes exceeds the limit of {}", text.size(),
                max_pattern_bytes);
  }
  std::vector<std::unique_ptr<Regex>>& cache = get_thread_cache();
  for (auto entry = cache.end(); entry != cache.begin();) {
    if (!(*--entry)->has_source(text, flags)) continue;
    std::unique_ptr<Regex, ReturnToCache> regex(entry->release());
    cache.erase(entry);
    return regex;
  }
  environment.charge_work(compile_work_per_byte * text.size());
  return std::unique_ptr<Regex, ReturnToCache>(new Regex(text, flags, environment));
}

}  // namespace interlock::sql::regex
