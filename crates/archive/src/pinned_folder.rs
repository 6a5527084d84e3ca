//! Keeps a write from landing beside the archive.
//!
//! A folder can be unmounted at any time, and the store would then make it anew on the bare mount point. So each write
//! opens the folder, looks for the marker there, and goes through that descriptor.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::sync::Arc;

use model::Result;
use model::config::ArchiveSettings;
use object_store::Error;
use object_store::path::Path;

use crate::Archive;

/// Where an object is written. It must outlive the write.
pub(crate) struct Destination {
    folder: Option<File>,
    location: Arc<str>,
    name: Path,
}

impl Archive {
    pub(crate) async fn destination_of(&self, name: &str) -> Result<Destination> {
        let location = Arc::<str>::from(self.location());
        let mut folder = None;
        if self.bucket.is_none() && name != ArchiveSettings::MARKER {
            let location = location.clone();
            let open = move || {
                let folder = File::open(&*location)?;
                std::fs::metadata(format!("{}/{}", path_of(&folder), ArchiveSettings::MARKER)).map(|_| folder)
            };
            let opened = self.request(ArchiveSettings::MARKER, |_, _| async move {
                let opened = tokio::task::spawn_blocking(open).await?;
                opened.map_err(|error| Error::Generic { store: "folder", source: error.into() })
            });
            folder = Some(opened.await?);
        }
        Ok(Destination { folder, location, name: name.into() })
    }
}

impl Destination {
    pub fn path(&self, by_name: Path) -> Path {
        let Some(folder) = &self.folder else { return by_name };
        Path::from_iter(Path::from(path_of(folder)).parts().chain(self.name.parts()))
    }

    /// Has an error name the folder as its user does.
    pub fn explain(&self, error: Error) -> Error {
        match (error, &self.folder) {
            (Error::Generic { store, source }, Some(folder)) => {
                Error::Generic { store, source: source.to_string().replace(&path_of(folder), &self.location).into() }
            }
            (error, _) => error,
        }
    }
}

fn path_of(folder: &File) -> String {
    format!("/proc/self/fd/{}", folder.as_raw_fd())
}
