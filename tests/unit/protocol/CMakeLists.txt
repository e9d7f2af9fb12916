interlock_add_test(protocol interlock_txn interlock_support interlock_sql)
target_compile_definitions(protocol_test PRIVATE CASE_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/cases")
