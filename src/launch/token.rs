//! `kestrel token issue`: takes a token's genesis one step further each time it is run.

use anyhow::{Context as _, ensure};
use bitcoin::consensus::serialize;
use bitcoin::{Amount, ScriptBuf, Txid};
use kestrel_chain::BlockId;
use kestrel_ledger::{Address, Tokens};
use kestrel_provider::BaseNode;
use kestrel_wallet::api::Units;
use kestrel_wallet::{Asset, Issuer};
use serde::Serialize;
use serde_json::{Value, json};

use super::Common;
use super::base::{BaseChain, Progress, progress};
use super::folder::{Folder, Terms};
use crate::cli::{Context, parse};

const USUAL_MARK: u8 = b'K';
/// The search for the deposit starts this far down, in case the tip is replaced.
const REORG_MARGIN_BLOCKS: u32 = 6;
/// The fee aims for a place within this many blocks.
const FEE_TARGET_BLOCKS: u32 = 6;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a token's genesis. Run it again after each step that it asks for
    Issue(Args),
}

#[derive(clap::Args)]
pub struct Args {
    /// The base chain: bitcoin, bitcoin-regtest, litecoin, litecoin-regtest or simulated
    #[arg(long, value_name = "NAME")]
    chain: Option<String>,
    /// How many tokens there will ever be
    #[arg(long, value_name = "AMOUNT", value_parser = supply)]
    supply: Option<Tokens>,
    /// The first byte of every token transaction's id [default: 4b]
    #[arg(long, value_name = "HEX", value_parser = parse::mark)]
    mark: Option<u8>,
    /// Satoshis per virtual byte. It replaces a pending genesis [default: the full node's estimate]
    #[arg(long, value_name = "RATE", value_parser = kestrel_wallet::typed::fee_rate)]
    fee_rate: Option<f64>,
    /// A simulated chain's time between blocks
    #[arg(long, value_name = "N", default_value_t = 63)]
    spacing_s: u32,
    /// A simulated chain's retarget period
    #[arg(long, value_name = "N", default_value_t = 2016)]
    period_blocks: u32,
    #[command(flatten)]
    common: Common,
}

fn supply(text: &str) -> anyhow::Result<Tokens> {
    let amount =
        u64::try_from(Units::parse(text, Asset::TOKEN)?.0).ok().filter(|&amount| amount > 0);
    amount.map(Tokens).with_context(|| format!("the supply is 1 to {}", u64::MAX))
}

#[derive(Serialize)]
#[serde(tag = "state", rename_all = "snake_case")]
enum Stage {
    Unfunded { address: String, script: ScriptBuf, words_file: String },
    Sent { txid: Txid, fee: String },
    Pending,
    Mined { txid: Txid, block: BlockId, depth: u32, supply: Tokens, owner: Address },
}

pub fn run(Command::Issue(args): Command, context: &Context) -> anyhow::Result<()> {
    let Args { chain, supply, mark, fee_rate, spacing_s, period_blocks, common } = args;
    let chain = chain.as_deref().map(BaseChain::named).transpose()?;
    let (folder, base) = common.open()?;
    let terms = match folder.terms()? {
        Some(terms) => terms,
        None => {
            let (chain, supply) =
                chain.zip(supply).context("a new issue needs --chain and --supply")?;
            let (params, mark) =
                (chain.params((spacing_s, period_blocks))?, mark.unwrap_or(USUAL_MARK));
            let from_height = chain.verify(&params, &base)?.saturating_sub(REORG_MARGIN_BLOCKS);
            folder.make_seed()?;
            let funding = issuer(&folder, chain, mark)?.funding_script();
            let terms =
                Terms { chain: chain.name.into(), supply, mark, funding, from_height, params };
            folder.save_terms(&terms)?;
            terms
        }
    };
    ensure!(
        chain.is_none_or(|chain| chain.name == terms.chain)
            && supply.is_none_or(|supply| supply == terms.supply)
            && mark.is_none_or(|mark| mark == terms.mark),
        "{} holds an issue of {} KST on {} with mark {:02x}; use another --folder for other terms",
        folder.0.display(),
        terms.supply,
        terms.chain,
        terms.mark
    );
    context.show(&advance(&folder, &base, &terms, fee_rate)?, describe)
}

fn issuer(folder: &Folder, chain: &BaseChain, mark: u8) -> anyhow::Result<Issuer> {
    let network = kestrel_wallet::Network::new([0; 32], chain.coin_prefix, mark, 0)?;
    Ok(Issuer::new(&folder.seed()?, network))
}

fn advance(
    folder: &Folder,
    base: &BaseNode,
    terms: &Terms,
    fee_rate: Option<f64>,
) -> anyhow::Result<Stage> {
    let chain = BaseChain::named(&terms.chain)?;
    let tip = chain.verify(&terms.params, base)?;
    let deposits = match progress(base, terms, tip)? {
        Progress::Funded(deposits) => deposits,
        Progress::Mined(genesis) => {
            let (block, owner) = (genesis.block, genesis.allocations[0].owner.address());
            let depth = tip - block.height;
            return Ok(Stage::Mined {
                txid: genesis.txid,
                block,
                depth,
                supply: genesis.supply(),
                owner,
            });
        }
    };
    let (issuer, words_file) =
        (issuer(folder, chain, terms.mark)?, folder.words_file().display().to_string());
    let script = issuer.funding_script();
    ensure!(
        script == terms.funding,
        "{words_file} does not hold the words that this issue began with"
    );
    let first = folder.first_deposit()?;
    if let Some(first) = first.filter(|first| deposits.iter().all(|(other, _)| other != first)) {
        ensure!(
            base.rpc().call::<Value>("getmempoolentry", json!([first.txid])).is_ok(),
            "the genesis that was sent spends the deposit {first}, which is spent or no longer mined; \
             if it will never be mined again, begin anew with another --folder"
        );
        return Ok(Stage::Pending);
    }
    if deposits.is_empty() {
        return Ok(Stage::Unfunded { address: issuer.funding_address(), script, words_file });
    }
    let outpoints: Vec<_> = deposits.iter().map(|(deposit, _)| *deposit).collect();
    let rate = match fee_rate {
        Some(rate) => Some(rate),
        // A transaction in the mempool spends one of them.
        None if base.unspent(&outpoints)?.contains(&None) => return Ok(Stage::Pending),
        None => base.estimate_fee(FEE_TARGET_BLOCKS)?.map(|kvb| (kvb as f64 / 1000.0).max(1.0)),
    };
    let tx = issuer.issue(&deposits, terms.supply, rate)?;
    // Every attempt spends this deposit, so only one can ever be mined, whatever the chain does.
    if first.is_none() {
        folder.save_first_deposit(outpoints[0])?;
    }
    let fee = deposits.iter().map(|(_, value)| *value).sum::<Amount>()
        - tx.output.iter().map(|output| output.value).sum();
    let txid = base.send_transactions(&[serialize(&tx)])?.remove(0)?;
    Ok(Stage::Sent { txid, fee: fee.to_sat().to_string() })
}

fn describe(stage: &Stage) -> String {
    match stage {
        Stage::Unfunded { address, words_file, .. } => format!(
            "The twelve words in {words_file} will own the whole supply. Copy them to paper now.\n\n\
             Then send about 0.001 base coin for the fee to\n{address}\n\n\
             Run this command again once that payment is mined. What is left of it stays yours."
        ),
        Stage::Sent { txid, fee } => format!(
            "Sent the genesis transaction {txid}, with a fee of {fee} satoshis.\n\
             Run this command again to see when it is mined."
        ),
        Stage::Pending => {
            "The genesis transaction waits to be mined. Once its deposit is, a higher --fee-rate replaces it.".into()
        }
        Stage::Mined { txid, block, depth, supply, owner } => format!(
            "Transaction {txid} gave {supply} KST to {owner}\n\
             in block {block}, which has {depth} on top.\n\nNext comes `kestrel network new`."
        ),
    }
}
