//! After a round's writes, its tables must still read as they did at its beginning, and so must their clones.

use testbed::{Reply, Wire, difference};

use crate::query::digest;
use crate::tables::{Relation, Table};
use crate::tally::Tally;

/// A digest is of the values' texts, and the round changes the time zone.
const SAME_ZONE: &str = "SET TimeZone = 'UTC'";

pub struct Mark {
    time: String,
    /// One for each table.
    digests: Vec<Vec<Reply>>,
}

impl Mark {
    pub async fn of(ours: &mut Wire, tables: &[Table]) -> Mark {
        ours.query(SAME_ZONE).await;
        let mut digests = Vec::new();
        for table in tables {
            digests.push(ours.query(&digest(&table.relation)).await);
        }
        // The views are only in the past, so that they keep no table from being altered.
        for (number, table) in tables.iter().enumerate() {
            ours.query(&format!("CREATE VIEW gone_{number} AS SELECT * FROM {}", table.relation.sql)).await;
        }
        let now = std::time::UNIX_EPOCH.elapsed().expect("it is later than 1970");
        for number in 0..tables.len() {
            ours.query(&format!("DROP VIEW gone_{number}")).await;
        }
        Mark { time: format!("timestamptz 'epoch' + interval '{} microseconds'", now.as_micros()), digests }
    }

    pub async fn check(&self, ours: &mut Wire, tables: &[Table], tally: &mut Tally) -> Result<(), String> {
        ours.query(SAME_ZONE).await;
        for (number, (table, expected)) in tables.iter().zip(&self.digests).enumerate() {
            let past = format!("{} FOR SYSTEM_TIME AS OF {}", table.relation.sql, self.time);
            let prepare = format!("CREATE TABLE twin CLONE {past}; COMMIT; DROP TABLE twin; COMMIT; UNDROP TABLE twin");
            ours.query(&prepare).await;
            for from in [past, format!("gone_{number} FOR SYSTEM_TIME AS OF {}", self.time), "twin".to_owned()] {
                let sql = digest(&Relation { sql: from, ..table.relation.clone() });
                if let Some(how) = difference(&sql, expected, &ours.query(&sql).await) {
                    return Err(format!("{prepare}; {sql}\n{how}"));
                }
            }
            ours.query("DROP TABLE twin").await;
            tally.count("tables read, cloned and brought back as they began");
        }
        Ok(())
    }
}
