find_library(LZ4_LIBRARY lz4 REQUIRED)
interlock_add_library(kv interlock_base interlock_proto ${LZ4_LIBRARY})
