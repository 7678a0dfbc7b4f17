//! Applications other than Quillhouse, each described by one file, and the engine that runs any.
//!
//! Such a file has tables and how to fill them, statements, and pages. A page is what one request
//! to the application sends: several statements, whose arguments may come from earlier answers.
//! apps/README.md gives the form. There is no model of the right answers, as Quillhouse has. Instead
//! the same pages are replayed on PostgreSQL, and cached answers are compared with uncached ones.
//!
//! ```text
//! app  <-  parse, world  <-  load, session  <-  traffic
//! ```

mod app;
mod load;
mod parse;
mod session;
mod traffic;
mod world;

use anyhow::{Context, Result};

pub use self::app::App;
pub use self::load::{create_caches, create_indexes, fill};
pub use self::session::{Call, Session};
pub use self::traffic::{Pace, Tally, Traffic};
pub use self::world::World;

/// The applications that are run when none is named.
pub const USUAL: [&str; 3] = ["bazaar", "docket", "huddle"];
const BUILT_IN: [(&str, &str); 4] = [
    ("bazaar", include_str!("../../apps/bazaar.sql")),
    ("docket", include_str!("../../apps/docket.sql")),
    ("huddle", include_str!("../../apps/huddle.sql")),
    ("hog", include_str!("../../apps/hog.sql")),
];

/// The built-in application of that name, or else the one in that file.
pub fn find(name: &str) -> Result<App> {
    let text = match BUILT_IN.iter().find(|(known, _)| *known == name) {
        Some((_, text)) => (*text).to_owned(),
        None => std::fs::read_to_string(name)
            .with_context(|| format!("{name} is neither a file nor one of {USUAL:?}"))?,
    };
    parse::app(name, &text).with_context(|| format!("cannot understand {name}"))
}
