add_executable(gateway_benchmark main.cc workloads.cc)
target_compile_options(gateway_benchmark PRIVATE ${INTERLOCK_WARNINGS})
target_compile_definitions(gateway_benchmark PRIVATE TOOLS_DIRECTORY="${PROJECT_SOURCE_DIR}/tools")
target_link_libraries(gateway_benchmark PRIVATE interlock_simulation jemalloc)
