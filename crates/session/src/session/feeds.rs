//! Runs the portals of a driver's batch of writes as one statement, or else leaves no trace but gaps in sequences.

use model::{Result, SqlError, SqlState, Value};

use super::Session;
use super::routines::NoClient;
use crate::cursors::{Portal, Progress};
use crate::outcome::Outcome;

const MAX_INSERTS: usize = 4096;

pub enum Fed {
    /// The tag of each statement.
    Done(Vec<String>),
    /// One of the statements may be at fault, or two may depend on each other. Fewer may succeed.
    Failed,
    /// Together they took longer than `statement_timeout`, which allows that much to each.
    TimedOut,
    /// They must be run one by one.
    Unfit,
}

/// Whether it is not about the rows, and so would end the first statement as it did all of them.
fn is_of_session(error: &SqlError) -> bool {
    let is_of_class = ["08", "25", "40", "55", "57", "58", "XX"].contains(&&error.state.as_str()[..2]);
    is_of_class || error.state == SqlState::DISK_FULL
}

impl Session {
    /// Whether a portal's Execute may wait for others of its statement.
    pub fn may_feed(&self, portal: &Portal) -> bool {
        matches!(portal.progress, Progress::NotStarted)
            && portal.prepared.statement.as_ref().is_some_and(|statement| statement.feeds_with(statement))
            && self.has_names_of(&portal.start)
            && self.settings.is_on("ledgerline.batch_inserts")
    }

    /// How many portals like this one a feed may have. More changes than a segment names would lock the whole table.
    pub fn max_feed(portal: &Portal) -> usize {
        let inserts = portal.prepared.statement.as_ref().is_some_and(sql::Parsed::feeds_new_rows);
        if inserts { MAX_INSERTS } else { executor::MAX_NAMED_ROWS as usize }
    }

    /// The portals are of one statement. An error is the first one's.
    pub async fn feed(&mut self, portals: &mut [Portal]) -> Result<Fed> {
        let prepared = portals[0].prepared.clone();
        if portals.iter().any(|portal| portal.parameters.len() != portals[0].parameters.len()) {
            return Ok(Fed::Unfit);
        }
        self.show_executing(&prepared);
        self.arm();
        self.begin_statement(None)?;
        let bytes = portals.iter().map(|portal| portal._memory.size()).sum();
        let Ok(_memory) = self.memory.require(bytes) else { return Ok(Fed::Failed) };
        if self.push_savepoint("feed".to_owned()).is_err() {
            return Ok(Fed::Unfit);
        }
        let savepoint = self.open_transaction().savepoints.len() - 1;
        let statement = prepared.statement.as_ref().expect("a feed has a statement").as_feed(portals.len());
        let parameters: Vec<_> = portals.iter().flat_map(|portal| portal.parameters.iter().cloned()).collect();
        let before = self.before_attempt();
        self.feeding_with = self.settings.is_on("ledgerline.kept_plans").then(|| self.kept_plans.clone());
        let outcome = self.execute(&statement, &parameters, &mut NoClient).await;
        self.feeding_with = None;
        let outcome = match outcome {
            Ok(outcome) => self.tags_of(outcome, portals.len()).await,
            Err(error) => Err(error),
        };
        let is_cancelled = outcome.as_ref().is_err_and(|error| error.state == SqlState::QUERY_CANCELED);
        let has_timed_out = is_cancelled && self.guard.has_timed_out();
        if has_timed_out || outcome.as_ref().is_err_and(|error| !is_of_session(error)) {
            self.roll_back_to(savepoint);
            self.forget_attempt(before);
        }
        self.open_transaction().release(savepoint);
        match outcome {
            Ok(tags) => {
                portals.iter_mut().for_each(|portal| portal.progress = Progress::Done);
                Ok(Fed::Done(tags))
            }
            Err(_) if has_timed_out => Ok(Fed::TimedOut),
            Err(error) if is_of_session(&error) => Err(error),
            Err(error) if error.state == SqlState::FEATURE_NOT_SUPPORTED => Ok(Fed::Unfit),
            Err(_) => Ok(Fed::Failed),
        }
    }

    async fn tags_of(&self, outcome: Outcome, statements: usize) -> Result<Vec<String>> {
        let Outcome::Rows(mut rows, tag) = outcome else { return Ok(vec!["INSERT 0 1".to_owned(); statements]) };
        let mut counts = vec![0; statements];
        while let Some(batch) = self.fetch(&mut rows, usize::MAX).await? {
            for row in 0..batch.rows() {
                let int = |column: usize| Value::from_array(batch.columns().get(column)?, row).as_int();
                if let Some(number) = int(0) {
                    counts[number as usize] += int(1).map_or(1, |count| count as u64);
                }
            }
        }
        Ok(counts.into_iter().map(|count| tag.spell(count)).collect())
    }
}
