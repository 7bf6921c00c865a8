//! A maker's answers to takers, and the promises that those make.
//!
//! A [`Firm`] is a promise: for a short time the maker signs at its terms, whatever becomes of the
//! quote. Its outputs and its part of the quote are kept from other takers in one of two ways.
//!
//! - Takers are anonymous, and asking costs them nothing. So a new firm is kept only as a courtesy,
//!   for a moment, and not at all while some caller is failing to finish.
//! - It becomes a *hold*, which lasts as long as the firm, once providers say that the coin which
//!   signed the request is unspent. A coin gets one hold, and holds cover at most half the stock.
//!
//! Nothing is written until the maker has a swap that the taker has signed.

use std::time::Duration;

use bitcoin::consensus::serialize;
use bitcoin::{OutPoint, Psbt, TxOut};
use kestrel_protocol::{Allowance, Now};
use kestrel_wallet::limits::{MAX_QUERY_OUTPUTS, MAX_SHARE_INPUTS};
use kestrel_wallet::{Bond, Error, Ledger, Quote, Reserved, Share, TakersInputs, Terms, Wallet};

use crate::limits::{
    BOND_CHECK_AFTER, COURTESY_FOR, FIRM_FOR, REQUEST_BURST, REQUEST_INTERVAL, SETTLE_TIME,
    SURE_TIES, SWAP_TIME,
};
use crate::message::{Refusal, Reply, Request, Ticket};
use crate::row::better;

/// A share that its maker stands by for a few seconds.
struct Firm {
    ticket: Ticket,
    share: Share,
    bond: Bond,
    /// In the maker's elapsed time.
    given: Duration,
    /// When it is forgotten. A proposal that came in time puts that off while providers are asked.
    until: Duration,
    /// By the wall clock, which also counts the time for which a virtual machine is paused.
    over_by_unix: Duration,
    standing: Standing,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    New,
    /// Providers have been asked about its bond.
    Checked,
    Held,
    /// Its taker proposed something unsound. It is kept only as a sign that callers fail to finish.
    Void,
}

impl Firm {
    fn is_young(&self, now: Duration) -> bool {
        matches!(self.standing, Standing::New | Standing::Checked)
            && now < self.given + COURTESY_FOR
    }

    fn is_held(&self) -> bool {
        self.standing == Standing::Held
    }
}

pub enum Step {
    Reply(Reply),
    /// Ask providers about [`Settlement::inputs`], and then call [`Maker::settle`].
    Settle(Box<Settlement>),
}

/// A proposal around one of this maker's shares.
pub struct Settlement {
    ticket: Ticket,
    proposal: Psbt,
    /// A swap with a false one would use up the quote and trade nothing. One with cheap ancestors
    /// would linger, as a free option for its taker.
    pub inputs: TakersInputs,
}

pub struct Maker {
    /// What requests are encrypted to. A bond names it, so that no other maker can pass one on.
    key: [u8; 32],
    /// Oldest first. The rate of requests bounds them.
    firms: Vec<Firm>,
    requests: Allowance,
}

impl Maker {
    pub fn new(key: [u8; 32]) -> Self {
        Self { key, firms: Vec::new(), requests: Allowance::default() }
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
        self.expire(wallet, now);
        let step = match request {
            Request::Share { ticket, quote, terms, bond } => {
                self.stand_by(wallet, ledger, now, (ticket, *bond), (quote, terms)).map(Step::Reply)
            }
            Request::Ping => Ok(Step::Reply(Reply::Pong)),
            Request::Settle { ticket, proposal } => {
                self.receive(wallet, now.elapsed, ticket, &proposal)
            }
        };
        self.expire(wallet, now);
        step.unwrap_or_else(|refusal| Step::Reply(Reply::Refused(refusal)))
    }

    /// Forgets the firms that have lapsed, and tells the wallet which outputs the others promise.
    pub fn expire(&mut self, wallet: &mut Wallet, Now { elapsed: now, unix }: Now) {
        self.firms.retain(|firm| now < firm.until && unix < firm.over_by_unix);
        let open = self.firms.iter().filter(|firm| firm.is_held() || firm.is_young(now));
        wallet.set_promised(open.flat_map(|firm| firm.share.outpoints()).collect());
        wallet.set_bound(self.binding().map(|firm| firm.share.quote).collect(), self.all_over_at());
    }

    /// The firms that can still be completed.
    fn binding(&self) -> impl Iterator<Item = &Firm> {
        self.firms.iter().filter(|firm| firm.standing != Standing::Void)
    }

    /// When the last of the firms that can still be completed lapses.
    pub fn all_over_at(&self) -> Duration {
        self.binding().map(|firm| firm.until).max().unwrap_or_default()
    }

    pub fn forget_firms(&mut self) {
        self.firms.clear();
    }

    fn stand_by(
        &mut self,
        wallet: &mut Wallet,
        ledger: &dyn Ledger,
        now: Now,
        (ticket, bond): (Ticket, Bond),
        (quote, terms): (u64, Terms),
    ) -> Result<Reply, Refusal> {
        if let Some(firm) = self.firms.iter().find(|firm| firm.ticket == ticket) {
            return Ok(Reply::Firm(firm.share.clone().into()));
        }
        if terms.check().is_err() || !bond.is_for(wallet.network(), &ticket.bond_text(&self.key)) {
            return Err(Refusal::Unsound);
        }
        wallet.ready_to_sign(ledger).and(wallet.check_unlocked()).map_err(refusal)?;
        let mut open = wallet.open_quotes(now.unix.as_secs());
        open.retain(|it| it.rate.side == terms.side && it.least <= it.most);
        // A quote that has ended may have been replaced by another, which the taker has yet to hear of.
        let order = |a: &Quote, b: &Quote| {
            (b.id == quote).cmp(&(a.id == quote)).then(better(a.rate, b.rate))
        };
        let current = open.into_iter().min_by(order).ok_or(Refusal::Gone)?;
        if current.id != quote
            || !(current.least..=current.most).contains(&terms.tokens)
            || better(current.rate.part(terms.tokens), terms).is_gt()
        {
            return Ok(Reply::Changed(current));
        }

        if wallet.is_on_full_chain(bond.outpoint) {
            return Err(Refusal::FullChain);
        }
        let young: Vec<_> = self.firms.iter().filter(|it| it.is_young(now.elapsed)).collect();
        let all_finish = self.firms.iter().all(|it| it.is_held() || it.is_young(now.elapsed));
        // Where courtesy must give way, the oldest firms lose it first.
        let counts = std::iter::successors(Some(young.len()), |&it| {
            (it > 0 && !all_finish).then_some(it / 2)
        });
        let Reserved { scripts, .. } = reserved(self.firms.iter(), quote);
        let share = { counts }.find_map(|count| {
            let kept = self.holds().chain(young[young.len() - count..].iter().copied());
            let reserved = Reserved {
                taker: Some(bond.outpoint),
                scripts: scripts.clone(),
                ..reserved(kept, quote)
            };
            let displaced = self.displaced(wallet, (quote, terms), &reserved);
            let mut share = |ties: usize| {
                let displaced = displaced.iter().copied().take(ties).collect();
                let reserved = Reserved { displaced, ..reserved.clone() };
                wallet.share(ledger, now.unix.as_secs(), (quote, terms.tokens), &reserved)
            };
            let with_all = (displaced.len() > SURE_TIES).then(|| share(MAX_SHARE_INPUTS).ok());
            with_all.flatten().or_else(|| match share(SURE_TIES) {
                // Otherwise a caller who never finishes could keep a large quote from being taken whole.
                Err(Error::TooManyInputs) if !displaced.is_empty() => share(0).ok(),
                share => share.ok(),
            })
        });
        let (share, given) = (share.ok_or(Refusal::Wait)?, now.elapsed);
        let (reply, standing) = (Reply::Firm(share.clone().into()), Standing::New);
        self.firms.push(Firm {
            ticket,
            share,
            bond,
            given,
            until: given + FIRM_FOR,
            over_by_unix: now.unix + SWAP_TIME,
            standing,
        });
        Ok(reply)
    }

    /// An output of each firm that is not `kept`, and for which the quote has no room beside a share
    /// on `terms` and the newer firms. The newest come first.
    fn displaced(
        &self,
        wallet: &Wallet,
        (quote, terms): (u64, Terms),
        kept: &Reserved,
    ) -> Vec<OutPoint> {
        let open = self.firms.iter().rev().filter(|it| it.standing != Standing::Void);
        let open = open.map(|firm| &firm.share).filter(|share| share.quote == quote);
        // Of the shares that have an output in common, at most one is filled.
        let mut rivals: Vec<(&Share, u64)> = Vec::new();
        for share in open.filter(|it| it.outpoints().all(|at| !kept.outputs.contains(&at))) {
            match rivals.iter_mut().find(|(its, _)| its.inputs[0].0 == share.inputs[0].0) {
                Some((_, tokens)) => *tokens = share.terms.tokens.0.max(*tokens),
                None => rivals.push((share, share.terms.tokens.0)),
            }
        }
        let mut taken = kept.tokens.saturating_add(terms.tokens.0);
        // Shares from before a change of the quote's amount have another room. Any share may be filled last.
        let mut room = wallet.room_in(quote);
        let left_out = rivals.into_iter().filter(|&(share, tokens)| {
            let least = room.min(wallet.room_for(share));
            let fits = taken.saturating_add(tokens) <= least.0;
            if fits {
                (taken, room) = (taken + tokens, least);
            }
            !fits
        });
        left_out.map(|(share, _)| share.inputs[0].0).collect()
    }

    fn holds(&self) -> impl Iterator<Item = &Firm> {
        self.firms.iter().filter(|firm| firm.is_held())
    }

    /// When [`Maker::bonds_to_check`] next has something.
    pub fn next_check(&self) -> Option<Duration> {
        let next = self.firms.iter().find(|firm| firm.standing == Standing::New);
        next.map(|firm| firm.given + BOND_CHECK_AFTER)
    }

    /// The bonds to ask providers about, for [`Maker::hold`]. Most swaps are over before that is
    /// due. A firm that could not be held anyway causes no question.
    pub fn bonds_to_check(
        &mut self,
        wallet: &Wallet,
        now: Duration,
    ) -> Vec<(Ticket, (OutPoint, TxOut))> {
        let is_due =
            |firm: &Firm| firm.standing == Standing::New && firm.given + BOND_CHECK_AFTER <= now;
        let due: Vec<_> = (0..self.firms.len()).filter(|&at| is_due(&self.firms[at])).collect();
        due.iter().for_each(|&at| self.firms[at].standing = Standing::Checked);
        let due = due.into_iter().map(|at| &self.firms[at]).filter(|it| self.can_hold(wallet, it));
        due.map(|it| (it.ticket, (it.bond.outpoint, it.bond.output.clone()))).collect()
    }

    /// Turns a firm whose bond is unspent into a hold, if there is room for one.
    pub fn hold(&mut self, wallet: &Wallet, ticket: Ticket) {
        let is_ready = |it: &Firm| it.ticket == ticket && it.standing == Standing::Checked;
        if let Some(at) = self.firms.iter().position(|it| is_ready(it) && self.can_hold(wallet, it))
        {
            self.firms[at].standing = Standing::Held;
        }
    }

    fn can_hold(&self, wallet: &Wallet, firm: &Firm) -> bool {
        let Share { quote, terms, .. } = firm.share;
        let Reserved { mut outputs, tokens, .. } = reserved(self.holds(), quote);
        self.holds().all(|other| other.bond.outpoint != firm.bond.outpoint)
            && firm.share.outpoints().all(|outpoint| outputs.insert(outpoint))
            && tokens.saturating_add(terms.tokens.0) <= wallet.room_for(&firm.share).0 / 2
            && wallet.is_half_of_stock(terms.side, &outputs)
    }

    /// Until when a taker may still complete a firm that was given by `since`, for a quote that has
    /// ended. None if there is no such firm.
    pub fn bound_until(&self, wallet: &Wallet, since: Duration) -> Option<Duration> {
        let open = self.binding().filter(|firm| firm.given <= since);
        open.filter(|firm| wallet.has_ended(firm.share.quote)).map(|firm| firm.until).max()
    }

    fn receive(
        &mut self,
        wallet: &Wallet,
        now: Duration,
        ticket: Ticket,
        proposal: &[u8],
    ) -> Result<Step, Refusal> {
        let proposal = Psbt::deserialize(proposal).map_err(|_| Refusal::Unsound)?;
        if let Some(signed) = wallet.accepted(&proposal) {
            return Ok(Step::Reply(Reply::Signed(serialize(&signed))));
        }
        let is_open = |it: &&mut Firm| it.standing != Standing::Void && now < it.given + FIRM_FOR;
        let firm = self.firms.iter_mut().find(|firm| firm.ticket == ticket).filter(is_open);
        let firm = firm.ok_or(Refusal::Lapsed)?;
        let inputs = TakersInputs::of(&proposal, &firm.share);
        let inputs = inputs
            .filter(|inputs| inputs.outputs.len() <= MAX_QUERY_OUTPUTS)
            .ok_or(Refusal::Unsound)?;
        firm.until = firm.until.max(now + SETTLE_TIME);
        Ok(Step::Settle(Settlement { ticket, proposal, inputs }.into()))
    }

    /// Send the reply only once the wallet is saved.
    pub fn settle(
        &mut self,
        wallet: &mut Wallet,
        ledger: &dyn Ledger,
        now: Now,
        Settlement { ticket, proposal, .. }: Settlement,
        are_inputs_sound: bool,
    ) -> Reply {
        // A repeat of this proposal may have been signed meanwhile.
        if let Some(signed) = wallet.accepted(&proposal) {
            return Reply::Signed(serialize(&signed));
        }
        self.expire(wallet, now);
        let is_open = |firm: &Firm| firm.ticket == ticket && firm.standing != Standing::Void;
        let Some(at) = self.firms.iter().position(is_open) else {
            return Reply::Refused(Refusal::Lapsed);
        };
        let (firm, share) = (&self.firms[at], &self.firms[at].share);
        let others = reserved(self.holds().filter(|other| other.ticket != ticket), share.quote);
        let is_free = || {
            share.outpoints().all(|outpoint| !others.outputs.contains(&outpoint))
                && share.terms.tokens.0.saturating_add(others.tokens) <= wallet.room_for(share).0
        };
        let signed = match are_inputs_sound {
            false => Err(Refusal::Unsound),
            true if !firm.is_held() && !is_free() => Err(Refusal::Lapsed),
            true => wallet.accept(ledger, now.unix.as_secs(), share, proposal).map_err(refusal),
        };
        match signed {
            Err(Refusal::Wait) => {}
            Err(Refusal::Unsound) => self.firms[at].standing = Standing::Void,
            _ => drop(self.firms.remove(at)),
        }
        self.expire(wallet, now);
        signed.map_or_else(Reply::Refused, |signed| Reply::Signed(serialize(&signed)))
    }
}

/// The outputs of some firms, and what they take of one quote.
fn reserved<'a>(firms: impl Iterator<Item = &'a Firm>, quote: u64) -> Reserved {
    let mut reserved = Reserved::default();
    for firm @ Firm { share, .. } in firms {
        reserved.outputs.extend(share.outpoints());
        reserved.scripts.extend(share.outputs.iter().map(|(to, _)| to.script_pubkey.clone()));
        reserved.held.extend(share.outpoints().filter(|_| firm.is_held()));
        if share.quote == quote {
            reserved.tokens = reserved.tokens.saturating_add(share.terms.tokens.0);
        }
    }
    reserved
}

fn refusal(error: Error) -> Refusal {
    match error {
        Error::Unsynced => Refusal::Wait,
        Error::Locked | Error::Rescanning(_) => Refusal::Unable,
        Error::Changed(_) => Refusal::Lapsed,
        _ => Refusal::Unsound,
    }
}
