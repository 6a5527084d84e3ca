//! Says whose archive it is.
//!
//! The first cluster to write the marker has the archive for good. Every writer looks at the marker first, which also
//! keeps it from filling a bare mount point, or a folder that the other hosts do not share.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;

use model::config::ArchiveSettings;
use model::{ClusterId, Result, SqlError, SqlState};

use crate::Archive;
use crate::sealed::seal;

const MARKER: &str = ArchiveSettings::MARKER;
const PROBE: &str = "probe";

pub(crate) struct Marker {
    pub cluster: ClusterId,
}

impl Archive {
    async fn find_owner(&self) -> Result<Option<ClusterId>> {
        Ok(self.find::<Marker>(MARKER, None).await?.map(|marker| marker.cluster))
    }

    pub async fn owner(&self) -> Result<ClusterId> {
        self.find_owner().await?.ok_or_else(|| {
            let problem = format!("there is no archive at \"{0}\": \"{0}/{MARKER}\" is missing", self.location());
            SqlError::new(SqlState::UNDEFINED_FILE, problem).hint("Every host must see the same folder or bucket.")
        })
    }

    /// Opens an archive, and checks that it is there and is this cluster's.
    pub async fn of(cluster: ClusterId, location: &str) -> Result<Archive> {
        let archive = Archive::open(location)?;
        if archive.owner().await? == cluster { Ok(archive) } else { Err(archive.taken()) }
    }

    /// Fails unless this host can write to the archive.
    pub async fn check_writable(&self) -> Result<()> {
        self.put(PROBE, PROBE.into()).await?;
        let _harmless_if_left = self.delete(PROBE).await;
        Ok(())
    }

    /// An object's length, or `None` if it is lost. It fails if the whole archive is away, as when a folder is unmounted.
    pub(crate) async fn length_unless_lost(&self, name: &str) -> Result<Option<u64>> {
        if let Some(length) = self.length_of(name).await? {
            return Ok(Some(length));
        }
        self.owner().await?;
        // The archive may have come back just now, or be about to go.
        let length = self.length_of(name).await?;
        self.owner().await.map(|_| length)
    }

    /// The error for an archive to which another cluster has written.
    pub fn taken(&self) -> SqlError {
        self.refusal("is the archive of another cluster").hint("Give each cluster a folder or a prefix of its own.")
    }

    /// Fails unless the place is empty, or is this cluster's archive. Returns whether it is empty, and changes nothing.
    pub async fn check_claim(&self, cluster: ClusterId) -> Result<bool> {
        match self.find_owner().await? {
            Some(owner) if owner == cluster => Ok(false),
            Some(_) => Err(self.taken()),
            None if self.names_in("").await?.iter().all(|name| name == "lost+found") => Ok(true),
            None => Err(self.refusal("is not empty, and holds no archive")),
        }
    }

    /// Makes an empty place this cluster's archive, which only its owner can read. It may be repeated.
    pub async fn claim(&self, cluster: ClusterId) -> Result<()> {
        let (marker, _) = seal(&Marker { cluster })?;
        if self.check_claim(cluster).await? {
            self.on_folder(|folder| {
                fs::create_dir_all(folder)?;
                // Without these flushes, a power cut could lose the folder's name, and all that is beneath it.
                folder.ancestors().flat_map(File::open).try_for_each(|folder| match folder.sync_all() {
                    Err(error) if error.kind() == std::io::ErrorKind::InvalidInput => Ok(()),
                    outcome => outcome,
                })
            })
            .await?;
            self.create(MARKER, marker.clone()).await?;
            Archive::of(cluster, self.location()).await?;
        }
        self.on_folder(|folder| fs::set_permissions(folder, Permissions::from_mode(0o700))).await?;
        if self.is_public(MARKER).await? {
            return Err(self.refusal("can be read without credentials").hint("Make the bucket private."));
        }
        if self.create(MARKER, marker).await? {
            return Err(self.refusal("is in a store that ignores If-None-Match, and cannot keep two writers apart"));
        }
        Ok(())
    }

    fn refusal(&self, problem: &str) -> SqlError {
        SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, format!("\"{}\" {problem}", self.location()))
    }
}

#[tokio::test]
async fn of_many_clusters_that_claim_a_folder_at_once_one_gets_it() {
    let parent = tempfile::tempdir().unwrap();
    let archive = Archive::open(parent.path().join("new").to_str().unwrap()).unwrap();
    let claims = futures::future::join_all((0..8).map(|id| archive.claim(ClusterId(id)))).await;
    let winners: Vec<_> = (0..8).filter(|id| claims[*id as usize].is_ok()).map(ClusterId).collect();
    assert_eq!(winners, [archive.owner().await.unwrap()]);
}
