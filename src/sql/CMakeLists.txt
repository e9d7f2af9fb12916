find_package(Boost REQUIRED)
find_library(PG_QUERY_LIBRARY pg_query REQUIRED)
find_library(RE2_LIBRARY re2 REQUIRED)
find_library(MPFR_LIBRARY mpfr REQUIRED)
find_library(GMP_LIBRARY gmp REQUIRED)

interlock_add_library(sql interlock_kv absl::time Boost::headers OpenSSL::Crypto ${PG_QUERY_LIBRARY}
                      ${RE2_LIBRARY} ${MPFR_LIBRARY} ${GMP_LIBRARY})
