interlock_add_library(tuning_simulation interlock_simulation)

add_executable(simulate_tuning main.cc)
target_compile_options(simulate_tuning PRIVATE ${INTERLOCK_WARNINGS})
target_link_libraries(simulate_tuning PRIVATE interlock_tuning_simulation)
# A quarter of a run's time is otherwise spent in the allocator. The sanitizers need their own.
if(NOT CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  target_link_libraries(interlock_tuning_simulation PUBLIC ${JEMALLOC_LIBRARY})
endif()
