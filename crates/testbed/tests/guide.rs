//! Keeps the guide and the glossary from naming code that no longer exists.
//!
//! Every relative link must lead somewhere. A link to a Rust file whose text is code, such as `Session::execute`, must
//! name an item that the file defines. This reads text, so it cannot tell whether one function still calls the next.

use std::fs;
use std::path::Path;

/// The text and the target of each Markdown link.
fn links(markdown: &str) -> impl Iterator<Item = (&str, &str)> {
    markdown.match_indices("](").filter_map(|(middle, _)| {
        let text = markdown[..middle].rsplit_once('[')?.1;
        let target = markdown[middle + 2..].split_once(')')?.0;
        Some((text, target))
    })
}

fn words(line: &str) -> Vec<&str> {
    line.split(|letter: char| !letter.is_alphanumeric() && letter != '_').filter(|word| !word.is_empty()).collect()
}

/// Whether `source` defines `item`, which is `name`, `module::name` or `Type::name`.
fn defines(source: &str, item: &str) -> bool {
    let (owner, name) = item.rsplit_once("::").unwrap_or(("", item));
    let is_method = owner.starts_with(char::is_uppercase);
    let mut is_in_owner = false;
    source.lines().filter(|line| !line.trim_start().starts_with("//")).any(|line| {
        let words = words(line);
        if line.starts_with("impl") {
            is_in_owner = words.contains(&owner);
        } else if line == "}" {
            is_in_owner = false;
        }
        let is_in_place = if is_method { is_in_owner } else { !line.starts_with(' ') };
        is_in_place
            && words.windows(2).any(|pair| matches!(pair[0], "fn" | "struct" | "enum" | "trait") && pair[1] == name)
    })
}

#[test]
fn the_guide_and_the_glossary_name_only_code_that_exists() {
    let docs = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs");
    let mut missing = Vec::new();
    for page in ["guide.md", "glossary.md"] {
        let markdown = fs::read_to_string(docs.join(page)).unwrap();
        assert!(links(&markdown).any(|(_, target)| target.ends_with(".rs")), "{page} has no links to code");
        for (text, target) in links(&markdown) {
            let path = docs.join(target);
            let item = text.strip_prefix('`').and_then(|text| text.strip_suffix('`'));
            let exists = match item.filter(|_| target.ends_with(".rs")) {
                Some(item) => fs::read_to_string(path).is_ok_and(|source| defines(&source, item)),
                None => path.exists(),
            };
            if !exists {
                missing.push(format!("{page}: {text} in {target}"));
            }
        }
    }
    assert!(missing.is_empty(), "these do not exist:\n{}", missing.join("\n"));
}

#[test]
fn a_name_counts_only_where_it_is_defined() {
    let source = "impl Session {\n    // fn old()\n    pub fn execute() {\n        helper();\n    }\n}\nfn free() {}\n";
    assert!(defines(source, "Session::execute") && defines(source, "module::free"));
    for item in ["Session::old", "Session::helper", "Session::free", "Session::exec", "Other::execute", "execute"] {
        assert!(!defines(source, item), "{item}");
    }
}
