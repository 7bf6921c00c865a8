//! `kestrel lab record`

use std::io::{BufWriter, ErrorKind, Write};
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    /// A machine's record of a run
    file: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let observations = kestrel_runner::observations(&args.file)?;
    let mut out = BufWriter::new(std::io::stdout().lock());
    let printed = observations.iter().try_for_each(|observation| {
        serde_json::to_writer(&mut out, observation)?;
        writeln!(out)
    });
    match printed.and_then(|()| out.flush()) {
        Err(error) if error.kind() != ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}
