import java.sql.*;
import java.time.LocalDateTime;

/** Runs one INSERT so often that the driver prepares it. A date has no type, so the driver has it described. */
public class Insert {
    public static void main(String[] words) throws SQLException {
        try (Connection db = DriverManager.getConnection(words[0], "me", words[1])) {
            PreparedStatement insert = db.prepareStatement("INSERT INTO w (ts, id, day) VALUES (?, ?, ?)");
            for (int id = 0; id < 8; id++) {
                insert.setObject(1, LocalDateTime.parse("2026-03-01T10:00"));
                insert.setInt(2, id);
                insert.setDate(3, Date.valueOf("2027-01-05"));
                insert.executeUpdate();
            }
        }
    }
}
