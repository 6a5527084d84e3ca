//! Packs a column's entries in a footer to about a third of their size, each field as a sequence of integers.
//!
//! Checksums are stored as they are, which also bounds what an ill-formed footer can make a reader allocate.

use crate::encoding::{SLACK, decode_integers, encode_integers};
use crate::file::Extent;
use crate::footer::BlockEntry;
use crate::zone::Zone;

pub(crate) fn pack(blocks: &[BlockEntry]) -> Vec<u8> {
    let mut bytes: Vec<u8> = blocks.iter().flat_map(|block| block.extent.checksum.to_le_bytes()).collect();
    let mut end = 0;
    let fields = blocks.iter().map(|&BlockEntry { zone, extent }| {
        let gap = extent.offset.wrapping_sub(std::mem::replace(&mut end, extent.end()));
        [zone.min, zone.max, zone.nulls.into(), gap.into(), extent.length.into()]
    });
    let fields: Vec<[i64; 5]> = fields.collect();
    for field in 0..5 {
        encode_integers(&fields.iter().map(|block| block[field]).collect::<Vec<_>>(), &mut bytes);
    }
    bytes
}

/// `None` if the bytes are ill-formed.
pub(crate) fn unpack(packed: &[u8], blocks: usize) -> Option<Vec<BlockEntry>> {
    let (checksums, rest) = packed.split_at_checked(blocks.checked_mul(4)?)?;
    let rest = [rest, &[0; SLACK]].concat();
    let input = &mut &*rest;
    let mut field = || decode_integers(input, blocks);
    let [mins, maxes, nulls, gaps, lengths] = [field()?, field()?, field()?, field()?, field()?];
    let mut end = 0u32;
    let entry = |(block, checksum): (usize, &[u8; 4])| {
        let offset = end.wrapping_add(gaps[block] as u32);
        let length = lengths[block] as u32;
        end = offset.wrapping_add(length);
        BlockEntry {
            zone: Zone { min: mins[block], max: maxes[block], nulls: nulls[block] as u32 },
            extent: Extent { offset, length, checksum: u32::from_le_bytes(*checksum) },
        }
    };
    Some(checksums.as_chunks().0.iter().enumerate().map(entry).collect())
}

/// The number of blocks, and then the rows of each. Those are mostly equal, and then take next to nothing.
pub(crate) fn pack_starts(block_starts: &[u32]) -> Vec<u8> {
    let rows: Vec<i64> = block_starts.windows(2).map(|ends| i64::from(ends[1] - ends[0])).collect();
    let mut bytes = (rows.len() as u32).to_le_bytes().to_vec();
    if !rows.is_empty() {
        encode_integers(&rows, &mut bytes);
    }
    bytes
}

/// `None` if the bytes are ill-formed, or tell of too many blocks.
pub(crate) fn unpack_starts(packed: &[u8], most_blocks: usize) -> Option<Vec<u32>> {
    let (blocks, rest) = packed.split_first_chunk()?;
    let blocks = Some(u32::from_le_bytes(*blocks) as usize).filter(|&blocks| blocks <= most_blocks)?;
    let mut starts = vec![0u32];
    if blocks > 0 {
        let rest = [rest, &[0; SLACK]].concat();
        for (block, &rows) in decode_integers(&mut &*rest, blocks)?.iter().enumerate() {
            starts.push(starts[block].checked_add(rows.try_into().ok()?)?);
        }
    }
    Some(starts)
}
