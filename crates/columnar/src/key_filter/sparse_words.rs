//! How a filter's words travel: a bit for each, and then those that are not zero.
//!
//! A site sizes its filter for the keys of all the sites, so the more of them there are, the emptier is each one's.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_bytes::ByteBuf;

use crate::mask::mask_of;

pub fn serialize<S: Serializer>(words: &[u64], serializer: S) -> Result<S::Ok, S::Error> {
    let used = mask_of(words, |word| word != 0);
    let values: Vec<[u8; 8]> = used.set_indices().map(|place| words[place].to_le_bytes()).collect();
    (words.len(), serde_bytes::Bytes::new(used.values()), serde_bytes::Bytes::new(values.as_flattened()))
        .serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u64>, D::Error> {
    let (length, used, values) = <(usize, ByteBuf, ByteBuf)>::deserialize(deserializer)?;
    if length.div_ceil(8) > used.len() {
        return Err(serde::de::Error::custom("a key filter is cut short"));
    }
    let mut words = vec![0; length];
    for (place, value) in arrow::util::bit_iterator::BitIndexIterator::new(&used, 0, length).zip(values.as_chunks().0) {
        words[place] = u64::from_le_bytes(*value);
    }
    Ok(words)
}
