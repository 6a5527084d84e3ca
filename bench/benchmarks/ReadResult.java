// ReadResult URL QUERY: reads every value of a result through JDBC twice, and prints the rows and seconds of the second time.

import java.sql.*;

public class ReadResult {
    public static void main(String[] arguments) throws SQLException {
        try (var connection = DriverManager.getConnection(arguments[0])) {
            connection.setAutoCommit(false);
            read(connection, arguments[1]);
            long began = System.nanoTime();
            long rows = read(connection, arguments[1]);
            System.out.println(rows + " " + (System.nanoTime() - began) / 1e9);
        }
    }

    static long read(Connection connection, String query) throws SQLException {
        var statement = connection.createStatement();
        statement.setFetchSize(10_000);
        var result = statement.executeQuery(query);
        int columns = result.getMetaData().getColumnCount();
        long rows = 0;
        for (; result.next(); rows++) {
            for (int column = 1; column <= columns; column++) {
                result.getObject(column);
            }
        }
        return rows;
    }
}
