find_package(Boost 1.81 REQUIRED)
interlock_add_library(net interlock_base interlock_storage protobuf::libprotobuf-lite Boost::headers OpenSSL::SSL
                      interlock_spdlog)
