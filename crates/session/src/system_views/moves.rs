//! The copies and the tables that have yet to move, after hosts were added or retired.

use model::catalog::Spreading;
use system::{Module, relation};

use super::{Live, Watcher};

pub(crate) const MODULE: Module<Live> = Module {
    relations: &[relation!(pg_catalog.gp_pending_moves(12423), |live| for pending in live.watcher.moves() => {
        object: Text = &pending.object,
        state: Text = pending.state,
        source: Text = &pending.source,
        target: Text = &pending.target,
    })],
    functions: &[],
};

struct Move {
    object: String,
    state: &'static str,
    source: String,
    target: String,
}

impl Watcher {
    fn moves(&self) -> Vec<Move> {
        let layout = self.view.leader.layout();
        let copies = layout.planned_moves().iter().map(|planned| Move {
            object: format!("segment {}", planned.segment),
            state: "waiting",
            source: layout.host(planned.from).name.clone(),
            target: layout.host(planned.to).name.clone(),
        });
        let tables = layout.tables_to_spread(&self.view.catalog).map(|table| {
            let (state, from) = match table.spreading {
                Some(Spreading::Moving { from, .. }) => ("moving", from),
                Some(Spreading::Copying { written, held }) => {
                    ("moving", if written > table.segments { table.segments } else { held })
                }
                Some(Spreading::Compacting) => ("compacting", table.segments),
                Some(Spreading::Pinned) | None => ("waiting", table.segments),
            };
            Move {
                object: format!("table {}.{}", table.name.schema, table.name.name),
                state,
                source: format!("{from} segments"),
                target: format!("{} segments", layout.proper_segments(table)),
            }
        });
        copies.chain(tables).collect()
    }
}
