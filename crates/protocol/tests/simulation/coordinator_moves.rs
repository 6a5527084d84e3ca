//! Moves of coordinators, lost disks, declarations that one is lost, and returns, around the real [`Rejoin`].
//!
//! The main simulation has one log that never forgets. Here each process has its own, and Raft is reduced to two steps that
//! each take a pair of processes: an election, and a replication. Declarations are truthful, but the host may return.

use ledgerline_protocol::{LogStatus, Rejoin};
use model::CoordinatorId;
use model::config::{COORDINATORS, Generations};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const STEPS: u32 = 2000;
const SEEDS: u64 = 2000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Bug {
    CountTheOldProcessAfterItsMove,
    JoinWithAnyLog,
    KeepTheTerm,
    JoinWithOneLog,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Entry {
    term: u64,
    /// The step that made it.
    id: u32,
    /// As they are after it.
    generations: Generations,
}

fn generations_in(log: &[Entry]) -> Generations {
    log.last().map(|entry| entry.generations).unwrap_or_default()
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    /// So is its host.
    Down,
    /// Its host is up. It has yet to join, or has been stopped after its move.
    Waiting,
    Follower,
    Leader,
}

#[derive(Clone)]
struct Process {
    coordinator: usize,
    generation: u32,
    state: State,
    term: u64,
    log: Vec<Entry>,
    /// The moves that its host has learned of.
    known: Generations,
    status: LogStatus,
}

impl Process {
    fn last(&self) -> (u64, usize) {
        (self.log.last().map_or(0, |entry| entry.term), self.log.len())
    }

    fn is_of(&self, generations: Generations) -> bool {
        generations.0[self.coordinator] == self.generation
    }

    fn is_ended_by(&self, generations: Generations) -> bool {
        generations.0[self.coordinator] > self.generation
    }

    /// A later process cannot know that it is the first to join.
    fn stop(&mut self) {
        self.state = State::Down;
        if self.status == LogStatus::New {
            self.status = LogStatus::Empty;
        }
    }

    fn lose_disk(&mut self) {
        *self = Process { state: State::Down, term: 0, log: Vec::new(), status: LogStatus::Empty, ..*self };
    }

    fn has_joined(&self) -> bool {
        matches!(self.state, State::Follower | State::Leader)
    }
}

struct Cluster {
    /// Of every generation so far.
    processes: Vec<Process>,
    acknowledged: Vec<Entry>,
    step: u32,
    bug: Option<Bug>,
    retired_logs_copied: u64,
}

impl Cluster {
    fn new(bug: Option<Bug>) -> Cluster {
        let mut cluster =
            Cluster { processes: Vec::new(), acknowledged: Vec::new(), step: 0, bug, retired_logs_copied: 0 };
        cluster.add_new_processes();
        cluster
    }

    fn add_new_processes(&mut self) {
        let known = generations_in(&self.acknowledged);
        for (coordinator, generation) in known.0.into_iter().enumerate() {
            if !self.processes.iter().any(|it| it.coordinator == coordinator && it.is_of(known)) {
                self.processes.push(Process {
                    coordinator,
                    generation,
                    state: State::Waiting,
                    term: 0,
                    log: Vec::new(),
                    known,
                    status: if generation == 0 { LogStatus::Present } else { LogStatus::New },
                });
            }
        }
    }

    fn pass_the_fence(&self, pair: [usize; 2]) -> bool {
        let [a, b] = pair.map(|at| &self.processes[at]);
        a.coordinator != b.coordinator && a.has_joined() && b.has_joined() && a.is_of(b.known) && b.is_of(a.known)
    }

    fn append(&mut self, leader: usize, moved: Option<usize>) {
        let leader = &mut self.processes[leader];
        let mut generations = generations_in(&leader.log);
        if let Some(coordinator) = moved {
            generations.0[coordinator] += 1;
        }
        leader.log.push(Entry { term: leader.term, id: self.step, generations });
    }

    fn elect(&mut self, candidate: usize, voter: usize) -> Result<(), String> {
        if !self.pass_the_fence([candidate, voter]) || self.processes[candidate].last() < self.processes[voter].last() {
            return Ok(());
        }
        let term = self.processes[candidate].term.max(self.processes[voter].term) + 1;
        for (at, state) in [(candidate, State::Leader), (voter, State::Follower)] {
            self.processes[at].term = term;
            self.processes[at].state = state;
        }
        self.append(candidate, None);
        // A pair that knows of no later move may elect one of its own, but that one acknowledges nothing.
        let logged = generations_in(&self.processes[candidate].log);
        let can_serve = [candidate, voter].iter().all(|at| !self.processes[*at].is_ended_by(logged));
        if can_serve && !self.processes[candidate].log.starts_with(&self.acknowledged) {
            return Err(format!("the leader of term {term} lacks an acknowledged entry"));
        }
        Ok(())
    }

    fn replicate(&mut self, leader: usize, follower: usize, is_answered: bool) {
        if !self.pass_the_fence([leader, follower]) || self.processes[follower].term > self.processes[leader].term {
            return;
        }
        let Process { term, mut log, .. } = self.processes[leader].clone();
        self.processes[follower].term = term;
        self.processes[follower].state = State::Follower;
        self.processes[follower].log.clone_from(&log);
        let ends_either =
            |entry: &Entry| [leader, follower].iter().any(|at| self.processes[*at].is_ended_by(entry.generations));
        if let Some(position) = log.iter().position(ends_either)
            && self.bug != Some(Bug::CountTheOldProcessAfterItsMove)
        {
            log.truncate(position + 1);
        }
        if is_answered && log.len() > self.acknowledged.len() {
            self.acknowledged = log;
            self.add_new_processes();
        }
    }

    /// Moves the third coordinator, if these two have the whole log.
    fn propose_move(&mut self, leader: usize, staying: usize) {
        let pair = [leader, staying].map(|at| &self.processes[at]);
        let is_current = |it: &&Process| it.log == self.acknowledged && it.known == generations_in(&it.log);
        if self.pass_the_fence([leader, staying]) && pair.iter().all(is_current) {
            let third = (0..COORDINATORS).find(|id| pair.iter().all(|it| it.coordinator != *id));
            self.append(leader, third);
        }
    }

    fn learn_layout(&mut self, at: usize) {
        let process = &mut self.processes[at];
        if process.state != State::Down {
            process.known = generations_in(&self.acknowledged);
            if process.is_ended_by(process.known) {
                process.state = State::Waiting;
            }
        }
    }

    /// An operator declares a peer lost if it is the only one that is down.
    fn join(&mut self, at: usize) {
        let Process { known, state, coordinator, .. } = self.processes[at];
        if state != State::Waiting || !self.processes[at].is_of(known) {
            return;
        }
        let up = self.processes.iter().filter(|it| it.state != State::Down);
        let (mut heard, others): (Vec<_>, Vec<_>) = up.partition(|it| it.is_of(known));
        if heard.len() < 2 || heard.iter().any(|it| it.known != known) {
            return;
        }
        let mut logs = [LogStatus::DeclaredLost; COORDINATORS];
        for peer in &heard {
            logs[peer.coordinator] = peer.status;
        }
        let rejoin = Rejoin { known, logs };
        if rejoin.may_lack_commits() && self.bug != Some(Bug::JoinWithOneLog) {
            return;
        }
        let mut best = *heard.iter().max_by_key(|it| it.last()).unwrap();
        if rejoin.needs_retired_logs(generations_in(&best.log)) {
            for retired in others.into_iter().filter(|it| it.is_ended_by(known)) {
                if retired.is_of(retired.known) {
                    return;
                }
                heard.push(retired);
                if retired.last() > best.last() && rejoin.has_every_move(generations_in(&retired.log)) {
                    best = retired;
                    self.retired_logs_copied += 1;
                }
            }
        }
        if rejoin.may_join(generations_in(&best.log)) || self.bug == Some(Bug::JoinWithAnyLog) {
            let own = generations_in(&self.processes[at].log);
            let skipped = rejoin.terms_to_skip(CoordinatorId(coordinator as u8), own, generations_in(&best.log));
            let skipped = if self.bug == Some(Bug::KeepTheTerm) { 0 } else { skipped };
            let term = heard.iter().map(|it| it.term).max().unwrap() + skipped;
            let log = best.log.clone();
            self.processes[at] =
                Process { state: State::Follower, term, log, status: LogStatus::Present, ..self.processes[at] };
        }
    }

    fn take_random_step(&mut self, random: &mut StdRng) -> Result<(), String> {
        let current = generations_in(&self.acknowledged);
        let is_active = |at: &usize| {
            let process = &self.processes[*at];
            process.is_of(process.known) || process.generation + 1 == current.0[process.coordinator]
        };
        let active: Vec<_> = (0..self.processes.len()).filter(is_active).collect();
        let [a, b] = [(); 2].map(|()| active[random.random_range(0..active.len())]);
        match (self.processes[a].state, random.random_range(0..20)) {
            (State::Down, 0..6) => self.processes[a].state = State::Waiting,
            (_, 0..2) => self.processes[a].stop(),
            (_, 2..4) => self.learn_layout(a),
            (State::Waiting, _) => self.join(a),
            (State::Follower, 4..10) => self.elect(a, b)?,
            (State::Leader, 4..7) => self.append(a, None),
            (State::Leader, 7..11) => self.propose_move(a, b),
            (State::Leader, _) => self.replicate(a, b, random.random_bool(0.8)),
            _ => {}
        }
        Ok(())
    }

    fn bring_every_host_back(&mut self) -> Result<(), String> {
        let all = 0..self.processes.len();
        for at in all.clone() {
            self.processes[at].state = State::Waiting;
            self.learn_layout(at);
        }
        all.clone().for_each(|at| self.join(at));
        let joined: Vec<_> = all.filter(|at| self.processes[*at].has_joined()).collect();
        let [candidate, voter, _] = joined[..] else { return Err("every host is back, but not all join".to_owned()) };
        self.elect(candidate, voter)
    }
}

fn simulate(seed: u64, bug: Option<Bug>) -> Result<Cluster, String> {
    let mut random = StdRng::seed_from_u64(seed);
    let mut cluster = Cluster::new(bug);
    while cluster.step < STEPS {
        cluster.step += 1;
        cluster.take_random_step(&mut random)?;
    }
    cluster.bring_every_host_back()?;
    Ok(cluster)
}

/// The cluster may come to wait for an operator, so only its safety is checked.
fn simulate_lost_disks(seed: u64, bug: Option<Bug>) -> Result<Cluster, String> {
    let mut random = StdRng::seed_from_u64(seed);
    let mut cluster = Cluster::new(bug);
    while cluster.step < STEPS {
        cluster.step += 1;
        cluster.take_random_step(&mut random)?;
        if random.random_bool(0.01) {
            let victim = random.random_range(0..cluster.processes.len());
            cluster.processes[victim].lose_disk();
        }
    }
    Ok(cluster)
}

#[test]
fn no_leader_lacks_an_acknowledged_entry_however_many_disks_are_lost() {
    let mut acknowledged = 0;
    let run = |seed| simulate_lost_disks(seed, None).unwrap();
    let seeds = testbed::run_seeds(SEEDS, run, |it| acknowledged += it.acknowledged.len() as u64);
    assert!(acknowledged > 3 * seeds, "only {acknowledged} entries were acknowledged, which proves little");
    assert!((0..SEEDS).any(|seed| simulate_lost_disks(seed, Some(Bug::JoinWithOneLog)).is_err()));
}

#[test]
fn no_acknowledged_entry_is_lost_amid_moves_declarations_and_returns() {
    let mut copied = 0;
    let seeds = testbed::run_seeds(SEEDS, |seed| simulate(seed, None).unwrap(), |it| copied += it.retired_logs_copied);
    assert!(copied > seeds / 100, "only {copied} retired logs were needed, which proves little");
}

#[test]
fn each_rule_about_moves_is_needed() {
    for bug in [Bug::CountTheOldProcessAfterItsMove, Bug::JoinWithAnyLog, Bug::KeepTheTerm] {
        let loses =
            |seed| simulate(seed, Some(bug)).is_err_and(|violation| violation.contains("lacks an acknowledged"));
        assert!((0..10 * SEEDS).any(loses), "{bug:?} was not caught");
    }
}
