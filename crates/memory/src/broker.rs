//! Lends a process's memory to its queries and clients, asks for it back, and cancels the query at fault.
//!
//! The rules are the [`crate::ledger`]'s. This module adds the lock, the guard's view of the real size, and handles
//! that give memory back when they are dropped.
//!
//! Invariant: no query waits here. An operator that is refused spills, so memory cannot be part of a deadlock.
//! A session's statement may wait before it starts: see [`crate::waiting`].

use std::any::Any;
use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

use model::catalog::ServiceTerms;
use model::{Result, Retry, SqlError, SqlState};
use parking_lot::Mutex;

use crate::Sizes;
use crate::disk_use::DiskUse;
use crate::guard;
use crate::ledger::{Holding, Ledger, Purpose, Standing};
use crate::owners::{QueryAllocations, charge_to_process};
use crate::service::Service;
use crate::shares::Shares;

/// The ledger hears of a query's blocks when they have changed by this much.
const REPORT_STRIDE: usize = 1 << 20;
/// While clients hold much, what the process really holds is compared with the ledger this often.
const AUDIT_EVERY: Duration = Duration::from_millis(50);
/// The caches of one query may take this part of the pool.
const POOL_PER_CACHES: usize = 8;
/// How long maintenance waits for queries to spill or end, and how often it looks.
const MAINTENANCE_TIMEOUT: Duration = Duration::from_secs(60);
const MAINTENANCE_POLL: Duration = Duration::from_millis(20);
pub(crate) const SESSION_HINT: &str = "Send bulk data with COPY, join to a table in place of a long list, and close unused cursors and prepared statements.";

/// What a segment with this cap has to lend, once code, stacks, caches and the guard's margin are set aside.
pub fn lendable_bytes(cap_bytes: usize) -> usize {
    lendable_beside(Sizes::for_cap(cap_bytes), cap_bytes)
}

/// The same for any process whose caches have these sizes.
pub(crate) fn lendable_beside(sizes: Sizes, cap_bytes: usize) -> usize {
    cap_bytes.saturating_sub(guard::margin(cap_bytes) + (38 << 20) + sizes.cache_bytes()).max(cap_bytes / 8)
}

/// Lends memory to the queries and clients of a process. Each process has one broker.
pub struct Broker {
    /// How far into the guard's margin the process may go before a query is cancelled.
    tolerance: usize,
    pub(crate) registry: Mutex<AccountRegistry>,
    spill_dir: PathBuf,
    spill_area: OnceLock<Arc<dyn Any + Send + Sync>>,
    /// The queue of statements that wait for memory.
    pub(crate) waiters: tokio::sync::Mutex<()>,
    /// Each has one of the process's caches give way.
    caches: Mutex<Vec<Box<dyn Fn() + Send>>>,
}

pub(crate) struct AccountRegistry {
    pub ledger: Ledger,
    shares: Shares,
    pub lines: HashMap<u64, Line>,
    next_id: u64,
    audited_at: Option<Instant>,
}

pub(crate) struct Line {
    pub holding: Holding,
    /// Wakes the task that awaits [`Account::cancelled`]. An account without such a task is not chosen for
    /// cancellation, because that would free nothing.
    canceller: Option<Waker>,
    allocations: Arc<QueryAllocations>,
    /// These count a client's [`RunningStatement`]s, and those of them that wait for memory.
    pub running: usize,
    pub waiting: usize,
}

impl AccountRegistry {
    pub fn line(&mut self, id: u64) -> &mut Line {
        self.lines.get_mut(&id).expect("an account is in the registry for as long as it lasts")
    }

    pub fn set(&mut self, id: u64, after: Holding) {
        let line = self.line(id);
        line.allocations.allow(after.allowance());
        let before = std::mem::replace(&mut line.holding, after);
        self.ledger = self.ledger.with(before, after);
        self.shares.change(before, after);
    }

    /// The ledger as it applies to one account.
    fn ledger_for(&self, holding: Holding) -> Ledger {
        let standing = holding.tenant.map(|tenant| self.shares.standing(tenant, self.ledger.pool()));
        let mut ledger = self.ledger;
        ledger.standing = standing.unwrap_or(Standing::Uncontended);
        ledger
    }

    fn audit(&mut self) {
        if self.audited_at.is_none_or(|at| at.elapsed() >= AUDIT_EVERY) {
            let held =
                self.lines.values().map(|line| Holding { seen: line.allocations.bytes(), ..line.holding }.held());
            self.ledger.unaccounted = guard::pool_in_use().saturating_sub(held.sum());
            self.audited_at = Some(Instant::now());
        }
    }

    /// Cancels queries, those most at fault first, until the cancelled ones hold this much.
    fn cancel(&mut self, bytes: usize) {
        // The query at fault may be in a long step, and not have reported what it took.
        for line in self.lines.values_mut() {
            let after = Holding { seen: line.allocations.bytes(), ..line.holding };
            let before = std::mem::replace(&mut line.holding, after);
            self.ledger = self.ledger.with(before, after);
            self.shares.change(before, after);
        }
        let spares_all = self.ledger.is_mostly_clients();
        let is_spared = |line: &Line| {
            (spares_all || line.holding.is_frugal) && line.holding.is_modest() && !line.allocations.is_cancelled()
        };
        let lines = self.lines.values().filter(|line| line.canceller.is_some() && !is_spared(line));
        let mut lines: Vec<_> = lines.map(|line| (line.allocations.is_cancelled(), line)).collect();
        lines.sort_by_key(|(is_cancelled, line)| (!is_cancelled, line.holding.cancellation_rank()));
        let mut freed = 0;
        for (is_cancelled, line) in lines {
            if freed >= bytes || line.holding.held() <= line.holding.minimum && !is_cancelled {
                return;
            }
            freed += line.holding.held();
            if !is_cancelled {
                line.allocations.cancel(0);
                line.canceller.iter().for_each(Waker::wake_by_ref);
            }
        }
    }
}

impl Broker {
    /// `cap_bytes` is the whole process's. Spill files go in `spill_dir`.
    pub fn new(cap_bytes: usize, spill_dir: PathBuf) -> Result<Arc<Broker>> {
        std::fs::create_dir_all(&spill_dir)?;
        guard::watch(cap_bytes);
        Ok(Self::with_pool(lendable_beside(Sizes::of_process(), cap_bytes), guard::margin(cap_bytes) / 3, spill_dir))
    }

    /// Lends up to `pool` bytes, and pays no heed to what the process really holds: for tests and tools.
    pub fn unguarded(pool: usize, spill_dir: PathBuf) -> Arc<Broker> {
        Self::with_pool(pool, usize::MAX, spill_dir)
    }

    fn with_pool(pool: usize, tolerance: usize, spill_dir: PathBuf) -> Arc<Broker> {
        let registry = Mutex::new(AccountRegistry {
            ledger: Ledger::new(pool),
            shares: Shares::default(),
            lines: HashMap::new(),
            next_id: 0,
            audited_at: None,
        });
        let (spill_area, waiters, caches) = Default::default();
        Arc::new(Broker { tolerance, registry, spill_dir, spill_area, waiters, caches })
    }

    /// Tells of a cache that is on no account. `give_way` frees all of it that is worth freeing, and may be called from
    /// any thread that holds none of the cache's locks.
    pub fn add_cache(&self, give_way: impl Fn() + Send + 'static) {
        self.caches.lock().push(Box::new(give_way));
    }

    /// Returns whether any memory was freed.
    pub fn empty_caches(&self) -> bool {
        let before = crate::heap::net_bytes();
        charge_to_process(|| self.caches.lock().iter().for_each(|give_way| give_way()));
        let has_freed = crate::heap::net_bytes() < before;
        if has_freed {
            self.registry.lock().audited_at = None;
        }
        has_freed
    }

    /// Opens an account for a query or a background job, which is sure of the `minimum` that admission set aside.
    /// With `stingy`, for tests, every [`Reservation::try_resize`] is refused, so that whatever can spill does.
    pub fn account(self: &Arc<Self>, minimum: usize, stingy: bool) -> Account {
        self.open(Holding { minimum, ..Holding::default() }, stingy)
    }

    /// The same for a query's second or last chance. It spills sooner than be cancelled for what it borrowed.
    pub fn frugal_account(self: &Arc<Self>, minimum: usize, stingy: bool) -> Account {
        self.open(Holding { minimum, is_frugal: true, ..Holding::default() }, stingy)
    }

    /// Opens an account for work that admission does not know of and that has no second chance, such as compaction.
    /// Its [`Reservation::require`] may block until queries have made room, so it needs a thread of its own.
    pub fn maintenance_account(self: &Arc<Self>) -> Account {
        self.open(Holding { is_maintenance: true, ..Holding::default() }, false)
    }

    /// Opens an account for what a client's session holds outside the executor: messages, trees, cursors and results.
    pub fn client_account(self: &Arc<Self>) -> Account {
        self.open(Holding { is_client: true, ..Holding::default() }, false)
    }

    /// The same for a superuser's session, which may use the room that other sessions must leave.
    pub fn superuser_account(self: &Arc<Self>) -> Account {
        self.open(Holding { is_client: true, is_superuser: true, ..Holding::default() }, false)
    }

    fn open(self: &Arc<Self>, holding: Holding, stingy: bool) -> Account {
        if !holding.is_client {
            guard::HAS_BEGUN_A_QUERY.store(true, Relaxed);
            guard::RUNNING_QUERIES.fetch_add(1, Relaxed);
        }
        let mut registry = self.registry.lock();
        let id = registry.next_id;
        registry.next_id += 1;
        let allocations = Arc::<QueryAllocations>::default();
        let line = Line {
            holding: Holding::default(),
            canceller: None,
            allocations: allocations.clone(),
            running: 0,
            waiting: 0,
        };
        registry.lines.insert(id, line);
        registry.set(id, holding);
        let holder = Holder {
            broker: self.clone(),
            id,
            stingy,
            allocations: (!holding.is_client).then_some(allocations),
            reported: AtomicUsize::new(0),
            most_held: AtomicUsize::new(0),
            refused_in_crowd: AtomicUsize::new(0),
            caches: Arc::default(),
            disk_use: Arc::default(),
            service: Arc::default(),
        };
        Account { holder: Arc::new(holder), meter: Arc::default() }
    }

    /// The bytes that accounts hold or are sure of.
    pub fn claimed_bytes(&self) -> usize {
        self.registry.lock().ledger.claimed
    }

    /// What the crate `spill` knows of this broker's temporary files. `open` makes that from their folder, the first time.
    pub fn spill_area<T: Any + Send + Sync>(&self, open: impl FnOnce(&Path) -> T) -> Arc<T> {
        let area = charge_to_process(|| self.spill_area.get_or_init(|| Arc::new(open(&self.spill_dir))));
        area.clone().downcast().expect("only one crate asks")
    }
}

/// An account's entry in the registry, which goes when the last of its clones and reservations does.
pub(crate) struct Holder {
    pub broker: Arc<Broker>,
    pub id: u64,
    stingy: bool,
    /// The allocator's count for the query. It is `None` for a client, which may fall idle, and then nothing would
    /// report that its blocks had been freed.
    allocations: Option<Arc<QueryAllocations>>,
    /// What the ledger last heard of the query's allocations.
    reported: AtomicUsize,
    most_held: AtomicUsize,
    /// What a client needed at its last refusal, or 0 if other sessions' statements held little then.
    pub refused_in_crowd: AtomicUsize,
    /// Counts the reservations of [`crate::caching`].
    caches: Arc<Meter>,
    disk_use: Arc<DiskUse>,
    service: Arc<Service>,
}

impl Holder {
    fn seen(&self) -> usize {
        self.allocations.as_deref().map_or(0, QueryAllocations::bytes)
    }

    fn position(&self) -> (Holding, Ledger) {
        let mut registry = self.broker.registry.lock();
        let holding = registry.line(self.id).holding;
        (holding, registry.ledger_for(holding))
    }

    /// Applies `change` to the account's holding, and returns whether it was granted. A change without a `purpose`
    /// always is. Either way, the ledger is told what the query has allocated.
    pub fn change(&self, purpose: Option<Purpose>, change: impl FnOnce(&mut Holding)) -> bool {
        let is_pressed = purpose == Some(Purpose::Borrow) && guard::excess() > 0;
        let mut registry = self.broker.registry.lock();
        let before = Holding { seen: self.seen(), ..registry.line(self.id).holding };
        self.reported.store(before.seen, Relaxed);
        registry.set(self.id, before);
        let mut after = before;
        change(&mut after);
        if purpose.is_some_and(|purpose| registry.ledger.with(before, after).counts_unaccounted(after, purpose)) {
            registry.audit();
        }
        let is_promised = after.borrowed + after.required <= after.minimum && purpose != Some(Purpose::Scratch);
        let granted = purpose.is_none_or(|purpose| {
            is_promised || !is_pressed && registry.ledger_for(after).with(before, after).allows(after, purpose)
        });
        if granted {
            registry.set(self.id, after);
            self.most_held.fetch_max(after.held(), Relaxed);
        }
        granted
    }

    /// For maintenance that was refused `more`. Claims it as a minimum, so that borrowers spill, and returns whether
    /// the process came to have room. That goes by the real size, since a queue of queries keeps the pool promised.
    fn wait_for_room(&self, more: usize) -> bool {
        let (before, ledger) = self.position();
        if !before.is_maintenance || before.required.saturating_add(more) > ledger.pool() {
            return false;
        }
        self.change(None, |holding| holding.minimum = holding.minimum.max(holding.required + more));
        let began = Instant::now();
        while guard::excess_after(more) > 0 {
            if began.elapsed() > MAINTENANCE_TIMEOUT {
                self.change(None, |holding| holding.minimum = before.minimum);
                return false;
            }
            std::thread::sleep(MAINTENANCE_POLL);
        }
        true
    }

    fn refusal(&self, more: usize) -> SqlError {
        let (holding, ledger) = self.position();
        let wanted = self.allocations.as_deref().map_or(0, QueryAllocations::wanted);
        let mebibytes =
            holding.held().saturating_add(more).max(wanted).saturating_sub(holding.borrowed).div_ceil(1 << 20);
        let error = SqlError::new(SqlState::OUT_OF_MEMORY, "out of memory");
        if holding.is_client {
            let has_crowd = self.broker.registry.lock().has_crowd_beside(self.id);
            let needed = holding.held().saturating_add(more).min(Reservation::ABSURD_BYTES);
            self.refused_in_crowd.store(if has_crowd { needed } else { 0 }, Relaxed);
            return error
                .detail(format!("The session needs {mebibytes} MiB on the coordinator, which has less to spare."))
                .hint(SESSION_HINT);
        }
        let is_hopeless = holding.is_frugal && mebibytes > ledger.pool() >> 20;
        error
            .detail(format!("The query needs {mebibytes} MiB in one process that it cannot spill to disk."))
            .hint("Make its largest single values smaller: shorter strings, or a string_agg over fewer rows.")
            .retry(if is_hopeless { Retry::Never } else { Retry::WithMoreMemory })
    }
}

impl Drop for Holder {
    fn drop(&mut self) {
        guard::RUNNING_QUERIES.fetch_sub(usize::from(self.allocations.is_some()), Relaxed);
        let mut registry = self.broker.registry.lock();
        registry.set(self.id, Holding::default());
        let line = registry.lines.remove(&self.id);
        // A waker may be the last owner of a task, and so of another account.
        drop(registry);
        drop(line);
    }
}

/// What one operator has held and spilled.
#[derive(Default)]
pub struct Meter {
    used: AtomicUsize,
    peak: AtomicUsize,
    spilled: AtomicU64,
}

impl Meter {
    pub fn add_spilled(&self, bytes: u64) {
        self.spilled.fetch_add(bytes, Relaxed);
    }
}

/// How fast a query that was not cancelled should go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum QuerySpeed {
    Full,
    /// Cancelled queries need a thread in order to free what they hold, and the others must not outrun them.
    Slow,
}

/// One query's memory in one process, or one client's.
#[derive(Clone)]
pub struct Account {
    pub(crate) holder: Arc<Holder>,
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

    /// What the whole query holds now.
    pub fn held_bytes(&self) -> usize {
        self.holder.position().0.held()
    }

    /// The most that the whole query has held at once.
    pub fn most_held_bytes(&self) -> usize {
        self.holder.most_held.load(Relaxed)
    }

    pub fn peak_bytes(&self) -> usize {
        self.meter.peak.load(Relaxed)
    }

    pub fn disk_use(&self) -> &Arc<DiskUse> {
        &self.holder.disk_use
    }

    pub fn service(&self) -> &Arc<Service> {
        &self.holder.service
    }

    /// Called once, before the query starts on a process that has so many workers.
    pub fn set_terms(&self, terms: ServiceTerms, workers: usize) {
        self.service().set_terms(terms, workers);
        self.holder.change(None, |holding| holding.tenant = Some(terms.tenant));
    }

    pub fn spilled_bytes(&self) -> u64 {
        self.meter.spilled.load(Relaxed)
    }

    /// Whether it is lent nothing beyond its minimum, so that tests spill.
    pub fn is_stingy(&self) -> bool {
        self.holder.stingy
    }

    /// About how much the query could hold now, in all. For sizing partitions and runs; not a promise.
    pub fn share(&self) -> usize {
        let (holding, ledger) = self.holder.position();
        if self.holder.stingy || holding.is_frugal {
            holding.minimum
        } else {
            ledger.share(holding).max(holding.minimum)
        }
    }

    /// Tells the ledger what the query really holds. If the process is near its cap although every query has been
    /// asked to spill, cancels some, and fails if this is one of them. Cheap enough for every batch.
    pub fn check(&self) -> Result<QuerySpeed> {
        let holder = &*self.holder;
        if holder.seen().abs_diff(holder.reported.load(Relaxed)) >= REPORT_STRIDE {
            holder.change(None, |_| ());
        }
        let excess = guard::excess();
        if excess <= holder.broker.tolerance {
            return Ok(QuerySpeed::Full);
        }
        charge_to_process(|| holder.broker.registry.lock().cancel(excess));
        self.cancellation().map_or(Ok(QuerySpeed::Slow), Err)
    }

    /// The query's error, if the broker has cancelled it, the guard has refused it a block, or it was stopped at a
    /// preemption point.
    pub fn cancellation(&self) -> Option<SqlError> {
        let allocations = self.allocations().filter(|allocations| allocations.is_cancelled())?;
        Some(allocations.reason().unwrap_or_else(|| self.holder.refusal(0)))
    }

    /// For a query that has ended, whose account a stuck thread may keep open. It then claims only what it holds.
    pub fn give_up_minimum(&self) {
        self.holder.change(None, |holding| holding.minimum = 0);
    }

    /// Resolves if the query is cancelled, which may be while it waits for rows and so checks nothing.
    pub async fn cancelled(&self) -> SqlError {
        std::future::poll_fn(|context| {
            let mut registry = self.holder.broker.registry.lock();
            let line = registry.line(self.holder.id);
            line.canceller = Some(context.waker().clone());
            if line.allocations.is_cancelled() { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
        self.cancellation().unwrap_or_else(|| self.holder.refusal(0))
    }

    pub fn reservation(&self) -> Reservation {
        Reservation { account: self.clone(), size: 0, required: 0 }
    }

    /// Makes a new reservation of `bytes` that cannot be spilled. It fails as [`Reservation::require`] does.
    pub fn require(&self, bytes: usize) -> Result<Reservation> {
        let mut reservation = self.reservation();
        reservation.require(bytes).map(|()| reservation)
    }

    /// The same for what a session keeps after its statement has ended. That is refused sooner, so that idle sessions
    /// leave room for the statements of others.
    pub fn keep(&self, bytes: usize) -> Result<Reservation> {
        let mut reservation = self.reservation();
        // What no account covers counts against this purpose, and caches are a part of that.
        let is_granted = reservation.resize(bytes, Purpose::Keep)
            || self.broker().empty_caches() && reservation.resize(bytes, Purpose::Keep);
        if is_granted { Ok(reservation) } else { Err(reservation.refusal(bytes)) }
    }

    pub fn broker(&self) -> &Arc<Broker> {
        &self.holder.broker
    }

    /// Unique among its broker's accounts, and the same for all of its clones.
    pub fn id(&self) -> u64 {
        self.holder.id
    }

    pub fn meter(&self) -> &Arc<Meter> {
        &self.meter
    }

    pub(crate) fn allocations(&self) -> Option<&Arc<QueryAllocations>> {
        self.holder.allocations.as_ref()
    }

    pub(crate) fn reserve_cache(&self, bytes: usize) -> Option<Reservation> {
        let caches = &self.holder.caches;
        let mut reservation = Account { holder: self.holder.clone(), meter: caches.clone() }.reservation();
        let is_modest = caches.used.load(Relaxed) + bytes <= self.holder.position().1.pool() / POOL_PER_CACHES;
        (is_modest && reservation.try_resize(bytes)).then_some(reservation)
    }

    pub(crate) fn reserve_scratch(&self, bytes: usize) -> Result<()> {
        let add = |holding: &mut Holding| {
            holding.scratch += bytes;
            holding.max_scratch = holding.max_scratch.max(holding.scratch);
        };
        let granted = guard::excess_after(bytes) <= self.holder.broker.tolerance
            && self.holder.change(Some(Purpose::Scratch), add);
        if granted { Ok(()) } else { Err(self.holder.refusal(bytes)) }
    }

    pub(crate) fn holds_scratch(&self) -> bool {
        self.holder.position().0.scratch > 0
    }

    pub(crate) fn release_scratch(&self, bytes: usize) {
        self.holder.change(None, |holding| holding.scratch -= bytes);
    }
}

/// Bytes that something holds. They are given back when it is dropped.
pub struct Reservation {
    account: Account,
    size: usize,
    /// How much of that was not borrowed.
    required: usize,
}

impl Reservation {
    /// More than any machine has, and little enough that sums of it do not overflow.
    const ABSURD_BYTES: usize = usize::MAX >> 16;

    pub fn size(&self) -> usize {
        self.size
    }

    /// Tries to resize to `bytes`, for memory that could be spilled instead. If it returns false, the reservation is
    /// unchanged and the caller should spill. Shrinking always succeeds.
    #[must_use]
    pub fn try_resize(&mut self, bytes: usize) -> bool {
        (bytes <= self.size || !self.account.holder.stingy) && self.resize(bytes, Purpose::Borrow)
    }

    /// Resizes to `bytes`, for the little that an operator needs in order to make progress at all.
    /// Fails with 53200 only if that is far more than the query's minimum, and more than the process has free.
    pub fn require(&mut self, bytes: usize) -> Result<()> {
        let is_granted = self.resize(bytes, Purpose::Require)
            || self.account.holder.wait_for_room(bytes - self.size) && self.resize(bytes, Purpose::Require);
        if is_granted { Ok(()) } else { Err(self.refusal(bytes - self.size)) }
    }

    /// Tries to resize to `bytes`, for what a client cannot spill but can do without. It never takes the room that is
    /// left for other clients' ordinary statements.
    #[must_use]
    pub fn try_hoard(&mut self, bytes: usize) -> bool {
        self.resize(bytes, Purpose::Hoard)
    }

    /// Whether the broker wants memory back from this query. Whoever can spill looks at every batch.
    pub fn should_yield(&self) -> bool {
        let (holding, ledger) = self.account.holder.position();
        // A small reservation of a large borrower would pay for a spill and give back nothing.
        holding.held() > holding.minimum
            && self.size >= holding.held() / 32
            && (ledger.is_crowded_by(holding) || guard::excess() > 0)
    }

    /// Fails if the process really has no room for so much more, whatever the ledger says.
    pub(crate) fn check_headroom(&self, bytes: usize) -> Result<()> {
        if guard::excess_after(bytes) == 0 { Ok(()) } else { Err(self.refusal(bytes)) }
    }

    pub(crate) fn refusal(&self, more: usize) -> SqlError {
        self.account.holder.refusal(more)
    }

    fn resize(&mut self, bytes: usize, purpose: Purpose) -> bool {
        if bytes == self.size {
            return true;
        }
        let grows = bytes > self.size;
        let required = match purpose {
            Purpose::Borrow if grows => 0,
            _ => self.required.saturating_add(bytes).saturating_sub(self.size),
        };
        let swap = |holding: &mut Holding| {
            holding.required = holding.required - self.required + required;
            holding.borrowed = holding.borrowed - (self.size - self.required) + (bytes - required);
        };
        if bytes > Self::ABSURD_BYTES || !self.account.holder.change(grows.then_some(purpose), swap) {
            return false;
        }
        let meter = &self.account.meter;
        let change = bytes.wrapping_sub(self.size);
        meter.peak.fetch_max(meter.used.fetch_add(change, Relaxed).wrapping_add(change), Relaxed);
        (self.size, self.required) = (bytes, required);
        true
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.resize(0, Purpose::Require);
    }
}

#[cfg(test)]
mod tests;
