//! What COMMENT ON keeps. Like a grant, a comment lies beside its object, so writing one disturbs no load.
//!
//! Invariant: the subject of every comment that can be read exists. A partition loses a column or a key when its table does, with
//! no change of its own. DROP COLUMN takes off the comments that it sees, and any other lies hidden.

use std::sync::Arc;

use super::{Catalog, CatalogChange, Relation, changed_meanwhile};
use crate::{ColumnNumber, ObjectId, Result, RoleId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Subject {
    /// The database, a schema or a relation, or a part of one.
    Object(ObjectId, Part),
    Role(RoleId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Part {
    Whole,
    Column(ColumnNumber),
    /// A partition has its table's keys, under their ids.
    Constraint(ObjectId),
    /// No comment, but the label that a table is to have once it is attached as a partition.
    PartitionLabel,
    Policy(ObjectId),
}

impl Catalog {
    pub fn comment(&self, subject: Subject) -> Option<&str> {
        self.comments.get(&subject).filter(|_| self.has_subject(subject)).map(|text| &**text)
    }

    pub fn comments(&self) -> impl Iterator<Item = (Subject, &str)> {
        self.stored_comments().filter(|(subject, _)| self.has_subject(*subject))
    }

    /// The hidden ones too, which take room all the same.
    pub fn stored_comments(&self) -> impl Iterator<Item = (Subject, &str)> {
        self.comments.iter().map(|(subject, text)| (*subject, &**text))
    }

    pub(super) fn set_comment(&mut self, subject: Subject, text: Option<Arc<str>>) -> Result<()> {
        match text {
            Some(text) => self.comments.insert(subject, text),
            None => self.comments.remove(&subject),
        };
        if self.has_subject(subject) { Ok(()) } else { Err(changed_meanwhile()) }
    }

    /// Call when an object has been dropped or altered.
    pub(super) fn forget_orphaned_comments(&mut self, object: ObjectId) {
        let from_first = self.comments.range(Subject::Object(object, Part::Whole)..).map(|(subject, _)| *subject);
        let own = from_first.take_while(|subject| matches!(subject, Subject::Object(id, _) if *id == object));
        let orphans: Vec<_> = own.filter(|subject| !self.has_subject(*subject)).collect();
        for subject in orphans {
            self.comments.remove(&subject);
        }
    }

    /// Applies a commit as a build of format version 2 does, since all builds must apply a log alike.
    /// Such a build knows of no comment on a partition's check.
    pub fn with_in_version_2(&self, changes: &[CatalogChange]) -> Result<Catalog> {
        self.with_each(changes, |catalog, change| {
            catalog.apply(change)?;
            match change {
                CatalogChange::Comment(Subject::Object(id, Part::Constraint(_)), _)
                    if catalog.partition(*id).is_some() =>
                {
                    return Err(changed_meanwhile());
                }
                CatalogChange::Replace { new: Relation::Partition(partition), .. } => {
                    for check in &partition.checks {
                        catalog.comments.remove(&Subject::Object(partition.id, Part::Constraint(check.id)));
                    }
                }
                _ => {}
            }
            Ok(())
        })
    }

    fn has_subject(&self, subject: Subject) -> bool {
        match subject {
            Subject::Role(role) => self.roles.get(role).is_some(),
            Subject::Object(object, Part::Whole) => self.access(object).is_some() && self.shows(object),
            Subject::Object(table, Part::Policy(id)) => {
                self.shows(table) && self.policies_of(table).iter().any(|policy| policy.id == id)
            }
            Subject::Object(object, Part::PartitionLabel) => {
                self.get(object).and_then(super::Relation::as_table).is_some()
            }
            Subject::Object(object, Part::Column(number)) => {
                self.get(object).is_some_and(|relation| relation.columns().iter().any(|column| column.number == number))
            }
            Subject::Object(object, Part::Constraint(id)) => {
                self.get(object).is_some_and(|relation| relation.constraints().any(|constraint| constraint.id() == id))
                    || self.user_type(object).is_some_and(|ty| ty.checks().iter().any(|check| check.id == id))
                    || self.root_table(object).is_some_and(|table| table.keys().any(|key| key.id == id))
            }
        }
    }
}
