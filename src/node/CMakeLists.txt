find_path(TOML_INCLUDE_DIRECTORY toml++/toml.h REQUIRED)  # Header-only.
find_package(nlohmann_json REQUIRED)
find_library(JEMALLOC_LIBRARY jemalloc_pic REQUIRED)

interlock_add_library(node interlock_net interlock_pgwire interlock_site interlock_sql
                      interlock_storage nlohmann_json::nlohmann_json)

# Sanitizers bring their own allocator.
if(NOT CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  target_link_libraries(interlock_node PUBLIC ${JEMALLOC_LIBRARY})
  set_source_files_properties(thread_monitor.cc PROPERTIES COMPILE_DEFINITIONS INTERLOCK_HAS_JEMALLOC)
endif()

# Embeds the web page, with its style sheet and scripts inline.
file(GLOB page_files monitor/page/*)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${page_files})
file(READ monitor/page/style.css page_style)
foreach(script widgets health contention dashboard)
  file(READ monitor/page/${script}.js page_${script})
endforeach()
file(READ monitor/page/index.html page_template)
string(CONFIGURE "${page_template}" web_page @ONLY)
configure_file(monitor/web_page.cc.in web_page.cc @ONLY)
target_sources(interlock_node PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/web_page.cc)
