import org.apache.flink.configuration.Configuration;
import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.table.api.TableEnvironment;

/** A Flink job that prints the totals of the posts whose changes appear in a directory. Arguments: that, one for checkpoints, and the one to resume from. */
public class Totals {
    public static void main(String[] args) throws Exception {
        Configuration settings = new Configuration();
        settings.setString("parallelism.default", "1");
        settings.setString("execution.checkpointing.interval", "1s");
        settings.setString("execution.checkpointing.dir", "file://" + args[1]);
        settings.setString("execution.checkpointing.externalized-checkpoint-retention", "RETAIN_ON_CANCELLATION");
        settings.setString("table.exec.mini-batch.enabled", "true");
        settings.setString("table.exec.mini-batch.allow-latency", "100ms");
        settings.setString("table.exec.mini-batch.size", "10000");
        if (args.length > 2) settings.setString("execution.state-recovery.path", "file://" + args[2]);
        TableEnvironment tables = TableEnvironment.create(EnvironmentSettings.newInstance().withConfiguration(settings).build());
        tables.executeSql("CREATE TABLE posts (id BIGINT, score BIGINT) WITH ('connector' = 'filesystem', 'path' = '" + args[0]
                + "', 'format' = 'debezium-json', 'source.monitor-interval' = '200ms')");
        tables.executeSql("CREATE TABLE totals (posts BIGINT, score BIGINT, mix BIGINT) WITH ('connector' = 'print')");
        tables.executeSql("INSERT INTO totals SELECT count(*), sum(score), sum(MOD(id, 1009) * score) FROM posts").await();
    }
}
