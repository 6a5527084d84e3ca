-- A `nextval` that follows a statement counts its calls. Where there is only a `setval`, the statement may leave a gap.
CREATE SEQUENCE s;
CREATE SEQUENCE z;
CREATE TABLE o (id int, k int);
CREATE TABLE i (id int);
INSERT INTO o SELECT id, id % 3 + 1 FROM generate_series(1, 45) id;
INSERT INTO i VALUES (1), (2), (3);

-- The condition of a left join draws for the outer rows in their order, whatever other joins there are.
SELECT id, (SELECT count(b.id) FROM i a LEFT JOIN i b ON b.id = a.id AND nextval('s') + a.id - b.id <= 20 LEFT JOIN i c ON c.id = b.id WHERE a.id = q.k) FROM (SELECT * FROM o ORDER BY md5(id::text)) q;
SELECT nextval('s'), setval('s', 1, false);
SELECT id, (SELECT count(b.id) FROM i a LEFT JOIN i b ON b.id = a.id AND nextval('s') + a.id - b.id <= 20 JOIN i c ON c.id = a.id WHERE a.id = q.k AND c.id > 0) FROM (SELECT * FROM o ORDER BY md5(id::text)) q;
SELECT nextval('s'), setval('s', 1, false);
SELECT id, (SELECT count(b.id) FROM i c JOIN i a ON c.id = a.id LEFT JOIN i b ON b.id = a.id AND nextval('s') + a.id - b.id <= 20 WHERE c.id = q.k) FROM (SELECT * FROM o ORDER BY md5(id::text)) q;
SELECT nextval('s'), setval('s', 1, false);
SELECT id, (SELECT count(b.id) FROM i a LEFT JOIN i b ON b.id = a.id AND nextval('s') + a.id - b.id <= 20 WHERE b.id = q.k) FROM (SELECT * FROM o ORDER BY md5(id::text)) q;
SELECT nextval('s'), setval('s', 1, false);
SELECT id, (SELECT count(b.id) FROM i a LEFT JOIN i b ON b.id = a.id AND nextval('s') + a.id - b.id <= 20 WHERE a.id = q.k AND coalesce(b.id, 0) < 3) FROM (SELECT * FROM o ORDER BY md5(id::text)) q;
SELECT nextval('s'), setval('s', 1, false);
SELECT id, (SELECT count(b.id) FROM i a LEFT JOIN i b ON b.id = a.id AND b.id = q.k AND nextval('s') + a.id - b.id <= 20) FROM (SELECT * FROM o ORDER BY md5(id::text)) q;
SELECT nextval('s'), setval('s', 1, false);
SELECT id, (SELECT count(b.id) FROM (SELECT * FROM i WHERE id = q.k) a LEFT JOIN i b ON b.id = a.id AND nextval('s') + a.id - b.id <= 20) FROM (SELECT * FROM o ORDER BY md5(id::text)) q;
SELECT nextval('s'), setval('s', 1, false);
SELECT id, (SELECT count(b.id) FROM i b RIGHT JOIN i a ON b.id = a.id AND nextval('s') + a.id - b.id <= 20 LEFT JOIN i c ON c.id = b.id WHERE a.id = q.k) FROM (SELECT * FROM o ORDER BY md5(id::text)) q;
SELECT nextval('s'), setval('s', 1, false);
SELECT id, (SELECT count(b.id) FROM i a LEFT JOIN (SELECT id, nextval('z') FROM i) b ON b.id = a.id AND nextval('s') + a.id - b.id <= 20 WHERE a.id = q.k) FROM (SELECT * FROM o ORDER BY md5(id::text)) q;
SELECT setval('z', 45);
SELECT nextval('s'), setval('s', 1, false);
SELECT id, (SELECT count(b.id) FROM i a LEFT JOIN (SELECT id, random() r FROM i) b ON b.id = a.id AND r < 2 AND nextval('s') + a.id - b.id <= 20 WHERE a.id = q.k) FROM (SELECT * FROM o ORDER BY md5(id::text)) q;
SELECT nextval('s'), setval('s', 1, false);
SELECT id, (SELECT count(b.id) + count(c.id) FROM i a LEFT JOIN i b ON b.id = a.id AND nextval('s') + a.id - b.id <= 20 LEFT JOIN i c ON c.id = a.id AND nextval('z') + a.id - c.id > 0 WHERE a.id = q.k) FROM (SELECT * FROM o ORDER BY md5(id::text)) q;
SELECT nextval('s'), setval('s', 1, false);
SELECT id, (SELECT count(b.id) FROM i a LEFT JOIN i b ON b.id = a.id AND nextval('s') + a.id - b.id <= 20 LEFT JOIN i c ON c.id = b.id WHERE a.id = (SELECT max(id) FROM i WHERE id <= q.k)) FROM (SELECT * FROM o ORDER BY md5(id::text)) q;
SELECT nextval('s'), setval('s', 1, false);
