//! `kestrel completions`: shell completion scripts.

use clap::CommandFactory;

#[derive(clap::Args)]
pub struct Args {
    /// The shell to complete in
    shell: clap_complete::Shell,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut crate::Cli::command(), "kestrel", &mut script);
    crate::cli::print(String::from_utf8(script)?.trim_end())
}
