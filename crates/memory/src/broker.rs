//! Lends a process's memory to its queries, and asks for it back.
//!
//! A query is sure of its minimum. Beyond that it may hold at most [`APPETITE`] times what would then be left
//! free, which is the "dynamic threshold" by which switches share a packet buffer. One query alone gets three
//! quarters of the pool and three get 30% each, yet some is always free, so a small join that arrives later
//! never has to spill because a large one came first.
//!
//! Invariant: nothing here waits. An operator that is refused spills, so memory cannot be part of a deadlock.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use model::{Result, SqlError, SqlState};
use parking_lot::Mutex;

use crate::guard;
use crate::spill::{SpillArea, SpillWriter};

const APPETITE: usize = 3;
/// So much more than its minimum, a query may always `require`: estimates of minimums are not exact.
const BENEFIT_OF_THE_DOUBT: usize = 4 << 20;

/// What a process with this cap has to lend, once code, stacks, caches and the guard's margin are set aside.
pub fn lendable_bytes(cap_bytes: usize) -> usize {
    cap_bytes.saturating_sub(guard::margin(cap_bytes) + (56 << 20)).max(cap_bytes / 8)
}

/// One for each process.
pub struct Broker {
    pool: usize,
    /// How far into the guard's margin the process may go before a query is cancelled.
    tolerance: usize,
    ledger: Mutex<Ledger>,
    spill_area: Arc<SpillArea>,
}

#[derive(Default)]
struct Ledger {
    /// The sum of every holding's [`Holding::claim`].
    claimed: usize,
    holdings: HashMap<u64, Holding>,
    next_id: u64,
}

#[derive(Clone, Copy)]
struct Holding {
    minimum: usize,
    used: usize,
    cancelled: bool,
}

impl Holding {
    fn claim(self) -> usize {
        self.used.max(self.minimum)
    }
}

impl Broker {
    /// `cap_bytes` is the whole process's. Spill files go in `spill_dir`.
    pub fn new(cap_bytes: usize, spill_dir: PathBuf) -> Result<Arc<Broker>> {
        std::fs::create_dir_all(&spill_dir)?;
        guard::watch(cap_bytes);
        Ok(Self::with_pool(lendable_bytes(cap_bytes), guard::margin(cap_bytes) / 2, spill_dir))
    }

    /// Lends up to `pool` bytes, and pays no heed to what the process really holds: for tests and tools.
    pub fn unguarded(pool: usize, spill_dir: PathBuf) -> Arc<Broker> {
        Self::with_pool(pool, usize::MAX, spill_dir)
    }

    fn with_pool(pool: usize, tolerance: usize, spill_dir: PathBuf) -> Arc<Broker> {
        Arc::new(Broker { pool, tolerance, ledger: Mutex::default(), spill_area: SpillArea::new(spill_dir) })
    }

    /// Opens an account for a query or a background job, which is sure of the `minimum` that admission set aside.
    /// With `stingy`, for tests, every [`Reservation::try_resize`] is refused, so that whatever can spill does.
    pub fn account(self: &Arc<Self>, minimum: usize, stingy: bool) -> Account {
        let mut ledger = self.ledger.lock();
        let id = ledger.next_id;
        ledger.next_id += 1;
        ledger.claimed += minimum;
        ledger.holdings.insert(id, Holding { minimum, used: 0, cancelled: false });
        Account { holder: Arc::new(Holder { broker: self.clone(), id, stingy }), meter: Arc::default() }
    }

    /// The bytes that accounts hold or are sure of.
    pub fn claimed_bytes(&self) -> usize {
        self.ledger.lock().claimed
    }

    /// The bytes that spill files take on disk.
    pub fn spill_bytes(&self) -> u64 {
        self.spill_area.used()
    }
}

/// An account's line in the ledger, which goes when the last of its clones and reservations does.
struct Holder {
    broker: Arc<Broker>,
    id: u64,
    stingy: bool,
}

impl Holder {
    /// This holding, and how much of the pool is free.
    fn position(&self) -> (Holding, usize) {
        let ledger = self.broker.ledger.lock();
        (ledger.holdings[&self.id], self.broker.pool.saturating_sub(ledger.claimed))
    }

    /// Swaps `old` bytes for `new`, if `allowed` agrees to the holding and the total claim that would result.
    fn exchange(&self, old: usize, new: usize, allowed: impl FnOnce(Holding, usize) -> bool) -> bool {
        let mut ledger = self.broker.ledger.lock();
        let before = ledger.holdings[&self.id];
        let after = Holding { used: (before.used - old).saturating_add(new), ..before };
        let claimed = (ledger.claimed - before.claim()).saturating_add(after.claim());
        let granted = claimed <= ledger.claimed || allowed(after, claimed);
        if granted {
            ledger.claimed = claimed;
            ledger.holdings.insert(self.id, after);
        }
        granted
    }
}

impl Drop for Holder {
    fn drop(&mut self) {
        let mut ledger = self.broker.ledger.lock();
        ledger.claimed -= ledger.holdings.remove(&self.id).map_or(0, Holding::claim);
    }
}

#[derive(Default)]
pub(crate) struct Meter {
    used: AtomicUsize,
    peak: AtomicUsize,
    pub(crate) spilled: AtomicU64,
}

/// One query's memory in one process.
#[derive(Clone)]
pub struct Account {
    holder: Arc<Holder>,
    meter: Arc<Meter>,
}

impl Account {
    /// An account that belongs to no process's broker and lends up to `bytes`: for tests and tools.
    pub fn standalone(bytes: usize) -> Account {
        Broker::unguarded(bytes, std::env::temp_dir()).account(bytes, false)
    }

    /// The same account, with its own peak and spill counters: one for each operator.
    #[must_use]
    pub fn metered(&self) -> Account {
        Account { holder: self.holder.clone(), meter: Arc::default() }
    }

    pub fn peak_bytes(&self) -> usize {
        self.meter.peak.load(Relaxed)
    }

    pub fn spilled_bytes(&self) -> u64 {
        self.meter.spilled.load(Relaxed)
    }

    /// About how much the query could hold now, in all. For sizing partitions and runs; not a promise.
    pub fn share(&self) -> usize {
        let (holding, free) = self.holder.position();
        let borrowable = if self.holder.stingy { 0 } else { (holding.claim() + free) / (APPETITE + 1) * APPETITE };
        borrowable.max(holding.minimum)
    }

    /// Fails with 53200 once the guard has chosen this query as the one to cancel.
    ///
    /// By then every query has been asked to spill, so the one at fault is the one that still holds most.
    pub fn check(&self) -> Result<()> {
        let Holder { broker, id, .. } = &*self.holder;
        if guard::excess() <= broker.tolerance {
            return Ok(());
        }
        let mut ledger = broker.ledger.lock();
        // One at a time: what the last victim frees may be enough.
        if !ledger.holdings.values().any(|holding| holding.cancelled) {
            let largest = ledger.holdings.values_mut().max_by_key(|holding| holding.used);
            largest.expect("this account is in the ledger").cancelled = true;
        }
        if ledger.holdings[id].cancelled { Err(does_not_fit(ledger.holdings[id].used)) } else { Ok(()) }
    }

    pub fn reservation(&self) -> Reservation {
        Reservation { account: self.clone(), size: 0 }
    }

    pub fn spill(&self) -> Result<SpillWriter> {
        Ok(SpillWriter::new(self.holder.broker.spill_area.clone(), self.meter.clone()))
    }
}

/// Bytes that something holds. They are given back when it is dropped.
pub struct Reservation {
    account: Account,
    size: usize,
}

impl Reservation {
    pub fn size(&self) -> usize {
        self.size
    }

    /// For memory that could be spilled instead. If the answer is no, nothing changed: spill. Shrinking always works.
    #[must_use]
    pub fn try_resize(&mut self, bytes: usize) -> bool {
        if bytes > self.size && self.account.holder.stingy {
            return false;
        }
        let pool = self.account.holder.broker.pool;
        self.resize(bytes, |holding, claimed| {
            holding.used <= pool.saturating_sub(claimed).saturating_mul(APPETITE) && guard::excess() == 0
        })
    }

    /// Resizes to `bytes`, for the little that an operator needs in order to make progress at all.
    /// Fails with 53200 only if that is far more than the query's minimum, and more than the process has free.
    pub fn require(&mut self, bytes: usize) -> Result<()> {
        let pool = self.account.holder.broker.pool;
        let fits =
            |holding: Holding, claimed| claimed <= pool || holding.used <= holding.minimum + BENEFIT_OF_THE_DOUBT;
        if self.resize(bytes, fits) { Ok(()) } else { Err(does_not_fit(bytes)) }
    }

    /// Whether the broker wants memory back from this query. Whoever can spill looks at every batch.
    pub fn should_yield(&self) -> bool {
        let (holding, free) = self.account.holder.position();
        // Well above the limit on borrowing, or each newcomer would make the largest borrower spill at once.
        let crowded =
            holding.used > free.saturating_mul(4 * APPETITE) && holding.used > self.account.holder.broker.pool / 8;
        // A small reservation of a large borrower would pay for a spill and give back nothing.
        holding.used > holding.minimum && self.size >= holding.used / 32 && (crowded || guard::excess() > 0)
    }

    fn resize(&mut self, bytes: usize, allowed: impl FnOnce(Holding, usize) -> bool) -> bool {
        if bytes == self.size {
            return true;
        }
        if !self.account.holder.exchange(self.size, bytes, allowed) {
            return false;
        }
        let (meter, change) = (&self.account.meter, bytes.wrapping_sub(self.size));
        meter.peak.fetch_max(meter.used.fetch_add(change, Relaxed).wrapping_add(change), Relaxed);
        self.size = bytes;
        true
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.resize(0, |_, _| true);
    }
}

fn does_not_fit(bytes: usize) -> SqlError {
    SqlError::new(SqlState::OUT_OF_MEMORY, "out of memory")
        .detail(format!("The query needs {} MiB on one segment that it cannot spill to disk.", bytes.div_ceil(1 << 20)))
        .hint("Make its largest single values smaller: shorter strings, or a string_agg over fewer rows.")
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    fn broker() -> Arc<Broker> {
        Broker::with_pool(160 * MIB, usize::MAX, std::env::temp_dir())
    }

    fn take_all_it_can(account: &Account) -> Reservation {
        let mut reservation = account.reservation();
        while reservation.try_resize(reservation.size() + MIB) {}
        reservation
    }

    #[test]
    fn a_greedy_query_leaves_room_for_the_next() {
        let broker = broker();
        let first = take_all_it_can(&broker.account(MIB, false));
        let second = take_all_it_can(&broker.account(MIB, false));
        assert_eq!((first.size(), second.size()), (120 * MIB, 30 * MIB));
    }

    #[test]
    fn the_largest_borrower_is_asked_to_yield_when_the_pool_fills() {
        let broker = broker();
        let large = take_all_it_can(&broker.account(MIB, false));
        assert!(!large.should_yield());
        let small = take_all_it_can(&broker.account(36 * MIB, false));
        assert!(large.should_yield() && !small.should_yield());
    }

    #[test]
    fn a_query_that_cannot_fit_fails_and_its_neighbour_keeps_its_minimum() {
        let broker = broker();
        let (mut hog, mut neighbour) =
            (broker.account(MIB, false).reservation(), broker.account(8 * MIB, false).reservation());
        hog.require(152 * MIB).unwrap();
        assert_eq!(hog.require(153 * MIB).unwrap_err().state, SqlState::OUT_OF_MEMORY);
        assert!(neighbour.try_resize(8 * MIB));
    }

    #[test]
    fn everything_is_given_back() {
        let broker = broker();
        let account = broker.account(MIB, false).metered();
        drop(take_all_it_can(&account));
        assert_eq!((account.peak_bytes(), broker.claimed_bytes()), (120 * MIB, MIB));
        drop(account);
        assert_eq!(broker.claimed_bytes(), 0);
    }
}
