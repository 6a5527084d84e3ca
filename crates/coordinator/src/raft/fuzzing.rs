//! Puts a fuzzer's bytes in a coordinator's file and loads it, for the target in `fuzz/`. redb makes the checksums.

use std::path::Path;

use model::{ClusterId, CoordinatorId};
use openraft::EntryPayload;
use openraft::alias::CommittedLeaderIdOf;
use redb::{ReadableDatabase, ReadableTable};

use super::disk::{ENTRIES, FIELDS, flush, load};
use super::machine::Machine;
use super::store::Change;
use super::{Entry, LogId, Types, Vote};

const CLUSTER: ClusterId = ClusterId(1);

#[derive(Clone, Copy, PartialEq)]
pub enum Record {
    Entry,
    Field(&'static str),
    /// The cluster's state inside a snapshot, which is decoded separately.
    State,
}

/// `path` is a file that does not exist yet.
pub fn is_accepted(record: Record, bytes: &[u8], path: &Path) -> bool {
    if record == Record::State {
        return Machine::check_snapshot(&bytes.to_vec().into()).is_ok();
    }
    let store = || -> Result<(), redb::Error> {
        let database = redb::Database::create(path)?;
        let transaction = database.begin_write()?;
        match record {
            Record::Field(name) => drop(transaction.open_table(FIELDS)?.insert(name, bytes)?),
            _ => drop(transaction.open_table(ENTRIES)?.insert(1, bytes)?),
        }
        Ok(transaction.commit()?)
    };
    store().expect("the scratch file can be written");
    load(path, CLUSTER).is_ok()
}

/// What the store writes for a record, if this knows how to make one.
pub fn sample(record: Record, path: &Path) -> Result<Option<Vec<u8>>, redb::Error> {
    let (database, _) = load(path, CLUSTER)?;
    let id = LogId::new(CommittedLeaderIdOf::<Types>::new(1), 1);
    let changes = [
        Change::Vote(Vote::new(1, CoordinatorId(0))),
        Change::PurgeThrough(id),
        Change::Append(vec![Entry { log_id: id, payload: EntryPayload::Blank }]),
        Change::Lost(Some(CoordinatorId(1))),
    ];
    flush(&database, &changes)?;
    let transaction = database.begin_read()?;
    Ok(match record {
        Record::Entry => transaction.open_table(ENTRIES)?.first()?.map(|(_, bytes)| bytes.value().to_vec()),
        Record::Field(name) => transaction.open_table(FIELDS)?.get(name)?.map(|bytes| bytes.value().to_vec()),
        Record::State => None,
    })
}
