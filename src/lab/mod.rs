//! `kestrel lab`: the test bench. Nothing outside this folder and the demo depends on `lab/`.

use clap::Subcommand;

use crate::cli::Context;

#[derive(Subcommand)]
pub enum Command {}

#[allow(unused_variables)]
pub fn run(command: Command, context: &Context) -> anyhow::Result<()> {
    match command {}
}
