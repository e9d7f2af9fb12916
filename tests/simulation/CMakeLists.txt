interlock_add_library(simulation interlock_support interlock_site interlock_pgwire interlock_sql)

add_executable(simulate main.cc)
target_compile_options(simulate PRIVATE ${INTERLOCK_WARNINGS})
target_link_libraries(simulate PRIVATE interlock_simulation)

add_test(NAME simulation COMMAND simulate --seeds 1:2000)
# Two processes have different address layouts, and therefore different hash table orders.
add_test(NAME simulation_is_reproducible
         COMMAND bash -c "set -e; first=$($0 --seeds 1:20 --trace); test \"$first\" = \"$($0 --seeds 1:20 --trace)\""
                 $<TARGET_FILE:simulate>)
