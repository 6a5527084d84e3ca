-- A call with constant arguments that would never end does no harm if no row needs it.
CREATE TABLE contract (id int, is_split boolean, parts int);
INSERT INTO contract VALUES (1, false, 1), (2, false, 1);
CREATE FUNCTION instalments(total int, step int) RETURNS int LANGUAGE plpgsql AS $$
DECLARE n int := 0;
BEGIN WHILE total > 0 LOOP total := total - step; n := least(n + 1, 1000); END LOOP; RETURN n; EXCEPTION WHEN OTHERS THEN RETURN -1; END $$;
CREATE FUNCTION steps(step int) RETURNS int LANGUAGE plpgsql STABLE SET timezone = 'Asia/Tokyo' AS $$
BEGIN
    LOOP PERFORM count(*) FROM contract; EXIT WHEN step > 0; END LOOP;
    RETURN step;
EXCEPTION WHEN OTHERS THEN RETURN -1;
END $$;
SET timezone = 'UTC';
BEGIN;
UPDATE contract SET parts = CASE WHEN is_split THEN instalments(12, 0) ELSE coalesce(parts, steps(0)) + instalments(12, 4) END RETURNING *;
SHOW timezone;
COMMIT;
INSERT INTO contract SELECT id, true, instalments(12, 0) FROM contract WHERE is_split;
RESET timezone;
