//! Runs a function of one text column once for each value of its dictionary, rather than once for each row.
//!
//! A dictionary may be far larger than a batch, and yet pay for itself over the many batches that share it. So rows
//! are evaluated directly until as many have passed as the dictionary has values, and only then is it tabulated. That
//! never costs more than twice the better choice.

use std::sync::{Arc, OnceLock, Weak};

use arrow::array::*;
use arrow::buffer::NullBuffer;
use memory::CacheRoom;
use model::batch::{flat_bytes, flatten};
use model::copying::take;
use model::dictionary::{DictionaryValues, TextDictionary};
use model::{Layout, Result, Rule, Type, Value};
use parking_lot::Mutex;

use super::sharing::Known;
use super::{Input, Node};
use crate::Expr;
use crate::vector::Datum;
use crate::vector::cell::{MAX_BATCH_BYTES, check_size};
use crate::vector::loops::{test_each, values};
use crate::vector::merge::merge;

/// About one for each worker that may share the evaluator.
const REMEMBERED_DICTIONARIES: usize = 8;
/// A larger table would not stay in a processor's cache.
pub(super) const MAX_TABLE_BYTES: usize = 256 << 10;

/// Whether the expression is a function of one text column, and does more than test it for NULL.
pub(super) fn suits(expr: &Expr) -> bool {
    let operand = if let Expr::IsNull(operand) = expr { operand } else { expr };
    let mut first = None;
    let mut is_alone = true;
    expr.visit(&mut |node| is_alone &= node.as_column().is_none_or(|column| *first.get_or_insert(column) == column));
    let reads_text = first.is_some_and(|column| column.ty.layout() == Layout::Text);
    reads_text && is_alone && operand.as_column().is_none() && !expr.is_volatile() && !expr.may_never_end()
}

pub(super) struct PerValue {
    pub function: Node,
    column: usize,
    of_null: OnceLock<Option<Datum>>,
    /// The most recently used is last.
    memos: Mutex<Vec<Memo>>,
}

struct Memo {
    /// Weak, so that the address cannot be reused but the values can be freed.
    values: Weak<dyn Array>,
    state: State,
}

#[derive(Clone)]
enum State {
    Counting {
        rows: usize,
        /// What a result has been seen to take.
        result_bytes: usize,
    },
    Tabulated(Table),
    /// The table is too large; or a value makes the function fail, though perhaps no row has that value.
    Unsuitable,
}

#[derive(Clone)]
pub(super) struct Table {
    pub results: ArrayRef,
    /// Boolean results again, since bytes are quicker to look up than bits.
    truths: Option<Arc<[bool]>>,
    /// Text results again, as values for the dictionaries that are made of them.
    texts: Option<DictionaryValues>,
    longest_text: usize,
    _room: Option<Arc<CacheRoom>>,
}

impl PerValue {
    pub fn new(function: Node) -> Self {
        let column = *function.columns.first().expect("the function reads one column");
        Self { function, column, of_null: OnceLock::new(), memos: Mutex::default() }
    }

    pub fn dictionary<'a>(&self, input: &Input<'a>) -> Option<&'a TextDictionary> {
        TextDictionary::of(&input.columns[self.column])
    }

    pub fn evaluate(&self, input: &Input) -> Result<Datum> {
        let Some(text) = self.dictionary(input) else { return self.function.evaluate(input) };
        let Some(table) = self.table(text.values(), input) else { return self.evaluate_and_measure(text, input) };
        input.rules.record(Rule::DictionaryEvaluation);
        let found = Datum::rows(table.look_up(text.keys())?);
        let Some(nulls) = text.nulls().filter(|nulls| nulls.null_count() > 0) else { return Ok(found) };
        // It is computed outside the lock, at which other workers could not be preempted.
        let fresh = self.of_null.get().is_none().then(|| self.apply(Datum::null(Type::Text).array(), input).ok());
        match self.of_null.get_or_init(|| fresh.flatten()) {
            Some(of_null) if of_null.is_null_scalar() => Ok(found),
            Some(of_null) => {
                merge(vec![(found, nulls.inner().clone()), (of_null.clone(), !nulls.inner())], self.function.ty)
            }
            None => self.function.evaluate(input),
        }
    }

    /// Notes how long the results are, so that no table is computed only to be found too large.
    fn evaluate_and_measure(&self, text: &TextDictionary, input: &Input) -> Result<Datum> {
        let results = self.function.evaluate(input)?;
        if results.array().as_string_opt::<i32>().is_some() {
            self.update(text.values(), |state| {
                if let State::Counting { result_bytes, .. } = state {
                    *result_bytes = flat_bytes(results.array()) / results.array().len();
                }
            });
        }
        Ok(results)
    }

    fn apply(&self, values: &ArrayRef, input: &Input) -> Result<Datum> {
        let mut columns = input.columns.to_vec();
        columns[self.column] = values.clone();
        let known = &Known::default();
        let results = self.function.evaluate(&Input { columns: &columns, rows: values.len(), known, ..*input })?;
        Ok(Datum::new(flatten(&results.into_array(values.len())?)?, values.len() == 1))
    }

    fn table(&self, values: &ArrayRef, input: &Input) -> Option<Table> {
        let state = self.update(values, |state| {
            if let State::Counting { rows, .. } = state {
                *rows += input.rows;
            }
        });
        match state {
            State::Tabulated(table) => Some(table),
            State::Counting { rows, result_bytes } if rows >= values.len() => {
                let width = self.function.ty.layout().usual_width().unwrap_or(result_bytes.max(1));
                let is_small = values.len() * width <= MAX_TABLE_BYTES && flat_bytes(values) <= 16 * MAX_TABLE_BYTES;
                let table = is_small
                    .then(|| self.apply(values, input).ok())
                    .flatten()
                    .map(|all| Table::new(all.array().clone()));
                let kept = table.clone().and_then(Table::for_keeping);
                self.update(values, |state| *state = kept.map_or(State::Unsuitable, State::Tabulated));
                table
            }
            _ => None,
        }
    }

    fn update(&self, values: &ArrayRef, change: impl FnOnce(&mut State)) -> State {
        let mut memos = self.memos.lock();
        let mut memo = match memos.iter().position(|memo| std::ptr::addr_eq(memo.values.as_ptr(), Arc::as_ptr(values)))
        {
            Some(position) => memos.remove(position),
            None => Memo { values: Arc::downgrade(values), state: State::Counting { rows: 0, result_bytes: 0 } },
        };
        change(&mut memo.state);
        let state = memo.state.clone();
        memos.retain(|memo| memo.values.strong_count() > 0);
        if memos.len() == REMEMBERED_DICTIONARIES {
            memos.remove(0);
        }
        memos.push(memo);
        state
    }
}

impl Table {
    pub fn new(results: ArrayRef) -> Self {
        let truths = results.as_boolean_opt().map(|truths| truths.values().iter().collect());
        let offsets = results.as_string_opt().map(StringArray::offsets);
        let offsets = offsets.or_else(|| {
            results.as_binary_opt().or_else(|| model::numeric::column::strings(&results)).map(BinaryArray::offsets)
        });
        let longest_text = offsets.and_then(|offsets| offsets.lengths().max()).unwrap_or(0);
        let texts = results.as_string_opt().map(DictionaryValues::new);
        Self { results, truths, texts, longest_text, _room: None }
    }

    /// `None` if it is too large, or the query has no room for it.
    pub fn for_keeping(self) -> Option<Self> {
        let bytes = Some(flat_bytes(&self.results)).filter(|&bytes| bytes <= MAX_TABLE_BYTES)?;
        let room = memory::room_to_cache(bytes + self.truths.as_ref().map_or(0, |truths| truths.len()))?;
        Some(Self { _room: Some(Arc::new(room)), ..self })
    }

    /// Every key must be the position of a result, even beneath a NULL.
    pub fn look_up(&self, keys: &UInt32Array) -> Result<ArrayRef> {
        // Clamping a key spares the loops their bounds checks.
        let last = self.results.len() - 1;
        let null_results = self
            .results
            .nulls()
            .filter(|nulls| nulls.null_count() > 0)
            .map(|nulls| NullBuffer::new(test_each(keys.values(), |key| nulls.is_valid(last.min(key as usize)))));
        let nulls = NullBuffer::union(keys.nulls(), null_results.as_ref());
        if let Some(truths) = &self.truths {
            return Ok(Arc::new(BooleanArray::new(
                test_each(keys.values(), |key| truths[last.min(key as usize)]),
                nulls,
            )));
        }
        let keys = UInt32Array::new(keys.values().clone(), nulls);
        let Some(texts) = &self.texts else {
            check_size(self.longest_text * keys.len())?;
            return take(&self.results, &keys);
        };
        let text = TextDictionary::new(keys, texts)?.into_array();
        if self.longest_text * text.len() > MAX_BATCH_BYTES {
            check_size(flat_bytes(&text))?;
        }
        Ok(text)
    }
}

/// Splits a CASE that picks among short, fixed texts into one that picks a position, and the texts.
pub(super) fn as_choice(branches: &[(Expr, Expr)], otherwise: &Expr) -> Option<(Expr, DictionaryValues)> {
    const MAX_LENGTH: usize = 1024;
    let mut texts = Vec::new();
    let mut position_of = |result: &Expr| match result {
        Expr::Literal(Value::Null, ty) if ty.layout() == Layout::Text => Some(Expr::null(Type::Int4)),
        Expr::Literal(Value::Text(text), _) if text.len() <= MAX_LENGTH => {
            texts.push(text.clone());
            Some(Expr::Literal(Value::Int(texts.len() as i128 - 1), Type::Int4))
        }
        _ => None,
    };
    let otherwise = Box::new(position_of(otherwise)?);
    let branches = branches.iter().map(|(when, then)| position_of(then).map(|then| (when.clone(), then)));
    let position = Expr::Case { branches: branches.collect::<Option<_>>()?, otherwise };
    (!texts.is_empty()).then(|| (position, DictionaryValues::new(&StringArray::from(texts))))
}

pub(super) fn choose(positions: &Datum, texts: &DictionaryValues) -> Result<Datum> {
    let keys = values::<i32>(positions).iter().map(|&position| position as u32).collect();
    let keys = UInt32Array::new(keys, positions.array().nulls().cloned());
    let chosen = TextDictionary::new(keys, texts)?.into_array();
    Ok(positions.with_array(if positions.is_scalar() { flatten(&chosen)? } else { chosen }))
}
