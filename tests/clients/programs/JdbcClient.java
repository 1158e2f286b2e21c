import java.io.StringReader;
import java.math.BigDecimal;
import java.sql.*;
import java.time.*;
import java.util.*;
import org.postgresql.PGConnection;

/** Prints what it observes. Arguments: the JDBC URL, the user and the password. */
public class JdbcClient {
  static void printRows(String title, ResultSet rows, String... labels) throws SQLException {
    while (rows.next()) {
      StringBuilder line = new StringBuilder(title);
      for (String label : labels) line.append(" | ").append(rows.getString(label));
      System.out.println(line);
    }
  }

  // The driver names a statement on its fifth use, and then switches to binary results.
  static void exchangeValues(Connection connection) throws SQLException {
    Object[] values = {(short) 1, 2, 3L, 1.5f, 2.5, new BigDecimal("-12.340"), true, "żó",
        UUID.fromString("a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"), LocalDate.of(2024, 2, 29),
        LocalDateTime.of(2024, 1, 2, 3, 4, 5), OffsetDateTime.parse("2024-01-02T03:04:05.5+02:00"),
        connection.createArrayOf("int8", new Long[] {1L, null})};
    for (Object value : values) {
      PreparedStatement statement = connection.prepareStatement("SELECT ?");
      for (int use = 0; use < 7; use++) {
        statement.setObject(1, value);
        ResultSet rows = statement.executeQuery();
        rows.next();
        System.out.println(rows.getMetaData().getColumnTypeName(1) + " " + rows.getObject(1));
      }
    }
  }

  static void runTransaction(Connection connection) throws Exception {
    Statement statement = connection.createStatement();
    statement.execute("CREATE TABLE jdbc_items (id serial PRIMARY KEY, name text UNIQUE, at date)");
    connection.setAutoCommit(false);
    PreparedStatement insert = connection.prepareStatement(
        "INSERT INTO jdbc_items (name, at) VALUES (?, ?)", Statement.RETURN_GENERATED_KEYS);
    for (int index = 0; index < 10; index++) {
      insert.setString(1, "item " + index);
      insert.setDate(2, java.sql.Date.valueOf("2024-01-02"));
      insert.addBatch();
    }
    System.out.println(Arrays.toString(insert.executeBatch()));
    printRows("key", insert.getGeneratedKeys(), "id");
    Savepoint savepoint = connection.setSavepoint();
    try {
      insert.executeUpdate();
    } catch (SQLException error) {
      System.out.println(error.getSQLState());
      connection.rollback(savepoint);
    }
    System.out.println(connection.unwrap(PGConnection.class).getCopyAPI()
        .copyIn("COPY jdbc_items FROM STDIN (FORMAT csv)", new StringReader("99,copied,\n")));
    statement.setFetchSize(3);
    ResultSet rows = statement.executeQuery("SELECT * FROM jdbc_items ORDER BY id");
    ResultSetMetaData columns = rows.getMetaData();
    System.out.println(columns.getColumnTypeName(1) + " " + columns.isAutoIncrement(1) + " "
        + columns.isNullable(2) + " " + columns.getTableName(1));
    printRows("row", rows, "id", "name", "at");
    statement.execute("DROP TABLE jdbc_items");
    connection.commit();
    connection.setAutoCommit(true);
    statement.setQueryTimeout(1);
    try {
      statement.execute("SELECT pg_sleep(600)");
    } catch (SQLException error) {
      System.out.println(error.getSQLState() + " " + connection.isValid(60));
    }
  }

  static void describeSchema(DatabaseMetaData data) throws SQLException {
    printRows("schema", data.getSchemas(), "TABLE_SCHEM");
    printRows("table", data.getTables(null, "public", "%", null), "TABLE_NAME", "TABLE_TYPE", "REMARKS");
    printRows("column", data.getColumns(null, "public", "%s", "%"), "TABLE_NAME", "COLUMN_NAME",
        "DATA_TYPE", "TYPE_NAME", "COLUMN_SIZE", "DECIMAL_DIGITS", "IS_NULLABLE", "COLUMN_DEF",
        "ORDINAL_POSITION", "REMARKS", "IS_AUTOINCREMENT", "IS_GENERATEDCOLUMN");
    printRows("key", data.getPrimaryKeys(null, "public", "entries"), "COLUMN_NAME", "KEY_SEQ", "PK_NAME");
    printRows("reference", data.getImportedKeys(null, "public", "entries"), "PKTABLE_NAME",
        "PKCOLUMN_NAME", "FKCOLUMN_NAME", "DELETE_RULE", "FK_NAME", "PK_NAME");
    printRows("index", data.getIndexInfo(null, "public", "entries", false, true), "INDEX_NAME",
        "NON_UNIQUE", "COLUMN_NAME", "ASC_OR_DESC", "FILTER_CONDITION");
    printRows("privilege", data.getTablePrivileges(null, "public", "accounts"), "GRANTEE", "PRIVILEGE");
    System.out.println(data.getMaxColumnNameLength() + " " + data.getDatabaseMajorVersion());
  }

  public static void main(String[] arguments) throws Exception {
    String password = arguments.length > 2 ? arguments[2] : null;
    try (Connection connection = DriverManager.getConnection(arguments[0], arguments[1], password)) {
      connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      System.out.println(connection.getSchema() + " " + connection.getTransactionIsolation());
      exchangeValues(connection);
      runTransaction(connection);
      describeSchema(connection.getMetaData());
    }
  }
}
