use super::*;

pub fn demand(minimum: usize, work_ms: u64) -> Demand {
    Demand {
        memory: MemoryNeed { minimum, wanted: minimum },
        work: Duration::from_millis(work_ms),
        ..Demand::default()
    }
}

pub fn queue_of(demands: &[(Demand, &'static str)]) -> Queue<&'static str> {
    let mut queue = Queue::new(100, 1);
    demands.iter().for_each(|&(demand, name)| _ = queue.join(demand, name));
    queue
}

pub fn started(queue: &mut Queue<&'static str>, now: Instant) -> Vec<&'static str> {
    std::iter::from_fn(|| queue.start_next(now)).collect()
}

#[test]
fn a_second_retry_for_memory_does_not_hold_up_its_lane() {
    let retry = Demand { is_memory_retry: true, ..demand(50, 100) };
    let mut queue = queue_of(&[(retry, "retry"), (retry, "second"), (demand(20, 100), "other")]);
    assert_eq!(started(&mut queue, Instant::now()), ["retry", "other"]);
    queue.leave(1);
    assert_eq!(started(&mut queue, Instant::now()), ["second"]);
}

#[test]
fn a_patient_retry_holds_nobody_up_while_earlier_queries_run_and_then_has_its_turn() {
    let patient = Demand { is_memory_retry: true, is_patient: true, session: 1, ..demand(75, 1000) };
    let mut queue = queue_of(&[(demand(20, 1000), "earlier"), (patient, "patient"), (demand(20, 1000), "later")]);
    let now = Instant::now();
    assert_eq!(started(&mut queue, now), ["earlier", "later"]);
    queue.leave(1);
    assert!(queue.review_patient(2));
    queue.join(demand(20, 1000), "last");
    assert!(started(&mut queue, now).is_empty());
    queue.leave(3);
    assert_eq!(started(&mut queue, now), ["patient"]);
    let nested = queue.join(patient, "of the same session");
    assert!(!queue.review_patient(nested));
}

#[test]
fn a_medium_query_does_not_pass_one_that_waits_for_memory() {
    let large = demand(50, 1000);
    let mut queue = queue_of(&[(large, "first"), (large, "second")]);
    assert_eq!(started(&mut queue, Instant::now()), ["first"]);
    queue.join(demand(1, 50), "medium");
    queue.join(demand(1, 1), "short");
    assert_eq!(started(&mut queue, Instant::now()), ["short"]);
    queue.leave(1);
    assert_eq!(started(&mut queue, Instant::now()), ["medium", "second"], "both start at once");
}

#[test]
fn a_large_query_starts_within_two_rounds_of_the_places_however_many_cheaper_ones_come() {
    for (large, cheap) in [(40, 1), (60, 10), (70, 10), (75, 20)] {
        let mut queue = queue_of(&[(demand(cheap, 50), "cheap"); PLACES]);
        let now = Instant::now();
        started(&mut queue, now);
        queue.join(demand(large, 60_000), "large");
        let mut has_started = || {
            queue.join(demand(cheap, 50), "cheap");
            let oldest = *queue.running.keys().next().unwrap();
            queue.leave(oldest);
            started(&mut queue, now).contains(&"large")
        };
        assert!((0..2 * PLACES).any(|_| has_started()), "one of {large} behind those of {cheap}");
    }
}

#[test]
fn a_cheap_query_passes_an_oldest_that_needs_most_of_the_pool_only_if_both_then_fit() {
    for (minimum, expected) in [(25, &["cheap", "oldest"][..]), (26, &["oldest"])] {
        let mut queue = queue_of(&[(demand(50, 1000), "oldest"), (demand(minimum, 30), "cheap")]);
        queue.arrivals += 10;
        assert_eq!(started(&mut queue, Instant::now()), expected);
    }
}

#[test]
fn a_cheap_query_passes_a_smaller_oldest_until_that_ones_turn_has_come() {
    let mut queue = queue_of(&[(demand(30, 1000), "oldest"), (demand(50, 30), "cheap")]);
    queue.arrivals += 10;
    let now = Instant::now();
    assert_eq!(started(&mut queue, now), ["cheap"]);
    queue.join(demand(20, 30), "later");
    queue.arrivals += 10;
    assert!(started(&mut queue, now).is_empty());
    queue.leave(2);
    assert_eq!(started(&mut queue, now), ["later", "oldest"]);
}

/// Forty clients send queries of 7, 15 and 33 seconds, of which the memory holds three.
#[test]
fn long_queries_wait_in_proportion_to_their_work_though_memory_is_short() {
    const NAMES: [&str; 3] = ["7", "15", "33"];
    let seconds = |name: &str| name.parse::<u64>().unwrap();
    let mut queue = queue_of(&[]);
    // This sets the scale of the workload.
    (100..300).for_each(|shape| _ = queue.learn(shape, Duration::from_secs(1), Duration::from_secs(8)));
    let mut joined_at = BTreeMap::new();
    let mut waits = BTreeMap::<_, Vec<usize>>::new();
    let now = Instant::now();
    for turn in 0..1000 {
        let name = NAMES[turn % 3];
        joined_at.insert(queue.join(demand(24, 1000 * seconds(name)), name), (name, turn));
        if turn >= 40 {
            started(&mut queue, now);
            let oldest = *queue.running.keys().next().unwrap();
            queue.leave(oldest);
            let (name, since) = joined_at[&oldest];
            waits.entry(name).or_default().push(turn - since);
        }
    }
    let [cheap, medium, dear] = NAMES.map(|name| waits[name].iter().sum::<usize>() / waits[name].len());
    println!("{cheap} {medium} {dear}");
    assert!(3 * cheap < dear && cheap < medium && medium < dear, "{cheap} {medium} {dear}");
    assert!(waits["33"].len() > 290);
}

#[test]
fn a_medium_query_does_not_wait_for_heavy_ones() {
    let mut queue = queue_of(&[(demand(1, 60_000), "heavy"); 10]);
    queue.join(demand(1, 50), "medium");
    assert_eq!(started(&mut queue, Instant::now()), [&["heavy"; PLACES][..], &["medium"]].concat());
}

#[test]
fn nor_for_long_for_heavy_ones_that_were_taken_for_medium() {
    let mut queue = queue_of(&[(demand(1, 50), "endless"); PLACES]);
    let now = Instant::now();
    queue.join(demand(1, 50), "medium");
    assert!(!started(&mut queue, now).contains(&"medium"));
    assert_eq!(started(&mut queue, now + Duration::from_secs(10)), ["medium"]);
}

#[test]
fn a_short_query_does_not_wait_for_long_ones_that_were_taken_for_short() {
    let mut queue = queue_of(&[(demand(12, 1), "endless"), (demand(12, 1), "endless"), (demand(12, 1), "short")]);
    let now = Instant::now();
    assert_eq!(started(&mut queue, now), ["endless", "endless"]);
    assert_eq!(started(&mut queue, now + Duration::from_secs(2)), ["short"]);
}

#[test]
fn those_cannot_starve_a_large_query_by_moving_to_its_lane() {
    let large = demand(70, 1000);
    let mut queue = queue_of(&[(demand(10, 1000), "long"), (large, "large"), (demand(12, 1), "endless")]);
    let now = Instant::now();
    assert_eq!(started(&mut queue, now), ["endless", "long"]);
    let later = now + Duration::from_secs(2);
    assert!(started(&mut queue, later).is_empty());
    queue.leave(1);
    assert_eq!(started(&mut queue, later), ["large"]);
}

#[test]
fn a_cheap_query_passes_a_heavy_one_but_only_for_a_while() {
    let mut queue = queue_of(&[(demand(1, 60_000), "heavy"); PLACES - 1]);
    queue.join(demand(1, 50), "cheap");
    let now = Instant::now();
    assert_eq!(started(&mut queue, now).len(), PLACES);
    queue.join(demand(1, 60_000), "waiting");
    let mut order = Vec::new();
    let mut last = 1;
    for _ in 0..10 {
        let place = queue.join(demand(1, 50), "cheap");
        // Others come and go meanwhile.
        queue.arrivals += 1;
        queue.leave(std::mem::replace(&mut last, place));
        order.extend(started(&mut queue, now));
    }
    assert_eq!(order[0], "cheap");
    assert!(order.contains(&"waiting"), "{order:?}");
}

#[test]
fn a_writers_next_load_does_not_wait_behind_long_queries() {
    let load = Demand { is_load: true, ..demand(15, 1000) };
    let mut queue = queue_of(&[(load, "load")]);
    assert_eq!(started(&mut queue, Instant::now()), ["load"]);
    queue.leave(1);
    (0..4).for_each(|_| _ = queue.join(demand(25, 1000), "long"));
    assert_eq!(started(&mut queue, Instant::now()), ["long", "long"]);
    queue.join(load, "next load");
    assert_eq!(started(&mut queue, Instant::now()), ["next load"]);
}

#[test]
fn a_query_that_blocks_others_goes_first_but_cannot_starve_a_large_one() {
    let update = Demand { blocks_others: true, ..demand(30, 1000) };
    let mut queue = queue_of(&[(demand(70, 1000), "large")]);
    for _ in 0..MAX_PASSED {
        let place = queue.join(update, "update");
        assert_eq!(started(&mut queue, Instant::now()), ["update"]);
        queue.leave(place);
    }
    queue.join(update, "update");
    assert_eq!(started(&mut queue, Instant::now()), ["large"]);
}

#[test]
fn a_short_query_that_blocks_others_passes_the_short_ones_that_wait() {
    let mut queue = queue_of(&[(demand(10, 1), "lookup"); 10]);
    queue.join(Demand { blocks_others: true, ..demand(10, 1) }, "update");
    assert_eq!(started(&mut queue, Instant::now()), ["update", "lookup"]);
}

#[test]
fn a_probe_that_waits_for_its_own_statements_memory_holds_nobody_up() {
    let probe = Demand { is_probe: true, ..demand(50, 1000) };
    let mut queue = queue_of(&[(demand(50, 1000), "slow"), (probe, "probe"), (demand(10, 1000), "later")]);
    assert_eq!(started(&mut queue, Instant::now()), ["slow", "later"]);
}

#[test]
fn a_probe_starts_last_and_takes_no_place_in_a_class() {
    let probe = Demand { is_probe: true, ..demand(1, 1000) };
    let mut queue = queue_of(&[(probe, "probe"), (demand(1, 1000), "slow")]);
    assert_eq!(started(&mut queue, Instant::now()), ["slow", "probe"]);
    (0..PLACES).for_each(|_| _ = queue.join(demand(1, 1000), "later"));
    assert_eq!(started(&mut queue, Instant::now()), ["later"; PLACES - 1]);
}

/// It took the product of the two counts, which here would be hours.
#[test]
fn a_decision_among_thousands_looks_at_each_query_once() {
    let mut queue = Queue::new(1 << 30, 1);
    let now = Instant::now();
    for _ in 0..200_000 {
        let place = queue.join(demand(1, 1000), "waiting");
        let running =
            Running { demand: demand(1, 1000), lane: Lane::Long, since: now, recall: None, early: None, convoy: 0 };
        queue.running.insert(u64::MAX - place, running);
    }
    assert!(started(&mut queue, now).is_empty());
}

/// Each arrival and departure looked through the whole queue, which here would take hours.
#[tokio::test]
async fn the_cursors_of_one_session_join_and_leave_a_long_queue_cheaply() {
    let admission = Admission::new(100, 1);
    let _running = admission.admit(demand(75, 1), |_| ()).await.unwrap();
    let mut cursors = Vec::from_iter((0..200_000).map(|_| Box::pin(admission.admit(demand(75, 1), |_| ()))));
    let mut context = std::task::Context::from_waker(std::task::Waker::noop());
    assert!(cursors.iter_mut().all(|cursor| cursor.as_mut().poll(&mut context).is_pending()));
    drop(cursors);
    assert!(!admission.has_waiters());
}

#[test]
fn stalled_loads_leave_room_for_queries() {
    let mut queue = queue_of(&[(Demand { is_load: true, ..demand(15, 1000) }, "load"); 10]);
    queue.join(demand(60, 1000), "too large to fit beside them");
    queue.join(demand(30, 1000), "query");
    assert_eq!(started(&mut queue, Instant::now()), ["load", "load", "query"]);
}
