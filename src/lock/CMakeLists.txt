interlock_add_library(lock interlock_kv absl::int128)
