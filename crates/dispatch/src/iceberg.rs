//! Puts an Iceberg table's files into a query.
//!
//! Invariant: a statement finds each table's current snapshot once. All of its scans, queries and attempts read that one.

use std::collections::HashMap;
use std::sync::Arc;

use copy::{FolderFilter, IcebergFiles, IcebergSnapshot, Lake};
use model::Result;
use plan::Columns;
use plan::logical::{CopyIn, Logical, Query};

use crate::folder_filters::is_same_table;
use crate::query::Dispatch;

/// The snapshots that one statement has found, by their tables' locations.
#[derive(Clone, Default)]
pub struct IcebergSnapshots(Arc<tokio::sync::Mutex<HashMap<Vec<String>, Arc<IcebergSnapshot>>>>);

impl Dispatch {
    /// Replaces each scan in `query` that is like `table`.
    pub(crate) async fn fill_in_iceberg(
        &self,
        query: &mut Query,
        (table, locations): (&CopyIn, &[String]),
        filter: Option<&FolderFilter>,
        segments: u16,
    ) -> Result<()> {
        let lake = Lake::new(self.dispatcher.config.clone(), self.memory.clone());
        let mut found = self.view.iceberg_snapshots.0.lock().await;
        if !found.contains_key(locations) {
            found.insert(locations.to_vec(), Arc::new(IcebergSnapshot::current(locations, &lake).await?));
        }
        let snapshot = found[locations].clone();
        drop(found);
        let files = snapshot.files(filter, query.columns.has_hidden_rows, segments, &lake).await?;
        replace_scans(&mut query.root, table, &files, &mut query.columns)
    }
}

fn replace_scans(plan: &mut Logical, table: &CopyIn, files: &IcebergFiles, names: &mut Columns) -> Result<()> {
    match plan {
        Logical::CopyIn(load) if is_same_table(load, table) => *plan = files.plan(load, names)?,
        _ => plan.inputs_mut().into_iter().try_for_each(|input| replace_scans(input, table, files, names))?,
    }
    Ok(())
}
