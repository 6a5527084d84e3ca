-- One literal is a label in WHEN, and a text in THEN.
CREATE TYPE stage AS ENUM ('open', 'held');
CREATE TABLE crate (stage stage, word text GENERATED ALWAYS AS (CASE stage WHEN 'open' THEN 'open' ELSE 'held' END) STORED);
CREATE VIEW worded AS SELECT CASE stage WHEN 'open' THEN 'open' WHEN 'held' THEN 'open' END AS word FROM crate;
INSERT INTO crate VALUES ('open'), ('held');
SELECT word FROM crate;
SELECT word FROM worded;
