find_package(Boost REQUIRED COMPONENTS context)

interlock_add_library(base Boost::context interlock_fmt Threads::Threads absl::flat_hash_map
                      absl::flat_hash_set absl::node_hash_map absl::btree absl::inlined_vector absl::strings
                      absl::function_ref)
