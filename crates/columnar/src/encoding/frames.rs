//! Strings that are spelled out: their lengths, and then their bytes in *frames* of so many rows. Each frame is
//! compressed by itself, so reading a few rows decodes only their frames.
//!
//! ```text
//!  PLAIN, FSST                │ kind │ lengths │ size, frame of 256 rows │ size, frame │ ...
//!  SIZED_FSST, _TOKENS, _ZSTD │ kind │ lengths │ rows in a frame │ sizes │ frame │ frame │ ...
//! ```
//!
//! FSST and tokens have no state, so frames that lie end to end are decoded in one call, and can be tiny at no cost to a scan.

use std::cell::RefCell;
use std::ops::Range;

use arrow::buffer::{Buffer, OffsetBuffer};
use model::bits::{put_varint, take_bytes, take_varint};
use model::copying::look_up;
use model::strings::offsets_of;
use zstd::zstd_safe::{self, CCtx, DCtx};

use super::bitmaps::Bitmap;
use super::integers::{self, Forms, Rows};
use super::packed::{FRAME_ROWS, take_below};
use super::search::Search;
use super::select::{self, IntegerTest};
use super::subset::Subset;
use super::symbols::{DECOMPRESSION_SLACK, SymbolTable};
use super::tokens::{TokenDecoder, TokenEncoder};
use crate::strings::Strings;

pub(super) const PLAIN: u8 = 1;
const FSST: u8 = 2;
const SIZED_FSST: u8 = 3;
const SIZED_ZSTD: u8 = 4;
const SIZED_TOKENS: u8 = 5;

/// What a frame holds on average, before it is compressed.
const SMALL_FRAME_BYTES: usize = 1 << 10;
const ZSTD_FRAME_BYTES: usize = 64 << 10;
const ZSTD_LEVEL: i32 = 1;
/// zstd's ratio has no bound, so this bounds what an ill-formed block can make a reader allocate.
pub(super) const MAX_ZSTD_BYTES: usize = 4 << 20;
/// Neighbouring frames are decoded together up to this size, so that their rows are picked out of the first cache.
const RUN_BYTES: usize = 16 << 10;
/// A string up to this long is copied without a call, and the next one overwrites the excess.
const STRIDE: usize = 64;
/// A search of codes is tried on at least so many frames of a block.
const TRIAL_FRAMES: usize = 6;

thread_local! {
    /// About 100 KB. Making one asks the processor for its features, which in a virtual machine costs more than a frame.
    static ZSTD_DECODER: RefCell<DCtx<'static>> = RefCell::new(memory::charge_to_process(DCtx::create));
}

pub(super) enum Codec<'a> {
    Plain,
    Fsst(&'a fsst::Compressor),
    Tokens(&'a TokenEncoder),
    Zstd(&'a mut Zstd),
}

/// The tables of a column, by which its frames may have been compressed.
#[derive(Clone, Copy, Default)]
pub(crate) struct Tables<'a> {
    pub symbols: Option<&'a SymbolTable>,
    pub tokens: Option<&'a TokenDecoder>,
}

/// zstd's working memory, which is allocated when it is first needed.
#[derive(Default)]
pub(crate) struct Zstd {
    context: Option<CCtx<'static>>,
    output: Vec<u8>,
}

impl Zstd {
    pub fn held_bytes(&self) -> usize {
        self.context.as_ref().map_or(0, CCtx::sizeof) + self.output.capacity()
    }

    fn compress(&mut self, plain: &[u8], out: &mut Vec<u8>) {
        self.output.clear();
        self.output.reserve(zstd_safe::compress_bound(plain.len()));
        let context = self.context.get_or_insert_with(CCtx::create);
        context.compress(&mut self.output, plain, ZSTD_LEVEL).expect("the output has room for any input");
        out.extend_from_slice(&self.output);
    }
}

/// There must be a string. Without `is_sized`, FSST keeps to the frames of release 0.1.
pub(super) fn encode(strings: Strings, mut codec: Codec, is_sized: bool, forms: Forms, out: &mut Vec<u8>) {
    let rows = strings.rows();
    let (kind, frame_bytes) = match codec {
        Codec::Plain => (PLAIN, None),
        Codec::Fsst(_) if is_sized => (SIZED_FSST, Some(SMALL_FRAME_BYTES)),
        Codec::Tokens(_) => (SIZED_TOKENS, Some(SMALL_FRAME_BYTES)),
        Codec::Fsst(_) => (FSST, None),
        Codec::Zstd(_) => (SIZED_ZSTD, Some(ZSTD_FRAME_BYTES)),
    };
    out.push(kind);
    let lengths: Vec<i64> = strings.offsets.windows(2).map(|pair| i64::from(pair[1] - pair[0])).collect();
    integers::encode(&lengths, forms, out);

    let frame_rows = frame_bytes.map_or(FRAME_ROWS, |bytes| rows.div_ceil(strings.all().len().div_ceil(bytes).max(1)));
    let mut frames = Vec::new();
    let mut sizes = Vec::new();
    let frame_at = |start: usize| strings.span(start.min(rows), rows.min(start + frame_rows));
    let mut next_frame = Vec::new();
    for (number, start) in (0..rows).step_by(frame_rows).enumerate() {
        let before = frames.len();
        match &mut codec {
            Codec::Tokens(encoder) if number % 2 == 0 => {
                encoder.compress_pair([frame_at(start), frame_at(start + frame_rows)], [&mut frames, &mut next_frame]);
            }
            Codec::Tokens(_) => frames.append(&mut next_frame),
            codec => codec.compress(frame_at(start), &mut frames),
        }
        sizes.push((frames.len() - before) as i64);
        if frame_bytes.is_none() {
            put_varint(frames.len() as u64, out);
            out.append(&mut frames);
        }
    }
    if frame_bytes.is_some() {
        put_varint(frame_rows as u64, out);
        integers::encode(&sizes, Forms { validity: None, ..forms }, out);
        out.append(&mut frames);
    }
}

impl Codec<'_> {
    pub fn compressed_bytes(mut self, plain: &[u8]) -> usize {
        let mut out = Vec::new();
        self.compress(plain, &mut out);
        out.len()
    }

    fn compress(&mut self, plain: &[u8], out: &mut Vec<u8>) {
        match self {
            _ if plain.is_empty() => {}
            Codec::Plain => out.extend_from_slice(plain),
            Codec::Tokens(encoder) => encoder.compress(plain, out),
            Codec::Zstd(zstd) => zstd.compress(plain, out),
            Codec::Fsst(compressor) => {
                out.reserve(2 * plain.len() + 2);
                // SAFETY: a byte takes at most two, for which there is room, and the count is of initialised bytes.
                unsafe {
                    let written = compressor.compress_into(plain, out.spare_capacity_mut());
                    out.set_len(out.len() + written);
                }
            }
        }
    }
}

/// Returns the offsets and bytes of all the strings, or of those that are wanted. `None` if `input` is
/// ill-formed.
pub(super) fn decode(mut input: &[u8], wanted: Rows, tables: Tables) -> Option<(OffsetBuffer<i32>, Buffer)> {
    let (kind, lengths) = take_lengths(&mut input, wanted)?;
    let offsets = offsets_of(&lengths)?;
    let frames = Frames::parse(kind, input, &offsets, tables)?;
    let mut positions = match wanted.wanted.map(Subset::positions) {
        None => return Some((offsets.clone(), frames.span(0..wanted.count)?)),
        Some(positions @ &[first, ..]) if positions.iter().copied().eq(first..first + positions.len() as u32) => {
            let span = first as usize..first as usize + positions.len();
            return Some((offsets_of(&lengths[span.clone()])?, frames.span(span)?));
        }
        Some(positions) => positions,
    };
    let wanted_offsets = offsets_of(&look_up(&lengths, positions, |length| length))?;
    let wanted_bytes = wanted_offsets[positions.len()];
    if wanted_bytes == offsets[wanted.count] {
        // The rows that are left out are empty or NULL.
        return Some((wanted_offsets, frames.span(0..wanted.count)?));
    }
    let mut bytes = Vec::with_capacity(wanted_bytes as usize + STRIDE);
    let mut scratch = Vec::new();
    while !positions.is_empty() {
        let run = frames.run_for(positions);
        let run_rows = frames.rows_of(run.clone());
        let wanted = take_below(&mut positions, run_rows.end);
        let plain = frames.plain(run, &mut scratch)?;
        let place = |row: u32| (offsets[row as usize] - offsets[run_rows.start]) as usize;
        for &row in wanted {
            let rest = &plain[place(row)..];
            let length = place(row + 1) - place(row);
            let end = bytes.len() + length;
            match rest.first_chunk::<STRIDE>() {
                Some(stride) if length <= STRIDE => bytes.extend(*stride),
                _ => bytes.extend_from_slice(&rest[..length]),
            }
            bytes.truncate(end);
        }
    }
    Some((wanted_offsets, bytes.into()))
}

/// Takes the kind of the frames, and the lengths of all the strings.
pub(super) fn take_lengths(input: &mut &[u8], rows: Rows) -> Option<(u8, Vec<i32>)> {
    Some((take_bytes(input, 1)?[0], integers::decode(input, Rows { wanted: None, ..rows })?))
}

/// Appends all the strings to `bytes`, provided that those then stay within `max_bytes`, and returns their lengths.
pub(super) fn append_all(
    mut input: &[u8],
    rows: Rows,
    tables: Tables,
    bytes: &mut Vec<u8>,
    max_bytes: usize,
) -> Option<Vec<i32>> {
    let (kind, lengths) = take_lengths(&mut input, rows)?;
    let offsets = offsets_of(&lengths).filter(|offsets| bytes.len() + offsets[rows.count] as usize <= max_bytes)?;
    let frames = Frames::parse(kind, input, &offsets, tables)?;
    frames.append_runs(0..frames.stored.len(), bytes).map(|()| lengths)
}

/// What can be found out about strings without making an array of them.
pub(crate) enum TextTest<'a> {
    /// Of the length in bytes.
    Length(IntegerTest<'a>),
    Contains(&'a mut Search),
}

/// A bit for each string. `None` if `input` is ill-formed.
pub(super) fn select(mut input: &[u8], rows: Rows, tables: Tables, test: &mut TextTest) -> Option<Bitmap> {
    match test {
        TextTest::Length(test) => select::select(&mut input.get(1..)?, rows, *test),
        TextTest::Contains(search) => {
            let (kind, lengths) = take_lengths(&mut input, rows)?;
            Frames::parse(kind, input, &offsets_of(&lengths)?, tables)?.containing(search)
        }
    }
}

/// The frames of one block.
struct Frames<'a> {
    decoder: Decoder<'a>,
    /// Of the block's strings, once they are decoded.
    offsets: &'a [i32],
    frame_rows: usize,
    bytes: &'a [u8],
    /// Where each frame is in `bytes`.
    stored: Vec<Range<usize>>,
}

enum Decoder<'a> {
    Plain,
    Fsst(&'a SymbolTable),
    Tokens(&'a TokenDecoder),
    Zstd,
}

impl<'a> Frames<'a> {
    fn parse(kind: u8, mut input: &'a [u8], offsets: &'a [i32], tables: Tables<'a>) -> Option<Self> {
        let rows = offsets.len() - 1;
        // A byte of FSST stands for a symbol of at most eight, and one of tokens for under eleven.
        let (decoder, max_bytes) = match kind {
            PLAIN => (Decoder::Plain, input.len()),
            FSST | SIZED_FSST => (Decoder::Fsst(tables.symbols?), 8 * input.len()),
            SIZED_TOKENS => (Decoder::Tokens(tables.tokens?), 11 * input.len()),
            SIZED_ZSTD => (Decoder::Zstd, MAX_ZSTD_BYTES),
            _ => return None,
        };
        if offsets[rows] as usize > max_bytes {
            return None;
        }
        let input = &mut input;
        if matches!(kind, PLAIN | FSST) {
            let bytes = *input;
            let mut take_frame = || {
                let size = take_varint(input)? as usize;
                let start = bytes.len() - input.len();
                take_bytes(input, size).map(|_| start..start + size)
            };
            let stored = (0..rows.div_ceil(FRAME_ROWS)).map(|_| take_frame()).collect::<Option<_>>()?;
            return Some(Frames { decoder, offsets, frame_rows: FRAME_ROWS, bytes, stored });
        }
        let frame_rows = Some(take_varint(input)? as usize).filter(|frame_rows| (1..=rows).contains(frame_rows))?;
        let starts = offsets_of(&integers::decode::<i32>(input, Rows::all(rows.div_ceil(frame_rows)))?)?;
        let bytes = take_bytes(input, starts[starts.len() - 1] as usize)?;
        let stored = starts.windows(2).map(|pair| pair[0] as usize..pair[1] as usize).collect();
        Some(Frames { decoder, offsets, frame_rows, bytes, stored })
    }

    /// The strings of some neighbouring rows. There must be a row.
    fn span(&self, rows: Range<usize>) -> Option<Buffer> {
        let all = rows.start / self.frame_rows..rows.end.div_ceil(self.frame_rows);
        let mut bytes = Vec::with_capacity(self.plain_bytes(all.clone()) + DECOMPRESSION_SLACK);
        self.append_runs(all.clone(), &mut bytes)?;
        let skipped = self.offsets[rows.start] - self.offsets[all.start * self.frame_rows];
        let length = self.offsets[rows.end] - self.offsets[rows.start];
        Some(Buffer::from(bytes).slice_with_length(skipped as usize, length as usize))
    }

    fn append_runs(&self, frames: Range<usize>, out: &mut Vec<u8>) -> Option<()> {
        let mut frame = frames.start;
        while frame < frames.end {
            let end = (frame + 1..frames.end).find(|&next| !self.continues_at(next)).unwrap_or(frames.end);
            self.append(frame..end, out)?;
            frame = end;
        }
        Some(())
    }

    /// The rows that have a substring. The text passes only through the first cache, and is not checked for UTF-8.
    fn containing(&self, search: &mut Search) -> Option<Bitmap> {
        if let Decoder::Tokens(tokens) = self.decoder {
            search.prepare(tokens);
        }
        let finder = search.finder();
        let mut spared_frames = 0;
        let mut found = Bitmap::filled(false, self.offsets.len() - 1);
        let mut scratch = Vec::new();
        let mut end = 0;
        while end < self.stored.len() {
            let first = end;
            end += 1;
            // Once most frames have had to be decoded after all, the others are decoded at once.
            let searches_codes = matches!(self.decoder, Decoder::Tokens(_)) && first < 2 * spared_frames + TRIAL_FRAMES;
            if searches_codes && !search.may_be_in(self.stored_bytes(first..end)) {
                spared_frames += 1;
                continue;
            }
            while !searches_codes && self.continues_at(end) && self.plain_bytes(first..end) < RUN_BYTES {
                end += 1;
            }
            let plain = self.plain(first..end, &mut scratch)?;
            let mut row = first * self.frame_rows;
            let origin = self.offsets[row];
            let end_of = |row: usize| (self.offsets[row + 1] - origin) as usize;
            let mut from = 0;
            while let Some(skipped) = finder.find(&plain[from..]) {
                while end_of(row) <= from + skipped {
                    row += 1;
                }
                // If this one reaches into the next row, so would any later one.
                let is_within = from + skipped + finder.needle().len() <= end_of(row);
                found.words[row / 64] |= u64::from(is_within) << (row % 64);
                from = end_of(row);
            }
        }
        Some(found)
    }

    /// Whether this frame exists, and can be decoded in one call with the one before it.
    fn continues_at(&self, frame: usize) -> bool {
        matches!(self.decoder, Decoder::Fsst(_) | Decoder::Tokens(_))
            && self.stored.get(frame).is_some_and(|stored| stored.start == self.stored[frame - 1].end)
    }

    /// The frame of the first of some positions, and those after it that are wanted too and continue it.
    fn run_for(&self, mut positions: &[u32]) -> Range<usize> {
        let first = positions[0] as usize / self.frame_rows;
        let mut end = first + 1;
        while self.continues_at(end) && self.plain_bytes(first..end) < RUN_BYTES {
            take_below(&mut positions, end * self.frame_rows);
            if positions.first().is_none_or(|&row| row as usize >= (end + 1) * self.frame_rows) {
                break;
            }
            end += 1;
        }
        first..end
    }

    fn rows_of(&self, frames: Range<usize>) -> Range<usize> {
        frames.start * self.frame_rows..(frames.end * self.frame_rows).min(self.offsets.len() - 1)
    }

    fn plain_bytes(&self, frames: Range<usize>) -> usize {
        let rows = self.rows_of(frames);
        (self.offsets[rows.end] - self.offsets[rows.start]) as usize
    }

    fn stored_bytes(&self, frames: Range<usize>) -> &'a [u8] {
        &self.bytes[self.stored[frames.start].start..self.stored[frames.end - 1].end]
    }

    /// The strings of a run of frames, which are put in `scratch` unless they are stored plain.
    fn plain<'b>(&self, frames: Range<usize>, scratch: &'b mut Vec<u8>) -> Option<&'b [u8]>
    where
        'a: 'b,
    {
        if matches!(self.decoder, Decoder::Plain) {
            return Some(self.stored_bytes(frames.clone())).filter(|stored| stored.len() == self.plain_bytes(frames));
        }
        scratch.clear();
        self.append(frames, scratch)?;
        Some(scratch)
    }

    fn append(&self, frames: Range<usize>, out: &mut Vec<u8>) -> Option<()> {
        let length = self.plain_bytes(frames.clone());
        let stored = self.stored_bytes(frames);
        match self.decoder {
            Decoder::Fsst(symbols) if length > 0 => symbols.decompress(stored, length, out),
            Decoder::Tokens(tokens) => tokens.decompress(stored, length, out),
            Decoder::Zstd if length > 0 => {
                out.reserve(length);
                let start = out.len() as u64;
                let mut end = std::io::Cursor::new(out);
                end.set_position(start);
                (ZSTD_DECODER.with_borrow_mut(|context| context.decompress(&mut end, stored)).ok()? == length)
                    .then_some(())
            }
            _ => (stored.len() == length).then(|| out.extend_from_slice(stored)),
        }
    }
}
