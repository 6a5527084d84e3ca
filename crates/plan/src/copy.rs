//! COPY's options, with every default filled in, and where its rows come from.

use std::time::SystemTime;

use model::{ColumnNumber, HostId, Result, SegmentId, SqlError, SqlState, StorageId, Type};

use crate::{IcebergFile, IcebergScan};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyFormat {
    Text,
    Csv,
    Binary,
    /// An object on each line. It is only read.
    Json,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Encoding {
    Latin1,
    Latin9,
    Windows1252,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Compression {
    Gzip,
    Zstd,
}

impl Compression {
    /// What a file's name suggests.
    pub fn of_file(name: &str) -> Option<Self> {
        [Compression::Gzip, Compression::Zstd].into_iter().find(|it| name.ends_with(it.extension()))
    }

    fn extension(self) -> &'static str {
        if self == Compression::Gzip { ".gz" } else { ".zst" }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct CopyOptions {
    pub format: CopyFormat,
    pub delimiter: u8,
    pub null: String,
    pub header: bool,
    /// Whether the header must have `column_names`.
    pub matches_header: bool,
    /// The names of the columns that are read.
    pub column_names: Vec<String>,
    /// Has a segment of release 0.4 hold these columns to their folders' values, as a later one always does.
    pub decided_by_folders: Option<Vec<String>>,
    pub quote: u8,
    pub escape: u8,
    /// Whether some rows may end in LF and others in CRLF, as they may in a load that tolerates bad rows.
    pub may_mix_line_ends: bool,
    /// Whether the columns that a short row lacks are NULL.
    pub fills_missing_fields: bool,
    /// `None` for UTF-8.
    pub encoding: Option<Encoding>,
    /// Whether ENCODING was given, and so takes the place of the client's. Only the coordinator knows.
    pub names_encoding: bool,
    /// Positions among the copied columns.
    pub force_quote: Vec<usize>,
    pub force_not_null: Vec<usize>,
    pub force_null: Vec<usize>,
}

impl CopyOptions {
    /// Only a load with a reject limit may mix line ends.
    pub fn may_reject_rows(&self) -> bool {
        self.may_mix_line_ends
    }

    pub fn new(format: CopyFormat) -> Self {
        let (delimiter, null) = if format == CopyFormat::Csv { (b',', "") } else { (b'\t', "\\N") };
        Self {
            format,
            delimiter,
            null: null.to_owned(),
            header: false,
            matches_header: false,
            column_names: Vec::new(),
            decided_by_folders: None,
            quote: b'"',
            escape: b'"',
            may_mix_line_ends: false,
            fills_missing_fields: false,
            encoding: None,
            names_encoding: false,
            force_quote: Vec::new(),
            force_not_null: Vec::new(),
            force_null: Vec::new(),
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum CopyOrigin {
    Client,
    /// The files that `pattern` names in the hosts' load folders. `files` are those of one round of the load.
    Files {
        pattern: String,
        is_parquet: bool,
        files: Vec<LoadFile>,
    },
    /// An external table's files. They are listed each time that a query is planned.
    External {
        locations: Vec<String>,
        is_parquet: bool,
        files: Vec<LoadFile>,
        iceberg: Option<Box<IcebergScan>>,
    },
}

impl CopyOrigin {
    pub fn iceberg(&self) -> Option<&IcebergScan> {
        if let CopyOrigin::External { iceberg, .. } = self { iceberg.as_deref() } else { None }
    }
}

/// The files to which a statement writes its rows.
#[derive(Clone, Debug, PartialEq)]
pub struct Export {
    /// In the load folder, or in a bucket.
    pub folder: String,
    /// If all the rows go to one file.
    pub file_name: Option<String>,
    pub needs_empty_folder: bool,
    /// Tells this statement's files from those of others.
    pub token: String,
    pub columns: Vec<(String, Type)>,
    /// `None` for Parquet.
    pub options: Option<CopyOptions>,
    pub compression: Option<Compression>,
    /// Further columns, whose values go into the names of folders. Each writer gets its rows sorted by them.
    pub partition_by: Vec<(String, Type)>,
}

impl Export {
    pub fn extension(&self) -> String {
        let format = match self.options.as_ref().map(|options| options.format) {
            None => return ".parquet".to_owned(),
            Some(CopyFormat::Text) => ".txt",
            Some(CopyFormat::Csv) => ".csv",
            Some(CopyFormat::Binary) => ".bin",
            Some(CopyFormat::Json) => ".json",
        };
        format!("{format}{}", self.compression.map_or("", Compression::extension))
    }
}

/// A file, as it was when it was listed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FileVersion {
    /// Its path inside the load folder, or `s3://bucket/key`.
    pub name: String,
    pub bytes: u64,
    pub modified: SystemTime,
    /// What a bucket knows this content by.
    pub tag: Option<String>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct LoadFile {
    pub version: FileVersion,
    /// The only host that has it, unless all do.
    pub host: Option<HostId>,
    /// The segments that read this file. They take turns at a Parquet file's row groups; any other file has one reader.
    pub readers: Vec<SegmentId>,
    /// Its own path inside the load folder, if it was reached through a link.
    pub real_name: Option<String>,
    pub iceberg: Option<Box<IcebergFile>>,
}

/// What a load does with rows that it cannot read, if not fail at the first.
#[derive(Clone, Debug, PartialEq)]
pub struct RejectPolicy {
    pub limit: RejectLimit,
    pub log: Option<RejectLog>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RejectLimit {
    Rows(u64),
    Percent(u64),
}

impl RejectLimit {
    /// Fails if the rejected rows have reached the limit. `loaded` is known only at the end of the load, so a
    /// percentage is not checked before then.
    pub fn check(self, rejected: u64, loaded: Option<u64>) -> Result<()> {
        let is_reached = match self {
            RejectLimit::Rows(limit) => rejected >= limit,
            RejectLimit::Percent(limit) => {
                rejected > 0 && loaded.is_some_and(|loaded| 100 * rejected >= limit * (rejected + loaded))
            }
        };
        match is_reached {
            true => {
                Err(SqlError::new(SqlState::BAD_COPY_FILE_FORMAT, "segment reject limit reached, aborting operation"))
            }
            false => Ok(()),
        }
    }
}

/// An ordinary table, distributed randomly, to which each segment adds the rows that it rejects.
#[derive(Clone, Debug, PartialEq)]
pub struct RejectLog {
    pub storage: StorageId,
    /// The numbers that [`RejectLog::COLUMNS`] have in it.
    pub columns: Vec<ColumnNumber>,
}

impl RejectLog {
    pub const COLUMNS: [(&str, Type); 8] = model::catalog::REJECT_LOG_COLUMNS;
}
