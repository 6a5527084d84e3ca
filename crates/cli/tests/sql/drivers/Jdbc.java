// Uses the JDBC driver as a reporting tool would, and prints all that it sees. Run against Ledgerline and against
// PostgreSQL, it must print the same.

import java.io.*;
import java.math.BigDecimal;
import java.sql.*;
import java.time.*;
import java.util.*;
import org.postgresql.PGConnection;

public class Jdbc {
    /** Twice the driver's prepareThreshold, after which it names the statement and asks for binary results. */
    static final int EXECUTIONS = 10;
    static final UUID TOKEN = UUID.fromString("a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11");

    public static void main(String[] arguments) throws Exception {
        String url = arguments[0];
        try (Connection connection = DriverManager.getConnection(url);
                Connection rewriting = DriverManager.getConnection(url + "&reWriteBatchedInserts=true")) {
            connection.createStatement().execute("""
                CREATE SCHEMA depot;
                CREATE TABLE depot.parcel (
                    id bigint NOT NULL, legs smallint DEFAULT 1, stops integer[], kg numeric(9,2), ratio float8,
                    label varchar(20), code char(3), note text, fragile boolean, sent date, scanned timestamp,
                    due timestamptz, cutoff time, token uuid, photo bytea, tags text[]);
                CREATE VIEW depot.heavy AS SELECT id, kg FROM depot.parcel WHERE kg > 10;
                COMMENT ON TABLE depot.parcel IS 'One row for each parcel'""");
            batches(connection, 0);
            batches(rewriting, 1000);
            preparedStatements(connection);
            fetchSize(connection);
            transactions(connection);
            copy(connection);
            timeout(connection);
            metadata(connection);
            staleStatements(connection, rewriting);
        }
    }

    static void batches(Connection connection, int firstId) throws SQLException {
        var insert = connection.prepareStatement("INSERT INTO depot.parcel VALUES (" + "?, ".repeat(15) + "?)");
        for (int n = 0; n < 300; n++) {
            Object[] values = {
                (long) firstId + n, (short) (n % 7), new int[] {n, -n}, BigDecimal.valueOf(n * 25, 2), n / 8.0,
                "naïve '" + n, "a", "x".repeat(n % 5), n % 2 == 0, LocalDate.of(2025, 1, 1).plusDays(n),
                Timestamp.valueOf("2025-03-01 10:20:30.456"), OffsetDateTime.parse("2025-03-01T10:20:30+05:30"),
                LocalTime.of(17, n % 60), TOKEN, new byte[] {0, (byte) n}, new String[] {"a b", null, "\"" + n},
            };
            for (int i = 0; i < values.length; i++) {
                insert.setObject(i + 1, i > 0 && n % 17 == i ? null : values[i]);
            }
            insert.addBatch();
        }
        System.out.println("batch: " + Arrays.stream(insert.executeBatch()).summaryStatistics());
    }

    static void preparedStatements(Connection connection) throws SQLException {
        var select = connection.prepareStatement(
            "SELECT * FROM depot.parcel WHERE id = ANY (?) AND coalesce(label, '') LIKE ? AND id >= ? ORDER BY id");
        var parameters = select.getParameterMetaData();
        for (int i = 1; i <= parameters.getParameterCount(); i++) {
            System.out.println("parameter: " + parameters.getParameterTypeName(i));
        }
        for (long n = 0; n < EXECUTIONS; n++) {
            select.setArray(1, connection.createArrayOf("int8", new Long[] {n, n + 10, 1000 + n, null}));
            select.setString(2, "%");
            select.setInt(3, 0);
            print("prepared", select.executeQuery());
        }
        var columns = select.getMetaData();
        for (int i = 1; i <= columns.getColumnCount(); i++) {
            System.out.println("column: " + Arrays.asList(
                columns.getColumnLabel(i), columns.getColumnTypeName(i), columns.getColumnType(i),
                columns.getColumnClassName(i), columns.getPrecision(i), columns.getScale(i),
                columns.getColumnDisplaySize(i), columns.getTableName(i), columns.isNullable(i),
                columns.isAutoIncrement(i)));
        }
        // The driver prepares the statement again when it is told that its columns have changed.
        connection.createStatement().execute("ALTER TABLE depot.parcel ADD COLUMN zone int");
        print("altered", select.executeQuery());
        var insert = connection.prepareStatement("INSERT INTO depot.parcel (id) VALUES (5000)", new String[] {"legs"});
        insert.executeUpdate();
        print("generated keys", insert.getGeneratedKeys());
    }

    /** The driver prepares a statement again by itself, once another session has changed its result's type. */
    static void staleStatements(Connection reader, Connection other) throws SQLException {
        other.createStatement().execute("CREATE TABLE depot.rate (price numeric(10,2)); INSERT INTO depot.rate VALUES (1.25)");
        String[] changes = {
            "ALTER TABLE depot.rate ALTER price TYPE numeric(12,4); UPDATE depot.rate SET price = 1.2345",
            "ALTER TABLE depot.rate ADD lane text DEFAULT 'north'",
            "DROP TABLE depot.rate",
        };
        for (String change : changes) {
            for (String outputs : List.of("*", "sum(price)")) {
                for (int execution = 0; execution < EXECUTIONS; execution++) {
                    try (var select = reader.prepareStatement("SELECT " + outputs + " FROM depot.rate")) {
                        ResultSet rows = select.executeQuery();
                        rows.next();
                        System.out.println(rows.getObject(1) + " of " + rows.getMetaData().getColumnCount());
                    }
                }
            }
            other.createStatement().execute(change);
        }
    }

    static void fetchSize(Connection connection) throws SQLException {
        connection.setAutoCommit(false);
        var statement = connection.createStatement();
        statement.setFetchSize(1000);
        // Far more rows than the driver could hold, of which only some are read.
        try (var rows = statement.executeQuery("SELECT generate_series(1, 10000000000)")) {
            int count = 0;
            while (count < 25_000 && rows.next()) {
                count++;
            }
            System.out.println("fetched: " + count);
        }
        statement.setFetchSize(7);
        var outer = statement.executeQuery("SELECT id FROM depot.parcel WHERE id < 20 ORDER BY id");
        var update = connection.prepareStatement("UPDATE depot.parcel SET legs = 9 WHERE id = ?");
        while (outer.next()) {
            update.setLong(1, outer.getLong(1));
            System.out.println("updated while fetching: " + outer.getLong(1) + " " + update.executeUpdate());
        }
        connection.commit();
    }

    static void transactions(Connection connection) throws SQLException {
        connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
        System.out.println("isolation: " + connection.getTransactionIsolation());
        var statement = connection.createStatement();
        statement.executeUpdate("DELETE FROM depot.parcel WHERE id >= 1100");
        var savepoint = connection.setSavepoint();
        statement.addBatch("DELETE FROM depot.parcel");
        statement.addBatch("INSERT INTO depot.parcel (id) VALUES (NULL)");
        printFailure("bad batch", statement::executeBatch);
        connection.rollback(savepoint);
        connection.commit();
        connection.setReadOnly(true);
        printFailure("read only", () -> statement.executeUpdate("DELETE FROM depot.parcel"));
        connection.rollback();
        connection.setReadOnly(false);
        connection.setAutoCommit(true);
        connection.setSchema("depot");
        connection.setClientInfo("ApplicationName", "reports");
        System.out.println(Arrays.asList(connection.getSchema(), connection.isValid(60), connection.getClientInfo()));
        print("left", statement.executeQuery("SELECT count(*), sum(legs) FROM parcel"));
    }

    static void copy(Connection connection) throws SQLException, IOException {
        var copier = connection.unwrap(PGConnection.class).getCopyAPI();
        copier.copyIn("COPY parcel (id, tags) FROM STDIN (FORMAT csv)", new StringReader("7000,\"{a,b}\"\n7001,\n"));
        copier.copyOut("COPY (SELECT id, tags FROM parcel WHERE id >= 7000 ORDER BY id) TO STDOUT", System.out);
    }

    static void timeout(Connection connection) throws SQLException {
        var statement = connection.createStatement();
        statement.setQueryTimeout(1);
        printFailure("timeout", () -> statement.execute("SELECT pg_sleep(3600)"));
    }

    static void metadata(Connection connection) throws SQLException {
        var database = connection.getMetaData();
        System.out.println(Arrays.asList(
            database.getDatabaseMajorVersion(), database.getMaxColumnNameLength(),
            database.getDefaultTransactionIsolation(), database.getSQLKeywords().contains("returning")));
        print("schemas", database.getSchemas(null, "dep%"));
        print("tables", database.getTables(null, "depot", "%", new String[] {"TABLE", "VIEW"}));
        print("columns", database.getColumns(null, "depot", "%", "%"));
        print("primary keys", database.getPrimaryKeys(null, "depot", "parcel"));
        print("foreign keys", database.getImportedKeys(null, "depot", "parcel"));
        print("indexes", database.getIndexInfo(null, "depot", "parcel", false, false));
        print("row identifier", database.getBestRowIdentifier(null, "depot", "parcel", 0, true));
        print("functions", database.getFunctions(null, "depot", "%"));
        print("procedures", database.getProcedures(null, "depot", "%"));
        print("function columns", database.getFunctionColumns(null, "depot", "%", "%"));
        print("user types", database.getUDTs(null, "depot", "%", new int[] {Types.DISTINCT}));
        print("privileges", database.getTablePrivileges(null, "depot", "parcel"));
        print("column privileges", database.getColumnPrivileges(null, "depot", "heavy", "kg"));
        print("catalogs", database.getCatalogs(), "TABLE_CAT", Set.of(connection.getCatalog()));
        var types = Set.of("bool", "int8", "numeric", "varchar", "timestamptz", "uuid", "_int4", "_text");
        print("types", database.getTypeInfo(), "TYPE_NAME", types);
    }

    static void print(String title, ResultSet rows) throws SQLException {
        print(title, rows, null, null);
    }

    /** Given a key, prints only the rows that have one of these values in it, and sorts them. */
    static void print(String title, ResultSet rows, String key, Set<String> wanted) throws SQLException {
        var lines = new ArrayList<String>();
        while (rows.next()) {
            var values = new Object[rows.getMetaData().getColumnCount()];
            for (int i = 0; i < values.length; i++) {
                Object value = rows.getObject(i + 1);
                values[i] = value instanceof Array array ? array.getArray() : value;
            }
            if (key == null || wanted.contains(rows.getString(key))) {
                lines.add(Arrays.deepToString(values));
            }
        }
        if (key != null) {
            Collections.sort(lines);
        }
        System.out.println(title + ": " + lines.size() + " rows");
        lines.forEach(line -> System.out.println("  " + line));
    }

    interface Action {
        Object run() throws SQLException;
    }

    static void printFailure(String title, Action action) {
        try {
            throw new AssertionError(title + " gave " + action.run());
        } catch (SQLException error) {
            System.out.println(title + ": " + error.getSQLState());
        }
    }
}
