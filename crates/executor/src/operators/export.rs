//! `Insert`, when the rows go to files outside the cluster. A site's workers share one open file.

use std::sync::Arc;

use copy::Exporter;
use futures::TryStreamExt;
use model::Result;
use plan::Export;
use plan::physical::Node;

use crate::operators::waiting::Waiter;
use crate::rowset::columns::positions;
use crate::stream::{self, Rows};
use crate::worker::site::SiteContext;

pub fn export(
    local: &SiteContext,
    node: &Node,
    export: &Export,
    values: &[expr::Column],
    input: Vec<Rows>,
) -> Result<Vec<Rows>> {
    let available = node.inputs[0].column_ids();
    let written = positions(values, &available)?;
    let outputs = positions(&node.columns, &available)?;
    let folder = local.load_folder.as_ref().ok_or_else(copy::no_load_folder)?;
    let memory = &local.meter(node).memory;
    let name = format!("{}-{}-{}", local.query, local.query.attempt, local.segment()?.0);
    let exporter = Exporter::new(export, folder, name, &local.context, memory);
    let shared = Arc::new(tokio::sync::Mutex::new((exporter, input.len())));
    let worker = |mut rows: Rows| {
        let waiter = Waiter::for_path(&export.folder, memory, &local.tasks.wanted);
        let shared = shared.clone();
        let written = written.clone();
        let outputs = outputs.clone();
        let exported = local.exported.clone();
        stream::generate(|output| async move {
            while let Some(batch) = rows.try_next().await? {
                let values = batch.project(&written);
                let mut own = shared.clone().lock_owned().await;
                waiter.run(move || own.0.write(&values)).await?;
                output.emit(batch.project(&outputs)).await;
            }
            let mut own = shared.lock_owned().await;
            own.1 -= 1;
            if own.1 == 0 {
                let drafts = waiter.run(move || own.0.finish()).await?;
                exported.lock().extend(drafts);
            }
            Ok(())
        })
    };
    Ok(input.into_iter().map(worker).collect())
}
