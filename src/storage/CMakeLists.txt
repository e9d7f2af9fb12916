# Debian builds its static RocksDB with assertions and debugging hooks, which cost CPU time.
find_library(ROCKSDB_LIBRARY librocksdb.so REQUIRED)
find_library(XXHASH_LIBRARY libxxhash.a REQUIRED)
interlock_add_library(storage interlock_kv interlock_raft ${ROCKSDB_LIBRARY} ${XXHASH_LIBRARY})
