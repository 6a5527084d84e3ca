//! Keeps the disk ahead of a scan's cursors, across columns and files.
//!
//! Each morsel is handed out with the [`Stripe`]s that its blocks are in. While all is cached, nothing else happens.
//! From its first miss, a scan looks along its queue and requests what comes next:
//!
//! 1. the footers of the next files, and then the pages of their Bloom filters that a look-up will ask;
//! 2. the next stripes of the columns that have been needed in most blocks.
//!
//! The other columns are requested by the cursor that first needs them, for just the blocks in which rows survive.
//!
//! Invariant: nothing here decides which rows are read, and no cursor waits for what it has requested under a lock.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use disk::PendingReads;
use foldhash::HashMap;
use model::Result;
use parking_lot::Mutex;

use super::ranges::KeyRange;
use super::requests::Parts;
use super::stripe::{ColumnHistory, Stripe, stripe_around, stripe_length};
use super::{MORSEL_BLOCKS, Morsel, Scan};
use crate::footer::PartialFooter;
use crate::zone::Verdict;

const MAX_FILES_AHEAD: usize = 16;
const MAX_STRIPES_AHEAD: usize = 16;
const MAX_BYTES_AHEAD: u64 = 16 << 20;
/// Beyond this many, the oldest are forgotten. A scan by key ranges never finishes with one, nor does one that has jumped.
const MAX_STRIPES: usize = 2 * MAX_STRIPES_AHEAD;

pub(super) struct ReadAhead {
    has_missed: AtomicBool,
    pub history: Arc<[ColumnHistory]>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    stripes: VecDeque<OpenStripe>,
    /// Those of which no morsel has been taken, by position.
    files: HashMap<usize, NextFile>,
}

struct OpenStripe {
    stripe: Arc<Stripe>,
    blocks_handed_out: usize,
    requested_bytes: u64,
}

#[derive(Default)]
struct NextFile {
    has_footer: bool,
    has_filters: bool,
    /// What must come before the last of those is true.
    reads: Option<Arc<PendingReads>>,
    /// The blocks that neither zones nor Bloom filters rule out.
    blocks: Option<Vec<u32>>,
}

pub(super) enum Taken {
    /// It comes with the stripe of each of its blocks.
    Morsel(Morsel, Vec<Arc<Stripe>>),
    /// Ask again once these have come.
    Waiting(Arc<PendingReads>),
    End,
}

impl ReadAhead {
    pub fn new(columns: usize) -> Self {
        let history = (0..columns).map(|_| ColumnHistory::default()).collect();
        Self { has_missed: AtomicBool::new(false), history, state: Mutex::default() }
    }
}

impl State {
    fn find(&mut self, file: usize, block: u32) -> Option<&mut OpenStripe> {
        self.stripes.iter_mut().find(|open| open.stripe.contains(file, block))
    }

    fn open(&mut self, scan: &Scan, stripe: Stripe) -> &OpenStripe {
        let requested_bytes = stripe.request_dense(scan);
        if self.stripes.len() >= MAX_STRIPES {
            self.stripes.pop_front();
        }
        self.stripes.push_back(OpenStripe { stripe: Arc::new(stripe), blocks_handed_out: 0, requested_bytes });
        &self.stripes[self.stripes.len() - 1]
    }
}

impl Scan {
    /// Takes the next morsel of a range, or else of the queue.
    pub(super) fn take_with_stripes(&self, range: Option<&mut KeyRange>) -> Result<Taken> {
        let state = &mut *disk::lock_behind_reader(&self.read_ahead.state);
        let is_by_ranges = range.is_some();
        if !is_by_ranges {
            self.choose_next_visit(&mut self.queue.lock())?;
        }
        let next_file = self.queue.lock().files.front().filter(|queued| !queued.is_probed).map(|it| it.position);
        let next_file = next_file.filter(|_| !is_by_ranges);
        if let Some(reads) = next_file.map(|file| self.prepare_file(state, file)).transpose()?.flatten() {
            self.look_ahead(state)?;
            return Ok(Taken::Waiting(reads));
        }
        let waited_before = disk::time_waited_for_disk();
        let Some(morsel) = range.map_or_else(|| self.take_morsel(), |range| range.take_morsel(self))? else {
            return Ok(Taken::End);
        };
        if disk::time_waited_for_disk() > waited_before {
            self.read_ahead.has_missed.store(true, Relaxed);
        }
        let mut has_moved_on = next_file.is_some_and(|file| state.files.remove(&file).is_some());
        let mut stripes = Vec::with_capacity(morsel.blocks.len());
        for &block in &morsel.blocks {
            if state.find(morsel.file, block).is_none() {
                state.open(self, self.stripe_of(&morsel, block, is_by_ranges));
            }
            let open = state.find(morsel.file, block).expect("a block is in its own stripe");
            has_moved_on |= open.blocks_handed_out == 0;
            open.blocks_handed_out += 1;
            stripes.push(open.stripe.clone());
        }
        if !is_by_ranges {
            state.stripes.retain(|open| open.blocks_handed_out < open.stripe.blocks.len());
            if has_moved_on && self.read_ahead.has_missed.load(Relaxed) {
                self.look_ahead(state)?;
            }
        }
        Ok(Taken::Morsel(morsel, stripes))
    }

    /// Called by whoever has had to request bytes from the disk.
    pub(super) fn note_miss(&self) {
        self.read_ahead.has_missed.store(true, Relaxed);
    }

    /// Makes the stripe of a block that has just been taken.
    fn stripe_of(&self, morsel: &Morsel, block: u32, is_by_ranges: bool) -> Stripe {
        let Morsel { file, footer, stored, .. } = morsel;
        let around = stripe_around(block, stripe_length(footer, stored));
        let mut blocks: Vec<u32> = morsel.blocks.iter().copied().filter(|block| around.contains(block)).collect();
        if is_by_ranges && self.lookup.is_none() {
            let is_possible = |&block: &u32| {
                let zone = |column: usize| footer.column(column).blocks[block as usize].zone;
                self.judge(stored, footer.block_rows(block as usize), zone) != Verdict::NoRow
            };
            blocks.extend((around.start..around.end.min(footer.blocks() as u32)).filter(is_possible));
        } else if !is_by_ranges && self.top_n.get().is_none_or(|top_n| top_n.has_bound()) {
            let queue = self.queue.lock();
            let rest = queue.files.front().filter(|queued| queued.position == *file).and_then(|it| it.blocks.as_ref());
            blocks.extend(rest.into_iter().flatten().filter(|block| around.contains(block)));
        }
        blocks.sort_unstable();
        blocks.dedup();
        if let Some(top_n) = self.top_n.get() {
            let may_count = |block: usize| {
                let zone = |column: usize| footer.column(column).blocks[block].zone;
                !top_n.rules_out(self.zone(stored, top_n.column, footer.block_rows(block), zone))
            };
            blocks.retain(|block| morsel.blocks.contains(block) || may_count(*block as usize));
        }
        Stripe::new(self, *file, footer.clone(), stored.clone(), blocks)
    }

    /// Returns what must still come before a file's first morsel can be taken without waiting.
    fn prepare_file(&self, state: &mut State, position: usize) -> Result<Option<Arc<PendingReads>>> {
        let next = state.files.entry(position).or_default();
        let file = &self.files[position];
        loop {
            if next.reads.as_ref().is_some_and(|reads| !reads.is_done()) {
                return Ok(next.reads.clone());
            }
            let mut parts = Parts::of(self, file);
            if !std::mem::replace(&mut next.has_footer, true) {
                if PartialFooter::cached(file, &self.stored_positions(file)?).is_none() {
                    parts.add(file.summary.footer);
                }
            } else if let Some(lookup) =
                self.lookup.as_ref().filter(|_| self.read_ahead.has_missed.load(Relaxed) || self.evicts())
                && !std::mem::replace(&mut next.has_filters, true)
            {
                let stored = self.stored_positions(file)?;
                let footer = PartialFooter::load(file, &stored)?;
                lookup.add_pages(&footer, &stored, &self.possible_blocks(&footer, &stored), &mut parts);
            } else {
                return Ok(None);
            }
            let requests = parts.into_requests();
            // This is a miss even if the disk answers before anyone has to wait.
            if !requests.is_empty() {
                self.note_miss();
            }
            next.reads = (!requests.is_empty()).then(|| Arc::new(disk::read_ahead(&self.memory, &requests)));
        }
    }

    /// Stops at the first stripe that has come and is still waiting for a cursor, since the disk is then ahead of the scan.
    /// A look-up goes on.
    fn look_ahead(&self, state: &mut State) -> Result<()> {
        // A top-N seldom gets to the end of its queue.
        if self.top_n.get().is_some() {
            return Ok(());
        }
        let queued: Vec<(usize, Option<Vec<u32>>)> = {
            let queue = self.queue.lock();
            let chosen = queue.files.iter().take(MAX_FILES_AHEAD).map(|queued| {
                let blocks = queued.blocks.as_ref().filter(|_| queued.is_probed);
                (queued.position, blocks.map(|blocks| blocks.iter().copied().collect()))
            });
            chosen.collect()
        };
        state.files.retain(|position, _| queued.iter().any(|(other, _)| other == position));
        let mut room = Room { stripes: MAX_STRIPES_AHEAD, bytes: MAX_BYTES_AHEAD };
        for (position, blocks) in queued {
            let is_prepared = blocks.is_some() || self.prepare_file(state, position)?.is_none();
            if is_prepared && room.stripes > 0 {
                self.open_stripes(state, position, blocks, &mut room)?;
            }
        }
        Ok(())
    }

    /// `blocks` are those of the file that are still queued, if they have been chosen.
    fn open_stripes(
        &self,
        state: &mut State,
        position: usize,
        blocks: Option<Vec<u32>>,
        room: &mut Room,
    ) -> Result<()> {
        let file = &self.files[position];
        let stored = self.stored_positions(file)?;
        let footer = PartialFooter::load(file, &stored)?;
        let blocks = match (blocks, &mut state.files.entry(position).or_default().blocks) {
            (Some(blocks), _) => blocks,
            (None, Some(known)) => known.clone(),
            (None, unknown) => {
                unknown.insert(self.probe(file, &footer, &stored, self.possible_blocks(&footer, &stored))?).clone()
            }
        };
        let length = stripe_length(&footer, &stored);
        for blocks in blocks.chunk_by(|a, b| a / length == b / length && a < b) {
            // Such a stripe takes little room, and to wait for each in turn would take long.
            let is_slight = self.lookup.is_some() && blocks.len() <= MORSEL_BLOCKS;
            let open = match state.find(position, blocks[0]) {
                Some(open) if open.blocks_handed_out > 0 => continue,
                Some(open) => &*open,
                None if self.read_ahead.history.iter().any(ColumnHistory::is_dense)
                    && (is_slight || disk::should_read_further(&self.memory)) =>
                {
                    state.open(self, Stripe::new(self, position, footer.clone(), stored.clone(), blocks.to_vec()))
                }
                None => {
                    room.stripes = 0;
                    break;
                }
            };
            room.bytes = room.bytes.saturating_sub(open.requested_bytes);
            let goes_on = room.bytes > 0 && (is_slight || open.stripe.has_pending_reads());
            room.stripes = if goes_on { room.stripes - 1 } else { 0 };
            if room.stripes == 0 {
                break;
            }
        }
        Ok(())
    }

    /// Waits until the footers of some files are cached, having requested them all at once.
    pub(super) fn load_footers(&self, positions: impl Iterator<Item = usize>) -> Result<()> {
        self.request_footers(positions)?.map_or(Ok(()), |reads| reads.wait())
    }

    pub(super) fn request_footers(&self, positions: impl Iterator<Item = usize>) -> Result<Option<PendingReads>> {
        let mut requests = Vec::new();
        for file in positions.map(|position| &self.files[position]) {
            if PartialFooter::cached(file, &self.stored_positions(file)?).is_none() {
                let mut parts = Parts::of(self, file);
                parts.add(file.summary.footer);
                requests.extend(parts.into_requests());
            }
        }
        Ok((!requests.is_empty()).then(|| disk::read_ahead(&self.memory, &requests)))
    }
}

/// How much further a scan may look.
struct Room {
    stripes: usize,
    bytes: u64,
}
