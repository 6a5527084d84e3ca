-- Loads one night: psql -v night=2025-01-30 -f night.sql
--
-- The load is one transaction, so analysts see all of a night or none of it. After any failure, run it again.

\set ON_ERROR_STOP on
\set scans 'gpfdist://etl:8081/inbound/' :night '/scans_*.csv.gz'
\set shippers 'gpfdist://etl:8081/inbound/' :night '/shippers.txt'
\set export 'outbound/revenue_' :night '.parquet'

BEGIN;
LOCK TABLE etl.loaded_night IN EXCLUSIVE MODE;
SELECT NOT EXISTS (SELECT FROM etl.loaded_night WHERE night = :'night') AS is_new \gset
\if :is_new
    \echo Reading the files
    SET LOCAL datestyle = 'ISO, DMY';

    CREATE EXTERNAL TABLE etl.ext_scan (scan_id bigint, waybill bigint, booked date, shipper_id int, status text, kilos numeric(9,2))
    LOCATION (:'scans') FORMAT 'csv' (HEADER)
    LOG ERRORS SEGMENT REJECT LIMIT 1 PERCENT;

    CREATE EXTERNAL TABLE etl.ext_shipper (shipper_id int, name text, tier text)
    LOCATION (:'shippers') FORMAT 'text' (DELIMITER '|') ENCODING 'LATIN1';

    CREATE TEMP TABLE stage_scan ON COMMIT DROP AS SELECT * FROM etl.ext_scan DISTRIBUTED BY (waybill);
    CREATE TEMP TABLE stage_shipper ON COMMIT DROP AS SELECT * FROM etl.ext_shipper DISTRIBUTED BY (shipper_id);
    INSERT INTO etl.reject SELECT :'night', filename, linenum, errmsg, rawdata FROM gp_read_error_log('etl.ext_scan');
    DROP EXTERNAL TABLE etl.ext_scan, etl.ext_shipper;

    \echo Merging
    SELECT etl.roll_months(:'night', kept => 3);
    SELECT etl.update_shippers(:'night');
    SELECT etl.merge_deliveries(:'night') AS merged;

    \echo Summing up
    REFRESH MATERIALIZED VIEW dw.monthly_revenue;
\endif
COMMIT;

\echo Exporting
COPY (SELECT * FROM dw.monthly_revenue ORDER BY month, tier) TO :'export' (FORMAT parquet);
