interlock_add_test(tuning interlock_tuning_simulation)

# The runs take minutes of CPU time in all, so they are split over 16 processes, which start first.
set_tests_properties(tuning PROPERTIES ENVIRONMENT "GTEST_TOTAL_SHARDS=16;GTEST_SHARD_INDEX=0" COST 300)
foreach(index RANGE 1 15)
  add_test(NAME tuning_${index} COMMAND tuning_test)
  set_tests_properties(tuning_${index} PROPERTIES
                       ENVIRONMENT "GTEST_TOTAL_SHARDS=16;GTEST_SHARD_INDEX=${index}" COST 300)
endforeach()
