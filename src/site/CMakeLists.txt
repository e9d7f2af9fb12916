find_library(xxhash_archive libxxhash.a REQUIRED)
find_library(zstd_archive libzstd.a REQUIRED)
interlock_add_library(site interlock_txn interlock_raft ${xxhash_archive} ${zstd_archive})
