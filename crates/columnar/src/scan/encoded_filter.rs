//! Applies a filter of one column to a block as it is stored.
//!
//! | The block holds | The filter | What is tested |
//! | --- | --- | --- |
//! | Anything | IS NULL | Its bitmap of NULLs |
//! | Integers | Ranges, a long list, a run-time filter | The packed values |
//! | Codes | Any that is movable | The packed codes, in a bitmap of the verdicts on the dictionary |
//! | Text, or a dictionary's pages | Empty or not | The packed lengths |
//! | The same | LIKE, or equality | The compressed frames, for the longest literal |
//!
//! Invariant: only a movable filter comes here, since rows that were rejected or deleted are tested too.

use expr::{CompareOp, Expr, Meaning, RequiredSubstring};
use model::{Layout, Result, Rule, Type, Value};

use super::current_block::{ColumnState, CurrentBlock};
use super::dictionaries::{Held, Recent};
use super::filter::{Filter, FilterState, RowTest};
use super::prune::{ZoneTest, bare_column};
use super::selection::Selection;
use crate::encoding::{Bitmap, Dictionary, Entries, Holds, IntegerTest, OpenBlock, PagedDictionary, Search, TextTest};

/// The widest list of values that is made into a bitmap.
const MAX_LIST_BITS: u64 = 1 << 18;
/// With a smaller share of a block's rows left, decoding their frames is quicker than searching them all.
const MIN_SEARCHED_SHARE: f32 = 1.0 / 16.0;
/// A search that finds one row in so many spares no decoding, and rests for some blocks.
const ROWS_PER_USELESS_FIND: usize = 16;
const RESTING_BLOCKS: u32 = 64;
const MAX_LITERAL_BYTES: usize = 1 << 10;
/// A shorter literal that must be at an end of the text would be found too often in its middle.
const MIN_ANCHORED_BYTES: usize = 6;

/// What a condition that is otherwise left to the evaluator asks of the stored form.
pub(super) enum EncodedTest {
    IsNull {
        negated: bool,
    },
    InBitmap {
        first: i64,
        words: Vec<u64>,
    },
    /// With a bit for each entry of the paged dictionaries.
    Text(TextCondition, Recent<Vec<u64>>),
}

pub(super) enum TextCondition {
    Length([(i64, i64); 1]),
    Contains(RequiredSubstring),
}

/// One cursor's state for one filter.
#[derive(Default)]
pub(super) struct EncodedState {
    search: Option<Search>,
    resting_blocks: u32,
    verdicts: Held<Vec<u64>>,
}

impl EncodedTest {
    pub fn of(condition: &Expr, zone_test: &ZoneTest) -> Option<Self> {
        // The blanks that pad a `char` are not stored.
        let is_text = |expr: &Expr| bare_column(expr).is_some_and(|it| matches!(it.ty, Type::Text | Type::Varchar(_)));
        let text = |condition| Some(EncodedTest::Text(condition, Recent::default()));
        let anchored = |bytes: Vec<u8>| {
            let substring = RequiredSubstring { bytes, is_sufficient: false };
            (substring.bytes.len() >= MIN_ANCHORED_BYTES).then(|| text(TextCondition::Contains(substring)))?
        };
        match (condition, zone_test) {
            (_, &ZoneTest::IsNull { negated, .. }) => Some(EncodedTest::IsNull { negated }),
            (Expr::InList(..), ZoneTest::Within(list)) if list.exact => Self::of_list(&list.ranges),
            (Expr::Compare(op, a, b), _) => {
                let (subject, other) = if is_text(a) { (a, b) } else { (b, a) };
                let Expr::Literal(Value::Text(literal), _) = &**other else { return None };
                match (is_text(subject).then_some(op)?, literal.as_str()) {
                    (CompareOp::Eq, "") => text(TextCondition::Length([(0, 0)])),
                    (CompareOp::NotEq, "") => text(TextCondition::Length([(1, i64::MAX)])),
                    (CompareOp::Eq, literal) if literal.len() <= MAX_LITERAL_BYTES => anchored(literal.into()),
                    _ => None,
                }
            }
            _ => match condition.arguments_of(Meaning::Like)? {
                [subject, Expr::Literal(Value::Text(pattern), _)] if is_text(subject) => {
                    let anywhere = RequiredSubstring::of_pattern(pattern).map(TextCondition::Contains);
                    anywhere
                        .map_or_else(|| anchored(RequiredSubstring::of_pattern(&format!("%{pattern}%"))?.bytes), text)
                }
                _ => None,
            },
        }
    }

    fn of_list(ranges: &[(i64, i64)]) -> Option<Self> {
        let first = ranges.first()?.0;
        let span = Some(ranges.last()?.1.abs_diff(first)).filter(|&span| span < MAX_LIST_BITS)?;
        let mut words = vec![0; span as usize / 64 + 1];
        let places = ranges.iter().flat_map(|&(low, high)| low - first..=high - first);
        places.for_each(|place| words[place as usize / 64] |= 1 << (place % 64));
        first.checked_add(64 * words.len() as i64).map(|_| EncodedTest::InBitmap { first, words })
    }

    /// As [`Filter::cost`].
    pub fn cost(&self) -> f32 {
        match self {
            EncodedTest::IsNull { .. } | EncodedTest::Text(TextCondition::Length(_), _) => 0.2,
            EncodedTest::InBitmap { .. } => 0.5,
            EncodedTest::Text(TextCondition::Contains(_), _) => 3.0,
        }
    }

    /// What a cursor holds for it, if its column has a vocabulary.
    pub fn held_bytes(&self) -> usize {
        if matches!(self, EncodedTest::Text(TextCondition::Contains(_), _)) { Search::HELD_BYTES } else { 0 }
    }
}

impl CurrentBlock<'_> {
    /// Rejects the rows that it can without decoding them. Returns whether those that are left have passed the filter.
    pub(super) fn apply_encoded(
        &self,
        state: &mut FilterState,
        selection: &mut Selection,
        columns: &mut [ColumnState],
    ) -> Result<bool> {
        let rules = &self.scan.rules;
        let filter = &self.scan.filters[state.filter];
        let [column] = filter.columns[..] else { return Ok(false) };
        let ColumnState { reader, whole: None, dictionary, .. } = &mut columns[column] else { return Ok(false) };
        let is_dense = state.prefers_encoded_block(selection.share());
        if !(filter.movable && (is_dense || filter.encoded.is_some()) && rules.is_enabled(Rule::EncodedFilter)) {
            return Ok(false);
        }
        let Some(mut block) = self.read(reader, column)? else { return Ok(false) };
        let Some(open) = block.open()? else { return Ok(false) };
        let is_in_footer = matches!(block.dictionary, Some(Dictionary::InFooter(_)));
        let mut is_final = true;
        let passed = match (&filter.encoded, open.holds) {
            (Some(EncodedTest::IsNull { negated }), _) => Some(open.rows_that_are_null(!negated)),
            (_, Holds::Values) if is_dense => select_values(filter, &open)?,
            (Some(EncodedTest::Text(condition, verdicts)), holds) if holds == Holds::Strings || !is_in_footer => {
                is_final = !matches!(condition, TextCondition::Contains(substring) if !substring.is_sufficient);
                self.select_text((condition, verdicts), &mut state.encoded, (column, &open), selection)?
            }
            (_, Holds::Codes)
                if is_dense && block.layout == Layout::Text && rules.is_enabled(Rule::DictionaryFilter) =>
            {
                self.load_dictionary(&mut block, dictionary, column, selection.count())?;
                let (Some(Dictionary::InFooter(values)) | Some(Dictionary::Loaded(Entries::Text(values)))) =
                    block.dictionary
                else {
                    return Ok(false);
                };
                rules.record(Rule::DictionaryFilter);
                let verdicts = state.verdicts_on(filter, values.array())?;
                Some(open.select(verdicts.test(), verdicts.for_null)?)
            }
            _ => None,
        };
        let Some(passed) = passed else { return Ok(false) };
        rules.record(Rule::EncodedFilter);
        selection.keep_of_block(passed);
        Ok(is_final || selection.count() == 0)
    }

    fn select_text(
        &self,
        (condition, verdicts): (&TextCondition, &Recent<Vec<u64>>),
        state: &mut EncodedState,
        (column, block): (usize, &OpenBlock),
        selection: &Selection,
    ) -> Result<Option<Bitmap>> {
        let mut test = match condition {
            TextCondition::Length(range) => TextTest::Length(IntegerTest::Within(range)),
            TextCondition::Contains(_) if state.resting_blocks > 0 => {
                state.resting_blocks -= 1;
                return Ok(None);
            }
            TextCondition::Contains(_) if block.holds == Holds::Strings && selection.share() < MIN_SEARCHED_SHARE => {
                return Ok(None);
            }
            TextCondition::Contains(_) if !self.scan.rules.try_fire(Rule::CompressedSearch) => return Ok(None),
            TextCondition::Contains(substring) => {
                TextTest::Contains(state.search.get_or_insert_with(|| Search::new(&substring.bytes)))
            }
        };
        let passed = match (block.holds, self.demand(column, selection.count())) {
            (Holds::Strings, _) => block.select_strings(&mut test)?,
            (Holds::Codes, Some(demand)) => {
                let file = &*self.scan.files[demand.file].bytes;
                let bytes = |dictionary: &PagedDictionary| dictionary.entries as usize / 8;
                let select = |dictionary: &PagedDictionary| dictionary.select(file, block.tables, &mut test);
                let Some(words) = verdicts.provide(demand, &mut state.verdicts, bytes, select)? else {
                    return Ok(None);
                };
                block.select(IntegerTest::InBitmap { first: 0, words }, false)?
            }
            _ => return Ok(None),
        };
        let is_read_again = self.scan.output.contains(&column);
        if matches!(condition, TextCondition::Contains(substring) if is_read_again || !substring.is_sufficient)
            && passed.count() * ROWS_PER_USELESS_FIND > passed.rows
        {
            state.resting_blocks = RESTING_BLOCKS;
        }
        Ok(Some(passed))
    }
}

fn select_values(filter: &Filter, block: &OpenBlock) -> Result<Option<Bitmap>> {
    let select = |test: IntegerTest, for_null| block.spares_decoding(test).then(|| block.select(test, for_null));
    let passed = match (&filter.test, &filter.encoded) {
        (RowTest::Ranges(ranges), _) => select(IntegerTest::Within(&ranges.ranges), false),
        _ if let Some(keys) = filter.keys()
            && matches!(filter.zone_test, ZoneTest::Keys { .. }) =>
        {
            keys.select_by(|test| select(test, false))
        }
        (_, Some(EncodedTest::InBitmap { first, words })) => {
            select(IntegerTest::InBitmap { first: *first, words }, false)
        }
        _ => None,
    };
    passed.transpose()
}
