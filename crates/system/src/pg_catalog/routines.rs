//! Functions and operators. Aggregates and window functions are the binder's, and are not listed.

use model::{ObjectId, Registry, RoleId, Type};

use super::names::spell_parameters;
use super::types::no_routine;
use super::{NO_OID, in_signature};
use crate::listing::{PG_CATALOG, Routine};
use crate::{Args, IntoValue, Module, NULL, Snapshot, array, function, relation};

type System = crate::Relation<Snapshot>;

const INTERNAL_LANGUAGE: ObjectId = ObjectId(12);

pub const MODULE: Module<Snapshot> = Module {
    relations: &[PG_PROC, PG_OPERATOR, PG_LANGUAGE],
    functions: &[
        function("pg_get_function_arguments", &[Type::Oid], Type::Text, |snapshot, args| {
            Ok(parameters(snapshot, args).into_value())
        }),
        function("pg_get_function_identity_arguments", &[Type::Oid], Type::Text, |snapshot, args| {
            Ok(parameters(snapshot, args).into_value())
        }),
        function("pg_get_function_result", &[Type::Oid], Type::Text, |snapshot, args| {
            Ok(snapshot.listing.routine(args.object(0)).map(|routine| in_signature(routine.returns).1).into_value())
        }),
    ],
};

fn parameters(snapshot: &Snapshot, args: Args) -> Option<String> {
    Some(spell_parameters(snapshot.listing.routine(args.object(0))?, ", "))
}

const PG_PROC: System = relation!(pg_catalog.pg_proc(1255), |snapshot|
    for routine in snapshot.listing.routines().filter(|routine| !routine.is_operator()) => {
        oid: Oid = routine.id,
        proname: Name = &routine.name,
        pronamespace: Oid = PG_CATALOG.1,
        proowner: Oid = RoleId::BOOTSTRAP,
        prolang: Oid = INTERNAL_LANGUAGE,
        procost: Float4 = 1.0,
        prorows: Float4 = 0.0,
        provariadic: Oid = NO_OID,
        prosupport: Reg(Registry::Proc) = no_routine(),
        prokind: InternalChar = 'f',
        prosecdef: Bool = false,
        proleakproof: Bool = false,
        proisstrict: Bool = routine.is_strict,
        proretset: Bool = false,
        provolatile: InternalChar = routine.volatility,
        proparallel: InternalChar = 's',
        pronargs: Int2 = routine.parameters.len(),
        pronargdefaults: Int2 = 0,
        prorettype: Oid = in_signature(routine.returns).0,
        proargtypes: OidVector = array(Type::OidVector, routine.parameters.iter().map(|&ty| in_signature(ty).0)),
        proallargtypes: OID_ARRAY = NULL,
        proargmodes: CHAR_ARRAY = NULL,
        proargnames: TEXT_ARRAY = NULL,
        proargdefaults: NodeTree = NULL,
        protrftypes: OID_ARRAY = NULL,
        prosrc: Text = &routine.name,
        probin: Text = NULL,
        prosqlbody: NodeTree = NULL,
        proconfig: TEXT_ARRAY = NULL,
        proacl: ACL = NULL,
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
    for () in [()] => {
        oid: Oid = INTERNAL_LANGUAGE,
        lanname: Name = "internal",
        lanowner: Oid = RoleId::BOOTSTRAP,
        lanispl: Bool = false,
        lanpltrusted: Bool = false,
        lanplcallfoid: Oid = NO_OID,
        laninline: Oid = NO_OID,
        lanvalidator: Oid = NO_OID,
        lanacl: ACL = NULL,
    }
);
