//! A replica that panics over an entry stops. It never logs an outcome that the others may not share.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};

use tributary_schema::{Definition, SourceKind};
use tributary_shard::{Op, Verb};
use tributary_value::{Expr, Function, Scope, Type, Value, panics};

use crate::fixture::*;

thread_local!(static CLAIMS: Cell<bool> = const { Cell::new(false) });

#[test]
fn a_panic_in_an_entry_is_not_contained() {
    // As a real node's hook, for this thread alone.
    CLAIMS.set(true);
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        if !(CLAIMS.get() && panics::claim()) {
            report(panic);
        }
    }));
    // No statement can make a label that is not UTF-8.
    let label = Expr::Const(Value::Bytes(vec![0xff; 64].into()));
    let bug = Expr::Call(Function::Print(Type::Enum(1)), vec![label]);
    assert!(bug.eval(&[], &Scope::default()).unwrap_err().is_panic());

    let table = table(1, 1, 2);
    let source =
        Definition { columns: vec![bug.clone()], kind: SourceKind::Summary, ..rows_of(&table, 1) };
    let update = Verb::Update { key: ints(&[1]), filter: None, set: vec![(1, bug)] };
    let cases = [
        (vec![], vec![insert(&table, &[1, 1]), Op::new(&table, update)]),
        (vec![source], vec![insert(&table, &[1, 1])]),
    ];
    for (sources, ops) in cases {
        let mut replica = Replica::with(&catalog(std::slice::from_ref(&table), &sources));
        let outcome = catch_unwind(AssertUnwindSafe(|| replica.write(ops)));
        assert!(outcome.is_err(), "the replica went on after {outcome:?}");
    }
}
