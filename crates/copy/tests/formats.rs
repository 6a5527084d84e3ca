//! COPY from the client's bytes to rows, and back.

use expr::{Column, ColumnId, Context};
use ledgerline_copy::{Exporter, LoadFolder, PIECE_BYTES, ParquetReader, Parser, Piece, RowWriter, Splitter};
use model::{Batch, Result, SqlState, Type, Value};
use plan::logical::CopyIn;
use plan::{CopyFormat, CopyOptions};
use rand::prelude::*;

const COLUMNS: [(&str, Type); 2] = [("id", Type::Int4), ("note", Type::Text)];

fn copy_of(columns: &[(&str, Type)], options: &CopyOptions) -> CopyIn {
    let columns = (0..).zip(columns).map(|(id, &(name, ty))| (Column { id: ColumnId(id), ty }, name.to_owned()));
    CopyIn {
        table_name: "t".to_owned(),
        second_digits: vec![None; columns.clone().count()],
        columns: columns.collect(),
        not_null: Vec::new(),
        options: options.clone(),
        origin: plan::CopyOrigin::Client,
        rejects: None,
        partitions: None,
        hides_values: false,
        forbids_date_order: false,
        line: None,
    }
}

fn load(options: &CopyOptions, data: &[u8], message_bytes: usize) -> Result<Vec<Vec<Value>>> {
    let copy = copy_of(&COLUMNS, options);
    let mut splitter = Splitter::new(options);
    let mut pieces = data.chunks(message_bytes).map(|message| splitter.push(message)).collect::<Result<Vec<_>>>()?;
    pieces.push(splitter.finish()?);
    let (mut parser, mut rows) = (Parser::new(&copy, &Context::default())?, Vec::new());
    for piece in pieces.iter().flatten() {
        let piece = Piece::unpack(piece, 0);
        assert!(piece.bytes.len() <= 2 * PIECE_BYTES);
        let batch = parser.parse(piece)?;
        rows.extend((0..batch.rows()).map(|row| batch.row(row)));
    }
    Ok(rows)
}

fn notes(options: &CopyOptions, data: &str) -> Vec<Option<String>> {
    let note = |mut row: Vec<Value>| if let Value::Text(text) = row.remove(1) { Some(text) } else { None };
    load(options, data.as_bytes(), 3).unwrap().into_iter().map(note).collect()
}

fn csv() -> CopyOptions {
    CopyOptions::new(CopyFormat::Csv)
}

fn text() -> CopyOptions {
    CopyOptions::new(CopyFormat::Text)
}

#[test]
fn awkward_rows_survive_any_format_however_the_stream_is_cut() {
    let random = &mut StdRng::seed_from_u64(0);
    let parts = ["\n", "\r\n", "\"", "\\", ",", "\t", "é", "\\N", "plain words", "'", "\n\\.\n"];
    let escaped = CopyOptions { escape: b'\\', quote: b'\'', header: true, ..csv() };
    for options in [text(), csv(), escaped, CopyOptions::new(CopyFormat::Binary)] {
        // The last part looks like the end of the data, and so takes the splitter down its slow path.
        for parts in [&parts[..], &parts[..parts.len() - 1]] {
            let row = |id| {
                let note = (0..random.random_range(0..8)).map(|_| *parts.choose(random).unwrap()).collect();
                vec![Value::Int(id), if id % 7 == 0 { Value::Null } else { Value::Text(note) }]
            };
            let rows: Vec<_> = (0..80_000).map(row).collect();
            let writer =
                RowWriter::new(&options, &COLUMNS.map(|(name, ty)| (name.to_owned(), ty)), &Context::default());
            let mut data = writer.header().unwrap_or_default();
            writer
                .write(&Batch::from_rows(&COLUMNS.map(|(_, ty)| ty.layout()), &rows), &mut |row| data.extend(row))
                .unwrap();
            data.extend(writer.trailer().unwrap_or_default());
            for message_bytes in [1, 8191] {
                assert!(load(&options, &data, message_bytes).unwrap() == rows, "{options:?}");
            }
        }
    }
}

#[test]
fn csv_tells_null_from_empty_and_stops_at_the_end_marker() {
    let some = |text: &str| Some(text.to_owned());
    let data = "1,\r\n2,\"\"\r\n3,a\"b,\"\"\"c\r\n\\.\r\nnot a row";
    assert_eq!(notes(&csv(), data), [None, some(""), some("ab,\"c")]);
    let swapped = CopyOptions { force_not_null: vec![1], force_null: vec![1], ..csv() };
    assert_eq!(notes(&swapped, "1,\n2,\"\""), [some(""), None]);
    assert_eq!(notes(&text(), "1\t\\N\n2\t\\\\N\n3\t\\101\\x42\\q\\\n\n\\.\n"), [None, some("\\N"), some("ABq\n")]);
}

#[test]
fn an_error_names_its_line_and_column_even_in_a_later_piece() {
    let options = CopyOptions { header: true, ..csv() };
    let good = "id,note\n".to_owned() + &"1,\"two\nlines\"\n".repeat(50_000);
    for (bad, message, context) in [
        (&b"x,y\n"[..], "invalid input syntax for type integer: \"x\"", ", column id: \"x\""),
        (b"1\n", "missing data for column \"note\"", ": \"1\""),
        (b"1,a,b\n", "extra data after last expected column", ": \"1,a,b\""),
        (b"1,\"open", "unterminated CSV quoted field", ": \"1,\"open\""),
        (b"1,\xff\n", "invalid byte sequence for encoding \"UTF8\": 0xff", ""),
    ] {
        let error = load(&options, &[good.as_bytes(), bad].concat(), 8192).unwrap_err();
        assert_eq!(error.message, message);
        assert_eq!(error.context, Some(format!("COPY t, line 100002{context}")));
    }
}

#[test]
fn every_line_must_end_as_the_first_does() {
    for (options, row) in [(csv(), "1,\"a\r\nb\nc\""), (text(), "1\ta")] {
        for (usual, other) in [("\n", "\r\n"), ("\r\n", "\n")] {
            for rows in [1, 100_000] {
                let uniform = [row, usual].concat().repeat(rows);
                assert_eq!(load(&options, [&uniform, row].concat().as_bytes(), 8192).unwrap().len(), rows + 1);
                let mixed = [&uniform, row, other].concat();
                for header in [false, true] {
                    let error = load(&CopyOptions { header, ..options.clone() }, mixed.as_bytes(), 8192).unwrap_err();
                    assert_eq!(error.state, SqlState::BAD_COPY_FILE_FORMAT);
                }
            }
        }
    }
    assert_eq!(notes(&text(), "1\ta\n2\tb\\\r\n").len(), 2);
}

#[test]
fn a_row_that_never_ends_is_refused_before_it_fills_memory() {
    let mut splitter = Splitter::new(&csv());
    splitter.push(b"1,\"").unwrap();
    let error = (0..129 << 10).find_map(|_| splitter.push(&[b'\n'; 1 << 10]).err()).unwrap();
    assert_eq!(error.state, SqlState::PROGRAM_LIMIT_EXCEEDED);
}

#[test]
fn garbage_never_panics() {
    let random = &mut StdRng::seed_from_u64(0);
    for options in [text(), csv(), CopyOptions::new(CopyFormat::Binary)].iter().cycle().take(30_000) {
        let mut data = RowWriter::new(options, &[], &Context::default()).header().unwrap_or_default();
        data.extend((0..random.random_range(0..16)).map(|_| b"1,\t\n\r\"\\.x\0\0\x02\xff".choose(random).unwrap()));
        _ = load(options, &data, 5);
    }
}

/// How many rows a load with a reject limit keeps, and how many it counts against the limit.
fn sift(columns: &[(&str, Type)], options: &CopyOptions, data: &str) -> Result<(usize, u64)> {
    let options = CopyOptions { may_mix_line_ends: true, ..options.clone() };
    let mut splitter = Splitter::new(&options);
    let pieces = [splitter.push(data.as_bytes())?, splitter.finish()?];
    let mut parser = Parser::new(&copy_of(columns, &options), &Context::default())?;
    let mut kept = 0;
    let mut rejected = 0;
    for piece in pieces.iter().flatten() {
        let mut count = |row: ledgerline_copy::Rejection| {
            rejected += row.rows;
            Ok(())
        };
        kept += parser.sift(Piece::unpack(piece, 0), &mut count)?.rows();
    }
    Ok((kept, rejected))
}

#[test]
fn a_rejected_row_takes_no_good_line_with_it() {
    let header = CopyOptions { header: true, ..csv() };
    let unescaped = CopyOptions { quote: 0, escape: 0, ..csv() };
    for (options, data, expected) in [
        (&csv(), "1,a\n2\",b\n3,c\n4,d\"\n5,e\n", None),
        (&csv(), "x,\"b\n3,c\n4,d\"\n", None),
        (&csv(), "1,a\r2,b\r", None),
        (&csv(), "x,a\r2,b\r3,c\n", None),
        (&text(), "1\tC:\\\n2\tb\n", None),
        (&header, "id,\"note\n1,a\n", None),
        (&header, "id,size in \"\n1,a\n2,6\"\n3,c\n", None),
        (&header, "id,\"a\nlong\nnote\"\n1,a\n", Some((1, 0))),
        (&header, "\"the\nid\",\"the\nnote\"\n1,a\n", Some((1, 0))),
        (&header, "id\",note\n1,\"a\"\n2,6\"\n3,c\n", None),
        (&csv(), "1,a\nx,\"two\nlines\"\n3,c\n", Some((2, 1))),
        (&csv(), "1,a\n2,6\" b\nx,7\",c\n4,d\n", Some((2, 2))),
        (&csv(), "1,a\rb\n2,c\n", Some((1, 1))),
        (&unescaped, "1,a\0\n2,b\n3,\0c\n", Some((1, 2))),
    ] {
        let outcome = sift(&COLUMNS, options, data).map_err(|error| error.state.is_caused_by_data());
        assert_eq!(outcome, expected.ok_or(true), "{data:?}");
    }
}

const DOCUMENTS: [(&str, Type); 1] = [("document", Type::Jsonb)];

/// It is large enough for its reader to ask for room.
fn large_document() -> String {
    format!("[\"{}\"]", "x".repeat(2 * memory::OVERSIZE_BYTES))
}

fn account_of(pool_bytes: usize) -> memory::Account {
    memory::Broker::unguarded(pool_bytes, std::env::temp_dir()).account(0, false)
}

/// Does the work for a query that already holds so much that a small pool refuses it room.
fn with_pool<T>(pool_bytes: usize, work: impl FnOnce() -> T) -> T {
    let account = account_of(pool_bytes);
    let _held = account.step(|| std::hint::black_box(Vec::<u8>::with_capacity(64 << 20)));
    account.step(work)
}

#[test]
fn a_want_of_memory_fails_a_load_of_text_and_rejects_no_row() {
    let load = |pool_bytes| with_pool(pool_bytes, || sift(&DOCUMENTS, &text(), &(large_document() + "\n{\n")));
    assert_eq!(load(1 << 30), Ok((1, 1)));
    assert_eq!(load(1 << 20).unwrap_err().state, SqlState::OUT_OF_MEMORY);
}

#[test]
fn a_want_of_memory_fails_a_load_of_parquet_and_rejects_no_row() {
    let directory = tempfile::tempdir().unwrap();
    let folder = LoadFolder { host: model::HostId(0), path: Some(directory.path().to_owned()) };
    let export = plan::Export {
        partition_by: Vec::new(),
        folder: String::new(),
        file_name: Some("documents".to_owned()),
        needs_empty_folder: false,
        token: "token".to_owned(),
        columns: vec![("document".to_owned(), Type::Text)],
        options: None,
        compression: None,
    };
    let context = Context::default();
    let ample = account_of(1 << 30);
    ledgerline_copy::begin_export(&export, &folder).unwrap();
    let mut exporter = Exporter::new(&export, &folder, "writer".to_owned(), &context, &ample);
    exporter.write(&Batch::from_rows(&[Type::Text.layout()], &[vec![Value::Text(large_document())]])).unwrap();
    ledgerline_copy::publish_export(&export, &folder, &exporter.finish().unwrap(), &|| Ok(())).unwrap();

    let version = folder.list("documents", None).unwrap().remove(0).version;
    let file =
        plan::LoadFile { version, host: None, readers: vec![model::SegmentId(0)], real_name: None, iceberg: None };
    let load = |pool_bytes| {
        let mut reader = ParquetReader::open(&folder, &file, 0, &copy_of(&DOCUMENTS, &text()), &context, &ample)?;
        with_pool(pool_bytes, || reader.decode().and_then(|_| reader.take_batch(&mut |_| Ok(()))))
    };
    assert_eq!(load(1 << 30).unwrap().unwrap().rows(), 1);
    assert_eq!(load(1 << 20).err().map(|error| error.state), Some(SqlState::OUT_OF_MEMORY));
}
