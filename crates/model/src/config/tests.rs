use super::*;
use crate::Slot;
use crate::call::Address;

fn loopback(hosts: u16, segments_per_host: u16) -> Result<ClusterConfig> {
    ClusterConfig::loopback(ClusterId(7), hosts, segments_per_host, 5432)
}

fn every_address(config: &ClusterConfig) -> Vec<Address> {
    let mut addresses = Vec::new();
    for id in config.coordinator_ids() {
        addresses.extend([config.sql_address(id), config.coordinator_address(id)]);
        addresses.extend([config.motion_address(id), config.console_address(id)]);
    }
    for host in config.host_ids() {
        addresses.push(config.host_process_address(host));
        addresses.extend((0..config.slots_per_host()).map(|slot| config.slot_address(host, Slot(slot))));
    }
    addresses
}

#[test]
fn a_host_needs_memory_for_its_share_of_a_dead_hosts_copies() {
    for (hosts, processes) in [(3, 13), (4, 12), (48, 10)] {
        let config = loopback(hosts, 4).unwrap();
        assert_eq!(config.memory_needed(0, 1).0, processes * config.segment_memory.0 + (1 << 30));
    }
}

#[test]
fn no_two_listeners_share_a_port_and_all_fit_in_two_thousand() {
    for (hosts, segments_per_host) in [(2, 1), (3, 1), (4, 2), (48, 4)] {
        let config = loopback(hosts, segments_per_host).unwrap();
        let addresses = every_address(&config);
        let ports: BTreeSet<u16> = addresses.iter().map(|a| a.rsplit(':').next().unwrap().parse().unwrap()).collect();
        assert_eq!(ports.len(), addresses.len());
        assert!(ports.iter().all(|port| (5432..7432).contains(port)));
        assert_eq!(config.sql_address(CoordinatorId(0)), "127.0.0.1:5432");
    }
}

#[test]
fn a_configuration_survives_its_file() {
    let config = loopback(4, 2).unwrap();
    assert_eq!(ClusterConfig::from_toml(&config.to_toml().unwrap()).unwrap(), config);
}

#[test]
fn mistakes_are_named() {
    assert!(loopback(1, 2).unwrap_err().message.contains("both copies of a segment would be on one host"));
    assert!(loopback(4, 0).unwrap_err().message.contains("between 1 and 64"));
    let text = loopback(3, 1).unwrap().to_toml().unwrap();
    for (right, wrong, complaint) in [
        ("port = 5445", "port = 5440", "overlap"),
        ("name = \"h1\"", "name = \"h0\"", "two hosts are named"),
        ("\"h2\"]", "\"h9\"]", "no host named \"h9\""),
        ("\"h2\"]", "\"h1\"]", "different hosts"),
        ("256MiB", "256 bananas", "not a size"),
        ("256MiB", "1MiB", "at least 64MiB"),
        ("segment_memory", "segment_memry", "unknown field"),
    ] {
        let error = ClusterConfig::from_toml(&text.replace(right, wrong)).unwrap_err();
        assert!(error.message.contains(complaint), "{wrong}: {error}");
    }
}

#[test]
fn one_address_beyond_loopback_turns_every_protection_on_and_authentication_cannot_be_turned_off() {
    let protections = |c: &ClusterConfig| [c.requires_authentication(), c.encrypts_clients(), c.encrypts_internally()];
    let mut config = loopback(4, 1).unwrap();
    for (address, is_beyond) in
        [("::1", false), ("127.0.0.2", false), ("localhost", false), ("0.0.0.0", true), ("db3", true)]
    {
        config.hosts[3].address = address.to_owned();
        assert_eq!(protections(&config), [is_beyond; 3], "{address}");
    }
    config.internal_tls = Some(false);
    assert_eq!((config.validate().is_ok(), protections(&config)), (true, [true, true, false]));
    config.authentication = Some(false);
    assert!(config.validate().unwrap_err().message.contains("needs authentication"));
}

#[test]
fn cores_are_shared_among_the_primaries_of_one_machine() {
    let mut config = loopback(4, 2).unwrap();
    assert_eq!(config.worker_threads(HostId(0), 32), 4);
    assert_eq!(config.worker_threads(HostId(0), 20), 3);
    assert_eq!(config.worker_threads(HostId(0), 4), 2);
    let shrunk = config.amended(2, [].into_iter(), &[0, 1, 2].map(HostId), Generations::default(), [HostId(3)].into());
    assert_eq!(shrunk.worker_threads(HostId(0), 30), 5, "a retired host takes no share");
    config.hosts[0].address = "10.0.0.1".to_owned();
    assert_eq!(config.worker_threads(HostId(0), 32), 16);
}
