//! `tid`, the type of `ctid`, which names one stored row.
//!
//! A row is named by its segment, its file and its place there. No file id is used twice, so a row that has been
//! compacted or moved leaves its name to no other. That takes 128 bits, but PostgreSQL's clients hold a `tid` in 48: a
//! block and an offset. So a client is given a *short* one, whose block is an alias that its session remembers.
//!
//! Invariant: the leader gives each alias to one session, and a session refuses one that is not its own.

use std::fmt;

use crate::{Result, SegmentId, SqlError, SqlState};

/// DuckDB reads both parts as signed numbers, and to PostgreSQL an offset of zero means no row.
const ROWS_PER_BLOCK: u32 = i16::MAX as u32;
/// So many blocks hold rows, and as many lie before them. A table's `relpages` seldom reaches them, so of the ranges into
/// which a client cuts a parallel scan, all but the last are ruled out without a read.
const BLOCKS: u32 = 1 << 30;
/// How many aliases a cluster has, for its whole life.
pub const ALIAS_NUMBERS: u32 = BLOCKS;
/// Enough for two billion rows.
const MAX_ALIASES: usize = 1 << 16;
/// 2⁶⁴ divided by the golden ratio. Its first multiples are spread evenly, however many are taken.
const SCATTER: u64 = 0x9e37_79b9_7f4a_7c15;

/// Its bytes sort as its fields do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tid {
    block: u32,
    offset: u16,
    /// One more than the segment's number, or zero in a short one.
    segment: u16,
    file: u64,
}

impl Tid {
    pub const BYTES: usize = 16;
    pub const SHORT_BYTES: usize = 6;
    /// Every row's lies between these.
    pub const BOUNDS: [Tid; 2] = [Tid::short(BLOCKS, 0), Tid::short(2 * BLOCKS, 0)];

    const fn short(block: u32, offset: u16) -> Tid {
        Tid { block, offset, segment: 0, file: 0 }
    }

    /// A file's blocks begin at a scattered place, so that as a rule its rows sort together.
    pub fn of_row(segment: SegmentId, file: u64, row: u32) -> Tid {
        let first = scattered(file.wrapping_mul(SCATTER).rotate_left(32) ^ u64::from(segment.0));
        let block = BLOCKS + (first + row / ROWS_PER_BLOCK) % BLOCKS;
        Tid { block, offset: (row % ROWS_PER_BLOCK) as u16 + 1, segment: segment.0 + 1, file }
    }

    pub fn is_short(self) -> bool {
        self.segment == 0
    }

    /// What all the rows of its block have in common.
    pub fn block(self) -> Tid {
        Tid { offset: 0, ..self }
    }

    pub fn shortened(self, alias: u32) -> Tid {
        Tid::short(alias, self.offset)
    }

    pub fn to_bytes(self) -> [u8; Tid::BYTES] {
        let high = u64::from(self.block) << 32 | u64::from(self.offset) << 16 | u64::from(self.segment);
        (u128::from(high) << 64 | u128::from(self.file)).to_be_bytes()
    }

    /// Missing bytes are zeros, as they are in a short one.
    pub fn from_bytes(bytes: &[u8]) -> Tid {
        let bits = u128::from_be_bytes(std::array::from_fn(|at| bytes.get(at).copied().unwrap_or(0)));
        Tid { block: (bits >> 96) as u32, offset: (bits >> 80) as u16, segment: (bits >> 64) as u16, file: bits as u64 }
    }

    pub fn parse(text: &str) -> Option<Tid> {
        let mut parts = text.trim().strip_prefix('(')?.strip_suffix(')')?.split(',').map(str::trim);
        let short = Tid::short(parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
        let Some(segment) = parts.next() else { return Some(short) };
        let segment = segment.parse::<u16>().ok()?.checked_add(1)?;
        let file = parts.next()?.parse().ok()?;
        parts.next().is_none().then_some(Tid { segment, file, ..short })
    }
}

impl fmt::Display for Tid {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.segment.checked_sub(1) {
            None => write!(f, "({},{})", self.block, self.offset),
            Some(segment) => write!(f, "({},{},{segment},{})", self.block, self.offset, self.file),
        }
    }
}

/// A number below 2³⁰. Of any *n* seeds in a row, no two come within 2³⁰ / 3*n* of each other.
pub fn scattered(seed: u64) -> u32 {
    (seed.wrapping_mul(SCATTER) >> 34) as u32
}

/// The blocks whose rows one client has been shown, by their aliases. Cheap to clone.
#[derive(Clone, Debug, Default)]
pub struct TidAliases(imbl::OrdMap<u32, (u32, u16, u64)>);

crate::declare_format!(newtype TidAliases(imbl::OrdMap<u32, (u32, u16, u64)>));

impl TidAliases {
    /// Makes the block's alias of a number that the leader gave out, unless that is in use. Below cluster version 5, numbers
    /// come round.
    pub fn add(&mut self, block: Tid, number: u32) -> Result<Option<u32>> {
        if self.0.len() == MAX_ALIASES {
            let message = format!("a session may be shown the ctid of rows in at most {MAX_ALIASES} blocks");
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
                .hint("Select ctid::text instead, or run DISCARD ALL to forget those that were shown."));
        }
        let alias = BLOCKS + number % BLOCKS;
        let meant = (block.block, block.segment, block.file);
        Ok((*self.0.entry(alias).or_insert(meant) == meant).then_some(alias))
    }

    /// Undoes [`Tid::shortened`]. One that could be no row's, such as `(0,1)`, stays as it is.
    pub fn expand(&self, tid: Tid) -> Result<Tid> {
        if !tid.is_short() || tid.offset == 0 || tid.block / BLOCKS != 1 {
            return Ok(tid);
        }
        let &(block, segment, file) = self.0.get(&tid.block).ok_or_else(|| {
            SqlError::new(SqlState::INVALID_PARAMETER_VALUE, format!("ctid {tid} was not read by this session"))
                .hint("Select ctid::text for a form that every session accepts.")
        })?;
        Ok(Tid { block, offset: tid.offset, segment, file })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_alias_names_nothing_in_another_session_though_the_blocks_have_one_number() {
        let first = Tid::of_row(SegmentId(3), 7, 40_000);
        let [(one, short), (other, _)] = [first, Tid { file: 8, ..first }].map(|tid| {
            let mut aliases = TidAliases::default();
            let alias = aliases.add(tid.block(), tid.file as u32).unwrap().unwrap();
            (aliases, tid.shortened(alias))
        });
        assert_eq!(one.expand(short), Ok(first));
        assert!(other.expand(short).is_err());
    }

    #[test]
    fn terms_number_their_aliases_far_apart() {
        for terms in [2, 10, 145, 1000] {
            let mut starts: Vec<_> = (0..terms).map(|term| scattered(5 + term)).collect();
            starts.sort();
            starts.push(starts[0] + BLOCKS);
            assert!(starts.windows(2).all(|pair| pair[1] - pair[0] > BLOCKS / (3 * terms as u32)));
        }
    }

    #[test]
    fn a_session_keeps_its_aliases_when_their_numbers_come_round_or_it_runs_out() {
        let of_file = |file: u32| Tid::of_row(SegmentId(0), file.into(), 0);
        let mut aliases = TidAliases::default();
        let most = MAX_ALIASES as u32;
        let mut add = |file, number| aliases.add(of_file(file).block(), number);
        assert_eq!([add(0, 0), add(1, BLOCKS)], [Ok(Some(BLOCKS)), Ok(None)]);
        assert!((1..most).all(|file| add(file, file) == Ok(Some(BLOCKS + file))));
        assert_eq!(add(most, most).unwrap_err().state, SqlState::PROGRAM_LIMIT_EXCEEDED);
        assert!((0..most).all(|file| aliases.expand(of_file(file).shortened(BLOCKS + file)) == Ok(of_file(file))));
    }
}
