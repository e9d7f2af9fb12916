# BUG-143: during a rolling upgrade, one view made the catalog unreadable on earlier nodes

Found by an independent tester (a model). After an upgraded node created a view with a `regclass` column, every statement on
a node of cluster version 2 got XX001, "unknown type 2205".

The check before version 3 covered only the functions in checks and defaults. `check_version_2_rows()` also covers each
stored type: of columns, views, parameters and expression nodes. It looks only at the rows that the statement writes, so a
definition that 0.3.0 let through can be dropped. Version 4 adds no type.

Such a definition gets 0A000 until every node is upgraded. `tests/unit/sql_planner/catalog_version_test.cc` shows it, and
checks that the bindings of version 4 are not stored earlier.
