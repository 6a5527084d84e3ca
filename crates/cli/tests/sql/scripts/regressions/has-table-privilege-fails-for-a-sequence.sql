-- Asked of every row of pg_class, has_table_privilege failed with 22023 for a sequence, and gave NULL for an index.
CREATE ROLE keeper;
CREATE ROLE reader;
CREATE TABLE item (id serial PRIMARY KEY);
ALTER TABLE item OWNER TO keeper;
GRANT SELECT, INSERT ON item TO reader;
GRANT SELECT ON item_id_seq TO reader;
SELECT relname, rolname, has_table_privilege(rolname, c.oid, 'SELECT'), has_table_privilege(rolname, c.oid, 'INSERT, DELETE')
FROM pg_class c, pg_roles WHERE relnamespace = 'public'::regnamespace AND rolname IN ('keeper', 'reader', 'ledgerline');
SELECT has_table_privilege('item_pkey', 'CONNECT');
SELECT has_sequence_privilege('item_id_seq', 'INSERT');
SELECT has_table_privilege('keeper', 'item_pkey', wanted), wanted FROM unnest(ARRAY['RULE', ' rule , RULE', 'RULE, SELECT']) wanted;
