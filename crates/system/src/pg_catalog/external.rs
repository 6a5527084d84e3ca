//! External tables, as Greenplum's `pg_exttable` shows them.

use model::Type;
use model::catalog::External;

use crate::{Module, Snapshot, array, relation};

pub const MODULE: Module<Snapshot> = Module { relations: &[PG_EXTTABLE], functions: &[] };

const TEXT_ARRAY: Type = Type::TEXT_ARRAY;

const PG_EXTTABLE: crate::Relation<Snapshot> = relation!(pg_catalog.pg_exttable(6040), |snapshot|
    for (table, external) in snapshot.catalog.tables().filter_map(|table| Some((table, table.external.as_ref()?))) => {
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
