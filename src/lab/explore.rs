//! `kestrel lab explore`

use anyhow::ensure;
use kestrel_explore::{FULL, QUICK};

use crate::cli::Context;

#[derive(clap::Args)]
pub struct Args {
    /// Run the larger searches too, which take up to an hour of processor time
    #[arg(long)]
    full: bool,
    /// Run only the searches whose names contain this
    #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    only: String,
    /// Cut each search off after so many states
    #[arg(long, value_name = "N", default_value_t = 1_000_000)]
    states: usize,
}

pub fn run(Args { full, only, states }: Args, context: &Context) -> anyhow::Result<()> {
    let cases = QUICK.iter().chain(if full { FULL } else { &[] });
    let cases = Vec::from_iter(cases.filter(|case| case.to_string().contains(&only)).copied());
    ensure!(!cases.is_empty(), "no search of this size has {only:?} in its name");
    let outcomes = kestrel_explore::run(&cases, states, |outcome| eprintln!("{outcome}"));
    let failed = outcomes.iter().filter(|outcome| !outcome.as_expected).count();
    let states: usize = outcomes.iter().map(|outcome| outcome.states).sum();
    let cut = outcomes.iter().filter(|outcome| outcome.cut_at.is_some()).count();
    context.show(&outcomes, |all| {
        format!(
            "{failed} of {} searches failed and {cut} were cut off, with {states} states checked",
            all.len()
        )
    })?;
    ensure!(failed == 0, "a claim was broken, or a planted fault was not found");
    Ok(())
}
