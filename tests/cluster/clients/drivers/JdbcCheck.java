import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.OffsetDateTime;
import java.util.Objects;
import java.util.UUID;

/** Checks the JDBC driver. Arguments: the URL, and a table made by test_drivers.py. */
public class JdbcCheck {
  interface Action {
    void run() throws SQLException;
  }

  static void expectEqual(Object expected, Object actual) {
    if (!Objects.equals(expected, actual)) throw new AssertionError(expected + " != " + actual);
  }

  static void expectState(String expected, Action action) {
    try {
      action.run();
    } catch (SQLException exception) {
      expectEqual(expected, exception.getSQLState());
      return;
    }
    throw new AssertionError("expected SQLSTATE " + expected);
  }

  static Connection connect(String url) throws SQLException {
    return DriverManager.getConnection(url, System.getenv("PGUSER"), System.getenv("PGPASSWORD"));
  }

  // The driver switches to a named statement and binary results at the sixth execution.
  static void checkTypes(Connection connection) throws SQLException {
    OffsetDateTime time = OffsetDateTime.parse("2027-03-04T05:06:07.123456Z");
    Object[] values = {
      7, 1L << 40, new BigDecimal("-12.50"), "gr\u00f6\u00dfe", true, 1.5, UUID.randomUUID()
    };
    try (PreparedStatement statement = connection.prepareStatement("SELECT ?, ?, ?, ?, ?, ?, ?, ?")) {
      for (int execution = 0; execution < 8; execution++) {
        for (int index = 0; index < values.length; index++) {
          statement.setObject(index + 1, values[index]);
        }
        statement.setObject(8, time);
        ResultSet rows = statement.executeQuery();
        rows.next();
        for (int index = 0; index < values.length; index++) {
          expectEqual(values[index], rows.getObject(index + 1));
        }
        expectEqual(time.toInstant(), rows.getObject(8, OffsetDateTime.class).toInstant());
      }
    }
  }

  static void checkArrays(Connection connection) throws SQLException {
    PreparedStatement statement = connection.prepareStatement("SELECT 7 = ANY(?), 'b' = ANY(?)");
    statement.setObject(1, new long[] {3, 7});
    statement.setArray(2, connection.createArrayOf("varchar", new String[] {"a", "b,c"}));
    ResultSet rows = statement.executeQuery();
    rows.next();
    expectEqual(true, rows.getBoolean(1));
    expectEqual(false, rows.getBoolean(2));
  }

  static void checkTransactions(Connection connection, String table) throws SQLException {
    connection.setAutoCommit(false);
    connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
    expectEqual(Connection.TRANSACTION_SERIALIZABLE, connection.getTransactionIsolation());
    String take = "UPDATE " + table + " SET amount = amount - ? WHERE site = ? AND id = 1;";
    PreparedStatement booking = connection.prepareStatement(take + take + "COMMIT");
    int[] amountsAndSites = {1, 1, 1, 2};
    for (int index = 0; index < 4; index++) booking.setInt(index + 1, amountsAndSites[index]);
    for (int execution = 0; execution < 10; execution++) booking.execute();
    booking.setInt(3, 1000);
    expectState("23514", booking::execute);
    connection.rollback();

    PreparedStatement insert =
        connection.prepareStatement("INSERT INTO " + table + " VALUES (3, ?, 0)");
    for (int id = 2; id < 302; id++) {
      insert.setInt(1, id);
      insert.addBatch();
    }
    expectEqual(300, insert.executeBatch().length);
    connection.commit();

    Statement scan = connection.createStatement();
    scan.setFetchSize(7);
    int rowCount = 0;
    for (ResultSet rows = scan.executeQuery("SELECT * FROM " + table); rows.next(); ) rowCount++;
    expectEqual(303, rowCount);
    connection.commit();
    connection.setAutoCommit(true);
  }

  static void checkSchemaChange(Connection connection, String table) throws SQLException {
    PreparedStatement select = connection.prepareStatement("SELECT * FROM " + table + " LIMIT 1");
    for (int execution = 0; execution < 8; execution++) select.executeQuery();
    connection.createStatement().execute("ALTER TABLE " + table + " ADD COLUMN note text");
    expectEqual(4, select.executeQuery().getMetaData().getColumnCount());
  }

  // The driver sends Sync before a described statement whose rows have no maximum size. That would
  // commit the update before the last statement fails.
  static void checkFixedSizeResults(Connection connection, String table) throws SQLException {
    Statement statement = connection.createStatement();
    statement.execute("CREATE FUNCTION " + table + "_touch() RETURNS void LANGUAGE sql AS ''");
    String readTotal = "SELECT sum(amount) FROM " + table;
    ResultSet before = statement.executeQuery(readTotal);
    before.next();
    long total = before.getLong(1);
    String[] outputs = {table + "_touch()", "pg_sleep(0)", "pg_advisory_xact_lock(1)",
                        "current_user", "'7'::xid"};
    for (String output : outputs) {
      PreparedStatement transfer = connection.prepareStatement(
          "UPDATE " + table + " SET amount = amount + 1 WHERE site = 3 AND id = 1; SELECT " + output
          + " WHERE ? < now() AND 1 / (SELECT count(*) FROM " + table + " WHERE id = -1) = 0");
      for (int execution = 0; execution < 7; execution++) {
        // The unspecified type of this parameter causes a Describe.
        transfer.setTimestamp(1, new java.sql.Timestamp(0));
        expectState("22012", transfer::execute);
      }
      ResultSet after = statement.executeQuery(readTotal);
      after.next();
      expectEqual(output + " " + total, output + " " + after.getLong(1));
    }
  }

  public static void main(String[] arguments) throws SQLException {
    try (Connection connection = connect(arguments[0])) {
      expectEqual(true, connection.isValid(30));
      checkTypes(connection);
      checkArrays(connection);
      checkTransactions(connection, arguments[1]);
      checkFixedSizeResults(connection, arguments[1]);
      checkSchemaChange(connection, arguments[1]);
      Statement slow = connection.createStatement();
      slow.setQueryTimeout(1);
      expectState("57014", () -> slow.execute("SELECT pg_sleep(20)"));
    }
  }
}
