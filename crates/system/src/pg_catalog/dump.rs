//! What `pg_dump` asks for and few others do.

use expr::{Coercion, Expr};
use model::catalog::{Grants, ObjectClass, Part, QualifiedName, Subject};
use model::oids::TYPES;
use model::{ObjectId, Registry, Result, RoleId, SqlError, Type, Value};

use super::NO_OID;
use super::definitions::distributed_by;
use super::partitions::subpartition_clauses;
use super::relations::PG_CLASS;
use super::routines::PG_PROC;
use crate::{Args, Module, Snapshot, array, function, relation};

type System = crate::Relation<Snapshot>;

/// A table's security labels are its DISTRIBUTED and SUBPARTITION BY clauses, and its name as a partition.
/// That of a view or a routine is who has HISTORY on it. That is how a dump comes to have them.
const PROVIDER: &str = "ledgerline";
const FIRST_CAST: usize = 10_000;

pub const MODULE: Module<Snapshot> = Module {
    relations: &[PG_SECLABEL, PG_SECLABELS, PG_CAST],
    functions: &[function("acldefault", &[Type::InternalChar, Type::Oid], Type::ACL, default_acl)],
};

/// The class and the id of each object, with each of its labels.
fn labels(snapshot: &Snapshot) -> impl Iterator<Item = (ObjectId, ObjectId, String)> {
    let of_relations = snapshot.catalog.relations().flat_map(|relation| {
        let root = snapshot.catalog.root_table(relation.id()).filter(|root| root.external.is_none());
        let levels = relation.as_table().and_then(|table| subpartition_clauses(snapshot, table));
        let name = relation.as_partition().and_then(|partition| partition.label.as_deref());
        let name = name.or(snapshot.catalog.comment(Subject::Object(relation.id(), Part::PartitionLabel)));
        let name = name.map(|name| format!("PARTITION {}", expr::quote_identifier(name)));
        let all = root.map(|root| distributed_by(root)).into_iter().chain(levels).chain(name);
        all.chain(history_label(snapshot, relation.id())).map(|label| (PG_CLASS.heading.id, relation.id(), label))
    });
    let routines = snapshot.catalog.routines();
    of_relations.chain(routines.filter_map(|it| Some((PG_PROC.heading.id, it.id, history_label(snapshot, it.id)?))))
}

fn history_label(snapshot: &Snapshot, object: ObjectId) -> Option<String> {
    let spell = |role: &RoleId| match *role {
        RoleId::PUBLIC => "PUBLIC".to_owned(),
        role => expr::quote_identifier(&snapshot.catalog.roles().name_of(role)),
    };
    let grantees: Vec<_> = snapshot.catalog.access(object)?.history.iter().map(spell).collect();
    (!grantees.is_empty()).then(|| format!("HISTORY TO {}", grantees.join(", ")))
}

/// The kind and the name of a relation or a routine.
fn titled(snapshot: &Snapshot, object: ObjectId) -> Option<(&str, &QualifiedName, Registry)> {
    let relation = snapshot.catalog.get(object).map(|it| (it.noun(), it.name(), Registry::Class));
    relation.or_else(|| snapshot.catalog.routine(object).map(|it| (it.noun(), &it.name, Registry::Procedure)))
}

const PG_SECLABEL: System = relation!(pg_catalog.pg_seclabel(3596), |snapshot|
    for (class, object, label) in labels(snapshot) => {
        objoid: Oid = *object,
        classoid: Oid = *class,
        objsubid: Int4 = 0,
        provider: Text = PROVIDER,
        label: Text = label,
    }
);

const PG_SECLABELS: System = relation!(pg_catalog.pg_seclabels(12099), |snapshot|
    for (class, object, label) in labels(snapshot) => {
        objoid: Oid = *object,
        classoid: Oid = *class,
        objsubid: Int4 = 0,
        objtype: Text = titled(snapshot, *object).map(|(noun, ..)| noun),
        objnamespace: Oid = titled(snapshot, *object).and_then(|(_, name, _)| snapshot.schema_id(&name.schema)),
        objname: Text = titled(snapshot, *object).and_then(|(.., registry)| snapshot.spell(registry, *object)),
        provider: Text = PROVIDER,
        label: Text = label,
    }
);

/// Each has its `castcontext`. As in PostgreSQL, those that merely write or read a value's text are not listed.
fn casts() -> Vec<(Type, Type, char)> {
    let is_string = |ty| matches!(ty, Type::Text | Type::Varchar(_) | Type::Char(_) | Type::Name);
    let types = || {
        TYPES.iter().map(|known| known.ty).filter(|ty| !matches!(ty, Type::Unknown | Type::AnyArray | Type::Record(_)))
    };
    let cast = |(source, target): (Type, Type)| {
        let contexts = [(Coercion::Implicit, 'i'), (Coercion::Assignment, 'a'), (Coercion::Explicit, 'e')];
        let context = contexts.into_iter().find(|(how, _)| expr::coerce(Expr::null(source), target, *how).is_ok())?.1;
        (source != target && (is_string(source) == is_string(target) || context == 'i'))
            .then_some((source, target, context))
    };
    types().flat_map(|source| types().map(move |target| (source, target))).filter_map(cast).collect()
}

const PG_CAST: System = relation!(pg_catalog.pg_cast(2605), |_|
    for &(number, (source, target, context)) in casts().into_iter().enumerate() => {
        oid: Oid = FIRST_CAST + number,
        castsource: Oid = source.oid(),
        casttarget: Oid = target.oid(),
        castfunc: Oid = NO_OID,
        castcontext: InternalChar = context,
        castmethod: InternalChar = 'f',
    }
);

/// What an object of some kind is granted until somebody changes that.
fn default_acl(snapshot: &Snapshot, args: Args) -> Result<Value> {
    let (owner, roles) = (RoleId(args.object(1).0), snapshot.catalog.roles());
    let of_class = |class| Grants::initial(class, owner).items(owner, roles);
    // These kinds have one privilege each, which everybody holds.
    let for_all = |letter: char| {
        let name = Grants::spell(owner, roles);
        vec![format!("={letter}/{name}"), format!("{name}={letter}/{name}")]
    };
    let items = match args.text(0) {
        "d" => of_class(ObjectClass::Database),
        "n" => of_class(ObjectClass::Schema),
        "r" => of_class(ObjectClass::Relation),
        "s" => of_class(ObjectClass::Sequence),
        "f" => of_class(ObjectClass::Routine),
        "l" | "T" => for_all('U'),
        "F" | "S" => vec![format!("{0}=U/{0}", Grants::spell(owner, roles))],
        "c" => Vec::new(),
        other => return Err(SqlError::unsupported(format!("acldefault of the kind \"{other}\""))),
    };
    Ok(array(Type::ACL, items))
}
