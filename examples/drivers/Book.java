import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/** Books in one round trip: the driver sends BEGIN and these statements together. */
public class Book {
  static final String BOOKING =
      "INSERT INTO bookings VALUES (?, ?, ?, ?, ?, ?);"
          + "UPDATE customers SET credit = credit - ? WHERE site = ? AND id = ?;"
          + "UPDATE slot_capacity SET available = available - 1 WHERE site = ? AND id = ?;"
          + "COMMIT";

  public static void main(String[] arguments) throws SQLException {
    Map<String, String> variables = System.getenv();
    // Without these options, a client of a server that has lost power waits for hours.
    String url = String.format(
        "jdbc:postgresql://%s:%s/%s?connectTimeout=3&tcpKeepAlive=true&socketTimeout=35",
        variables.get("PGHOST"), variables.get("PGPORT"), variables.get("PGDATABASE"));
    try (Connection connection =
        DriverManager.getConnection(url, variables.get("PGUSER"), variables.get("PGPASSWORD"))) {
      connection.setAutoCommit(false);
      UUID requestId = UUID.randomUUID();
      int site = 1, customer = 1, slotSite = 2, slot = 1, price = 450;
      Object[] values = {
        site, requestId, customer, slotSite, slot, price, price, site, customer, slotSite, slot
      };
      PreparedStatement booking = connection.prepareStatement(BOOKING);
      for (int index = 0; index < values.length; index++) {
        booking.setObject(index + 1, values[index]);
      }
      while (true) {
        try {
          booking.execute();
          break;
        } catch (SQLException exception) {
          if (!Set.of("40001", "40P01").contains(exception.getSQLState())) throw exception;
          connection.rollback();
        }
      }
      System.out.println("booked " + requestId);
    }
  }
}
