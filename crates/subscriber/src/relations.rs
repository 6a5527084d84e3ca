//! Works out the shape of a table's changes from the source's descriptions, which are as of those changes.
//!
//! A change that is published through a root names its row by the identity of its *partition*, whatever the root's is.
//! The source describes the root and then the partition, just before that partition's first change.
//!
//! Invariant: each column of a shape's identity is sent by every partition that has been described.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use model::{Result, SqlError, SqlState};
use replication::pgoutput::{Event, Relation};

/// All by the source's ids.
#[derive(Default)]
pub(crate) struct Relations {
    described: HashMap<u32, Relation>,
    /// Those that have been described since the last change.
    announced: Vec<u32>,
    partitions: HashMap<u32, HashSet<u32>>,
    shapes: HashMap<u32, Arc<Shape>>,
}

pub(crate) struct Shape {
    pub relation: Arc<Relation>,
    /// Those whose changes have come under its id.
    pub partitions: Vec<u32>,
}

impl Relations {
    /// It must be given every event, since the source describes a table only once.
    pub fn observe(&mut self, event: &Event) {
        match event {
            Event::Relation(relation) => {
                self.shapes.remove(&relation.id);
                self.announced.push(relation.id);
                self.described.insert(relation.id, relation.clone());
            }
            Event::Row(..) | Event::TooLarge(_) => {
                if let [.., root, partition] = self.announced[..] {
                    self.partitions.entry(root).or_default().insert(partition);
                }
                self.announced.clear();
            }
            Event::Truncate(_) | Event::Commit { .. } => self.announced.clear(),
            Event::Keepalive { .. } | Event::Begin(_) | Event::Other => {}
        }
    }

    pub fn shape(&mut self, id: u32) -> Result<Arc<Shape>> {
        if let Some(shape) = self.shapes.get(&id) {
            return Ok(shape.clone());
        }
        let table = self.described.get(&id).ok_or_else(out_of_order)?;
        let partitions = Vec::from_iter(self.partitions.get(&id).into_iter().flatten().copied());
        let relation = Arc::new(as_sent(table, &Vec::from_iter(partitions.iter().map(|id| &self.described[id]))));
        let shape = Arc::new(Shape { relation, partitions });
        self.shapes.insert(id, shape.clone());
        Ok(shape)
    }
}

pub(crate) fn out_of_order() -> SqlError {
    SqlError::new(SqlState::PROTOCOL_VIOLATION, "the publisher sent a change out of order")
}

/// The table, with an identity that all of these partitions send. One that has none can send only inserts.
fn as_sent(table: &Relation, partitions: &[&Relation]) -> Relation {
    let keyed = Vec::from_iter(partitions.iter().filter(|it| !it.has_full_identity && !it.identity.is_empty()));
    let all = 0..table.columns.len();
    let is_sent = |at: &usize| {
        keyed.iter().all(|partition| partition.identity.iter().any(|&it| partition.columns[it] == table.columns[*at]))
    };
    let has_key = !table.has_full_identity && !table.identity.is_empty();
    if has_key && table.identity.iter().all(is_sent) || partitions.iter().all(|it| it.identity.is_empty()) {
        return table.clone();
    }
    Relation { identity: all.filter(is_sent).collect(), has_full_identity: keyed.is_empty(), ..table.clone() }
}

#[test]
fn a_root_has_the_identity_that_its_partitions_send() {
    let table = |identity: &[usize]| Relation {
        id: 1,
        name: model::catalog::QualifiedName { schema: "s".into(), name: "t".into() },
        columns: ["a", "b", "c"].map(String::from).into(),
        types: vec![0; 3],
        identity: identity.to_vec(),
        has_full_identity: identity.len() == 3,
    };
    let (none, full): (&[usize], &[usize]) = (&[], &[0, 1, 2]);
    for (root, one, other, expected) in [
        (&[0][..], &[0, 1][..], full, &[0][..]),
        (full, &[0], &[0], &[0]),
        (none, full, full, full),
        (none, &[0, 1], &[1, 2], &[1]),
        (&[0], &[1], none, &[1]),
        (&[0], &[0], &[1], none),
    ] {
        assert_eq!(as_sent(&table(root), &[&table(one), &table(other)]), table(expected), "{root:?} {one:?} {other:?}");
    }
}
