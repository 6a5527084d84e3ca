//! Extends a purge to all the storages that its table has had in a follower's history.
//!
//! A purge names the storages that the first cluster remembers. That forgets some when it sheds history, and a rollback
//! gives every table new ones. The follower's history may go further back, so a purge also names its table, whose id stays.

use std::collections::{BTreeMap, BTreeSet};

use archive::CatchUp;
use model::catalog::{Catalog, Table, Translation};
use model::{ObjectId, Result, StorageId};
use protocol::{Holders, Stretch};

use crate::{Leader, LocalLog, PAGE_SEGMENT};

impl Leader {
    /// The further storages that the purges of a way mean: those that their tables had earlier, and those of the same
    /// owner's tables that were dropped under their names. `is_gap` says whether the way passes over commits.
    pub(crate) async fn implied_purges(
        &self,
        way: &CatchUp,
        translation: Translation,
        is_gap: bool,
    ) -> Result<Vec<StorageId>> {
        if way.purges.is_empty() {
            return Ok(Vec::new());
        }
        let now = self.snapshot().await?;
        let Some(timeline) = now.state().timeline() else { return Ok(Vec::new()) };
        let mut holders = Holders::default();
        // Each table's last name and owner.
        let mut titles = BTreeMap::new();
        let mut note_titles = |catalog: &Catalog| {
            let title = |it: &Table| Some((it.id, (it.name.clone(), catalog.access(it.id)?.owner)));
            titles.extend(catalog.tables().filter_map(|it| title(it)));
        };
        let log = LocalLog { log: self.log.clone(), pins: self.pins.clone() };
        for page in &timeline.pages {
            let contents = log.read_page(page, &now, &self.route(PAGE_SEGMENT).await?).await?;
            holders.note(&contents.stretch, &contents.catalog);
            note_titles(&contents.catalog);
        }
        holders.note(&timeline.tail, now.catalog());
        note_titles(now.catalog());
        let goal = translation.catalog(&way.catalog)?;
        holders.note(&Stretch::default(), &goal);
        note_titles(&goal);
        let dropped = timeline.dropped_tables(&goal).chain(holders.dropped_views(timeline, &goal));
        titles.extend(dropped.map(|(name, it)| (it.id, (name, it.access.owner))));

        let purged: BTreeSet<_> = way.purges.iter().filter_map(|(_, purge)| purge.table).collect();
        let purged_titles: BTreeSet<_> = purged.iter().filter_map(|id| titles.get(id)).collect();
        // The follower never sees the name of a table that was made and dropped within the gap.
        let is_any_unknown = is_gap && purged.iter().any(|id| !titles.contains_key(id));
        let is_meant = |id: ObjectId| {
            let is_namesake = titles.get(&id).is_some_and(|title| purged_titles.contains(title));
            let may_be_namesake = is_any_unknown && now.catalog().get(id).is_some();
            purged.contains(&id) || goal.get(id).is_none() && (is_namesake || may_be_namesake)
        };
        let named: BTreeSet<_> = way.purges.iter().map(|(storage, _)| translation.storage(*storage)).collect();
        let mut live: BTreeSet<_> = goal.tables().flat_map(|table| table.storages()).collect();
        // A partition that has left a purged table keeps the storage that it took along, whatever became of that on the way.
        for table in now.catalog().tables() {
            for partition in &table.partitioning.partitions {
                let holder = goal.root_table(partition.id.unwrap_or(table.id)).map_or(table.id, |root| root.id);
                live.extend((!is_meant(holder)).then_some(partition.storage));
            }
        }
        let meant = holders.storages_of(is_meant).into_iter();
        Ok(meant.filter(|storage| !live.contains(storage) && !named.contains(storage)).collect())
    }
}
