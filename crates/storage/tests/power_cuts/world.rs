//! The hosts, the log, the faults, and what the table should hold.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::rc::Rc;
use std::sync::Arc;

use ledgerline_storage::{Settings, Statement, WorkUpdate, WriteSet};
use model::version::FormatVersion;
use model::{CommitNumber, Epoch, HostId, SegmentStamp, Term, TxnId};
use protocol::{
    ClusterLayout, ClusterState, Command, Heartbeat, Incarnation, Member, OpenTransactions, Watermark, WriteSetDigest,
};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use roaring::RoaringBitmap;

use crate::Bug;
use crate::clients::Transaction;
use crate::copy::{Fate, Process, Promises, Report, SEGMENT, data_files};
use crate::disk::{Death, Image, Mishap, SimulatedDisk};
use crate::rows::{self, Row, Rows};

const HOSTS: usize = 3;
const STEPS: u32 = 1000;
const ROUNDS_TO_RECOVER: u32 = 50;

/// How often each kind of thing happened.
pub type Tally = BTreeMap<&'static str, u64>;

pub struct Host {
    pub disk: Arc<SimulatedDisk>,
    pub process: Option<Process>,
    pub promises: Promises,
    report: Option<Report>,
    /// Whether the disk has gone back since that report. The leader does not know.
    is_report_void: bool,
    declined: Option<Watermark>,
    /// What the disk may go back to.
    backup: Image,
    /// Whether it will never start again. No random fault does that.
    pub is_lost: bool,
}

/// A call that may arrive long after it was made, and more than once.
#[derive(Clone)]
pub enum Call {
    Heartbeat(Rc<Heartbeat>),
    MirrorWork(Epoch, Rc<WorkUpdate>),
    Mirror(Epoch, Arc<WriteSet>),
}

pub struct World {
    pub random: StdRng,
    pub bug: Option<Bug>,
    pub hosts: Vec<Host>,
    pub state: ClusterState,
    pub term: Term,
    pub next_sequence: u64,
    pub transactions: Vec<Transaction>,
    /// With the host that each is for.
    pub late_calls: Vec<(usize, Call)>,
    /// The table's rows at each commit.
    pub history: Vec<Rows>,
    /// Each commit, with the digest of its write set.
    pub commits: BTreeMap<TxnId, (CommitNumber, WriteSetDigest)>,
    pub next_row: Row,
    pub inline_budget_bytes: usize,
    short_tail_bytes: u64,
    pub part_bytes: usize,
    /// Whether most of a member's attempts to fetch a manifest come to nothing, until the faults end.
    pub has_slow_manifests: bool,
    /// Whether transactions lock rows, and mostly take a snapshot for each statement.
    pub locks_rows: bool,
    /// Set if the copies keep history.
    pub history_floor: Option<CommitNumber>,
    pub expires_history: bool,
    /// Whether a disk went back while no other was sure to have every commit.
    may_lack_commits: bool,
    chance_of_fault: f64,
    tally: Tally,
}

impl World {
    pub fn new(seed: u64, bug: Option<Bug>) -> World {
        let mut random = StdRng::seed_from_u64(seed);
        let host = |number| {
            let (process, promises, report, is_report_void, declined, backup, is_lost) = Default::default();
            let disk = SimulatedDisk::new(number, bug);
            Host { disk, process, promises, report, is_report_void, declined, backup, is_lost }
        };
        let mut world = World {
            inline_budget_bytes: *[0, 0, 50, 50, 200, 1 << 20].choose(&mut random).unwrap(),
            short_tail_bytes: *[0, 1000, 1 << 20].choose(&mut random).unwrap(),
            part_bytes: Settings::default().part_bytes,
            has_slow_manifests: false,
            locks_rows: false,
            history_floor: None,
            expires_history: false,
            may_lack_commits: false,
            chance_of_fault: *[0.01, 0.02, 0.04].choose(&mut random).unwrap(),
            random,
            bug,
            hosts: (0..HOSTS).map(host).collect(),
            state: ClusterState::new(ClusterLayout::regular(HOSTS as u16, 1, 3)),
            term: Term(0),
            next_sequence: 0,
            transactions: Vec::new(),
            late_calls: Vec::new(),
            history: vec![Rows::new()],
            commits: BTreeMap::new(),
            next_row: 1,
            tally: Tally::new(),
        };
        world.elect();
        world.state.apply(world.term, &Command::RaiseVersion(FormatVersion::V2)).unwrap();
        world.state.apply(world.term, &Command::AddCopy { segment: SEGMENT, host: HostId(2) }).unwrap();
        world
    }

    /// Faults for a while, and then calm until the segment has put itself right.
    pub fn run(mut self) -> Tally {
        for _ in 0..STEPS {
            if let Err(panic) = catch_unwind(AssertUnwindSafe(|| self.step())) {
                let death = panic.downcast::<Death>().unwrap_or_else(|panic| resume_unwind(panic));
                self.count("deaths at a flush");
                self.kill(death.host, death.cuts_power);
            }
        }
        self.finish()
    }

    pub fn finish(mut self) -> Tally {
        self.recover();
        self.tally
    }

    pub fn count(&mut self, what: &'static str) {
        *self.tally.entry(what).or_default() += 1;
    }

    /// The member's host, if that very process is still running there.
    pub fn host_of(&self, member: Option<Member>) -> Option<usize> {
        let host = usize::from(member?.place.host.0);
        self.hosts[host].process.as_ref().filter(|process| Some(process.replica.me()) == member).map(|_| host)
    }

    pub fn process(&self, host: usize) -> &Process {
        self.hosts[host].process.as_ref().expect("it is running")
    }

    pub fn peers_of(&self, host: usize) -> impl Iterator<Item = &Process> {
        let others = self.hosts.iter().enumerate().filter(move |(other, _)| *other != host);
        others.filter_map(|(_, other)| other.process.as_ref())
    }

    fn step(&mut self) {
        let host = self.random.random_range(0..HOSTS);
        if self.random.random_bool(self.chance_of_fault) {
            return self.strike(host);
        }
        match self.random.random_range(0..100) {
            0..40 => self.advance_a_client(),
            40..56 => self.send_heartbeat(host, 0.1),
            56..76 => {
                let max_jobs = *[1, 2, usize::MAX, usize::MAX].choose(&mut self.random).unwrap();
                self.write_log(host, max_jobs);
            }
            76..83 => self.keep_up(host),
            83..86 => self.read(host),
            86..88 => self.deliver_a_late_call(),
            88..95 => self.mend_membership(),
            95..97 => self.tidy_the_log(),
            _ => (0..HOSTS).for_each(|host| self.start(host)),
        }
    }

    fn strike(&mut self, host: usize) {
        match self.random.random_range(0..30) {
            0..12 => {
                let cuts_power = self.random.random_bool(0.8);
                let mishap = if self.random.random_bool(0.2) { Mishap::Full } else { Mishap::Death { cuts_power } };
                self.hosts[host].disk.plan(Some((self.random.random_range(0..6), mishap)));
            }
            12 => self.kill(host, true),
            13 => self.kill(host, false),
            14 => (0..HOSTS).for_each(|host| self.kill(host, true)),
            15..17 => self.hosts[host].backup = self.hosts[host].disk.after_power_cut(&mut self.random).0,
            17..19 => self.put_back_an_old_disk(host),
            19 => self.elect(),
            _ => self.change_membership(),
        }
    }

    fn elect(&mut self) {
        self.term = self.term.next();
        self.state.apply(self.term, &Command::BeginTerm { term: self.term, nonce: 0 }).unwrap();
        self.next_sequence = 0;
        self.transactions.clear();
    }

    fn kill(&mut self, host: usize, cuts_power: bool) {
        self.promise_history(host);
        self.hosts[host].process = None;
        if cuts_power {
            let (image, torn) = self.hosts[host].disk.after_power_cut(&mut self.random);
            self.hosts[host].disk.restore(&image);
            *self.tally.entry("torn files").or_default() += torn;
            self.count("power cuts");
        }
    }

    /// Only to a copy that is no member, while the primary has reported that its disk has everything. That disk may
    /// itself have gone back since.
    pub fn put_back_an_old_disk(&mut self, host: usize) {
        let membership = self.state.membership(SEGMENT);
        let has_role =
            [membership.primary, membership.mirror].iter().flatten().any(|it| it.place.host.0 == host as u16);
        let primarys = self.report_of(membership.primary).filter(|report| report.durable >= membership.base);
        if !has_role && let Some(primarys) = primarys {
            self.may_lack_commits |= self.hosts[usize::from(primarys.by.place.host.0)].is_report_void;
            let Host { disk, process, promises, is_report_void, backup, .. } = &mut self.hosts[host];
            *is_report_void = true;
            *process = None;
            *promises = Promises::default();
            disk.restore(backup);
            self.count("old disks");
        }
    }

    pub fn start(&mut self, host: usize) {
        if self.hosts[host].process.is_some() || self.hosts[host].is_lost {
            return;
        }
        let place = *self.state.membership(SEGMENT).copies.iter().find(|it| it.host.0 == host as u16).unwrap();
        let me = Member { place, incarnation: Incarnation(self.random.random()) };
        let disk = self.hosts[host].disk.clone();
        let World { inline_budget_bytes, short_tail_bytes, part_bytes, .. } = *self;
        let settings = Settings {
            medium: disk.clone(),
            inline_budget_bytes,
            short_tail_bytes,
            part_bytes,
            chunk_interval: Default::default(),
            merged_chunks: 2,
        };
        let process = match Process::start(me, &disk, settings) {
            Err(error) if error.state == model::SqlState::DISK_FULL => return,
            started => started.unwrap(),
        };
        process.assert_keeps(&self.hosts[host].promises, |writes| self.fate_of(writes));
        if process.store.has_quarantine() {
            self.count("damaged logs");
        }
        self.hosts[host].process = Some(process);
    }

    fn fate_of(&self, writes: &WriteSet) -> Fate {
        match self.commits.get(&writes.txn) {
            Some(&(commit, digest)) if writes.digest().ok() == Some(digest) => {
                // A later commit may have replaced its files, and the horizon may have passed that.
                let has_live_files = self.state.horizon() <= commit;
                Fate::Needed { commit: Some(commit), has_live_files }
            }
            None if self.transactions.iter().any(|open| open.is_preparing(writes)) => {
                Fate::Needed { commit: None, has_live_files: true }
            }
            _ => Fate::Void,
        }
    }

    pub fn send_heartbeat(&mut self, host: usize, chance_of_delay: f64) {
        let sequences = self.transactions.iter().map(|open| open.id().sequence).collect();
        let open = OpenTransactions { term: self.term, next: self.next_sequence, sequences, inherited: Vec::new() };
        let mut heartbeat = self.state.heartbeat(SEGMENT, open, None, self.hosts[host].declined);
        heartbeat.history = self.history_floor.map(|floor| protocol::HistoryOrder { sweep: 0, floor });
        if self.random.random_bool(chance_of_delay) {
            self.late_calls.push((host, Call::Heartbeat(heartbeat.into())));
        } else {
            self.follow(host, &heartbeat);
        }
    }

    fn follow(&mut self, host: usize, heartbeat: &Heartbeat) {
        let Host { process: Some(process), promises, report, is_report_void, declined, .. } = &mut self.hosts[host]
        else {
            return;
        };
        match process.follow(heartbeat, self.bug) {
            Ok(new) => {
                promises.durable = promises.durable.max(new.durable);
                *report = Some(new);
                *is_report_void = false;
            }
            Err(refusal) => {
                assert!(self.state.knows(refusal.0), "a false alarm: {refusal:?}");
                *declined = Some(refusal.0);
            }
        }
    }

    fn deliver_a_late_call(&mut self) {
        let recent = &self.late_calls[self.late_calls.len().saturating_sub(12)..];
        match recent.choose(&mut self.random).cloned() {
            Some((host, Call::Heartbeat(heartbeat))) => self.follow(host, &heartbeat),
            Some((host, Call::MirrorWork(epoch, update))) => drop(self.mirror_work(host, epoch, &update)),
            Some((host, Call::Mirror(epoch, writes))) => drop(self.mirror(host, epoch, &writes)),
            None => {}
        }
    }

    pub fn write_log(&mut self, host: usize, max_jobs: usize) {
        self.promise_history(host);
        self.hosts[host].process.take_if(|process| !process.write_log(max_jobs));
    }

    /// What a segment's background tasks do.
    fn keep_up(&mut self, host: usize) {
        if self.history_floor.is_some() && self.hosts[host].process.is_some() {
            self.keep_up_history(host);
        }
        let Some(process) = &self.hosts[host].process else { return };
        process.store.tidy().unwrap();
        let missing = process.missing_files();
        let wanted = missing.choose_multiple(&mut self.random, 4).collect::<Vec<_>>();
        let failures = wanted.into_iter().filter(|file| !process.fetch(file, self.peers_of(host))).count();
        // A copy that is not a member follows no commits, so its manifest may name files that are gone everywhere.
        if process.replica.needs_manifest(process.store.applied()) || failures > 0 && !process.replica.is_member() {
            let peer = &self.hosts[(host + self.random.random_range(1..HOSTS)) % HOSTS];
            if self.has_slow_manifests && process.replica.is_member() && self.random.random_bool(0.95) {
                return;
            }
            let before = process.store.applied();
            if peer.process.is_some() && process.take_manifest(&peer.disk) && process.store.applied() > before {
                let is_old = process.replica.needs_manifest(process.store.applied());
                self.count(if is_old { "manifests from before the base" } else { "manifests" });
            }
        }
    }

    /// Asks a copy for any snapshot that it could still have, and leaves it to the copy to refuse.
    fn read(&mut self, host: usize) {
        let snapshot = CommitNumber(self.random.random_range(self.state.horizon().0..=self.state.commit().0));
        self.read_at(host, snapshot);
    }

    /// Returns whether the copy answered.
    fn read_at(&mut self, host: usize, snapshot: CommitNumber) -> bool {
        let membership = self.state.membership(SEGMENT);
        let Some(process) = &self.hosts[host].process else { return false };
        let me = process.replica.me();
        let mirror = (membership.primary != Some(me)).then_some(me.incarnation.0);
        let epoch = if mirror.is_some() { membership.epoch } else { membership.tenure };
        let stamp =
            SegmentStamp { term: self.term, epoch, snapshot, last_commit: snapshot, own: None, mirror, past: None };
        if !process.may_run(&stamp) {
            return false;
        }
        let statement = Statement::begin(&process.store, stamp.clone()).unwrap();
        rows::assert_sees(&statement, &self.history[snapshot.0 as usize]).unwrap();
        self.count("reads");
        for _ in 0..if self.history_floor.is_some() { 5 } else { 0 } {
            self.read_the_past(host, stamp.clone());
        }
        true
    }

    fn report_of(&self, member: Option<Member>) -> Option<Report> {
        self.hosts[usize::from(member?.place.host.0)].report.filter(|report| Some(report.by) == member)
    }

    fn mend_membership(&mut self) {
        let membership = self.state.membership(SEGMENT);
        if self.host_of(membership.primary).is_none() || self.host_of(membership.mirror).is_none() {
            self.change_membership();
        }
    }

    /// Proposes any primary that has said that it lacks no file, and any mirror. The log refuses what is unsafe.
    fn change_membership(&mut self) {
        let reports: Vec<_> = self.hosts.iter().filter_map(|host| host.report).collect();
        let [Some(primary), Some(mirror)] = [(); 2].map(|()| reports.choose(&mut self.random)) else { return };
        let change = self.reconfiguration(primary, mirror);
        let are_running = [primary.by, mirror.by].into_iter().all(|member| self.host_of(Some(member)).is_some());
        if (are_running || self.random.random_bool(0.1)) && self.state.apply(self.term, &change).is_ok() {
            self.count("changes of members");
        }
    }

    /// Gives the two hosts' copies their roles, on their last reports.
    pub fn appoint(&mut self, primary: usize, mirror: usize) {
        let [primary, mirror] = [primary, mirror].map(|host| self.hosts[host].report.expect("it has reported"));
        let change = self.reconfiguration(&primary, &mirror);
        self.state.apply(self.term, &change).unwrap();
    }

    fn reconfiguration(&self, primary: &Report, mirror: &Report) -> Command {
        Command::Reconfigure {
            segment: SEGMENT,
            from: self.state.membership(SEGMENT).epoch,
            primary: Some(primary.by),
            whole_at: primary.has_every_file.then_some(primary.applied),
            mirror: Some(mirror.by),
        }
    }

    pub fn tidy_the_log(&mut self) {
        let membership = self.state.membership(SEGMENT);
        let durable = |member| self.report_of(member).map_or(CommitNumber(0), |report| report.durable);
        let settled = durable(membership.primary).min(durable(membership.mirror));
        let horizon = self.transactions.iter().map(Transaction::snapshot).min().unwrap_or(self.state.commit());
        self.state.apply(self.term, &Command::Tidy { horizon, settled, except: RoaringBitmap::new() }).unwrap();
        if self.expires_history {
            self.history_floor = Some(CommitNumber(self.state.horizon().0 / 3));
        }
    }

    /// Two members must come to hold every commit, and nothing else. If a commit is on no disk, every copy must refuse.
    fn recover(&mut self) {
        self.has_slow_manifests = false;
        self.transactions.clear();
        self.hosts.iter().for_each(|host| host.disk.plan(None));
        let mut calm_rounds = 0;
        for _ in 0..ROUNDS_TO_RECOVER {
            for host in 0..HOSTS {
                self.start(host);
                self.send_heartbeat(host, 0.0);
                self.keep_up(host);
                self.write_log(host, usize::MAX);
            }
            let announced = self.state.clone();
            (0..10).for_each(|_| self.mend_membership());
            self.tidy_the_log();
            // A copy declines its first heartbeat of a term, and so may need two to hear the last news.
            calm_rounds = if self.whole_members().is_some() && self.state == announced { calm_rounds + 1 } else { 0 };
            if calm_rounds == 2 {
                break;
            }
        }
        let Some(members) = self.whole_members() else {
            if self.may_lack_commits {
                let commit = self.state.commit();
                assert!(!(0..HOSTS).any(|host| self.read_at(host, commit)), "a segment that never recovered answered");
                return self.count("refused segments");
            }
            let reports: Vec<_> = self.hosts.iter().map(|host| host.report).collect();
            panic!(
                "it never recovered commit {}: {reports:?} {:?}",
                self.state.commit(),
                self.state.membership(SEGMENT)
            );
        };
        let reads = self.tally.get("reads").copied().unwrap_or(0);
        members.into_iter().for_each(|host| self.read(host));
        assert_eq!(self.tally["reads"], reads + 2, "a whole member refused a read");
        let [primarys, mirrors] = members.map(|host| data_files(&self.hosts[host].disk));
        assert_eq!(primarys, mirrors, "the members hold different files");
        let bytes = primarys.values().map(|file| file.len() as u64).sum::<u64>();
        assert!(bytes <= self.process(members[0]).store.stored_bytes(), "garbage was left");
    }

    fn whole_members(&self) -> Option<[usize; 2]> {
        let membership = self.state.membership(SEGMENT);
        let if_whole = |member| {
            let report = self.report_of(member)?;
            self.host_of(member).filter(|_| report.has_every_file && report.durable == self.state.commit())
        };
        Some([if_whole(membership.primary)?, if_whole(membership.mirror)?])
    }
}
