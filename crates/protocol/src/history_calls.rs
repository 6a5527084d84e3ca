//! What a coordinator asks of a primary in order to clone a table, or to keep the [timeline](crate::Timeline).

use std::sync::Arc;

use model::call::{Call, TrafficClass};
use model::{RoleId, SegmentStamp, StorageId};

/// Adds the rows of the first storage of each pair to the second, as a statement of the stamp's transaction.
pub struct CloneStorages {
    pub pairs: Vec<(StorageId, StorageId)>,
    pub stamp: SegmentStamp,
    /// Whose share of the primary's files the clones take.
    pub role: Option<RoleId>,
}

pub struct Cloned {
    pub wrote: bool,
    pub rows: u64,
}

impl Call for CloneStorages {
    type Reply = Cloned;
    const NAME: &'static str = "clone_storages";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Queries;
    const CANCELLABLE: bool = true;
}

/// Writes the next part of a page, as a statement of the stamp's transaction.
pub struct WritePage {
    pub storage: StorageId,
    pub bytes: Arc<[u8]>,
    pub stamp: SegmentStamp,
}

impl Call for WritePage {
    type Reply = ();
    const NAME: &'static str = "write_page";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Queries;
}

/// Reads a part of a page. There is none beyond the last.
pub struct ReadPage {
    pub storage: StorageId,
    pub part: u32,
    pub stamp: SegmentStamp,
}

impl Call for ReadPage {
    type Reply = Option<Arc<[u8]>>;
    const NAME: &'static str = "read_page";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Queries;
}
