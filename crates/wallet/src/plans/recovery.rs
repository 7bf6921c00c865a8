//! Recovering the tokens that a plain spend has detached.

use bitcoin::Transaction;
use kestrel_ledger::{Entry, Payload, RECOVERY_BLOCKS, SpendProof};

use crate::api::Kind;
use crate::base::{Error, MAX_RELAYED_PROOF_BYTES, Result, output};
use crate::plans::{Draft, Plan, Planner, Purse};

/// The input and the transaction that have detached the entry which `tx` recovers.
pub(crate) fn recovered_by(tx: &Transaction) -> Option<(u32, Vec<u8>)> {
    match Payload::from_transaction(tx) {
        Ok(Payload::Recovery { input, proof, .. }) => Some((input, proof.spender)),
        _ => None,
    }
}

impl Purse<'_> {
    /// The detached entries for which no recovery is on its way, each with the input that spent it.
    pub fn unrecovered(&self) -> impl Iterator<Item = (&Entry, u32, &SpendProof)> {
        let pending = self.graph.pending();
        let sent = pending.iter().filter(|(txid, _)| !self.view().is_withdrawn(*txid));
        let recovering = Vec::from_iter(sent.filter_map(|(_, known)| recovered_by(&known.tx)));
        self.entries.iter().filter_map(move |(outpoint, entry)| {
            let (txid, spender) = self.graph.mined_spender(outpoint)?;
            let proof = self.graph.detachment(spender.block?, txid)?;
            let input = spender.input_of(outpoint)? as u32;
            let begun =
                recovering.iter().any(|(at, spender)| (*at, spender) == (input, &proof.spender));
            (!begun).then_some((entry, input, proof))
        })
    }
}

impl Planner<'_> {
    pub fn plan_reattach(&self) -> Result<Plan> {
        let detached = self.unrecovered().map(|(entry, input, proof)| {
            let wait =
                (proof.height + RECOVERY_BLOCKS).saturating_sub(self.ledger.block().height + 1);
            (wait, entry, input, proof)
        });
        let proof_bytes = |proof: &SpendProof| {
            Payload::Recovery { vout: 0, input: 0, proof: proof.clone() }.script(0).len()
        };
        let waiting = self.waiting.iter().filter_map(|(_, it)| recovered_by(it.transaction()));
        let waiting = Vec::from_iter(waiting);
        // One whose proof no full node relays, or that awaits its signer, must not keep the others waiting.
        let next = detached.min_by_key(|(wait, entry, input, proof)| {
            let is_ordered =
                waiting.iter().any(|(at, spender)| (at, spender) == (input, &proof.spender));
            (
                proof_bytes(proof) > MAX_RELAYED_PROOF_BYTES,
                *wait,
                is_ordered,
                std::cmp::Reverse(entry.amount),
            )
        });
        let (wait, entry, input, proof) =
            next.ok_or_else(|| Error::WrongState("no detached tokens wait for a recovery".into()))?;
        if proof_bytes(proof) > MAX_RELAYED_PROOF_BYTES {
            return Err(Error::WrongState(format!(
                "the proof for the {} detached KST takes {} bytes, which full nodes do not relay",
                entry.amount.0,
                proof_bytes(proof)
            )));
        }
        if wait > 0 {
            return Err(Error::WrongState(format!(
                "the detached tokens can be recovered in {wait} blocks"
            )));
        }
        let draft = Draft {
            outputs: vec![output(self.network.dust, entry.owner.script().into())],
            fixed_payload: Some(Payload::Recovery { vout: 0, input, proof: proof.clone() }),
            ..Draft::default()
        };
        Ok(Plan::new(Kind::Reattach, None, self.fund(draft, self.funds().coin, self.fee)?, 0, 0))
    }
}
