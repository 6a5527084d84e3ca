//! Memory for what an expression keeps only to save time: compiled patterns, and tables of results.
//!
//! A cache is not given back until its expression is dropped, so all of a query's caches together get only a part of
//! the pool. What is refused is made again for each batch, which is an expression's way to spill.

use crate::{Reservation, heap, step};

/// Less than this is of the order of the expression itself, which is counted with the plan.
const NEGLIGIBLE_BYTES: usize = 4 << 10;

/// The right to keep something. It is given back when this is dropped.
pub struct CacheRoom {
    _reservation: Option<Reservation>,
}

/// Reserves `bytes` of cache for the query that this thread is running, or returns `None` if they are refused. Outside
/// [`crate::Account::step`] it always succeeds.
pub fn room_to_cache(bytes: usize) -> Option<CacheRoom> {
    let reservation = match (bytes > NEGLIGIBLE_BYTES).then(step::current_account).flatten() {
        Some(account) => Some(account.reserve_cache(bytes)?),
        None => None,
    };
    Some(CacheRoom { _reservation: reservation })
}

/// Returns what `make` does, and the bytes that it left allocated.
pub fn measured<T>(make: impl FnOnce() -> T) -> (T, usize) {
    let before = heap::net_bytes();
    let made = make();
    (made, (heap::net_bytes() - before).max(0) as usize)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Broker;

    #[test]
    fn caches_get_an_eighth_of_the_pool_and_give_it_back() {
        let broker = Broker::unguarded(64 << 20, std::env::temp_dir());
        let account = broker.account(0, false);
        let fill = || account.step(|| std::iter::from_fn(|| room_to_cache(1 << 20)).collect::<Vec<_>>());
        let rooms = fill();
        assert_eq!((rooms.len(), broker.claimed_bytes()), (8, 8 << 20));
        drop(rooms);
        assert_eq!(fill().len(), 8);
    }
}
