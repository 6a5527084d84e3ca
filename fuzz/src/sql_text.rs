//! The text of SQL statements, from the scanner to Ledgerline's syntax tree.

pub fn run(input: &[u8]) -> bool {
    let Ok(text) = str::from_utf8(input) else { return false };
    sql::without_passwords(text);
    sql::parse(text).is_ok()
}

pub fn seeds() -> Vec<Vec<u8>> {
    let statements = [
        "WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT * FROM r ORDER BY 1 LIMIT $1",
        "SELECT a::numeric(9,2), sum(b) OVER (PARTITION BY c ROWS 1 PRECEDING) FROM t LEFT JOIN u USING (k)",
        "SELECT CASE WHEN a IN (1, 2) THEN E'\\n' ELSE $x$é$x$ END, ARRAY[1] FROM t GROUP BY ROLLUP (a) -- note",
        "CREATE TABLE t (a int NOT NULL DEFAULT 1 CHECK (a > 0), b text) DISTRIBUTED BY (a)",
        "ALTER TABLE t ADD COLUMN c date; COMMENT ON TABLE t IS 'x'; DROP VIEW IF EXISTS v CASCADE",
        "INSERT INTO t VALUES (1, 'a'), (2, NULL); UPDATE t SET a = 1 FROM u WHERE EXISTS (SELECT 1); DELETE FROM t",
        "COPY t FROM STDIN WITH (FORMAT csv, HEADER) LOG ERRORS SEGMENT REJECT LIMIT 5 ROWS",
        "CREATE ROLE r LOGIN PASSWORD 'secret'; GRANT SELECT ON t TO r",
        "BEGIN ISOLATION LEVEL REPEATABLE READ; SET search_path = a, b; EXPLAIN (ANALYZE) SELECT 1; COMMIT",
    ];
    statements.map(Vec::from).into()
}
