//! Keeps the disk ahead of a scan's cursors, across columns and files.
//!
//! Each morsel is handed out with the [`Stripe`]s that its blocks are in. While all is cached, nothing else happens.
//! From its first miss, a scan looks along its queue and requests what comes next:
//!
//! 1. what the [`Opening`] of each of the next files will read;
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
use parking_lot::{Mutex, MutexGuard};

use super::opening::{OpenFile, Opening};
use super::ranges::KeyRange;
use super::requests::Parts;
use super::stripe::{ColumnHistory, Stripe, stripe_around, stripe_length};
use super::{MORSEL_BLOCKS, Morsel, Next, QueuedFile, Scan};
use crate::summaries::Summaries;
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
    /// The file of the last morsel.
    current: Option<Arc<OpenFile>>,
    /// The next files, by position. Their locks are taken only after this state's has been released.
    openings: HashMap<usize, Arc<Mutex<Opening>>>,
}

struct OpenStripe {
    stripe: Arc<Stripe>,
    blocks_handed_out: usize,
    requested_bytes: u64,
}

pub(super) enum Taken {
    /// It comes with the stripe of each of its blocks.
    Morsel(Morsel, Vec<Arc<Stripe>>),
    /// Ask again once these have come.
    Waiting(Arc<PendingReads>),
    /// Some work was done on a file, but it gave no morsel. Ask again.
    Nothing,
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
        let (taken, has_moved_on) = match range {
            Some(range) => (self.take_from_range(range)?, false),
            None => self.take_from_queue()?,
        };
        if has_moved_on && self.has_missed() {
            self.look_ahead()?;
        }
        Ok(taken)
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        disk::lock_behind_reader(&self.read_ahead.state)
    }

    fn take_from_range(&self, range: &mut KeyRange) -> Result<Taken> {
        drop(self.queue_to_read());
        let Some(morsel) = self.noting_misses(|| range.take_morsel(self))? else { return Ok(Taken::End) };
        let (stripes, _) = self.hand_out(&mut self.lock_state(), &morsel, true);
        Ok(Taken::Morsel(morsel, stripes))
    }

    /// Also returns whether the scan has come to another file or stripe.
    fn take_from_queue(&self) -> Result<(Taken, bool)> {
        let mut state = self.lock_state();
        self.choose_next_visit(&mut self.queue_to_read())?;
        let mut open = state.current.clone();
        loop {
            match self.noting_misses(|| self.take_morsel(open.as_deref()))? {
                Next::Morsel(morsel) => {
                    let is_new_file = state.openings.remove(&morsel.file).is_some();
                    state.current = open;
                    let (stripes, is_new_stripe) = self.hand_out(&mut state, &morsel, false);
                    state.stripes.retain(|open| open.blocks_handed_out < open.stripe.blocks.len());
                    return Ok((Taken::Morsel(morsel, stripes), is_new_file || is_new_stripe));
                }
                Next::Skipped => {
                    state.openings.remove(&open.expect("only an open file is skipped").position);
                    return Ok((Taken::Nothing, true));
                }
                Next::End => {
                    state.current = None;
                    return Ok((Taken::End, false));
                }
                Next::Unopened => {}
            }
            // Only a look-up has work to do on later files that another cursor could take over.
            let most_files = if self.lookup.is_some() && self.top_n.get().is_none() { MAX_FILES_AHEAD } else { 1 };
            let openings = self.next_openings(&mut state, most_files);
            drop(state);
            let Some((first, later)) = openings.split_first() else { return Ok((Taken::Nothing, false)) };
            let mut opening = match first.try_lock() {
                Some(opening) => opening,
                None => match later.iter().find_map(|it| it.try_lock().filter(|it| it.can_advance())) {
                    Some(mut other) => return other.advance(self).map(|_| (Taken::Nothing, false)),
                    None => disk::lock_behind_reader(first),
                },
            };
            if let Some(reads) = opening.advance(self)? {
                return Ok((Taken::Waiting(reads), true));
            }
            let opened = Arc::new(opening.open(self)?);
            drop(opening);
            state = self.lock_state();
            // Other cursors may have gone on to a later file meanwhile.
            let is_first = self.queue.lock().files.front().is_some_and(|first| first.position == opened.position);
            if !is_first {
                return Ok((Taken::Nothing, false));
            }
            open = Some(opened);
        }
    }

    /// Returns the stripe of each of a morsel's blocks, and whether it is the first morsel of any.
    fn hand_out(&self, state: &mut State, morsel: &Morsel, is_by_ranges: bool) -> (Vec<Arc<Stripe>>, bool) {
        let mut is_new = false;
        let mut stripes = Vec::with_capacity(morsel.blocks.len());
        for &block in &morsel.blocks {
            if state.find(morsel.file, block).is_none() {
                state.open(self, self.stripe_of(morsel, block, is_by_ranges));
            }
            let open = state.find(morsel.file, block).expect("a block is in its own stripe");
            is_new |= open.blocks_handed_out == 0;
            open.blocks_handed_out += 1;
            stripes.push(open.stripe.clone());
        }
        (stripes, is_new)
    }

    /// The openings of the first files of the queue, but for the one that is open.
    fn next_openings(&self, state: &mut State, most_files: usize) -> Vec<Arc<Mutex<Opening>>> {
        let queue = self.queue.lock();
        // Only a jump leaves others behind.
        if state.openings.len() > 2 * MAX_FILES_AHEAD {
            let next = || queue.files.iter().take(MAX_FILES_AHEAD);
            state.openings.retain(|position, _| next().any(|queued| queued.position == *position));
        }
        let current = state.current.as_ref().map(|open| open.position);
        let next = queue.files.iter().take(most_files).filter(|queued| Some(queued.position) != current);
        let opening = |queued: &QueuedFile| {
            let begin = || {
                // With several stretches, the queue may have other blocks of the file further on.
                let possible = queued.blocks.as_ref().filter(|_| queue.stretches.len() <= 1);
                let possible = possible.map(|blocks| blocks.iter().copied().collect());
                let asks_key_index = self.lookup.is_some() && !queued.is_probed;
                Arc::new(Mutex::new(Opening::new(queued.position, asks_key_index, possible)))
            };
            state.openings.entry(queued.position).or_insert_with(begin).clone()
        };
        next.map(opening).collect()
    }

    /// Notes a miss if some work has to wait for the disk.
    pub(super) fn noting_misses<T>(&self, work: impl FnOnce() -> T) -> T {
        let waited_before = disk::time_waited_for_disk();
        let outcome = work();
        if disk::time_waited_for_disk() > waited_before {
            self.note_miss();
        }
        outcome
    }

    pub(super) fn has_missed(&self) -> bool {
        self.read_ahead.has_missed.load(Relaxed)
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

    /// Advances the openings of the next files, and requests their stripes.
    fn look_ahead(&self) -> Result<()> {
        // A top-N seldom gets to the end of its queue.
        if self.top_n.get().is_some() {
            return Ok(());
        }
        let openings = self.next_openings(&mut self.lock_state(), MAX_FILES_AHEAD);
        let mut ready = Vec::new();
        for shared in &openings {
            let Some(mut opening) = shared.try_lock() else { continue };
            opening.advance(self)?;
            if opening.is_ready() && !opening.is_ruled_out() {
                ready.push((opening.position, shared));
            }
        }
        let positions: Vec<usize> = ready.iter().map(|(position, _)| *position).collect();
        let mut open = Vec::new();
        // A wide scan's footers are large, so only those are decoded whose stripes there is room to request.
        while let Some(wanted) = self.open_next_stripes(&positions, &open) {
            let Some(opening) = ready[wanted].1.try_lock() else { break };
            open.push(opening.open(self)?);
        }
        Ok(())
    }

    /// Stops at the first stripe that has come and is still waiting for a cursor, since the disk is then ahead of the scan.
    /// A look-up goes on. If it comes to one of the `ready` files that is not `open`, it returns that one's index.
    fn open_next_stripes(&self, ready: &[usize], open: &[OpenFile]) -> Option<usize> {
        let state = &mut *self.lock_state();
        let current = state.current.clone();
        let queued: Vec<(usize, Option<Vec<u32>>)> = {
            let queue = self.queue.lock();
            let chosen = queue.files.iter().take(MAX_FILES_AHEAD).map(|queued| {
                let blocks = queued.blocks.as_ref().filter(|_| queued.is_probed);
                (queued.position, blocks.map(|blocks| blocks.iter().copied().collect()))
            });
            chosen.collect()
        };
        let mut room = Room { stripes: MAX_STRIPES_AHEAD, bytes: MAX_BYTES_AHEAD };
        for (position, blocks) in queued {
            if let Some(file) = current.as_deref().into_iter().chain(open).find(|file| file.position == position) {
                let blocks = blocks.or_else(|| file.candidates.clone());
                let blocks = blocks.unwrap_or_else(|| self.possible_blocks(&file.footer, &file.stored));
                self.open_stripes(state, file, &blocks, &mut room);
            } else if let Some(index) = ready.iter().position(|other| *other == position) {
                return Some(index);
            }
            if room.stripes == 0 {
                break;
            }
        }
        None
    }

    fn open_stripes(&self, state: &mut State, file: &OpenFile, blocks: &[u32], room: &mut Room) {
        let &OpenFile { position, ref stored, ref footer, .. } = file;
        let length = stripe_length(footer, stored);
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
    }

    /// Waits until the footers of some files are cached, having requested them all at once.
    pub(super) fn load_footers(&self, positions: impl Iterator<Item = usize>) -> Result<()> {
        self.request_footers(positions)?.map_or(Ok(()), |reads| reads.wait())
    }

    pub(super) fn request_footers(&self, positions: impl Iterator<Item = usize>) -> Result<Option<PendingReads>> {
        let mut requests = Vec::new();
        for file in positions.map(|position| &self.files[position]) {
            let mut parts = Parts::of(self, file);
            let summaries = Summaries::all(file)?;
            parts.add_footer(&summaries, &self.positions_among(&summaries)?)?;
            requests.extend(parts.into_requests());
        }
        Ok((!requests.is_empty()).then(|| disk::read_ahead(&self.memory, &requests)))
    }
}

/// How much further a scan may look.
struct Room {
    stripes: usize,
    bytes: u64,
}
