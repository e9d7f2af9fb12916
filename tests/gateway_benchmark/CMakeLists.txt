add_executable(gateway_benchmark main.cc workloads.cc)
target_compile_options(gateway_benchmark PRIVATE ${INTERLOCK_WARNINGS})
target_compile_definitions(gateway_benchmark PRIVATE TOOLS_DIRECTORY="${PROJECT_SOURCE_DIR}/tools")
target_link_libraries(gateway_benchmark PRIVATE interlock_simulation jemalloc)

# A gateway's allocations for one booking. The simulation is deterministic, and so are these counts.
function(limit_gateway_allocations workload max_count)
  add_test(NAME gateway_allocations_of_${workload} COMMAND gateway_benchmark ${workload} --sites 4
           --clients 15 --bookings 1000 --max-allocations ${max_count})
endfunction()
limit_gateway_allocations(booking 110)
limit_gateway_allocations(statements 150)
limit_gateway_allocations(service 245)
limit_gateway_allocations(procedure 260)
# With an Execution, or without the inline answer, a search exceeds this.
limit_gateway_allocations(search 110)
