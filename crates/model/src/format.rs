//! The formats of ids, errors, types and values, which most other formats contain.

use std::sync::Arc;

use num_bigint::BigInt;

use arrow::array::{Array, StringArray};
use roaring::RoaringBitmap;

use crate::archive_settings::ArchiveSettings;
use crate::codec::{Budget, DecodeError, Decoder, EncodeError, Encoder, Format, Sampler, Write, array_length};
use crate::config::{COORDINATORS, ConfigDigest, Generations};
use crate::dictionary::DictionaryValues;
use crate::disk_space::DiskSpace;
use crate::error::{Fields, Retry, SqlError, SqlState, Subject};
use crate::ids::{QueryId, Site};
use crate::numeric::{Long, Numeric};
use crate::rules::{Rule, RuleSet, Rules};
use crate::scram::{Key, Verifier};
use crate::snapshot::{OwnWrites, PastReads, SegmentStamp, Since};
use crate::types::{Registry, RowShape, Type};
use crate::value::{Interval, Value};
use crate::version::{FormatVersion, VersionRange};
use crate::{
    ByteSize, CommitNumber, Element, Epoch, LockMode, Lockable, ObjectId, SegmentId, StatementNumber, Term, TxnId,
};

crate::formats! {
    newtype ByteSize(u64)
    struct ArchiveSettings { 0 => location: String, 1 => keep_days: u32, 2 => hold_back: ByteSize }
    newtype ConfigDigest(u64)
    struct DiskSpace { 0 => device: u64, 1 => free_bytes: u64, 2 => total_bytes: u64 }
    newtype Generations([u32; COORDINATORS])
    newtype SqlState([u8; 5])
    newtype SqlError(Box<Fields>)

    struct Fields {
        0 => state: SqlState,
        1 => message: String,
        2 => detail: Option<String>,
        3 => hint: Option<String>,
        4 => context: Option<String>,
        5 => retry: Retry,
        #[advisory(V4)] 6 => subject: Option<Subject>; position
    }

    struct Subject {
        0 => schema: Option<String>,
        1 => table: Option<String>,
        2 => column: Option<String>,
        3 => constraint: Option<String>,
    }

    enum Retry { 0 => Never, 1 => AfterInterruption, 2 => WithMoreMemory, #[since(V2)] 60 => WithoutCheckpoints }
    struct TxnId { 0 => term: Term, 1 => sequence: u64 }
    struct QueryId { 0 => term: Term, 1 => sequence: u64, 2 => attempt: u32 }
    enum Site { 0 => Coordinator, 1 => Segment(0 => segment_id: SegmentId) }
    enum Lockable {
        0 => Object(0 => object: ObjectId),
        1 => Advisory { 0 => key: i64, 1 => is_pair: bool },
        #[since(V3)] 220 => Compaction(0 => table: ObjectId),
        #[since(V4)] 221 => Row { 0 => table: ObjectId, 1 => hash: u64 },
        #[since(V4)] 222 => UnlockedRows(0 => table: ObjectId),
        #[since(V4)] 223 => Commit(0 => table: ObjectId),
    }
    enum LockMode {
        0 => Append,
        1 => Modify,
        2 => Exclusive,
        140 => IntendAppend,
        141 => IntendModify,
        142 => IntendExclusive,
        #[since(V3)] 143 => RowShare,
        #[since(V3)] 144 => ShareUpdate,
        #[since(V3)] 145 => Share,
        #[since(V3)] 146 => ShareRow,
        #[since(V3)] 147 => IntendShareUpdate,
        #[since(V4)] 148 => ModifyRows,
        #[since(V4)] 149 => IntendModifyRows,
    }
    struct Element { 0 => oid: u16, 1 => modifier: i32 }
    custom RuleSet {}
    custom DictionaryValues {}
    struct Rules { 0 => disabled: RuleSet, #[since(V2)] 1 => version: Option<FormatVersion>; fired }

    struct Verifier {
        0 => iterations: u32,
        1 => salt: Vec<u8>,
        2 => stored_key: Key,
        3 => server_key: Key,
    }

    struct SegmentStamp {
        0 => term: Term,
        1 => epoch: Epoch,
        2 => snapshot: CommitNumber,
        3 => last_commit: CommitNumber,
        4 => own: Option<OwnWrites>,
        #[since(V2)] 51 => mirror: Option<u64>,
        #[since(V4)] 85 => past: Option<std::sync::Arc<PastReads>>,
    }

    struct PastReads {
        0 => as_of: Option<CommitNumber>,
        1 => moments: Vec<CommitNumber>,
    }

    struct OwnWrites {
        0 => txn: TxnId,
        1 => current: StatementNumber,
        2 => earlier: RoaringBitmap,
        #[since(V2)] 63 => is_mirrored: bool,
    }

    enum Since {
        0 => Statement(0 => statement: StatementNumber),
        1 => Commit(0 => commit: CommitNumber),
        #[since(V3)] 2 => Superseded,
        #[since(V4)] 3 => OnlyStatement(0 => statement: StatementNumber),
        #[since(V4)] 8 => Positions { 0 => start: u64, 1 => count: u64 },
        #[since(V6)] 20 => Added(0 => commit: CommitNumber),
        #[since(V6)] 21 => Removed(0 => commit: CommitNumber),
        #[since(V6)] 22 => Before(0 => commit: CommitNumber),
        #[since(V5)] 9 => Contested,
        #[since(V5)] 10 => Written(0 => statement: StatementNumber),
    }

    enum Type {
        0 => Unknown,
        1 => Bool,
        2 => Int2,
        3 => Int4,
        4 => Int8,
        5 => Float4,
        6 => Float8,
        7 => Decimal { 0 => precision: u8, 1 => scale: u8 },
        8 => Numeric,
        9 => Text,
        10 => Varchar(0 => length: Option<u32>),
        11 => Char(0 => length: Option<u32>),
        12 => Date,
        13 => Time,
        14 => Timestamp,
        15 => TimestampTz,
        16 => Interval,
        17 => Uuid,
        18 => Bytea,
        19 => Oid,
        20 => Name,
        21 => InternalChar,
        22 => Json,
        23 => Void,
        24 => Reg(0 => registry: Registry),
        25 => Array(0 => element: Element),
        26 => Int2Vector,
        27 => OidVector,
        28 => Numbered(0 => element: Element),
        29 => ZeroBasedArray(0 => element: Element),
        30 => Xid,
        31 => Xid8,
        #[since(V4)] 47 => Tid,
        #[since(V6)] 48 => Enum(0 => id: ObjectId),
        32 => AclItem,
        33 => NodeTree,
        34 => AnyArray,
        #[since(V2)] 170 => Jsonb,
        #[since(V2)] 171 => Record(0 => shape: RowShape),
    }

    struct RowShape { 0 => number: i32 }

    enum Registry { 0 => Class, 1 => Type, 2 => Proc, 3 => Procedure, 4 => Namespace, 5 => Role }

    struct Numeric { 0 => mantissa: i128, 1 => scale: u8, 2 => is_approximate: bool, #[since(V3)] 3 => long: Option<Arc<Long>> }
    struct Interval { 0 => months: i32, 1 => days: i32, 2 => micros: i64 }

    enum Value {
        0 => Null,
        1 => Bool(0 => value: bool),
        2 => Int(0 => value: i128),
        3 => Float(0 => value: f64),
        4 => Numeric(0 => numeric: Numeric),
        5 => Interval(0 => interval: Interval),
        6 => Text(0 => value: String),
        7 => Bytes(0 => bytes: Vec<u8>),
    }

    newtype FormatVersion(u16)
    struct VersionRange { 0 => oldest: FormatVersion, 1 => newest: FormatVersion }
}

/// The scale, and the units in two's complement from the low byte up.
impl Format for Long {
    fn encode<W: Write>(&self, encoder: &mut Encoder<W>) -> Result<(), EncodeError<W>> {
        (self.scale as u16, self.units.to_signed_bytes_le()).encode(encoder)
    }

    fn decode(decoder: &mut Decoder<'_>, budget: &mut Budget) -> Result<Self, DecodeError> {
        let (scale, units): (u16, Vec<u8>) = Format::decode(decoder, budget)?;
        Ok(Long { units: BigInt::from_signed_bytes_le(&units), scale: scale.into() })
    }

    fn sample(sampler: &mut Sampler) -> Self {
        let (scale, units): (u16, i128) = Format::sample(sampler);
        Long { units: units.into(), scale: scale.into() }
    }
}

/// Rules go by the names that `ledgerline.disabled_rules` takes, since their positions differ between builds.
/// A name that this build does not know is dropped: there is no such rule here to disable or to report.
impl Format for RuleSet {
    fn encode<W: Write>(&self, encoder: &mut Encoder<W>) -> Result<(), EncodeError<W>> {
        encoder.array(self.iter().count() as u64)?;
        self.iter().try_for_each(|rule| encoder.str(rule.into()).map(drop))
    }

    fn decode(decoder: &mut Decoder<'_>, _: &mut Budget) -> Result<Self, DecodeError> {
        let mut rules = RuleSet::default();
        for _ in 0..array_length(decoder)? {
            if let Ok(rule) = decoder.str()?.parse() {
                rules.insert(rule);
            }
        }
        Ok(rules)
    }

    fn sample(_: &mut Sampler) -> Self {
        RuleSet::from_iter([Rule::ZoneMapPruning])
    }
}

/// A dictionary's values are an array of strings.
impl Format for DictionaryValues {
    fn encode<W: Write>(&self, encoder: &mut Encoder<W>) -> Result<(), EncodeError<W>> {
        let strings = self.strings();
        encoder.array((strings.len() - strings.null_count()) as u64)?;
        strings.iter().flatten().try_for_each(|string| encoder.str(string).map(drop))
    }

    fn decode(decoder: &mut Decoder<'_>, _: &mut Budget) -> Result<Self, DecodeError> {
        let strings = (0..array_length(decoder)?).map(|_| decoder.str()).collect::<Result<Vec<_>, _>>()?;
        Ok(DictionaryValues::new(&StringArray::from_iter_values(strings)))
    }

    fn sample(sampler: &mut Sampler) -> Self {
        DictionaryValues::new(&StringArray::from_iter_values([String::sample(sampler)]))
    }
}
