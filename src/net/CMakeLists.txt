find_package(Boost 1.81 REQUIRED)
find_package(OpenSSL 3 REQUIRED)
find_package(spdlog REQUIRED)
interlock_add_library(net interlock_base interlock_storage protobuf::libprotobuf-lite Boost::headers OpenSSL::SSL
                      spdlog::spdlog)
