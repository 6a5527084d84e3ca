-- Run once. It makes the warehouse's tables, and the functions that each night calls.

CREATE SCHEMA dw;
CREATE SCHEMA etl;

CREATE TABLE dw.delivery (
    waybill bigint,
    booked date,
    shipper_id int NOT NULL,
    status text NOT NULL,
    kilos numeric(9,2) CHECK (kilos > 0),
    PRIMARY KEY (waybill, booked)
)
WITH (appendonly = true, orientation = column, compresstype = zstd)
DISTRIBUTED BY (waybill)
PARTITION BY RANGE (booked) (PARTITION m2025_01 START (date '2025-01-01') END (date '2025-02-01'));

-- A slowly changing dimension: a shipper gets a new row whenever its name or its tier changes.
CREATE TABLE dw.shipper (
    shipper_key bigserial,
    shipper_id int,
    name text NOT NULL,
    tier text NOT NULL,
    valid_from date,
    valid_until date NOT NULL DEFAULT 'infinity',
    PRIMARY KEY (shipper_id, valid_from)
)
DISTRIBUTED BY (shipper_id);

CREATE FUNCTION dw.price(kilos numeric, tier text) RETURNS numeric LANGUAGE sql IMMUTABLE AS $$
    SELECT round(kilos * CASE tier WHEN 'gold' THEN 0.80 WHEN 'silver' THEN 0.90 ELSE 1.00 END, 2)
$$;

CREATE MATERIALIZED VIEW dw.monthly_revenue AS
SELECT date_trunc('month', d.booked)::date AS month, s.tier, count(*) AS deliveries, sum(dw.price(d.kilos, s.tier)) AS revenue
FROM dw.delivery d
JOIN dw.shipper s ON s.shipper_id = d.shipper_id AND d.booked >= s.valid_from AND d.booked < s.valid_until
GROUP BY 1, 2
DISTRIBUTED BY (month);

CREATE TABLE etl.loaded_night (night date PRIMARY KEY, merged bigint NOT NULL) DISTRIBUTED BY (night);
CREATE TABLE etl.reject (night date, file text, line int, reason text, content text) DISTRIBUTED RANDOMLY;

-- Adds the night's month if it is new, and drops the oldest months beyond those that are kept.
CREATE FUNCTION etl.roll_months(night date, kept int) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    first_day date := date_trunc('month', night);
    new_name text := 'm' || to_char(night, 'YYYY_MM');
    old_name text;
BEGIN
    IF NOT EXISTS (SELECT FROM pg_partitions WHERE schemaname = 'dw' AND tablename = 'delivery' AND partitionname = new_name) THEN
        EXECUTE format('ALTER TABLE dw.delivery ADD PARTITION %I START (%L) END (%L)', new_name, first_day, (first_day + interval '1 month')::date);
    END IF;
    FOR old_name IN
        SELECT partitionname FROM pg_partitions WHERE schemaname = 'dw' AND tablename = 'delivery' ORDER BY partitionrank DESC OFFSET kept
    LOOP
        RAISE NOTICE 'dropping the month %', old_name;
        EXECUTE format('ALTER TABLE dw.delivery DROP PARTITION %I', old_name);
    END LOOP;
END
$$;

CREATE FUNCTION etl.update_shippers(night date) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    UPDATE dw.shipper s SET valid_until = night
    FROM stage_shipper n
    WHERE n.shipper_id = s.shipper_id AND s.valid_until = 'infinity' AND (n.name, n.tier) IS DISTINCT FROM (s.name, s.tier);

    -- A new shipper's first row also covers whatever it booked earlier.
    INSERT INTO dw.shipper (shipper_id, name, tier, valid_from)
    SELECT n.shipper_id, n.name, n.tier, coalesce(known.until, '-infinity')
    FROM stage_shipper n
    LEFT JOIN (SELECT shipper_id, max(valid_until) AS until FROM dw.shipper GROUP BY 1) known USING (shipper_id)
    WHERE known.until IS DISTINCT FROM 'infinity';
END
$$;

CREATE FUNCTION etl.merge_deliveries(night date) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    merged bigint;
BEGIN
    MERGE INTO dw.delivery d
    USING (SELECT DISTINCT ON (waybill, booked) * FROM stage_scan ORDER BY waybill, booked, scan_id DESC) n
    ON d.waybill = n.waybill AND d.booked = n.booked
    WHEN MATCHED AND n.status = 'cancelled' THEN DELETE
    WHEN MATCHED THEN UPDATE SET status = n.status, kilos = n.kilos
    WHEN NOT MATCHED AND n.status <> 'cancelled' THEN INSERT VALUES (n.waybill, n.booked, n.shipper_id, n.status, n.kilos);
    GET DIAGNOSTICS merged = ROW_COUNT;
    INSERT INTO etl.loaded_night VALUES (night, merged);
    RETURN merged;
END
$$;
