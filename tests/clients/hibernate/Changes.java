// Applies changelog.yaml with Liquibase, twice.

import java.sql.DriverManager;
import liquibase.command.CommandScope;

public class Changes {
    public static void main(String[] arguments) throws Exception {
        System.setProperty("liquibase.analytics.enabled", "false");
        for (int run = 0; run < 2; run++) {
            new CommandScope("update").addArgumentValue("url", Board.URL).addArgumentValue("username", Board.USER)
                .addArgumentValue("changelogFile", "changelog.yaml").execute();
        }
        try (var connection = DriverManager.getConnection(Board.URL, Board.USER, "")) {
            var rows = connection.createStatement().executeQuery("SELECT views FROM liquibase_topics");
            assert rows.next() && rows.getInt(1) == 5 && !rows.next();
        }
    }
}
