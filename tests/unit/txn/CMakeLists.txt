interlock_add_test(txn interlock_txn)
