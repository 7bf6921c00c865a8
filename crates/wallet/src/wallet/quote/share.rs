//! A maker's part in a live swap: the outputs that it brings, and those that it wants.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use bitcoin::{Amount, OutPoint, ScriptBuf};
use kestrel_ledger::Tokens;

use crate::base::{
    Error, Fee, LONGEST_CHAIN, Ledger, MAX_CLUSTER, MAX_SHARE_INPUTS, Result, Side, Terms, output,
    value_of,
};
use crate::facts::{Lineage, cluster};
use crate::history::Room;
use crate::intents::{Posted, Settings};
use crate::plans::{Draft, Funds, Share, Spendable};
use crate::wallet::{Maker, Wallet};

/// What a maker has promised to other takers, and knows of this one.
#[derive(Clone, Debug, Default)]
pub struct Reserved {
    pub outputs: BTreeSet<OutPoint>,
    /// Those of them that are kept for as long as their shares last, and not just for a moment.
    pub held: BTreeSet<OutPoint>,
    /// Of the same quote.
    pub tokens: u64,
    /// The coin that the taker asking now is likely to pay with.
    pub taker: Option<OutPoint>,
    /// An output of each share whose part of the quote the new one takes. It spends these too, so
    /// that a slower taker's swap is shut out, and needs no cancellation.
    pub displaced: BTreeSet<OutPoint>,
    /// The scripts that any other taker may still pay. Until the next share, no order pays them either.
    pub scripts: BTreeSet<ScriptBuf>,
}

impl Wallet {
    /// As the maker: its part in a swap for `tokens` of an open quote. It records nothing.
    pub fn share(
        &mut self,
        ledger: &dyn Ledger,
        time: u64,
        (quote, tokens): (u64, Tokens),
        reserved: &Reserved,
    ) -> Result<Share> {
        self.ready_to_sign(ledger)?;
        self.check_unlocked()?;
        let gone = || Error::WrongState(format!("item {quote} is no open quote for that amount"));
        let open = self.listings().quotes(time).find(|it| it.id == quote && it.least <= tokens);
        let open = open.filter(|_| self.postings.is_active(quote));
        let (terms, posted) =
            (open.ok_or_else(gone)?.rate.part(tokens), self.postings.posted(quote)?);
        if self.listings().may_be_outdated(posted) {
            return Err(Error::Rescanning(self.scanned()));
        }
        let least_fee_rate = self.listings().least_fee_rate(&posted.settings);
        let mut funds = self
            .maker()
            .without_cheap_parents(&posted.settings, &self.maker().stock(ledger, LONGEST_CHAIN)?);
        let mut stock = funds.of_side(terms.side);
        // A taker that pays with the change of an earlier fill joins that one's chain to this swap's.
        // Outputs that are joined fill up together, so the taker waits its turn on its own chain. It may
        // fill that to the end, where any other output would only be lost with it.
        let own_chain = cluster(&self.graph, reserved.taker.map(|coin| coin.txid));
        let is_on_chain = |output: &Spendable| own_chain.contains(&output.outpoint.txid);
        let longest =
            |output: &Spendable| if is_on_chain(output) { LONGEST_CHAIN } else { MAX_CLUSTER };
        stock.retain(|output| output.chain <= longest(output));
        let enough = stock
            .iter()
            .filter(|it| is_on_chain(it) && it.worth(terms.side) >= self.network.cost_of(terms));
        if let Some(is_held) = enough.map(|output| reserved.held.contains(&output.outpoint)).min() {
            let may_join =
                |output: &Spendable| is_held || self.reader().has_refused_spender(&output.outpoint);
            let has_doubts = self.listings().room(posted, posted.settings.quota).with(&[]).0
                < tokens.0.saturating_add(reserved.tokens);
            stock.retain(|output| {
                is_on_chain(output) || output.confirmed && (has_doubts || may_join(output))
            });
        }
        // The taker will ask providers about these outputs. Their verdict on a new parent takes only a
        // moment, so the quote stays listed meanwhile and the taker waits.
        let is_ready = |it: &Spendable| {
            !reserved.outputs.contains(&it.outpoint)
                && (it.confirmed || self.verdicts.is_accepted(it.outpoint.txid))
        };
        stock.retain(is_ready);
        funds.retain(is_ready);
        // Each share that is out will lengthen its chain, and the maker stands by them all.
        let promised: Vec<_> =
            reserved.outputs.iter().map(|it| cluster(&self.graph, [it.txid])).collect();
        stock.retain(|it| {
            let ahead = promised.iter().filter(|chain| chain.contains(&it.outpoint.txid));
            it.chain + ahead.count() <= longest(it)
        });
        let needed = Tokens(tokens.0.saturating_add(reserved.tokens));
        let room = self.listings().room(posted, posted.settings.quota);
        let mut tied = tied_outputs(&room, &stock, needed).ok_or_else(gone)?;
        for output in self
            .maker()
            .displaced_outputs(reserved, &funds)?
            .into_iter()
            .chain(self.purse().line_output(quote, &funds)?)
        {
            tied.extend(tied.iter().all(|it| it.outpoint != output.outpoint).then_some(output));
        }
        let inputs = self.maker().pick(terms, tied, stock, is_on_chain)?;
        let quota = posted.settings.quota;
        self.keys.lend(reserved.scripts.iter());
        let draft = self.maker().draft_share(terms, &inputs)?;
        let own = draft.outputs.iter().map(|output| &output.script_pubkey);
        self.keys.lend(reserved.scripts.iter().chain(own));
        let inputs = draft.inputs.iter().map(|(input, from)| (input.previous_output, from.clone()));
        Ok(Share {
            quote,
            terms,
            inputs: inputs.collect(),
            outputs: draft.payments().collect(),
            least_fee_rate,
            parents: Lineage::of(&self.graph, draft.spends(), &[]).to_show()?,
            tag: self.listings().tag_of_quote(quote, draft.spends()),
            quota,
        })
    }

    /// Whether full nodes would take no swap that spends this coin of a taker's before the next block.
    pub fn is_on_full_chain(&self, coin: OutPoint) -> bool {
        self.reader().view().get(coin.txid).is_some_and(|parent| parent.cluster > LONGEST_CHAIN)
    }

    /// The most that a share's inputs could trade now. A share outlives a change of its quote, so
    /// the quota that it was given under counts too.
    pub fn room_for(&self, share: &Share) -> Tokens {
        let Some(posted) = self.postings.get(share.quote) else { return Tokens::ZERO };
        let inputs: Vec<_> = share.outpoints().collect();
        let room = |quota| self.listings().room(posted, quota).with(&inputs);
        room(share.quota).max(room(posted.settings.quota))
    }

    /// The most that a new share in a quote could trade, whatever it spends.
    pub fn room_in(&self, quote: u64) -> Tokens {
        let room = |posted: &Posted| self.listings().room(posted, posted.settings.quota).with(&[]);
        self.postings.get(quote).map_or(Tokens::ZERO, room)
    }

    /// Whether some shares of one side take at most half of the outputs that it trades from, by
    /// their number and by their worth.
    pub fn is_half_of_stock(&self, side: Side, outputs: &BTreeSet<OutPoint>) -> bool {
        let stock = self.maker().likely_stock().of_side(side);
        let (taken, free): (Vec<_>, Vec<_>) =
            stock.iter().partition(|output| outputs.contains(&output.outpoint));
        let worth = |part: &[&Spendable]| part.iter().map(|it| it.worth(side)).sum::<u64>();
        taken.len() <= free.len() && worth(&taken) <= worth(&free)
    }

    pub fn usual_least_fee_rate(&self) -> u64 {
        self.facts().usual_least_fee_rate()
    }
}

impl Maker<'_> {
    /// The displaced outputs that nothing has spent. It refuses if one can't be spent just now, since the
    /// swap would then leave a slower taker's valid, with too little of the quote for it.
    fn displaced_outputs(&self, reserved: &Reserved, funds: &Funds) -> Result<Vec<Spendable>> {
        let unspent = reserved.displaced.iter().filter(|at| {
            self.graph.txs.get(&at.txid).is_some_and(|parent| !parent.dead)
                && self.graph.spenders(at).all(|(_, spender)| spender.dead)
        });
        let free =
            |at: &OutPoint| funds.coin.iter().chain(&funds.tokens).find(|it| it.outpoint == *at);
        let busy = || Error::WrongState("another taker's share is in the way".into());
        unspent.map(|at| free(at).copied().ok_or_else(busy)).collect()
    }

    /// The part of the stock that a quote trades from. A taker does not pay for a stranger's
    /// transactions, so its swap would linger behind a cheap one.
    pub fn without_cheap_parents(&self, settings: &Settings, stock: &Funds) -> Funds {
        let rate = self.least_fee_rate(settings).min(self.usual_least_fee_rate());
        let mut stock = stock.clone();
        stock.retain(|it| {
            it.confirmed || self.graph.owed_for_parents([it.outpoint].into_iter(), rate) == 0
        });
        stock
    }

    /// Adds outputs to `chosen` until they cover the maker's side. The taker pays for each, so one is
    /// best. Of those that are enough alone, the one with the shortest chain behind it is the least
    /// likely to be lost with a parent.
    fn pick(
        &self,
        terms: Terms,
        mut chosen: Vec<Spendable>,
        mut stock: Vec<Spendable>,
        is_on_takers_chain: impl Fn(&Spendable) -> bool,
    ) -> Result<Vec<Spendable>> {
        let (needed, stake) = (self.network.cost_of(terms), self.stake(None));
        let worth = |output: &Spendable| output.worth(terms.side);
        let short = |chosen: &[Spendable]| needed.saturating_sub(chosen.iter().map(worth).sum());
        let spendable = stock.iter().map(worth).sum();
        stock.retain(|output| chosen.iter().all(|tied| tied.outpoint != output.outpoint));
        stock.sort_by_key(|output| Reverse(worth(output)));
        let alone = stock.iter().filter(|output| worth(output) >= short(&chosen));
        // Spending what a refused swap spends ends that swap at no cost. Spending the stake takes
        // the quotes off the book for a moment after the next block.
        let alone = alone.min_by_key(|it| {
            let is_stake = Some(it.outpoint) == stake;
            (!self.has_refused_spender(&it.outpoint), !is_on_takers_chain(it), is_stake, it.chain)
        });
        let largest =
            || self.largest(terms.side, chosen.clone(), stock.clone()).split_off(chosen.len());
        for output in alone.map_or_else(largest, |it| vec![*it]) {
            if short(&chosen) > 0 {
                chosen.push(output);
            }
        }
        match terms.side {
            _ if chosen.len() > MAX_SHARE_INPUTS => Err(Error::TooManyInputs),
            _ if short(&chosen) == 0 => Ok(chosen),
            _ if spendable >= needed => Err(Error::TooManyInputs),
            Side::Buy => Err(self.short_of_coin(needed, spendable)),
            Side::Sell => Err(self.short_of_tokens(needed, spendable)),
        }
    }

    fn draft_share(&self, terms: Terms, inputs: &[Spendable]) -> Result<Draft> {
        let (mut draft, dust) = (self.leg(terms, inputs), self.network.dust);
        let brought = inputs.iter().map(|input| input.value).sum::<u64>();
        let change = match terms.side {
            Side::Buy => self.fund_coin(&mut draft, Vec::new(), terms.price, Fee::at(0))?.1,
            Side::Sell => {
                let spare = brought.saturating_sub(dust);
                let change = if spare < dust { 0 } else { spare };
                if let Some(carrier) = draft.outputs.get_mut(1) {
                    carrier.value += Amount::from_sat(spare - change);
                }
                let payout = terms.price + brought - change - value_of(&draft.outputs[1..]);
                draft.outputs[0].value = Amount::from_sat(payout);
                change
            }
        };
        if change > 0 {
            draft.outputs.push(output(change, self.change_script(draft.spends())));
        }
        Ok(draft)
    }

    /// Adds to `chosen` the largest of `outputs` that one share can bring together with all of their parents.
    fn largest(
        &self,
        side: Side,
        mut chosen: Vec<Spendable>,
        mut outputs: Vec<Spendable>,
    ) -> Vec<Spendable> {
        outputs.retain(|output| chosen.iter().all(|tied| tied.outpoint != output.outpoint));
        outputs.sort_by_key(|output| Reverse(output.worth(side)));
        // Looking further down would cost a walk for each of a busy maker's outputs.
        for output in outputs.into_iter().take(2 * MAX_SHARE_INPUTS) {
            let inputs: Vec<_> = chosen.iter().chain([&output]).map(|it| it.outpoint).collect();
            let fits = output.confirmed || Lineage::of(self.graph, inputs, &[]).can_be_shown();
            if fits && chosen.len() < MAX_SHARE_INPUTS {
                chosen.push(output);
            }
        }
        chosen
    }

    /// The most of a quote that one swap could trade now.
    pub fn tradable(&self, posted: &Posted, funds: &Funds) -> Tokens {
        let rate = posted.settings.quoted.rate;
        let Some((room, tied)) = self.bounds_of(posted, funds) else { return Tokens::ZERO };
        self.network.affordable(self.worth_in_one_swap(funds, rate.side, tied), rate).min(room)
    }

    /// The most that a quote has left for a swap from `funds`, and the outputs which that swap must
    /// spend. None while its limit order's coin is not among them.
    pub fn bounds_of(&self, posted: &Posted, funds: &Funds) -> Option<(Tokens, Vec<Spendable>)> {
        let line = self.line_output(posted.item, funds).ok()?;
        let Settings { quoted, quota, .. } = posted.settings;
        let (stock, room) = (funds.of_side(quoted.rate.side), self.room(posted, quota));
        let most = room.with(&Vec::from_iter(stock.iter().map(|it| it.outpoint)));
        let most = most.min(self.uncrossed_part(posted).unwrap_or(most));
        let mut tied = tied_outputs(&room, &stock, most).unwrap_or_default();
        tied.extend(line.filter(|line| tied.iter().all(|it| it.outpoint != line.outpoint)));
        Some((most, tied))
    }

    /// The most tokens that one swap can trade at a rate.
    pub fn capacity(&self, funds: &Funds, rate: Terms) -> Tokens {
        self.network.affordable(self.worth_in_one_swap(funds, rate.side, Vec::new()), rate)
    }

    /// For a swap that must spend the `tied` outputs.
    pub fn worth_in_one_swap(&self, funds: &Funds, side: Side, tied: Vec<Spendable>) -> u64 {
        self.largest(side, tied, funds.of_side(side)).iter().map(|output| output.worth(side)).sum()
    }
}

/// The outputs that a swap must spend to trade `needed`, because they shut out failed fills.
/// None if the quote does not have that much left.
fn tied_outputs(limit: &Room, stock: &[Spendable], needed: Tokens) -> Option<Vec<Spendable>> {
    let (mut tied, mut inputs, mut room) = (Vec::new(), Vec::new(), limit.with(&[]));
    for output in stock {
        if room >= needed {
            break;
        }
        inputs.push(output.outpoint);
        match limit.with(&inputs) {
            more if more > room => {
                room = more;
                tied.push(*output);
            }
            _ => drop(inputs.pop()),
        }
    }
    (room >= needed).then_some(tied)
}
