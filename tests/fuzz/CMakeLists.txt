# tests/fuzz/run builds these with Clang and sanitizers.
if(NOT CMAKE_CXX_FLAGS MATCHES "fuzzer-no-link")
  return()
endif()

function(interlock_add_fuzzer name)
  add_executable(${name}_fuzzer ${name}_fuzzer.cc)
  target_include_directories(${name}_fuzzer PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_options(${name}_fuzzer PRIVATE ${INTERLOCK_WARNINGS})
  target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  target_link_libraries(${name}_fuzzer PRIVATE ${ARGN})
endfunction()

interlock_add_fuzzer(log interlock_storage)
interlock_add_fuzzer(peer interlock_net interlock_kv)
interlock_add_fuzzer(startup interlock_pgwire)
interlock_add_fuzzer(value interlock_sql)
interlock_add_fuzzer(wire interlock_simulation)
