-- A subquery can tell apart outer values that are equal. The inequality beneath each aggregate calls for a domain.
CREATE TABLE o (id int, n numeric, f float8, i interval) DISTRIBUTED BY (id);
INSERT INTO o VALUES (1, 0, 0, '1 day'), (2, 0.00, '-0', '24 hours'), (3, 0.0, 0, '24 hours'), (4, NULL, NULL, NULL), (5, 0, '-0', '1 day');
SELECT id, (SELECT max(u.id || ':' || o.n) FROM o u WHERE u.id > o.n) FROM o ORDER BY 1;
SELECT id, (SELECT max(u.id || ':' || o.f) FROM o u WHERE u.id > o.f) FROM o ORDER BY 1;
SELECT id, (SELECT max(extract(day FROM o.i) + u.id) FROM o u WHERE u.id * interval '1 hour' < o.i) FROM o ORDER BY 1;
SELECT id, (SELECT max(u.id || a::text) FROM o u WHERE u.id > a[1]) FROM (SELECT id, ARRAY[n] AS a FROM o) o ORDER BY 1;
SELECT id, (SELECT max(u.id || ':' || g.n) FROM o u WHERE u.id > g.n) FROM (SELECT id, sum(n) AS n FROM o GROUP BY id) g ORDER BY 1;
SELECT id FROM o WHERE EXISTS (SELECT FROM o u WHERE u.id > o.n HAVING max(u.id + o.n)::text = '5.00');
