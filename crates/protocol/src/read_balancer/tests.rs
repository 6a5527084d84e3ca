//! Runs the balancer against a model, in which each query goes at the pace of its slowest job.

use super::*;
use crate::{ClusterLayout, HEARTBEAT, ProcessorUse};

struct Model {
    layout: ClusterLayout,
    speeds: Vec<f64>,
    balancer: ReadBalancer,
    now: Duration,
    queries: Vec<ModelQuery>,
    started: u32,
}

struct ModelQuery {
    jobs: Vec<f64>,
    on_mirrors: usize,
    /// What each job has left to do, in seconds of a host of speed 1.
    left: f64,
    _running: RunningQuery,
}

/// Means over some time.
#[derive(Debug, Default)]
struct Outcome {
    /// The fraction of all the hosts' capacity that was used.
    efficiency: f64,
    on_mirrors: f64,
}

impl Model {
    fn new(speeds: &[f64]) -> Model {
        Model {
            layout: ClusterLayout::regular(speeds.len() as u16, 4, 16),
            speeds: speeds.to_vec(),
            balancer: ReadBalancer::default(),
            now: Duration::ZERO,
            queries: Vec::new(),
            started: 0,
        }
    }

    fn start(&mut self, usual_work: f64) {
        self.started += 1;
        let left = usual_work * (0.5 + f64::from(self.started * 7 % 11) / 10.0);
        let work = Duration::from_secs_f64(left);
        let segments: Vec<_> = self.layout.segment_ids().collect();
        let mirrors = self.balancer.choose_mirrors(&segments, work);
        let host =
            |(segment, is_mirror): (&SegmentId, &bool)| self.layout.homes(*segment)[usize::from(*is_mirror)].host;
        let hosts: Vec<_> = segments.iter().zip(&mirrors).map(host).collect();
        let mut jobs = vec![0.0; self.speeds.len()];
        hosts.iter().for_each(|host| jobs[usize::from(host.0)] += 1.0);
        let on_mirrors = mirrors.iter().filter(|is_mirror| **is_mirror).count();
        let _running = self.balancer.note_query(self.now, hosts, work);
        self.queries.push(ModelQuery { jobs, on_mirrors, left, _running });
    }

    fn run(&mut self, seconds: u32, concurrency: usize, work: f64) -> Outcome {
        let ticks = 2 * seconds;
        let mut outcome = Outcome::default();
        for _ in 0..ticks {
            (self.queries.len()..concurrency).for_each(|_| self.start(work));
            let jobs = |host: usize| self.queries.iter().map(|query| query.jobs[host]).sum::<f64>();
            let times: Vec<_> = self.speeds.iter().enumerate().map(|(host, speed)| jobs(host) / speed).collect();
            let longest = times.iter().copied().fold(0.0, f64::max);
            let all_jobs = (4 * self.speeds.len() * concurrency) as f64;
            let on_mirrors = self.queries.iter().map(|query| query.on_mirrors).sum::<usize>() as f64;
            outcome.efficiency += all_jobs / longest / self.speeds.iter().sum::<f64>() / f64::from(ticks);
            outcome.on_mirrors += on_mirrors / all_jobs / f64::from(ticks);
            self.queries.iter_mut().for_each(|query| query.left -= HEARTBEAT.as_secs_f64() / longest);
            self.queries.retain(|query| query.left > 0.0);
            self.report(times.iter().map(|time| time / longest));
        }
        outcome
    }

    fn report(&mut self, busy: impl Iterator<Item = f64>) {
        let load = |(busy, pool): (f64, u32)| {
            let used = (1000.0 * busy) as u32;
            let mut load = HostLoad::default();
            load.add(4 * used, Some(ProcessorUse { used, available: 1000, workers: 2, machine_busy: used, pool }));
            load
        };
        let hosts_of = |segment| {
            let [primary, mirror] = self.layout.homes(segment);
            (segment, MemberHosts { primary: primary.host, mirror: Some(mirror.host) })
        };
        self.now += HEARTBEAT;
        let loads = self.layout.host_ids().zip(busy.zip(0..).map(load)).collect();
        self.balancer.adjust(self.now, &loads, self.layout.segment_ids().map(hosts_of));
    }
}

fn with_one_host_at(speed: f64, hosts: usize) -> Vec<f64> {
    (0..hosts).map(|host| if host == 5 { speed } else { 1.0 }).collect()
}

/// From 0.65 to 1.3, in no order.
fn mixed_speeds() -> Vec<f64> {
    (0..48u64).map(|host| 0.65 + 0.65 * (model::xxh3::hash(&host.to_le_bytes(), 1) % 100) as f64 / 100.0).collect()
}

#[test]
fn an_even_cluster_reads_only_its_primaries() {
    assert_eq!(Model::new(&[1.0; 8]).run(20, 10, 0.05).on_mirrors, 0.0);
}

#[test]
fn a_slow_hosts_work_spreads_beyond_its_neighbours_within_seconds() {
    for (speed, hosts) in [(0.5, 8), (0.5, 48), (0.1, 8), (0.1, 48)] {
        let mut model = Model::new(&with_one_host_at(speed, hosts));
        model.run(12, 20, 0.01);
        let outcome = model.run(30, 20, 0.01);
        assert!(outcome.efficiency > 0.92 && outcome.on_mirrors < 0.2, "{outcome:?} at {speed} of {hosts} hosts");
    }
}

#[test]
fn a_host_that_recovers_gets_its_reads_back() {
    let mut model = Model::new(&with_one_host_at(0.1, 8));
    model.run(20, 20, 0.01);
    model.speeds[5] = 1.0;
    model.run(60, 20, 0.01);
    assert_eq!(model.run(5, 20, 0.01).on_mirrors, 0.0);
}

#[test]
fn the_first_long_queries_show_how_to_place_the_next() {
    let mut model = Model::new(&mixed_speeds());
    let before = model.run(10, 6, 1.0);
    model.run(50, 6, 1.0);
    let after = model.run(100, 6, 1.0);
    assert!(before.efficiency < 0.7 && after.efficiency > 0.9, "{before:?}, and then {after:?}");
}

#[test]
fn a_query_gains_even_when_it_runs_alone() {
    let mut model = Model::new(&mixed_speeds());
    model.run(15, 1, 1.0);
    let outcome = model.run(60, 1, 1.0);
    assert!(outcome.efficiency > 0.8, "{outcome:?}");
}

#[test]
fn nothing_moves_while_no_host_is_short_of_processor() {
    let mut model = Model::new(&[1.0; 4]);
    model.start(1.0);
    (0..40).for_each(|_| model.report([0.6, 0.2, 0.2, 0.2].into_iter()));
    model.start(1.0);
    assert_eq!(model.queries[1].on_mirrors, 0);
}

#[test]
fn one_lopsided_query_moves_no_read() {
    let mut model = Model::new(&[1.0; 4]);
    model.start(1.0);
    (0..4).for_each(|_| model.report([1.0, 0.0, 0.0, 0.0].into_iter()));
    model.start(1.0);
    assert_eq!(model.queries[1].on_mirrors, 0);
}

#[test]
fn an_idle_cluster_returns_to_its_primaries() {
    let mut model = Model::new(&with_one_host_at(0.5, 8));
    assert!(model.run(20, 20, 0.01).on_mirrors > 0.0);
    model.queries.clear();
    (0..120).for_each(|_| model.report([0.0; 8].into_iter()));
    model.start(0.01);
    assert_eq!(model.queries[0].on_mirrors, 0);
}

#[test]
fn weights_follow_the_load_though_no_query_may_read_a_mirror() {
    let mut model = Model::new(&[1.0; 2]);
    for _ in 0..100 {
        model.balancer.note_query(model.now, vec![HostId(0), HostId(1)], Duration::ZERO);
        model.report([1.0, 0.02].into_iter());
    }
    assert!(matches!(model.balancer.weights()[..], [(_, ..100), (_, 101..)]), "{:?}", model.balancer.weights());
}
