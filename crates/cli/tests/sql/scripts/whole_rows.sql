-- A whole row is NULL where an outer join found none, whichever joins come after the place where it is used.
CREATE TABLE a (id int, n text) DISTRIBUTED BY (id);
INSERT INTO a VALUES (1, 'x'), (2, NULL), (NULL, NULL), (3, 'z');
SELECT to_json(y)::text, to_json(z)::text FROM a x LEFT JOIN a y ON x.id = y.id + 1 FULL JOIN a z ON y::text = z::text;
SELECT count(*) FROM a w LEFT JOIN (a x LEFT JOIN a y ON x.id = y.id + 1) ON w.id = x.id AND to_json(y) IS NULL WHERE x.id IS NOT NULL;
SELECT w.id, j FROM a x LEFT JOIN a y ON x.id = y.id + 1 CROSS JOIN LATERAL (SELECT to_json(y)::text j) l RIGHT JOIN a w ON w.id = x.id;
SELECT count(*), count(y::text) FROM a x LEFT JOIN a y ON x.id = y.id + 1 LEFT JOIN a z ON y::text = z::text RIGHT JOIN a w ON w.id = x.id WHERE z::text IS NOT NULL;
-- expect: 0A000
SELECT to_json(j) FROM a x LEFT JOIN (a y JOIN a z USING (id)) j ON false;
-- So is a row of a set that has ended.
SELECT jsonb_each('{"a": null}'), jsonb_array_elements('[1, 2]');
SELECT a::text FROM json_to_record('{"a": "x\u0041"}') t (a json);
