//! Regular expressions and SIMILAR TO.
//!
//! PostgreSQL's dialect is translated for an engine that runs in time linear in the text. The price is that
//! back-references and look-around are refused. A search that may still be slow is left to [`super::long_search`].

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use arrow::array::{ArrayRef, AsArray, BooleanArray};
use arrow::buffer::BooleanBuffer;
use memory::CacheRoom;
use model::Type::{Bool, Int4, Text};
use model::{Result, Rule, Type};
use parking_lot::Mutex;
use regex_automata::meta::Regex;
use regex_automata::util::syntax;
use regex_automata::{Anchored, Input, MatchKind};

use super::Meaning;
use super::call::{Call, Compiled, Row};
use super::chain::{Chain, Marks};
use super::like::negated;
use super::long_search::{Automata, LongSearch};
use super::overload::{Overload, WRITTEN, function, ok, writer};
use super::regex_classes::{Letters, Repertoire};
use super::regex_dialect::{Dialect, from_similar, invalid};
use super::string::{build_text, split, subject};
use super::submatch::{Groups, Part, Subject};
use crate::array;
use crate::vector::Datum;
use crate::vector::cell::{Written, append};

pub const FUNCTIONS: &[Overload] = &[
    function("~", &[Text, Text], Bool, |r| ok(is_match(r, "")?))
        .sees_padding()
        .kernel(|call, args| match_all(call, args, ""))
        .uses_regex(),
    function("!~", &[Text, Text], Bool, |r| ok(!is_match(r, "")?))
        .sees_padding()
        .kernel(|call, args| negated(match_all(call, args, "")))
        .means(Meaning::Mismatch)
        .uses_regex(),
    function("~*", &[Text, Text], Bool, |r| ok(is_match(r, "i")?))
        .sees_padding()
        .kernel(|call, args| match_all(call, args, "i"))
        .uses_regex(),
    function("!~*", &[Text, Text], Bool, |r| ok(!is_match(r, "i")?))
        .sees_padding()
        .means(Meaning::Mismatch)
        .uses_regex(),
    function("regexp_like", &[Text, Text, Text], Bool, |r| ok(single(r, 2)?.is_match(r.text(0))))
        .optional(1)
        .uses_regex(),
    function("substring", &[Text, Text], Text, |r| ok(pattern(r, 2)?.extract(r.text(0))?)).uses_regex(),
    function("substring", &[Text, Text, Text], Text, |r| {
        let compile = || Pattern::new(&from_similar(r.text(1), r.text(2))?, "", r.call);
        ok(suited(r.call.compiled_with_scratch(&[1, 2], SCRATCH_BYTES, compile)?, r)?.extract(r.text(0))?)
    })
    .uses_regex(),
    function("similar_to_escape", &[Text, Text], Text, |r| ok(from_similar(r.text(0), r.text_or(1, "\\"))?))
        .optional(1),
    writer("regexp_replace", &[Text, Text, Text, Text], Text, |r, out| replace(r, 3, 0, None, out))
        .optional(1)
        .kernel(replace_all)
        .uses_regex(),
    writer("regexp_replace", &[Text, Text, Text, Int4, Int4, Text], Text, |r, out| {
        let nth = (r.count() > 4).then(|| at_least(r, 4, 0, "n")).transpose()?;
        replace(r, 5, start(r, 3)?, nth, out)
    })
    .optional(2)
    .uses_regex(),
    writer("regexp_match", &[Text, Text, Text], Type::TEXT_ARRAY, groups).optional(1).uses_regex(),
    // There are no arrays of arrays, so each row of `regexp_matches` travels as the bytes of its array.
    writer("(regexp_matches)", &[Text, Text, Text], Type::BYTEA_ARRAY, groups_of_each).optional(1).uses_regex(),
    function("(as_text_array)", &[Type::Bytea], Type::TEXT_ARRAY, |r| ok(r.bytes(0))).infallible(),
    writer("regexp_split_to_array", &[Text, Text, Text], Type::TEXT_ARRAY, pieces).optional(1).uses_regex(),
    function("regexp_count", &[Text, Text, Int4, Text], Int4, |r| {
        ok(single(r, 3)?.matches(r.text(0), start(r, 2)?).try_fold(0usize, |count, found| found.map(|_| count + 1))?)
    })
    .optional(2)
    .uses_regex(),
    function("regexp_substr", &[Text, Text, Int4, Int4, Text, Int4], Text, |r| {
        ok(nth_span(r, 4)?.map(|span| &r.text(0)[span]))
    })
    .optional(4)
    .uses_regex(),
    function("regexp_instr", &[Text, Text, Int4, Int4, Int4, Text, Int4], Int4, |r| {
        let position = |offset: usize| r.text(0)[..offset].chars().count() + 1;
        match (nth_span(r, 5)?, r.int_or(4, 0)) {
            (span, 0) => ok(span.map_or(0, |span| position(span.start))),
            (span, 1) => ok(span.map_or(0, |span| position(span.end))),
            (_, other) => fail!(INVALID_PARAMETER_VALUE, "invalid value for parameter \"endoption\": {other}"),
        }
    })
    .optional(5)
    .uses_regex(),
];

/// The most that an automaton remembers of the states that it has been in.
const CACHE_BYTES: usize = 64 << 10;
/// What a pattern that is run row by row keeps for a worker. Those of further workers are left to the allocator's count.
const SCRATCH_BYTES: usize = 2 * CACHE_BYTES;
/// A guess at what a remembered pattern's wider forms will come to take.
const WIDER_BYTES: usize = 4 * CACHE_BYTES;
/// The most that a text's length times an automaton's size may be in a search that cannot be preempted. At worst, such a
/// search takes some hundredths of a second.
const MAX_UNBROKEN_WORK: usize = 1 << 27;

struct Pattern {
    first: Regex,
    /// The engine prefers the first alternative that matches, and POSIX the longest. This lengthens a match.
    /// `None` if the pattern prefers its shortest match, or if the first is sure to be the longest.
    longest: Option<Regex>,
    parts: Part,
    chain: Option<Chain>,
    /// Whether matches are found by testing each character, because they are runs of one class and so tend to be many and short.
    scans_for_class: bool,
    is_global: bool,
    /// The length of the longest text that `first` and `longest` are used for.
    short_bytes: usize,
    /// For longer texts. They are made from `source` when the first is met.
    automata: OnceLock<Option<Automata>>,
    source: (String, syntax::Config),
    /// Set if it suits only texts of ASCII.
    wider: Option<Box<WiderPatterns>>,
}

/// The same pattern for the other repertoires. Each is compiled when its first text is met.
struct WiderPatterns {
    source: String,
    flags: String,
    has_word_edges: bool,
    of_two_bytes: OnceLock<Arc<Pattern>>,
    of_all: OnceLock<Arc<Pattern>>,
}

impl WiderPatterns {
    fn for_text(&self, text: &str, call: &Call) -> Result<&Arc<Pattern>> {
        let letters = Letters { collation: call.collation, repertoire: Repertoire::of(text) };
        if self.has_word_edges {
            letters.check_word_edges(text)?;
        }
        let slot = if letters.repertoire == Repertoire::All { &self.of_all } else { &self.of_two_bytes };
        if let Some(known) = slot.get() {
            return Ok(known);
        }
        // It is made outside the lock, at which other workers could not be preempted.
        let pattern = Arc::new(Pattern::of_repertoire(&self.source, &self.flags, call, letters.repertoire)?);
        Ok(slot.get_or_init(|| pattern))
    }
}

/// The form of a pattern that suits the first argument.
#[inline]
fn suited<'a>(pattern: Compiled<'a, Pattern>, r: Row) -> Result<Compiled<'a, Pattern>> {
    match pattern.wider.as_ref().filter(|_| !r.text(0).is_ascii()) {
        Some(wider) => Ok(Compiled::Remembered(wider.for_text(r.text(0), r.call)?.clone())),
        None => Ok(pattern),
    }
}

/// Successive matches in one text. An empty match is allowed right after another match.
struct Matches<'a> {
    pattern: &'a Pattern,
    text: &'a str,
    from: usize,
    /// Until it has passed its budget.
    chain: Option<&'a Chain>,
    long_search: Option<Box<LongSearch<'a>>>,
    last: Range<usize>,
    /// The groups of the last match, if the chain found it.
    marks: Marks,
    /// Otherwise those are worked out when one is first asked for.
    groups: Option<Box<Groups>>,
}

impl Iterator for Matches<'_> {
    type Item = Result<Range<usize>>;

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        memory::preemption_point();
        let Matches { pattern, text, from, .. } = *self;
        let found = match self.chain.map(|chain| chain.find(text, from, &mut self.marks)) {
            Some(Ok(is_found)) => self.marks.group(0).filter(|_| is_found)?,
            _ => {
                (self.chain, self.groups) = (None, None);
                match pattern.search(text, from, self.long_search.as_deref_mut())? {
                    Ok(found) => found,
                    Err(error) => return Some(Err(error)),
                }
            }
        };
        let next_char = || text[found.end..].chars().next().map_or(1, char::len_utf8);
        self.from = found.end + if found.is_empty() { next_char() } else { 0 };
        self.last = found.clone();
        Some(Ok(found))
    }
}

impl Matches<'_> {
    /// What one group gets of the last match. Group 0 is all of it.
    #[inline(always)]
    fn group(&mut self, number: usize) -> Result<Option<Range<usize>>> {
        if self.chain.is_some() {
            return Ok(self.marks.group(number));
        }
        if number == 0 {
            return Ok(Some(self.last.clone()));
        }
        if self.groups.is_none() {
            let mut groups = Box::default();
            Subject::new(self.text, self.last.end).assign(&self.pattern.parts, self.last.clone(), &mut groups)?;
            self.groups = Some(groups);
        }
        Ok(self.groups.as_ref().and_then(|groups| groups.get(number)))
    }
}

impl Pattern {
    /// A text that is not ASCII may need one of its [`Self::wider`] forms.
    fn new(source: &str, flags: &str, call: &Call) -> Result<Self> {
        Self::of_repertoire(source, flags, call, Repertoire::Ascii)
    }

    fn of_repertoire(written: &str, flags: &str, call: &Call, repertoire: Repertoire) -> Result<Self> {
        const MAX_SOURCE_BYTES: usize = 64 << 10;
        let (source, rules) = (written, &call.clock.rules);
        let (max_automaton_bytes, cache_bytes) = match repertoire {
            Repertoire::Ascii => (1 << 20, CACHE_BYTES),
            Repertoire::TwoBytes | Repertoire::All => (8 << 20, 8 * CACHE_BYTES),
        };
        if source.len() > MAX_SOURCE_BYTES {
            return Err(invalid("regular expression is too complex"));
        }
        let embedded = source.strip_prefix("(?").and_then(|rest| rest.split_once(')'));
        let (embedded, source) = embedded
            .filter(|(letters, _)| letters.bytes().all(|byte| byte.is_ascii_alphabetic()))
            .unwrap_or(("", source));
        let mut syntax = syntax::Config::new().dot_matches_new_line(true);
        let mut is_global = false;
        let mut is_literal = false;
        let mut ignores_case = false;
        for flag in flags.chars().chain(embedded.chars()) {
            match flag {
                'g' => is_global = true,
                'q' => is_literal = true,
                'i' | 'c' => ignores_case = flag == 'i',
                'x' | 't' => syntax = syntax.ignore_whitespace(flag == 'x'),
                'n' | 'm' | 'p' | 'w' | 's' => {
                    syntax = syntax.dot_matches_new_line("ws".contains(flag)).multi_line("nmw".contains(flag));
                }
                _ => return fail!(INVALID_PARAMETER_VALUE, "invalid regular expression option: \"{flag}\""),
            }
        }
        let translate = |repertoire| {
            let letters = Letters { collation: call.collation, repertoire };
            let dialect = Dialect { ignores_case, stops_at_newline: !syntax.get_dot_matches_new_line(), letters };
            if is_literal { Ok(dialect.quote(source)) } else { dialect.translate(source) }
        };
        let translated = translate(repertoire)?;
        let may_widen = repertoire == Repertoire::Ascii && call.collation.knows_unicode();
        let wider = (may_widen && translate(Repertoire::All)? != translated).then(|| {
            Box::new(WiderPatterns {
                source: written.to_owned(),
                flags: flags.to_owned(),
                has_word_edges: translated.contains("(?-u:"),
                of_two_bytes: OnceLock::new(),
                of_all: OnceLock::new(),
            })
        });
        let build = |kind| {
            let limits = Regex::config().nfa_size_limit(Some(max_automaton_bytes)).hybrid_cache_capacity(cache_bytes);
            let mut builder = Regex::builder();
            builder.syntax(syntax).configure(limits.match_kind(kind));
            builder.build(&translated).map_err(|error| match error.syntax_error() {
                Some(error) => invalid(error.to_string().rsplit("error: ").next().unwrap_or_default()),
                None => invalid("regular expression is too complex"),
            })
        };
        let first = build(MatchKind::LeftmostFirst)?;
        let parts = Part::parse(&translated, &syntax);
        let parts = parts.ok_or_else(|| invalid("regular expression is too complex"))?;
        let first_is_longest = parts.is_greedy_chain() && rules.try_fire(Rule::RegexShortcuts);
        let may_lengthen = !parts.prefers_shortest() && !first_is_longest;
        let longest = may_lengthen.then(|| build(MatchKind::All)).transpose()?;
        let scans_for_class = parts.as_class_run().is_some() && rules.try_fire(Rule::RegexShortcuts);
        let short_bytes = MAX_UNBROKEN_WORK / first.memory_usage().max(1);
        let source = (translated, syntax);
        let chain = Chain::of(&parts).filter(|_| rules.try_fire(Rule::RegexShortcuts));
        let automata = OnceLock::new();
        Ok(Self { first, longest, parts, chain, scans_for_class, is_global, short_bytes, automata, source, wider })
    }

    /// A kernel must ask this before it uses the pattern for a whole batch.
    fn suits_all(&self, texts: &Datum) -> bool {
        self.wider.is_none() || texts.array().as_string_opt::<i32>().is_some_and(|texts| texts.is_ascii())
    }

    /// `None` if the text is short.
    fn long_search<'a>(&'a self, text: &'a str) -> Option<Box<LongSearch<'a>>> {
        if text.len() <= self.short_bytes {
            return None;
        }
        // They are made outside the lock, at which other workers could not be preempted.
        if self.automata.get().is_none() {
            let automata = Automata::new(&self.source.0, self.source.1);
            self.automata.get_or_init(|| automata);
        }
        Some(Box::new(self.automata.get()?.as_ref()?.search(text)))
    }

    fn is_match(&self, text: &str) -> bool {
        self.long_search(text).map_or_else(|| self.first.is_match(text), |mut search| search.is_match())
    }

    /// From a byte offset.
    #[inline(always)]
    fn matches<'a>(&'a self, text: &'a str, from: usize) -> Matches<'a> {
        let is_long = !self.scans_for_class && text.len() > self.short_bytes;
        let long_search = if is_long { self.long_search(text) } else { None };
        let chain = self.chain.as_ref().filter(|_| !self.scans_for_class);
        Matches { pattern: self, text, from, chain, long_search, last: 0..0, marks: Marks::default(), groups: None }
    }

    /// Finds the first match from a byte offset, without the chain.
    fn search(&self, text: &str, from: usize, mut long: Option<&mut LongSearch>) -> Option<Result<Range<usize>>> {
        if let Some((class, most)) = self.parts.as_class_run().filter(|_| self.scans_for_class) {
            return class.find(text, from, most).map(Ok);
        }
        let input = Input::new(text).range(Some(from).filter(|&from| from <= text.len())?..);
        let Range { start, end } = match &mut long {
            Some(search) => search.first(from)?,
            None => self.first.search(&input)?.range(),
        };
        let end = match &self.longest {
            Some(_) if let Some(search) = long => Ok(search.longest_end(start)?),
            Some(longest) => Ok(longest.search_half(&input.range(start..).anchored(Anchored::Yes))?.offset()),
            None if self.parts.prefers_shortest() => Subject::new(text, end).shortest_end(&self.parts, start),
            None => Ok(end),
        };
        Some(end.map(|end| start..end))
    }

    /// The first group, or the whole match if there are no groups.
    fn first_group(&self) -> usize {
        usize::from(self.first.captures_len() > 1)
    }

    /// The [`Self::first_group`] of the first match.
    fn extract<'t>(&self, text: &'t str) -> Result<Option<&'t str>> {
        let mut matches = self.matches(text, 0);
        let Some(_) = matches.next().transpose()? else { return Ok(None) };
        Ok(matches.group(self.first_group())?.map(|span| &text[span]))
    }
}

fn is_match(r: Row, flags: &str) -> Result<bool> {
    Ok(compile(r, &[1], flags)?.is_match(&subject(r)))
}

/// The batch gets scratch space of its own. Otherwise workers would take turns at the pattern's for every row.
fn match_all(call: &Call, args: &[Datum], flags: &str) -> Option<ArrayRef> {
    if !call.are_literals(&[1]) || matches!(call.argument_types[0], Type::Char(Some(_))) {
        return None;
    }
    let views = call.views(args);
    let texts = args[0].array();
    let pattern = call.compiled(&[1], || Pattern::new(views[1].text(0), flags, call)).ok()?;
    let mut scratch = pattern.first.create_cache();
    let wider = pattern.wider.as_ref().filter(|_| !pattern.suits_all(&args[0]));
    let mut has_failed = false;
    let mut is_found = |text: &str| {
        memory::preemption_point();
        if let Some(wider) = wider.filter(|_| !text.is_ascii()) {
            let suited = if has_failed { None } else { wider.for_text(text, call).ok() };
            has_failed = suited.is_none();
            return suited.is_some_and(|pattern| pattern.is_match(text));
        }
        if text.len() > pattern.short_bytes {
            return pattern.is_match(text);
        }
        pattern.first.search_half_with(&mut scratch, &Input::new(text).earliest(true)).is_some()
    };
    let matches =
        BooleanBuffer::collect_bool(texts.len(), |row| !views[0].is_null(row) && is_found(views[0].text(row)));
    // The definition then raises the error.
    (!has_failed).then(|| Arc::new(BooleanArray::new(matches, texts.nulls().cloned())) as _)
}

/// A pattern that came from a column.
struct Known {
    source: String,
    flags: String,
    pattern: Arc<Pattern>,
    _room: CacheRoom,
}

fn compile<'a>(r: Row<'a>, positions: &[usize], flags: &str) -> Result<Compiled<'a, Pattern>> {
    suited(compile_for_ascii(r, positions, flags)?, r)
}

/// Compiling takes far longer than matching, so patterns that come from a column are remembered too, within bounds.
fn compile_for_ascii<'a>(r: Row<'a>, positions: &[usize], flags: &str) -> Result<Compiled<'a, Pattern>> {
    const REMEMBERED: usize = 32;
    let source = r.text(1);
    if r.call.are_literals(positions) {
        return r.call.compiled_with_scratch(positions, SCRATCH_BYTES, || Pattern::new(source, flags, r.call));
    }
    let known = r.call.compiled(&[], || Ok(Mutex::new(Vec::<Known>::new())))?;
    if let Some(known) = known.lock().iter().find(|known| known.source == source && known.flags == flags) {
        return Ok(Compiled::Remembered(known.pattern.clone()));
    }
    let (pattern, bytes) = memory::measured(|| Pattern::new(source, flags, r.call));
    let pattern = Arc::new(pattern?);
    let wider_bytes = if pattern.wider.is_some() { WIDER_BYTES } else { 0 };
    if let Some(room) = memory::room_to_cache(bytes + wider_bytes + SCRATCH_BYTES + source.len() + flags.len()) {
        let mut known = known.lock();
        // A join cycles through its patterns, and so would always miss if the oldest were the one to go.
        if known.len() == REMEMBERED {
            known.swap_remove(rand::random_range(0..REMEMBERED));
        }
        known.push(Known { source: source.to_owned(), flags: flags.to_owned(), pattern: pattern.clone(), _room: room });
    }
    Ok(Compiled::Remembered(pattern))
}

/// The second argument, with the flags at this position if there are any.
fn pattern(r: Row<'_>, flags: usize) -> Result<Compiled<'_, Pattern>> {
    compile(r, &[1, flags], r.text_or(flags, ""))
}

fn single(r: Row<'_>, flags: usize) -> Result<Compiled<'_, Pattern>> {
    match pattern(r, flags)? {
        pattern if pattern.is_global => fail!(INVALID_PARAMETER_VALUE, "the \"global\" option is not supported here"),
        pattern => Ok(pattern),
    }
}

/// An optional argument, which defaults to its least value.
fn at_least(r: Row, position: usize, least: i64, name: &str) -> Result<usize> {
    match r.int_or(position, least) {
        value if value < least => fail!(INVALID_PARAMETER_VALUE, "invalid value for parameter \"{name}\": {value}"),
        value => Ok(value as usize),
    }
}

/// The byte offset at which to begin, which is past the end if the text is too short.
fn start(r: Row, position: usize) -> Result<usize> {
    let skipped = at_least(r, position, 1, "start")? - 1;
    let before = split(r.text(0), skipped).0;
    Ok(before.len() + usize::from(before.chars().count() < skipped))
}

/// For the functions whose arguments are: text, pattern, start, n, ..., flags, group.
fn nth_span(r: Row, flags: usize) -> Result<Option<Range<usize>>> {
    let nth = at_least(r, 3, 1, "n")?;
    let group = at_least(r, flags + 1, 0, "subexpr")?;
    let text = r.text(0);
    let pattern = single(r, flags)?;
    let mut found = pattern.matches(text, start(r, 2)?);
    found.by_ref().take(nth - 1).try_for_each(|earlier| earlier.map(drop))?;
    let Some(_) = found.next().transpose()? else { return Ok(None) };
    found.group(if group == 1 { pattern.first_group() } else { group })
}

/// What each group gets of the first match; or all of it, if there are no groups.
fn groups(r: Row, out: &mut Vec<u8>) -> Result<Written> {
    let pattern = single(r, 2)?;
    let mut matches = pattern.matches(r.text(0), 0);
    let Some(_) = matches.next().transpose()? else { return Ok(Written::Null) };
    write_groups(&mut matches, out)
}

fn groups_of_each(r: Row, out: &mut Vec<u8>) -> Result<Written> {
    let pattern = pattern(r, 2)?;
    let mut groups = Vec::new();
    let mut matches = pattern.matches(r.text(0), 0);
    while matches.next().transpose()?.is_some() {
        groups.clear();
        write_groups(&mut matches, &mut groups)?;
        array::push(groups.as_slice().into(), Type::Bytea, out)?;
        if !pattern.is_global {
            break;
        }
    }
    WRITTEN
}

/// Those of the last match.
fn write_groups(matches: &mut Matches, out: &mut Vec<u8>) -> Result<Written> {
    for number in matches.pattern.first_group()..matches.pattern.first.captures_len() {
        array::push(matches.group(number)?.map(|span| &matches.text[span]).into(), Text, out)?;
    }
    WRITTEN
}

/// What lies between the matches. An empty match counts neither at an end of the text nor right after another match.
fn pieces(r: Row, out: &mut Vec<u8>) -> Result<Written> {
    let text = r.text(0);
    let pattern = single(r, 2)?;
    let mut start = 0;
    for found in pattern.matches(text, 0) {
        let found = found?;
        if found.start < text.len() && found.end > start {
            array::push_text(&text[start..found.start], out)?;
            start = found.end;
        }
    }
    array::push_text(&text[start..], out)?;
    WRITTEN
}

/// Replaces the `nth` match, or all if that is 0; without one, the flags decide.
fn replace(r: Row, flags: usize, from: usize, nth: Option<usize>, out: &mut Vec<u8>) -> Result<Written> {
    write_replaced(&*pattern(r, flags)?, r.text(0), r.bytes(2), from, nth, out)
}

fn replace_all(call: &Call, args: &[Datum]) -> Option<ArrayRef> {
    let views = call.are_literals(&[1, 3]).then(|| call.views(args))?;
    let flags = views.get(3).map_or("", |flags| flags.text(0));
    let compile = || Pattern::new(views[1].text(0), flags, call);
    let pattern = call.compiled_with_scratch(&[1, 3], SCRATCH_BYTES, compile).ok()?;
    // Other patterns may fail after long work, which the definition would then do again.
    pattern.chain.as_ref().filter(|_| pattern.suits_all(&args[0]))?;
    build_text(args, |row, results| {
        results.write(|out| write_replaced(&pattern, views[0].text(row), views[2].bytes(row), 0, None, out))
    })
}

#[inline(always)]
fn write_replaced(
    pattern: &Pattern,
    text: &str,
    whole_template: &[u8],
    from: usize,
    nth: Option<usize>,
    out: &mut Vec<u8>,
) -> Result<Written> {
    let nth = nth.unwrap_or(usize::from(!pattern.is_global));
    let append = |out: &mut Vec<u8>, bytes: &[u8]| if bytes.is_empty() { Ok(()) } else { append(out, bytes) };
    let bytes = text.as_bytes();
    let mut copied = 0;
    let mut matches = pattern.matches(text, from);
    for count in 1..if nth == 0 { usize::MAX } else { nth + 1 } {
        let Some(whole) = matches.next().transpose()? else { break };
        if count < nth {
            continue;
        }
        append(out, &bytes[copied..whole.start])?;
        copied = whole.end;
        let mut template = whole_template;
        while let Some(backslash) = template.iter().position(|&byte| byte == b'\\') {
            memory::checkpoint();
            append(out, &template[..backslash])?;
            let (inserted, length) = match template.get(backslash + 1) {
                Some(b'&') => (&bytes[whole.clone()], 2),
                Some(digit @ b'1'..=b'9') => (&bytes[matches.group(usize::from(digit - b'0'))?.unwrap_or_default()], 2),
                Some(b'\\') => (&b"\\"[..], 2),
                _ => (&b"\\"[..], 1),
            };
            append(out, inserted)?;
            template = &template[backslash + length..];
        }
        append(out, template)?;
    }
    append(out, &bytes[copied..])?;
    WRITTEN
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    const LINKS: [&str; 30] = [
        "a",
        "b",
        "ab",
        "é",
        ".",
        "^",
        "$",
        r"\y",
        "a*",
        "a+",
        "b?",
        "[ab]*",
        "[^a]+",
        "[bé]{1,2}",
        ".*",
        "a{2}",
        "(a*)",
        "([^b]+)",
        "(.*)",
        "(b?a)",
        "(?:ab)?",
        "(ab)?",
        "(?:aab)?",
        "(a|ab)",
        "(?:b|aa)",
        "(ba|é)?",
        "((a)b*)",
        "()",
        "(?:a|aba)",
        "(.)",
    ];

    fn compiled(source: &str) -> Pattern {
        let clock = crate::context::Clock::new(&crate::Context::default()).unwrap();
        Pattern::new(source, "", &Call::new(&FUNCTIONS[0], &[], Text, &clock)).unwrap()
    }

    fn all_groups(pattern: &Pattern, text: &str) -> Vec<Vec<Option<Range<usize>>>> {
        let mut matches = pattern.matches(text, 0);
        let next = || matches.next().map(|_| (0..11).map(|number| matches.group(number).unwrap()).collect());
        std::iter::from_fn(next).collect()
    }

    #[test]
    fn a_chain_finds_the_matches_and_groups_that_the_automata_and_the_rules_of_length_do() {
        let rng = &mut StdRng::seed_from_u64(1);
        let mut chains = 0;
        for _ in 0..1500 {
            let source: String = (0..rng.random_range(1..6)).map(|_| *LINKS.choose(rng).unwrap()).collect();
            let mut pattern = compiled(&source);
            chains += usize::from(pattern.chain.is_some());
            let mut text =
                || (0..rng.random_range(0..9)).map(|_| ['a', 'a', 'b', 'é', ' '][rng.random_range(..5usize)]).collect();
            let texts: Vec<String> = (0..20).map(|_| text()).collect();
            let found: Vec<_> = texts.iter().map(|text| all_groups(&pattern, text)).collect();
            pattern.chain = None;
            for (text, found) in texts.iter().zip(found) {
                assert_eq!(found, all_groups(&pattern, text), "{source} in {text:?}");
            }
        }
        assert!(chains > 1000, "only {chains} patterns were chains");
    }

    #[test]
    fn a_chain_that_backtracks_too_much_gives_way_to_the_automata() {
        let pattern = compiled("(a*)a*a*a*a*a*b");
        let text = "a".repeat(500) + "cab";
        assert!(pattern.chain.as_ref().unwrap().find(&text, 0, &mut Marks::default()).is_err());
        assert_eq!(pattern.extract(&text).unwrap(), Some("a"));
    }
}
