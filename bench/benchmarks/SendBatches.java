// SendBatches URL SQL SIZE: executes the statement for each line of input, in batches that each commit. A line has the parameters, which are
// numbers or texts, between tabs. Prints the sum of the counts, and the seconds.

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.util.Arrays;
import java.util.List;

public class SendBatches {
    public static void main(String[] args) throws Exception {
        List<String[]> rows = new BufferedReader(new InputStreamReader(System.in)).lines().map(line -> line.split("\t")).toList();
        int size = Integer.parseInt(args[2]);
        try (Connection connection = DriverManager.getConnection(args[0]); PreparedStatement statement = connection.prepareStatement(args[1])) {
            connection.setAutoCommit(false);
            long began = System.nanoTime();
            long count = 0;
            for (int first = 0; first < rows.size(); first += size) {
                for (String[] row : rows.subList(first, Math.min(rows.size(), first + size))) {
                    for (int at = 0; at < row.length; at++) {
                        statement.setObject(at + 1, Character.isDigit(row[at].charAt(0)) ? (Object) Long.valueOf(row[at]) : row[at]);
                    }
                    statement.addBatch();
                }
                count += Arrays.stream(statement.executeBatch()).sum();
                connection.commit();
            }
            System.out.println(count + " " + (System.nanoTime() - began) / 1e9);
        }
    }
}
