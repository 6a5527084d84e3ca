//! Locks across changes of leader: the real [`Custody`] and log, with leaders that give up on coordinators unheard, carry
//! on after they are deposed, and answer late.
//!
//! Each lock guards a counter. A transaction reads that when it is granted the lock, and adds one when it commits. So if
//! two ever hold a lock at once, an update is lost.

use std::collections::BTreeMap;

use ledgerline_protocol::{ClusterLayout, ClusterState, Command, Custody};
use model::version::FormatVersion;
use model::{CoordinatorId, Term, TxnId};
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use crate::checker::Violation;

const LOCKS: usize = 3;
const STEPS: usize = 10_000;
const SEEDS: std::ops::Range<u64> = 0..100;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Bug {
    FreeLocksWithoutAForfeit,
    RefuseTheLinkAfterTheForfeit,
    ConfirmWithADeposedLeader,
    CountALateGrant,
}

/// Each lock, with the value that was read under it.
type Reads = BTreeMap<usize, u64>;

#[derive(Default)]
struct Coordinator {
    custody: Custody<Reads>,
    /// What its sessions believe, by their leases.
    sessions: BTreeMap<u64, (TxnId, Reads)>,
    /// The term of its link, which the leader may have ended.
    link: Option<Term>,
    /// Its copy of the log, which may lag.
    applied: ClusterState,
    /// Grants that are on their way: a lease, a lock and its value.
    replies: Vec<(u64, usize, u64)>,
}

#[derive(Default)]
struct Leader {
    is_linked: [bool; 3],
    owners: BTreeMap<TxnId, usize>,
    holders: [Option<TxnId>; LOCKS],
    /// The transactions that no link has, and that end when their owner's forfeit is in the log.
    given_up: Vec<(usize, Vec<TxnId>)>,
}

impl Leader {
    fn end(&mut self, txn: TxnId) {
        self.owners.remove(&txn);
        self.holders.iter_mut().for_each(|holder| _ = holder.take_if(|holder| *holder == txn));
    }

    fn transactions_of(&self, owner: usize) -> Vec<TxnId> {
        self.owners.iter().filter(|(_, it)| **it == owner).map(|(txn, _)| *txn).collect()
    }
}

struct World {
    bug: Option<Bug>,
    random: StdRng,
    log: ClusterState,
    term: Term,
    leaders: BTreeMap<Term, Leader>,
    coordinators: [Coordinator; 3],
    counters: [u64; LOCKS],
    last_lease: u64,
    inherited_commits: u64,
}

impl World {
    fn append(&mut self, command: Command) {
        self.log.apply(self.term, &command).unwrap();
    }

    fn elect(&mut self) {
        self.term = self.term.next();
        self.append(Command::BeginTerm { term: self.term, nonce: 0 });
        let mut leader = Leader::default();
        for owner in 0..3 {
            let id = CoordinatorId(owner as u8);
            let claims = self.random.random_bool(0.8).then(|| self.coordinators[owner].custody.claims_for(self.term));
            let claims = claims.filter(|(confirmed, _)| *confirmed == self.log.forfeits_in(self.term, id));
            let mut has_lost_any = claims.is_none();
            for (txn, reads) in claims.into_iter().flat_map(|(_, transactions)| transactions) {
                if reads.keys().all(|lock| leader.holders[*lock].is_none()) {
                    leader.owners.insert(txn, owner);
                    reads.keys().for_each(|lock| leader.holders[*lock] = Some(txn));
                } else {
                    has_lost_any = true;
                }
            }
            if has_lost_any {
                self.append(Command::Forfeit(id));
            }
        }
        self.leaders.insert(self.term, leader);
    }

    fn open_link(&mut self, id: usize) {
        let coordinator = &mut self.coordinators[id];
        let leader = self.leaders.get_mut(&self.term).unwrap();
        let open = leader.transactions_of(id);
        let kept: BTreeMap<_, _> = coordinator.custody.leases().filter(|(_, txn)| open.contains(txn)).collect();
        let others: Vec<_> = open.into_iter().filter(|txn| !kept.values().any(|it| it == txn)).collect();
        others.iter().for_each(|txn| _ = leader.owners.remove(txn));
        leader.given_up.extend((!others.is_empty()).then_some((id, others)));
        leader.is_linked[id] = true;
        coordinator.custody.keep_only(&kept);
        coordinator.sessions.retain(|lease, _| kept.contains_key(lease));
        coordinator.replies.clear();
        coordinator.link = Some(self.term);
    }

    fn give_up_on(&mut self, id: usize) {
        let leader = self.leaders.get_mut(&self.term).unwrap();
        leader.is_linked[id] &= self.bug == Some(Bug::RefuseTheLinkAfterTheForfeit);
        let open = leader.transactions_of(id);
        open.iter().for_each(|txn| _ = leader.owners.remove(txn));
        leader.given_up.push((id, open));
    }

    fn log_a_forfeit(&mut self) {
        let leader = self.leaders.get_mut(&self.term).unwrap();
        let Some((owner, transactions)) = leader.given_up.pop() else { return };
        transactions.into_iter().for_each(|txn| leader.end(txn));
        if self.bug != Some(Bug::FreeLocksWithoutAForfeit) {
            self.append(Command::Forfeit(CoordinatorId(owner as u8)));
        }
    }

    /// A request over a coordinator's link, whose leader may be deposed.
    fn make_request(&mut self, id: usize) -> Result<(), Violation> {
        let coordinator = &mut self.coordinators[id];
        let Some(term) = coordinator.link else { return Ok(()) };
        let Some(leader) = self.leaders.get_mut(&term).filter(|leader| leader.is_linked[id]) else { return Ok(()) };
        let session = coordinator.sessions.iter().choose(&mut self.random).map(|(lease, it)| (*lease, it.clone()));
        match (self.random.random_range(0..10), session.filter(|(_, (txn, _))| leader.owners.contains_key(txn))) {
            (0..4, _) => {
                let term = if self.bug == Some(Bug::ConfirmWithADeposedLeader) { self.term } else { term };
                coordinator.custody.confirm(coordinator.applied.forfeits_in(term, CoordinatorId(id as u8)));
                let is_live = |txn: &TxnId| coordinator.custody.leases().any(|(_, live)| live == *txn);
                leader.transactions_of(id).into_iter().filter(|txn| !is_live(txn)).for_each(|txn| leader.end(txn));
            }
            (4, _) if coordinator.sessions.len() < 2 => {
                self.last_lease += 1;
                let txn = TxnId::new(term, 0, self.last_lease);
                leader.owners.insert(txn, id);
                if coordinator.custody.begin(self.last_lease, txn) {
                    coordinator.sessions.insert(self.last_lease, (txn, Reads::new()));
                }
            }
            (5..8, Some((lease, (txn, _)))) => {
                let lock = self.random.random_range(0..LOCKS);
                if *leader.holders[lock].get_or_insert(txn) == txn {
                    coordinator.replies.push((lease, lock, self.counters[lock]));
                }
            }
            // The log voids a deposed leader's commit.
            (8, Some((lease, (txn, reads)))) if term == self.term => {
                for (lock, read) in reads {
                    if std::mem::replace(&mut self.counters[lock], read + 1) != read {
                        return Err(Violation(format!("{txn} committed after another had changed what it had locked")));
                    }
                }
                self.inherited_commits += u64::from(txn.term < term);
                leader.end(txn);
                coordinator.custody.end(lease);
                coordinator.sessions.remove(&lease);
            }
            _ => {}
        }
        Ok(())
    }

    fn deliver_a_grant(&mut self, id: usize) {
        let coordinator = &mut self.coordinators[id];
        let (Some(term), Some((lease, lock, value))) = (coordinator.link, coordinator.replies.pop()) else { return };
        let note = |reads: &mut Reads| _ = reads.entry(lock).or_insert(value);
        if coordinator.custody.note_grant(lease, term, note) || self.bug == Some(Bug::CountALateGrant) {
            coordinator.sessions.entry(lease).and_modify(|(_, reads)| note(reads));
        }
    }

    fn step(&mut self) -> Result<(), Violation> {
        let id = self.random.random_range(0..3);
        match self.random.random_range(0..100) {
            0 => self.elect(),
            1 => self.give_up_on(id),
            2..10 => self.log_a_forfeit(),
            10..13 => self.open_link(id),
            13..25 => self.coordinators[id].applied = self.log.clone(),
            25..45 => self.deliver_a_grant(id),
            45 => {
                let coordinator = &mut self.coordinators[id];
                coordinator.sessions.pop_first().inspect(|(lease, _)| coordinator.custody.end(*lease));
            }
            _ => self.make_request(id)?,
        }
        Ok(())
    }
}

/// Returns how many transactions committed under a later leader than their first.
fn simulate(seed: u64, bug: Option<Bug>) -> Result<u64, Violation> {
    let mut world = World {
        bug,
        random: StdRng::seed_from_u64(seed),
        log: ClusterState::new(ClusterLayout::regular(3, 1, 3)),
        term: Term(0),
        leaders: BTreeMap::new(),
        coordinators: Default::default(),
        counters: [0; LOCKS],
        last_lease: 0,
        inherited_commits: 0,
    };
    world.append(Command::RaiseVersion(FormatVersion::V6));
    world.elect();
    (0..STEPS).try_for_each(|_| world.step())?;
    Ok(world.inherited_commits)
}

#[test]
fn locks_exclude_across_changes_of_leader() {
    let run = |seed| simulate(seed, None).unwrap_or_else(|violation| panic!("seed {seed}: {}", violation.0));
    let inherited_commits: u64 = SEEDS.map(run).sum();
    println!("{inherited_commits} inherited transactions committed");
    assert!(inherited_commits > 3 * SEEDS.end, "too little happened to prove much");
}

#[test]
fn planted_bugs_in_the_succession_are_caught() {
    for bug in [
        Bug::FreeLocksWithoutAForfeit,
        Bug::RefuseTheLinkAfterTheForfeit,
        Bug::ConfirmWithADeposedLeader,
        Bug::CountALateGrant,
    ] {
        let caught = SEEDS.filter(|seed| simulate(*seed, Some(bug)).is_err()).count();
        println!("{bug:?}: caught in {caught} seeds");
        assert!(caught > 0, "{bug:?} was not caught");
    }
}
