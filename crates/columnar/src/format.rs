//! The formats of a column file's footer, and of the summary that a segment's log holds for the file.

use disk::Pageable;
use model::codec::{Budget, DecodeError, Decoder, EncodeError, Encoder, Format, Sampler, Write};
use model::dictionary::DictionaryValues;
use model::{ColumnNumber, Type};
use roaring::RoaringBitmap;

use crate::bloom::BloomStripe;
use crate::deleted::{RowSet, SettledDeletes};
use crate::encoding::{Encodings, PagedDictionary, SymbolTable};
use crate::file::{ColumnSummary, Extent, FileSummary};
use crate::fingerprints::FingerprintStripe;
use crate::footer::{BlockEntry, ColumnIndex, Footer};
use crate::zone::Zone;

model::formats! {
    struct SettledDeletes { 0 => count: u64, 1 => rows: Pageable<RoaringBitmap> }

    struct FileSummary {
        0 => rows: u32,
        1 => bytes: u64,
        2 => is_full: bool,
        3 => footer: Extent,
        4 => columns: Pageable<Vec<ColumnSummary>>,
        #[since(V2)] 5 => sorted_by: Vec<ColumnNumber>,
        #[since(V2)] 6 => base_bytes: u64,
        #[since(V4)] 7 => is_chunked: bool,
        #[since(V6)] 8 => is_by_column: bool,
        #[since(V6)] 9 => sketch: Option<Extent>,
    }

    struct ColumnSummary {
        0 => number: ColumnNumber,
        1 => ty: Type,
        2 => zone: Zone,
        #[since(V2)] 3 => is_indexed: bool,
        #[since(V6)] 4 => part: Option<Extent>,
    }

    struct Extent { 0 => offset: u32, 1 => length: u32, 2 => checksum: u32 }

    struct Footer {
        0 => block_starts: Vec<u32>,
        1 => columns: Vec<ColumnIndex>,
        2 => sketch: Option<Extent>,
        #[since(V6)] 3 => packed_starts: Vec<u8>,
    }

    struct ColumnIndex {
        0 => blocks: Vec<BlockEntry>,
        1 => dictionary: Option<DictionaryValues>,
        2 => symbols: Option<SymbolTable>,
        #[since(V2)] 3 => string_bytes: Vec<u32>,
        #[since(V2)] 4 => paged_dictionaries: Vec<PagedDictionary>,
        #[since(V2)] 5 => bloom_stripes: Vec<BloomStripe>,
        #[since(V2)] 6 => vocabulary: Option<Extent>,
        #[since(V4)] 7 => has_tagged_bitmaps: bool,
        #[since(V4)] 8 => fingerprint_stripes: Vec<FingerprintStripe>,
        #[since(V4)] 9 => packed_blocks: Vec<u8>,
    }

    struct PagedDictionary {
        0 => end_block: u32,
        1 => entries: u32,
        2 => string_bytes: u32,
        3 => page_entries: u32,
        4 => pages: Vec<Extent>,
    }

    struct BloomStripe { 0 => first_block: u32, 1 => words: Vec<u16>, 2 => pages: Vec<Extent> }

    struct FingerprintStripe { 0 => blocks: Vec<u32>, 1 => pages: Vec<Extent>, #[since(V4)] 2 => has_neighbours_together: bool }

    struct Encodings {
        0 => bloom_filters: bool,
        1 => paged_dictionaries: bool,
        2 => sized_frames: bool,
        3 => zstd_text: bool,
        4 => large_blocks: bool,
        5 => is_forced: bool,
        6 => decimal_floats: bool,
        7 => token_text: bool,
        #[advisory(V4)] 8 => cascades: bool,
        #[advisory(V4)] 9 => fingerprints: bool,
        #[advisory(V4)] 10 => time_order: bool,
        #[advisory(V7)] 11 => whole_footers: bool,
    }

    custom BlockEntry {}
    custom SymbolTable {}
    struct Zone { 0 => min: i64, 1 => max: i64, 2 => nulls: u32 }
}

const BLOCK_ENTRY_BYTES: usize = 32;
const SYMBOL_BYTES: usize = 9;

/// Block entries are nearly all of a footer. Unless they are [packed](crate::packed_blocks), a list of them is
/// one string of fixed little-endian records.
/// To say more about each block, add a second list to [`ColumnIndex`].
impl Format for BlockEntry {
    fn encode<W: Write>(&self, encoder: &mut Encoder<W>) -> Result<(), EncodeError<W>> {
        pack(self).encode(encoder)
    }

    fn decode(decoder: &mut Decoder<'_>, budget: &mut Budget) -> Result<Self, DecodeError> {
        Format::decode(decoder, budget).map(|bytes| unpack(&bytes))
    }

    fn sample(sampler: &mut Sampler) -> Self {
        BlockEntry { zone: Zone::sample(sampler), extent: Extent::sample(sampler) }
    }

    fn encode_list<W: Write>(entries: &[Self], encoder: &mut Encoder<W>) -> Result<(), EncodeError<W>> {
        encoder.bytes_len((entries.len() * BLOCK_ENTRY_BYTES) as u64)?;
        entries
            .iter()
            .try_for_each(|entry| encoder.writer_mut().write_all(&pack(entry)))
            .map_err(EncodeError::<W>::write)
    }

    fn decode_list(decoder: &mut Decoder<'_>, budget: &mut Budget) -> Result<Vec<Self>, DecodeError> {
        match decoder.bytes()?.as_chunks() {
            (entries, []) => budget.allocate::<Self>(entries.len()).map(|()| entries.iter().map(unpack).collect()),
            _ => Err(DecodeError::message("a list of blocks is cut short")),
        }
    }
}

fn pack(entry: &BlockEntry) -> [u8; BLOCK_ENTRY_BYTES] {
    let BlockEntry { zone: Zone { min, max, nulls }, extent: Extent { offset, length, checksum } } = *entry;
    let mut bytes = [0; BLOCK_ENTRY_BYTES];
    bytes[0..8].copy_from_slice(&min.to_le_bytes());
    bytes[8..16].copy_from_slice(&max.to_le_bytes());
    bytes[16..20].copy_from_slice(&nulls.to_le_bytes());
    bytes[20..24].copy_from_slice(&offset.to_le_bytes());
    bytes[24..28].copy_from_slice(&length.to_le_bytes());
    bytes[28..32].copy_from_slice(&checksum.to_le_bytes());
    bytes
}

fn unpack(bytes: &[u8; BLOCK_ENTRY_BYTES]) -> BlockEntry {
    let long = |start: usize| i64::from_le_bytes(bytes.as_chunks().0[start / 8]);
    let short = |start: usize| u32::from_le_bytes(bytes.as_chunks().0[start / 4]);
    BlockEntry {
        zone: Zone { min: long(0), max: long(8), nulls: short(16) },
        extent: Extent { offset: short(20), length: short(24), checksum: short(28) },
    }
}

/// A table of symbols is one string, with eight bytes and then a length for each symbol.
impl Format for SymbolTable {
    fn encode<W: Write>(&self, encoder: &mut Encoder<W>) -> Result<(), EncodeError<W>> {
        let mut bytes = Vec::with_capacity(SymbolTable::HELD_BYTES);
        for (symbol, length) in Vec::<(u64, u8)>::from(self) {
            bytes.extend(symbol.to_le_bytes());
            bytes.push(length);
        }
        bytes.encode(encoder)
    }

    fn decode(decoder: &mut Decoder<'_>, budget: &mut Budget) -> Result<Self, DecodeError> {
        budget.allocate::<u8>(SymbolTable::HELD_BYTES)?;
        let (symbols, []) = decoder.bytes()?.as_chunks::<SYMBOL_BYTES>() else {
            return Err(DecodeError::message("a table of symbols is cut short"));
        };
        let symbols: Vec<_> =
            symbols.iter().map(|&[symbol @ .., length]| (u64::from_le_bytes(symbol), length)).collect();
        symbols.try_into().map_err(DecodeError::message)
    }

    fn sample(sampler: &mut Sampler) -> Self {
        vec![(u64::sample(sampler), 1)].try_into().expect("the sample is well formed")
    }
}

impl Format for RowSet {
    fn encode<W: Write>(&self, encoder: &mut Encoder<W>) -> Result<(), EncodeError<W>> {
        self.rows.encode(encoder)
    }

    fn decode(decoder: &mut Decoder<'_>, budget: &mut Budget) -> Result<Self, DecodeError> {
        let rows = RoaringBitmap::decode(decoder, budget)?;
        Ok(RowSet { count: rows.len(), rows: Pageable::decoded(rows) })
    }

    fn sample(sampler: &mut Sampler) -> Self {
        let rows = RoaringBitmap::sample(sampler);
        RowSet { count: rows.len(), rows: Pageable::new(rows) }
    }
}
