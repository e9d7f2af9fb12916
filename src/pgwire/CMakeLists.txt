find_library(IDN_LIBRARY idn REQUIRED)

interlock_add_library(pgwire interlock_sql OpenSSL::Crypto ${IDN_LIBRARY})
