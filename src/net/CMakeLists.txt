find_package(Boost 1.81 REQUIRED)
interlock_add_library(net interlock_base interlock_storage protobuf::libprotobuf-lite Boost::headers OpenSSL::SSL
                      interlock_spdlog)
# It includes a kernel header that conflicts with one of the C library.
set_source_files_properties(tcp_statistics.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
