//! Tracks the memory that each query and client holds, and decides which may have more and which to cancel first. These
//! are pure calculations, which the [`crate::Broker`] drives.
//!
//! A query is sure of its minimum. Beyond that it may borrow at most [`APPETITE`] times what would then be left
//! free, which is the "dynamic threshold" by which switches share a packet buffer. One query alone gets three
//! quarters of the pool and three get 30% each, yet some is always free, so a small join that arrives later
//! never has to spill because a large one came first. Clients share a part of the pool by the same rule.
//!
//! While roles contend, the queries of one that holds more than its due count as a single borrower, and those of one that
//! holds less may take nearly all that is free.
//!
//! Invariant: a query that needs little more than its minimum is never refused, whatever the others hold.

use std::cmp::Reverse;

use model::catalog::Tenant;

const APPETITE: usize = 3;
/// A query that holds so many times what is free is asked to spill.
const CROWDING_APPETITE: usize = 4 * APPETITE;
/// A query may always require this much more than its minimum, because minimums are only estimates.
const BENEFIT_OF_THE_DOUBT: usize = 4 << 20;
/// A client that runs ordinary statements, one at a time, holds no more.
const MODEST_CLIENT_BYTES: usize = 4 << 20;
/// Replaces [`APPETITE`] for a client that holds more than [`MODEST_CLIENT_BYTES`]. It is high because one long
/// statement may need nearly all of the memory that such clients share.
const HOARDERS_APPETITE: usize = 15;
/// Once large clients have all that they may, a small one may keep this part of what is left for keeping. It is low so
/// that something is still left after every connection has taken its part.
const ROOM_PER_KEPT_BYTE: usize = 128;
/// What no account covers may come to fill that room. A client may then still keep up to this much, which is enough for a
/// few prepared statements, out of the pool's last eighth ...
const FEW_KEPT_BYTES: usize = 128 << 10;
/// ... of which it may have this part of what is left.
const LAST_ROOM_PER_KEPT_BYTE: usize = 512;
/// This part of the pool is left to superusers, so that they can end the sessions that hold the rest.
const POOL_PER_SUPERUSERS_ROOM: usize = 16;
/// A client's result up to this size is not worth spilling to a file.
const SMALL_RESULT_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Holding {
    /// A client's session rather than a query. Nothing admitted it, and it can be neither spilled nor cancelled.
    pub is_client: bool,
    pub is_superuser: bool,
    /// A query that borrows nothing beyond its minimum, and so is not cancelled while it holds little more.
    pub is_frugal: bool,
    /// The cluster's own work, which waits for memory where a query would be refused.
    pub is_maintenance: bool,
    /// Whose share it counts against, if it is a query that was admitted.
    pub tenant: Option<Tenant>,
    pub minimum: usize,
    /// Reserved bytes that could be spilled.
    pub borrowed: usize,
    /// Reserved bytes that cannot be spilled.
    pub required: usize,
    /// What the allocator has seen it take, reserved or not.
    pub seen: usize,
    /// Bytes set aside for the copies of oversize values that the query's running threads are about to make.
    pub scratch: usize,
    /// The peak of `scratch`. The query's next oversize row is expected to need as much.
    pub max_scratch: usize,
}

impl Holding {
    fn reserved(self) -> usize {
        self.borrowed + self.required
    }

    pub fn held(self) -> usize {
        self.reserved().max(self.seen) + self.scratch
    }

    pub fn claim(self) -> usize {
        self.held().max(self.minimum)
    }

    /// The bytes that the query may allocate before the guard counts it as overdrawn.
    pub fn allowance(self) -> usize {
        self.reserved().max(self.minimum) + self.scratch + BENEFIT_OF_THE_DOUBT
    }

    /// What it holds that it can neither spill nor was promised.
    fn blame(self) -> usize {
        (self.held() - self.borrowed).saturating_sub(self.minimum + BENEFIT_OF_THE_DOUBT)
    }

    /// Whether it holds little more than its minimum.
    pub fn is_modest(self) -> bool {
        self.held() <= self.minimum + BENEFIT_OF_THE_DOUBT
    }

    /// The query with the lowest rank is cancelled first. Queries that hold unspillable memory well beyond their
    /// minimum go before those that have only borrowed memory that they could spill.
    pub fn cancellation_rank(self) -> impl Ord {
        Reverse((self.blame(), self.held().saturating_sub(self.minimum)))
    }
}

/// What more memory is wanted for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Purpose {
    Borrow,
    Require,
    /// Required by a client for something that outlasts its statement, and so leaves room for other statements.
    Keep,
    /// Required by a client that can do without it, and so leaves room for the others however little it holds.
    Hoard,
    Scratch,
}

/// How a role or a resource group stands beside the others.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Standing {
    Uncontended,
    /// It holds less than its due, and another more.
    Under,
    /// It holds so many bytes, which is more than its due, and another that is borrowing holds less.
    Over(usize),
}

/// The sums over all holdings.
#[derive(Clone, Copy)]
pub(crate) struct Ledger {
    pool: usize,
    pub claimed: usize,
    claimed_by_clients: usize,
    /// What the process was last found to hold beyond its accounts and its usual overhead: connections, threads, and the
    /// errors of thousands of estimates.
    pub unaccounted: usize,
    /// That of the account which is being asked about.
    pub standing: Standing,
}

impl Ledger {
    pub fn new(pool: usize) -> Self {
        Self { pool, claimed: 0, claimed_by_clients: 0, unaccounted: 0, standing: Standing::Uncontended }
    }

    #[must_use]
    pub fn with(self, before: Holding, after: Holding) -> Self {
        let by_client = |holding: Holding| if holding.is_client { holding.claim() } else { 0 };
        Self {
            claimed: self.claimed - before.claim() + after.claim(),
            claimed_by_clients: self.claimed_by_clients - by_client(before) + by_client(after),
            ..self
        }
    }

    /// Whether clients hold so much that no modest query can be the reason for a shortage.
    pub fn is_mostly_clients(self) -> bool {
        self.claimed_by_clients > self.pool / 2
    }

    pub fn pool(self) -> usize {
        self.pool
    }

    /// Whether clients have so much that what no account covers must count against this growth. It does for a client
    /// that keeps much all by itself, or the errors of its estimates would be held against the next.
    pub fn counts_unaccounted(self, holding: Holding, purpose: Purpose) -> bool {
        let own = if holding.is_client { holding.claim() } else { 0 };
        let has_crowd_beside = self.claimed_by_clients - own > self.pool / 4;
        match purpose {
            Purpose::Keep => has_crowd_beside || self.is_mostly_clients(),
            Purpose::Hoard => has_crowd_beside,
            Purpose::Borrow | Purpose::Require | Purpose::Scratch => false,
        }
    }

    fn appetite(self) -> usize {
        if self.standing == Standing::Under { CROWDING_APPETITE } else { APPETITE }
    }

    fn free(self) -> usize {
        self.pool.saturating_sub(self.claimed)
    }

    /// Whether an account may grow to `holding`. The ledger's sums must already include the growth.
    pub fn allows(self, holding: Holding, purpose: Purpose) -> bool {
        debug_assert!(holding.claim() <= self.claimed, "the ledger's sums must include the growth");
        if holding.is_client && !self.has_room_for_client(holding, purpose) {
            return false;
        }
        let fits = self.claimed <= self.pool;
        match purpose {
            Purpose::Borrow if holding.is_frugal => false,
            Purpose::Borrow => {
                let held = if let Standing::Over(by_share) = self.standing { by_share } else { 0 }.max(holding.held());
                held <= self.free().saturating_sub(holding.max_scratch).saturating_mul(self.appetite())
            }
            Purpose::Require | Purpose::Keep => fits || holding.required <= holding.minimum + BENEFIT_OF_THE_DOUBT,
            Purpose::Hoard => fits,
            Purpose::Scratch => fits || holding.blame() == 0,
        }
    }

    /// Memory cannot be taken back from a client, so a series of large clients would otherwise use up the pool. Large
    /// clients may grow only within three quarters of the pool, and results that could spill within one quarter.
    /// What small clients keep between statements stays within seven eighths, however many they are.
    fn has_room_for_client(self, holding: Holding, purpose: Purpose) -> bool {
        let free_of = |part: usize| part.saturating_sub(self.claimed_by_clients);
        let unaccounted = if self.counts_unaccounted(holding, purpose) { self.unaccounted } else { 0 };
        let really_free_of = |part: usize| free_of(part).saturating_sub(unaccounted);
        let as_large_client = really_free_of(self.pool / 4 * 3).saturating_mul(HOARDERS_APPETITE);
        let for_superusers = if holding.is_superuser { 0 } else { self.pool / POOL_PER_SUPERUSERS_ROOM };
        holding.held()
            <= match purpose {
                Purpose::Borrow if holding.held() > SMALL_RESULT_BYTES => {
                    free_of(self.pool / 4).saturating_mul(APPETITE)
                }
                Purpose::Hoard => as_large_client,
                _ if holding.held() > MODEST_CLIENT_BYTES => as_large_client,
                Purpose::Keep => {
                    let as_small_client = really_free_of(self.pool / 8 * 7) / ROOM_PER_KEPT_BYTE;
                    let by_accounts = free_of(self.pool / 8 * 7) / ROOM_PER_KEPT_BYTE;
                    let floor =
                        FEW_KEPT_BYTES.min(by_accounts).min(really_free_of(self.pool) / LAST_ROOM_PER_KEPT_BYTE);
                    as_large_client.max(as_small_client).max(floor)
                }
                _ => free_of(self.pool - for_superusers).saturating_mul(APPETITE),
            }
    }

    /// About how much a holding could come to.
    pub fn share(self, holding: Holding) -> usize {
        (holding.claim() + self.free()) / (self.appetite() + 1) * self.appetite()
    }

    /// Whether `holding` is so large that its query should be asked to spill. The threshold is well above the limit on
    /// borrowing, or each new query would make the largest borrower spill at once.
    pub fn is_crowded_by(self, holding: Holding) -> bool {
        match self.standing {
            Standing::Under => false,
            Standing::Over(by_share) => {
                by_share > self.free().saturating_mul(APPETITE) && holding.held() > self.pool / 16
            }
            Standing::Uncontended => {
                holding.held() > self.free().saturating_mul(CROWDING_APPETITE) && holding.held() > self.pool / 8
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_no_account_covers_is_taken_from_what_a_crowd_may_keep_and_not_from_statements() {
        let client = |required| Holding { is_client: true, required, ..Holding::default() };
        let allows = |others, own, purpose| {
            let ledger = Ledger { unaccounted: 320 << 20, ..Ledger::new(800 << 20) };
            ledger.with(client(0), client(others)).with(client(0), client(own)).allows(client(own), purpose)
        };
        assert!(!allows(400 << 20, 1 << 20, Purpose::Keep) && !allows(400 << 20, 1 << 20, Purpose::Hoard));
        assert!(allows(400 << 20, 100 << 20, Purpose::Require) && allows(0, 400 << 20, Purpose::Keep));
    }

    #[test]
    fn newcomers_may_keep_a_little_within_the_pool_when_what_no_account_covers_has_filled_the_room_for_keeping() {
        let keeping = |required| Holding { is_client: true, required, ..Holding::default() };
        let little = keeping(64 << 10);
        let mut ledger =
            Ledger { unaccounted: 150 << 20, ..Ledger::new(800 << 20) }.with(keeping(0), keeping(560 << 20));
        assert!(!ledger.with(keeping(0), keeping(1 << 20)).allows(keeping(1 << 20), Purpose::Keep));
        let mut newcomers = 0;
        while ledger.with(keeping(0), little).allows(little, Purpose::Keep) {
            ledger = ledger.with(keeping(0), little);
            newcomers += 1;
        }
        assert!(newcomers > 500 && ledger.claimed + ledger.unaccounted < ledger.pool);
    }

    #[test]
    fn a_query_that_holds_what_it_never_reserved_is_cancelled_before_a_larger_borrower() {
        let borrower = Holding { borrowed: 100 << 20, seen: 100 << 20, ..Holding::default() };
        let culprit = Holding { seen: 30 << 20, ..Holding::default() };
        assert!(culprit.cancellation_rank() < borrower.cancellation_rank());
        assert!(borrower.cancellation_rank() < Holding::default().cancellation_rank());
    }

    #[test]
    fn a_lone_client_whose_estimates_are_low_leaves_room_for_another_to_keep_a_little() {
        let keeping = |required| Holding { is_client: true, required, ..Holding::default() };
        let beside = |bytes: usize| Ledger {
            unaccounted: bytes / 3,
            ..Ledger::new(crate::broker::lendable_beside(crate::Sizes::of_process(), 1 << 30))
                .with(Holding::default(), keeping(bytes))
        };
        let sizes = (1..).map(|mebibytes| mebibytes << 20);
        let most = sizes.take_while(|bytes| beside(*bytes).allows(keeping(*bytes), Purpose::Keep)).last().unwrap();
        let little = keeping(4096);
        assert!(beside(most).with(Holding::default(), little).allows(little, Purpose::Keep));
    }
}
