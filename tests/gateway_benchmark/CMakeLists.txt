add_executable(gateway_benchmark main.cc ../unit/pgwire/fake_transactions.cc)
target_include_directories(gateway_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_compile_options(gateway_benchmark PRIVATE ${INTERLOCK_WARNINGS})
target_link_libraries(gateway_benchmark PRIVATE interlock_pgwire jemalloc)
