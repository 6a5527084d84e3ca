-- Joins off their distribution keys, for shuffle.py. The setup is given ${rows}.
-- name: setup
CREATE TABLE entry AS
SELECT n AS entry_id, n * 2654435761 % 1000000007 * 1000003 AS sparse, 'DOC-' || n * 48271 % 2147483647 || '-X' AS document,
       CAST(md5(CAST(n AS text)) AS uuid) AS token, CAST(n * 7919 % 90001 AS integer) AS cents, CAST(n % 1000 AS integer) AS lot
FROM generate_series(CAST(0 AS bigint), ${rows} - 1) n DISTRIBUTED BY (entry_id);
CREATE TABLE posting AS
SELECT entry_id * 7 AS posting_id, sparse, document, token, cents / 2 AS cents, lot FROM entry WHERE entry_id % 7 < 4 DISTRIBUTED BY (posting_id);
CREATE TABLE account AS
SELECT n AS account_id, CAST(n % 997 AS integer) AS branch FROM generate_series(CAST(0 AS bigint), ${rows} / 6) n DISTRIBUTED BY (account_id);
CREATE TABLE vendor AS
SELECT token, document, lot % 13 AS region FROM entry WHERE entry_id % 100 = 0 DISTRIBUTED BY (document);
-- name: sparse_key
SELECT count(*), sum(e.cents - p.cents) FROM entry e JOIN posting p ON p.sparse = e.sparse;
-- name: text_key
SELECT count(*), sum(e.cents - p.cents) FROM entry e JOIN posting p ON p.document = e.document;
-- name: uuid_key
SELECT count(*), sum(e.cents - p.cents) FROM entry e JOIN posting p ON p.token = e.token;
-- name: text_anti
SELECT count(*), sum(cents) FROM entry e WHERE NOT EXISTS (SELECT FROM posting p WHERE p.document = e.document);
-- name: three_way
SELECT count(*), sum(e.cents - p.cents + a.branch) FROM entry e JOIN posting p ON p.sparse = e.sparse JOIN account a ON a.account_id = p.sparse % (${rows} / 6);
-- name: dense_dimension
SELECT count(*), sum(e.cents % (1 + a.branch)) FROM entry e JOIN account a ON a.account_id = e.sparse % (${rows} / 6);
-- name: uuid_dimension
SELECT count(v.region), sum(e.cents * v.region) FROM entry e LEFT JOIN vendor v ON v.token = e.token;
