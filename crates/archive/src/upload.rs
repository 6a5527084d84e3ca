//! Writes an object in parts. It does not exist until it is complete.

use std::sync::Arc;

use bytes::Bytes;
use model::Result;
use object_store::multipart::{MultipartStore, PartId};
use object_store::path::Path;
use object_store::{MultipartId, MultipartUpload, ObjectStoreExt};
use tokio::sync::Mutex;

use crate::Archive;
use crate::objects::{REQUEST_TIMEOUT, RUNTIME};
use crate::pinned_folder::Destination;

pub(crate) struct Upload {
    archive: Archive,
    name: String,
    target: Arc<Target>,
    /// What a bucket has answered to each part.
    receipts: Vec<PartId>,
    is_complete: bool,
}

enum Target {
    Folder(Mutex<Box<dyn MultipartUpload>>, Destination),
    /// Its parts have numbers, so one can be sent twice.
    Bucket(Arc<dyn MultipartStore>, Path, MultipartId),
}

impl Archive {
    pub(crate) async fn begin_upload(&self, name: &str) -> Result<Upload> {
        let bucket = self.bucket.clone();
        let destination = self.destination_of(name).await?;
        let begin = self.request(name, |store, path| async move {
            let Some(bucket) = bucket else {
                let parts = store.put_multipart(&destination.path(path)).await;
                return Ok(Target::Folder(parts.map_err(|error| destination.explain(error))?.into(), destination));
            };
            let id = bucket.create_multipart(&path).await?;
            Ok(Target::Bucket(bucket, path, id))
        });
        let target = Arc::new(begin.await?);
        Ok(Upload { archive: self.clone(), name: name.to_owned(), target, receipts: Vec::new(), is_complete: false })
    }
}

impl Upload {
    pub async fn append(&mut self, bytes: Bytes) -> Result<()> {
        let receipt = self.archive.insist(|| self.send_next(bytes.clone())).await?;
        self.receipts.extend(receipt);
        Ok(())
    }

    async fn send_next(&self, bytes: Bytes) -> Result<Option<PartId>> {
        let target = self.target.clone();
        let number = self.receipts.len();
        let send = self.archive.transfer(&self.name, bytes.len() as u64, |_, _| async move {
            match &*target {
                Target::Folder(parts, _) => parts.lock().await.put_part(bytes.into()).await.map(|()| None),
                Target::Bucket(bucket, path, id) => bucket.put_part(path, id, number, bytes.into()).await.map(Some),
            }
        });
        send.await
    }

    pub async fn complete(mut self) -> Result<()> {
        let target = self.target.clone();
        let receipts = std::mem::take(&mut self.receipts);
        let complete = self.archive.request(&self.name, |_, _| async move {
            match &*target {
                Target::Folder(parts, to) => parts.lock().await.complete().await.map_err(|error| to.explain(error)),
                Target::Bucket(bucket, path, id) => bucket.complete_multipart(path, id, receipts).await,
            }
        });
        complete.await?;
        self.is_complete = true;
        Ok(())
    }
}

impl Drop for Upload {
    /// The store would keep the parts of an unfinished upload.
    fn drop(&mut self) {
        if !self.is_complete {
            let target = self.target.clone();
            let abort = async move {
                match &*target {
                    Target::Folder(parts, _) => parts.lock().await.abort().await,
                    Target::Bucket(bucket, path, id) => bucket.abort_multipart(path, id).await,
                }
            };
            RUNTIME.spawn(async move { tokio::time::timeout(REQUEST_TIMEOUT, abort).await });
        }
    }
}
