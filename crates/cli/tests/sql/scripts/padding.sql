-- A char(n) keeps its blanks when it is mixed with text of other lengths, and they never count in a comparison.
CREATE TABLE codes (id int, short char(3), long char(6), free text, loose varchar(6)) DISTRIBUTED BY (short);
INSERT INTO codes VALUES (1, 'a', 'a', 'a ', 'a '), (2, NULL, 'a', 'a', 'a'), (3, 'bc', NULL, NULL, 'bc  '),
    (4, NULL, NULL, ' d ', NULL), (5, E'a\t', 'é', '', ''), (6, '', 'bc', 'bc', 'x');

SELECT id, coalesce(short, long), coalesce(short, 'none '), coalesce(short, free), coalesce(free, short),
    coalesce(loose, long), CASE WHEN id < 3 THEN free ELSE long END, CASE WHEN id < 3 THEN long ELSE free END FROM codes;
SELECT id, greatest(short, 'b '), least(long, 'b', short) FROM codes WHERE id > 1;
SELECT id, nullif(coalesce(short, long), 'a '), nullif(loose, short), nullif(short, 'bc '), nullif('a  ', short),
    nullif(coalesce(short, long), free), lag(short, 1, 'first ') OVER (ORDER BY id) FROM codes;
SELECT short FROM codes UNION ALL SELECT long FROM codes UNION ALL SELECT 'x ';
SELECT short::bytea, short::bpchar, free::bpchar, 'x  '::bpchar, char 'y ' FROM codes;

CREATE VIEW mixed AS SELECT id, coalesce(short, long, free) AS code FROM codes;
SELECT id, code::text, code::varchar, code::char(4), code || '|', concat(code, '|'), length(code), octet_length(code),
    upper(code), code LIKE 'a', code LIKE 'a %', code ~ ' $', 'a' LIKE code, position(' ' IN code),
    quote_literal(code), format('%s|%L', code, code) FROM mixed;
SELECT id, code = 'a', code = 'a     ', code = 'a '::text, code = 'a '::varchar, code > 'a', code IN ('bc', 'x'),
    code IS DISTINCT FROM 'a', CASE code WHEN 'a ' THEN 1 END FROM mixed;
SELECT a.id, b.id FROM mixed a JOIN mixed b USING (code);
SELECT m.id, c.id FROM mixed m JOIN codes c ON m.code = c.short;
SELECT m.id, c.id FROM mixed m JOIN codes c ON m.code = c.loose;
SELECT id FROM codes WHERE long IN (SELECT code FROM mixed) AND short <= ALL (SELECT code FROM mixed WHERE id < 3);

-- Which of a group's equal values is shown is not defined, so these show them as text.
SELECT code::text, count(*), (SELECT count(*) FROM codes WHERE long = code) FROM mixed GROUP BY code;
SELECT code, count(*), grouping(code) FROM mixed WHERE id > 1 GROUP BY ROLLUP (code);
SELECT code::text FROM (SELECT DISTINCT code FROM mixed) s;
SELECT DISTINCT code FROM mixed WHERE id > 1 ORDER BY 1;
SELECT DISTINCT ON (code) code, id FROM mixed ORDER BY code, id DESC;
SELECT code, id FROM mixed ORDER BY code, id DESC;
SELECT id, rank() OVER (ORDER BY code), count(*) OVER (PARTITION BY code) FROM mixed;
SELECT count(DISTINCT code), max(code), string_agg(id::text, ',' ORDER BY code, id DESC) FROM mixed;
SELECT min(code), percentile_disc(0) WITHIN GROUP (ORDER BY code) FROM mixed WHERE id IN (2, 5);
SELECT short::text FROM (SELECT short FROM codes UNION SELECT long FROM codes) s;
SELECT short::text FROM (SELECT short FROM codes INTERSECT SELECT long FROM codes) s;
SELECT short FROM codes EXCEPT SELECT long FROM codes;
-- expect: 0A000
SELECT mode() WITHIN GROUP (ORDER BY code) FROM mixed;

CREATE TABLE kept AS SELECT code, id FROM mixed DISTRIBUTED BY (code);
SELECT * FROM kept WHERE code = 'a';
SELECT a.id, b.id FROM kept a JOIN codes b ON a.code = b.short;
SELECT code::text, count(*) FROM kept GROUP BY code;
WITH RECURSIVE r(code) AS (SELECT short FROM codes UNION SELECT short FROM codes JOIN r ON long = code) SELECT * FROM r;
WITH RECURSIVE r(code) AS (SELECT short FROM codes UNION SELECT long FROM codes JOIN r ON long = code) SELECT * FROM r;

-- A name has no padding, but a "char" takes a blank if that comes first.
SELECT id, short::bpchar::name, coalesce(long, free::name), short IN ('a ', 'b'::name), short::"char" FROM codes;
