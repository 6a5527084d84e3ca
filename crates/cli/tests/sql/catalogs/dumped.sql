-- What a dump must carry, beyond freight.sql.
CREATE TABLE customer (id serial PRIMARY KEY, name text NOT NULL, profile jsonb DEFAULT '{}', raw json);
INSERT INTO customer (name, profile, raw) VALUES (E'tab\tand\nline', '{"b": [1.50], "a": "\n"}', ' {"a":1, "a":2}'), ('naïve', NULL, NULL);
CREATE TABLE booking (id int, day date, customer int REFERENCES customer) PARTITION BY RANGE (day);
CREATE TABLE booking_jan PARTITION OF booking FOR VALUES FROM ('2024-01-01') TO ('2024-02-01');
CREATE TABLE booking_rest PARTITION OF booking DEFAULT;
INSERT INTO booking VALUES (1, '2024-01-05', 1), (2, '2025-01-05', 2);
CREATE TABLE billing.line (id bigint GENERATED ALWAYS AS IDENTITY (START 10), amount numeric(12,2) CHECK (amount > 0), UNIQUE (id));
INSERT INTO billing.line (amount) VALUES (1.5);
CREATE SEQUENCE ticket INCREMENT 5 MAXVALUE 1000 CYCLE;
SELECT setval('ticket', 101);
GRANT USAGE ON SEQUENCE ticket TO loader;
CREATE VIEW busy AS SELECT c.name, c.profile ->> 'a' AS a, count(*) AS n FROM customer c JOIN booking b ON b.customer = c.id GROUP BY 1, 2;
CREATE VIEW billing.all_busy AS SELECT name FROM busy UNION SELECT route FROM heavy;
INSERT INTO scan VALUES (1, '2024-02-02', 'oslo'), (2, NULL, NULL);
