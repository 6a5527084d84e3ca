//! Opens a stream that leaves out no transaction after the tables' position, in the log that the tables came from.
//!
//! Each [overlap](crate::overlap) is read by the publications that were followed there, since others give other transactions.

use std::time::Duration;

use memory::Account;
use model::catalog::{LastTransaction, Lsn, Progress, SourcePosition, Subscription};
use model::{Result, SqlError, SqlState};
use replication::pgoutput::Event;
use replication::{COPY_AGAIN, DIVERGED, Server, Source, Stream};

use crate::overlap::{Finding, Overlap};

/// The source takes a moment to notice that the last try has hung up.
const SLOT_TRIES: u32 = 40;
const SLOT_PAUSE: Duration = Duration::from_millis(50);

pub(crate) struct Resumption<'a> {
    pub subscription: &'a Subscription,
    /// Its `publications` are those that go on from its position.
    pub progress: &'a Progress,
    pub memory: &'a Account,
    /// Set if the error is [final](model::catalog::FailureKind::Final).
    pub has_diverged: &'a mut bool,
}

/// A stream that begins with an overlap.
pub(crate) struct Resumed {
    stream: Stream,
    /// The one that sends the stream, and the only one that this try may ask anything.
    pub server: Server,
    /// Set until the stream has come as far as the position.
    overlap: Option<Overlap>,
    divergence: SqlError,
    /// Where the slot stood once it was held.
    confirmed: Lsn,
    pub position: SourcePosition,
    pub end_of_log: Lsn,
}

fn broken(message: String) -> SqlError {
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message).hint(COPY_AGAIN)
}

impl Resumed {
    /// The next event, the memory that it takes, and whether it is new to the tables.
    pub async fn next(&mut self) -> Result<(Event, usize, bool)> {
        let next = self.stream.next().await;
        // A missing publication gives nothing more, and the overlap has shown all that it can.
        let is_missing = next.as_ref().is_err_and(|error| error.state == SqlState::UNDEFINED_OBJECT);
        self.overlap.take_if(|overlap| is_missing && overlap.has_seen_last());
        let (event, bytes) = next?;
        match self.overlap.as_mut().map(|overlap| overlap.take(&event)) {
            Some(Finding::Diverged) => return Err(self.divergence.clone()),
            Some(Finding::Past) => self.overlap = None,
            Some(Finding::Known) | None => {}
        }
        Ok((event, bytes, self.is_checked()))
    }

    pub fn is_checked(&self) -> bool {
        self.overlap.is_none()
    }

    /// Lets the source drop its log up to here, which would take the overlap with it.
    pub fn confirm(&self, lsn: Lsn) {
        assert!(self.is_checked(), "a position was confirmed while the log was in doubt");
        self.stream.confirm(lsn);
    }
}

impl Resumption<'_> {
    pub async fn run(mut self) -> Result<Resumed> {
        let progress = self.progress;
        let mut from = progress.followed_from.unwrap_or_default();
        let mut confirmed = Lsn(0);
        for stretch in &progress.earlier {
            if from.max(confirmed) < stretch.until {
                let mut earlier = self.open(&stretch.publications, from, Some(stretch.until), &mut confirmed).await?;
                while !earlier.is_checked() && earlier.confirmed < stretch.until {
                    let outcome = earlier.next().await;
                    if !earlier.is_checked() {
                        outcome?;
                    }
                }
            }
            from = from.max(stretch.until);
        }
        self.open(&progress.publications, from, None, &mut confirmed).await
    }

    /// Its overlap lies after `from`, and ends at `until` or else at the position. `seen` is where the slot stood before.
    async fn open(
        &mut self,
        publications: &[String],
        from: Lsn,
        until: Option<Lsn>,
        seen: &mut Lsn,
    ) -> Result<Resumed> {
        let Resumption { subscription, progress, memory, .. } = *self;
        let slot =
            subscription.slot.as_deref().ok_or_else(|| SqlError::internal("an enabled subscription has no slot"))?;
        let mut source = Source::connect(subscription, progress.position, memory).await?;
        let server = source.server.clone();
        let end = source.end_of_log().await?;
        if progress.position.is_none() {
            source.check_has_listed(&subscription.tables).await?;
        }
        let lost = || broken(format!("the publisher has no replication slot \"{slot}\", or has given up its log"));
        let mut found = source.slot(slot).await?.ok_or_else(lost)?;
        for _ in 0..SLOT_TRIES {
            if found.is_active {
                tokio::time::sleep(SLOT_PAUSE).await;
                found = source.slot(slot).await?.ok_or_else(lost)?;
            }
        }
        let position = progress.position.unwrap_or(SourcePosition { lsn: found.confirmed, ..end });
        if progress.position.is_some() && end.lsn < position.lsn {
            if source.is_standby().await? {
                let message =
                    format!("the publisher is a standby, and has yet to replay its log up to {}", position.lsn);
                return Err(SqlError::new(SqlState::CONNECTION_FAILURE, message));
            }
            // Its log will grow past the position, with other transactions than were applied.
            *self.has_diverged = true;
            return Err(broken(format!("the publisher's log has gone back to {}, from {}", end.lsn, position.lsn)));
        }
        let mut overlap = |confirmed: Lsn| {
            if confirmed > position.lsn {
                let here = position.lsn;
                return Err(broken(format!(
                    "slot \"{slot}\" has moved on to {confirmed}, and the tables here are at {here}"
                )));
            }
            if confirmed < std::mem::replace(seen, confirmed) {
                return Err(SqlError::new(
                    SqlState::CONNECTION_FAILURE,
                    "the publisher restarted while its log was checked",
                ));
            }
            Ok(Overlap::new(progress.last.as_ref(), confirmed.max(from), until.unwrap_or(position.lsn)))
        };
        let (_, start) = overlap(found.confirmed)?;
        let stream = Stream::start(source, slot, start, publications).await?;
        // Only now that the slot is held can nobody else move it.
        let mut witness = server.connect_for_sql().await?;
        witness.end_copies(slot).await?;
        let confirmed = witness.slot(slot).await?.ok_or_else(lost)?.confirmed;
        let (mut overlap, _) = overlap(confirmed)?;
        if let Some(last) = progress.last.filter(|_| !overlap.has_seen_last()) {
            overlap.is_excused = witness.may_not_send_again(slot, publications, last).await?;
        }
        let overlap = Some(overlap);
        Ok(Resumed { stream, server, overlap, divergence: self.divergence(), confirmed, position, end_of_log: end.lsn })
    }

    fn divergence(&self) -> SqlError {
        let name = &self.subscription.name;
        let way_on = self.progress.last.map_or_else(String::new, |LastTransaction { finish, .. }| {
            format!(
                " If instead a publication was altered during the last transaction, \
                 go on with ALTER SUBSCRIPTION {name} SKIP (lsn = '{finish}'), which loses nothing."
            )
        });
        let remedy = format!("If its disk was put back: {COPY_AGAIN}{way_on}");
        broken(DIVERGED.to_owned()).hint(remedy)
    }
}
