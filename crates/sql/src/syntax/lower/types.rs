//! Domains, enums and composite types.

use grammar::raw::{self, ConstrType, Node, ObjectType};
use model::{Result, SqlError};

use super::roles::role_name;
use super::{Kind, Lowering, contents, items, kind, malformed, relation_name, required, string, strings};
use crate::command::{Command, Commented};
use crate::refusal::refuse;
use crate::type_command::{TypeAlteration, TypeCommand, TypeReference};

pub(super) fn is_type(kind: ObjectType) -> bool {
    matches!(kind, ObjectType::ObjectType | ObjectType::ObjectDomain)
}

/// The grammar gives some statements a list of names, and others a type.
fn reference(object_type: ObjectType, node: &Node) -> Result<TypeReference> {
    let name = if let Kind::TypeName(name) = kind(node)? {
        refuse(!name.array_bounds.is_empty(), "this statement, of an array type,")?;
        &name.names[..]
    } else {
        items(node)
    };
    Ok(TypeReference { name: strings(name)?, is_domain: object_type != ObjectType::ObjectType })
}

pub(super) fn commented(object_type: ObjectType, object: &Node) -> Result<Commented> {
    match items(object) {
        [domain, name] if object_type == ObjectType::ObjectDomconstraint => {
            Ok(Commented::DomainConstraint { name: string(name)?, domain: reference(object_type, domain)? })
        }
        _ => reference(object_type, object).map(Commented::Type),
    }
}

impl Lowering<'_> {
    pub(super) fn type_statement(&mut self, node: &Kind) -> Result<Option<Command>> {
        let alter = |object_type, object: &Option<Box<Node>>, alteration| {
            Ok::<_, SqlError>(TypeCommand::Alter(reference(object_type, required(object)?)?, alteration))
        };
        let command = match node {
            Kind::CreateDomainStmt(create) => self.create_domain(create)?,
            Kind::AlterDomainStmt(alter) => {
                let domain = TypeReference { name: strings(&alter.type_name)?, is_domain: true };
                TypeCommand::Alter(domain, self.domain_alteration(alter)?)
            }
            Kind::CreateEnumStmt(create) => {
                TypeCommand::CreateEnum(strings(&create.type_name)?, strings(&create.vals)?)
            }
            Kind::AlterEnumStmt(alter) => self.add_label(alter)?,
            Kind::CompositeTypeStmt(create) => {
                let field =
                    |lowering: &mut Self, field: &Node| lowering.column_definition(contents!(field, ColumnDef)?);
                TypeCommand::CreateComposite(
                    relation_name(required(&create.typevar)?),
                    self.each(&create.coldeflist, field)?,
                )
            }
            Kind::RenameStmt(it) if is_type(it.rename_type()) => {
                alter(it.rename_type(), &it.object, TypeAlteration::Rename(it.newname.clone()))?
            }
            Kind::RenameStmt(it) if it.rename_type() == ObjectType::ObjectDomconstraint => {
                let rename = TypeAlteration::RenameConstraint { old: it.subname.clone(), new: it.newname.clone() };
                alter(it.rename_type(), &it.object, rename)?
            }
            Kind::AlterObjectSchemaStmt(it) if is_type(it.object_type()) => {
                alter(it.object_type(), &it.object, TypeAlteration::SetSchema(it.newschema.clone()))?
            }
            Kind::AlterOwnerStmt(it) if is_type(it.object_type()) => {
                alter(it.object_type(), &it.object, TypeAlteration::Owner(role_name(required(&it.newowner)?)?))?
            }
            Kind::DropStmt(drop) if is_type(drop.remove_type()) => TypeCommand::Drop {
                types: drop.objects.iter().map(|name| reference(drop.remove_type(), name)).collect::<Result<_>>()?,
                if_exists: drop.missing_ok,
                cascade: drop.behavior() == raw::DropBehavior::DropCascade,
            },
            _ => return Ok(None),
        };
        Ok(Some(Command::Type(Box::new(command))))
    }

    /// What follows its name is written as a column's definition is.
    fn create_domain(&mut self, create: &raw::CreateDomainStmt) -> Result<TypeCommand> {
        refuse(create.coll_clause.is_some(), "a domain with COLLATE")?;
        let value = raw::ColumnDef {
            colname: "value".to_owned(),
            type_name: create.type_name.clone(),
            constraints: create.constraints.clone(),
            ..Default::default()
        };
        Ok(TypeCommand::CreateDomain(strings(&create.domainname)?, Box::new(self.column_definition(&value)?)))
    }

    fn domain_alteration(&mut self, alter: &raw::AlterDomainStmt) -> Result<TypeAlteration> {
        Ok(match alter.subtype.as_str() {
            "T" => TypeAlteration::SetDefault(self.optional_expr(&alter.def)?),
            "N" => TypeAlteration::SetNotNull(false),
            "O" => TypeAlteration::SetNotNull(true),
            "C" => match contents!(required(&alter.def)?, Constraint)? {
                constraint if constraint.contype() == ConstrType::ConstrNotnull => TypeAlteration::SetNotNull(true),
                constraint => TypeAlteration::AddConstraint(self.constraint(constraint, None)?),
            },
            "X" => TypeAlteration::DropConstraint { name: alter.name.clone(), if_exists: alter.missing_ok },
            "V" => TypeAlteration::ValidateConstraint(alter.name.clone()),
            _ => return Err(malformed()),
        })
    }

    /// A label may be empty, so only the statement's words tell which parts it has.
    fn add_label(&self, alter: &raw::AlterEnumStmt) -> Result<TypeCommand> {
        let has_words = |words| (0..self.text.tokens.len()).any(|at| self.text.has_words(at, words));
        if has_words("rename value") {
            return Err(SqlError::unsupported("ALTER TYPE ... RENAME VALUE")
                .detail("Each stored value holds its label.")
                .hint("Add the new label beside the old one, and update the rows."));
        }
        let is_before_last = |word| {
            self.text.has_words(self.text.tokens.iter().rposition(|it| !it.is_semicolon()).unwrap_or(1) - 1, word)
        };
        let is_placed = is_before_last("before") || is_before_last("after");
        let added = TypeAlteration::AddLabel {
            text: alter.new_val.clone(),
            neighbour: is_placed.then(|| (alter.new_val_neighbor.clone(), alter.new_val_is_after)),
            if_not_exists: alter.skip_if_new_val_exists,
        };
        Ok(TypeCommand::Alter(TypeReference { name: strings(&alter.type_name)?, is_domain: false }, added))
    }
}
