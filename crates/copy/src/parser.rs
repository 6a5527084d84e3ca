//! Turns a piece of COPY data into a batch.
//!
//! Nearly every field runs plainly from one delimiter to the next, and is read where it lies. Only one with a quote or
//! a backslash is decoded byte by byte. Lines are not counted until an error needs its line's number.

use expr::{Context, Format, ValueReader, ValueWriter};
use model::{Batch, Result, SqlError, Type};
use plan::logical::CopyIn;
use plan::{CopyFormat, CopyOptions};

use crate::encoding::to_utf8;
use crate::folder_values::{as_sql, spelling_in_path};
use crate::json_lines::{self, Keys};
use crate::marks::Marks;
use crate::partitions::PartitionCheck;
use crate::piece::{Piece, Rejection, fault_of_row, place};
use crate::splitter::rows_of;
use crate::{ABSENT, bad_format, count_of, fields, first_null, null_in};

/// No table has more columns.
const MAX_FIELDS_OF_ONE_ROW: usize = 1600;

/// After an error in the binary format it holds part of a row, and must not be used again.
pub struct Parser {
    table: String,
    options: CopyOptions,
    columns: Vec<Column>,
    not_null: Vec<usize>,
    partitions: Option<PartitionCheck>,
    decoded: Vec<u8>,
    keys: Keys,
    context: Context,
}

struct Column {
    name: String,
    ty: Type,
    reader: ValueReader,
    /// The text of its value, or NULL, if the piece's rows take that from the name of a folder.
    from_folder: Option<Option<Vec<u8>>>,
    /// The text of its value in a row that is too short to have it. That is a folder's, or else NULL.
    filler: Option<Vec<u8>>,
    /// Whether the spelling of NULL means NULL when it is bare, and when it is quoted.
    is_null_if: [bool; 2],
}

impl Column {
    /// Its folder's value, as the binary format spells it.
    fn in_binary_from_folder(&self, context: &Context) -> Result<Option<Vec<u8>>> {
        let Some(Some(text)) = &self.from_folder else { return Ok(None) };
        let value = as_sql(text, self.ty, context)?;
        let mut bytes = Vec::new();
        let is_valid = ValueWriter::new(&value, self.ty, Format::Binary, context)?.write(0, &mut bytes);
        Ok(is_valid.then_some(bytes))
    }
}

/// An error, and where it was met.
struct Fault {
    error: SqlError,
    position: usize,
    /// The column and its value, if the row as a whole is not at fault.
    field: Option<(usize, String)>,
}

impl Parser {
    pub fn new(copy: &CopyIn, context: &Context) -> Result<Self> {
        let options = &copy.options;
        let format = if options.format == CopyFormat::Binary { Format::Binary } else { Format::Text };
        let columns = copy.columns.iter().enumerate().map(|(position, (column, name))| {
            let is_null_if = [!options.force_not_null.contains(&position), options.force_null.contains(&position)];
            let reader = ValueReader::new(column.ty, format, context)?;
            Ok(Column { name: name.clone(), ty: column.ty, reader, from_folder: None, filler: None, is_null_if })
        });
        let columns = columns.collect::<Result<_>>()?;
        Ok(Self {
            table: copy.table_name.clone(),
            options: options.clone(),
            columns,
            not_null: copy.not_null.clone(),
            partitions: PartitionCheck::new(copy, context)?,
            decoded: Vec::new(),
            context: context.clone(),
            keys: Keys::new(copy.columns.iter().map(|(_, name)| name)),
        })
    }

    /// Says which file the next pieces are of, and whether their rows lack the columns that its folders name.
    pub fn take_columns_from(&mut self, path: Option<&str>, lacks_them: bool) {
        for column in &mut self.columns {
            let spelling = path.and_then(|path| spelling_in_path(path, &column.name, &self.options.column_names));
            column.filler = spelling.clone().flatten();
            // A binary row says itself how many fields it has.
            column.from_folder = spelling.filter(|_| lacks_them || self.options.format == CopyFormat::Binary);
        }
    }

    pub fn parse(&mut self, piece: Piece) -> Result<Batch> {
        self.parse_decoded(Piece { bytes: &to_utf8(piece.bytes, self.options.encoding), ..piece })
    }

    fn parse_decoded(&mut self, piece: Piece) -> Result<Batch> {
        let rows = match self.options.format {
            CopyFormat::Binary => self.parse_binary(piece)?,
            _ => self.parse_text(piece.bytes).map_err(|fault| self.locate(fault, piece))?,
        };
        let batch = self.finish(piece, rows)?;
        self.first_stray(piece, &batch)?.map_or(Ok(batch), Err)
    }

    /// Parses text or CSV, leaving out the rows that cannot be read. Only a piece that has one is tried row by row.
    pub fn sift(&mut self, piece: Piece, reject: &mut dyn FnMut(Rejection) -> Result<()>) -> Result<Batch> {
        let piece = Piece { bytes: &to_utf8(piece.bytes, self.options.encoding), ..piece };
        if let Ok(rows) = self.try_text(piece)? {
            let batch = self.finish(piece, rows)?;
            if self.first_stray(piece, &batch)?.is_none() {
                return Ok(batch);
            }
        }
        let mut sound = Vec::new();
        for (row, is_ended) in rows_of(piece, &self.options.clone()) {
            let raw = row.bytes;
            let raw = raw.strip_suffix(b"\r\n").or(raw.strip_suffix(b"\n")).unwrap_or(raw);
            let (column, rows, error) = match self.try_text(row)? {
                Err(fault @ Fault { field: Some((column, _)), .. }) => (Some(column), 1, self.locate(fault, row)),
                Err(fault) => (None, 1 + count_of(b'\n', raw) as u64, self.locate(fault, row)),
                Ok(_) => {
                    let batch = self.finish(row, 1)?;
                    let Some(error) = self.first_stray(row, &batch)? else {
                        sound.extend_from_slice(row.bytes);
                        continue;
                    };
                    (None, 1, error)
                }
            };
            if self.options.format == CopyFormat::Json && json_lines::has_several_objects(raw) {
                return Err(error.detail("The line holds several objects, so it cannot be left out as one row."));
            }
            if self.swallows_rows(Piece { bytes: raw, ..row }, is_ended)? {
                return Err(error
                    .detail("The row takes in lines that are rows themselves, so it cannot be left out.")
                    .hint("Look for a stray quote or backslash, or for lines that end in a carriage return alone."));
            }
            let rows = self.rows_by_width(raw).max(rows);
            let column = column.map(|column| &*self.columns[column].name);
            reject(Rejection { file: row.file, line: row.first_line, column, raw: Some(raw), rows, error })?;
        }
        self.parse_decoded(Piece { bytes: &sound, ..piece })
    }

    /// The inner error is the fault of one of the rows. The outer one is not the data's fault.
    fn try_text(&mut self, piece: Piece) -> Result<Result<usize, Fault>> {
        match self.parse_text(piece.bytes) {
            Ok(rows) => Ok(Ok(rows)),
            Err(fault) => match fault_of_row(fault.error) {
                Ok(error) => Ok(Err(Fault { error, ..fault })),
                Err(error) => Err(self.locate(Fault { error, ..fault }, piece)),
            },
        }
    }

    /// How many rows' worth of fields a bad row has, if they are too many for it to be one. Otherwise zero.
    fn rows_by_width(&mut self, raw: &[u8]) -> u64 {
        let is_delimited = self.options.format != CopyFormat::Json;
        let width = is_delimited.then(|| fields::width(raw, &self.options, &mut self.decoded)).flatten();
        let rows = width.filter(|width| *width > MAX_FIELDS_OF_ONE_ROW).unwrap_or(0) / self.columns.len().max(1);
        rows as u64
    }

    /// Whether leaving out a bad row would lose other rows too, which a stray quote or the like has joined to it.
    fn swallows_rows(&mut self, row: Piece, is_ended: bool) -> Result<bool> {
        let is_break = |byte: &u8| matches!(byte, b'\n' | b'\r');
        let later_lines = row.bytes.split(is_break).skip(1).filter(|line| !line.is_empty());
        if !is_ended && row.bytes.contains(&b'\n') {
            return Ok(true);
        }
        // What follows one stray carriage return may look like a row by chance.
        let tolerated = usize::from(is_ended && !row.bytes.contains(&b'\n'));
        let mut sound_lines = 0;
        for bytes in later_lines {
            sound_lines += usize::from(self.try_text(Piece { bytes, ..row })?.is_ok());
            if sound_lines > tolerated {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Takes the rows that were just read from a piece.
    fn finish(&mut self, piece: Piece, rows: usize) -> Result<Batch> {
        let batch = Batch::new(self.columns.iter_mut().map(|column| column.reader.finish()).collect(), rows);
        let nulls = self.not_null.iter().filter_map(|&column| Some((first_null(batch.column(column))?, column)));
        let Some((row, column)) = nulls.min() else { return Ok(batch) };
        let name = &self.columns[column].name;
        Err(null_in(name, &self.table).context(format!("{}, column {name}", self.place_of(piece, row))))
    }

    /// The error for the first of a piece's rows that belongs in no partition.
    fn first_stray(&self, piece: Piece, batch: &Batch) -> Result<Option<SqlError>> {
        let stray = self.partitions.as_ref().and_then(|check| check.strays(batch).next()).transpose()?;
        Ok(stray.map(|(row, error)| error.context(self.place_of(piece, row))))
    }

    fn place_of(&self, piece: Piece, row: usize) -> String {
        let line = match self.options.format {
            CopyFormat::Binary => piece.first_line + row as i64,
            _ => rows_of(piece, &self.options).nth(row).map_or(piece.first_line, |(row, _)| row.first_line),
        };
        format!("{}, line {line}", place(Some(&self.table), piece.file))
    }

    fn parse_text(&mut self, piece: &[u8]) -> Result<usize, Fault> {
        let text = ValueReader::check_encoding(piece).map_err(|error| {
            let valid = std::str::from_utf8(piece).map_or_else(|error| error.valid_up_to(), str::len);
            Fault { error, position: memchr::memchr(0, &piece[..valid]).unwrap_or(valid), field: None }
        })?;
        let Self { options, columns, decoded, .. } = self;
        let lines = count_of(b'\n', piece) + 1;
        let expected_rows = lines.min(piece.len() / columns.len().max(1) + 1);
        columns.iter_mut().for_each(|column| _ = column.reader.finish_and_reserve(expected_rows));
        if options.format == CopyFormat::Json {
            return self.parse_json(text);
        }

        let first_stored = columns.iter().take_while(|column| column.from_folder.is_some()).count();
        let is_csv = options.format == CopyFormat::Csv;
        let delimiter = options.delimiter;
        let null = options.null.as_bytes();
        let mut marks = Marks::new(piece, [delimiter, b'\n', b'\r', if is_csv { options.quote } else { b'\\' }]);
        let ends_field = |at: usize| match piece[at..] {
            [] | [b'\r', b'\n', ..] => true,
            [byte, ..] => byte == delimiter || byte == b'\n',
        };
        let mut position = 0;
        let mut rows = 0;
        while position < piece.len() {
            let row_start = position;
            let row_fault = |position, error| Fault { error, position, field: None };
            for (index, column) in columns.iter_mut().enumerate() {
                if let Some(value) = &column.from_folder {
                    let field = || Some((index, excerpt(value.as_deref().unwrap_or_default())));
                    column.reader.push(value.as_deref()).map_err(|error| Fault { error, position, field: field() })?;
                    continue;
                }
                if index > first_stored {
                    if piece.get(position) != Some(&delimiter) {
                        // As in Greenplum, an empty line is no row.
                        if options.fills_missing_fields && position > row_start {
                            column.reader.push(column.filler.as_deref()).map_err(|error| row_fault(position, error))?;
                            continue;
                        }
                        return Err(row_fault(
                            position,
                            bad_format(format!("missing data for column \"{}\"", column.name)),
                        ));
                    }
                    position += 1;
                }
                let start = position;
                position = marks.next(start);
                let fault =
                    |error, position, value: &[u8]| Fault { error, position, field: Some((index, excerpt(value))) };
                if ends_field(position) {
                    let value = &piece[start..position];
                    match text.get(start..position) {
                        _ if is_same(value, null) && column.is_null_if[0] => column.reader.push(None),
                        Some(value) => column.reader.push_checked_text(value),
                        None => column.reader.push(Some(value)),
                    }
                    .map_err(|error| fault(error, position, value))?;
                    continue;
                }
                decoded.clear();
                let length = fields::decode(&piece[start..], options, decoded);
                position = start + length.map_err(|error| row_fault(start, error))?;
                let is_null = match is_csv {
                    true => column.is_null_if[1] && decoded == null,
                    false => fields::without_dangling_backslash(&piece[start..position]) == null,
                };
                column.reader.push((!is_null).then_some(decoded)).map_err(|error| fault(error, position, decoded))?;
            }
            position += match piece[position..] {
                [] | [b'\n', ..] => 1,
                [b'\r', b'\n', ..] => 2,
                _ => return Err(row_fault(position, bad_format("extra data after last expected column"))),
            };
            rows += 1;
        }
        Ok(rows)
    }

    /// A column whose key an object lacks takes its folder's value, or else NULL. A blank line is no row.
    fn parse_json(&mut self, text: &str) -> Result<usize, Fault> {
        let mut rows = 0;
        let mut end = 0;
        for line in text.split_inclusive('\n') {
            let position = end;
            end += line.len();
            let Some(line) = json_lines::content_of(line) else { continue };
            let values = self.keys.values_in(line).map_err(|error| Fault { error, position, field: None })?;
            for (index, (column, value)) in self.columns.iter_mut().zip(values).enumerate() {
                let from_folder = column.from_folder.as_ref().and_then(Option::as_deref);
                let spelling =
                    value.map_or(Ok(from_folder.map(Into::into)), |value| json_lines::spell(value, column.ty));
                let pushed = spelling.and_then(|spelling| column.reader.push(spelling.as_deref()));
                let source = || excerpt(value.map(|value| value.source()).or(from_folder).unwrap_or_default());
                pushed.map_err(|error| Fault { error, position, field: Some((index, source())) })?;
            }
            rows += 1;
        }
        Ok(rows)
    }

    fn locate(&self, Fault { error, position, field }: Fault, piece: Piece) -> SqlError {
        let Piece { file, first_line, bytes: piece } = piece;
        let (before, after) = piece.split_at(position);
        let place = format!("{}, line {}", place(Some(&self.table), file), first_line + count_of(b'\n', before) as i64);
        error.context(match field {
            Some((column, value)) => format!("{place}, column {}: \"{value}\"", self.columns[column].name),
            None => {
                let start = memchr::memrchr(b'\n', before).map_or(0, |line_feed| line_feed + 1);
                let line = &piece[start..position + memchr::memchr2(b'\r', b'\n', after).unwrap_or(after.len())];
                if ValueReader::check_encoding(line).is_ok() {
                    format!("{place}: \"{}\"", excerpt(line))
                } else {
                    place
                }
            }
        })
    }

    fn parse_binary(&mut self, Piece { file, first_line, bytes: mut rest }: Piece) -> Result<usize> {
        fn take<'a>(rest: &mut &'a [u8], length: usize) -> Result<&'a [u8]> {
            rest.split_off(..length).ok_or_else(|| bad_format("unexpected EOF in COPY data"))
        }
        fn integer(rest: &mut &[u8], length: usize) -> Result<i32> {
            let bytes = take(rest, length)?;
            Ok(bytes[1..].iter().fold((bytes[0] as i8).into(), |value: i32, &byte| value << 8 | i32::from(byte)))
        }
        let mut rows = 0;
        let expected = self.columns.len();
        let stored = self.columns.iter().filter(|column| column.from_folder.is_none()).count();
        let mut of_folders = None;
        while !rest.is_empty() {
            let place = || format!("{}, line {}", place(Some(&self.table), file), first_line + rows as i64);
            let count = integer(&mut rest, 2).map_err(|error| error.context(place()))?;
            let is_short = count != expected as i32;
            if is_short && count != stored as i32 {
                return Err(bad_format(format!("row field count is {count}, expected {expected}")).context(place()));
            }
            if is_short && of_folders.is_none() {
                let values = self.columns.iter().map(|column| column.in_binary_from_folder(&self.context));
                of_folders = Some(values.collect::<Result<Vec<_>>>().map_err(|error| error.context(place()))?);
            }
            for (position, column) in self.columns.iter_mut().enumerate() {
                let value = match of_folders.as_ref().filter(|_| is_short && column.from_folder.is_some()) {
                    Some(values) => Ok(values[position].as_deref()),
                    None => integer(&mut rest, 4).and_then(|length| {
                        (length != i32::from(ABSENT)).then(|| take(&mut rest, length as usize)).transpose()
                    }),
                };
                let pushed = value.and_then(|value| column.reader.push(value));
                pushed.map_err(|error| error.context(format!("{}, column {}", place(), column.name)))?;
            }
            rows += 1;
        }
        Ok(rows)
    }
}

/// `==` without the call to `memcmp`, which is dear for a byte or two.
#[inline]
fn is_same(a: &[u8], b: &[u8]) -> bool {
    a.len() == b.len() && a.iter().zip(b).all(|(a, b)| a == b)
}

#[cold]
fn excerpt(bytes: &[u8]) -> String {
    const SHOWN: usize = 100;
    let shown = String::from_utf8_lossy(&bytes[..bytes.len().min(SHOWN)]).replace('\0', "");
    if bytes.len() > SHOWN { shown + "..." } else { shown }
}
