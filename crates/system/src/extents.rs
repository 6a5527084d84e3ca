//! How large the tables are, which only the segments know. They are asked only by a scan that shows it.

use std::collections::HashMap;

use expr::system::{Heading, Pending, Request};
use model::ObjectId;

const COLUMNS: [&str; 4] = ["relpages", "reltuples", "n_live_tup", "n_dead_tup"];
const PAGE_BYTES: u64 = 8192;

#[derive(Clone, Copy)]
pub struct Extent {
    pub rows: u64,
    pub deleted_rows: u64,
    pub bytes: u64,
}

pub type Extents = HashMap<ObjectId, Extent>;

pub trait Measure {
    /// Leaves out the tables whose size is unknown, or is not the asker's to know.
    fn extents(&self) -> Pending<'_, Extents>;
}

impl Extent {
    pub(crate) fn pages(self) -> i32 {
        self.bytes.div_ceil(PAGE_BYTES).try_into().unwrap_or(i32::MAX)
    }
}

pub(crate) fn are_shown(heading: &Heading, request: &Request) -> bool {
    let mut read = request.columns.iter().chain(request.allowed.iter().map(|(position, _)| position));
    read.any(|position| heading.columns.get(*position).is_some_and(|(name, _)| COLUMNS.contains(name)))
}
