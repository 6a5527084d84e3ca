// Commits numbered batches through a URL that names every coordinator, and connects again whenever one fails.
// Its further arguments are the URL of its first connection, and the name of its table.
// It says "writing" once it is under way, and stops some batches after its input tells it of the fault.
// It cannot wait for an error instead: a session on a standby may outlive the leader without one.

import java.sql.*;
import java.util.*;

public class JdbcFailover {
    static final int ROWS = 20, BATCHES_EACH_SIDE = 15;
    /** Lost connections, unknown outcomes, rollbacks, and a coordinator that is going or not yet there. */
    static final String RETRYABLE = "08...|40001|57P0[13]";

    public static void main(String[] arguments) throws Exception {
        String url = arguments[0], nextUrl = arguments[1], table = arguments[2];
        try (var connection = DriverManager.getConnection(url)) {
            connection.createStatement().execute("CREATE TABLE " + table + " (batch int, line int)");
        }
        var acknowledged = new TreeSet<Integer>();
        int batch = 0, beforeFailure = Integer.MAX_VALUE;
        while (acknowledged.size() - beforeFailure < BATCHES_EACH_SIDE) {
            try (var connection = DriverManager.getConnection(nextUrl)) {
                connection.setAutoCommit(false);
                var insert = connection.prepareStatement("INSERT INTO " + table + " VALUES (?, ?)");
                while (acknowledged.size() - beforeFailure < BATCHES_EACH_SIDE) {
                    insert.setInt(1, ++batch);
                    for (int line = 0; line < ROWS; line++) {
                        insert.setInt(2, line);
                        insert.addBatch();
                    }
                    insert.executeBatch();
                    connection.commit();
                    acknowledged.add(batch);
                    if (acknowledged.size() == BATCHES_EACH_SIDE) {
                        System.out.println("writing");
                    }
                    if (System.in.available() > 0) {
                        beforeFailure = Math.min(beforeFailure, acknowledged.size());
                    }
                }
            } catch (SQLException error) {
                if (acknowledged.size() < BATCHES_EACH_SIDE || !error.getSQLState().matches(RETRYABLE)) {
                    throw error;
                }
                nextUrl = url;
                Thread.sleep(200);
            }
        }
        try (var connection = DriverManager.getConnection(url)) {
            var batches = connection.createStatement().executeQuery("SELECT batch, count(*) FROM " + table + " GROUP BY 1");
            while (batches.next()) {
                if (batches.getInt(2) != ROWS) {
                    throw new AssertionError("batch " + batches.getInt(1) + " has " + batches.getInt(2) + " rows");
                }
                acknowledged.remove(batches.getInt(1));
            }
        }
        System.out.println("lost: " + acknowledged);
    }
}
