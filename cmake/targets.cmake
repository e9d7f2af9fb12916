set(INTERLOCK_WARNINGS -Wall -Wextra -Wno-missing-field-initializers)

# Builds the library interlock_<name> from every source below the current directory, except
# main.cc. The remaining arguments are its dependencies.
function(interlock_add_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  add_library(interlock_${name} STATIC ${sources})
  target_include_directories(interlock_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_compile_options(interlock_${name} PRIVATE ${INTERLOCK_WARNINGS})
  target_link_libraries(interlock_${name} PUBLIC ${ARGN})
endfunction()

# Builds and registers the GoogleTest program <name>_test from the sources in the current
# directory. The remaining arguments are its dependencies.
function(interlock_add_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_options(${name}_test PRIVATE ${INTERLOCK_WARNINGS})
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock_main)
  add_test(NAME ${name} COMMAND ${name}_test)
endfunction()
