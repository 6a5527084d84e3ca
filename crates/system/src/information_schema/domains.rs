//! The users' domains. Anyone may use any, so all are shown.

use super::relations::{data_type, digits, maximum_length, octet_length, second_digits, underlying_type};
use super::{System, yes_or_no};
use crate::pg_catalog::spell_type;
use crate::{Module, NULL, Snapshot, relation};

pub const MODULE: Module<Snapshot> = Module { relations: &[DOMAINS, DOMAIN_CONSTRAINTS], functions: &[] };

const DOMAINS: System = relation!(information_schema.domains(13101), |snapshot|
    for &(domain, value) in snapshot.catalog.user_types().filter_map(|ty| Some((ty, &ty.as_domain()?.value))) => {
        domain_catalog: Name = &snapshot.asker.database,
        domain_schema: Name = &domain.name.schema,
        domain_name: Name = &domain.name.name,
        data_type: Varchar(None) = match value.ty.enum_id() {
            Some(_) => data_type(value.ty),
            None => spell_type(value.ty, None),
        },
        character_maximum_length: Int4 = maximum_length(value.ty),
        character_octet_length: Int4 = octet_length(value.ty),
        character_set_catalog: Name = NULL,
        character_set_schema: Name = NULL,
        character_set_name: Name = NULL,
        collation_catalog: Name = NULL,
        collation_schema: Name = NULL,
        collation_name: Name = NULL,
        numeric_precision: Int4 = digits(value.ty).precision,
        numeric_precision_radix: Int4 = digits(value.ty).radix,
        numeric_scale: Int4 = digits(value.ty).scale,
        datetime_precision: Int4 = second_digits(value.ty, value.second_digits),
        interval_type: Varchar(None) = NULL,
        interval_precision: Int4 = NULL,
        domain_default: Varchar(None) = snapshot.domain_default(domain),
        udt_catalog: Name = &snapshot.asker.database,
        udt_schema: Name = underlying_type(snapshot, value.ty).schema,
        udt_name: Name = underlying_type(snapshot, value.ty).name,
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
