-- A function with SECURITY DEFINER or SET search_path is bound with its own role and path, and runs for each row.
CREATE ROLE keeper;
CREATE ROLE reader;
CREATE SCHEMA vault AUTHORIZATION keeper;
CREATE TABLE vault.entitled (login name, account int);
CREATE TABLE vault.secret (account int PRIMARY KEY, pin int, word text);
INSERT INTO vault.entitled VALUES ('reader', 1), ('reader', 3), ('keeper', 2);
INSERT INTO vault.secret VALUES (1, 11, '100'), (2, 22, 'hidden'), (3, 33, '300');
GRANT SELECT ON vault.entitled, vault.secret TO keeper;
CREATE TABLE entitled (login name, account int);
CREATE TABLE ledger (account int, pin int, card text);
INSERT INTO ledger VALUES (1, 11, '1234'), (2, 0, '2345'), (3, 33, NULL), (4, 44, '4567');
GRANT ALL ON ledger, entitled TO reader;
CREATE FUNCTION may_see(a int) RETURNS boolean LANGUAGE sql STABLE SECURITY DEFINER SET search_path = vault
AS 'SELECT EXISTS (SELECT FROM entitled WHERE login = session_user AND account = a)';
CREATE FUNCTION word_of(a int, p int) RETURNS text LANGUAGE sql STABLE SECURITY DEFINER SET search_path = vault
AS 'SELECT word FROM secret WHERE account = a AND pin = p';
CREATE FUNCTION who(a int) RETURNS text LANGUAGE sql STABLE AS 'SELECT current_user || a';
CREATE FUNCTION masked(a int, card text) RETURNS text LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = vault, public AS $$
BEGIN
    IF may_see(a) AND (SELECT count(*) FROM secret) = 3 THEN RETURN card || who(a); END IF;
    RETURN '**' || right(card, 2) || who(1) || coalesce(current_setting('app.tenant', true), '');
END $$;
CREATE FUNCTION only_path(a int) RETURNS bigint LANGUAGE sql STABLE SET search_path = vault AS 'SELECT count(*) FROM entitled WHERE account = a';
CREATE FUNCTION too_much(a int) RETURNS bigint LANGUAGE sql STABLE SECURITY DEFINER AS 'SELECT count(*) FROM ledger WHERE account = a';
CREATE FUNCTION asks(a int) RETURNS boolean LANGUAGE sql STABLE SECURITY DEFINER AS $$ SELECT has_schema_privilege('vault', 'USAGE') AND a > 0 $$;
CREATE FUNCTION path(a int) RETURNS text LANGUAGE sql STABLE SET search_path = vault AS $$ SELECT current_setting('search_path') || a $$;
CREATE FUNCTION unpinned(a int) RETURNS text LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$ BEGIN RETURN who(a); END $$;
CREATE FUNCTION named(a int) RETURNS text LANGUAGE sql STABLE SET search_path = vault AS $$ SELECT 'secret'::regclass::text || a $$;
ALTER FUNCTION may_see OWNER TO keeper;
ALTER FUNCTION word_of OWNER TO keeper;
ALTER FUNCTION masked OWNER TO keeper;
ALTER FUNCTION too_much OWNER TO keeper;
ALTER FUNCTION unpinned OWNER TO keeper;
SELECT account, only_path(account) FROM ledger ORDER BY 1;
SET SESSION AUTHORIZATION reader;
SELECT account, may_see(account), word_of(account, pin), unpinned(account), who(account) FROM ledger ORDER BY 1;
SELECT account, masked(account, card) FROM ledger ORDER BY 1;
-- The caller's cast meets no word but those that her calls return.
SELECT account FROM ledger WHERE word_of(account, pin)::int > 0 ORDER BY 1;
SELECT only_path(account) FROM ledger;
SELECT too_much(account) FROM ledger;
-- expect: 0A000
SELECT asks(account) FROM ledger;
-- expect: 0A000
SELECT path(account) FROM ledger;
-- expect: 0A000
SELECT named(account) FROM ledger;
RESET SESSION AUTHORIZATION;
ALTER TABLE ledger ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON ledger USING (may_see(account));
SET SESSION AUTHORIZATION reader;
INSERT INTO entitled VALUES ('reader', 2);
SELECT account FROM ledger ORDER BY 1;
UPDATE ledger SET pin = pin + 1 RETURNING account;
INSERT INTO ledger VALUES (2, 0, '');
INSERT INTO ledger VALUES (3, 0, '');
SELECT * FROM vault.entitled;
RESET SESSION AUTHORIZATION;
