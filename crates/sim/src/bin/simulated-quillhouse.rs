//! Runs Quillhouse on a simulated cluster of any size, and prints what a request cost.

use std::process::ExitCode;

use clap::Parser;
use tributary_sim::quillhouse::Setting;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Counts the messages and bytes that Quillhouse's requests cause in a simulated cluster.
#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    setting: Setting,
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() -> ExitCode {
    let costs = Arguments::parse().setting.run().await;
    let code = if costs.is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE };
    println!("{}", costs.map_or_else(|why| why, |costs| costs.to_string()));
    code
}
