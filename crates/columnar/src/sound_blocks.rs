//! Reads a damaged file block by block, for its repair.

use model::Result;

use crate::file::VisibleFile;
use crate::footer::Footer;

impl VisibleFile {
    /// Reads all of it but a patch's base, in order. Each block that fails its checksum is taken from another copy.
    pub fn read_sound_blocks(&self, mut write: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
        let footer = Footer::read(self)?;
        let mut extents = Vec::from_iter(footer.sketch.into_iter().chain([self.summary.footer]));
        for column in &footer.columns {
            extents.extend(column.blocks.iter().map(|block| block.extent).chain(column.pages().copied()));
        }
        extents.retain(|extent| extent.length > 0 && u64::from(extent.offset) >= self.summary.base_bytes);
        extents.sort_unstable_by_key(|extent| extent.offset);
        extents.dedup();
        extents.into_iter().try_for_each(|extent| write(&extent.read(&*self.bytes)?))
    }
}
