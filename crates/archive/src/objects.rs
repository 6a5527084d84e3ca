//! Reads and writes the objects of an archive.
//!
//! A folder may be on a server that has died, where a call neither returns nor can be interrupted. So requests run on a
//! runtime of their own, and their callers give up after a while. A write is flushed, with its name, before it returns.
//!
//! A *transfer* is a request with more than a few kilobytes. It may share a slow link with those of every other segment,
//! and the kernel's buffers hide its progress. So it gets far longer, and longer still each time that is not enough.
//! Only a read from a bucket shows its progress, and its time counts from its latest bytes.
//! In case a bucket has merely lost it, it is now and then made a second time meanwhile.
//!
//! Invariant: the requests to one archive that are under way take at most [`MAX_TURNS`] turns, counting those that were
//! given up on. That bounds the threads and the memory that a hung folder can take.

use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use memory::Global;
use model::config::ArchiveSettings;
use model::{Result, SqlError, SqlState};
use object_store::local::LocalFileSystem;
use object_store::multipart::MultipartStore;
use object_store::path::Path;
use object_store::{Error, GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode};
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::data_files::PART_BYTES;

const MAX_TURNS: u64 = 32;
/// A request takes one turn, and another for each so many of its bytes.
const BYTES_PER_TURN: u64 = 3 << 19;
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const MIN_TRANSFER_BYTES: u64 = 16 << 10;
const MIN_TRANSFER_TIMEOUT: Duration = Duration::from_secs(180);
const MAX_TRANSFER_TIMEOUT: Duration = Duration::from_hours(3);
/// How many objects are listed or deleted in one request.
const PAGE_OBJECTS: usize = 1000;

pub(crate) static RUNTIME: Global<Runtime> = Global::new(|| {
    let runtime = Builder::new_multi_thread().worker_threads(2).thread_name("archive").enable_all().build();
    runtime.expect("a process can start two more threads")
});
static OPENED: Mutex<BTreeMap<String, Archive>> = Mutex::new(BTreeMap::new());

#[derive(Clone)]
pub struct Archive {
    location: Arc<str>,
    store: Arc<dyn ObjectStore>,
    /// The same store, if it is a bucket.
    pub(crate) bucket: Option<Arc<dyn MultipartStore>>,
    root: Path,
    turns: Arc<Semaphore>,
    transfer_timeout: Arc<Mutex<Duration>>,
    /// That of all reads together.
    progress: Progress,
}

/// When bytes last came.
#[derive(Clone)]
struct Progress(Arc<Mutex<Instant>>);

impl Progress {
    fn new() -> Progress {
        Progress(Arc::new(Mutex::new(Instant::now())))
    }

    fn note(&self) {
        *self.0.lock() = Instant::now();
    }

    /// Gives up on some work once it has had `limit`, and no bytes have come for as long.
    async fn watch<T>(&self, limit: Duration, work: impl Future<Output = T>) -> Option<T> {
        let began = Instant::now();
        let mut work = pin!(work);
        let mut deadline = began + limit;
        loop {
            if let Ok(outcome) = tokio::time::timeout_at(deadline, &mut work).await {
                return Some(outcome);
            }
            deadline = (*self.0.lock() + limit).min(began + MAX_TRANSFER_TIMEOUT);
            if deadline <= Instant::now() {
                return None;
            }
        }
    }
}

impl Archive {
    /// Takes an absolute path or an `s3://` URL, and does not touch what it names.
    pub fn open(location: &str) -> Result<Archive> {
        ArchiveSettings::check_location(location)?;
        let mut opened = OPENED.lock();
        if let Some(archive) = opened.get(location) {
            return Ok(archive.clone());
        }
        let archive = Archive::at(location).map_err(|error| {
            SqlError::new(SqlState::INVALID_PARAMETER_VALUE, format!("invalid archive \"{location}\": {error}"))
        })?;
        opened.insert(location.to_owned(), archive.clone());
        Ok(archive)
    }

    fn at(location: &str) -> object_store::Result<Archive> {
        let (store, bucket, root): (Arc<dyn ObjectStore>, Option<Arc<dyn MultipartStore>>, _) =
            if let Some((bucket, prefix)) = bucket_and_prefix(location) {
                let client = Arc::new(buckets::untimed_client(bucket)?);
                (client.clone(), Some(client), Path::parse(prefix)?)
            } else {
                (Arc::new(LocalFileSystem::new().with_fsync(true)), None, Path::from_absolute_path(location)?)
            };
        let turns = Arc::new(Semaphore::new(MAX_TURNS as usize));
        let transfer_timeout = Arc::new(Mutex::new(MIN_TRANSFER_TIMEOUT));
        Ok(Archive {
            location: location.into(),
            store,
            bucket,
            root,
            turns,
            transfer_timeout,
            progress: Progress::new(),
        })
    }

    pub fn location(&self) -> &str {
        &self.location
    }

    /// The error for an object that the archive should have, and that is missing or is not what was written.
    pub(crate) fn damaged(&self, name: &str, problem: &str) -> SqlError {
        SqlError::corrupted(format!("the archive is damaged: \"{}/{name}\" {problem}", self.location))
    }

    pub(crate) fn missing(&self, name: &str) -> SqlError {
        self.damaged(name, "is missing")
    }

    pub(crate) async fn request<T: Send + 'static, F>(
        &self,
        name: &str,
        make: impl FnOnce(Arc<dyn ObjectStore>, Path) -> F,
    ) -> Result<T>
    where
        F: Future<Output = object_store::Result<T>> + Send + 'static,
    {
        self.transfer(name, 0, make).await
    }

    /// Makes a request that carries so many bytes, in either direction.
    pub(crate) async fn transfer<T: Send + 'static, F>(
        &self,
        name: &str,
        bytes: u64,
        make: impl FnOnce(Arc<dyn ObjectStore>, Path) -> F,
    ) -> Result<T>
    where
        F: Future<Output = object_store::Result<T>> + Send + 'static,
    {
        self.watched_transfer(name, bytes, &Progress::new(), make).await
    }

    async fn watched_transfer<T: Send + 'static, F>(
        &self,
        name: &str,
        bytes: u64,
        progress: &Progress,
        make: impl FnOnce(Arc<dyn ObjectStore>, Path) -> F,
    ) -> Result<T>
    where
        F: Future<Output = object_store::Result<T>> + Send + 'static,
    {
        let path = Path::from_iter(self.root.parts().chain(Path::from(name).parts()));
        let request = make(self.store.clone(), path);
        let answer = async |permit| {
            let task = RUNTIME.spawn(async move {
                let _permit = permit;
                request.await
            });
            // A request to a bucket can be interrupted, and would otherwise go on taking its share of the link.
            if self.bucket.is_some() { AbortOnDropHandle::new(task).await } else { task.await }
        };
        let is_transfer = bytes >= MIN_TRANSFER_BYTES;
        let limit = if is_transfer { *self.transfer_timeout.lock() } else { REQUEST_TIMEOUT };
        let began = Instant::now();
        let turns = (1 + bytes / BYTES_PER_TURN).min(MAX_TURNS / 4);
        // The turns may all be held by reads that are slow, and yet under way.
        let outcome = match self.progress.watch(limit, self.turns.clone().acquire_many_owned(turns as u32)).await {
            Some(permit) => progress.watch(limit, answer(permit)).await,
            None => None,
        };
        let problem = match outcome {
            Some(Ok(Ok(reply))) => {
                if bytes >= PART_BYTES && began.elapsed() < REQUEST_TIMEOUT {
                    *self.transfer_timeout.lock() = MIN_TRANSFER_TIMEOUT;
                }
                return Ok(reply);
            }
            Some(Ok(Err(error))) => error.to_string(),
            Some(Err(panic)) => panic.to_string(),
            None => {
                if is_transfer {
                    *self.transfer_timeout.lock() = MAX_TRANSFER_TIMEOUT.min(4 * limit);
                }
                format!("no answer within {} s", limit.as_secs())
            }
        };
        // A segment would take IO_ERROR for a failure of its own disk.
        Err(SqlError::new(SqlState::SYSTEM_ERROR, format!("could not access \"{}/{name}\": {problem}", self.location)))
    }

    /// Awaits a transfer that may be repeated. Each time that its age has doubled, a bucket gets a short second attempt
    /// beside it. The first is kept, since it may only be slow.
    pub(crate) async fn insist<T, F: Future<Output = Result<T>>>(&self, attempt: impl Fn() -> F) -> Result<T> {
        let began = Instant::now();
        let repeat = async {
            let mut age = REQUEST_TIMEOUT;
            loop {
                tokio::time::sleep_until(began + age).await;
                if let Ok(Ok(reply)) = tokio::time::timeout(REQUEST_TIMEOUT, Box::pin(attempt())).await {
                    return reply;
                }
                age *= 2;
            }
        };
        tokio::select! {
            biased;
            outcome = attempt() => outcome,
            reply = repeat, if self.bucket.is_some() => Ok(reply),
        }
    }

    /// Does some work on the archive's folder. It does nothing for a bucket.
    pub(crate) async fn on_folder(
        &self,
        work: impl FnOnce(&std::path::Path) -> std::io::Result<()> + Send + 'static,
    ) -> Result<()> {
        let folder = std::path::PathBuf::from(&*self.location);
        if !folder.is_absolute() {
            return Ok(());
        }
        self.request("", |_, _| async move {
            let outcome = tokio::task::spawn_blocking(move || work(&folder)).await?;
            outcome.map_err(|error| Error::Generic { store: "folder", source: error.into() })
        })
        .await
    }

    /// Whether a bucket gives out this object to someone who has no credentials.
    pub(crate) async fn is_public(&self, name: &str) -> Result<bool> {
        let Some(bucket) = bucket_and_prefix(&self.location).map(|(bucket, _)| bucket.to_owned()) else {
            return Ok(false);
        };
        self.request(name, |_, path| async move { Ok(buckets::anonymous_client(&bucket)?.head(&path).await.is_ok()) })
            .await
    }

    /// Returns a part of an object, or all of it, and the length of the whole.
    pub(crate) async fn get(&self, name: &str, range: Option<Range<u64>>) -> Result<Option<(Bytes, u64)>> {
        self.insist(|| self.get_once(name, range.clone())).await
    }

    async fn get_once(&self, name: &str, range: Option<Range<u64>>) -> Result<Option<(Bytes, u64)>> {
        let options = GetOptions { range: range.map(Into::into), ..GetOptions::default() };
        let found = self.request(name, |store, path| async move { if_found(store.get_opts(&path, options).await) });
        let Some(found) = found.await? else { return Ok(None) };
        let length = found.meta.size;
        let size = found.range.end - found.range.start;
        if self.bucket.is_none() {
            return Ok(Some((self.transfer(name, size, |_, _| found.bytes()).await?, length)));
        }
        let progress = Progress::new();
        let watchers = [progress.clone(), self.progress.clone()];
        let read = |_, _| async move {
            let mut body = Vec::with_capacity(size as usize);
            let mut pieces = found.into_stream();
            while let Some(piece) = pieces.try_next().await? {
                body.extend_from_slice(&piece);
                watchers.iter().for_each(Progress::note);
            }
            Ok(Bytes::from(body))
        };
        Ok(Some((self.watched_transfer(name, size, &progress, read).await?, length)))
    }

    pub(crate) async fn length_of(&self, name: &str) -> Result<Option<u64>> {
        let found = self.request(name, |store, path| async move { if_found(store.head(&path).await) }).await?;
        Ok(found.map(|object| object.size))
    }

    pub(crate) async fn put(&self, name: &str, bytes: Bytes) -> Result<()> {
        self.insist(|| self.put_once(name, bytes.clone(), PutMode::Overwrite)).await.map(drop)
    }

    /// Writes an object unless there is one, and returns whether it did. It may return false for its own write, if the
    /// client had to repeat the request.
    pub(crate) async fn create(&self, name: &str, bytes: Bytes) -> Result<bool> {
        self.insist(|| self.put_once(name, bytes.clone(), PutMode::Create)).await
    }

    async fn put_once(&self, name: &str, bytes: Bytes, mode: PutMode) -> Result<bool> {
        let destination = self.destination_of(name).await?;
        self.transfer(name, bytes.len() as u64, |store, path| async move {
            match store.put_opts(&destination.path(path), bytes.into(), mode.clone().into()).await {
                Err(Error::AlreadyExists { .. }) if mode == PutMode::Create => Ok(false),
                outcome => outcome.map(|_| true).map_err(|error| destination.explain(error)),
            }
        })
        .await
    }

    /// The names of the objects and folders at the top.
    pub(crate) async fn names_in(&self, folder: &str) -> Result<Vec<String>> {
        let top =
            self.request(folder, |store, path| async move { store.list_with_delimiter(Some(&path)).await }).await?;
        let paths = top.objects.into_iter().map(|object| object.location).chain(top.common_prefixes);
        Ok(paths.filter_map(|path| path.filename().map(str::to_owned)).collect())
    }

    /// Lists the objects beneath a folder, in no order, each with its name within that folder.
    pub(crate) fn list<'a>(&'a self, folder: &'a str) -> BoxStream<'a, Result<(String, ObjectMeta)>> {
        let next_page = move |listing: Option<BoxStream<'static, _>>| {
            self.request(folder, |store, path| async move {
                let mut listing = listing.unwrap_or_else(|| store.list(Some(&path)).fuse().boxed());
                let mut page = Vec::new();
                while page.len() < PAGE_OBJECTS
                    && let Some(object) = listing.try_next().await?
                {
                    let name = object.location.as_ref().get(path.as_ref().len() + 1..).unwrap_or_default();
                    page.push(Ok((name.to_owned(), object)));
                }
                Ok((!page.is_empty()).then(|| (stream::iter(page), Some(listing))))
            })
        };
        stream::try_unfold(None, next_page).try_flatten().boxed()
    }

    pub(crate) async fn delete(&self, name: &str) -> Result<()> {
        self.request(name, |store, path| async move { if_found(store.delete(&path).await).map(drop) }).await
    }

    /// Deletes those of the objects beneath a folder that are garbage, and returns their size.
    pub(crate) async fn delete_where(&self, folder: &str, is_garbage: impl Fn(&str) -> bool) -> Result<u64> {
        let mut bytes = 0;
        let mut pages = self.list(folder).try_chunks(PAGE_OBJECTS);
        while let Some(mut page) = pages.try_next().await.map_err(|failure| failure.1)? {
            page.retain(|(name, _)| is_garbage(name));
            bytes += page.iter().map(|(_, object)| object.size).sum::<u64>();
            let paths: Vec<_> = page.into_iter().map(|(_, object)| Ok(object.location)).collect();
            self.request(folder, |store, _| async move {
                let outcomes: Vec<_> = store.delete_stream(stream::iter(paths).boxed()).collect().await;
                outcomes.into_iter().try_for_each(|outcome| if_found(outcome).map(drop))
            })
            .await?;
        }
        Ok(bytes)
    }
}

fn bucket_and_prefix(location: &str) -> Option<(&str, &str)> {
    location.strip_prefix("s3://").map(|url| url.split_once('/').unwrap_or((url, "")))
}

fn if_found<T>(outcome: object_store::Result<T>) -> object_store::Result<Option<T>> {
    match outcome {
        Err(Error::NotFound { .. }) => Ok(None),
        outcome => outcome.map(Some),
    }
}
