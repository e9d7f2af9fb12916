"""CREATE TABLE AS with the parameters of the extended protocol."""
import pytest

from comparison import describe_result
from support import fetch_value

CREATE_AS = b"CREATE TABLE selected AS SELECT id, $2 AS note FROM holds WHERE customer = $1"


@pytest.mark.parametrize("parameter_types", [None, [20, 25], [0, 1043]])
def test_parameters_have_the_types_and_values_of_postgresql(database_comparison, parameter_types):
    comparison = database_comparison
    comparison.run("CREATE TABLE holds AS SELECT n AS id, n % 2 AS customer "
                   "FROM generate_series(1, 5) n")
    results = []
    for connection in (comparison.actual, comparison.expected):
        assert connection.prepare(b"copy", CREATE_AS, parameter_types).error_message == b""
        description = connection.describe_prepared(b"copy")
        results.append([description.nfields, *map(description.param_type, range(2))])
        for customer in (b"0", b"1", b"x"):
            result = connection.exec_prepared(b"copy", [customer, b"it's"])
            results[-1] += [describe_result(result, False),
                            describe_result(connection.exec_(b"TABLE selected"), False)]
            connection.exec_(b"DROP TABLE IF EXISTS selected")
    assert results[0] == results[1]


def test_staged_load_reads_parameters(start_cluster):
    connection = start_cluster().connect()
    connection.execute("SET interlock.dml_mode = 'staged'")
    result = connection.pgconn.exec_params(
        b"CREATE TABLE numbers AS SELECT n * $2 AS n FROM generate_series(1, $1) n", [b"100", b"2"])
    assert result.command_status == b"SELECT 100", result.error_message
    assert fetch_value(connection, "SELECT sum(n) FROM numbers") == 10100
    assert fetch_value(connection, "SELECT count(*) FROM interlock_jobs") == 1
