//! Extends a purge to all the storages that its table has had in a follower's history.
//!
//! A purge names the storages that the first cluster remembers. That forgets some when it sheds history, and a rollback
//! gives every table new ones. The tables' ids stay, and the follower's history may go further back.

use std::collections::{BTreeMap, BTreeSet};

use archive::CatchUp;
use model::catalog::{Catalog, CatalogChange, Relation, Table, Translation};
use model::{ObjectId, Result, StorageId};
use protocol::Stretch;

use crate::{Leader, LocalLog, PAGE_SEGMENT};

/// The last table to have each storage.
#[derive(Clone, Default)]
struct Holders(BTreeMap<StorageId, ObjectId>);

impl Holders {
    fn note_table(&mut self, table: &Table) {
        self.0.extend(table.storages().map(|storage| (storage, table.id)));
    }

    /// `catalog` is the one at the end of the stretch.
    fn note(&mut self, stretch: &Stretch, catalog: &Catalog) {
        for change in stretch.ddl().flat_map(|(_, changes)| changes) {
            match change {
                CatalogChange::Create(Relation::Table(new), _)
                | CatalogChange::Replace { new: Relation::Table(new), .. } => self.note_table(new),
                CatalogChange::Repartition(it) => {
                    self.0.extend(it.partitions.iter().map(|new| (new.storage, it.table)))
                }
                _ => {}
            }
        }
        catalog.tables().for_each(|table| self.note_table(table));
    }
}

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
        let in_history = holders.clone();
        let goal = translation.catalog(&way.catalog)?;
        holders.note(&Stretch::default(), &goal);
        note_titles(&goal);
        titles.extend(timeline.dropped_tables(&goal).map(|(name, it)| (it.id, (name.clone(), it.access.owner))));

        let named: BTreeSet<_> = way.purges.iter().map(|(storage, _)| translation.storage(*storage)).collect();
        // One storage may merely have come to a table, by ATTACH, from the one that was purged.
        let names_all = |id: ObjectId, catalog: &Catalog| {
            catalog.get(id).and_then(Relation::as_table).map(|it| it.storages().all(|storage| named.contains(&storage)))
        };
        let is_purged = |id: &&ObjectId| {
            is_gap || names_all(**id, &goal) != Some(false) || names_all(**id, now.catalog()) == Some(true)
        };
        let purged: BTreeSet<_> = named.iter().filter_map(|storage| holders.0.get(storage)).filter(is_purged).collect();
        let purged_titles: BTreeSet<_> = purged.iter().filter_map(|id| titles.get(id)).collect();
        // The follower may never see which table had a storage, if that was dropped within the gap.
        let is_any_unknown = is_gap && named.iter().any(|storage| !holders.0.contains_key(storage));
        let is_meant = |id: &ObjectId| {
            let is_namesake = titles.get(id).is_some_and(|title| purged_titles.contains(title));
            let may_be_unknown = is_any_unknown && now.catalog().get(*id).is_some();
            purged.contains(id) || goal.get(*id).is_none() && (is_namesake || may_be_unknown)
        };
        let live: BTreeSet<_> = goal.tables().flat_map(|table| table.storages()).collect();
        let meant = in_history.0.into_iter().filter(|(_, table)| is_meant(table)).map(|(storage, _)| storage);
        Ok(meant.filter(|storage| !live.contains(storage) && !named.contains(storage)).collect())
    }
}
