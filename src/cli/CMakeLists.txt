find_package(Boost REQUIRED)
find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

interlock_add_library(cli interlock_node interlock_net interlock_pgwire interlock_storage
                      Boost::headers CLI11::CLI11 nlohmann_json::nlohmann_json
                      PostgreSQL::PostgreSQL)

set(schema_file ${PROJECT_SOURCE_DIR}/tools/schema.sql)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${schema_file})
file(READ ${schema_file} BOOKING_SCHEMA)
configure_file(demo/booking_schema.h.in ${PROJECT_BINARY_DIR}/cli/demo/booking_schema.h @ONLY)

add_executable(interlock main.cc)
target_compile_definitions(interlock PRIVATE INTERLOCK_VERSION="${PROJECT_VERSION}")
target_compile_options(interlock PRIVATE ${INTERLOCK_WARNINGS})
target_link_libraries(interlock PRIVATE interlock_cli)
