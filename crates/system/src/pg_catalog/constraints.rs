//! Checks, keys and foreign keys. A key that is only a hint is listed like any other, since tools join by it.

use expr::quote_identifier;
use model::Type::{self, Bool, Oid, Text};
use model::catalog::{
    CheckConstraint, Constraint, ForeignKey, Index, KeyKind, ReferentialAction, Relation, Timing, UserType,
};
use model::{ColumnNumber, Result, Value};

use super::{NO_OID, expression};
use crate::snapshot::shown_numbers;
use crate::{Args, IntoValue, Module, NULL, Snapshot, array, function, relation};

type System = crate::Relation<Snapshot>;

pub const MODULE: Module<Snapshot> = Module {
    relations: &[PG_CONSTRAINT],
    functions: &[
        function("pg_get_constraintdef", &[Oid], Text, definition).uses_search_path(),
        function("pg_get_constraintdef", &[Oid, Bool], Text, definition).uses_search_path(),
    ],
};

fn as_foreign(constraint: Constraint<'_>) -> Option<&ForeignKey> {
    if let Constraint::Foreign(foreign) = constraint { Some(foreign) } else { None }
}

fn is_inherited(snapshot: &Snapshot, table: &Relation, constraint: Constraint<'_>) -> bool {
    match constraint {
        Constraint::Check(check) => snapshot.catalog.original_check(table.id(), check).is_some(),
        Constraint::Key(..) | Constraint::Foreign(_) => table.as_partition().is_some(),
    }
}

fn numbers(columns: Vec<ColumnNumber>) -> Option<Value> {
    (!columns.is_empty()).then(|| array(Type::INT2_ARRAY, columns))
}

pub fn is_enforced(table: &Relation, constraint: Constraint<'_>) -> bool {
    match constraint {
        Constraint::Check(_) => true,
        Constraint::Key(index, _) => !is_hint(table, index),
        Constraint::Foreign(foreign) => foreign.is_enforced,
    }
}

pub fn is_hint(table: &Relation, index: &Index) -> bool {
    index.key.is_some() && table.as_table().is_some_and(|table| !table.enforces(index))
}

/// The key that a foreign key relies on, if there is one.
pub fn referenced_key<'a>(snapshot: &'a Snapshot, foreign: &ForeignKey) -> Option<(&'a Relation, &'a Index)> {
    let table = snapshot.catalog.get(foreign.table)?;
    Some((table, table.as_table()?.key_for(foreign)?))
}

/// Each has its table, or else its domain.
fn all_constraints(
    snapshot: &Snapshot,
) -> impl Iterator<Item = (Option<&Relation>, Option<&UserType>, Constraint<'_>)> {
    let of_tables = snapshot.constraints().map(|(table, constraint)| (Some(table), None, constraint));
    of_tables.chain(snapshot.domain_checks().map(|(domain, check)| (None, Some(domain), Constraint::Check(check))))
}

pub const PG_CONSTRAINT: System = relation!(pg_catalog.pg_constraint(2606), |snapshot|
    for &(table, domain, constraint) in all_constraints(snapshot) => {
        oid: Oid = constraint.id(),
        conname: Name = constraint.name(),
        connamespace: Oid = table.map(Relation::name).or(domain.map(|it| &it.name)).and_then(|it| snapshot.schema_id(&it.schema)),
        contype: InternalChar = match constraint {
            Constraint::Check(_) => 'c',
            Constraint::Key(_, key) if key.kind == KeyKind::Primary => 'p',
            Constraint::Key(..) => 'u',
            Constraint::Foreign(_) => 'f',
        },
        condeferrable: Bool = constraint.timing() != Timing::Immediate,
        condeferred: Bool = constraint.timing() == Timing::Deferred,
        convalidated: Bool = match constraint {
            Constraint::Check(check) => !check.is_unvalidated,
            Constraint::Key(..) => true,
            Constraint::Foreign(foreign) => !foreign.is_unvalidated,
        },
        conrelid: Oid = table.map_or(NO_OID, |table| table.id().0),
        contypid: Oid = domain.map_or(NO_OID, |domain| domain.id.0),
        conindid: Oid = match constraint {
            Constraint::Check(_) => NO_OID,
            Constraint::Key(index, _) => index.id.0,
            Constraint::Foreign(foreign) => referenced_key(snapshot, foreign).map_or(NO_OID, |(_, key)| key.id.0),
        },
        conparentid: Oid = NO_OID,
        confrelid: Oid = as_foreign(constraint).map_or(NO_OID, |foreign| foreign.table.0),
        confupdtype: InternalChar = as_foreign(constraint).map_or(' ', |foreign| foreign.options.on_update.letter()),
        confdeltype: InternalChar = as_foreign(constraint).map_or(' ', |foreign| foreign.options.on_delete.letter()),
        confmatchtype: InternalChar =
            as_foreign(constraint).map_or(' ', |foreign| if foreign.options.is_match_full { 'f' } else { 's' }),
        // A partition's copy of an inherited check is local too, or `pg_dump` would not restore its comment.
        conislocal: Bool = true,
        coninhcount: Int4 = i32::from(table.is_some_and(|table| is_inherited(snapshot, table, constraint))),
        connoinherit: Bool = !matches!(constraint, Constraint::Check(check) if !check.is_uninherited),
        conkey: INT2_ARRAY =
            table.and_then(|table| numbers(shown_numbers(snapshot, table.id(), &constraint.columns(table.columns())))),
        confkey: INT2_ARRAY = as_foreign(constraint)
            .and_then(|foreign| numbers(shown_numbers(snapshot, foreign.table, &foreign.referenced))),
        conpfeqop: OID_ARRAY = NULL,
        conppeqop: OID_ARRAY = NULL,
        conffeqop: OID_ARRAY = NULL,
        confdelsetcols: INT2_ARRAY = as_foreign(constraint).and_then(|foreign| numbers(foreign.set_on_delete.clone())),
        conexclop: OID_ARRAY = NULL,
        conbin: NodeTree = match constraint {
            Constraint::Check(check) if let Some(table) = table => expression(snapshot, table, &check.condition, false),
            Constraint::Check(check) => snapshot.domain_expression(&check.condition, false),
            _ => None,
        },
    }
);

fn definition(snapshot: &Snapshot, args: Args) -> Result<Value> {
    let spell = |(table, constraint): (&Relation, Constraint)| {
        let rule = match constraint {
            Constraint::Check(check) => format!("CHECK {}", check_clause(snapshot, table, check, args.is_true(1))?),
            Constraint::Key(index, key) => {
                let words = match key.kind {
                    KeyKind::Primary => "PRIMARY KEY",
                    _ if key.nulls_are_equal => "UNIQUE NULLS NOT DISTINCT",
                    _ => "UNIQUE",
                };
                format!("{words} ({})", column_list(table, &index.columns))
            }
            Constraint::Foreign(foreign) => foreign_key(snapshot, table, foreign)?,
        };
        let timing = match constraint.timing() {
            Timing::Immediate => "",
            Timing::Deferrable => " DEFERRABLE",
            Timing::Deferred => " DEFERRABLE INITIALLY DEFERRED",
        };
        let is_unvalidated = as_foreign(constraint).is_some_and(|foreign| foreign.is_unvalidated);
        let enforcement = if is_enforced(table, constraint) { "" } else { " NOT ENFORCED" };
        Some(rule + timing + enforcement + if is_unvalidated { " NOT VALID" } else { "" })
    };
    let of_domain = || {
        let (_, check) = snapshot.domain_checks().find(|(_, check)| check.id == args.object(0))?;
        Some(format!("CHECK {}", domain_check_clause(snapshot, check, args.is_true(1))?))
    };
    Ok(snapshot.constraint(args.object(0)).map_or_else(of_domain, spell).into_value())
}

pub fn check_clause(snapshot: &Snapshot, table: &Relation, check: &CheckConstraint, is_pretty: bool) -> Option<String> {
    Some(clause(check, &expression(snapshot, table, &check.condition, is_pretty)?))
}

pub fn domain_check_clause(snapshot: &Snapshot, check: &CheckConstraint, is_pretty: bool) -> Option<String> {
    Some(clause(check, &snapshot.domain_expression(&check.condition, is_pretty)?))
}

fn clause(check: &CheckConstraint, condition: &str) -> String {
    let validity = if check.is_unvalidated { " NOT VALID" } else { "" };
    let inheritance = if check.is_uninherited { " NO INHERIT" } else { "" };
    format!("({condition}){inheritance}{validity}")
}

fn foreign_key(snapshot: &Snapshot, table: &Relation, foreign: &ForeignKey) -> Option<String> {
    let other = snapshot.catalog.get(foreign.table)?;
    let mut sql = format!(
        "FOREIGN KEY ({}) REFERENCES {}({})",
        column_list(table, &foreign.columns),
        snapshot.spell_relation(other),
        column_list(other, &foreign.referenced)
    );
    if foreign.options.is_match_full {
        sql += " MATCH FULL";
    }
    for (event, action) in [("UPDATE", foreign.options.on_update), ("DELETE", foreign.options.on_delete)] {
        if action != ReferentialAction::NoAction {
            sql += &format!(" ON {event} {}", action.sql());
        }
    }
    if !foreign.set_on_delete.is_empty() {
        sql += &format!(" ({})", column_list(table, &foreign.set_on_delete));
    }
    Some(sql)
}

fn column_list(table: &Relation, numbers: &[ColumnNumber]) -> String {
    let column = |number: &ColumnNumber| table.columns().iter().find(|column| column.number == *number);
    numbers.iter().filter_map(column).map(|column| quote_identifier(&column.name)).collect::<Vec<_>>().join(", ")
}
