//! Run-time filters, on their way from a join's build side to the scans of its probe side.
//!
//! Where the sites' filters must be united, each merges its children's into its own and sends that to its parent
//! ([`plan::Grid::parent`]). The whole then comes back down the same tree: two messages a site, at any size.
//!
//! That first filter is small. If it comes back saturated, every site sees so, and they go up and down the tree twice
//! more: to count their keys and their spare memory, and to unite a filter of the size that those call for.
//!
//! Invariant: a filter becomes ready only when it covers the keys of every site that could join a scanned row.

use std::sync::Arc;

use arrow::array::{Array, AsArray, BinaryArray, Int64Array};
use arrow::datatypes::{Int64Type, ToByteSlice};
use arrow::util::bit_iterator::BitIndexU32Iterator;
use columnar::{KeptMembers, KeyFilter, KeyFilterBuilder, LargeFilterBuilder};
use expr::ColumnId;
use interconnect::Leg;
use memory::{Account, Reservation};
use model::{Batch, MotionId, Result, Rule, Site, SqlError, codec};
use parking_lot::Mutex;
use plan::physical::{Enlargement, RuntimeFilter, RuntimeFilterId};

use super::sparse_bits;
use crate::job::Tuning;
use crate::operator::Writer;
use crate::rowset::may_hold;
use crate::rowset::spool::SpoolWriter;
use crate::worker::site::SiteContext;

/// No filter is larger than this, or than this part of its query's share of memory.
const MAX_BYTES: usize = 32 << 20;
const SHARE_PER_FILTER: usize = 3;
/// A filter may be enlarged to this size even if the broker has nothing to lend.
const ASSURED_BYTES: usize = 32 << 10;
/// A large filter travels in pieces of this many words.
const PIECE_WORDS: usize = 64 << 10;

/// Collects one filter's keys from the workers of one site.
pub struct FilterCollector {
    plan: RuntimeFilter,
    /// How many sites' filters are united.
    shares: usize,
    /// The size at which the filter is first made.
    pub small_bytes: usize,
    memory: Account,
    /// The members that the workers' builders could not keep, if the filter may be enlarged.
    overflow: SpoolWriter,
    finished: Arc<Mutex<FinishedWriters>>,
    /// Memory that is set aside for the large filter, before the join's table can take it all.
    set_aside: Reservation,
}

struct FinishedWriters {
    builder: Option<KeyFilterBuilder>,
    kept: Vec<KeptMembers>,
    held: Reservation,
}

/// Takes the keys of one worker.
pub struct FilterWriter {
    builder: KeyFilterBuilder,
    overflow: SpoolWriter,
    finished: Arc<Mutex<FinishedWriters>>,
    held: Reservation,
}

pub struct ReadyFilter {
    filter: Arc<KeyFilter>,
    /// Whether everything that could use it has been opened.
    pub is_spent: bool,
    _held: Reservation,
}

impl FilterCollector {
    /// `expected_rows` is the planner's estimate of the rows that all of the `sites` will make it from.
    pub fn new(plan: &RuntimeFilter, expected_rows: f64, sites: usize, memory: &Account, tuning: &Tuning) -> Self {
        // So that tests saturate it with small tables.
        let is_tiny = tuning.force_spill && plan.enlargement.is_some();
        let shares = if plan.exchange.is_some() { sites } else { 1 };
        let expected_keys = expected_rows * shares as f64 / sites as f64;
        let mut set_aside = memory.reservation();
        if let Some(enlargement) = &plan.enlargement
            && expected_keys as usize > KeyFilterBuilder::DEFAULT_BYTES
        {
            // A byte for each key. If this is refused, the filter may still find room later.
            let _ = set_aside.try_resize((expected_keys as usize).min(max_bytes(enlargement, memory)));
        }
        let finished = FinishedWriters { builder: None, kept: Vec::new(), held: memory.reservation() };
        Self {
            plan: plan.clone(),
            shares,
            small_bytes: if is_tiny { size_of::<u64>() } else { KeyFilterBuilder::DEFAULT_BYTES },
            memory: memory.clone(),
            overflow: SpoolWriter::new(vec![ColumnId(0)], memory),
            finished: Arc::new(Mutex::new(finished)),
            set_aside,
        }
    }

    pub fn writer(&self, empty: KeyFilterBuilder) -> FilterWriter {
        FilterWriter {
            builder: if self.plan.enlargement.is_some() { empty.keeping_members(self.shares) } else { empty },
            overflow: self.overflow.clone(),
            finished: self.finished.clone(),
            held: self.memory.reservation(),
        }
    }

    /// Unites the filter with those of the other segments, if the plan says so. Every writer must have finished.
    /// A negated filter that is not exact comes to nothing.
    pub async fn complete(self, local: &SiteContext) -> Result<Option<(RuntimeFilterId, ReadyFilter)>> {
        let Self { plan, shares, memory, overflow, finished, set_aside: mut held, .. } = self;
        let finished = Arc::into_inner(finished).expect("every writer has finished").into_inner();
        let builder = finished.builder.expect("a pipeline has at least one worker");
        let mut filter = builder.finish(shares);
        if let Some(motion) = plan.exchange {
            filter = unite_small(local, motion, filter).await?;
        }
        let is_too_small = if plan.is_negated { !filter.is_exact() } else { filter.is_saturated() };
        if let Some(enlargement) = plan.enlargement.filter(|_| is_too_small) {
            let overflow = overflow.into_spool();
            let mut sizing = FilterSizing {
                members: overflow.rows() as u64 + finished.kept.iter().map(KeptMembers::count).sum::<u64>(),
                bytes: reserve_up_to(max_bytes(&enlargement, &memory), &mut held)?,
            };
            if let Some((motion, _)) = enlargement.exchanges {
                sizing = sizing.unite(local, motion).await?;
            }
            let large = if plan.is_negated {
                LargeFilterBuilder::exact(&filter, sizing.bytes)
            } else {
                LargeFilterBuilder::new(&filter, sizing.members, sizing.bytes)
            };
            if let Some(mut large) = large {
                local.context.rules.record(Rule::LargeKeyFilter);
                held.require(size_of_val(large.words_mut()))?;
                finished.kept.iter().for_each(|kept| large.insert_kept(kept));
                for members in overflow.batches() {
                    large.insert(members?.column(0).as_primitive::<Int64Type>().values());
                }
                drop(overflow);
                if let Some((_, motion)) = enlargement.exchanges {
                    unite_words(local, motion, large.words_mut()).await?;
                }
                filter = large.finish();
            }
        }
        filter.spares_motion = plan.exchange.is_some();
        let Some(filter) = (if plan.is_negated { filter.complement() } else { Some(filter) }) else { return Ok(None) };
        held.require(filter.held_bytes())?;
        Ok(Some((plan.id, ReadyFilter::new(filter, held))))
    }
}

impl FilterWriter {
    pub fn insert(&mut self, keys: &dyn Array) -> Result<()> {
        self.builder.insert(keys);
        let mut overflow = self.builder.take_overflow();
        overflow.dedup();
        if !overflow.is_empty() {
            let rows = overflow.len();
            self.overflow.push(Batch::new(vec![Arc::new(Int64Array::from(overflow))], rows))?;
        }
        self.held.require(self.builder.held_bytes())
    }

    pub fn finish(mut self) -> Result<()> {
        let finished = &mut *self.finished.lock();
        finished.kept.extend(self.builder.take_kept());
        match &mut finished.builder {
            Some(others) => others.merge(self.builder),
            none => *none = Some(self.builder),
        }
        finished.held.require(finished.kept.iter().map(KeptMembers::held_bytes).sum())
    }
}

impl ReadyFilter {
    pub(super) fn new(filter: KeyFilter, held: Reservation) -> Self {
        Self { filter: Arc::new(filter), is_spent: false, _held: held }
    }

    pub fn filter(&self) -> Arc<KeyFilter> {
        self.filter.clone()
    }

    pub fn is_in_use(&self) -> bool {
        Arc::strong_count(&self.filter) > 1
    }
}

fn max_bytes(enlargement: &Enlargement, memory: &Account) -> usize {
    let affordable = (memory.share() / SHARE_PER_FILTER).min(MAX_BYTES);
    affordable.min(enlargement.max_bytes as usize).max(ASSURED_BYTES)
}

/// Reserves as much of `most` as the broker lends, and returns how much that is.
fn reserve_up_to(most: usize, held: &mut Reservation) -> Result<usize> {
    let assured = held.size().max(ASSURED_BYTES);
    let mut bytes = most.max(assured);
    while !may_hold(held, bytes, assured)? {
        bytes = (bytes / 2).max(assured);
    }
    Ok(bytes)
}

/// What the size of a large filter is chosen by.
struct FilterSizing {
    members: u64,
    /// What each site can hold.
    bytes: usize,
}

impl FilterSizing {
    async fn unite(mut self, local: &SiteContext, motion: MotionId) -> Result<Self> {
        let encode = |sizing: &FilterSizing| {
            let numbers = Int64Array::from(vec![sizing.members as i64, sizing.bytes as i64]);
            std::iter::once(Ok(Batch::new(vec![Arc::new(numbers)], 2)))
        };
        let absorb = |sizing: &mut FilterSizing, leg: Leg, batch: &Batch| {
            let &[members, bytes] = &batch.column(0).as_primitive::<Int64Type>().values()[..] else {
                return Err(SqlError::internal("the sizing of a run-time filter is garbled"));
            };
            sizing.members = members as u64 + if leg == Leg::First { sizing.members } else { 0 };
            sizing.bytes = sizing.bytes.min(bytes as usize);
            Ok(())
        };
        all_reduce(local, motion, &mut self, |sizing| Box::new(encode(sizing)), absorb).await?;
        Ok(self)
    }
}

async fn unite_small(local: &SiteContext, motion: MotionId, mut filter: KeyFilter) -> Result<KeyFilter> {
    fn encode(filter: &KeyFilter) -> Messages<'_> {
        let message = |bytes: Vec<u8>| Batch::new(vec![Arc::new(BinaryArray::from_iter_values([bytes]))], 1);
        Box::new(std::iter::once(codec::to_bytes(filter).map(message).map_err(garbled)))
    }
    let absorb = |filter: &mut KeyFilter, leg: Leg, batch: &Batch| {
        let theirs = codec::from_bytes(batch.column(0).as_binary::<i32>().value(0)).map_err(garbled)?;
        if leg == Leg::First {
            filter.merge(&theirs);
        } else {
            *filter = theirs;
        }
        Ok(())
    };
    all_reduce(local, motion, &mut filter, encode, absorb).await?;
    Ok(filter)
}

/// Leaves every site with the bitwise OR of all their words. No site holds more than a piece besides its own.
///
/// One segment of many has set few of the bits, so it sends the [gaps](sparse_bits) between them, or else their positions.
pub(super) async fn unite_words(local: &SiteContext, motion: MotionId, words: &mut [u64]) -> Result<()> {
    fn encode(words: &[u64], may_use_gaps: bool) -> Messages<'_> {
        Box::new(words.chunks(PIECE_WORDS).enumerate().map(move |(number, piece)| {
            let number = Int64Array::from(vec![number as i64]);
            let ones: usize = piece.iter().map(|word| word.count_ones() as usize).sum();
            let (words, positions) = match !may_use_gaps && ones * size_of::<u32>() < size_of_val(piece) / 2 {
                true => (&[][..], BitIndexU32Iterator::new(piece.to_byte_slice(), 0, 64 * piece.len()).collect()),
                false => (piece, Vec::new()),
            };
            let [words, positions] = [&sparse_bits::encode(words, may_use_gaps)[..], positions.to_byte_slice()]
                .map(|bytes| BinaryArray::from_iter_values([bytes]));
            Ok(Batch::new(vec![Arc::new(number), Arc::new(words), Arc::new(positions)], 1))
        }))
    }
    let absorb = |words: &mut [u64], _: Leg, batch: &Batch| {
        let number = batch.column(0).as_primitive::<Int64Type>().value(0) as usize;
        let theirs = sparse_bits::decode(batch.column(1).as_binary::<i32>().value(0))?;
        let (positions, _) = batch.column(2).as_binary::<i32>().value(0).as_chunks::<4>();
        let disagreement = || SqlError::internal("the sites disagree on the size of a run-time filter");
        let piece = words.chunks_mut(PIECE_WORDS).nth(number);
        let piece = piece.filter(|piece| theirs.is_empty() || piece.len() == theirs.len()).ok_or_else(disagreement)?;
        for position in positions.iter().map(|&position| u32::from_le_bytes(position)) {
            *piece.get_mut(position as usize / 64).ok_or_else(disagreement)? |= 1 << (position % 64);
        }
        piece.iter_mut().zip(theirs).for_each(|(word, theirs)| *word |= theirs);
        Ok(())
    };
    let may_use_gaps = local.context.rules.is_enabled(Rule::NamedKeys);
    all_reduce(local, motion, words, |words| encode(words, may_use_gaps), absorb).await
}

type Messages<'a> = Box<dyn ExactSizeIterator<Item = Result<Batch>> + Send + 'a>;

/// Combines a value of every segment. `absorb` is given the children's values on the first leg, and the combination of
/// all, which includes this site's, on the second.
async fn all_reduce<T: ?Sized>(
    local: &SiteContext,
    motion: MotionId,
    value: &mut T,
    encode: impl Fn(&T) -> Messages<'_>,
    absorb: impl Fn(&mut T, Leg, &Batch) -> Result<()>,
) -> Result<()> {
    let here = local.segment()?.0;
    let children: Vec<_> = local.grid.children(here).map(Site::Segment).collect();
    let parent = local.grid.parent(here).map(Site::Segment);
    for (leg, from, to) in
        [(Leg::First, &children[..], parent.as_slice()), (Leg::Second, parent.as_slice(), &children[..])]
    {
        if !from.is_empty() {
            let receiver = local.streams.receiver((motion, leg), from);
            while let Some(batch) = receiver.next().await? {
                absorb(value, leg, &batch)?;
            }
        }
        if !to.is_empty() {
            let sender = local.streams.sender((motion, leg), to);
            let mut messages = encode(value);
            while let Some(message) = messages.next() {
                let is_last = messages.len() == 0;
                sender.broadcast(&message?, is_last).await?;
            }
        }
    }
    Ok(())
}

fn garbled(error: codec::CodecError) -> SqlError {
    error.refusal().unwrap_or_else(|| SqlError::internal(format!("a run-time filter is garbled: {error}")))
}
