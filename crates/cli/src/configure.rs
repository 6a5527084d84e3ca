//! Writes a new cluster's file from a list of addresses, and makes its secrets.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use model::config::{COORDINATORS, ClusterConfig, HostConfig};
use model::{ByteSize, ClusterId};
use trust::SecretsFolder;

use crate::folder::replace_file;
use crate::secrets;
use crate::up::parse_size;

const HEADER: &str =
    "# Every host has this same file. /usr/share/doc/ledgerline/cluster.example.toml explains each setting.\n";

#[derive(clap::Args)]
pub struct Options {
    /// The file to write, which must not exist. The secrets go in a folder beside it
    #[arg(long, default_value = "cluster.toml")]
    config: PathBuf,
    /// Primaries on each host; it holds as many mirrors. This can never change
    #[arg(long, default_value_t = 4)]
    segments_per_host: u16,
    /// The cap on each primary, mirror and host process [default: 256MiB]
    #[arg(long, value_parser = parse_size)]
    segment_memory: Option<ByteSize>,
    /// The SQL port; a host's other ports follow it
    #[arg(long, default_value_t = 5432)]
    port: u16,
    /// A further DNS name or address by which clients reach a coordinator; may be repeated
    #[arg(long, value_name = "NAME")]
    also_named: Vec<String>,
    /// Each machine's IP address or DNS name. The first three have the coordinators [default names: h0, h1, ...]
    #[arg(value_name = "[NAME=]ADDRESS", required = true)]
    hosts: Vec<String>,
}

pub fn configure(options: &Options) -> Result<()> {
    let config = describe_cluster(options)?;
    let file = std::path::absolute(&options.config)?;
    for existing in [&file, &SecretsFolder::beside(&file).member_file()] {
        ensure!(
            !existing.try_exists()?,
            "{} exists, and may be a running cluster's; edit the file, or name one in another folder",
            existing.display()
        );
    }
    replace_file(&file, &(HEADER.to_owned() + &config.to_toml()?))?;
    // It holds no secret, and the service's own user must be able to read a copy.
    fs::set_permissions(&file, Permissions::from_mode(0o644))?;
    println!("Wrote {}.", options.config.display());
    secrets::make(&options.config, &options.also_named, &[])
}

fn describe_cluster(options: &Options) -> Result<ClusterConfig> {
    let describe_host = |(position, text): (usize, &String)| {
        let (name, address) = match text.split_once('=') {
            Some((name, address)) => (name.to_owned(), address.to_owned()),
            None => (format!("h{position}"), text.clone()),
        };
        ensure!(trust::is_address(&address), "\"{address}\" is no IP address or DNS name; a port goes in --port");
        Ok(HostConfig { name, address, port: options.port, rack: None, load_folder: None })
    };
    // TOML's integers are signed.
    let id = ClusterId(rand::random::<u64>() >> 1);
    let mut config = ClusterConfig::loopback(id, 2, options.segments_per_host, 5432)?;
    config.segment_memory = options.segment_memory.unwrap_or(config.segment_memory);
    config.hosts = options.hosts.iter().enumerate().map(describe_host).collect::<Result<_>>()?;
    config.coordinators = config.hosts.iter().cycle().take(COORDINATORS).map(|host| host.name.clone()).collect();
    config.validate()?;
    Ok(config)
}
