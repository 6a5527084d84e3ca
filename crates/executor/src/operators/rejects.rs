//! Counts and records the rows that a load leaves out.
//!
//! Invariant: the record is written as part of the load's own statement, so both commit or neither does. A segment
//! knows only its own count; the coordinator holds the sum against the limit again at the end.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use copy::{FileYield, FileYields, Rejection};
use model::{Batch, Result, Value};
use parking_lot::Mutex;
use plan::logical::CopyIn;
use plan::physical::Node;
use plan::{CopyOrigin, RejectLimit, RejectLog};

use crate::operators::appender::Appender;
use crate::operators::write::Target;
use crate::worker::meter::Meter;
use crate::worker::site::SiteContext;

/// An error may quote a value of any length.
const MESSAGE_BYTES: usize = 1000;
/// A quote that is never closed makes a row of megabytes.
const RAW_BYTES: usize = 64 << 10;

pub struct Rejects {
    limit: RejectLimit,
    meter: Arc<Meter>,
    /// Of all the job's nodes.
    total: Arc<AtomicU64>,
    log: Option<Appender>,
    table: String,
    began: i64,
    /// `None` unless a COPY reads files.
    yields: Option<Arc<Mutex<Option<FileYields>>>>,
    has_rejected_in_piece: bool,
}

impl Rejects {
    /// `None` if the load must fail at its first bad row.
    pub fn new(local: &SiteContext, node: &Node, copy: &CopyIn) -> Result<Option<Self>> {
        let Some(policy) = &copy.rejects else { return Ok(None) };
        let open = |log: &RejectLog| {
            let columns = log.columns.iter().zip(RejectLog::COLUMNS).map(|(number, (_, ty))| (*number, ty)).collect();
            Target::new(local).map(|target| Appender::new(target, log.storage, columns, &local.meter(node).memory))
        };
        Ok(Some(Self {
            limit: policy.limit,
            meter: local.meter(node),
            total: local.rejected.clone(),
            log: policy.log.as_ref().map(open).transpose()?,
            table: copy.table_name.clone(),
            began: local.context.statement_start,
            yields: matches!(copy.origin, CopyOrigin::Files { .. }).then(|| local.file_yields.clone()),
            has_rejected_in_piece: false,
        }))
    }

    pub fn add(&mut self, Rejection { file, line, column, raw, rows, error }: Rejection) -> Result<()> {
        let message = &error.message[..error.message.floor_char_boundary(MESSAGE_BYTES)];
        self.has_rejected_in_piece = true;
        self.total.fetch_add(rows, Relaxed);
        self.limit.check(self.meter.rejected.fetch_add(rows, Relaxed) + rows, None).map_err(|reached| {
            reached.detail(format!("Last error was: {message}")).context(error.context.clone().unwrap_or_default())
        })?;
        let Some(log) = &mut self.log else { return Ok(()) };
        let text = |text: Option<&str>| text.map_or(Value::Null, |text| Value::Text(text.replace('\0', "\u{fffd}")));
        let raw = raw.map(|raw| String::from_utf8_lossy(&raw[..raw.len().min(RAW_BYTES)]));
        let row = vec![
            Value::Int(self.began.into()),
            text(Some(&self.table)),
            text(file),
            Value::Int(line.into()),
            text(column),
            text(Some(error.state.as_str())),
            text(Some(message)),
            text(raw.as_deref()),
        ];
        log.write(&Batch::from_rows(&RejectLog::COLUMNS.map(|(_, ty)| ty.layout()), &[row]))
    }

    /// Notes how many good rows a piece of text or a batch of Parquet gave.
    pub fn end_piece(&mut self, file: &str, rows: usize) {
        let has_rejected_piece = std::mem::take(&mut self.has_rejected_in_piece) && rows == 0;
        if let Some(yields) = &self.yields {
            yields.lock().get_or_insert_default().add(file, FileYield { rows: rows as u64, has_rejected_piece });
        }
    }

    pub fn finish(self) -> Result<()> {
        self.log.map_or(Ok(()), |mut log| log.finish())
    }
}
