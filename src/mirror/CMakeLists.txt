find_library(LZ4_LIBRARY lz4 REQUIRED)
interlock_add_library(mirror interlock_mvcc ${LZ4_LIBRARY})
