//! Statements whose answer depends on the order of a subquery's rows, and on how often a call is made.
//!
//! A *stream* is a query of `id`, `k` and `v` whose rows have one order in PostgreSQL, whatever its plan. It starts from an
//! ORDER BY, passes some steps that keep the order, and ends in a *reader* that shows it. A sequence counts calls, and a
//! function logs its own, so [`CHECK`] shows what a statement has done besides answering.
//!
//! Invariant: `id` is unique in a stream, so no sort has ties. Every step and reader uses `v`, since PostgreSQL drops a window
//! that nothing reads, and its order with it. At most one place advances each sequence, and no limit is above a call.

use std::cell::Cell;

use crate::dice::Dice;

pub const RESET: &str = "SELECT setval('calls', 1), setval('serials', 1)";
pub const CHECK: &str = "SELECT nextval('calls'), nextval('serials'); \
    SELECT count(*), sum(n * id), sum(n * v), sum(id * v) FROM stored; SELECT * FROM log";
/// PostgreSQL then joins a long stream with `few` by hashing `few`, which keeps the stream's order.
pub const REFERENCE_SETTINGS: &str = "SET enable_mergejoin = off; SET enable_nestloop = off; SET jit = off";

const COLUMNS: &str = "id, k, v";

/// Each statement, with the clause that only Ledgerline gets.
pub fn schema(dice: &Dice) -> Vec<(String, String)> {
    let distribution = || format!("DISTRIBUTED {}", dice.pick(&["BY (id)", "BY (k)", "RANDOMLY", "REPLICATED"]));
    let mut statements = Vec::new();
    for (name, rows) in [("few", 7), ("several", 60), ("many", 3000), ("most", 20_000 + dice.below(60_000))] {
        let columns = "id::bigint, id % 7 AS k, nullif(id * 7919 % 101, 50)::bigint AS v, md5(id::text) AS x";
        let rows = format!("SELECT {columns} FROM generate_series(1, {rows}) id");
        statements.push((format!("CREATE TABLE {name} AS {rows}"), distribution()));
        statements.push((format!("ANALYZE {name}"), String::new()));
    }
    let stored = "CREATE TABLE stored (n bigint DEFAULT nextval('serials'), id bigint, k int, v bigint CHECK (v <> 77 OR k <> 3))";
    let plain = |sql: &str| (sql.to_owned(), String::new());
    statements.extend(["CREATE SEQUENCE calls", "CREATE SEQUENCE serials", "CREATE TABLE log (entry text)"].map(plain));
    statements.push((stored.to_owned(), distribution()));
    let rows = "RETURNS TABLE (id bigint, k int, v bigint)";
    let sorted = "SELECT m.id, m.k, m.v FROM many m WHERE m.k <> $1 ORDER BY m.x";
    let definitions = [
        "INSERT INTO stored SELECT 0, id, k, 0 FROM several",
        "CREATE VIEW sorted AS SELECT id, k, v FROM many ORDER BY v DESC, x",
        &format!("CREATE FUNCTION inlined(int) {rows} LANGUAGE sql STABLE AS '{sorted}'"),
        &format!("CREATE FUNCTION called(int) {rows} LANGUAGE sql AS '{sorted}'"),
        &format!(
            "CREATE FUNCTION interpreted(int) {rows} LANGUAGE plpgsql STABLE AS 'BEGIN RETURN QUERY {sorted}; END'"
        ),
        "CREATE FUNCTION next_call() RETURNS bigint LANGUAGE sql AS $$ SELECT nextval('calls') $$",
        "CREATE FUNCTION twice(n bigint) RETURNS bigint LANGUAGE sql IMMUTABLE AS 'SELECT n + n'",
        "CREATE FUNCTION same(n bigint) RETURNS bigint LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN n; END'",
        "CREATE FUNCTION logged(t text) RETURNS int LANGUAGE plpgsql AS 'BEGIN INSERT INTO log VALUES (t); RETURN 1; END'",
    ];
    statements.extend(definitions.map(plain));
    statements
}

/// Only PostgreSQL reads what is between `/*+` and `+*/`.
pub fn for_reference(sql: &str) -> String {
    sql.replace("/*+ ", "").replace(" +*/", "")
}

pub struct Streams<'a> {
    dice: &'a Dice,
    has_call: Cell<bool>,
    /// The client is not promised the order of a window.
    has_window_order: Cell<bool>,
}

impl<'a> Streams<'a> {
    pub fn new(dice: &'a Dice) -> Self {
        Streams { dice, has_call: false.into(), has_window_order: false.into() }
    }

    /// A statement, and whether its own rows must come in order.
    pub fn statement(&self) -> (String, bool) {
        let dice = self.dice;
        let from = format!("({}) s", dice.part(|| self.stream(4)));
        let text = "concat(id, ':', k, ':', v)";
        let digest = format!("md5(string_agg({text}, ','))");
        let sql = match dice.below(13) {
            1 if !self.has_window_order.get() => return (format!("SELECT {COLUMNS} FROM {from}"), true),
            // PostgreSQL may group by sorting, which loses the order.
            2 => format!(
                "SELECT k, md5(array_agg({text} /*+ ORDER BY n +*/)::text), count(*) \
                 FROM /*+ (SELECT *, row_number() OVER () AS n FROM +*/ {from} /*+ ) s +*/ GROUP BY {}",
                dice.pick(&["k", "ROLLUP (k)"])
            ),
            3 => format!("SELECT md5(jsonb_agg({text}) FILTER (WHERE k <> 2)::text), sum(v) FROM {from}"),
            4 => format!("SELECT md5(ARRAY(SELECT {text} FROM {from})::text)"),
            5 if !self.has_call.get() => format!("SELECT {COLUMNS} FROM {from} {}", self.limit()),
            6 if !self.has_call.get() => {
                format!(
                    "SELECT f.id, (SELECT {text} FROM {from} WHERE s.k = f.k LIMIT 1 OFFSET {}) FROM few f",
                    dice.below(3)
                )
            }
            7 => format!("INSERT INTO stored ({COLUMNS}) SELECT {COLUMNS} FROM {from}"),
            8 => format!(
                "WITH added AS (INSERT INTO stored ({COLUMNS}) SELECT id, k, v * 2 FROM {from} RETURNING *) \
                 SELECT {digest}, sum(n * id) FROM added"
            ),
            9 => format!(
                "UPDATE stored SET n = w.n, v = w.v FROM (SELECT id, v, row_number() OVER () AS n FROM {from}) w \
                 WHERE stored.id = w.id"
            ),
            // Beside a volatile call, one that writes is refused.
            10 if !from.contains("called(") => format!("SELECT logged((SELECT {digest} FROM {from}))"),
            11 if !self.has_call.get() => format!(
                "DO $$ DECLARE r record; n int := 0; BEGIN FOR r IN SELECT {text} AS t FROM {from} LOOP \
                 n := n + logged(n || ' ' || r.t); EXIT WHEN n = 3; END LOOP; END $$"
            ),
            _ => format!("SELECT {digest} FROM {from}"),
        };
        (sql, false)
    }

    fn stream(&self, max_steps: usize) -> String {
        let source = self.dice.part(|| self.source());
        (0..max_steps).fold(source, |sql, _| self.dice.maybe(45, || self.step(&sql, max_steps)).unwrap_or(sql))
    }

    fn source(&self) -> String {
        let dice = self.dice;
        let table = dice.pick(&["several", "several", "few", "many", "many", "many", "many", "most"]);
        let keys = dice.pick(&["x", "id DESC", "v, id", "k DESC, x", "v DESC NULLS LAST, x", "id % 10, -id"]);
        match dice.below(12) {
            1 => format!("SELECT {COLUMNS} FROM sorted"),
            2 => {
                format!("SELECT {COLUMNS} FROM {}({})", dice.pick(&["inlined", "called", "interpreted"]), dice.below(7))
            }
            3 | 4 => {
                self.has_window_order.set(true);
                let call = dice.pick(&["row_number()", "rank()", "count(v)", "lag(v)"]);
                let partition = dice.pick(&["", "PARTITION BY k"]);
                let numbering = dice.clause(30, || "+ 1000 * row_number() OVER ()".to_owned());
                format!("SELECT id, k, {call} OVER ({partition} ORDER BY {keys}){numbering} AS v FROM {table}")
            }
            5 | 6 => {
                let ranked = dice.maybe(30, || {
                    self.has_window_order.set(true);
                    format!("(SELECT id, k, rank() OVER (ORDER BY {keys}) AS v FROM many) s")
                });
                let sorted = ranked.unwrap_or(format!("(SELECT * FROM many ORDER BY {keys}) s"));
                let mut sides = [sorted, "few f".to_owned()];
                sides.rotate_left(dice.below(2));
                let [left, right] = sides;
                // Only one row of `few` has no partner.
                let kind = dice.pick(&["", "LEFT", "RIGHT", "FULL"]);
                let columns = "coalesce(s.id, 0) AS id, coalesce(s.k, 0) AS k, s.v + f.v AS v";
                // A filter that sank beneath the join could make the sorted side seem the smaller.
                format!("SELECT {columns} FROM {left} {kind} JOIN {right} ON s.k = f.id /*+ OFFSET 0 +*/")
            }
            7 => format!(
                "SELECT f.id * 100000 + s.id AS id, s.k, s.v FROM (SELECT * FROM few ORDER BY x) f, \
                 LATERAL (SELECT * FROM several t WHERE t.k % 3 = f.k % 3 ORDER BY {keys}{}) s",
                dice.clause(50, || self.limit())
            ),
            8 => format!(
                "SELECT f.id * 100000 + s.id AS id, s.k, s.v FROM (SELECT * FROM few ORDER BY x) f, LATERAL \
                 (WITH RECURSIVE r (id, k, v) AS (SELECT 1::bigint, f.k, f.v UNION {} SELECT id + 1, (k + 3) % 7, v + k FROM r) \
                 SELECT * FROM r WHERE k <> {} LIMIT {}) s",
                dice.pick(&["ALL", ""]),
                dice.below(7),
                1 + dice.below(12)
            ),
            9 => format!("SELECT DISTINCT ON (id / 3) {COLUMNS} FROM {table} ORDER BY id / 3 DESC, x"),
            10 => {
                let seed = format!("SELECT {COLUMNS} FROM {} ORDER BY {keys}", dice.pick(&["few", "several"]));
                let end = dice.pick(&["", " WHERE id < 900"]);
                let first_rows = |name| {
                    let condition = dice.clause(50, || format!("WHERE {}", self.condition()));
                    format!("(SELECT id * 2 + {name} AS id, k, v FROM r s{condition} LIMIT {})", 1 + dice.below(70))
                };
                format!(
                    "WITH RECURSIVE r AS (({seed}) UNION ALL SELECT id + 101, k, v + 1 FROM r{end}) {} UNION ALL {}",
                    first_rows(0),
                    first_rows(1)
                )
            }
            _ => format!("SELECT {COLUMNS} FROM {table} ORDER BY {keys}"),
        }
    }

    fn step(&self, input: &str, max_steps: usize) -> String {
        let dice = self.dice;
        let from = format!("({input}) s");
        let has_call = self.has_call.get();
        match dice.below(14) {
            // PostgreSQL moves a filter beneath a call or leaves it above, as its plan suits.
            1 | 2 if !has_call => format!("SELECT {COLUMNS} FROM {from} WHERE {}", self.condition()),
            3 => format!("SELECT id, k, {} AS v FROM {from}", self.value()),
            4 | 5 if !has_call => format!("SELECT {COLUMNS} FROM {from} {}", self.limit()),
            6 => {
                let name = dice.name("w");
                let also = if has_call {
                    ""
                } else {
                    dice.pick(&["", " + (SELECT id FROM $ LIMIT 1)", " + (SELECT count(*) FROM $)"])
                };
                let kept = dice.pick(&["", "MATERIALIZED"]);
                format!("WITH {name} AS {kept} ({input}) SELECT id, k, v{} AS v FROM {name}", also.replace('$', &name))
            }
            7 if max_steps > 1 => format!(
                "SELECT id * 2 AS id, k, v FROM {from} UNION ALL SELECT id * 2 + 1, k, v FROM ({}) s",
                dice.part(|| self.stream(1))
            ),
            8 => match dice.below(2) {
                0 => format!("SELECT id * 2 + generate_series(0, k % 2) AS id, k, v FROM {from}"),
                _ => format!("SELECT id * 2 + g AS id, k, v FROM {from}, unnest(ARRAY[1, k - k]) g"),
            },
            9 | 10 => {
                let call = dice.pick(&[
                    "row_number() OVER ()",
                    "lag(id) OVER ()",
                    "lead(id, 2) OVER ()",
                    "ntile(5) OVER ()",
                    "last_value(id) OVER ()",
                    "count(v) OVER (ROWS 3 PRECEDING)",
                    "count(*) OVER ()",
                ]);
                format!("SELECT id, k, v + {call} AS v FROM {from}")
            }
            11 | 12 if !has_call => {
                self.has_call.set(true);
                let call = dice.pick(&[
                    "nextval('calls')",
                    "next_call()",
                    "twice(next_call())",
                    "CASE WHEN k > 2 THEN next_call() END",
                ]);
                let condition = dice.clause(30, || format!("WHERE {}", self.condition()));
                let limit = dice.clause(30, || format!("LIMIT {}", 1 + dice.below(50)));
                format!("SELECT id, k, coalesce(v, 0) + {call} AS v FROM {from}{condition}{limit}")
            }
            _ => format!("SELECT {COLUMNS} FROM {from} OFFSET 0"),
        }
    }

    /// PostgreSQL makes no join of a subquery under OR.
    fn condition(&self) -> &'static str {
        self.dice.pick(&[
            "id % 3 <> 1",
            "k <> 4",
            "v % 5 <> 0",
            "same(id) % 4 > 0",
            "k > (SELECT min(k) FROM few)",
            "(k IN (SELECT k FROM few WHERE v > 40) OR v IS NULL)",
            "k NOT IN (SELECT k FROM few WHERE id < 3)",
            "(EXISTS (SELECT FROM few f WHERE f.k = s.k AND f.v > 30) OR id % 9 = 0)",
        ])
    }

    fn value(&self) -> &'static str {
        self.dice.pick(&[
            "v + 1",
            "twice(v)",
            "same(v)",
            "v + (SELECT max(v) FROM few)",
            "v + (SELECT f.v FROM few f WHERE f.k = s.k)",
            "v + (SELECT f.id FROM (SELECT * FROM few ORDER BY x) f WHERE f.k >= s.k LIMIT 1)",
        ])
    }

    fn limit(&self) -> String {
        let rows = self.dice.pick(&["5", "1", "40", "2500", "ALL", "(SELECT count(*) FROM few)"]);
        format!("LIMIT {rows}{}", self.dice.clause(40, || format!("OFFSET {}", self.dice.pick(&[1, 3, 30]))))
    }
}
