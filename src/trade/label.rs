//! `kestrel label`: labels of addresses and items.

use std::path::PathBuf;

use anyhow::{Context as _, ensure};
use kestrel_wallet::api::{ImportLabels, ImportedLabels, Label, Labels};
use kestrel_wallet::limits::MAX_LABELS_FILE_BYTES;

use crate::cli::{self, Context, parse};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Label an address or an item
    Set {
        /// An address, or an item's id in `kestrel history`
        subject: String,
        #[arg(allow_hyphen_values = true)]
        label: String,
    },
    /// Remove the label of an address or an item
    Remove { subject: String },
    /// Show every label
    List,
    /// Print the labels as BIP329, which other wallets read
    Export,
    /// Add the labels of a BIP329 file, and replace none
    Import {
        #[arg(value_parser = parse::path())]
        file: PathBuf,
    },
}

pub fn run(command: Command, context: &Context) -> anyhow::Result<()> {
    let client = context.client()?;
    let set = |subject: String, label| {
        let item = subject.trim().trim_start_matches('#').parse().ok();
        let label = Label { address: item.is_none().then_some(subject), item, label };
        context.show(&client.post("/v1/wallet/labels", &label)?, |label| row(label).join("  "))
    };
    match command {
        Command::Set { subject, label } => set(subject, label),
        Command::Remove { subject } => set(subject, String::new()),
        Command::List => {
            context.show(&client.get("/v1/wallet/labels", &[])?, |Labels { labels }| {
                match labels[..] {
                    [] => "There are no labels.".into(),
                    _ => cli::table(labels.iter().map(row)),
                }
            })
        }
        Command::Export => match client.get_text("/v1/wallet/labels.jsonl", &[])?.trim_end() {
            "" => Ok(()),
            lines => cli::print(lines),
        },
        Command::Import { file } => {
            let read = || {
                let most = MAX_LABELS_FILE_BYTES as u64;
                ensure!(
                    file.metadata()?.len() <= most,
                    "it is over the limit of {} MiB",
                    most >> 20
                );
                Ok(kestrel_os::text::read(&file)?)
            };
            let bip329 = read().with_context(|| format!("cannot read {}", file.display()))?;
            let counts = client.post("/v1/wallet/labels/import", &ImportLabels { bip329 })?;
            context.show(&counts, |ImportedLabels { imported, conflicting, skipped }| {
                format!(
                    "Imported: {imported}. Left out, since the wallet has another label: {conflicting}. \
                     Not for this wallet: {skipped}."
                )
            })
        }
    }
}

fn row(Label { address, item, label }: &Label) -> [String; 2] {
    let subject = item.map(|id| format!("item {id}")).or(address.clone());
    [subject.unwrap_or_default(), if label.is_empty() { "has no label" } else { label }.into()]
}
