//! The taker's side of one live swap.

use std::task::{Poll, ready};
use std::time::Duration;

use bitcoin::Transaction;
use kestrel_wallet::{FeeLimit, Terms};

use super::Turn;
use super::canceller::cancel;
use super::line::MakerCall;
use super::order::Failure;
use super::unspent::UnspentCheck;
use crate::limits::MAKER_WAITS;
use crate::message::{Refusal, Reply, Request};
use crate::{Firm, Stall};

pub(super) struct Swap {
    stall: Stall,
    quote: u64,
    /// As the taker sees them.
    terms: Terms,
    fees: FeeLimit,
    stage: Stage,
}

enum Stage {
    Sharing(Asking),
    Checking(Box<Firm>, UnspentCheck),
    Settling { id: u64, request: Request, asking: Asking },
}

pub(super) enum Milestone {
    /// The wallet has signed the swap, as this item.
    Signed(u64),
    /// The maker has completed that item, or else this says why not and the item is being cancelled.
    Ended(u64, Option<String>),
}

impl Swap {
    pub fn new(stall: Stall, quote: u64, terms: Terms, fees: FeeLimit) -> Self {
        Self { stall, quote, terms, fees, stage: Stage::Sharing(Asking::default()) }
    }

    /// It fails only while nothing is signed.
    pub fn poll(&mut self, turn: &mut Turn) -> Poll<Result<Milestone, Failure>> {
        let pass_over = |cause: &str| Poll::Ready(Err(Failure::Row(cause.into())));
        match &mut self.stage {
            Stage::Sharing(asking) => {
                let (quote, tokens, block) = (self.quote, self.terms.tokens, turn.ledger.block());
                let share = |insists| Request::Share { quote, tokens, block, insists };
                let firm = match ready!(asking.poll(turn, &self.stall, share)) {
                    Some(Reply::Firm(firm)) => firm,
                    Some(Reply::Refused(refusal)) => return pass_over(&refusal.to_string()),
                    _ => return pass_over("the maker can't be reached"),
                };
                if firm.share.terms != self.terms.mirrored() {
                    return pass_over("the maker named other terms than it listed");
                }
                // Signing for coins that don't exist would cost a cancellation.
                let check = UnspentCheck::begin(turn, firm.share.inputs.clone());
                self.stage = Stage::Checking(firm, check);
                self.poll(turn)
            }
            Stage::Checking(firm, check) => {
                if !ready!(check.poll(turn)) {
                    return pass_over("providers say that the maker's coins are spent");
                }
                let (id, proposal) = turn.wallet.propose(
                    turn.ledger,
                    turn.time(),
                    self.terms,
                    &firm.share,
                    self.fees,
                )?;
                let request =
                    Request::Settle { firm: firm.clone(), proposal: proposal.serialize() };
                self.stage = Stage::Settling { id, request, asking: Asking::default() };
                Poll::Ready(Ok(Milestone::Signed(id)))
            }
            Stage::Settling { id, request, asking } => {
                let reply = ready!(asking.poll(turn, &self.stall, |_| request.clone()));
                let stall = complete(turn, *id, reply).err();
                if stall.is_some() {
                    cancel(turn, *id, "the maker did not complete the swap");
                }
                Poll::Ready(Ok(Milestone::Ended(*id, stall)))
            }
        }
    }
}

fn complete(turn: &mut Turn, id: u64, reply: Option<Reply>) -> Result<(), String> {
    match reply {
        Some(Reply::Signed(raw)) => match bitcoin::consensus::deserialize::<Transaction>(&raw) {
            Ok(signed) => turn.wallet.complete(id, signed).map_err(|error| error.to_string()),
            Err(_) => Err("the maker's reply is malformed".into()),
        },
        Some(Reply::Refused(refusal)) => Err(refusal.to_string()),
        _ => Err("the maker did not answer".into()),
    }
}

/// A request that is made again, after a pause, while the maker says to wait.
#[derive(Default)]
struct Asking {
    call: Option<MakerCall>,
    waits: usize,
    next_try: Duration,
}

impl Asking {
    /// `request` is told whether this try is the last.
    fn poll(
        &mut self,
        turn: &mut Turn,
        stall: &Stall,
        request: impl Fn(bool) -> Request,
    ) -> Poll<Option<Reply>> {
        while turn.has_reached(self.next_try) {
            let pause = MAKER_WAITS.get(self.waits);
            let begin = || MakerCall::begin(turn, stall, &request(pause.is_none()));
            match (ready!(self.call.get_or_insert_with(begin).poll(turn)), pause) {
                (Some(Reply::Refused(Refusal::Wait)), Some(&pause)) => {
                    *self =
                        Self { call: None, waits: self.waits + 1, next_try: turn.now() + pause };
                }
                (reply, _) => return Poll::Ready(reply),
            }
        }
        Poll::Pending
    }
}
