add_executable(application_load main.cc connection_pool.cc pooled_connection.cc)
target_compile_options(application_load PRIVATE ${INTERLOCK_WARNINGS})
target_include_directories(application_load PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(application_load PRIVATE interlock_cli)
