//! A maker's answers to takers.
//!
//! Takers are anonymous, and asking costs them nothing. So a maker writes and reserves nothing until
//! it holds a swap that the taker has signed. It seals each share, to know it again when it returns.

use std::collections::VecDeque;
use std::time::Duration;

use bitcoin::consensus::serialize;
use bitcoin::{OutPoint, Psbt, TxOut};
use kestrel_protocol::{Allowance, Now};
use kestrel_wallet::limits::MAX_QUERY_OUTPUTS;
use kestrel_wallet::{Error, Ledger, Share, Wallet};
use serde::{Deserialize, Serialize};

use crate::limits::{FIRM_FOR, HOLD_FOR, MAX_HOLDS, REQUEST_BURST, REQUEST_INTERVAL};
use crate::message::{Refusal, Reply, Request, encode};

/// A share that its maker stands by for a few seconds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Firm {
    pub share: Share,
    /// In the maker's elapsed time.
    until: Duration,
    seal: [u8; 32],
}

pub enum Step {
    Reply(Reply),
    /// Ask providers about [`Settlement::inputs`], and then call [`Settlement::settle`].
    Settle(Box<Settlement>),
}

/// A proposal around one of this maker's shares.
pub struct Settlement {
    share: Share,
    proposal: Psbt,
    /// The taker's. A swap with a false one would use up the quote and trade nothing.
    pub inputs: Vec<(OutPoint, TxOut)>,
}

pub struct Maker {
    secret: [u8; 32],
    /// The coins of recent shares, oldest first, which other takers are kept off for a moment.
    holds: VecDeque<(Duration, Vec<OutPoint>)>,
    requests: Allowance,
}

impl Maker {
    /// `secret` must be new at every start.
    pub fn new(secret: [u8; 32]) -> Self {
        Self { secret, holds: VecDeque::new(), requests: Allowance::default() }
    }

    /// Whether to look at another request now.
    pub fn admit(&mut self, now: Duration) -> bool {
        self.requests.take(now, 1, REQUEST_BURST, REQUEST_INTERVAL)
    }

    pub fn answer(
        &mut self,
        wallet: &mut Wallet,
        ledger: &dyn Ledger,
        now: Now,
        request: Request,
    ) -> Step {
        let step = match request {
            Request::Share { block, insists: false, .. } if block != ledger.block() => {
                Err(Refusal::Wait)
            }
            Request::Share { quote, tokens, insists, .. } => {
                self.holds.retain(|(until, _)| *until > now.elapsed);
                let held = self.holds.iter().flat_map(|(_, coins)| coins).copied().collect();
                let mut share =
                    |avoid| wallet.share(ledger, now.unix.as_secs(), (quote, tokens), &avoid);
                match share(held) {
                    Ok(share) => Ok(share),
                    // Holds only spare honest takers a race. They can't keep one out.
                    Err(_) => (share(Default::default()).map_err(refusal))
                        .and_then(|share| insists.then_some(share).ok_or(Refusal::Wait)),
                }
                .map(|share| Step::Reply(Reply::Firm(self.stand_by(share, now.elapsed).into())))
            }
            Request::Settle { firm, proposal } => {
                self.receive(wallet, now.elapsed, *firm, &proposal)
            }
        };
        step.unwrap_or_else(|refusal| Step::Reply(Reply::Refused(refusal)))
    }

    fn stand_by(&mut self, share: Share, now: Duration) -> Firm {
        if self.holds.len() == MAX_HOLDS {
            self.holds.pop_front();
        }
        self.holds
            .push_back((now + HOLD_FOR, share.inputs.iter().map(|(coin, _)| *coin).collect()));
        let until = now + FIRM_FOR;
        Firm { seal: self.seal(&share, until).into(), share, until }
    }

    fn seal(&self, share: &Share, until: Duration) -> blake3::Hash {
        blake3::keyed_hash(&self.secret, &encode(&(share, until)))
    }

    fn receive(
        &self,
        wallet: &Wallet,
        now: Duration,
        firm: Firm,
        proposal: &[u8],
    ) -> Result<Step, Refusal> {
        let Firm { share, until, seal } = firm;
        let proposal = Psbt::deserialize(proposal).map_err(|_| Refusal::Unsound)?;
        if let Some(signed) = wallet.accepted(&proposal) {
            return Ok(Step::Reply(Reply::Signed(serialize(&signed))));
        }
        // The hash's comparison takes constant time.
        if self.seal(&share, until) != seal || until < now {
            return Err(Refusal::Gone);
        }
        let all = proposal.unsigned_tx.input.iter().zip(&proposal.inputs);
        let theirs = all.filter(|(input, _)| !share.spends(&input.previous_output));
        let inputs: Option<Vec<_>> = theirs
            .map(|(input, about)| Some((input.previous_output, about.witness_utxo.clone()?)))
            .collect();
        let inputs =
            inputs.filter(|inputs| inputs.len() <= MAX_QUERY_OUTPUTS).ok_or(Refusal::Unsound)?;
        Ok(Step::Settle(Settlement { share, proposal, inputs }.into()))
    }
}

impl Settlement {
    /// Send the reply only once the wallet is saved.
    pub fn settle(
        self,
        wallet: &mut Wallet,
        ledger: &dyn Ledger,
        now: Now,
        inputs_exist: bool,
    ) -> Reply {
        // A repeat of this proposal may have spent them meanwhile.
        let signed = match wallet.accepted(&self.proposal) {
            Some(signed) => Ok(signed),
            None if !inputs_exist => Err(Refusal::Unsound),
            None => wallet
                .accept(ledger, now.unix.as_secs(), &self.share, self.proposal)
                .map_err(refusal),
        };
        signed.map_or_else(Reply::Refused, |signed| Reply::Signed(serialize(&signed)))
    }
}

fn refusal(error: Error) -> Refusal {
    match error {
        Error::Unsafe(_) => Refusal::Unsound,
        Error::Unsynced => Refusal::Wait,
        Error::Locked | Error::Rescanning(_) => Refusal::Unable,
        _ => Refusal::Gone,
    }
}
