//! The commands that give up commits to get a cluster back: `promote` after the loss of a site, and `rollback` after the
//! loss of both copies of a segment.

use std::path::PathBuf;

use anyhow::{Result, bail};
use coordinator::{AdvanceRestore, PlanRollback, Promote, RestoreMode};

use crate::backup::{Client, describe, drive_restore};

#[derive(clap::Args)]
pub struct PromoteOptions {
    /// The folder of a cluster that follows an archive
    #[arg(long)]
    dir: PathBuf,
    /// Go on even if more than a minute of commits may be lost, or the archive cannot be reached
    #[arg(long)]
    accept_loss: bool,
}

#[derive(clap::Args)]
pub struct RollbackOptions {
    /// The folder given to `up`, or to `host` on any machine
    #[arg(long)]
    dir: PathBuf,
    /// Do it; without this, it only says what would be lost
    #[arg(long)]
    accept_loss: bool,
    /// Take a data file that is damaged or missing in the archive as it is; queries that need its bad blocks will fail
    #[arg(long)]
    accept_damage: bool,
}

pub async fn promote(options: &PromoteOptions) -> Result<()> {
    let client = Client::connect(&options.dir).await?;
    let promotion = client.request(&Promote { accepts_loss: options.accept_loss }).await?;
    println!("The cluster takes writes. It has the old cluster's commits up to {}.", describe(&promotion.source));
    if promotion.is_lossless {
        println!("The old cluster was seen to stop taking writes. No commit was lost.");
        return Ok(());
    }
    println!("Any later ones are lost. The old cluster was not seen to stop, so keep clients off it.");
    if promotion.has_fenced {
        println!("If it still uses this archive, it refuses writes as soon as it sees the fence there.");
    } else {
        println!("The fence could NOT be written yet.");
    }
    if !promotion.stopped_sequences.is_empty() {
        println!(
            "These sequences have too few values left to skip those of lost commits, so they give no more (2200H):"
        );
        promotion.stopped_sequences.iter().for_each(|sequence| println!("  {sequence}"));
        println!(
            "Have each go on with SELECT setval('NAME', N), where N is the last value that may have been given out."
        );
    }
    Ok(())
}

pub async fn rollback(options: &RollbackOptions) -> Result<()> {
    let client = Client::connect(&options.dir).await?;
    let plan = client.request(&PlanRollback).await?;
    if !plan.lost.is_empty() {
        println!("The copies and the archive cannot make {} whole.", protocol::name_segments(&plan.lost));
        println!("The archive ends at {}. A rollback to there loses, on every segment:", describe(&plan.source));
        println!("  all later commits, of which there are {}", plan.later_commits);
        println!("  the history that UNDROP and FOR SYSTEM_TIME read");
        plan.named_snapshots.iter().for_each(|name| println!("  the named snapshot \"{name}\""));
        if !options.accept_loss {
            bail!("nothing has been rolled back; run this again with --accept-loss to go on");
        }
    }
    let location = plan.source.location;
    let request = AdvanceRestore {
        location,
        table: None,
        at: None,
        run: rand::random(),
        mode: RestoreMode::Rollback,
        accepts_damage: options.accept_damage,
    };
    drive_restore(&client, request).await?;
    println!("Any newer files are kept under `{}` in their primaries' folders.", segment::SET_ASIDE_FOLDER);
    Ok(())
}
