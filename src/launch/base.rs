//! The base chains that a token can live on, and what a launch reads from one.

use anyhow::{Context as _, bail};
use bitcoin::{Amount, OutPoint, Work};
use kestrel_chain::{BlockHash, BlockId, Checkpoint, Params, RawBlock};
use kestrel_ledger::Genesis;
use kestrel_provider::BaseNode;
use serde::Deserialize;
use serde_json::json;

use super::folder::Terms;

const SIMULATED: &str = "simulated";
/// This many of the newest headers must pass a chain's rules. Forks of Bitcoin share its first
/// block, and only their retargets tell them apart.
const CHECKED_HEADERS: u32 = 200;

pub struct BaseChain {
    pub name: &'static str,
    pub coin_prefix: &'static str,
    /// The hash of block 0. Each simulated chain has its own.
    first_block: Option<&'static str>,
}

const CHAINS: [BaseChain; 5] = [
    BaseChain::real(
        "bitcoin",
        "bc",
        "000000000019d6689c085ae165831e934ff763ae46a2a6c172b3f1b60a8ce26f",
    ),
    BaseChain::real(
        "bitcoin-regtest",
        "bcrt",
        "0f9188f13cb7b2c71f2a335e3a4fc328bf5beb436012afca590b1a11466e2206",
    ),
    BaseChain::real(
        "litecoin",
        "ltc",
        "12a765e31ffd4059bada1e25190f6e98c99d9714d334efa41a195a7e7e04bfe2",
    ),
    BaseChain::real(
        "litecoin-regtest",
        "rltc",
        "530827f38f93b43ed12af0b3ad25a288dc02ed74d6d7857862df51fc56c416f9",
    ),
    BaseChain { name: SIMULATED, coin_prefix: "bcrt", first_block: None },
];

impl BaseChain {
    const fn real(
        name: &'static str,
        coin_prefix: &'static str,
        first_block: &'static str,
    ) -> Self {
        Self { name, coin_prefix, first_block: Some(first_block) }
    }

    pub fn named(name: &str) -> anyhow::Result<&'static Self> {
        CHAINS.iter().find(|chain| chain.name.eq_ignore_ascii_case(name.trim())).with_context(
            || {
                let known = CHAINS.map(|chain| chain.name).join(", ");
                format!("Kestrel checks the header rules of {known}, but not of `{name}`")
            },
        )
    }

    /// `pace` is a simulated chain's spacing and retarget period.
    pub fn params(&self, (spacing_s, period_blocks): (u32, u32)) -> anyhow::Result<Params> {
        let params = match self.name {
            SIMULATED => Params::simulated(spacing_s, period_blocks),
            name => Params::by_name(name)?,
        };
        Ok(params.validate().map(|()| params)?)
    }

    /// Checks that the full node has caught up with this very chain, and returns its height.
    pub fn verify(&self, params: &Params, base: &BaseNode) -> anyhow::Result<u32> {
        let (info, first) = (base.chain_info()?, hash_at(base, 0)?.to_string());
        let followed = CHAINS.iter().find(|chain| chain.first_block == Some(&first));
        match followed {
            Some(chain) if chain.name != self.name => {
                bail!("the full node follows {}, not {}", chain.name, self.name)
            }
            None if self.name != SIMULATED || info.chain != "regtest" => bail!(
                "the full node follows a chain that it calls {:?}, which is not {}",
                info.chain,
                self.name
            ),
            _ => {}
        }
        info.check_downloaded()?;
        let mut point = checkpoint(base, params, info.blocks.saturating_sub(CHECKED_HEADERS))?;
        let after = base.headers_after(&[point.id], info.blocks, CHECKED_HEADERS as usize)?;
        for header in after.into_iter().flat_map(|(_, headers)| headers) {
            point = point.next(params, &header).with_context(|| {
                format!(
                    "the full node's block {} breaks the rules of {}",
                    point.id.height + 1,
                    self.name
                )
            })?;
        }
        Ok(info.blocks)
    }
}

fn hash_at(base: &BaseNode, height: u32) -> anyhow::Result<BlockHash> {
    Ok(base.rpc().call("getblockhash", json!([height]))?)
}

/// The main chain's block at `height`, with all that is needed to check the headers after it.
pub fn checkpoint(base: &BaseNode, params: &Params, height: u32) -> anyhow::Result<Checkpoint> {
    #[derive(Deserialize)]
    struct Described {
        #[serde(with = "hex")]
        chainwork: [u8; 32],
    }
    let header_at = |height| anyhow::Ok(base.headers([hash_at(base, height)?])?.remove(0));
    let header = header_at(height)?;
    let described: Described =
        base.rpc().call("getblockheader", json!([header.block_hash(), true]))?;
    let work = Work::from_be_bytes(described.chainwork);
    Checkpoint::at(params, height, header, work, |at| Ok(header_at(at)?.time))
}

/// How far the chain says that an issue has got.
pub enum Progress {
    /// These mined payments to the funding script, if any, are unspent.
    Funded(Vec<(OutPoint, Amount)>),
    Mined(Genesis),
}

/// Reads every block from the start of the launch up to its genesis, or else to `tip`.
pub fn progress(base: &BaseNode, terms: &Terms, tip: u32) -> anyhow::Result<Progress> {
    let mut deposits = Vec::new();
    for height in terms.from_height..=tip {
        let id = BlockId { height, hash: hash_at(base, height)? };
        let block = RawBlock::read(&base.raw_block(id.hash)?)
            .with_context(|| format!("block {height} is unreadable"))?;
        for tx in block.transactions().map(|tx| tx.to_transaction()) {
            let before = deposits.len();
            deposits.retain(|(deposit, _)| {
                tx.input.iter().all(|input| input.previous_output != *deposit)
            });
            if deposits.len() < before
                && let Ok(genesis) = Genesis::from_transaction(id, &tx)
            {
                return Ok(Progress::Mined(genesis));
            }
            // A miner's reward can't be spent for 100 blocks.
            let paid = (0..)
                .zip(&tx.output)
                .filter(|(_, output)| output.script_pubkey == terms.funding && !tx.is_coinbase());
            deposits.extend(
                paid.map(|(vout, output)| (OutPoint::new(tx.compute_txid(), vout), output.value)),
            );
        }
    }
    Ok(Progress::Funded(deposits))
}

#[cfg(test)]
mod tests {
    use bitcoin::Network;
    use bitcoin::constants::genesis_block;

    use super::*;

    #[test]
    fn first_blocks_agree_with_the_bitcoin_crate() {
        for (name, network) in
            [("Bitcoin", Network::Bitcoin), ("bitcoin-regtest ", Network::Regtest)]
        {
            let hash = genesis_block(network).block_hash().to_string();
            assert_eq!(BaseChain::named(name).unwrap().first_block, Some(&*hash));
        }
    }
}
