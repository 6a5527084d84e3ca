//! Lets a scan read its blocks in another order than that in which they are stored.
//!
//! What a scan has yet to read is a few [`Stretch`]es of the table, which it reads in turn. At first there is one. To
//! *jump* to a block, the scan cuts its stretch in two there, and wraps around to the first part when all else is read.
//!
//! Invariant: the stretches do not overlap, and each block that is queued lies in one of them, in their order.

use std::collections::VecDeque;

use model::Result;
use plan::{BlockAddress, MAX_STRETCHES, Stretch};

use super::{Queue, QueuedFile, Scan, rows_of};
use crate::footer_cache::PartialFooter;

impl QueuedFile {
    pub(super) fn next_block(&self) -> BlockAddress {
        BlockAddress { file: self.position as u32, block: self.blocks.iter().flatten().next().copied().unwrap_or(0) }
    }
}

impl Queue {
    /// The stretches that have not been handed out, in their order. The first starts at the next block.
    pub(super) fn unread(&self) -> Vec<Stretch> {
        let Some(next) = self.files.front().map(QueuedFile::next_block) else { return Vec::new() };
        let all = if self.stretches.is_empty() { &[Stretch::WHOLE_TABLE][..] } else { &self.stretches };
        let mut unread: Vec<_> = all.iter().copied().skip_while(|stretch| !stretch.contains(next)).collect();
        unread[0].start = next;
        unread
    }
}

impl Scan {
    /// Goes on from this block. Returns false if it has been handed out or is next, or if the scan may jump no more.
    pub(super) fn jump_to(&self, queue: &mut Queue, target: BlockAddress) -> Result<bool> {
        let mut stretches = queue.unread();
        let Some(cut) = stretches.iter().position(|stretch| stretch.contains(target)) else { return Ok(false) };
        if stretches.len() == MAX_STRETCHES || stretches[0].start == target {
            return Ok(false);
        }
        let end = std::mem::replace(&mut stretches[cut].end, target);
        stretches.insert(cut + 1, Stretch { start: target, end });
        stretches.rotate_left(cut + 1);
        stretches.retain(|stretch| stretch.start < stretch.end);
        self.keep_stretches(queue, stretches)?;
        Ok(true)
    }

    /// Leaves only these stretches in the queue, in this order. Each must lie within one of those that it had.
    pub(super) fn keep_stretches(&self, queue: &mut Queue, stretches: Vec<Stretch>) -> Result<()> {
        let mut files = VecDeque::new();
        for stretch in &stretches {
            for queued in &queue.files {
                files.extend(self.part_in(queued, *stretch)?);
            }
        }
        let rows: u64 = files.iter().map(|queued| queued.rows).sum();
        self.give_up(queue, queue.rows - rows);
        queue.files = files;
        queue.stretches = stretches;
        Ok(())
    }

    /// Reads the file's footer if the stretch has only a part of it.
    fn part_in(&self, queued: &QueuedFile, stretch: Stretch) -> Result<Option<QueuedFile>> {
        let address = |block| BlockAddress { file: queued.position as u32, block };
        let first = address(0);
        let last = address(u32::MAX);
        if last < stretch.start || first >= stretch.end {
            return Ok(None);
        }
        let mut part = queued.clone();
        if !(stretch.contains(first) && stretch.contains(last)) {
            let file = &self.files[queued.position];
            let stored = self.stored_positions(file)?;
            let footer = PartialFooter::load(file, &stored)?;
            self.choose_blocks(&mut part, &footer, &stored);
            let blocks = part.blocks.get_or_insert_default();
            blocks.retain(|&block| stretch.contains(address(block)));
            part.rows = rows_of(&footer, blocks.make_contiguous());
        }
        Ok(Some(part).filter(|part| part.rows > 0))
    }
}
