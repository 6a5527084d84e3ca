//! `tid`, the type of `ctid`, which names one stored row.
//!
//! A row is named by its segment, its file and its place there. No file id is used twice, so a row that has been
//! compacted or moved leaves its name to no other. That takes 128 bits, but PostgreSQL's clients hold a `tid` in 48: a
//! block and an offset. So a client is given a *short* one, whose block is an alias that its session remembers.
//!
//! Invariant: a session never gives one alias to two blocks, and refuses an alias that it has not given out.

use std::fmt;

use crate::{Result, SegmentId, SqlError, SqlState};

/// DuckDB reads both parts as signed numbers, and to PostgreSQL an offset of zero means no row.
const ROWS_PER_BLOCK: u32 = i16::MAX as u32;
/// So many blocks hold rows, and as many lie before them. A table's `relpages` seldom reaches them, so of the ranges into
/// which a client cuts a parallel scan, all but the last are ruled out without a read.
const BLOCKS: u32 = 1 << 30;
/// Enough for two billion rows.
const MAX_ALIASES: usize = 1 << 16;

/// Its bytes sort as its fields do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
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

    /// A file's blocks begin at a scattered place, so that few of them need an alias other than their own number.
    pub fn of_row(segment: SegmentId, file: u64, row: u32) -> Tid {
        const SCATTER: u64 = 0x9e37_79b9_7f4a_7c15;
        let scattered = (file.wrapping_mul(SCATTER).rotate_left(32) ^ u64::from(segment.0)).wrapping_mul(SCATTER);
        let block = BLOCKS + ((scattered >> 34) as u32 + row / ROWS_PER_BLOCK) % BLOCKS;
        Tid { block, offset: (row % ROWS_PER_BLOCK) as u16 + 1, segment: segment.0 + 1, file }
    }

    pub fn is_short(self) -> bool {
        self.segment == 0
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

/// The blocks whose rows one client has been shown, by their aliases. Cheap to clone.
#[derive(Clone, Debug, Default)]
pub struct TidAliases(imbl::OrdMap<u32, (u32, u16, u64)>);

crate::declare_format!(newtype TidAliases(imbl::OrdMap<u32, (u32, u16, u64)>));

impl TidAliases {
    /// About what it takes in memory.
    pub fn bytes(&self) -> usize {
        64 * self.0.len()
    }

    pub fn shorten(&mut self, tid: Tid) -> Result<Tid> {
        if tid.is_short() {
            return Ok(tid);
        }
        let meant = (tid.block, tid.segment, tid.file);
        let mut alias = BLOCKS + tid.block % BLOCKS;
        while let Some(known) = self.0.get(&alias) {
            if *known == meant {
                return Ok(Tid::short(alias, tid.offset));
            }
            alias = BLOCKS + (alias + 1) % BLOCKS;
        }
        if self.0.len() == MAX_ALIASES {
            let message = format!("a session may be shown the ctid of rows in at most {MAX_ALIASES} blocks");
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
                .hint("Select ctid::text instead, or run DISCARD ALL to forget those that were shown."));
        }
        self.0.insert(alias, meant);
        Ok(Tid::short(alias, tid.offset))
    }

    /// Undoes [`TidAliases::shorten`]. One that could be no row's, such as `(0,1)`, stays as it is.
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
    fn blocks_with_the_same_number_get_different_aliases() {
        let first = Tid::of_row(SegmentId(3), 7, 40_000);
        let twin = Tid { file: 8, ..first };
        let mut aliases = TidAliases::default();
        let short = [first, twin].map(|tid| aliases.shorten(tid).unwrap());
        assert_eq!(short.map(|tid| aliases.expand(tid).unwrap()), [first, twin]);
        assert!(TidAliases::default().expand(short[0]).is_err());
    }

    #[test]
    fn a_session_that_has_run_out_of_aliases_keeps_those_that_it_has() {
        let of_file = |file| Tid::of_row(SegmentId(0), file as u64, 0);
        let mut aliases = TidAliases::default();
        let short: Vec<_> = (0..MAX_ALIASES).map(|file| aliases.shorten(of_file(file)).unwrap()).collect();
        assert_eq!(aliases.shorten(of_file(MAX_ALIASES)).unwrap_err().state, SqlState::PROGRAM_LIMIT_EXCEEDED);
        assert!(short.into_iter().enumerate().all(|(file, tid)| aliases.expand(tid) == Ok(of_file(file))));
    }
}
