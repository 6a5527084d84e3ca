//! Decides which segments read which files.
//!
//! Whether two hosts' files of one name are one file or two cannot be told by looking, least of all while a host is
//! down. So the configuration says, and the hosts' listings are only checked against it.
//!
//! Invariant: each file is in the result exactly once, with readers that can see it. If the listings contradict the
//! configuration, there is no result.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::SystemTime;

use model::{HostId, Result, SegmentId, SqlError, SqlState};
use plan::{Compression, FileVersion, LoadFile, bucket_and_key};

use crate::Listed;
use crate::folder::{MAX_FILES, matched_twice, too_many_files};

/// Cutting text is this many times as quick as parsing and storing it. More readers would only mix more files' rows.
const SEGMENTS_FED_BY_A_READER: usize = 8;
/// Each reader of a Parquet file decodes its footer, which is not worth it for less than this.
const PARQUET_BYTES_FOR_A_READER: u64 = 1 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Sharing {
    /// Any host can read any file, so it is enough to hear from some.
    OneFolder,
    /// Every host that has a folder must have been heard from.
    FolderOnEachHost,
}

/// What one host found.
pub struct HostFiles {
    pub host: HostId,
    pub name: String,
    /// At least one.
    pub primaries: Vec<SegmentId>,
    pub files: Vec<Listed>,
}

/// The files that a table's locations have matched so far, each with its name and the host that alone has it.
#[derive(Default)]
pub struct MatchedFiles(HashMap<Identity, Vec<(Option<HostId>, String)>>);

/// A file's inode, size and time of change.
type Identity = (u64, u64, SystemTime);

impl MatchedFiles {
    /// Adds one location's files. Fails if another has matched one of them under another name, or on another host.
    pub fn add(&mut self, hosts: &[HostFiles], sharing: Sharing) -> Result<()> {
        let is_shared = sharing == Sharing::OneFolder;
        let mut added = Vec::new();
        for listing in hosts.iter().take(if is_shared { 1 } else { usize::MAX }) {
            let host = (!is_shared).then_some(listing.host);
            for Listed { version: FileVersion { name, bytes, modified, .. }, inode, .. } in &listing.files {
                let identity = (*inode, *bytes, *modified);
                // Two hosts' own disks may give one inode to two files, so between hosts the names must agree too.
                let is_twin = |(other_host, other): &&(_, String)| (*other_host == host) != (other == name);
                if let Some((_, other)) = self.0.get(&identity).into_iter().flatten().find(is_twin) {
                    return Err(matched_twice(other, name));
                }
                added.push((identity, (host, name.clone())));
            }
        }
        added.into_iter().for_each(|(identity, place)| self.0.entry(identity).or_default().push(place));
        Ok(())
    }
}

/// Assigns each listed file to the segments that will read it. The result is in the order in which to read the files.
pub fn share_out(mut hosts: Vec<HostFiles>, sharing: Sharing, is_parquet: bool) -> Result<Vec<LoadFile>> {
    for host in &mut hosts {
        host.files.sort_by(|a, b| natural_order(&a.version.name, &b.version.name));
    }
    if sharing == Sharing::OneFolder {
        check_all_alike(&hosts)?;
        let segments: Vec<_> = hosts.iter().flat_map(|host| &host.primaries).copied().collect();
        return Ok(hosts.first().map_or(Vec::new(), |first| assign(&first.files, None, &segments, is_parquet)));
    }
    check_all_different(&hosts)?;
    let assigned = hosts.iter().flat_map(|host| assign(&host.files, Some(host.host), &host.primaries, is_parquet));
    Some(assigned.collect::<Vec<_>>()).filter(|files| files.len() <= MAX_FILES).ok_or_else(too_many_files)
}

/// Does the same for a bucket's objects, which every segment can read.
pub fn share_out_bucket(mut objects: Vec<Listed>, segments: u16, is_parquet: bool) -> Vec<LoadFile> {
    objects.sort_by(|a, b| natural_order(&a.version.name, &b.version.name));
    assign(&objects, None, &(0..segments).map(SegmentId).collect::<Vec<_>>(), is_parquet)
}

/// Neighbouring files go to different readers, so that those being read at any moment are near each other in order.
pub(crate) fn assign(
    files: &[Listed],
    host: Option<HostId>,
    segments: &[SegmentId],
    is_parquet: bool,
) -> Vec<LoadFile> {
    let is_slow = |name: &str| Compression::of_file(name).is_some() || bucket_and_key(name).is_some();
    let needs_all = is_parquet || files.iter().any(|file| is_slow(&file.version.name));
    let mut turns = segments.iter().copied().step_by(if needs_all { 1 } else { SEGMENTS_FED_BY_A_READER }).cycle();
    let assign = |Listed { version, real_name, .. }: &Listed| {
        let wanted = if is_parquet { version.bytes / PARQUET_BYTES_FOR_A_READER } else { 1 };
        let readers = turns.clone().take((wanted as usize).clamp(1, segments.len())).collect();
        // Even a large file may have but one row group, so the next file starts with the very next reader.
        turns.next();
        LoadFile { version: version.clone(), host, readers, real_name: real_name.clone(), iceberg: None }
    };
    files.iter().map(assign).collect()
}

/// Divides the result of [`share_out`] into rounds of at least about `round_bytes`, keeping each host's files in order.
///
/// A round also gives every reader a file while there are any, so that large files are still read side by side.
pub fn divide_into_rounds(files: Vec<LoadFile>, round_bytes: u64) -> Vec<Vec<LoadFile>> {
    let folders: Vec<_> = files.chunk_by(|a, b| a.host == b.host).collect();
    let share = round_bytes / folders.len().max(1) as u64;
    let mut rounds = Vec::<Vec<LoadFile>>::new();
    for mut rest in folders {
        let mut round = 0;
        while !rest.is_empty() {
            let mut idle: BTreeSet<_> = rest.iter().flat_map(|file| &file.readers).collect();
            let mut bytes = 0;
            let fills_round = |file: &LoadFile| {
                bytes += file.version.bytes;
                file.readers.iter().for_each(|reader| _ = idle.remove(reader));
                bytes >= share && idle.is_empty()
            };
            let (taken, later) = rest.split_at(rest.iter().position(fills_round).map_or(rest.len(), |last| last + 1));
            rounds.resize_with(rounds.len().max(round + 1), Vec::new);
            rounds[round].extend_from_slice(taken);
            rest = later;
            round += 1;
        }
    }
    rounds
}

/// The files of a shared folder that only some hosts have listed, as when they arrived between two hosts' listings.
pub fn files_seen_by_some(hosts: &[HostFiles]) -> Vec<Listed> {
    let mut seen = BTreeMap::new();
    for file in hosts.iter().flat_map(|host| &host.files) {
        seen.entry(&file.version.name).or_insert((file, 0)).1 += 1;
    }
    seen.into_values().filter(|(_, count)| *count < hosts.len()).map(|(file, _)| file.clone()).collect()
}

/// Gives each host those of the `arrivals` that it has shown in a `later` listing. Files that came after those are left
/// for the next statement, so a steady stream of them cannot keep the hosts from agreeing.
pub fn add_arrivals(hosts: &mut [HostFiles], arrivals: &[Listed], later: &[HostFiles]) {
    for host in hosts {
        let Some(later) = later.iter().find(|later| later.host == host.host) else { continue };
        let later: HashMap<_, _> = later.files.iter().map(|file| (&file.version.name, file)).collect();
        let known: BTreeSet<_> = host.files.iter().map(|file| &file.version.name).collect();
        let missed = arrivals.iter().map(|file| &file.version.name).filter(|name| !known.contains(name));
        let found: Vec<_> = missed.filter_map(|name| later.get(name).copied().cloned()).collect();
        host.files.extend(found);
    }
}

fn check_all_alike(hosts: &[HostFiles]) -> Result<()> {
    for pair in hosts.windows(2) {
        let versions = |position: usize| [0, 1].map(|side| pair[side].files.get(position).map(|file| &file.version));
        let longest = pair[0].files.len().max(pair[1].files.len());
        if let Some(differing) = (0..longest).map(versions).find(|[one, other]| one != other) {
            let names = differing.into_iter().flatten().map(|version| version.name.as_str());
            let name = names.min_by(|a, b| natural_order(a, b)).unwrap_or_default();
            let message = format!("hosts {} and {} do not see the same \"{name}\"", pair[0].name, pair[1].name);
            return Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
                .detail("It is missing on one, or differs in size or time of change.")
                .hint("Wait until it is complete. If each host has files of its own, set load_folder for each host."));
        }
    }
    Ok(())
}

fn check_all_different(hosts: &[HostFiles]) -> Result<()> {
    let mut owners = HashMap::new();
    for host in hosts {
        for Listed { version: FileVersion { name, bytes, modified, .. }, inode, .. } in &host.files {
            if let Some(other) = owners.insert((name, bytes, modified, inode), &host.name) {
                let message =
                    format!("hosts {other} and {} see the same \"{name}\", which would be loaded twice", host.name);
                return Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
                    .hint("If the hosts share a folder, set load_folder once, for the whole cluster."));
            }
        }
    }
    Ok(())
}

/// Puts `part-2` before `part-10`.
fn natural_order(a: &str, b: &str) -> Ordering {
    fn runs(name: &str) -> impl Iterator<Item = (usize, &[u8])> {
        let runs = name.as_bytes().chunk_by(|a, b| a.is_ascii_digit() && b.is_ascii_digit());
        runs.map(|run| (run.len(), run))
    }
    runs(a).cmp(runs(b))
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use super::*;

    fn host(number: u16, files: &[(&str, u64)]) -> HostFiles {
        let listed = |&(name, bytes): &(&str, u64)| Listed {
            lacked: Vec::new(),
            version: FileVersion { name: name.to_owned(), bytes, modified: SystemTime::UNIX_EPOCH, tag: None },
            inode: number.into(),
            real_name: None,
        };
        let primaries = vec![SegmentId(2 * number), SegmentId(2 * number + 1)];
        HostFiles {
            host: HostId(number),
            name: format!("h{number}"),
            primaries,
            files: files.iter().map(listed).collect(),
        }
    }

    fn readers(files: Vec<LoadFile>) -> Vec<String> {
        let ids = |file: &LoadFile| file.readers.iter().map(|reader| reader.0).collect::<Vec<_>>();
        files.iter().map(|file| format!("{} {:?}", file.version.name, ids(file))).collect()
    }

    #[test]
    fn large_parquet_files_have_many_readers_and_text_has_one() {
        let files = [("part-10", 1 << 30), ("part-2", 1), ("part-1", 1)];
        let share = |is_parquet| share_out(vec![host(0, &files), host(1, &files)], Sharing::OneFolder, is_parquet);
        assert_eq!(readers(share(true).unwrap()), ["part-1 [0]", "part-2 [1]", "part-10 [2, 3, 0, 1]"]);
        assert_eq!(readers(share(false).unwrap()), ["part-1 [0]", "part-2 [0]", "part-10 [0]"]);
    }

    #[test]
    fn a_round_takes_files_from_every_host_and_for_every_reader() {
        let rounds = |hosts, is_parquet, round_bytes| {
            let files = share_out(hosts, Sharing::FolderOnEachHost, is_parquet).unwrap();
            divide_into_rounds(files, round_bytes).into_iter().map(|round| readers(round).join(" ")).collect::<Vec<_>>()
        };
        let hosts = || vec![host(0, &[("a", 5), ("b", 5), ("c", 5)]), host(1, &[("d", 20), ("e", 5)])];
        assert_eq!(rounds(hosts(), false, 20), ["a [0] b [0] d [2]", "c [0] e [2]"]);
        assert_eq!(rounds(hosts(), true, 1), ["a [0] b [1] d [2] e [3]", "c [0]"]);
    }

    #[test]
    fn a_folder_that_is_said_to_be_shared_must_look_the_same_everywhere() {
        for other in [&[("a", 1)][..], &[("a", 1), ("b", 2)], &[("a", 1), ("c", 1)]] {
            let hosts = vec![host(0, &[("a", 1), ("b", 1)]), host(1, other)];
            let error = share_out(hosts, Sharing::OneFolder, false).unwrap_err();
            assert_eq!(error.message, "hosts h0 and h1 do not see the same \"b\"");
        }
    }

    #[test]
    fn a_file_that_arrives_between_two_listings_counts_once_every_host_has_shown_it() {
        let share = |later| {
            let mut hosts = vec![host(0, &[("a", 1)]), host(1, &[("a", 1), ("b", 1)])];
            let arrivals = files_seen_by_some(&hosts);
            add_arrivals(&mut hosts, &arrivals, &[host(0, later)]);
            share_out(hosts, Sharing::OneFolder, false).map(readers)
        };
        assert_eq!(share(&[("a", 1), ("b", 1), ("c", 1)]).unwrap(), ["a [0]", "b [0]"]);
        assert!(share(&[("a", 1), ("b", 2)]).is_err());
        assert!(share(&[("a", 1)]).is_err());
    }

    #[test]
    fn a_hosts_own_files_are_read_there_even_if_another_has_the_same_names() {
        let hosts = vec![host(0, &[("a", 1 << 30)]), host(1, &[("a", 1 << 30)])];
        assert_eq!(readers(share_out(hosts, Sharing::FolderOnEachHost, true).unwrap()), ["a [0, 1]", "a [2, 3]"]);
    }
}
