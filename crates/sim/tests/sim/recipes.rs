//! Runs each recipe of the manual as it is written.

use std::time::Duration;

use tributary_sim::Layout;

use crate::listener::Listener;
use crate::stage::{MISSES, Stage};

const RECIPES: &str = include_str!("../../../../docs/recipes.md");

#[tokio::test(start_paused = true)]
async fn each_recipe_gives_what_it_says_from_its_caches() {
    for recipe in RECIPES.split("\n## ").skip(1) {
        let stage = Stage::without_tables(Layout::default()).await;
        let blocks = recipe.split("```sql\n").skip(1).filter_map(|it| it.split("```").next());
        let (mut statement, mut result, mut queries) = (String::new(), String::new(), 0);
        let mut watcher: Option<Listener> = None;
        for line in blocks.flat_map(str::lines) {
            if let Some(expected) = line.strip_prefix("-->") {
                assert_eq!(result, expected.trim(), "in {recipe}");
            } else if let Some(seconds) = line.strip_suffix(" seconds later") {
                tokio::time::sleep(Duration::from_secs(seconds[3..].parse().unwrap())).await;
            } else if line.starts_with("WATCH") {
                let listener = Listener::open(&stage.fleet, 1).await.unwrap();
                watcher.insert(listener).run(line).await.unwrap();
            } else if let Some(expected) = line.strip_prefix("-- notified on ") {
                let told = watcher.as_mut().unwrap().next(Duration::from_secs(1)).await;
                let told = told.unwrap().expect("a notification comes");
                assert_eq!(format!("{} with the key {}", told.channel, told.key), expected);
            } else if let Some(end) = line.strip_suffix(';') {
                let sql = std::mem::take(&mut statement) + end;
                queries +=
                    u64::from(["SELECT", "WITH"].iter().any(|it| sql.trim().starts_with(it)));
                result = stage.run(&sql).await;
            } else {
                statement += &format!("{line}\n");
            }
        }
        assert!(queries > 0);
        assert_eq!(stage.total(MISSES) + stage.total("tributary_cache_hits_total"), queries);
    }
}
