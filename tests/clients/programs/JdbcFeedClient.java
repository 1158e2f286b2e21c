import java.nio.ByteBuffer;
import java.sql.*;
import java.util.Properties;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

// Uses the views, functions and commands that Debezium's connector needs, in its order.
public class JdbcFeedClient {
  static String readValue(Connection connection, String query, String column) throws SQLException {
    ResultSet rows = connection.createStatement().executeQuery(query);
    return rows.next() ? rows.getString(column) : "no row";
  }

  static void printValue(Connection connection, String query, String column) throws SQLException {
    System.out.println(column + " " + readValue(connection, query, column));
  }

  static void describeServer(Connection connection) throws SQLException {
    printValue(connection, "SHOW wal_level", "wal_level");
    printValue(connection, "SELECT *, rolreplication, array_position(ARRAY(SELECT b.rolname FROM "
        + "pg_auth_members m JOIN pg_roles b ON m.roleid = b.oid WHERE m.member = r.oid), 'rds')"
        + "::bool FROM pg_roles r WHERE rolname = current_user "
        + "AND pg_has_role('" + connection.getMetaData().getUserName() + "', oid, 'member')",
        "rolcanlogin");
    printValue(connection, "SELECT DISTINCT ON (typname) typname, typinput = 'array_in'::regproc "
        + "FROM pg_type LEFT JOIN (SELECT r, (current_schemas(false))[r] FROM generate_series(1, "
        + "array_upper(current_schemas(false), 1)) s(r)) p ON true WHERE oid = 23", "typname");
    printValue(connection, "SELECT * FROM pg_class WHERE relname = 'feed_items'", "relreplident");
    printValue(connection, "SELECT * FROM pg_publication WHERE pubname = 'dbz'", "puballtables");
    printValue(connection, "SELECT * FROM pg_publication_tables WHERE pubname = 'dbz'", "tablename");
  }

  static void readSnapshot(Connection connection, String name) throws SQLException {
    connection.setAutoCommit(false);
    connection.createStatement().execute(
        "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '" + name + "'");
    connection.createStatement().execute(
        "SET lock_timeout = 10000; LOCK TABLE feed_items IN ACCESS SHARE MODE");
    LogSequenceNumber.valueOf(readValue(connection, "SELECT CASE pg_is_in_recovery() WHEN 't' THEN "
        + "pg_last_wal_receive_lsn() ELSE pg_current_wal_lsn() END AS lsn, CASE "
        + "pg_is_in_recovery() WHEN 't' THEN '0'::xid8 ELSE pg_current_xact_id() END", "lsn"));
    printValue(connection, "SELECT count(*) FROM feed_items", "count");
    connection.setAutoCommit(true);
  }

  static String readTransaction(Connection replication, String lsn) throws SQLException {
    PGReplicationStream stream = replication.unwrap(PGConnection.class).getReplicationAPI()
        .replicationStream().logical().withSlotName("\"dbz\"")
        .withStartPosition(LogSequenceNumber.valueOf(lsn)).withSlotOption("proto_version", 1)
        .withSlotOption("publication_names", "dbz").withSlotOption("messages", true).start();
    for (char type = 0; type != 'C'; System.out.println(type)) {
      ByteBuffer message = stream.read();
      type = (char) message.get();
    }
    stream.setFlushedLSN(stream.getLastReceiveLSN());
    stream.forceUpdateStatus();
    stream.close();
    return stream.getLastReceiveLSN().asString();
  }

  public static void main(String[] arguments) throws Exception {
    Properties properties = new Properties();
    properties.setProperty("user", arguments[1]);
    if (arguments.length > 2) properties.setProperty("password", arguments[2]);
    Connection connection = DriverManager.getConnection(arguments[0], properties);
    properties.setProperty("replication", "database");
    properties.setProperty("assumeMinServerVersion", "9.4");
    properties.setProperty("preferQueryMode", "simple");
    Connection replication = DriverManager.getConnection(arguments[0], properties);

    Statement statement = connection.createStatement();
    statement.execute("CREATE TABLE feed_items AS SELECT 1 AS id");
    replication.setAutoCommit(false);
    replication.createStatement().execute("CREATE PUBLICATION dbz FOR TABLE feed_items;");
    replication.setAutoCommit(true);
    describeServer(connection);
    printValue(replication, "IDENTIFY_SYSTEM", "timeline");
    ResultSet slot = replication.createStatement().executeQuery(
        "CREATE_REPLICATION_SLOT \"dbz\"  LOGICAL pgoutput ");
    slot.next();
    statement.execute("INSERT INTO feed_items VALUES (2), (3)");
    readSnapshot(connection, slot.getString("snapshot_name"));
    String lsn = readTransaction(replication, slot.getString("consistent_point"));
    replication.createStatement().execute("SELECT pg_replication_slot_advance('dbz', '" + lsn + "')");
    printValue(connection, "SELECT *, catalog_xmin, restart_lsn FROM pg_replication_slots WHERE "
        + "database = current_database() AND plugin = 'pgoutput' AND confirmed_flush_lsn = '" + lsn
        + "'", "wal_status");
    statement.execute("SELECT pg_drop_replication_slot('dbz'); DROP PUBLICATION dbz; "
        + "DROP TABLE feed_items");
  }
}
