//! Objects in S3 and its like. The endpoint, region and credentials come from the process's `AWS_` variables.
//!
//! Every function here blocks until the store has answered, so it must be called on a thread that may block.
//!
//! Invariant: every byte that is read belongs to the version of the object that was listed.

mod archives;
mod listing;

use std::cell::Cell;
use std::error::Error;
use std::io::{self, Write};
use std::sync::Arc;

use futures::{FutureExt, StreamExt, TryStreamExt};
use model::{Result, SqlError, SqlState};
use object_store::path::Path;
use object_store::{GetOptions, MultipartUpload, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, RetryError};
use parking_lot::Mutex;
use plan::FileVersion;
use tokio::runtime::Handle;

pub use self::listing::list_bucket;
use crate::folder::changed;

/// S3 takes no part below 5 MiB but the last, and no more than 10,000 parts.
pub(crate) const PART_BYTES: usize = 8 << 20;
/// The longest mark that a claim may hold.
pub(crate) const MARK_BYTES: u64 = 64;
const REQUESTS_AT_ONCE: usize = 16;
const NO_ACCESS: &str = "could not access";

/// A key in a bucket: an object's, or the start of several.
#[derive(Clone)]
pub(crate) struct Key {
    store: Arc<dyn ObjectStore>,
    bucket: String,
    path: Path,
}

/// Why files were not all brought to their places.
pub(crate) struct MoveFailure {
    pub error: SqlError,
    /// Whether a store may have carried out a request whose answer was lost, or may yet do so.
    pub is_in_doubt: bool,
}

impl From<SqlError> for MoveFailure {
    fn from(error: SqlError) -> Self {
        Self { error, is_in_doubt: false }
    }
}

impl Key {
    pub fn new(bucket: &str, key: &str) -> Result<Self> {
        let path = Path::parse(key).map_err(|error| {
            SqlError::new(SqlState::INVALID_PARAMETER_VALUE, format!("invalid key in bucket \"{bucket}\": {error}"))
        })?;
        let store = memory::charge_to_process(|| buckets::client(bucket)).map_err(|error| failure(bucket, error))?;
        Ok(Self { store, bucket: bucket.to_owned(), path })
    }

    pub fn join(&self, name: &str) -> Result<Self> {
        Self::new(&self.bucket, &format!("{}/{name}", self.path))
    }

    /// How many steps it has.
    pub fn depth(&self) -> usize {
        self.path.parts().count()
    }

    pub fn url(&self) -> String {
        format!("s3://{}/{}", self.bucket, self.path)
    }

    fn wait<T>(&self, request: impl Future<Output = object_store::Result<T>>) -> Result<T> {
        // All queries share the client and its connections.
        memory::sharing_state(|| Handle::current().block_on(request)).map_err(|error| failure(&self.url(), error))
    }

    fn find(&self) -> Result<Option<ObjectMeta>> {
        self.wait(self.head(&self.path))
    }

    /// `None` if there is no such object.
    pub fn size(&self) -> Result<Option<u64>> {
        Ok(self.find()?.map(|object| object.size))
    }

    async fn head(&self, path: &Path) -> object_store::Result<Option<ObjectMeta>> {
        match self.store.head(path).await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            found => found.map(Some),
        }
    }

    async fn find_by_listing(&self) -> object_store::Result<Option<ObjectMeta>> {
        let folder: Path = self.path.parts().take(self.depth().saturating_sub(1)).collect();
        let key = self.path.as_ref();
        // A listing starts after its offset, so that is the key without its last character.
        let offset = Path::parse(key.strip_suffix(|_| true).unwrap_or(key)).unwrap_or_else(|_| folder.clone());
        let objects = self.store.list_with_offset(Some(&folder), &offset);
        let mut rest = objects.try_filter(|object| std::future::ready(object.location >= self.path));
        Ok(rest.try_next().await?.filter(|object| object.location == self.path))
    }

    /// Gives `None` for the marker of a folder: an empty object whose key ends in a slash, or in Hadoop's suffix.
    /// The client lists keys without their last slash, so only asking for the key tells a marker from an empty file.
    async fn unless_marker(&self, listed: ObjectMeta) -> object_store::Result<Option<ObjectMeta>> {
        if listed.location == self.path || listed.size == 0 && listed.location.as_ref().ends_with("_$folder$") {
            return Ok(None);
        }
        let is_file = listed.size > 0 || self.head(&listed.location).await?.is_some_and(|found| found.size == 0);
        Ok(is_file.then_some(listed))
    }

    /// Up to `most` of the objects beneath this key, of those that are wanted.
    pub fn beneath(&self, most: usize, is_wanted: impl Fn(&str) -> bool) -> Result<Vec<ObjectMeta>> {
        self.wait(self.files_among(self.store.list(Some(&self.path)), most, is_wanted))
    }

    async fn files_among(
        &self,
        listed: impl futures::Stream<Item = object_store::Result<ObjectMeta>>,
        most: usize,
        is_wanted: impl Fn(&str) -> bool,
    ) -> object_store::Result<Vec<ObjectMeta>> {
        let objects = listed.try_filter(|object| std::future::ready(is_wanted(object.location.as_ref())));
        let files = objects.map_ok(|object| self.unless_marker(object)).try_buffered(REQUESTS_AT_ONCE);
        files.try_filter_map(|file| std::future::ready(Ok(file))).take(most).try_collect().await
    }

    /// Fills the buffer by one request.
    pub fn read_at(&self, version: &FileVersion, position: u64, mut buffer: &mut [u8]) -> Result<()> {
        if buffer.is_empty() {
            return Ok(());
        }
        let range = position..position + buffer.len() as u64;
        let options = GetOptions { if_match: version.tag.clone(), range: Some(range.into()), ..Default::default() };
        let is_whole = self.wait(async {
            let reply = self.store.get_opts(&self.path, options).await?;
            // Not every store heeds the condition.
            let bare = |tag: &Option<String>| tag.as_ref().map(|tag| tag.trim_matches('"').to_owned());
            let is_other = bare(&reply.meta.e_tag).zip(bare(&version.tag)).is_some_and(|(now, then)| now != then);
            if is_other || reply.meta.size != version.bytes {
                return Ok(false);
            }
            let fits =
                reply.into_stream().try_all(|bytes| std::future::ready(buffer.write_all(&bytes).is_ok())).await?;
            Ok(fits && buffer.is_empty())
        })?;
        if is_whole { Ok(()) } else { Err(changed(&version.name)) }
    }

    pub fn put(&self, bytes: Vec<u8>) -> Result<()> {
        self.wait(self.store.put(&self.path, bytes.into())).map(drop)
    }

    /// Like [`Key::put`], but a failure says whether the object may yet appear.
    pub fn put_marker(&self, bytes: Vec<u8>) -> Result<(), MoveFailure> {
        let mut is_in_doubt = false;
        let put = self.store.put(&self.path, bytes.into());
        let put = self.wait(async { put.await.inspect_err(|error| is_in_doubt = !is_refusal(error)) });
        put.map(drop).map_err(|error| MoveFailure { error, is_in_doubt })
    }

    /// Puts the object unless there is one, and returns whether it now holds `mark`.
    pub fn claim(&self, mark: &str) -> Result<bool> {
        let Key { store, path, .. } = self;
        let payload = || mark.as_bytes().to_vec().into();
        self.wait(async {
            match store.put_opts(path, payload(), PutMode::Create.into()).await {
                // The client may have repeated a request that had succeeded, so the object is read in either case.
                Ok(_) | Err(object_store::Error::AlreadyExists { .. }) => {}
                // Some stores know no conditions.
                Err(_) if self.head(path).await?.is_none() => drop(store.put(path, payload()).await?),
                Err(_) => {}
            }
            Ok(())
        })?;
        Ok(self.mark()?.is_some_and(|found| found == mark))
    }

    /// What [`Key::claim`] put, or `None` if there is no such object. One that is too long has an empty mark.
    pub fn mark(&self) -> Result<Option<String>> {
        self.wait(async {
            match self.store.get(&self.path).await {
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                Ok(found) if found.meta.size > MARK_BYTES => Ok(Some(String::new())),
                found => Ok(Some(String::from_utf8_lossy(&found?.bytes().await?).into_owned())),
            }
        })
    }

    /// `may_go_on` is asked before each copy. After a failure no more copies begin, and those under way are awaited.
    pub fn copy_all(pairs: &[(Key, Key)], may_go_on: &dyn Fn() -> Result<()>) -> Result<(), MoveFailure> {
        let Some((first, _)) = pairs.first() else { return Ok(()) };
        let failure = Mutex::new(None);
        let is_in_doubt = Cell::new(false);
        let copy = async |(from, to): &(Key, Key)| {
            if failure.lock().is_some() {
                return;
            }
            if let Err(error) = may_go_on() {
                failure.lock().get_or_insert(error);
            } else if let Err(error) = from.copy_to(to).await {
                is_in_doubt.set(is_in_doubt.get() || !is_refusal(&error));
                failure.lock().get_or_insert(self::failure(&first.url(), error));
            }
        };
        let copies = futures::stream::iter(pairs).for_each_concurrent(REQUESTS_AT_ONCE, copy);
        let copied = first.wait(copies.map(Ok)).and_then(|()| failure.lock().take().map_or(Ok(()), Err));
        copied.map_err(|error| MoveFailure { error, is_in_doubt: is_in_doubt.get() })
    }

    /// S3 refuses to copy an object of over 5 GB, and other stores have other limits. Such a one passes through here.
    async fn copy_to(&self, to: &Key) -> object_store::Result<()> {
        let Err(error) = self.store.copy(&self.path, &to.path).await else { return Ok(()) };
        let status = failed_request(&error).and_then(RetryError::status);
        if !is_refusal(&error) || status.is_none_or(|status| status.as_u16() != 400) {
            return Err(error);
        }
        let size = self.head(&self.path).await.ok().flatten().map_or(0, |draft| draft.size);
        if size <= PART_BYTES as u64 {
            return Err(error);
        }
        let mut upload = to.store.put_multipart(&to.path).await?;
        let sent = async {
            let ranges = (0..size).step_by(PART_BYTES).map(|start| start..size.min(start + PART_BYTES as u64));
            for range in ranges {
                upload.put_part(self.store.get_range(&self.path, range).await?.into()).await?;
            }
            upload.complete().await.map(drop)
        };
        let sent = sent.await;
        if sent.is_err() {
            // The first failure is the one to report.
            let _ = upload.abort().await;
        }
        sent
    }

    /// Whether this object may be a copy of `draft`. ETags do not tell, since a copy need not have its source's.
    pub fn may_be_copy_of(&self, draft: &Key) -> Result<bool> {
        self.wait(async {
            let mut found = self.head(&self.path).await;
            if found.as_ref().is_err_and(is_refusal) {
                found = self.find_by_listing().await;
            }
            let found = match found {
                // Where the object may be neither read nor listed, there is only the store's word that it made no copy.
                Err(error) if is_refusal(&error) => None,
                found => found?,
            };
            let Some(found) = found else { return Ok(false) };
            let draft = self.head(&draft.path).await?;
            Ok(draft.is_none_or(|draft| found.size == draft.size && found.last_modified >= draft.last_modified))
        })
    }

    pub fn remove(&self) -> Result<()> {
        self.wait(self.store.delete(&self.path))
    }

    pub fn remove_all_beneath(&self) -> Result<()> {
        let paths = self.store.list(Some(&self.path)).map_ok(|object| object.location).boxed();
        self.wait(self.store.delete_stream(paths).map_ok(drop).try_collect())
    }
}

fn failure(name: &str, error: object_store::Error) -> SqlError {
    use object_store::Error::{NotFound, PermissionDenied, Precondition, Unauthenticated};
    let state = match error {
        Precondition { .. } => return changed(name),
        object_store::Error::InvalidPath { source } => {
            return SqlError::new(SqlState::INVALID_NAME, format!("\"{name}\" holds a key that cannot be read"))
                .detail(source.to_string())
                .hint("Rename that object, or use a pattern that leaves its folder out.");
        }
        NotFound { .. } => SqlState::UNDEFINED_FILE,
        PermissionDenied { .. } | Unauthenticated { .. } => SqlState::INSUFFICIENT_PRIVILEGE,
        _ => SqlState::IO_ERROR,
    };
    SqlError::new(state, format!("{NO_ACCESS} \"{name}\"")).detail(error.to_string())
}

/// Whether a bucket is the cause of an error, and not one of the cluster's own disks.
pub fn is_of_bucket(error: &SqlError) -> bool {
    error.message.strip_prefix(NO_ACCESS).is_some_and(|name| name.starts_with(" \"s3://"))
}

fn failed_request(error: &object_store::Error) -> Option<&RetryError> {
    std::iter::successors(error.source(), |&cause| cause.source()).find_map(|cause| cause.downcast_ref())
}

/// Whether a store will not list a prefix. S3 says so with 403, and a gateway may use any of these.
fn is_unlistable(error: &object_store::Error) -> bool {
    let status = failed_request(error).and_then(RetryError::status);
    status.is_some_and(|status| matches!(status.as_u16(), 400 | 401 | 403 | 404))
}

/// Whether a request was sent just once and turned down, so that it can have no effect later.
fn is_refusal(error: &object_store::Error) -> bool {
    let Some(request) = failed_request(error) else { return false };
    // Only the message tells whether the client repeated the request.
    let was_repeated = request.to_string().contains(" retries");
    !was_repeated && request.status().is_some_and(|status| status.is_client_error())
}

/// Writes an object, which does not exist until it is finished.
pub(crate) struct ObjectWriter {
    key: Key,
    part: Vec<u8>,
    upload: Option<Box<dyn MultipartUpload>>,
}

impl ObjectWriter {
    pub fn new(key: Key) -> Self {
        Self { key, part: Vec::new(), upload: None }
    }

    fn send_part(&mut self) -> Result<()> {
        let upload = match &mut self.upload {
            Some(upload) => upload,
            None => self.upload.insert(self.key.wait(self.key.store.put_multipart(&self.key.path))?),
        };
        self.key.wait(upload.put_part(std::mem::take(&mut self.part).into()))
    }

    pub fn finish(mut self) -> Result<()> {
        if self.upload.is_some() && !self.part.is_empty() {
            self.send_part()?;
        }
        match &mut self.upload {
            Some(upload) => self.key.wait(upload.complete()).map(|_| self.upload = None),
            None => self.key.put(std::mem::take(&mut self.part)),
        }
    }
}

impl Write for ObjectWriter {
    /// Some stores want all parts but the last to be of one size.
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.part.len() == PART_BYTES {
            self.send_part().map_err(io::Error::other)?;
        }
        let taken = bytes.len().min(PART_BYTES - self.part.len());
        self.part.reserve_exact(PART_BYTES - self.part.len());
        self.part.extend_from_slice(&bytes[..taken]);
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for ObjectWriter {
    /// The store would keep the parts, unseen, and charge for them.
    fn drop(&mut self) {
        if let (Some(mut upload), Ok(runtime)) = (self.upload.take(), Handle::try_current()) {
            memory::charge_to_process(|| runtime.spawn(async move { upload.abort().await }));
        }
    }
}
