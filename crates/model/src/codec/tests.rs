use super::*;
use crate::declare_format;

#[derive(Debug, PartialEq)]
struct Old {
    id: u32,
    shape: Option<OldShape>,
}

#[derive(Debug, PartialEq)]
enum OldShape {
    Dot,
}

#[derive(Debug, PartialEq)]
struct New {
    note: Option<Vec<String>>,
    shape: Option<NewShape>,
    id: u32,
}

#[derive(Debug, PartialEq)]
enum NewShape {
    Line(u8),
    Dot { colour: Option<u8> },
}

#[derive(Debug)]
enum Tree {
    Leaf,
    Branch(Box<Tree>),
}

declare_format!(struct Old { 0 => id: u32, 1 => shape: Option<OldShape> });
declare_format!(enum OldShape { 0 => Dot });
declare_format!(struct New { 0 => id: u32, 1 => shape: Option<NewShape>, 3 => note: Option<Vec<String>> });
declare_format!(enum NewShape { 0 => Dot { 0 => colour: Option<u8> }, 1 => Line(0 => length: u8) });
declare_format!(enum Tree { 0 => Leaf, 1 => Branch(0 => child: Box<Tree>) });

fn reread<T: Format>(value: &impl Format) -> Result<T, CodecError> {
    from_bytes(&to_bytes(value).unwrap())
}

#[test]
fn an_older_reader_skips_new_fields_and_a_newer_one_finds_them_absent() {
    let old = Old { id: 7, shape: Some(OldShape::Dot) };
    let new = New { id: 7, shape: Some(NewShape::Dot { colour: Some(3) }), note: Some(vec!["x".to_owned()]) };
    assert_eq!(reread::<Old>(&new).unwrap(), old);

    let unused = New { id: 7, shape: Some(NewShape::Dot { colour: None }), note: None };
    assert_eq!(reread::<New>(&old).unwrap(), unused);
    assert_eq!(to_bytes(&unused).unwrap(), to_bytes(&old).unwrap());
}

#[test]
fn an_unknown_variant_is_an_error_even_in_an_optional_field() {
    let new = (New { id: 7, shape: Some(NewShape::Line(1)), note: None }, 0_u8);
    let error = reread::<(Old, u8)>(&new).unwrap_err().to_string();
    assert!(error.contains("OldShape: unknown enum variant 1"), "{error}");
}

#[test]
fn a_missing_field_and_bytes_left_over_are_errors() {
    assert!(reread::<Old>(&()).is_err());
    assert!(from_bytes::<u8>(&[1, 2]).is_err());
}

#[test]
fn nesting_is_limited_and_does_not_depend_on_the_stack() {
    let tree = |depth| [[0x82, 0x01].repeat(depth), vec![0x81, 0x00]].concat();
    assert!(from_bytes::<Tree>(&tree(5_000)).is_ok());
    let error = from_bytes::<Tree>(&tree(1_000_000)).unwrap_err().to_string();
    assert!(error.contains("nested too deeply"), "{error}");
    // The same depth in an unknown field is skipped without recursion.
    assert!(from_bytes::<Old>(&[vec![0x83, 0x07, 0xf6], tree(1_000_000)].concat()).is_ok());
}

#[test]
fn memory_is_limited_in_proportion_to_the_input() {
    assert!(from_bytes::<Vec<u64>>(&[0x9b, 0, 0, 0, 0xff, 0, 0, 0, 0]).is_err());
    let nulls = vec![None::<u8>; 100_000];
    let error = reread::<Vec<Option<[u8; 1000]>>>(&nulls).unwrap_err().to_string();
    assert!(error.contains("too much memory"), "{error}");
    assert!(reread::<Vec<Vec<u64>>>(&vec![Vec::<u64>::new(); 1_000_000]).is_ok());
}

#[test]
fn extreme_numbers_keep_every_bit() {
    for number in [i128::MIN, i128::from(i64::MIN) - 1, -1 << 64, -1, 0, u64::MAX.into(), 1 << 64, i128::MAX] {
        assert_eq!(reread::<i128>(&number).unwrap(), number);
    }
    for number in [-0.0, f64::NAN, f64::NEG_INFINITY, f64::MIN_POSITIVE] {
        assert_eq!(reread::<f64>(&number).unwrap().to_bits(), number.to_bits());
    }
}

#[test]
fn bytes_are_one_string_and_not_an_array_of_numbers() {
    assert_eq!(to_bytes(&vec![0xff_u8; 3]).unwrap(), [0x43, 0xff, 0xff, 0xff]);
}

#[test]
fn only_an_addition_without_its_mark_changes_the_golden_bytes() {
    use crate::version::FormatVersion;

    let golden = "NewShape::Dot() 8100\n";
    let changes = |field: &str, variant_since| {
        let mut samples = Samples::at(FormatVersion::FIRST);
        samples.add_variant::<OldShape>("NewShape::Dot", field, 0, FormatVersion::FIRST);
        samples.add_variant::<NewShape>("NewShape::Line", "0 => length: u8", 1, variant_since);
        samples.add::<Old>("UnreleasedType", "");
        golden::changes(golden, &samples.entries, FormatVersion::FIRST)
    };
    assert_eq!(changes("#[since(V2)] 0 => colour: u8", FormatVersion::V2), [""; 0]);
    assert_eq!(changes("0 => colour: u8", FormatVersion::V2).len(), 2);
    assert_eq!(changes("", FormatVersion::FIRST), ["+ NewShape::Line(0:length) 820101"]);
}
