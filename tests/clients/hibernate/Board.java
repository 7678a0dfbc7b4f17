// The board of python/test_orms.py, in Hibernate with Flyway.

import jakarta.persistence.*;
import java.time.Instant;
import java.util.List;
import org.flywaydb.core.Flyway;
import org.hibernate.Session;
import org.hibernate.SessionFactory;
import org.hibernate.cfg.Configuration;

public class Board {
    static final String USER = System.getenv("PGUSER");
    static final String URL = "jdbc:postgresql://127.0.0.1:" + System.getenv("PGPORT") + "/" + System.getenv("PGDATABASE");
    static SessionFactory sessions;

    @Entity(name = "Topic") @Table(name = "hibernate_topics")
    public static class Topic {
        @Id @GeneratedValue(strategy = GenerationType.IDENTITY) Long id;
        String author = "ada", title = "Inks";
        Instant created = Instant.now();
        @OneToMany(mappedBy = "topic") @OrderBy("id") List<Reply> replies;
    }

    @Entity(name = "Reply") @Table(name = "hibernate_replies")
    public static class Reply {
        @Id @GeneratedValue(strategy = GenerationType.IDENTITY) Long id;
        @ManyToOne Topic topic;
        String body;
    }

    static SessionFactory sessions() {
        if (sessions == null) {
            var configuration = new Configuration().addAnnotatedClass(Topic.class).addAnnotatedClass(Reply.class);
            configuration.setProperty("hibernate.connection.url", URL).setProperty("hibernate.connection.username", USER);
            sessions = configuration.setProperty("hibernate.hbm2ddl.auto", "validate").buildSessionFactory();
        }
        return sessions;
    }

    static List<Topic> latest(Session session) {
        var query = session.createQuery("from Topic where author = :author order by id desc", Topic.class);
        return query.setParameter("author", "ada").setMaxResults(3).list();
    }

    static long count(Session session, Topic topic) {
        var query = session.createQuery("select count(*) from Reply where topic = :topic", Long.class);
        return query.setParameter("topic", topic).uniqueResult();
    }

    static void post() {
        var topic = new Topic();
        sessions().inTransaction(session -> {
            session.persist(topic);
            for (var body : List.of("gall", "s\u00f8t")) {
                var reply = new Reply();
                reply.topic = topic;
                reply.body = body;
                session.persist(reply);
            }
        });
        sessions().inTransaction(session -> {
            assert latest(session).get(0).id.equals(topic.id) && count(session, topic) == 2;
        });
    }

    static void page(Session session) {
        for (var topic : latest(session)) {
            var bodies = topic.replies.stream().map(reply -> reply.body).toList();
            System.out.println(List.of(topic.id, topic.title, topic.created, count(session, topic), bodies));
        }
    }

    public static void main(String[] steps) {
        for (var step : steps) {
            switch (step) {
                case "post" -> post();
                case "page" -> sessions().inTransaction(Board::page);
                default -> Flyway.configure().dataSource(URL, USER, "").locations("migrations")
                    .baselineOnMigrate(true).baselineVersion("0").target(step.substring("migrate".length())).load().migrate();
            }
        }
    }
}
