-- What the clients look at. PostgreSQL respells defaults and constraints and Ledgerline does not, so these are written
-- as PostgreSQL would spell them.
CREATE ROLE analysts;
CREATE ROLE ana LOGIN CONNECTION LIMIT 5 IN ROLE analysts;
CREATE ROLE loader LOGIN CREATEROLE NOINHERIT VALID UNTIL '2040-01-01 00:00+00';
CREATE SCHEMA billing AUTHORIZATION loader;
CREATE TABLE shipment (
    id bigint NOT NULL, kg numeric(6,2) DEFAULT 1.5, route varchar(20) DEFAULT 'none'::character varying, note text,
    sent timestamp(3) with time zone DEFAULT now(), due date, is_paid boolean NOT NULL DEFAULT false, code char(3),
    tag uuid, scan bytea, rate double precision, transit interval, legs smallint CHECK (legs > 0), stops integer[],
    CONSTRAINT sane CHECK (id < 1000 AND legs < 10)
);
CREATE TABLE "Odd Name" ("select" integer, gone integer, "a.b" real, at time);
ALTER TABLE "Odd Name" DROP COLUMN gone;
CREATE TABLE billing.invoice (id integer NOT NULL, total numeric);
CREATE TABLE billing.secret (pin integer);
CREATE VIEW heavy AS SELECT id, kg, kg * 2 AS doubled, route FROM shipment WHERE kg > 100;
ALTER TABLE billing.invoice OWNER TO loader;
ALTER SCHEMA public OWNER TO ledgerline;
GRANT USAGE ON SCHEMA billing TO analysts;
GRANT SELECT ON shipment, billing.invoice TO analysts;
GRANT INSERT, UPDATE ON shipment TO loader;
GRANT SELECT ON heavy TO PUBLIC;
ALTER DEFAULT PRIVILEGES IN SCHEMA billing GRANT SELECT ON TABLES TO analysts;
COMMENT ON TABLE shipment IS 'One for each waybill';
COMMENT ON COLUMN shipment.kg IS 'Gross';
COMMENT ON CONSTRAINT sane ON shipment IS 'Catches typos';
COMMENT ON VIEW heavy IS 'Needs a forklift';
COMMENT ON SCHEMA billing IS 'Money';
COMMENT ON SCHEMA public IS 'Freight';
COMMENT ON ROLE ana IS 'Finance';
INSERT INTO shipment (id, kg, sent, due, legs) VALUES (1, 250, '2025-03-01 12:00+00', '2025-03-04', 2), (2, NULL, NULL, NULL, NULL);
CREATE TABLE scan (id int NOT NULL, day date, hub text) PARTITION BY RANGE (day);
CREATE TABLE scan_jan PARTITION OF scan FOR VALUES FROM ('2024-01-01') TO ('2024-02-01');
CREATE TABLE scan_feb PARTITION OF scan FOR VALUES FROM ('2024-02-01') TO ('2024-03-01') PARTITION BY LIST (hub);
CREATE TABLE scan_feb_oslo PARTITION OF scan_feb FOR VALUES IN ('oslo', 'bergen');
CREATE TABLE scan_rest PARTITION OF scan DEFAULT;
