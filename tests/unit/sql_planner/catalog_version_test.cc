// During a rolling upgrade, the catalog gets nothing that an earlier release would misread.

#include <gtest/gtest.h>

#include "unit/sql_planner/recording_context.h"

namespace interlock::sql {
namespace {

TEST(CatalogVersionTest, RefusesTypesThatVersion2CannotDecode) {
  for (const char* statement :
       {"CREATE VIEW v AS SELECT pg_typeof(1)", "CREATE VIEW v AS SELECT NULL::int2vector",
        "CREATE FUNCTION f(r regclass) RETURNS int RETURN 1",
        "CREATE FUNCTION f(r regtype[]) RETURNS int RETURN 1",
        "CREATE TABLE t (n int CHECK (pg_typeof(n) IS NOT NULL))"}) {
    RecordingContext context;
    context.set_cluster_version(ClusterVersion::v2);
    EXPECT_THROW(context.record_rounds(statement), Error) << statement;
    context.set_cluster_version(ClusterVersion::v3);
    EXPECT_NO_THROW(context.record_rounds(statement)) << statement;
  }
}

TEST(CatalogVersionTest, StoresFurtherBindingsOnlyFromVersion4) {
  for (const ClusterVersion version : {ClusterVersion::v3, ClusterVersion::v4}) {
    RecordingContext context;
    context.set_cluster_version(version);
    context.record_rounds("CREATE TABLE t (n int)");
    context.record_rounds("CREATE FUNCTION f() RETURNS SETOF t LANGUAGE sql AS 'SELECT 1'");
    context.record_rounds("CREATE VIEW v AS SELECT 1");
    context.record_rounds("ALTER TABLE t RENAME n TO m");
    const Catalog& catalog = context.get_catalog();
    EXPECT_EQ(catalog.find_routine("f")->header.has_value(), version == ClusterVersion::v4);
    EXPECT_EQ(catalog.find_view("v")->bindings.is_complete, version == ClusterVersion::v4);
  }
}

}  // namespace
}  // namespace interlock::sql
