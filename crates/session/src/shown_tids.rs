//! The short forms of the `tid`s that a session has shown to its client. See [`model::tid`].

use std::collections::{BTreeMap, BTreeSet};

use arrow::array::BinaryArray;
use memory::Reservation;
use model::Result;
use model::tid::{Tid, TidAliases};

/// About what a block takes in both maps.
const BYTES_PER_ALIAS: usize = 112;

pub(crate) struct ShownTids {
    aliases: TidAliases,
    by_block: BTreeMap<Tid, u32>,
    memory: Reservation,
}

impl ShownTids {
    pub fn new(memory: Reservation) -> Self {
        Self { aliases: TidAliases::default(), by_block: BTreeMap::new(), memory }
    }

    pub fn aliases(&self) -> &TidAliases {
        &self.aliases
    }

    pub fn blocks_without_alias(&self, column: &BinaryArray) -> BTreeSet<Tid> {
        let blocks = column.iter().flatten().map(|bytes| Tid::from_bytes(bytes).block());
        blocks.filter(|block| !block.is_short() && !self.by_block.contains_key(block)).collect()
    }

    pub fn add(&mut self, blocks: BTreeSet<Tid>, first_number: u32) -> Result<()> {
        self.memory.require((self.by_block.len() + blocks.len()) * BYTES_PER_ALIAS)?;
        for (block, number) in blocks.into_iter().zip(first_number..) {
            self.by_block.extend(self.aliases.add(block, number)?.map(|alias| (block, alias)));
        }
        Ok(())
    }

    pub fn shorten(&self, column: &BinaryArray) -> BinaryArray {
        let shorten = |tid: Tid| self.by_block.get(&tid.block()).map_or(tid, |alias| tid.shortened(*alias));
        column.iter().map(|bytes| Some(shorten(Tid::from_bytes(bytes?)).to_bytes())).collect()
    }
}
