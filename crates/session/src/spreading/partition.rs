//! Moves the strays of one partition, a window of rows at a time.
//!
//! A window is the same range of positions on every segment, so rows that were loaded together arrive together. They are
//! sorted by the columns that the table's order follows, so that the new files prune as the old ones did. Positions shift when others delete or compact, so a pass may miss some rows. The
//! survey that follows finds those.
//!
//! Like a compaction, a step works without a lock, and takes that of UPDATE only to commit. It fails if one of its rows has
//! changed meanwhile. The next few steps then lock first, and are sized to take a moment.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::{Duration, Instant};

use model::catalog::{Distribution, Partitioning, Spreading, Table};
use model::statistics::TableStatistics;
use model::{ColumnNumber, Result, Since, SqlState, StorageId};
use plan::logical::Recent;

use super::Mover;
use super::queries::{self, Strays, WHOLE_SHARE};

const UNLOCKED_STEP: Duration = Duration::from_secs(3);
const LOCKED_STEP: Duration = Duration::from_millis(300);
const LOCKED_STEPS_AFTER_CONFLICT: u32 = 8;
const MIN_CLUSTERING: f64 = 0.5;
const MAX_SORT_KEYS: usize = 2;
/// While a step waits for an UPDATE, it holds up only those that would have to wait for that one too.
const LOCK_TIMEOUT: Duration = Duration::from_secs(60);

/// How many of each segment's rows a step looks at. It follows the time that the steps take.
struct Window {
    rows: u64,
    least: u64,
    /// Lowered when a step finds a disk full, and raised slowly.
    most: u64,
    aim: Duration,
}

impl Window {
    const MAX_ROWS: u64 = 16 << 20;
    const MIN_ROWS_ON_A_FULL_DISK: u64 = 1 << 10;

    fn adjust(&mut self, took: Duration) {
        let factor = self.aim.div_duration_f64(took).clamp(0.25, 4.0);
        self.most = Window::MAX_ROWS.min(self.most + self.most / 8);
        self.rows = ((self.rows as f64 * factor) as u64).max(self.least).min(self.most);
    }

    /// A shorter step can sort its rows in memory, and so needs no room for spill files.
    fn shorten_for_a_full_disk(&mut self) {
        self.most = Window::MIN_ROWS_ON_A_FULL_DISK.max(self.rows / 4);
        self.rows = self.most;
    }

    /// For rows so long that a step has run out of memory.
    fn narrow(&mut self) {
        self.rows = self.rows.div_ceil(16);
        self.least = self.least.min(self.rows);
    }
}

/// What the steps so far have shown of a table.
pub(super) struct Pacing {
    unlocked: Window,
    locked: Window,
    locked_steps_left: u32,
    /// The columns by which moved rows are sorted.
    order: Option<Vec<ColumnNumber>>,
}

impl Pacing {
    fn window(&mut self) -> &mut Window {
        if self.locked_steps_left > 0 { &mut self.locked } else { &mut self.unlocked }
    }
}

impl Default for Pacing {
    fn default() -> Pacing {
        Pacing {
            unlocked: Window { rows: 64 << 10, least: 32 << 10, most: Window::MAX_ROWS, aim: UNLOCKED_STEP },
            locked: Window { rows: 16 << 10, least: 4 << 10, most: Window::MAX_ROWS, aim: LOCKED_STEP },
            locked_steps_left: 0,
            order: None,
        }
    }
}

/// The columns whose ranges prune best. Of two that are about as good, the one with more values comes first.
fn followed_columns(statistics: &TableStatistics) -> Vec<ColumnNumber> {
    let mut followed: Vec<_> = statistics.columns.iter().filter(|(_, it)| it.clustering >= MIN_CLUSTERING).collect();
    followed.sort_by_key(|(_, it)| Reverse(((it.clustering * 10.0).round() as u8, it.distinct as u64)));
    followed.into_iter().map(|(number, _)| *number).take(MAX_SORT_KEYS).collect()
}

/// The number of rows and of strays on each segment that has any rows.
struct Survey(Vec<(u16, u64, u64)>);

impl Survey {
    fn strays(&self) -> u64 {
        self.0.iter().map(|(_, _, strays)| strays).sum()
    }

    /// The share of the rows on the first `from` segments that must leave, for `to` segments to be even.
    fn surplus_share(&self, from: u16, to: u16) -> f64 {
        let rows_below = |end| self.0.iter().filter(|it| it.0 < end).map(|it| it.1).sum::<u64>() as f64;
        let fair = rows_below(to) * f64::from(from) / f64::from(to);
        (1.0 - fair / rows_below(from).max(1.0)).max(0.0)
    }
}

impl Mover<'_> {
    /// Returns once a snapshot has shown no stray. None can come after that, since new rows go to their homes, and an
    /// UPDATE either leaves a row where it is or sends it home.
    pub(super) async fn empty_of_strays(
        &self,
        table: &Arc<Table>,
        storage: StorageId,
        pacing: &mut Pacing,
    ) -> Result<()> {
        let Some(Spreading::Moving { from, to }) = table.spreading else { return Ok(()) };
        let partition = &Arc::new(Table { partitioning: Partitioning::single(storage), ..Table::clone(table) });
        let is_hashed = matches!(table.distribution, Distribution::Hashed(_));
        let strays = if is_hashed { Strays::Misplaced(to) } else { Strays::Beyond(to) };
        let mut survey = self.survey(table, partition, strays).await?;
        while survey.strays() > 0 {
            self.pass(table, partition, strays, &survey, pacing).await?;
            survey = self.survey(table, partition, strays).await?;
        }
        if !is_hashed && from < to && !survey.0.is_empty() {
            // Any row may lie anywhere, so this need not be exact.
            let share = (survey.surplus_share(from, to) * f64::from(WHOLE_SHARE)) as u16;
            let strays = Strays::Share { share, from, to };
            let survey = self.survey(table, partition, strays).await?;
            self.pass(table, partition, strays, &survey, pacing).await?;
        }
        Ok(())
    }

    async fn survey(&self, table: &Arc<Table>, partition: &Arc<Table>, strays: Strays) -> Result<Survey> {
        let step = self.begin(table)?;
        let counts = step.read(queries::survey(partition, strays)?, step.view().await?).await?;
        Ok(Survey(counts.iter().map(|row| (row[0] as u16, row[1], row[2])).collect()))
    }

    async fn pass(
        &self,
        table: &Arc<Table>,
        partition: &Arc<Table>,
        strays: Strays,
        survey: &Survey,
        pacing: &mut Pacing,
    ) -> Result<()> {
        let end = survey.0.iter().filter(|it| it.2 > 0).map(|it| it.1).max().unwrap_or(0);
        if pacing.order.is_none() {
            let statistics = self.services.dispatcher.statistics.of(table, &self.begin(table)?.view().await?).await;
            pacing.order = statistics.as_deref().map(followed_columns);
        }
        let mut start = 0;
        let mut moved = 0;
        while start < end && moved < survey.strays() {
            self.leader.note_spreading(|progress| progress.show_partition(moved, survey.strays()));
            let locks_first = pacing.locked_steps_left > 0;
            let rows = pacing.window().rows;
            let counts = match self.move_window(table, partition, strays, start, pacing).await {
                Err(error) if error.state == SqlState::SERIALIZATION_FAILURE && !locks_first => {
                    pacing.locked_steps_left = LOCKED_STEPS_AFTER_CONFLICT;
                    continue;
                }
                Err(error) if error.state == SqlState::OUT_OF_MEMORY && rows > 1 => {
                    pacing.window().narrow();
                    continue;
                }
                Err(error) if error.state == SqlState::DISK_FULL && rows > Window::MIN_ROWS_ON_A_FULL_DISK => {
                    pacing.window().shorten_for_a_full_disk();
                    continue;
                }
                counts => counts?,
            };
            pacing.locked_steps_left -= u32::from(locks_first);
            // The rows that have left no longer have positions.
            start += rows - counts.iter().max().map_or(0, |most| rows.min(*most));
            moved += counts.iter().sum::<u64>();
        }
        Ok(())
    }

    /// Returns how many rows left each segment that lost any.
    async fn move_window(
        &self,
        table: &Arc<Table>,
        partition: &Arc<Table>,
        strays: Strays,
        start: u64,
        pacing: &mut Pacing,
    ) -> Result<Vec<u64>> {
        let locks_first = pacing.locked_steps_left > 0;
        let order = pacing.order.clone().unwrap_or_default();
        let window = pacing.window();
        let mut step = self.begin(table)?;
        let storage = partition.storages().next().expect("a partition has a storage");
        if locks_first {
            step.lock_partition(storage, LOCK_TIMEOUT).await?;
        }
        let began = Instant::now();
        let since = Since::Positions { start, count: window.rows };
        let rows = Recent { since, estimated_rows: window.rows * u64::from(table.segments) };
        let view = step.view().await?;
        let counts = step.write(queries::move_strays(partition, strays, rows, &order)?, partition, view).await?;
        let took = began.elapsed();
        if !counts.is_empty() {
            // A window that reaches far past the partition's end says nothing of how long a full one takes.
            if took > window.aim || counts.iter().any(|count| count * u64::from(table.segments) >= window.rows / 2) {
                window.adjust(took);
            }
            if !locks_first {
                step.lock_partition(storage, LOCK_TIMEOUT).await?;
            }
            step.commit().await?;
            self.rest_after(took).await;
        }
        Ok(counts)
    }
}
