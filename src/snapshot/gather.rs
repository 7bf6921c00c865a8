//! `kestrel snapshot gather`: puts the providers' signatures into the network file.

use std::ffi::OsString;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, ensure};
use kestrel_chain::BlockId;
use kestrel_ledger::LedgerHash;
use kestrel_network::{Attestation, Network, Provider, PublicKey};
use kestrel_store::Pin;
use serde::Serialize;

use super::objections::Objections;
use crate::cli::{Context, table};

const MAX_MESSAGE_MIB: u64 = 16;

#[derive(clap::Args)]
pub struct Args {
    /// The network file that pins the release
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// What `provider attest` printed, files that hold it, or - for standard input. With none, it only reports
    #[arg(value_name = "SIGNATURE|FILE")]
    messages: Vec<OsString>,
}

#[derive(Serialize)]
struct Tally {
    network_id: String,
    block: BlockId,
    pin: Pin,
    /// Whether nodes will use the release.
    signed: bool,
    /// Whether it pins the wallets' index too.
    pins_index: bool,
    providers: Vec<Row>,
}

#[derive(Serialize)]
struct Row {
    name: String,
    key: PublicKey,
    #[serde(flatten)]
    answer: Answer,
}

#[derive(Serialize)]
#[serde(tag = "answer", rename_all = "snake_case")]
enum Answer {
    Signed,
    Missing,
    Differs { pin: Pin, block: BlockId, ledger_hash: LedgerHash },
}

/// It keeps the signatures that it has been given so far, and fails until it has them all.
pub fn gather(Args { network: path, messages }: Args, context: &Context) -> anyhow::Result<()> {
    let mut network = Network::read(&path)?;
    let (pinned, before) = (super::pinned(&network, &path)?, network.signatures.clone());
    let attestations = read_all(&messages, &network)?;
    attestations.iter().for_each(|it| network.add_signature(it));
    let objections = Objections::collect(&network, &path, &attestations)?;
    objections.heed(&mut network);
    if network.signatures != before {
        network.write(&path)?;
    }

    let awaited = network.yet_to_sign();
    let row = |provider: &Provider| {
        let own = attestations.iter().chain(&objections.all).filter(|it| it.key() == provider.key);
        let own = own.filter(|it| (it.block(), it.pin()) != (pinned.block, pinned.hash));
        // A reply may quote the signature of an earlier release.
        let answer = match own.min_by_key(|it| it.block().height.abs_diff(pinned.block.height)) {
            _ if !awaited.contains(&provider) => Answer::Signed,
            Some(other) => Answer::Differs {
                pin: Pin(other.pin()),
                block: other.block(),
                ledger_hash: other.ledger_hash(),
            },
            None => Answer::Missing,
        };
        Row { name: provider.name.clone(), key: provider.key, answer }
    };
    let providers = network.roster.providers.iter().map(row).collect();
    let tally = Tally {
        network_id: hex::encode(network.id()),
        block: pinned.block,
        pin: Pin(pinned.hash),
        signed: awaited.is_empty(),
        pins_index: network.index_pin().is_some(),
        providers,
    };
    context.show(&tally, describe)?;
    if objections.all.iter().any(|it| awaited.iter().any(|provider| provider.key == it.key())) {
        eprintln!(
            "A differing signature counts until you delete its line from {}.",
            objections.file.display()
        );
    }
    if let Some(lack) = super::index_pin::lack(&network).filter(|_| tally.signed) {
        eprintln!("warning: {lack}");
    }
    let names = Vec::from_iter(awaited.iter().map(|it| it.name.as_str())).join(", ");
    ensure!(tally.signed, "no node will use this release until it is signed by {names}");
    Ok(())
}

fn describe(tally: &Tally) -> String {
    let rows = table(tally.providers.iter().map(|Row { name, answer, .. }| {
        let answer = match answer {
            Answer::Signed => "signed".to_owned(),
            Answer::Missing => "missing".to_owned(),
            Answer::Differs { pin, block, ledger_hash } => {
                format!("differs: it signed {pin}, at block {block} with ledger hash {ledger_hash}")
            }
        };
        [name.clone(), answer]
    }));
    let ending = if tally.signed { "Every provider has signed. The release can ship." } else { "" };
    format!("{}\n{ending}", rows.trim_end())
}

/// One spoilt signature must not hold back the others in a long mail, so it is only reported.
fn read_all(arguments: &[OsString], network: &Network) -> anyhow::Result<Vec<Attestation>> {
    let (id, mut attestations) = (network.id(), Vec::new());
    for argument in arguments {
        let mut source = "an argument".to_owned();
        let mut found = Attestation::find_all(argument.as_encoded_bytes(), &id);
        let path = Path::new(argument);
        if found.is_empty() || path.exists() {
            source = path.display().to_string();
            let message = read(path).with_context(|| format!("cannot read {source}"))?;
            found = Attestation::find_all(&message, &id);
        }
        if found.is_empty() {
            eprintln!(
                "warning: {source} holds no signature as plain text; if it is a saved mail, paste its text instead"
            );
        }
        for attestation in found {
            match attestation {
                Ok(it) if network.roster.find(&it.key()).is_some() => attestations.push(it),
                Ok(it) => {
                    eprintln!("warning: in {source}, the key {} is not in the roster", it.key())
                }
                Err(error) => eprintln!("warning: in {source}, {error}"),
            }
        }
    }
    Ok(attestations)
}

fn read(path: &Path) -> anyhow::Result<Vec<u8>> {
    let source: Box<dyn Read> = if path == Path::new("-") {
        Box::new(std::io::stdin())
    } else {
        Box::new(File::open(path)?)
    };
    let (mut message, most) = (Vec::new(), MAX_MESSAGE_MIB << 20);
    source.take(most + 1).read_to_end(&mut message)?;
    ensure!(message.len() as u64 <= most, "it is longer than {MAX_MESSAGE_MIB} MiB");
    Ok(message)
}
