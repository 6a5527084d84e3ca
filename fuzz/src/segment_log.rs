//! A segment's log, replayed as it is when a copy starts.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use columnar::FileWriter;
use model::{ClusterId, ColumnNumber, Epoch, OwnWrites, Result, SegmentId, SegmentStamp, SqlError};
use model::{StatementNumber, StorageId, Term, TxnId};
use protocol::CommitStore;
use storage::{Identity, Statement, Store};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::rows::{self, SAMPLES};

const IDENTITY: Identity = Identity { cluster: ClusterId(1), segment: SegmentId(0) };
const TABLE: StorageId = StorageId(7);

pub fn run(input: &[u8]) -> bool {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("log"), with_valid_hashes(input)).unwrap();
    let watermark = storage::watermark_in(dir.path(), IDENTITY);
    open(dir.path()).is_ok_and(|store| !store.has_quarantine()) && watermark.is_ok()
}

fn open(folder: &Path) -> Result<Arc<Store>> {
    Store::open(folder, IDENTITY, Box::new(|_, _, _, _| Err(SqlError::internal("there is no other copy"))))
}

/// Each frame is a length, a hash that is seeded with the hash before it, and a payload.
fn with_valid_hashes(input: &[u8]) -> Vec<u8> {
    let mut log = input.to_vec();
    let mut rest = log.as_mut_slice();
    let mut hash = 0;
    while let Some((header, after)) = rest.split_first_chunk_mut::<12>() {
        let length = u32::from_le_bytes(header[..4].try_into().unwrap());
        let Some((payload, after)) = after.split_at_mut_checked(length as usize) else { break };
        hash = xxh3_64_with_seed(payload, hash);
        header[4..].copy_from_slice(&hash.to_le_bytes());
        rest = after;
    }
    log
}

/// A log with an insert and a delete. The file is small, so it is held in the log.
pub fn seeds() -> Vec<Vec<u8>> {
    let dir = tempfile::tempdir().unwrap();
    let store = open(dir.path()).unwrap();
    store.set_tenure(Some(Epoch(1)));
    commit(&store, 1, |statement| {
        let sample = &SAMPLES[2];
        let file = statement.create_file(TABLE).unwrap();
        let mut writer = FileWriter::new(file, &[(ColumnNumber(1), sample.0)], &rows::account()).unwrap();
        writer.write(&rows::batch(sample, 9)).unwrap();
        let (file, summary) = writer.finish().unwrap();
        file.finish(summary).unwrap();
    });
    commit(&store, 2, |statement| statement.delete(TABLE, BTreeMap::from([(0, [1, 5].into())])).unwrap());
    drop(store);
    vec![std::fs::read(dir.path().join("log")).unwrap()]
}

fn commit(store: &Arc<Store>, sequence: u64, write: impl FnOnce(&Arc<Statement>)) {
    let txn = TxnId { term: Term(1), sequence };
    let own = Some(OwnWrites { txn, current: StatementNumber(0), earlier: Default::default(), is_mirrored: false });
    let snapshot = store.applied();
    let stamp =
        SegmentStamp { term: Term(1), epoch: Epoch(1), snapshot, last_commit: snapshot, own, mirror: None, past: None };
    let statement = Statement::begin(store, stamp).unwrap();
    write(&statement);
    statement.finish().unwrap();
    store.prepare(txn, &[0].into()).unwrap();
    assert!((&**store).commit(snapshot.next(), txn));
}
