//! Prepares the rows of a client's stream whose text is too long for a segment.
//!
//! A row's text may be several times as long as its values, and a motion carries neither beyond 32 MiB. So the
//! coordinator parses such a row itself, and its piece carries the values in place of the text.
//!
//! Invariant: the pieces that [`divide_long_piece`] returns have the rows of the one it was given, in their order.

use arrow::array::AsArray;
use expr::Context;
use model::{Batch, Result};
use packing::Compression;
use plan::logical::CopyIn;
use plan::{CopyFormat, CopyOptions};

use crate::splitter::rows_of;
use crate::{Parser, Piece, numbered_from};

/// A segment has room for only one piece that is longer than this at a time.
pub const LONG_PIECE_BYTES: usize = 8 << 20;
/// A longer row is parsed by the coordinator.
const LONG_ROW_BYTES: usize = 16 << 20;
/// A row that travels as text must fit in one batch of a motion.
const MAX_UNPARSED_ROW_BYTES: usize = 31 << 20;
const MAX_PARSED_ROW_BYTES: usize = 128 << 20;

fn can_parse_ahead(options: &CopyOptions) -> bool {
    matches!(options.format, CopyFormat::Text | CopyFormat::Csv)
}

pub(crate) fn max_stream_row_bytes(options: &CopyOptions) -> usize {
    if can_parse_ahead(options) { MAX_PARSED_ROW_BYTES } else { MAX_UNPARSED_ROW_BYTES }
}

/// Gives each long row of a stream's piece a piece of its own. It may compute for a second.
pub fn divide_long_piece(batch: &Batch, copy: &CopyIn, context: &Context) -> Result<Vec<Batch>> {
    let whole = Piece::unpack(batch, 0);
    if whole.bytes.len() <= LONG_ROW_BYTES || !can_parse_ahead(&copy.options) {
        return Ok(vec![batch.clone()]);
    }
    let mut pieces = Vec::new();
    let mut rows = rows_of(whole, &copy.options).map(|(row, _)| row).zip(0..).peekable();
    let mut start = 0;
    while let Some((first, rows_before)) = rows.next() {
        let mut length = first.bytes.len();
        while let Some((row, _)) = rows.next_if(|(row, _)| length + row.bytes.len() <= LONG_PIECE_BYTES) {
            length += row.bytes.len();
        }
        let piece = pack(Piece { bytes: &whole.bytes[start..start + length], ..first }, copy, context)?;
        start += length;
        let first_row = copy.line.is_some().then(|| Piece::first_row(batch, 0) + rows_before);
        pieces.push(first_row.map_or_else(|| piece.clone(), |number| numbered_from(number, &piece)));
    }
    assert_eq!(start, whole.bytes.len(), "every byte of a piece is in one of its rows");
    Ok(pieces)
}

fn pack(piece: Piece, copy: &CopyIn, context: &Context) -> Result<Batch> {
    let as_text = || Piece::pack(None, piece.first_line, piece.bytes.to_vec());
    if piece.bytes.len() <= LONG_ROW_BYTES {
        return Ok(as_text());
    }
    let row = match Parser::new(copy, context)?.parse(piece) {
        // Only a segment can reject a row.
        Err(_) if copy.rejects.is_some() && piece.bytes.len() <= MAX_UNPARSED_ROW_BYTES => return Ok(as_text()),
        row => row?,
    };
    let mut values = Vec::new();
    packing::pack(&row.into(), Compression::None, &mut values)?;
    Ok(Piece::pack(None, PARSED, values))
}

/// In place of the number of a piece's first line, it says that the bytes are a packed row.
const PARSED: i64 = -1;

impl Piece<'_> {
    /// The row of one of a batch's pieces, if the coordinator has parsed it.
    pub fn parsed_row(batch: &Batch, piece: usize) -> Result<Option<Batch>> {
        let Piece { first_line: PARSED, bytes, .. } = Piece::unpack(batch, piece) else { return Ok(None) };
        let pieces = batch.column(1).as_binary::<i32>();
        let packed = pieces.values().slice_with_length(pieces.value_offsets()[piece] as usize, bytes.len());
        packing::unpack(&packed)?.widen().map(Some)
    }
}
