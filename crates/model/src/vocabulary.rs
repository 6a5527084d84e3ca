//! Brings small dictionaries together, so that text with few values can stay numbers wherever its rows go.
//!
//! Every file, message and join has a dictionary of its own, although most hold the same few words. Spelling the rows
//! out in order to put them together would have the next grouping hash every one of them again.
//!
//! Invariant: a [`Vocabulary`] only grows at its end, so keys that it has given out are right for all its later values.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, StringArray, UInt32Array};

use crate::copying::look_up;
use crate::dictionary::{DictionaryValues, TextDictionary};

pub const MAX_WORDS: usize = 1024;
/// This bounds how much larger rows become when they are spelled out after all.
const MAX_WORD: i32 = 64;
const MAX_BYTES: usize = 48 << 10;

/// Whether a dictionary's values are few and short enough to travel with so many rows.
pub fn is_worth_keeping(values: &ArrayRef, rows: usize) -> bool {
    let offsets = values.as_string::<i32>().value_offsets();
    (1..=MAX_WORDS.min(rows / 4)).contains(&values.len())
        && values.get_buffer_memory_size() <= MAX_BYTES
        && offsets.iter().zip(&offsets[1..]).all(|(start, end)| end - start <= MAX_WORD)
}

#[derive(Default)]
pub struct Vocabulary {
    values: Option<DictionaryValues>,
    /// Empty until a second dictionary comes.
    numbers: HashMap<Box<str>, u32, foldhash::fast::RandomState>,
    /// The last dictionary, and the number here of each of its values.
    last: Option<(ArrayRef, Vec<u32>)>,
}

impl Vocabulary {
    /// The same text over this vocabulary's values. `None` if they would be too many, and then it is of no more use.
    pub fn recode(&mut self, text: &TextDictionary) -> Option<TextDictionary> {
        if Arc::ptr_eq(self.values.get_or_insert_with(|| text.share_values()).array(), text.values()) {
            return Some(text.clone());
        }
        if !self.last.as_ref().is_some_and(|(last, _)| Arc::ptr_eq(last, text.values())) {
            self.last = Some((text.values().clone(), self.learn(text.values().as_string())?));
        }
        let (_, numbers) = self.last.as_ref()?;
        let keys = look_up(numbers, text.keys().values(), |number| number);
        let keys = UInt32Array::new(keys.into(), text.nulls().cloned());
        // SAFETY: each number is a position among the values.
        Some(unsafe { TextDictionary::new_unchecked(keys, self.values.as_ref()?) })
    }

    /// The same for flat text, if there is so little of it that it could be a dictionary's values.
    pub fn encode(&mut self, flat: &ArrayRef) -> Option<TextDictionary> {
        let numbers = is_worth_keeping(flat, usize::MAX).then(|| self.learn(flat.as_string()))??;
        TextDictionary::new(UInt32Array::new(numbers.into(), flat.nulls().cloned()), self.values.as_ref()?).ok()
    }

    /// Gives each word a number. The string beneath a NULL counts as a word, which does no harm.
    fn learn(&mut self, words: &StringArray) -> Option<Vec<u32>> {
        fn each(words: &StringArray) -> impl Iterator<Item = &str> {
            (0..words.len()).map(|position| words.value(position))
        }
        let known = self.values.as_ref().map_or_else(|| StringArray::new_null(0), |values| values.strings().clone());
        if self.numbers.is_empty() {
            self.numbers.extend(each(&known).map(Box::from).zip(0..));
        }
        self.numbers.reserve(words.len().saturating_sub(self.numbers.len()));
        let mut new = Vec::new();
        let number = |word| {
            self.numbers.get(word).copied().unwrap_or_else(|| {
                let number = (known.len() + new.len()) as u32;
                self.numbers.insert(Box::from(word), number);
                new.push(word);
                number
            })
        };
        let numbers = each(words).map(number).collect();
        if !new.is_empty() {
            let all = StringArray::from_iter_values(each(&known).chain(new).collect::<Vec<_>>());
            self.values = Some(DictionaryValues::new(&all));
        }
        is_worth_keeping(self.values.as_ref()?.array(), usize::MAX).then_some(numbers)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::batch::{concat, flatten};

    fn text(words: impl IntoIterator<Item = usize>, rows: u32) -> ArrayRef {
        let words: Vec<_> = words.into_iter().map(|word| format!("word {word}")).collect();
        let keys = (0..rows).map(|row| (row % 5 > 0).then_some(row % words.len() as u32)).collect();
        TextDictionary::new(keys, &DictionaryValues::new(&StringArray::from(words))).unwrap().into_array()
    }

    #[test]
    fn different_dictionaries_are_joined_as_one_until_their_words_are_too_many() {
        let few = [text([1, 2, 2], 50), text([3, 2], 50), text([3, 4, 1], 50)];
        let many = [text(0..600, 5000), text(600..1200, 5000), text(0..3, 50)];
        for (parts, stays_coded) in [(few, true), (many, false)] {
            let joined = concat(&parts).unwrap();
            assert_eq!(TextDictionary::of(&joined).is_some(), stays_coded);
            assert_eq!(&flatten(&joined).unwrap(), &concat(&parts.map(|part| flatten(&part).unwrap())).unwrap());
        }
    }
}
