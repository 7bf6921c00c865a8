//! `kestrel lab history`: replays a long history from a seed, and matches the reference's ledger.
//!
//! This process makes the blocks and runs the reference validator. A second one runs the node's
//! worker and store on real files, so that its time and memory are its own. That one catches up
//! from the genesis, is started again, and follows the last blocks while it is asked for balances.

mod feed;
mod replay;

use std::io::{BufWriter, Write};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::Instant;

use anyhow::{Context as _, ensure};
use kestrel_chain::Params;
use kestrel_ledger::Owner;
use kestrel_store::Limits;
use kestrel_traffic::{History, Load, Phase};
use serde::Serialize;

use crate::cli::Context;
use feed::Feed;
use replay::{Figures, Setup};

const MARK: u8 = 0x4b;
const SPACING_S: u32 = 63;
const RETARGET_BLOCKS: u32 = 2016;
const END_TIME: u32 = 1_800_000_000;

#[derive(clap::Args)]
pub struct Args {
    /// An empty or new folder for the node's files
    #[arg(long, value_name = "DIR", required_unless_present = "replayer")]
    out: Option<PathBuf>,
    /// Blocks to catch up on, after those that grow the ledger; rounded up to end just before a snapshot
    #[arg(long, default_value_t = 1_000_000)]
    blocks: u32,
    /// Blocks to follow after the restart
    #[arg(long, default_value_t = 300)]
    follow: u32,
    /// mean, full, or TRANSFERS+OTHERS
    #[arg(long, default_value = "mean")]
    load: Load,
    /// Live outputs in the ledger
    #[arg(long, default_value_t = 2_000_000)]
    outputs: u32,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Be the second process
    #[arg(long, hide = true)]
    replayer: bool,
}

#[derive(Serialize)]
struct Report {
    height: u32,
    /// Each of these entries, and each owner's balance, equals the reference's.
    entries_matched: usize,
    owners_matched: usize,
    total_s: f64,
    catch_up: Figures,
    follow: Figures,
}

pub fn run(args: Args, context: &Context) -> anyhow::Result<()> {
    let Some(folder) = args.out.clone().filter(|_| !args.replayer) else { return replay::run() };
    let empty = std::fs::read_dir(&folder).map_or(true, |mut files| files.next().is_none());
    ensure!(empty, "{} is not empty; a history starts from the genesis", folder.display());

    let started = Instant::now();
    let (history, restart_height) = args.history()?;
    let mut feed = Feed::start(&history)?;
    let mut setup = Setup {
        folder,
        mark: MARK,
        params: history.params.clone(),
        genesis: feed.genesis.clone(),
        genesis_point: feed.genesis_point,
        watched: feed.watched.clone(),
        last_height: restart_height,
        following: false,
    };
    let catch_up = play(&setup, &mut feed)?;
    (setup.last_height, setup.following) = (history.height(), true);
    let follow = play(&setup, &mut feed)?;
    let (entries_matched, owners_matched) = compare(&setup, &mut feed)?;

    let total_s = started.elapsed().as_secs_f64();
    let report = Report {
        height: history.height(),
        entries_matched,
        owners_matched,
        total_s,
        catch_up,
        follow,
    };
    context.show(&report, |report| {
        format!(
            "At height {}, all {entries_matched} entries and {owners_matched} balances match the reference ({total_s:.0} s).\n\n\
             Catching up\n{}\nFollowing, after a restart\n{}",
            report.height, report.catch_up, report.follow
        )
    })
}

impl Args {
    /// The history, and the height of the restart: where the most blocks have to be replayed.
    fn history(&self) -> anyhow::Result<(History, u32)> {
        let mut history = History {
            seed: self.seed,
            params: Params::simulated(SPACING_S, RETARGET_BLOCKS),
            mark: MARK,
            live_outputs: self.outputs,
            end_time: END_TIME,
            phases: Vec::new(),
        };
        ensure!(
            u64::from(self.blocks) + u64::from(self.follow) < u64::from(END_TIME / SPACING_S / 2),
            "so many blocks would not fit the headers' 32-bit times"
        );
        let grown = history.fan_out_height();
        let restart =
            (grown + self.blocks + 1).next_multiple_of(Limits::default().snapshot_blocks) - 1;
        history.phases.push(Phase {
            blocks: restart + self.follow - grown,
            load: Load { bare: true, ..self.load },
        });
        Ok((history, restart))
    }
}

/// Runs the second process up to `setup.last_height`.
fn play(setup: &Setup, feed: &mut Feed) -> anyhow::Result<Figures> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["lab", "history", "--replayer"]).stdin(Stdio::piped()).stdout(Stdio::piped());
    // A node sets glibc's allocator up the same way.
    command.env("MALLOC_ARENA_MAX", "1");
    let mut child = command.spawn().context("cannot start the replaying process")?;
    let mut pipe = BufWriter::new(child.stdin.take().expect("it is piped"));
    let mut send_all = || {
        replay::send(&mut pipe, setup)?;
        while feed.height < setup.last_height {
            replay::send(&mut pipe, &feed.next_block()?)?;
        }
        anyhow::Ok(pipe.flush()?)
    };
    let sent = send_all();
    drop(pipe);
    let output = child.wait_with_output()?;
    sent?;
    ensure!(output.status.success(), "the replaying process failed: {}", output.status);
    Ok(serde_json::from_slice(&output.stdout)?)
}

/// Starts from the files once more, and compares every entry and every balance.
fn compare(setup: &Setup, feed: &mut Feed) -> anyhow::Result<(usize, usize)> {
    let view = setup.open()?.reader().view();
    ensure!(view.block().height == setup.last_height, "the files end at block {}", view.block());
    let reference = feed.ledger_at(view.block())?;

    let (mut count, mut wrong) = (0, None);
    view.for_each_entry(|outpoint, entry| {
        count += 1;
        let ours = kestrel_reference::Entry {
            amount: entry.amount.0,
            owner: entry.owner.script().to_owned(),
            recovered: entry.recovered.map(u32::from),
        };
        if reference.entries().get(&outpoint) != Some(&ours) {
            wrong = Some(outpoint);
        }
    })?;
    ensure!(wrong.is_none(), "the entry at {wrong:?} differs from the reference's");
    ensure!(
        count == reference.entries().len(),
        "{count} entries, but the reference has {}",
        reference.entries().len()
    );

    for (script, &expected) in reference.balances() {
        let owner =
            Owner::from_script(script.as_bytes()).context("the reference has a bad owner")?;
        let found = view.balance(&owner)?;
        ensure!(found.0 == expected, "{owner} has {found}, but {expected} in the reference");
    }
    Ok((count, reference.balances().len()))
}
