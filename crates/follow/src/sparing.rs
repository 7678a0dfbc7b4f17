//! Taking tables that were published unasked out of a migration's way.
//!
//! PostgreSQL refuses to make a published table unlogged, and to update one that has lost its key. So before a
//! statement is relayed that may do the first or take the key, the table is *spared*: unpublished until the
//! transactions then running have ended. Statements are judged by their words.
//!
//! Invariant: a table that a cache made by hand needs is left alone, and so is one that the sender may not alter.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use tributary_schema::Catalog;
use tributary_upstream::{Connection, literal};
use tributary_value::{SqlResult, SqlState};

use crate::follower::{free_slot, outlast_transactions};
use crate::{Follow, catalog, senders, slot_name, upstream_mut, upstream_of};

/// For each step. A migration had better take its chance than wait for a cluster that is in trouble.
const PATIENCE: Duration = Duration::from_secs(5);
/// For the statement to reach PostgreSQL once its table has been spared.
const GRACE: Duration = Duration::from_secs(3);
/// Each published table: its name bare and in SQL, the index of its key, and that one's columns.
const PUBLISHED: &str = "SELECT c.relname, c.oid::regclass, i.relname, attname
    FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid JOIN pg_class c ON c.oid = prrelid
    JOIN pg_namespace n ON n.oid = c.relnamespace
    LEFT JOIN pg_index ON indrelid = c.oid AND (indisprimary OR indisreplident)
    LEFT JOIN pg_class i ON i.oid = indexrelid
    LEFT JOIN pg_attribute ON attrelid = c.oid AND attnum = ANY (indkey) WHERE pubname = ";

/// In lower case, each between spaces, and without those that may stand before a name.
struct Words(String);

impl Words {
    fn of(text: &str) -> Words {
        let text = text.to_lowercase();
        let words = text.split(|it: char| !it.is_alphanumeric() && it != '_');
        let is_filler = |it: &&str| matches!(*it, "" | "column" | "if" | "exists" | "only");
        Words(format!(" {} ", Vec::from_iter(words.filter(|it| !is_filler(it))).join(" ")))
    }

    fn has(&self, phrase: &str) -> bool {
        self.0.contains(&Words::of(phrase).0)
    }

    fn has_any(&self, phrases: &[&str]) -> bool {
        phrases.iter().any(|phrase| self.has(phrase))
    }

    /// For a row of [`PUBLISHED`]. Renaming counts, since only its own transaction would know the new name.
    fn threaten(&self, table: &str, index: &str, column: &str) -> bool {
        let takes =
            |column| self.has_any(&[&format!("drop {column}"), &format!("rename {column}")]);
        let changes_table = self.has_any(&["set unlogged", "replica identity", "rename to"])
            || !column.is_empty() && takes(column);
        self.has_any(&["drop", "rename"]) && self.has(index) || self.has(table) && changes_table
    }
}

/// The tables that could not be spared for a session, whose own transaction had probably locked them.
#[derive(Default)]
pub struct Obstruction(Vec<String>);

impl Obstruction {
    /// Whether [`Follow::give_way`] or [`Follow::vacate`] has to see a statement. It is asked of every write, so it is cheap.
    pub fn concerns(&self, text: &[u8], is_in_database: bool) -> bool {
        let has = |word: &[u8]| text.windows(word.len()).any(|it| it.eq_ignore_ascii_case(word));
        if !is_in_database {
            return has(b"drop") && has(b"database");
        }
        !self.0.is_empty() || (has(b"alter") || has(b"drop")) && (has(b"table") || has(b"index"))
    }
}

impl Follow {
    /// For a statement that is about to be relayed, whose values have been left out of `text`. Its
    /// transaction has `dropped` these caches.
    pub async fn give_way(
        &self,
        text: &str,
        sender: &str,
        dropped: &[&str],
        obstruction: &mut Obstruction,
    ) {
        let words = Words::of(text);
        if words.has_any(&["alter table", "alter index", "drop index"])
            && words.has_any(&["drop", "rename", "set unlogged", "replica identity"])
            && let Ok(Err(error)) =
                timeout(4 * PATIENCE, self.spare(&words, sender, dropped, obstruction)).await
        {
            tracing::warn!(%error, "a table could not be unpublished for a migration");
        }
        let is_named = obstruction.0.iter().any(|table| words.has(table));
        let renamings = words.0.split(" rename to ").skip(1).filter(|_| is_named);
        obstruction.0.extend(renamings.filter_map(|rest| rest.split(' ').next().map(String::from)));
        if is_named && words.has_any(&["set unlogged", "update", "delete from", "merge into"]) {
            obstruction.0.clear();
            _ = timeout(PATIENCE, self.drop_publication()).await;
        }
    }

    /// The same for a session of another database. PostgreSQL refuses at once to drop one whose slot is in use, so
    /// that is freed. Should the follower be back before the statement arrives, the client gets that refusal.
    pub async fn vacate(&self, text: &str, login: &str) {
        let Some(upstream) = self.0.cluster.catalog().upstream.clone() else { return };
        if !Words::of(text).has(&format!("drop database {}", upstream.server.database)) {
            return;
        }
        let free = async {
            let mut connection = Connection::open(&upstream.server).await?;
            let is_owner = format!("pg_has_role({}::name, datdba, 'MEMBER')", literal(login));
            let owned = format!(
                "SELECT FROM pg_database WHERE datname = current_database() AND {is_owner}"
            );
            if !connection.query(&owned).await?.is_empty() {
                free_slot(&mut connection, &slot_name(self.0.cluster.id())).await?;
            }
            SqlResult::Ok(())
        };
        _ = timeout(PATIENCE, free).await;
    }

    async fn spare(
        &self,
        words: &Words,
        sender: &str,
        dropped: &[&str],
        obstruction: &mut Obstruction,
    ) -> SqlResult<()> {
        let (catalog, slot) = (self.0.cluster.catalog(), slot_name(self.0.cluster.id()));
        let Some(upstream) =
            catalog.upstream.as_ref().filter(|it| it.automatic.is_on || !dropped.is_empty())
        else {
            return Ok(());
        };
        let mut connection = Connection::open(&upstream.server).await?;
        let is_owner = senders::any_may([sender], "r.oid IN (c.relowner, nspowner)");
        let published = connection.query(&format!("{PUBLISHED}'{slot}' AND {is_owner}")).await?;
        let threatened = published.into_iter().filter_map(|row| {
            let [name, in_sql, index, column] =
                <[_; 4]>::try_from(row).ok()?.map(Option::unwrap_or_default);
            let mut asked = upstream
                .caches
                .iter()
                .filter(|(_, it)| it.motive.is_none() && it.tables.contains(&name));
            let is_ours = (upstream.automatic.is_on || catalog::is_asked_for(&name, upstream))
                && asked.all(|(cache, _)| dropped.contains(&cache.as_str()));
            (is_ours && words.threaten(&name, &index, &column)).then_some((in_sql, name))
        });
        let threatened = std::collections::BTreeMap::from_iter(threatened);
        if threatened.is_empty() {
            return Ok(());
        }
        let spare = |catalog: &Catalog| {
            let mut next = catalog.clone();
            upstream_mut(&mut next)?.automatic.spared.extend(threatened.values().cloned());
            Ok(next)
        };
        // Without this it is only published again sooner. A check notices that it has left in any case.
        _ = timeout(PATIENCE, self.0.alter(spare)).await;
        for (in_sql, name) in threatened {
            // Longer than the second after which PostgreSQL stops an autovacuum that is in the way.
            let remove = format!(
                "SET LOCAL lock_timeout = '1200ms'; ALTER PUBLICATION {slot} DROP TABLE ONLY {in_sql}"
            );
            let removed = connection.query(&remove).await;
            if removed.is_err_and(|error| error.state == SqlState::LOCK_NOT_AVAILABLE) {
                obstruction.0.push(name);
            }
        }
        Ok(())
    }

    /// That needs no lock on any table. The follower makes another, and copies everything again.
    async fn drop_publication(&self) -> SqlResult<()> {
        tracing::warn!("dropping the publication, which is in a migration's way");
        let (catalog, slot) = (self.0.cluster.catalog(), slot_name(self.0.cluster.id()));
        let mut connection = Connection::open(&upstream_of(&catalog)?.server).await?;
        connection.query(&format!("DROP PUBLICATION IF EXISTS {slot}")).await.map(drop)
    }

    /// Lets spared tables be published again, while this node is the follower. It never ends.
    pub(crate) async fn end_sparing(&self) {
        loop {
            let catalog = self.0.cluster.catalog();
            sleep(GRACE).await;
            let upstream = catalog.upstream.as_ref().filter(|_| self.is_follower());
            let Some(upstream) = upstream.filter(|it| !it.automatic.spared.is_empty()) else {
                continue;
            };
            let release = |catalog: &Catalog| {
                let mut next = catalog.clone();
                let spared = &mut upstream_mut(&mut next)?.automatic.spared;
                spared.retain(|name| !upstream.automatic.spared.contains(name));
                Ok(next)
            };
            if let Ok(mut connection) = Connection::open(&upstream.server).await
                && outlast_transactions(&mut connection).await.is_ok()
            {
                _ = self.0.alter(release).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_may_unlog_a_table_or_take_its_key_threatens_it() {
        let threatens = |sql| Words::of(sql).threaten("Posts", "posts_pkey", "id");
        for sql in [
            r#"ALTER TABLE ONLY public."Posts" SET UNLOGGED"#,
            r#"alter table "Posts" drop constraint if exists posts_pkey"#,
            r#"DO $$ BEGIN ALTER TABLE "Posts" DROP COLUMN IF EXISTS "id"; END $$"#,
            r#"ALTER TABLE "Posts" REPLICA IDENTITY NOTHING"#,
            "DROP INDEX posts_pkey",
            "ALTER INDEX posts_pkey RENAME TO old",
            r#"ALTER TABLE "Posts" RENAME COLUMN id TO old"#,
        ] {
            assert!(threatens(sql), "{sql}");
        }
        for sql in [
            r#"ALTER TABLE "Posts" DROP title, ADD parent int REFERENCES "Posts" (id)"#,
            r#"ALTER TABLE "Posts" ALTER id DROP DEFAULT, DROP CONSTRAINT posts_author_fkey"#,
            "ALTER TABLE other SET UNLOGGED, DROP id",
        ] {
            assert!(!threatens(sql), "{sql}");
        }
    }
}
