//! ICU collations, compared with PostgreSQL's with and without caches.

use crate::corners::{change, compare, compare_through};
use crate::dice::Dice;

const TABLE: &str = "CREATE TABLE t (id int PRIMARY KEY, k int, name text, short varchar(9))";

#[test]
fn texts_sort_as_in_postgres_in_each_language() {
    let pieces: Vec<_> =
        "a A á ä Å aa b c ch h i I ı n ñ o ö s ss ß z 1 10 _ - . я Я ё α 中 あ 😀 e\u{301} é"
            .split(' ')
            .chain([" ", ""])
            .collect();
    let (mut dice, mut writes) = (Dice::new(0), Vec::new());
    for round in 0..6 {
        let mut row = |id| {
            let text = String::from_iter((0..=dice.below(3)).map(|_| dice.pick(&pieces)));
            format!("({}, {}, nullif('{text}', ''), '{text}')", 60 * round + id, id % 2)
        };
        let rows = Vec::from_iter((0..60).map(&mut row)).join(", ");
        writes.push(format!("DELETE FROM t WHERE id % 5 = {round}; INSERT INTO t VALUES {rows}"));
    }
    let queries = ["en-US", "und", "de", "sv", "es", "cs", "da", "tr", "ru"].map(|locale| {
        let icu = format!("COLLATE \"{locale}-x-icu\"");
        [
            format!("SELECT id, name FROM t ORDER BY name {icu}, id"),
            format!("SELECT id FROM t WHERE k = 1 AND short {icu} < 'o' ORDER BY short {icu} DESC, id LIMIT 9"),
            format!("SELECT name, count(*) FROM t WHERE name >= 'B' {icu} GROUP BY name ORDER BY 2 DESC, name {icu}"),
        ]
    });
    compare_through(TABLE, &queries.concat(), &writes, true);
}

#[test]
fn a_collation_that_is_no_locale_is_an_error() {
    compare([TABLE, "SELECT id FROM t ORDER BY name COLLATE \"e_n-x-icu\""].map(change).into());
}
