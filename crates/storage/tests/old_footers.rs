//! Files whose long footer is stored whole, as releases before 0.5 wrote it.

#[allow(dead_code)]
#[path = "store/folder.rs"]
mod folder;

use std::sync::Arc;

use columnar::{FileList, FileWriter, WriteOptions};
use folder::{Folder, TABLE};
use ledgerline_storage::{Condition, Goal, Statement};
use memory::Account;
use model::{Batch, ColumnNumber, StorageId, Type, Value};

fn insert(statement: &Arc<Statement>, columns: &[ColumnNumber], rows: &[Vec<Value>], whole_footers: bool) {
    let columns: Vec<_> = columns.iter().map(|&number| (number, Type::Text)).collect();
    let file = statement.create_file(TABLE).unwrap();
    let mut options = WriteOptions::default();
    options.encodings.whole_footers = whole_footers;
    let mut writer = FileWriter::with_options(file, &columns, &options, &Account::standalone(64 << 20)).unwrap();
    writer.write(&Batch::from_rows(&vec![Type::Text.layout(); columns.len()], rows)).unwrap();
    let (file, summary) = writer.finish().unwrap();
    file.finish(summary).unwrap();
}

fn rows_of(files: FileList) -> Vec<Vec<Value>> {
    let mut cursor = columnar::live_rows_as_written(files, &Account::standalone(64 << 20)).unwrap();
    let mut rows = Vec::new();
    while let Some(batch) = cursor.next().unwrap() {
        rows.extend((0..batch.rows()).map(|row| batch.row(row)));
    }
    rows
}

#[test]
fn a_file_with_a_long_footer_is_rewritten_and_can_then_be_mended_and_cloned() {
    let columns: Vec<_> = (1..=100).map(ColumnNumber).collect();
    // Each column has a dictionary in the footer.
    let text = |row: usize, column: &ColumnNumber| Value::Text(format!("value {:20} of column {column}", row % 50));
    let rows: Vec<Vec<_>> = (0..1000).map(|row| columns.iter().map(|column| text(row, column)).collect()).collect();
    let goal = Goal { columns: &columns, rewrites_old_files: true, ..Goal::default() };
    let files = |folder: &Folder| folder.files_at(folder.store.applied()).unwrap();
    let folder = Folder::new();
    folder.autocommit(|it| insert(it, &columns, &rows, true));
    assert!(!files(&folder)[0].summary.is_by_column);
    assert_eq!(folder.store.storages_to_rewrite(), [TABLE]);
    folder.autocommit(|it| insert(it, &columns, &rows_of(it.begin_compaction(TABLE, &goal).unwrap().unwrap()), false));
    let folder = folder.restart_after(|_| {});
    assert_eq!(folder.store.storages_to_rewrite(), []);
    folder.store.scrub(&mut |_| {}).unwrap();
    let files = files(&folder);
    assert!(files.len() == 1 && files[0].summary.is_by_column);
    assert!(rows_of(files) == rows);

    folder.reclaim(folder.store.applied());
    let [path] = &folder.data_files()[..] else { panic!("the old file is still there") };
    let sound = bytes::Bytes::from(std::fs::read(path).unwrap());
    let dir = folder.close();
    let mut damaged = sound.to_vec();
    *damaged.last_mut().unwrap() ^= 1;
    std::fs::write(path, damaged).unwrap();
    let other_copy = sound.clone();
    let folder = Folder::open(
        dir,
        Box::new(move |_, offset, length, _| Ok(other_copy.slice(offset as usize..).slice(..length))),
    );
    folder.store.scrub(&mut |_| {}).unwrap();
    let [record] = &folder.store.files_that_are(Condition::Damaged)[..] else { panic!("the scrub missed a bad part") };
    folder.store.files().mend(record).unwrap();
    assert!(std::fs::read(path).unwrap() == sound);

    let twin = StorageId(8);
    let cloned = folder.autocommit(|it| assert_eq!(it.clone_storages(&[(TABLE, twin)]).unwrap(), 1000));
    assert!(rows_of(folder.statement(cloned, None).unwrap().files(twin).unwrap()) == rows);
}
