//! An index from a value to the blocks that may hold it, in which a look-up reads one page and hardly a needless block.
//!
//! A value's hash chooses a *page* of a *stripe* of blocks, which is usually the whole file. Sixteen more bits of the
//! hash are its *fingerprint*. A page lists the fingerprints of one block after another, and then says where each
//! block's end, in unary: a zero for each fingerprint, and a one for each block.
//!
//! Neighbouring values share a page, so that a narrow range costs no more reads than one value does.
//!
//! A value that a stripe lacks meets its fingerprint in one page of sixteen, however many blocks the stripe has. With a
//! Bloom filter of the same size for each block, it would pass in one *block* of two hundred.
//!
//! Invariant: each [member](crate::bloom::member) of a block has its fingerprint listed for that block, in its page.
//! The hash is part of the format.

use model::Result;

use crate::encoding::ill_formed;
use crate::file::{Extent, FileBytes};
use crate::scramble::scramble;

/// How many fingerprints a page has on average.
const PAGE_ENTRIES: usize = 4096;
/// One value in so many that a stripe lacks meets its fingerprint there.
pub(crate) const VALUES_PER_CHANCE_MATCH: usize = (1 << 16) / PAGE_ENTRIES;
const FORCED_PAGE_ENTRIES: usize = 32;
/// With more, the page would tell something of the fingerprint.
const MAX_PAGES: usize = 1 << 12;
/// Members that differ only in so many low bits are neighbours.
const NEIGHBOUR_BITS: u32 = 6;

#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Hash(u32);

impl Hash {
    fn of(member: i64) -> Hash {
        let of_neighbours = Hash::alone(member >> NEIGHBOUR_BITS);
        Hash(of_neighbours.0 << 16 | Hash::alone(member).0 >> 16)
    }

    fn alone(member: i64) -> Hash {
        Hash((scramble(member) >> 32) as u32)
    }

    fn page(self, pages: usize) -> usize {
        ((u64::from(self.0) * pages as u64) >> 32) as usize
    }

    fn fingerprint(self) -> [u8; 2] {
        (self.0 as u16).to_le_bytes()
    }
}

/// The hashes of a block's members, with few repeats.
pub(crate) fn distinct_hashes(members: &[i64]) -> Box<[Hash]> {
    // Each slot has the last hash that fell in it. None begins with a hash that could.
    let slots = (4 * members.len()).next_power_of_two().max(2);
    let mut seen = vec![Hash(0); slots];
    seen[0] = Hash(1);
    let mut hashes = vec![Hash(0); members.len()];
    let mut count = 0;
    for hash in members.iter().copied().map(Hash::of) {
        hashes[count] = hash;
        count += usize::from(std::mem::replace(&mut seen[hash.0 as usize & (slots - 1)], hash) != hash);
    }
    hashes[..count].into()
}

/// What the footer says of a stripe.
pub(crate) struct FingerprintStripe {
    /// In the order in which the pages list them.
    pub blocks: Vec<u32>,
    pub pages: Vec<Extent>,
    /// It is false only in the files of early builds of version 4.
    pub has_neighbours_together: bool,
}

impl FingerprintStripe {
    /// Writes the index of the blocks from `first_block` on, by passing each page to `append`.
    pub fn store(
        first_block: usize,
        blocks: Vec<Box<[Hash]>>,
        is_forced: bool,
        mut append: impl FnMut(&[u8]) -> Result<Extent>,
    ) -> Result<Self> {
        let entries: usize = blocks.iter().map(|hashes| hashes.len()).sum();
        let count = entries.div_ceil(if is_forced { FORCED_PAGE_ENTRIES } else { PAGE_ENTRIES }).clamp(1, MAX_PAGES);
        let mut sizes = vec![0usize; count];
        blocks.iter().flatten().for_each(|hash| sizes[hash.page(count)] += 1);
        let mut pages: Vec<_> = sizes.iter().map(|size| vec![0; page_bytes(*size, blocks.len())]).collect();
        let mut filled = vec![0; count];
        let numbers = (first_block as u32..).take(blocks.len()).collect();
        for (block, hashes) in blocks.into_iter().enumerate() {
            for hash in hashes {
                let page = hash.page(count);
                pages[page].as_chunks_mut().0[filled[page]] = hash.fingerprint();
                filled[page] += 1;
            }
            for ((page, size), filled) in pages.iter_mut().zip(&sizes).zip(&filled) {
                page[2 * size + (filled + block) / 8] |= 1 << ((filled + block) % 8);
            }
        }
        let pages = pages.iter().map(|page| append(page)).collect::<Result<_>>()?;
        Ok(Self { blocks: numbers, pages, has_neighbours_together: true })
    }

    pub fn is_well_formed(&self, blocks: usize) -> bool {
        !self.pages.is_empty() && self.blocks.iter().all(|&block| (block as usize) < blocks)
    }

    /// The pages that [`Self::rule_out`] will read for some members, if these ascending blocks are the candidates.
    pub fn pages_for<'a>(&'a self, members: &'a [i64], blocks: &[u32]) -> impl Iterator<Item = Extent> + 'a {
        let has_candidate = self.blocks.iter().any(|block| blocks.binary_search(block).is_ok());
        let mut is_wanted = vec![false; self.pages.len()];
        for &member in members.iter().filter(|_| has_candidate) {
            is_wanted[self.hash_of(member).page(self.pages.len())] = true;
        }
        self.pages.iter().zip(is_wanted).filter_map(|(page, is_wanted)| is_wanted.then_some(*page))
    }

    fn hash_of(&self, member: i64) -> Hash {
        if self.has_neighbours_together { Hash::of(member) } else { Hash::alone(member) }
    }

    /// Clears the flags of the stripe's blocks that hold none of some members. There is a flag for each block of the file.
    pub fn rule_out(&self, file: &dyn FileBytes, members: &[i64], is_candidate: &mut [bool]) -> Result<()> {
        if !self.blocks.iter().any(|&block| is_candidate[block as usize]) {
            return Ok(());
        }
        let mut hashes: Vec<Hash> = members.iter().map(|&member| self.hash_of(member)).collect();
        hashes.sort_unstable_by_key(|hash| hash.0);
        let pages = self.pages.len();
        let mut may_hold = vec![false; self.blocks.len()];
        for in_page in hashes.chunk_by(|a, b| a.page(pages) == b.page(pages)) {
            let page = self.pages[in_page[0].page(pages)].read(file)?;
            find(&page, in_page, &mut may_hold).ok_or_else(ill_formed)?;
        }
        self.blocks.iter().zip(may_hold).for_each(|(&block, may_hold)| is_candidate[block as usize] &= may_hold);
        Ok(())
    }
}

fn page_bytes(entries: usize, blocks: usize) -> usize {
    (17 * entries + blocks).div_ceil(8)
}

/// Sets the flag of each block for which a page lists one of some fingerprints. `None` if the page is ill-formed.
fn find(page: &[u8], hashes: &[Hash], may_hold: &mut [bool]) -> Option<()> {
    let mut is_sought = [0u8; 1 << 13];
    let bit_of =
        |fingerprint: [u8; 2]| (usize::from(u16::from_le_bytes(fingerprint) >> 3), 1u8 << (fingerprint[0] & 7));
    hashes.iter().map(|hash| bit_of(hash.fingerprint())).for_each(|(byte, bit)| is_sought[byte] |= bit);
    let is_match = |(byte, bit): (usize, u8)| is_sought[byte] & bit != 0;
    let entries = (8 * page.len()).checked_sub(may_hold.len())? / 17;
    let (fingerprints, ends) = page.split_at_checked(2 * entries)?;
    let matches = fingerprints.as_chunks().0.iter().enumerate().filter(|(_, listed)| is_match(bit_of(**listed)));
    let mut zeros = (0..8 * ends.len()).filter(|bit| ends[bit / 8] >> (bit % 8) & 1 == 0).enumerate();
    for (entry, _) in matches {
        let (_, bit) = zeros.find(|(number, _)| *number == entry)?;
        *may_hold.get_mut(bit - entry)? = true;
    }
    Some(())
}
