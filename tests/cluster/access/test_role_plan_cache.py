"""Sessions share a statement's plans, but each must get that of its own search path."""

from support import format_result, start_call


def run_extended_query(connection, query):
    return format_result(connection.pgconn.exec_params(query.encode(), []))


def test_slow_planning_does_not_replace_plan_of_other_search_path(start_cluster):
    cluster = start_cluster(settings=["node.gateway_threads=1"])
    administrator = cluster.connect()
    # The statement that clerk may not run gives that role a plan of its own.
    administrator.execute("CREATE ROLE clerk; CREATE TABLE secrets (id integer)")
    sessions = []
    for schema, condition_count in (("slow", 6_000), ("fast", 1)):
        condition = " OR ".join(f"n + {index} = -1" for index in range(condition_count))
        administrator.execute(f"""
            CREATE SCHEMA {schema};
            GRANT USAGE ON SCHEMA {schema} TO clerk;
            CREATE FUNCTION {schema}.get_name(n integer) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
              IF {condition} THEN PERFORM FROM public.secrets; END IF;
              RETURN '{schema}';
            END $$""")
        sessions.append(cluster.connect())
        sessions[-1].execute(f"SET ROLE clerk; SET search_path = {schema}")
    slow_session, fast_session = sessions
    for index in range(3):
        # A text of this size is planned in slices, between which other sessions run.
        query = f"SELECT get_name(0) AS name{index} WHERE length('{'x' * 20_000}') > 0"
        preparation = start_call(slow_session.pgconn.prepare, b"", query.encode())
        while not preparation.done():
            assert run_extended_query(fast_session, query) == "fast"
        assert run_extended_query(fast_session, query) == "fast"
        assert run_extended_query(slow_session, query) == "slow"
