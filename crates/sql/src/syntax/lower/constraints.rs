//! Checks, keys and foreign keys, of a table or of one column.

use grammar::raw::{self, ConstrType};
use model::catalog::{ForeignKeyOptions, Key, KeyKind, ReferentialAction, Timing};
use model::{Result, SqlError};

use super::{Lowering, malformed, non_empty, relation_name, required, strings};
use crate::command::{ConstraintDefinition, ConstraintRule};
use crate::refusal::refuse;
use crate::syntax::syntax_error;

impl Lowering<'_> {
    /// `column` is the one in whose definition it stands, if any. The options of a key's index change no answer.
    pub(super) fn constraint(&mut self, given: &raw::Constraint, column: Option<&str>) -> Result<ConstraintDefinition> {
        refuse(given.without_overlaps || given.fk_with_period || given.pk_with_period, "a key over a period")?;
        let columns = |listed| column.map_or_else(|| strings(listed), |column| Ok(vec![column.to_owned()]));
        let timing = match given.deferrable {
            _ if given.initdeferred => Timing::Deferred,
            true => Timing::Deferrable,
            false => Timing::Immediate,
        };
        let key = |kind| {
            let key = Key { kind, nulls_are_equal: given.nulls_not_distinct, timing };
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
            ConstrType::ConstrForeign => ConstraintRule::Foreign {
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
                is_unvalidated: given.skip_validation,
            },
            ConstrType::ConstrExclusion => {
                return Err(SqlError::unsupported("EXCLUDE").hint("Leave the constraint out."));
            }
            ConstrType::ConstrGenerated => return Err(SqlError::unsupported("a generated column")),
            _ => return Err(SqlError::unsupported("this form of constraint")),
        };
        Ok(ConstraintDefinition { name: non_empty(&given.conname), rule })
    }
}

/// In a column's definition, DEFERRABLE and its kin are items of their own, which apply to the constraint before them.
pub(super) fn set_timing(constraint: Option<&mut ConstraintDefinition>, clause: ConstrType) -> Result<()> {
    let timing = match constraint.map(|constraint| &mut constraint.rule) {
        Some(ConstraintRule::Key(_, key)) => &mut key.timing,
        Some(ConstraintRule::Foreign { options, .. }) => &mut options.timing,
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
