ALTER TABLE migrate_topics ADD views integer NOT NULL DEFAULT 5;
