//! Cuts a scan down to a few blocks, from which the selectivity of its filters can be estimated.

use std::sync::atomic::Ordering::Relaxed;

use model::Result;

use super::{Queue, QueuedFile, Scan, rows_of};
use crate::footer_cache::PartialFooter;

impl Scan {
    /// Keeps up to `blocks` evenly spaced blocks, of which the first is `offset` of the way through its share of the rows.
    /// Returns about how many rows they stand for: those of the whole scan that zones do not rule out.
    ///
    /// It fails if the scan has been read from.
    pub fn keep_sample(&self, blocks: usize, offset: f64) -> Result<u64> {
        assert!((0.0..1.0).contains(&offset));
        let queue = &mut *self.queue_to_arrange().ok_or_else(super::restricted_too_late)?;
        let spacing = queue.rows as f64 / blocks as f64;
        let mut sample = Queue::default();
        let mut population = 0.0;
        let mut point = offset * spacing;
        for mut queued in std::mem::take(&mut queue.files) {
            let rows = queued.rows as f64;
            while point < rows {
                let file = &self.files[queued.position];
                let stored = self.stored_positions(file)?;
                let footer = PartialFooter::load(file, &stored)?;
                self.choose_blocks(&mut queued, &footer, &stored);
                population += spacing * queued.rows as f64 / rows;
                let possible = queued.blocks.get_or_insert_default();
                if let Some(&block) = possible.get((point / rows * possible.len() as f64) as usize) {
                    let rows = rows_of(&footer, &[block]);
                    sample.files.push_back(QueuedFile {
                        position: queued.position,
                        blocks: Some([block].into()),
                        best_rank: queued.best_rank,
                        is_probed: true,
                        rows,
                    });
                    sample.rows += rows;
                }
                point += spacing;
            }
            point -= rows;
        }
        self.rows_unread.store(sample.rows, Relaxed);
        *queue = sample;
        Ok(population as u64)
    }
}
