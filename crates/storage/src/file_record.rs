//! How a column file is named and described.
//!
//! Invariant: a [`FileId`] names the same bytes for ever and on every copy, so a file can be fetched from whichever
//! copy has it, however old that copy is.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use columnar::FileSummary;
use model::{Claim, Epoch, Term, TxnId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct FileId {
    /// The tenure in which the file was written. Only one process writes in a tenure, and it numbers its files, so
    /// `tenure` and `number` together are unique.
    pub tenure: Epoch,
    pub number: u32,
    /// Who wrote it. Once that transaction has ended, a file that the manifest does not name is garbage.
    pub txn: TxnId,
}

impl fmt::Display for FileId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}-{}-{}", self.tenure, self.number, self.txn.term, self.txn.sequence)
    }
}

impl FileId {
    /// Set in the number of a temporary table's file, or a scratch storage's. A copy that is only offered the file can then tell, too.
    pub(crate) const TEMPORARY: u32 = 1 << 31;

    /// See [`columnar::FileBytes::cache_key`].
    pub(crate) fn cache_key(self) -> u64 {
        self.tenure.0 << 32 | u64::from(self.number)
    }

    /// It decides only what room the file may take, and whether it is archived before its commit.
    pub fn is_temporary(self) -> bool {
        self.number & FileId::TEMPORARY != 0
    }

    /// The claim of a statement that writes new rows to it.
    pub fn claim_of_new_rows(self) -> Claim {
        if self.is_temporary() { Claim::Temporary } else { Claim::Load }
    }

    pub fn from_name(name: &str) -> Option<FileId> {
        let parts: Vec<u64> = name.split('-').map(|part| part.parse().ok()).collect::<Option<_>>()?;
        let [tenure, number, term, sequence] = parts[..] else { return None };
        let txn = TxnId { term: Term(term), sequence };
        Some(FileId { tenure: Epoch(tenure), number: number.try_into().ok()?, txn })
    }
}

#[derive(Clone, Debug)]
pub struct FileRecord {
    pub id: FileId,
    pub length: u64,
    /// CRC-32 of all its bytes.
    pub checksum: u32,
    pub summary: Arc<FileSummary>,
    /// A small file lives here, in memory and in the log, so that a small commit costs one flush and no file.
    pub inline: Option<Bytes>,
    /// For a [patch](columnar::Patcher): the file whose bytes come before its own. That one has no base.
    pub base: Option<Arc<FileRecord>>,
    /// The file of which it is a clone, or its id in the archive that it came from. A copy that has that one need
    /// only link to it.
    pub origin: Option<FileId>,
    /// If its origin had an origin too, the first of that line. See [`crate::clones`].
    pub first_origin: Option<FileId>,
}

impl FileRecord {
    /// Itself and its base: all that a copy must have in order to read it.
    pub fn parts(self: &Arc<Self>) -> impl Iterator<Item = &Arc<FileRecord>> {
        self.base.iter().chain([self])
    }
}
