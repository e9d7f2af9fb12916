import java.sql.*;
import java.util.*;

/** Prints what DatabaseMetaData reports about a small schema. */
public class JdbcMetadata {
  static void printRows(ResultSet rows) throws SQLException {
    List<String> lines = new ArrayList<>();
    while (rows.next()) {
      StringBuilder line = new StringBuilder();
      for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
        String name = rows.getMetaData().getColumnLabel(column).toUpperCase();
        if (!Set.of("CARDINALITY", "PAGES", "SPECIFIC_NAME", "FUNCTION_CAT").contains(name)) {
          line.append(name).append('=').append(rows.getString(column)).append(' ');
        }
      }
      lines.add(line.toString());
    }
    if (lines.isEmpty()) throw new AssertionError("the result has no row");
    lines.stream().sorted().forEach(System.out::println);
  }

  public static void main(String[] arguments) throws SQLException {
    Map<String, String> environment = System.getenv();
    String url = "jdbc:postgresql://%s:%s/%s".formatted(
        environment.get("PGHOST"), environment.get("PGPORT"), environment.get("PGDATABASE"));
    try (Connection connection =
        DriverManager.getConnection(url, environment.get("PGUSER"), environment.get("PGPASSWORD"))) {
      connection.createStatement().execute("""
          CREATE TYPE state AS ENUM ('open', 'done');
          CREATE DOMAIN amount AS numeric(12,2);
          CREATE TABLE customers (site integer, id bigserial, name varchar(20) UNIQUE, PRIMARY KEY (site, id));
          CREATE TABLE bookings (id integer GENERATED ALWAYS AS IDENTITY PRIMARY KEY, site integer,
            customer bigint, state state DEFAULT 'open', price amount, stops text[],
            FOREIGN KEY (site, customer) REFERENCES customers ON DELETE CASCADE);
          CREATE INDEX ON bookings (customer DESC, abs(price)) WHERE state = 'open';
          CREATE VIEW names AS SELECT name FROM customers;
          CREATE FUNCTION twice(n integer) RETURNS integer RETURN 2 * n;
          COMMENT ON COLUMN bookings.price IS 'Without VAT'""");
      DatabaseMetaData metadata = connection.getMetaData();
      printRows(metadata.getSchemas());
      printRows(metadata.getTables(null, "public", "%", null));
      printRows(metadata.getColumns(null, "public", "%", "%"));
      printRows(metadata.getPrimaryKeys(null, "public", "customers"));
      printRows(metadata.getImportedKeys(null, "public", "bookings"));
      printRows(metadata.getExportedKeys(null, "public", "customers"));
      printRows(metadata.getIndexInfo(null, "public", "bookings", false, true));
      printRows(metadata.getBestRowIdentifier(null, "public", "customers", 0, false));
      printRows(metadata.getFunctions(null, "public", "%"));
      printRows(metadata.getFunctionColumns(null, "public", "%", "%"));
      printRows(metadata.getUDTs(null, "public", "%", new int[] {Types.DISTINCT}));
      System.out.println(metadata.getTypeInfo().next() + " " + metadata.getMaxTableNameLength());
    }
    System.out.println("done");
  }
}
