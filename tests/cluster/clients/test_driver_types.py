"""Type OIDs, column origins and error fields that drivers rely on. PostgreSQL is the control."""

import subprocess

import psycopg
import pytest

JAVA_TEMPLATE = """import java.sql.*;
public class Check {
  public static void main(String[] arguments) throws Exception {
    var connection = DriverManager.getConnection(arguments[0], arguments[1], arguments[2]);
    %s
  }
}"""
JDBC_CASES = {
    "function_result": ("2", """
        var call = connection.prepareCall("{? = call add_one(1)}");
        call.registerOutParameter(1, Types.INTEGER);
        call.execute();
        System.out.print(call.getInt(1));"""),
    "function_with_out_parameters": ("3 x", """
        var call = connection.prepareCall("{call split(?, ?, ?)}");
        call.registerOutParameter(1, Types.INTEGER);
        call.setObject(2, "3", Types.OTHER);
        call.registerOutParameter(3, Types.VARCHAR);
        call.execute();
        System.out.print(call.getInt(1) + " " + call.getString(3));"""),
    "procedure_with_out_parameter": ("8", """
        var call = connection.prepareCall("CALL double_value(?, ?)");
        call.setInt(1, 4);
        call.registerOutParameter(2, Types.INTEGER);
        call.execute();
        System.out.print(call.getInt(2));"""),
    "column_metadata": ("wagons true 0", """
        var data = connection.createStatement().executeQuery("TABLE wagons").getMetaData();
        System.out.print(data.getTableName(1) + " " + data.isAutoIncrement(1) + " "
                         + data.isNullable(1));"""),
    "updatable_result": ("new", """
        var rows = connection.createStatement(ResultSet.TYPE_FORWARD_ONLY,
            ResultSet.CONCUR_UPDATABLE).executeQuery("SELECT * FROM wagons");
        rows.next();
        rows.updateString("name", "new");
        rows.updateRow();
        System.out.print(rows.getString("name"));"""),
    "date_before_common_era": ("0060-12-05 BC", """
        var query = connection.prepareStatement("SELECT ?::date::text");
        query.setDate(1, new Date(-64000000000000L));
        var rows = query.executeQuery();
        rows.next();
        System.out.print(rows.getString(1));"""),
}


@pytest.fixture(params=["interlock", "control"])
def connection(request, start_cluster, postgresql):
    server = start_cluster() if request.param == "interlock" else postgresql
    with server.connect() as connection:
        connection.execute("CREATE SCHEMA tenant")
        connection.execute("SET search_path = tenant")
        connection.execute("CREATE TABLE wagons (id serial PRIMARY KEY, name text)")
        connection.execute("INSERT INTO wagons VALUES (1, 'old')")
        yield connection
        connection.execute("DROP SCHEMA tenant CASCADE")


def test_constraint_error_names_schema_and_table(connection):
    with pytest.raises(psycopg.errors.UniqueViolation) as error:
        connection.execute("INSERT INTO wagons VALUES (1)")
    assert (error.value.diag.schema_name, error.value.diag.table_name) == ("tenant", "wagons")


def test_constraint_error_names_new_schema(connection):
    with pytest.raises(psycopg.errors.NotNullViolation) as error:
        connection.execute('CREATE SCHEMA draft; CREATE TABLE draft."a.b" (id integer NOT NULL);'
                           'INSERT INTO draft."a.b" VALUES (NULL)')
    assert (error.value.diag.schema_name, error.value.diag.table_name) == ("draft", "a.b")


@pytest.mark.parametrize("case", JDBC_CASES)
def test_jdbc_output(connection, tmp_path, case):
    expected, code = JDBC_CASES[case]
    connection.execute("""
        CREATE FUNCTION add_one(n integer) RETURNS integer RETURN n + 1;
        CREATE FUNCTION split(OUT a integer, n integer, OUT b text) LANGUAGE sql
          AS $$ SELECT n, 'x' $$;
        CREATE PROCEDURE double_value(n integer, OUT m integer) LANGUAGE sql AS 'SELECT 2 * n'""")
    (tmp_path / "Check.java").write_text(JAVA_TEMPLATE % code)
    info = connection.info
    result = subprocess.run(
        ["java", "-Duser.timezone=UTC", "-cp", "/usr/share/java/postgresql.jar",
         tmp_path / "Check.java",
         f"jdbc:postgresql://{info.host}:{info.port}/{info.dbname}?currentSchema=tenant",
         info.user, info.password], capture_output=True, text=True, timeout=120)
    assert result.stdout == expected, result.stderr
