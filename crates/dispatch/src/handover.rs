//! Hands the rest of a lagging segment's scan to its other copy, between the rounds of a checkpoint.
//!
//! After each round the segments say how fast they read and how much is left. If another choice of copies would finish
//! clearly sooner, the attempt is given up and the next goes on from the checkpoint with those. So each block is read by one
//! copy, and a handover costs what the joins take to build again. A host's segments are taken to share its speed.
//!
//! Nothing here bears on safety: the next attempt is the same as one after a failure.

use std::collections::HashMap;
use std::time::Duration;

use executor::RoundProgress;
use model::{HostId, SegmentId};

/// Forecasts can be wrong, so a query does not follow them for ever.
const MAX_HANDOVERS: u32 = 6;
/// A handover must save this fraction of the time that is left, so that noise causes none.
const MIN_GAIN: f64 = 0.15;
/// The same when tables do not fit in the page cache. A mirror then reads from its disk, and crowds out the primaries.
const MIN_GAIN_FROM_DISK: f64 = 0.3;
/// It must also save this many times what starting again costs ...
const RESTART_FACTOR: u32 = 2;
/// ... and this long.
const MIN_SAVING: Duration = Duration::from_secs(5);
/// Over a shorter time, even hosts often seem to differ by twice.
const MIN_OBSERVATION: Duration = Duration::from_secs(4);
/// The same when tables do not fit in the page cache. For many seconds, a scan's speed then shows only what happened to be
/// cached, and its place in the queue for the disk.
const MIN_OBSERVATION_FROM_DISK: Duration = Duration::from_secs(60);

/// The hosts of a segment's copies, and which of them is reading.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Copies {
    pub primary: HostId,
    /// `None` if it may not answer.
    pub mirror: Option<HostId>,
    pub is_on_mirror: bool,
}

impl Copies {
    fn reader(self) -> Option<HostId> {
        if self.is_on_mirror { self.mirror } else { Some(self.primary) }
    }

    fn swapped(self) -> Copies {
        Copies { is_on_mirror: !self.is_on_mirror, ..self }
    }
}

/// What the attempts at one plan have learned of the hosts.
#[derive(Default)]
pub(crate) struct Handovers {
    /// Rows a second, as of the last round in which the host read any.
    speeds: HashMap<HostId, f64>,
    /// The segments whose mirrors are to answer, once there has been a handover.
    mirrors: Option<Vec<SegmentId>>,
    count: u32,
}

impl Handovers {
    pub fn mirrors(&self) -> Option<Vec<SegmentId>> {
        self.mirrors.clone()
    }

    /// For tests: each call has every segment change its copy, and half of them read their mirrors.
    pub fn force(&mut self, segments: &[SegmentId]) {
        self.count += 1;
        let takes_mirror = |segment: &SegmentId| (u32::from(segment.0) + self.count).is_multiple_of(2);
        self.mirrors = Some(segments.iter().copied().filter(takes_mirror).collect());
    }

    /// Returns whether the attempt should be given up for one that reads [`Handovers::mirrors`].
    pub fn consider(&mut self, progress: &RoundProgress, mut copies: Vec<Copies>, is_cache_short: bool) -> bool {
        if progress.observed < min_observation(is_cache_short) {
            return false;
        }
        // If the leader did not grant the last wish, it would not grant the same again.
        if self.count >= MAX_HANDOVERS || self.mirrors.as_ref().is_some_and(|wish| *wish != mirrors_of(&copies)) {
            return false;
        }
        let mut speeds = HashMap::<HostId, f64>::new();
        let mut rows_left = HashMap::<HostId, f64>::new();
        for (host, scan) in copies.iter().zip(&progress.scans).filter_map(|(it, scan)| Some((it.reader()?, scan))) {
            *speeds.entry(host).or_default() += scan.rows_per_second as f64;
            *rows_left.entry(host).or_default() += scan.rows_left as f64;
        }
        self.speeds.extend(speeds.into_iter().filter(|(_, speed)| *speed > 0.0));
        let Some((_, before)) = self.slowest(&rows_left) else { return false };
        for _ in 0..copies.len() {
            if self.relieve_slowest(progress, &mut copies, &mut rows_left).is_none() {
                break;
            }
        }
        let saving = before - self.slowest(&rows_left).map_or(before, |(_, after)| after);
        let min_gain = if is_cache_short { MIN_GAIN_FROM_DISK } else { MIN_GAIN };
        if saving < (min_gain * before).max((RESTART_FACTOR * progress.preparation).max(MIN_SAVING).as_secs_f64()) {
            return false;
        }
        self.count += 1;
        self.mirrors = Some(mirrors_of(&copies));
        true
    }

    /// The host that will finish last, and in how many seconds.
    fn slowest(&self, rows_left: &HashMap<HostId, f64>) -> Option<(HostId, f64)> {
        let times = rows_left.iter().filter_map(|(host, rows)| Some((*host, rows / self.speeds.get(host)?)));
        times.max_by(|a, b| a.1.total_cmp(&b.1).then(a.0.cmp(&b.0)))
    }

    /// Moves one scan off the slowest host, if both hosts then finish sooner than that one would have.
    fn relieve_slowest(
        &self,
        progress: &RoundProgress,
        copies: &mut [Copies],
        rows_left: &mut HashMap<HostId, f64>,
    ) -> Option<()> {
        let (slowest, seconds) = self.slowest(rows_left)?;
        let own = copies.iter_mut().zip(&progress.scans).filter(|(copies, _)| copies.reader() == Some(slowest));
        let moves = own.filter(|(_, scan)| scan.rows_left > 0).filter_map(|(copies, scan)| {
            let other = copies.swapped().reader()?;
            let rows = scan.rows_left as f64;
            let then = (rows_left.get(&other).unwrap_or(&0.0) + rows) / self.speeds.get(&other)?;
            (then < seconds).then_some((then, copies, other, rows))
        });
        let (_, copies, other, rows) = moves.min_by(|a, b| a.0.total_cmp(&b.0))?;
        *copies = copies.swapped();
        *rows_left.entry(slowest).or_default() -= rows;
        *rows_left.entry(other).or_default() += rows;
        Some(())
    }
}

fn min_observation(is_cache_short: bool) -> Duration {
    if is_cache_short { MIN_OBSERVATION_FROM_DISK } else { MIN_OBSERVATION }
}

fn mirrors_of(copies: &[Copies]) -> Vec<SegmentId> {
    (0..).map(SegmentId).zip(copies).filter(|(_, copies)| copies.is_on_mirror).map(|(segment, _)| segment).collect()
}

#[cfg(test)]
mod tests {
    use executor::ScanProgress;
    use protocol::ClusterLayout;

    use super::*;

    /// The mirrors that are chosen on eight hosts of four segments, where the first reads at this percentage of the usual
    /// speed, the others have a minute to go, and the joins took so long to build.
    fn chosen(percent: u64, build_seconds: u64, is_cache_short: bool) -> Option<Vec<u16>> {
        let layout = ClusterLayout::regular(8, 4, 16);
        let at_home = |segment| {
            let [primary, mirror] = layout.homes(segment);
            Copies { primary: primary.host, mirror: Some(mirror.host), is_on_mirror: false }
        };
        let copies: Vec<_> = layout.segment_ids().map(at_home).collect();
        let scan = |copies: &Copies| {
            let rows_per_second = if copies.primary == HostId(0) { percent } else { 100 };
            ScanProgress { rows_left: 6000, rows_per_second }
        };
        let progress = RoundProgress {
            scans: copies.iter().map(scan).collect(),
            preparation: Duration::from_secs(build_seconds),
            observed: min_observation(is_cache_short),
        };
        let mut handovers = Handovers::default();
        let glimpse = RoundProgress { observed: progress.observed / 2, ..progress.clone() };
        assert!(!handovers.consider(&glimpse, copies.clone(), is_cache_short), "a moment's speeds move nothing");
        let is_worthwhile = handovers.consider(&progress, copies.clone(), is_cache_short);
        assert!(!handovers.consider(&progress, copies, is_cache_short), "a wish that was not granted is not repeated");
        assert_eq!(is_worthwhile, handovers.mirrors().is_some());
        handovers.mirrors().map(|mirrors| mirrors.iter().map(|segment| segment.0).collect())
    }

    #[test]
    fn a_slow_host_gives_up_as_many_scans_as_it_must() {
        assert_eq!(chosen(50, 1, false), Some(vec![0, 1]));
        assert_eq!(chosen(10, 1, false), Some(vec![0, 1, 2, 3]));
    }

    #[test]
    fn nothing_moves_for_a_small_gain_or_a_dear_restart() {
        assert_eq!(chosen(100, 0, false), None);
        assert_eq!(chosen(75, 0, false), None);
        assert_eq!(chosen(50, 30, false), None);
    }

    #[test]
    fn a_short_page_cache_calls_for_a_larger_gain() {
        assert!(chosen(60, 1, false).is_some());
        assert_eq!(chosen(60, 1, true), None);
    }
}
