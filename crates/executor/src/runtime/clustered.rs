//! Groups a table that is stored in about the order of a key, without ever holding much of it.
//!
//! A window or a complete aggregate usually takes all of its input before it outputs anything, because any row may
//! belong with any other. But if the input is a scan, its zones may show that each range of one key lies in a few
//! blocks ([`KeyRanges`]). Then the operator's phase does nothing. When its rows are wanted, each worker reads a
//! range, finishes it while it is in cache, and outputs it: nothing is scattered, spilled or grouped twice.
//! Ranges grow with the table, since its disorder does. A long one may have to be divided, but a worker holds only that one.
//!
//! Each segment decides this alone. That is safe because a scan waits for nobody, whichever phase it runs in.

use std::sync::Arc;

use columnar::KeyRanges;
use futures::TryStreamExt;
use model::{Result, Rule};
use plan::physical::{Node, Operator};
use plan::{BreakerKind, Flow};

use crate::operator::InParts;
use crate::operators::{aggregate, window};
use crate::runtime::phases::{Phase, Sink};
use crate::runtime::reencode::Reencoding;
use crate::runtime::run::Run;
use crate::stream::{self, Rows};

/// With fewer rows than this expected on a site, the footers are not worth looking at.
const MIN_ROWS: f64 = 8192.0;
/// A range of up to so many rows is finished at once, and is always worth having.
const SHORT_RANGE_ROWS: u64 = 256 << 10;
/// Longer ones have their blocks read twice. That pays if the operator would otherwise hold so many times their rows.
const MIN_LONG_RANGES: usize = 4;
/// What a worker needs for a usual range. With less for each, it is better to have fewer of them.
const WORKER_BYTES: usize = 4 << 20;
/// And for a long one, for each row of its blocks. About half of those are in the range.
const BYTES_PER_BLOCK_ROW: usize = 4;

impl Run {
    /// The ranges by which this phase's sink can do without it, if there are any.
    pub fn key_ranges(&self, phase: &Phase) -> Result<Option<KeyRanges>> {
        let (Sink::Breaker(node, _), Operator::Scan(scan)) = (phase.sink, &phase.input.operator) else {
            return Ok(None);
        };
        let keys = match &node.operator {
            Operator::Window(window) => window.partition_by.iter().filter_map(|key| key.as_column()).collect(),
            Operator::Aggregate { keys, aggregates, .. } if aggregate::are_folds(aggregates) => keys.clone(),
            _ => Vec::new(),
        };
        let sites = f64::from(self.local.grid.size(phase.gang));
        if keys.is_empty()
            || !self.local.context.rules.is_enabled(Rule::ClusteredGrouping)
            || !self.local.grid.contains(phase.gang, self.local.here)
            || phase.input.estimated_rows / sites < MIN_ROWS
        {
            return Ok(None);
        }
        let scan = self.scan(phase.input, scan)?;
        // One worker has a whole range, so there must also be enough for each.
        let held_rows = ((node.estimated_rows / sites) as u64).min(scan.rows_left());
        let mut max_rows = SHORT_RANGE_ROWS.max(held_rows / MIN_LONG_RANGES.max(self.local.tasks.width()) as u64);
        let columns = phase.input.columns.iter().enumerate();
        let mut shortest = None;
        for (output, _) in columns.filter(|(_, column)| keys.iter().any(|key| key.id == column.id)) {
            let Some(ranges) = KeyRanges::new(&scan, output, max_rows)? else { continue };
            max_rows = ranges.most_rows();
            shortest = Some(ranges);
            if max_rows <= SHORT_RANGE_ROWS {
                break;
            }
        }
        Ok(shortest)
    }

    pub fn open_by_ranges(&self, node: &Node, ranges: &Arc<KeyRanges>, width: usize) -> Result<Vec<Rows>> {
        self.local.context.rules.record(Rule::ClusteredGrouping);
        let mut trial = self.local.meter(node).memory.metered().reservation();
        let most = width.min(ranges.ranges_left());
        let worker_bytes = WORKER_BYTES.max(BYTES_PER_BLOCK_ROW * ranges.most_rows() as usize);
        let workers = (2..=most).rev().find(|workers| trial.try_resize(2 * workers * worker_bytes)).unwrap_or(1);
        drop(trial);
        let setup = self.local.setup(node, workers);
        let worker = |worker: usize| {
            let mut operator: Box<dyn InParts> = match node.operator.properties().flow {
                Flow::Breaker(BreakerKind::Window) => window::in_parts(node, &setup)?,
                Flow::Breaker(BreakerKind::Aggregate) => aggregate::in_parts(node, &setup)?,
                flow => unreachable!("an operator whose flow is {flow:?} has no key ranges"),
            };
            let ranges = ranges.clone();
            let scan_meter = self.local.meter(&node.inputs[0]);
            let reencoding = Reencoding::of(&self.local, &node.inputs[0]);
            Ok(stream::generate(move |output| async move {
                while let Some((most_rows, cursor)) = ranges.claim() {
                    operator.expect(most_rows);
                    let rows = stream::scan(cursor);
                    let mut rows = scan_meter.watch(reencoding.apply(rows, (worker, ranges.ranges_left())));
                    while let Some(batch) = rows.try_next().await? {
                        operator.push(batch)?;
                    }
                    operator.end_part()?;
                    while let Some(batch) = operator.next()? {
                        output.emit(batch).await;
                    }
                }
                Ok(())
            }))
        };
        (0..workers).map(worker).collect()
    }
}
