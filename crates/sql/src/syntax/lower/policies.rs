//! CREATE, ALTER and DROP POLICY, and the options by which a view protects its rows.

use grammar::raw::{self, Node};
use model::catalog::PolicyCommand;
use model::{Result, SqlError, SqlState};

use super::roles::role_names;
use super::{Kind, Lowering, items, kind, malformed, options, relation_name, required, strings, value_text};
use crate::command::{Command, Name, OptionValue, ViewOptions};
use crate::policy_command::{PolicyAction, PolicyClauses, PolicyStatement};

fn statement(name: &str, table: Name, action: PolicyAction) -> Command {
    Command::Policy(Box::new(PolicyStatement { name: name.to_owned(), table, action }))
}

impl Lowering<'_> {
    pub(super) fn create_policy(&mut self, create: &raw::CreatePolicyStmt) -> Result<Command> {
        let command = match create.cmd_name.as_str() {
            "all" => PolicyCommand::All,
            "select" => PolicyCommand::Select,
            "insert" => PolicyCommand::Insert,
            "update" => PolicyCommand::Update,
            "delete" => PolicyCommand::Delete,
            _ => return Err(malformed()),
        };
        let clauses = self.policy_clauses(&create.roles, &create.qual, &create.with_check)?;
        let action = PolicyAction::Create { command, is_restrictive: !create.permissive, clauses };
        Ok(statement(&create.policy_name, relation_name(required(&create.table)?), action))
    }

    pub(super) fn alter_policy(&mut self, alter: &raw::AlterPolicyStmt) -> Result<Command> {
        let clauses = self.policy_clauses(&alter.roles, &alter.qual, &alter.with_check)?;
        Ok(statement(&alter.policy_name, relation_name(required(&alter.table)?), PolicyAction::Alter(clauses)))
    }

    fn policy_clauses(
        &mut self,
        roles: &[Node],
        using: &Option<Box<Node>>,
        check: &Option<Box<Node>>,
    ) -> Result<PolicyClauses> {
        Ok(PolicyClauses {
            roles: role_names(roles)?,
            using: self.optional_expr(using)?,
            check: self.optional_expr(check)?,
        })
    }
}

pub(super) fn rename(rename: &raw::RenameStmt) -> Result<Command> {
    let table = relation_name(required(&rename.relation)?);
    Ok(statement(&rename.subname, table, PolicyAction::Rename(rename.newname.clone())))
}

pub(super) fn drop(drop: &raw::DropStmt) -> Result<Command> {
    let mut table = strings(items(drop.objects.first().ok_or_else(malformed)?))?;
    let name = table.pop().ok_or_else(malformed)?;
    Ok(statement(&name, table, PolicyAction::Drop { if_exists: drop.missing_ok }))
}

/// Those of WITH or SET or, if `resets`, of RESET.
pub(super) fn view_options(nodes: &[Node], resets: bool) -> Result<ViewOptions> {
    let invalid = |message| SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message);
    let mut given = ViewOptions::default();
    for (name, value) in options(nodes)? {
        let option = match name {
            "security_barrier" => &mut given.is_barrier,
            "security_invoker" => &mut given.is_invoker,
            "check_option" => return Err(SqlError::unsupported("WITH CHECK OPTION")),
            _ if resets => continue,
            _ => return Err(invalid(format!("unrecognized parameter \"{name}\""))),
        };
        let word = match value {
            None => "true".to_owned(),
            // The grammar takes a word such as `off` for a type.
            Some(value) if let Kind::TypeName(word) = kind(value)? => strings(&word.names)?.concat(),
            Some(value) => value_text(value)?,
        };
        let not_boolean = |_| invalid(format!("invalid value for boolean option \"{name}\": {word}"));
        if option.replace(OptionValue::One(word.clone()).boolean(name).map_err(not_boolean)? && !resets).is_some() {
            return Err(invalid(format!("parameter \"{name}\" specified more than once")));
        }
    }
    Ok(given)
}
