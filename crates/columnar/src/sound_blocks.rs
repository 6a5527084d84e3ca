//! Lists the blocks of a damaged file, for its repair.

use std::ops::Range;

use model::Result;

use crate::file::{BlockChecksum, Extent, VisibleFile};
use crate::footer::Footer;
use crate::summaries::Summaries;

impl VisibleFile {
    /// Where each block is, in order, and its checksum. A patch's base is left out, and does not count in the offsets.
    pub fn checksummed_blocks(&self) -> Result<Vec<(Range<u64>, BlockChecksum)>> {
        let base = self.summary.base_bytes;
        let columns = self.summary.columns.get()?;
        // A part that lies in the base points only into the base.
        let is_own = |&position: &usize| columns[position].part.is_none_or(|part| u64::from(part.offset) >= base);
        let own = Vec::from_iter((0..columns.len()).filter(is_own));
        let columns = Summaries::All(columns);
        let (footer, _) = Footer::read(self, &columns, &own)?;
        let mut extents = Footer::extents(self, &columns, &own)?;
        extents.extend(footer.sketch);
        for column in &footer.columns {
            extents.extend(column.blocks.iter().map(|block| block.extent).chain(column.pages().copied()));
        }
        extents.retain(|extent| extent.length > 0 && u64::from(extent.offset) >= base);
        extents.sort_unstable_by_key(|extent| extent.offset);
        extents.dedup();
        let range = |extent: Extent| u64::from(extent.offset) - base..u64::from(extent.end()) - base;
        Ok(extents.into_iter().map(|extent| (range(extent), BlockChecksum(extent.checksum))).collect())
    }
}
