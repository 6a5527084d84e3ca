//! A test mode, `SET ledgerline.reencode = <seed>`, that gives each operator its input in random forms.
//!
//! An operator usually meets only the forms that its usual inputs make, so a wrong assumption can hide for millions of
//! test queries. Here every batch that leaves an operator is checked, and then rebuilt with the same rows in the same
//! order, using each freedom that [`model::batch`] and [`model::dictionary`] allow. Writes, motions, spills and the
//! client's results all take their rows from an operator, so they get these forms too.
//!
//! Batches are cut but never joined, because holding rows back would change when a LIMIT or a cursor stops a query.
//! It is slow, and no broker accounts for its copies.

use std::collections::HashMap;
use std::hash::{BuildHasher, Hash};
use std::num::NonZeroU32;
use std::sync::Arc;

use arrow::array::*;
use arrow::buffer::{BooleanBuffer, MutableBuffer, NullBuffer};
use arrow::datatypes::{Decimal128Type, Int64Type};
use futures::TryStreamExt;
use model::batch::{BATCH_BYTES, flat_bytes, flatten};
use model::dictionary::{DictionaryValues, TextDictionary};
use model::{Batch, Layout, Result, Site, SqlError, Type, numeric};
use plan::physical::{Node, NodeId};
use rand::prelude::*;
use rand::rngs::SmallRng;

use crate::stream::{self, Rows};
use crate::worker::site::SiteContext;

/// A larger batch is only checked, so that the copies cannot take a process to its cap.
const MAX_BYTES: usize = 2 * BATCH_BYTES;
/// A dictionary that is shared between batches starts afresh when it has grown to this.
const MAX_SHARED_BYTES: usize = 32 << 10;
/// Strings that no row has. They are likely to equal some real value, or to make a function fail.
const JUNK: [&str; 6] = ["", "", "a0", "é\\%(", "-99999999999999999999", LONG_JUNK];
const LONG_JUNK: &str = "a string that is longer than any of those for which operators take their short cuts";

/// What the test mode does to one node's output on one site.
pub enum Reencoding {
    Off,
    On { types: Vec<Type>, seed: (NonZeroU32, Site, NodeId) },
}

impl Reencoding {
    pub fn of(local: &SiteContext, node: &Node) -> Self {
        let Some(seed) = local.tuning.reencode else { return Self::Off };
        Self::On { types: node.columns.iter().map(|column| column.ty).collect(), seed: (seed, local.here, node.id) }
    }

    /// `stream` tells the node's streams apart, so that each gets other forms.
    pub fn apply(&self, rows: Rows, stream: impl Hash) -> Rows {
        match self {
            Self::Off => rows,
            Self::On { types, seed } => reencode(rows, types.clone(), (seed, stream)),
        }
    }
}

fn reencode(mut input: Rows, types: Vec<Type>, seed: impl Hash) -> Rows {
    let mut reencoder = Reencoder::new(types.len(), seed);
    stream::generate(|output| async move {
        while let Some(batch) = input.try_next().await? {
            if batch.rows() > 0 {
                verify(&batch, &types)?;
            }
            if batch.rows() == 0 || batch.flat_bytes() > MAX_BYTES {
                output.emit(batch).await;
                continue;
            }
            for piece in reencoder.cut(&batch) {
                output.emit(reencoder.rebuild(&piece)?).await;
            }
        }
        Ok(())
    })
}

/// Checks the invariants that are too costly to check in every query.
fn verify(batch: &Batch, types: &[Type]) -> Result<()> {
    let layouts: Vec<_> = batch.columns().iter().map(|column| Layout::of(column)).collect();
    if !layouts.iter().copied().eq(types.iter().map(|ty| ty.layout())) {
        return Err(SqlError::internal(format!("a batch of {types:?} is held as {layouts:?}")));
    }
    for (column, &ty) in batch.columns().iter().zip(types) {
        TextDictionary::of(column).map_or(Ok(()), TextDictionary::verify)?;
        column.to_data().validate_full()?;
        if !numbers_fit(column, ty) {
            return Err(SqlError::internal(format!("a value does not fit its type, {ty}")));
        }
    }
    Ok(())
}

/// Arithmetic skips overflow checks because decimals are within their precision.
fn numbers_fit(column: &ArrayRef, ty: Type) -> bool {
    let fits = |units: i128, digits: u8| units.unsigned_abs() < 10u128.pow(digits.into());
    match (ty, ty.layout()) {
        (Type::Decimal { precision, .. }, Layout::I64) => {
            column.as_primitive::<Int64Type>().iter().flatten().all(|units| fits(units.into(), precision))
        }
        (Type::Decimal { precision, .. }, _) => {
            column.as_primitive::<Decimal128Type>().iter().flatten().all(|units| fits(units, precision))
        }
        (_, Layout::Numeric) => {
            let mut short = numeric::column::values(column).filter_map(|number| number?.short());
            short.all(|(mantissa, scale)| scale <= Type::MAX_PRECISION && fits(mantissa, Type::MAX_PRECISION))
        }
        _ => true,
    }
}

#[derive(Clone, Copy)]
enum TextForm {
    /// The operator's own dictionary, or its own flat array.
    Unchanged,
    Flat,
    /// A new dictionary with each string once. If all rows are equal, this is how a constant looks.
    Compact,
    /// A new dictionary, shuffled, with repeated and unused values.
    Untidy,
    /// A new dictionary with a value for each row, as a join makes.
    ValuePerRow,
    /// The dictionary of the last batch that had this form, unless it lacks one of the strings.
    Shared,
}

const TEXT_FORMS: [TextForm; 6] = {
    use TextForm::*;
    [Unchanged, Flat, Compact, Untidy, ValuePerRow, Shared]
};

struct Reencoder {
    random: SmallRng,
    columns: Vec<ColumnState>,
}

struct ColumnState {
    /// Some paths are taken only after many batches of one form, so half of the columns keep theirs.
    lasting_form: Option<TextForm>,
    shared: Option<DictionaryValues>,
}

impl Reencoder {
    fn new(columns: usize, seed: impl Hash) -> Self {
        let mut random = SmallRng::seed_from_u64(foldhash::quality::FixedState::default().hash_one(seed));
        let column = |_| {
            let lasting_form = TEXT_FORMS.choose(&mut random).copied().filter(|_| random.random());
            ColumnState { lasting_form, shared: None }
        };
        let columns = (0..columns).map(column).collect();
        Self { random, columns }
    }

    /// Leaves half of the batches whole, and cuts the others into up to five pieces, some of them tiny.
    fn cut(&mut self, batch: &Batch) -> Vec<Batch> {
        let cuts = if self.random.random() { 0 } else { self.random.random_range(1..=4) };
        let mut pieces = Vec::new();
        let mut start = 0;
        for _ in 0..cuts {
            let left = batch.rows() - start;
            let most = [1, 70, left, left][self.random.random_range(0..4)];
            let rows = self.random.random_range(1..=most);
            if rows < left {
                pieces.push(batch.slice(start, rows));
                start += rows;
            }
        }
        pieces.push(batch.slice(start, batch.rows() - start));
        pieces
    }

    fn rebuild(&mut self, batch: &Batch) -> Result<Batch> {
        let column = |(array, state): (&ArrayRef, &mut ColumnState)| match Layout::of(array) {
            Layout::Text => state.rebuild_text(array, &mut self.random),
            _ if self.random.random_ratio(1, 6) => Ok(array.clone()),
            _ => rebuild_flat(array, &mut self.random),
        };
        let columns = batch.columns().iter().zip(&mut self.columns).map(column).collect::<Result<_>>()?;
        Ok(Batch::new(columns, batch.rows()))
    }
}

impl ColumnState {
    fn rebuild_text(&mut self, array: &ArrayRef, random: &mut SmallRng) -> Result<ArrayRef> {
        let flat = flatten(array)?;
        let text = flat.as_string::<i32>();
        let mut words: Vec<&str> = text.iter().flatten().collect();
        words.sort_unstable();
        words.dedup();
        let values = match self.lasting_form.unwrap_or_else(|| TEXT_FORMS[random.random_range(0..TEXT_FORMS.len())]) {
            TextForm::Unchanged => return Ok(array.clone()),
            TextForm::Flat => return rebuild_flat(&flat, random),
            TextForm::Compact => DictionaryValues::new(&words.into()),
            TextForm::Untidy => untidy_values(words, random)?,
            TextForm::ValuePerRow => DictionaryValues::new(rebuild_flat(&flat, random)?.as_string()),
            TextForm::Shared => self.shared_values(words, random)?,
        };
        let positions = positions_of_words(&values);
        let key = |word: Option<&str>| match word {
            Some(word) => *positions[word].choose(random).expect("a word has a position"),
            None => random.random_range(0..values.array().len() as u32),
        };
        let keys: Vec<u32> = text.iter().map(key).collect();
        let padding = Padding::new(random);
        let keys = padding.around(keys.into_iter().map(Some)).map(|key| key.unwrap_or(0)).collect();
        let keys = UInt32Array::new(keys, padding.nulls(text, random));
        Ok(TextDictionary::new(keys, &values)?.slice(padding.before, text.len()).into_array())
    }

    fn shared_values(&mut self, words: Vec<&str>, random: &mut SmallRng) -> Result<DictionaryValues> {
        let values = match self.shared.take() {
            Some(last) if last.strings().value_data().len() < MAX_SHARED_BYTES => {
                let known = positions_of_words(&last);
                let mut new: Vec<_> = words.into_iter().filter(|word| !known.contains_key(word)).collect();
                if new.is_empty() {
                    last.clone()
                } else {
                    new.extend(last.strings().iter().flatten());
                    untidy_values(new, random)?
                }
            }
            _ => untidy_values(words, random)?,
        };
        Ok(self.shared.insert(values).clone())
    }
}

fn positions_of_words(values: &DictionaryValues) -> HashMap<&str, Vec<u32>> {
    let mut positions: HashMap<_, Vec<_>> = HashMap::new();
    for (word, position) in values.strings().iter().zip(0..).filter_map(|(word, position)| Some((word?, position))) {
        positions.entry(word).or_default().push(position);
    }
    positions
}

fn untidy_values(mut words: Vec<&str>, random: &mut SmallRng) -> Result<DictionaryValues> {
    for _ in 0..random.random_range(0..4) {
        words.extend(words.choose(random).copied());
    }
    // Just past these sizes, keys no longer fit a mask of bits, a byte or a vocabulary.
    let unused = if random.random_ratio(1, 8) { [33, 257, 1025][random.random_range(0..3)] } else { 0 };
    words.extend(std::iter::repeat_n("?", unused));
    for _ in 0..random.random_range(0..3) {
        words.push(junk(random));
    }
    // A function's results and a join's column have NULLs among them when they are made into values.
    let nulls = if words.is_empty() { 1 } else { random.random_range(0..3) };
    let mut slots: Vec<_> = words.into_iter().map(Some).chain(std::iter::repeat_n(None, nulls)).collect();
    slots.shuffle(random);
    let slots: ArrayRef = Arc::new(StringArray::from(slots));
    Ok(DictionaryValues::new(rebuild_flat(&slots, random)?.as_string()))
}

fn junk(random: &mut SmallRng) -> &'static str {
    JUNK[random.random_range(0..JUNK.len())]
}

/// The same values as a slice of a new array, with junk around them and beneath their NULLs.
fn rebuild_flat(array: &ArrayRef, random: &mut SmallRng) -> Result<ArrayRef> {
    if Layout::of(array) == Layout::Numeric {
        let entries: ArrayRef = Arc::new(numeric::column::entries(array));
        return Ok(numeric::column::of_entries(rebuild_flat(&entries, random)?.as_binary().clone()));
    }
    let padding = Padding::new(random);
    let nulls = padding.nulls(array, random);
    // For each new slot, the row whose value it gets, or `None` for junk. Some junk is another row's value.
    let mut sources: Vec<_> = padding.around((0..array.len()).map(|row| array.is_valid(row).then_some(row))).collect();
    for source in sources.iter_mut().filter(|source| source.is_none()) {
        *source = random.random_ratio(1, 3).then(|| random.random_range(0..array.len()));
        *source = source.filter(|&row| flat_bytes(&array.slice(row, 1)) <= LONG_JUNK.len());
    }
    let padded: ArrayRef = match Layout::of(array) {
        Layout::Bool => {
            let bit =
                |source: &Option<usize>| source.map_or_else(|| random.random(), |row| array.as_boolean().value(row));
            Arc::new(BooleanArray::new(sources.iter().map(bit).collect(), nulls))
        }
        Layout::Text => {
            let text = array.as_string::<i32>();
            let values = sources.iter().map(|source| source.map_or_else(|| junk(random), |row| text.value(row)));
            let (offsets, bytes, _) = StringArray::from_iter_values(values).into_parts();
            Arc::new(StringArray::new(offsets, bytes, nulls))
        }
        Layout::Bytes => {
            let binary = array.as_binary::<i32>();
            let value =
                |source: &Option<usize>| source.map_or_else(|| junk(random).as_bytes(), |row| binary.value(row));
            let (offsets, bytes, _) = BinaryArray::from_iter_values(sources.iter().map(value)).into_parts();
            Arc::new(BinaryArray::new(offsets, bytes, nulls))
        }
        _ => downcast_primitive_array!(
            array => Arc::new(copy_fixed_width(array, &sources, nulls, random)),
            other => unreachable!("no layout is held as {other}"),
        ),
    };
    Ok(padded.slice(padding.before, array.len()))
}

fn copy_fixed_width<T: ArrowPrimitiveType>(
    array: &PrimitiveArray<T>,
    sources: &[Option<usize>],
    nulls: Option<NullBuffer>,
    random: &mut SmallRng,
) -> PrimitiveArray<T> {
    let width = size_of::<T::Native>();
    let mut bytes = MutableBuffer::from_len_zeroed(sources.len() * width);
    for (slot, source) in bytes.chunks_mut(width).zip(sources) {
        match source {
            Some(row) => slot.copy_from_slice(&array.values().inner()[row * width..][..width]),
            None => fill_with_junk(slot, random),
        }
    }
    PrimitiveArray::new(bytes.into(), nulls)
}

/// As an integer: zero, minus one, the least, the greatest, or any.
fn fill_with_junk(slot: &mut [u8], random: &mut SmallRng) {
    match [(0, 0), (0xff, 0xff), (0, 0x80), (0xff, 0x7f)].get(random.random_range(0..5)) {
        Some(&(low_bytes, top_byte)) => {
            slot.fill(low_bytes);
            slot[slot.len() - 1] = top_byte;
        }
        None => random.fill(slot),
    }
}

/// How many slots lie before and after a column in the array of which it is a slice.
struct Padding {
    before: usize,
    after: usize,
}

impl Padding {
    fn new(random: &mut SmallRng) -> Self {
        let mut slots = || if random.random() { 0 } else { random.random_range(1..70) };
        Self { before: slots(), after: slots() }
    }

    fn around<T>(&self, rows: impl Iterator<Item = Option<T>>) -> impl Iterator<Item = Option<T>> {
        let slots = |count: usize| (0..count).map(|_| None);
        slots(self.before).chain(rows).chain(slots(self.after))
    }

    /// The padded array's NULLs. There may be a buffer although no row is NULL, and it has an offset of its own.
    fn nulls(&self, array: &dyn Array, random: &mut SmallRng) -> Option<NullBuffer> {
        if array.null_count() == 0 && random.random() {
            return None;
        }
        let offset = random.random_range(0..10);
        let rows = self.around((0..array.len()).map(|row| Some(array.is_valid(row))));
        let slots = std::iter::repeat_n(None, offset).chain(rows);
        let bits: BooleanBuffer = slots.map(|is_valid| is_valid.unwrap_or_else(|| random.random())).collect();
        Some(NullBuffer::new(bits.slice(offset, bits.len() - offset)))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::rowset::samples::{Sample, TYPES, rows_of};

    /// Which of the freedoms a column uses.
    fn oddities(column: &ArrayRef, previous: Option<&ArrayRef>) -> Vec<&'static str> {
        let text = TextDictionary::of(column);
        let is_beneath_null =
            |is_junk: &dyn Fn(usize) -> bool| (0..column.len()).any(|row| column.is_null(row) && is_junk(row));
        let previous = previous.and_then(|previous| TextDictionary::of(previous));
        let tests = [
            ("all valid", column.nulls().is_some() && column.null_count() == 0),
            ("offset", column.as_string_opt::<i32>().is_some_and(|flat| flat.value_offsets()[0] > 0)),
            (
                "junk string",
                column.as_string_opt::<i32>().is_some_and(|flat| is_beneath_null(&|row| flat.value(row) == LONG_JUNK)),
            ),
            (
                "junk number",
                column
                    .as_primitive_opt::<Int64Type>()
                    .is_some_and(|flat| is_beneath_null(&|row| flat.value(row) == i64::MIN)),
            ),
            (
                "repeated value",
                text.is_some_and(|text| positions_of_words(&text.share_values()).len() < text.values().len()),
            ),
            ("unused value", text.is_some_and(|text| text.values().len() > text.rows())),
            ("shared", text.zip(previous).is_some_and(|(a, b)| Arc::ptr_eq(a.values(), b.values()))),
        ];
        tests.into_iter().filter_map(|(name, holds)| holds.then_some(name)).collect()
    }

    #[test]
    fn rows_stay_the_same_and_every_freedom_is_used() {
        let mut seen = BTreeSet::new();
        for seed in 0..40 {
            let sample = Sample::random(&TYPES.map(|ty| (ty, 9)), 300, &mut StdRng::seed_from_u64(seed));
            let batch = Batch::from_rows(&TYPES.map(Type::layout), &sample.rows);
            let mut reencoder = Reencoder::new(TYPES.len(), seed);
            let pieces = reencoder.cut(&batch);
            let pieces: Vec<_> = pieces.iter().map(|piece| reencoder.rebuild(piece).unwrap()).collect();
            assert!(pieces.iter().flat_map(rows_of).eq(rows_of(&batch)), "seed {seed}");
            for (number, piece) in pieces.iter().enumerate() {
                verify(piece, &TYPES).unwrap();
                for (position, column) in piece.columns().iter().enumerate() {
                    seen.extend(oddities(column, pieces[..number].last().map(|previous| previous.column(position))));
                }
            }
        }
        assert_eq!(seen.len(), 7, "{seen:?}");
    }

    #[test]
    fn a_column_that_breaks_its_type_is_reported() {
        let batch = Batch::new(vec![Arc::new(Int64Array::from(vec![-100]))], 1);
        assert!(verify(&batch, &[Type::Decimal { precision: 3, scale: 0 }]).is_ok());
        assert!(verify(&batch, &[Type::Decimal { precision: 2, scale: 0 }]).is_err());
        assert!(verify(&batch, &[Type::Int4]).is_err());
    }
}
