set(check_model ${CMAKE_CURRENT_SOURCE_DIR}/check_model.sh)

# Each model must have no violation, and must have one with each DEFECT_ macro that it mentions.
foreach(model IN ITEMS catalog commit epochs lease membership restart)
  set(path ${CMAKE_CURRENT_SOURCE_DIR}/${model}.pml)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${path})
  add_test(NAME model_${model} COMMAND ${check_model} ${path} 0)
  file(READ ${path} text)
  string(REGEX MATCHALL "DEFECT_[A-Z0-9_]+" defects "${text}")
  list(REMOVE_DUPLICATES defects)
  foreach(defect IN LISTS defects)
    string(TOLOWER ${defect} name)
    add_test(NAME model_${model}_${name} COMMAND ${check_model} ${path} 1 -D${defect})
  endforeach()
endforeach()

add_test(NAME model_restart_twice
         COMMAND ${check_model} ${CMAKE_CURRENT_SOURCE_DIR}/restart.pml 0 -DTWO_RESTARTS)
add_test(NAME model_restart_position_records
         COMMAND ${check_model} ${CMAKE_CURRENT_SOURCE_DIR}/restart.pml 0 -DPOSITION_RECORDS)
foreach(variant IN ITEMS FOUR_NODES TWO_FOUNDING_VOTERS)
  string(TOLOWER ${variant} name)
  add_test(NAME model_membership_${name}
           COMMAND ${check_model} ${CMAKE_CURRENT_SOURCE_DIR}/membership.pml 0 -D${variant})
endforeach()

add_subdirectory(survival)
