ALTER TABLE hibernate_topics ADD views integer NOT NULL DEFAULT 5, ALTER title TYPE varchar(200);
ALTER TABLE hibernate_replies ADD token uuid DEFAULT gen_random_uuid();
CREATE INDEX ON hibernate_topics (author);
