//! Row-level security on a round's tables, under which its ordinary statements are then run.
//!
//! Invariant: no policy can fail, since the two systems may test one on different rows. One reads only earlier tables.

use crate::dice::Dice;
use crate::tables::Table;

/// So many statements of a round are run under policies.
pub const STATEMENTS: usize = 40;

/// The statements that make a role, and give it policies on some of the tables.
pub fn definitions(dice: &Dice, schema: &str, role: &str, tables: &[Table]) -> Vec<String> {
    let mut all = vec![
        format!("CREATE ROLE {role}"),
        format!("GRANT ALL ON SCHEMA {schema} TO {role}"),
        format!("GRANT ALL ON ALL TABLES IN SCHEMA {schema} TO {role}"),
    ];
    for (position, table) in tables.iter().enumerate().filter(|_| dice.chance(75)) {
        let name = &table.relation.sql;
        let test = || condition(dice, name, &tables[..position]);
        all.push(format!("ALTER TABLE {name} ENABLE ROW LEVEL SECURITY"));
        // Most writes should get as far as their rows.
        let check = if dice.chance(75) { "true".to_owned() } else { test() };
        all.push(format!("CREATE POLICY first ON {name} USING ({}) WITH CHECK ({check})", test()));
        for number in 0..dice.below(3) {
            let kind = dice.pick(&["PERMISSIVE", "RESTRICTIVE"]);
            let command = dice.pick(&["ALL", "SELECT", "INSERT", "UPDATE", "DELETE"]);
            let to = dice.pick(&[role, role, "PUBLIC", "pg_monitor"]);
            let clause = if command == "INSERT" { "WITH CHECK" } else { "USING" };
            all.push(format!(
                "CREATE POLICY p{number} ON {name} AS {kind} FOR {command} TO {to} {clause} ({})",
                test()
            ));
        }
    }
    all
}

/// Every table begins with the integers `id`, `a` and `b`, and the text `c`.
fn condition(dice: &Dice, table: &str, earlier: &[Table]) -> String {
    let small = earlier.iter().map(|it| &it.relation).filter(|it| (5.0..=120.0).contains(&it.rows));
    let column = dice.pick(&["id", "a", "b"]);
    match (dice.below(7), dice.try_pick(small).map(|other| &other.sql)) {
        (0, Some(other)) => format!("{column} IN (SELECT id FROM {other})"),
        (1, Some(other)) => format!("NOT EXISTS (SELECT FROM {other} o WHERE o.a = {table}.{column})"),
        (2, _) => format!("{column} IS NULL OR {column} > {}", dice.below(5)),
        (3, _) => "c IS DISTINCT FROM current_user::text".to_owned(),
        _ => format!("{column} % {} <> 1", 3 + dice.below(5)),
    }
}
