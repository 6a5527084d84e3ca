//! What copies say of their disks, and what the leader makes of that for an operator.

use model::{DiskSpace, HostId, SegmentId};

/// A copy's disk, and what the copy needs of it.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct CopySpace {
    pub disk: DiskSpace,
    /// The size of the files that its manifest names. A file and its clones count once.
    pub stored_bytes: u64,
    /// The part of that which it has yet to fetch.
    pub missing_bytes: u64,
    /// What it would free by giving up its unnamed history.
    pub history_bytes: u64,
}

/// The cluster's disks, as the copies last reported them. Hosts whose copies have not are left out.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ClusterSpace {
    pub disks: Vec<(HostId, DiskSpace)>,
    /// The largest stand-in that each host could fill.
    pub room: Vec<(HostId, u64)>,
    /// The size of one copy of each segment.
    pub segment_bytes: Vec<u64>,
    /// The copies that lack more than their disks have room for.
    pub unfillable: Vec<(SegmentId, HostId)>,
    /// The segments whose preferred copy stays the mirror, because it has given up more history than the primary.
    pub led_for_history: Vec<SegmentId>,
}
