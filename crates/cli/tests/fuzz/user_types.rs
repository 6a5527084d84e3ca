//! A table with a domain, an enum, a generated column and a partial unique index, and statements that often break them.
//!
//! Invariant: a write of several rows gives them all one value. So they all fail alike, and none takes a key that another
//! gives up, which PostgreSQL allows only in some orders of the rows.

use crate::dice::Dice;
use crate::related::Workload;

/// The last is added once the table has rows.
const LABELS: [&str; 5] = ["packed", "shipped", "held", "delivered", "lost"];
/// Integers are below this, so that they often meet.
const VALUES: usize = 16;

pub const WORKLOAD: Workload = Workload { subject: "domains, enums and partial keys", definitions, writes, reads };

fn definitions(dice: &Dice) -> Vec<(String, String)> {
    let labels = dice.shuffled(LABELS[..4].to_vec()).join("', '");
    let nulls = dice.pick(&["", "NOT NULL"]);
    let formula = dice.pick(&["weight * 0.5 + code", "coalesce(weight, 0) - code", "weight / 3.0"]);
    let columns = format!(
        "id int PRIMARY KEY, code int, weight grams, stage stage, score numeric GENERATED ALWAYS AS ({formula}) STORED"
    );
    let distribution = dice.pick(&["BY (id)", "BY (code)", "BY (weight)", "BY (stage)", "RANDOMLY", "REPLICATED"]);
    let keyed = dice.pick(&["stage < 'held'", "stage <> 'held'", "stage IS NULL", "weight > 5", "score > 2"]);
    let plain = |sql: String| (sql, String::new());
    vec![
        plain(format!("CREATE TYPE stage AS ENUM ('{labels}')")),
        plain(format!("CREATE DOMAIN grams AS int DEFAULT 1 {nulls} CHECK (VALUE < 13)")),
        (format!("CREATE TABLE crate ({columns})"), format!("DISTRIBUTED {distribution}")),
        plain(
            "INSERT INTO crate SELECT i, i, i, (enum_range(NULL::stage))[i % 5] FROM generate_series(0, 11) i".into(),
        ),
        plain(format!("CREATE UNIQUE INDEX ON crate (code) WHERE {keyed}")),
        plain(format!("ALTER TYPE stage ADD VALUE 'lost' {} 'held'", dice.pick(&["BEFORE", "AFTER"]))),
    ]
}

fn number(dice: &Dice) -> String {
    if dice.chance(10) { "NULL::int".to_owned() } else { dice.below(VALUES).to_string() }
}

fn label(dice: &Dice) -> String {
    if dice.chance(10) { "NULL::stage".to_owned() } else { format!("'{}'::stage", dice.pick(&LABELS)) }
}

fn condition(dice: &Dice) -> String {
    let operator = dice.pick(&["=", "<", ">=", "<>", "IS NOT DISTINCT FROM"]);
    match dice.below(5) {
        0 => format!("id % 5 = {}", dice.below(5)),
        1 => format!("{} {operator} {}", dice.pick(&["weight", "score"]), number(dice)),
        2 => format!("stage {} ({}, {})", dice.pick(&["IN", "NOT IN"]), label(dice), label(dice)),
        _ => format!("stage {operator} {}", label(dice)),
    }
}

fn writes(dice: &Dice) -> String {
    dice.several(2, || write(dice)).join("; ")
}

fn write(dice: &Dice) -> String {
    let id = dice.below(VALUES);
    let row = format!("({id}, {}, {}, {})", number(dice), number(dice), label(dice));
    let assignment = match dice.below(5) {
        0 => format!("code = {}", number(dice)),
        1 => format!("weight = {}", number(dice)),
        2 => format!("{} = DEFAULT", dice.pick(&["weight", "score"])),
        _ => format!("stage = {}", label(dice)),
    };
    match dice.below(9) {
        0 => format!("INSERT INTO crate VALUES {row}"),
        1 => format!("INSERT INTO crate (id, code, stage) VALUES ({id}, {}, {})", number(dice), label(dice)),
        2 => format!("INSERT INTO crate VALUES {row} ON CONFLICT (id) DO UPDATE SET code = excluded.score::int"),
        3 => format!(
            "MERGE INTO crate USING (VALUES {row}) s (a, b, c, d) ON id = a \
             WHEN MATCHED THEN UPDATE SET {assignment} WHEN NOT MATCHED THEN INSERT VALUES (a, b, c, d)"
        ),
        4 => format!("UPDATE crate SET weight = weight + code, code = weight WHERE id = {id}"),
        5 => format!("DELETE FROM crate WHERE id % 3 = {} AND {}", dice.below(3), condition(dice)),
        _ => format!("UPDATE crate SET {assignment} WHERE id % 2 = {} AND {}", dice.below(2), condition(dice)),
    }
}

/// An enum is shown as text, since its oid differs between the systems.
fn reads(dice: &Dice) -> Vec<String> {
    let some = format!("(SELECT * FROM crate WHERE {})", condition(dice));
    let key = dice.pick(&["stage", "stage", "weight", "score", "code"]);
    let direction = dice.pick(&["", "DESC", "NULLS FIRST"]);
    let query = match dice.below(6) {
        0 => format!("SELECT id FROM {some} c ORDER BY {key} {direction}, id LIMIT 5"),
        1 => format!("SELECT stage::text, count(DISTINCT code), sum(weight), sum(score) FROM {some} c GROUP BY stage"),
        2 => format!(
            "SELECT code % 3, min(stage)::text, max(stage)::text, count(DISTINCT stage) FROM {some} c GROUP BY 1"
        ),
        3 => format!("SELECT a.id, b.id FROM crate a {} JOIN {some} b USING ({key})", dice.pick(&["", "LEFT", "FULL"])),
        4 => {
            format!("SELECT id, rank() OVER (ORDER BY {key} {direction}), greatest(stage, 'held')::text FROM {some} c")
        }
        // The index makes `code` unique only among some of the rows.
        _ => format!("SELECT DISTINCT a.code FROM crate a LEFT JOIN {some} b ON a.{key} < b.{key}"),
    };
    vec!["SELECT id, code, weight, stage::text, score FROM crate".to_owned(), query]
}
