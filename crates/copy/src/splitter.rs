//! Cuts a client's stream, or a file, into pieces that can be parsed apart from one another.
//!
//! Invariant: a piece is whole rows and nothing else, with no header, trailer or end marker. So each begins outside
//! any quotes, and a line feed ends a row exactly when an even number of quotes precede it. Counting is far quicker
//! than walking the rows, which is needed only for an unusual ESCAPE or near something that looks like the end marker.

use std::io::Read;
use std::sync::Arc;

use memchr::{memchr2, memchr3, memmem, memrchr};
use memory::{Account, Reservation};
use model::{Batch, Result, SqlError, SqlState, Type};
use plan::logical::CopyIn;
use plan::{CopyFormat, CopyOptions, LoadFile};

use crate::header::{DoubtfulField, WidthVote};
use crate::json_lines;
use crate::long_rows::max_stream_row_bytes;
use crate::not_text::check_is_text;
use crate::piece::{Piece, numbered_from, place};
use crate::source::OpenFile;
use crate::{ABSENT, BYTE_ORDER_MARK, LoadFolder, SIGNATURE, bad_format, count_of, header};

/// A piece is about this large, provided that no more than this is pushed at a time.
pub const PIECE_BYTES: usize = 256 << 10;
/// A piece has a cost for each column, so after one with fewer rows than this the next is [`WIDE_PIECE_BYTES`] long.
const MIN_PIECE_ROWS: usize = 512;
const WIDE_PIECE_BYTES: usize = 2 * PIECE_BYTES;
/// Each of a segment's workers may be cutting a file.
const MAX_FILE_ROW_BYTES: usize = 8 << 20;
/// Data that is one line, with the fields of so many rows, is taken for rows whose ends were not found.
const MIN_ROWS_IN_ONE_LINE: usize = 8;

/// Cuts a stream of COPY data at row boundaries. Each batch that it returns holds one [`Piece`].
pub struct Splitter {
    options: CopyOptions,
    file: Option<String>,
    /// Starts at the start of a row.
    pending: Vec<u8>,
    /// The length of `pending` at which to look for a cut. It doubles while a row does not end, so that a long row is
    /// not searched again for every message.
    cut_at: usize,
    line: i64,
    /// How many rows the pieces so far have had, if they are counted.
    rows: Option<i64>,
    awaits_header: bool,
    has_ended: bool,
    /// Whether the first line ended in CRLF rather than LF.
    uses_crlf: Option<bool>,
    /// Whether the file lacks the columns that its folders name. It is known once the first line is whole.
    uses_folders: Option<bool>,
    vote: Option<WidthVote>,
    doubtful_fields: Vec<DoubtfulField>,
    /// `None` until the start of the data has been looked at.
    had_byte_order_mark: Option<bool>,
    /// Whether that character could be the start of the first value.
    may_begin_with_mark: bool,
    /// Whether JSON lines have yet to show their first. Without a reject limit, the parser fails at any bad one.
    awaits_object: bool,
}

/// How far something extends from the start of the bytes.
enum Extent {
    Rows(usize),
    /// The data ends after this many bytes.
    Last(usize),
    Incomplete,
}

impl Splitter {
    pub fn new(options: &CopyOptions) -> Self {
        let awaits_header = options.header || options.format == CopyFormat::Binary;
        Self {
            options: options.clone(),
            file: None,
            pending: Vec::new(),
            cut_at: PIECE_BYTES,
            line: 1,
            rows: None,
            awaits_header,
            has_ended: false,
            uses_crlf: None,
            uses_folders: None,
            vote: None,
            doubtful_fields: Vec::new(),
            had_byte_order_mark: None,
            may_begin_with_mark: false,
            awaits_object: options.format == CopyFormat::Json && options.may_reject_rows(),
        }
    }

    /// For a client's stream. A dump is text without a header, and may begin with any character that its first column holds.
    pub fn of_stream(copy: &CopyIn) -> Self {
        let holds_mark = |ty| matches!(ty, Type::Text | Type::Varchar(_) | Type::Char(_) | Type::Name);
        let is_like_dump = copy.options.format == CopyFormat::Text && !copy.options.header;
        let may_begin_with_mark = is_like_dump && copy.columns.first().is_some_and(|(column, _)| holds_mark(column.ty));
        Self { may_begin_with_mark, ..Self::new(&copy.options) }.numbering_rows(copy.line.is_some())
    }

    /// Has each piece carry [the number of its first row](Piece::first_row).
    #[must_use]
    pub fn numbering_rows(self, is_wanted: bool) -> Self {
        Self { rows: is_wanted.then_some(0), ..self }
    }

    pub fn push(&mut self, data: &[u8]) -> Result<Option<Batch>> {
        if self.has_ended {
            return self.after_end(data).map(|()| None);
        }
        self.pending.extend_from_slice(data);
        if self.pending.len() < self.cut_at {
            return Ok(None);
        }
        let first_line = self.line;
        let piece = self.cut(false)?;
        let is_wide = piece.is_some() && ((self.line - first_line) as usize) < MIN_PIECE_ROWS;
        let least = if is_wide { WIDE_PIECE_BYTES } else { PIECE_BYTES };
        let limit = if self.file.is_some() { MAX_FILE_ROW_BYTES } else { max_stream_row_bytes(&self.options) };
        if self.pending.len() > limit {
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "row is too big")
                .detail(format!("A row of COPY data may take up to {limit} bytes."))
                .hint("Look for a quote that is never closed, or split the value over several rows.")
                .context(format!("{}, line {}", place(None, self.file.as_deref()), self.line)));
        }
        self.cut_at = (self.pending.len() * 2).clamp(least, limit + 1);
        Ok(piece)
    }

    /// The bytes that wait for their row, or their piece, to end.
    pub fn pending_bytes(&self) -> usize {
        self.pending.len()
    }

    pub fn finish(mut self) -> Result<Option<Batch>> {
        let last = if self.has_ended { None } else { self.cut(true)? };
        self.vote.zip(self.uses_folders).map_or(Ok(()), |(vote, uses_folders)| vote.confirm(uses_folders))?;
        Ok(last)
    }

    /// All text passes here before it is cut, wherever it comes from. Returns whether a byte order mark was removed.
    fn check_start(&mut self, is_final: bool) -> Result<bool> {
        if self.options.format == CopyFormat::Binary {
            return Ok(false);
        }
        let has_mark = self.pending.starts_with(BYTE_ORDER_MARK.as_bytes());
        if has_mark && self.may_begin_with_mark {
            return Err(bad_format("the COPY data begins with U+FEFF, which may be a byte order mark or a part of the first value")
                .hint("If it is a byte order mark, remove those three bytes. If it is data, as in a dump, write \\357\\273\\277 in their place."));
        }
        if has_mark {
            self.pending.drain(..BYTE_ORDER_MARK.len());
        }
        // Where nothing can be passed over, a stream fails at its first bad byte, with PostgreSQL's error.
        if self.file.is_some() || self.options.may_reject_rows() || self.options.header {
            check_is_text(&self.pending, self.file.as_deref(), &self.options)?;
        }
        if is_final && (self.options.may_reject_rows() || self.options.header && self.file.is_some()) {
            self.check_is_not_one_line()?;
        }
        Ok(has_mark)
    }

    /// Rows that something other than a line feed separates would be one bad row, or a header.
    fn check_is_not_one_line(&self) -> Result<()> {
        let columns = self.options.column_names.len();
        if self.options.format == CopyFormat::Json || columns == 0 || self.pending.trim_ascii().contains(&b'\n') {
            return Ok(());
        }
        match crate::fields::width(self.pending.trim_ascii(), &self.options, &mut Vec::new()) {
            Some(width) if width > MIN_ROWS_IN_ONE_LINE * columns => {
                Err(bad_format(format!("the COPY data is one line of {width} fields, for {columns} columns"))
                    .hint("Each row must end with a line feed. Check the FORMAT too."))
            }
            _ => Ok(()),
        }
    }

    fn after_end(&self, data: &[u8]) -> Result<()> {
        match self.options.format {
            CopyFormat::Binary if !data.is_empty() => Err(bad_format("received copy data after EOF marker")),
            // PostgreSQL would ignore the rest of the file.
            _ if self.file.is_some() && !data.trim_ascii().is_empty() => {
                Err(bad_format("found more data after the end-of-copy marker")
                    .hint("Quote the value \\. if it is data."))
            }
            _ => Ok(()),
        }
    }

    fn cut(&mut self, is_final: bool) -> Result<Option<Batch>> {
        if self.had_byte_order_mark.is_none() {
            self.had_byte_order_mark = Some(self.check_start(is_final)?);
        }
        if let (None, None, Some(file)) = (self.uses_folders, &self.vote, &self.file)
            && (is_final || !matches!(text_row(&self.pending, &self.options), Extent::Incomplete))
        {
            self.doubtful_fields = DoubtfulField::all_in_header(&self.pending, file, &self.options)?;
            self.uses_folders = Some(header::lacks_folders_columns(&self.pending, file, &self.options));
        }
        if self.awaits_header && !self.skip_header(is_final)? {
            return Ok(None);
        }
        let (extent, lines) = match self.options.format {
            CopyFormat::Binary => binary_rows(&self.pending)?,
            _ => (self.text_rows(), 0),
        };
        let marker_is_crlf = match extent {
            Extent::Last(end) => Some(self.pending[end..].starts_with(b"\\.\r")),
            _ => None,
        };
        let end = match extent {
            Extent::Last(end) => {
                self.after_end(self.pending.get(end + size_of_val(&ABSENT)..).unwrap_or_default())?;
                self.pending.truncate(end);
                self.has_ended = true;
                end
            }
            // The last line needs no line feed. If it is cut short, the parser says how.
            _ if is_final => self.pending.len(),
            Extent::Rows(end) => end,
            Extent::Incomplete => 0,
        };
        if end == 0 {
            return self.check_marker_end(marker_is_crlf).map(|()| None);
        }
        let mut rest = Vec::with_capacity(self.cut_at.min(WIDE_PIECE_BYTES) + PIECE_BYTES / 2);
        rest.extend_from_slice(&self.pending[end..]);
        let mut piece = std::mem::replace(&mut self.pending, rest);
        piece.truncate(end);
        debug_assert!(
            is_final || self.has_ended || self.options.format == CopyFormat::Binary || piece.ends_with(b"\n"),
            "every piece of text but the last must end at the end of a row"
        );
        if self.had_byte_order_mark == Some(true) && self.options.encoding.is_some() && !piece.is_ascii() {
            let message = "the COPY data begins with the byte order mark of UTF-8, but is read in another encoding";
            return Err(bad_format(message).hint("Load it with ENCODING 'UTF8'."));
        }
        if self.awaits_object {
            self.awaits_object = !json_lines::check_first_line(&piece)?;
        }
        if let Some(vote) = &mut self.vote {
            let rows = rows_of(Piece { file: None, first_line: self.line, bytes: &piece }, &self.options);
            vote.count(rows.map(|(row, _)| row.bytes), &self.options);
            self.uses_folders.get_or_insert(vote.lacks_folders_columns());
        }
        for field in &self.doubtful_fields {
            let mut rows = rows_of(Piece { file: None, first_line: self.line, bytes: &piece }, &self.options);
            rows.try_for_each(|(row, _)| field.check(row.bytes, &self.options))?;
        }
        self.check_line_ends(&piece)?;
        self.check_marker_end(marker_is_crlf)?;
        let first_line = self.line;
        self.line += if self.options.format == CopyFormat::Binary { lines } else { count_of(b'\n', &piece) as i64 };
        let first_row = self.rows;
        self.rows = first_row.map(|earlier| earlier + self.count_rows(&piece, self.line - first_line));
        let packed = Piece::pack(self.file.as_deref(), first_line, piece);
        Ok(Some(match first_row {
            Some(first) => numbered_from(first, &packed),
            None if self.file.is_some() => Piece::of_file(&packed, self.uses_folders == Some(true)),
            None => packed,
        }))
    }

    /// The rows are walked only if a value may have a line feed in it.
    fn count_rows(&self, bytes: &[u8], lines: i64) -> i64 {
        let is_in_doubt = match self.options.format {
            CopyFormat::Binary => false,
            CopyFormat::Json => true,
            CopyFormat::Csv => memchr::memchr(self.options.quote, bytes).is_some(),
            CopyFormat::Text => memmem::find(bytes, b"\\\n").is_some(),
        };
        let piece = Piece { file: None, first_line: self.line, bytes };
        if is_in_doubt { rows_of(piece, &self.options).count() as i64 } else { lines }
    }

    /// So that a stray `\.` is less likely to drop the rows after it, the end marker must end as the first line did.
    fn check_marker_end(&self, is_crlf: Option<bool>) -> Result<()> {
        if !self.options.may_mix_line_ends && is_crlf.zip(self.uses_crlf).is_some_and(|(marker, first)| marker != first)
        {
            return Err(bad_format("end-of-copy marker does not match previous newline style"));
        }
        Ok(())
    }

    /// Every row must end as the first line did. The rows are walked only if counting leaves a doubt.
    fn check_line_ends(&mut self, bytes: &[u8]) -> Result<()> {
        if self.options.format == CopyFormat::Binary || self.options.may_mix_line_ends {
            return Ok(());
        }
        let is_uniform = match self.uses_crlf {
            Some(true) => memchr::memchr_iter(b'\n', bytes).all(|at| ends_in_crlf(&bytes[..=at], &self.options)),
            Some(false) => memchr::memchr(b'\r', bytes).is_none(),
            None => false,
        };
        if is_uniform {
            return Ok(());
        }
        let piece = Piece { file: self.file.as_deref(), first_line: self.line, bytes };
        for (row, _) in rows_of(piece, &self.options).filter(|&(_, is_ended)| is_ended) {
            let is_crlf = ends_in_crlf(row.bytes, &self.options);
            if *self.uses_crlf.get_or_insert(is_crlf) != is_crlf {
                let kind = if self.options.format == CopyFormat::Csv { "unquoted" } else { "literal" };
                let found = if is_crlf { "carriage return" } else { "newline" };
                return Err(bad_format(format!("{kind} {found} found in data"))
                    .hint("Every line must end as the first does, in LF or in CRLF.")
                    .context(format!("{}, line {}", place(None, row.file), row.first_line)));
            }
        }
        Ok(())
    }

    /// Removes the header from `pending`. Returns false, and removes nothing, if the header has not fully arrived.
    fn skip_header(&mut self, is_final: bool) -> Result<bool> {
        let length = if self.options.format == CopyFormat::Binary {
            match binary_header(&self.pending)? {
                Some(length) => length,
                None if is_final => return Err(bad_format("invalid COPY file header (wrong length)")),
                None => return Ok(false),
            }
        } else {
            let length = match text_row(&self.pending, &self.options) {
                Extent::Rows(length) | Extent::Last(length) => length,
                Extent::Incomplete if is_final && self.pending.trim_ascii_end().contains(&b'\n') => {
                    return Err(self.header_swallows_rows());
                }
                Extent::Incomplete if is_final => self.pending.len(),
                Extent::Incomplete => return Ok(false),
            };
            let header = &self.pending[..length];
            // A file whose lines end in carriage returns alone would otherwise pass for a header without rows.
            if count_of(b'\r', header) > count_of(b'\n', header) || has_early_return(header, &self.options) {
                return Err(bad_format("lines of COPY data must end with a line feed"));
            }
            if self.options.format == CopyFormat::Text && !self.options.may_mix_line_ends && has_marker_inside(header) {
                return Err(bad_format("end-of-copy marker corrupt"));
            }
            if self.options.may_mix_line_ends && has_row_inside(header, &self.options) {
                return Err(self.header_swallows_rows());
            }
            if self.options.matches_header {
                let path = self.file.as_deref().filter(|_| self.uses_folders == Some(true));
                let place = format!("{}, line 1", place(None, self.file.as_deref()));
                header::check_names(header, path, &self.options).map_err(|error| error.context(place))?;
            }
            self.uses_crlf = header.ends_with(b"\n").then(|| ends_in_crlf(header, &self.options));
            self.line += count_of(b'\n', header) as i64;
            length
        };
        self.pending.drain(..length);
        self.awaits_header = false;
        Ok(true)
    }

    fn header_swallows_rows(&self) -> SqlError {
        bad_format("the header of the COPY data takes in the rows after it")
            .hint("Look for a stray quote in the header.")
            .context(format!("{}, line 1", place(None, self.file.as_deref())))
    }

    fn text_rows(&self) -> Extent {
        let bytes = &self.pending[..];
        let options = &self.options;
        if options.format == CopyFormat::Json {
            return memrchr(b'\n', bytes).map_or(Extent::Incomplete, |line_feed| Extent::Rows(line_feed + 1));
        }
        let is_csv = options.format == CopyFormat::Csv;
        if memmem::find(bytes, b"\\.").is_none() && (!is_csv || options.escape == options.quote) {
            let mut end = bytes.len();
            let count_quotes = |bytes| if has_quotes(options) { count_of(options.quote, bytes) } else { 0 };
            let mut quotes = count_quotes(bytes);
            while let Some(line_feed) = memrchr(b'\n', &bytes[..end]) {
                let backslashes = || bytes[..line_feed].iter().rev().take_while(|&&byte| byte == b'\\').count();
                quotes -= count_quotes(&bytes[line_feed..end]);
                if (if is_csv { quotes } else { backslashes() }) % 2 == 0 {
                    return Extent::Rows(line_feed + 1);
                }
                end = line_feed;
            }
            return Extent::Incomplete;
        }
        let mut end = 0;
        loop {
            match text_row(&bytes[end..], options) {
                Extent::Rows(length) => end += length,
                Extent::Last(length) => return Extent::Last(end + length),
                Extent::Incomplete => return Extent::Rows(end),
            }
        }
    }
}

/// Cuts one file into pieces.
pub struct FileSplitter {
    file: Arc<OpenFile>,
    text: Box<dyn Read + Send>,
    /// None once the file has ended.
    splitter: Option<Splitter>,
    buffer: Vec<u8>,
    _request: Reservation,
}

impl FileSplitter {
    pub fn open(folder: &LoadFolder, file: &LoadFile, options: &CopyOptions, memory: &Account) -> Result<Self> {
        let name = &file.version.name;
        let splitter =
            Splitter { file: Some(name.clone()), vote: WidthVote::new(name, options), ..Splitter::new(options) };
        let file = OpenFile::open(folder, file)?;
        let _request = memory.require(file.request_bytes())?;
        let text = file.uncompressed().map_err(|error| file.explain(error));
        let text = text.map_err(|error| error.context(place(None, Some(&file.version.name))))?;
        Ok(Self { file, text, splitter: Some(splitter), buffer: Vec::new(), _request })
    }

    pub fn next_piece(&mut self) -> Result<Option<Batch>> {
        self.read_piece().map_err(|error| match error.context {
            Some(_) => error,
            None => error.context(place(None, Some(&self.file.version.name))),
        })
    }

    fn read_piece(&mut self) -> Result<Option<Batch>> {
        while let Some(splitter) = &mut self.splitter {
            self.buffer.clear();
            self.buffer.reserve(PIECE_BYTES);
            let read = self.text.by_ref().take(PIECE_BYTES as u64).read_to_end(&mut self.buffer);
            if read.map_err(|error| self.file.explain(error))? == 0 {
                break;
            }
            if let Some(piece) = splitter.push(&self.buffer)? {
                return Ok(Some(piece));
            }
        }
        self.file.check_unchanged()?;
        self.splitter.take().map_or(Ok(None), Splitter::finish)
    }
}

/// Each row of a piece of text, CSV or JSON, and whether a line feed ends it rather than the end of the data.
pub(crate) fn rows_of<'a>(mut rest: Piece<'a>, options: &CopyOptions) -> impl Iterator<Item = (Piece<'a>, bool)> {
    let lines = std::iter::from_fn(move || {
        let length = if let Extent::Rows(length) = text_row(rest.bytes, options) { Some(length) } else { None };
        let (bytes, after) = rest.bytes.split_at(length.unwrap_or(rest.bytes.len()));
        let row = Piece { bytes, ..rest };
        rest = Piece { bytes: after, first_line: row.first_line + count_of(b'\n', bytes) as i64, ..rest };
        (!bytes.is_empty()).then_some((row, length.is_some()))
    });
    let is_blank = |line: &[u8]| str::from_utf8(line).is_ok_and(|line| json_lines::content_of(line).is_none());
    lines.filter(move |(line, _)| options.format != CopyFormat::Json || !is_blank(line.bytes))
}

/// Text with ESCAPE 'OFF' is spelt as CSV whose quote is NUL. A NUL there is a bad byte, and quotes nothing.
fn has_quotes(options: &CopyOptions) -> bool {
    options.format == CopyFormat::Csv && options.quote != 0
}

/// Whether a header of several lines has a whole line inside it that has as many fields as its first, as a row would.
///
/// That line is read by itself, so the one between two names of two lines each, `date","due`, has but one field.
fn has_row_inside(header: &[u8], options: &CopyOptions) -> bool {
    let delimiters = |line: &[u8]| -> usize {
        let unquoted = line.split(|&byte| byte == options.quote && has_quotes(options)).step_by(2);
        unquoted.map(|text| count_of(options.delimiter, text)).sum()
    };
    let mut lines = header.split_inclusive(|&byte| byte == b'\n');
    let first = lines.next().unwrap_or_default();
    let least = delimiters(first).max(usize::from(header.contains(&options.delimiter)));
    lines.next_back();
    lines.any(|line| delimiters(line) >= least)
}

/// Whether a header would end at a carriage return, with more after it, if that were a line feed.
fn has_early_return(header: &[u8], options: &CopyOptions) -> bool {
    let fed: Vec<_> = header.iter().map(|&byte| if byte == b'\r' { b'\n' } else { byte }).collect();
    match text_row(&fed, options) {
        Extent::Rows(end) => !matches!(header[end..], [] | [b'\n']),
        Extent::Last(_) => true,
        Extent::Incomplete => false,
    }
}

/// Whether a header in the text format has a `\.` whose backslash is not itself escaped.
fn has_marker_inside(header: &[u8]) -> bool {
    let backslashes = |last: usize| header[..=last].iter().rev().take_while(|&&byte| byte == b'\\').count();
    memmem::find_iter(header, b"\\.").any(|at| backslashes(at) % 2 == 1)
}

/// In the text format, a carriage return after a backslash is data.
fn ends_in_crlf(row: &[u8], options: &CopyOptions) -> bool {
    row.strip_suffix(b"\r\n").is_some_and(|before| {
        options.format == CopyFormat::Csv || before.iter().rev().take_while(|&&byte| byte == b'\\').count() % 2 == 0
    })
}

fn text_row(bytes: &[u8], options: &CopyOptions) -> Extent {
    if options.format == CopyFormat::Json {
        return memchr::memchr(b'\n', bytes).map_or(Extent::Incomplete, |line_feed| Extent::Rows(line_feed + 1));
    }
    let is_end_marker = |bytes: &[u8]| bytes.starts_with(b"\\.\n") || bytes.starts_with(b"\\.\r\n");
    let mut position = 0;
    if options.format == CopyFormat::Text {
        while let Some(skipped) = bytes.get(position..).and_then(|rest| memchr2(b'\n', b'\\', rest)) {
            position += skipped;
            match bytes[position..] {
                [b'\n', ..] => return Extent::Rows(position + 1),
                _ if is_end_marker(&bytes[position..]) => return Extent::Last(position),
                _ => position += 2,
            }
        }
        return Extent::Incomplete;
    }
    if is_end_marker(bytes) {
        return Extent::Last(0);
    }
    let quote = options.quote;
    let escape = options.escape;
    let mut is_quoted = false;
    while let Some(skipped) = memchr3(b'\n', quote, escape, &bytes[position..]) {
        position += skipped + 1;
        match bytes[position - 1..] {
            [b'\n', ..] if !is_quoted => return Extent::Rows(position),
            [first, next, ..] if is_quoted && first == escape && (next == quote || next == escape) => position += 1,
            [first, ..] => is_quoted ^= first == quote && has_quotes(options),
            [] => {}
        }
    }
    Extent::Incomplete
}

/// Returns the length of the binary format's header, or `None` if the header has not fully arrived.
fn binary_header(bytes: &[u8]) -> Result<Option<usize>> {
    if !bytes.starts_with(SIGNATURE) {
        return Err(bad_format("COPY file signature not recognized"));
    }
    let Some((&words, rest)) = bytes[SIGNATURE.len()..].split_first_chunk() else { return Ok(None) };
    let words = u64::from_be_bytes(words);
    if words >> 48 != 0 {
        return Err(bad_format("unrecognized critical flags in COPY file header"));
    }
    Ok(rest.get(words as u32 as usize..).map(|rows| bytes.len() - rows.len()))
}

/// Returns how far the whole rows at the start of `bytes` extend, and how many they are.
fn binary_rows(bytes: &[u8]) -> Result<(Extent, i64)> {
    let mut end = 0;
    let mut rows = 0;
    'rows: while let Some((&count, mut rest)) = bytes[end..].split_first_chunk() {
        if i16::from_be_bytes(count) == ABSENT {
            return Ok((Extent::Last(end), rows));
        }
        for _ in 0..i16::from_be_bytes(count) {
            let Some((&length, value)) = rest.split_first_chunk() else { break 'rows };
            if i32::from_be_bytes(length) < ABSENT.into() {
                return Err(bad_format("invalid field size"));
            }
            let Some(after) = value.get(i32::from_be_bytes(length).max(0) as usize..) else { break 'rows };
            rest = after;
        }
        (end, rows) = (bytes.len() - rest.len(), rows + 1);
    }
    Ok((Extent::Rows(end), rows))
}
