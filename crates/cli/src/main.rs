//! The `ledgerline` program: every process of a cluster, and the commands that manage one.

// A conversation's future holds those of a whole statement, and a release build lays it out in this crate too.
#![recursion_limit = "256"]

mod backup;
mod configure;
mod declare_lost;
mod demo;
mod disaster;
mod disks;
mod down;
mod folder;
mod folder_version;
mod format;
mod founding;
mod grow;
mod hang_up;
mod host;
mod init;
mod kill_timer;
mod layout_file;
mod leader;
mod list_processes;
mod log_writer;
mod maintenance;
mod raise_version;
mod rebalance;
mod secrets;
mod server;
mod status;
mod up;
mod upgrade;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::{Parser, Subcommand};
use model::{CoordinatorId, SegmentId, Slot, SqlError};

#[derive(Parser)]
#[command(name = "ledgerline", version, about)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Make a cluster on this machine, or start those of its hosts that are not running
    Up {
        #[command(flatten)]
        options: up::Options,
        /// Return once the cluster takes writes, and leave it running
        #[arg(long)]
        detach: bool,
    },
    /// Show how to connect, and which processes are up
    Status {
        /// The folder given to `up` or to `host`
        #[arg(long)]
        dir: PathBuf,
        #[arg(long)]
        json: bool,
    },
    /// Stop the hosts that live in a folder, and keep their data
    Down {
        /// The folder given to `up` or to `host`
        #[arg(long)]
        dir: PathBuf,
    },
    /// Move a running cluster that `up` made onto this build, one host at a time; the previous build moves it back
    Upgrade(maintenance::SwitchoverOptions),
    /// Take all work off a host, and return when it can be stopped without failing a query
    Drain {
        #[command(flatten)]
        options: maintenance::SwitchoverOptions,
        #[arg(long)]
        host: String,
    },
    /// Give a drained host its work back, and return when the cluster is healthy
    Undrain {
        #[command(flatten)]
        options: maintenance::SwitchoverOptions,
        #[arg(long)]
        host: String,
    },
    /// Let the cluster write this build's newest formats; after that, no older build can run it
    ///
    /// A cluster below version 6 must be stopped, and this migrates its folders. A later one must be running.
    RaiseVersion(maintenance::Options),
    /// Return when all that has been committed is in the archive
    Backup(backup::BackupOptions),
    /// Fill an empty cluster from an archive, or bring back one table, as of any moment
    Restore(backup::RestoreOptions),
    /// End `restore --follow`: take writes, in place of the cluster whose archive was followed
    Promote(disaster::PromoteOptions),
    /// Take a cluster that has lost both copies of a segment back to the end of its archive
    Rollback(disaster::RollbackOptions),
    /// Set up, list, verify or prune an archive
    #[command(subcommand)]
    Archive(backup::ArchiveCommand),
    /// Show copies and coordinators moving to where they belong, and return when none is waiting to move
    Rebalance {
        #[command(flatten)]
        options: maintenance::SwitchoverOptions,
        #[command(flatten)]
        changes: rebalance::Options,
    },
    /// Move a host's copies and coordinator to the others, and return when the cluster is whole without it
    Retire {
        #[command(flatten)]
        options: maintenance::SwitchoverOptions,
        #[arg(long)]
        host: String,
    },
    /// Write a real cluster's file from its machines' addresses, and make its secrets
    Configure(configure::Options),
    /// Run one machine of a real cluster
    Host(host::Options),
    /// Found a real cluster, once its hosts are running for the first time
    Init(init::Options),
    /// Make a real cluster's secrets, certificates and first password, in a folder beside its file
    Secrets {
        /// The file that all the cluster's machines share
        #[arg(long)]
        config: PathBuf,
        /// A further DNS name or address by which clients reach a coordinator; may be repeated
        #[arg(long, value_name = "NAME")]
        also_named: Vec<String>,
        /// A name of the present certificate that the new one should not keep; may be repeated
        #[arg(long, value_name = "NAME")]
        no_longer_named: Vec<String>,
    },
    /// Run a month-end close on a throwaway cluster, and kill a host in the middle of it
    Demo(demo::Options),
    /// Let the cluster restart without a host that is gone for good
    DeclareLost(declare_lost::Options),
    /// Started by a host process
    #[command(hide = true)]
    Coordinator {
        #[command(flatten)]
        parent: server::Parent,
        #[arg(long)]
        id: u8,
        /// It has just moved here, and has had no other process since
        #[arg(long)]
        first: bool,
    },
    /// Started by a host process
    #[command(hide = true)]
    Segment {
        #[command(flatten)]
        parent: server::Parent,
        #[arg(long)]
        segment: u16,
        #[arg(long)]
        slot: u16,
    },
}

fn main() -> ExitCode {
    // A variable would not do, since an upgrade tells builds apart by their files.
    #[cfg(debug_assertions)]
    if std::env::current_exe().is_ok_and(|program| program.ends_with("ledgerline-next-format")) {
        model::version::support_next();
    }
    let outcome = run(Arguments::parse().command);
    log_writer::finish();
    let Err(error) = outcome else { return ExitCode::SUCCESS };
    match error.downcast_ref::<SqlError>() {
        Some(cause) => {
            let context: String = error.chain().rev().skip(1).rev().map(|context| format!("{context}: ")).collect();
            eprintln!("error: {context}{}", cause.message);
            cause.hint.iter().for_each(|hint| eprintln!("hint: {hint}"));
        }
        None => eprintln!("error: {error:#}"),
    }
    ExitCode::FAILURE
}

fn run(command: Command) -> Result<()> {
    match command {
        Command::Up { options, detach: true } => block_on(up::detached(&options)),
        Command::Up { options, detach: false } => block_on(up::in_foreground(&options)),
        Command::Status { dir, json } => block_on(status::print(&dir, json)),
        Command::Down { dir } => block_on(down::down(&dir)),
        Command::Upgrade(options) => block_on(options.apply_to(upgrade::upgrade(&options.cluster))),
        Command::Drain { options, host } => block_on(options.apply_to(maintenance::drain(&options.cluster, &host))),
        Command::Undrain { options, host } => block_on(options.apply_to(maintenance::undrain(&options.cluster, &host))),
        Command::Backup(options) => block_on(backup::backup(&options)),
        Command::Restore(options) => block_on(backup::restore(options)),
        Command::Promote(options) => block_on(disaster::promote(&options)),
        Command::Rollback(options) => block_on(disaster::rollback(&options)),
        Command::Archive(command) => block_on(backup::run(command)),
        Command::Rebalance { options, changes } => {
            block_on(options.apply_to(rebalance::rebalance(&options.cluster, &changes)))
        }
        Command::Retire { options, host } => block_on(options.apply_to(rebalance::retire(&options.cluster, &host))),
        Command::RaiseVersion(options) => block_on(raise_version::raise_version(&options)),
        Command::Configure(options) => configure::configure(&options),
        Command::Host(options) => block_on(host::run(options)),
        Command::Init(options) => block_on(init::init(&options)),
        Command::Secrets { config, also_named, no_longer_named } => {
            secrets::make(&config, &also_named, &no_longer_named)
        }
        Command::Demo(options) => block_on(demo::run(&options)),
        Command::DeclareLost(options) => block_on(declare_lost::declare_lost(&options)),
        Command::Coordinator { parent, id, first } => server::run_coordinator(&parent, CoordinatorId(id), first),
        Command::Segment { parent, segment, slot } => server::run_segment(&parent, SegmentId(segment), Slot(slot)),
    }
}

/// On the main thread alone. A host's children are tied to the life of the thread that started them.
fn block_on(command: impl Future<Output = Result<()>>) -> Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}
