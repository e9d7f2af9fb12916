find_package(Boost REQUIRED)
find_library(PG_QUERY_LIBRARY pg_query REQUIRED)

interlock_add_library(sql interlock_kv absl::time Boost::headers OpenSSL::Crypto ${PG_QUERY_LIBRARY})
