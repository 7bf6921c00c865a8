//! `kestrel signer`: the keys of a watch-only wallet, on a machine with no node and no network.

use std::path::{Path, PathBuf};

use anyhow::{Context as _, ensure};
use kestrel_wallet::api::{AddressKind, Created, Units};
use kestrel_wallet::limits::DEFAULT_KDF_MEMORY_MIB;
use kestrel_wallet::limits::MAX_DEPOSIT_ADDRESSES;
use kestrel_wallet::{
    Asset, Network, Origin, Paid, Review, Seed, Signer, Vault, Wallet, backup, utc,
};
use serde_json::json;

use super::order::confirm;
use super::secret::{self, Protection};
use super::{psbt, text, wallet};
use crate::cli::{Context, parse};
use crate::shipped;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    /// The network file [default: the data folder's, or the one beside this program]
    #[arg(long, global = true, value_name = "FILE", value_parser = parse::path())]
    network: Option<PathBuf>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Make a new seed, write it to a key file, and show its twelve words
    Create {
        /// The file to write. It must not exist yet
        file: PathBuf,
        #[command(flatten)]
        protection: Protection,
    },
    /// Print the descriptors with which a node can watch the wallet
    Descriptors(Keys),
    /// Check that a receiving address is these keys' own, or show the addresses at an index
    Address {
        /// An address from `kestrel receive`
        #[arg(required_unless_present = "index")]
        address: Option<String>,
        /// Show the two addresses at this index, to compare with the node's
        #[arg(long, conflicts_with = "address")]
        index: Option<u32>,
        /// The index is one of `kestrel deposits address`
        #[arg(long, requires = "index", conflicts_with = "address")]
        deposit: bool,
        #[command(flatten)]
        keys: Keys,
    },
    /// Show what PSBTs would do, and sign them. Each NAME.psbt gives a NAME.signed.psbt
    Sign {
        /// Files with PSBTs. With `-`, they come from standard input and go to standard output
        #[arg(required = true)]
        files: Vec<PathBuf>,
        #[command(flatten)]
        keys: Keys,
        /// Sign without asking
        #[arg(long, short)]
        yes: bool,
    },
}

#[derive(clap::Args)]
struct Keys {
    /// A key file, a wallet's backup, or a file with the words [default: ask for the words]
    #[arg(long, value_name = "FILE")]
    keys: Option<PathBuf>,
    /// With words: ask for their BIP39 passphrase
    #[arg(long)]
    extension: bool,
}

impl Keys {
    fn open(self, network: &Network) -> anyhow::Result<Signer> {
        let text = wallet::read_words_or_backup(self.keys)?;
        let seed = if backup::is_one(&text) {
            ensure!(
                !self.extension,
                "a key file or a backup holds its own extension, so give none"
            );
            let vault = backup::vault(&text)?;
            vault.open(&secret::passphrase_if(vault.is_encrypted(), "Passphrase: ")?)?
        } else {
            let extension = self.extension.then(secret::extension).transpose()?;
            Seed::from_words(&text, &extension.unwrap_or_default())?
        };
        Ok(Signer::new(&seed, network.coin_type))
    }
}

pub fn run(Args { command, network }: Args, context: &Context) -> anyhow::Result<()> {
    let facts = shipped::trusted_network(network, context)?;
    let network =
        Network::new(facts.id(), &facts.coin_prefix, facts.mark, facts.genesis.block.height)?;
    match command {
        Command::Create { file, protection } => create(&file, &protection, network, context),
        Command::Descriptors(keys) => {
            wallet::show_descriptors(&keys.open(&network)?.descriptors(&network), context)
        }
        Command::Address { address: Some(address), keys, .. } => {
            let (kind, index) = keys.open(&network)?.find_address(&network, &address)?;
            context.show(&json!({ "asset": kind, "index": index }), |_| {
                format!("That is your {} address at index {index}.", kind.name())
            })
        }
        Command::Address { index, deposit, keys, .. } => show_addresses(
            &keys.open(&network)?,
            (index.unwrap_or_default(), deposit),
            &network,
            context,
        ),
        Command::Sign { files, keys, yes } => sign(&files, keys, yes, &network, context),
    }
}

fn show_addresses(
    signer: &Signer,
    (index, is_deposit): (u32, bool),
    network: &Network,
    context: &Context,
) -> anyhow::Result<()> {
    let at = |kind| signer.address(network, kind, index);
    let (addresses, count) = match is_deposit {
        true => (signer.deposit_addresses(network, index), MAX_DEPOSIT_ADDRESSES),
        false => {
            (at(AddressKind::Token).zip(at(AddressKind::Coin)).map(Into::into), network.ring_keys)
        }
    };
    let [token, coin] = addresses.with_context(|| format!("the index must be below {count}"))?;
    context.show(&json!({ "token_address": token, "coin_address": coin }), |_| {
        format!("KST        {token}\nbase coin  {coin}")
    })
}

/// A key file is the backup of a wallet that has seen no block, so a node can restore it too.
fn create(
    file: &Path,
    protection: &Protection,
    network: Network,
    context: &Context,
) -> anyhow::Result<()> {
    ensure!(!file.exists(), "{} already exists", file.display());
    let (mut entropy, mut salt, mut sealing) = ([0; 16], [0; 24], [0; 32]);
    [&mut entropy[..], &mut salt, &mut sealing].into_iter().try_for_each(getrandom::fill)?;
    let seed = Seed::from_entropy(entropy);
    let vault = Vault::seal(&seed, &protection.new_passphrase()?, DEFAULT_KDF_MEMORY_MIB, salt)?;
    let mut wallet =
        Wallet::create(network, vault, Signer::new(&seed, network.coin_type), Origin::Restored);
    wallet.mark_words_backed_up();
    wallet.save(|write| {
        let text = String::from_iter(backup::export(vec![write], sealing)?);
        anyhow::Ok(kestrel_network::write_private(file, &text, false)?)
    })?;
    let created = Created { words: seed.words(), has_extension: false };
    wallet::print_words(&created, context)
        .with_context(|| format!("delete {}, and make another", file.display()))
}

fn sign(
    files: &[PathBuf],
    keys: Keys,
    yes: bool,
    network: &Network,
    context: &Context,
) -> anyhow::Result<()> {
    let mut batches = files.iter().map(|file| psbt::read(file)).collect::<Result<Vec<_>, _>>()?;
    let (signer, mut reviews, mut shown) = (keys.open(network)?, Vec::new(), String::new());
    for (file, psbts) in files.iter().zip(&batches) {
        for psbt in psbts {
            let review = signer
                .review(network, psbt)
                .with_context(|| format!("nothing was signed, because of {file:?}"))?;
            // The node chose the name, so it is quoted.
            shown += &format!("{file:?}: {}\n", describe(&review));
            reviews.push(review);
        }
    }
    confirm(&shown, yes)?;
    let mut lines = Vec::new();
    for (file, psbts) in files.iter().zip(&mut batches) {
        psbts.iter_mut().try_for_each(|psbt| signer.sign_psbt(network, psbt))?;
        if file == Path::new("-") {
            lines.extend(psbts.iter().map(ToString::to_string));
        } else {
            let signed = file.with_extension("signed.psbt");
            psbt::write(&signed, psbts)?;
            lines.push(format!("Wrote {signed:?}."));
        }
    }
    let psbts = Vec::from_iter(batches.iter().flatten().map(ToString::to_string));
    context.show(&json!({ "psbts": psbts, "reviews": reviews }), |_| lines.join("\n"))
}

fn describe(review: &Review) -> String {
    match review {
        Review::Offer { tokens, price, opening } => {
            let lines = text::table([
                ("sells", Some(tokens.named(Asset::TOKEN))),
                ("for", Some(price.named(Asset::COIN))),
                ("from", Some(format!("transaction {opening}"))),
            ]);
            format!(
                "an offer\n{lines}Anyone can take it at this price until a cancellation is mined.\n"
            )
        }
        Review::Transaction { txid, outputs, coin, fee, not_before, is_recovery, warnings } => {
            let totals = [
                ("fee", Some(fee.named(Asset::COIN))),
                ("your coin", Some(format!("{} in all", text::change(Some(*coin), Asset::COIN)))),
                ("not before", not_before.map(utc)),
                ("recovers", is_recovery.then(|| "detached tokens, for their owner".into())),
            ];
            let lines = text::table(outputs.iter().map(output_line).chain(totals));
            let warnings = String::from_iter(warnings.iter().map(|warning| format!("{warning}\n")));
            format!("transaction {txid}\n{lines}{warnings}")
        }
    }
}

fn output_line(
    Paid { address, tokens, coin, returned, own }: &Paid,
) -> (&'static str, Option<String>) {
    let coin = Units(coin.0 - returned.0);
    let amount = match *tokens {
        Units(0) => coin.named(Asset::COIN),
        tokens => format!("{} and {}", tokens.named(Asset::TOKEN), coin.named(Asset::COIN)),
    };
    if *own { ("to you", Some(amount)) } else { ("PAYS", Some(format!("{amount} to {address}"))) }
}
