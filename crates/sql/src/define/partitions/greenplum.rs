//! Greenplum's way with partitions: lists of them, templates, generated names, and ADD, RENAME and SPLIT.
//!
//! A partition is named after its parent, its level and its label or number, as in `sales_1_prt_jan_2_prt_europe`.

use std::sync::Arc;

use expr::MAX_NAME_BYTES;
use model::catalog::{
    Bounds, Branch, CatalogChange, NamedPartition, ObjectClass, QualifiedName, RangeBound, Relation, Split, Strategy,
    Table, TableColumn, changed_meanwhile,
};
use model::{LockMode, ObjectId, Result, SqlError, SqlState};

use super::bounds::{Planned, check_count, close_at_neighbours};
use super::{Edit, Parent, invalid_definition, invalid_object, stored_columns};
use crate::define::Definer;
use crate::partition_command::{Edge, Element, Selector, WrittenBounds};
use crate::refusal::refuse;
use crate::syntax::syntax_error;

/// The longer of the parent's name and the label gives way first, if the whole is too long.
fn generated_name(parent: &Parent, label: &str) -> QualifiedName {
    let middle = format!("_{}_prt_", parent.depth + 1);
    let room = MAX_NAME_BYTES - middle.len();
    let stem = &parent.name.name;
    let label = &label[..label.floor_char_boundary((room / 2).max(room.saturating_sub(stem.len())))];
    parent.name.sibling(&format!("{}{middle}{label}", &stem[..stem.floor_char_boundary(room - label.len())]))
}

impl Definer<'_> {
    pub(super) fn select_partition(&mut self, parent: &Parent, selector: &Selector) -> Result<ObjectId> {
        let children = parent.children();
        let (found, description) = match selector {
            Selector::Default => (parent.default_child(), "DEFAULT partition".to_owned()),
            Selector::Label(label) => {
                let name = generated_name(parent, label);
                let is_it = |it: &Arc<NamedPartition>| {
                    it.label.as_ref() == Some(label) || it.name == name || it.name.name == *label
                };
                let ids = children.iter().map(|(id, _)| *id);
                let mut named = ids.filter(|id| self.catalog.partition(*id).is_some_and(is_it));
                let found = named.next();
                // The owner of any partition may give it a sibling's label or name.
                if named.next().is_some() {
                    let message = format!("partition \"{label}\" of relation \"{}\" is ambiguous", parent.name.name);
                    let hint = "Name the partition by FOR (value).";
                    return Err(SqlError::new(SqlState::AMBIGUOUS_ALIAS, message).hint(hint));
                }
                (found, format!("partition \"{label}\""))
            }
            Selector::Holding(written) => {
                if written.len() != parent.key.len() {
                    return Err(syntax_error("FOR needs one value for each column of the partition key"));
                }
                let key = written.iter().zip(&parent.key).map(|(value, column)| self.key_value(value, column));
                let key = key.collect::<Result<Vec<_>>>()?;
                let found = children.iter().find(|(_, bounds)| bounds.contains(&key));
                (found.map(|(id, _)| *id), "partition for specified value".to_owned())
            }
            Selector::Rank(rank) => {
                let ranges = children.iter().filter(|(_, bounds)| matches!(bounds, Bounds::Range { .. }));
                (
                    ranges.zip(1..).find(|(_, own)| own == rank).map(|((id, _), _)| *id),
                    format!("partition of rank {rank}"),
                )
            }
        };
        let message = || format!("{description} of relation \"{}\" does not exist", parent.name.name);
        found.ok_or_else(|| SqlError::new(SqlState::UNDEFINED_OBJECT, message()))
    }

    pub(super) fn template(
        &mut self,
        elements: &[Element],
        key: &[TableColumn],
        strategy: Strategy,
    ) -> Result<Vec<(Option<String>, Bounds)>> {
        if elements.iter().any(|element| !element.subpartitions.is_empty()) {
            return Err(invalid_definition("a template cannot list subpartitions"));
        }
        Ok(self.expand(elements, key, strategy)?.into_iter().map(|planned| (planned.label, planned.bounds)).collect())
    }

    pub(super) fn set_template(&mut self, parent: &Parent, elements: &[Element]) -> Result<()> {
        // A level has one template, whichever branch is named.
        self.require_owner(parent.root.id)?;
        let mut table = Table::clone(&parent.root);
        let no_level = || invalid_object(format!("\"{}\" has no SUBPARTITION BY at that level", parent.root.name.name));
        let template = table.partitioning.templates.get_mut(parent.depth).ok_or_else(no_level)?;
        template.partitions =
            self.template(elements, &stored_columns(&parent.root, &template.key), template.strategy)?;
        self.replace(Relation::Table(parent.root.clone()), Relation::Table(Arc::new(table)))
    }

    pub(super) fn add_partition(&mut self, parent: &Parent, element: &Element, edit: &mut Edit) -> Result<()> {
        let mut planned = self.expand(std::slice::from_ref(element), &parent.key, parent.strategy)?;
        let children = parent.children();
        if let [Planned { bounds: own @ Bounds::Range { .. }, .. }] = &mut planned[..]
            && let Bounds::Range { from, to } = own.clone()
        {
            let starts_below = |bounds: &&Bounds, edge: &[RangeBound]| matches!(bounds, Bounds::Range { from, .. } if RangeBound::compare_all(from, edge).is_lt());
            let mut siblings = children.iter().map(|(_, bounds)| *bounds);
            let before = siblings.clone().rfind(|bounds| starts_below(bounds, &to));
            close_at_neighbours(own, &element.bounds, before, siblings.find(|bounds| !starts_below(bounds, &from)));
        }
        let whole = match (&planned[0].bounds, &planned[planned.len() - 1].bounds) {
            (Bounds::Range { from, .. }, Bounds::Range { to, .. }) => {
                Bounds::Range { from: from.clone(), to: to.clone() }
            }
            (only, _) => only.clone(),
        };
        self.make_room(parent, element.label.as_deref().unwrap_or("(new)"), &whole, edit)?;
        self.add_planned(parent, planned, children.len() + 1, edit)
    }

    /// Adds children, and theirs. One without a label is called by its position, counting from `first_number`.
    pub(super) fn add_planned(
        &mut self,
        parent: &Parent,
        all: Vec<Planned>,
        first_number: usize,
        edit: &mut Edit,
    ) -> Result<()> {
        let template = parent.root.partitioning.templates.get(parent.depth);
        let mut number = first_number;
        for Planned { label, name, bounds, subpartitions } in all {
            check_count(edit.change.partitions.len() + edit.change.branches.len() + 1)?;
            let name = match (name, &label) {
                (Some(name), _) => parent.name.sibling(name),
                (None, Some(label)) => generated_name(parent, label),
                (None, None) => self.numbered_name(parent, &mut number),
            };
            number += 1;
            let id = self.create_child(parent, parent.id(), name.clone(), label)?;
            let Some(template) = template else {
                if !subpartitions.is_empty() {
                    return Err(invalid_definition("subpartitions need a SUBPARTITION BY clause"));
                }
                edit.change.partitions.push(parent.leaf(id, bounds, self.fresh_storage_for(&parent.root.name)));
                continue;
            };
            let (key, strategy) = (template.key.clone(), template.strategy);
            let branch = parent.below(id, name, &key, strategy);
            edit.change.branches.push(Branch { id, parent: parent.branch, bounds, key, strategy });
            let mut children = self.expand(subpartitions, &branch.key, strategy)?;
            if children.is_empty() {
                let templated = template.partitions.iter().cloned();
                children.extend(templated.map(|(label, bounds)| Planned {
                    label,
                    name: None,
                    bounds,
                    subpartitions: &[],
                }));
            }
            if children.is_empty() {
                return Err(invalid_definition(format!("no partitions specified at depth {}", branch.depth + 1)));
            }
            self.add_planned(&branch, children, 1, edit)?;
        }
        Ok(())
    }

    /// The first name that is free, from this number on.
    fn numbered_name(&self, parent: &Parent, number: &mut usize) -> QualifiedName {
        while self.catalog.is_name_taken(&generated_name(parent, &number.to_string())) {
            *number += 1;
        }
        generated_name(parent, &number.to_string())
    }

    /// The partitions within a table or a branch, if any has a label or a name of Greenplum's kind.
    pub(in crate::define) fn greenplum_partitions(&self, id: ObjectId) -> Vec<ObjectId> {
        let within = self.catalog.descendants(id);
        let mut partitions = within.iter().filter_map(|id| self.catalog.partition(*id));
        if partitions.any(|it| it.label.is_some() || it.name.name.contains("_prt_")) { within } else { Vec::new() }
    }

    /// `source` is its parent, or the partition whose rows and checks it takes over. It has that one's owner, and of its
    /// grants only those that any new table would have. Copies of the others could outlive their originals. It does not get
    /// its parent's policies, and so not the grants that those limit either.
    fn create_child(
        &mut self,
        parent: &Parent,
        source: ObjectId,
        name: QualifiedName,
        label: Option<String>,
    ) -> Result<ObjectId> {
        let id = self.fresh_object();
        let escapes_policies =
            source == parent.id() && self.catalog.row_security(source).is_some_and(|it| it.is_enabled);
        let source = self.catalog.access(source).ok_or_else(changed_meanwhile)?;
        let schema = self.catalog.schema_id(&name.schema);
        let mut access = self.catalog.access_of_new(ObjectClass::Relation, source.owner, schema);
        if let Some(grants) = &mut access.grants {
            let kept = source.effective_grants();
            for (grantee, given) in grants.clone().iter() {
                let may_keep = !escapes_policies || grantee == source.owner;
                let held = kept.iter().filter(|(role, _)| may_keep && *role == grantee).map(|(_, held)| held).collect();
                grants.revoke(grantee, given.difference(held));
            }
        }
        self.change(CatalogChange::Create(Relation::Partition(Arc::new(parent.named(id, name, label))), access))?;
        Ok(id)
    }

    pub(super) fn relabel(&mut self, parent: &Parent, id: ObjectId, label: &str) -> Result<()> {
        let old = self.named_partition(id)?;
        let name = old.name.sibling(&generated_name(parent, label).name);
        let new = NamedPartition { name: name.clone(), label: Some(label.to_owned()), ..NamedPartition::clone(&old) };
        self.replace(Relation::Partition(old.clone()), Relation::Partition(Arc::new(new)))?;
        self.rename_partitions_after(id, &old.name.name, &name.name)
    }

    /// Partitions whose names were made from that of a table or branch follow it to its new name.
    pub(in crate::define) fn rename_partitions_after(
        &mut self,
        id: ObjectId,
        old_name: &str,
        new_name: &str,
    ) -> Result<()> {
        if old_name == new_name {
            return Ok(());
        }
        let prefix = format!("{old_name}_{}_prt_", self.catalog.ancestors(id).len() + 1);
        for id in self.catalog.descendants(id) {
            let old = self.named_partition(id)?;
            let name = old.name.name.replacen(old_name, new_name, 1);
            if old.name.name.starts_with(&prefix) && name.len() <= MAX_NAME_BYTES {
                let new = NamedPartition { name: old.name.sibling(&name), ..NamedPartition::clone(&old) };
                self.replace(Relation::Partition(old), Relation::Partition(Arc::new(new)))?;
            }
        }
        Ok(())
    }

    /// Both halves get new storages, and the rows are copied to them. The one that keeps the name keeps the id, and so
    /// the views and grants. If neither does, the one that is left over keeps it.
    pub(super) fn split_partition(
        &mut self,
        parent: &Parent,
        id: ObjectId,
        at: &WrittenBounds,
        into: &[Selector],
        edit: &mut Edit,
    ) -> Result<()> {
        let old = self.partition_as_table(id)?;
        refuse(old.partitioning.is_declared(), "splitting a partition that has subpartitions")?;
        let whole = parent.root.partitioning.member(id).ok_or_else(changed_meanwhile)?.bounds;
        let (mut first, mut rest) = self.halves(parent, whole, at)?;
        let own_label = self.named_partition(id)?.label.clone();
        let label = |selector: &Selector| match selector {
            Selector::Label(label) => Ok(Some(label.clone())),
            Selector::Default if rest == Bounds::Default => Ok(own_label.clone()),
            _ => Err(syntax_error("INTO must name the new partitions")),
        };
        let (mut first_label, mut rest_label) = match into {
            [] => (None, None),
            [a, b] if rest == Bounds::Default && label(a)? == own_label => (label(b)?, None),
            [a, b] => (label(a)?, label(b)?),
            _ => return Err(syntax_error("INTO must name two partitions")),
        };
        let is_own = |label: &String| own_label.as_ref() == Some(label) || generated_name(parent, label) == old.name;
        if first_label.as_ref().is_some_and(is_own) && rest != Bounds::Default {
            std::mem::swap(&mut first, &mut rest);
            std::mem::swap(&mut first_label, &mut rest_label);
        }
        self.lock(parent.id(), LockMode::Modify);
        self.lock(id, LockMode::Exclusive);
        if let Some(label) = rest_label {
            self.relabel(parent, id, &label)?;
        }
        let name = match &first_label {
            Some(label) => generated_name(parent, label),
            None => self.numbered_name(parent, &mut (parent.children().len() + 1)),
        };
        let NamedPartition { mut checks, own, .. } = NamedPartition::clone(&*self.named_partition(id)?);
        checks.iter_mut().for_each(|check| check.id = self.fresh_object());
        // Its id is taken last, since an earlier build would not note the checks' ids as taken.
        let new = self.create_child(parent, id, name, first_label)?;
        let bare = self.named_partition(new)?;
        let twin = NamedPartition { checks, own, ..NamedPartition::clone(&bare) };
        self.replace(Relation::Partition(bare), Relation::Partition(Arc::new(twin)))?;
        self.comment_on_checks(new, self.comments_on_checks(id))?;
        edit.change.removed.push(id);
        let [mut first, rest] =
            [(new, first), (id, rest)].map(|(id, it)| parent.leaf(id, it, self.fresh_storage_for(&parent.root.name)));
        let whole = &old.partitioning.partitions[0];
        first.splits.clone_from(&whole.splits);
        first.splits.push(Split {
            whole: whole.first_storage(),
            first: first.storage,
            rest: rest.storage,
            restored_to: None,
        });
        edit.change.partitions.extend([first, rest]);
        self.apply_edit(edit)?;
        let mut halves = Table::clone(&*self.partition_as_table(parent.id())?);
        halves.partitioning.partitions.retain(|partition| [Some(new), Some(id)].contains(&partition.id));
        halves.partitioning.branches.clear();
        edit.moves = Some(self.copy_rows(&old, &Arc::new(halves))?);
        self.copy_row_security(id, new)
    }

    /// The bounds that are split off, and those that are left over.
    fn halves(&mut self, parent: &Parent, whole: &Bounds, at: &WrittenBounds) -> Result<(Bounds, Bounds)> {
        let outside = || invalid_object("the AT clause must leave some keys on both sides of the split");
        match (whole, at) {
            (Bounds::Default, _) => Ok((self.bounds(at, &parent.key, parent.strategy)?, Bounds::Default)),
            (Bounds::Range { to, .. }, WrittenBounds::List(values)) => {
                let start = Some(Edge { values: values.clone(), is_inclusive: true });
                let above = self.bounds(&WrittenBounds::Range { start, end: None }, &parent.key, parent.strategy)?;
                match (whole, above) {
                    (Bounds::Range { from, .. }, Bounds::Range { from: cut, .. })
                        if RangeBound::compare_all(from, &cut).is_lt() && RangeBound::compare_all(&cut, to).is_lt() =>
                    {
                        Ok((
                            Bounds::Range { from: from.clone(), to: cut.clone() },
                            Bounds::Range { from: cut, to: to.clone() },
                        ))
                    }
                    _ => Err(outside()),
                }
            }
            // The listed values go to the second partition.
            (Bounds::List(all), WrittenBounds::List(_)) => {
                let listed = self.bounds(at, &parent.key, parent.strategy)?;
                let (taken, others): (Vec<_>, Vec<_>) =
                    all.iter().cloned().partition(|value| listed.contains(std::slice::from_ref(value)));
                match listed {
                    Bounds::List(values) if values.len() == taken.len() && !others.is_empty() => {
                        Ok((Bounds::List(others), Bounds::List(taken)))
                    }
                    _ => Err(outside()),
                }
            }
            _ => Err(syntax_error("only a default partition is split by START and END")),
        }
    }
}
