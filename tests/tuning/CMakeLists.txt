add_library(interlock_tuning_simulation STATIC scenario.cc simulation.cc tuner_network.cc
                                               workload.cc)
target_include_directories(interlock_tuning_simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_compile_options(interlock_tuning_simulation PRIVATE ${INTERLOCK_WARNINGS})
target_link_libraries(interlock_tuning_simulation PUBLIC interlock_lock interlock_tuner)

add_executable(simulate_tuning main.cc)
target_link_libraries(simulate_tuning PRIVATE interlock_tuning_simulation)

add_executable(tuning_test tuning_test.cc)
target_link_libraries(tuning_test PRIVATE interlock_tuning_simulation GTest::gmock_main)
add_test(NAME tuning COMMAND tuning_test)
