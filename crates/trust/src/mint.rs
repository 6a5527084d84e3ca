//! Makes a cluster's secrets, in a folder beside its configuration file.
//!
//! ```text
//! secrets/member.toml   for every host: see `Secrets`
//!         ca.crt        for clients, to verify the coordinators by; the only one that is no secret
//!         ca.key        for the operator, to issue the coordinators a certificate for new addresses
//!         password      for the operator: the first superuser's
//! ```
//!
//! Invariant: the folder appears whole or not at all, and secrets that exist are never replaced by accident.

use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use model::config::ClusterConfig;
use model::scram::Verifier;

use crate::certificate_names::{is_same_name, names_in};
use crate::secrets::write_privately;
use crate::tls::{Fallible, Identity};
use crate::{Secrets, random_bytes};

pub struct SecretsFolder(PathBuf);

impl SecretsFolder {
    pub fn beside(config_file: &Path) -> SecretsFolder {
        SecretsFolder(config_file.with_file_name("secrets"))
    }

    pub fn member_file(&self) -> PathBuf {
        self.0.join("member.toml")
    }

    pub fn authority_file(&self) -> PathBuf {
        self.0.join("ca.crt")
    }

    pub fn password_file(&self) -> PathBuf {
        self.0.join("password")
    }

    fn authority_key_file(&self) -> PathBuf {
        self.0.join("ca.key")
    }

    /// Does nothing if there are secrets already. Of several processes that do this at once, one wins.
    ///
    /// `other_names` are what clients may call a coordinator, besides its address.
    pub fn make(&self, config: &ClusterConfig, other_names: &[String]) -> io::Result<()> {
        let make = || -> Fallible<()> {
            let parent = std::path::absolute(&self.0)?.with_file_name("");
            let mut draft = tempfile::Builder::new();
            let draft = draft.prefix("secrets-").permissions(Permissions::from_mode(0o700)).tempdir_in(&parent)?;
            SecretsFolder(draft.path().to_owned()).fill(config, other_names)?;
            fs::rename(draft.path(), &self.0)?;
            Ok(File::open(parent)?.sync_all()?)
        };
        if self.member_file().exists() {
            return Ok(());
        }
        match make() {
            Err(error) if !self.member_file().exists() => {
                Err(io::Error::other(format!("cannot make secrets in {}: {error}", self.0.display())))
            }
            _ => Ok(()),
        }
    }

    fn fill(&self, config: &ClusterConfig, other_names: &[String]) -> Fallible<()> {
        let authority = Identity::for_authority(config.cluster_id)?;
        let password = BASE64_URL_SAFE_NO_PAD.encode(random_bytes::<18>());
        let secrets = Secrets {
            membership_key: BASE64_URL_SAFE_NO_PAD.encode(random_bytes::<32>()),
            superuser_verifier: Verifier::new(&password, random_bytes()).to_string(),
            ldap: None,
            between_members: Identity::for_members()?,
            towards_clients: certify(config, &authority.key, other_names)?,
        };
        write_privately(&self.authority_file(), &authority.certificate)?;
        write_privately(&self.authority_key_file(), &authority.key)?;
        write_privately(&self.password_file(), &(password + "\n"))?;
        Ok(secrets.write(&self.member_file())?)
    }

    /// Gives the coordinators a certificate for their present addresses. Nothing else changes, so hosts can take up the
    /// new file one at a time, and clients need nothing new.
    ///
    /// It keeps the old one's names, unless they are `dropped`, since the file does not say where coordinators have moved.
    pub fn reissue_certificate(&self, config: &ClusterConfig, added: &[String], dropped: &[String]) -> io::Result<()> {
        let mut secrets = Secrets::read(&self.member_file())?;
        let chain = secrets.towards_clients.chain().unwrap_or_default();
        let mut other_names = chain.first().and_then(|certificate| names_in(certificate)).unwrap_or_default();
        other_names.retain(|name| !dropped.iter().any(|dropped| is_same_name(name, dropped)));
        other_names.extend_from_slice(added);
        let key_file = self.authority_key_file();
        let issued =
            fs::read_to_string(&key_file).map_err(Into::into).and_then(|key| certify(config, &key, &other_names));
        secrets.towards_clients =
            issued.map_err(|error| io::Error::other(format!("cannot sign with {}: {error}", key_file.display())))?;
        secrets.write(&self.member_file())
    }
}

fn certify(config: &ClusterConfig, authority_key: &str, other_names: &[String]) -> Fallible<Identity> {
    let addresses = config.coordinator_ids().map(|id| config.host(config.coordinator_host(id)).address.clone());
    let mut names: Vec<_> = addresses.chain(other_names.iter().cloned()).collect();
    names.extend(config.is_on_loopback().then(|| "localhost".to_owned()));
    names.sort();
    names.dedup();
    Identity::for_coordinators(config.cluster_id, authority_key, names)
}
