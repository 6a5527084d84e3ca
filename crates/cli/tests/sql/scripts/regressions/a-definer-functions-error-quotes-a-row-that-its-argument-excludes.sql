-- A SECURITY DEFINER function that is called for each row fails with an error that quotes a row which it would never read for those arguments.
-- `setting` holds ids under some keys, and an IBAN under another. The function accepts only the first kind of key, and joins their values
-- to `depot`. A role without any right on the table calls it for a list of allowed keys, and gets 22P02, "invalid input syntax for type
-- integer", with the IBAN. Called with each key as a constant, or in PostgreSQL, it gives the counts.
CREATE ROLE clerk;
CREATE TABLE setting (customer int, key text, value text);
INSERT INTO setting SELECT n, 'home_depot', n FROM generate_series(1, 500) n;
INSERT INTO setting SELECT n, 'spare_depot', 2 * n FROM generate_series(1, 500) n;
INSERT INTO setting SELECT n, 'iban', 'DE89 3704 0044 0532 0' || n FROM generate_series(1, 500) n;
CREATE TABLE depot AS SELECT generate_series(1, 10) AS id;
ANALYZE;
CREATE FUNCTION customers_with(wanted text) RETURNS bigint LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = public, pg_temp AS $$
BEGIN
    IF wanted NOT IN ('home_depot', 'spare_depot') THEN
        RAISE 'that key is private';
    END IF;
    RETURN (SELECT count(*) FROM setting JOIN depot ON value::int = depot.id WHERE key = wanted);
END $$;

SET ROLE clerk;
SELECT value FROM setting;
-- The control.
SELECT customers_with('home_depot'), customers_with('spare_depot');
SELECT key, customers_with(key) FROM (VALUES ('home_depot'), ('spare_depot')) wanted (key);
SELECT key, customers_with(key) FROM unnest(ARRAY['home_depot', 'spare_depot']) key;
