//! The archive's log: numbered records, each of which ends at one snapshot of the whole cluster.
//!
//! A record has an *increment*, which leads to its snapshot from that of the record before, or a *base*, which describes
//! its snapshot whole, or both. One without an increment follows a *gap*: the moments since the record before are lost.
//!
//! The object `latest` has the number of the last record that was confirmed. Without it, a log that had lost its newest
//! records would pass for an older one.

use std::ops::{Range, RangeInclusive};
use std::time::{Duration, SystemTime};

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use model::catalog::Catalog;
use model::version::FormatVersion;
use model::{ClusterId, CommitNumber, Result, SqlError, SqlState, TxnId};
use protocol::{Archived, DatedCommit, HistoryUpdate, OpenTransactions, Setbacks, micros};

use crate::sealed::{blocking, seal};
use crate::{Archive, ManifestRef};

const RECORDS_AT_ONCE: usize = 8;
pub(crate) const LATEST: &str = "latest";

#[derive(Clone, Debug)]
pub struct Record {
    pub number: u64,
    /// The term and the nonce of the leader that wrote it, by which a cluster knows its own history from a copy's.
    pub writer: TxnId,
    pub version: FormatVersion,
    pub through: CommitNumber,
    /// Its snapshot has every commit that was acknowledged before this, and none that was proposed later.
    pub until: SystemTime,
    /// The number of the latest record, up to this one, that has a base.
    pub last_base: u64,
    /// How many gaps there have been, up to this record.
    pub gaps: u64,
    pub increment: Option<Increment>,
    pub base: Option<Base>,
    /// The follower whose fence the cluster had seen. The record is then *final*: no client commits anything later.
    pub fenced_by: Option<ClusterId>,
    /// Whether a restore was filling storages, which a later record may give to a table without adding their files.
    pub has_staged: bool,
    /// For how long the cluster kept history, unless that was the default.
    pub keep_history: Option<Duration>,
    /// From cluster version 5. With a base it has all that the cluster remembers, and otherwise what is new.
    pub history: Option<HistoryUpdate>,
    /// From cluster version 5. It covers all the records so far.
    pub setbacks: Option<Setbacks>,
}

#[derive(Clone, Debug)]
pub struct Increment {
    pub after: CommitNumber,
    pub commits: Vec<DatedCommit>,
    pub manifests: Vec<ManifestRef>,
}

#[derive(Clone, Debug)]
pub struct Base {
    pub catalog_checksum: u64,
    pub manifests: Vec<ManifestRef>,
    /// Noted before the snapshot was taken. No later record names a file that is neither in the base nor of one of these.
    pub open: OpenTransactions,
}

impl Record {
    pub fn summary(&self) -> Archived {
        Archived { record: self.number, through: self.through, until: self.until, gaps: self.gaps }
    }

    /// The next record's account of the clocks, which have shown these times since, in this order.
    /// Those times show only a part of a setback, so it also takes the stretches that the leader has `seen` whole.
    pub fn setbacks_after(&self, seen: &[Range<i64>], times: impl Iterator<Item = SystemTime>) -> Setbacks {
        let mut setbacks = self.setbacks.clone().unwrap_or_default();
        for stretch in seen {
            setbacks.note(stretch.start, stretch.end);
        }
        let mut given = self.until;
        for shown in times {
            setbacks.note(micros(shown), micros(given));
            given = given.max(shown);
        }
        setbacks
    }
}

/// A moment as messages show it, and as `--at` reads it.
pub fn printed(time: SystemTime) -> String {
    jiff::Timestamp::try_from(time).unwrap_or_default().to_string()
}

pub(crate) fn record_name(number: u64) -> String {
    format!("log/{number:012}")
}

pub(crate) fn manifests_folder(record: u64) -> String {
    format!("manifests/{record:012}")
}

pub(crate) fn catalog_name(record: u64, checksum: u64) -> String {
    format!("{}/catalog-{checksum:016x}", manifests_folder(record))
}

/// The number with which the name of a record, a manifest, a floor or a lease begins.
pub(crate) fn number_in(name: &str) -> Option<u64> {
    name.split(['/', '-']).next()?.parse().ok()
}

impl Archive {
    /// Adds a record, unless the log has one of its number. Returns whether the log now has this one.
    pub async fn append(&self, record: Record) -> Result<bool> {
        self.keep_room_for_floor().await?;
        let name = record_name(record.number);
        let (latest, _) = seal(&record.number)?;
        let (bytes, _) = blocking(move || seal(&record)).await?;
        let is_added = self.create(&name, bytes.clone()).await?
            || self.get(&name, None).await?.is_some_and(|(found, _)| found == bytes);
        if is_added {
            self.put(LATEST, latest).await?;
        }
        Ok(is_added)
    }

    /// Fails if the log may have lost its newest records.
    pub async fn check_end(&self) -> Result<()> {
        // It is read first, because the log may be growing.
        let latest: u64 = self.read(LATEST, None).await?;
        if self.highest_in("log").await? < Some(latest) {
            return Err(self.missing(&record_name(latest)));
        }
        Ok(())
    }

    pub(crate) async fn find_record(&self, number: u64) -> Result<Option<Record>> {
        let name = record_name(number);
        // A process that decodes a later form takes its own cluster to have been raised. All contents are found by records.
        let admit = |version| model::version::require(version, "reading this archive");
        match self.find_if::<Record>(&name, None, admit).await? {
            Some(record) if record.number != number => Err(self.damaged(&name, "holds another record")),
            found => Ok(found),
        }
    }

    pub async fn record(&self, number: u64) -> Result<Record> {
        self.find_record(number).await?.ok_or_else(|| self.missing(&record_name(number)))
    }

    pub(crate) fn records(&self, numbers: RangeInclusive<u64>) -> BoxStream<'_, Result<Record>> {
        stream::iter(numbers).map(|number| self.record(number)).buffered(RECORDS_AT_ONCE).boxed()
    }

    /// Returns the last record. Given the number of a recent one, it need not list the log.
    pub async fn last_record(&self, recent: Option<u64>) -> Result<Option<Record>> {
        if let Some(recent) = recent
            && let Some(mut last) = self.find_record(recent).await?
        {
            while let Some(next) = self.find_record(last.number + 1).await? {
                last = next;
            }
            return Ok(Some(last));
        }
        let floor = self.floor().await?;
        let Some(last) = self.highest_in("log").await?.filter(|last| *last >= floor) else { return Ok(None) };
        self.record(last).await.map(Some)
    }

    pub(crate) async fn highest_in(&self, folder: &str) -> Result<Option<u64>> {
        let higher =
            |highest: Option<u64>, (name, _): (String, _)| std::future::ready(Ok(highest.max(number_in(&name))));
        self.list(folder).try_fold(None, higher).await
    }

    /// The numbers of the records that are kept.
    pub(crate) async fn kept(&self) -> Result<RangeInclusive<u64>> {
        self.owner().await?;
        let floor = self.floor().await?;
        let last = self.highest_in("log").await?.ok_or_else(|| {
            let name = record_name(floor);
            let problem = format!("the archive is unfinished: \"{}/{name}\" is missing", self.location());
            SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, problem)
                .hint("`ledgerline backup` returns when the first copy is complete.")
        })?;
        Ok(floor..=last.max(floor))
    }

    /// Finds the first of these records that meets a condition, which all later ones must meet too. It passes over
    /// those that are damaged, so that one of them does not put all the others out of reach.
    pub(crate) async fn first_where(
        &self,
        numbers: RangeInclusive<u64>,
        condition: impl Fn(&Record) -> bool,
    ) -> Result<Option<Record>> {
        let mut unknown = *numbers.start()..numbers.end() + 1;
        let mut found = None;
        while !unknown.is_empty() {
            let middle = unknown.start.midpoint(unknown.end - 1);
            match self.first_sound(middle..unknown.end, drop).await? {
                Some(record) if !condition(&record) => unknown.start = record.number + 1,
                record => {
                    unknown.end = middle;
                    found = record.or(found);
                }
            }
        }
        Ok(found)
    }

    pub(crate) async fn first_sound(
        &self,
        numbers: impl Iterator<Item = u64>,
        mut on_damage: impl FnMut(SqlError),
    ) -> Result<Option<Record>> {
        for number in numbers {
            match self.record(number).await {
                Err(error) if error.state == SqlState::DATA_CORRUPTED => on_damage(error),
                outcome => return outcome.map(Some),
            }
        }
        Ok(None)
    }

    /// The first and the last snapshot of each stretch that has no gap. Damaged records at its ends are left out of it.
    pub async fn stretches(&self, mut on_damage: impl FnMut(SqlError)) -> Result<Vec<(Archived, Archived)>> {
        let (mut start, end) = self.kept().await?.into_inner();
        let mut stretches = Vec::new();
        while let Some(first) = self.first_sound(start..=end, &mut on_damage).await? {
            let after_gap = self.first_where(start..=end, |record| record.gaps > first.gaps).await?;
            start = after_gap.map_or(end + 1, |record| record.number);
            let numbers = first.number..=start - 1;
            // No moment can be restored whose base was in a damaged record.
            let based = self.first_where(numbers.clone(), |record| record.last_base >= first.number).await?;
            let last = self.first_sound(numbers.rev(), &mut on_damage).await?;
            stretches.extend(based.zip(last).map(|(first, last)| (first.summary(), last.summary())));
        }
        Ok(stretches)
    }

    /// Writes the catalog of a base, and returns its checksum.
    pub async fn put_catalog(&self, record: u64, catalog: Catalog) -> Result<u64> {
        let (bytes, checksum) = blocking(move || seal(&catalog)).await?;
        self.put(&catalog_name(record, checksum), bytes).await?;
        Ok(checksum)
    }

    pub(crate) async fn catalog(&self, record: u64, base: &Base) -> Result<Catalog> {
        self.read(&catalog_name(record, base.catalog_checksum), Some(base.catalog_checksum)).await
    }

    /// Returns the base of a record that must have one, and its commit.
    pub async fn base(&self, number: u64) -> Result<(Base, CommitNumber)> {
        let record = self.record(number).await?;
        Ok((record.base.ok_or_else(|| self.damaged(&record_name(number), "has no base"))?, record.through))
    }

    /// Returns the increment of a record that must begin where the one before it ended, at `after`.
    pub(crate) fn increment_after<'a>(&self, record: &'a Record, after: CommitNumber) -> Result<&'a Increment> {
        let increment = record.increment.as_ref().filter(|increment| increment.after == after);
        increment.ok_or_else(|| self.damaged(&record_name(record.number), "does not follow the record before it"))
    }
}
