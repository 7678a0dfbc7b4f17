//! What an extension could change is relayed, whenever that comes or goes.

use tokio_postgres::Client;

use super::operations::{READ, TABLE};
use super::{Pair, answer, run, until};

async fn start() -> (Pair, Client, Client) {
    let pair = Pair::start(1).await;
    let (client, admin) = (pair.through(0, "app").await, pair.through(0, "postgres").await);
    run(&client, TABLE).await;
    pair.expect_cached(&client, READ, "0").await;
    (pair, client, admin)
}

/// `change` has the read relayed as soon as it is answered, and `undo` brings the cache back.
async fn relayed_between(change: &str, undo: &str, reason: &str) {
    let (pair, client, admin) = start().await;
    run(&admin, change).await;
    pair.expect_relayed(&client, READ, "0", reason).await;
    run(&admin, undo).await;
    pair.expect_cached(&client, READ, "0").await;
}

/// A real library under another name, as a literal.
async fn odd_library(pair: &Pair, admin: &Client) -> String {
    let directory = answer(admin, "SELECT setting FROM pg_config WHERE name = 'PKGLIBDIR'").await;
    pair.postgres.shell(&format!("cp {directory}/tcn.so data/odd.so"));
    format!("'{}/odd'", answer(admin, "SHOW data_directory").await)
}

#[tokio::test]
async fn a_library_that_a_reload_adds_stops_caching() {
    let (pair, client, admin) = start().await;
    run(&admin, "GRANT pg_read_all_settings TO follower").await;
    pair.expect_cached(&client, READ, "0").await;
    let (odd, admin) = (odd_library(&pair, &admin).await, pair.direct("postgres").await);
    // Neither of these commits anything.
    run(&admin, &format!("ALTER SYSTEM SET session_preload_libraries = {odd}")).await;
    run(&admin, "SELECT pg_reload_conf()").await;
    let tables = async || answer(&client, "SHOW tributary.tables").await;
    until("the follower to see it", async || tables().await.contains("the library odd")).await;
    pair.expect_relayed(&pair.through(0, "app").await, READ, "0", "the library odd").await;
}

#[tokio::test]
async fn only_heap_tables_are_followed() {
    let other = "CREATE ACCESS METHOD other TYPE TABLE HANDLER heap_tableam_handler;
        ALTER TABLE t SET ACCESS METHOD other";
    relayed_between(other, "ALTER TABLE t SET ACCESS METHOD heap", "access method is other").await;
}

#[tokio::test]
async fn a_table_with_a_security_label_is_not_followed() {
    for column in [0, 2] {
        let label = format!(
            "INSERT INTO pg_seclabel VALUES ('t'::regclass, 'pg_class'::regclass, {column}, 'p', 'l')"
        );
        // An insert is no DDL, so something else has to make the reply wait for the definitions.
        let label = format!("{label}; COMMENT ON TABLE t IS NULL");
        relayed_between(&label, "DELETE FROM pg_seclabel", "security label").await;
    }
}

#[tokio::test]
async fn an_unknown_compiled_extension_stops_caching_until_it_is_vouched_for() {
    let install =
        "CREATE EXTENSION tcn; UPDATE pg_extension SET extname = 'odd' WHERE extname = 'tcn'";
    let vouch = "ALTER DATABASE app SET tributary.harmless_extensions = 'other, odd'";
    relayed_between(install, vouch, "the extension odd is installed").await;
}

#[tokio::test]
async fn an_extension_that_is_known_to_hook_queries_cannot_be_vouched_for() {
    let install = "ALTER DATABASE app SET tributary.harmless_extensions = 'citus';
        CREATE EXTENSION tcn; UPDATE pg_extension SET extname = 'citus' WHERE extname = 'tcn'";
    relayed_between(install, "DROP EXTENSION citus", "the extension citus is installed").await;
}

#[tokio::test]
async fn harmless_libraries_change_nothing_and_an_unknown_one_does() {
    let (pair, _, admin) = start().await;
    let preload = async |admin: &Client, libraries: &str| {
        run(admin, &format!("ALTER SYSTEM SET shared_preload_libraries = {libraries}")).await;
        pair.postgres.stop();
        pair.postgres.resume();
        (pair.through(0, "app").await, pair.through(0, "postgres").await)
    };
    let (client, admin) = preload(&admin, "pg_stat_statements, auto_explain").await;
    run(&admin, "CREATE EXTENSION pg_stat_statements; CREATE EXTENSION pg_trgm").await;
    pair.expect_cached(&client, READ, "0").await;

    // For one role's sessions, and then for all.
    let odd = odd_library(&pair, &admin).await;
    run(&admin, "CREATE ROLE masked LOGIN IN ROLE app").await;
    run(&admin, &format!("ALTER ROLE masked SET session_preload_libraries = {odd}")).await;
    pair.expect_cached(&client, READ, "0").await;
    pair.expect_relayed(&pair.through(0, "masked").await, READ, "0", "the library odd").await;

    run(&admin, "GRANT pg_read_all_settings TO follower").await;
    let (client, _) = preload(&admin, &odd).await;
    let tables = async || answer(&client, "SHOW tributary.tables").await;
    until("the follower to see it", async || tables().await.contains("the library odd")).await;
    pair.expect_relayed(&client, READ, "0", "the library odd").await;
}

#[tokio::test]
async fn a_session_keeps_a_library_that_later_ones_like_it_lack() {
    let (pair, _, admin) = start().await;
    let (odd, root) = (odd_library(&pair, &admin).await, pair.through(0, "postgres").await);
    run(&root, "CREATE ROLE masked LOGIN IN ROLE app, pg_read_all_settings").await;
    run(&root, &format!("ALTER ROLE masked SET session_preload_libraries = {odd}")).await;
    let earlier = pair.through(0, "masked").await;
    run(&root, "ALTER ROLE masked RESET session_preload_libraries").await;
    pair.expect_cached(&pair.through(0, "masked").await, READ, "0").await;
    pair.expect_relayed(&earlier, READ, "0", "the library odd").await;
}
