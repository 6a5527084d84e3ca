//! How much of the warehouse a coordinator could not serve, given the copies that answer it.
//!
//! Raft keeps a leader that reaches one other coordinator, however many segments it cannot reach. So the leader
//! compares its outage with the one that each standby would have, and hands over if that is smaller.

use model::SegmentId;

use crate::{ClusterState, Member, Place, Report};

/// Outages are ordered by their unreadable segments first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Outage {
    /// The segments of which no whole copy answers.
    pub unreadable: u16,
    /// The number of segments that are unreadable, or that have no second answering copy to be the mirror.
    pub unwritable: u16,
}

impl Outage {
    /// `answer` gives the report of a copy that is answering the coordinator in question.
    pub fn given<'a>(state: &ClusterState, answer: impl Fn(SegmentId, Place) -> Option<&'a Report>) -> Outage {
        let mut outage = Outage::default();
        for segment in state.layout().segment_ids() {
            let copies = state.membership(segment).copies.iter();
            let answers: Vec<_> = copies.filter_map(|&place| Some((place, answer(segment, place)?))).collect();
            let is_readable = answers.iter().any(|&(place, report)| {
                let process = Member { place, incarnation: report.incarnation };
                report.missing_files == 0 && state.holds_every_commit(segment, process, report.applied)
            });
            outage.unreadable += u16::from(!is_readable);
            outage.unwritable += u16::from(!is_readable || answers.len() < 2);
        }
        outage
    }

    pub fn is_none(self) -> bool {
        self == Outage::default()
    }
}
