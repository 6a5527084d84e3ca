//! Adds hosts to a cluster that `up` plays on one machine. They are in the layout, and not in the configuration file.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use coordinator::Grow;
use model::HostId;
use model::config::ClusterConfig;
use protocol::{ClusterLayout, Host};

use crate::folder::ClusterFolder;
use crate::host::machine;
use crate::maintenance;

/// The hosts that the cluster needs in order to have `wanted`. Each joins the rack that has the fewest.
pub fn new_hosts(dir: &Path, cluster: &ClusterFolder, wanted: Option<u16>, racks: Option<u16>) -> Result<Vec<Host>> {
    let ClusterFolder { config, layout, .. } = cluster;
    let present = layout.host_count();
    // SQL's functions add and retire hosts that `up` does not count, so the command that made a cluster still starts it.
    // But a host whose segments another has taken over leaves a folder that counts for nothing.
    let is_as_made = |wanted: &u16| {
        usize::from(*wanted) == cluster.hosts.len()
            && layout.width() == layout.segment_count()
            && *wanted <= layout.width() / config.segments_per_host
    };
    let Some(wanted) = wanted.filter(|wanted| *wanted != present && !is_as_made(wanted)) else { return Ok(Vec::new()) };
    if wanted < present {
        bail!(
            "the cluster in {} has --hosts {present}, not {wanted}; leave the flag out. `ledgerline retire` takes one away",
            dir.display()
        );
    }
    let mut sizes: Vec<_> = layout.racks().into_iter().map(|(rack, hosts)| (hosts.len(), rack)).collect();
    ensure!(racks.is_none_or(|racks| usize::from(racks) == sizes.len()), "change --racks and --hosts one at a time");
    let mut grown = config.clone();
    let mut hosts = Vec::new();
    for _ in present..wanted {
        let last_port = grown.hosts.iter().map(|host| host.port).max().unwrap_or_default();
        let rack = sizes.iter_mut().min().map(|(size, rack)| {
            *size += 1;
            (*rack).to_owned()
        });
        let host = Host {
            name: format!("h{}", grown.hosts.len()),
            address: config.host(HostId(0)).address.clone(),
            port: last_port.checked_add(config.ports_per_host()).context("those hosts need ports beyond 65535")?,
            slots: config.slots_per_host(),
            is_retired: false,
            rack,
        };
        grown.check_new_host((&host).into())?;
        grown.hosts.push((&host).into());
        hosts.push(host);
    }
    Ok(hosts)
}

/// The racks that `file` names, by host. Each host that was added since joins the rack that has the fewest.
pub fn racks_with_added_hosts(file: &ClusterConfig, layout: &ClusterLayout) -> Vec<(String, String)> {
    let mut racks = file.racks();
    let mut sizes: BTreeMap<_, usize> = racks.iter().map(|(_, rack)| (rack.clone(), 0)).collect();
    for host in layout.host_ids() {
        if let Some(founder) = file.hosts.get(usize::from(host.0)) {
            founder.rack.iter().for_each(|rack| *sizes.entry(rack.clone()).or_default() += 1);
        } else if let Some((rack, size)) = sizes.iter_mut().min_by_key(|(_, size)| **size) {
            *size += 1;
            racks.push((layout.host(host).name.clone(), rack.clone()));
        }
    }
    racks
}

/// Puts the hosts in the layout, and returns the cluster's folder with them. They are still to be started.
pub async fn add_hosts(dir: &Path, hosts: Vec<Host>, time_limit: Duration) -> Result<ClusterFolder> {
    let maintenance = maintenance::Options::new(dir, time_limit).open()?;
    let mut grown = maintenance.cluster.config.clone();
    for host in &hosts {
        if grown.host_named(&host.name).is_err() {
            grown.hosts.push(host.into());
            machine::check_ports(&grown, grown.host_named(&host.name)?).await?;
        }
    }
    // The folders come first, so that the next `up` starts these hosts, should this one be killed.
    for host in &hosts {
        std::fs::create_dir_all(dir.join(&host.name))?;
    }
    maintenance.request(&Grow { config_digest: maintenance.cluster.config.digest(), hosts: hosts.clone() }).await?;
    let unknown = async || {
        let config = ClusterFolder::open(dir)?.config;
        let unknown = hosts.iter().filter(|host| config.host_named(&host.name).is_err());
        Ok(unknown.map(|host| format!("no host has heard of {} yet", host.name)).collect())
    };
    maintenance.wait("the new layout", unknown).await?;
    ClusterFolder::open(dir)
}
