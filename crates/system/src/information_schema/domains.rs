//! The users' domains. Anyone may use any, so all are shown.

use model::Type;
use model::catalog::{TableColumn, UserType};

use super::relations::{digits, maximum_length, octet_length, second_digits, underlying_type};
use super::{System, yes_or_no};
use crate::pg_catalog::spell_type;
use crate::{Module, NULL, Snapshot, relation};

pub const MODULE: Module<Snapshot> = Module { relations: &[DOMAINS, DOMAIN_CONSTRAINTS], functions: &[] };

/// Another domain as its base is shown as an enum is: by its name alone.
fn with_base(ty: &UserType) -> Option<(&UserType, &TableColumn, Type)> {
    let value = &ty.as_domain()?.value;
    Some((ty, value, value.domain.map_or(value.ty, Type::Enum)))
}

const DOMAINS: System = relation!(information_schema.domains(13101), |snapshot|
    for &(domain, value, base) in snapshot.catalog.user_types().filter_map(|ty| with_base(ty)) => {
        domain_catalog: Name = &snapshot.asker.database,
        domain_schema: Name = &domain.name.schema,
        domain_name: Name = &domain.name.name,
        data_type: Varchar(None) = base.enum_id().map_or_else(|| spell_type(base, None), |_| "USER-DEFINED".to_owned()),
        character_maximum_length: Int4 = maximum_length(base),
        character_octet_length: Int4 = octet_length(base),
        character_set_catalog: Name = NULL,
        character_set_schema: Name = NULL,
        character_set_name: Name = NULL,
        collation_catalog: Name = NULL,
        collation_schema: Name = NULL,
        collation_name: Name = NULL,
        numeric_precision: Int4 = digits(base).precision,
        numeric_precision_radix: Int4 = digits(base).radix,
        numeric_scale: Int4 = digits(base).scale,
        datetime_precision: Int4 = second_digits(base, value.second_digits),
        interval_type: Varchar(None) = NULL,
        interval_precision: Int4 = NULL,
        domain_default: Varchar(None) = snapshot.domain_default(domain),
        udt_catalog: Name = &snapshot.asker.database,
        udt_schema: Name = underlying_type(snapshot, base).schema,
        udt_name: Name = underlying_type(snapshot, base).name,
        scope_catalog: Name = NULL,
        scope_schema: Name = NULL,
        scope_name: Name = NULL,
        maximum_cardinality: Int4 = NULL,
        dtd_identifier: Name = "1",
    }
);

const DOMAIN_CONSTRAINTS: System = relation!(information_schema.domain_constraints(13150), |snapshot|
    for &(domain, check) in snapshot.domain_checks() => {
        constraint_catalog: Name = &snapshot.asker.database,
        constraint_schema: Name = &domain.name.schema,
        constraint_name: Name = &check.name,
        domain_catalog: Name = &snapshot.asker.database,
        domain_schema: Name = &domain.name.schema,
        domain_name: Name = &domain.name.name,
        is_deferrable: Varchar(None) = yes_or_no(false),
        initially_deferred: Varchar(None) = yes_or_no(false),
    }
);
