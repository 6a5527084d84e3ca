//! Makes a file with valid checksums out of a fuzzer's bytes, for the target in `fuzz/`.
//!
//! An input is the file's number of rows and the offset of its footer, in two bytes each, and then the file.
//! The footer is whole, or else the one column's part. Such a part says where the sketch is, since an input has no summary.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use disk::Pageable;
use model::{ColumnNumber, Result, SqlError, Type};

use crate::file::{ColumnSummary, Extent};
use crate::footer::{ColumnIndex, Footer};
use crate::summaries::Summaries;
use crate::zone::Zone;
use crate::{Deleted, FileBytes, FileSummary, VisibleFile};

pub fn input_from(file: &[u8], summary: &FileSummary) -> Vec<u8> {
    let short = |number: u32| u16::try_from(number).expect("a seed is small").to_le_bytes();
    let (blocks, footer) = file.split_at(summary.footer.offset as usize);
    let mut footer = footer.to_vec();
    if summary.is_by_column {
        let mut part = Footer::decode(&footer, summary.rows).expect("a seed is well formed");
        let column = part.columns.remove(0);
        footer = Footer::encode_part(&part.block_starts, column, summary.sketch).expect("it was encoded before");
    }
    [&short(summary.rows), &short(summary.footer.offset), blocks, &footer].concat()
}

/// The file has one column, of this type.
pub fn file_from(input: &[u8], ty: Type) -> Result<VisibleFile> {
    let (&[a, b, c, d], bytes) = input.split_first_chunk().ok_or_else(too_short)?;
    let rows = u16::from_le_bytes([a, b]).into();
    let (blocks, footer) = bytes.split_at_checked(u16::from_le_bytes([c, d]).into()).ok_or_else(too_short)?;
    let file_with = |footer: &[u8], is_by_column: bool, sketch: Option<Extent>| {
        static NEXT_KEY: AtomicU64 = AtomicU64::new(1 << 63);
        let bytes = [blocks, footer].concat();
        let extent = Extent::of(blocks.len(), footer)?;
        let summary = FileSummary {
            sorted_by: Vec::new(),
            base_bytes: 0,
            rows,
            bytes: bytes.len() as u64,
            is_full: false,
            is_chunked: true,
            is_by_column,
            footer: extent,
            sketch,
            columns: Pageable::new(vec![ColumnSummary {
                number: ColumnNumber(1),
                ty,
                zone: Zone::UNKNOWN,
                is_indexed: false,
                part: is_by_column.then_some(extent),
            }]),
        };
        let bytes = Arc::new(InMemory { key: NEXT_KEY.fetch_add(1, Relaxed), bytes });
        Ok(VisibleFile { summary: Arc::new(summary), bytes, deleted: Deleted::default() })
    };
    let mut footer = footer_of(&file_with(footer, false, None)?)?;
    for extent in footer.columns.iter_mut().flat_map(extents_of).chain(&mut footer.sketch) {
        let start = extent.offset as usize;
        if let Some(bytes) = blocks.get(start..start + extent.length as usize) {
            *extent = Extent::of(start, bytes)?;
        }
    }
    if footer.packed_starts.is_empty() {
        return file_with(&footer.encode()?, false, None);
    }
    file_with(&Footer::encode_part(&footer.block_starts, footer.columns.remove(0), None)?, true, footer.sketch)
}

fn footer_of(file: &VisibleFile) -> Result<Footer> {
    Ok(Footer::read(file, &Summaries::all(file)?, &[0])?.0)
}

fn extents_of(column: &mut ColumnIndex) -> impl Iterator<Item = &mut Extent> {
    let of_blocks = column.blocks.iter_mut().map(|entry| &mut entry.extent);
    let of_dictionaries = column.paged_dictionaries.iter_mut().flat_map(|dictionary| &mut dictionary.pages);
    of_blocks
        .chain(of_dictionaries)
        .chain(column.bloom_stripes.iter_mut().flat_map(|stripe| &mut stripe.pages))
        .chain(column.fingerprint_stripes.iter_mut().flat_map(|stripe| &mut stripe.pages))
        .chain(&mut column.vocabulary)
}

/// Looks a few values up in the file's key index.
pub fn probe_filters(file: &VisibleFile) -> Result<()> {
    let footer = footer_of(file)?;
    let mut is_candidate = vec![true; footer.blocks()];
    footer.columns.iter().try_for_each(|column| column.rule_out(&*file.bytes, &[0, 1, 2, 3], &mut is_candidate))
}

/// With these deleted, a scan decodes blocks at a few positions instead of whole.
pub fn max_rows_deleted(file: &VisibleFile) -> Deleted {
    let mut deleted = Deleted::default();
    deleted.add((0..file.summary.rows).filter(|row| row % 16 != 0).collect());
    deleted
}

fn too_short() -> SqlError {
    SqlError::corrupted("the file is too short")
}

pub(crate) struct InMemory {
    pub key: u64,
    pub bytes: Vec<u8>,
}

impl FileBytes for InMemory {
    fn cache_key(&self) -> u64 {
        self.key
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        let start = offset as usize;
        buffer.copy_from_slice(self.bytes.get(start..start + buffer.len()).ok_or_else(too_short)?);
        Ok(())
    }

    fn read_other_copy(&self, _offset: u64, _length: usize, _: Option<crate::BlockChecksum>) -> Result<Bytes> {
        Err(SqlError::corrupted("there is no other copy"))
    }
}
