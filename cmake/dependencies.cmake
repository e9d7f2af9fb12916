# Libraries are linked statically, so that the executable can be copied to another Debian 12
# machine. OpenSSL and libpq stay shared: they receive security updates, and libpq needs Kerberos,
# which Debian builds only as a shared library. So do RocksDB and the C++ runtime that it uses.
find_package(OpenSSL 3 REQUIRED)
find_package(PostgreSQL REQUIRED)
set(CMAKE_FIND_LIBRARY_SUFFIXES .a .so)
set(Boost_USE_STATIC_LIBS ON)

find_package(Threads REQUIRED)
find_package(absl REQUIRED)
find_package(Protobuf REQUIRED)

# Debian's Abseil package describes only its shared libraries. The archives lie beside them.
get_directory_property(abseil_targets IMPORTED_TARGETS)
list(FILTER abseil_targets INCLUDE REGEX "^absl::")
foreach(target IN LISTS abseil_targets)
  get_target_property(type ${target} TYPE)
  if(type STREQUAL SHARED_LIBRARY)
    get_target_property(location ${target} IMPORTED_LOCATION_NONE)
    string(REGEX REPLACE "\\.so.*$" ".a" archive ${location})
    set_target_properties(${target} PROPERTIES IMPORTED_LOCATION_NONE ${archive})
  endif()
endforeach()

# Debian has no archives of fmt and spdlog. Their header-only modes would add seconds to every
# source file, so compile them once from Debian's headers.
foreach(name fmt spdlog)
  find_package(${name} REQUIRED)
  add_library(interlock_${name} STATIC cmake/libraries/${name}.cc)
  get_target_property(definitions ${name}::${name} INTERFACE_COMPILE_DEFINITIONS)
  target_compile_definitions(interlock_${name} PUBLIC ${definitions})
endforeach()
target_link_libraries(interlock_spdlog PUBLIC interlock_fmt)
