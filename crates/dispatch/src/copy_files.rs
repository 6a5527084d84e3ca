//! COPY FROM files, and external tables. The coordinator only asks the hosts what they have, and says who reads what.
//!
//! Invariant: the files are listed once, and each is in one round of the load. An attempt at a round may give a file
//! other readers, but never leaves it out. If a host with files of its own has no primary, the load is refused.
//! An external table's files are listed for each attempt, since no attempt keeps anything of another.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashSet};

use copy::{FolderFilter, HostFiles, MatchedFiles, Sharing};
use futures::FutureExt;
use futures::future::try_join_all;
use leader::{LeaderHandle, Route};
use memory::{Account, Reservation};
use model::catalog::Catalog;
use model::{HostId, Result, Retry, Rule, SegmentId, SqlError, SqlState};
use plan::logical::{CopyIn, Logical, Query};
use plan::{CopyOrigin, LoadFile, Location, bucket_and_key};
use segment_api::ListFiles;
use tokio::time::Instant;

use crate::folder_filters::{filter_for, is_same_table};
use crate::query::{Dispatch, MAX_PAUSE, RETRY_FOR};
use crate::read_view::ReadView;

/// A listed file takes this much beside its name, and both are copied once as the files are shared out.
const LISTED_BYTES: usize = size_of::<copy::Listed>();
/// What a bucket's listing takes for the most files that a statement may read.
const BUCKET_LISTING_BYTES: usize = 12 << 20;

/// The first thing that the query reads from files or from its client. A COPY FROM has only one.
pub(crate) fn load_of(query: &Query) -> Option<&CopyIn> {
    query.root.loads().first().copied()
}

/// How many of the cluster's `segments` a query is planned for. Each writes to a load's log of rejected rows, which lay on all
/// of them when the statement was bound. So the load does without those that were added since.
pub(crate) fn usable_segments(query: &Query, catalog: &Catalog, segments: u16) -> Result<u16> {
    let logs = query.root.loads().into_iter().filter_map(|load| load.rejects.as_ref()?.log.as_ref());
    let tables = logs.filter_map(|log| catalog.tables().find(|table| table.storages().any(|it| it == log.storage)));
    let usable = tables.map(|table| table.segments).fold(segments, u16::min);
    let mut is_enough = true;
    query.root.visit(&mut |node| match node {
        Logical::Scan(scan) => is_enough &= scan.table.segments <= usable,
        Logical::Insert { table, .. } => is_enough &= table.written_segments() <= usable,
        Logical::Delete { table, .. } => is_enough &= table.segments <= usable,
        _ => {}
    });
    if usable < segments && !is_enough {
        // Only binding the statement again can help, so another attempt is not asked for.
        return Err(SqlError::new(
            SqlState::SERIALIZATION_FAILURE,
            "the cluster gained a segment while the load began",
        ));
    }
    Ok(usable)
}

impl Dispatch {
    /// Lists the files of a COPY, and divides them into rounds of about `round_bytes`. It waits out a failover.
    pub async fn rounds_of_files(&self, round_bytes: u64) -> Result<Vec<Vec<LoadFile>>> {
        let leader = &self.view.leader;
        let Some(CopyIn { origin: CopyOrigin::Files { pattern, is_parquet, .. }, .. }) = load_of(&self.query) else {
            return Err(SqlError::internal("only a COPY from files has files to list"));
        };
        let give_up_at = Instant::now() + RETRY_FOR;
        let mut running = self.memory.begin_statement(true);
        loop {
            let segments = usable_segments(&self.query, &self.view.catalog, leader.segments())?;
            match self.list(pattern, None, *is_parquet, segments, &mut MatchedFiles::default()).await {
                Err(error) if error.retry == Retry::AfterInterruption && Instant::now() < give_up_at => {
                    tokio::time::sleep(MAX_PAUSE).await;
                }
                Err(error) if running.may_wait_after(&error) => {
                    if !running.wait_after(&error).await {
                        return Err(error);
                    }
                }
                files => return Ok(copy::divide_into_rounds(files?, round_bytes)),
            }
        }
    }

    /// The inode that `name` leads to on the host of `file`, if that has the file's size and time. It waits out a failover.
    pub async fn inode_of_like(&self, file: &LoadFile, name: &str) -> Result<Option<u64>> {
        let leader = &self.view.leader;
        let host = file.host.map(|host| leader.config().host(host).name.clone());
        let sharing = if host.is_some() { Sharing::FolderOnEachHost } else { Sharing::OneFolder };
        let location = Location { host, path: copy::pattern_for(name) };
        let give_up_at = Instant::now() + RETRY_FOR;
        let hosts = loop {
            match ask_hosts(&location, None, sharing, self, leader.segments()).await {
                Err(error) if error.retry == Retry::AfterInterruption && Instant::now() < give_up_at => {
                    tokio::time::sleep(MAX_PAUSE).await;
                }
                // It is a link that leads nowhere now, or out of the folder.
                Err(error) if error.state == SqlState::INSUFFICIENT_PRIVILEGE => return Ok(None),
                hosts => break hosts?.0,
            }
        };
        let wanted = (name, file.version.bytes, file.version.modified);
        let mut found = hosts.iter().take(1).flat_map(|host| &host.files);
        Ok(found.find(|it| (&*it.version.name, it.version.bytes, it.version.modified) == wanted).map(|it| it.inode))
    }

    /// One round of a load, which reads `files` if it reads any. Each round after the first is a query of its own.
    pub fn round(&self, is_first: bool, files: Vec<LoadFile>) -> Dispatch {
        let mut round = if is_first { self.clone() } else { self.as_new_query() };
        fill_in(&mut round.query.root, &files);
        round
    }

    /// The query with the files that its external tables have now, and with readers for all its files.
    pub(crate) async fn with_files(&self, segments: u16, options: planner::Options) -> Result<Cow<'_, Query>> {
        let mut query = with_current_readers(&self.query, &self.view.leader, segments).await?;
        let mut listed: Vec<&CopyIn> = Vec::new();
        let is_external = |load: &&CopyIn| matches!(load.origin, CopyOrigin::External { .. });
        let may_skip_folders =
            self.query.root.loads().iter().any(is_external) && self.context.rules.is_enabled(Rule::PartitionPruning);
        let rewrite = || planner::rewritten(self.query.clone(), &self.context, options);
        let rewritten = may_skip_folders.then(|| self.run_planner(rewrite)).transpose()?;
        let loads = self.query.root.loads();
        for &load in &loads {
            let CopyOrigin::External { locations, is_parquet, .. } = &load.origin else { continue };
            if listed.iter().any(|other| is_same_table(load, other)) {
                continue;
            }
            listed.push(load);
            let mut files = Vec::new();
            let mut matched = MatchedFiles::default();
            let filter =
                rewritten.as_ref().and_then(|(query, _)| filter_for(load, &loads, query.root(), &self.context));
            if filter.as_ref().is_some_and(FolderFilter::may_skip) {
                self.context.rules.record(Rule::PartitionPruning);
            }
            let context = |error: SqlError| {
                let shown = if load.hides_values { copy::without_paths(error) } else { error };
                shown.context(format!("external table {}", load.table_name))
            };
            if load.origin.iceberg().is_some() {
                let filled = self.fill_in_iceberg(query.to_mut(), (load, locations), filter.as_ref(), segments);
                filled.boxed().await.map_err(context)?;
                continue;
            }
            for location in locations {
                let found = self.list(location, filter.as_ref(), *is_parquet, segments, &mut matched).await;
                files.extend(found.map_err(context)?);
            }
            // Several of Greenplum's locations often name one folder, so that more servers share the work.
            let mut seen = HashSet::new();
            files.retain(|file| seen.insert((file.host, file.version.name.clone())));
            let decided = filter.map(|filter| filter.columns);
            fill_in_external(&mut query.to_mut().root, load, &files, decided.as_deref());
        }
        Ok(query)
    }

    /// The files go only to `segments`, though the cluster may have more by now.
    async fn list(
        &self,
        location: &str,
        filter: Option<&FolderFilter>,
        is_parquet: bool,
        segments: u16,
        matched: &mut MatchedFiles,
    ) -> Result<Vec<LoadFile>> {
        let mut has_any = false;
        let mut keep_wanted = |files: &mut Vec<copy::Listed>| {
            has_any |= !files.is_empty();
            filter.inspect(|filter| filter.retain_wanted(files, |file| file.version.name.clone()));
        };
        let location = Location::parse(location)?;
        let dispatcher = &self.dispatcher;
        let (files, place) = if let Some((bucket, key)) = bucket_and_key(&location.path) {
            dispatcher.config.check_bucket(bucket)?;
            let bucket = bucket.to_owned();
            let key = key.to_owned();
            let filter = filter.cloned();
            let permit = dispatcher.bucket_listings.reserve(BUCKET_LISTING_BYTES).await;
            let list = move || {
                let _permit = permit;
                copy::list_filtered(filter.as_ref(), |skip| copy::list_bucket(&bucket, &key, skip))
            };
            let mut objects = tokio::task::spawn_blocking(list).await.map_err(interconnect::task_failed)??;
            keep_wanted(&mut objects);
            (copy::share_out_bucket(objects, segments, is_parquet), "bucket")
        } else {
            let is_shared = dispatcher.config.load_folder.is_some();
            let sharing = if is_shared { Sharing::OneFolder } else { Sharing::FolderOnEachHost };
            let ask = || ask_hosts(&location, filter, sharing, self, segments);
            let (mut hosts, _memory) = ask().await?;
            hosts.iter_mut().for_each(|host| keep_wanted(&mut host.files));
            let arrivals = if is_shared { copy::files_seen_by_some(&hosts) } else { Vec::new() };
            if !arrivals.is_empty() {
                copy::add_arrivals(&mut hosts, &arrivals, &ask().await?.0);
            }
            matched.add(&hosts, sharing)?;
            (copy::share_out(hosts, sharing, is_parquet)?, "load folder")
        };
        if !has_any {
            let message = format!("no file in the {place} matches \"{}\"", location.path);
            return Err(SqlError::new(SqlState::UNDEFINED_FILE, message));
        }
        Ok(files)
    }
}

fn fill_in_external(plan: &mut Logical, unlisted: &CopyIn, found: &[LoadFile], decided: Option<&[String]>) {
    if let Logical::CopyIn(load) = plan
        && is_same_table(load, unlisted)
        && let CopyOrigin::External { files, .. } = &mut load.origin
    {
        *files = found.to_vec();
        load.options.decided_by_folders = decided.map(<[_]>::to_vec);
    }
    plan.inputs_mut().into_iter().for_each(|input| fill_in_external(input, unlisted, found, decided));
}

/// The query with readers for its files that can see them now. A file that only one host has needs a primary there.
async fn with_current_readers<'q>(query: &'q Query, leader: &LeaderHandle, segments: u16) -> Result<Cow<'q, Query>> {
    let Some(CopyIn { origin: CopyOrigin::Files { files, .. }, .. }) = load_of(query) else {
        return Ok(Cow::Borrowed(query));
    };
    let routes = leader.primaries(&Vec::from_iter((0..segments).map(SegmentId)), None).await?;
    let mut files = files.clone();
    for file in &mut files {
        let Some(host) = file.host else { continue };
        let is_there = |segment: &SegmentId| routes.get(usize::from(segment.0)).is_some_and(|it| it.host == host);
        file.readers.retain(is_there);
        if file.readers.is_empty() {
            let reader = (0..segments).map(SegmentId).find(is_there);
            file.readers.push(reader.ok_or_else(|| cannot_ask(&leader.config().host(host).name))?);
        }
    }
    let mut query = query.clone();
    fill_in(&mut query.root, &files);
    Ok(Cow::Owned(query))
}

fn fill_in(plan: &mut Logical, found: &[LoadFile]) {
    if let Logical::CopyIn(CopyIn { origin: CopyOrigin::Files { files, .. }, .. }) = plan {
        *files = found.to_vec();
    }
    plan.inputs_mut().into_iter().for_each(|input| fill_in(input, found));
}

fn reserve_listing(memory: &Account, files: &[copy::Listed]) -> Result<Reservation> {
    memory.require(2 * files.iter().map(|file| LISTED_BYTES + file.version.name.len()).sum::<usize>())
}

/// The session pays for each host's listing as it arrives.
async fn ask_hosts(
    location: &Location,
    filter: Option<&FolderFilter>,
    sharing: Sharing,
    dispatch: &Dispatch,
    segments: u16,
) -> Result<(Vec<HostFiles>, Vec<Reservation>)> {
    let Dispatch { dispatcher, view: ReadView { leader, .. }, memory, .. } = dispatch;
    // The layout is read first, so that the configuration has all of its hosts.
    let layout = leader.layout();
    let config = &leader.config();
    let with_folder = layout.host_ids().filter(|&host| config.load_folder_of(host).is_some());
    let mut hosts: BTreeMap<HostId, Vec<_>> = with_folder.map(|host| (host, Vec::new())).collect();
    if hosts.is_empty() {
        return Err(copy::no_load_folder());
    }
    let routes = leader.primaries(&Vec::from_iter((0..segments).map(SegmentId)), None).await?;
    for (segment, route) in (0..).map(SegmentId).zip(routes) {
        hosts.entry(route.host).and_modify(|primaries| primaries.push((segment, route)));
    }
    if sharing == Sharing::OneFolder {
        hosts.retain(|_, primaries| !primaries.is_empty());
    } else if let Some(named) = &location.host {
        hosts.retain(|host, _| [&config.host(*host).name, &config.host(*host).address].contains(&named));
        if hosts.is_empty() {
            return Err(SqlError::new(SqlState::UNDEFINED_FILE, format!("no host \"{named}\" has a load folder"))
                .hint("Name the files by their path alone to read those of every host."));
        }
    }
    let ask = |(host, primaries): (HostId, Vec<(SegmentId, Route)>)| async move {
        let name = config.host(host).name.clone();
        let (segment, route) = primaries.first().ok_or_else(|| cannot_ask(&name))?;
        let call = ListFiles { pattern: location.path.clone(), filter: filter.cloned() };
        let files = tokio::select! {
            files = dispatcher.network.call(&route.address, &call) => files.map_err(|error| SqlError::from(error).context(format!("on host {name}")))?,
            () = leader.route_lost(*segment, route) => return Err(SqlError::interrupted(format!("segment {segment} lost its primary"))),
        };
        let reservation = reserve_listing(memory, &files)?;
        let primaries = primaries.iter().map(|(segment, _)| *segment).collect();
        Ok::<_, SqlError>((HostFiles { host, name, primaries, files }, reservation))
    };
    Ok(try_join_all(hosts.into_iter().map(ask)).await?.into_iter().unzip())
}

fn cannot_ask(host: &str) -> SqlError {
    SqlError::new(SqlState::CANNOT_CONNECT_NOW, format!("the files of host {host} are unavailable"))
        .detail("It has a load folder of its own, and no primary runs on it.")
        .hint("Load when it is back and has taken its primaries back; `ledgerline status` shows when.")
}
