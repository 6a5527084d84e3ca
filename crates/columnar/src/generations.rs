//! A cache of two generations, each of half its budget. When the young one fills, whatever was not used during its time is dropped.

use std::hash::Hash;

use foldhash::HashMap;

pub(crate) trait Weighed: Clone {
    /// With its slot in the cache.
    fn held_bytes(&self) -> usize;
}

pub(crate) struct Generations<K, V> {
    budget_bytes: usize,
    young: HashMap<K, V>,
    young_bytes: usize,
    old: HashMap<K, V>,
}

impl<K: Hash + Eq, V: Weighed> Generations<K, V> {
    pub fn new(budget_bytes: usize) -> Self {
        Self { budget_bytes, young: HashMap::default(), young_bytes: 0, old: HashMap::default() }
    }

    pub fn get(&mut self, key: K) -> Option<V> {
        if let Some(value) = self.young.get(&key) {
            return Some(value.clone());
        }
        let value = self.old.remove(&key)?;
        self.insert(key, value.clone());
        Some(value)
    }

    /// Returns the generation that had to make room, if one did.
    pub fn insert(&mut self, key: K, value: V) -> Option<HashMap<K, V>> {
        let mut evicted = None;
        if self.young_bytes + value.held_bytes() > self.budget_bytes / 2 {
            evicted = Some(std::mem::replace(&mut self.old, std::mem::take(&mut self.young)));
            self.young_bytes = 0;
        }
        self.young_bytes += value.held_bytes();
        let replaced = self.young.insert(key, value);
        self.young_bytes -= replaced.map_or(0, |replaced| replaced.held_bytes());
        evicted
    }

    pub fn retain(&mut self, is_wanted: impl Fn(&V) -> bool) {
        self.old.retain(|_, value| is_wanted(value));
        let removed = self.young.extract_if(|_, value| !is_wanted(value));
        self.young_bytes -= removed.map(|(_, value)| value.held_bytes()).sum::<usize>();
    }
}
