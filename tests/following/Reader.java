import java.sql.DriverManager;
import java.util.Scanner;

/** Prints the title of each note whose id it is given. */
public class Reader {
    public static void main(String[] arguments) throws Exception {
        var url = "jdbc:postgresql://127.0.0.1:" + System.getenv("PGPORT") + "/app?user=app";
        try (var connection = DriverManager.getConnection(url)) {
            var query = connection.prepareStatement("SELECT title FROM notes WHERE id = ?");
            for (var ids = new Scanner(System.in); ids.hasNextLine(); ) {
                query.setInt(1, Integer.parseInt(ids.nextLine()));
                var rows = query.executeQuery();
                rows.next();
                System.out.println(rows.getString(1));
            }
        }
    }
}
