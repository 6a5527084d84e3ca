//! Sends and logs a long write set in parts, so that no message or record grows with the transaction.
//!
//! A write set is a sequence of *items*: each new file, and each old file's deletes, move or patch. A part is a run of
//! those, and says which run. So parts may arrive twice, or from two attempts, and still make up only one whole.
//!
//! Invariant: a write set is prepared only once its last part is there. The parts before that mean nothing alone.

use std::collections::BTreeMap;
use std::sync::Arc;

use model::{StorageId, codec};

use crate::WriteSet;
use crate::write_set::TableWrites;

/// A write set up to the length of this many parts stays whole.
const PARTS_KEPT_WHOLE: usize = 8;

#[derive(Clone, Debug)]
pub struct WriteSetPart {
    /// The number of its first item, and of the one after its last.
    pub(crate) start: u64,
    pub(crate) end: u64,
    pub is_last: bool,
    pub writes: Arc<WriteSet>,
}

impl WriteSet {
    /// Its parts, or `None` if it goes whole. May read the disk.
    pub(crate) fn parts(&self, part_bytes: usize) -> Option<impl Iterator<Item = WriteSetPart>> {
        let mut bytes = 0;
        let mut is_long = |(_, item): (StorageId, TableWrites)| {
            bytes += codec::encoded_size(&item);
            bytes > PARTS_KEPT_WHOLE * part_bytes
        };
        if !self.items().any(&mut is_long) {
            return None;
        }
        let mut items = self.items().peekable();
        let mut end = 0;
        Some(std::iter::from_fn(move || {
            items.peek()?;
            let start = end;
            let mut writes = self.without_tables();
            let mut bytes = 0;
            while let Some((storage, item)) = items.next_if(|_| bytes < part_bytes) {
                bytes += codec::encoded_size(&item);
                writes.tables.entry(storage).or_default().append(&item);
                end += 1;
            }
            Some(WriteSetPart { start, end, is_last: items.peek().is_none(), writes: Arc::new(writes) })
        }))
    }

    fn items(&self) -> impl Iterator<Item = (StorageId, TableWrites)> {
        self.tables.iter().flat_map(|(storage, writes)| writes.items().map(|item| (*storage, item)))
    }

    fn without_tables(&self) -> WriteSet {
        WriteSet { txn: self.txn, statements: self.statements.clone(), tables: BTreeMap::new(), label: self.label }
    }
}

impl TableWrites {
    fn items(&self) -> impl Iterator<Item = TableWrites> {
        let TableWrites { added, deleted, replaced, patched, read_at } = self;
        let none = TableWrites::default;
        let added = added.iter().map(move |file| TableWrites { added: vec![file.clone()], ..none() });
        let deleted = one_by_one(deleted).map(move |deleted| TableWrites { deleted, ..none() });
        let replaced = one_by_one(replaced).map(move |replaced| TableWrites { replaced, ..none() });
        let patched = one_by_one(patched).map(move |patched| TableWrites { patched, ..none() });
        [TableWrites { read_at: *read_at, ..none() }]
            .into_iter()
            .chain(added)
            .chain(deleted)
            .chain(replaced)
            .chain(patched)
    }

    fn append(&mut self, later: &TableWrites) {
        let TableWrites { added, deleted, replaced, patched, read_at } = later.clone();
        self.added.extend(added);
        self.deleted.extend(deleted);
        self.replaced.extend(replaced);
        self.patched.extend(patched);
        self.read_at = self.read_at.or(read_at);
    }
}

fn one_by_one<K: Copy + Ord, V: Clone>(map: &BTreeMap<K, V>) -> impl Iterator<Item = BTreeMap<K, V>> {
    map.iter().map(|(key, value)| BTreeMap::from([(*key, value.clone())]))
}

/// The parts of one write set that have arrived, by their starts.
#[derive(Clone, Default)]
pub struct Assembly(BTreeMap<u64, WriteSetPart>);

impl Assembly {
    pub fn add(&mut self, part: WriteSetPart) {
        self.0.insert(part.start, part);
    }

    /// Returns `None` if a part is missing, or is of another write set.
    pub fn whole(&self) -> Option<WriteSet> {
        let mut whole = self.0.get(&0)?.writes.without_tables();
        let mut next = 0;
        loop {
            let WriteSetPart { end, is_last, writes, .. } = self.0.get(&next).filter(|part| part.end > next)?;
            if (writes.txn, writes.label, &writes.statements) != (whole.txn, whole.label, &whole.statements) {
                return None;
            }
            writes.tables.iter().for_each(|(storage, table)| whole.tables.entry(*storage).or_default().append(table));
            if *is_last {
                return Some(whole);
            }
            next = *end;
        }
    }
}
