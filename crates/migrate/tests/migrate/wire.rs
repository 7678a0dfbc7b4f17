//! What nodes send each other may change only together with the version.
//!
//! The pins are read from the source, so they have private types too, and those that travel inside bytes.

use std::collections::BTreeSet;
use std::path::Path;

use quote::ToTokens;
use syn::{Attribute, Fields, ImplItem, Item};
use tributary_host::Version;

use crate::pins::{first_changed, pin, pinned};

/// The crates that a node is made of, but for this one, whose types are frozen already.
fn crates_of_a_node(crates: &Path) -> BTreeSet<String> {
    let (mut found, mut next) = (BTreeSet::new(), vec!["node".to_owned()]);
    while let Some(name) = next.pop() {
        let manifest = std::fs::read_to_string(crates.join(&name).join("Cargo.toml")).unwrap();
        let lines = manifest.lines().take_while(|line| *line != "[dev-dependencies]");
        let ours = lines.filter_map(|it| it.strip_prefix("tributary-")?.split(['.', ' ']).next());
        next.extend(ours.map(String::from).filter(|it| found.insert(it.clone())));
    }
    found.remove("migrate");
    found
}

fn text(tokens: impl ToTokens) -> String {
    tokens.to_token_stream().to_string().replace(' ', "")
}

fn with_path<'a>(attributes: &'a [Attribute], name: &'a str) -> impl Iterator<Item = String> {
    attributes.iter().filter(move |it| it.path().is_ident(name)).map(text)
}

fn is_sent(attributes: &[Attribute]) -> bool {
    with_path(attributes, "derive").any(|it| it.contains("erialize"))
}

fn shape(fields: &Fields) -> String {
    let one = |field: &syn::Field| {
        let parts = with_path(&field.attrs, "serde").chain(field.ident.iter().map(text));
        Vec::from_iter(parts.chain([text(&field.ty)])).join(" ")
    };
    Vec::from_iter(fields.iter().map(one)).join(", ")
}

/// A line for each type that is encoded, and for each message's name and response.
fn describe(item: &Item) -> Vec<String> {
    match item {
        Item::Struct(it) if is_sent(&it.attrs) => {
            vec![format!("{}: {}", it.ident, shape(&it.fields))]
        }
        Item::Enum(it) if is_sent(&it.attrs) => {
            let variants =
                it.variants.iter().map(|it| format!("{}({})", it.ident, shape(&it.fields)));
            vec![format!("{}: {}", it.ident, Vec::from_iter(variants).join(" | "))]
        }
        Item::Impl(it) => {
            let line = |part: &ImplItem| match part {
                ImplItem::Const(name) if name.ident.to_string().ends_with("NAME") => {
                    Some(format!("{} is named {}", text(&it.self_ty), text(&name.expr)))
                }
                ImplItem::Type(response) if response.ident == "Response" => {
                    Some(format!("{} is answered by {}", text(&it.self_ty), text(&response.ty)))
                }
                _ => None,
            };
            it.items.iter().filter_map(line).collect()
        }
        Item::Macro(it) if text(&it.mac.path).ends_with("requests") => {
            text(&it.mac.tokens).split_terminator(';').map(String::from).collect()
        }
        Item::Mod(it) if it.ident != "tests" => {
            it.content.iter().flat_map(|(_, items)| items).flat_map(describe).collect()
        }
        _ => Vec::new(),
    }
}

fn read(path: &Path) -> Vec<String> {
    if path.file_stem().is_some_and(|it| it == "tests" || it == "testing") {
        Vec::new()
    } else if path.is_dir() {
        path.read_dir().unwrap().flat_map(|entry| read(&entry.unwrap().path())).collect()
    } else if path.extension().is_some_and(|it| it == "rs") {
        let file = syn::parse_file(&std::fs::read_to_string(path).unwrap()).unwrap();
        file.items.iter().flat_map(describe).collect()
    } else {
        Vec::new()
    }
}

#[test]
fn messages_are_those_of_every_version_that_this_release_speaks() {
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).join("..");
    let lines = crates_of_a_node(&crates).into_iter().flat_map(|name| {
        let lines = read(&crates.join(&name).join("src"));
        BTreeSet::from_iter(lines).into_iter().map(move |line| format!("{name} {line}\n"))
    });
    let shapes = String::from_iter(lines);
    let advice = "If this version has been released, a change needs the next: see README.md. \
        If not, run this with RECORD=1.";
    pin(&format!("wire-{}.txt", Version::LATEST), &shapes, advice);
    for version in Version::EARLIEST.0..=Version::LATEST.0 {
        let released = std::fs::read_to_string(pinned(&format!("wire-{version}.txt"))).unwrap();
        assert_eq!(first_changed(&released, &shapes), None, "nodes of version {version} expect it");
    }
}
