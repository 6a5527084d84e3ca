-- A policy's function with SET search_path gave 0A000 at each read.
CREATE TABLE gl (acct int);
INSERT INTO gl VALUES (1), (2);
CREATE FUNCTION may_see(a int) RETURNS boolean LANGUAGE sql STABLE SET search_path = public AS 'SELECT a = 1';
ALTER TABLE gl ENABLE ROW LEVEL SECURITY;
CREATE POLICY p ON gl USING (may_see(acct));
CREATE ROLE policy_reader;
GRANT SELECT ON gl TO policy_reader;
SET ROLE policy_reader;
SELECT count(*) FROM gl;
RESET ROLE;
