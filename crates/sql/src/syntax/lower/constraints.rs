//! Checks, keys and foreign keys, of a table or of one column.

use grammar::raw::{self, ConstrType};
use model::catalog::{ForeignKeyOptions, Key, KeyKind, ReferentialAction, Timing};
use model::{Result, SqlError};

use super::utility::option_values;
use super::{Lowering, malformed, non_empty, relation_name, required, strings};
use crate::command::{Alteration, ConstraintDefinition, ConstraintRule, ForeignKeyDefinition};
use crate::refusal::refuse;
use crate::syntax::syntax_error;

impl Lowering<'_> {
    /// `column` is the one in whose definition it stands, if any. Of the options of a key's index, only `enforced` counts.
    pub(super) fn constraint(&mut self, given: &raw::Constraint, column: Option<&str>) -> Result<ConstraintDefinition> {
        refuse(given.without_overlaps || given.fk_with_period || given.pk_with_period, "a key over a period")?;
        let columns = |listed| column.map_or_else(|| strings(listed), |column| Ok(vec![column.to_owned()]));
        let timing = timing(given.deferrable, given.initdeferred);
        let is_hint = self.extensions.key_hints.contains(&given.location) || has_hint_option(&given.options)?;
        let is_enforced = is_hint.then_some(false);
        let key = |kind| {
            let key = Key { kind, nulls_are_equal: given.nulls_not_distinct, timing, is_enforced };
            match non_empty(&given.indexname) {
                Some(index) => Ok(ConstraintRule::KeyUsingIndex(index, key)),
                None => columns(&given.keys).map(|columns| ConstraintRule::Key(columns, key)),
            }
        };
        let action = |letter: &str| {
            ReferentialAction::ALL.into_iter().find(|action| letter.starts_with(action.letter())).ok_or_else(malformed)
        };
        let rule = match given.contype() {
            ConstrType::ConstrCheck if given.is_enforced => ConstraintRule::Check {
                condition: self.expr(required(&given.raw_expr)?)?,
                is_unvalidated: given.skip_validation,
                is_uninherited: given.is_no_inherit,
            },
            ConstrType::ConstrPrimary => key(KeyKind::Primary)?,
            ConstrType::ConstrUnique => key(KeyKind::Unique)?,
            ConstrType::ConstrForeign => ConstraintRule::Foreign(ForeignKeyDefinition {
                columns: columns(&given.fk_attrs)?,
                table: relation_name(required(&given.pktable)?),
                referenced: strings(&given.pk_attrs)?,
                options: ForeignKeyOptions {
                    is_match_full: given.fk_matchtype == "f",
                    on_update: action(&given.fk_upd_action)?,
                    on_delete: action(&given.fk_del_action)?,
                    timing,
                },
                set_on_delete: strings(&given.fk_del_set_cols)?,
                // The grammar takes NOT ENFORCED to imply NOT VALID.
                is_unvalidated: given.skip_validation && (given.is_enforced || self.says_not_valid(given)),
                is_enforced: given.is_enforced,
            }),
            ConstrType::ConstrExclusion => {
                return Err(SqlError::unsupported("EXCLUDE").hint("Leave the constraint out."));
            }
            _ => return Err(SqlError::unsupported("this form of constraint")),
        };
        Ok(ConstraintDefinition { name: non_empty(&given.conname), rule, position: self.position_at(given.location) })
    }

    fn says_not_valid(&self, given: &raw::Constraint) -> bool {
        let words = self.text.siblings(self.text.position_at(given.location));
        words.take_while(|at| !self.text.tokens[*at].is_comma()).any(|at| self.text.has_words(at, "not valid"))
    }
}

fn timing(is_deferrable: bool, is_deferred: bool) -> Timing {
    match is_deferrable {
        _ if is_deferred => Timing::Deferred,
        true => Timing::Deferrable,
        false => Timing::Immediate,
    }
}

/// Whether an index has `WITH (enforced = false)`, which is how a dump spells NOT ENFORCED.
pub(super) fn has_hint_option(given: &[raw::Node]) -> Result<bool> {
    let option = option_values(given)?.into_iter().find(|(name, _)| name == "enforced");
    option.map_or(Ok(false), |(name, value)| Ok(!value.boolean(&name)?))
}

pub(super) fn alter_constraint(alter: &raw::AtAlterConstraint) -> Result<Alteration> {
    refuse(alter.alter_inheritability, "ALTER CONSTRAINT ... INHERIT")?;
    Ok(Alteration::AlterConstraint {
        name: alter.conname.clone(),
        timing: alter.alter_deferrability.then(|| timing(alter.deferrable, alter.initdeferred)),
        is_enforced: alter.alter_enforceability.then_some(alter.is_enforced),
    })
}

/// In a column's definition, ENFORCED or NOT ENFORCED applies to the constraint before it.
pub(super) fn set_enforced(constraint: Option<&mut ConstraintDefinition>, enforces: bool) -> Result<()> {
    match constraint.map(|constraint| &mut constraint.rule) {
        Some(ConstraintRule::Key(_, key)) => key.is_enforced = (!enforces).then_some(false),
        Some(ConstraintRule::Foreign(foreign)) => foreign.is_enforced = enforces,
        Some(ConstraintRule::Check { .. }) => refuse(!enforces, "a CHECK that is NOT ENFORCED")?,
        _ => return Err(syntax_error("misplaced ENFORCED or NOT ENFORCED clause")),
    }
    Ok(())
}

/// In a column's definition, DEFERRABLE and its kin are items of their own, which apply to the constraint before them.
pub(super) fn set_timing(constraint: Option<&mut ConstraintDefinition>, clause: ConstrType) -> Result<()> {
    let timing = match constraint.map(|constraint| &mut constraint.rule) {
        Some(ConstraintRule::Key(_, key)) => &mut key.timing,
        Some(ConstraintRule::Foreign(foreign)) => &mut foreign.options.timing,
        _ => return Err(syntax_error("misplaced DEFERRABLE or INITIALLY clause")),
    };
    match (clause, *timing) {
        (ConstrType::ConstrAttrDeferred, _) => *timing = Timing::Deferred,
        (ConstrType::ConstrAttrDeferrable, Timing::Immediate) => *timing = Timing::Deferrable,
        (ConstrType::ConstrAttrNotDeferrable, Timing::Deferred) => {
            return Err(syntax_error("constraint declared INITIALLY DEFERRED must be DEFERRABLE"));
        }
        _ => {}
    }
    Ok(())
}
