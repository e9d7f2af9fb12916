"""Privileges apply to the definitions that a statement runs, which a long read keeps."""

from support import SUCCESS, assert_script_results, try_statement

# Each has what precedes the read, what is committed during it, its query, and the SQLSTATE.
CASES = [
    ("CREATE VIEW narrowed AS TABLE cards",
     "CREATE OR REPLACE VIEW narrowed AS SELECT * FROM cards WHERE false;"
     "GRANT SELECT ON narrowed TO analyst", "TABLE narrowed", "42501"),
    ("CREATE VIEW source AS TABLE cards; CREATE VIEW nested AS TABLE source",
     "CREATE OR REPLACE VIEW source AS SELECT * FROM cards WHERE false;"
     "GRANT SELECT ON nested TO analyst", "TABLE nested", "42501"),
    ("CREATE TABLE staff (id integer, salary integer)",
     "ALTER TABLE staff DROP salary; GRANT SELECT ON staff TO analyst", "TABLE staff", "42501"),
    ("CREATE FUNCTION dropped() RETURNS text SECURITY DEFINER RETURN (TABLE cards)",
     "REVOKE ALL ON FUNCTION dropped FROM PUBLIC; DROP FUNCTION dropped", "SELECT dropped()",
     "40001"),
    ("CREATE FUNCTION denied() RETURNS text SECURITY DEFINER RETURN (TABLE cards);"
     "REVOKE ALL ON FUNCTION denied FROM PUBLIC", "DROP FUNCTION denied", "SELECT denied()",
     "42501"),
    ("CREATE VIEW revoked AS TABLE cards; GRANT SELECT ON revoked TO analyst",
     "REVOKE SELECT ON revoked FROM analyst", "TABLE revoked", "42501"),
    ("CREATE VIEW granted AS TABLE cards", "GRANT SELECT ON granted TO analyst", "TABLE granted",
     SUCCESS),
    ("CREATE TABLE widened (id integer); GRANT SELECT ON widened TO analyst",
     "ALTER TABLE widened ADD note text", "TABLE widened", SUCCESS),
    ("CREATE TABLE crew (id integer, salary integer); GRANT SELECT ON crew TO analyst",
     "ALTER TABLE crew DROP salary", "SELECT id FROM crew WHERE salary > 0", "40001"),
    ("CREATE TABLE drivers (id integer, salary integer); GRANT SELECT ON drivers TO analyst",
     "ALTER TABLE drivers DROP salary", "SELECT id FROM drivers", SUCCESS),
    ("CREATE VIEW inner_view AS TABLE cards; CREATE VIEW outer_view AS TABLE inner_view;"
     "GRANT SELECT ON outer_view TO analyst",
     "CREATE OR REPLACE VIEW inner_view AS SELECT 'masked' AS number", "TABLE outer_view", "40001"),
    ("CREATE FUNCTION mask(text) RETURNS text RETURN $1;"
     "CREATE VIEW masked AS SELECT mask(number) FROM cards; GRANT SELECT ON masked TO analyst",
     "CREATE OR REPLACE FUNCTION mask(text) RETURNS text RETURN ''", "TABLE masked", "40001"),
    ("CREATE FUNCTION get_number() RETURNS text SECURITY DEFINER RETURN (TABLE cards)",
     "CREATE OR REPLACE FUNCTION get_number() RETURNS text RETURN ''", "SELECT get_number()",
     "40001"),
    ("CREATE VIEW route_ids AS TABLE routes; GRANT SELECT ON route_ids TO analyst",
     "CREATE OR REPLACE VIEW route_ids AS SELECT 0 AS id", "TABLE route_ids", SUCCESS),
    ("CREATE OR REPLACE VIEW repeated AS TABLE cards; GRANT SELECT ON repeated TO analyst",
     "CREATE OR REPLACE VIEW repeated AS TABLE cards", "TABLE repeated", SUCCESS),
]


def connect_users(start_cluster):
    cluster = start_cluster()
    administrator = cluster.connect()
    administrator.execute("""
        CREATE TABLE cards (number text); INSERT INTO cards VALUES ('4111');
        CREATE TABLE routes (id integer);
        CREATE USER analyst PASSWORD 'secret'; GRANT SELECT ON routes TO analyst""")
    return administrator, cluster.connect(user="analyst", password="secret")


def test_long_read_needs_privileges_on_its_definitions(start_cluster):
    administrator, analyst = connect_users(start_cluster)
    sqlstates = {}
    for setup, change, query, _ in CASES:
        administrator.execute(setup)
        analyst.execute("BEGIN READ ONLY DEFERRABLE; TABLE routes")
        administrator.execute(change)
        sqlstates[query] = try_statement(analyst, query)
        analyst.execute("ROLLBACK")
    assert sqlstates == {query: expected for _, _, query, expected in CASES}
    assert try_statement(analyst, "SELECT dropped()") == "42883"  # The retry of the 40001.


def test_long_read_at_other_site_cannot_use_dropped_object(start_cluster):
    cluster = start_cluster(2)
    administrator = cluster.connect()
    administrator.execute("""
        CREATE TABLE cards (number text); CREATE TABLE routes (id integer);
        CREATE VIEW shown AS TABLE cards;
        CREATE FUNCTION get_card() RETURNS text SECURITY DEFINER RETURN (TABLE cards);
        CREATE USER analyst PASSWORD 'secret'; GRANT SELECT ON shown, routes TO analyst""")
    analyst = cluster.connect(2, user="analyst", password="secret")
    for query, change in [("TABLE shown", "CREATE OR REPLACE VIEW shown AS SELECT '' AS number"),
                          ("TABLE routes", "ALTER TABLE routes DROP id"),
                          ("TABLE shown", "DROP VIEW shown"), ("TABLE routes", "DROP TABLE routes"),
                          ("SELECT get_card()", "DROP FUNCTION get_card")]:
        analyst.execute("BEGIN READ ONLY DEFERRABLE")
        analyst.execute(query)
        administrator.execute(change)
        assert try_statement(analyst, query) == "40001", query
        analyst.execute("ROLLBACK")


def test_long_read_at_other_site_cannot_use_recreated_view(start_cluster):
    cluster = start_cluster(2)
    administrator = cluster.connect()
    administrator.execute("""
        CREATE TABLE cards (number text); CREATE TABLE routes (id integer);
        CREATE VIEW shown AS TABLE cards;
        CREATE USER analyst PASSWORD 'secret'; GRANT SELECT ON shown, routes TO analyst""")
    analyst = cluster.connect(2, user="analyst", password="secret")
    analyst.execute("BEGIN READ ONLY DEFERRABLE")
    analyst.execute("TABLE routes")
    administrator.execute("DO $$BEGIN DROP VIEW shown; CREATE VIEW shown AS TABLE cards; END$$")
    assert try_statement(analyst, "TABLE shown") == "42501"


def test_long_read_cannot_read_masked_column(start_cluster):
    administrator, analyst = connect_users(start_cluster)
    administrator.execute("CREATE VIEW shown AS TABLE cards; GRANT SELECT ON shown TO analyst")
    analyst.execute("BEGIN READ ONLY DEFERRABLE; TABLE routes")
    administrator.execute("CREATE OR REPLACE VIEW shown AS SELECT 'masked' AS number FROM cards")
    assert try_statement(analyst, "SELECT 1 / (number <> '4111')::integer FROM shown") == "40001"


def test_long_read_follows_search_path(start_cluster):
    assert_script_results(start_cluster().connect(), """
CREATE SCHEMA tenant; CREATE TABLE names AS SELECT 1; CREATE TABLE tenant.names AS SELECT 2
BEGIN READ ONLY DEFERRABLE; TABLE names
SET search_path = tenant; TABLE names
-- expected: 2
""")
