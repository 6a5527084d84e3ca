//! Gives each distinct combination of keys a number: 0, 1, 2 ... in the order in which they appear.
//!
//! Every key is first [coded](super::coder) as integers. Each of those gets a *field*, just wide enough for the
//! range seen so far, and the fields are packed into as few 64-bit words as will hold them, nearly always one.
//! If that word is short it indexes an array, and nothing is hashed or compared. Otherwise it goes through a
//! [`TagTable`], as itself or as a hash. A value outside its field widens the field, and the groups are packed again; since
//! ranges at least double, that is rare. A field counts in the [`Stride`] that its values have in common, so the starts
//! of months take the bits of days, and not of microseconds.
//!
//! Invariant: two rows have the same words, and the same [uncoded](super::uncoded) strings, exactly when their keys are
//! not distinct.

use std::borrow::Cow;

use arrow::array::ArrayRef;
use model::copying::{look_up, positions_of};
use model::masks::{mask_of, run_starts};
use model::{Layout, Result, Rule, Rules};

use super::coder::{Coder, Codes};
use super::uncoded::UncodedStrings;
use crate::operator::Setup;
use crate::rowset::key::{bits_for, range_of};
use crate::rowset::mix;
use crate::rowset::tag_table::{TAG_BITS, TagTable, repeating_rows, tag_of_hash};

/// An array of this many slots is used however few of them are filled.
const DIRECT_SLOTS: usize = 1 << 16;
const VACANT: u32 = u32::MAX;
/// Packing no more groups than this again is cheap enough to keep fields as narrow as they can be.
const FEW_GROUPS: usize = 2048;

/// A field with no more bits than this is not searched for a stride.
const FEW_BITS: u32 = 8;

/// Divides exactly, by a multiplication and a rotation (Granlund and Montgomery). That maps all words one to one, and
/// what is no multiple of the stride comes out larger than any quotient.
#[derive(Clone, Copy, PartialEq)]
struct Stride {
    twos: u32,
    odd: u64,
    /// Its product with `odd` wraps around to 1.
    inverse: u64,
}

impl Default for Stride {
    fn default() -> Self {
        Self { twos: 0, odd: 1, inverse: 1 }
    }
}

impl Stride {
    /// The greatest that divides the distance of each of the codes from `least`.
    fn common_to(codes: impl Iterator<Item = i64>, least: i64) -> Self {
        let mut distances = codes.map(|code| code.abs_diff(least));
        let mut length = distances.find(|&distance| distance != 0).unwrap_or(1);
        while length > 1 {
            let stride = Self::of(length);
            let max_quotient = u64::MAX / length;
            let Some(other) = distances.find(|&distance| stride.divide(distance) > max_quotient) else { return stride };
            length = num_integer::gcd(length, other);
        }
        Self::default()
    }

    fn of(length: u64) -> Self {
        let twos = length.trailing_zeros();
        let odd = length >> twos;
        // Each of Newton's steps doubles the number of right bits, of which an odd number itself has three.
        let inverse = (0..5).fold(odd, |guess, _| guess.wrapping_mul(2u64.wrapping_sub(odd.wrapping_mul(guess))));
        Self { twos, odd, inverse }
    }

    #[inline(always)]
    fn divide(self, distance: u64) -> u64 {
        distance.wrapping_mul(self.inverse).rotate_right(self.twos)
    }

    #[inline(always)]
    fn multiply(self, quotient: u64) -> u64 {
        quotient.rotate_left(self.twos).wrapping_mul(self.odd)
    }
}

#[derive(Clone, Copy, Default)]
struct Field {
    counts_from_zero: bool,
    /// The code that is held as 0. Distances from it wrap around.
    origin: i64,
    stride: Stride,
    bits: u32,
    word: usize,
    shift: u32,
}

impl Field {
    fn mask(self) -> u64 {
        u64::MAX.checked_shr(u64::BITS - self.bits).unwrap_or(0)
    }

    /// Adds the codes to the words, and says whether they all fitted.
    fn pack<T: Copy + Into<i64>>(self, codes: &[T], words: &mut [u64]) -> bool {
        if self.stride == Stride::default() {
            self.pack_by(codes, words, |distance| distance)
        } else {
            self.pack_by(codes, words, |distance| self.stride.divide(distance))
        }
    }

    fn pack_by<T: Copy + Into<i64>>(self, codes: &[T], words: &mut [u64], steps: impl Fn(u64) -> u64) -> bool {
        let mut all_bits = 0;
        for (word, &code) in words.iter_mut().zip(codes) {
            let steps = steps(code.into().wrapping_sub(self.origin) as u64);
            all_bits |= steps;
            *word |= steps << self.shift;
        }
        all_bits <= self.mask()
    }

    /// The same in half the width, which is twice as fast. It also says no if distances could wrap around there.
    fn pack_narrowly(self, codes: &Codes, words: &mut [u32]) -> bool {
        fn pack<T: Copy>(codes: &[T], words: &mut [u32], shift: u32, distance: impl Fn(T) -> u32) -> u32 {
            let mut all_bits = 0;
            for (word, &code) in words.iter_mut().zip(codes) {
                all_bits |= distance(code);
                *word |= distance(code) << shift;
            }
            all_bits
        }
        let origin =
            || i32::try_from(self.origin).ok().filter(|origin| origin.checked_add(self.mask() as i32).is_some());
        let is_strided = self.stride != Stride::default();
        let all_bits = match (codes, origin()) {
            (Codes::Wide(codes), _) if is_strided => pack(codes, words, self.shift, |code| {
                self.stride.divide(code.wrapping_sub(self.origin) as u64).min(u32::MAX.into()) as u32
            }),
            _ if is_strided => return false,
            (Codes::Zeros, _) => 0,
            (Codes::Positions(codes), _) => pack(codes, words, self.shift, |position| position + 1),
            (Codes::Short(codes), Some(origin)) => {
                pack(codes, words, self.shift, |code| i32::from(code).wrapping_sub(origin) as u32)
            }
            (Codes::Narrow(codes), Some(origin)) => {
                pack(codes, words, self.shift, |code| code.wrapping_sub(origin) as u32)
            }
            (Codes::Wide(codes), _) => pack(codes, words, self.shift, |code| {
                (code.wrapping_sub(self.origin) as u64).min(u32::MAX.into()) as u32
            }),
            _ => return false,
        };
        u64::from(all_bits) <= self.mask()
    }

    fn unpack(self, words: &[Vec<u64>]) -> Vec<i64> {
        let mask = self.mask();
        let code = |word: &u64| self.origin.wrapping_add_unsigned(self.stride.multiply(word >> self.shift & mask));
        words[self.word].iter().map(code).collect()
    }

    /// `codes` are those that it must hold, if they are worth searching for a stride.
    fn widen(&mut self, (least, greatest): (i64, i64), codes: Option<impl Iterator<Item = i64>>, groups: usize) {
        if self.counts_from_zero {
            self.bits = bits_for(greatest as u64);
            return;
        }
        let codes = codes.filter(|_| bits_for(greatest.abs_diff(least)) > FEW_BITS);
        self.stride = codes.map_or_else(Stride::default, |codes| Stride::common_to(codes, least));
        let span = self.stride.divide(greatest.abs_diff(least));
        // A field stays as wide as the groups that were flushed made it, for the next will be much like them.
        let min_bits = if groups > FEW_GROUPS { self.bits + 2 } else { self.bits };
        self.bits = bits_for(span).max(min_bits).min(u64::BITS);
        // The steps of a stride stay apart only as long as they do not wrap around.
        if self.bits + self.stride.twos > u64::BITS {
            self.stride = Stride::default();
            self.bits = u64::BITS;
        }
        self.origin = least.wrapping_sub_unsigned(self.stride.multiply((self.mask() - span) / 2));
    }
}

/// Finds a group by its words.
enum Index {
    /// It is made when it is next needed.
    None,
    /// For each value of the one word, its group or [`VACANT`], which is greater than any.
    Direct(Vec<u32>),
    Hashed(TagTable),
}

pub struct Groups {
    coders: Vec<Coder>,
    fields: Vec<Field>,
    /// For each word, its value in each group.
    words: Vec<Vec<u64>>,
    index: Index,
    /// For each word, its value in each row of the current batch.
    packed: Vec<Vec<u64>>,
    /// How many groups to make slots for at once, so as not to make them again and again.
    expected: usize,
    rules: Rules,
}

impl Groups {
    pub fn new(keys: &[Layout], setup: &Setup) -> Self {
        let coders: Vec<_> = keys.iter().map(|&layout| Coder::new(layout, &setup.memory)).collect();
        let field = |counts_from_zero| Field { counts_from_zero, ..Field::default() };
        let fields = coders.iter().flat_map(Coder::counts_from_zero).map(field).collect();
        Self {
            coders,
            fields,
            words: vec![Vec::new()],
            index: Index::None,
            packed: Vec::new(),
            expected: 0,
            rules: setup.context.rules.clone(),
        }
    }

    pub fn count(&self) -> usize {
        self.words[0].len()
    }

    /// For each key, whether its strings seldom repeat.
    pub fn distinct_keys(&self) -> Vec<bool> {
        self.coders.iter().map(|coder| coder.has_distinct_strings(self.count())).collect()
    }

    pub fn has_uncoded_keys(&self) -> bool {
        self.coders.iter().any(|coder| coder.uncoded().is_some())
    }

    /// What it holds, with room for its vectors to double.
    pub fn held_bytes(&self) -> usize {
        let index = match &self.index {
            Index::None => 0,
            Index::Direct(slots) => size_of_val(slots.as_slice()),
            Index::Hashed(table) => table.held_bytes(),
        };
        index + 16 * self.words.len() * self.count() + self.string_bytes() * 3 / 2
    }

    pub fn string_bytes(&self) -> usize {
        self.coders.iter().map(Coder::heap_bytes).sum()
    }

    /// Sets `ids` to the group of each of the rows, of which there is at least one.
    pub fn assign(&mut self, keys: &[ArrayRef], ids: &mut Vec<u32>) -> Result<()> {
        let mut codes = Vec::with_capacity(self.fields.len());
        self.coders.iter_mut().zip(keys).try_for_each(|(coder, key)| coder.encode(key, &mut codes))?;
        let rows = keys[0].len();
        *ids = Vec::with_capacity(rows);
        if let Index::Direct(slots) = &mut self.index {
            ids.resize(rows, 0);
            if self.fields.iter().zip(&codes).all(|(field, codes)| field.pack_narrowly(codes, ids)) {
                find_directly(slots, &mut self.words[0], ids);
                return Ok(());
            }
            ids.clear();
        }
        let misfits = self.pack(&codes, rows);
        if !misfits.is_empty() {
            self.widen(&misfits, &codes);
            let misfits = self.pack(&codes, rows);
            assert!(misfits.is_empty(), "a widened field holds the codes that it was widened for");
        }
        self.index(rows);
        if let Index::Direct(slots) = &mut self.index {
            ids.extend(self.packed[0].iter().map(|&word| word as u32));
            find_directly(slots, &mut self.words[0], ids);
            return Ok(());
        }
        let is_one_word = self.words.len() == 1 && !self.has_uncoded_keys();
        if is_one_word && are_alike(&self.packed[0]) && self.rules.try_fire(Rule::SingleGroupBatches) {
            self.packed[0].truncate(1);
            self.find_by_tags(ids)?;
            ids.resize(rows, ids[0]);
        } else if is_one_word && has_runs(&self.packed[0]) && self.rules.try_fire(Rule::GroupKeyRuns) {
            let runs = collapse_runs(&mut self.packed[0]);
            self.find_by_tags(ids)?;
            *ids = look_up(ids, &runs, |id| id);
        } else {
            self.find_by_tags(ids)?;
        }
        self.coders.iter_mut().filter_map(Coder::uncoded_mut).for_each(UncodedStrings::let_go);
        Ok(())
    }

    /// Returns each key of each group, if it [can](super::coder::is_reversible), and forgets the groups.
    /// It then expects so many groups, and leaves the keys that are marked in `uncoded` so.
    pub fn finish(&mut self, expected: usize, uncoded: &[bool]) -> Result<Vec<Option<ArrayRef>>> {
        self.index = Index::None;
        let codes_alike = self.coders.iter().map(|coder| coder.uncoded().is_some()).eq(uncoded.iter().copied());
        let mut fields = &self.fields[..];
        let decode = |coder: &mut Coder| {
            let own = fields.split_off(..coder.counts_from_zero().len()).expect("each coder has its fields");
            coder.decode(|field| own[field].unpack(&self.words))
        };
        let keys = self.coders.iter_mut().map(decode).collect();
        self.words.fill(Vec::new());
        if !codes_alike {
            let narrowed = |field: &Field| Field { counts_from_zero: field.counts_from_zero, ..Field::default() };
            self.fields = self.fields.iter().map(narrowed).collect();
            self.words.truncate(1);
        }
        self.expected = expected;
        for (coder, _) in self.coders.iter_mut().zip(uncoded).filter(|(_, is_uncoded)| **is_uncoded) {
            coder.leave_uncoded(expected);
        }
        keys
    }

    /// Returns the fields that some code does not fit.
    fn pack(&mut self, codes: &[Codes], rows: usize) -> Vec<usize> {
        self.packed.resize(self.words.len(), Vec::new());
        for words in &mut self.packed {
            words.clear();
            words.resize(rows, 0);
        }
        let fits = |&index: &usize, packed: &mut [Vec<u64>]| {
            let field: Field = self.fields[index];
            match &codes[index] {
                Codes::Zeros => true,
                Codes::Short(codes) => field.pack(codes, &mut packed[field.word]),
                Codes::Narrow(codes) => field.pack(codes, &mut packed[field.word]),
                Codes::Wide(codes) => field.pack(codes, &mut packed[field.word]),
                Codes::Positions(codes) => Field { origin: -1, ..field }.pack(codes, &mut packed[field.word]),
            }
        };
        (0..codes.len()).filter(|index| !fits(index, &mut self.packed)).collect()
    }

    fn widen(&mut self, misfits: &[usize], codes: &[Codes]) {
        let before = self.fields.clone();
        let groups = self.count();
        for &index in misfits {
            let new = match &codes[index] {
                Codes::Zeros => (0, 0),
                Codes::Short(codes) => range_of(codes),
                Codes::Narrow(codes) => range_of(codes),
                Codes::Wide(codes) => range_of(codes),
                Codes::Positions(codes) => (0, range_of(codes).1 + 1),
            };
            let held = before[index].unpack(&self.words);
            let old = range_of(&held);
            let all =
                if let Codes::Wide(codes) = &codes[index] { Some(codes.iter().chain(&held).copied()) } else { None };
            self.fields[index].widen((old.0.min(new.0), old.1.max(new.1)), all, groups);
        }
        let mut used_bits = vec![0];
        for field in &mut self.fields {
            field.word = used_bits.iter().position(|used| used + field.bits <= u64::BITS).unwrap_or_else(|| {
                used_bits.push(0);
                used_bits.len() - 1
            });
            field.shift = used_bits[field.word] % u64::BITS;
            used_bits[field.word] += field.bits;
        }
        self.index = Index::None;
        let mut words = vec![vec![0; groups]; used_bits.len()];
        for (old, new) in before.iter().zip(&self.fields).filter(|(_, new)| new.bits > 0) {
            new.pack(&old.unpack(&self.words), &mut words[new.word]);
        }
        self.words = words;
    }

    fn bits(&self) -> u32 {
        self.fields.iter().map(|field| field.bits).sum()
    }

    /// Sees that there is an index. Each time that a table would grow for so many more groups, an array may take its place.
    fn index(&mut self, more: usize) {
        match &self.index {
            Index::Direct(_) => return,
            Index::Hashed(table) if table.has_room_for(more) => return,
            _ => {}
        }
        let hashed_slots = (3 * self.count().max(self.expected) + 2 * more).next_power_of_two();
        if self.bits() <= DIRECT_SLOTS.max(2 * hashed_slots).ilog2()
            && !self.has_uncoded_keys()
            && self.rules.try_fire(Rule::PerfectHashGrouping)
        {
            self.index = Index::None;
            let mut slots = vec![VACANT; 1 << self.bits()];
            self.words[0].iter().zip(0..).for_each(|(&word, group)| slots[word as usize] = group);
            self.index = Index::Direct(slots);
        } else if let Index::None = self.index {
            let mut table = TagTable::expecting(self.expected);
            table.add_all(&tags_of(&self.words, self.bits()));
            self.index = Index::Hashed(table);
        }
        if self.count() == 0 {
            self.words.iter_mut().for_each(|words| words.reserve(self.expected + self.expected / 8));
        }
    }

    fn find_by_tags(&mut self, ids: &mut Vec<u32>) -> Result<()> {
        let (bits, before) = (self.bits(), self.count());
        let Self { index: Index::Hashed(table), coders, words, packed, .. } = self else {
            unreachable!("a table has been made")
        };
        let tags = tags_of(packed, bits);
        let firsts = table.number(&tags, ids);
        add_groups(&firsts, packed, words, coders)?;
        let is_exact = bits <= TAG_BITS && coders.iter().all(|coder| coder.uncoded().is_none());
        if is_exact || firsts.len() == ids.len() {
            return Ok(());
        }

        let mut unequal = Vec::new();
        for (words, packed) in words.iter().zip(&*packed).filter(|_| bits > TAG_BITS) {
            let mut differences = look_up(words, ids, |word| word);
            differences.iter_mut().zip(packed).for_each(|(difference, word)| *difference ^= word);
            unequal.extend(positions_of(&mask_of(&differences, |difference| difference != 0)));
        }
        let mut repeats = None;
        for strings in coders.iter().filter_map(Coder::uncoded) {
            strings.find_unequal(repeats.get_or_insert_with(|| repeating_rows(ids, before)), ids, &mut unequal);
        }
        unequal.sort_unstable();
        unequal.dedup();
        for row in unequal {
            let has_keys = |group: u32| {
                words.iter().zip(&*packed).all(|(words, packed)| words[group as usize] == packed[row as usize])
                    && coders.iter().filter_map(Coder::uncoded).all(|strings| strings.equals(row, group))
            };
            let id = table.find_or_add(tags[row as usize], has_keys);
            ids[row as usize] = id;
            if id as usize == words[0].len() {
                add_groups(&[row], packed, words, coders)?;
            }
        }
        Ok(())
    }
}

/// The tag of each row or group, whose fields have so many bits in all. Only a short word is its own.
fn tags_of(words: &[Vec<u64>], bits: u32) -> Cow<'_, [u64]> {
    if bits <= TAG_BITS {
        return Cow::Borrowed(&words[0]);
    }
    let mut tags = vec![0; words[0].len()];
    for words in words {
        tags.iter_mut().zip(words).for_each(|(tag, word)| *tag = mix(*tag ^ word));
    }
    // With so few bits, the unit tests' keys often collide.
    let unused_bits = if cfg!(test) { TAG_BITS - 16 } else { 0 };
    tags.iter_mut().for_each(|tag| *tag = tag_of_hash(*tag) >> unused_bits);
    Cow::Owned(tags)
}

/// Makes these rows, which ascend, the next groups.
fn add_groups(rows: &[u32], packed: &[Vec<u64>], words: &mut [Vec<u64>], coders: &mut [Coder]) -> Result<()> {
    for (words, packed) in words.iter_mut().zip(packed) {
        let packed = &packed[..];
        words.extend(rows.iter().map(move |&row| packed[row as usize]));
    }
    coders.iter_mut().filter_map(Coder::uncoded_mut).try_for_each(|strings| strings.keep(rows))
}

/// Replaces each row's word by its group.
fn find_directly(slots: &mut [u32], words: &mut Vec<u64>, ids: &mut Vec<u32>) {
    let found = look_up(slots, ids, |group| group);
    let packed = std::mem::replace(ids, found);
    if ids.iter().fold(false, |any, &id| any | (id == VACANT)) {
        let misses = positions_of(&mask_of(ids, |id| id == VACANT));
        let mut groups = words.len();
        words.resize(groups + misses.len(), 0);
        let (ids, new_words) = (&mut ids[..], &mut words[..]);
        for row in misses {
            let word = packed[row as usize];
            new_words[groups] = word.into();
            let id = slots[word as usize].min(groups as u32);
            slots[word as usize] = id;
            groups += usize::from(id as usize == groups);
            ids[row as usize] = id;
        }
        words.truncate(groups);
    }
}

/// Whether one or more values are all the same. Three of them are enough to tell that most batches' are not.
pub fn are_alike<T: Copy + PartialEq>(values: &[T]) -> bool {
    let first = values[0];
    first == values[values.len() / 2]
        && first == values[values.len() - 1]
        && values.iter().fold(true, |alike, &value| alike & (value == first))
}

/// Whether a third or more of the first words repeat the one before.
fn has_runs(words: &[u64]) -> bool {
    const SAMPLE_ROWS: usize = 256;
    let sample = &words[..words.len().min(SAMPLE_ROWS)];
    3 * sample.iter().zip(&sample[1..]).filter(|(a, b)| a == b).count() >= sample.len()
}

/// Leaves one word for each run of equal ones, and returns the run of each row.
fn collapse_runs(words: &mut Vec<u64>) -> Vec<u32> {
    /// For each bit of each byte, how many are set up to it and with it.
    static RANKS: [[u8; 8]; 256] = {
        let mut table = [[0; 8]; 256];
        let mut entry: usize = 0;
        while entry < 8 * 256 {
            table[entry / 8][entry % 8] = (entry / 8 % (2 << (entry % 8))).count_ones() as u8;
            entry += 1;
        }
        table
    };
    let starts = run_starts(words);
    let mut run = u32::MAX;
    let runs_of = |&byte: &u8| {
        let before = run;
        run = run.wrapping_add(byte.count_ones());
        RANKS[usize::from(byte)].map(|rank| before.wrapping_add(rank.into()))
    };
    let mut runs = Vec::from_iter(starts.values()[..words.len().div_ceil(8)].iter().map(runs_of)).into_flattened();
    runs.truncate(words.len());
    *words = look_up(words, &positions_of(&starts), |word| word);
    runs
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_field_counts_in_the_stride_of_its_codes_and_refuses_those_between() {
        const DAY: i64 = 86_400_000_000;
        let cases: [(&[i64], u32); 4] =
            [(&[-DAY, 30 * DAY, 58 * DAY], 6), (&[7, 3007, 1007], 2), (&[i64::MIN, 0], 1), (&[i64::MIN, i64::MAX], 1)];
        for (codes, bits) in cases {
            let mut field = Field::default();
            field.widen(range_of(codes), Some(codes.iter().copied()), 0);
            assert_eq!(field.bits, bits);
            let mut words = vec![vec![0; codes.len()]];
            assert!(field.pack(codes, &mut words[0]));
            assert_eq!(field.unpack(&words), codes);
            assert!(!field.pack(&[codes[0] + 1], &mut [0]));
        }
    }
}
