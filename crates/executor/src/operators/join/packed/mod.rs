//! A join's table in the form in which one segment makes it for all the others.
//!
//! If rows are broadcast, every segment builds the same table of them, so a dimension that grows with the cluster costs each
//! segment more and more. A *packed* table is built once, and costs a receiver little more than copying its bytes. It suits
//! best one integer key whose values are fairly dense, as a dimension's are:
//!
//! ```text
//!   rows (7, 'gold') (4, 'gold') (9, 'tin') (7, 'tin')   →   keys     from 4: 1 0 0 1 0 1
//!                                                            repeats  7
//!                                                            values   0 0 1 1        words  gold, tin
//! ```
//!
//! The keys are a bitmap, and the rows lie in the order of their keys, so a key's rank in the bitmap finds its row. Each
//! column is a *packed column* of values of one width. Columns of few words share one of bytes, which numbers their
//! combinations, so a look-up misses the cache once for them all. [`pack`] makes the table, and [`broadcast`] sends it
//! in pieces.
//!
//! Any other keys are first made dense by a [`PerfectHash`]. They are then packed like the other columns, to confirm matches.
//!
//! Invariant: there is one row for each bit and one for each repeat, and every packed column has a value for each row. A piece is
//! itself a packed table, of a range of the keys, so a receiver without room for the whole can read it as rows again.

mod broadcast;
mod pack;

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayData, ArrayRef, AsArray, BinaryArray, Int64Array, StringArray, UInt32Array, make_array};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer, OffsetBuffer};
use arrow::datatypes::{BinaryType, ToByteSlice, Utf8Type};
use memory::Reservation;
use model::batch::{BATCH_BYTES, BATCH_ROWS};
use model::dictionary::DictionaryValues;
use model::{Batch, Layout, Result, Rule, SqlError, strings};

pub use self::broadcast::{BuiltOnce, build_once};
use super::columns::{BuildColumn, Codes, Meaning};
use super::index::Index;
use super::keys::{Coding, Extent};
use super::perfect_hash::PerfectHash;
use super::sparse_bits;
use super::spec::JoinSpec;
use super::table::{Members, Table};

/// A row's validity is sent as one bit.
const VALIDITY_FOLDS: usize = 8;

/// What a receiver must know before it reads a piece.
#[derive(Clone, Debug)]
pub struct Header {
    pub min_key: i64,
    /// The greatest key's distance from the least, plus one.
    pub span: u64,
    pub rows: usize,
    pub repeats: usize,
    /// One for each column of the build side's payload and, if there is a `hash`, for each of its other keys.
    pub packed_columns: Vec<PackedColumnFormat>,
    /// What gives each key its code, unless that is its distance from the least.
    pub hash: Option<PerfectHash>,
}

#[derive(Clone, Debug)]
pub struct PackedColumnFormat {
    pub coding: PackedColumnCoding,
    pub has_nulls: bool,
    /// An earlier column whose packed column it reads, in place of values of its own.
    pub shares: Option<usize>,
}

#[derive(Clone, Debug)]
pub enum PackedColumnCoding {
    /// The values as they are in memory. A boolean takes a byte.
    Verbatim,
    /// Integers as their distances from `least`, none of which is over `most`.
    Distances { least: i64, most: u16 },
    /// Text as positions among these, which repeat if the packed column is shared.
    Words(Vec<String>),
    /// Short strings, each as a byte of length and then so many bytes.
    Padded { longest: u8 },
}

#[derive(Default)]
struct PackedColumn {
    values: Vec<u8>,
    /// If the column has NULLs, a byte for each row, which is 0 for those.
    validity: Vec<u8>,
}

/// Keys are held as *codes*: their distances from the header's least key.
#[derive(Default)]
struct Keys {
    /// The position of `bits` in the whole table's bitmap.
    first_word: usize,
    bits: Vec<u64>,
    /// In order, the code of each row but the first that has its key.
    repeats: Vec<u64>,
}

/// A whole table, or a piece of one.
#[derive(Default)]
struct Packed {
    keys: Keys,
    packed_columns: Vec<PackedColumn>,
}

/// The same, with columns that can be read.
struct Unpacked {
    keys: Keys,
    columns: Vec<BuildColumn>,
}

impl PackedColumnFormat {
    /// `None` if the values are not codes.
    fn greatest_code(&self) -> Option<usize> {
        match &self.coding {
            PackedColumnCoding::Verbatim | PackedColumnCoding::Padded { .. } => None,
            PackedColumnCoding::Distances { most, .. } => Some((*most).into()),
            PackedColumnCoding::Words(words) => Some(words.len().saturating_sub(1)),
        }
    }

    fn width(&self, layout: Layout) -> usize {
        match self.greatest_code() {
            _ if self.shares.is_some() => 0,
            None if let PackedColumnCoding::Padded { longest } = self.coding => 1 + usize::from(longest),
            None => layout.usual_width().unwrap_or(1),
            Some(..=0xff) => 1,
            Some(_) => 2,
        }
    }

    /// How many of the packed column's bytes are sent as one.
    fn folds(&self) -> usize {
        match self.greatest_code() {
            Some(..=1) => 8,
            Some(..=3) => 4,
            Some(..=15) => 2,
            _ => 1,
        }
    }

    /// `earlier` are the table's columns before this one.
    fn column(
        &self,
        layout: Layout,
        packed_column: PackedColumn,
        rows: usize,
        earlier: &[BuildColumn],
    ) -> Result<BuildColumn> {
        let PackedColumn { values, validity } = packed_column;
        let width = self.width(layout);
        if values.len() != rows * width || validity.len() != if self.has_nulls { rows } else { 0 } {
            return Err(garbled());
        }
        let to_bits = |bytes: &[u8]| BooleanBuffer::collect_bool(rows, |row| bytes[row] != 0);
        let nulls = self.has_nulls.then(|| NullBuffer::new(to_bits(&validity)));
        let meaning = match &self.coding {
            PackedColumnCoding::Verbatim if layout == Layout::Numeric => {
                let packed = Buffer::from(&values[..]);
                return Ok(BuildColumn::Plain(model::numeric::column::unpack(packed.typed_data(), nulls.as_ref())));
            }
            PackedColumnCoding::Verbatim => {
                // The copy is aligned.
                let values =
                    if layout == Layout::Bool { to_bits(&values).into_inner() } else { Buffer::from(&values[..]) };
                let data = ArrayData::builder(layout.data_type()).len(rows).add_buffer(values).nulls(nulls).build()?;
                return Ok(BuildColumn::Plain(make_array(data)));
            }
            PackedColumnCoding::Padded { .. } => return unpad(&values, width, layout, nulls).map(BuildColumn::whole),
            PackedColumnCoding::Distances { least, .. } => Meaning::Above(*least, layout),
            PackedColumnCoding::Words(words) => {
                Meaning::Text(DictionaryValues::new(&StringArray::from_iter_values(words)))
            }
        };
        let codes = match self.shares.map(|shared| earlier.get(shared)) {
            Some(Some(BuildColumn::Narrow { codes: Codes::Bytes(codes), .. })) => Codes::Bytes(codes.clone()),
            Some(_) => return Err(garbled()),
            None if width == 1 => Codes::Bytes(values.into()),
            None => Codes::Words(values.as_chunks().0.iter().map(|&code| u16::from_le_bytes(code)).collect()),
        };
        let greatest = match &codes {
            Codes::Bytes(codes) => codes.iter().fold(0, |greatest, &code| greatest.max(code)).into(),
            Codes::Words(codes) => codes.iter().fold(0, |greatest, &code| greatest.max(code)),
        };
        // Gathering text trusts the codes.
        let is_sound = Some(greatest.into()) <= self.greatest_code();
        if is_sound { Ok(BuildColumn::Narrow { codes, nulls, meaning }) } else { Err(garbled()) }
    }
}

impl Header {
    fn words(&self) -> usize {
        self.span.div_ceil(64) as usize
    }

    fn coding(&self) -> Coding {
        if let Some(hash) = &self.hash {
            return Coding::Perfect(hash.clone());
        }
        let extent = match self.span {
            0 => Extent::EMPTY,
            span => Extent { min: self.min_key, max: self.min_key.wrapping_add_unsigned(span - 1) },
        };
        Coding::choose(&[Some(extent)], &[false])
    }

    /// The bytes that a row takes in each packed column: those of its value, and of its validity.
    fn widths<'a>(&'a self, spec: &'a JoinSpec) -> impl Iterator<Item = (usize, usize)> + 'a {
        self.packed_columns
            .iter()
            .zip(&spec.build.layouts)
            .map(|(packed_column, &layout)| (packed_column.width(layout), packed_column.has_nulls.into()))
    }

    fn row_bytes(&self, spec: &JoinSpec) -> usize {
        self.widths(spec).map(|(value, validity)| value + validity).sum()
    }

    /// The most that is held while the whole table is put together.
    fn table_bytes(&self, spec: &JoinSpec) -> usize {
        let copied_packed_column =
            self.widths(spec).map(|(value, _)| value).filter(|&width| width > 1).max().unwrap_or(0);
        let members = if self.repeats == 0 { 0 } else { 2 * size_of::<u32>() };
        // The bitmap, and an index of twice its size.
        let keys = (3 * self.words() + self.repeats) * size_of::<u64>();
        // A string has an offset, and a key that is held as a code is also held as it is.
        let is_padded = |format: &&PackedColumnFormat| matches!(format.coding, PackedColumnCoding::Padded { .. });
        let is_coded = |key: &&usize| self.packed_columns.get(**key).is_some_and(|it| it.greatest_code().is_some());
        let offsets = size_of::<i32>() * self.packed_columns.iter().filter(is_padded).count();
        let plain_keys = self.hash.iter().map(|_| size_of::<i64>() * spec.build.keys.iter().filter(is_coded).count());
        let row = self.row_bytes(spec) + copied_packed_column + members + offsets + plain_keys.sum::<usize>();
        keys + self.pilot_bytes() + self.rows * row
    }

    fn pilot_bytes(&self) -> usize {
        self.hash.as_ref().map_or(0, |hash| hash.pilots.len())
    }
}

impl Keys {
    fn rows(&self) -> usize {
        self.bits.iter().map(|word| word.count_ones() as usize).sum::<usize>() + self.repeats.len()
    }

    /// Each code, with the number of rows that have it.
    fn groups(&self) -> impl Iterator<Item = (u64, usize)> {
        let codes_in = |(&word, number): (&u64, u64)| {
            let rest = std::iter::successors(Some(word), |word| Some(word & word.wrapping_sub(1)));
            rest.take_while(|&word| word != 0).map(move |word| 64 * number + u64::from(word.trailing_zeros()))
        };
        let mut repeats = &self.repeats[..];
        self.bits.iter().zip(self.first_word as u64..).flat_map(codes_in).map(move |code| {
            let repeated = repeats.iter().take_while(|&&repeat| repeat == code).count();
            repeats = &repeats[repeated..];
            (code, 1 + repeated)
        })
    }
}

/// Where a piece lies in its table.
struct Cut {
    words: Range<usize>,
    repeats: Range<usize>,
    rows: Range<usize>,
}

impl Packed {
    /// An empty one, with room for all of the header's table.
    fn with_room_for(header: &Header, spec: &JoinSpec) -> Self {
        let packed_column = |(value, validity)| PackedColumn {
            values: Vec::with_capacity(header.rows * value),
            validity: Vec::with_capacity(header.rows * validity),
        };
        let bits = Vec::with_capacity(header.words());
        let keys = Keys { first_word: 0, bits, repeats: Vec::with_capacity(header.repeats) };
        Self { keys, packed_columns: header.widths(spec).map(packed_column).collect() }
    }

    /// Whether two rows have one code and different keys, as they do if their hashes collide. Equal keys are packed alike.
    /// A key that shares its packed column may seem to differ when it does not.
    fn mixes_keys(&self, header: &Header, spec: &JoinSpec) -> bool {
        let differs = |key: usize| {
            let column = header.packed_columns[key].shares.unwrap_or(key);
            let width = header.packed_columns[column].width(spec.build.layouts[column]);
            let mut rest = &self.packed_columns[column].values[..];
            self.keys.groups().any(|(_, rows)| {
                let (group, later) = rest.split_at(rows * width);
                rest = later;
                group[width..] != group[..group.len() - width]
            })
        };
        header.hash.is_some() && header.repeats > 0 && spec.build.keys.iter().any(|&key| differs(key))
    }

    /// Cuts the table between words of its bitmap, into one or more pieces of about so many bytes.
    fn cuts(&self, row_bytes: usize, piece_bytes: usize) -> Vec<Cut> {
        let Keys { bits, repeats, .. } = &self.keys;
        let mut cuts = Vec::new();
        let mut cut = Cut { words: 0..0, repeats: 0..0, rows: 0..0 };
        for word in bits {
            if cut.bytes(row_bytes) >= piece_bytes {
                let after = |range: &Range<usize>| range.end..range.end;
                let next = Cut { words: after(&cut.words), repeats: after(&cut.repeats), rows: after(&cut.rows) };
                cuts.push(std::mem::replace(&mut cut, next));
            }
            cut.words.end += 1;
            let repeated =
                repeats[cut.repeats.end..].iter().take_while(|&&code| code / 64 < cut.words.end as u64).count();
            cut.repeats.end += repeated;
            cut.rows.end += word.count_ones() as usize + repeated;
        }
        cuts.push(cut);
        cuts
    }

    /// A piece as it is sent: one row, whose columns are its parts as bytes.
    fn piece(&self, cut: &Cut, header: &Header, spec: &JoinSpec) -> Vec<ArrayRef> {
        let Cut { words, repeats, rows } = cut;
        let bits = sparse_bits::encode(&self.keys.bits[words.clone()], spec.rules.is_enabled(Rule::NamedKeys));
        let mut parts = vec![one_value(&bits), one_value(self.keys.repeats[repeats.clone()].to_byte_slice())];
        for ((packed_column, format), (value, validity)) in
            self.packed_columns.iter().zip(&header.packed_columns).zip(header.widths(spec))
        {
            parts.push(one_value(&fold(&packed_column.values[rows.start * value..rows.end * value], format.folds())));
            parts.push(one_value(&fold(
                &packed_column.validity[rows.start * validity..rows.end * validity],
                VALIDITY_FOLDS,
            )));
        }
        parts
    }

    /// Adds the piece that follows those that it has.
    fn append(&mut self, piece: &[ArrayRef], header: &Header, spec: &JoinSpec) -> Result<()> {
        let [bits, repeats, parts @ ..] = piece else { return Err(garbled()) };
        let bits = sparse_bits::decode(bytes_of(bits)?)?;
        let repeats = bytes_of(repeats)?.as_chunks().0.iter().map(|&word| u64::from_le_bytes(word));
        let rows = bits.iter().map(|word| word.count_ones() as usize).sum::<usize>() + repeats.len();
        self.keys.bits.extend(bits);
        self.keys.repeats.extend(repeats);
        self.packed_columns.resize_with(header.packed_columns.len(), PackedColumn::default);
        let packed_columns = self.packed_columns.iter_mut().zip(&header.packed_columns).zip(header.widths(spec));
        for (((packed_column, format), (value, validity)), parts) in packed_columns.zip(parts.as_chunks::<2>().0) {
            unfold(bytes_of(&parts[0])?, format.folds(), rows * value, &mut packed_column.values)?;
            unfold(bytes_of(&parts[1])?, VALIDITY_FOLDS, rows * validity, &mut packed_column.validity)?;
        }
        Ok(())
    }

    fn unpack(self, header: &Header, spec: &JoinSpec) -> Result<Unpacked> {
        let expected = if header.hash.is_some() { spec.build.layouts.len() } else { spec.build.payload_columns() };
        if self.packed_columns.len() != expected
            || header.hash.as_ref().is_some_and(|hash| hash.pilots.is_empty())
            || header.packed_columns.len() != self.packed_columns.len()
        {
            return Err(garbled());
        }
        let rows = self.keys.rows();
        let mut columns = Vec::new();
        for ((format, &layout), packed_column) in
            header.packed_columns.iter().zip(&spec.build.layouts).zip(self.packed_columns)
        {
            columns.push(format.column(layout, packed_column, rows, &columns)?);
        }
        Ok(Unpacked { columns, keys: self.keys })
    }
}

impl Cut {
    fn bytes(&self, row_bytes: usize) -> usize {
        (self.words.len() + self.repeats.len()) * size_of::<u64>() + self.rows.len() * row_bytes
    }
}

impl Unpacked {
    /// Its rows again, as arranged batches of the build side.
    fn batches<'a>(&'a self, header: &'a Header, spec: &'a JoinSpec) -> impl Iterator<Item = Result<Batch>> + 'a {
        let widest_row: usize = self.columns.iter().map(BuildColumn::widest_value).sum();
        let batch_rows = (BATCH_BYTES / widest_row.max(1)).clamp(1, BATCH_ROWS);
        let keys_of = |(code, rows)| std::iter::repeat_n(header.min_key.wrapping_add_unsigned(code), rows);
        let mut keys = self.keys.groups().flat_map(keys_of).peekable();
        let mut done = 0;
        let mut batch_of = move |keys: Int64Array| {
            let rows = UInt32Array::from_iter_values(done..done + keys.len() as u32);
            done += keys.len() as u32;
            let mut columns = self.columns.iter().map(|column| column.gather(&rows)).collect::<Result<Vec<_>>>()?;
            if let Some(key) = spec.build.layouts.get(columns.len()) {
                columns.push(arrow::compute::cast(&keys, &key.data_type())?);
            }
            Ok(Batch::new(columns, rows.len()))
        };
        std::iter::from_fn(move || {
            keys.peek()?;
            Some(batch_of(keys.by_ref().take(batch_rows).collect::<Vec<_>>().into()))
        })
    }

    /// It must be the whole table, and `held` must cover [`Header::table_bytes`].
    fn into_table(self, header: &Header, spec: &JoinSpec, mut held: Reservation) -> Result<Table> {
        let Self { keys, mut columns } = self;
        if (keys.rows(), keys.bits.len()) != (header.rows, header.words()) {
            return Err(garbled());
        }
        let index = Index::of_bitmap(&keys.bits, header.span);
        let members = if keys.repeats.is_empty() {
            Members::Identity
        } else {
            let mut starts = Vec::with_capacity(header.rows + 1);
            starts.push(0);
            keys.groups().for_each(|(_, rows)| starts.push(starts[starts.len() - 1] + rows as u32));
            Members::Many { starts, rows: (0..header.rows as u32).collect() }
        };
        drop(keys);
        let bytes_of = |(column, format): (&BuildColumn, &PackedColumnFormat)| {
            column.held_bytes() - if format.shares.is_some() { header.rows } else { 0 }
        };
        let mut bytes = columns.iter().zip(&header.packed_columns).map(bytes_of).sum::<usize>();
        let mut key_columns = Vec::new();
        for column in header.hash.iter().flat_map(|_| &spec.build.keys).map(|&key| &columns[key]) {
            key_columns.push(match column.plain() {
                Some(plain) => plain.clone(),
                None => {
                    bytes += size_of::<i64>() * header.rows;
                    column.gather(&UInt32Array::from_iter_values(0..header.rows as u32))?
                }
            });
        }
        columns.truncate(spec.build.payload_columns());
        held.require(index.bytes() + members.bytes() + header.pilot_bytes() + bytes)?;
        Ok(Table::of_exact_codes(header.coding(), index, members, columns, header.rows, held).confirming(key_columns))
    }
}

/// Reads a column of [`PackedColumnCoding::Padded`] strings, each of which takes `width` bytes.
fn unpad(padded: &[u8], width: usize, layout: Layout, nulls: Option<NullBuffer>) -> Result<ArrayRef> {
    let rows = padded.len() / width;
    let mut offsets = Vec::with_capacity(rows + 1);
    let mut bytes = Vec::with_capacity(padded.len() - rows);
    offsets.push(0);
    for entry in padded.chunks_exact(width) {
        bytes.extend_from_slice(entry[1..].get(..entry[0].into()).ok_or_else(garbled)?);
        offsets.push(i32::try_from(bytes.len()).map_err(|_| garbled())?);
    }
    let offsets = OffsetBuffer::new(offsets.into());
    let strings = match layout {
        Layout::Text => strings::from_parts::<Utf8Type>(offsets, bytes.into(), nulls).map(|it| Arc::new(it) as _),
        Layout::Bytes => strings::from_parts::<BinaryType>(offsets, bytes.into(), nulls).map(|it| Arc::new(it) as _),
        _ => None,
    };
    strings.ok_or_else(garbled)
}

/// Cuts small values into so many runs, and puts each run into other bits of the same bytes.
fn fold(values: &[u8], folds: usize) -> Cow<'_, [u8]> {
    if folds == 1 || values.is_empty() {
        return values.into();
    }
    let mut folded = vec![0; values.len().div_ceil(folds)];
    for (run, shift) in values.chunks(folded.len()).zip((0..8).step_by(8 / folds)) {
        folded.iter_mut().zip(run).for_each(|(byte, value)| *byte |= value << shift);
    }
    folded.into()
}

/// Appends the `count` values that were folded.
fn unfold(folded: &[u8], folds: usize, mut count: usize, values: &mut Vec<u8>) -> Result<()> {
    if folded.len() != count.div_ceil(folds) {
        return Err(garbled());
    }
    let bits = 8 / folds;
    for shift in (0..8).step_by(bits) {
        let run = &folded[..folded.len().min(count)];
        values.extend(run.iter().map(|byte| byte >> shift & u8::MAX >> (8 - bits)));
        count -= run.len();
    }
    Ok(())
}

fn one_value(bytes: &[u8]) -> ArrayRef {
    Arc::new(BinaryArray::from_iter_values([bytes]))
}

fn bytes_of(part: &ArrayRef) -> Result<&[u8]> {
    part.as_binary_opt::<i32>().and_then(|part| part.iter().next().flatten()).ok_or_else(garbled)
}

fn garbled() -> SqlError {
    SqlError::internal("a join's packed table is garbled")
}
