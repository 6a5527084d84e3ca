//! Partitions for a table, which only Ledgerline is told of. A default at each level takes whatever the rest do not, so
//! every statement must answer as it does for PostgreSQL's plain table.

use crate::dice::Dice;
use crate::kind::Kind;
use crate::tables::{Column, Table};

/// Values are made from these, like the tables' rows and the statements' constants. Those of a kind ascend with them.
const NUMBERS: [usize; 9] = [1, 2, 4, 5, 8, 11, 50, 701, 8000];

/// Greenplum's PARTITION BY clause, with one level or two.
pub fn partition_clause(table: &Table, dice: &Dice) -> String {
    // A column `h` is added later, and a unique key must include the partition key, which cannot be a `jsonb`.
    let all = table.writable();
    let is_eligible = |at: &usize| {
        all[*at].sql != "h" && all[*at].kind != Kind::Jsonb && (table.key.is_empty() || table.key.contains(at))
    };
    let columns: Vec<_> = (0..all.len()).filter(is_eligible).map(|at| &all[at]).collect();
    let (key, partitions) = level(dice.pick(&columns), "PARTITION", dice);
    let sublevel = dice.maybe(30, || level(dice.pick(&columns), "SUBPARTITION", dice));
    let sublevel =
        sublevel.map(|(key, partitions)| format!("SUBPARTITION BY {key} SUBPARTITION TEMPLATE ({partitions}) "));
    format!("PARTITION BY {key} {}({partitions})", sublevel.unwrap_or_default())
}

fn level(column: &Column, noun: &str, dice: &Dice) -> (String, String) {
    let numbers = if column.kind == Kind::Bool { &NUMBERS[..2] } else { &NUMBERS[..] };
    let chosen = numbers.iter().filter(|number| **number == 1 || dice.chance(60));
    let mut values: Vec<_> = chosen.map(|number| column.kind.of_number(&number.to_string())).collect();
    let is_range = !matches!(column.kind, Kind::Text | Kind::Char | Kind::Bool | Kind::Uuid) && dice.chance(70);
    let mut partitions = vec![format!("DEFAULT {noun} rest")];
    if is_range {
        partitions.extend(dice.maybe(50, || format!("END ({})", values[0])));
        let ranges = values.windows(2).map(|ends| format!("START ({}) END ({})", ends[0], ends[1]));
        partitions.extend(ranges.filter(|_| dice.chance(80)));
        partitions.extend(dice.maybe(50, || format!("START ({})", values[values.len() - 1])));
    } else {
        values.extend(dice.maybe(50, || "NULL".to_owned()));
        partitions.extend(values.chunks(1 + dice.below(3)).map(|list| format!("VALUES ({})", list.join(", "))));
    }
    (format!("{} ({})", if is_range { "RANGE" } else { "LIST" }, column.sql), partitions.join(", "))
}
