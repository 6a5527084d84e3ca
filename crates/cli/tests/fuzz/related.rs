//! The part of a round that writes to [tables which refer to each other](crate::constraints::related_table).

use testbed::{Wire, difference};

use crate::constraints::{RELATED_TABLES, related_table, related_writes};
use crate::dice::Dice;
use crate::round::{error, must};
use crate::tally::Tally;

const TRANSACTIONS: usize = 40;

/// Each transaction must end alike on both systems, and leave the same rows. If one does not, returns a script that shows it.
pub async fn compare(seed: u64, ours: &mut Wire, reference: &mut Wire, tally: &mut Tally) -> Result<(), String> {
    let dice = Dice::new(seed.rotate_left(40), &[]);
    let mut script = Vec::new();
    let mut contents = Vec::new();
    for number in 0..RELATED_TABLES {
        let (definition, distribution) = related_table(number, &dice);
        let fill =
            format!("INSERT INTO related_{number} SELECT i, i, (i + {number}) / 2 FROM generate_series(0, 11) i");
        must(reference, &format!("{definition}; {fill}")).await;
        script.push(format!("{definition} {distribution}; {fill}"));
        must(ours, &script[number]).await;
        contents.push(format!("SELECT {number}, * FROM related_{number}"));
    }
    let contents = contents.join(" UNION ALL ");
    for _ in 0..crate::variable("FUZZ_KEY_TRANSACTIONS", TRANSACTIONS) {
        let sql = related_writes(&dice);
        let outcome =
            async |wire: &mut Wire| error(&wire.query(&sql).await).map_or("success", |(code, _)| code).to_owned();
        let expected = outcome(reference).await;
        let got = outcome(ours).await;
        script.push(sql);
        let problem = match expected == got {
            true => difference(&contents, &reference.query(&contents).await, &ours.query(&contents).await),
            false => Some(format!("PostgreSQL gave {expected}, and Ledgerline {got}")),
        };
        if let Some(problem) = problem {
            return Err(format!("FUZZ_SEED={seed}: {problem}\n{};", script.join(";\n")));
        }
        tally.count(&format!("transactions under foreign keys that ended with {got}"));
    }
    Ok(())
}
