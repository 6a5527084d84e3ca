//! Decodes a stream of changes: version 1 of the `pgoutput` protocol, with values as text.
//!
//! In that version the source sends a transaction only once it has committed, whole, and in the order of commits.

use bytes::{Buf, Bytes};
use model::catalog::{Lsn, QualifiedName};
use model::{Result, SqlError, SqlState};

/// PostgreSQL counts microseconds from the year 2000.
const EPOCH_MICROS: i64 = 946_684_800_000_000;

#[derive(Debug, PartialEq)]
pub enum Event {
    /// Every transaction that finished before `lsn` has been sent.
    Keepalive {
        lsn: Lsn,
        wants_reply: bool,
    },
    /// It begins the transaction that finishes at this position.
    Begin(Lsn),
    Commit {
        end: Lsn,
        /// By the source's clock, in microseconds since 1970.
        time: i64,
    },
    /// It comes before a table's first change, and again whenever the table may have been altered.
    Relation(Relation),
    Row(u32, Change),
    /// In place of a row of so many bytes, which there was no memory for.
    TooLarge(usize),
    Truncate(Vec<u32>),
    /// The name of a type or of an origin.
    Other,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Relation {
    pub id: u32,
    pub name: QualifiedName,
    pub columns: Vec<String>,
    /// Each column's type and modifier. When those change, the same value may come as another text.
    pub types: Vec<u64>,
    /// The positions of the columns by which an update or a delete names its row.
    pub identity: Vec<usize>,
    /// REPLICA IDENTITY FULL, under which rows may be alike.
    pub has_full_identity: bool,
}

#[derive(Debug, PartialEq)]
pub enum Change {
    Insert(Tuple),
    /// `old` is left out if the identity is as in `new`.
    Update {
        old: Option<Tuple>,
        new: Tuple,
    },
    Delete(Tuple),
}

pub type Tuple = Vec<Cell>;

#[derive(Clone, Debug, PartialEq)]
pub enum Cell {
    Null,
    /// A long value that an update left alone, and that the source does not send.
    Unchanged,
    Text(Bytes),
}

impl Event {
    /// The contents of a CopyData message.
    pub fn decode(mut message: Bytes) -> Result<Event> {
        let malformed = || SqlError::new(SqlState::PROTOCOL_VIOLATION, "the publisher sent a malformed change");
        event(&mut message).filter(|_| message.is_empty()).ok_or_else(malformed)
    }

    /// The memory that it takes, beside the message that it was decoded from.
    pub fn overhead(&self) -> usize {
        let cells = match self {
            Event::Row(_, Change::Insert(row) | Change::Delete(row)) => row.len(),
            Event::Row(_, Change::Update { old, new }) => old.as_ref().map_or(0, Vec::len) + new.len(),
            _ => 0,
        };
        size_of::<Event>() + cells * size_of::<Cell>()
    }
}

fn event(input: &mut Bytes) -> Option<Event> {
    match byte(input)? {
        b'k' => {
            let lsn = lsn(input)?;
            let _time_of_sending = time(input)?;
            Some(Event::Keepalive { lsn, wants_reply: byte(input)? == 1 })
        }
        b'w' => take(input, 24).and_then(|_positions_and_time| logical_message(input)),
        _ => None,
    }
}

fn logical_message(input: &mut Bytes) -> Option<Event> {
    Some(match byte(input)? {
        b'B' => {
            let finish = lsn(input)?;
            take(input, 12).map(|_time_and_id| Event::Begin(finish))?
        }
        b'C' => {
            let _flags_and_finish = take(input, 9)?;
            Event::Commit { end: lsn(input)?, time: time(input)? }
        }
        b'R' => Event::Relation(relation(input)?),
        kind @ (b'I' | b'U' | b'D') => {
            let table = input.try_get_u32().ok()?;
            let change = match (kind, tuple(input)?) {
                (b'I', (b'N', row)) => Change::Insert(row),
                (b'D', (b'K' | b'O', old)) => Change::Delete(old),
                (b'U', (b'N', new)) => Change::Update { old: None, new },
                (b'U', (b'K' | b'O', old)) => Change::Update { old: Some(old), new: tuple(input)?.1 },
                _ => return None,
            };
            Event::Row(table, change)
        }
        b'T' => {
            let count = input.try_get_u32().ok()?;
            let _options = byte(input)?;
            Event::Truncate((0..count).map(|_| input.try_get_u32().ok()).collect::<Option<_>>()?)
        }
        b'Y' | b'O' => take(input, input.len()).map(|_| Event::Other)?,
        _ => return None,
    })
}

fn relation(input: &mut Bytes) -> Option<Relation> {
    let id = input.try_get_u32().ok()?;
    let name = QualifiedName { schema: string(input)?, name: string(input)? };
    let has_full_identity = byte(input)? == b'f';
    let mut relation =
        Relation { id, name, columns: Vec::new(), types: Vec::new(), identity: Vec::new(), has_full_identity };
    for position in 0..input.try_get_u16().ok()? {
        relation.identity.extend((byte(input)? & 1 == 1).then_some(usize::from(position)));
        relation.columns.push(string(input)?);
        relation.types.push(input.try_get_u64().ok()?);
    }
    Some(relation)
}

/// With the letter that says which version of the row it is.
fn tuple(input: &mut Bytes) -> Option<(u8, Tuple)> {
    let version = byte(input)?;
    let count = usize::from(input.try_get_u16().ok()?);
    let mut cells = Vec::with_capacity(count.min(input.len()));
    for _ in 0..count {
        cells.push(match byte(input)? {
            b'n' => Cell::Null,
            b'u' => Cell::Unchanged,
            b't' => Cell::Text(input.try_get_u32().ok().and_then(|length| take(input, length as usize))?),
            _ => return None,
        });
    }
    Some((version, cells))
}

fn take(input: &mut Bytes, length: usize) -> Option<Bytes> {
    (length <= input.len()).then(|| input.split_to(length))
}

fn byte(input: &mut Bytes) -> Option<u8> {
    input.try_get_u8().ok()
}

fn lsn(input: &mut Bytes) -> Option<Lsn> {
    input.try_get_u64().ok().map(Lsn)
}

fn time(input: &mut Bytes) -> Option<i64> {
    input.try_get_i64().ok()?.checked_add(EPOCH_MICROS)
}

fn string(input: &mut Bytes) -> Option<String> {
    let text = take(input, input.iter().position(|byte| *byte == 0)?)?;
    input.advance(1);
    String::from_utf8(text.into()).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_update_is_decoded_whole_and_refused_if_cut_short() {
        let message = [&b"w"[..], &[0; 24], b"U\0\0\0\x07K\0\x02t\0\0\0\x011nN\0\x02t\0\0\0\x012u"].concat();
        let text = |text: &'static str| Cell::Text(text.into());
        let change = Change::Update { old: Some(vec![text("1"), Cell::Null]), new: vec![text("2"), Cell::Unchanged] };
        assert_eq!(Event::decode(message.clone().into()), Ok(Event::Row(7, change)));
        for length in 0..message.len() {
            assert!(Event::decode(message[..length].to_vec().into()).is_err());
        }
    }
}
