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
    let [member, authority, password] =
        [folder.member_file(), folder.authority_file(), folder.password_file()].map(|path| path.display().to_string());
    if folder.member_file().exists() {
        folder.reissue_certificate(&config, other_names, dropped_names)?;
        println!("The secrets were kept, and the coordinators have a new certificate for their present addresses.");
        println!("Copy {member} to their hosts, and restart those one at a time.");
        return Ok(());
    }
    folder.make(&config, other_names)?;
    println!("Copy {member} to the same place on every host, readable by its owner alone.");
    println!("Give {authority} to clients. Keep the rest of that folder to yourself.");
    println!("Once the hosts are running, connect with:\n");
    let verification =
        if config.encrypts_clients() { format!("&sslmode=verify-full&sslrootcert={authority}") } else { String::new() };
    println!("    PGPASSWORD=$(cat {password}) psql \"{}{verification}\"", config.dsn());
    Ok(())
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
