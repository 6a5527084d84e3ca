//! Brings a packed table from the segment that made it to all the others.
//!
//! The grid's head packs the rows, and the pieces go down the tree of [`plan::Grid::parent`], each passed on as it comes.
//! Neither end depends on the planner having been right. If the head cannot pack the rows, it sends no piece, and then the
//! rows themselves the same way. A segment with no room for the table turns the pieces back into rows. In both cases the
//! rows go to an ordinary [`Builder`], which spills if it must. But if the rows are more than the plan lets it broadcast,
//! the head sends a piece with no columns, and the join is [redistributed](crate::runtime::build_once).
//!
//! Invariant: every segment reads its parent's streams to their ends and passes all of them on, whatever it makes of them.

use std::sync::Arc;

use futures::TryStreamExt;
use interconnect::{Channel, Leg, MotionSender};
use memory::Reservation;
use model::batch::BATCH_BYTES;
use model::{Batch, Result, Rule, Site, codec};
use plan::physical::{Node, TableBroadcast, TableFallback};

use super::pack::Survey;
use super::{Header, Packed, bytes_of, garbled, one_value};
use crate::operator::Writer;
use crate::operators::join::build::{BuildWriter, Builder};
use crate::operators::join::spec::JoinSpec;
use crate::operators::join::{Built, FilterCollector, sparse_bits};
use crate::rowset::coalesce::coalesce;
use crate::rowset::spool::Spool;
use crate::stream::{self, Rows};
use crate::worker::meter::Meter;
use crate::worker::site::SiteContext;

/// A piece is cut only between words of the bitmap, so keys with very many rows can make it larger than was meant.
const MAX_PIECE_BYTES: usize = 2 * BATCH_BYTES;

/// One segment's part in the broadcast.
struct Recipient<'a> {
    local: &'a SiteContext,
    plan: TableBroadcast,
    spec: &'a JoinSpec,
    meter: &'a Meter,
    writer: BuildWriter,
    /// How many rows have come, in either form.
    rows: usize,
}

pub enum BuiltOnce {
    Whole((Built, Vec<FilterCollector>)),
    /// Only the head has `rows`, which are arranged.
    TooManyRows {
        fallback: TableFallback,
        rows: Option<Arc<Spool>>,
    },
}

/// What a segment has when the head's streams have ended.
enum Received {
    /// A whole table, with its memory.
    Table(Box<Header>, Packed, Reservation),
    /// They have gone to the writer.
    Rows,
    TooManyRows(Option<Arc<Spool>>),
}

/// Makes the table of the join `node` on one segment. Only the head has `gathered` rows, which are all of the build side.
pub async fn build_once(
    local: &SiteContext,
    node: &Node,
    plan: TableBroadcast,
    builder: Builder,
    gathered: Option<Rows>,
) -> Result<BuiltOnce> {
    let meter = &*local.meter(node);
    let spec = builder.spec();
    let mut recipient = Recipient { local, plan, spec, meter, writer: builder.new_writer(), rows: 0 };
    let received = match gathered {
        Some(rows) => recipient.pack_and_send(rows).await?,
        None => {
            let received = recipient.receive().await?;
            local.meter(&node.inputs[1]).count_rows(recipient.rows);
            received
        }
    };
    if let Received::TooManyRows(rows) = received {
        return Ok(BuiltOnce::TooManyRows { fallback: plan.fallback.ok_or_else(garbled)?, rows });
    }
    let mut writer = recipient.writer;
    let mut table = None;
    if let Received::Table(header, packed, held) = received {
        let unpacked = meter.time(|| packed.unpack(&header, spec))?;
        if writer.has_filters() {
            for batch in unpacked.batches(&header, spec) {
                meter.turn().await?;
                meter.time(|| writer.add_to_filters(&batch?))?;
            }
        }
        table = Some(meter.time(|| unpacked.into_table(&header, spec, held))?);
    }
    meter.time(|| {
        Box::new(writer).finish()?;
        match table {
            Some(table) => Ok(BuiltOnce::Whole(builder.finish_with(table))),
            None => builder.finish().map(BuiltOnce::Whole),
        }
    })
}

impl Recipient<'_> {
    fn pieces(&self) -> Channel {
        (self.plan.motion, Leg::First)
    }

    fn plain_rows(&self) -> Channel {
        (self.plan.motion, Leg::Second)
    }

    fn to_children(&self, channel: Channel) -> Result<Children> {
        let children: Vec<_> = self.local.grid.children(self.local.segment()?.0).map(Site::Segment).collect();
        Ok(Children((!children.is_empty()).then(|| self.local.streams.sender(channel, &children))))
    }

    async fn pack_and_send(&mut self, rows: Rows) -> Result<Received> {
        let Self { spec, meter, .. } = *self;
        let mut held = meter.memory.reservation();
        let mut survey = Survey::of(coalesce(rows), spec, meter).await?;
        let children = self.to_children(self.pieces())?;
        let are_too_many = self.plan.fallback.is_some_and(|fallback| survey.rows.rows() as u64 > fallback.cap);
        // So that tests reach the fallback with any rows.
        if !(are_too_many && self.local.tuning.force_spill)
            && let Some((header, packed)) = survey.pack(spec, meter, &mut held).await?
            && let row_bytes = header.row_bytes(spec)
            && let cuts = packed.cuts(row_bytes, self.local.tuning.motion_buffer_bytes.min(BATCH_BYTES))
            && cuts.iter().all(|cut| cut.bytes(row_bytes) <= MAX_PIECE_BYTES)
        {
            drop(survey);
            self.local.context.rules.record(Rule::TableBroadcast);
            if header.hash.is_some() {
                self.local.context.rules.record(Rule::HashedTableBroadcast);
            }
            let mut encoded =
                codec::to_bytes(&header).map_err(|error| error.into_sql_error("cannot encode a table"))?;
            for (number, cut) in cuts.iter().enumerate() {
                meter.turn().await?;
                // Only the first piece has the header.
                let parts = meter.time(|| [vec![one_value(&encoded)], packed.piece(cut, &header, spec)].concat());
                encoded.clear();
                children.send(&Batch::new(parts, 1), number + 1 == cuts.len()).await?;
            }
            return Ok(Received::Table(Box::new(header), packed, held));
        }
        drop(held);
        if are_too_many {
            children.send(&Batch::new(Vec::new(), 1), true).await?;
            return Ok(Received::TooManyRows(Some(survey.rows)));
        }
        children.finish().await?;
        let mut batches = survey.rows.batches();
        self.pass_on_rows(coalesce(stream::pull(move || batches.next().transpose()))).await.map(|()| Received::Rows)
    }

    async fn receive(&mut self) -> Result<Received> {
        let Self { local, spec, meter, .. } = *self;
        let parent = [Site::Segment(local.grid.parent(local.segment()?.0).ok_or_else(garbled)?)];
        let receiver = local.streams.receiver(self.pieces(), &parent);
        let children = self.to_children(self.pieces())?;
        let mut next = receiver.next().await?;
        let Some(first) = &next else {
            children.finish().await?;
            let receiver = local.streams.receiver(self.plain_rows(), &parent);
            let rows = stream::generate(|output| async move {
                while let Some(batch) = receiver.next().await? {
                    output.emit(batch).await;
                }
                Ok(())
            });
            return self.pass_on_rows(rows).await.map(|()| Received::Rows);
        };
        let Some(header) = first.columns().first() else {
            return children.send(first, true).await.map(|()| Received::TooManyRows(None));
        };
        let header: Header =
            codec::from_bytes(bytes_of(header)?).map_err(|error| error.into_sql_error("cannot decode a table"))?;
        self.rows = header.rows;
        let mut held = meter.memory.reservation();
        let has_room = held.try_resize(header.table_bytes(spec));
        let mut whole = has_room.then(|| meter.time(|| Packed::with_room_for(&header, spec)));
        let mut words = 0;
        while let Some(message) = next {
            let [_, piece @ ..] = message.columns() else { return Err(garbled()) };
            let first_word = words;
            words += sparse_bits::words_in(bytes_of(piece.first().ok_or_else(garbled)?)?);
            children.send(&message, words >= header.words()).await?;
            if let Some(whole) = &mut whole {
                meter.time(|| whole.append(piece, &header, spec))?;
            } else {
                let mut part = Packed::default();
                part.keys.first_word = first_word;
                let part =
                    meter.time(|| part.append(piece, &header, spec).and_then(|()| part.unpack(&header, spec)))?;
                for batch in part.batches(&header, spec) {
                    meter.turn().await?;
                    meter.time(|| self.writer.push_arranged(&batch?))?;
                }
            }
            meter.turn().await?;
            next = receiver.next().await?;
        }
        if words != header.words() {
            return Err(garbled());
        }
        Ok(whole.map_or(Received::Rows, |whole| Received::Table(Box::new(header), whole, held)))
    }

    /// Builds on arranged rows, and sends them to the children.
    async fn pass_on_rows(&mut self, mut rows: Rows) -> Result<()> {
        let children = self.to_children(self.plain_rows())?;
        while let Some(batch) = rows.try_next().await? {
            self.meter.turn().await?;
            children.send(&batch, false).await?;
            self.rows += batch.rows();
            self.meter.time(|| self.writer.push_arranged(&batch))?;
        }
        children.finish().await
    }
}

/// Most segments have no children, and then need not encode anything.
struct Children(Option<MotionSender>);

impl Children {
    async fn send(&self, batch: &Batch, is_last: bool) -> Result<()> {
        let Some(sender) = &self.0 else { return Ok(()) };
        sender.broadcast(batch, is_last).await
    }

    async fn finish(&self) -> Result<()> {
        let Some(sender) = &self.0 else { return Ok(()) };
        sender.finish().await
    }
}
