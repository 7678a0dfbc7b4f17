DROP TABLE migrate_topics;
