find_package(Boost REQUIRED)
find_library(PG_QUERY_LIBRARY pg_query REQUIRED)
find_package(ICU REQUIRED COMPONENTS uc data)
find_library(MPFR_LIBRARY mpfr REQUIRED)
find_library(GMP_LIBRARY gmp REQUIRED)

interlock_add_library(sql interlock_kv absl::time Boost::headers OpenSSL::Crypto ${PG_QUERY_LIBRARY}
                      ICU::uc ICU::data ${MPFR_LIBRARY} ${GMP_LIBRARY})
# Its using-directive would make names of the other files ambiguous.
set_source_files_properties(execute/fragment.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
