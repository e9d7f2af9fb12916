# RocksDB's own CMake target would add shared libraries to the static archive.
foreach(name rocksdb snappy lz4 zstd z bz2 xxhash)
  find_library(${name}_archive lib${name}.a REQUIRED)
  list(APPEND archives ${${name}_archive})
endforeach()
interlock_add_library(storage interlock_kv interlock_raft ${archives})
