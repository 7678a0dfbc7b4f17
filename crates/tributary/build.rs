//! Says so when an optimised build goes without the guiding profile, as under `cargo install --git`.

use std::env;
use std::path::PathBuf;
use std::process::Command;

fn main() {
    println!("cargo::rerun-if-env-changed=TRIBUTARY_PROFILE");
    let is_optimised = env::var("OPT_LEVEL").is_ok_and(|level| level == "3");
    let is_chosen = env::var_os("TRIBUTARY_PROFILE").is_some();
    if is_optimised && !is_chosen && !profile().is_some_and(|path| path.exists()) {
        println!(
            "cargo::warning=this build has no guiding profile, so it will serve a sixth to a third \
             fewer reads. docs/install.md says how to build with it."
        );
    }
}

/// Where `.cargo/guided-rustc` looks for it, if the compiler runs through a wrapper at all.
fn profile() -> Option<PathBuf> {
    let wrapper = PathBuf::from(env::var_os("RUSTC_WRAPPER")?);
    let said = Command::new(env::var_os("RUSTC")?).arg("--version").output().ok()?.stdout;
    let version = str::from_utf8(&said).ok()?.split(' ').nth(1)?;
    Some(wrapper.with_file_name(format!("{version}.profdata")))
}
