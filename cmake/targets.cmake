set(INTERLOCK_WARNINGS -Wall -Wextra -Wno-missing-field-initializers -Wno-subobject-linkage)
set(INTERLOCK_UNITY_BATCH_SIZE 10 CACHE STRING "Source files in one translation unit; 1 compiles each alone")

# A planted defect links a patched copy of one source file, which must have an object file of its own.
file(GLOB defect_patches CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/simulation/defects/*.patch)
foreach(patch IN LISTS defect_patches)
  file(STRINGS ${patch} source REGEX "^--- a/")
  string(REPLACE "--- a" ${PROJECT_SOURCE_DIR} source ${source})
  list(APPEND patched_sources ${source})
endforeach()

# Compiles the remaining arguments, which are sorted sources of `target`, in batches. Most of a file's
# compile time goes to its headers. A batch has files of one directory, so a file-local name must be
# unique only there, and a new file changes only the batches of its directory.
function(interlock_batch_sources target)
  set_target_properties(${target} PROPERTIES UNITY_BUILD ON UNITY_BUILD_MODE GROUP
    UNITY_BUILD_CODE_BEFORE_INCLUDE "// NOLINTNEXTLINE(bugprone-suspicious-include)")
  foreach(source IN LISTS ARGN)
    if(source IN_LIST patched_sources)
      continue()
    endif()
    cmake_path(GET source PARENT_PATH directory)
    cmake_path(RELATIVE_PATH directory BASE_DIRECTORY ${PROJECT_SOURCE_DIR})
    string(MAKE_C_IDENTIFIER ${directory} directory)
    list(LENGTH ${directory}_sources source_index)
    list(APPEND ${directory}_sources ${source})
    math(EXPR batch_index "${source_index} / ${INTERLOCK_UNITY_BATCH_SIZE}")
    set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${directory}_${batch_index})
  endforeach()
endfunction()

# Builds the library interlock_<name> from every source below the current directory, except
# main.cc. The remaining arguments are its dependencies.
function(interlock_add_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  add_library(interlock_${name} STATIC ${sources})
  interlock_batch_sources(interlock_${name} ${sources})
  target_include_directories(interlock_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_compile_options(interlock_${name} PRIVATE ${INTERLOCK_WARNINGS})
  target_link_libraries(interlock_${name} PUBLIC ${ARGN})
endfunction()

# Builds and registers the GoogleTest program <name>_test from the sources in the current
# directory. The remaining arguments are its dependencies.
function(interlock_add_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources})
  interlock_batch_sources(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_options(${name}_test PRIVATE ${INTERLOCK_WARNINGS})
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock_main)
  add_test(NAME ${name} COMMAND ${name}_test)
endfunction()
