//! A consumer of an archive's feed, which keeps a copy of the tables and doubts every line.

use std::collections::BTreeMap;
use std::path::Path;

use serde_json::{Map, Value as Json};
use tributary_backup::archive::{Feed, FeedOptions};

/// By `id`.
pub type Rows = BTreeMap<i64, Map<String, Json>>;

#[derive(Clone, Default)]
pub struct Consumer {
    pub tables: BTreeMap<String, Rows>,
    pub position: Option<u64>,
    pub transactions: usize,
}

fn name(id: &Json) -> String {
    id.as_str().unwrap().split('"').nth(3).unwrap().into()
}

impl Consumer {
    /// Starts as after a crash, takes all that there is, and calls `check` after each transaction.
    pub fn catch_up(&mut self, dir: &Path, mut check: impl FnMut(&Consumer)) -> Result<(), String> {
        let options = FeedOptions { after: self.position, ..FeedOptions::default() };
        let (mut feed, mut out) =
            (Feed::open(dir, options).map_err(|it| format!("{it:#}"))?, Vec::new());
        while feed.next(&mut out).map_err(|it| format!("{it:#}"))? {
            let lines = serde_json::Deserializer::from_slice(&out).into_iter::<Json>();
            if let [begin, lines @ .., end] = &Vec::from_iter(lines.map(Result::unwrap))[..] {
                assert_eq!((&begin["status"], &end["status"]), (&"BEGIN".into(), &"END".into()));
                assert_eq!(
                    end["event_count"],
                    lines.iter().filter(|it| it["op"].is_string()).count()
                );
                lines.iter().for_each(|line| self.apply(line));
                let position = end["id"].as_str().unwrap().parse().ok();
                assert!(position > std::mem::replace(&mut self.position, position));
                self.transactions += 1;
                check(self);
            }
            out.clear();
        }
        Ok(())
    }

    fn apply(&mut self, line: &Json) {
        if let Some(changes) = line["tableChanges"].as_array() {
            return self.define(changes);
        }
        let rows = self.tables.get_mut(line["source"]["table"].as_str().unwrap()).unwrap();
        if line["op"] == "t" {
            return rows.clear();
        }
        if let Some(before) = line["before"].as_object() {
            assert_eq!(
                rows.remove(&before["id"].as_i64().unwrap()).as_ref(),
                Some(before),
                "{line}"
            );
        }
        if let Some(after) = line["after"].as_object() {
            assert_eq!(rows.insert(after["id"].as_i64().unwrap(), after.clone()), None, "{line}");
        }
    }

    fn define(&mut self, changes: &[Json]) {
        let take = |it: &Json| match it["type"].as_str().unwrap() {
            "CREATE" => Rows::new(),
            "ALTER" => self.tables.remove(&name(&it["previousId"])).unwrap(),
            _ => self.tables.remove(&name(&it["id"])).unwrap(),
        };
        for (mut rows, change) in Vec::from_iter(changes.iter().map(take)).into_iter().zip(changes)
        {
            let Some(columns) = change["table"]["columns"].as_array() else { continue };
            for row in rows.values_mut() {
                let field = |it: &Json| {
                    let name = it["name"].as_str().unwrap();
                    (name.to_owned(), row.get(name).unwrap_or(&it["missingValue"]).clone())
                };
                *row = columns.iter().map(field).collect();
            }
            assert!(self.tables.insert(name(&change["id"]), rows).is_none());
        }
    }

    pub fn numbers(&self, table: &str, column: &str) -> impl Iterator<Item = i64> {
        self.tables
            .get(table)
            .into_iter()
            .flat_map(Rows::values)
            .map(move |it| it[column].as_i64().unwrap())
    }
}
