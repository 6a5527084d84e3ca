//! The users' domains and enums: their names, their labels, and what they depend on.

use model::catalog::{CheckConstraint, Definition, QualifiedName, UserType, with_type_names};
use model::{ObjectId, oids};

use super::constraints::PG_CONSTRAINT;
use super::names::spell_name;
use super::relations::{Address, PG_NAMESPACE, address_of};
use super::types::PG_TYPE;
use crate::{Module, Snapshot, relation};

pub const MODULE: Module<Snapshot> = Module {
    relations: &[relation!(pg_catalog.pg_enum(3501), |snapshot|
        for &(ty, (label, order)) in snapshot.catalog.user_types().flat_map(|ty| ty.labels().iter().zip(1..).map(move |it| (ty, it))) => {
            // Nothing refers to a label by its oid, so the catalog keeps none.
            oid: Oid = ty.id.0.rotate_left(u16::BITS - 3) ^ order,
            enumtypid: Oid = ty.id,
            enumsortorder: Float4 = f64::from(order),
            enumlabel: Name = &label.text,
        }
    )],
    functions: &[],
};

impl Snapshot {
    /// The type that has this oid, or whose arrays have, and whether it is the latter.
    pub(crate) fn user_type(&self, oid: u32) -> Option<(&UserType, bool)> {
        let ty = self.catalog.user_type(ObjectId(oid % oids::ARRAY_OFFSET))?;
        let is_array = oid != ty.id.0;
        (!is_array || ty.as_domain().is_none()).then_some((ty, is_array))
    }

    /// The first that a name finds in these schemas, unless a relation's row type comes before it.
    pub(crate) fn user_type_in<'s>(&self, schemas: impl Iterator<Item = &'s str>, name: &str) -> Option<&UserType> {
        let names = schemas.map(|schema| QualifiedName { schema: schema.to_owned(), name: name.to_owned() });
        let mut unhidden = names.take_while(|name| self.relation_named(name).is_none());
        unhidden.find_map(|name| self.catalog.user_type_named(&name)).map(|ty| &**ty)
    }

    pub(crate) fn is_type_visible(&self, ty: &UserType) -> bool {
        let found = || self.user_type_in(self.search_path(true), &ty.name.name);
        !sql::is_built_in_type(&ty.name.name) && found().is_some_and(|found| found.id == ty.id)
    }

    /// Spells the users' types in what a type or a signature was displayed as.
    pub(crate) fn with_type_names(&self, displayed: impl ToString) -> String {
        let name_of = |id| self.catalog.user_type(id).map(|ty| spell_name(&ty.name, self.is_type_visible(ty)));
        with_type_names(&displayed.to_string(), name_of)
    }

    pub(crate) fn domain_checks(&self) -> impl Iterator<Item = (&UserType, &CheckConstraint)> {
        self.catalog.user_types().flat_map(|ty| ty.checks().iter().map(move |check| (&**ty, check)))
    }

    /// A domain's default or check, as SQL.
    pub(crate) fn domain_expression(&self, definition: &Definition, is_pretty: bool) -> Option<String> {
        sql::Printer { catalog: &self.catalog, reader: self, is_pretty }.print(definition, &[]).ok()
    }

    pub(crate) fn domain_default(&self, ty: &UserType) -> Option<String> {
        self.domain_expression(ty.as_domain()?.value.default.as_ref()?, false)
    }
}

/// `pg_dump` puts a domain after all that it names.
pub(super) fn dependencies(snapshot: &Snapshot, ty: &UserType) -> Vec<(Address, Address, char)> {
    let own = (PG_TYPE.heading.id, Some(ty.id), 0);
    let mut found = vec![(own, (PG_NAMESPACE.heading.id, snapshot.schema_id(&ty.name.schema), 0), 'n')];
    let of_default = ty.as_domain().into_iter().flat_map(|domain| &domain.value.default).flat_map(Definition::objects);
    found.extend(ty.base_types().chain(of_default).filter_map(|id| Some((own, address_of(snapshot, id)?, 'n'))));
    for check in ty.checks() {
        let address = (PG_CONSTRAINT.heading.id, Some(check.id), 0);
        found.push((address, own, 'a'));
        found.extend(check.condition.objects().filter_map(|id| Some((address, address_of(snapshot, id)?, 'n'))));
    }
    found
}
