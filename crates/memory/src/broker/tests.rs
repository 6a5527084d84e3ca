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
fn the_queries_of_a_role_that_has_most_of_the_pool_yield_to_a_borrower_but_not_to_a_lookup() {
    let broker = broker();
    let query_of = |role| {
        let account = broker.account(MIB, false);
        let tenant = model::catalog::Tenant::of_role(model::RoleId(role));
        account.set_terms(ServiceTerms { tenant, ..ServiceTerms::default() }, 1);
        account
    };
    let mut crowd: Vec<_> = (0..8).map(|_| query_of(1).reservation()).collect();
    assert!(crowd.iter_mut().all(|reservation| reservation.try_resize(18 * MIB)));
    let mut lone = query_of(2).reservation();
    assert!(lone.try_resize(MIB) && !crowd.iter().any(Reservation::should_yield));
    while lone.try_resize(lone.size() + MIB) {
        crowd.pop_if(|reservation| reservation.should_yield());
    }
    assert_eq!((crowd.len() * 18, lone.size() / MIB), (72, 66));
}

#[test]
fn a_second_chance_borrows_only_what_it_was_promised_but_may_require_more() {
    let account = broker().frugal_account(80 * MIB, false);
    assert_eq!(take_all_it_can(&account).size(), 80 * MIB);
    assert!(account.require(150 * MIB).is_ok());
}

#[test]
fn a_second_chance_is_not_cancelled_for_holding_a_little_more_than_its_minimum() {
    let broker = broker();
    let accounts = [broker.frugal_account(10 * MIB, false), broker.account(MIB, false)];
    let _held = [accounts[0].require(13 * MIB), accounts[1].require(2 * MIB)];
    let mut registry = broker.registry.lock();
    registry.lines.values_mut().for_each(|line| line.canceller = Some(Waker::noop().clone()));
    registry.cancel(20 * MIB);
    drop(registry);
    assert_eq!(accounts.each_ref().map(|account| account.cancellation().is_some()), [false, true]);
}

#[test]
fn a_modest_query_is_not_cancelled_for_what_clients_hold() {
    let broker = broker();
    let _kept = broker.client_account().require(100 * MIB).unwrap();
    let accounts = [broker.account(MIB, false), broker.account(MIB, false)];
    let _held = [accounts[0].require(2 * MIB), accounts[1].require(10 * MIB)];
    let mut registry = broker.registry.lock();
    let queries = registry.lines.values_mut().filter(|line| !line.holding.is_client);
    queries.for_each(|line| line.canceller = Some(Waker::noop().clone()));
    registry.cancel(50 * MIB);
    drop(registry);
    assert_eq!(accounts.each_ref().map(|account| account.cancellation().is_some()), [false, true]);
}

#[test]
fn a_second_chance_gets_another_only_if_it_would_have_fitted_alone() {
    let broker = broker();
    let _neighbour = broker.account(60 * MIB, false);
    let retry_after = |bytes| broker.frugal_account(80 * MIB, false).require(bytes).err().map(|error| error.retry);
    assert_eq!([110 * MIB, 170 * MIB].map(retry_after), [Some(Retry::WithMoreMemory), Some(Retry::Never)]);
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
    let mut hog = broker.account(MIB, false).reservation();
    let mut neighbour = broker.account(8 * MIB, false).reservation();
    hog.require(152 * MIB).unwrap();
    let error = hog.require(153 * MIB).unwrap_err().hint("Any other words.");
    assert_eq!((error.state, error.retry), (SqlState::OUT_OF_MEMORY, Retry::WithMoreMemory));
    assert!(neighbour.try_resize(8 * MIB));
}

#[test]
fn a_borrower_can_still_get_the_buffer_with_which_to_spill_when_the_pool_is_promised_to_others() {
    let broker = broker();
    let borrower = broker.account(MIB, false);
    let _table = take_all_it_can(&borrower);
    let _newcomer = broker.account(100 * MIB, false);
    assert!(borrower.require(MIB).is_ok());
}

#[test]
fn clients_that_keep_all_they_can_leave_room_for_one_more_and_for_queries() {
    let broker = broker();
    let hoard = |client: Account| std::iter::from_fn(move || client.require(1024).ok());
    let _kept: Vec<_> = (0..5).flat_map(|_| hoard(broker.client_account())).collect();
    assert!(broker.client_account().require(MIB).is_ok());
    assert!(broker.account(0, false).require(20 * MIB).is_ok());
}

#[test]
fn what_a_thousand_clients_keep_leaves_room_for_the_statements_of_another() {
    let broker = Broker::with_pool(lendable_beside(Sizes::of_process(), 1024 * MIB), usize::MAX, std::env::temp_dir());
    let keep = |client: Account| std::iter::from_fn(move || client.keep(60_000).ok());
    let _kept: Vec<_> = (0..1000).flat_map(|_| keep(broker.superuser_account())).collect();
    let client = broker.client_account();
    assert!(client.require(4 * MIB).is_ok() && client.keep(20_000).is_ok());
}

#[test]
fn statements_that_never_end_leave_room_for_a_superuser() {
    let broker = broker();
    let take = |client: Account| std::iter::from_fn(move || client.require(60_000).ok());
    let _taken: Vec<_> = (0..1000).flat_map(|_| take(broker.client_account())).collect();
    assert!(broker.superuser_account().require(4 * MIB).is_ok());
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

#[test]
fn maintenance_gets_memory_that_was_promised_to_queries_and_makes_borrowers_yield() {
    let broker = broker();
    let borrowed = take_all_it_can(&broker.account(MIB, false));
    let _admitted = broker.account(25 * MIB, false);
    assert!(broker.account(0, false).require(20 * MIB).is_err() && !borrowed.should_yield());
    let _buffers = broker.maintenance_account().require(20 * MIB).unwrap();
    assert!(borrowed.should_yield());
    assert!(broker.maintenance_account().require(161 * MIB).is_err());
}
