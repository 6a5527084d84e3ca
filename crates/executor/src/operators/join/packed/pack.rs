//! Makes a packed table of a build side's rows, in three passes: for the columns' ranges and words, for the keys, and
//! to put each value in its place. Keys that must be hashed take a fourth. The rows wait in a spool meanwhile, so only the table itself must fit in memory.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, downcast_primitive_array};
use arrow::datatypes::ToByteSlice;
use futures::TryStreamExt;
use memory::Reservation;
use model::batch::flatten;
use model::copying::look_up;
use model::dictionary::TextDictionary;
use model::strings::FlatStrings;
use model::{Batch, Layout, Numeric, Result, Rule, SqlError, numeric};

use super::{Header, Keys, Packed, PackedColumn, PackedColumnCoding, PackedColumnFormat};
use crate::operator::Writer;
use crate::operators::join::MINIMUM_BYTES;
use crate::operators::join::index::Index;
use crate::operators::join::keys::{Extent, is_integer, widened};
use crate::operators::join::perfect_hash::PerfectHash;
use crate::operators::join::spec::JoinSpec;
use crate::operators::rowwise::keep;
use crate::rowset::block::{longest_string, offsets, widest_value};
use crate::rowset::columns::ids;
use crate::rowset::interner::Interner;
use crate::rowset::key::as_bytes;
use crate::rowset::may_hold;
use crate::rowset::spool::{Spool, SpoolWriter};
use crate::stream::Rows;
use crate::worker::meter::Meter;

/// Text is packed only while it has no more words than this, and none is longer than that.
const MAX_WORDS: usize = 4096;
const MAX_WORD: usize = 128;
/// Other strings are padded to the length of their longest, if that is no more than this.
const MAX_PADDED: usize = 72;
/// A bitmap with more bits than this for each row would be larger than the rows, unless it is small anyway.
const MAX_CODES_PER_ROW: u64 = 128;
const FEW_CODES: u64 = 1 << 20;
/// More rows than this wait on disk, so that they leave the query room for the table.
const MAX_WAITING_BYTES: usize = 12 << 20;
const MAX_REQUIRED_BYTES: usize = 64 << 20;
/// Rows and groups are numbered in 32 bits.
const MAX_CODES: u64 = 1 << 31;

/// A build side's rows, and what has been seen of them.
pub struct Survey {
    /// Arranged batches, without the rows whose key is NULL.
    pub rows: Arc<Spool>,
    /// Present if the key is one integer.
    keys: Option<Extent>,
    /// One for each column of an arranged batch.
    columns: Vec<ColumnSurvey>,
}

struct ColumnSurvey {
    has_nulls: bool,
    values: Values,
    /// What a word's number is multiplied by, in a packed column that is shared.
    weight: u16,
    /// How many words its rows have.
    words: usize,
    /// The length of its longest string, while it is of strings that may be padded.
    longest: Option<usize>,
}

enum Values {
    Integers(Extent),
    Words(Interner),
    Fixed,
    /// They have no form of one width, unless they are padded.
    Unpackable,
}

impl Survey {
    pub async fn of(mut rows: Rows, spec: &JoinSpec, meter: &Meter) -> Result<Self> {
        let may_pad = spec.rules.is_enabled(Rule::HashedTableBroadcast);
        let column = |layout: &Layout| ColumnSurvey {
            has_nulls: false,
            weight: 1,
            words: 0,
            longest: (may_pad && matches!(layout, Layout::Text | Layout::Bytes)).then_some(0),
            values: match layout {
                Layout::I32 | Layout::I64 => Values::Integers(Extent::EMPTY),
                Layout::Text => Values::Words(Interner::default()),
                Layout::Bytes => Values::Unpackable,
                _ => Values::Fixed,
            },
        };
        let mut columns: Vec<_> = spec.build.layouts.iter().map(column).collect();
        let is_one_integer = spec.build.keys.len() == 1 && spec.build.key_layouts().all(is_integer);
        let mut keys = is_one_integer.then_some(Extent::EMPTY);
        let mut spool = SpoolWriter::new(ids(&spec.build.columns), &meter.memory).holding_at_most(MAX_WAITING_BYTES);
        let mut words_held = meter.memory.reservation();
        while let Some(batch) = rows.try_next().await? {
            let mut pending = vec![batch];
            meter.time(|| {
                while let Some(mut arranged) = spec.build.arrange_next(&mut pending)? {
                    for &key in &spec.build.keys {
                        if let Some(nulls) = arranged.column(key).nulls().cloned() {
                            arranged = keep(arranged, nulls.into_inner())?;
                        }
                    }
                    keys.iter_mut().for_each(|keys| keys.include(arranged.column(spec.build.keys[0])));
                    columns.iter_mut().zip(arranged.columns()).for_each(|(column, values)| column.add(values));
                    if arranged.rows() > 0 {
                        spool.push(arranged)?;
                    }
                }
                Ok::<_, SqlError>(())
            })?;
            if !may_hold(&mut words_held, columns.iter().map(ColumnSurvey::held_bytes).sum(), MINIMUM_BYTES)? {
                columns.iter_mut().for_each(|column| column.values = Values::Unpackable);
            }
        }
        Ok(Self { rows: spool.into_spool(), keys, columns })
    }

    /// Returns `None` if the rows do not suit a packed table, or `held` cannot be made to cover it.
    pub(super) async fn pack(
        &mut self,
        spec: &JoinSpec,
        meter: &Meter,
        held: &mut Reservation,
    ) -> Result<Option<(Header, Packed)>> {
        let rows = self.rows.rows();
        let span_of = |keys: Extent| if rows == 0 { 0 } else { keys.max.abs_diff(keys.min).saturating_add(1) };
        let max_codes = (MAX_CODES_PER_ROW * rows as u64).clamp(FEW_CODES, MAX_CODES);
        let dense = self.keys.filter(|keys| span_of(*keys) <= max_codes);
        if dense.is_some() {
            self.columns.truncate(spec.build.payload_columns());
        }
        let Some(packed_columns) = self.formats().filter(|_| rows as u64 <= MAX_CODES) else { return Ok(None) };
        let mut header = Header { min_key: 0, span: 0, rows, repeats: 0, packed_columns, hash: None };
        if let Some(keys) = dense {
            header.min_key = keys.min;
            header.span = span_of(keys);
        } else {
            let bytes = header.table_bytes(spec).max(rows * PerfectHash::BYTES_PER_KEY);
            if !(spec.rules.is_enabled(Rule::HashedTableBroadcast) && try_hard_to_hold(held, bytes)) {
                return Ok(None);
            }
            let Some(hash) = self.perfect_hash(spec, meter).await? else { return Ok(None) };
            header.span = hash.span();
            header.hash = Some(hash);
        }
        let mut has_room = |header: &Header, repeats: usize| {
            // While the rows are placed, each repeat has a counter too.
            try_hard_to_hold(held, header.table_bytes(spec) + repeats * (size_of::<u64>() + size_of::<u32>()))
        };
        if !has_room(&header, 0) {
            return Ok(None);
        }

        let mut keys = Keys { bits: vec![0; header.words()], ..Keys::default() };
        for batch in self.rows.batches() {
            meter.turn().await?;
            meter.time(|| batch.map(|batch| keys.insert(&codes_of(&batch, &header, spec))))?;
            if spec.needs_only_keys() && header.hash.is_none() {
                keys.repeats.clear();
            }
            header.repeats = keys.repeats.len();
            if !has_room(&header, keys.repeats.capacity()) {
                return Ok(None);
            }
        }
        keys.repeats.sort_unstable();
        header.rows = keys.rows();

        let packed_column =
            |(value, validity)| PackedColumn { values: vec![0; rows * value], validity: vec![0; rows * validity] };
        let mut packed_columns: Vec<_> = meter.time(|| header.widths(spec).map(packed_column).collect());
        if !packed_columns.is_empty() {
            let mut places = Places::new(&keys, &header);
            for batch in self.rows.batches() {
                meter.turn().await?;
                meter.time(|| {
                    let batch = batch?;
                    let places = places.of(&batch, spec);
                    for (number, format) in header.packed_columns.iter().enumerate() {
                        let values = batch.column(number);
                        if format.has_nulls {
                            let validity: Vec<_> = (0..values.len()).map(|row| values.is_valid(row).into()).collect();
                            scatter::<1>(&validity, &places, &mut packed_columns[number].validity);
                        }
                        let packed_column = &mut packed_columns[format.shares.unwrap_or(number)].values;
                        self.columns[number].place(values, format, &places, packed_column)?;
                    }
                    Ok::<_, SqlError>(())
                })?;
            }
        }
        let packed = Packed { keys, packed_columns };
        Ok((!meter.time(|| packed.mixes_keys(&header, spec))).then_some((header, packed)))
    }

    async fn perfect_hash(&self, spec: &JoinSpec, meter: &Meter) -> Result<Option<PerfectHash>> {
        let key_types: Vec<_> = spec.build.keys.iter().map(|&key| spec.build.columns[key].ty).collect();
        let mut hashes = meter.time(|| Vec::with_capacity(self.rows.rows()));
        for batch in self.rows.batches() {
            meter.turn().await?;
            let batch = batch?;
            meter.time(|| hashes.extend(PerfectHash::hashes(&key_types, &spec.build.keys_of(&batch), batch.rows())));
        }
        Ok(meter.time(|| PerfectHash::new(key_types, hashes)))
    }

    /// Chooses each column's format. Text columns share a packed column for as long as their combinations fit in a byte.
    fn formats(&mut self) -> Option<Vec<PackedColumnFormat>> {
        let mut formats: Vec<_> = self.columns.iter().map(ColumnSurvey::format).collect::<Option<_>>()?;
        // Each group's columns, and the number of their combinations.
        let mut groups: Vec<(Vec<usize>, usize)> = Vec::new();
        for (number, column) in
            self.columns.iter_mut().enumerate().filter(|(_, it)| it.words > 0 && matches!(it.values, Values::Words(_)))
        {
            match groups.iter_mut().find(|(_, combinations)| combinations * column.words <= 1 << u8::BITS) {
                Some((members, combinations)) => {
                    formats[number].shares = Some(members[0]);
                    column.weight = *combinations as u16;
                    members.push(number);
                    *combinations *= column.words;
                }
                None => groups.push((vec![number], column.words)),
            }
        }
        for (members, combinations) in groups {
            for number in members {
                let PackedColumnCoding::Words(words) = &mut formats[number].coding else {
                    unreachable!("it has words")
                };
                let weight = usize::from(self.columns[number].weight);
                *words = (0..combinations).map(|code| words[code / weight % words.len()].clone()).collect();
            }
        }
        Some(formats)
    }
}

/// Giving up would cost every segment dearly, so it also asks for memory that would not be lent.
fn try_hard_to_hold(held: &mut Reservation, bytes: usize) -> bool {
    held.try_resize(bytes) || bytes <= MAX_REQUIRED_BYTES && held.require(bytes).is_ok()
}

fn codes_of(arranged: &Batch, header: &Header, spec: &JoinSpec) -> Vec<u64> {
    let mut codes = Vec::new();
    header.coding().encode(&spec.build.keys_of(arranged), &spec.nulls_equal, arranged.rows(), &mut codes);
    codes
}

impl Keys {
    fn insert(&mut self, codes: &[u64]) {
        for &code in codes {
            let word = &mut self.bits[(code / 64) as usize];
            if *word >> (code % 64) & 1 == 1 {
                self.repeats.push(code);
            }
            *word |= 1 << (code % 64);
        }
    }
}

/// Gives each row its position in the table.
struct Places<'a> {
    header: &'a Header,
    index: Index,
    repeats: &'a [u64],
    /// At the first of a key's repeats: how many of its rows have been placed.
    placed: Vec<u32>,
}

impl<'a> Places<'a> {
    fn new(keys: &'a Keys, header: &'a Header) -> Self {
        let index = Index::of_bitmap(&keys.bits, header.span);
        Self { header, index, repeats: &keys.repeats, placed: vec![0; keys.repeats.len()] }
    }

    fn of(&mut self, arranged: &Batch, spec: &JoinSpec) -> Vec<u32> {
        let codes = codes_of(arranged, self.header, spec);
        let mut places = Vec::with_capacity(codes.len());
        self.index.find(&codes, &mut places);
        if !self.repeats.is_empty() {
            for (place, code) in places.iter_mut().zip(codes) {
                let earlier_repeats = self.repeats.partition_point(|&repeat| repeat < code);
                *place += earlier_repeats as u32;
                if self.repeats.get(earlier_repeats) == Some(&code) {
                    *place += self.placed[earlier_repeats];
                    self.placed[earlier_repeats] += 1;
                }
            }
        }
        places
    }
}

impl ColumnSurvey {
    fn add(&mut self, values: &ArrayRef) {
        self.has_nulls |= values.null_count() > 0;
        self.longest = self.longest.map(|longest| longest.max(widest_value(values))).filter(|&it| it <= MAX_PADDED);
        match &mut self.values {
            Values::Integers(extent) => extent.include(values),
            Values::Words(words) => {
                let strings = TextDictionary::of(values).map_or(values, TextDictionary::values);
                let is_short = offsets(strings).is_some_and(|offsets| longest_string(offsets) <= MAX_WORD);
                // A dictionary may have far more values than rows.
                let is_kept = is_short && strings.len() <= MAX_WORDS.max(values.len()) && {
                    words.intern_all(&as_bytes(strings));
                    words.codes() <= MAX_WORDS
                };
                self.words = words.codes() - 1;
                if !is_kept {
                    self.values = Values::Unpackable;
                }
            }
            Values::Fixed if Layout::of(values) == Layout::Numeric && numeric::column::long_bytes(values) > 0 => {
                self.values = Values::Unpackable;
            }
            Values::Fixed | Values::Unpackable => {}
        }
    }

    fn held_bytes(&self) -> usize {
        if let Values::Words(words) = &self.values { words.held_bytes() } else { 0 }
    }

    fn format(&self) -> Option<PackedColumnFormat> {
        let coding = match &self.values {
            Values::Integers(Extent { min, max }) => match max.checked_sub(*min).map(u16::try_from) {
                Some(Ok(most)) => PackedColumnCoding::Distances { least: *min, most },
                _ => PackedColumnCoding::Verbatim,
            },
            Values::Words(words) => {
                let word = |code| String::from_utf8(words.value(code).to_vec()).ok();
                // The interner's code 0 is for NULL.
                PackedColumnCoding::Words((1..words.codes() as u32).map(word).collect::<Option<_>>()?)
            }
            Values::Fixed => PackedColumnCoding::Verbatim,
            Values::Unpackable => PackedColumnCoding::Padded { longest: self.longest? as u8 },
        };
        Some(PackedColumnFormat { coding, has_nulls: self.has_nulls, shares: None })
    }

    /// Writes each of `values` into the packed column at its place.
    fn place(
        &mut self,
        values: &ArrayRef,
        format: &PackedColumnFormat,
        places: &[u32],
        packed_column: &mut [u8],
    ) -> Result<()> {
        let width = format.width(Layout::of(values));
        let codes: Vec<u16> = match (&format.coding, &mut self.values) {
            (PackedColumnCoding::Padded { .. }, _) => {
                for (string, &place) in FlatStrings::of(&flatten(values)?).iter().zip(places) {
                    let entry = &mut packed_column[place as usize * width..][..width];
                    entry[0] = string.len() as u8;
                    entry[1..][..string.len()].copy_from_slice(string);
                }
                return Ok(());
            }
            // The value beneath a NULL may be out of range.
            (&PackedColumnCoding::Distances { least, most }, _) => {
                widened(values).into_iter().map(|value| (value.wrapping_sub(least) as u16).min(most)).collect()
            }
            (_, Values::Words(words)) => {
                let text = TextDictionary::of(values);
                let codes = words.intern_all(&as_bytes(text.map_or(values, TextDictionary::values)));
                // A word that the survey has not seen is one that no row has.
                let position = |code: i64| (code as usize).min(self.words).saturating_sub(1) as u16 * self.weight;
                match text {
                    Some(text) => look_up(&codes, text.keys().values(), position),
                    None => codes.into_iter().map(position).collect(),
                }
            }
            _ if Layout::of(values) == Layout::Numeric => {
                let packed = numeric::column::pack(values).expect("the survey found no long value");
                scatter::<{ Numeric::PACKED_BYTES }>(packed.to_byte_slice(), places, packed_column);
                return Ok(());
            }
            _ if let Some(flags) = values.as_boolean_opt() => flags.values().iter().map(u16::from).collect(),
            _ => {
                let bytes = downcast_primitive_array!(
                    values => values.values().inner().as_slice(),
                    other => unreachable!("{other} is not packed"),
                );
                let scatter = [scatter::<2>, scatter::<4>, scatter::<8>, scatter::<16>];
                scatter[width.ilog2() as usize - 1](bytes, places, packed_column);
                return Ok(());
            }
        };
        if width == 2 {
            scatter::<2>(codes.to_byte_slice(), places, packed_column);
        } else {
            codes.iter().zip(places).for_each(|(&code, &place)| packed_column[place as usize] += code as u8);
        }
        Ok(())
    }
}

fn scatter<const WIDTH: usize>(values: &[u8], places: &[u32], packed_column: &mut [u8]) {
    let (packed_column, _) = packed_column.as_chunks_mut::<WIDTH>();
    values.as_chunks().0.iter().zip(places).for_each(|(value, &place)| packed_column[place as usize] = *value);
}
