import java.sql.*;

/** Prints what a database browser asks a JDBC driver, one line for each row. */
public class Metadata {
    static void print(String call, ResultSet rows, String... columns) throws SQLException {
        while (rows.next()) {
            StringBuilder line = new StringBuilder(call);
            for (String column : columns) line.append(' ').append(rows.getString(column));
            System.out.println(line);
        }
    }

    public static void main(String[] words) throws SQLException {
        try (Connection db = DriverManager.getConnection(words[0], "me", words[1])) {
            db.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
            db.setReadOnly(true);
            db.setSchema("public");
            db.setAutoCommit(false);
            DatabaseMetaData about = db.getMetaData();
            System.out.println("session " + db.getSchema() + " " + db.getTransactionIsolation() + " " + db.isValid(60));
            print("catalog", about.getCatalogs(), "TABLE_CAT");
            print("schema", about.getSchemas(), "TABLE_SCHEM");
            print("table", about.getTables(null, null, "%", new String[] {"TABLE", "VIEW"}), "TABLE_SCHEM", "TABLE_NAME", "TABLE_TYPE");
            print("column", about.getColumns(null, "public", "r", "%"), "COLUMN_NAME", "TYPE_NAME", "COLUMN_SIZE", "DECIMAL_DIGITS", "IS_NULLABLE");
            print("key", about.getPrimaryKeys(null, "public", "r"), "COLUMN_NAME");
            print("index", about.getIndexInfo(null, "public", "r", false, true), "INDEX_NAME");
            print("import", about.getImportedKeys(null, "public", "r"), "FK_NAME");
            print("export", about.getExportedKeys(null, "public", "r"), "FK_NAME");
            print("function", about.getFunctions(null, "public", "%"), "FUNCTION_NAME");
            print("procedure", about.getProcedures(null, "public", "%"), "PROCEDURE_NAME");
            print("type", about.getTypeInfo(), "TYPE_NAME");
            print("own type", about.getUDTs(null, "public", "%", null), "TYPE_NAME");
            about.getSQLKeywords();
            about.getMaxColumnNameLength();
            about.getDefaultTransactionIsolation();
            Statement statement = db.createStatement();
            statement.setFetchSize(2);
            ResultSet rows = statement.executeQuery("SELECT kw FROM r LIMIT 3");
            ResultSetMetaData shape = rows.getMetaData();
            System.out.println("shape " + shape.getColumnTypeName(1) + " " + shape.getPrecision(1) + " " + shape.getScale(1));
            print("row", rows, "kw");
        }
    }
}
