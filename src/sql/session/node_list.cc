#include "sql/session/node_list.h"

#include <absl/strings/numbers.h>

#include <map>
#include <string>
#include <utility>

#include "base/error.h"
#include "sql/types/json.h"

namespace interlock::sql {
namespace {

class NodeParser {
 public:
  NodeParser(JsonView node, std::size_t number) : number_(number) {
    if (node.get_kind() != JsonKind::object) throw_invalid("is not a JSON object");
    for (const JsonMember& member : node.list_members()) {
      if (!fields_.emplace(member.key, member.value).second)
        throw_invalid(fmt::format("has the field \"{}\" twice", member.key));
    }
  }

  kv::NewNode parse_node() {
    kv::NodeEndpoints endpoints{take_field("host", JsonKind::string), take_port("sql_port"),
                                take_port("peer_port"), take_port("http_port")};
    if (fields_.contains("wan_host") || fields_.contains("wan_port")) {
      endpoints.wan_host = take_field("wan_host", JsonKind::string);
      endpoints.wan_port = take_port("wan_port");
    }
    std::optional<kv::RegionId> region;
    if (fields_.contains("region")) region = take_number("region", kv::max_region_id.get_value());
    if (!fields_.empty())
      throw_invalid(fmt::format("has the unknown field \"{}\"", fields_.begin()->first));
    return {std::move(endpoints), region};
  }

 private:
  [[noreturn]] void throw_invalid(std::string_view problem) const {
    throw_error(error_code::invalid_parameter_value, "element {} of the node list {}", number_,
                problem);
  }

  std::string take_field(const std::string& name, JsonKind kind) {
    const auto field = fields_.extract(name);
    if (!field || field.mapped().get_kind() != kind)
      throw_invalid(fmt::format("needs the {} \"{}\"", get_json_kind_name(kind), name));
    return field.mapped().get_content();
  }

  std::uint32_t take_number(const std::string& name, std::uint32_t maximum) {
    const std::string text = take_field(name, JsonKind::number);
    std::uint32_t number = 0;
    if (!absl::SimpleAtoi(text, &number) || number == 0 || number > maximum) {
      throw_invalid(
          fmt::format("has {}={}, which is not an integer from 1 to {}", name, text, maximum));
    }
    return number;
  }

  std::uint16_t take_port(const std::string& name) { return take_number(name, UINT16_MAX); }

  const std::size_t number_;
  std::map<std::string, JsonView> fields_;  // Those not yet taken.
};

}  // namespace

std::vector<kv::NewNode> parse_node_list(std::string_view text) {
  validate_json(text);
  const JsonView list(text);
  if (list.get_kind() != JsonKind::array)
    throw Error(error_code::invalid_parameter_value, "the node list is not a JSON array");
  std::vector<kv::NewNode> nodes;
  for (const JsonMember& element : list.list_members())
    nodes.push_back(NodeParser(element.value, nodes.size() + 1).parse_node());
  return nodes;
}

}  // namespace interlock::sql
