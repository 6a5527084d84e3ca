//! The commands for the archive: `backup`, `restore` and `archive`.
//!
//! The leader does the work, so each may be interrupted and run again. `archive show` and `archive verify` read the
//! archive themselves, and need no cluster.

use std::path::{Component, Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail};
use archive::{Archive, printed};
use coordinator::{
    AdvanceRestore, Backup, CancelRestore, GetClusterStatus, PruneArchive, RestoreMode, RestoreReport, SetArchive,
    StopArchive, Unfence,
};
use indicatif::HumanBytes;
use interconnect::Network;
use itertools::Itertools;
use model::call::Call;
use model::catalog::{DEFAULT_SCHEMA, QualifiedName};
use model::config::{ArchiveSettings, ClusterConfig};
use model::{ByteSize, MAX_NAME_BYTES, SegmentId, Value};
use protocol::{RestoreSource, TableChoice};

use crate::folder::ClusterFolder;
use crate::leader;
use crate::up::parse_size;

const LEADER_TIMEOUT: Duration = Duration::from_secs(60);
const LEADER_CHECK_INTERVAL: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct BackupOptions {
    /// The folder given to `up`, or to `host` on any machine
    #[arg(long)]
    dir: PathBuf,
    /// Also write a new base, and send again any live file that the archive has lost
    #[arg(long)]
    full: bool,
    /// Fail after so many seconds; the cluster goes on archiving [default: no limit]
    #[arg(long)]
    timeout: Option<u64>,
}

#[derive(clap::Args)]
pub struct RestoreOptions {
    /// The folder of a running cluster, which must be empty unless --table is given
    #[arg(long)]
    dir: PathBuf,
    /// The archive
    #[arg(long, value_name = "FOLDER_OR_URL", value_parser = parse_location, required_unless_present = "cancel")]
    from: Option<String>,
    /// The moment to restore, such as "2027-01-05 09:00+00" [default: the latest]
    #[arg(long, value_name = "TIMESTAMP", value_parser = parse_moment)]
    at: Option<SystemTime>,
    /// Give up an unfinished restore, and delete what it has fetched
    #[arg(long, conflicts_with_all = ["from", "at", "table"])]
    cancel: bool,
    /// Restore only this table, as [SCHEMA.]NAME; the cluster need not be empty
    #[arg(long, value_name = "NAME", value_parser = parse_name)]
    table: Option<QualifiedName>,
    /// Give the restored table this name
    #[arg(long = "as", value_name = "NAME", value_parser = parse_name, requires = "table")]
    new_name: Option<QualifiedName>,
    /// The database that the table is in
    #[arg(long, requires = "table", default_value = model::catalog::DATABASE_NAME)]
    database: String,
    /// Go on taking what the archive gains, read-only, until `ledgerline promote`
    #[arg(long, conflicts_with_all = ["at", "table", "cancel"])]
    follow: bool,
}

#[derive(clap::Subcommand)]
pub enum ArchiveCommand {
    /// Start archiving, or change where to and how much is kept
    Set {
        /// The folder given to `up`, or to `host` on any machine
        #[arg(long)]
        dir: PathBuf,
        /// An empty folder that every host shares, or s3://BUCKET/PREFIX
        #[arg(long, value_name = "FOLDER_OR_URL", value_parser = parse_location)]
        to: Option<String>,
        /// For how many days every moment can be restored [at first: 35]
        #[arg(long)]
        keep_days: Option<u32>,
        /// How much obsolete data a segment keeps for an archive that is behind [at first: 16GiB]
        #[arg(long, value_parser = parse_size)]
        hold_back: Option<ByteSize>,
    },
    /// Stop archiving, and leave the archive as it is
    Stop {
        /// The folder given to `up`, or to `host` on any machine
        #[arg(long)]
        dir: PathBuf,
    },
    /// Take writes again though a follower has been promoted, and stop archiving
    Unfence {
        /// The folder given to `up`, or to `host` on any machine
        #[arg(long)]
        dir: PathBuf,
    },
    /// Delete now what no kept moment needs
    Prune {
        /// The folder given to `up`, or to `host` on any machine
        #[arg(long)]
        dir: PathBuf,
        /// Give up the moments before this one [default: those beyond the days that are kept]
        #[arg(long, value_name = "TIMESTAMP", value_parser = parse_moment)]
        before: Option<SystemTime>,
    },
    /// List the moments that can be restored
    Show {
        #[arg(long, value_name = "FOLDER_OR_URL", value_parser = parse_location)]
        from: String,
    },
    /// Read everything back, and name each object that is missing or damaged
    Verify {
        #[arg(long, value_name = "FOLDER_OR_URL", value_parser = parse_location)]
        from: String,
        /// Read only this segment's files, so that several machines can share the work
        #[arg(long)]
        segment: Option<u16>,
    },
}

/// Gives a place one spelling, which means the same in every process.
pub fn parse_location(text: &str) -> Result<String> {
    let mut location = text.trim_end_matches('/').to_owned();
    if !text.contains("://") {
        let mut path = PathBuf::new();
        for component in std::path::absolute(text)?.components() {
            match component {
                Component::ParentDir => path = path.join(component).canonicalize()?,
                _ => path.push(component),
            }
        }
        location = path.to_str().context("the path is not UTF-8")?.to_owned();
    }
    ArchiveSettings::check_location(&location)?;
    Ok(location)
}

/// Reads a name as SQL does, but with no search path.
fn parse_name(text: &str) -> Result<QualifiedName> {
    match &expr::parse_identifier(text, true)?[..] {
        [Value::Text(name)] if name.len() <= MAX_NAME_BYTES => {
            Ok(QualifiedName { schema: DEFAULT_SCHEMA.to_owned(), name: name.clone() })
        }
        [Value::Text(schema), Value::Text(name)] if name.len() <= MAX_NAME_BYTES => {
            Ok(QualifiedName { schema: schema.clone(), name: name.clone() })
        }
        _ => bail!("give a name of at most {MAX_NAME_BYTES} bytes, with or without its schema"),
    }
}

fn parse_moment(text: &str) -> Result<SystemTime> {
    let moment: jiff::Timestamp =
        text.parse().context("give a date, a time and an offset from UTC, such as \"2027-01-05 09:00+00\"")?;
    Ok(SystemTime::try_from(moment)?.max(SystemTime::UNIX_EPOCH))
}

/// A running cluster whose version has archives.
pub struct Client {
    config: ClusterConfig,
    network: Arc<Network>,
}

impl Client {
    pub async fn connect(dir: &Path) -> Result<Client> {
        let cluster = ClusterFolder::open(dir)?;
        let client = Client { network: cluster.network()?, config: ClusterConfig::clone(&cluster.config) };
        client.await_leader().await?;
        Ok(client)
    }

    async fn await_leader(&self) -> Result<()> {
        leader::request(&self.network, &self.config, &GetClusterStatus, LEADER_TIMEOUT).await.map(drop)
    }

    /// Waits for the answer for as long as the cluster has a leader, and asks again after a failover.
    pub async fn request<C: Call>(&self, request: &C) -> Result<C::Reply> {
        let leaderless = async {
            loop {
                tokio::time::sleep(LEADER_CHECK_INTERVAL).await;
                self.await_leader().await?;
            }
        };
        tokio::select! {
            reply = leader::request(&self.network, &self.config, request, Duration::MAX) => reply,
            failure = leaderless => failure,
        }
    }
}

/// Does what `up --archive` asks. A new cluster's first record is awaited, so that all its moments can be restored.
pub async fn start_archiving(dir: &Path, location: &str, is_new: bool) -> Result<()> {
    let client = Client::connect(dir).await?;
    client.request(&SetArchive { location: Some(location.to_owned()), ..SetArchive::default() }).await?;
    if is_new {
        client.request(&Backup { is_full: false }).await?;
    }
    Ok(())
}

pub async fn backup(options: &BackupOptions) -> Result<()> {
    let archived = async { Client::connect(&options.dir).await?.request(&Backup { is_full: options.full }).await };
    let limit = options.timeout.map_or(Duration::MAX, Duration::from_secs);
    let archived =
        tokio::time::timeout(limit, archived).await.ok().context("the archive has not caught up in time")??;
    println!("The archive has everything up to {} (commit {}).", printed(archived.until), archived.through);
    Ok(())
}

pub async fn restore(options: RestoreOptions) -> Result<()> {
    let client = Client::connect(&options.dir).await?;
    let Some(location) = options.from else {
        let was_unfinished = client.request(&CancelRestore).await?;
        println!("{}", if was_unfinished { "The restore is cancelled." } else { "No restore is unfinished." });
        return Ok(());
    };
    let table = options.table.map(|name| TableChoice {
        new_name: options.new_name.unwrap_or(name.clone()),
        name,
        database: options.database,
    });
    let mode = if options.follow { RestoreMode::Follow } else { RestoreMode::Plain };
    drive_restore(
        &client,
        AdvanceRestore { location, table, at: options.at, run: rand::random(), mode, accepts_damage: false },
    )
    .await?;
    if options.follow {
        println!("The cluster goes on following the archive, and is read-only until `ledgerline promote`.");
    }
    Ok(())
}

pub fn describe(snapshot: &RestoreSource) -> String {
    format!("{} (commit {})", printed(snapshot.moment), snapshot.commit)
}

/// Asks for each step of a restore, and shows its progress.
pub async fn drive_restore(client: &Client, request: AdvanceRestore) -> Result<()> {
    let mut report = client.request(&request).await?;
    if !report.is_finished {
        println!("Restoring to {}. If this is interrupted, run it again to go on.", describe(&report.source));
    }
    while !report.is_finished {
        let RestoreReport { pass, passes, bytes_done, bytes, .. } = report;
        let percent = (100 * bytes_done).checked_div(bytes).unwrap_or(100);
        let progress = format!("{percent}%, {} of {}", HumanBytes(bytes_done), HumanBytes(bytes));
        if pass > 0 {
            println!("  Pass {pass} of {passes}: {progress}");
        } else if bytes > 0 {
            println!("  Checking files: {progress}");
        }
        for table in &report.damaged_tables {
            eprintln!("warning: table {table} gets a damaged file, and a query that needs a bad block will fail");
        }
        for key in &report.foreign_keys_left_out {
            println!("  Foreign key \"{key}\" is left out. ALTER TABLE can add it again.");
        }
        if pass > 0 && bytes_done > 0 {
            pause_points::reach("restore").await;
        }
        report = client.request(&request).await?;
    }
    println!("Restored to {}.", describe(&report.source));
    Ok(())
}

pub async fn run(command: ArchiveCommand) -> Result<()> {
    match command {
        ArchiveCommand::Set { dir, to, keep_days, hold_back } => {
            Client::connect(&dir).await?.request(&SetArchive { location: to, keep_days, hold_back }).await?;
            println!("The cluster is archiving. `ledgerline backup` returns when the archive has caught up.");
        }
        ArchiveCommand::Stop { dir } => {
            Client::connect(&dir).await?.request(&StopArchive).await?;
            println!("The cluster is not archiving.");
        }
        ArchiveCommand::Unfence { dir } => match Client::connect(&dir).await?.request(&Unfence).await? {
            true => println!("The cluster takes writes again, and is not archiving. Give it a new archive."),
            false => println!("The cluster is not fenced."),
        },
        ArchiveCommand::Prune { dir, before } => {
            let bytes = Client::connect(&dir).await?.request(&PruneArchive { keep_from: before }).await?;
            println!("Deleted {} from the archive.", HumanBytes(bytes));
        }
        ArchiveCommand::Show { from } => {
            let archive = Archive::open(&from)?;
            let mut damage = Vec::new();
            let stretches = loop {
                let floor = archive.floor().await?;
                let stretches = archive.stretches(|problem| damage.push(problem.message.clone())).await?;
                // Records that were pruned meanwhile are not damage.
                if archive.floor().await? == floor {
                    break stretches;
                }
                damage.clear();
            };
            let mut lines = stretches.iter().map(|(first, last)| {
                let commits = format!("commits {} to {}", first.through, last.through);
                format!("From {} to {} ({commits}).", printed(first.until), printed(last.until))
            });
            println!("{}", lines.join("\nThen there is a gap.\n"));
            damage.extend(archive.check_end().await.err().map(|problem| problem.message.clone()));
            if !damage.is_empty() {
                bail!("{}", damage.join("\n"));
            }
        }
        ArchiveCommand::Verify { from, segment } => {
            let verified = Archive::open(&from)?.verify(segment.map(SegmentId)).await?;
            if !verified.problems.is_empty() {
                bail!("{}", verified.problems.iter().map(|problem| &problem.message).sorted().join("\n"));
            }
            let bytes = HumanBytes(verified.file_bytes);
            let part = segment.map_or(String::new(), |segment| format!("'s part for segment {segment}"));
            println!(
                "The archive{part} is sound: {} records, and {} files of {bytes}.",
                verified.records, verified.files
            );
        }
    }
    Ok(())
}
