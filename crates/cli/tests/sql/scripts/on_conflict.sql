-- INSERT ... ON CONFLICT.
CREATE TABLE tally (word text PRIMARY KEY, n int NOT NULL DEFAULT 1 CHECK (n < 1000), note text);
INSERT INTO tally VALUES ('a', 1, 'first') ON CONFLICT DO NOTHING;
INSERT INTO tally VALUES ('a', 2, 'second') ON CONFLICT DO NOTHING RETURNING *;
INSERT INTO tally VALUES ('b', 1, 'first'), ('a', 3, 'third'), ('b', 2, 'second'), ('c', 1, 'first') ON CONFLICT (word) DO NOTHING RETURNING *;
INSERT INTO tally VALUES ('a', 5) ON CONFLICT (word) DO UPDATE SET n = tally.n + excluded.n RETURNING *;
INSERT INTO tally AS t VALUES ('z', 1), ('b', 7), ('y', 2), ('c', 9) ON CONFLICT ON CONSTRAINT tally_pkey
DO UPDATE SET (n, note) = (SELECT excluded.n, t.note || '!') WHERE excluded.n < 9 RETURNING t.word, n, note;
INSERT INTO tally SELECT 'w' || i % 50, i FROM generate_series(1, 400) i ON CONFLICT DO NOTHING;
INSERT INTO tally SELECT 'w' || i % 70, i FROM generate_series(1, 400) i ORDER BY i DESC ON CONFLICT DO NOTHING;
INSERT INTO tally SELECT 'w' || i, i FROM generate_series(30, 900) i ON CONFLICT (word) DO UPDATE SET n = DEFAULT, note = excluded.n::text;
SELECT count(*), sum(n), count(note), md5(string_agg(word || n, ',' ORDER BY word)) FROM tally;

-- A row may not meet the work of an earlier one, unless it then does nothing.
INSERT INTO tally VALUES ('q', 1), ('q', 2) ON CONFLICT (word) DO UPDATE SET n = 0;
INSERT INTO tally VALUES ('a', 1), ('a', 2) ON CONFLICT (word) DO UPDATE SET n = 0;
INSERT INTO tally VALUES ('a', 1), ('a', 2) ON CONFLICT (word) DO UPDATE SET n = 0 WHERE excluded.n = 1;
INSERT INTO tally VALUES ('a', 1), ('a', 2) ON CONFLICT (word) DO UPDATE SET n = 0 WHERE excluded.n = 2 RETURNING *;
-- The proposed row and the updated row both pass the other constraints.
INSERT INTO tally VALUES ('a', NULL) ON CONFLICT DO NOTHING;
INSERT INTO tally VALUES ('a', 1000) ON CONFLICT (word) DO UPDATE SET n = 1;
INSERT INTO tally VALUES ('a', 1) ON CONFLICT (word) DO UPDATE SET n = 1000;
INSERT INTO tally SELECT 'a', NULL WHERE false ON CONFLICT DO NOTHING;
INSERT INTO tally VALUES ('a', 1) ON CONFLICT (word) DO UPDATE SET word = 'b';
INSERT INTO tally VALUES ('a', 1) ON CONFLICT (word) DO UPDATE SET word = excluded.word || 'a' RETURNING *;

-- Several keys, NULLs, and a replicated table.
CREATE TABLE person (id int UNIQUE, mail text UNIQUE, visits int DEFAULT 0) DISTRIBUTED REPLICATED;
INSERT INTO person VALUES (1, 'a'), (2, 'b'), (NULL, NULL);
INSERT INTO person VALUES (1, 'x'), (3, 'b'), (4, 'd'), (4, 'e'), (5, 'd'), (4, 'd'), (NULL, NULL), (NULL, NULL) ON CONFLICT DO NOTHING RETURNING *;
INSERT INTO person VALUES (9, 'a') ON CONFLICT (id) DO NOTHING;
INSERT INTO person VALUES (9, 'a'), (NULL, 'n'), (NULL, NULL), (NULL, NULL) ON CONFLICT (mail) DO UPDATE SET visits = person.visits + 1 RETURNING *;
-- The second is dropped for the first, which lets the third in.
INSERT INTO person VALUES (20, 'p'), (20, 'q'), (21, 'q') ON CONFLICT DO NOTHING;
-- expect: 0A000
INSERT INTO person VALUES (22, 'r'), (23, 'r'), (23, 's') ON CONFLICT DO NOTHING;
SELECT * FROM person ORDER BY id, mail;
CREATE TABLE cell (x int, y int, v int, UNIQUE NULLS NOT DISTINCT (x, y));
INSERT INTO cell VALUES (1, NULL, 1), (1, NULL, 2), (NULL, NULL, 3) ON CONFLICT (y, x) DO NOTHING;
INSERT INTO cell VALUES (1, NULL, 5), (2, NULL, 6) ON CONFLICT (x, y) DO UPDATE SET v = cell.v + excluded.v;
SELECT * FROM cell ORDER BY x;
CREATE TABLE keyless (a int);
INSERT INTO keyless VALUES (1), (1) ON CONFLICT DO NOTHING RETURNING a;

WITH added AS (INSERT INTO cell VALUES (1, NULL, 0), (3, 3, 0) ON CONFLICT (x, y) DO UPDATE SET v = -1 RETURNING x, v)
SELECT * FROM added ORDER BY x;
PREPARE bump AS INSERT INTO tally VALUES ($1, $2) ON CONFLICT (word) DO UPDATE SET n = tally.n + $2 RETURNING n;
EXECUTE bump ('p', 2);
EXECUTE bump ('p', 3);

-- Mistakes.
INSERT INTO keyless VALUES (1) ON CONFLICT (a) DO NOTHING;
INSERT INTO tally VALUES ('a') ON CONFLICT (nothing_like_it) DO NOTHING;
INSERT INTO tally VALUES ('a') ON CONFLICT (lower(word)) DO NOTHING;
INSERT INTO tally VALUES ('a') ON CONFLICT ON CONSTRAINT missing DO NOTHING;
INSERT INTO tally VALUES ('a') ON CONFLICT ON CONSTRAINT tally_n_check DO NOTHING;
INSERT INTO tally VALUES ('a') ON CONFLICT DO UPDATE SET n = 1;
INSERT INTO tally VALUES ('a') ON CONFLICT (word) DO UPDATE SET n = n + 1;
INSERT INTO tally VALUES ('a') ON CONFLICT (word) DO UPDATE SET n = 1 RETURNING excluded.n;
CREATE TABLE postponed (a int PRIMARY KEY DEFERRABLE);
INSERT INTO postponed VALUES (1) ON CONFLICT (a) DO NOTHING;
