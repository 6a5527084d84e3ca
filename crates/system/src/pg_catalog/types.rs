//! Types, and how their names are spelled.

use expr::system::Signature;
use model::catalog::{Domain, UserType};
use model::oids::TYPES;
use model::{Element, Registry, Result, RoleId, RowShape, SqlError, Type, Value};

use super::NO_OID;
use super::database::{C_COLLATION, DEFAULT_COLLATION};
use crate::listing::PG_CATALOG;
use crate::row_types::RowType;
use crate::{IntoValue, Module, NULL, Snapshot, function, relation};

pub const MODULE: Module<Snapshot> = Module {
    relations: &[PG_TYPE],
    functions: &[function("format_type", &[Type::Oid, Type::Int4], Type::Text, |snapshot: &Snapshot, args| {
        let modifier = args.values[1].as_int().map(|modifier| modifier as i32);
        let spell = |oid: i128| format_type(snapshot, oid as u32, modifier);
        Ok(args.values[0].as_int().map(spell).transpose()?.into_value())
    })
    .sees_nulls()
    .uses_search_path()],
};

/// No value has these types. They stand only in the signatures of functions.
const PSEUDO_TYPES: [(u32, &str); 4] =
    [(2283, "anyelement"), (2281, "internal"), (2279, "trigger"), (3838, "event_trigger")];

pub(super) fn pseudo_type_named(text: &str) -> Option<u32> {
    let name = text.strip_prefix("pg_catalog.").unwrap_or(text);
    Some(PSEUDO_TYPES.into_iter().find(|(_, listed)| *listed == name)?.0)
}

/// A row of `pg_type`.
struct Listed<'a> {
    oid: u32,
    name: String,
    /// For a row type, `record`, and for an array of one, `record[]`.
    ty: Type,
    row: Option<RowType<'a>>,
    /// The domain or enum that it is, or is an array of. For a domain, `ty` is its base type.
    user: Option<&'a UserType>,
}

fn domain(user: Option<&UserType>) -> Option<&Domain> {
    user?.as_domain()
}

fn all_types(snapshot: &Snapshot) -> impl Iterator<Item = Listed<'_>> {
    let of_relations = snapshot.row_types().map(|(row, name)| {
        let record = Type::Record(RowShape::ANY);
        let ty = record.array().filter(|_| row.is_array).unwrap_or(record);
        Listed { oid: row.oid(), name, ty, row: Some(row), user: None }
    });
    let of_users = snapshot.catalog.user_types().flat_map(|user| {
        let listed = |oid, name, ty| Listed { oid, name, ty, row: None, user: Some(user) };
        let array = user.base().array().filter(|_| user.as_domain().is_none());
        let array = array.map(|ty| listed(ty.oid(), format!("_{}", user.name.name), ty));
        [listed(user.id.0, user.name.name.clone(), user.base())].into_iter().chain(array)
    });
    built_in_types()
        .map(|(oid, name, ty)| Listed { oid, name, ty, row: None, user: None })
        .chain(of_relations)
        .chain(of_users)
}

/// With the oid and name that each is listed by.
fn built_in_types() -> impl Iterator<Item = (u32, String, Type)> {
    let own = TYPES.iter().flat_map(|known| [Some(known.ty), known.ty.array()]).flatten();
    own.map(|ty| (ty.oid(), type_name(ty), ty))
        .chain(PSEUDO_TYPES.map(|(oid, name)| (oid, name.to_owned(), Type::Void)))
}

/// The oid and spelling of a type in a function's signature.
pub fn in_signature(ty: Type) -> (u32, String) {
    let pseudo = |(oid, name): (u32, &str)| (oid, name.to_owned());
    match ty {
        Type::Unknown => pseudo(PSEUDO_TYPES[0]),
        Type::Array(Element::ANY) => in_signature(Type::AnyArray),
        _ => (ty.oid(), spell_type(ty, None)),
    }
}

fn format_type(snapshot: &Snapshot, oid: u32, modifier: Option<i32>) -> Result<String> {
    /// PostgreSQL's own types have oids below this.
    const END_OF_BUILT_IN: u32 = 10_000;
    let spells_modifier = Type::from_oid(oid).is_some_and(|ty| ty.element().unwrap_or(ty) != Type::Interval);
    match spell_type_with_oid(snapshot, oid, modifier) {
        Some(name) if modifier >= Some(0) && !spells_modifier => {
            Err(SqlError::unsupported(format!("format_type of {name} with a modifier")))
        }
        Some(name) => Ok(name),
        None if oid == 0 => Ok("-".to_owned()),
        None if oid < END_OF_BUILT_IN => Err(SqlError::unsupported(format!("the type with oid {oid}"))),
        None => Ok("???".to_owned()),
    }
}

/// As `format_type` spells it, if there is such a type.
pub fn spell_type_with_oid(snapshot: &Snapshot, oid: u32, modifier: Option<i32>) -> Option<String> {
    let pseudo = || Some(PSEUDO_TYPES.into_iter().find(|(listed, _)| *listed == oid)?.1.to_owned());
    Type::from_oid(oid)
        .map(|ty| spell_type(ty, modifier))
        .or_else(pseudo)
        .or_else(|| snapshot.user_type(oid).and(Type::from_oid_or_enum(oid)).map(|ty| snapshot.with_type_names(ty)))
        .or_else(|| Some(snapshot.row_type(oid)?.spell(snapshot)))
}

/// Its `typname`.
pub fn type_name(ty: Type) -> String {
    match ty {
        Type::Array(element) | Type::ZeroBasedArray(element) => format!("_{}", type_name(element.ty())),
        _ => TYPES.iter().find(|known| known.oid == ty.oid()).map_or("unknown", |known| known.name).to_owned(),
    }
}

/// As SQL spells it. A modifier of -1 says that there is no limit, whereas `None` says nothing.
pub fn spell_type(ty: Type, modifier: Option<i32>) -> String {
    /// What PostgreSQL adds to a length, or to a precision and scale, to make a modifier.
    const BASE: i32 = 4;
    let ty = ty.unconstrained();
    match (ty, modifier) {
        (Type::Array(element) | Type::ZeroBasedArray(element), _) => {
            format!("{}[]", spell_type(element.ty(), modifier))
        }
        (Type::Numeric, Some(modifier @ BASE..)) => {
            let bits = modifier - BASE;
            // The scale is the low 11 bits, with a sign.
            format!("{ty}({},{})", bits >> 16, (bits << 21) >> 21)
        }
        (Type::Varchar(_) | Type::Char(_), Some(modifier)) if modifier > BASE => format!("{ty}({})", modifier - BASE),
        // `character` would be read back as `character(1)`.
        (Type::Char(_), Some(..0)) => type_name(ty),
        (Type::Time | Type::Timestamp | Type::TimestampTz, Some(digits @ 0..)) => {
            ty.to_string().replacen(' ', &format!("({digits}) "), 1)
        }
        (Type::Bool | Type::Int2 | Type::Int4 | Type::Int8 | Type::Float4 | Type::Float8, _)
        | (Type::Numeric | Type::Varchar(_) | Type::Char(_), _)
        | (_, None | Some(..0)) => ty.to_string(),
        (_, Some(modifier)) => format!("{ty}({modifier})"),
    }
}

/// How PostgreSQL classifies and stores a type. Clients choose their decoders by some of this.
pub struct Traits {
    category: char,
    pub is_by_value: bool,
    pub alignment: char,
    pub storage: char,
    pub collation: u32,
}

impl Traits {
    pub fn of(ty: Type) -> Self {
        let category = match ty {
            _ if ty.element().is_some() => 'A',
            Type::Bool => 'B',
            Type::Date | Type::Time | Type::Timestamp | Type::TimestampTz => 'D',
            Type::Float4 | Type::Float8 | Type::Oid | Type::Reg(_) => 'N',
            _ if ty.is_exact_number() => 'N',
            Type::Void | Type::Numbered(_) | Type::Record(_) | Type::AnyArray => 'P',
            Type::Text | Type::Varchar(_) | Type::Char(_) | Type::Name => 'S',
            Type::Enum(_) => 'E',
            Type::Interval => 'T',
            Type::Unknown => 'X',
            Type::InternalChar | Type::NodeTree => 'Z',
            _ => 'U',
        };
        let alignment = match ty {
            Type::Array(element) if Traits::of(element.ty()).alignment == 'd' => 'd',
            Type::Bool | Type::InternalChar | Type::Name | Type::Uuid | Type::Unknown => 'c',
            Type::Int2 | Type::Tid => 's',
            Type::Interval | Type::Numbered(_) | Type::Record(_) | Type::AnyArray => 'd',
            _ if ty.size() == 8 => 'd',
            _ => 'i',
        };
        let storage = match ty {
            Type::Decimal { .. } | Type::Numeric => 'm',
            Type::Int2Vector | Type::OidVector | Type::Unknown => 'p',
            _ if ty.size() < 0 => 'x',
            _ => 'p',
        };
        let collation = match ty.element().unwrap_or(ty) {
            Type::Text | Type::Varchar(_) | Type::Char(_) | Type::NodeTree => DEFAULT_COLLATION,
            Type::Name => C_COLLATION,
            _ => NO_OID,
        };
        Self { category, is_by_value: matches!(ty.size(), 1 | 2 | 4 | 8), alignment, storage, collation }
    }
}

const DOMAIN_IN: u32 = 2597;
const CONVERSIONS: [&str; 4] = ["in", "out", "recv", "send"];

/// PostgreSQL's function for one of the [`CONVERSIONS`]. Clients tell arrays, and even types, by these names.
fn conversion_name(ty: Type, conversion: &str) -> String {
    let is_underscored = matches!(Traits::of(ty).category, 'D' | 'P' | 'T');
    match ty {
        Type::Array(_) => format!("array_{conversion}"),
        _ if is_underscored || matches!(ty, Type::Json | Type::Jsonb | Type::NodeTree | Type::Numeric | Type::Uuid) => {
            format!("{}_{conversion}", type_name(ty))
        }
        _ => format!("{}{conversion}", type_name(ty)),
    }
}

/// They are listed in `pg_proc`, for `pg_type` to refer to. They cannot be called.
pub fn type_routines() -> impl Iterator<Item = (String, Signature)> {
    let signature = || Signature {
        name: "",
        parameters: &[],
        returns: Type::Void,
        is_volatile: false,
        is_strict: true,
        meaning: None,
    };
    let types = TYPES.iter().map(|known| known.ty).chain([Type::TEXT_ARRAY]);
    types.flat_map(move |ty| CONVERSIONS.map(|conversion| (conversion_name(ty, conversion), signature())))
}

fn conversion(snapshot: &Snapshot, ty: Type, conversion: &str) -> Option<Value> {
    if let Type::Enum(_) = ty {
        let (oid, _) = [3506, 3507, 3532, 3533].into_iter().zip(CONVERSIONS).find(|(_, it)| *it == conversion)?;
        return Some(expr::reg_value(oid, &format!("enum_{conversion}")));
    }
    let name = conversion_name(ty, conversion);
    snapshot.listing.routines().find(|routine| routine.name == name).map(|found| expr::reg_value(found.id.0, &name))
}

pub fn no_routine() -> Value {
    expr::reg_value(NO_OID, "-")
}

pub(super) const PG_TYPE: crate::Relation<Snapshot> = relation!(pg_catalog.pg_type(1247), |snapshot|
    for &Listed { oid, ref name, ty, row, user } in all_types(snapshot) => {
        oid: Oid = oid,
        typname: Name = name,
        typnamespace: Oid = (row.map(|row| row.relation.name()).or(user.map(|user| &user.name)))
            .map_or(Some(PG_CATALOG.1), |name| snapshot.schema_id(&name.schema)),
        typowner: Oid =
            row.map(|row| row.relation.id()).or(user.map(|user| user.id)).map_or(RoleId::BOOTSTRAP, |id| snapshot.owner(id)),
        typlen: Int2 = if ty == Type::Unknown { -2 } else { ty.size() },
        typbyval: Bool = Traits::of(ty).is_by_value,
        typtype: InternalChar = match Traits::of(ty).category {
            _ if domain(user).is_some() => 'd',
            'E' => 'e',
            'P' if row.is_some() => 'c',
            'P' | 'X' => 'p',
            _ => 'b',
        },
        typcategory: InternalChar = if row.is_some_and(|row| !row.is_array) { 'C' } else { Traits::of(ty).category },
        typispreferred: Bool = user.is_none()
            && matches!(ty, Type::Bool | Type::Text | Type::Oid | Type::Float8 | Type::TimestampTz | Type::Interval),
        typisdefined: Bool = true,
        typdelim: InternalChar = ',',
        typrelid: Oid = row.filter(|row| !row.is_array).map_or(NO_OID, |row| row.relation.id().0),
        typsubscript: Reg(Registry::Proc) = no_routine(),
        typelem: Oid = match row {
            _ if domain(user).is_some() => NO_OID,
            Some(row) if row.is_array => RowType { is_array: false, ..row }.oid(),
            _ => ty.element().or((ty == Type::Name).then_some(Type::InternalChar)).map_or(NO_OID, Type::oid),
        },
        typarray: Oid = match row {
            _ if domain(user).is_some() => NO_OID,
            Some(row) if !row.is_array => RowType { is_array: true, ..row }.oid(),
            _ => ty.array().map_or(NO_OID, Type::oid),
        },
        typinput: Reg(Registry::Proc) = domain(user).map(|_| expr::reg_value(DOMAIN_IN, "domain_in")).or_else(|| conversion(snapshot, ty, "in")),
        typoutput: Reg(Registry::Proc) = conversion(snapshot, ty, "out"),
        typreceive: Reg(Registry::Proc) = conversion(snapshot, ty, "recv"),
        typsend: Reg(Registry::Proc) = conversion(snapshot, ty, "send"),
        typmodin: Reg(Registry::Proc) = no_routine(),
        typmodout: Reg(Registry::Proc) = no_routine(),
        typanalyze: Reg(Registry::Proc) = no_routine(),
        typalign: InternalChar = Traits::of(ty).alignment,
        typstorage: InternalChar = Traits::of(ty).storage,
        typnotnull: Bool = domain(user).is_some_and(|domain| domain.value.not_null),
        typbasetype: Oid = domain(user).map_or(NO_OID, |domain| super::relations::declared_oid(&domain.value)),
        typtypmod: Int4 = domain(user).map_or(-1, |domain| super::relations::modifier(&domain.value)),
        typndims: Int4 = i32::from(domain(user).is_some() && ty.element().is_some()),
        typcollation: Oid = Traits::of(ty).collation,
        typdefaultbin: NodeTree = user.and_then(|user| snapshot.domain_default(user)),
        typdefault: Text = user.and_then(|user| snapshot.domain_default(user)),
        typacl: ACL = NULL,
    }
);
