interlock_add_library(support interlock_kv)
target_include_directories(interlock_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)
