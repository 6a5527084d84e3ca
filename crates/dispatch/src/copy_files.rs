//! COPY FROM files. The coordinator only asks the hosts what they have, and says who reads what.
//!
//! Invariant: the files are listed once, and each is in one round of the load. An attempt at a round may give a file
//! other readers, but never leaves it out. If a host with files of its own has no primary, the load is refused.

use std::borrow::Cow;
use std::collections::BTreeMap;

use copy::{HostFiles, Sharing};
use futures::future::try_join_all;
use leader::{LeaderHandle, Route};
use model::catalog::Catalog;
use model::{HostId, Result, Retry, SegmentId, SqlError, SqlState};
use plan::logical::{CopyIn, Logical, Query};
use plan::{CopyOrigin, LoadFile};
use segment_api::ListFiles;
use tokio::time::Instant;

use crate::dispatcher::Dispatcher;
use crate::query::{Dispatch, LONGEST_PAUSE, RETRY_FOR};
use crate::status::QueryRecord;

/// What the query loads, if it is a COPY FROM.
pub(crate) fn load_of(query: &Query) -> Option<&CopyIn> {
    // A load has only one leaf.
    let leaf = std::iter::successors(Some(&query.root), |plan| plan.inputs().first().copied()).last();
    if let Some(Logical::CopyIn(copy)) = leaf { Some(copy) } else { None }
}

/// Every segment writes to a load's log of rejected rows, which lay on all of them when the statement was bound.
pub(crate) fn check_reject_log(query: &Query, catalog: &Catalog, segments: u16) -> Result<()> {
    let Some(log) = load_of(query).and_then(|load| load.rejects.as_ref()?.log.as_ref()) else { return Ok(()) };
    let mut tables = catalog.tables();
    if tables.any(|table| table.segments < segments && table.storages().any(|storage| storage == log.storage)) {
        return Err(SqlError::interrupted("the cluster gained a segment while the load began"));
    }
    Ok(())
}

impl Dispatch {
    /// Lists the files of a COPY, and divides them into rounds of about `round_bytes`. It waits out a failover.
    pub async fn rounds_of_files(&self, round_bytes: u64) -> Result<Vec<Vec<LoadFile>>> {
        let leader = &self.view.leader;
        let give_up_at = Instant::now() + RETRY_FOR;
        loop {
            match list(&self.query, &self.dispatcher, leader, leader.segments()).await {
                Err(error) if error.retry == Retry::AfterInterruption && Instant::now() < give_up_at => {
                    tokio::time::sleep(LONGEST_PAUSE).await;
                }
                files => return Ok(copy::divide_into_rounds(files?, round_bytes)),
            }
        }
    }

    /// One round of a load, which reads `files` if it reads any. Each round after the first is a query of its own.
    pub fn round(&self, is_first: bool, files: Vec<LoadFile>) -> Dispatch {
        let mut round = self.clone();
        fill_in(&mut round.query.root, &files);
        if !is_first {
            round.record = QueryRecord::new(self.view.leader.next_query_id(), self.record.status().origin);
        }
        round
    }
}

/// The files go only to `segments`, though the cluster may have more by now.
async fn list(query: &Query, dispatcher: &Dispatcher, leader: &LeaderHandle, segments: u16) -> Result<Vec<LoadFile>> {
    let Some(CopyIn { origin: CopyOrigin::Files { pattern, is_parquet, .. }, .. }) = load_of(query) else {
        return Err(SqlError::internal("only a COPY from files has files to list"));
    };
    let sharing = if dispatcher.config.load_folder.is_some() { Sharing::OneFolder } else { Sharing::FolderOnEachHost };
    let files =
        copy::share_out(ask_hosts(pattern, sharing, dispatcher, leader, segments).await?, sharing, *is_parquet)?;
    if files.is_empty() {
        return Err(SqlError::new(
            SqlState::UNDEFINED_FILE,
            format!("no file in the load folder matches \"{pattern}\""),
        ));
    }
    Ok(files)
}

/// The query with readers for its files that can see them now. A file that only one host has needs a primary there.
pub(crate) async fn with_current_readers<'q>(
    query: &'q Query,
    leader: &LeaderHandle,
    segments: u16,
) -> Result<Cow<'q, Query>> {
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

async fn ask_hosts(
    pattern: &str,
    sharing: Sharing,
    dispatcher: &Dispatcher,
    leader: &LeaderHandle,
    segments: u16,
) -> Result<Vec<HostFiles>> {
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
    }
    let ask = |(host, primaries): (HostId, Vec<(SegmentId, Route)>)| async move {
        let name = config.host(host).name.clone();
        let (segment, route) = primaries.first().ok_or_else(|| cannot_ask(&name))?;
        let call = ListFiles { pattern: pattern.to_owned() };
        let files = tokio::select! {
            files = dispatcher.network.call(&route.address, &call) => files.map_err(|error| SqlError::from(error).context(format!("on host {name}")))?,
            () = leader.route_lost(*segment, route) => return Err(SqlError::interrupted(format!("segment {segment} lost its primary"))),
        };
        Ok(HostFiles { host, name, primaries: primaries.iter().map(|(segment, _)| *segment).collect(), files })
    };
    try_join_all(hosts.into_iter().map(ask)).await
}

fn cannot_ask(host: &str) -> SqlError {
    SqlError::new(SqlState::CANNOT_CONNECT_NOW, format!("the files of host {host} are unavailable"))
        .detail("It has a load folder of its own, and no primary runs on it.")
        .hint("Load when it is back and has taken its primaries back; `ledgerline status` shows when.")
}
