//! Draws faults at random, any number at once, and undoes each after a while.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_protocol::Place;
use model::{HostId, SegmentId};
use rand::Rng;
use rand::seq::IteratorRandom;

use crate::copy::Disk;
use crate::world::World;

pub type Undo = Box<dyn FnOnce(&mut World)>;

pub struct Chaos {
    is_reckless: bool,
    pub has_lost_data: bool,
    undos: Vec<(Duration, Undo)>,
    /// What each disk may go back to.
    backups: BTreeMap<(SegmentId, Place), Disk>,
}

impl Chaos {
    pub fn new(is_reckless: bool) -> Chaos {
        Chaos { is_reckless, has_lost_data: false, undos: Vec::new(), backups: BTreeMap::new() }
    }

    pub fn step(&mut self, world: &mut World) {
        let now = world.now;
        self.undos.extract_if(.., |(at, _)| *at <= now).for_each(|(_, undo)| undo(world));
        if world.random.random_bool(0.012)
            && let Some(copy) = world.folders.keys().copied().choose(&mut world.random)
            && let Some(undo) = self.strike(world, copy)
        {
            self.undos.push((now + Duration::from_millis(world.random.random_range(100..12_000)), undo));
        }
    }

    pub fn calm(&mut self, world: &mut World) {
        self.undos.drain(..).for_each(|(_, undo)| undo(world));
    }

    fn strike(&mut self, world: &mut World, copy: (SegmentId, Place)) -> Option<Undo> {
        let host = copy.1.host;
        let other = HostId(world.random.random_range(0..world.state.layout().host_count()));
        let folder = world.folders.get_mut(&copy)?;
        let kinds = if world.state.layout().has_racks() { 18 } else { 16 };
        match world.random.random_range(0..kinds) {
            0 => folder.process = None,
            1 => {
                folder.is_paused = true;
                return Some(Box::new(move |world| {
                    world.folders.get_mut(&copy).into_iter().for_each(|folder| folder.is_paused = false)
                }));
            }
            2 => {
                folder.disk_is_stuck = true;
                return Some(Box::new(move |world| {
                    world.folders.get_mut(&copy).into_iter().for_each(|folder| folder.disk_is_stuck = false)
                }));
            }
            3 => self.backups.extend(world.folders.iter().map(|(copy, folder)| (*copy, folder.disk.clone()))),
            4 => self.replace_disk(world, copy, self.backups.get(&copy).cloned().unwrap_or_default()),
            5 => self.replace_disk(world, copy, Disk::default()),
            6 => {
                let mut damaged = folder.disk.clone();
                damaged.files.retain(|_| world.random.random_bool(0.9));
                self.replace_disk(world, copy, damaged);
            }
            7 => {
                world.cut_power(host);
                return Some(Box::new(move |world| world.dead_hosts.retain(|dead| *dead != host)));
            }
            8 => {
                world.paused_hosts.insert(host);
                return Some(Box::new(move |world| world.paused_hosts.retain(|paused| *paused != host)));
            }
            9 => return Some(cut(world, vec![(host, other)])),
            10 => {
                let others = (0..world.state.layout().host_count()).map(HostId);
                let links = others.flat_map(|other| [(host, other), (other, host)]).collect();
                return Some(cut(world, links));
            }
            11 => {
                world.network.unreliability = 0.05;
                return Some(Box::new(|world| world.network.unreliability = 0.0));
            }
            12 => {
                world.slow_disks.insert(host);
                return Some(Box::new(move |world| world.slow_disks.retain(|slow| *slow != host)));
            }
            13 => {
                world.network.slow_hosts.insert(host);
                return Some(Box::new(move |world| world.network.slow_hosts.retain(|slow| *slow != host)));
            }
            14 => {
                world.network.starvation = Duration::from_millis(world.random.random_range(200..2000));
                return Some(Box::new(|world| world.network.starvation = Duration::ZERO));
            }
            16 => return Some(kill_rack(world, host)),
            17 => return Some(cut_off_rack(world, host)),
            _ => world.elect(),
        }
        None
    }

    /// Unless the run is reckless, it leaves the segment a whole copy.
    fn replace_disk(&mut self, world: &mut World, copy: (SegmentId, Place), disk: Disk) {
        let is_survivable = world.has_two_whole_members(copy.0);
        if is_survivable || self.is_reckless {
            self.has_lost_data |= !is_survivable;
            world.folders.entry(copy).and_modify(|folder| (folder.disk, folder.process) = (disk, None));
        }
    }
}

/// Cuts the power of this host's whole rack.
pub fn kill_rack(world: &mut World, host: HostId) -> Undo {
    let (rack, _) = rack_and_rest(world, host);
    rack.iter().for_each(|host| world.cut_power(*host));
    Box::new(move |world| world.dead_hosts.retain(|dead| !rack.contains(dead)))
}

/// The hosts of this host's rack still reach each other.
pub fn cut_off_rack(world: &mut World, host: HostId) -> Undo {
    let (rack, rest) = rack_and_rest(world, host);
    let links = rack.iter().flat_map(|&inner| rest.iter().flat_map(move |&outer| [(inner, outer), (outer, inner)]));
    cut(world, links.collect())
}

fn rack_and_rest(world: &World, host: HostId) -> (Vec<HostId>, Vec<HostId>) {
    let layout = world.state.layout();
    layout.host_ids().partition(|other| layout.share_a_rack(host, *other))
}

fn cut(world: &mut World, links: Vec<(HostId, HostId)>) -> Undo {
    world.network.cuts.extend(links.iter().filter(|(from, to)| from != to));
    Box::new(move |world| world.network.cuts.retain(|link| !links.contains(link)))
}
