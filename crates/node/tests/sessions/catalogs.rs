//! In a large catalog only the rows about the tables that a query names are made, which must not show.

use super::*;

/// As drivers and ORMs ask about one table, which stands for the `$`.
const QUESTIONS: [&str; 7] = [
    "SELECT attname FROM pg_attribute WHERE attrelid = '$'::regclass AND attnum > 0",
    "SELECT a.attname || coalesce(pg_get_expr(d.adbin, d.adrelid), '') || t.typname FROM pg_attribute a
        LEFT JOIN pg_attrdef d ON a.attrelid = d.adrelid AND a.attnum = d.adnum
        JOIN pg_type t ON a.atttypid = t.oid JOIN pg_class c ON a.attrelid = c.oid WHERE c.relname = '$'",
    "SELECT i.relname FROM pg_class t JOIN pg_index x ON t.oid = x.indrelid JOIN pg_class i ON x.indexrelid = i.oid
        JOIN pg_namespace n ON n.oid = t.relnamespace WHERE t.relname IN ('$', 'none') AND n.nspname = 'public'",
    "SELECT attname || coalesce((SELECT adbin FROM pg_attrdef WHERE adrelid = attrelid AND adnum = attnum), '')
        FROM pg_attribute WHERE attrelid = (SELECT oid FROM pg_class WHERE relname = '$')",
    "SELECT conname FROM pg_constraint WHERE conrelid IN (SELECT oid FROM pg_class WHERE relname LIKE '$')",
    "SELECT column_name || is_identity FROM information_schema.columns WHERE table_name = '$'",
    "SELECT k.column_name FROM information_schema.table_constraints c JOIN information_schema.key_column_usage k
        ON k.table_name = c.table_name AND k.constraint_name = c.constraint_name WHERE c.table_name = '$'",
];

#[tokio::test(start_paused = true)]
async fn a_table_is_described_alike_among_few_tables_and_among_many() {
    let (_network, nodes) = start(3).await;
    let mut session = nodes[0].gateway.session();
    let columns =
        "id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, name text UNIQUE, n int DEFAULT 7";
    let mut answers = Vec::new();
    for tables in [0..2, 2..80] {
        for table in tables {
            run(&mut session, &format!("CREATE TABLE t{table} ({columns})")).await;
        }
        for question in QUESTIONS.map(|it| it.replace('$', "t1")) {
            let all =
                format!("SELECT string_agg(it, ',' ORDER BY it) FROM ({question}) AS answer (it)");
            answers.push(run(&mut session, &all).await);
        }
    }
    let (few, many) = answers.split_at(QUESTIONS.len());
    assert!(!few.contains(&Value::Null), "{few:?}");
    assert_eq!(few, many);
}
