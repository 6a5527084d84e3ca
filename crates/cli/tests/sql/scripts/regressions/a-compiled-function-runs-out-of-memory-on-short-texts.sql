-- Rows that have left a loop keep no values of those that go on, and many long variables make the batches smaller.
CREATE TABLE remark AS SELECT n, repeat(md5(n::text), 12) AS body FROM generate_series(1, 9000) n DISTRIBUTED BY (n);
CREATE FUNCTION rounds(body text, n int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE done int := 0; BEGIN WHILE done < n LOOP done := done + 1 + (body = '')::int; END LOOP; RETURN done; END $$;
SELECT sum(rounds(repeat(body, 4), n % 150)) FROM remark;
CREATE FUNCTION rounds_to_error(body text, n int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    LOOP n := n - 1 + 0 / n; END LOOP;
EXCEPTION WHEN division_by_zero THEN RETURN octet_length(body);
END $$;
SELECT sum(rounds_to_error(repeat(body, 4), n % 150)) FROM remark;
CREATE FUNCTION copies(body text) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
    a text := repeat(body, 150); b text := a || 'b'; c text := a || 'c'; d text := a || 'd'; e text := a || 'e'; f text := a || 'f';
    g text := a || 'g'; h text := a || 'h'; i text := a || 'i'; j text := a || 'j'; k text := a || 'k'; l text := a || 'l';
    m text := a || 'm'; n text := a || 'n'; o text := a || 'o'; p text := a || 'p'; q text := a || 'q'; r text := a || 'r';
BEGIN RETURN num_nonnulls(a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r); END $$;
SELECT sum(copies(md5(n::text))) FROM remark;
