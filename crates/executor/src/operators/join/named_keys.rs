//! Makes a [`Prefilter`]'s filter as one bitmap over a span of integers that the plan gives.
//!
//! Its size is known beforehand, so a key costs one look at a bit however many there are, and no site can be refused its memory
//! while the others go on. The span comes from statistics, and may be stale.
//!
//! Invariant: the filter rejects only keys that are within the span, and that no site has seen.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use arrow::array::{Array, AsArray};
use arrow::datatypes::{Int16Type, Int32Type, Int64Type};
use columnar::KeyFilter;
use memory::{Account, Reservation};
use model::copying::prefetching;
use model::{Batch, Layout, Result, SqlError};
use plan::physical::{KeySpan, Node, Prefilter, RuntimeFilterId};

use super::filters::{ReadyFilter, unite_words};
use crate::operator::Writer;
use crate::rowset::columns::position;
use crate::worker::site::SiteContext;

/// So many keys are looked up before the new ones among them are added.
const STRIDE: usize = 256;

/// Clones write to the same bitmap.
#[derive(Clone)]
pub struct NamedKeys(Arc<Bitmap>);

struct Bitmap {
    /// The key's position in the source.
    key: usize,
    first_word: i64,
    /// Those of the span, and a last one for all the keys outside it.
    words: Vec<AtomicU64>,
    held: Reservation,
}

impl NamedKeys {
    pub fn new(node: &Node, plan: &Prefilter, span: KeySpan, memory: &Account) -> Result<Self> {
        let column = plan.keys.first().and_then(|key| key.build.as_column()).filter(|column| column.ty.is_integer());
        let column = column.ok_or_else(|| SqlError::internal("only an integer column can name keys"))?;
        let key = position(column.id, &node.inputs[1].column_ids())?;
        let held = memory.require(span.bytes())?;
        let words = memory::refusable(|| (0..=span.words).map(|_| AtomicU64::new(0)).collect());
        Ok(Self(Arc::new(Bitmap { key, first_word: span.first_word, words, held })))
    }

    /// Unites the segments' bitmaps. Every writer must have finished.
    pub async fn complete(self, local: &SiteContext, plan: &Prefilter) -> Result<(RuntimeFilterId, ReadyFilter)> {
        let Bitmap { first_word, words, held, .. } = Arc::into_inner(self.0).expect("every writer has finished");
        let mut words: Vec<_> = words.into_iter().map(AtomicU64::into_inner).collect();
        words.pop();
        let exchange = plan.filter.exchange.ok_or_else(|| SqlError::internal("named keys must be exchanged"))?;
        unite_words(local, exchange, &mut words).await?;
        words.iter_mut().for_each(|word| *word = !*word);
        Ok((plan.filter.id, ReadyFilter::new(KeyFilter::all_except(first_word, words), held)))
    }
}

impl Bitmap {
    /// The value beneath a NULL only lets one more key through.
    fn insert<T: Copy + Into<i64>>(&self, keys: &[T]) {
        let (words, first_word) = (&self.words[..], self.first_word);
        let outside = words.len() as u64 - 1;
        let position_of = |key: i64| (key >> 6).wrapping_sub(first_word) as u64;
        let word_of = |key: i64| &words[position_of(key).min(outside) as usize];
        let mut new_keys = [0; STRIDE];
        let strides = keys.len().div_ceil(STRIDE);
        let mut keys = prefetching(words, keys, |key| position_of(key.into()) as usize);
        for _ in 0..strides {
            // Most keys repeat. A branch or a locked write for each new one would keep the looks from overlapping.
            let mut count = 0;
            for key in keys.by_ref().take(STRIDE) {
                let key: i64 = key.into();
                new_keys[count % STRIDE] = key;
                count += (!word_of(key).load(Relaxed) >> (key & 63) & 1) as usize;
            }
            for &key in &new_keys[..count] {
                word_of(key).fetch_or(1 << (key & 63), Relaxed);
            }
        }
    }
}

impl Writer for NamedKeys {
    fn push(&mut self, batch: Batch) -> Result<()> {
        let keys = model::batch::flatten(batch.column(self.0.key))?;
        match Layout::of(&keys) {
            Layout::I16 => self.0.insert(keys.as_primitive::<Int16Type>().values()),
            Layout::I32 => self.0.insert(keys.as_primitive::<Int32Type>().values()),
            Layout::I64 => self.0.insert(keys.as_primitive::<Int64Type>().values()),
            _ => return Err(SqlError::internal(format!("a key of {} cannot be named", keys.data_type()))),
        }
        Ok(())
    }

    fn finish(self: Box<Self>) -> Result<()> {
        Ok(())
    }
}
