//! Swaps as the chain shows them, for prices.

use bitcoin::{Script, Sequence, Txid};
use kestrel_chain::{Bundle, TokenBlock, Tx, is_marked};
use kestrel_ledger::{Payload, SpendProof, Tokens};
use kestrel_wallet::{Ledger, Network, Offer};

/// A mined transaction in the shape of a swap. Anyone can trade with itself, so it proves no price.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Trade {
    pub txid: Txid,
    pub tokens: Tokens,
    /// Base units for all of the tokens.
    pub price: u64,
}

impl Trade {
    /// A block's trades, in its order. `carrier` is the coin that wallets put with tokens.
    pub fn all_in(block: impl Into<TokenBlock>, carrier: u64) -> Vec<Self> {
        block.into().marked().filter_map(|tx| Self::read(tx, carrier)).collect()
    }

    /// Base units for one token.
    pub fn unit_price(&self) -> f64 {
        self.price as f64 / self.tokens.0 as f64
    }

    /// The proof that a trade is in the block of `bundle`.
    pub fn prove(txid: Txid, height: u32, bundle: &Bundle) -> Option<SpendProof> {
        let tx = bundle.marked().find(|tx| tx.txid() == txid)?;
        SpendProof::new(height, bundle, &tx.to_transaction())
    }

    /// The trade that a proof shows to be on the ledger's chain.
    pub fn proven(proof: &SpendProof, ledger: &dyn Ledger, network: &Network) -> Option<Self> {
        let tx = proof.verify(ledger.merkle_root(proof.height)?)?;
        Self::read(tx, network.dust).filter(|trade| is_marked(trade.txid, network.mark))
    }

    /// In a swap, output 0 pays the seller and output 1 has the buyer's tokens. In a wallet's other
    /// transfers, output 0 has tokens. A seller with no token change also gets back the coin that
    /// was with its tokens.
    fn read(tx: Tx<'_>, carrier: u64) -> Option<Self> {
        // Each side brings an input.
        tx.inputs().nth(1)?;
        let mut outputs =
            tx.outputs().take_while(|(_, script)| Script::from_bytes(script).is_p2tr());
        let ((payout, _), _) = (outputs.next()?, outputs.next()?);
        let Ok(Payload::Transfer { amounts, remainder }) =
            Payload::from_transaction(&tx.to_transaction())
        else {
            return None;
        };
        // The seller has paid the fee out of output 0, which so does not show the price.
        let is_change = amounts.iter().all(|(vout, _)| *vout != remainder);
        if is_change && tx.outputs().nth(remainder as usize)?.0 == carrier {
            return None;
        }
        let reserve = Offer::stated_reserve(Sequence(tx.inputs().next()?.sequence));
        let (tokens, price) = match amounts[..] {
            [(1, tokens)] => (tokens, payout.checked_sub(carrier + reserve)?),
            [(1, tokens), (2, _)] => (tokens, payout),
            _ => return None,
        };
        (price > 0 && tokens > Tokens::ZERO).then(|| Self { txid: tx.txid(), tokens, price })
    }
}
