//! Schemas, tables, views and their columns.

use std::borrow::Cow;
use std::collections::BTreeMap;

use model::catalog::{Distribution, Identity, Index, Relation, Routine, TableColumn};
use model::{ColumnNumber, ObjectId, Type, Value};

use super::NO_OID;
use super::constraints::PG_CONSTRAINT;
use super::database::TABLE_ACCESS_METHOD;
use super::partitions::{has_partitions, is_partitioned, partition_bound};
use super::routines::PG_PROC;
use super::types::{PG_TYPE, Traits};
use crate::extents::Extent;
use crate::listing::{is_table, is_view};
use crate::pg_catalog::{expression, view_definition};
use crate::row_types::RowType;
use crate::snapshot::{columns, identity_of, is_temp_schema, shown_numbers};
use crate::{Module, NULL, Snapshot, any_array, array, relation};

type System = crate::Relation<Snapshot>;

pub const MODULE: Module<Snapshot> = Module {
    relations: &[
        PG_NAMESPACE,
        PG_CLASS,
        PG_ATTRIBUTE,
        PG_ATTRDEF,
        PG_REWRITE,
        PG_DEPEND,
        PG_TABLES,
        PG_VIEWS,
        PG_MATVIEWS,
        GP_DISTRIBUTION_POLICY,
    ],
    functions: &[],
};

pub const PG_NAMESPACE: System = relation!(pg_catalog.pg_namespace(2615), |snapshot|
    for &(name, id) in snapshot.schemas() => {
        oid: Oid = id,
        nspname: Name = name,
        nspowner: Oid = snapshot.owner(id),
        nspacl: ACL = snapshot.acl(id),
    }
);

/// The relations, and then each index with its table.
fn classes(snapshot: &Snapshot) -> impl Iterator<Item = (&Relation, Option<&Index>)> {
    let relations = snapshot.relations().map(|relation| (relation, None));
    relations.chain(snapshot.indexes().map(|(table, index)| (table, Some(index))))
}

pub const PG_CLASS: System = relation!(pg_catalog.pg_class(1259), |snapshot|
    for &(relation, index) in classes(snapshot) => {
        oid: Oid = index.map_or(relation.id(), |index| index.id),
        relname: Name = index.map_or(&relation.name().name, |index| &index.name),
        relnamespace: Oid = snapshot.schema_of(relation),
        reltype: Oid = snapshot.row_type(relation.id().0).filter(|_| index.is_none()).map_or(NO_OID, RowType::oid),
        reloftype: Oid = NO_OID,
        relowner: Oid = snapshot.owner(relation.id()),
        relam: Oid = match relation {
            _ if let Some(index) = index => index.method.unwrap_or_default().oid(),
            _ if is_partitioned(snapshot, relation) => NO_OID,
            Relation::Table(_) | Relation::Partition(_) => TABLE_ACCESS_METHOD,
            _ => NO_OID,
        },
        relfilenode: Oid = NO_OID,
        reltablespace: Oid = NO_OID,
        relpages: Int4 = snapshot.extent(relation.id()).filter(|_| index.is_none()).map_or(0, Extent::pages),
        // -1 is PostgreSQL's way to say that it does not know.
        reltuples: Float4 = snapshot.extent(relation.id()).map_or(-1.0, |extent| f64::from(extent.rows as f32)),
        relallvisible: Int4 = 0,
        reltoastrelid: Oid = NO_OID,
        relhasindex: Bool = index.is_none() && snapshot.has_index(relation),
        relisshared: Bool = false,
        relpersistence: InternalChar = match relation.as_table() {
            _ if is_temp_schema(&relation.name().schema) => 't',
            Some(table) if table.is_unlogged => 'u',
            None if relation.as_sequence().is_some()
                && snapshot.catalog.owner_of_sequence(relation.id()).is_some_and(|(table, _)| table.is_unlogged) => 'u',
            _ => 'p',
        },
        relkind: InternalChar = match relation {
            _ if index.is_some() => 'i',
            _ if relation.is_materialized_view() => 'm',
            _ if relation.is_composite() => 'c',
            Relation::Sequence(_) => 'S',
            Relation::Table(table) if table.external.is_some() => 'f',
            _ if is_partitioned(snapshot, relation) => 'p',
            _ if is_table(relation) => 'r',
            _ => 'v',
        },
        relnatts: Int2 = match (relation, index) {
            (_, Some(index)) => index.columns.len(),
            (_, None) => attribute_count(relation).into(),
        },
        relchecks: Int2 = if index.is_some() { 0 } else { relation.checks().len() },
        relhasrules: Bool = is_view(relation) || relation.is_materialized_view() && index.is_none(),
        relhastriggers: Bool = index.is_none() && snapshot.has_triggers(relation.id()),
        relhassubclass: Bool = index.is_none() && has_partitions(snapshot, relation),
        relrowsecurity: Bool = index.is_none() && has_row_security(snapshot, relation),
        relforcerowsecurity: Bool =
            index.is_none() && snapshot.catalog.row_security(relation.id()).is_some_and(|it| it.is_forced),
        relispopulated: Bool = index.is_some() || is_populated(relation),
        relreplident: InternalChar = if relation.is_table_or_partition() && index.is_none() { 'd' } else { 'n' },
        relispartition: Bool = index.is_none() && relation.as_partition().is_some(),
        relrewrite: Oid = NO_OID,
        relfrozenxid: Xid = 0,
        relminmxid: Xid = 0,
        relacl: ACL = snapshot.acl(relation.id()).filter(|_| index.is_none()),
        // `pg_dump` spells a key by itself, and takes only its index's options from the server.
        reloptions: TEXT_ARRAY = index
            .filter(|index| super::constraints::is_hint(relation, index))
            .map(|_| crate::array(model::Type::TEXT_ARRAY, ["enforced=false"]))
            .or_else(|| view_options(snapshot, relation)),
        relpartbound: NodeTree = partition_bound(snapshot, relation).filter(|_| index.is_none()),
    }
);

fn has_row_security(snapshot: &Snapshot, table: &Relation) -> bool {
    snapshot.catalog.row_security(table.id()).is_some_and(|security| security.is_enabled)
}

fn view_options(snapshot: &Snapshot, view: &Relation) -> Option<Value> {
    let access = snapshot.catalog.access(view.id()).filter(|access| access.is_barrier || access.is_invoker)?;
    let options =
        [access.is_barrier.then_some("security_barrier=true"), access.is_invoker.then_some("security_invoker=true")];
    Some(array(Type::TEXT_ARRAY, options.into_iter().flatten()))
}

fn column_acl(snapshot: &Snapshot, relation: &Relation, name: &str) -> Option<Value> {
    let access = snapshot.catalog.access(relation.id()).filter(|access| !access.columns.is_empty())?;
    let grants = access.column_grants(relation.columns().iter().find(|column| column.name == name)?.number)?;
    Some(array(Type::ACL, grants.items(access.owner, snapshot.catalog.roles())))
}

fn is_populated(relation: &Relation) -> bool {
    relation.as_table().and_then(|table| table.materialized.as_ref()).is_none_or(|view| view.is_populated)
}

pub(super) fn modifier(column: &TableColumn) -> i32 {
    if column.domain.is_some() { -1 } else { column.second_digits.map_or(column.ty.modifier(), i32::from) }
}

pub(super) fn declared_oid(column: &TableColumn) -> u32 {
    column.domain.map_or(column.ty.oid(), |domain| domain.0)
}

/// It counts those that were dropped.
fn attribute_count(relation: &Relation) -> u16 {
    match relation.as_table().filter(|table| table.columns.is_sorted_by_key(|column| column.number)) {
        Some(table) => table.next_column.0 - 1,
        None => relation.attributes().last().map_or(0, |column| column.number.0),
    }
}

/// A relation's columns, with a placeholder for each that was dropped, which has no type.
fn attributes(relation: &Relation) -> impl Iterator<Item = (&Relation, Cow<'_, TableColumn>)> {
    let mut live = columns([relation].into_iter()).map(|(_, column)| column).peekable();
    (1..=attribute_count(relation)).map(ColumnNumber).map(move |number| {
        let dropped = || TableColumn {
            number,
            name: format!("........pg.dropped.{}........", number.0),
            ty: Type::Unknown,
            second_digits: None,
            collation: None,
            not_null: false,
            default: None,
            missing: NULL,
            domain: None,
            generated: None,
        };
        (relation, live.next_if(|column| column.number == number).unwrap_or_else(|| Cow::Owned(dropped())))
    })
}

/// The text of an array that holds what older rows read as.
fn missing_value(column: &TableColumn) -> Option<Value> {
    any_array(column.ty, Some(column.missing.clone()).filter(|missing| !missing.is_null()))
}

pub(super) fn has_dropped_column(relation: &Relation, name: &str) -> bool {
    attributes(relation).any(|(_, column)| is_dropped(&column) && column.name == name)
}

fn is_dropped(column: &TableColumn) -> bool {
    column.ty == Type::Unknown
}

/// Those of the relations, and then the columns of each index, with its table.
fn all_attributes(snapshot: &Snapshot) -> impl Iterator<Item = (&Relation, Option<&Index>, Cow<'_, TableColumn>)> {
    let of_indexes = snapshot.indexes().flat_map(|(table, index)| {
        let indexed = index.columns.iter().filter_map(|number| table.columns().iter().find(|it| it.number == *number));
        (1..).map(ColumnNumber).zip(indexed).map(move |(number, column)| {
            let own = TableColumn {
                number,
                not_null: false,
                default: None,
                generated: None,
                missing: NULL,
                ..column.clone()
            };
            (table, Some(index), Cow::Owned(own))
        })
    });
    snapshot.relations().flat_map(attributes).map(|(relation, column)| (relation, None, column)).chain(of_indexes)
}

const PG_ATTRIBUTE: System = relation!(pg_catalog.pg_attribute(1249), |snapshot|
    for (relation, index, column) in all_attributes(snapshot) => {
        attrelid: Oid = index.map_or(relation.id(), |index| index.id),
        attname: Name = &column.name,
        atttypid: Oid = if is_dropped(column) { NO_OID } else { declared_oid(column) },
        attstattarget: Int4 = if is_dropped(column) { 0 } else { -1 },
        attlen: Int2 = column.ty.size(),
        attnum: Int2 = column.number,
        attndims: Int4 = i32::from(matches!(column.ty, Type::Array(_)) && is_table(relation)),
        attcacheoff: Int4 = -1,
        atttypmod: Int4 = modifier(column),
        attbyval: Bool = Traits::of(column.ty).is_by_value,
        attalign: InternalChar = Traits::of(column.ty).alignment,
        attstorage: InternalChar = Traits::of(column.ty).storage,
        attcompression: InternalChar = "",
        attnotnull: Bool = column.not_null,
        atthasdef: Bool = column.expression().is_some(),
        atthasmissing: Bool = !column.missing.is_null(),
        attidentity: InternalChar = match identity_of(relation, column).filter(|_| index.is_none()) {
            Some((_, Identity::Always)) => "a",
            Some((_, Identity::ByDefault)) => "d",
            None => "",
        },
        attgenerated: InternalChar = if column.generated.is_some() { "s" } else { "" },
        attisdropped: Bool = is_dropped(column),
        attislocal: Bool = relation.as_partition().is_none(),
        attinhcount: Int4 = i32::from(relation.as_partition().is_some()),
        attcollation: Oid = super::database::collation_of(column),
        attacl: ACL = column_acl(snapshot, relation, &column.name),
        attoptions: TEXT_ARRAY = NULL,
        attfdwoptions: TEXT_ARRAY = NULL,
        attmissingval: AnyArray = missing_value(column),
    }
);

/// Nothing refers to a default by its oid, so the catalog keeps none.
fn default_id(table: ObjectId, column: &TableColumn) -> u32 {
    table.0.rotate_left(u16::BITS - 5) ^ u32::from(column.number.0)
}

const PG_ATTRDEF: System = relation!(pg_catalog.pg_attrdef(2604), |snapshot|
    for (table, column) in columns(snapshot.catalog.relations()).filter(|(_, column)| column.expression().is_some()) => {
        oid: Oid = default_id(table.id(), column),
        adrelid: Oid = table.id(),
        adnum: Int2 = column.number,
        adbin: NodeTree = column.expression().and_then(|default| expression(snapshot, table, default, false)),
    }
);

/// To PostgreSQL a view is a table with a rule, and it is the rule that depends on what the view reads.
const PG_REWRITE: System = relation!(pg_catalog.pg_rewrite(2618), |snapshot|
    for view in snapshot.catalog.relations().filter(|relation| relation.query().is_some()) => {
        oid: Oid = view.id(),
        rulename: Name = "_RETURN",
        ev_class: Oid = view.id(),
        ev_type: InternalChar = '1',
        ev_enabled: InternalChar = 'O',
        is_instead: Bool = true,
        ev_qual: NodeTree = "<>",
        ev_action: NodeTree = view_definition(snapshot, view, false),
    }
);

/// An object, by the catalog that lists it and its oid there; and the number of one of its columns, or zero.
pub(super) type Address = (ObjectId, Option<ObjectId>, u16);

/// Each is a dependent, what it depends on, and how.
fn dependencies(snapshot: &Snapshot, relation: &Relation) -> Vec<(Address, Address, char)> {
    let class = |id| (PG_CLASS.heading.id, Some(id), 0);
    let own = class(relation.id());
    let rule = (PG_REWRITE.heading.id, Some(relation.id()), 0);
    let mut found = vec![(own, (PG_NAMESPACE.heading.id, snapshot.schema_of(relation), 0), 'n')];
    found.extend(relation.constraints().map(|it| ((PG_CONSTRAINT.heading.id, Some(it.id()), 0), own, 'a')));
    // A parallel restore adds a foreign key only once its key is there, and the rows of each referenced partition.
    for foreign in relation.as_table().into_iter().flat_map(|table| &table.foreign_keys) {
        let address = (PG_CONSTRAINT.heading.id, Some(foreign.id), 0);
        let tables = snapshot.catalog.descendants(foreign.table).into_iter().chain([foreign.table]);
        found.extend(tables.map(|id| (address, class(id), 'n')));
        if let Some(key) = snapshot.catalog.root_table(foreign.table).and_then(|table| table.key_for(foreign)) {
            found.push((address, key_address(key), 'n'));
        }
    }
    // `pg_dump --clean` drops a partition before its table, which would take it along.
    for member in relation.as_table().into_iter().flat_map(|table| table.partitioning.members()) {
        found.extend(member.id.map(|id| (class(id), class(member.parent.unwrap_or(relation.id())), 'a')));
    }
    for owned in relation.owned_sequences() {
        let kind = if owned.identity.is_some() { 'i' } else { 'a' };
        found.push((class(owned.sequence), (own.0, own.1, relation.attribute_number(owned.column).0), kind));
    }
    // `pg_dump` puts a default after the sequences that it names.
    for (column, default) in relation.attributes().iter().filter_map(|column| Some((column, column.expression()?))) {
        let address = (PG_ATTRDEF.heading.id, Some(ObjectId(default_id(relation.id(), column))), 0);
        found.push((address, (own.0, own.1, column.number.0), 'a'));
        found.extend(default.relations().map(|id| (address, class(id), 'n')));
    }
    for check in relation.checks() {
        let address = (PG_CONSTRAINT.heading.id, Some(check.id), 0);
        let others = check.condition.relations().filter(|id| *id != relation.id());
        found.extend(others.map(|id| (address, class(id), 'n')));
    }
    for policy in snapshot.catalog.policies_of(relation.id()) {
        let address = (super::policies::PG_POLICY.heading.id, Some(policy.id), 0);
        found.push((address, own, 'a'));
        found.extend(policy.definitions().flat_map(|it| it.relations()).map(|id| (address, class(id), 'n')));
        found.extend(
            policy
                .definitions()
                .flat_map(|it| it.types())
                .filter_map(|id| Some((address, address_of(snapshot, id)?, 'n'))),
        );
    }
    let log = relation.as_table().and_then(|table| table.external.as_ref()?.log());
    found.extend(log.filter(|log| snapshot.catalog.get(*log).is_some()).map(|log| (own, class(log), 'n')));
    found.extend(relation.used_types().map(|id| (own, (PG_TYPE.heading.id, Some(id), 0), 'n')));
    if relation.is_composite() {
        let ty = (PG_TYPE.heading.id, Some(relation.id()), 0);
        found.extend([(own, ty, 'i'), (ty, (PG_NAMESPACE.heading.id, snapshot.schema_of(relation), 0), 'n')]);
    }
    let caller = if relation.query().is_some() { rule } else { own };
    found.extend(relation.called_routines().map(|id| (caller, (PG_PROC.heading.id, Some(id), 0), 'n')));
    if let Some(query) = relation.query() {
        found.push((rule, own, 'i'));
        found.extend(query.relations().map(|id| (rule, class(id), 'n')));
        let keys = query.keyed_tables.iter().filter_map(|id| snapshot.catalog.root_table(*id)?.primary_key());
        found.extend(keys.map(|key| (rule, (PG_CONSTRAINT.heading.id, Some(key.id), 0), 'n')));
        // As in PostgreSQL, nothing is recorded for the system's own schemas.
        let named: Vec<_> = query.schemas().collect();
        let schemas = snapshot.catalog.schemas().filter(|(_, id)| named.contains(id));
        found.extend(schemas.map(|(_, id)| (rule, (PG_NAMESPACE.heading.id, Some(id), 0), 'n')));
    }
    found
}

/// `pg_dump` puts a function after the table whose rows it returns, and after what its defaults name.
fn routine_dependencies(snapshot: &Snapshot, routine: &Routine) -> Vec<(Address, Address, char)> {
    let own = (PG_PROC.heading.id, Some(routine.id), 0);
    routine.used_objects().filter_map(|id| Some((own, address_of(snapshot, id)?, 'n'))).collect()
}

/// That of a relation, a routine or a type.
pub(super) fn address_of(snapshot: &Snapshot, id: ObjectId) -> Option<Address> {
    let listed_in = match snapshot.catalog.get(id) {
        Some(relation) if !relation.is_composite() => &PG_CLASS,
        _ if snapshot.catalog.routine(id).is_some() => &PG_PROC,
        _ => snapshot.catalog.name_of(id).map(|_| &PG_TYPE)?,
    };
    Some((listed_in.heading.id, Some(id), 0))
}

fn all_dependencies(snapshot: &Snapshot) -> impl Iterator<Item = (Address, Address, char)> {
    let of_relations = snapshot.catalog.relations().flat_map(|each| dependencies(snapshot, each));
    let of_routines = snapshot.catalog.routines().flat_map(|each| routine_dependencies(snapshot, each));
    // A restore comes to a partition's key once its table has that.
    let of_keys = snapshot.keys_of_partitions().flat_map(|(shown, partition, key)| {
        let constraint = |id| (PG_CONSTRAINT.heading.id, Some(id), 0);
        [(constraint(shown), (PG_CLASS.heading.id, Some(partition), 0), 'a'), (constraint(shown), constraint(key), 'n')]
    });
    let of_keys = of_keys.chain(order_of_keys(snapshot));
    let of_types = snapshot.catalog.user_types().flat_map(|each| super::user_types::dependencies(snapshot, each));
    of_relations.chain(of_keys).chain(of_routines).chain(of_types).chain(super::external::extension_members(snapshot))
}

/// A partition's names for like keys are numbered in its table's order. So where a dump uses such a name, it must keep that order.
fn order_of_keys(snapshot: &Snapshot) -> Vec<(Address, Address, char)> {
    let roots = snapshot.keys_of_partitions().filter_map(|(_, partition, _)| snapshot.catalog.root_table(partition));
    let roots: BTreeMap<_, _> = roots.map(|table| (table.id, table)).collect();
    let mut found = Vec::new();
    for table in roots.into_values() {
        let keys: Vec<_> = table.keys().filter(|key| !key.is_primary()).map(key_address).collect();
        found.extend(keys.windows(2).map(|pair| (pair[1], pair[0], 'n')));
    }
    found
}

fn key_address(key: &Index) -> Address {
    let listed_in = if key.as_constraint().is_some() { PG_CONSTRAINT.heading.id } else { PG_CLASS.heading.id };
    (listed_in, Some(key.id), 0)
}

const PG_DEPEND: System = relation!(pg_catalog.pg_depend(2608), |snapshot|
    for &(dependent, referenced, kind) in all_dependencies(snapshot) => {
        classid: Oid = dependent.0,
        objid: Oid = dependent.1,
        objsubid: Int4 = 0,
        refclassid: Oid = referenced.0,
        refobjid: Oid = referenced.1,
        refobjsubid: Int4 = referenced.2,
        deptype: InternalChar = kind,
    }
);

const PG_TABLES: System = relation!(pg_catalog.pg_tables(12033), |snapshot|
    for table in snapshot.relations().filter(|relation| is_table(relation) && !relation.is_materialized_view()) => {
        schemaname: Name = &table.name().schema,
        tablename: Name = &table.name().name,
        tableowner: Name = snapshot.role_name(snapshot.owner(table.id())),
        tablespace: Name = NULL,
        hasindexes: Bool = snapshot.has_index(table),
        hasrules: Bool = false,
        hastriggers: Bool = snapshot.has_triggers(table.id()),
        rowsecurity: Bool = has_row_security(snapshot, table),
    }
);

const PG_VIEWS: System = relation!(pg_catalog.pg_views(12028), |snapshot|
    for view in snapshot.relations().filter(|relation| is_view(relation)) => {
        schemaname: Name = &view.name().schema,
        viewname: Name = &view.name().name,
        viewowner: Name = snapshot.role_name(snapshot.owner(view.id())),
        definition: Text = view_definition(snapshot, view, false),
    }
);

const PG_MATVIEWS: System = relation!(pg_catalog.pg_matviews(12038), |snapshot|
    for view in snapshot.catalog.relations().filter(|relation| relation.is_materialized_view()) => {
        schemaname: Name = &view.name().schema,
        matviewname: Name = &view.name().name,
        matviewowner: Name = snapshot.role_name(snapshot.owner(view.id())),
        tablespace: Name = NULL,
        hasindexes: Bool = !view.indexes().is_empty(),
        ispopulated: Bool = is_populated(view),
        definition: Text = view_definition(snapshot, view, false),
    }
);

/// As in Greenplum 6 and 7.
const GP_DISTRIBUTION_POLICY: System = relation!(pg_catalog.gp_distribution_policy(7142), |snapshot|
    for (id, table) in snapshot.catalog.relations().filter_map(|it| Some((it.id(), snapshot.catalog.root_table(it.id())?))) => {
        localoid: Oid = *id,
        policytype: InternalChar = if table.distribution == Distribution::Replicated { 'r' } else { 'p' },
        numsegments: Int4 = table.segments,
        distkey: Int2Vector = array(Type::Int2Vector, shown_numbers(snapshot, *id, table.distribution.keys())),
        distclass: OidVector = array(Type::OidVector, table.distribution.keys().iter().map(|_| NO_OID)),
    }
);
