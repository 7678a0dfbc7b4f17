//! Which of PostgreSQL's extensions could make a cache wrong.
//!
//! Compiled code can hook into any query. It may mask a column, refuse a role, or keep a table's rows
//! where the stream does not see them, and no catalog says whether it does.
//!
//! Invariant: nothing is cached beside compiled code that is not known to be harmless, or vouched for.

/// Pairs of a kind and a list, for [`objection`]. Any role may run it.
pub const LIBRARIES: &str = include_str!("sql/libraries.sql");
const HARMLESS: &str = include_str!("harmless_extensions.txt");
/// These change queries, whatever anyone says.
const HOOKING: [&str; 6] = ["anon", "citus", "pg_duckdb", "pg_mooncake", "sepgsql", "timescaledb"];
/// Hosted services preload these, which do nothing in a database where they are not installed.
const INERT: [&str; 6] =
    ["citus", "columnar", "duckdb", "pg_duckdb", "timescaledb", "timescaledb_osm"];

fn is_harmless(name: &str) -> bool {
    let lines = HARMLESS.lines().filter(|line| !line.starts_with('#'));
    let fits = |it: &str| it.strip_suffix('*').map_or(it == name, |start| name.starts_with(start));
    lines.flat_map(str::split_whitespace).any(fits)
}

/// The bare names in a list such as `"$libdir/plugins/a.so", b`.
fn names(list: &str) -> impl Iterator<Item = &str> {
    let files = list.split(',').filter_map(|it| it.trim().trim_matches('"').rsplit('/').next());
    files.filter_map(|file| file.split('.').next()).filter(|name| !name.is_empty())
}

/// Why no query may be cached. Beside the kinds of [`LIBRARIES`], it takes `compiled` for an extension
/// that has compiled functions, and `installed` for any other.
pub fn objection<'a>(found: impl Iterator<Item = (&'a str, &'a str)>) -> Option<String> {
    let found =
        found.filter(|(kind, _)| matches!(*kind, "library" | "vouched" | "compiled" | "installed"));
    let mut found: Vec<_> =
        found.flat_map(|(kind, list)| names(list).map(move |name| (kind, name))).collect();
    found.sort_unstable();
    found.iter().find_map(|&(kind, name)| {
        let what = match kind {
            "library" if !INERT.contains(&name) => format!("the library {name} is loaded"),
            "compiled" | "installed" => format!("the extension {name} is installed"),
            _ => return None,
        };
        if HOOKING.contains(&name) {
            return Some(format!("{what}, and it changes what queries return"));
        }
        let is_cleared =
            kind == "installed" || is_harmless(name) || found.contains(&("vouched", name));
        (!is_cleared).then(|| {
            format!(
                "{what}, and it could change what queries return; if it does not, \
                 list it in the database's setting tributary.harmless_extensions"
            )
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_code_that_could_hook_queries_is_objected_to() {
        let of = |found: &[(&str, &str)]| objection(found.iter().copied()).unwrap_or_default();
        let hosted = r#"rdsutils, "$libdir/pg_stat_statements.so",auto_explain,timescaledb"#;
        assert_eq!(of(&[("library", hosted), ("compiled", "postgis"), ("installed", "ours")]), "");
        assert!(of(&[("library", "auto_explain, /opt/odd.so")]).contains("library odd is"));
        assert!(of(&[("compiled", "odd")]).contains("extension odd is"));
        assert_eq!(of(&[("compiled", "odd"), ("library", "odd"), ("vouched", "a, odd")]), "");
        assert!(of(&[("installed", "citus"), ("vouched", "citus")]).contains("citus"));
        assert!(of(&[("library", "sepgsql")]).contains("sepgsql"));
    }
}
