//! The one private file that every host of a cluster has. It is TOML, so that an operator can swap a certificate.
//!
//! Invariant: it is written for its owner alone, and is not used if everyone can read it.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::Path;

use model::config::ClusterConfig;
use model::scram::Verifier;
use rustls::client::verify_server_name;
use rustls::pki_types::ServerName;
use rustls::server::ParsedCertificate;
use serde::{Deserialize, Serialize};
use tokio_rustls::TlsAcceptor;

use crate::ldap::{Ldap, LdapSettings};
use crate::tls::{Fallible, Identity};
use crate::{CoordinatorTls, Credentials, MemberTls};

/// Whoever dials a stranger's port shows it a proof, against which a short key could be guessed at leisure.
const MIN_KEY_BYTES: usize = 32;

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Secrets {
    pub(crate) membership_key: String,
    /// Checks the first superuser's password, and does not reveal it.
    pub(crate) superuser_verifier: String,
    pub(crate) between_members: Identity,
    pub(crate) towards_clients: Identity,
    pub(crate) ldap: Option<LdapSettings>,
}

impl Secrets {
    /// Checks all of it, so that a mistake stops the host at once and not some process of it later.
    pub fn read(path: &Path) -> io::Result<Secrets> {
        let read = || -> Fallible<Secrets> {
            if fs::metadata(path)?.permissions().mode() & 0o007 != 0 {
                return Err("every user of this machine has access to it; `chmod 600` it".into());
            }
            // The parser's own message would quote the line.
            let text = fs::read_to_string(path)?;
            let line = |error: toml::de::Error| {
                error.span().and_then(|span| text.get(..span.start)).unwrap_or_default().matches('\n').count() + 1
            };
            let secrets: Secrets =
                toml::from_str(&text).map_err(|error| format!("it is damaged at line {}", line(error)))?;
            secrets.ldap.as_ref().map(Ldap::new).transpose()?;
            if secrets.membership_key.len() < MIN_KEY_BYTES {
                return Err("its membership_key is too short".into());
            }
            secrets.superuser_verifier()?;
            secrets.acceptor_for_clients()?;
            MemberTls::new(&secrets.between_members)?;
            Ok(secrets)
        };
        read().map_err(|error| io::Error::other(format!("cannot use the secrets in {}: {error}", path.display())))
    }

    pub fn write(&self, path: &Path) -> io::Result<()> {
        write_privately(path, &toml::to_string(self).map_err(io::Error::other)?)
    }

    pub fn credentials(&self, config: &ClusterConfig) -> io::Result<Credentials> {
        let tls = config.encrypts_internally().then(|| MemberTls::new(&self.between_members));
        let tls = tls.transpose().map_err(io::Error::other)?;
        Ok(Credentials::new(config.cluster_id, self.membership_key.as_bytes(), tls))
    }

    pub fn acceptor_for_clients(&self) -> io::Result<TlsAcceptor> {
        self.towards_clients.acceptor().map_err(io::Error::other)
    }

    /// Whether a client that dials this address would find it in the coordinators' certificate.
    pub fn certifies(&self, address: &str) -> bool {
        let verify = || -> Fallible<()> {
            let chain = self.towards_clients.chain()?;
            let certificate = ParsedCertificate::try_from(chain.first().ok_or("there is no certificate")?)?;
            Ok(verify_server_name(&certificate, &ServerName::try_from(address)?)?)
        };
        verify().is_ok()
    }

    pub fn connector_to_coordinators(&self) -> io::Result<CoordinatorTls> {
        CoordinatorTls::new(&self.towards_clients).map_err(io::Error::other)
    }

    /// A client sends the directory's password as it is, so a cluster that others can listen to must have TLS.
    pub fn ldap(&self, config: &ClusterConfig) -> io::Result<Option<Ldap>> {
        if self.ldap.is_some() && !config.encrypts_clients() && !config.is_on_loopback() {
            return Err(io::Error::other("[ldap] in the secrets needs client_tls"));
        }
        self.ldap.as_ref().map(Ldap::new).transpose().map_err(io::Error::other)
    }

    pub fn superuser_verifier(&self) -> io::Result<Verifier> {
        self.superuser_verifier.parse().map_err(|_| io::Error::other("its superuser_verifier is damaged"))
    }
}

/// Nobody else can read it even for a moment, and a crash leaves either the old file or the new one.
pub(crate) fn write_privately(path: &Path, text: &str) -> io::Result<()> {
    // A host must be able to restart on a full disk.
    let is_private = fs::metadata(path).is_ok_and(|metadata| metadata.permissions().mode() & 0o077 == 0);
    if is_private && fs::read_to_string(path).is_ok_and(|present| present == text) {
        return Ok(());
    }
    let dir = path.parent().ok_or(io::ErrorKind::InvalidInput)?;
    DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
    let mut draft = tempfile::NamedTempFile::new_in(dir)?;
    draft.write_all(text.as_bytes())?;
    draft.as_file().sync_all()?;
    draft.persist(path)?;
    File::open(dir)?.sync_all()
}
