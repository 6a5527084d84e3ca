//! The casts to `regclass` and its kin, and the other functions that depend on the search path.

use model::Registry::{self, Class, Namespace, Proc, Procedure, Role};
use model::Type::{self, Bool, Oid, Reg, Text};
use model::{ObjectId, Result, SqlState, Value};

use super::spell_type_with_oid;
use crate::{Args, IntoValue, Module, NULL, Snapshot, array, function};

pub const MODULE: Module<Snapshot> = Module {
    relations: &[],
    functions: &[
        function("regclass", &[Oid], Reg(Class), cast),
        function("regclass", &[Text], Reg(Class), cast),
        function("regnamespace", &[Oid], Reg(Namespace), cast),
        function("regnamespace", &[Text], Reg(Namespace), cast),
        function("regproc", &[Oid], Reg(Proc), cast),
        function("regproc", &[Text], Reg(Proc), cast),
        function("regprocedure", &[Oid], Reg(Procedure), cast),
        function("regprocedure", &[Text], Reg(Procedure), cast),
        function("regrole", &[Oid], Reg(Role), cast),
        function("regrole", &[Text], Reg(Role), cast),
        function("regtype", &[Oid], Reg(Registry::Type), cast),
        function("regtype", &[Text], Reg(Registry::Type), cast),
        function("(regclass array)", &[Type::TEXT_ARRAY], Type::CLASS_ARRAY, cast_elements),
        function("(regtype array)", &[Type::TEXT_ARRAY], Type::TYPE_ARRAY, cast_elements),
        function("to_regclass", &[Text], Reg(Class), try_cast),
        function("to_regnamespace", &[Text], Reg(Namespace), try_cast),
        function("to_regproc", &[Text], Reg(Proc), try_cast),
        function("to_regprocedure", &[Text], Reg(Procedure), try_cast),
        function("to_regrole", &[Text], Reg(Role), try_cast),
        function("to_regtype", &[Text], Reg(Registry::Type), try_cast),
        function("current_schemas", &[Bool], Type::NAME_ARRAY, |snapshot: &Snapshot, args| {
            Ok(array(Type::NAME_ARRAY, snapshot.search_path(args.is_true(0))))
        })
        .uses_search_path(),
        function("pg_my_temp_schema", &[], Oid, |snapshot, _| {
            Ok(snapshot.schema_id(&snapshot.asker.temp_schema).unwrap_or_default().into_value())
        }),
        function("pg_is_other_temp_schema", &[Oid], Bool, |snapshot, args| {
            let schema = snapshot.schema_name(args.object(0));
            Ok(schema.is_some_and(|schema| snapshot.is_others_temp_schema(schema)).into_value())
        }),
        function("pg_table_is_visible", &[Oid], Bool, |snapshot: &Snapshot, args| {
            if let Some((table, index)) = snapshot.index(args.object(0)) {
                return Ok(snapshot.is_index_visible(table, &index.name).into_value());
            }
            Ok(snapshot.relation(args.object(0)).map(|relation| snapshot.is_visible(relation)).into_value())
        })
        .uses_search_path(),
        function("pg_type_is_visible", &[Oid], Bool, |snapshot: &Snapshot, args| {
            let oid = args.object(0).0;
            let is_visible = |_| {
                snapshot.row_type(oid).is_none_or(|row| row.is_visible(snapshot))
                    && snapshot.user_type(oid).is_none_or(|(ty, _)| snapshot.is_type_visible(ty))
            };
            Ok(spell_type_with_oid(snapshot, oid, None).map(is_visible).into_value())
        })
        .uses_search_path(),
        function("pg_function_is_visible", &[Oid], Bool, |snapshot: &Snapshot, args| {
            match snapshot.catalog.routine(args.object(0)) {
                Some(routine) => Ok(snapshot.is_routine_visible(routine).into_value()),
                None => {
                    let built_in = snapshot.listing.routine(args.object(0));
                    Ok(built_in.map(|it| !snapshot.is_built_in_hidden(&it.name, it.id)).into_value())
                }
            }
        })
        .uses_search_path(),
        // All of these are in `pg_catalog`, which is always searched.
        function("pg_operator_is_visible", &[Oid], Bool, is_routine).uses_search_path(),
        function("pg_collation_is_visible", &[Oid], Bool, |_, _| Ok(true.into_value())).uses_search_path(),
        function("pg_opclass_is_visible", &[Oid], Bool, |_, _| Ok(NULL)).uses_search_path(),
        function("pg_opfamily_is_visible", &[Oid], Bool, |_, _| Ok(NULL)).uses_search_path(),
        function("pg_statistics_obj_is_visible", &[Oid], Bool, |_, _| Ok(NULL)).uses_search_path(),
    ],
};

fn is_routine(snapshot: &Snapshot, args: Args) -> Result<Value> {
    Ok(snapshot.listing.routine(args.object(0)).map(|_| true).into_value())
}

fn cast(snapshot: &Snapshot, args: Args) -> Result<Value> {
    let returns = args.signature.returns;
    let Reg(registry) = returns.element().unwrap_or(returns) else {
        unreachable!("it is declared to give a named oid")
    };
    let id = match &args.values[0] {
        Value::Text(text) => {
            expr::reg_number(text).map_or_else(|| snapshot.resolve(registry, text), |n| Ok(ObjectId(n)))?
        }
        _ => args.object(0),
    };
    let nameless = || if id.0 == 0 { "-".to_owned() } else { id.to_string() };
    Ok(expr::reg_value(id.0, &snapshot.spell(registry, id).unwrap_or_else(nameless)))
}

fn cast_elements(snapshot: &Snapshot, args: Args) -> Result<Value> {
    let element =
        |text: Value| if text.is_null() { Ok(NULL) } else { cast(snapshot, Args { values: &[text], ..args }) };
    Ok(array(args.signature.returns, args.elements(0).map(element).collect::<Result<Vec<_>>>()?))
}

fn try_cast(snapshot: &Snapshot, args: Args) -> Result<Value> {
    const NOT_FOUND: [SqlState; 6] = [
        SqlState::UNDEFINED_TABLE,
        SqlState::UNDEFINED_OBJECT,
        SqlState::UNDEFINED_FUNCTION,
        SqlState::AMBIGUOUS_FUNCTION,
        SqlState::INVALID_SCHEMA_NAME,
        // A type that PostgreSQL has, and Ledgerline has not.
        SqlState::FEATURE_NOT_SUPPORTED,
    ];
    cast(snapshot, args).or_else(|error| if NOT_FOUND.contains(&error.state) { Ok(NULL) } else { Err(error) })
}

impl Snapshot {
    /// A relation that may be given by name or by oid. Only a name must be that of one.
    pub(super) fn relation_argument(&self, args: Args, position: usize) -> Result<ObjectId> {
        match &args.values[position] {
            Value::Text(name) => self.resolve(Class, name),
            _ => Ok(args.object(position)),
        }
    }
}
