//! Decides when the source is told that it may drop its log.
//!
//! A follower, or a cluster that is restored to the archive's end, needs the source's log from the position that is
//! *archived*. So a position is confirmed only once its commit is in the archive, if there is one.
//!
//! Safety does not rest on this. A worker refuses a slot that is ahead of its tables, whatever the reason.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use model::CommitNumber;
use model::catalog::Lsn;

/// An archive that fails must not fill the source's disk. A site that is lost after this long needs a new copy.
const MAX_WAIT_FOR_ARCHIVE: Duration = Duration::from_secs(15 * 60);

/// The positions that are committed and not yet confirmed, oldest first.
#[derive(Default)]
pub(crate) struct Confirmations(VecDeque<(CommitNumber, Lsn, Instant)>);

impl Confirmations {
    /// `commit` is the one that stored the position, or a later one.
    pub fn note(&mut self, commit: CommitNumber, lsn: Lsn, now: Instant) {
        self.0.push_back((commit, lsn, now));
    }

    /// The latest position that may now be confirmed. `archived` is the archive's last commit, if there is an archive.
    pub fn take(&mut self, archived: Option<CommitNumber>, now: Instant) -> Option<Lsn> {
        let is_safe = |(commit, _, at): &mut (CommitNumber, Lsn, Instant)| {
            archived.is_none_or(|archived| *commit <= archived) || now >= *at + MAX_WAIT_FOR_ARCHIVE
        };
        std::iter::from_fn(|| self.0.pop_front_if(is_safe)).last().map(|(_, lsn, _)| lsn)
    }
}

#[test]
fn a_position_waits_for_the_archive_but_not_for_ever() {
    let (now, mut confirmations) = (Instant::now(), Confirmations::default());
    (1..=4).for_each(|commit| confirmations.note(CommitNumber(commit), Lsn(10 * commit), now));
    assert_eq!(confirmations.take(Some(CommitNumber(0)), now), None);
    assert_eq!(confirmations.take(Some(CommitNumber(2)), now), Some(Lsn(20)));
    assert_eq!(confirmations.take(Some(CommitNumber(2)), now + MAX_WAIT_FOR_ARCHIVE), Some(Lsn(40)));
    confirmations.note(CommitNumber(5), Lsn(50), now);
    assert_eq!(confirmations.take(None, now), Some(Lsn(50)));
}
