//! External tables, as Greenplum's `pg_exttable` shows them.
//!
//! To `pg_dump` they are foreign tables, as in Greenplum 7, so it writes their options and leaves their rows alone. Their
//! server belongs to a built-in extension, which keeps it out of the dump, and is listed only while there is such a table.

use expr::quote_identifier;
use model::catalog::{Distribution, External, Table};
use model::{ObjectId, RoleId, Type};

use super::NO_OID;
use super::definitions::distributed_by;
use super::indexes::qualified;
use super::relations::Address;
use crate::listing::PG_CATALOG;
use crate::{Module, NULL, Snapshot, array, relation};

type System = crate::Relation<Snapshot>;

pub const MODULE: Module<Snapshot> = Module {
    relations: &[PG_EXTTABLE, PG_EXTENSION, PG_FOREIGN_DATA_WRAPPER, PG_FOREIGN_SERVER, PG_FOREIGN_TABLE],
    functions: &[],
};

/// The name and the oid of the extension, of its wrapper and of its server.
const SERVER: (&str, ObjectId) = ("gp_exttable_fdw", ObjectId(9900));

const TEXT_ARRAY: Type = Type::TEXT_ARRAY;

fn externals(snapshot: &Snapshot) -> impl Iterator<Item = (&Table, &External)> {
    snapshot.catalog.tables().filter_map(|table| Some((&**table, table.external.as_ref()?)))
}

fn server(snapshot: &Snapshot) -> Option<(&'static str, ObjectId)> {
    externals(snapshot).next().map(|_| SERVER)
}

pub(super) fn extension_members(snapshot: &Snapshot) -> impl Iterator<Item = (Address, Address, char)> {
    let catalogs = [PG_FOREIGN_DATA_WRAPPER.heading.id, PG_FOREIGN_SERVER.heading.id];
    let members = move |(_, id)| catalogs.map(|it| ((it, Some(id), 0), (PG_EXTENSION.heading.id, Some(id), 0), 'e'));
    server(snapshot).into_iter().flat_map(members)
}

const PG_EXTENSION: System = relation!(pg_catalog.pg_extension(3079), |snapshot|
    for &(name, id) in server(snapshot) => {
        oid: Oid = id,
        extname: Name = name,
        extowner: Oid = RoleId::BOOTSTRAP,
        extnamespace: Oid = PG_CATALOG.1,
        extrelocatable: Bool = false,
        extversion: Text = "1.0",
        extconfig: OID_ARRAY = NULL,
        extcondition: TEXT_ARRAY = NULL,
    }
);

const PG_FOREIGN_DATA_WRAPPER: System = relation!(pg_catalog.pg_foreign_data_wrapper(2328), |snapshot|
    for &(name, id) in server(snapshot) => {
        oid: Oid = id,
        fdwname: Name = name,
        fdwowner: Oid = RoleId::BOOTSTRAP,
        fdwhandler: Oid = NO_OID,
        fdwvalidator: Oid = NO_OID,
        fdwacl: ACL = NULL,
        fdwoptions: TEXT_ARRAY = NULL,
    }
);

const PG_FOREIGN_SERVER: System = relation!(pg_catalog.pg_foreign_server(1417), |snapshot|
    for &(name, id) in server(snapshot) => {
        oid: Oid = id,
        srvname: Name = name,
        srvowner: Oid = RoleId::BOOTSTRAP,
        srvfdw: Oid = id,
        srvtype: Text = NULL,
        srvversion: Text = NULL,
        srvacl: ACL = NULL,
        srvoptions: TEXT_ARRAY = NULL,
    }
);

const PG_FOREIGN_TABLE: System = relation!(pg_catalog.pg_foreign_table(3118), |snapshot|
    for &(table, external) in externals(snapshot) => {
        ftrelid: Oid = table.id,
        ftserver: Oid = SERVER.1,
        ftoptions: TEXT_ARRAY = array(TEXT_ARRAY, [
            format!("clauses={}", clauses(snapshot, table, external)),
            format!("is_writable={}", external.is_writable),
            format!("owns_log={}", external.own_log().is_some()),
        ]),
    }
);

/// What follows the columns in CREATE EXTERNAL TABLE.
fn clauses(snapshot: &Snapshot, table: &Table, external: &External) -> String {
    let quoted = |text: &str| format!("'{}'", text.replace('\'', "''"));
    let listed = |items: &[String], spell: &dyn Fn(&str) -> String| {
        items.iter().map(|item| spell(item)).collect::<Vec<_>>().join(", ")
    };
    let option = |(name, values): &(String, Vec<String>)| match name.as_str() {
        "header" | "fill_missing_fields" if *values == ["on"] => name.replace('_', " "),
        "force_not_null" | "force_null" | "force_quote" => {
            let columns = listed(values, &|column| quote_identifier(column).to_string());
            format!("{} {}", name.replace('_', " "), if values.is_empty() { "*" } else { &columns })
        }
        _ => format!("\"{name}\" {}", listed(values, &quoted)),
    };
    let options: Vec<_> = external.options.iter().filter(|(name, _)| name != "format").map(option).collect();
    let format = quoted(external.option("format").unwrap_or_default());
    let mut sql =
        format!("LOCATION ({}) FORMAT {format} ({})", listed(&external.locations, &quoted), options.join(" "));
    if let Some(log) = external.log().and_then(|log| snapshot.catalog.get(log)) {
        sql += &format!(" LOG ERRORS INTO {}", qualified(log));
    }
    if let Some(rejects) = &external.rejects {
        sql +=
            &format!(" SEGMENT REJECT LIMIT {} {}", rejects.limit, if rejects.is_percent { "PERCENT" } else { "ROWS" });
    }
    if external.is_writable && table.distribution != Distribution::Random {
        sql += &format!(" {}", distributed_by(table));
    }
    sql
}

const PG_EXTTABLE: System = relation!(pg_catalog.pg_exttable(6040), |snapshot|
    for (table, external) in externals(snapshot) => {
        reloid: Oid = table.id,
        urilocation: TEXT_ARRAY = array(TEXT_ARRAY, external.locations.iter().map(String::as_str)),
        fmttype: InternalChar = external.option("format").and_then(|format| format.get(..1)),
        fmtopts: Text = format_options(external),
        rejectlimit: Int4 = external.rejects.as_ref().map(|rejects| i32::try_from(rejects.limit).unwrap_or(i32::MAX)),
        rejectlimittype: InternalChar = external.rejects.as_ref().map(|it| if it.is_percent { "p" } else { "r" }),
        logerrors: Bool = external.log().is_some(),
        writable: Bool = external.is_writable,
    }
);

fn format_options(external: &External) -> String {
    let spell = |(name, values): &(String, Vec<String>)| format!("{name} '{}'", values.join(",").replace('\'', "''"));
    external.options.iter().filter(|(name, _)| name != "format").map(spell).collect::<Vec<_>>().join(" ")
}
