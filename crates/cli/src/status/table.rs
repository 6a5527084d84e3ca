//! The status as a person reads it: a line for each host, then whatever is amiss, and last the verdict.

use indicatif::{HumanBytes, HumanDuration};
use itertools::Itertools;
use model::version::supported;
use monitor::LiveStatus;

use super::{DamagedTable, ProcessStatus, State, Status};
use crate::folder::Process;

const HEADINGS: [&str; 7] = ["HOST", "STATE", "COORDINATOR", "PRIMARIES", "MIRRORS", "FULLEST SEGMENT", "LAST SCRUB"];
/// The table marks every one of them.
const MAX_TROUBLES: usize = 12;

pub(super) fn describe(status: &Status, live_status: Option<&LiveStatus>) -> String {
    let hosts: Vec<_> = status.processes.chunk_by(|a, b| a.host == b.host).collect();
    let mut rows = vec![HEADINGS.map(str::to_owned)];
    rows.extend(hosts.iter().map(|processes| host_row(processes)));
    let width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
    let line = |row: &[String; 7]| row.iter().enumerate().map(|(i, cell)| format!("{cell:0$}", width(i))).join("  ");
    let mut paragraphs = vec![rows.iter().map(|row| line(row).trim_end().to_owned()).join("\n")];

    let live_hosts = hosts.iter().filter(|processes| processes[0].state == State::Up);
    // Without a leader every process is silent, and only those that gave a reason are worth a line.
    let is_notable = |process: &&ProcessStatus| live_status.is_some() || process.error.is_some();
    let troubles: Vec<_> = live_hosts.copied().flatten().filter(is_notable).filter_map(trouble).collect();
    if !troubles.is_empty() {
        let more = (troubles.len() > MAX_TROUBLES).then(|| format!("and {} more", troubles.len() - MAX_TROUBLES));
        paragraphs.push(list("Not yet in order:", troubles.into_iter().take(MAX_TROUBLES).chain(more)));
    }
    if !status.damaged_tables.is_empty() {
        let describe = |copies: &[DamagedTable]| {
            let mut places =
                copies.iter().take(MAX_TROUBLES).map(|it| format!("segment {} on {}", it.segment, it.host));
            format!("{}: {}", copies[0].table, places.join(", "))
        };
        let tables = status.damaged_tables.chunk_by(|a, b| a.table == b.table);
        paragraphs.push(list("Tables with damaged files:", tables.map(describe)));
    }
    if let Some(LiveStatus { sessions, running, queued, events, .. }) = live_status {
        let when = |at| jiff::Timestamp::try_from(at).unwrap_or_default().strftime("%F %T UTC");
        let events =
            events.iter().map(|event| format!("{}  {}", when(event.at), event.change.describe(&status.layout)));
        paragraphs.push(list("The latest changes of role:", events));
        paragraphs.push(format!("Sessions: {sessions}. Queries: {running} running, {queued} queued."));
    }
    paragraphs.extend(status.archive.iter().map(|archive| archive.describe()));
    paragraphs.extend(status.restore.paragraphs());
    paragraphs.extend(super::disks::paragraphs(&status.disks, &status.largest_tables));
    paragraphs.extend(status.placement.paragraphs());
    paragraphs.extend(status.draining.iter().map(|host| format!("{host} gets no work until `ledgerline undrain`.")));
    if let Some(version) = status.version.filter(|version| *version < supported().newest) {
        paragraphs.push(format!("The cluster version is {version}. This build supports {}.", supported()));
    }
    if !status.hung_load_folders.is_empty() {
        let hosts = status.hung_load_folders.iter().take(MAX_TROUBLES).join(", ");
        let more = if status.hung_load_folders.len() > MAX_TROUBLES { " and others" } else { "" };
        paragraphs
            .push(format!("The load folder hangs on {hosts}{more}. Loads and exports of files wait for its server."));
    }
    paragraphs.extend((!status.waiting.is_empty()).then(|| status.waiting.join("\n")));
    paragraphs.extend(status.error.iter().map(|error| format!("Error: {error}")));
    let Status { dsn, balanced_dsn, jdbc_url, console, .. } = status;
    paragraphs.push(format!("To spread clients over the coordinators, use\n  {balanced_dsn}\n  {jdbc_url}"));
    paragraphs.push(format!("The cluster is {}.\nConsole: {console}\nConnect with: psql \"{dsn}\"\n", verdict(status)));
    paragraphs.join("\n\n")
}

pub(super) fn list(heading: &str, mut items: impl Iterator<Item = String>) -> String {
    format!("{heading}\n  {}", items.join("\n  "))
}

fn verdict(status: &Status) -> &'static str {
    match status {
        Status { error: Some(_), .. } => "refusing every statement",
        Status { healthy: true, .. } => "healthy",
        Status { takes_writes: true, .. } => "degraded, but taking reads and writes",
        Status { is_serving: true, .. } => "degraded, but taking reads",
        Status { term: Some(_), waiting, .. } if !waiting.is_empty() => {
            "degraded: some segments cannot take writes or be read"
        }
        Status { term: Some(_), .. } => "degraded: some segments cannot take writes",
        _ if status.processes.iter().all(|process| process.pid.is_none()) => "stopped",
        _ => "without a leader, or else its leader does not answer this machine",
    }
}

/// The host's own process comes first.
fn host_row(processes: &[ProcessStatus]) -> [String; 7] {
    let host = &processes[0];
    // On a host that is down, that goes without saying.
    let mark = |process: &ProcessStatus| match process.backfill {
        _ if process.state == host.state => String::new(),
        Some(backfill) => format!("({})", percent(backfill.done())),
        None => format!("({})", state_name(process.state)),
    };
    let copies = |role| {
        let copies = processes.iter().filter(|process| process.role == role);
        copies.filter_map(|copy| Some(format!("{}{}", copy.segment?, mark(copy)))).join(" ")
    };
    let coordinator = |process: &ProcessStatus| match process.role {
        "coordinator" => Some(format!("leader{}", mark(process))),
        "standby" => Some(format!("standby{}", mark(process))),
        _ => None,
    };
    let health = processes.iter().filter_map(|copy| Some((copy.segment.and(copy.health)?, copy.memory_cap_bytes)));
    let memory = health.max_by_key(|(health, _)| health.resident_bytes).map(|(health, cap)| {
        format!("{} of {} MiB, peak {}", health.resident_bytes >> 20, cap >> 20, health.peak_resident_bytes >> 20)
    });
    [
        host.host.clone(),
        state_name(host.state).to_owned(),
        processes.iter().filter_map(coordinator).join(" "),
        copies("primary"),
        copies("mirror"),
        memory.unwrap_or_default(),
        processes.iter().filter_map(last_scrub).join(" "),
    ]
}

/// A copy's segment, or `log` for a coordinator, and how long ago it finished a scrub.
fn last_scrub(status: &ProcessStatus) -> Option<String> {
    let name = match status.process {
        Process::Host => return None,
        Process::Coordinator(_) => "log".to_owned(),
        Process::Segment(segment) => segment.to_string(),
    };
    let age = status.last_scrub.map(|at| at.elapsed().unwrap_or_default());
    let age = age.map_or("never".to_owned(), |age| format!("{:#}", HumanDuration(age)));
    Some(format!("{name}:{age}"))
}

fn trouble(process: &ProcessStatus) -> Option<String> {
    let has_quarantine = process.health.and_then(|health| health.integrity).is_some_and(|it| it.has_quarantine);
    let what = match (process.backfill, process.state) {
        (_, State::Up) => return None,
        _ if let Some(error) = &process.error => format!("stopped: {error}"),
        (None, _) if let Some(count) = process.damaged_files => format!("damaged: {count} of its files await repair"),
        (None, _) if has_quarantine => "recovering from damage to its log, which it keeps in `damaged/`".to_owned(),
        (Some(it), _) => format!("{} backfilled, with {} to go", percent(it.done()), HumanBytes(it.missing_bytes)),
        (None, State::Syncing) if process.role == "primary" => "without a whole mirror".to_owned(),
        (None, State::Syncing) => "catching up, or being checked".to_owned(),
        (None, State::Failing) => {
            "answering, but not doing its work: look at its disk, its network and its log".to_owned()
        }
        (None, State::Silent) => "running, but not answering".to_owned(),
        (None, State::Down) => "not running".to_owned(),
    };
    let of = process.segment.map(|segment| format!(" of segment {segment}")).unwrap_or_default();
    Some(format!("{}: the {}{of} is {what}", process.host, process.role))
}

fn percent(share: f64) -> String {
    format!("{}%", (100.0 * share).floor())
}

fn state_name(state: State) -> &'static str {
    match state {
        State::Up => "up",
        State::Syncing => "syncing",
        State::Failing => "failing",
        State::Silent => "silent",
        State::Down => "down",
    }
}
