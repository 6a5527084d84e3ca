//! Statements in the SQL that Ledgerline borrows, each with a plain spelling for PostgreSQL to answer.
//!
//! They read the tables of [`crate::ordered`].

use crate::dice::Dice;

/// Its `v` has repeats and runs of NULLs.
const SPARSE: &str = "(SELECT id, k, CASE WHEN v % 5 < 3 THEN v % 9 END AS v FROM several) s";

/// Returns Ledgerline's statement, and PostgreSQL's.
pub fn statement(dice: &Dice) -> (String, String) {
    let table = dice.pick(&["few", "several", "many"]);
    let limit = dice.below(4);
    match dice.below(14) {
        0 => {
            let function = dice.pick(&["rank", "dense_rank"]);
            let rank = format!("{function}() OVER (PARTITION BY k ORDER BY v {})", dice.pick(&["", "DESC"]));
            (
                format!("SELECT * EXCLUDE (x, k), {rank} AS r, r + id FROM {table} QUALIFY r <= {limit}"),
                format!("SELECT id, v, r, r + id FROM (SELECT *, {rank} AS r FROM {table}) t WHERE r <= {limit}"),
            )
        }
        1 => (
            format!(
                "SELECT nvl(v % 3, -1) AS g, max_by(k, x) AS a, listagg(k, '') WITHIN GROUP (ORDER BY id) AS b, \
                 count(TRY_CAST(left(x, {limit}) AS int2)) AS c, k > 3 AS d FROM {table} WHERE g <> 1 GROUP BY ALL"
            ),
            format!(
                "SELECT coalesce(v % 3, -1) AS g, (array_agg(k ORDER BY x DESC))[1] AS a, \
                 string_agg(k::text, '' ORDER BY id) AS b, count(*) FILTER (WHERE left(x, {limit}) ~ '^[0-9]+$') AS c, \
                 k > 3 AS d FROM {table} WHERE coalesce(v % 3, -1) <> 1 GROUP BY 1, 5"
            ),
        ),
        2 | 3 => {
            let kind = dice.pick(&["", "LEFT"]);
            let (op, direction) = dice.pick(&[(">=", "DESC"), (">", "DESC"), ("<=", ""), ("<", "")]);
            let on = format!("l.v {op} r.id {}", dice.pick(&["", "AND l.k = r.k"]));
            let nearest = format!("SELECT * FROM several r WHERE {on} ORDER BY r.id {direction} LIMIT 1");
            (
                format!("SELECT l.id, r.x FROM {table} l ASOF {kind} JOIN several r ON {on}"),
                format!("SELECT l.id, r.x FROM {table} l {kind} JOIN LATERAL ({nearest}) r ON true"),
            )
        }
        4 => date_arithmetic(dice, table),
        5 => merge_by_source(dice, table),
        6 => {
            let fraction = dice.pick(&["0", "0.25", "0.5", "1"]);
            let by_key = |outputs: String| format!("SELECT {outputs} FROM {table} WHERE id % 4 <> {limit} GROUP BY k");
            (
                by_key(format!(
                    "any_value(k) AS a, min_by(id, x) AS b, approx_count_distinct(v) AS c, \
                     approx_percentile(v, {fraction}) AS d"
                )),
                by_key(format!(
                    "k AS a, (array_agg(id ORDER BY x))[1] AS b, count(DISTINCT v) AS c, \
                     percentile_cont({fraction}) WITHIN GROUP (ORDER BY v) AS d"
                )),
            )
        }
        7 => {
            let collation = dice.pick(&["und-x-icu", "sv-x-icu", "de-DE-x-icu", "default", "C"]);
            let word = format!("translate(left(x, {limit} + 1), '0123456', 'ÅAéZß -') COLLATE \"{collation}\"");
            let sql = match dice.below(4) {
                3 => format!(
                    "SELECT id, upper(w), w ILIKE '%å_%', w ~* '^\\w+É', regexp_replace(w, '\\m[[:lower:]]', '*', 'g') \
                     FROM (SELECT id, {word} AS w FROM {table}) q"
                ),
                0 => format!("SELECT id, rank() OVER (ORDER BY {word}) FROM {table}"),
                1 => format!("SELECT k, min({word}), array_agg(id ORDER BY {word} DESC, id) FROM {table} GROUP BY k"),
                _ => format!("SELECT id FROM {table} WHERE {word} > 'a' ORDER BY {word}, id LIMIT 5"),
            };
            (sql.clone(), sql)
        }
        _ => over_frame(dice),
    }
}

fn date_arithmetic(dice: &Dice, table: &str) -> (String, String) {
    // Each unit, with how many of its boundaries lie before the time `#`.
    let (unit, boundaries) = dice.pick(&[
        ("year", "extract(year FROM #)"),
        ("month", "extract(year FROM #) * 12 + extract(month FROM #)"),
        ("day", "floor(extract(epoch FROM #) / 86400)"),
        ("hour", "floor(extract(epoch FROM #) / 3600)"),
    ]);
    let [before, after] = ["a", "b"].map(|time| boundaries.replace('#', time));
    let times = format!(
        "(SELECT id, v, timestamp '2023-12-31' + id * interval '1237 minutes' AS a, \
         timestamp '2024-02-29' + v * interval '7001 minutes' AS b FROM {table}) t"
    );
    (
        format!("SELECT id, dateadd({unit}, v - 50, a) AS moved, datediff({unit}, a, b) AS apart FROM {times}"),
        format!(
            "SELECT id, a + (v - 50) * interval '1 {unit}' AS moved, ({after} - ({before}))::bigint AS apart FROM {times}"
        ),
    )
}

/// PostgreSQL first changes the rows that the source lacks, by statements of their own. Both leave a transaction open.
fn merge_by_source(dice: &Dice, table: &str) -> (String, String) {
    let source = format!("(SELECT * FROM most WHERE id % 3 > 0 AND id < {}) s", dice.pick(&[0, 2, 40, 4000]));
    let on = dice.pick(&["t.id = s.id", "t.id = s.id + 1 AND t.k < 4", "t.id = s.id AND s.v > 30", "false"]);
    let is_deleted = dice.pick(&["v > 60", "k IN (SELECT k FROM most WHERE id < 3)", "false"]);
    let others = format!(
        "WHEN MATCHED THEN {} {}",
        dice.pick(&["UPDATE SET v = s.v + t.k", "DELETE", "DO NOTHING"]),
        dice.pick(&["", "WHEN NOT MATCHED THEN INSERT VALUES (-s.id, s.k, s.v)"])
    );
    let merge = format!("MERGE INTO {table} t USING {source} ON {on} {others}");
    let is_left_over = format!("NOT EXISTS (SELECT FROM {source} WHERE {on})");
    let shown = |writes: String| format!("BEGIN; DO $$ BEGIN {writes}; END $$; SELECT * FROM {table}");
    (
        shown(format!(
            "{merge} WHEN NOT MATCHED BY SOURCE AND {is_deleted} THEN DELETE \
             WHEN NOT MATCHED BY SOURCE THEN UPDATE SET v = -v"
        )),
        shown(format!(
            "DELETE FROM {table} t WHERE {is_left_over} AND {is_deleted}; \
             UPDATE {table} t SET v = -v WHERE {is_left_over}; {merge}"
        )),
    )
}

/// PostgreSQL collects each frame into an array, and computes the function from that.
fn over_frame(dice: &Dice) -> (String, String) {
    const BOUNDS: [&str; 7] = [
        "UNBOUNDED PRECEDING",
        "5 PRECEDING",
        "1 PRECEDING",
        "CURRENT ROW",
        "2 FOLLOWING",
        "6 FOLLOWING",
        "UNBOUNDED FOLLOWING",
    ];
    let start = if dice.chance(40) { 0 } else { dice.below(6) };
    let end = dice.pick(&BOUNDS[start.max(1)..]);
    let exclusion = dice.pick(&["", "", "", "EXCLUDE CURRENT ROW", "EXCLUDE GROUP"]);
    let frame = format!("{} BETWEEN {} AND {end} {exclusion}", dice.pick(&["ROWS", "RANGE", "GROUPS"]), BOUNDS[start]);
    let n = 1 + dice.below(3);
    let of_all = |aggregate: &str| format!("(SELECT {aggregate} FROM unnest(a) e)");
    let (call, answer, collected) = match dice.below(9) {
        0 => ("first_value(v IGNORE NULLS)".to_owned(), "a[1]".to_owned(), &*frame),
        1 => ("last_value(v) IGNORE NULLS".to_owned(), "a[cardinality(a)]".to_owned(), &*frame),
        2 => (format!("nth_value(v, {n} IGNORE NULLS)"), format!("a[{n}]"), &*frame),
        3 => (
            format!("lag(v, {n}, id) IGNORE NULLS"),
            format!("coalesce(a[cardinality(a) + 1 - {n}], id)"),
            "ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING",
        ),
        4 => (
            format!("lead(v, {n}) IGNORE NULLS"),
            format!("a[{n}]"),
            "ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING",
        ),
        5 if start == 0 && exclusion.is_empty() => ("sum(DISTINCT v)".to_owned(), of_all("sum(DISTINCT e)"), &*frame),
        5 | 6 => ("count(DISTINCT v)".to_owned(), of_all("count(DISTINCT e)"), &*frame),
        _ => ("median(v)".to_owned(), of_all("percentile_cont(0.5) WITHIN GROUP (ORDER BY e)"), &*frame),
    };
    let may_have_ties = !call.contains("NULLS") && !frame.starts_with("ROWS");
    let order = if may_have_ties && dice.chance(50) { "id / 3" } else { "id" };
    let window = format!("{} ORDER BY {order}", dice.pick(&["", "PARTITION BY k % 3"]));
    let arrays = format!("SELECT id, array_agg(v) FILTER (WHERE v IS NOT NULL) OVER ({window} {collected}) AS a");
    (
        format!("SELECT id, {call} OVER ({window} {frame}) AS r FROM {SPARSE}"),
        format!("SELECT id, {answer} AS r FROM ({arrays} FROM {SPARSE}) t"),
    )
}
