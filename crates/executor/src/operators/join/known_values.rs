//! Looks each value of a dictionary up in a join's table once, instead of once for each row that has it.
//!
//! A file's dictionary, or a column of an earlier join's table, serves many batches. So the groups of its values are
//! remembered from one batch to the next, and a row then costs one load: nothing is hashed or compared.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, UInt32Array};
use memory::{Account, Reservation};
use model::copying::{look_up, positions_of};
use model::dictionary::TextDictionary;
use model::masks::{fill_nulls, mask_of};
use model::{Result, Rule};

use super::keys::NONE;
use super::spec::JoinSpec;
use crate::rowset::may_hold;

/// In place of the group of a value that has not been looked up.
const UNKNOWN: u32 = NONE - 1;
/// Groups are remembered once a dictionary has had a row for every so many of its values.
const VALUES_PER_ROW: usize = 4;
/// In a larger dictionary, a value seldom comes again.
const MAX_VALUES: usize = 1 << 17;

/// What one worker knows of the last dictionary, for one table.
pub struct KnownValues {
    /// Held, so that no other dictionary can come to have its address.
    values: Option<ArrayRef>,
    rows_seen: usize,
    /// For each value. Empty until it is worth making.
    groups: Vec<u32>,
    held: Reservation,
}

impl KnownValues {
    pub fn new(memory: &Account) -> Self {
        Self { values: None, rows_seen: 0, groups: Vec::new(), held: memory.reservation() }
    }

    /// Each row's group, unless it is better to look the rows up. `find` gives the group of each row of some text.
    pub fn groups_of(
        &mut self,
        text: &TextDictionary,
        spec: &JoinSpec,
        mut find: impl FnMut(&ArrayRef) -> Vec<u32>,
    ) -> Result<Option<Vec<u32>>> {
        let values = text.values();
        if values.len() > MAX_VALUES || spec.nulls_equal[0] && text.keys().null_count() > 0 {
            return Ok(None);
        }
        let is_known = self.values.as_ref().is_some_and(|last| Arc::ptr_eq(last, values));
        if !is_known {
            (self.values, self.rows_seen, self.groups) = (Some(values.clone()), 0, Vec::new());
        }
        self.rows_seen += text.rows();
        if self.groups.is_empty() {
            // These take less than the batch's own groups do.
            let are_few = 2 * values.len() < text.rows();
            let may_repeat = is_known && VALUES_PER_ROW * self.rows_seen >= values.len();
            let may_remember = are_few || may_repeat && may_hold(&mut self.held, 4 * values.len(), 0)?;
            if !(may_remember && spec.rules.try_fire(Rule::DictionaryJoinKeys)) {
                return Ok(None);
            }
            self.groups = if are_few { find(values) } else { vec![UNKNOWN; values.len()] };
        }
        let keys = text.keys().values();
        let mut groups = look_up(&self.groups, keys, |group| group);
        fill_nulls(&mut groups, text.nulls(), NONE);
        let rows = positions_of(&mask_of(&groups, |group| group == UNKNOWN));
        if !rows.is_empty() {
            let unknown = UInt32Array::from(look_up(keys, &rows, |key| key));
            let found = find(&TextDictionary::new(unknown, &text.share_values())?.into_array());
            for (row, group) in rows.into_iter().zip(found) {
                groups[row as usize] = group;
                self.groups[keys[row as usize] as usize] = group;
            }
        }
        Ok(Some(groups))
    }
}
