//! COMMENT ON. Only an owner may write a comment, and anyone may read it.

use model::catalog::{CatalogChange, Part, Relation, Subject, no_such_schema};
use model::{Result, SqlError, SqlState};

use crate::define::Definer;
use crate::relation::{no_such_relation, wrong_kind};
use crate::syntax::{Commented, ObjectKind, syntax_error};
use crate::{Statement, inherited_keys};

/// Every coordinator keeps all comments in memory.
const MAX_BYTES: usize = 64 << 10;

impl Definer<'_> {
    pub fn comment(&mut self, commented: &Commented, text: &str) -> Result<Statement> {
        if text.len() > MAX_BYTES {
            let message = format!("a comment may have at most {MAX_BYTES} bytes");
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        // As in PostgreSQL this is no error, so that an old dump can be restored into a database of another name.
        if let Commented::Database(name) = commented
            && let Err(missing) = self.catalog.database_named(name)
        {
            self.notice(missing.state, missing.message.clone());
            return Ok(self.defined("COMMENT"));
        }
        let subject = self.subject(commented)?;
        let roles = self.catalog.roles();
        match subject {
            Subject::Object(object, _) => self.require_owner(object)?,
            Subject::Role(_) if roles.is_superuser(self.user()) => {}
            Subject::Role(role) if roles.is_superuser(role) => return Err(SqlError::denied("must be superuser")),
            Subject::Role(_) if roles.can_create_roles(self.user()) => {}
            Subject::Role(_) => return Err(SqlError::denied("must have CREATEROLE privilege")),
        }
        self.change(CatalogChange::Comment(subject, (!text.is_empty()).then(|| text.into())))?;
        if let (Subject::Object(id, Part::Constraint(constraint)), "") = (subject, text)
            && self.catalog.get(id).is_some()
        {
            self.drop_copy_of_check(id, constraint)?;
        }
        Ok(self.defined("COMMENT"))
    }

    fn subject(&mut self, commented: &Commented) -> Result<Subject> {
        let relation = |name: &[String]| self.find_relation(name)?.ok_or_else(|| no_such_relation(name));
        let missing = |state, part: &str, relation: &Relation| {
            SqlError::new(state, format!("{part} \"{}\" does not exist", relation.name().name))
        };
        Ok(match commented {
            Commented::Database(name) => Subject::Object(self.catalog.database_named(name)?.id, Part::Whole),
            Commented::Routine(name) => Subject::Object(self.find_routine(name)?.id, Part::Whole),
            Commented::Type(reference) => Subject::Object(self.referenced_type(reference)?, Part::Whole),
            Commented::DomainConstraint { name, domain } => {
                let id = self.referenced_type(domain)?;
                let found =
                    self.catalog.user_type(id).and_then(|ty| ty.checks().iter().find(|check| check.name == *name));
                let message = || format!("constraint \"{name}\" for domain {} does not exist", domain.name.join("."));
                Subject::Object(
                    id,
                    Part::Constraint(found.ok_or_else(|| SqlError::new(SqlState::UNDEFINED_OBJECT, message()))?.id),
                )
            }
            Commented::Role(name) => Subject::Role(self.catalog.roles().named(name)?.id),
            Commented::Object(ObjectKind::Schema, name) => {
                Subject::Object(self.catalog.schema_id(&name[0]).ok_or_else(|| no_such_schema(&name[0]))?, Part::Whole)
            }
            Commented::Object(kind, name) => match relation(name)? {
                found if found.noun() == kind.noun() => Subject::Object(found.id(), Part::Whole),
                other => return Err(wrong_kind(other.name(), kind.noun())),
            },
            Commented::Column(name) => {
                let Some((name, table @ [_, ..])) = name.split_last() else {
                    return Err(syntax_error("column name must be qualified"));
                };
                let relation = relation(table)?;
                let column = relation.columns().iter().find(|column| column.name == *name);
                let missing =
                    || missing(SqlState::UNDEFINED_COLUMN, &format!("column \"{name}\" of relation"), &relation);
                Subject::Object(relation.id(), Part::Column(column.ok_or_else(missing)?.number))
            }
            Commented::Policy { name, table } => {
                let relation = relation(table)?;
                let found = self.catalog.policies_of(relation.id()).iter().find(|policy| policy.name == *name);
                let missing =
                    || missing(SqlState::UNDEFINED_OBJECT, &format!("policy \"{name}\" for table"), &relation);
                Subject::Object(relation.id(), Part::Policy(found.ok_or_else(missing)?.id))
            }
            Commented::Constraint { name, table } => {
                let mut relation = relation(table)?;
                if relation.as_partition().is_some() {
                    self.copy_inherited_check(relation.id(), name)?;
                    relation = self.catalog.get(relation.id()).cloned().unwrap_or(relation);
                }
                let found = relation.constraints().find(|constraint| constraint.name() == name);
                if let Some(key) = inherited_keys(&self.catalog, relation.id()).iter().find(|key| key.name == *name) {
                    return Ok(Subject::Object(relation.id(), Part::Constraint(key.id)));
                }
                let missing =
                    || missing(SqlState::UNDEFINED_OBJECT, &format!("constraint \"{name}\" for table"), &relation);
                Subject::Object(relation.id(), Part::Constraint(found.ok_or_else(missing)?.id()))
            }
        })
    }
}
