ALTER TABLE migrate_topics DROP views;
