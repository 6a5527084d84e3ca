//! The thread that writes the log.
//!
//! Whoever changes the state queues a record and carries on, so a heartbeat or a scan never waits for the disk, and
//! all the transactions that prepare during one flush share the next.
//!
//! Invariant: records reach the disk in the order in which they were queued, and [`Progress`] never passes the disk.

use std::borrow::{Borrow, Cow};
use std::fs::{self, File, OpenOptions};
use std::io::{self, BufWriter, ErrorKind, Seek, SeekFrom, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use model::{CommitNumber, Result, SqlError};
use tokio::sync::watch;

use crate::log::{End, Record};
use crate::recovery::{Checkpoint, Extent};
use crate::{Files, Settings, disk};

/// A record that nobody waits for is held this long, in the hope of sharing a flush.
const LINGER: Duration = Duration::from_millis(100);
/// Records are flushed in steps of this size, so that a long checkpoint or write set is not taken for a stuck disk.
const STEP_BYTES: u64 = 16 << 20;
const RETRY_WHEN_FULL: Duration = Duration::from_millis(200);
/// How long a log is not due for a rewrite, after there was no room for one.
const REWRITE_PUT_OFF_FOR: Duration = Duration::from_secs(10);

pub(crate) enum Work {
    Append(Record),
    /// Replaces the whole log.
    Rewrite(Checkpoint),
    /// The same with records that say nothing new, so that it can be left undone.
    RewriteIfRoom(Checkpoint),
    /// A rewrite for which there was no room.
    PutOff,
}

struct Job {
    work: Work,
    applied: CommitNumber,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Progress {
    pub jobs_flushed: u64,
    pub durable: CommitNumber,
    /// The inode of the log, and how far it has been flushed.
    pub flushed: (u64, End),
    pub busy_since: Option<Instant>,
    pub is_due_for_rewrite: bool,
    /// The sum of all the steps in which long checkpoints and write sets have been flushed.
    pub stepped_bytes: u64,
    /// The last write's error. A full disk is retried, and success clears the error. Any other error ends the thread.
    pub error: Option<SqlError>,
}

pub(crate) struct LogWriter {
    queue: Option<mpsc::Sender<Job>>,
    thread: Option<JoinHandle<()>>,
    pub jobs_queued: u64,
}

impl LogWriter {
    /// Carries on the log at `path` from `extent`, or else begins a new one with `checkpoint`.
    pub fn open(
        path: &Path,
        from: Result<Extent, Checkpoint>,
        applied: CommitNumber,
        files: Arc<Files>,
        settings: &Settings,
    ) -> Result<(LogWriter, LogTask)> {
        let Settings { short_tail_bytes, part_bytes, .. } = *settings;
        let mut log = match from {
            Ok(extent) => OpenLog::new(path, OpenOptions::new().write(true).open(path)?, extent, part_bytes)?,
            Err(checkpoint) => OpenLog::create(path, &checkpoint, part_bytes, &files, &|_| {})?,
        };
        // The last process may have written records without flushing them, and they are about to be called durable.
        log.cut_to_end()?;
        files.disk().flush(&log.file)?;
        let (queue, jobs) = mpsc::channel();
        let flushed = (log.inode, log.extent.end);
        let progress = watch::Sender::new(Progress { durable: applied, flushed, ..Progress::default() });
        let task = LogTask { log, jobs, batch: Vec::new(), progress, files, short_tail_bytes, put_off_at: None };
        Ok((LogWriter { queue: Some(queue), thread: None, jobs_queued: 0 }, task))
    }

    pub fn run_in_background(&mut self, task: LogTask) -> io::Result<()> {
        self.thread = Some(std::thread::Builder::new().name("log".into()).spawn(|| task.run())?);
        Ok(())
    }

    /// Queues work for the log's thread. Once the work is flushed, every commit up to `applied` is durable.
    pub fn queue(&mut self, work: Work, applied: CommitNumber) {
        self.jobs_queued += 1;
        // If the thread has ended, `Progress` tells those who wait.
        let _ = self.queue.as_ref().map(|queue| queue.send(Job { work, applied }));
    }
}

impl Drop for LogWriter {
    fn drop(&mut self) {
        self.queue = None;
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

/// Writes what has been queued. A thread runs it, except in a simulation.
pub struct LogTask {
    log: OpenLog,
    jobs: mpsc::Receiver<Job>,
    /// The jobs that have been taken from the queue, and not yet flushed.
    batch: Vec<Job>,
    progress: watch::Sender<Progress>,
    files: Arc<Files>,
    short_tail_bytes: u64,
    put_off_at: Option<Instant>,
}

impl LogTask {
    /// Writes and flushes the next `most` jobs, unless the last batch has to be tried again. That may be done only if
    /// it failed for lack of space.
    pub fn write_some(&mut self, most: usize) -> io::Result<()> {
        if self.batch.is_empty() {
            self.batch.extend(self.jobs.try_iter().take(most));
        }
        if self.batch.is_empty() { Ok(()) } else { self.write_batch() }
    }

    pub(crate) fn progress(&self) -> watch::Receiver<Progress> {
        self.progress.subscribe()
    }

    fn run(mut self) {
        while let Some(batch) = next_batch(&self.jobs) {
            self.batch = batch;
            while let Err(error) = self.write_batch() {
                let is_full = matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded);
                if !is_full || self.progress.is_closed() {
                    return;
                }
                std::thread::sleep(RETRY_WHEN_FULL);
            }
        }
    }

    /// Each is decided only once. If a batch that is tried again left out a rewrite that it had made, it would append
    /// what the new log already has.
    fn decide_on_rewrites(&mut self) {
        for job in &mut self.batch {
            let Work::RewriteIfRoom(records) = &mut job.work else { continue };
            let records = std::mem::take(records);
            let has_room = self.log.has_room_for(&records.records);
            self.put_off_at = (!has_room).then(Instant::now);
            job.work = if has_room { Work::Rewrite(records) } else { Work::PutOff };
        }
    }

    fn write_batch(&mut self) -> io::Result<()> {
        debug_assert!(
            self.batch.iter().all(|job| job.applied >= self.progress.borrow().durable),
            "the last durable commit never moves backwards"
        );
        self.progress.send_modify(|progress| progress.busy_since = progress.busy_since.or(Some(Instant::now())));
        self.decide_on_rewrites();
        let note_step = |bytes| {
            self.progress.send_modify(|progress| {
                progress.stepped_bytes += bytes;
                progress.busy_since = Some(Instant::now());
            });
        };
        if let Err(error) = self.log.write(&self.batch, &self.files, &note_step) {
            let kind = error.kind();
            self.progress.send_modify(|progress| progress.error = Some(error.into()));
            return Err(kind.into());
        }
        let batch = std::mem::take(&mut self.batch);
        let Extent { checkpoint_bytes, end } = self.log.extent;
        let is_long = end.offset - checkpoint_bytes > checkpoint_bytes.max(self.short_tail_bytes);
        self.progress.send_modify(|progress| {
            *progress = Progress {
                jobs_flushed: progress.jobs_flushed + batch.len() as u64,
                durable: batch.last().map_or(progress.durable, |job| job.applied),
                flushed: (self.log.inode, end),
                busy_since: None,
                is_due_for_rewrite: is_long && self.put_off_at.is_none_or(|at| at.elapsed() >= REWRITE_PUT_OFF_FOR),
                stepped_bytes: progress.stepped_bytes,
                error: None,
            };
        });
        Ok(())
    }
}

struct OpenLog {
    path: PathBuf,
    file: File,
    inode: u64,
    extent: Extent,
    part_bytes: usize,
}

impl OpenLog {
    fn new(path: &Path, file: File, extent: Extent, part_bytes: usize) -> io::Result<OpenLog> {
        Ok(OpenLog { path: path.to_owned(), inode: file.metadata()?.ino(), file, extent, part_bytes })
    }

    fn create(
        path: &Path,
        checkpoint: &Checkpoint,
        part_bytes: usize,
        files: &Files,
        note_step: &dyn Fn(u64),
    ) -> io::Result<OpenLog> {
        let draft = path.with_extension("new");
        let file = File::create(&draft)?;
        let mut end = End::default();
        let mut failure = None;
        let shelved = checkpoint.shelved.iter().flat_map(|shelved| shelved.parts());
        let shelved = shelved.map_while(|part| part.map_err(|error| failure = Some(error)).ok());
        let records =
            checkpoint.records.iter().map(Cow::Borrowed).chain(shelved.map(Record::PreparedPart).map(Cow::Owned));
        write_records(&file, &mut end, records, part_bytes, files, note_step)?;
        failure.map_or(Ok(()), |error| Err(io::Error::other(error.to_string())))?;
        // The old log is the only one until the new one is wholly on the disk.
        files.disk().flush(&file)?;
        fs::rename(&draft, path)?;
        // Otherwise a power cut could bring the old log back, without what is appended to the new.
        files.disk().flush_folder(path.parent().unwrap_or(path))?;
        OpenLog::new(path, file, Extent { checkpoint_bytes: end.offset, end }, part_bytes)
    }

    /// A checkpoint is measured only where there is no room for one as long as the log. Writing it meets any other error.
    fn has_room_for(&self, checkpoint: &[Record]) -> bool {
        let is_refused = |bytes| {
            disk::check_room_to_log(&self.path, bytes).is_err_and(|error| error.kind() == ErrorKind::StorageFull)
        };
        if !is_refused(self.extent.end.offset) {
            return true;
        }
        let mut end = End::default();
        checkpoint.iter().try_for_each(|record| end.write(&mut io::sink(), record)).is_err() || !is_refused(end.offset)
    }

    /// May be tried again after a failure: it then writes everything afresh, and trusts nothing that it wrote before.
    fn write(&mut self, batch: &[Job], files: &Files, note_step: &dyn Fn(u64)) -> io::Result<()> {
        let mut appended = Vec::new();
        for job in batch {
            match &job.work {
                Work::Append(record) => appended.push(record),
                Work::PutOff => {}
                Work::Rewrite(records) | Work::RewriteIfRoom(records) => {
                    self.check_name()?;
                    let created = OpenLog::create(&self.path, records, self.part_bytes, files, note_step);
                    // A draft that did not fit would keep every byte that the disk had left.
                    *self = created.inspect_err(|_| drop(fs::remove_file(self.path.with_extension("new"))))?;
                    appended.clear();
                }
            }
        }
        let mut end = self.extent.end;
        // This is the flush that makes a prepared transaction survive a power cut.
        match write_records(&self.file, &mut end, appended, self.part_bytes, files, note_step)
            .and_then(|()| files.disk().flush(&self.file))
        {
            Ok(()) => self.extent.end = end,
            Err(error) => return self.cut_to_end().and(Err(error)),
        }
        self.check_name()
    }

    /// Writes to a file that has lost its name would be acknowledged and lost. And a log that an operator has put in
    /// its place may hold more than this process knows, so it must be read by the next one and not replaced.
    fn check_name(&self) -> io::Result<()> {
        match self.path.metadata() {
            Ok(named) if named.ino() == self.inode => Ok(()),
            _ => Err(io::Error::other("the log has been removed or replaced")),
        }
    }

    fn cut_to_end(&mut self) -> io::Result<()> {
        self.file.set_len(self.extent.end.offset)?;
        self.file.seek(SeekFrom::Start(self.extent.end.offset)).map(drop)
    }
}

fn write_records(
    file: &File,
    end: &mut End,
    records: impl IntoIterator<Item = impl Borrow<Record>>,
    part_bytes: usize,
    files: &Files,
    note_step: &dyn Fn(u64),
) -> io::Result<()> {
    let mut out = BufWriter::with_capacity(64 << 10, file);
    let mut flushed_to = end.offset;
    let mut write = |record: &Record| {
        end.write(&mut out, record)?;
        if end.offset - flushed_to >= STEP_BYTES {
            out.flush()?;
            files.disk().flush(file)?;
            note_step(end.offset - flushed_to);
            flushed_to = end.offset;
        }
        io::Result::Ok(())
    };
    for record in records {
        let record = record.borrow();
        if let Record::Prepared(writes) = record
            && let Some(mut parts) = writes.parts(part_bytes)
        {
            parts.try_for_each(|part| write(&Record::PreparedPart(part)))?;
        } else {
            write(record)?;
        }
    }
    out.flush()
}

fn next_batch(jobs: &mpsc::Receiver<Job>) -> Option<Vec<Job>> {
    let mut batch = vec![jobs.recv().ok()?];
    let deadline = Instant::now() + LINGER;
    let can_wait = |job: &Job| {
        matches!(job.work, Work::Append(Record::Committed { .. } | Record::Dropped { .. } | Record::Retired(_)))
    };
    while batch.last().is_some_and(can_wait)
        && let Ok(job) = jobs.recv_timeout(deadline.saturating_duration_since(Instant::now()))
    {
        batch.push(job);
    }
    batch.extend(jobs.try_iter());
    Some(batch)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::Disk;
    use crate::settings::Medium;

    /// It finds that it has no room only when a file is flushed.
    struct FullDisk;

    impl Medium for FullDisk {
        fn flush_file(&self, _: &File) -> io::Result<()> {
            Err(ErrorKind::StorageFull.into())
        }

        fn flush_folder(&self, _: &Path) -> io::Result<()> {
            Ok(())
        }
    }

    #[test]
    fn a_checkpoint_that_does_not_fit_leaves_the_old_log_and_no_draft() {
        let dir = tempfile::tempdir().unwrap();
        let files_on =
            |medium| Files::open(dir.path(), Disk::new(medium), Box::new(|_, _, _, _| unreachable!())).unwrap();
        let checkpoint = |horizon| Checkpoint {
            records: vec![Record::Dropped { horizon: CommitNumber(horizon), storages: Vec::new() }],
            shelved: Vec::new(),
        };
        let Settings { medium, part_bytes, .. } = Settings::default();
        let path = dir.path().join("log");
        let mut log = OpenLog::create(&path, &checkpoint(1), part_bytes, &files_on(medium), &|_| {}).unwrap();
        let before = fs::read(&path).unwrap();

        let rewrite = Job { work: Work::Rewrite(checkpoint(2)), applied: CommitNumber(2) };
        let error = log.write(&[rewrite], &files_on(Arc::new(FullDisk)), &|_| {}).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::StorageFull);
        assert_eq!(fs::read(&path).unwrap(), before);
        assert!(!path.with_extension("new").exists());
    }
}
