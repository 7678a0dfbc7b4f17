//! Tests of the front end: against PostgreSQL, against recorded output, and against hostile input.

mod database;
mod definitions;
mod generated;
mod hostile;
mod interpreter;
mod oracle;
mod print;
mod scripts;

use std::path::PathBuf;

/// The files of a directory beside this one, in order, with their text.
fn files(directory: &str) -> Vec<(PathBuf, String)> {
    let directory = PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("tests").join(directory);
    let mut paths: Vec<_> =
        directory.read_dir().unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.sort();
    paths.into_iter().map(|path| (path.clone(), std::fs::read_to_string(path).unwrap())).collect()
}

/// Each line that is neither blank nor a comment is a statement.
fn is_statement(line: &&str) -> bool {
    !line.is_empty() && !line.starts_with("--")
}
