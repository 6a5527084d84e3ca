//! What COMMENT ON wrote.

use model::catalog::{Part, Subject};
use model::{ColumnNumber, ObjectId, Result, RoleId, Type, Value};

use super::constraints::PG_CONSTRAINT;
use super::database::PG_DATABASE;
use super::policies::PG_POLICY;
use super::relations::{PG_CLASS, PG_NAMESPACE};
use super::roles::PG_AUTHID;
use super::routines::PG_PROC;
use crate::{Args, IntoValue, Module, Snapshot, function, relation};

type System = crate::Relation<Snapshot>;

pub const MODULE: Module<Snapshot> = Module {
    relations: &[PG_DESCRIPTION, PG_SHDESCRIPTION],
    functions: &[
        function("obj_description", &[Type::Oid], Type::Text, |snapshot, args| description(snapshot, args, false)),
        function("obj_description", &[Type::Oid, Type::Name], Type::Text, |snapshot, args| {
            description(snapshot, args, false)
        }),
        function("shobj_description", &[Type::Oid, Type::Name], Type::Text, |snapshot, args| {
            description(snapshot, args, true)
        }),
        function("col_description", &[Type::Oid, Type::Int4], Type::Text, |snapshot, args| {
            let stored = |shown| {
                let relation = snapshot.catalog.get(args.object(0))?;
                let position = relation.attributes().iter().position(|column| column.number == shown)?;
                Some(Part::Column(relation.own_columns()[position].number))
            };
            let part = |number| if number == 0 { Some(Part::Whole) } else { stored(ColumnNumber(number)) };
            let subject =
                u16::try_from(args.int(1)).ok().and_then(part).map(|part| Subject::Object(args.object(0), part));
            Ok(subject.and_then(|subject| snapshot.catalog.comment(subject)).into_value())
        }),
    ],
};

/// How PostgreSQL names a comment's subject.
struct Address {
    catalog: &'static System,
    object: ObjectId,
    column: ColumnNumber,
}

impl Address {
    fn of(subject: Subject, snapshot: &Snapshot) -> Self {
        let whole = |catalog, object| Address { catalog, object, column: ColumnNumber(0) };
        match subject {
            Subject::Role(role) => whole(&PG_AUTHID, ObjectId(role.0)),
            Subject::Object(id, _) if snapshot.catalog.database(id).is_some() => whole(&PG_DATABASE, id),
            Subject::Object(holder, Part::Constraint(id)) => {
                let is_inherited =
                    snapshot.catalog.partition(holder).is_some_and(|it| it.checks.iter().all(|own| own.id != id));
                whole(&PG_CONSTRAINT, if is_inherited { sql::inherited_key_id(holder, id) } else { id })
            }
            Subject::Object(_, Part::Policy(id)) => whole(&PG_POLICY, id),
            Subject::Object(object, Part::Column(number)) => {
                let column = snapshot.catalog.get(object).map_or(number, |relation| relation.attribute_number(number));
                Address { catalog: &PG_CLASS, object, column }
            }
            Subject::Object(id, Part::Whole)
                if snapshot.catalog.user_type(id).is_some()
                    || snapshot.catalog.get(id).is_some_and(|it| it.is_composite()) =>
            {
                whole(&super::types::PG_TYPE, id)
            }
            Subject::Object(id, Part::Whole) if snapshot.catalog.get(id).is_some() => whole(&PG_CLASS, id),
            Subject::Object(id, Part::Whole) if snapshot.catalog.routine(id).is_some() => whole(&PG_PROC, id),
            Subject::Object(id, Part::Whole) => whole(&PG_NAMESPACE, id),
            Subject::Object(id, Part::PartitionLabel) => whole(&PG_CLASS, id),
        }
    }
}

/// Whether PostgreSQL keeps its comment for all databases.
fn is_shared(snapshot: &Snapshot, subject: Subject) -> bool {
    match subject {
        Subject::Role(_) => true,
        Subject::Object(id, _) => snapshot.catalog.database(id).is_some(),
    }
}

fn comments(snapshot: &Snapshot, shared: bool) -> impl Iterator<Item = (Address, &str)> {
    let comments =
        snapshot.catalog.comments().filter(|(it, _)| !matches!(it, Subject::Object(_, Part::PartitionLabel)));
    let comments = comments.filter(move |(subject, _)| is_shared(snapshot, *subject) == shared);
    comments.map(|(subject, text)| (Address::of(subject, snapshot), text))
}

/// The arguments are an oid, and perhaps the name of the catalog that lists it.
fn description(snapshot: &Snapshot, args: Args, shared: bool) -> Result<Value> {
    let id = args.object(0);
    let of_domain = || snapshot.domain_checks().find(|(_, check)| check.id == id).map(|(ty, _)| ty.id);
    let constraint =
        snapshot.constraint_subject(id).or_else(|| Some(Subject::Object(of_domain()?, Part::Constraint(id))));
    let may_be_policy = args.values.len() == 2 && args.text(1) == PG_POLICY.heading.name;
    let policy = may_be_policy.then(|| snapshot.catalog.policies().find(|(_, policy)| policy.id == id)).flatten();
    let policy = policy.map(|(table, _)| Subject::Object(table, Part::Policy(id)));
    let subjects =
        [Subject::Object(id, Part::Whole), Subject::Role(RoleId(id.0))].into_iter().chain(constraint).chain(policy);
    let is_meant = |subject: &Subject| {
        let is_in_catalog = || Address::of(*subject, snapshot).catalog.heading.name == args.text(1);
        is_shared(snapshot, *subject) == shared && (args.values.len() == 1 || is_in_catalog())
    };
    Ok(subjects.filter(is_meant).find_map(|subject| snapshot.catalog.comment(subject)).into_value())
}

const PG_DESCRIPTION: System = relation!(pg_catalog.pg_description(2609), |snapshot|
    for (address, text) in comments(snapshot, false) => {
        objoid: Oid = address.object,
        classoid: Oid = address.catalog.heading.id,
        objsubid: Int4 = address.column,
        description: Text = *text,
    }
);

const PG_SHDESCRIPTION: System = relation!(pg_catalog.pg_shdescription(2396), |snapshot|
    for (address, text) in comments(snapshot, true) => {
        objoid: Oid = address.object,
        classoid: Oid = address.catalog.heading.id,
        description: Text = *text,
    }
);
