//! `ledgerline demo`: a month-end close on a throwaway cluster, and the same again while a host is killed.
//!
//! It is an ordinary client. Everything here goes over the PostgreSQL protocol.

mod workload;

use std::io::IsTerminal;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use indicatif::{ProgressBar, ProgressStyle};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};

use self::workload::Question;
use crate::down::down;
use crate::host::told_to_stop;
use crate::status::Status;
use crate::up::{self, up};

const ANALYSTS: usize = 8;
const SHOWN_QUERY: &str = "carrier_scorecard";

#[derive(clap::Args)]
pub struct Options {
    /// How many shipment events to make
    #[arg(long, default_value_t = 10_000_000, value_parser = clap::value_parser!(u64).range(100_000..))]
    rows: u64,
    /// The first coordinator's SQL port; the cluster's other ports follow it
    #[arg(long, default_value_t = 7432)]
    port: u16,
}

/// The first row is the columns' names.
type Table = Vec<Vec<String>>;

struct Answer {
    table: Table,
    wait: Duration,
}

pub async fn run(options: &Options) -> Result<()> {
    let folder = tempfile::Builder::new().prefix("ledgerline-demo-").tempdir()?;
    let cluster = up::Options { dir: folder.path().to_owned(), port: Some(options.port), ..Default::default() };
    let outcome = tokio::select! {
        biased;
        stopped = told_to_stop() => stopped.map_err(Into::into),
        shown = show(&cluster, options.rows) => shown,
    };
    let stopped = down(folder.path()).await;
    outcome.and(stopped)
}

async fn show(cluster: &up::Options, rows: u64) -> Result<()> {
    println!("Starting 4 hosts: 3 coordinators, 8 primaries and 8 mirrors, each segment held to 256 MiB.");
    let status = up(cluster).await?;
    println!("You can watch it at {}", status.console);
    load(&status.dsn, rows).await?;

    let deck = workload::deck(rows);
    println!("\nThe month-end close: {} queries from {ANALYSTS} analysts at once.", deck.len());
    let calm = close(&status.dsn, &deck, || Ok(())).await?;
    print_waits(&deck, &calm);
    if let Some((question, answer)) = deck.iter().zip(&calm).find(|(question, _)| question.name == SHOWN_QUERY) {
        println!("\nOne of them:\n\n{}\n", question.sql);
        print_table(&answer.table);
    }

    let victim = host_without_a_coordinator(&status)?;
    println!("\nThe same close again, but a quarter of the way in, every process of host {victim} is killed.");
    let stormy = close(&status.dsn, &deck, || kill_host(&status, victim)).await?;
    print_waits(&deck, &stormy);
    ensure!(calm.iter().zip(&stormy).all(|(a, b)| a.table == b.table), "an answer changed when the host was killed");
    println!("\nNo query failed, and all {} answers are the same. Starting {victim} again.", deck.len());
    up(cluster).await?;

    println!("\nConnect with:\n\n    psql \"{}\"\n", status.dsn);
    println!("The console, at {}, shows the failover and the last queries' stages.\n", status.console);
    if std::io::stdout().is_terminal() {
        println!("Ctrl-C stops the cluster and removes its data. `ledgerline up --dir DIR` makes one that stays.");
        std::future::pending::<()>().await;
    }
    println!("This is not a terminal, so the cluster stops now. `ledgerline up --dir DIR` makes one that stays.");
    Ok(())
}

async fn connect(dsn: &str) -> Result<Client> {
    let (client, connection) = tokio_postgres::connect(dsn, NoTls).await.context("cannot connect to the cluster")?;
    tokio::spawn(connection);
    // The second close repeats the first, and kept answers would show nothing of a failover.
    client.batch_execute("SET ledgerline.reuse = off").await?;
    Ok(client)
}

fn progress_bar(steps: usize) -> Result<ProgressBar> {
    let style = ProgressStyle::with_template("  {bar:40} {pos}/{len} {elapsed} {msg}")?;
    let bar = ProgressBar::new(steps as u64).with_style(style);
    bar.enable_steady_tick(Duration::from_millis(200));
    Ok(bar)
}

async fn load(dsn: &str, rows: u64) -> Result<()> {
    println!("Loading Kestrel Freight's books: {rows} shipment events, with their shipments, invoices and payments.");
    let client = connect(dsn).await?;
    let script = workload::load_script(rows);
    let started = Instant::now();
    let bar = progress_bar(script.len())?;
    for statement in &script {
        bar.set_message(statement.split_whitespace().take(3).collect::<Vec<_>>().join(" "));
        client.batch_execute(statement).await?;
        bar.inc(1);
    }
    bar.finish_and_clear();
    println!("Loaded and mirrored in {:.1} s.", started.elapsed().as_secs_f64());
    Ok(())
}

/// Deals the deck to the analysts, and calls `mishap` once on the way. The answers are in the deck's order.
async fn close(dsn: &str, deck: &[Question], mishap: impl Fn() -> Result<()>) -> Result<Vec<Answer>> {
    let bar = progress_bar(deck.len())?;
    let next = AtomicUsize::new(0);
    let analyst = async |_| {
        let client = connect(dsn).await?;
        let mut answers = Vec::new();
        loop {
            let position = next.fetch_add(1, Relaxed);
            let asked = Instant::now();
            let Some(question) = deck.get(position) else { return anyhow::Ok(answers) };
            if position == deck.len() / 4 {
                mishap()?;
            }
            let messages = client.simple_query(&question.sql).await.with_context(|| question.name)?;
            answers.push((position, Answer { table: table_of(&messages), wait: asked.elapsed() }));
            bar.inc(1);
        }
    };
    let mut answers: Vec<_> = try_join_all((0..ANALYSTS).map(analyst)).await?.into_iter().flatten().collect();
    bar.finish_and_clear();
    answers.sort_by_key(|(position, _)| *position);
    Ok(answers.into_iter().map(|(_, answer)| answer).collect())
}

fn table_of(messages: &[SimpleQueryMessage]) -> Table {
    let row = |message: &SimpleQueryMessage| match message {
        SimpleQueryMessage::RowDescription(columns) => Some(columns.iter().map(|c| c.name().to_owned()).collect()),
        SimpleQueryMessage::Row(row) => Some((0..row.len()).map(|i| row.get(i).unwrap_or("").to_owned()).collect()),
        _ => None,
    };
    messages.iter().filter_map(row).collect()
}

/// Losing such a host costs the analysts not even their connections.
fn host_without_a_coordinator(status: &Status) -> Result<&str> {
    let hosts_a_coordinator =
        |host| status.processes.iter().any(|p| p.host == host && ["coordinator", "standby"].contains(&p.role));
    let mut hosts = status.processes.iter().map(|process| process.host.as_str());
    hosts.find(|host| !hosts_a_coordinator(*host)).context("every host has a coordinator")
}

fn kill_host(status: &Status, host: &str) -> Result<()> {
    let host_process = status.processes.iter().find(|process| process.host == host && process.role == "host");
    // The kernel kills a host's children with it.
    let pid = host_process.and_then(|process| process.pid).context("the host is not running")?;
    Ok(kill(Pid::from_raw(pid as i32), Signal::SIGKILL)?)
}

fn print_waits(deck: &[Question], answers: &[Answer]) {
    let mut table = vec![["class", "queries", "median ms", "slowest ms"].map(str::to_owned).to_vec()];
    for class in ["short", "medium", "heavy"] {
        let of_class = deck.iter().zip(answers).filter(|(question, _)| question.class == class);
        let mut waits: Vec<_> = of_class.map(|(_, answer)| answer.wait.as_millis()).collect();
        waits.sort_unstable();
        let figures = [waits.len() as u128, waits[waits.len() / 2], waits[waits.len() - 1]];
        table.push([class.to_owned()].into_iter().chain(figures.map(|figure| figure.to_string())).collect());
    }
    println!();
    print_table(&table);
}

fn print_table(table: &Table) {
    let width = |column: usize| table.iter().map(|row| row[column].len()).max().unwrap_or(0);
    for row in table {
        let cells: Vec<_> = row.iter().enumerate().map(|(i, cell)| format!("{cell:>0$}", width(i))).collect();
        println!("    {}", cells.join("  "));
    }
}
