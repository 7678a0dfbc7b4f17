CREATE TABLE migrate_topics (id serial PRIMARY KEY, author text NOT NULL);
INSERT INTO migrate_topics (author) VALUES ('ada');
