//! Fetches one column's blocks, several in one read while they are being asked for in order.
//!
//! They come from the page cache, to which [`super::read_ahead`] has brought them.

use model::{Layout, Result};

use crate::VisibleFile;
use crate::encoding::{Dictionary, EncodedBlock, SLACK, Tables, TokenDecoder, ill_formed};
use crate::file::Extent;
use crate::footer_cache::PartialFooter;

/// It serves one column of one file, until it is told to [forget](Self::forget).
#[derive(Default)]
pub(crate) struct BlockReader {
    buffer: Vec<u8>,
    /// The stretch of the file that the buffer holds.
    start: u32,
    end: u32,
    /// The last block that was asked for, which has been checked.
    last: Option<u32>,
    /// How many blocks in a row have been asked for. It outlasts `forget`, as a guess at what comes next.
    streak: usize,
    /// The last vocabulary that was needed, with its file's key and its place there. It outlasts `forget` too.
    tokens: Option<((u64, Extent), TokenDecoder)>,
}

/// The blocks that the scan will come to next, and how many bytes a reader may hold for them.
#[derive(Clone, Copy, Default)]
pub(crate) struct Ahead<'a> {
    pub blocks: &'a [u32],
    pub bytes: usize,
}

impl BlockReader {
    pub fn forget(&mut self) {
        (self.start, self.end, self.last) = (0, 0, None);
    }

    pub fn is_at(&self, block: u32) -> bool {
        self.last == Some(block)
    }

    /// Notes that the scan got through a block without needing this column.
    pub fn pass_over(&mut self, block: u32) {
        if self.last != Some(block) {
            self.streak = 0;
        }
    }

    pub fn read_alone<'a>(
        &'a mut self,
        file: &'a VisibleFile,
        footer: &'a PartialFooter,
        column: (usize, Layout),
        block: u32,
    ) -> Result<EncodedBlock<'a>> {
        self.forget();
        self.read(file, footer, column, block, Ahead::default())
    }

    pub fn read<'a>(
        &'a mut self,
        file: &'a VisibleFile,
        footer: &'a PartialFooter,
        (column, layout): (usize, Layout),
        block: u32,
        ahead: Ahead,
    ) -> Result<EncodedBlock<'a>> {
        let index = footer.column(column);
        let entry = index.blocks[block as usize];
        let extent = entry.extent;
        if extent.length > 0 && self.last != Some(block) {
            if extent.offset < self.start || extent.end() > self.end {
                let mut end = extent.end();
                for next in ahead.blocks.iter().take(self.streak).map(|&next| index.blocks[next as usize].extent) {
                    if next.offset != end || (next.end() - extent.offset) as usize > ahead.bytes {
                        break;
                    }
                    end = next.end();
                }
                self.fetch(file, extent.offset, end);
            }
            let bytes = &mut self.buffer[(extent.offset - self.start) as usize..][..extent.length as usize];
            extent.check_or_replace(&*file.bytes, bytes)?;
            (self.last, self.streak) = (Some(block), self.streak + 1);
        }
        let vocabulary = index.vocabulary.map(|extent| (file.bytes.cache_key(), extent));
        self.tokens.take_if(|(known, _)| Some(*known) != vocabulary);
        if let Some(id @ (_, extent)) = vocabulary.filter(|_| self.tokens.is_none()) {
            self.tokens = Some((id, TokenDecoder::new(&extent.read(&*file.bytes)?).ok_or_else(ill_formed)?));
        }
        Ok(EncodedBlock {
            layout,
            rows: footer.block_rows(block as usize) as usize,
            zone: entry.zone,
            has_tagged_bitmaps: index.has_tagged_bitmaps,
            bytes: if extent.length > 0 { &self.buffer[(extent.offset - self.start) as usize..] } else { &[] },
            dictionary: match index.paged_dictionary(block) {
                Some(dictionary) => Some(Dictionary::Paged(dictionary, &*file.bytes)),
                None => index.dictionary.as_ref().map(Dictionary::InFooter),
            },
            tables: Tables { symbols: index.symbols.as_ref(), tokens: self.tokens.as_ref().map(|(_, tokens)| tokens) },
        })
    }

    fn fetch(&mut self, file: &VisibleFile, start: u32, end: u32) {
        let length = (end - start) as usize;
        if self.buffer.len() < length + SLACK {
            self.buffer = vec![0; length + length / 8 + SLACK];
        }
        // What could not be read fails its checksum, and is then fetched from the other copy.
        let _ = file.bytes.read_at(start.into(), &mut self.buffer[..length]);
        (self.start, self.end) = (start, end);
    }
}
