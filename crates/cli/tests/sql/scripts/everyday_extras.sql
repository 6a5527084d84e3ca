-- regexp_matches, TABLESAMPLE, Greenplum's own functions, and case beyond ASCII.
CREATE TABLE notes (id int, s text) DISTRIBUTED BY (id);
INSERT INTO notes VALUES (1, 'k1=v1;k2=;k3=v3'), (2, 'ÉCOLE straße İı ǆungla ᾳΣ'), (3, ''), (4, NULL), (5, 'éa-ÉB 1é');
SELECT id, regexp_matches(s, '(\w+)=(\w+)?', 'g') FROM notes;
SELECT id, m, m[1] FROM notes, regexp_matches(s, 'K\d|$', 'i') m;
SELECT id, m.* FROM notes, regexp_matches(s, '\d*', 'g') WITH ORDINALITY m ORDER BY id, ordinality;
SELECT (regexp_matches(s, '(\w)\d', 'g'))[1], count(*) FROM notes GROUP BY 1 ORDER BY 1;
SELECT regexp_matches('a', 'a', 'z');
SELECT regexp_matches(1, 'a');

CREATE TABLE many (id int, same int) DISTRIBUTED BY (id);
INSERT INTO many SELECT n % 2, 7 FROM generate_series(1, 4000) n;
SELECT count(*) BETWEEN 700 AND 1300 FROM many TABLESAMPLE BERNOULLI (25);
SELECT count(*) BETWEEN 700 AND 1300 FROM many m TABLESAMPLE BERNOULLI (50) REPEATABLE (1) WHERE m.id = 1;
SELECT (SELECT count(*) FROM many TABLESAMPLE SYSTEM (40) REPEATABLE (2.5)) = (SELECT count(*) FROM many TABLESAMPLE SYSTEM (40) REPEATABLE (2.5));
SELECT p, (SELECT count(*) FROM many TABLESAMPLE SYSTEM (p)) FROM (VALUES (0), (100)) t (p) ORDER BY p;
SELECT * FROM many TABLESAMPLE SYSTEM (101);
SELECT * FROM many TABLESAMPLE SYSTEM (NULL);
SELECT * FROM many TABLESAMPLE SYSTEM (1) REPEATABLE (NULL);
SELECT * FROM many TABLESAMPLE other (1);
WITH w AS (SELECT 1) SELECT * FROM w TABLESAMPLE SYSTEM (1);

SELECT id, lower(s COLLATE "C.utf8"), upper(s COLLATE "C.utf8"), initcap(s COLLATE "C.utf8"), lower(s), lower(s) COLLATE "C.utf8" FROM notes ORDER BY id;
SELECT id, s COLLATE "C.utf8" ILIKE 'é%', s NOT ILIKE '%éb%' COLLATE "C.utf8", upper(lower(s COLLATE "C.utf8") || 'é'), upper(length(s COLLATE "C.utf8") || 'é') FROM notes ORDER BY id;
SELECT id, upper(folded), upper(s), upper(folded COLLATE "C") FROM (SELECT *, lower(s COLLATE "C.utf8") AS folded FROM notes) t ORDER BY folded;
CREATE TABLE folded AS SELECT lower(s COLLATE "C.utf8") COLLATE "default" AS s FROM notes;
SELECT upper(s) FROM folded;
CREATE TABLE collated AS SELECT lower(s COLLATE "C.utf8") AS s FROM notes;
SELECT upper(max(s COLLATE "C.utf8")) FROM notes;
SELECT s COLLATE "C.utf8" ~* 'é' FROM notes;
