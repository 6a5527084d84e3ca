//! The parts of a round that write to small tables of their own, under constraints that the writes often break.

use testbed::{Wire, difference};

use crate::constraints::{RELATED_TABLES, related_table, related_writes};
use crate::dice::Dice;
use crate::round::{error, must};
use crate::tally::Tally;

const TRANSACTIONS: usize = 40;

pub struct Workload {
    /// What the tally calls its constraints.
    pub subject: &'static str,
    /// Statements, each with a clause that only Ledgerline gets.
    pub definitions: fn(&Dice) -> Vec<(String, String)>,
    /// A transaction.
    pub writes: fn(&Dice) -> String,
    /// The queries that follow it, which show all rows.
    pub reads: fn(&Dice) -> Vec<String>,
}

/// [Tables which refer to each other](related_table).
pub const FOREIGN_KEYS: Workload = Workload { subject: "foreign keys", definitions, writes: related_writes, reads };

fn definitions(dice: &Dice) -> Vec<(String, String)> {
    let fill =
        |number| format!("INSERT INTO related_{number} SELECT i, i, (i + {number}) / 2 FROM generate_series(0, 11) i");
    (0..RELATED_TABLES).flat_map(|number| [related_table(number, dice), (fill(number), String::new())]).collect()
}

fn reads(_: &Dice) -> Vec<String> {
    let tables: Vec<_> =
        (0..RELATED_TABLES).map(|number| format!("SELECT {number}, * FROM related_{number}")).collect();
    vec![tables.join(" UNION ALL ")]
}

impl Workload {
    /// Each transaction must end alike on both systems, and leave the same rows. If one does not, returns a script that shows it.
    pub async fn compare(
        &self,
        seed: u64,
        ours: &mut Wire,
        reference: &mut Wire,
        tally: &mut Tally,
    ) -> Result<(), String> {
        let dice = Dice::new(seed.rotate_left(40), &[]);
        let mut script = Vec::new();
        for (sql, clause) in (self.definitions)(&dice) {
            must(reference, &sql).await;
            let sql = format!("{sql} {clause}");
            must(ours, &sql).await;
            script.push(sql);
        }
        for _ in 0..crate::variable("FUZZ_KEY_TRANSACTIONS", TRANSACTIONS) {
            let sql = (self.writes)(&dice);
            let outcome =
                async |wire: &mut Wire| error(&wire.query(&sql).await).map_or("success", |(code, _)| code).to_owned();
            let expected = outcome(reference).await;
            let got = outcome(ours).await;
            script.push(sql);
            let finding = |problem: &str| format!("FUZZ_SEED={seed}: {problem}\n{};", script.join(";\n"));
            if expected != got {
                return Err(finding(&format!("PostgreSQL gave {expected}, and Ledgerline {got}")));
            }
            for sql in (self.reads)(&dice) {
                let expected = reference.query(&sql).await;
                assert_eq!(error(&expected), None, "{sql}");
                if let Some(how) = difference(&sql, &expected, &ours.query(&sql).await) {
                    return Err(finding(&format!("{sql}\n{how}")));
                }
            }
            tally.count(&format!("transactions under {} that ended with {got}", self.subject));
        }
        Ok(())
    }
}
