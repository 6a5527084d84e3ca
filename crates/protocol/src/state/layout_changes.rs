//! Applies the commands that change the [`ClusterLayout`].
//!
//! None of them changes a member or deletes a copy, so none can lose a commit. They only say where copies should be.
//! The failure detector then fills a new home by backfill, moves the role there and drops the old copy, as it does when
//! a host returns.
//!
//! Invariant: a segment's first two copies are its homes, and no two copies share a slot.

use std::sync::Arc;

use model::config::COORDINATORS;
use model::version::FormatVersion;
use model::{CoordinatorId, HostId, Result, SegmentId, Slot};

use super::{ClusterState, Segment};
use crate::layout::{refusal, require};
use crate::{ClusterLayout, Host, Membership, Place, Plan, PlannedMove, Throttle};

#[derive(Clone, Debug, PartialEq)]
pub enum LayoutChange {
    /// Gives a new cluster its layout, in the first entry of its first leader.
    Found(ClusterLayout),
    /// Adds a host, and a new, empty segment for each of `mirrors`. The new host is home to their primaries, and those
    /// hosts to their mirrors. Spare segments are used first, and keep the mirrors that they have.
    AddHost {
        host: Host,
        mirrors: Vec<HostId>,
    },
    /// Moves a segment's home from one host to another. If `to` is its other home, the two trade roles.
    MoveHome {
        segment: SegmentId,
        from: HostId,
        to: HostId,
    },
    /// Retires a host that has no copy and no coordinator left.
    RetireHost(HostId),
    /// Moves a coordinator to a host that has none, and begins its next generation.
    MoveCoordinator {
        coordinator: CoordinatorId,
        from: HostId,
        to: HostId,
    },
    /// Names racks, or a host to retire, and lists the moves of homes that follow from that.
    Plan(Plan),
    /// Moves a segment's home as the plan says.
    BeginMove(SegmentId),
    Throttle(Throttle),
}

impl ClusterState {
    /// Changes nothing if it fails.
    pub(super) fn change_layout(&mut self, change: &LayoutChange) -> Result<()> {
        let layout = self.layout_after(change)?;
        layout.validate()?;
        let is_by_hand = matches!(
            change,
            LayoutChange::AddHost { .. } | LayoutChange::MoveHome { .. } | LayoutChange::RetireHost(_)
        );
        if is_by_hand && layout.has_racks() {
            layout.after_plan().require_no_fatal_loss()?;
        }
        if self.layout.retiring.is_some() && layout.retiring.is_none() && self.draining == self.layout.retiring {
            self.draining = None;
        }

        for (position, homes) in layout.homes.iter().enumerate() {
            if position == self.segments.len() {
                let membership = Membership { copies: homes.to_vec(), ..Membership::default() };
                self.segments.push_back(Segment { membership, ..Segment::default() });
            } else if self.layout.homes[position] != *homes {
                let copies = &mut self.segments[position].membership.copies;
                assert_eq!(copies[..2], self.layout.homes[position], "a segment's first copies are its homes");
                let others = copies.iter().filter(|copy| !homes.contains(copy));
                *copies = homes.iter().chain(others).copied().collect();
                let is_alone = |copy: &Place| copies.iter().filter(|other| other.host == copy.host).count() == 1;
                debug_assert!(copies.iter().all(is_alone), "a host has at most one copy of a segment");
            }
        }
        if self.layout.is_founded() {
            self.epoch = self.epoch.next();
        }
        self.layout = Arc::new(layout);
        self.layout_version += 1;
        Ok(())
    }

    /// The layout that a change would give. Applying the change may still find fault with it.
    pub fn layout_after(&self, change: &LayoutChange) -> Result<ClusterLayout> {
        let mut layout = ClusterLayout::clone(&self.layout);
        match *change {
            LayoutChange::Found(ref first) => {
                require(!layout.is_founded(), "the cluster has been founded already")?;
                layout = first.clone();
            }
            LayoutChange::AddHost { ref host, ref mirrors } => {
                require(!host.is_retired, "a new host cannot be retired")?;
                let id = HostId(layout.hosts.len() as u16);
                layout.hosts.push(host.clone());
                layout.has_grown |= !mirrors.is_empty() && self.version >= FormatVersion::V4;
                let revived = mirrors.len().min(layout.spare_segments.into());
                (0..revived as u16).try_for_each(|slot| layout.revive_segment(Place { host: id, slot: Slot(slot) }))?;
                for (position, &mirror) in mirrors.iter().enumerate().skip(revived) {
                    require(layout.retiring != Some(mirror), "the host is being retired")?;
                    let slots_just_taken =
                        mirrors[revived..position].iter().filter(|earlier| **earlier == mirror).count();
                    let primary = Place { host: id, slot: Slot(position as u16) };
                    layout.homes.push([primary, self.free_places(mirror).nth(slots_just_taken).ok_or_else(no_room)?]);
                }
            }
            LayoutChange::MoveHome { segment, from, to } => {
                let is_unplanned = layout.moves.iter().all(|planned| planned.segment != segment);
                require(is_unplanned, "a copy of the segment is waiting to move already")?;
                require(layout.retiring != Some(to), "the host is being retired")?;
                self.move_home(&mut layout, PlannedMove { segment, from, to })?;
            }
            LayoutChange::Plan(ref plan) => {
                if plan.layout_version != self.layout_version {
                    return Err(model::SqlError::interrupted("the layout changed meanwhile"));
                }
                layout = layout.with_plan(plan)?;
            }
            LayoutChange::BeginMove(segment) => {
                let position = layout.moves.iter().position(|planned| planned.segment == segment);
                let position = position.ok_or_else(|| refusal("no copy of the segment is waiting to move"))?;
                let planned = layout.moves.remove(position);
                self.move_home(&mut layout, planned)?;
            }
            LayoutChange::Throttle(throttle) => layout.throttle = Some(throttle),
            LayoutChange::RetireHost(host) => {
                require(layout.active_host(host).is_some(), "there is no such active host")?;
                require(self.copies_on(host).is_empty(), "the host still has copies of segments")?;
                layout.hosts[usize::from(host.0)].is_retired = true;
                layout.retiring.take_if(|retiring| *retiring == host);
            }
            LayoutChange::MoveCoordinator { coordinator, from, to } => {
                let position = usize::from(coordinator.0);
                require(position < COORDINATORS, "there is no such coordinator")?;
                require(layout.coordinators.get(position) == Some(&from), "the coordinator is not on that host")?;
                require(!layout.coordinators.contains(&to), "the host has a coordinator already")?;
                let is_suitable = layout.suits_coordinator(coordinator, to);
                require(is_suitable, "the host's rack has a coordinator already, or the host is being retired")?;
                let is_last = layout.is_last_coordinator_on_host(coordinator);
                require(is_last, "the host's other coordinator must move first")?;
                layout.coordinators[position] = to;
                layout.generations.get_or_insert_default().0[position] += 1;
            }
        }
        Ok(layout)
    }

    fn move_home(&self, layout: &mut ClusterLayout, PlannedMove { segment, from, to }: PlannedMove) -> Result<()> {
        let homes = layout.homes.get_mut(usize::from(segment.0));
        let homes = homes.ok_or_else(|| refusal("there is no such segment"))?;
        let role = homes.iter().position(|home| home.host == from);
        let role = role.ok_or_else(|| refusal("the segment has no home on that host"))?;
        if homes[1 - role].host == to {
            homes.swap(0, 1);
        } else {
            // A host has at most one copy of a segment, so one that is there already becomes the home.
            let present = self.membership(segment).copies.iter().copied().find(|copy| copy.host == to);
            homes[role] = present.or_else(|| self.free_places(to).next()).ok_or_else(no_room)?;
        }
        Ok(())
    }

    /// Whether rows and planned copies must stay where they are for now. A drained host is about to be stopped, and the
    /// others have its work to do.
    pub fn are_moves_paused(&self) -> bool {
        self.layout.throttle().is_paused || self.draining.is_some_and(|host| self.layout.retiring != Some(host))
    }

    /// The slots of a host that hold no copy. A retired or unknown host has none.
    pub(crate) fn free_places(&self, host: HostId) -> impl Iterator<Item = Place> {
        let present = self.copies_on(host);
        let slots = (0..self.layout.active_host(host).map_or(0, |host| host.slots)).map(Slot);
        slots.filter(move |slot| present.iter().all(|(_, used)| used != slot)).map(move |slot| Place { host, slot })
    }
}

fn no_room() -> model::SqlError {
    refusal("the host is not active, or has no free slot")
}

#[cfg(test)]
mod tests {
    use model::{CommitNumber, Term};

    use super::LayoutChange::*;
    use super::*;
    use crate::{Command, Rejection};

    fn apply(state: &mut ClusterState, change: LayoutChange) -> std::result::Result<CommitNumber, Rejection> {
        state.apply(Term(1), &Command::ChangeLayout(change))
    }

    fn add_host(name: &str, mirrors: &[u16]) -> LayoutChange {
        let host = Host {
            name: name.to_owned(),
            address: "a".to_owned(),
            port: 5432,
            slots: 4,
            is_retired: false,
            rack: None,
        };
        AddHost { host, mirrors: mirrors.iter().copied().map(HostId).collect() }
    }

    fn move_home(segment: u16, from: u16, to: u16) -> LayoutChange {
        MoveHome { segment: SegmentId(segment), from: HostId(from), to: HostId(to) }
    }

    fn move_coordinator(coordinator: u8, from: u16, to: u16) -> LayoutChange {
        MoveCoordinator { coordinator: CoordinatorId(coordinator), from: HostId(from), to: HostId(to) }
    }

    fn copies(state: &ClusterState, segment: u16) -> Vec<(u16, u16)> {
        state.membership(SegmentId(segment)).copies.iter().map(|copy| (copy.host.0, copy.slot.0)).collect()
    }

    #[test]
    fn a_new_hosts_segments_take_free_slots() {
        let mut state = ClusterState::new(ClusterLayout::regular(3, 1, 5));
        state.apply(Term(1), &Command::AddCopy { segment: SegmentId(1), host: HostId(0) }).unwrap();
        apply(&mut state, add_host("new", &[0, 0])).unwrap();
        assert_eq!([copies(&state, 3), copies(&state, 4)], [[(3, 0), (0, 3)], [(3, 1), (0, 4)]]);
    }

    #[test]
    fn a_snapshot_stamps_a_segment_that_was_added_later_as_empty() {
        let mut state = ClusterState::new(ClusterLayout::regular(3, 1, 4));
        let snapshot = state.clone();
        apply(&mut state, add_host("new", &[0])).unwrap();
        let stamp = |at: &ClusterState| at.stamp(SegmentId(3), Term(1), state.epoch(), None).last_commit;
        assert_eq!([stamp(&snapshot), stamp(&state)], [CommitNumber(0); 2]);
    }

    #[test]
    fn a_moved_home_keeps_the_old_copy_and_reuses_one_that_is_there() {
        let mut state = ClusterState::new(ClusterLayout::regular(3, 1, 4));
        apply(&mut state, move_home(0, 0, 2)).unwrap();
        assert_eq!(copies(&state, 0), [(2, 2), (1, 1), (0, 0)]);
        apply(&mut state, move_home(0, 1, 0)).unwrap();
        assert_eq!(copies(&state, 0), [(2, 2), (0, 0), (1, 1)]);
        apply(&mut state, move_home(0, 0, 2)).unwrap();
        assert_eq!(copies(&state, 0), [(0, 0), (2, 2), (1, 1)]);
    }

    #[test]
    fn a_host_retires_only_without_a_coordinator_and_is_then_given_nothing() {
        let mut state = ClusterState::new(ClusterLayout::regular(3, 1, 4));
        apply(&mut state, add_host("new", &[])).unwrap();
        apply(&mut state, move_coordinator(0, 0, 3)).unwrap();
        assert_eq!(state.layout().coordinator_host(CoordinatorId(0)), HostId(3));
        assert!(apply(&mut state, RetireHost(HostId(3))).is_err());
        apply(&mut state, move_coordinator(0, 3, 0)).unwrap();
        apply(&mut state, RetireHost(HostId(3))).unwrap();
        assert_eq!(state.layout().host_count(), 3);
        for change in [move_home(0, 0, 3), move_coordinator(0, 0, 3), add_host("newer", &[3])] {
            assert!(apply(&mut state, change).is_err());
        }
        assert!(state.apply(Term(1), &Command::AddCopy { segment: SegmentId(0), host: HostId(3) }).is_err());
    }

    #[test]
    fn a_refused_change_changes_nothing() {
        let mut state = ClusterState::new(ClusterLayout::regular(4, 1, 3));
        let before = state.clone();
        for change in [
            Found(ClusterLayout::regular(5, 1, 4)),
            add_host("h1", &[]),
            add_host("new", &[0, 0]),
            add_host("new", &[4]),
            move_home(9, 0, 2),
            move_home(0, 2, 3),
            move_home(0, 0, 9),
            RetireHost(HostId(3)),
            RetireHost(HostId(9)),
            move_coordinator(0, 0, 1),
            move_coordinator(0, 1, 3),
            move_coordinator(3, 0, 3),
        ] {
            assert!(matches!(apply(&mut state, change.clone()), Err(Rejection::Failed(_))), "{change:?}");
            assert_eq!(state, before);
        }
        assert!(apply(&mut ClusterState::default(), add_host("new", &[])).is_err());
    }
}
