//! Sequences. `last_value` is the end of the leader's reserve, as in PostgreSQL it is the end of a session's cache.

use model::Type::Text;
use model::catalog::{Privileges, Relation};
use model::{Registry, Result, Value};

use super::indexes::qualified;
use super::privileges::require_column;
use crate::{Args, IntoValue, Module, NULL, Snapshot, function, relation};

type System = crate::Relation<Snapshot>;

pub const MODULE: Module<Snapshot> = Module {
    relations: &[PG_SEQUENCE, PG_SEQUENCES],
    functions: &[function("pg_get_serial_sequence", &[Text, Text], Text, serial_sequence).uses_search_path()],
};

const PG_SEQUENCE: System = relation!(pg_catalog.pg_sequence(2224), |snapshot|
    for sequence in snapshot.catalog.relations().filter_map(Relation::as_sequence) => {
        seqrelid: Oid = sequence.id,
        seqtypid: Oid = sequence.options.ty.oid(),
        seqstart: Int8 = sequence.options.start,
        seqincrement: Int8 = sequence.options.increment,
        seqmax: Int8 = sequence.options.max,
        seqmin: Int8 = sequence.options.min,
        seqcache: Int8 = sequence.options.cache,
        seqcycle: Bool = sequence.options.cycles,
    }
);

const PG_SEQUENCES: System = relation!(pg_catalog.pg_sequences(12048), |snapshot|
    for sequence in snapshot.catalog.relations().filter_map(Relation::as_sequence)
        .filter(|sequence| !snapshot.is_others_temp_schema(&sequence.name.schema)) => {
        schemaname: Name = &sequence.name.schema,
        sequencename: Name = &sequence.name.name,
        sequenceowner: Name = snapshot.role_name(snapshot.owner(sequence.id)),
        data_type: Reg(Registry::Type) = expr::reg_value(sequence.options.ty.oid(), &sequence.options.ty.to_string()),
        start_value: Int8 = sequence.options.start,
        min_value: Int8 = sequence.options.min,
        max_value: Int8 = sequence.options.max,
        increment_by: Int8 = sequence.options.increment,
        cycle: Bool = sequence.options.cycles,
        cache_size: Int8 = sequence.options.cache,
        last_value: Int8 = {
            let position = snapshot.catalog.position(sequence);
            let may_see = snapshot.privileges(sequence.id).intersects(Privileges::SELECT | Privileges::USAGE);
            (position.is_called && may_see).then_some(position.last_value)
        },
    }
);

fn serial_sequence(snapshot: &Snapshot, args: Args) -> Result<Value> {
    let Some(table) = snapshot.relation(snapshot.relation_argument(args, 0)?) else { return Ok(NULL) };
    require_column(table, args.text(1))?;
    let number = table.columns().iter().find(|column| column.name == args.text(1)).map(|column| column.number);
    let owned = table.owned_sequences().iter().find(|owned| Some(owned.column) == number);
    Ok(owned.and_then(|owned| snapshot.catalog.get(owned.sequence)).map(qualified).into_value())
}
