//! Statements that test the rules of `docs/volatile-calls.md` as properties, on the tables of [`crate::ordered`].
//!
//! Each has one answer, whichever values its calls give and whatever gaps they leave. PostgreSQL gives that answer too.

use crate::dice::Dice;

pub fn statement(dice: &Dice) -> String {
    let call = dice.pick(&["random()", "nextval('calls')", "next_call()", "twice(next_call())"]);
    let table = dice.pick(&["few", "several", "many"]);
    let condition = || dice.pick(&["true", "s.k <> 4", "s.k > (SELECT min(k) FROM few)", "s.id % 3 <> 1"]);
    let limit = || dice.pick(&["", "LIMIT 1000000", "OFFSET 0", "LIMIT (SELECT 1000000)"]);
    match dice.below(7) {
        // Each row has its own value, which a join does not change.
        0 => format!(
            "WITH s AS (SELECT id, k, {call} AS r FROM {table} {}) SELECT count(DISTINCT s.r), bool_and(s.r = again.r) \
             FROM s JOIN several USING (k) JOIN s again ON again.id = s.id WHERE {}",
            limit(),
            condition()
        ),
        // Outer rows with equal values get different results.
        1 => {
            let subquery = dice.pick(&[
                "SELECT $ + 0 * s.k AS r",
                "SELECT max($) AS r, sum(f.id + s.k) FROM few f",
                "SELECT $ AS r FROM few f WHERE f.k = s.k",
                "SELECT $ AS r FROM few f WHERE f.k <= s.k ORDER BY 1 LIMIT 1",
                "WITH w AS (SELECT $ AS r, (SELECT s.k)) SELECT r FROM w",
            ]);
            let subquery = subquery.replace('$', call);
            format!("SELECT count(*), count(DISTINCT r) FROM several s, LATERAL ({subquery}) d WHERE {}", condition())
        }
        // A sampled row keeps all its partners.
        2 => {
            let chance = dice.pick(&["random() * 2", "nextval('calls') % 2", "twice(next_call()) % 4"]);
            let tests = dice.shuffled(vec![format!("{chance} < 1 + 0 * s.id"), condition().to_owned()]).join(" AND ");
            let from = dice.pick(&[
                "$ s, few f WHERE #",
                "few f JOIN $ s ON #",
                "$ s LEFT JOIN few f ON s.id > -f.id WHERE #",
                "$ s, LATERAL (SELECT f.v FROM few f WHERE #) f",
            ]);
            let from = from.replace('$', table).replace('#', &tests);
            format!("SELECT id FROM (SELECT s.id FROM {from} {}) q GROUP BY id HAVING count(*) <> 7", limit())
        }
        // Only the rows that are kept make a call.
        3 => format!(
            "SELECT count(n) FROM (SELECT CASE WHEN s.k > {} THEN next_call() END AS n FROM {table} s WHERE {} \
             ORDER BY x LIMIT {}) q; SELECT nextval('calls')",
            dice.below(7),
            condition(),
            dice.pick(&["1", "40", "(SELECT 5)"])
        ),
        // Values rise along the written order, whichever rows are read.
        4 => format!(
            "SELECT count(*), bool_and(n > earlier) FROM (SELECT n, lag(n) OVER (ORDER BY x) AS earlier FROM \
             (SELECT * FROM (SELECT *, nextval('calls') AS n FROM {table} ORDER BY x) s WHERE {} AND {} LIMIT 30) a) b",
            condition(),
            dice.pick(&["true", "n > 0", "n NOT IN (SELECT -id FROM few)"])
        ),
        // The last effect is that of the last row that is taken.
        5 => format!(
            "SELECT max(id) FROM (SELECT * FROM (SELECT id, k, setval('calls', id) AS n FROM several ORDER BY id) s \
             WHERE {} LIMIT {} OFFSET {}) q; SELECT nextval('calls')",
            dice.pick(&["true", "k <> 4", "n % 3 = 0", "k > 1 AND n % 2 = 0"]),
            1 + dice.below(9),
            dice.below(3)
        ),
        // A list does not fail for the rows that its own WHERE drops.
        _ => format!(
            "SELECT count(r) FROM (SELECT {call} / s.k AS r FROM {table} s WHERE {} AND {} {}) q",
            dice.pick(&["s.k <> 0", "s.k IN (SELECT id FROM few)", "s.k > random() / 2"]),
            condition(),
            limit()
        ),
    }
}
