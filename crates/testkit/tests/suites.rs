//! The suites that are not Rust tests, each as one test, so that `scripts/test` schedules them with the rest.
//!
//! They need what that script installs and builds first, so a plain `cargo test` leaves them out.

use std::process::Command;

fn run(script: &str) {
    // Build scripts watch some of the variables that Cargo sets for a test.
    let script = format!("unset ${{!CARGO_PKG_*}} ${{!CARGO_MANIFEST_*}}; exec {script} 2>&1");
    let root = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
    let output = Command::new("bash").args(["-c", &script]).current_dir(root).output().unwrap();
    let said = String::from_utf8_lossy(&output.stdout);
    print!("{said}");
    let lines = Vec::from_iter(said.lines());
    assert!(output.status.success(), "{}", lines[lines.len().saturating_sub(15)..].join("\n"));
}

macro_rules! suites {
    ($($name:ident: $script:literal,)*) => {$(
        #[test]
        fn $name() {
            run($script);
        }
    )*};
}

suites! {
    browser: "tests/browser/run",
    clients: "tests/clients/run",
    doctests: "cargo test --workspace --locked --features tributary-testkit/suites --doc",
    following: "tests/following/run",
    hosts: "tests/hosts/run",
    known: "tests/known/run",
    packages: "tests/packages/run",
}
