//! The real [`Witnesses`], among hosts that go down and a network that delays, repeats and drops. Leaders commit and are
//! deposed, and then the log goes back to a random moment. The segments play no part, so no copy can give it away.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline_protocol::{ClusterLayout, ClusterState, Command, CommitRecord, Watermark, WitnessUpdate, Witnesses};
use model::{CommitNumber, Epoch, HostId, Term, TxnId};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::checker::Violation;

const TICK: Duration = Duration::from_millis(50);
/// Long enough for every host that is up to answer.
const RESTART: Duration = Duration::from_secs(10);
const SEEDS: std::ops::Range<u64> = 0..300;

/// Planted in the driver, to show that the check can fail.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Bug {
    TakeCatalogCommitsForData,
    VouchWithoutAsking,
    OverwriteAnyWatermark,
}

#[derive(Clone, Copy)]
enum Message {
    Question(Option<WitnessUpdate>),
    Answer(Option<Watermark>),
}

struct Commit {
    watermark: Watermark,
    touches_segments: bool,
}

struct World {
    bug: Option<Bug>,
    random: StdRng,
    state: ClusterState,
    term: Term,
    since_election: Duration,
    witnesses: Witnesses,
    files: BTreeMap<HostId, Watermark>,
    dead_hosts: BTreeSet<HostId>,
    in_flight: Vec<(Term, HostId, Message)>,
    unacknowledged: Vec<Commit>,
    acknowledged: Vec<Commit>,
}

impl World {
    fn new(seed: u64, bug: Option<Bug>) -> World {
        let state = ClusterState::new(ClusterLayout::regular(2 + seed as u16 % 6, 1, 4));
        let mut world = World {
            bug,
            random: StdRng::seed_from_u64(seed),
            witnesses: Witnesses::new(&state),
            state,
            term: Term(0),
            since_election: Duration::ZERO,
            files: BTreeMap::new(),
            dead_hosts: BTreeSet::new(),
            in_flight: Vec::new(),
            unacknowledged: Vec::new(),
            acknowledged: Vec::new(),
        };
        world.elect();
        world
    }

    fn elect(&mut self) {
        self.term = self.term.next();
        let nonce = self.random.random_range(0..1 << TxnId::NONCE_BITS);
        self.state.apply(self.term, &Command::BeginTerm { term: self.term, nonce }).unwrap();
        self.witnesses = Witnesses::new(&self.state);
        self.since_election = Duration::ZERO;
        self.unacknowledged.clear();
        if self.bug == Some(Bug::VouchWithoutAsking) {
            self.witnesses.vouch();
        }
    }

    fn commit(&mut self) {
        let nonce = self.state.term_record(self.term).unwrap().nonce;
        let txn = TxnId::new(self.term, nonce, self.state.commit().0);
        let (segments, storages, catalog) = Default::default();
        let record = CommitRecord {
            txn,
            prepared_in: Epoch(0),
            segments,
            storages,
            catalog,
            digests: Vec::new(),
            inherited_in: None,
            marks: None,
        };
        let applied = self.state.apply(self.term, &Command::Commit(record)).unwrap();
        let watermark = Watermark { applied, txn };
        self.witnesses.committed(&self.state, watermark);
        self.unacknowledged.push(Commit { watermark, touches_segments: self.random.random() });
    }

    fn kill_hosts_at_random(&mut self) {
        self.dead_hosts = self.state.layout().host_ids().filter(|_| self.random.random_bool(0.4)).collect();
    }

    fn step(&mut self) {
        self.since_election += TICK;
        for host in self.state.layout().host_ids().filter(|_| self.random.random_bool(0.3)).collect::<Vec<_>>() {
            self.in_flight.push((self.term, host, Message::Question(self.witnesses.update_for(host))));
        }
        for envelope @ (term, host, message) in std::mem::take(&mut self.in_flight) {
            if self.random.random_bool(0.5) {
                self.in_flight.push(envelope);
            }
            if self.random.random_bool(0.5) && !self.dead_hosts.contains(&host) {
                self.deliver(term, host, message);
            }
        }
        self.witnesses.review(&self.state);
        let may_acknowledge = |commit: &mut Commit| {
            let touches_segments = commit.touches_segments || self.bug == Some(Bug::TakeCatalogCommitsForData);
            let required = self.witnesses.required_for(commit.watermark.applied, touches_segments);
            self.witnesses.enough_have_recorded(&self.state, required)
        };
        self.acknowledged.extend(self.unacknowledged.extract_if(.., may_acknowledge));
    }

    fn deliver(&mut self, term: Term, host: HostId, message: Message) {
        match message {
            Message::Question(update) => {
                let held = self.files.get(&host).copied();
                let new = match self.bug {
                    Some(Bug::OverwriteAnyWatermark) => update.map(|update| update.new),
                    _ => update.and_then(|update| update.applied_to(held)),
                };
                self.files.extend(new.map(|new| (host, new)));
                self.in_flight.push((term, host, Message::Answer(new.or(held))));
            }
            Message::Answer(held) if term == self.term => self.witnesses.heard(&self.state, host, held),
            Message::Answer(_) => {}
        }
    }

    /// Checks that no watermark goes back and that there is no false alarm.
    fn run_under_faults(&mut self, steps: u32) -> Result<(), Violation> {
        for _ in 0..steps {
            match self.random.random_range(0..100) {
                0 => self.elect(),
                1..3 => self.kill_hosts_at_random(),
                // A failover, with two coordinators that kept running.
                3..6 => self.witnesses.vouch(),
                6..20 if self.witnesses.is_vouched_for() => self.commit(),
                _ => {}
            }
            let before = self.files.clone();
            self.step();
            if before.iter().any(|(host, held)| self.files[host].applied < held.applied) {
                return Err(Violation("a host's watermark went back".to_owned()));
            }
            if let Some(ahead) = self.witnesses.host_ahead() {
                return Err(Violation(format!("a false alarm: {ahead:?}")));
            }
        }
        Ok(())
    }

    /// Stops everything, and starts again on this log. The operator declares these hosts lost.
    fn restart_on(&mut self, log: ClusterState, term: Term, lost: &BTreeSet<HostId>) {
        self.state = log;
        self.term = term;
        self.in_flight.clear();
        self.elect();
        lost.iter().for_each(|host| self.witnesses.excuse(*host));
        while self.since_election < RESTART {
            self.step();
        }
    }
}

/// Returns whether the backup lacked a commit that the hosts must notice.
fn simulate(seed: u64, bug: Option<Bug>) -> Result<bool, Violation> {
    let mut world = World::new(seed, bug);
    world.run_under_faults(200)?;
    let backup = world.state.clone();
    let backup_term = world.term;
    let steps = world.random.random_range(1..100);
    world.run_under_faults(steps)?;
    let latest = world.state.clone();
    let latest_term = world.term;
    let files = world.files.clone();

    // A later commit of the backup's own term is left to the copies, if it touched any.
    let must_be_noticed = |commit: &Commit| !commit.touches_segments || commit.watermark.txn.term > backup_term;
    let is_stale = world.acknowledged.iter().any(|commit| !backup.knows(commit.watermark) && must_be_noticed(commit));
    world.kill_hosts_at_random();
    // Half of the hosts hold each such commit, so the operator may excuse any fewer.
    let minority = usize::from(latest.layout().host_count() - 1) / 2;
    let lost = world.dead_hosts.iter().copied().take(minority).collect();
    world.restart_on(backup, backup_term, &lost);
    if is_stale && world.witnesses.is_vouched_for() {
        return Err(Violation("a log that lacks an acknowledged commit was vouched for".to_owned()));
    }
    if is_stale && world.files != files {
        return Err(Violation("an old log changed a host's watermark".to_owned()));
    }

    // The right log starts, with one host declared lost if there are more than two.
    world.dead_hosts = (latest.layout().host_count() > 2).then_some(HostId(0)).into_iter().collect();
    world.restart_on(latest, latest_term, &world.dead_hosts.clone());
    if !world.witnesses.is_vouched_for() {
        return Err(Violation("the right log was not vouched for".to_owned()));
    }
    Ok(is_stale)
}

#[test]
fn a_log_that_lacks_an_acknowledged_commit_is_never_vouched_for() {
    let run = |seed| simulate(seed, None).unwrap_or_else(|violation| panic!("seed {seed}: {}", violation.0));
    let stale_backups = SEEDS.filter(|seed| run(*seed)).count();
    println!("{stale_backups} backups lacked an acknowledged commit");
    assert!(stale_backups > 75, "too little happened to prove much");
}

#[test]
fn planted_bugs_in_the_witnesses_are_caught() {
    for (bug, symptom) in [
        (Bug::TakeCatalogCommitsForData, "lacks an acknowledged commit"),
        (Bug::VouchWithoutAsking, "lacks an acknowledged commit"),
        (Bug::OverwriteAnyWatermark, "went back"),
    ] {
        let violations: Vec<_> = SEEDS.filter_map(|seed| simulate(seed, Some(bug)).err()).collect();
        println!("{bug:?}: caught in {} seeds", violations.len());
        assert!(violations.iter().any(|violation| violation.0.contains(symptom)), "{bug:?} gave only {violations:?}");
    }
}

#[test]
fn a_majority_is_not_enough_and_a_host_that_is_ahead_cannot_be_excused() {
    let state = ClusterState::new(ClusterLayout::regular(4, 1, 4));
    let mut witnesses = Witnesses::new(&state);
    (0..3).for_each(|host| witnesses.heard(&state, HostId(host), None));
    witnesses.review(&state);
    assert!(!witnesses.is_vouched_for());

    let unknown = Watermark { applied: CommitNumber(1), txn: TxnId::new(Term(1), 0, 0) };
    witnesses.heard(&state, HostId(3), Some(unknown));
    witnesses.excuse(HostId(3));
    witnesses.review(&state);
    assert!(!witnesses.is_vouched_for());
}
