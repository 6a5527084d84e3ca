//! CREATE, ALTER and DROP.

use grammar::raw::{self, AlterTableType, ConstrType, Node, ObjectType, OnCommitAction};
use model::catalog::{Key, KeyKind, Timing};
use model::{Result, SqlError};

use super::constraints::{alter_constraint, has_hint_option, set_enforced, set_timing};
use super::policies::{self, view_options};
use super::roles::role_name;
use super::routines::{is_routine, routine_name};
use super::{
    Kind, Lowering, contents, items, kind, malformed, non_empty, relation_name, required, sequences, string, strings,
};
use crate::ast::Query;
use crate::command::{
    Alteration, ColumnDefinition, Command, CreateTable, CreateView, Including, ObjectKind, RoleCommand, TableContent,
    TableElement,
};
use crate::database_command::DatabaseAction;
use crate::refusal::refuse;
use crate::routine_command::RoutineAlteration;
use crate::syntax::syntax_error;
use crate::type_name::{check_collatable, check_collation, column_collation, resolve_if_built_in};

impl Lowering<'_> {
    pub(super) fn object_kind(&self, kind: ObjectType) -> Result<ObjectKind> {
        match kind {
            ObjectType::ObjectTable => Ok(ObjectKind::Table),
            ObjectType::ObjectView => Ok(ObjectKind::View),
            ObjectType::ObjectMatview => Ok(ObjectKind::MaterializedView),
            ObjectType::ObjectSequence => Ok(ObjectKind::Sequence),
            ObjectType::ObjectSchema => Ok(ObjectKind::Schema),
            _ => Err(self.unsupported_statement()),
        }
    }

    pub(super) fn drop_objects(&self, drop: &raw::DropStmt) -> Result<Command> {
        let names = || drop.objects.iter().map(|name| strings(items(name))).collect::<Result<_>>();
        if drop.remove_type() == ObjectType::ObjectIndex {
            let cascade = drop.behavior() == raw::DropBehavior::DropCascade;
            return Ok(Command::DropIndex { names: names()?, if_exists: drop.missing_ok, cascade });
        }
        if drop.remove_type() == ObjectType::ObjectPolicy {
            return policies::drop(drop);
        }
        if is_routine(drop.remove_type()) {
            return Ok(Command::DropRoutines {
                names: drop.objects.iter().map(|name| routine_name(drop.remove_type(), name)).collect::<Result<_>>()?,
                if_exists: drop.missing_ok,
                cascade: drop.behavior() == raw::DropBehavior::DropCascade,
            });
        }
        Ok(Command::Drop {
            kind: self.object_kind(drop.remove_type())?,
            names: names()?,
            if_exists: drop.missing_ok,
            cascade: drop.behavior() == raw::DropBehavior::DropCascade,
        })
    }

    pub(super) fn create_view(&mut self, view: &raw::ViewStmt) -> Result<Command> {
        refuse(view.with_check_option() != raw::ViewCheckOption::NoCheckOption, "WITH CHECK OPTION")?;
        let relation = required(&view.view)?;
        let name_position = self.text.position_at(relation.location);
        refuse(self.text.has_words(name_position - 2, "recursive"), "CREATE RECURSIVE VIEW")?;
        Ok(Command::CreateView(CreateView {
            name: relation_name(relation),
            temporary: is_temporary(relation),
            replace: view.replace,
            options: view_options(&view.options, false)?,
            column_names: strings(&view.aliases)?,
            query: Box::new(self.query_within("a view", required(&view.query)?)?),
        }))
    }

    pub(super) fn create_table(&mut self, create: &raw::CreateStmt) -> Result<Command> {
        refuse(!create.inh_relations.is_empty(), "CREATE TABLE ... INHERITS")?;
        refuse(create.of_typename.is_some(), "CREATE TABLE ... OF")?;
        check_storage(&create.access_method, &create.tablespacename)?;
        let elements = self.each(&create.table_elts, |lowering, element| lowering.table_element(element))?;
        self.table(
            required(&create.relation)?,
            create.oncommit(),
            create.if_not_exists,
            TableContent::Elements(elements),
        )
    }

    pub(super) fn create_table_as(&mut self, create: &raw::CreateTableAsStmt) -> Result<Command> {
        self.object_kind(create.objtype())?;
        let query = required(&create.query)?;
        refuse(matches!(kind(query)?, Kind::ExecuteStmt(_)), "CREATE TABLE AS EXECUTE")?;
        let query = self.query(query)?;
        Ok(match self.table_from_query(required(&create.into)?, query, create.if_not_exists)? {
            Command::CreateTable(view) if create.objtype() == ObjectType::ObjectMatview => {
                Command::CreateMaterializedView(view)
            }
            table => table,
        })
    }

    pub(super) fn table_from_query(
        &mut self,
        into: &raw::IntoClause,
        query: Query,
        if_not_exists: bool,
    ) -> Result<Command> {
        check_storage(&into.access_method, &into.table_space_name)?;
        let column_names = strings(&into.col_names)?;
        let content = TableContent::Query { column_names, query: Box::new(query), with_data: !into.skip_data };
        self.table(required(&into.rel)?, into.on_commit(), if_not_exists, content)
    }

    fn table(
        &mut self,
        relation: &raw::RangeVar,
        on_commit: OnCommitAction,
        if_not_exists: bool,
        content: TableContent,
    ) -> Result<Command> {
        refuse(on_commit == OnCommitAction::OncommitDeleteRows, "CREATE TABLE ... ON COMMIT DELETE ROWS")?;
        if relation.relpersistence == "u" && relation.schemaname == "pg_temp" {
            let message = "only temporary relations may be created in temporary schemas";
            return Err(SqlError::new(model::SqlState::INVALID_TABLE_DEFINITION, message));
        }
        Ok(Command::CreateTable(CreateTable {
            position: self.position_at(relation.location),
            name: relation_name(relation),
            temporary: is_temporary(relation),
            unlogged: relation.relpersistence == "u",
            if_not_exists,
            drops_at_commit: on_commit == OnCommitAction::OncommitDrop,
            content,
            distribution: self.extensions.distribution.take(),
        }))
    }

    fn table_element(&mut self, element: &Node) -> Result<TableElement> {
        const LIKE_COMMENTS: u32 = 1;
        const LIKE_CONSTRAINTS: u32 = 1 << 2;
        const LIKE_DEFAULTS: u32 = 1 << 3;
        const LIKE_GENERATED: u32 = 1 << 4;
        const LIKE_IDENTITY: u32 = 1 << 5;
        const LIKE_INDEXES: u32 = 1 << 6;
        Ok(match kind(element)? {
            Kind::ColumnDef(column) => TableElement::Column(self.column_definition(column)?),
            Kind::Constraint(constraint) => TableElement::Constraint(self.constraint(constraint, None)?),
            Kind::TableLikeClause(like) => {
                let including = Including {
                    comments: like.options & LIKE_COMMENTS != 0,
                    defaults: like.options & LIKE_DEFAULTS != 0,
                    constraints: like.options & LIKE_CONSTRAINTS != 0,
                    generated: like.options & LIKE_GENERATED != 0,
                    identity: like.options & LIKE_IDENTITY != 0,
                    indexes: like.options & LIKE_INDEXES != 0,
                };
                let model = required(&like.relation)?;
                TableElement::Like(relation_name(model), including, self.position_at(model.location))
            }
            _ => return Err(malformed()),
        })
    }

    pub(super) fn column_definition(&mut self, definition: &raw::ColumnDef) -> Result<ColumnDefinition> {
        refuse(!definition.compression.is_empty(), "COMPRESSION")?;
        refuse(!definition.storage_name.is_empty(), "STORAGE")?;
        refuse(!definition.fdwoptions.is_empty(), "OPTIONS")?;
        let name = definition.colname.clone();
        let mut written = self.located_type(required(&definition.type_name)?)?;
        let sequence = sequences::take_serial(&mut written)?;
        let built_in = resolve_if_built_in(&written)?;
        let (ty, second_digits) =
            built_in.as_ref().map_or((model::Type::Unknown, None), |it| (it.ty, it.second_digits));
        let mut collation = model::Collation::Default;
        if let Some(collate) = &definition.coll_clause {
            let name = strings(&collate.collname)?;
            check_collation(&name)?;
            check_collatable(ty)?;
            collation = column_collation(name.last().map_or("", String::as_str))?;
        }
        let constraints = Vec::new();
        let mut column = ColumnDefinition {
            name,
            user_type: built_in.is_none().then_some(written),
            ty,
            second_digits,
            collation,
            not_null: false,
            default: None,
            generated: None,
            sequence,
            constraints,
        };
        let mut nullable = false;
        for constraint in &definition.constraints {
            let constraint = contents!(constraint, Constraint)?;
            let position = self.position_at(constraint.location);
            let conflict =
                |problem| Err(syntax_error(format!("{problem} for column \"{}\"", definition.colname)).at(position));
            match constraint.contype() {
                ConstrType::ConstrNotnull => column.not_null = true,
                ConstrType::ConstrNull => nullable = true,
                ConstrType::ConstrDefault | ConstrType::ConstrIdentity | ConstrType::ConstrGenerated
                    if column.default.is_some() || column.sequence.is_some() || column.generated.is_some() =>
                {
                    return conflict("multiple default values specified");
                }
                ConstrType::ConstrDefault => column.default = Some(self.expr(required(&constraint.raw_expr)?)?),
                // One that is VIRTUAL is stored all the same.
                ConstrType::ConstrGenerated => column.generated = Some(self.expr(required(&constraint.raw_expr)?)?),
                ConstrType::ConstrIdentity => column.sequence = Some(sequences::identity(constraint)?),
                clause @ (ConstrType::ConstrAttrDeferrable
                | ConstrType::ConstrAttrNotDeferrable
                | ConstrType::ConstrAttrDeferred
                | ConstrType::ConstrAttrImmediate) => set_timing(column.constraints.last_mut(), clause)?,
                ConstrType::ConstrAttrEnforced => set_enforced(column.constraints.last_mut(), true)?,
                ConstrType::ConstrAttrNotEnforced => set_enforced(column.constraints.last_mut(), false)?,
                _ => column.constraints.push(self.constraint(constraint, Some(&definition.colname))?),
            }
            if nullable && (column.not_null || column.sequence.is_some()) {
                return conflict("conflicting NULL/NOT NULL declarations");
            }
        }
        column.not_null |= column.sequence.is_some();
        Ok(column)
    }

    /// Only one over plain columns. Its method and its orders are not kept, since every index is a Bloom filter.
    pub(super) fn create_index(&mut self, index: &raw::IndexStmt) -> Result<Command> {
        let is_hint = !self.extensions.key_hints.is_empty();
        refuse(!index.index_including_params.is_empty(), "CREATE INDEX ... INCLUDE")?;
        let has_other_options =
            super::options(&index.options)?.iter().any(|(name, _)| *name != "enforced" || !index.unique);
        refuse(has_other_options, "CREATE INDEX ... WITH")?;
        let is_enforced = (is_hint || has_hint_option(&index.options)?).then_some(false);
        refuse(!index.table_space.is_empty(), "CREATE INDEX ... TABLESPACE")?;
        let column = |node: &Node| {
            non_empty(&contents!(node, IndexElem)?.name)
                .ok_or_else(|| SqlError::unsupported("an index on an expression"))
        };
        let columns = index.index_params.iter().map(column).collect::<Result<_>>()?;
        let key = Key {
            kind: KeyKind::Index,
            nulls_are_equal: index.nulls_not_distinct,
            timing: Timing::Immediate,
            is_enforced,
        };
        Ok(Command::CreateIndex {
            name: non_empty(&index.idxname),
            if_not_exists: index.if_not_exists,
            table: relation_name(required(&index.relation)?),
            columns,
            key: index.unique.then_some(key),
            method: index.access_method.parse().unwrap_or_default(),
            predicate: self.optional_expr(&index.where_clause)?,
        })
    }

    pub(super) fn alter_table(&mut self, alter: &raw::AlterTableStmt) -> Result<Command> {
        let kind = self.object_kind(alter.objtype())?;
        let actions = match self.extensions.reorganize {
            // The grammar was given only a stand-in for Greenplum's clause.
            Some(reorganize) => {
                refuse(alter.cmds.len() > 1, "SET DISTRIBUTED or REORGANIZE among other changes")?;
                vec![Alteration::Redistribute { distribution: self.extensions.distribution.take(), reorganize }]
            }
            None => {
                self.each(&alter.cmds, |lowering, action| lowering.alteration(contents!(action, AlterTableCmd)?))?
            }
        };
        Ok(Command::Alter {
            kind,
            name: relation_name(required(&alter.relation)?),
            if_exists: alter.missing_ok,
            only: !required(&alter.relation)?.inh,
            actions,
        })
    }

    fn alteration(&mut self, action: &raw::AlterTableCmd) -> Result<Alteration> {
        let name = action.name.clone();
        Ok(match action.subtype() {
            AlterTableType::AtAddColumn => {
                let column = self.column_definition(contents!(required(&action.def)?, ColumnDef)?)?;
                Alteration::AddColumn { column, if_not_exists: action.missing_ok }
            }
            AlterTableType::AtDropColumn => {
                let cascade = action.behavior() == raw::DropBehavior::DropCascade;
                Alteration::DropColumn { name, if_exists: action.missing_ok, cascade }
            }
            AlterTableType::AtColumnDefault => {
                Alteration::SetDefault { column: name, default: self.optional_expr(&action.def)? }
            }
            AlterTableType::AtDropNotNull => Alteration::DropNotNull(name),
            AlterTableType::AtDropConstraint => {
                let cascade = action.behavior() == raw::DropBehavior::DropCascade;
                Alteration::DropConstraint { name, if_exists: action.missing_ok, cascade }
            }
            AlterTableType::AtClusterOn => Alteration::ClusterOn(Some(name)),
            AlterTableType::AtDropCluster => Alteration::ClusterOn(None),
            AlterTableType::AtChangeOwner => Alteration::Owner(role_name(required(&action.newowner)?)?),
            AlterTableType::AtAddConstraint => {
                Alteration::AddConstraint(self.constraint(contents!(required(&action.def)?, Constraint)?, None)?)
            }
            AlterTableType::AtValidateConstraint => Alteration::ValidateConstraint(name),
            AlterTableType::AtAlterConstraint => {
                alter_constraint(contents!(required(&action.def)?, AtalterConstraint)?)?
            }
            AlterTableType::AtSetNotNull => Alteration::SetNotNull(name),
            AlterTableType::AtAlterColumnType => {
                let definition = contents!(required(&action.def)?, ColumnDef)?;
                let using = self.optional_expr(&definition.raw_default)?;
                let definition = self.column_definition(definition)?;
                if definition.sequence.is_some() {
                    return Err(SqlError::new(model::SqlState::UNDEFINED_OBJECT, "type \"serial\" does not exist"));
                }
                Alteration::SetType { column: name, definition, using }
            }
            AlterTableType::AtDropExpression => {
                Alteration::DropExpression { column: name, if_exists: action.missing_ok }
            }
            AlterTableType::AtAddIdentity => {
                Alteration::AddIdentity(name, sequences::identity(contents!(required(&action.def)?, Constraint)?)?)
            }
            AlterTableType::AtSetIdentity => {
                Alteration::SetIdentity(name, sequences::column_sequence(items(required(&action.def)?))?)
            }
            AlterTableType::AtDropIdentity => Alteration::DropIdentity { column: name, if_exists: action.missing_ok },
            AlterTableType::AtEnableRowSecurity => Alteration::EnableRowSecurity(true),
            AlterTableType::AtDisableRowSecurity => Alteration::EnableRowSecurity(false),
            AlterTableType::AtForceRowSecurity => Alteration::ForceRowSecurity(true),
            AlterTableType::AtNoForceRowSecurity => Alteration::ForceRowSecurity(false),
            kind @ (AlterTableType::AtSetRelOptions | AlterTableType::AtResetRelOptions)
                if let given = items(required(&action.def)?)
                    && super::options(given)?.iter().any(|(name, _)| name.starts_with("security_")) =>
            {
                Alteration::ViewOptions(view_options(given, kind == AlterTableType::AtResetRelOptions)?)
            }
            AlterTableType::AtSetRelOptions
                if let [("file_log_of", Some(table))] = super::options(items(required(&action.def)?))?[..] =>
            {
                // The grammar takes a name without quotes for a type.
                Alteration::FileLogOf(Some(match kind(table)? {
                    Kind::TypeName(name) => strings(&name.names)?
                        .iter()
                        .map(|part| expr::quote_identifier(part))
                        .collect::<Vec<_>>()
                        .join("."),
                    _ => super::value_text(table)?,
                }))
            }
            AlterTableType::AtResetRelOptions
                if let [("file_log_of", None)] = super::options(items(required(&action.def)?))?[..] =>
            {
                Alteration::FileLogOf(None)
            }
            _ => return Err(SqlError::unsupported("this form of ALTER TABLE")),
        })
    }

    pub(super) fn rename(&self, rename: &raw::RenameStmt) -> Result<Command> {
        let old = rename.subname.clone();
        let new = rename.newname.clone();
        let (kind, action) = match rename.rename_type() {
            ObjectType::ObjectPolicy => return policies::rename(rename),
            ObjectType::ObjectDatabase => return Ok(Command::Database(old, DatabaseAction::Rename(new))),
            ObjectType::ObjectRole => return Ok(Command::Role(RoleCommand::Rename { old, new })),
            kind if is_routine(kind) => {
                let name = routine_name(kind, required(&rename.object)?)?;
                return Ok(Command::AlterRoutine(name, RoutineAlteration::Rename(new)));
            }
            ObjectType::ObjectSchema => return Ok(Command::RenameSchema { old, new }),
            ObjectType::ObjectTabconstraint => (ObjectType::ObjectTable, Alteration::RenameConstraint { old, new }),
            ObjectType::ObjectColumn => (rename.relation_type(), Alteration::RenameColumn { old, new }),
            kind => (kind, Alteration::Rename(new)),
        };
        self.alter_once(kind, &rename.relation, rename.missing_ok, action)
    }

    pub(super) fn set_schema(&self, alter: &raw::AlterObjectSchemaStmt) -> Result<Command> {
        if is_routine(alter.object_type()) {
            let name = routine_name(alter.object_type(), required(&alter.object)?)?;
            return Ok(Command::AlterRoutine(name, RoutineAlteration::SetSchema(alter.newschema.clone())));
        }
        let action = Alteration::SetSchema(alter.newschema.clone());
        self.alter_once(alter.object_type(), &alter.relation, alter.missing_ok, action)
    }

    fn alter_once(
        &self,
        kind: ObjectType,
        relation: &Option<raw::RangeVar>,
        if_exists: bool,
        action: Alteration,
    ) -> Result<Command> {
        let kind = self.object_kind(kind)?;
        let relation = required(relation)?;
        Ok(Command::Alter {
            kind,
            name: relation_name(relation),
            if_exists,
            only: !relation.inh,
            actions: vec![action],
        })
    }

    /// The owner of a table or view is set by an action of ALTER TABLE instead.
    pub(super) fn set_owner(&self, alter: &raw::AlterOwnerStmt) -> Result<Command> {
        if is_routine(alter.object_type()) {
            let name = routine_name(alter.object_type(), required(&alter.object)?)?;
            return Ok(Command::GiveRoutine(name, role_name(required(&alter.newowner)?)?));
        }
        if alter.object_type() == ObjectType::ObjectDatabase {
            let action = DatabaseAction::Give(role_name(required(&alter.newowner)?)?);
            return Ok(Command::Database(string(required(&alter.object)?)?, action));
        }
        if alter.object_type() != ObjectType::ObjectSchema {
            return Err(self.unsupported_statement());
        }
        Ok(Command::GiveSchema {
            name: string(required(&alter.object)?)?,
            owner: role_name(required(&alter.newowner)?)?,
        })
    }
}

fn is_temporary(relation: &raw::RangeVar) -> bool {
    relation.relpersistence == "t"
}

fn check_storage(access_method: &str, tablespace: &str) -> Result<()> {
    refuse(!["", "heap", "ao_row", "ao_column"].contains(&access_method), "this access method")?;
    refuse(!tablespace.is_empty(), "CREATE TABLE ... TABLESPACE")
}
