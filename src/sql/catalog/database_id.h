#pragma once

#include <cstdint>

namespace interlock::sql {

// A database that CREATE DATABASE has made is identified by its OID, which never recurs.
enum class DatabaseId : std::uint32_t {};

// Its name is in the nodes' configuration. It has every object of cluster versions before 5.
inline constexpr DatabaseId initial_database{0};
// The database "postgres", to which clients connect in order to create others. It has no row.
inline constexpr DatabaseId maintenance_database{6};

inline std::uint32_t get_database_oid(DatabaseId id) {
  constexpr std::uint32_t initial_database_oid = 5;
  return id == initial_database ? initial_database_oid : static_cast<std::uint32_t>(id);
}

inline DatabaseId get_database_id(std::uint32_t oid) {
  return oid == get_database_oid(initial_database) ? initial_database : DatabaseId{oid};
}

}  // namespace interlock::sql
