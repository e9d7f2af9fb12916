interlock_add_test(tuning interlock_tuning_simulation)

# The runs take minutes of CPU time in all, so they are split over four processes.
set_tests_properties(tuning PROPERTIES ENVIRONMENT "GTEST_TOTAL_SHARDS=4;GTEST_SHARD_INDEX=0")
foreach(index RANGE 1 3)
  add_test(NAME tuning_${index} COMMAND tuning_test)
  set_tests_properties(tuning_${index} PROPERTIES
                       ENVIRONMENT "GTEST_TOTAL_SHARDS=4;GTEST_SHARD_INDEX=${index}")
endforeach()
