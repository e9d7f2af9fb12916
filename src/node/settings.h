#pragma once

#include <map>
#include <string>
#include <string_view>

#include "base/ids.h"

namespace interlock::node {

// Settings as written, by key: "tuner.mode", or "site.3.tuner.mode" for one site.
using SettingValues = std::map<std::string, std::string>;

// Adds `assignment`, which has the form KEY=VALUE, to `values`. Throws Error if the key is unknown
// or the value is invalid.
void assign_setting(SettingValues& values, std::string_view assignment);

}  // namespace interlock::node
