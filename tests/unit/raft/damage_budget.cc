#include "unit/raft/damage_budget.h"

#include <algorithm>
#include <utility>

#include "raft/configuration.h"

namespace interlock::raft {

void DamageBudget::record_status(const Status& status) {
  if (status.role != Role::leader && !voters_.empty()) return;
  replacement_indexes_[status.voters.get_mask()] = UINT64_MAX;
  if (status.term < term_) return;
  term_ = status.term;
  if (!voters_.empty() && voters_ != status.voters) ++change_count_;
  voters_ = status.voters;
  if (status.commit_index <= commit_index_) return;
  commit_index_ = status.commit_index;
  if (!status.is_configuration_committed) return;
  for (auto& [mask, index] : replacement_indexes_) {
    if (mask != voters_.get_mask()) index = std::min(index, commit_index_);
  }
}

NodeSet DamageBudget::list_nodes_lacking(LogIndex index) const {
  NodeSet nodes;
  for (const auto& [node, intact_index] : intact_indexes_) {
    if (intact_index < index) nodes.insert(node);
  }
  return nodes;
}

bool DamageBudget::try_damage_disk(NodeId node, const DiskImage& image) {
  for (const auto& [mask, index] : replacement_indexes_) {
    const NodeSet voters = NodeSet::from_mask(mask);
    if (!voters.contains(node) || image.checkpoint.index >= index) continue;
    const NodeSet damaged_nodes = list_nodes_lacking(index) | NodeSet{node};
    if (index == UINT64_MAX ? !has_majority(voters - damaged_nodes, voters)
                            : has_majority(damaged_nodes, voters)) {
      return false;
    }
  }
  intact_indexes_[node] = image.checkpoint.index;
  return true;
}

}  // namespace interlock::raft
