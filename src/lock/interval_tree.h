#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <string_view>
#include <utility>

namespace interlock::lock {

// A set of distinct half-open key intervals that finds those overlapping a query, in O(log n) for
// each result. It is a treap ordered by (begin, end) in which each node knows its subtree's largest
// end. The bytes of the bounds must outlive their element.
template <typename Value>
class IntervalTree {
 public:
  struct Interval {
    std::string_view begin;
    std::string_view end;
    auto operator<=>(const Interval&) const = default;
    bool overlaps(const Interval& other) const { return begin < other.end && other.begin < end; }
  };

  // `interval` must be absent.
  void insert(Interval interval, Value value) {
    priority_state_ = priority_state_ * 6364136223846793005U + 1442695040888963407U;
    insert_node(root_, std::make_unique<Node>(interval, value, priority_state_, interval.end));
  }

  // `interval` must be present.
  void erase(Interval interval) { erase_node(root_, interval); }

  void clear() { root_.reset(); }

  // Tests the values of the intervals that overlap `query`, in order, until `predicate` is true.
  template <typename Predicate>
  bool has_overlap(Interval query, const Predicate& predicate) const {
    return search_subtree(root_.get(), query, predicate);
  }

 private:
  struct Node;
  using Link = std::unique_ptr<Node>;
  struct Node {
    Interval interval;
    Value value;
    std::uint64_t priority;
    std::string_view max_end;
    Link children[2];
  };

  static void update_max_end(Node& node) {
    node.max_end = node.interval.end;
    for (const Link& child : node.children) {
      if (child) node.max_end = std::max(node.max_end, child->max_end);
    }
  }

  // Makes root->children[side] the root of the subtree.
  static void rotate_child(Link& root, bool side) {
    Link child = std::move(root->children[side]);
    root->children[side] = std::move(child->children[!side]);
    update_max_end(*root);
    child->children[!side] = std::move(root);
    root = std::move(child);
  }

  static void insert_node(Link& root, Link node) {
    if (!root) {
      root = std::move(node);
      return;
    }
    const bool side = root->interval < node->interval;
    insert_node(root->children[side], std::move(node));
    if (root->children[side]->priority > root->priority) rotate_child(root, side);
    update_max_end(*root);
  }

  static void erase_node(Link& root, Interval interval) {
    auto& [left, right] = root->children;
    if (root->interval != interval) {
      erase_node(root->children[root->interval < interval], interval);
    } else if (left && right) {
      const bool side = right->priority > left->priority;
      rotate_child(root, side);
      erase_node(root->children[!side], interval);
    } else {
      root = std::move(left ? left : right);
      return;
    }
    update_max_end(*root);
  }

  template <typename Predicate>
  static bool search_subtree(const Node* node, Interval query, const Predicate& predicate) {
    for (; node && query.begin < node->max_end; node = node->children[1].get()) {
      if (search_subtree(node->children[0].get(), query, predicate)) return true;
      if (node->interval.begin >= query.end) return false;
      if (query.begin < node->interval.end && predicate(node->value)) return true;
    }
    return false;
  }

  Link root_;
  std::uint64_t priority_state_ = 0;
};

}  // namespace interlock::lock
