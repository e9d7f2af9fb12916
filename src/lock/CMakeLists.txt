find_package(Boost REQUIRED)

interlock_add_library(lock interlock_kv absl::int128 Boost::headers)
