"""A query inside a schema change needs the privileges of the plan that runs, and no others."""

from support import BY_SITE, assert_script_results

SETUP = """
CREATE USER analyst
CREATE SCHEMA analyst AUTHORIZATION analyst
SET search_path = analyst, public
CREATE SEQUENCE public.tickets
CREATE TABLE public.routes (id integer PRIMARY KEY)
INSERT INTO routes VALUES (1)"""


def test_create_table_as_reads_the_table_that_it_hides(start_cluster):
    assert_script_results(start_cluster().connect(), SETUP + """
SET ROLE analyst
CREATE TABLE routes AS SELECT * FROM routes
-- expected: ERROR 42501
RESET ROLE
GRANT SELECT ON routes TO analyst
SET ROLE analyst
CREATE TABLE routes AS SELECT * FROM routes
SELECT * FROM analyst.routes
-- expected: 1
""")


def test_rewrite_needs_privileges_of_default(start_cluster):
    assert_script_results(start_cluster().connect(), SETUP + """
SET ROLE analyst
CREATE TABLE trips AS SELECT 1 AS id
ALTER TABLE trips ADD ticket text DEFAULT 'T' || nextval('tickets')
-- expected: ERROR 42501
ALTER TABLE trips ADD ticket bigint DEFAULT nextval('tickets'), ALTER ticket SET DEFAULT 0
-- expected: ERROR 42501
DO 'BEGIN ALTER TABLE trips ADD ticket bigint DEFAULT nextval(''tickets''); END'
-- expected: ERROR 42501
""")


def test_owner_needs_no_privilege_for_internal_queries(start_cluster):
    assert_script_results(start_cluster(2).connect(), SETUP + f"""
GRANT REFERENCES ON routes TO analyst
SET ROLE analyst
CREATE TABLE trips (site integer NOT NULL, route integer) {BY_SITE}
INSERT INTO trips VALUES (2, 1)
REVOKE ALL ON trips FROM analyst
ALTER TABLE trips ADD id serial
ALTER TABLE trips ADD UNIQUE (id)
ALTER TABLE trips ADD FOREIGN KEY (route) REFERENCES routes
""")
