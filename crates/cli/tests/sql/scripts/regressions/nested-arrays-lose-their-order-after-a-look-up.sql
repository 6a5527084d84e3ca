-- An aggregate took the elements of one array in order, but not those of the arrays within it, once a look-up had moved them.
CREATE TABLE article (id int PRIMARY KEY, name text) DISTRIBUTED BY (id);
INSERT INTO article SELECT i, 'article ' || i FROM generate_series(1, 100000) i;
CREATE TABLE invoice (id int, sections jsonb) DISTRIBUTED BY (id);
INSERT INTO invoice SELECT i, jsonb_build_array(array[9, 6, 3, i], array[1, 8, 5, 2], array[i + 7, 4]) FROM generate_series(1, 5) i;
ANALYZE;

SELECT id, (SELECT string_agg((SELECT name FROM article a WHERE a.id = line::int), ', ')
            FROM jsonb_array_elements(sections) section, jsonb_array_elements(section) line) FROM invoice;
SELECT id, ARRAY(SELECT (SELECT name FROM article a WHERE a.id = line::int)
                 FROM jsonb_array_elements(sections) section LEFT JOIN LATERAL jsonb_array_elements(section) line ON true) FROM invoice;
SELECT array_agg((SELECT name FROM article WHERE id = x * 10 + y)) FROM generate_series(1, 5) x, generate_series(x, 1, -1) y;
SELECT (SELECT name FROM article WHERE id = y::int), row_number() OVER ()
FROM (VALUES ('7,2,9'), ('4,1')) list(x), unnest(string_to_array(x, ',')) y;
