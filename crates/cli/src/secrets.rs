//! The command that makes a cluster's secrets, and how a host comes by them.
//!
//! Invariant: a cluster that listens beyond loopback runs only with secrets that an operator made and handed out.

use std::path::{Path, PathBuf};

use anyhow::Result;
use coordinator::CheckCertificate;
use interconnect::Network;
use model::config::ClusterConfig;
use model::{HostId, SqlError, SqlState};
use trust::{Secrets, SecretsFolder};

use crate::folder::{HostFolder, read_config, secrets_in};

/// Says where each secret is, and never what it is.
pub fn make(config_file: &Path, other_names: &[String], dropped_names: &[String]) -> Result<()> {
    let config = read_config(config_file)?;
    let folder = SecretsFolder::beside(config_file);
    let [member, authority] = [folder.member_file(), folder.authority_file()].map(|path| path.display().to_string());
    if folder.member_file().exists() {
        folder.reissue_certificate(&config, other_names, dropped_names)?;
        println!("The secrets were kept, and the coordinators have a new certificate for their present addresses.");
        println!("Copy {member} to their hosts, and restart those one at a time.");
        return Ok(());
    }
    folder.make(&config, other_names)?;
    let file = config_file.display();
    println!("Made the secrets. Give {authority} to clients, and keep the rest of its folder private. Next:\n");
    println!("1. Copy {file} and {member} to every host. The package's service reads both from /etc/ledgerline.");
    println!("2. Start every host. With the package, that is `systemctl enable --now ledgerline`.");
    println!("3. Run `ledgerline init --config {file}` here, once.");
    Ok(())
}

/// The command by which the first superuser connects.
pub fn psql_command(config: &ClusterConfig, folder: &SecretsFolder) -> String {
    let authority = folder.authority_file();
    let verification = match config.encrypts_clients() {
        true => format!("&sslmode=verify-full&sslrootcert={}", authority.display()),
        false => String::new(),
    };
    format!("PGPASSWORD=$(cat {}) psql \"{}{verification}\"", folder.password_file().display(), config.dsn())
}

/// The file that was `named`, or else the one beside the configuration, or else the host's own copy from its last start.
pub fn for_host(
    named: Option<PathBuf>,
    config_file: &Path,
    config: &ClusterConfig,
    host: &HostFolder,
) -> Result<Secrets> {
    let beside = SecretsFolder::beside(config_file);
    let own = secrets_in(&host.0);
    if let Some(file) = named.or([beside.member_file(), own.member_file()].into_iter().find(|file| file.exists())) {
        return Ok(Secrets::read(&file)?);
    }
    make_if_missing(config_file, config)?;
    Ok(Secrets::read(&beside.member_file())?)
}

/// Lets the leader ask, before it moves a coordinator here. One would use the certificate with which the host started.
pub fn answer_about_certificate(network: &Network, config: &ClusterConfig, host: HostId, secrets: &Secrets) {
    let address = &config.host(host).address;
    let is_missing = config.encrypts_clients() && !secrets.certifies(address);
    let mismatch = is_missing.then(|| format!("the certificate does not name {address}"));
    network.handle(move |CheckCertificate| std::future::ready(Ok(mismatch.clone())));
}

/// Only on loopback, where all the hosts are on this machine and will look in the same place.
pub fn make_if_missing(config_file: &Path, config: &ClusterConfig) -> Result<()> {
    let folder = SecretsFolder::beside(config_file);
    if config.is_on_loopback() || folder.member_file().exists() {
        return Ok(folder.make(config, &[])?);
    }
    let missing = folder.member_file().display().to_string();
    let message = format!("a cluster that listens beyond loopback needs authentication, and there is no {missing}");
    let command = format!("ledgerline secrets --config {}", config_file.display());
    let hint = format!("Run `{command}` once, and copy the member.toml that it makes to every host.");
    Err(SqlError::new(SqlState::CONFIG_FILE_ERROR, message).hint(hint).into())
}
