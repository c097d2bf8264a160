import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.util.Arrays;

/** A service with no Amalgam SDK. `drivers.rs` says what it must do. */
public class Service {
  static final String JOINING = "&options=--amalgam.unjoined_writes%3Drefused";
  static final String MARK = "SET LOCAL amalgam.unjoined_writes = allowed";
  static Connection db;

  /** The only argument is the JDBC URL. */
  public static void main(String[] arguments) throws Exception {
    var input = new BufferedReader(new InputStreamReader(System.in));
    for (String line; (line = input.readLine()) != null; ) {
      try {
        if (db == null || db.isClosed()) {
          db = DriverManager.getConnection(arguments[0] + JOINING);
          db.setAutoCommit(false);
        }
        System.out.println(line.equals("check") ? check() : add(line.split(" ")));
      } catch (SQLException error) {
        if (line.equals("check")) {
          throw error;
        }
        System.out.println("error " + error.getSQLState());
        try {
          if (db != null) {
            db.rollback();
          }
        } catch (SQLException closed) {
          db = null;
        }
      }
    }
  }

  static ResultSet query(String text, Object... values) throws SQLException {
    var statement = db.prepareStatement(text);
    statement.closeOnCompletion();
    for (int i = 0; i < values.length; i++) {
      statement.setObject(i + 1, values[i]);
    }
    var rows = statement.executeQuery();
    rows.next();
    return rows;
  }

  static String add(String[] words) throws SQLException {
    query("SELECT amalgam_join(?)", words[0]).close();
    var update = "UPDATE cells SET n = n + ? WHERE id = ? RETURNING n";
    try (var row = query(update, Long.valueOf(words[2]), Integer.valueOf(words[1]))) {
      var total = row.getString(1);
      db.commit();
      return total;
    }
  }

  static String check() throws SQLException {
    db.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
    var text = "it's \\ " + (char) 0xe9;
    Object[] values = {text, new BigDecimal("1.50"), new Timestamp(86_400_123L), 0.1};
    // After five runs the driver names the statement, and asks for binary rows.
    for (int run = 0; run < 8; run++) {
      try (var row = query("SELECT ?, ?, ?::timestamptz, ?", values)) {
        for (int i = 0; i < values.length; i++) {
          assert values[i].equals(row.getObject(i + 1));
        }
      }
    }
    try {
      query("TABLE cells");
      throw new AssertionError("it read a table outside a join");
    } catch (SQLException error) {
      assert error.getSQLState().equals("0A000");
      db.rollback();
    }
    var plain = db.createStatement();
    plain.execute(MARK);
    plain.execute("CREATE TABLE t (id serial PRIMARY KEY, name text)");
    var insert =
        db.prepareStatement("INSERT INTO t (name) VALUES (?)", Statement.RETURN_GENERATED_KEYS);
    for (int i = 0; i < 20; i++) {
      insert.setString(1, "name " + i);
      insert.addBatch();
    }
    assert Arrays.stream(insert.executeBatch()).sum() == 20;
    assert sum(insert.getGeneratedKeys()) == 210;
    db.commit();
    plain.execute(MARK);
    plain.setFetchSize(4);
    assert sum(plain.executeQuery("SELECT id FROM t")) == 210;
    db.commit();
    var keys = db.getMetaData().getPrimaryKeys(null, "public", "t");
    assert keys.next() && keys.getString("COLUMN_NAME").equals("id") && db.isValid(30);
    db.commit();
    return "checked";
  }

  static int sum(ResultSet rows) throws SQLException {
    int sum = 0;
    while (rows.next()) {
      sum += rows.getInt(1);
    }
    return sum;
  }
}
