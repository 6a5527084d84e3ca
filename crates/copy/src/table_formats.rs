//! Recognises the folders of Delta Lake, Iceberg and other table formats, in order to refuse them.
//!
//! Such a table keeps the files that it has replaced, and only its log says which files and rows are live.
//!
//! Invariant: no folder or pattern gives a file that lies in such a table, however far above it the log is.

use std::collections::BTreeSet;

use model::{Result, SqlError};

use crate::listed::{Listed, split_name};

/// A format that keeps its log in a folder at the top of each table.
pub(crate) struct TableFormat {
    name: &'static str,
    pub log_folder: &'static str,
    /// Whether the name of a file in that folder shows it to be this format's log.
    pub is_log_entry: fn(&str) -> bool,
}

pub(crate) const TABLE_FORMATS: &[TableFormat] = &[
    TableFormat { name: "a Delta Lake table", log_folder: "_delta_log", is_log_entry: |_| true },
    TableFormat { name: "an Iceberg table", log_folder: "metadata", is_log_entry: is_iceberg_metadata },
    TableFormat { name: "a Hudi table", log_folder: ".hoodie", is_log_entry: |_| true },
    TableFormat { name: "a Paimon table", log_folder: "snapshot", is_log_entry: is_paimon_snapshot },
    TableFormat { name: "the output of a Spark stream", log_folder: "_spark_metadata", is_log_entry: |_| true },
];

/// A folder that has a log's name is no log if none of its first so many names is a log's entry.
pub(crate) const MAX_LOG_ENTRIES: usize = 1000;

/// `has_log` is asked, once for each folder above a file and each format, whether that folder holds that format's log.
pub(crate) fn refuse_table_formats(
    files: &[Listed],
    has_log: impl Fn(&str, &TableFormat) -> Result<bool>,
) -> Result<()> {
    let mut folders = BTreeSet::new();
    for path in files.iter().flat_map(|file| file.real_name.iter().chain([&file.version.name])) {
        let (mut folder, name) = split_name(path);
        if is_ducklake_file(name) {
            return Err(refusal("a DuckLake table", folder));
        }
        while folders.insert(folder) {
            folder = split_name(folder).0;
        }
    }
    for folder in folders {
        let (parent, name) = split_name(folder);
        if is_hive_transaction(name) {
            return Err(refusal("a transactional Hive table", parent));
        }
        for format in TABLE_FORMATS {
            if has_log(folder, format)? {
                return Err(refusal(format.name, folder));
            }
        }
    }
    Ok(())
}

fn refusal(format: &str, folder: &str) -> SqlError {
    let hint = match format.contains("Iceberg") {
        true => "Create an external table with FORMAT 'iceberg', and read that.",
        false => "Export the table to plain files with a program that reads its log, and load those.",
    };
    SqlError::unsupported(format!("reading {format}"))
        .detail(format!("The files in \"{folder}/\" may hold rows that were deleted, replaced or never committed."))
        .hint(hint)
}

fn is_number(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

fn starts_with_uuid(text: &str) -> bool {
    let is_uuid = |start: &str| start.split('-').map(str::len).eq([8, 4, 4, 4, 12]);
    text.get(..36).is_some_and(is_uuid)
}

/// Such as `v3.metadata.json` and `00003-UUID.metadata.json`, or a manifest or a list of them, which are far more.
fn is_iceberg_metadata(name: &str) -> bool {
    let version = name.trim_start_matches('v').split(['.', '-']).next();
    let is_version = name.contains(".metadata.json") && version.is_some_and(is_number);
    is_version
        || name.ends_with(".avro") && (name.starts_with("snap-") || starts_with_uuid(name) && name.contains("-m"))
}

fn is_paimon_snapshot(name: &str) -> bool {
    name.strip_prefix("snapshot-").is_some_and(is_number)
}

/// DuckLake keeps its log in a database.
fn is_ducklake_file(name: &str) -> bool {
    name.strip_prefix("ducklake-").is_some_and(starts_with_uuid)
}

/// Hive keeps its log in its metastore, and has folders such as `base_0000005` and `delta_0000006_0000006_0000`.
fn is_hive_transaction(name: &str) -> bool {
    let is_write_id = |id: &str| id.len() == 7 && is_number(id);
    match name.trim_start_matches("delete_").split('_').collect::<Vec<_>>()[..] {
        ["delta", first, last, ..] => is_write_id(first) && is_write_id(last),
        ["base", id, ..] => is_write_id(id) && id.starts_with('0'),
        _ => false,
    }
}
