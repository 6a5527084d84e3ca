//! A map that stays within a number of bytes, by GreedyDual-Size.
//!
//! An entry's priority is the work that it saves for each byte, plus that of the last one evicted when it was last used.
//! So the cheapest to lose goes first, and one that is no longer used is overtaken in the end.

use std::collections::{BTreeMap, BTreeSet};

/// What the two trees take for an entry.
const ENTRY_BYTES: usize = 512;

pub(crate) struct Store<K, V> {
    entries: BTreeMap<K, Entry<V>>,
    /// A priority is never negative, so its bits have its order.
    by_priority: BTreeSet<(u64, K)>,
    last_evicted: f64,
    bytes: usize,
    capacity: usize,
}

struct Entry<V> {
    value: V,
    bytes: usize,
    saved_per_byte: f64,
    priority: f64,
}

impl<K: Ord + Copy, V: Clone> Store<K, V> {
    pub fn new(capacity: usize) -> Self {
        Store { entries: BTreeMap::new(), by_priority: BTreeSet::new(), last_evicted: 0.0, bytes: 0, capacity }
    }

    /// Does not count as a use.
    pub fn peek(&self, key: &K) -> Option<&V> {
        Some(&self.entries.get(key)?.value)
    }

    pub fn get(&mut self, key: &K) -> Option<V> {
        let entry = self.entries.get_mut(key)?;
        self.by_priority.remove(&(entry.priority.to_bits(), *key));
        entry.priority = self.last_evicted + entry.saved_per_byte;
        memory::charge_to_process(|| self.by_priority.insert((entry.priority.to_bits(), *key)));
        Some(entry.value.clone())
    }

    /// `saved` is the cost of computing the value again.
    pub fn insert(&mut self, key: K, value: V, bytes: usize, saved: f64) {
        self.remove(&key);
        let bytes = bytes + ENTRY_BYTES;
        let saved_per_byte = saved.max(0.0) / bytes as f64;
        let priority = self.last_evicted + saved_per_byte;
        self.bytes += bytes;
        memory::charge_to_process(|| {
            self.by_priority.insert((priority.to_bits(), key));
            self.entries.insert(key, Entry { value, bytes, saved_per_byte, priority });
        });
        self.shrink_to(self.capacity);
    }

    pub fn shrink_to(&mut self, bytes: usize) {
        while self.bytes > bytes
            && let Some(&(lowest, key)) = self.by_priority.first()
        {
            self.last_evicted = f64::from_bits(lowest);
            self.remove(&key);
        }
    }

    pub fn count(&self) -> usize {
        self.entries.len()
    }

    pub fn retain(&mut self, is_kept: impl Fn(&K) -> bool) {
        let others: Vec<_> = self.entries.keys().filter(|key| !is_kept(key)).copied().collect();
        others.iter().for_each(|key| self.remove(key));
    }

    pub fn clear(&mut self) {
        *self = Store::new(self.capacity);
    }

    pub fn remove(&mut self, key: &K) {
        if let Some(entry) = self.entries.remove(key) {
            self.by_priority.remove(&(entry.priority.to_bits(), *key));
            self.bytes -= entry.bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_costly_entry_outlasts_cheap_ones_but_not_for_ever() {
        let mut store = Store::new(3 * ENTRY_BYTES);
        store.insert(0, (), 0, 10.0);
        (1..10).for_each(|key| store.insert(key, (), 0, 1.0));
        assert!(store.peek(&0).is_some() && store.peek(&1).is_none());
        (10..100).for_each(|key| store.insert(key, (), 0, 1.0));
        assert!(store.peek(&0).is_none());
        assert_eq!(store.entries.len(), 3);
    }
}
