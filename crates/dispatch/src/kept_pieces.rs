//! Keeps the pieces of one round of a client's COPY: the first few in memory, and the rest in temporary files.
//!
//! A row's text is about twice as large as both of its stored copies, so keeping it is most of what a stream writes.
//! Other threads therefore compress the pieces while they wait in a short queue. The stream never waits for that: a piece
//! that is not ready when its turn comes is written as it is.
//!
//! Invariant: the pieces are those in `memory`, then in `files`, then in `writer`, then in `queue`.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use arrow::array::{AsArray, BooleanArray};
use copy::Piece;
use futures::FutureExt;
use memory::{Account, Reservation};
use model::{Batch, Result, SqlError, SqlState};
use spill::{SpillFile, SpillWriter, Spills};
use tokio::task::JoinHandle;

/// A COPY that is no larger than this does not touch the coordinator's disk.
const IN_MEMORY_BYTES: usize = 512 << 10;
/// A load that is spread over thousands of partitions has very long rounds, which must not fill the disk of the log.
const MAX_KEPT_BYTES: u64 = 64 << 30;
/// What the queue's pieces may take, with their compressed forms.
const QUEUE_BYTES: usize = 6 << 20;
/// A faster stream is not held up by a disk, and its round is gone before the kernel writes it out. Compressing it would
/// only cost a processor.
const MAX_COMPRESSED_BYTES_A_SECOND: f64 = 300e6;
const ZSTD_LEVEL: i32 = 1;

pub(crate) struct KeptPieces {
    account: Account,
    began: Instant,
    total_bytes: u64,
    memory: Vec<Batch>,
    reservation: Reservation,
    /// Each batch of a file has one more column, which says whether its bytes are compressed.
    files: Vec<SpillFile>,
    writer: Option<SpillWriter>,
    /// How many were written whole. A write that failed may have left one more in the file.
    written: usize,
    queue: VecDeque<Queued>,
    for_queue: Reservation,
}

struct Queued {
    piece: Batch,
    compressed: Option<JoinHandle<std::io::Result<Vec<u8>>>>,
}

impl KeptPieces {
    pub fn new(account: &Account) -> Self {
        Self {
            account: account.clone(),
            began: Instant::now(),
            total_bytes: 0,
            memory: Vec::new(),
            reservation: account.reservation(),
            files: Vec::new(),
            writer: None,
            written: 0,
            queue: VecDeque::new(),
            for_queue: account.reservation(),
        }
    }

    /// If it fails, the earlier pieces are still kept, and no more may be pushed.
    pub fn push(&mut self, piece: &Batch) -> Result<()> {
        self.total_bytes += piece.flat_bytes() as u64;
        if self.total_bytes > MAX_KEPT_BYTES {
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "the round is too long"));
        }
        let bytes = self.reservation.size() + piece.held_bytes();
        let has_spilled = self.written > 0 || !self.queue.is_empty();
        if !has_spilled && bytes <= IN_MEMORY_BYTES && self.reservation.try_resize(bytes) {
            self.memory.push(piece.clone());
            return Ok(());
        }
        while !self.reserve_for_queue(piece) {
            let Some(first) = self.queue.front_mut() else { return self.write(piece, None) };
            let compressed = first.compressed.take().and_then(FutureExt::now_or_never).and_then(|task| task.ok()?.ok());
            let first = first.piece.clone();
            self.write(&first, compressed)?;
            self.queue.pop_front();
        }
        let is_slow = self.total_bytes as f64 <= self.began.elapsed().as_secs_f64() * MAX_COMPRESSED_BYTES_A_SECOND;
        let compress = |piece: Batch| move || zstd::bulk::compress(Piece::unpack(&piece, 0).bytes, ZSTD_LEVEL);
        let compressed = is_slow.then(|| tokio::task::spawn_blocking(compress(piece.clone())));
        self.queue.push_back(Queued { piece: piece.clone(), compressed });
        Ok(())
    }

    /// All the pieces so far, in order.
    pub fn replay(&mut self) -> impl Iterator<Item = Result<Batch>> + Send + use<> {
        self.files.extend(self.writer.take().map(SpillWriter::finish));
        let account = self.account.clone();
        let read_back = move |file: SpillFile| {
            let mut reader = file.reader();
            let account = account.clone();
            std::iter::from_fn(move || account.step(|| reader.next().map(|stored| restore(stored?))))
        };
        let written = self.files.clone().into_iter().flat_map(read_back).take(self.written);
        let queued: Vec<_> = self.queue.iter().map(|queued| Ok(queued.piece.clone())).collect();
        self.memory.clone().into_iter().map(Ok).chain(written).chain(queued)
    }

    /// Returns whether the queue has room for one more piece.
    fn reserve_for_queue(&mut self, piece: &Batch) -> bool {
        let queued: usize = self.queue.iter().map(|queued| queued.piece.held_bytes()).sum();
        let bytes = 2 * (queued + piece.held_bytes());
        bytes <= QUEUE_BYTES && self.for_queue.try_resize(bytes)
    }

    fn write(&mut self, piece: &Batch, compressed: Option<Vec<u8>>) -> Result<()> {
        let is_compressed = BooleanArray::from(vec![compressed.is_some()]);
        let mut columns =
            compressed.map_or_else(|| piece.clone(), |bytes| Piece::with_bytes(piece, bytes)).into_columns();
        columns.push(Arc::new(is_compressed));
        let stored = Batch::new(columns, piece.rows());
        self.account.step(|| match &mut self.writer {
            Some(writer) => writer.write(&stored),
            none => none.insert(self.account.spill()?).write(&stored),
        })?;
        self.written += 1;
        Ok(())
    }
}

fn restore(stored: Batch) -> Result<Batch> {
    let rows = stored.rows();
    let mut columns = stored.into_columns();
    let is_compressed = columns.pop().is_some_and(|flag| flag.as_boolean().value(0));
    let piece = Batch::new(columns, rows);
    if !is_compressed {
        return Ok(piece);
    }
    Ok(Piece::with_bytes(&piece, zstd::stream::decode_all(Piece::unpack(&piece, 0).bytes)?))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use arrow::array::{BinaryArray, Int64Array, StringArray};

    use super::*;

    fn piece(number: i64) -> Batch {
        let text: String = (0..8000).map(|row| format!("{number},{row},delivered,2027-01-08\n")).collect();
        let line = Arc::new(Int64Array::from(vec![number]));
        let bytes = Arc::new(BinaryArray::from_vec(vec![text.as_bytes()]));
        Batch::new(vec![line, bytes, Arc::new(StringArray::from(vec![None::<&str>]))], 1)
    }

    #[tokio::test]
    async fn pieces_take_little_disk_and_come_back_in_order_however_often_they_are_replayed() {
        let account = Account::standalone(64 << 20);
        let mut kept = KeptPieces::new(&account);
        kept.began -= Duration::from_secs(1);
        for number in 0..60 {
            kept.push(&piece(number)).unwrap();
            while kept.queue.iter().filter_map(|queued| queued.compressed.as_ref()).any(|task| !task.is_finished()) {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            if number % 20 == 19 {
                let replayed: Vec<_> = kept.replay().map(|piece| piece.unwrap().into_columns()).collect();
                assert!(replayed.into_iter().eq((0..=number).map(|number| piece(number).into_columns())));
            }
        }
        assert!(kept.written > 40 && account.spilled_bytes() < kept.total_bytes / 4);
    }
}
