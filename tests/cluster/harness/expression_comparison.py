"""Compares the types and values of expressions with those of PostgreSQL."""
import functools
import itertools

from psycopg import pq


def expand(template, *choices):
    return [template.format(*values) for values in itertools.product(*choices)]


def run_query(connection, query, result_format=pq.Format.TEXT, parameters=(), **options):
    """Runs `query` through the extended protocol. See describe_result for the return value."""
    return describe_result(connection.pgconn.exec_params(query.encode(), parameters, **options,
                                                         result_format=result_format))


def run_simple_query(connection, query):
    return describe_result(connection.pgconn.exec_(query.encode()))


def describe_result(result):
    """Returns the SQLSTATE of an error, or the column types and the bytes of each value."""
    if result.status == pq.ExecStatus.FATAL_ERROR:
        return result.error_field(pq.DiagnosticField.SQLSTATE).decode()
    columns = range(result.nfields)
    return ([result.ftype(column) for column in columns],
            [[result.get_value(row, column) for column in columns]
             for row in range(result.ntuples)])


def assert_same_results(connections, queries):
    """Runs each query through both protocols. The second run of each finds its plan cached."""
    runners = [run_simple_query, run_simple_query,
               *(functools.partial(run_query, result_format=each) for each in pq.Format)]
    differences = []
    success_count = 0
    for query in queries:
        for run in runners:
            actual, expected = (run(each, query) for each in connections)
            if actual != expected:
                differences.append(f"{query}: {actual}, expected {expected}")
                break
        success_count += not isinstance(expected, str)
    assert not differences, "\n".join(differences)
    assert success_count > len(queries) / 4, "too few queries are valid in PostgreSQL"
