//! Finds and reads the files that Iceberg's metadata names. They may lie only in the load folder or in the cluster's buckets.

use std::io::{self, BufRead, BufReader, Read};
use std::sync::{Arc, Weak};
use std::time::SystemTime;

use memory::Account;
use model::config::ClusterConfig;
use model::{HostId, Result, SqlError, SqlState};
use plan::{FileVersion, LoadFile, bucket_and_key};

use crate::bucket::Key;
use crate::source::OpenFile;
use crate::{FolderThread, LoadFolder};

#[derive(Clone)]
pub struct Lake {
    config: Arc<ClusterConfig>,
    /// Pays for what is decoded.
    pub(super) memory: Account,
    /// On a thread that does a statement's work, it lives for as long as the statement awaits that.
    awaiter: Option<Weak<()>>,
}

pub(super) fn damaged(path: &str, error: impl std::fmt::Display) -> SqlError {
    crate::bad_format(format!("\"{path}\" is not valid Iceberg metadata")).detail(error.to_string())
}

/// Takes a URL as writers spell it, and gives a path or `s3://bucket/key`.
pub(super) fn path_of(url: &str) -> Result<String> {
    match url.split_once(":/") {
        Some(("file", path)) if !path.starts_with('/') || path.starts_with("//") => {
            Ok(format!("/{}", path.trim_start_matches('/')))
        }
        Some(("s3" | "s3a" | "s3n", path)) => Ok(format!("s3:/{path}")),
        Some((scheme, _)) if !scheme.contains('/') => {
            Err(SqlError::unsupported(format!("an Iceberg file at \"{url}\""))
                .hint("A table's files must be in the load folder or in an S3 bucket."))
        }
        _ => Ok(url.to_owned()),
    }
}

impl Lake {
    pub fn new(config: Arc<ClusterConfig>, memory: Account) -> Self {
        Self { config, memory, awaiter: None }
    }

    /// Fails if the statement has been cancelled, or has failed for another reason.
    pub(super) fn check_is_awaited(&self) -> Result<()> {
        match self.awaiter.as_ref().is_none_or(|awaiter| awaiter.strong_count() > 0) {
            true => Ok(()),
            false => Err(SqlError::new(SqlState::QUERY_CANCELED, "the statement has ended")),
        }
    }

    /// Where a path really leads, by which it can be told whether it lies within another.
    pub(super) fn name_of(&self, path: &str) -> Result<String> {
        match bucket_and_key(path) {
            Some((bucket, key)) => Ok(Key::new(bucket, key)?.url().trim_end_matches('/').to_owned()),
            None => self.folder().real_name(path),
        }
    }

    /// Every host sees the same there.
    fn folder(&self) -> LoadFolder {
        LoadFolder { host: HostId(0), path: self.config.load_folder.clone() }
    }

    /// Runs work that reads `path`, on a thread that may block.
    pub(super) async fn run<T: Send + 'static>(
        &self,
        path: &str,
        work: impl FnOnce(&Lake) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let awaiter = Arc::new(());
        let lake = Lake { awaiter: Some(Arc::downgrade(&awaiter)), ..self.clone() };
        let work = move || lake.memory.guarded(|| work(&lake));
        if bucket_and_key(path).is_none() {
            return FolderThread::acquire().await.run(work).await;
        }
        let task = memory::charge_to_process(|| tokio::task::spawn_blocking(work));
        task.await.map_err(|error| SqlError::internal(format!("the work on a file failed: {error}")))?
    }

    /// A bucket is asked only if the size is not known. The table never rewrites a file, so it needs no tag.
    pub(super) fn find(&self, path: &str, bytes: Option<u64>) -> Result<FileVersion> {
        let found = match bucket_and_key(path) {
            None if self.config.load_folder.is_none() => {
                return Err(SqlError::denied(format!("permission denied to read \"{path}\""))
                    .detail("The cluster's configuration names no load_folder that all hosts share."));
            }
            None => match self.folder().find(path)? {
                Some(found) if bytes.is_some_and(|listed| found.bytes < listed) && path.ends_with(".avro") => {
                    return Err(damaged(path, "It is shorter than its snapshot says."));
                }
                found => found,
            },
            Some((bucket, key)) => {
                self.config.check_bucket(bucket)?;
                let bytes = if bytes.is_some() { bytes } else { Key::new(bucket, key)?.size()? };
                bytes.map(|bytes| FileVersion {
                    name: path.to_owned(),
                    bytes,
                    modified: SystemTime::UNIX_EPOCH,
                    tag: None,
                })
            }
        };
        found.ok_or_else(|| {
            SqlError::new(SqlState::UNDEFINED_FILE, format!("file \"{path}\" of an Iceberg table does not exist"))
        })
    }

    pub(super) fn read<T>(
        &self,
        version: FileVersion,
        decode: impl FnOnce(&mut dyn BufRead) -> Result<T>,
    ) -> Result<T> {
        let load = LoadFile { version, host: None, readers: Vec::new(), real_name: None, iceberg: None };
        let file = OpenFile::open(&self.folder(), &load)?;
        let bytes = file.uncompressed().map_err(|error| file.explain(error))?;
        let mut bytes = BufReader::new(Watched { bytes, file, failure: None });
        decode(&mut bytes).map_err(|error| bytes.into_inner().failure.unwrap_or(error))
    }
}

/// Keeps the cause of a failed read, which a decoder would take for damage.
struct Watched {
    bytes: Box<dyn Read + Send>,
    file: Arc<OpenFile>,
    failure: Option<SqlError>,
}

impl Read for Watched {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.bytes.read(buffer).map_err(|error| io::Error::other(self.failure.insert(self.file.explain(error)).clone()))
    }
}
