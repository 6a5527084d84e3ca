//! A file's index of blocks, as it is stored.
//!
//! A short footer is stored *whole*. A longer one is stored *by column*: each column has a
//! *part*, which is the footer that a file of that column alone would have. The file's summary has the extent of each
//! part, so nothing else in the file is read to find or to decode one. `journal/metadata-by-column.md` has the reasons.
//!
//! ```text
//!  summary, in the manifest                 file
//! ┌───────────────────────────────┐        ┌────────┬────────┬───────────┬───────────┬─────┐
//! │ a: zone, extent of its part   │───────▶│ chunks │ sketch │ part of a │ part of b │ ... │
//! │ b: zone, extent of its part   │        └────────┴────────┴───────────┴───────────┴─────┘
//! └───────────────────────────────┘
//! ```
//!
//! Invariant: a part says nothing of any other column, so a [patch](crate::patch) can share its base's parts.

use std::io::Write;

use model::dictionary::DictionaryValues;
use model::version::{self, FormatVersion};
use model::{Result, SqlError, codec};

use crate::Encodings;
use crate::bloom::BloomStripe;
use crate::chunks::Output;
use crate::encoding::{PagedDictionary, SymbolTable, ill_formed};
use crate::file::{ColumnSummary, Extent, FileBytes};
use crate::fingerprints::FingerprintStripe;
use crate::summaries::Summaries;
use crate::zone::Zone;
use crate::{FileSummary, VisibleFile, packed_blocks};

/// A footer up to this size is stored and cached whole, since it costs about as much to read as one part would.
pub(crate) const SMALL_FOOTER_BYTES: u32 = 16 << 10;
/// Fewer entries take no less room when they are packed.
const MIN_PACKED_BLOCKS: usize = 4;
const SAMPLED_BLOCKS: usize = 8;

#[derive(Default)]
pub(crate) struct Footer {
    /// The first row of each block, and then the number of rows.
    pub block_starts: Vec<u32>,
    /// The block index of each column, in the same order as the columns of the file's summary.
    pub columns: Vec<ColumnIndex>,
    /// Where the file's sketch is. A file of one block has no sketch, since reading its rows is nearly as cheap.
    /// A stored part leaves this to the summary.
    pub sketch: Option<Extent>,
    /// Takes the place of `block_starts` in a stored part.
    pub packed_starts: Vec<u8>,
}

/// What a file's summary says of its footer.
pub(crate) struct StoredFooter {
    /// The whole footer, or else all the parts that were written.
    pub extent: Extent,
    pub is_by_column: bool,
    pub columns: Vec<ColumnSummary>,
}

pub(crate) struct ColumnIndex {
    pub blocks: Vec<BlockEntry>,
    /// What the codes stand for, in the blocks that no paged dictionary covers.
    pub dictionary: Option<DictionaryValues>,
    pub symbols: Option<SymbolTable>,
    /// For each block, the total length of its strings. It is empty for other types, and in a file whose blocks are
    /// all small and in FSST at most.
    pub string_bytes: Vec<u32>,
    /// In the order of their blocks.
    pub paged_dictionaries: Vec<PagedDictionary>,
    pub bloom_stripes: Vec<BloomStripe>,
    /// Where the tokens are, if some of the blocks are made of them.
    pub vocabulary: Option<Extent>,
    /// Whether the bitmap of a block's NULLs begins with a tag for its form, as it does with [cascades](crate::Encodings).
    pub has_tagged_bitmaps: bool,
    pub fingerprint_stripes: Vec<FingerprintStripe>,
    /// Takes the place of `blocks` in a long footer as it is stored. It is empty in memory.
    pub packed_blocks: Vec<u8>,
}

impl ColumnIndex {
    pub fn paged_dictionary(&self, block: u32) -> Option<&PagedDictionary> {
        self.paged_dictionaries.iter().find(|dictionary| block < dictionary.end_block)
    }

    pub fn bytes_of(&self, blocks: impl IntoIterator<Item = u32>) -> u64 {
        blocks.into_iter().map(|block| u64::from(self.blocks[block as usize].extent.length)).sum()
    }

    /// Estimated from a few blocks.
    pub fn mean_block_bytes(&self) -> u64 {
        let sample = (0..self.blocks.len() as u32).step_by(self.blocks.len().div_ceil(SAMPLED_BLOCKS).max(1));
        self.bytes_of(sample.clone()) / sample.len().max(1) as u64
    }

    /// The extents of everything but the blocks.
    pub fn pages(&self) -> impl Iterator<Item = &Extent> {
        let of_dictionaries = self.paged_dictionaries.iter().flat_map(|dictionary| &dictionary.pages);
        of_dictionaries
            .chain(self.bloom_stripes.iter().flat_map(|stripe| &stripe.pages))
            .chain(self.fingerprint_stripes.iter().flat_map(|stripe| &stripe.pages))
            .chain(&self.vocabulary)
    }

    /// The pages that [`Self::rule_out`] will read for some members, if these ascending blocks are the candidates.
    pub fn pages_for<'a>(&'a self, members: &'a [i64], blocks: &'a [u32]) -> impl Iterator<Item = Extent> + 'a {
        let of_bloom = self.bloom_stripes.iter().flat_map(|stripe| stripe.pages_for(members, blocks));
        of_bloom.chain(self.fingerprint_stripes.iter().flat_map(|stripe| stripe.pages_for(members, blocks)))
    }

    /// Clears the flags of the blocks that its key index shows to hold none of some members.
    pub fn rule_out(&self, file: &dyn FileBytes, members: &[i64], is_candidate: &mut [bool]) -> Result<()> {
        self.bloom_stripes.iter().try_for_each(|stripe| stripe.rule_out(file, members, is_candidate))?;
        self.fingerprint_stripes.iter().try_for_each(|stripe| stripe.rule_out(file, members, is_candidate))
    }
}

#[derive(Clone, Copy)]
pub(crate) struct BlockEntry {
    pub zone: Zone,
    /// Where the block's bytes are. The extent is empty if the zone alone determines every value.
    pub extent: Extent,
}

impl Footer {
    pub fn blocks(&self) -> usize {
        self.block_starts.len() - 1
    }

    /// Ends a file. A column that comes without an index keeps the part that its summary names.
    pub fn store(
        block_starts: Vec<u32>,
        columns: Vec<(ColumnSummary, Option<ColumnIndex>)>,
        sketch: Option<Extent>,
        encodings: Encodings,
        out: &mut Output<impl Write>,
    ) -> Result<StoredFooter> {
        let (mut summaries, indexes): (Vec<_>, Vec<_>) = columns.into_iter().unzip();
        let mut written: Vec<_> =
            summaries.iter_mut().zip(&indexes).filter_map(|(summary, index)| index.as_ref().map(|_| summary)).collect();
        let shares_parts = written.len() < indexes.len();
        let columns = indexes.into_iter().flatten().collect();
        let mut footer = Footer { block_starts, columns, sketch, packed_starts: Vec::new() };
        if !shares_parts {
            let whole = footer.encode()?;
            let is_long = whole.len() > SMALL_FOOTER_BYTES as usize || encodings.is_forced;
            if !is_long || written.is_empty() || encodings.whole_footers {
                written.iter_mut().for_each(|summary| summary.part = None);
                return Ok(StoredFooter { extent: out.append(&whole)?, is_by_column: false, columns: summaries });
            }
        }
        let mut parts = Vec::new();
        for (summary, column) in written.into_iter().zip(footer.columns) {
            let part = Footer::encode_part(&footer.block_starts, column, None)?;
            summary.part = Some(Extent::of(out.written + parts.len(), &part)?);
            parts.extend(part);
        }
        Ok(StoredFooter { extent: out.append(&parts)?, is_by_column: true, columns: summaries })
    }

    /// A whole footer and a part both begin with a format version, which covers all that they point to.
    pub fn encode(&mut self) -> Result<Vec<u8>> {
        for column in self.columns.iter_mut().filter(|column| column.blocks.len() >= MIN_PACKED_BLOCKS) {
            column.packed_blocks = packed_blocks::pack(&std::mem::take(&mut column.blocks));
        }
        let failed = |error: codec::CodecError| SqlError::internal(error.to_string());
        let mut bytes = codec::to_bytes(&version::active()).map_err(failed)?;
        codec::append(&*self, &mut bytes).map_err(failed)?;
        Ok(bytes)
    }

    pub fn encode_part(block_starts: &[u32], column: ColumnIndex, sketch: Option<Extent>) -> Result<Vec<u8>> {
        let packed_starts = packed_blocks::pack_starts(block_starts);
        Footer { block_starts: Vec::new(), columns: vec![column], sketch, packed_starts }.encode()
    }

    /// What [`Self::read`] reads.
    pub fn extents(file: &VisibleFile, columns: &Summaries, wanted: &[usize]) -> Result<Vec<Extent>> {
        if !file.summary.is_by_column {
            return Ok(vec![file.summary.footer]);
        }
        Ok(parts_for(columns, wanted)?.into_iter().map(|(_, part)| part).collect())
    }

    /// Reads the columns at some positions, and any others that come with them. Returns the positions of all those.
    /// `columns` are those of the file's summary.
    pub fn read(file: &VisibleFile, columns: &Summaries, wanted: &[usize]) -> Result<(Footer, Vec<usize>)> {
        let summary = &*file.summary;
        if !summary.is_by_column {
            let columns = all_of(columns).len();
            let footer = Footer::decode(&summary.footer.read(&*file.bytes)?, summary.rows)?;
            return if footer.fits(summary, columns) { Ok((footer, (0..columns).collect())) } else { Err(misfit()) };
        }
        let parts = parts_for(columns, wanted)?;
        let mut footer = Footer { sketch: summary.sketch, ..Footer::default() };
        // A patch and its base are two files on the disk.
        let are_adjacent = |a: Extent, b: Extent| a.end() == b.offset && u64::from(b.offset) != summary.base_bytes;
        for run in parts.chunk_by(|(_, a), (_, b)| are_adjacent(*a, *b)) {
            let start = run[0].1.offset;
            let mut bytes = vec![0; (run[run.len() - 1].1.end() - start) as usize];
            // What could not be read fails its checksum, and is then fetched from the other copy.
            let _ = file.bytes.read_at(start.into(), &mut bytes);
            for (_, extent) in run {
                let bytes = &mut bytes[(extent.offset - start) as usize..][..extent.length as usize];
                extent.check_or_replace(&*file.bytes, bytes)?;
                let part = Footer { sketch: summary.sketch, ..Footer::decode(bytes, summary.rows)? };
                if !part.fits(summary, 1) || !(footer.columns.is_empty() || part.block_starts == footer.block_starts) {
                    return Err(misfit());
                }
                footer.block_starts = part.block_starts;
                footer.columns.extend(part.columns);
            }
        }
        Ok((footer, parts.into_iter().map(|(position, _)| position).collect()))
    }

    /// Whether it has an entry for each block of each column, and points only inside the file. Readers rely on that.
    fn fits(&self, summary: &FileSummary, columns: usize) -> bool {
        let is_inside = |extent: Extent| {
            extent.offset.checked_add(extent.length).is_some_and(|end| u64::from(end) <= summary.bytes)
        };
        let is_whole = |column: &ColumnIndex| {
            column.blocks.len() == self.blocks()
                && column.blocks.iter().all(|block| is_inside(block.extent))
                && column.pages().copied().all(is_inside)
                && (column.string_bytes.is_empty() || column.string_bytes.len() == self.blocks())
                && column.paged_dictionaries.iter().all(PagedDictionary::is_well_formed)
                && column.bloom_stripes.iter().all(|stripe| stripe.is_well_formed(self.blocks()))
                && column.fingerprint_stripes.iter().all(|stripe| stripe.is_well_formed(self.blocks()))
        };
        self.block_starts.first() == Some(&0)
            && self.block_starts.last() == Some(&summary.rows)
            && self.block_starts.is_sorted_by(|start, end| start < end)
            && self.columns.len() == columns
            && self.columns.iter().all(is_whole)
            && self.sketch.map_or(self.blocks() <= 1, is_inside)
    }

    /// Decodes a whole footer or a part, of a file of so many rows.
    pub fn decode(bytes: &[u8], rows: u32) -> Result<Footer> {
        let invalid = |error: codec::CodecError| error.into_sql_error("invalid footer in a table's file");
        let (version, body) = codec::from_prefix::<FormatVersion>(bytes).map_err(invalid)?;
        version::check("a table's file", version).map_err(|error| SqlError::corrupted(error.message.clone()))?;
        let mut footer: Footer = codec::from_bytes(body).map_err(invalid)?;
        if !footer.packed_starts.is_empty() {
            // Each block has a row in the file, and a checksum in the part.
            let most_blocks = (rows as usize).min(bytes.len() / 4);
            footer.block_starts =
                packed_blocks::unpack_starts(&footer.packed_starts, most_blocks).ok_or_else(ill_formed)?;
        }
        let blocks = footer.block_starts.len().saturating_sub(1);
        for column in footer.columns.iter_mut().filter(|column| !column.packed_blocks.is_empty()) {
            let packed = std::mem::take(&mut column.packed_blocks);
            column.blocks = packed_blocks::unpack(&packed, blocks).ok_or_else(ill_formed)?;
        }
        Ok(footer)
    }
}

/// The parts of the columns at some positions. If none is wanted, the shortest serves to say where the blocks begin.
fn parts_for(columns: &Summaries, wanted: &[usize]) -> Result<Vec<(usize, Extent)>> {
    let part = |position: usize| Some((position, columns[position].part?));
    let parts: Option<Vec<_>> = match wanted {
        [] => (0..all_of(columns).len()).filter_map(part).min_by_key(|(_, part)| part.length).map(|part| vec![part]),
        _ => wanted.iter().copied().map(part).collect(),
    };
    parts.ok_or_else(misfit)
}

fn all_of(columns: &Summaries) -> &[ColumnSummary] {
    columns.if_all().expect("a few columns of a summary serve only to read their own parts")
}

pub(crate) fn misfit() -> SqlError {
    SqlError::corrupted("the footer of a table's file does not fit the file")
}
