#pragma once

namespace interlock::node {

// Makes every kv::QueryMeter of the process measure. Call it before any query runs.
void install_thread_monitor();

}  // namespace interlock::node
