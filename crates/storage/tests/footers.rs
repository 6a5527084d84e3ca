//! The cache of footers is the whole process's, so this is a program of its own.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use columnar::{FileBytes, FileWriter, VisibleFile};
use ledgerline_storage::{Identity, Store};
use memory::Account;
use model::{Batch, ClusterId, ColumnNumber, Result, SegmentId, Type, Value};

/// A file in memory that counts its reads.
struct CountedFile {
    bytes: Vec<u8>,
    reads: AtomicUsize,
}

impl FileBytes for CountedFile {
    fn cache_key(&self) -> u64 {
        u64::MAX
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        self.reads.fetch_add(1, Relaxed);
        buffer.copy_from_slice(&self.bytes[offset as usize..][..buffer.len()]);
        Ok(())
    }

    fn read_other_copy(&self, _: u64, _: usize, _: Option<columnar::BlockChecksum>) -> Result<Bytes> {
        unreachable!("no block is damaged")
    }
}

#[test]
fn tidying_drops_the_cached_footer_of_a_file_that_nothing_names_any_more() {
    let memory = Account::standalone(64 << 20);
    let write = || {
        let mut writer = FileWriter::new(Vec::new(), &[(ColumnNumber(1), Type::Int8)], &memory).unwrap();
        writer.write(&Batch::from_rows(&[Type::Int8.layout()], &[vec![Value::Int(1)], vec![Value::Int(7)]])).unwrap();
        writer.finish().unwrap()
    };
    let (bytes, summary) = write();
    let file = Arc::new(CountedFile { bytes, reads: AtomicUsize::new(0) });
    let reads_of_a_scan = |summary| {
        let files = [VisibleFile { summary, bytes: file.clone(), deleted: Default::default() }].into();
        let mut cursor = columnar::live_rows_as_written(files, &memory).unwrap();
        while cursor.next().unwrap().is_some() {}
        file.reads.swap(0, Relaxed)
    };
    let dir = tempfile::tempdir().unwrap();
    let identity = Identity { cluster: ClusterId(1), segment: SegmentId(0) };
    let store = Store::open(dir.path(), identity, Box::new(|_, _, _, _| unreachable!("it has no files"))).unwrap();
    let summary = Arc::new(summary);
    let with_footer = reads_of_a_scan(summary.clone());
    store.tidy().unwrap();
    assert!(reads_of_a_scan(summary) < with_footer, "the footer of a live file was dropped");
    store.tidy().unwrap();
    assert_eq!(reads_of_a_scan(Arc::new(write().1)), with_footer);
}
