//! Copies a segment's column files to the archive, and reads them back.
//!
//! Invariant: a file is in the archive under its own name only if the bytes that were sent matched its checksum.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use model::{Result, SegmentId, SqlError, SqlState};
use storage::{ChangedFile, CommitRange, FileId, FileRecord, Store};
use tokio::sync::Semaphore;

use crate::sealed::blocking;
use crate::{Archive, ArchiveFiles, DamageNote, ManifestRef};

/// The least that S3 takes as a part.
pub(crate) const PART_BYTES: u64 = 5 << 20;
/// Marks a file that was damaged on every copy. Each block has a checksum of its own, so a query that needs a bad one
/// fails in a restored cluster as it did in the first.
pub(crate) const DAMAGED_SUFFIX: &str = ".damaged";
/// A file up to this size is as quick to send again as to ask about.
const SMALL_FILE_BYTES: u64 = 32 << 10;
/// A small file costs a round trip and little else, and a load may leave one in each of thousands of partitions.
const UPLOADS_AT_ONCE: usize = 16;
const UPLOAD_BYTES_AT_ONCE: u64 = 2 * PART_BYTES;
const READS_AT_ONCE: usize = 3;

pub(crate) fn folder_of(segment: SegmentId) -> String {
    format!("files/{segment}")
}

pub(crate) fn name_of(segment: SegmentId, file: FileId) -> String {
    format!("{}/{file}", folder_of(segment))
}

fn parts_of(length: u64) -> impl Iterator<Item = Range<u64>> {
    (0..length).step_by(PART_BYTES as usize).map(move |start| start..length.min(start + PART_BYTES))
}

impl Archive {
    /// Writes a segment's share of a record: the files of a range that the archive lacks, and then their manifests.
    ///
    /// If the horizon passes the range meanwhile, this still sends the files that are left before it fails. So a first
    /// copy that takes longer than the cluster will hold a snapshot gets nearer with each attempt.
    pub async fn put_range(&self, store: &Arc<Store>, call: &ArchiveFiles) -> Result<Vec<ManifestRef>> {
        let ArchiveFiles { record, after, ref stamp, ref beyond_repair, ref storages, .. } = *call;
        let range = CommitRange { after, through: stamp.snapshot };
        let listed = store.clone();
        let mut files = blocking(move || Ok(listed.changed_files(range))).await?;
        files.retain(|file| storages.as_ref().is_none_or(|live| live.binary_search(&file.storage).is_ok()));
        let files: Arc<[ChangedFile]> = files.into();
        let mut wanted = HashMap::new();
        for (index, file) in files.iter().enumerate().filter(|(_, file)| file.is_new) {
            let parts = file.record.parts().filter(|part| part.inline.is_none());
            wanted.extend(parts.map(|part| (part.id, (index, part.clone()))));
        }
        // A base has so many files that one listing is far quicker than asking for each.
        if range.after.is_none() {
            let folder = folder_of(store.identity().segment);
            let mut present = self.list(&folder);
            while let Some((name, object)) = present.try_next().await? {
                if let Some(id) = FileId::from_name(&name)
                    && wanted.get(&id).is_some_and(|(_, file)| file.length == object.size)
                {
                    wanted.remove(&id);
                }
            }
        }
        let changed = &files;
        let budget = &Semaphore::new(UPLOAD_BYTES_AT_ONCE as usize);
        let send = |(index, file): (usize, Arc<FileRecord>)| async move {
            let _buffer = budget.acquire_many(file.length.min(PART_BYTES) as u32).await;
            match self.put_file(store, file.clone()).await {
                _ if store.has_reclaimed(&changed[index]) => Ok(()),
                // Otherwise one bad block would keep every later commit, of any table, out of the archive.
                Err(error)
                    if error.state == SqlState::DATA_CORRUPTED && beyond_repair.contains(&changed[index].storage) =>
                {
                    tracing::warn!(file = %file.id, "a file is damaged on every copy, and is archived as it is");
                    let segment = store.identity().segment;
                    self.note_damage(DamageNote { segment, storage: changed[index].storage, file: file.id }).await?;
                    self.upload(store, file, DAMAGED_SUFFIX).await
                }
                sent => sent,
            }
        };
        stream::iter(wanted.into_values())
            .map(send)
            .buffer_unordered(UPLOADS_AT_ONCE)
            .boxed()
            .try_collect::<()>()
            .await?;
        let manifests = self.put_manifests(record, store, range, files).await?;
        if !call.leader_checks_horizon && store.horizon() > range.start() {
            return Err(SqlError::interrupted("the commits that were being archived have been reclaimed"));
        }
        Ok(manifests)
    }

    /// Sends a file, unless the archive has it.
    pub async fn put_file(&self, store: &Arc<Store>, file: Arc<FileRecord>) -> Result<()> {
        self.upload(store, file, "").await
    }

    /// Without a suffix, it fails unless the file is sound.
    async fn upload(&self, store: &Arc<Store>, file: Arc<FileRecord>, suffix: &'static str) -> Result<()> {
        let name = &(name_of(store.identity().segment, file.id) + suffix);
        if file.length > SMALL_FILE_BYTES && self.length_of(name).await? == Some(file.length) {
            return Ok(());
        }
        let mut upload = if file.length > PART_BYTES { Some(self.begin_upload(name).await?) } else { None };
        let mut hasher = crc32fast::Hasher::new();
        for part in parts_of(file.length) {
            let store = store.clone();
            let file = file.clone();
            let bytes;
            (bytes, hasher) = blocking(move || {
                let mut bytes = vec![0; (part.end - part.start) as usize];
                let is_read = store.files().read_at(file.id, part.start, &mut bytes).is_ok();
                hasher.update(&bytes);
                let is_damaged = !is_read || (part.end == file.length && hasher.clone().finalize() != file.checksum);
                if is_damaged && suffix.is_empty() {
                    // This has the file fetched from the other copy, in time for a later attempt.
                    store.files().verify(&file);
                    let segment = store.identity().segment;
                    return Err(SqlError::corrupted(format!("file {} of segment {segment} is damaged", file.id)));
                }
                Ok((Bytes::from(bytes), hasher))
            })
            .await?;
            match &mut upload {
                Some(upload) => upload.append(bytes).await?,
                None => self.put(name, bytes).await?,
            }
        }
        if let Some(upload) = upload { upload.complete().await } else { Ok(()) }
    }

    /// Whether the file was damaged before it was archived, so that the archive never had more of it.
    pub async fn has_only_remains(&self, segment: SegmentId, file: FileId) -> Result<bool> {
        let name = name_of(segment, file);
        Ok(self.length_unless_lost(&name).await?.is_none()
            && self.length_unless_lost(&(name + DAMAGED_SUFFIX)).await?.is_some())
    }

    /// The segment under which it has a file sound, looking from `first` on. No two segments give out the same id.
    pub async fn segment_with(&self, file: FileId, first: SegmentId) -> Result<Option<SegmentId>> {
        if self.length_of(&name_of(first, file)).await?.is_some() {
            return Ok(Some(first));
        }
        let segments = self.names_in("files").await?.into_iter().filter_map(|name| name.parse().ok()).map(SegmentId);
        for segment in Vec::from_iter(segments.filter(|segment| *segment > first)) {
            if self.length_of(&name_of(segment, file)).await?.is_some() {
                return Ok(Some(segment));
            }
        }
        Ok(None)
    }

    /// Reads a file, and fails if a restore of it would.
    pub async fn check_restorable(&self, segment: SegmentId, file: &FileRecord) -> Result<()> {
        match self.check_file(segment, file).await {
            Err(_) if self.has_only_remains(segment, file.id).await? => Ok(()),
            outcome => outcome,
        }
    }

    pub(crate) async fn check_file(&self, segment: SegmentId, file: &FileRecord) -> Result<()> {
        self.read_file(segment, file).map_ok(drop).try_collect().await
    }

    /// Reads whatever the archive has of a damaged file, in parts, with zeros for what it lacks.
    pub async fn read_remains(&self, segment: SegmentId, file: &FileRecord) -> Result<BoxStream<'_, Result<Bytes>>> {
        let suffix = if self.has_only_remains(segment, file.id).await? { DAMAGED_SUFFIX } else { "" };
        let name = name_of(segment, file.id) + suffix;
        let length = self.length_unless_lost(&name).await?.unwrap_or(0);
        let read = move |(part, name): (Range<u64>, String)| async move {
            let mut bytes = Vec::new();
            if part.start < length {
                let found = self.get(&name, Some(part.start..part.end.min(length))).await?;
                bytes = found.ok_or_else(|| self.missing(&name))?.0.into();
            }
            bytes.resize((part.end - part.start) as usize, 0);
            Ok(bytes.into())
        };
        Ok(stream::iter(parts_of(file.length).zip(std::iter::repeat(name))).then(read).boxed())
    }

    /// Exactly these bytes of a file that was sound when it was sent. The caller must check them.
    pub async fn read_range(&self, segment: SegmentId, file: FileId, range: Range<u64>) -> Result<Bytes> {
        let name = name_of(segment, file);
        match self.get(&name, Some(range.clone())).await {
            Ok(Some((bytes, _))) if bytes.len() as u64 == range.end - range.start => Ok(bytes),
            Ok(None) => match self.length_unless_lost(&name).await? {
                None => Err(self.missing(&name)),
                Some(_) => Err(SqlError::interrupted("the archive was away for a moment")),
            },
            // A store refuses a range that begins beyond the end.
            Err(error) if self.length_of(&name).await?.is_none_or(|length| length > range.start) => Err(error),
            _ => Err(self.damaged(&name, "is too short")),
        }
    }

    /// Reads a file in parts. If it is not the file that the record describes, an error comes in place of the last.
    pub fn read_file<'a>(&'a self, segment: SegmentId, file: &'a FileRecord) -> BoxStream<'a, Result<Bytes>> {
        if let Some(bytes) = &file.inline {
            return stream::iter([Ok(bytes.clone())]).boxed();
        }
        let name = move || name_of(segment, file.id);
        let mut hasher = crc32fast::Hasher::new();
        let mut parts_left = file.length.div_ceil(PART_BYTES);
        let check = move |bytes: Result<Bytes>| {
            let bytes = bytes?;
            hasher.update(&bytes);
            parts_left -= 1;
            if parts_left == 0 && hasher.clone().finalize() != file.checksum {
                return Err(self.damaged(&name(), "fails its checksum"));
            }
            Ok(bytes)
        };
        self.read_parts(name(), file.length).map(check).boxed()
    }

    fn read_parts(&self, name: String, expected: u64) -> BoxStream<'_, Result<Bytes>> {
        let read = move |(part, name): (_, String)| async move {
            let length = match self.get(&name, Some(part)).await {
                Ok(Some((bytes, length))) if length == expected => return Ok(bytes),
                Ok(Some((_, length))) => length,
                Ok(None) => return Err(self.missing(&name)),
                // A store refuses a range that begins beyond the end.
                Err(error) => self.length_of(&name).await?.filter(|length| *length != expected).ok_or(error)?,
            };
            Err(self.damaged(&name, &format!("has {length} bytes, and should have {expected}")))
        };
        stream::iter(parts_of(expected).zip(std::iter::repeat(name))).map(read).buffered(READS_AT_ONCE).boxed()
    }
}
