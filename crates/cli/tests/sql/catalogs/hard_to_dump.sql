-- Definitions that a dump can keep only by way of labels, options or dependencies.
CREATE TABLE sale (id bigserial, day date, region text, size varchar(2), price int DEFAULT 5) DISTRIBUTED BY (id) PARTITION BY RANGE (day)
    SUBPARTITION BY LIST (region) SUBPARTITION TEMPLATE (SUBPARTITION "Eu" VALUES ('de', 'it''s', NULL), DEFAULT SUBPARTITION other)
    SUBPARTITION BY RANGE (size) SUBPARTITION TEMPLATE (END ('az') INCLUSIVE, START ('az') EXCLUSIVE)
    (START (date '2025-11-01') END (date '2025-12-01'));
INSERT INTO sale (day, region, size) VALUES ('2025-11-02', 'de', 'az'), ('2025-11-03', 'us', 'b');

CREATE TABLE shift (id int, at time(1), note text DEFAULT 'none') PARTITION BY RANGE (at)
    (START ('00:00') END ('11:59:59.9') INCLUSIVE, START ('11:59:59.9') EXCLUSIVE END ('24:00') INCLUSIVE);
CREATE TABLE staging (note text NOT NULL, at time(1), id int CHECK (id > 0));
INSERT INTO shift VALUES (1, '11:59:59.9'), (2, '24:00');
ALTER TABLE shift EXCHANGE PARTITION FOR ('01:00') WITH TABLE staging;
ALTER TABLE shift_1_prt_2 ADD CONSTRAINT later CHECK (id > 2) NOT VALID;
ALTER TABLE shift_1_prt_2 ALTER note DROP DEFAULT;
CREATE INDEX ON staging (id);

CREATE TABLE shipper (id int PRIMARY KEY, name text CHECK (name <> '') NO INHERIT);
INSERT INTO shipper VALUES (1, 'a');
CREATE VIEW named AS SELECT id, name, count(*) FROM shipper GROUP BY id;
CREATE MATERIALIZED VIEW summary AS SELECT * FROM named DISTRIBUTED BY (name);
CREATE UNIQUE INDEX ON summary (name);
CREATE FUNCTION all_named() RETURNS SETOF summary LANGUAGE sql AS 'SELECT * FROM public.summary';
CREATE UNLOGGED TABLE scratch (id int GENERATED ALWAYS AS IDENTITY, n serial);

CREATE EXTERNAL TABLE incoming (id int, "Note" text) LOCATION ('a''b=*.csv', 'c.csv')
    FORMAT 'csv' (HEADER DELIMITER '|' NULL '' ESCAPE E'\\' FORCE NOT NULL id, "Note" FILL MISSING FIELDS)
    ENCODING 'UTF8' LOG ERRORS SEGMENT REJECT LIMIT 5 PERCENT;
CREATE WRITABLE EXTERNAL TABLE outgoing (id int DEFAULT 1) LOCATION ('out') FORMAT 'csv' (FORCE QUOTE *) DISTRIBUTED BY (id);
CREATE VIEW arrivals AS SELECT id FROM incoming;
COMMENT ON TABLE incoming IS 'each night';
GRANT SELECT ON incoming TO PUBLIC;
CREATE VIEW widened AS SELECT id FROM shipper JOIN (SELECT 1::bigint AS id) other USING (id) FULL JOIN (SELECT 1.5 AS id) third USING (id);
