//! The rows that a recursive `UNION` has output, so that it outputs none twice.
//!
//! Other operators divide their input and finish a part at a time. This one cannot: a recursion may have a million rounds,
//! each needing its answer before the next exists. So when the set outgrows memory it becomes a hash table on the disk,
//! which costs a read and a write for each row however large it grows.
//!
//! A row is known by 128 bits of its SHA-256. The chance that two of ten billion rows share those is under 1 in 10^18.
//!
//! Invariant: a digest is in memory or on the disk, never both.

use arrow::buffer::BooleanBuffer;
use arrow::row::{RowConverter, SortField};
use hashbrown::HashSet;
use memory::{Account, Reservation};
use model::batch::comparable;
use model::{Batch, Result};
use sha2::{Digest as _, Sha256};
use spill::{SpillPages, Spills};

use crate::operators::rowwise::keep;
use crate::rowset::may_hold;

const DIGEST_BYTES: usize = 16;
const SPILL_PASSES: u64 = 32;
type Digest = [u8; DIGEST_BYTES];

pub struct Seen {
    memory: Account,
    set: Set,
}

enum Set {
    InMemory(HashSet<Digest>, Reservation),
    OnDisk(DiskSet),
}

impl Seen {
    pub fn new(memory: &Account) -> Self {
        Self { memory: memory.clone(), set: Set::InMemory(HashSet::new(), memory.reservation()) }
    }

    pub fn keep_new(&mut self, batch: Batch) -> Result<Batch> {
        self.spill_unless_room_for(batch.rows())?;
        let insert = |digest| match &mut self.set {
            Set::InMemory(set, _) => Ok(set.insert(digest)),
            Set::OnDisk(set) => set.insert(digest, &self.memory),
        };
        let is_new: Result<BooleanBuffer> = digests(&batch)?.into_iter().map(insert).collect();
        keep(batch, is_new?)
    }

    fn spill_unless_room_for(&mut self, rows: usize) -> Result<()> {
        let Set::InMemory(set, held) = &mut self.set else { return Ok(()) };
        // A table that grows is held beside one of twice its size.
        let copies = if set.len() + rows > set.capacity() { 3 } else { 1 };
        if !may_hold(held, copies * set.allocation_size() + rows * DIGEST_BYTES, 0)? {
            self.set = Set::OnDisk(DiskSet::of(set, &self.memory)?);
        }
        Ok(())
    }
}

fn digests(batch: &Batch) -> Result<Vec<Digest>> {
    let keys: Vec<_> = batch.flatten()?.columns().iter().map(comparable).collect();
    let converter = RowConverter::new(keys.iter().map(|key| SortField::new(key.data_type().clone())).collect())?;
    let encoded = converter.convert_columns(&keys)?;
    let digest = |row| {
        let whole = Sha256::digest(if keys.is_empty() { &[] } else { encoded.row(row).data() });
        std::array::from_fn(|byte| whole[byte])
    };
    Ok((0..batch.rows()).map(digest).collect())
}

fn first_bits(digest: &Digest, bits: u32) -> u64 {
    u128::from_be_bytes(*digest).unbounded_shr(u128::BITS - bits) as u64
}

/// The first bits of a digest choose its page. When any page is full, each is split in two by one more bit.
struct DiskSet {
    pages: SpillPages,
    bits: u32,
}

impl DiskSet {
    /// Writes each page once. The digests are sorted a few pages at a time, since there is no room for a copy of them all.
    fn of(digests: &HashSet<Digest>, memory: &Account) -> Result<Self> {
        let pages = (2 * digests.len() * DIGEST_BYTES / SpillPages::CAPACITY).next_power_of_two();
        let mut set = Self::with_bits(pages.ilog2(), memory)?;
        let mut overflow = Vec::new();
        for pass in 0..SPILL_PASSES {
            memory::check_is_wanted()?;
            let is_due = |digest: &&Digest| set.page_of(digest) % SPILL_PASSES == pass;
            let mut sorted = Vec::from_iter(digests.iter().filter(is_due).copied());
            sorted.sort_unstable();
            let bits = set.bits;
            for page in sorted.chunk_by(|a, b| first_bits(a, bits) == first_bits(b, bits)) {
                let (fitting, rest) = page.split_at(page.len().min(SpillPages::CAPACITY / DIGEST_BYTES));
                set.pages.write(set.page_of(&page[0]), fitting.as_flattened())?;
                overflow.extend_from_slice(rest);
            }
        }
        overflow.into_iter().try_for_each(|digest| set.insert(digest, memory).map(drop))?;
        Ok(set)
    }

    fn with_bits(bits: u32, memory: &Account) -> Result<Self> {
        Ok(Self { pages: memory.spill_pages(1 << bits)?, bits })
    }

    fn page_of(&self, digest: &Digest) -> u64 {
        first_bits(digest, self.bits)
    }

    /// Returns whether it is new.
    fn insert(&mut self, digest: Digest, memory: &Account) -> Result<bool> {
        loop {
            let page = self.page_of(&digest);
            let mut contents = self.pages.read(page)?;
            if contents.as_chunks().0.contains(&digest) {
                return Ok(false);
            }
            contents.extend(digest);
            if contents.len() <= SpillPages::CAPACITY {
                return self.pages.write(page, &contents).map(|()| true);
            }
            *self = self.doubled(memory)?;
        }
    }

    fn doubled(&self, memory: &Account) -> Result<Self> {
        let mut doubled = Self::with_bits(self.bits + 1, memory)?;
        for page in 0..1 << self.bits {
            memory::check_is_wanted()?;
            let contents = self.pages.read(page)?;
            let (even, odd): (Vec<Digest>, Vec<Digest>) =
                contents.as_chunks().0.iter().partition(|digest| doubled.page_of(digest) == 2 * page);
            doubled.pages.write(2 * page, even.as_flattened())?;
            doubled.pages.write(2 * page + 1, odd.as_flattened())?;
        }
        Ok(doubled)
    }
}

#[cfg(test)]
mod tests {
    use model::{Layout, Value};

    use super::*;

    #[test]
    fn no_row_is_new_twice_nor_missed_as_the_set_moves_to_the_disk_and_grows_there() {
        let memory = Account::standalone(64 << 10);
        let mut seen = Seen::new(&memory);
        for round in 1..=20 {
            let rows: Vec<_> = (0..round * 500).chain(0..500).map(|number| vec![Value::Int(number)]).collect();
            let new = seen.keep_new(Batch::from_rows(&[Layout::I64], &rows)).unwrap();
            assert_eq!((new.rows(), new.row(0)), (500, vec![Value::Int((round - 1) * 500)]));
            assert!(round > 1 || memory.spilled_bytes() == 0);
        }
        assert!(memory.spilled_bytes() > 0 && memory.peak_bytes() <= 64 << 10);
    }
}
