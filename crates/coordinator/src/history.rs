//! The record of failovers: who led, and how each segment's copies changed.
//!
//! It is worked out from the log as each entry is applied, and kept in the log's snapshots, so every coordinator has
//! the same. The times are those of the leader that proposed each entry. Nothing is decided by it.
//!
//! Invariant: it holds the latest [`MAX_EVENTS`] and no more.

use std::fmt;
use std::time::SystemTime;

use imbl::Vector;
use model::{CommitNumber, CoordinatorId, HostId, SegmentId, Term};
use protocol::{ClusterLayout, Member, Membership};

/// Losing a host of four segments, and having it back, takes about fifty.
const MAX_EVENTS: usize = 2000;

#[derive(Clone, Default)]
pub struct History {
    pub(crate) events: Vector<Event>,
    pub(crate) forgotten: u64,
    /// The last term whose leader was noted.
    pub(crate) term: Term,
}

#[derive(Clone, Copy, Debug)]
pub struct Event {
    pub at: SystemTime,
    pub term: Term,
    pub change: Change,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Change {
    Elected(CoordinatorId),
    Copy { segment: SegmentId, host: HostId, fate: Fate },
}

/// What became of one copy of a segment.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fate {
    /// It stopped being the primary, and did not stay on as the mirror.
    PrimaryLost,
    Promoted,
    MirrorLost,
    Mirroring,
    Added,
    Dropped,
}

impl fmt::Display for Fate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Fate::PrimaryLost => "primary lost",
            Fate::Promoted => "became primary",
            Fate::MirrorLost => "mirror relieved",
            Fate::Mirroring => "became mirror",
            Fate::Added => "copy added",
            Fate::Dropped => "copy dropped",
        })
    }
}

impl Change {
    pub fn host(self, layout: &ClusterLayout) -> HostId {
        match self {
            Change::Elected(coordinator) => layout.coordinator_host(coordinator),
            Change::Copy { host, .. } => host,
        }
    }

    pub fn kind(self) -> String {
        if let Change::Copy { fate, .. } = self { fate.to_string() } else { "elected".to_owned() }
    }

    pub fn describe(self, layout: &ClusterLayout) -> String {
        let host = &layout.host(self.host(layout)).name;
        let kind = self.kind();
        match self {
            Change::Elected(coordinator) => format!("coordinator {coordinator} on {host}: {kind}"),
            Change::Copy { segment, .. } => format!("segment {segment} on {host}: {kind}"),
        }
    }
}

impl History {
    /// Oldest first, each with its number among all that there have been.
    pub fn events(&self) -> impl DoubleEndedIterator<Item = (u64, Event)> {
        self.events.iter().enumerate().map(|(position, event)| (self.forgotten + position as u64 + 1, *event))
    }

    /// Records an election if `term` is new. It is called for every log entry, before the entry's commands are applied.
    pub(crate) fn note_leader(&mut self, at: SystemTime, term: Term, leader: CoordinatorId) {
        if std::mem::replace(&mut self.term, term) != term {
            self.add(at, Change::Elected(leader));
        }
    }

    pub(crate) fn note_membership(&mut self, at: SystemTime, segment: SegmentId, old: &Membership, new: &Membership) {
        // A new cluster's first appointments are no news.
        if old.mirror.is_none() && new.base == CommitNumber(0) {
            return;
        }
        let has_left = |member: &Member| !new.has(*member);
        let has_joined = |was| move |is: &Member| was != Some(*is);
        let members = [
            (old.primary.filter(has_left), Fate::PrimaryLost),
            (old.mirror.filter(has_left), Fate::MirrorLost),
            (new.primary.filter(has_joined(old.primary)), Fate::Promoted),
            (new.mirror.filter(has_joined(old.mirror)), Fate::Mirroring),
        ];
        let members = members.into_iter().filter_map(|(member, fate)| Some((member?.place, fate)));
        let added = new.copies.iter().filter(|place| !old.copies.contains(place)).map(|place| (*place, Fate::Added));
        let dropped =
            old.copies.iter().filter(|place| !new.copies.contains(place)).map(|place| (*place, Fate::Dropped));
        for (place, fate) in members.chain(added).chain(dropped) {
            self.add(at, Change::Copy { segment, host: place.host, fate });
        }
    }

    fn add(&mut self, at: SystemTime, change: Change) {
        self.events.push_back(Event { at, term: self.term, change });
        if self.events.len() > MAX_EVENTS {
            self.events.pop_front();
            self.forgotten += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_latest_events_are_kept_and_a_term_is_noted_once() {
        let mut history = History::default();
        for entry in 2..2 * (MAX_EVENTS as u64 + 11) {
            history.note_leader(SystemTime::UNIX_EPOCH, Term(entry / 2), CoordinatorId(0));
        }
        assert!(
            history
                .events()
                .map(|(number, event)| (number, event.term.0))
                .eq((11..MAX_EVENTS as u64 + 11).map(|n| (n, n)))
        );
    }
}
