-- A function that is called for each row is refused (0A000) if it has PERFORM ... GROUP BY ... HAVING sum(a float or an interval),
-- though it has no handler and nothing overflows. It used to run, so a view that calls it breaks at an upgrade.
-- Promise: docs/functions.md lists what sends a function to the coordinator: such a sum "counts only if the handler would catch its overflow".
-- Cause: `later_rows_can_fail` in crates/sql/src/routine/compiled.rs counts the overflow of a sum, and crates/plpgsql/src/compiler.rs refuses such a PERFORM.
-- Control: the first function, which sums integers, agrees.
CREATE TABLE load (truck int, day int, pallets int, tons float8, hours interval);
INSERT INTO load VALUES (1, 1, 30, 30, '6 hours'), (1, 1, 20, 20, '5 hours'), (2, 1, 5, 5, '1 hour');
CREATE FUNCTION was_full(wanted int) RETURNS bool LANGUAGE plpgsql STABLE AS $$
BEGIN
    PERFORM 1 FROM load WHERE truck = wanted GROUP BY day HAVING sum(pallets) > 40;
    RETURN FOUND;
END $$;
SELECT truck, was_full(truck) FROM load;
CREATE FUNCTION was_overloaded(wanted int) RETURNS bool LANGUAGE plpgsql STABLE AS $$
BEGIN
    PERFORM 1 FROM load WHERE truck = wanted GROUP BY day HAVING sum(tons) > 40;
    RETURN FOUND;
END $$;
SELECT truck, was_overloaded(truck) FROM load;
CREATE FUNCTION was_overworked(wanted int) RETURNS bool LANGUAGE plpgsql STABLE AS $$
BEGIN
    PERFORM 1 FROM load WHERE truck = wanted GROUP BY day HAVING sum(hours) > '10 hours';
    RETURN FOUND;
END $$;
SELECT truck, was_overworked(truck) FROM load;
-- Nor does a handler for OTHERS have such a sum refused.
CREATE FUNCTION summary(wanted int) RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE weight float8; spent interval;
BEGIN
    SELECT sum(tons), sum(hours) INTO weight, spent FROM load WHERE truck = wanted;
    RETURN weight || ' ' || (spent > '2 hours');
EXCEPTION WHEN OTHERS THEN RETURN NULL;
END $$;
SELECT truck, summary(truck) FROM load;
