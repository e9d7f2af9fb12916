find_package(CLI11 REQUIRED)
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(survival_model ${sources})
interlock_batch_sources(survival_model ${sources})
target_include_directories(survival_model PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_compile_options(survival_model PRIVATE ${INTERLOCK_WARNINGS})
target_link_libraries(survival_model PRIVATE CLI11::CLI11 interlock_fmt)

add_test(NAME model_survival COMMAND survival_model --seed-count 300)
foreach(schedule IN ITEMS overlapping_losses failback_island late_messages late_cancels witness_elections)
  add_test(NAME model_survival_${schedule} COMMAND survival_model --schedule ${schedule} --seed-count 40)
endforeach()

# A change of the model changes each seed's run. The search then continues from the recorded seed.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS defects.inc)
file(STRINGS defects.inc lines REGEX "^DEFECT")
foreach(line IN LISTS lines)
  string(REGEX MATCH "\\((.*), (.*), (.*)\\)" fields ${line})
  add_test(NAME model_survival_defect_${CMAKE_MATCH_1}
           COMMAND survival_model --defect ${CMAKE_MATCH_1} --first-seed ${CMAKE_MATCH_2}
                   --schedule ${CMAKE_MATCH_3} --seed-count 10000)
  set_tests_properties(model_survival_defect_${CMAKE_MATCH_1} PROPERTIES PASS_REGULAR_EXPRESSION "violation with seed")
endforeach()
