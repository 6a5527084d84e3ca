//! A scan's conditions as tests of rows, and the order in which a cursor tries them.
//!
//! Invariant: a filter that can fail, or is volatile, sees only live rows that passed every filter before it in the
//! plan. The others are tried first, in whatever order has been rejecting rows most cheaply.

use std::sync::{Arc, Weak};

use arrow::array::{Array, ArrayRef, AsArray, BooleanBufferBuilder, new_null_array};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{ArrowPrimitiveType, DataType, Int16Type, Int32Type, Int64Type};
use expr::{Column, ColumnId, Context, Evaluator, Expr};
use model::batch::{BATCH_BYTES, BATCH_ROWS, flat_bytes};
use model::dictionary::TextDictionary;
use model::{Batch, Layout, Result, Rule, Rules, SqlError, Type};
use parking_lot::Mutex;

use super::Scan;
use super::encoded_filter::{EncodedState, EncodedTest};
use super::lookup::Lookup;
use super::prune::{KeyRanges, ZoneTest};
use crate::encoding::IntegerTest;
use crate::key_filter::BloomTable;
use crate::mask::{and_not_null, mask_of};
use crate::zone::{Verdict, keys_are_values, order_keys};
use crate::{FilterTrial, KeyFilter, composite_key};

/// Each range is a pass over the column. Longer lists are left to the evaluator.
const MAX_RANGES: usize = 6;
const REMEMBERED_DICTIONARIES: usize = 8;
/// What a filter did to earlier rows counts for half after this many.
const RECENT_ROWS: f32 = 16384.0;

pub(super) struct Filter {
    pub zone_test: ZoneTest,
    /// The scan's columns that it reads, in the order in which `select` wants them.
    pub columns: Vec<usize>,
    /// Whether it may be run early, and on rows that were already rejected.
    pub movable: bool,
    pub test: RowTest,
    pub encoded: Option<EncodedTest>,
    /// Its answers for the dictionaries that cursors met last, for the other cursors.
    verdicts: Mutex<Vec<Arc<DictionaryVerdicts>>>,
}

pub(super) enum RowTest {
    Ranges(KeyRanges),
    Keys(Arc<KeyFilter>, BloomTable),
    Expression(Evaluator),
}

impl Filter {
    /// The movable filters come first.
    pub fn compile(
        conditions: &[Expr],
        key_filters: Vec<(Vec<ColumnId>, Arc<KeyFilter>)>,
        columns: &[Column],
        context: &Context,
    ) -> Result<Vec<Filter>> {
        let ids: Vec<ColumnId> = columns.iter().map(|column| column.id).collect();
        let mut filters: Vec<Filter> = Vec::new();
        for condition in conditions.iter().cloned().flat_map(Expr::into_conjuncts) {
            match ZoneTest::of(&condition, &ids) {
                ZoneTest::Within(mut ranges)
                    if is_native(&ranges, columns) && context.rules.try_fire(Rule::RangeFilterFusion) =>
                {
                    // The two ends of a BETWEEN are one test.
                    let same_column = |filter: &mut Filter| {
                        filter
                            .ranges()
                            .is_some_and(|other| other.column == ranges.column && other.ranges.len() < MAX_RANGES)
                    };
                    let earlier: Vec<Filter> = filters.extract_if(.., same_column).collect();
                    earlier.iter().filter_map(Filter::ranges).for_each(|earlier| ranges.intersect(earlier));
                    let zone_test = ZoneTest::Within(ranges.clone());
                    filters.push(Filter {
                        zone_test,
                        columns: vec![ranges.column],
                        movable: true,
                        test: RowTest::Ranges(ranges),
                        encoded: None,
                        verdicts: Mutex::default(),
                    });
                }
                zone_test => {
                    let inputs: Vec<ColumnId> = condition.columns().into_iter().collect();
                    let may_be_encoded = condition.is_leakproof() && context.rules.is_enabled(Rule::EncodedFilter);
                    filters.push(Filter {
                        encoded: may_be_encoded.then(|| EncodedTest::of(&condition, &zone_test)).flatten(),
                        zone_test,
                        columns: inputs.iter().map(|id| position(columns, *id)).collect::<Result<_>>()?,
                        movable: condition.is_leakproof(),
                        test: RowTest::Expression(Evaluator::new(&condition, &inputs, context)?),
                        verdicts: Mutex::default(),
                    });
                }
            }
        }
        for (key, filter) in key_filters {
            let parts: Vec<usize> = key.into_iter().map(|id| position(columns, id)).collect::<Result<_>>()?;
            let zone_test = match parts[..] {
                [column] if filter.is_of_dates && columns[column].ty == Type::Timestamp => {
                    ZoneTest::Dates { column, filter: filter.clone() }
                }
                [column] => ZoneTest::Keys { column, filter: filter.clone() },
                _ => ZoneTest::Constant(Verdict::Unknown),
            };
            filters.push(Filter {
                zone_test,
                columns: parts,
                movable: true,
                test: RowTest::Keys(filter, BloomTable::default()),
                encoded: None,
                verdicts: Mutex::default(),
            });
        }
        filters.sort_by_key(|filter| !filter.movable);
        Ok(filters)
    }

    /// What a narrow range of integers, or a run-time filter of a few keys, looks up.
    pub fn key_lookup(&self) -> Option<Lookup> {
        if let Some(ranges) = self.ranges() {
            return Lookup::of_ranges(ranges);
        }
        let ZoneTest::Keys { column, filter } = &self.zone_test else { return None };
        Lookup::of_members(*column, filter.listed_members()?)
    }

    fn ranges(&self) -> Option<&KeyRanges> {
        if let RowTest::Ranges(ranges) = &self.test { Some(ranges) } else { None }
    }

    pub fn keys(&self) -> Option<&KeyFilter> {
        let RowTest::Keys(filter, table) = &self.test else { return None };
        Some(table.filter().unwrap_or(filter))
    }

    /// Roughly the nanoseconds that a row takes, decoding included.
    fn cost(&self) -> f32 {
        match &self.test {
            RowTest::Ranges(ranges) => 0.05 + 0.1 * ranges.ranges.len() as f32,
            RowTest::Keys(..) if self.columns.len() > 1 => 2.5 + self.columns.len() as f32,
            RowTest::Keys(..) if self.keys().is_some_and(KeyFilter::is_cheap) => 0.5,
            RowTest::Keys(..) => 2.0,
            RowTest::Expression(_) if let Some(encoded) = &self.encoded => encoded.cost(),
            RowTest::Expression(_) => 1.0 + 2.0 * self.columns.len() as f32,
        }
    }

    fn verdicts_on(&self, values: &ArrayRef) -> Result<Arc<DictionaryVerdicts>> {
        if let Some(known) = self.verdicts.lock().iter().find(|known| known.are_of(values)) {
            return Ok(known.clone());
        }
        // A paged dictionary has many batches' worth of strings.
        let entry_bytes = flat_bytes(values).div_ceil(values.len());
        let step = (BATCH_BYTES / entry_bytes).clamp(1, BATCH_ROWS);
        let mut by_code = BooleanBufferBuilder::new(values.len());
        for start in (0..values.len()).step_by(step) {
            let some = values.slice(start, step.min(values.len() - start));
            by_code.append_buffer(&self.select(&Batch::new(vec![some.clone()], some.len()))?);
        }
        let for_null = self.select(&Batch::new(vec![new_null_array(&DataType::Utf8, 1)], 1))?.value(0);
        let by_code = by_code.finish().bit_chunks().iter_padded().take(values.len().div_ceil(64)).collect();
        let verdicts = Arc::new(DictionaryVerdicts { values: Arc::downgrade(values), by_code, for_null });
        let mut known = self.verdicts.lock();
        if known.len() == REMEMBERED_DICTIONARIES {
            known.remove(0);
        }
        known.push(verdicts.clone());
        Ok(verdicts)
    }

    fn select(&self, input: &Batch) -> Result<BooleanBuffer> {
        Ok(match &self.test {
            RowTest::Expression(evaluator) => evaluator.select(input)?,
            RowTest::Keys(filter, table) => {
                let filter = table.filter().unwrap_or(filter);
                match input.columns() {
                    [moments] if matches!(self.zone_test, ZoneTest::Dates { .. }) => filter
                        .select(&moments.as_primitive::<Int64Type>().unary::<_, Int64Type>(expr::timestamp_to_date)),
                    [keys] => filter.select(keys),
                    parts => filter.select(&composite_key(parts)),
                }
            }
            RowTest::Ranges(KeyRanges { ranges, .. }) => match Layout::of(input.column(0)) {
                Layout::I16 => within::<Int16Type>(input.column(0), ranges, i16::MIN, i16::MAX),
                Layout::I32 => within::<Int32Type>(input.column(0), ranges, i32::MIN, i32::MAX),
                _ => and_not_null(IntegerTest::Within(ranges).of(&order_keys(input.column(0))), input.column(0)),
            },
        })
    }
}

pub(super) fn position(columns: &[Column], id: ColumnId) -> Result<usize> {
    let position = columns.iter().position(|column| column.id == id);
    position.ok_or_else(|| SqlError::internal(format!("a scan does not read column {}", id.0)))
}

fn is_native(ranges: &KeyRanges, columns: &[Column]) -> bool {
    let layout = columns[ranges.column].ty.layout();
    ranges.exact && ranges.ranges.len() <= MAX_RANGES && (keys_are_values(layout) || layout == Layout::I128)
}

/// Compares in the column's own width, whose limits are `min` and `max`.
fn within<T>(array: &dyn Array, ranges: &[(i64, i64)], min: T::Native, max: T::Native) -> BooleanBuffer
where
    T: ArrowPrimitiveType<Native: Into<i64> + TryFrom<i64>>,
{
    let values = array.as_primitive::<T>().values();
    let masks = ranges.iter().filter_map(|&(low, high)| {
        let low = T::Native::try_from(low.max(min.into())).ok()?;
        let high = T::Native::try_from(high.min(max.into())).ok()?;
        Some(mask_of(values, |value| (low <= value) & (value <= high)))
    });
    and_not_null(masks.reduce(|a, b| &a | &b).unwrap_or_else(|| BooleanBuffer::new_unset(array.len())), array)
}

/// What one cursor has learned about one filter.
pub(super) struct FilterState {
    /// Its position among the scan's.
    pub filter: usize,
    cost: f32,
    /// Recent counts: both are halved now and then.
    tested: f32,
    passed: f32,
    trial: FilterTrial,
    verdicts: Option<Arc<DictionaryVerdicts>>,
    pub encoded: EncodedState,
}

/// A filter's answer for each entry of a dictionary, and for NULL.
pub(super) struct DictionaryVerdicts {
    /// Weak, so that the address cannot be reused but the values can be freed.
    values: Weak<dyn Array>,
    by_code: Vec<u64>,
    pub for_null: bool,
}

impl DictionaryVerdicts {
    pub fn test(&self) -> IntegerTest<'_> {
        IntegerTest::InBitmap { first: 0, words: &self.by_code }
    }

    fn are_of(&self, values: &ArrayRef) -> bool {
        std::ptr::addr_eq(self.values.as_ptr(), Arc::as_ptr(values))
    }
}

impl FilterState {
    pub fn new(position: usize, filter: &Filter) -> Self {
        Self {
            filter: position,
            cost: filter.cost(),
            tested: 2.0,
            passed: 1.0,
            trial: FilterTrial::default(),
            verdicts: None,
            encoded: EncodedState::default(),
        }
    }

    /// What it costs to reject one row.
    pub fn rank(&self) -> f32 {
        self.cost / (1.0 - self.passed / self.tested).max(0.001)
    }

    /// Whether testing a whole block beats picking out the rows that are left first, when this share of them is.
    pub fn prefers_whole_block(&self, filter: &Filter, share_left: f32) -> bool {
        filter.movable && (1.0 - share_left) * self.cost < 1.5 * share_left
    }

    /// The same for a test of the block as it is stored, which also spares listing and decoding those rows.
    pub fn prefers_encoded_block(&self, share_left: f32) -> bool {
        self.cost < 3.0 * share_left + 0.05
    }

    /// Whether to leave a run-time filter out for this block.
    pub fn rests(&mut self) -> bool {
        self.trial.rests()
    }

    pub fn select(&mut self, filter: &Filter, input: &Batch, rules: &Rules) -> Result<BooleanBuffer> {
        match input.columns() {
            [column] if filter.movable => match TextDictionary::of(column) {
                Some(dictionary) if rules.try_fire(Rule::DictionaryFilter) => self.select_by_code(filter, dictionary),
                _ => {
                    self.cost = filter.cost();
                    filter.select(input)
                }
            },
            _ => filter.select(input),
        }
    }

    /// So many of a block's rows were tested, and so many passed.
    pub fn record(&mut self, scan: &Scan, block_rows: u32, tested: usize, passed: usize) {
        self.tested += tested as f32;
        self.passed += passed as f32;
        let filter = &scan.filters[self.filter];
        if let RowTest::Keys(keys, table) = &filter.test {
            self.trial.record(table.filter().unwrap_or(keys), tested, passed);
            if !keys.is_cheap() && scan.rules.is_enabled(Rule::EncodedFilter) {
                table.record(keys, tested, scan.rows_unread() / u64::from(block_rows) * tested as u64, &scan.memory);
                self.cost = if table.filter().is_some() { filter.cost() } else { self.cost };
            }
        }
        if self.tested < RECENT_ROWS {
            return;
        }
        (self.tested, self.passed) = (self.tested / 2.0, self.passed / 2.0);
    }

    pub fn verdicts_on(&mut self, filter: &Filter, values: &ArrayRef) -> Result<&DictionaryVerdicts> {
        let verdicts = match self.verdicts.take().filter(|known| known.are_of(values)) {
            Some(known) => known,
            None => filter.verdicts_on(values)?,
        };
        // So few verdicts are looked up in a register.
        self.cost = if values.len() <= 256 { 0.2 } else { 0.5 };
        Ok(self.verdicts.insert(verdicts))
    }

    fn select_by_code(&mut self, filter: &Filter, dictionary: &TextDictionary) -> Result<BooleanBuffer> {
        let verdicts = self.verdicts_on(filter, dictionary.values())?;
        let mask = verdicts.test().of(dictionary.keys().values());
        Ok(match dictionary.nulls() {
            Some(nulls) if verdicts.for_null => &mask | &!nulls.inner(),
            _ => and_not_null(mask, dictionary.keys()),
        })
    }
}
