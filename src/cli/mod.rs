//! What the commands share: global options, output, and a client for a running node's API.

mod client;
pub mod log;
pub mod parse;
mod settings;

use std::io::{ErrorKind, Write};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context as _;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use kestrel_chain::BlockId;
use serde::Serialize;

pub use client::{ApiError, Client};
pub use settings::{ProviderSettings, Settings};

/// The options that every command takes.
#[derive(clap::Args, Clone)]
#[command(next_help_heading = "Global options")]
pub struct Context {
    /// The node's data folder [default: the platform's folder for application data]
    #[arg(long, global = true, env = "KESTREL_DATA_DIR", value_name = "DIR")]
    #[arg(value_parser = parse::path())]
    pub data_dir: Option<PathBuf>,

    /// The address of the node's HTTP API [default: the one that the node wrote to its folder]
    #[arg(long, global = true, env = "KESTREL_API", value_name = "IP:PORT")]
    #[arg(value_parser = parse::socket_address)]
    pub api: Option<SocketAddr>,

    /// Print JSON
    #[arg(long, global = true)]
    pub json: bool,
}

impl Context {
    /// The data folder, which need not exist yet.
    pub fn folder(&self) -> anyhow::Result<PathBuf> {
        let default =
            || Some(directories::ProjectDirs::from("", "", "kestrel")?.data_local_dir().to_owned());
        self.data_dir
            .clone()
            .or_else(default)
            .context("this user has no home folder; name a data folder with --data-dir")
    }

    /// A client for the node that runs in the data folder, or at `--api`.
    pub fn client(&self) -> anyhow::Result<Client> {
        Client::find(&self.folder()?, self.api)
    }

    /// Prints `value` as JSON under `--json`, and otherwise what `text` makes of it.
    pub fn show<T: Serialize>(
        &self,
        value: &T,
        text: impl FnOnce(&T) -> String,
    ) -> anyhow::Result<()> {
        if self.json {
            print(&serde_json::to_string_pretty(value)?)
        } else {
            print(text(value).trim_end())
        }
    }

    /// Reports a command's failure: always in words on stderr, and under `--json` a node's refusal on stdout too.
    pub fn report(&self, error: &anyhow::Error) -> ExitCode {
        if let Some(refusal) = error.downcast_ref::<ApiError>().filter(|_| self.json) {
            let _ = print(&format!("{:#}", refusal.body));
        }
        // The message may name a file that someone else has named.
        let text = format!("{error:#}").replace(|c: char| c.is_control() && c != '\n', "\u{fffd}");
        eprintln!("error: {text}");
        ExitCode::FAILURE
    }
}

/// For [`progress_bar`]: a message, over a count of blocks.
pub const BLOCKS_BAR: &str = "{spinner} {msg}\n{wide_bar} {pos}/{len} blocks, {eta} left";

/// Drawn only on a terminal, and cleared when dropped.
pub fn progress_bar(length: u64, template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    ProgressBar::new(length).with_style(style).with_finish(ProgressFinish::AndClear)
}

/// Lines up rows of text in columns.
pub fn table<const N: usize>(rows: impl IntoIterator<Item = [String; N]>) -> String {
    let rows: Vec<_> = rows.into_iter().collect();
    let width =
        |column: usize| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0);
    let widths: [usize; N] = std::array::from_fn(width);
    let line = |row: &[String; N]| {
        let cells: String =
            row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  ")).collect();
        cells.trim_end().to_owned()
    };
    rows.iter().map(line).collect::<Vec<_>>().join("\n")
}

/// Prints a line. A reader that has gone, as `head` does, is no error.
pub fn print(text: &str) -> anyhow::Result<()> {
    match writeln!(std::io::stdout(), "{text}") {
        Err(error) if error.kind() != ErrorKind::BrokenPipe => {
            Err(error).context("cannot write the output")
        }
        _ => Ok(()),
    }
}

/// A line that marks a block which is not certified, after a line break. Empty if it is.
pub fn uncertified_line(block: BlockId, certified: Option<BlockId>) -> String {
    let warning = "\nnot certified: most providers have not signed";
    match certified {
        Some(certified) if certified == block => String::new(),
        Some(certified) => format!("{warning} any block after {}", certified.height),
        None => format!("{warning} this block"),
    }
}

/// A line that names the providers for which the node waits, after a line break. Empty if there are none.
pub fn waiting_line(providers: &[String]) -> String {
    match providers {
        [] => String::new(),
        [name] => format!("\nwaiting for the provider {name:?}"),
        names => format!("\nwaiting for {} providers: {}", names.len(), names.join(", ")),
    }
}
