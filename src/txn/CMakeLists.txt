interlock_add_library(txn interlock_kv interlock_lock interlock_mirror interlock_mvcc interlock_tuner
                      OpenSSL::Crypto)
