//! Brings a file from an archive into a statement, under a new id. Its `origin` is its id in the archive.

use std::collections::BTreeSet;
use std::io::Write;
use std::sync::Arc;

use archive::Archive;
use bytes::Bytes;
use columnar::RowSet;
use futures::TryStreamExt;
use futures::stream::BoxStream;
use model::{Result, SegmentId, SegmentStamp, SqlState, StorageId};
use parking_lot::Mutex;
use protocol::RestoreSource;
use storage::{FileBuilder, FileRecord};

use crate::server::Server;
use crate::statements::SegmentTables;
use crate::{blocking, mirroring, salvage};

pub struct Downloader {
    pub server: Arc<Server>,
    pub tables: Arc<SegmentTables>,
    pub archive: Archive,
    is_own_archive: bool,
    accepts_damage: bool,
    damaged: Mutex<BTreeSet<StorageId>>,
}

impl Downloader {
    pub async fn begin(
        server: Arc<Server>,
        stamp: &SegmentStamp,
        source: &RestoreSource,
        accepts_damage: bool,
    ) -> Result<Downloader> {
        Ok(Downloader {
            tables: Arc::new(SegmentTables::at(&server, stamp.clone()).await?),
            archive: Archive::of(source.cluster, &source.location).await?,
            is_own_archive: source.cluster == server.store.identity().cluster,
            accepts_damage,
            damaged: Mutex::default(),
            server,
        })
    }

    /// The storages for which it has copied a damaged file.
    pub fn damaged_storages(&self) -> Vec<StorageId> {
        self.damaged.lock().iter().copied().collect()
    }

    /// Copies a file, and its base unless `base` is a copy of that already. It adds neither to a table.
    pub async fn copy(
        &self,
        from: SegmentId,
        file: &Arc<FileRecord>,
        mut base: Option<Arc<FileRecord>>,
        storage: StorageId,
    ) -> Result<Arc<FileRecord>> {
        if let (Some(original), None) = (&file.base, &base) {
            base = Some(self.copy_part(from, original.clone(), None, storage).await?);
        }
        self.copy_part(from, file.clone(), base, storage).await
    }

    /// Adds a copy to the statement's writes, and begins to send it to the mirror.
    pub async fn add(&self, storage: StorageId, copy: Arc<FileRecord>, deleted: Vec<Arc<RowSet>>) -> Result<()> {
        for part in copy.parts().filter(|part| part.inline.is_none() && part.id.txn == copy.id.txn) {
            tokio::spawn(mirroring::offer(self.server.clone(), part.clone(), false, None));
        }
        let statement = self.tables.statement.clone();
        let pages = self.server.store.pages().clone();
        blocking(move || RowSet::union(&deleted, &pages).map(|deleted| statement.add_copy(storage, copy, deleted)))
            .await
    }

    async fn copy_part(
        &self,
        from: SegmentId,
        original: Arc<FileRecord>,
        base: Option<Arc<FileRecord>>,
        storage: StorageId,
    ) -> Result<Arc<FileRecord>> {
        let statement = &self.tables.statement;
        let builder = statement.create_file(storage)?;
        if self.is_sound_here(original.clone()).await {
            return blocking(move || builder.finish_link(&original, base)).await;
        }
        let link = {
            let original = original.clone();
            let base = base.clone();
            move || Ok((builder.try_link(&original, base)?, builder))
        };
        let builder = match blocking(link).await? {
            (Some(clone), _) => return Ok(clone),
            (None, builder) => builder,
        };
        let builder = match fill(builder, self.archive.read_file(from, &original)).await {
            Err(error)
                if error.state == SqlState::DATA_CORRUPTED
                    && (self.accepts_damage || self.archive.has_only_remains(from, original.id).await?) =>
            {
                tracing::warn!(file = %original.id, "a file is damaged in the archive, and is restored as it is");
                self.damaged.lock().insert(storage);
                let remains = self.archive.read_remains(from, &original).await?;
                let builder = fill(statement.create_file(storage)?, remains).await?;
                let copy = blocking(move || builder.finish_remains(&original, base)).await?;
                return salvage::send_to_mirror(&self.server, copy.clone()).await.map(|()| copy);
            }
            filled => filled?,
        };
        let summary = original.summary.clone();
        let copy = blocking(move || builder.finish_copy(summary, base)).await?;
        let FileRecord { origin, first_origin, .. } = original.clone_as(copy.id, None);
        let copy = FileRecord { origin, first_origin, ..Arc::unwrap_or_clone(copy) };
        self.server.store.files().note_clone(&copy);
        Ok(Arc::new(copy))
    }

    /// Whether this copy still has the very file that was archived.
    async fn is_sound_here(&self, file: Arc<FileRecord>) -> bool {
        let files = self.server.store.files().clone();
        let is_here = self.is_own_archive && file.inline.is_none() && !files.wants(&file);
        is_here && blocking(move || Ok(files.verify(&file))).await.unwrap_or(false)
    }
}

async fn fill(mut builder: FileBuilder, mut parts: BoxStream<'_, Result<Bytes>>) -> Result<FileBuilder> {
    while let Some(bytes) = parts.try_next().await? {
        builder = blocking(move || Ok(builder.write_all(&bytes).map(|()| builder)?)).await?;
    }
    Ok(builder)
}
