//! Databases, and the things of which Ledgerline has exactly one: an encoding, and a way to store a table. Also collations.

use model::catalog::{IndexMethod, TableColumn};
use model::{Collation, IcuLocale, Registry, RoleId, SqlError, Type};

use super::types::{Traits, no_routine};
use crate::listing::PG_CATALOG;
use crate::{IntoValue, Module, NULL, Snapshot, function, relation};

type System = crate::Relation<Snapshot>;

pub const DEFAULT_COLLATION: u32 = 100;
pub const C_COLLATION: u32 = 950;
const UNICODE_COLLATION: u32 = 12_340;
const FIRST_ICU_COLLATION: u32 = 12_341;
pub const TABLE_ACCESS_METHOD: u32 = 3435;
const DEFAULT_TABLESPACE: u32 = 1663;
const ENCODING: (i32, &str) = (6, "UTF8");
/// All of PostgreSQL's encodings, in the order of their numbers.
const ENCODING_NAMES: &str = "\
    SQL_ASCII EUC_JP EUC_CN EUC_KR EUC_TW EUC_JIS_2004 UTF8 MULE_INTERNAL LATIN1 LATIN2 LATIN3 LATIN4 LATIN5 \
    LATIN6 LATIN7 LATIN8 LATIN9 LATIN10 WIN1256 WIN1258 WIN866 WIN874 KOI8R WIN1251 WIN1252 ISO_8859_5 \
    ISO_8859_6 ISO_8859_7 ISO_8859_8 WIN1250 WIN1253 WIN1254 WIN1255 WIN1257 KOI8U SJIS BIG5 GBK UHC GB18030 \
    JOHAB SHIFT_JIS_2004";

pub const MODULE: Module<Snapshot> = Module {
    relations: &[PG_DATABASE, PG_COLLATION, PG_AM, PG_TABLESPACE],
    functions: &[
        function("getdatabaseencoding", &[], Type::Name, |_, _| Ok(ENCODING.1.into_value())),
        function("pg_encoding_to_char", &[Type::Int4], Type::Name, |_, args| {
            let name = usize::try_from(args.int(0)).ok().and_then(|number| ENCODING_NAMES.split(' ').nth(number));
            Ok(name.unwrap_or_default().into_value())
        }),
        function("pg_char_to_encoding", &[Type::Name], Type::Int4, |_, args| {
            let letters = |name: &str| name.replace(['-', '_'], "").to_ascii_uppercase();
            let number = ENCODING_NAMES.split(' ').position(|name| letters(name) == letters(args.text(0)));
            // Any other name may be one of the aliases that PostgreSQL knows.
            let unknown = || SqlError::unsupported(format!("the encoding name \"{}\"", args.text(0)));
            Ok((number.ok_or_else(unknown)? as i32).into_value())
        }),
        function("pg_tablespace_location", &[Type::Oid], Type::Text, |_, _| Ok("".into_value())),
    ],
};

pub const PG_DATABASE: System = relation!(pg_catalog.pg_database(1262), |snapshot|
    for database in snapshot.catalog.databases() => {
        oid: Oid = database.id,
        datname: Name = &database.name,
        datdba: Oid = snapshot.owner(database.id),
        encoding: Int4 = ENCODING.0,
        datlocprovider: InternalChar = provider(database.locale()),
        datistemplate: Bool = false,
        datallowconn: Bool = true,
        datconnlimit: Int4 = -1,
        datfrozenxid: Xid = 0,
        datminmxid: Xid = 0,
        dattablespace: Oid = DEFAULT_TABLESPACE,
        datcollate: Text = database.libc_locale(),
        datctype: Text = database.libc_locale(),
        daticulocale: Text = database.locale().icu_locale().map(IcuLocale::tag),
        datcollversion: Text = NULL,
        datacl: ACL = snapshot.acl(database.id),
    }
);

fn provider(collation: Collation) -> char {
    match collation {
        Collation::Default | Collation::Indeterminate => 'd',
        Collation::C | Collation::CUtf8 => 'c',
        Collation::Icu(_) => 'i',
    }
}

fn collation_oid(collation: Collation) -> u32 {
    match collation {
        Collation::Default | Collation::Indeterminate => DEFAULT_COLLATION,
        Collation::C => C_COLLATION,
        Collation::CUtf8 => UNICODE_COLLATION,
        Collation::Icu(locale) => FIRST_ICU_COLLATION + u32::from(locale.position()),
    }
}

pub fn collation_of(column: &TableColumn) -> u32 {
    column.collation.map_or(Traits::of(column.ty).collation, collation_oid)
}

/// `None` for the default.
pub fn collation_name(column: &TableColumn) -> Option<String> {
    let of_type = (collation_of(column) == C_COLLATION).then_some(Collation::C);
    column.collation.filter(|it| *it != Collation::Indeterminate).or(of_type).map(|it| it.name().into_owned())
}

fn collations() -> impl Iterator<Item = (u32, String, Collation)> {
    let all =
        [Collation::Default, Collation::C, Collation::CUtf8].into_iter().chain(IcuLocale::all().map(Collation::Icu));
    all.map(|it| (collation_oid(it), it.name().into_owned(), it)).chain([(951, "POSIX".to_owned(), Collation::C)])
}

const PG_COLLATION: System = relation!(pg_catalog.pg_collation(3456), |_|
    for (id, name, collation) in collations() => {
        oid: Oid = *id,
        collname: Name = name,
        collnamespace: Oid = PG_CATALOG.1,
        collowner: Oid = RoleId::BOOTSTRAP,
        collprovider: InternalChar = provider(*collation),
        collisdeterministic: Bool = true,
        collencoding: Int4 = if *id == UNICODE_COLLATION { ENCODING.0 } else { -1 },
        collcollate: Text = (provider(*collation) == 'c').then_some(name),
        collctype: Text = (provider(*collation) == 'c').then_some(name),
        colliculocale: Text = collation.icu_locale().map(IcuLocale::tag),
        collversion: Text = NULL,
    }
);

fn access_methods() -> impl Iterator<Item = (u32, &'static str, char)> {
    let of_indexes = IndexMethod::ALL.map(|method| (method.oid(), method.name(), 'i'));
    [(TABLE_ACCESS_METHOD, "columnar", 't')].into_iter().chain(of_indexes)
}

const PG_AM: System = relation!(pg_catalog.pg_am(2601), |_|
    for &(id, name, kind) in access_methods() => {
        oid: Oid = id,
        amname: Name = name,
        amhandler: Reg(Registry::Proc) = no_routine(),
        amtype: InternalChar = kind,
    }
);

const PG_TABLESPACE: System = relation!(pg_catalog.pg_tablespace(1213), |_|
    for () in [()] => {
        oid: Oid = DEFAULT_TABLESPACE,
        spcname: Name = "pg_default",
        spcowner: Oid = RoleId::BOOTSTRAP,
        spcacl: ACL = NULL,
        spcoptions: TEXT_ARRAY = NULL,
    }
);
