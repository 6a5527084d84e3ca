//! Adds stored columns to rows that name them by a row id, and keeps the rows' order.
//!
//! Rows are taken a chunk at a time. A chunk's ids are sorted, so that each block is read once for it, and the values
//! are then put back in the order of the rows. The planner sorts rows by their ids first, unless they have an order.
//!
//! Invariant: a worker holds no more than [`MAX_BYTES`] and one block. A chunk that turns out larger is begun again
//! with fewer rows.

use arrow::array::{Array, AsArray, Int64Array, UInt32Array};
use arrow::datatypes::Int64Type;
use columnar::ScanCursor;
use futures::TryStreamExt;
use memory::Reservation;
use model::batch::{BATCH_BYTES, BATCH_ROWS};
use model::{Batch, Layout, Result, Value};
use plan::physical::{Fetch, Node};

use crate::rowset::block::{self, Widths};
use crate::rowset::columns::{position, positions};
use crate::stream::{self, Output, Rows};

pub const MAX_BYTES: usize = 2 * BATCH_BYTES;
const FIRST_CHUNK_ROWS: usize = 64;

/// `cursor` reads the plan's columns, in the plan's order.
pub fn fetch(node: &Node, plan: &Fetch, cursor: ScanCursor, held: Reservation, mut input: Rows) -> Result<Rows> {
    let mut available = node.inputs[0].column_ids();
    let row_id = position(plan.row_id.id, &available)?;
    available.extend(plan.columns.iter().map(|(column, _)| column.id));
    let outputs = positions(&node.columns, &available)?;
    let layouts = plan.columns.iter().map(|(column, _)| column.ty.layout()).collect();
    let mut fetcher = Fetcher { cursor, layouts, chunk_rows: FIRST_CHUNK_ROWS, held };
    Ok(stream::generate(move |output| async move {
        while let Some(mut rest) = input.try_next().await? {
            while rest.rows() > 0 {
                let chunk = rest.slice(0, fetcher.chunk_rows.min(rest.rows()));
                let ids = chunk.column(row_id).as_primitive::<Int64Type>();
                let Some((values, places)) = fetcher.read(ids, &output).await? else { continue };
                // A join may have repeated one long row many times.
                let widths = Widths::of(values.columns());
                let mut done = 0;
                while done < chunk.rows() {
                    let rows = widths.fitting(places.values()[done..].iter().map(|&at| at as usize), BATCH_BYTES);
                    let mut columns = chunk.slice(done, rows).into_columns();
                    columns.extend(values.take(&places.slice(done, rows))?.into_columns());
                    output.emit(Batch::new(columns, rows).project(&outputs)).await;
                    done += rows;
                }
                rest = rest.slice(done, rest.rows() - done);
            }
        }
        Ok(())
    }))
}

struct Fetcher {
    cursor: ScanCursor,
    layouts: Vec<Layout>,
    /// As many rows as are expected to take half of [`MAX_BYTES`].
    chunk_rows: usize,
    held: Reservation,
}

impl Fetcher {
    /// Returns the rows that these ids name, each once, and the place of each id's row among them. An outer join's NULL
    /// names a row of NULLs. Returns `None`, and shortens the chunk, if the rows are too large.
    async fn read(&mut self, ids: &Int64Array, output: &Output) -> Result<Option<(Batch, UInt32Array)>> {
        let mut sorted: Vec<i64> = ids.iter().flatten().collect();
        sorted.sort_unstable();
        sorted.dedup();
        let mut pieces = Vec::new();
        let mut done = 0;
        let mut bytes = 0;
        while done < sorted.len() {
            let piece = std::future::poll_fn(|context| self.cursor.poll_fetch(&sorted[done..], context)).await?;
            done += piece.rows();
            if bytes + piece.flat_bytes() > MAX_BYTES && done > 1 {
                self.chunk_rows = done / 2;
                return Ok(None);
            }
            let piece = block::owned(&piece)?;
            bytes += piece.held_bytes();
            self.held.require(bytes)?;
            pieces.push(piece);
            output.still_working().await;
        }
        if ids.null_count() > 0 {
            pieces.push(Batch::from_rows(&self.layouts, &[vec![Value::Null; self.layouts.len()]]));
        }
        let fitting = ids.len() * (MAX_BYTES / 2) / bytes.max(1);
        self.chunk_rows = fitting.clamp(1, BATCH_ROWS.min(2 * self.chunk_rows));
        let place = |id: Option<i64>| id.map_or(sorted.len(), |id| sorted.partition_point(|&other| other < id)) as u32;
        Ok(Some((block::concat(pieces)?, UInt32Array::from_iter_values(ids.iter().map(place)))))
    }
}
