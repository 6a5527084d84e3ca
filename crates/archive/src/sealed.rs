//! Every object but a data file is one *sealed* value: a magic word, a format version, the value and a checksum.

use bytes::Bytes;
use model::codec::{self, Format};
use model::config::ArchiveSettings;
use model::version::{self, FormatVersion};
use model::{Result, SqlError};
use xxhash_rust::xxh3::xxh3_64;

use crate::Archive;

const MAGIC: &[u8; 8] = ArchiveSettings::MAGIC;

/// Returns the object and its checksum.
pub(crate) fn seal(value: &impl Format) -> Result<(Bytes, u64)> {
    let mut bytes = MAGIC.to_vec();
    bytes.extend(version::active().0.to_le_bytes());
    codec::append(value, &mut bytes).map_err(|error| error.into_sql_error("cannot encode for the archive"))?;
    let checksum = xxh3_64(&bytes);
    bytes.extend(checksum.to_le_bytes());
    Ok((bytes.into(), checksum))
}

/// Returns the version and the value's encoding, if the checksum holds and is the one that was expected.
fn unseal(bytes: &[u8], expected: Option<u64>) -> Option<(FormatVersion, &[u8])> {
    let (body, checksum) = bytes.split_last_chunk()?;
    let checksum = u64::from_le_bytes(*checksum);
    let (version, value) = body.strip_prefix(MAGIC)?.split_first_chunk()?;
    let is_sound = xxh3_64(body) == checksum && expected.is_none_or(|expected| expected == checksum);
    is_sound.then(|| (FormatVersion(u16::from_le_bytes(*version)), value))
}

/// Runs work that uses the local disk or much processor time, away from the threads that answer heartbeats.
pub(crate) async fn blocking<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    tokio::task::spawn_blocking(work).await.map_err(|error| SqlError::interrupted(error.to_string()))?
}

impl Archive {
    /// Reads a sealed value, if there is such an object.
    pub(crate) async fn find<T: Format + Send + 'static>(
        &self,
        name: &str,
        checksum: Option<u64>,
    ) -> Result<Option<T>> {
        self.find_if(name, checksum, |_| Ok(())).await
    }

    /// Like [`Archive::find`], but `admit` may refuse the object's version before anything is decoded.
    pub(crate) async fn find_if<T: Format + Send + 'static>(
        &self,
        name: &str,
        checksum: Option<u64>,
        admit: fn(FormatVersion) -> Result<()>,
    ) -> Result<Option<T>> {
        let Some((bytes, _)) = self.get(name, None).await? else { return Ok(None) };
        let archive = self.clone();
        let name = name.to_owned();
        blocking(move || {
            let (version, value) =
                unseal(&bytes, checksum).ok_or_else(|| archive.damaged(&name, "fails its checksum"))?;
            let subject = format!("\"{}/{name}\"", archive.location());
            version::check(&subject, version)?;
            admit(version)?;
            codec::from_bytes(value)
                .map(Some)
                .map_err(|error| error.into_sql_error(&format!("cannot decode {subject}")))
        })
        .await
    }

    pub(crate) async fn read<T: Format + Send + 'static>(&self, name: &str, checksum: Option<u64>) -> Result<T> {
        self.find(name, checksum).await?.ok_or_else(|| self.missing(name))
    }
}

#[test]
fn no_flipped_bit_and_no_truncation_goes_unnoticed() {
    let (bytes, checksum) = seal(&"a value".to_owned()).unwrap();
    assert!(unseal(&bytes, Some(checksum)).is_some());
    assert!(unseal(&bytes, Some(checksum ^ 1)).is_none());
    for bit in 0..8 * bytes.len() {
        let mut damaged = bytes.to_vec();
        damaged[bit / 8] ^= 1 << (bit % 8);
        assert!(unseal(&damaged, None).is_none() && unseal(&bytes[..bit / 8], None).is_none());
    }
}
