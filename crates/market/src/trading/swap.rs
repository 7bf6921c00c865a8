//! The taker's side of one live swap.

use std::task::{Poll, ready};
use std::time::Duration;

use bitcoin::{Psbt, Transaction};
use kestrel_wallet::limits::MAX_QUERY_OUTPUTS;
use kestrel_wallet::{Error, FeeLimit, Share, Terms, Ties};

use super::Turn;
use super::filling::Failure;
use super::line::MakerCall;
use super::unspent::{SpendWatch, UnspentCheck, Verdict, connect};
use crate::Stall;
use crate::limits::{
    BLOCK_WAIT, FIRM_FOR, MAKER_WAITS, MAX_COINS_TRIED, MAX_VERSIONS, RIVAL_PAUSE, RIVAL_TIME,
    SETTLE_TRIES, SHARE_TIME, SIGN_WITHIN,
};
use crate::message::{Refusal, Reply, Request, Ticket};
use crate::row::better;

const LOST_PARENT: &str = "the swap would spend an unconfirmed transaction of this wallet that providers \
    do not have; try again after the next block";
const CHEAP_PARENT: &str = "the swap would spend unconfirmed coins of this wallet whose transactions pay \
    less than the maker's least fee rate; name a higher fee rate, or wait until they are mined";

pub(super) struct Swap {
    stall: Stall,
    quote: u64,
    /// As the taker sees them. It signs for no worse.
    terms: Terms,
    /// The worst that its order allows. A swap that is already signed goes on up to these.
    limit: Terms,
    fees: FeeLimit,
    ties: Ties,
    signed: Option<Signed>,
    /// How many of the taker's coins the maker has refused for their chains.
    coins_tried: u8,
    stage: Stage,
}

/// The swap's item, once the wallet has signed a version.
struct Signed {
    id: u64,
    versions: u32,
    /// The share in the newest version.
    share: Box<Share>,
    /// The maker has said that this version came too late, so a rival may be on its way to providers.
    has_lapsed: bool,
}

enum Stage {
    Starting,
    Sharing(Ticket, Asking),
    Checking {
        firm: Firm,
        check: UnspentCheck,
        own: OwnCheck,
    },
    Settling(Box<Psbt>, Asking),
    /// The maker has not completed the swap, for this cause. Providers are asked whether it still can.
    Ending(String, SpendWatch),
}

#[derive(Clone)]
struct Firm {
    ticket: Ticket,
    share: Box<Share>,
    /// The maker's time for it began no earlier.
    asked: Duration,
}

pub(super) enum Milestone {
    /// The wallet has signed the swap, as this item.
    Signed(u64),
    /// The maker has completed that item, or else this says why not. One of its coins is then spent.
    Ended(u64, Option<String>),
    /// The maker has not completed that item, for this cause, and can until its coins are spent.
    Stalled(u64, String),
    /// The maker has given its coins to another taker, as providers bear out.
    Lost(u64),
}

impl Swap {
    pub fn new(
        stall: Stall,
        quote: u64,
        terms: Terms,
        limit: Terms,
        fees: FeeLimit,
        ties: Ties,
    ) -> Self {
        Self {
            stall,
            quote,
            terms,
            limit,
            fees,
            ties,
            signed: None,
            coins_tried: 0,
            stage: Stage::Starting,
        }
    }

    /// Whether the maker has yet to give any answer.
    pub fn is_unanswered(&self) -> bool {
        self.signed.is_none()
            && matches!(&self.stage, Stage::Sharing(_, asking) if asking.waits == 0)
    }

    pub fn is_signed(&self) -> bool {
        self.signed.is_some()
    }

    /// It fails only while nothing is signed.
    pub fn poll(&mut self, turn: &mut Turn) -> Poll<Result<Milestone, Failure>> {
        loop {
            match (ready!(self.step(turn)), &self.signed) {
                (Ok(None), _) => {}
                (Ok(Some(milestone)), _) => return Poll::Ready(Ok(milestone)),
                (Err(failure), None) => return Poll::Ready(Err(failure)),
                (Err(failure), Some(Signed { id, share, has_lapsed, .. })) => {
                    let time = if *has_lapsed { RIVAL_TIME } else { Duration::ZERO };
                    let coins = share.inputs.iter().cloned().chain(turn.wallet.tagged_coin(*id));
                    let watch = SpendWatch::begin(turn, coins.collect(), time);
                    self.stage = Stage::Ending(failure.to_string(), watch);
                }
            }
        }
    }

    fn step(&mut self, turn: &mut Turn) -> Poll<Result<Option<Milestone>, Failure>> {
        let ties = self.present_ties();
        Poll::Ready(match &mut self.stage {
            Stage::Starting => self.ask_for_share(turn).map(|()| None),
            Stage::Sharing(ticket, asking) => {
                let reply = ready!(asking.poll(turn, &self.stall));
                let (ticket, asked) = (*ticket, asking.asked);
                if let (Some(Reply::Refused(Refusal::FullChain)), Request::Share { bond, .. }) =
                    (&reply, &asking.request)
                    && self.coins_tried < MAX_COINS_TRIED
                    && turn.wallet.note_full_chain(bond.outpoint)
                {
                    self.coins_tried += 1;
                    return Poll::Ready(self.ask_for_share(turn).map(|()| None));
                }
                self.take_share(turn, reply, ticket, asked).map(|()| None)
            }
            Stage::Checking { firm, check, own } => {
                let has_own = own.poll(turn, firm, &ties, self.fees);
                let (verdict, firm) = (ready!(check.poll(turn)), firm.clone());
                if verdict == Verdict::Unspent {
                    ready!(has_own)?;
                }
                // A firm that the taker dropped would keep the maker's coins from its next request.
                if verdict == Verdict::Unspent
                    && !(turn.ledger.is_synced()
                        && turn.wallet.sees_tokens_of(turn.ledger, &firm.share))
                    && !turn.has_reached(firm.asked + BLOCK_WAIT)
                {
                    return Poll::Pending;
                }
                self.sign(turn, firm, verdict)
            }
            Stage::Settling(psbt, asking) => {
                if let Request::Settle { proposal, .. } = &mut asking.request
                    && asking.waits > 0
                    && turn.wallet.ready_to_sign(turn.ledger).is_ok()
                {
                    turn.wallet.update_proposal(turn.ledger, psbt);
                    *proposal = psbt.serialize();
                }
                let reply = ready!(asking.poll(turn, &self.stall));
                self.complete(turn, reply)
            }
            Stage::Ending(cause, watch) => {
                let &Signed { id, has_lapsed, .. } =
                    self.signed.as_ref().expect("only a signed swap ends so");
                // If one of its coins is spent, the next block ends the swap one way or the other.
                Ok(Some(match ready!(watch.poll(turn)) {
                    false => Milestone::Stalled(id, std::mem::take(cause)),
                    true if has_lapsed => Milestone::Lost(id),
                    true => Milestone::Ended(id, Some(std::mem::take(cause))),
                }))
            }
        })
    }

    /// The order's ties, unless this swap has a version of its own to replace.
    fn present_ties(&self) -> Ties {
        let replaces = self.signed.as_ref().map(|signed| signed.id).or(self.ties.replaces);
        Ties { replaces, ..self.ties.clone() }
    }

    fn ask_for_share(&mut self, turn: &mut Turn) -> Result<(), Failure> {
        let ticket = Ticket(turn.secret());
        // Signing reports whatever keeps the wallet from funding the swap.
        let coin =
            turn.wallet.likely_input(turn.ledger, &self.present_ties(), self.terms, self.fees);
        let bond =
            turn.wallet.bond(&ticket.bond_text(&self.stall.key), coin.unwrap_or_default())?;
        let (quote, terms) = (self.quote, self.terms.mirrored());
        let request = Request::Share { ticket, quote, terms, bond: bond.into() };
        connect(turn);
        self.stage = Stage::Sharing(ticket, Asking::new(request, 1, turn.now() + SHARE_TIME));
        Ok(())
    }

    fn take_share(
        &mut self,
        turn: &mut Turn,
        reply: Option<Reply>,
        ticket: Ticket,
        asked: Duration,
    ) -> Result<(), Failure> {
        let is_within = |theirs: Terms, ours: Terms| {
            let ours = ours.mirrored();
            (theirs.side, theirs.tokens) == (ours.side, ours.tokens) && better(theirs, ours).is_le()
        };
        match reply {
            Some(Reply::Firm(share)) if is_within(share.terms, self.terms) => {
                // Signing for coins that don't exist would cost a cancellation.
                let check = UnspentCheck::begin(turn, share.inputs.clone());
                let (firm, own) = (Firm { ticket, share, asked }, OwnCheck::default());
                self.stage = Stage::Checking { firm, check, own };
                Ok(())
            }
            Some(Reply::Firm(_)) => {
                Err(Failure::Row("the maker named other terms than it listed".into()))
            }
            Some(Reply::Changed(quote))
                if !quote.is_sound() || quote.rate.side == self.terms.side =>
            {
                Err(Failure::Row("the maker named a quote that can't be listed".into()))
            }
            Some(Reply::Changed(quote)) => {
                let terms = quote.rate.part(self.terms.tokens);
                let fits = is_within(terms, self.limit)
                    && (quote.least..=quote.most).contains(&terms.tokens);
                match self.signed.as_mut().filter(|signed| fits && signed.versions < MAX_VERSIONS) {
                    Some(signed) => signed.versions += 1,
                    None => return Err(Failure::Changed(quote)),
                }
                (self.quote, self.terms, self.stage) =
                    (quote.id, terms.mirrored(), Stage::Starting);
                Ok(())
            }
            Some(Reply::Refused(Refusal::Gone)) => Err(Failure::Gone),
            Some(Reply::Refused(refusal @ (Refusal::Wait | Refusal::FullChain))) => {
                Err(Failure::Stale(refusal.to_string()))
            }
            Some(Reply::Refused(refusal)) => Err(Failure::Row(refusal.to_string())),
            _ => Err(Failure::Row("the maker can't be reached".into())),
        }
    }

    fn sign(
        &mut self,
        turn: &mut Turn,
        firm: Firm,
        verdict: Verdict,
    ) -> Result<Option<Milestone>, Failure> {
        let Firm { ticket, share, asked } = firm;
        match verdict {
            Verdict::Unspent => {}
            Verdict::Spent => {
                return Err(Failure::Stale(
                    "providers say that the maker's coins are spent".into(),
                ));
            }
            Verdict::Unknown | Verdict::Underpaid => return Err(Failure::Unchecked),
        }
        if share.least_fee_rate > turn.wallet.fee_rate(self.fees.rate)? {
            return Err(Failure::FeeRate(share.least_fee_rate));
        }
        if turn.now() > asked + SIGN_WITHIN {
            return Err(Failure::Stale(
                "the maker's promise would lapse before the swap reached it".into(),
            ));
        }
        let (terms, time) = (share.terms.mirrored(), turn.time());
        let (id, proposal) = match &self.signed {
            None => turn.wallet.propose_tied(
                turn.ledger,
                (time, &self.ties),
                terms,
                &share,
                self.fees,
            )?,
            Some(old) => {
                turn.wallet.propose_again(turn.ledger, old.id, terms, &share, self.fees)?
            }
        };
        let request = Request::Settle { ticket, proposal: proposal.serialize() };
        let asking = Asking::new(request, SETTLE_TRIES, asked + FIRM_FOR);
        self.stage = Stage::Settling(proposal.into(), asking);
        let versions = self.signed.as_ref().map_or(1, |old| old.versions + 1);
        let signed = Signed { id, versions, share, has_lapsed: false };
        let is_first = self.signed.replace(signed).is_none();
        Ok(is_first.then_some(Milestone::Signed(id)))
    }

    fn complete(
        &mut self,
        turn: &mut Turn,
        reply: Option<Reply>,
    ) -> Result<Option<Milestone>, Failure> {
        let signed = self.signed.as_mut().expect("it is signed before it is sent");
        signed.has_lapsed = reply == Some(Reply::Refused(Refusal::Lapsed));
        let Signed { id, versions, .. } = *signed;
        match reply {
            Some(Reply::Signed(raw)) => {
                let signed = bitcoin::consensus::deserialize::<Transaction>(&raw);
                let malformed = |_| Error::Unsafe("the maker's reply is malformed".into());
                turn.wallet.complete(id, signed.map_err(malformed)?)?;
                Ok(Some(Milestone::Ended(id, None)))
            }
            // The next version shuts this one out, so trying again costs and risks nothing.
            Some(Reply::Refused(Refusal::Lapsed)) if versions < MAX_VERSIONS => {
                self.stage = Stage::Starting;
                Ok(None)
            }
            Some(Reply::Refused(refusal)) => Err(Failure::Row(refusal.to_string())),
            _ => Err(Failure::Row("the maker did not answer".into())),
        }
    }
}

/// Asks providers about the taker's own unconfirmed coins, as the maker will once the taker has signed.
/// Their parents may still be on the way, or have left the mempools, and are then sent again.
#[derive(Default)]
struct OwnCheck {
    check: Option<UnspentCheck>,
    /// When the next check begins, once one has failed.
    again: Option<Duration>,
    has_passed: bool,
}

impl OwnCheck {
    /// It fails if providers deny the coins for as long as the firm allows, or find their ancestors too cheap.
    fn poll(
        &mut self,
        turn: &mut Turn,
        firm: &Firm,
        ties: &Ties,
        fees: FeeLimit,
    ) -> Poll<Result<(), Failure>> {
        while !self.has_passed {
            let Some(check) = &mut self.check else {
                match self.again {
                    Some(at) if at > firm.asked + BLOCK_WAIT => {
                        return Poll::Ready(Err(Failure::Own(Error::WrongState(
                            LOST_PARENT.into(),
                        ))));
                    }
                    Some(at) if !turn.has_reached(at) => return Poll::Pending,
                    _ => {}
                }
                // Signing reports whatever keeps the wallet from funding the swap.
                let own = turn.wallet.unconfirmed_inputs(turn.ledger, ties, &firm.share, fees);
                let own =
                    own.ok().filter(|own| (1..=MAX_QUERY_OUTPUTS).contains(&own.outputs.len()));
                self.check = own.map(|own| UnspentCheck::with_ancestors(turn, own));
                self.has_passed = self.check.is_none();
                continue;
            };
            let verdict = ready!(check.poll(turn));
            if verdict == Verdict::Underpaid {
                return Poll::Ready(Err(Failure::Short(Error::WrongState(CHEAP_PARENT.into()))));
            }
            self.has_passed = verdict != Verdict::Spent;
            self.check = None;
            if !self.has_passed && self.again.replace(turn.now() + RIVAL_PAUSE).is_none() {
                turn.wallet.resend();
            }
        }
        Poll::Ready(Ok(()))
    }
}

/// A request that is made again, after a pause, while the maker says to wait or its reply is lost.
struct Asking {
    request: Request,
    call: Option<MakerCall>,
    /// When the latest try began, or is to begin.
    asked: Duration,
    waits: usize,
    /// How many more replies may be lost.
    tries: u32,
    /// No try begins after this.
    deadline: Duration,
}

impl Asking {
    fn new(request: Request, tries: u32, deadline: Duration) -> Self {
        Self { request, call: None, asked: Duration::ZERO, waits: 0, tries, deadline }
    }

    fn poll(&mut self, turn: &mut Turn, stall: &Stall) -> Poll<Option<Reply>> {
        while turn.has_reached(self.asked) {
            let call = self.call.get_or_insert_with(|| {
                self.asked = turn.now();
                MakerCall::begin(turn, stall, &self.request)
            });
            let reply = ready!(call.poll(turn));
            self.tries -= u32::from(reply.is_none());
            let pause = MAKER_WAITS[self.waits.min(MAKER_WAITS.len() - 1)];
            // A crowd that was told to wait at one moment must not come back at one moment.
            let next = turn.now() + pause / 2 + pause * u32::from(turn.secret()[0]) / 256;
            let is_over = !matches!(reply, None | Some(Reply::Refused(Refusal::Wait)));
            if is_over || self.tries == 0 || next > self.deadline {
                return Poll::Ready(reply);
            }
            (self.call, self.asked, self.waits) = (None, next, self.waits + 1);
        }
        Poll::Pending
    }
}
