//! A panic in one client's statement ends that client's connection, and nothing else.
//!
//! No statement is known to panic, so these read views whose definitions have been damaged.

use std::cell::Cell;
use std::panic::AssertUnwindSafe;
use std::sync::{Arc, Once};

use futures::FutureExt;
use tributary_schema::{Catalog, Rel};
use tributary_value::{Expr, panics};

use crate::stage::Stage;

/// Makes this thread's panics what they are in a real node, and leaves those of other tests alone.
fn claim_panics() {
    thread_local!(static CLAIMS: Cell<bool> = const { Cell::new(false) });
    static HOOK: Once = Once::new();
    CLAIMS.set(true);
    HOOK.call_once(|| {
        let report = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            if !(CLAIMS.get() && panics::claim()) {
                report(panic);
            }
        }));
    });
}

/// Reading `unbindable` panics in the binder, and reading `unplannable` in the uncached planner.
async fn with_damaged_views() -> Stage {
    let stage = Stage::new().await;
    stage.run("CREATE VIEW unbindable AS SELECT 1 a; CREATE VIEW unplannable AS SELECT 1 a").await;
    let cluster = stage.fleet.node(0).unwrap().cluster;
    let mut catalog = Catalog::clone(&cluster.catalog());
    let mut damage = |name: &str, change: fn(Rel) -> Rel| {
        let query = &mut Arc::make_mut(catalog.views.get_mut(name).unwrap()).query;
        query.rel = change(query.rel.clone());
    };
    damage("unbindable", |_| Rel::Union { inputs: Vec::new() });
    damage("unplannable", |rel| Rel::Filter { input: Box::new(rel), condition: Expr::Column(9) });
    let epoch = cluster.swap_catalog(catalog.version, catalog).await.unwrap();
    cluster.wait_epoch(epoch).await;
    stage
}

#[tokio::test(start_paused = true)]
async fn a_panic_ends_only_its_connection() {
    let stage = with_damaged_views().await;
    claim_panics();
    for bad in ["SELECT * FROM unbindable, users", "SELECT * FROM unplannable"] {
        let queries =
            ["BEGIN", "INSERT INTO users VALUES (1, 'a')", bad, "SELECT 'later'", "COMMIT"];
        let replies = stage.converse(&queries).await;
        assert!(replies.contains("INSERT 0 1") && replies.contains("FATAL\0CXX000"), "{replies:?}");
        assert!(!replies.contains("ERROR") && !replies.contains("later"), "{replies:?}");
        stage.expect("SELECT count(*) FROM users", "0").await;
    }
    assert!(stage.converse(&["INSERT INTO users VALUES (1, 'a')"]).await.contains("INSERT 0 1"));
}

#[tokio::test(start_paused = true)]
async fn a_panic_that_no_hook_claims_still_fails_a_test() {
    let stage = with_damaged_views().await;
    let replies = AssertUnwindSafe(stage.converse(&["SELECT * FROM unplannable"]));
    assert!(replies.catch_unwind().await.is_err());
}

/// Folding leaves what fails for later, which for a write is in the log.
#[test]
fn a_panic_is_not_taken_for_an_error_that_may_be_ignored() {
    claim_panics();
    let ignoring = || Ok(panics::contain::<()>(|| panic!("on purpose")).ok());
    assert!(panics::contain(ignoring).unwrap_err().is_panic());
}

#[test]
fn a_panic_amid_shared_state_is_not_contained() {
    claim_panics();
    let bug = || -> Result<(), _> { panic!("on purpose") };
    assert!(panics::contain(bug).unwrap_err().is_panic());
    assert!(panics::contain(|| panics::expose(|| panics::contain(bug))).unwrap_err().is_panic());
    assert!(std::panic::catch_unwind(|| panics::contain(|| panics::expose(bug))).is_err());
    assert!(!panics::claim());
}
