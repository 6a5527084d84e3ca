//! Functions and operators. Aggregates and window functions are the binder's, and are not listed.

use model::catalog::{self, Language, ParameterMode, Returns, Volatility};
use model::{ObjectId, Registry, RoleId, Type, Value};

use self::Function::{BuiltIn, Users};
use super::names::spell_parameters;
use super::routine_sql::{self, Listed};
use super::types::no_routine;
use super::{NO_OID, in_signature};
use crate::listing::{PG_CATALOG, Routine};
use crate::row_types::RowType;
use crate::{Args, IntoValue, Module, NULL, Snapshot, array, function, relation};

type System = crate::Relation<Snapshot>;

const INTERNAL_LANGUAGE: u32 = 12;
const SQL_LANGUAGE: u32 = 14;
const PLPGSQL_LANGUAGE: u32 = 13540;
const RECORD: u32 = 2249;

pub const MODULE: Module<Snapshot> = Module {
    relations: &[PG_PROC, PG_OPERATOR, PG_LANGUAGE],
    functions: &[
        function("pg_get_function_arguments", &[Type::Oid], Type::Text, |snapshot: &Snapshot, args| {
            Ok(parameters(snapshot, args, Listed::WithDefaults).into_value())
        })
        .uses_search_path(),
        function("pg_get_function_identity_arguments", &[Type::Oid], Type::Text, |snapshot: &Snapshot, args| {
            Ok(parameters(snapshot, args, Listed::WithoutDefaults).into_value())
        })
        .uses_search_path(),
        function("pg_get_function_result", &[Type::Oid], Type::Text, |snapshot: &Snapshot, args| {
            Ok(match snapshot.catalog.routine(args.object(0)) {
                Some(routine) => routine_sql::result(snapshot, routine).into_value(),
                None => snapshot.listing.routine(args.object(0)).map(|it| in_signature(it.returns).1).into_value(),
            })
        })
        .uses_search_path(),
        function("pg_get_functiondef", &[Type::Oid], Type::Text, |snapshot: &Snapshot, args| {
            Ok(snapshot.catalog.routine(args.object(0)).map(|it| routine_sql::definition(snapshot, it)).into_value())
        })
        .uses_search_path(),
        function("pg_get_function_sqlbody", &[Type::Oid], Type::Text, |_, _| Ok(NULL)).uses_search_path(),
    ],
};

fn parameters(snapshot: &Snapshot, args: Args, listed: Listed) -> Option<String> {
    match snapshot.catalog.routine(args.object(0)) {
        Some(routine) => Some(routine_sql::parameters(snapshot, routine, listed)),
        None => Some(spell_parameters(snapshot.listing.routine(args.object(0))?, ", ")),
    }
}

#[derive(Clone, Copy)]
enum Function<'a> {
    BuiltIn(&'a Routine),
    Users(&'a catalog::Routine),
}

impl<'a> Function<'a> {
    fn all(snapshot: &'a Snapshot) -> impl Iterator<Item = Self> {
        let built_in = snapshot.listing.routines().filter(|routine| !routine.is_operator());
        built_in.map(BuiltIn).chain(snapshot.catalog.routines().map(|routine| Users(routine)))
    }

    fn users(self) -> Option<&'a catalog::Routine> {
        if let Users(routine) = self { Some(routine) } else { None }
    }

    fn id(self) -> ObjectId {
        match self {
            BuiltIn(routine) => routine.id,
            Users(routine) => routine.id,
        }
    }

    fn input_types(self) -> Vec<u32> {
        match self {
            BuiltIn(routine) => routine.parameters.iter().map(|&ty| in_signature(ty).0).collect(),
            Users(routine) => routine.input_types().map(catalog::SignatureType::oid).collect(),
        }
    }

    /// An array with an element for each parameter, or NULL if no parameter makes it worth having.
    fn per_parameter<T: IntoValue>(
        self,
        ty: Type,
        is_notable: fn(&catalog::Parameter) -> bool,
        element: fn(&catalog::Parameter) -> T,
    ) -> Option<Value> {
        let parameters = &self.users()?.parameters;
        parameters.iter().any(is_notable).then(|| array(ty, parameters.iter().map(element)))
    }
}

pub(crate) fn result_type(snapshot: &Snapshot, routine: &catalog::Routine) -> u32 {
    match (routine.returns, Vec::from_iter(routine.outputs()).as_slice()) {
        (Returns::Value(ty), _) => ty.oid(),
        (Returns::Row(relation), _) => snapshot.row_type(relation.0).map_or(NO_OID, RowType::oid),
        (Returns::Outputs, []) => Type::Void.oid(),
        (Returns::Outputs, [only]) if !routine.is_procedure => only.ty.oid(),
        (Returns::Outputs, _) => RECORD,
    }
}

pub(super) const PG_PROC: System = relation!(pg_catalog.pg_proc(1255), |snapshot|
    for &function in Function::all(snapshot) => {
        oid: Oid = function.id(),
        proname: Name = match function {
            BuiltIn(routine) => &routine.name,
            Users(routine) => &routine.name.name,
        },
        pronamespace: Oid = function.users().map_or(Some(PG_CATALOG.1), |it| snapshot.schema_id(&it.name.schema)),
        proowner: Oid = snapshot.owner(function.id()),
        prolang: Oid = match function.users().map(|routine| routine.language) {
            None => INTERNAL_LANGUAGE,
            Some(Language::Sql) => SQL_LANGUAGE,
            Some(Language::PlPgSql) => PLPGSQL_LANGUAGE,
        },
        procost: Float4 = function.users().map_or(1.0, |_| 100.0),
        prorows: Float4 = function.users().filter(|routine| routine.returns_set).map_or(0.0, |_| 1000.0),
        provariadic: Oid = NO_OID,
        prosupport: Reg(Registry::Proc) = no_routine(),
        prokind: InternalChar = if function.users().is_some_and(|routine| routine.is_procedure) { 'p' } else { 'f' },
        prosecdef: Bool = function.users().is_some_and(|routine| routine.is_security_definer),
        proleakproof: Bool = false,
        proisstrict: Bool = match function {
            BuiltIn(routine) => routine.is_strict,
            Users(routine) => routine.is_strict,
        },
        proretset: Bool = function.users().is_some_and(|routine| routine.returns_set),
        provolatile: InternalChar = match function {
            BuiltIn(routine) => routine.volatility,
            Users(routine) => match routine.volatility {
                Volatility::Immutable => 'i',
                Volatility::Stable => 's',
                Volatility::Volatile => 'v',
            },
        },
        proparallel: InternalChar = function.users().map_or('s', |_| 'u'),
        pronargs: Int2 = function.input_types().len(),
        pronargdefaults: Int2 = function.users().map_or(0, |it| it.inputs().filter(|input| input.is_optional).count()),
        prorettype: Oid = match function {
            BuiltIn(routine) => in_signature(routine.returns).0,
            Users(routine) => result_type(snapshot, routine),
        },
        proargtypes: OidVector = array(Type::OidVector, function.input_types()),
        proallargtypes: OID_ARRAY = function.per_parameter(Type::OID_ARRAY, |it| it.is_output(), |it| it.ty.oid()),
        proargmodes: CHAR_ARRAY = function.per_parameter(Type::CHAR_ARRAY, |it| it.is_output(), |it| match it.mode {
            ParameterMode::In => 'i',
            ParameterMode::Out => 'o',
            ParameterMode::InOut => 'b',
            ParameterMode::Table => 't',
        }),
        proargnames: TEXT_ARRAY = function.per_parameter(Type::TEXT_ARRAY, |it| !it.name.is_empty(), |it| it.name.clone()),
        proargdefaults: NodeTree = function.users().and_then(|routine| {
            let defaults: Vec<_> = routine.inputs().filter_map(|it| routine_sql::default(snapshot, it)).collect();
            (!defaults.is_empty()).then(|| defaults.join(", "))
        }),
        protrftypes: OID_ARRAY = NULL,
        prosrc: Text = match function {
            BuiltIn(routine) => routine.name.as_str(),
            Users(routine) => &*routine.body,
        },
        probin: Text = NULL,
        prosqlbody: NodeTree = NULL,
        proconfig: TEXT_ARRAY = function.users().filter(|routine| !routine.settings.is_empty()).map(|routine| {
            array(Type::TEXT_ARRAY, routine.settings.iter().map(|(name, value)| format!("{name}={value}")))
        }),
        proacl: ACL = function.users().and_then(|routine| snapshot.acl(routine.id)),
    }
);

/// A prefix operator has only a right operand.
fn operand(operator: &Routine, from_right: usize) -> u32 {
    operator.parameters.iter().rev().nth(from_right).map_or(NO_OID, |&ty| in_signature(ty).0)
}

const PG_OPERATOR: System = relation!(pg_catalog.pg_operator(2617), |snapshot|
    for operator in snapshot.listing.routines().filter(|routine| routine.is_operator()) => {
        oid: Oid = operator.id,
        oprname: Name = &operator.name,
        oprnamespace: Oid = PG_CATALOG.1,
        oprowner: Oid = RoleId::BOOTSTRAP,
        oprkind: InternalChar = if operator.parameters.len() == 1 { 'l' } else { 'b' },
        oprcanmerge: Bool = false,
        oprcanhash: Bool = false,
        oprleft: Oid = operand(operator, 1),
        oprright: Oid = operand(operator, 0),
        oprresult: Oid = in_signature(operator.returns).0,
        oprcom: Oid = NO_OID,
        oprnegate: Oid = NO_OID,
        oprcode: Reg(Registry::Proc) = no_routine(),
        oprrest: Reg(Registry::Proc) = no_routine(),
        oprjoin: Reg(Registry::Proc) = no_routine(),
    }
);

const PG_LANGUAGE: System = relation!(pg_catalog.pg_language(2612), |_|
    for &(id, name) in [(INTERNAL_LANGUAGE, "internal"), (SQL_LANGUAGE, "sql"), (PLPGSQL_LANGUAGE, "plpgsql")] => {
        oid: Oid = id,
        lanname: Name = name,
        lanowner: Oid = RoleId::BOOTSTRAP,
        lanispl: Bool = id == PLPGSQL_LANGUAGE,
        lanpltrusted: Bool = id != INTERNAL_LANGUAGE,
        lanplcallfoid: Oid = NO_OID,
        laninline: Oid = NO_OID,
        lanvalidator: Oid = NO_OID,
        lanacl: ACL = NULL,
    }
);
