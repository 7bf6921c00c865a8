//! Replays a long history from a seed, and matches the reference's ledger.
//!
//! This process makes the blocks and runs the reference validator. A second one runs the node's
//! worker and store on real files, so that its time and memory are its own. That one catches up
//! from the genesis, is started again, and follows the last blocks while it is asked for balances.

mod feed;
mod figures;
mod pipe;
mod replayer;

use std::fmt;
use std::io::{BufWriter, Write};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::Instant;

use anyhow::{Context as _, ensure};
use kestrel_ledger::Owner;
use kestrel_store::Limits;
use kestrel_traffic::{History, Load};
use serde::Serialize;

use crate::Shape;
use crate::workload::END_TIME;
use feed::Feed;
use figures::Figures;
use pipe::{Setup, receive, send};
pub use replayer::replayer;

#[derive(Serialize)]
pub struct Report {
    height: u32,
    /// Each of these entries, and each owner's balance, equals the reference's.
    entries_matched: usize,
    owners_matched: usize,
    total_s: f64,
    catch_up: Figures,
    follow: Figures,
}

/// Catches up on `shape`'s blocks in `folder`, and then follows `follow` more. `replayer` must start
/// a process that calls [`replayer`].
pub fn run(
    shape: &Shape,
    follow: u32,
    folder: PathBuf,
    mut replayer: Command,
) -> anyhow::Result<Report> {
    let empty = std::fs::read_dir(&folder).map_or(true, |mut files| files.next().is_none());
    ensure!(empty, "{} is not empty; a history starts from the genesis", folder.display());

    // A node sets glibc's allocator up the same way.
    replayer.env("MALLOC_ARENA_MAX", "1").stdin(Stdio::piped()).stdout(Stdio::piped());
    let started = Instant::now();
    let (history, restart_height) = plan(shape, follow)?;
    let mut feed = Feed::start(&history)?;
    let mut setup = Setup {
        folder,
        params: history.params.clone(),
        genesis: feed.genesis.clone(),
        genesis_point: feed.genesis_point,
        watched: feed.watched.clone(),
        last_height: restart_height,
        following: false,
    };
    let catch_up = play(&mut replayer, &setup, &mut feed)?;
    (setup.last_height, setup.following) = (history.height(), true);
    let follow = play(&mut replayer, &setup, &mut feed)?;
    let (entries_matched, owners_matched) = compare(&setup, &mut feed)?;

    let total_s = started.elapsed().as_secs_f64();
    Ok(Report {
        height: history.height(),
        entries_matched,
        owners_matched,
        total_s,
        catch_up,
        follow,
    })
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { height, entries_matched, owners_matched, total_s, catch_up, follow } = self;
        write!(
            f,
            "At height {height}, all {entries_matched} entries and {owners_matched} balances match the reference ({total_s:.0} s).\n\n\
             Catching up\n{catch_up}\nFollowing, after a restart\n{follow}"
        )
    }
}

/// The history, and the height of the restart: where the most blocks have to be replayed.
fn plan(shape: &Shape, follow: u32) -> anyhow::Result<(History, u32)> {
    let history = History::new(shape.seed, shape.live_outputs, END_TIME);
    ensure!(
        u64::from(shape.blocks) + u64::from(follow)
            < u64::from(END_TIME / history.params.spacing_s / 2),
        "so many blocks would not fit the headers' 32-bit times"
    );
    let grown = history.fan_out_height();
    let restart =
        (grown + shape.blocks + 1).next_multiple_of(Limits::default().snapshot_blocks) - 1;
    Ok((history.then(restart + follow - grown, Load { bare: true, ..shape.load }), restart))
}

/// Runs the second process up to `setup.last_height`.
fn play(replayer: &mut Command, setup: &Setup, feed: &mut Feed) -> anyhow::Result<Figures> {
    let mut child = replayer.spawn().context("cannot start the replaying process")?;
    let mut pipe = BufWriter::new(child.stdin.take().expect("it is piped"));
    let mut send_all = || {
        send(&mut pipe, setup)?;
        while feed.height < setup.last_height {
            send(&mut pipe, &feed.next_block()?)?;
        }
        anyhow::Ok(pipe.flush()?)
    };
    let sent = send_all();
    drop(pipe);
    let output = child.wait_with_output()?;
    sent?;
    ensure!(output.status.success(), "the replaying process failed: {}", output.status);
    receive(&mut &output.stdout[..])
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
