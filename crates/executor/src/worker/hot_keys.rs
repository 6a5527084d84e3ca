//! The keys that a redistribution does not send to their own segment, and how a join's build side finds them as it is sent.
//!
//! A key with very many build rows makes so many pairs of each probe row, and all on one segment. So a sender that has
//! seen many rows of a key keeps the later ones. When the build side is complete the segments unite their lists, and probe
//! rows with those keys go to every segment. Each such copy finds many matches, and so is cheap beside the work that it shares out.
//!
//! Invariant: a key is listed before any of its rows is kept. So a build row is on one segment, which is either its key's or
//! one that gets every probe row with that key.

use std::collections::HashSet;
use std::sync::Arc;

use parking_lot::Mutex;

/// One row in so many is counted. It is odd, so that it is not in step with rows that come in pairs.
const STRIDE: usize = 7;
/// A key keeps its counter only if it has more rows than all the others that share it.
const COUNTERS: usize = 512;
const MAX_KEYS_PER_SENDER: usize = 8;
/// Comparing a row with so many hashes costs about as much as looking it up.
const MAX_COMPARED: usize = 16;

/// Some distribution hashes.
#[derive(Clone, Default)]
pub struct HotHashes(Arc<HashSet<u64>>);

impl FromIterator<u64> for HotHashes {
    fn from_iter<I: IntoIterator<Item = u64>>(hashes: I) -> Self {
        Self(Arc::new(hashes.into_iter().collect()))
    }
}

impl HotHashes {
    pub fn iter(&self) -> impl ExactSizeIterator<Item = u64> {
        self.0.iter().copied()
    }

    /// Sets the target of each row that has one of these hashes to `hot_target`.
    pub fn redirect(&self, hashes: &[u64], targets: &mut [u16], hot_target: u16) {
        if self.0.len() > MAX_COMPARED {
            // Few rows pass this test, so few need looking up.
            let mut is_used = [false; 1 << 12];
            self.0.iter().for_each(|hot| is_used[(hot >> 52) as usize] = true);
            let is_hot = |hash: &u64| is_used[(hash >> 52) as usize] && self.0.contains(hash);
            let rows = targets.iter_mut().zip(hashes).filter(|(_, hash)| is_hot(hash));
            return rows.for_each(|(target, _)| *target = hot_target);
        }
        for hot in self.0.iter() {
            for (target, hash) in targets.iter_mut().zip(hashes) {
                *target = if hash == hot { hot_target } else { *target };
            }
        }
    }
}

/// One site's view of a join's hot keys: those that it has seen, and after [`Self::learn`] those that any site has.
#[derive(Default)]
pub struct SeenKeys {
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Each is a majority vote: a hash, and by how many it leads.
    counters: Vec<(u64, u32)>,
    hot: HotHashes,
}

impl SeenKeys {
    pub fn hot(&self) -> HotHashes {
        self.state.lock().hot.clone()
    }

    /// Counts some of these rows, and returns the keys that are hot so far: those seen in about `hot_rows` or more.
    pub fn observe(&self, hashes: &[u64], hot_rows: u32) -> HotHashes {
        let threshold = hot_rows.div_ceil(STRIDE as u32);
        let State { counters, hot } = &mut *self.state.lock();
        counters.resize(COUNTERS, (0, 0));
        for &hash in hashes.iter().step_by(STRIDE) {
            let (leader, lead) = &mut counters[(hash >> 32) as usize % COUNTERS];
            *leader = if *lead == 0 { hash } else { *leader };
            *lead = if *leader == hash { lead.saturating_add(1) } else { *lead - 1 };
            if *lead == threshold && hot.0.len() < MAX_KEYS_PER_SENDER {
                *hot = hot.iter().chain([*leader]).collect();
            }
        }
        hot.clone()
    }

    /// Replaces this site's keys by those of all sites.
    pub fn learn(&self, all: HotHashes) {
        self.state.lock().hot = all;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn mix(key: u64) -> u64 {
        model::distribution::hash_values(&[(model::Value::Int(key.into()), model::Type::Int8)]).unwrap()
    }

    #[test]
    fn a_key_with_one_row_in_a_hundred_is_seen_early_and_keys_that_only_repeat_are_not() {
        let key = |row: u64| mix(if row % 100 == 3 { 7 } else { 10 + row % 5003 });
        let seen = SeenKeys::default();
        let hashes: Vec<u64> = (0..200_000).map(key).collect();
        assert_eq!(*seen.observe(&hashes[..25_000], 128).0, HashSet::from([mix(7)]));
        assert_eq!(*seen.observe(&hashes[25_000..], 128).0, HashSet::from([mix(7)]));
    }

    #[test]
    fn the_same_rows_are_redirected_however_many_keys_are_hot() {
        let hashes: Vec<u64> = (0..5000).map(mix).collect();
        for count in [0, 3, 900] {
            let mut targets = vec![0; hashes.len()];
            hashes[..count].iter().copied().collect::<HotHashes>().redirect(&hashes, &mut targets, 9);
            assert!(targets.iter().enumerate().all(|(row, &target)| target == if row < count { 9 } else { 0 }));
        }
    }
}
