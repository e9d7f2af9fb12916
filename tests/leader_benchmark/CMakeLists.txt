add_executable(leader_benchmark main.cc booking_rounds.cc ../unit/pgwire/fake_transactions.cc)
target_compile_definitions(leader_benchmark PRIVATE SCHEMA_PATH="${PROJECT_SOURCE_DIR}/tools/schema.sql")
target_compile_options(leader_benchmark PRIVATE ${INTERLOCK_WARNINGS})
target_link_libraries(leader_benchmark PRIVATE interlock_pgwire interlock_site interlock_storage
                      interlock_support jemalloc)
