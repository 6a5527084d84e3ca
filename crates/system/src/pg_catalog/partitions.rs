//! Partitions, as PostgreSQL's catalogs show them and as Greenplum's `pg_partitions` does.

use expr::{Coercion, Expr, quote_identifier};
use model::Type::{Oid, Text};
use model::catalog::{Bounds, Member, NamedPartition, RangeBound, Relation, Strategy, Table, TableColumn};
use model::{ColumnNumber, ObjectId, Registry, Result, Type, Value};

use super::NO_OID;
use crate::snapshot::shown_numbers;
use crate::{Args, IntoValue, Module, NULL, Snapshot, array, function, relation};

type System = crate::Relation<Snapshot>;

const CLASS: Type = Type::Reg(Registry::Class);

pub const MODULE: Module<Snapshot> = Module {
    relations: &[PG_INHERITS, PG_PARTITIONED_TABLE, PG_PARTITIONS],
    functions: &[
        function("pg_get_partkeydef", &[Oid], Text, key_definition).uses_search_path(),
        function("pg_get_partition_constraintdef", &[Oid], Text, constraint_definition).uses_search_path(),
        function("pg_partition_root", &[CLASS], CLASS, |snapshot, args| {
            Ok(root_of(snapshot, args.object(0)).map(|root| as_class(snapshot, root.id)).into_value())
        }),
        // The binder makes `pg_partition_ancestors` and `pg_partition_tree` of these.
        function("(partition ancestors)", &[CLASS], Type::CLASS_ARRAY, |snapshot, args| {
            let own = root_of(snapshot, args.object(0)).map(|_| args.object(0));
            let all = own.into_iter().chain(snapshot.catalog.ancestors(args.object(0)));
            Ok(array(Type::CLASS_ARRAY, all.map(|id| as_class(snapshot, id))))
        }),
        function("(partition tree)", &[CLASS], Type::CLASS_ARRAY, |snapshot, args| {
            Ok(array(Type::CLASS_ARRAY, tree(snapshot, args).map(|id| as_class(snapshot, id))))
        }),
        function("(partition parents)", &[CLASS], Type::CLASS_ARRAY, |snapshot, args| {
            let parent = |id| snapshot.catalog.ancestors(id).into_iter().next().map(|it| as_class(snapshot, it));
            Ok(array(Type::CLASS_ARRAY, tree(snapshot, args).map(parent)))
        }),
        function("(partition is leaf)", &[CLASS], Type::INT4_ARRAY, |snapshot, args| {
            Ok(array(Type::INT4_ARRAY, tree(snapshot, args).map(|id| i32::from(Keyed::of(snapshot, id).is_none()))))
        }),
        function("(partition levels)", &[CLASS], Type::INT4_ARRAY, |snapshot, args| {
            let depth = |id| snapshot.catalog.ancestors(id).len();
            Ok(array(Type::INT4_ARRAY, tree(snapshot, args).map(|id| depth(id) - depth(args.object(0)))))
        }),
    ],
};

fn root_of(snapshot: &Snapshot, id: ObjectId) -> Option<&Table> {
    snapshot.catalog.root_table(id).map(|root| &**root).filter(|root| root.partitioning.is_declared())
}

fn as_class(snapshot: &Snapshot, id: ObjectId) -> Value {
    expr::reg_value(id.0, &snapshot.spell(Registry::Class, id).unwrap_or_default())
}

/// A table or a branch, with what chooses among its children.
struct Keyed<'a> {
    root: &'a Table,
    branch: Option<ObjectId>,
    key: &'a [ColumnNumber],
    strategy: Strategy,
}

impl<'a> Keyed<'a> {
    fn of(snapshot: &'a Snapshot, id: ObjectId) -> Option<Self> {
        let root = root_of(snapshot, id)?;
        let all = &root.partitioning;
        Some(match id == root.id {
            true => Keyed { root, branch: None, key: &all.key, strategy: all.strategy? },
            false => all.branch(id).map(|it| Keyed { root, branch: Some(id), key: &it.key, strategy: it.strategy })?,
        })
    }

    fn definition(&self) -> String {
        let names: Vec<_> = self.columns().map(|column| quote_identifier(&column.name)).collect();
        format!("{} ({})", self.strategy.name().to_uppercase(), names.join(", "))
    }

    fn columns(&self) -> impl Iterator<Item = &'a TableColumn> {
        self.key.iter().filter_map(|number| self.root.columns.iter().find(|column| column.number == *number))
    }
}

pub(super) fn is_partitioned(snapshot: &Snapshot, relation: &Relation) -> bool {
    Keyed::of(snapshot, relation.id()).is_some()
}

pub(super) fn has_partitions(snapshot: &Snapshot, relation: &Relation) -> bool {
    Keyed::of(snapshot, relation.id()).is_some_and(|it| it.root.partitioning.children(it.branch).next().is_some())
}

const PG_INHERITS: System = relation!(pg_catalog.pg_inherits(2611), |snapshot|
    for (table, member) in snapshot.catalog.tables().flat_map(|table| {
        table.partitioning.members().filter(|member| member.id.is_some()).map(move |member| (table, member))
    }) => {
        inhrelid: Oid = member.id,
        inhparent: Oid = member.parent.unwrap_or(table.id),
        inhseqno: Int4 = 1,
        inhdetachpending: Bool = false,
    }
);

fn all_keyed(snapshot: &Snapshot) -> impl Iterator<Item = Keyed<'_>> {
    let ids = snapshot
        .catalog
        .tables()
        .flat_map(|it| [it.id].into_iter().chain(it.partitioning.branches.iter().map(|it| it.id)));
    ids.filter_map(|id| Keyed::of(snapshot, id))
}

const PG_PARTITIONED_TABLE: System = relation!(pg_catalog.pg_partitioned_table(3350), |snapshot|
    for keyed in all_keyed(snapshot) => {
        partrelid: Oid = keyed.branch.unwrap_or(keyed.root.id),
        partstrat: InternalChar = &keyed.strategy.name()[..1],
        partnatts: Int2 = keyed.key.len(),
        partdefid: Oid = (keyed.root.partitioning.children(keyed.branch).find(|it| *it.bounds == Bounds::Default))
            .and_then(|default| default.id)
            .map_or(NO_OID, |id| id.0),
        partattrs: Int2Vector = array(Type::Int2Vector, shown_numbers(snapshot, keyed.branch.unwrap_or(keyed.root.id), keyed.key)),
        partclass: OidVector = array(Type::OidVector, keyed.key.iter().map(|_| NO_OID)),
        partcollation: OidVector = array(Type::OidVector, keyed.key.iter().map(|_| NO_OID)),
        partexprs: NodeTree = NULL,
    }
);

/// A partition, with where it stands among its siblings.
struct Placed<'a> {
    named: &'a NamedPartition,
    bounds: &'a Bounds,
    parent: Keyed<'a>,
    /// In the order of their bounds, from 1.
    position: usize,
}

fn placed_partitions(snapshot: &Snapshot) -> impl Iterator<Item = Placed<'_>> {
    all_keyed(snapshot).flat_map(move |parent| {
        let mut children: Vec<Member> = parent.root.partitioning.children(parent.branch).collect();
        children.sort_by(|a, b| a.bounds.compare(b.bounds));
        children.into_iter().zip(1..).filter_map(move |(child, position)| {
            let named = snapshot.catalog.partition(child.id?)?;
            Some(Placed { named, bounds: child.bounds, parent: Keyed { ..parent }, position })
        })
    })
}

/// As in Greenplum 6, for the scripts that look for the oldest or newest partition.
const PG_PARTITIONS: System = relation!(pg_catalog.pg_partitions(12340), |snapshot|
    for Placed { named, bounds, parent, position } in placed_partitions(snapshot) => {
        schemaname: Name = &parent.root.name.schema,
        tablename: Name = &parent.root.name.name,
        partitionschemaname: Name = &named.name.schema,
        partitiontablename: Name = &named.name.name,
        partitionname: Name = named.label.as_deref().unwrap_or(""),
        parentpartitiontablename: Name = parent.branch.and_then(|id| Some(&snapshot.catalog.partition(id)?.name.name)),
        parentpartitionname: Name = parent.branch.and_then(|id| snapshot.catalog.partition(id)?.label.as_ref()),
        partitiontype: Text = parent.strategy.name(),
        partitionlevel: Int2 = parent.branch.map_or(0, |id| parent.root.partitioning.path(id).count()),
        partitionrank: Int8 = matches!(bounds, Bounds::Range { .. }).then_some(*position),
        partitionposition: Int2 = *position,
        partitionlistvalues: Text = Spelling::typed(snapshot, parent).list(bounds),
        partitionrangestart: Text = Spelling::typed(snapshot, parent).ends(bounds).map(|[start, _]| start),
        partitionstartinclusive: Bool = matches!(bounds, Bounds::Range { .. }).then_some(true),
        partitionrangeend: Text = Spelling::typed(snapshot, parent).ends(bounds).map(|[_, end]| end),
        partitionendinclusive: Bool = matches!(bounds, Bounds::Range { .. }).then_some(false),
        partitioneveryclause: Text = NULL,
        partitionisdefault: Bool = **bounds == Bounds::Default,
        partitionboundary: Text = Spelling::bare(snapshot, parent).bounds(bounds),
        parenttablespace: Name = "pg_default",
        partitiontablespace: Name = "pg_default",
    }
);

/// Writes the values of one key as SQL.
struct Spelling<'a> {
    context: expr::Context,
    key: Vec<&'a TableColumn>,
    shows_types: bool,
}

impl<'a> Spelling<'a> {
    fn bare(snapshot: &Snapshot, keyed: &Keyed<'a>) -> Self {
        let context = expr::Context { time_zone: snapshot.asker.time_zone.clone(), ..expr::Context::default() };
        Self { context, key: keyed.columns().collect(), shows_types: false }
    }

    fn typed(snapshot: &Snapshot, keyed: &Keyed<'a>) -> Self {
        Self { shows_types: true, ..Self::bare(snapshot, keyed) }
    }

    fn value(&self, value: &Value, ty: Type) -> String {
        let cast = expr::coerce(Expr::Literal(value.clone(), ty), Type::Text, Coercion::Explicit);
        let Ok(Value::Text(text)) = cast.and_then(|cast| expr::evaluate_constant(&cast, &self.context)) else {
            return "NULL".to_owned();
        };
        let is_plain = text.starts_with(|first: char| first.is_ascii_digit());
        let quoted = format!("'{}'", text.replace('\'', "''"));
        match ty {
            Type::Bool => text,
            Type::Int4 if is_plain => text,
            Type::Decimal { .. } | Type::Numeric if is_plain && text.contains('.') => text,
            _ if self.shows_types => format!("{quoted}::{}", super::spell_type(ty, None)),
            _ => quoted,
        }
    }

    fn bound(&self, bound: &[RangeBound]) -> String {
        let spell = |(bound, column): (&RangeBound, &&TableColumn)| match bound {
            RangeBound::MinValue => "MINVALUE".to_owned(),
            RangeBound::Value(value) => match ceiling(value, column) {
                Some(value) => self.value(&value, column.ty),
                None => "MAXVALUE".to_owned(),
            },
            RangeBound::MaxValue => "MAXVALUE".to_owned(),
        };
        bound.iter().zip(&self.key).map(spell).collect::<Vec<_>>().join(", ")
    }

    fn ends(&self, bounds: &Bounds) -> Option<[String; 2]> {
        if let Bounds::Range { from, to } = bounds { Some([self.bound(from), self.bound(to)]) } else { None }
    }

    fn list(&self, bounds: &Bounds) -> Option<String> {
        let Bounds::List(values) = bounds else { return None };
        Some(values.iter().map(|value| self.value(value, self.key[0].ty)).collect::<Vec<_>>().join(", "))
    }

    fn bounds(&self, bounds: &Bounds) -> String {
        match (self.ends(bounds), self.list(bounds)) {
            (Some([from, to]), _) => format!("FOR VALUES FROM ({from}) TO ({to})"),
            (_, Some(values)) => format!("FOR VALUES IN ({values})"),
            _ => "DEFAULT".to_owned(),
        }
    }

    /// The conjuncts that say that a key is within some bounds.
    fn conditions(&self, bounds: &Bounds) -> Vec<String> {
        let names: Vec<_> = self.key.iter().map(|column| quote_identifier(&column.name)).collect();
        let mut parts: Vec<_> = names.iter().map(|name| format!("({name} IS NOT NULL)")).collect();
        match bounds {
            Bounds::Default => {}
            Bounds::Range { from, to } => {
                for (bound, [usual, before_maximum]) in [(from, [">=", ">"]), (to, ["<", "<="])] {
                    let finite = bound.iter().take_while(|bound| matches!(bound, RangeBound::Value(_))).count();
                    let operator =
                        if bound.get(finite) == Some(&RangeBound::MaxValue) { before_maximum } else { usual };
                    let row = |items: String| if finite > 1 { format!("({items})") } else { items };
                    let (key, values) = (row(names[..finite].join(", ")), row(self.bound(&bound[..finite])));
                    parts.extend((finite > 0).then(|| format!("({key} {operator} {values})")));
                }
            }
            Bounds::List(values) => {
                let others: Vec<_> = values.iter().filter(|value| !value.is_null()).cloned().collect();
                let (name, count) = (&names[0], others.len());
                let list = self.list(&Bounds::List(others)).unwrap_or_default();
                let test =
                    if count == 1 { format!("({name} = {list})") } else { format!("({name} = ANY (ARRAY[{list}]))") };
                match count {
                    0 => parts = vec![format!("({name} IS NULL)")],
                    _ if count < values.len() => parts = vec![format!("(({name} IS NULL) OR {test})")],
                    _ => parts.push(test),
                }
            }
        }
        parts
    }
}

/// The least value of a column that is not below a bound. END INCLUSIVE and START EXCLUSIVE leave a bound just past
/// a value, which the column's length or precision may not allow, and which would so not read back.
fn ceiling(bound: &Value, column: &TableColumn) -> Option<Value> {
    const MICROSECONDS_IN_A_DAY: i128 = 86_400_000_000;
    match (bound, column.ty, column.second_digits) {
        (Value::Int(micros), Type::Time, _) if *micros > MICROSECONDS_IN_A_DAY => None,
        (Value::Int(micros), _, Some(digits))
            if i64::try_from(*micros).is_ok_and(|it| it != i64::MIN && it != i64::MAX) =>
        {
            let unit = 10_i128.pow(6 - u32::from(digits.min(6)));
            Some(Value::Int(micros + (-micros).rem_euclid(unit)))
        }
        (Value::Text(text), Type::Varchar(Some(length)) | Type::Char(Some(length)), _)
            if text.chars().count() > length as usize =>
        {
            let mut kept: String = text.chars().take(length as usize).collect();
            loop {
                if let Some(next) = (kept.pop()?..=char::MAX).nth(1) {
                    return Some(Value::Text(format!("{kept}{next}")));
                }
            }
        }
        _ => Some(bound.clone()),
    }
}

/// A table's SUBPARTITION BY clauses with their templates, if it has any.
pub(super) fn subpartition_clauses(snapshot: &Snapshot, root: &Table) -> Option<String> {
    let mut levels = Vec::new();
    for template in &root.partitioning.templates {
        let keyed = Keyed { root, branch: None, key: &template.key, strategy: template.strategy };
        let spelling = Spelling::bare(snapshot, &keyed);
        let element = |(label, bounds): &(Option<String>, Bounds)| {
            let name =
                label.as_ref().map_or(String::new(), |label| format!("SUBPARTITION {} ", quote_identifier(label)));
            match (spelling.ends(bounds), spelling.list(bounds)) {
                (Some([start, end]), _) => format!("{name}START ({start}) END ({end})"),
                (_, Some(values)) => format!("{name}VALUES ({values})"),
                _ => format!("DEFAULT {}", name.trim_end()),
            }
        };
        levels.push(format!("SUBPARTITION BY {}", keyed.definition()));
        let elements: Vec<_> = template.partitions.iter().map(element).collect();
        levels.extend((!elements.is_empty()).then(|| format!("SUBPARTITION TEMPLATE ({})", elements.join(", "))));
    }
    (!levels.is_empty()).then(|| levels.join(" "))
}

fn joined(mut parts: Vec<String>, operator: &str) -> Option<String> {
    if parts.len() > 1 { Some(format!("({})", parts.join(operator))) } else { parts.pop() }
}

pub(super) fn partition_bound(snapshot: &Snapshot, relation: &Relation) -> Option<String> {
    let root = root_of(snapshot, relation.as_partition()?.table)?;
    let member = root.partitioning.member(relation.id())?;
    Some(Spelling::bare(snapshot, &Keyed::of(snapshot, member.parent.unwrap_or(root.id))?).bounds(member.bounds))
}

fn key_definition(snapshot: &Snapshot, args: Args) -> Result<Value> {
    Ok(Keyed::of(snapshot, args.object(0)).map(|keyed| keyed.definition()).into_value())
}

fn constraint_definition(snapshot: &Snapshot, args: Args) -> Result<Value> {
    let Some(root) = root_of(snapshot, args.object(0)) else { return Ok(NULL) };
    let mut parts = Vec::new();
    for member in root.partitioning.path(args.object(0)) {
        let Some(parent) = Keyed::of(snapshot, member.parent.unwrap_or(root.id)) else { continue };
        let spelling = Spelling::typed(snapshot, &parent);
        let own = if *member.bounds == Bounds::Default {
            let named = root.partitioning.children(member.parent).filter(|it| *it.bounds != Bounds::Default);
            let named = named.filter_map(|sibling| joined(spelling.conditions(sibling.bounds), " AND ")).collect();
            Vec::from_iter(joined(named, " OR ").map(|any| format!("(NOT {any})")))
        } else {
            spelling.conditions(member.bounds)
        };
        parts.splice(..0, own);
    }
    Ok(joined(parts, " AND ").into_value())
}

/// The rows of `pg_partition_tree`.
fn tree(snapshot: &Snapshot, args: Args) -> impl Iterator<Item = ObjectId> {
    let top = root_of(snapshot, args.object(0)).map(|_| args.object(0));
    top.into_iter().chain(snapshot.catalog.descendants(args.object(0)))
}
