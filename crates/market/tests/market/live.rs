//! Sheets of live quotes, a maker's answers, and the choice of rows.

use std::time::Duration;

use bitcoin::Psbt;
use kestrel_ledger::Tokens;
use kestrel_market::api::Order;
use kestrel_market::limits::{BOND_CHECK_AFTER, COURTESY_FOR, FIRM_FOR, SHEET_BLOCKS};
use kestrel_market::message::{Refusal, Reply, Request, Ticket, decode, encode};
use kestrel_market::{
    Book, Coverage, Gossip, Listing, Maker, Role, Sheet, Stall, Step, Trade, Wish,
};
use kestrel_protocol::Now;
use kestrel_wallet::api::{Holding, Requote, Units};
use kestrel_wallet::{Action, Ledger, Posting, Share, Side, Terms};

use crate::swarm::give;
use crate::trader::{Trader, market, sell, send};
use crate::world::World;

struct Table {
    world: World,
    maker: Trader,
    taker: Trader,
    counter: Maker,
    quote: u64,
    terms: Terms,
    elapsed: Duration,
    tickets: u8,
}

struct Firm {
    ticket: Ticket,
    share: Share,
}

const KEY: [u8; 32] = [1; 32];

impl Table {
    /// The maker quotes 300 tokens for 30,000.
    fn new(side: Side) -> Self {
        let (world, mut maker, taker) = market();
        let terms = Terms { side, tokens: Tokens(300), price: 30_000 };
        let quote =
            maker.wallet.quote(&world.shown(), 0, &Posting::new(terms, Tokens(10), 60)).unwrap();
        Self {
            world,
            maker,
            taker,
            counter: Maker::new(KEY),
            quote,
            terms,
            elapsed: Duration::ZERO,
            tickets: 0,
        }
    }

    fn sheet(&mut self, serial: u64) -> Sheet {
        let stall = Stall { quotes: self.maker.wallet.open_quotes(0), ..Stall::default() };
        let (wallet, height) = (&self.maker.wallet, self.world.shown().block().height);
        Sheet::sign(wallet, wallet.stake(None).unwrap(), stall, height, serial).unwrap()
    }

    /// The taker's book, after a peer has given it these.
    fn book(&self, listings: Vec<Listing>) -> Gossip {
        let mut gossip = Gossip::new(Book::new(self.world.network, 100), Role::Carrier);
        self.give(&mut gossip, listings);
        gossip
    }

    fn give(&self, gossip: &mut Gossip, listings: Vec<Listing>) {
        give(gossip, listings, &self.world.shown(), Duration::ZERO);
    }

    fn ask(&mut self, request: Request, inputs_exist: bool) -> Reply {
        let (shown, now) =
            (self.world.shown(), Now { elapsed: self.elapsed, unix: Duration::ZERO });
        match self.counter.answer(&mut self.maker.wallet, &shown, now, request) {
            Step::Reply(reply) => reply,
            Step::Settle(settlement) => {
                self.counter.settle(&mut self.maker.wallet, &shown, now, *settlement, inputs_exist)
            }
        }
    }

    fn request(&self, caller: &Trader, ticket: Ticket, tokens: u64) -> Request {
        let bond = caller.wallet.bond(&ticket.bond_text(&KEY), None).unwrap().into();
        Request::Share { ticket, quote: self.quote, terms: self.terms.part(Tokens(tokens)), bond }
    }

    /// Asks as `caller`, or else as the taker.
    fn share_as(&mut self, caller: Option<&Trader>, tokens: u64) -> Result<Firm, Reply> {
        self.tickets += 1;
        let ticket = Ticket([self.tickets; 32]);
        match self.ask(self.request(caller.unwrap_or(&self.taker), ticket, tokens), true) {
            Reply::Firm(share) => Ok(Firm { ticket, share: *share }),
            other => Err(other),
        }
    }

    fn share(&mut self, tokens: u64) -> Result<Firm, Reply> {
        self.share_as(None, tokens)
    }

    /// Lets the courtesy to new firms run out, with providers that give this answer about bonds.
    fn linger(&mut self, bonds_exist: bool) {
        let due = self.counter.bonds_to_check(&self.maker.wallet, self.elapsed + BOND_CHECK_AFTER);
        for (ticket, _) in due.into_iter().filter(|_| bonds_exist) {
            self.counter.hold(&self.maker.wallet, ticket);
        }
        self.elapsed += COURTESY_FOR;
    }

    /// Splits the maker's tokens, and gives some callers with a coin each.
    fn spread(&mut self, parts: u32, callers: u8) -> Vec<Trader> {
        let split = Action::Split { asset: Holding::Tokens, output: None, parts };
        self.maker.place(&mut self.world, split);
        let mut callers: Vec<_> =
            (0..callers).map(|it| Trader::funded(&mut self.world, 10 + it)).collect();
        let all = callers.iter_mut().chain([&mut self.maker, &mut self.taker]);
        all.for_each(|trader| trader.sync(&mut self.world));
        callers
    }

    fn propose(&mut self, firm: &Firm) -> Psbt {
        let terms = firm.share.terms.mirrored();
        self.taker.wallet.propose(&self.world.shown(), 0, terms, &firm.share, None).unwrap().1
    }

    fn settle(&mut self, firm: &Firm, proposal: &Psbt, inputs_exist: bool) -> Reply {
        self.ask(
            Request::Settle { ticket: firm.ticket, proposal: proposal.serialize() },
            inputs_exist,
        )
    }

    fn trades(&mut self) -> Vec<(u64, u64)> {
        self.maker.flush(&mut self.world);
        self.world.mine(1);
        let trades = Trade::all_in(&self.world.shown().at.bundle, self.world.network.dust);
        trades.iter().map(|trade| (trade.tokens.0, trade.price)).collect()
    }
}

fn listing(sheet: Sheet) -> Listing {
    Listing::Sheet(sheet.into())
}

#[test]
fn only_an_entrys_owner_can_list_quotes_on_it_and_the_newest_sheet_counts() {
    let mut table = Table::new(Side::Sell);
    let rows = |gossip: &Gossip, seconds| {
        gossip.book().rows(Side::Sell, Duration::from_secs(seconds)).len()
    };
    let first = table.sheet(1);
    let (mut cheaper, mut rerouted, mut moved) = (first.clone(), first.clone(), first.clone());
    cheaper.stall.quotes[0].rate.price -= 1;
    rerouted.stall.key = [9; 32];
    moved.voucher.outpoint = table.taker.wallet.stake(None).unwrap();
    for forged in [cheaper, rerouted, moved, Sheet { serial: 2, ..first.clone() }] {
        assert!(table.book(vec![listing(forged)]).book().is_empty());
    }

    let mut gossip = table.book(vec![listing(first.clone())]);
    assert_eq!((rows(&gossip, 59), rows(&gossip, 60)), (1, 0));
    table.maker.place(&mut table.world, Action::Cancel(table.quote));
    let withdrawn = table.sheet(2);
    assert_eq!(rows(&table.book(vec![listing(withdrawn), listing(first)]), 0), 0);

    table.world.mine(SHEET_BLOCKS + 1);
    gossip.follow(&table.world.shown(), Duration::ZERO);
    assert!(gossip.book().is_empty());
}

#[test]
fn a_maker_signs_only_for_its_own_share_in_time_and_only_once() {
    for side in [Side::Buy, Side::Sell] {
        let mut table = Table::new(side);
        let mut firm = table.share(100).unwrap();
        let (proposal, lapsed) = (table.propose(&firm), Reply::Refused(Refusal::Lapsed));
        let unknown = Firm { ticket: Ticket([0; 32]), share: firm.share.clone() };
        assert_eq!(table.settle(&unknown, &proposal, true), lapsed);
        assert_eq!(table.settle(&firm, &proposal, false), Reply::Refused(Refusal::Unsound));
        assert_eq!(table.settle(&firm, &proposal, true), lapsed);

        // The taker's own coin is in its proposal, so another asks for the same share.
        let other = Trader::funded(&mut table.world, 3);
        table.maker.sync(&mut table.world);
        firm = table.share_as(Some(&other), 100).unwrap();
        table.elapsed = FIRM_FOR;
        assert_eq!(table.settle(&firm, &proposal, true), lapsed);

        firm = table.share_as(Some(&other), 100).unwrap();
        table.elapsed += FIRM_FOR - Duration::from_millis(1);
        let signed = table.settle(&firm, &proposal, true);
        assert!(matches!(signed, Reply::Signed(_)), "{signed:?}");
        assert_eq!(table.settle(&firm, &proposal, false), signed);
        assert_eq!(table.trades(), [(100, 10_000)]);
    }
}

#[test]
fn a_firm_outlives_a_change_and_a_withdrawal_but_no_new_one_is_given() {
    for withdraws in [false, true] {
        let mut table = Table::new(Side::Sell);
        let firm = table.share(100).unwrap();
        let change = Requote { price: Units(60_000), per: Some(Units(300)), ..Requote::default() };
        table.maker.wallet.requote(&table.world.shown(), 0, table.quote, &change).unwrap();
        let mut told = Reply::Changed(table.maker.wallet.open_quotes(0)[0]);
        if withdraws {
            table.maker.wallet.withdraw_all();
            told = Reply::Refused(Refusal::Gone);
        }
        assert_eq!(table.share(100).err(), Some(told));
        let bound = |table: &Table| table.counter.bound_until(&table.maker.wallet, table.elapsed);
        assert_eq!(bound(&table), withdraws.then_some(FIRM_FOR));

        let proposal = table.propose(&firm);
        assert!(matches!(table.settle(&firm, &proposal, true), Reply::Signed(_)));
        assert_eq!((bound(&table), table.trades()), (None, vec![(100, 10_000)]));
    }
}

#[test]
fn a_share_needs_a_bond_for_this_maker_and_this_ticket() {
    let mut table = Table::new(Side::Sell);
    let (ticket, quote, terms) = (Ticket([1; 32]), table.quote, table.terms);
    let bond = |text: Vec<u8>| table.taker.wallet.bond(&text, None).unwrap();
    let mut stolen = bond(ticket.bond_text(&KEY));
    stolen.output = table.maker.wallet.bond(b"", None).unwrap().output;
    for bond in [bond(ticket.bond_text(&[2; 32])), bond(Ticket([2; 32]).bond_text(&KEY)), stolen] {
        let request = Request::Share { ticket, quote, terms, bond: bond.into() };
        assert_eq!(table.ask(request, true), Reply::Refused(Refusal::Unsound));
    }
}

#[test]
fn a_hold_keeps_its_output_and_its_part_of_the_quote_for_a_slow_taker() {
    let mut table = Table::new(Side::Sell);
    let mut others = table.spread(3, 1);
    let slow = table.share(100).unwrap();
    table.linger(true);
    assert_eq!(table.share_as(others.first(), 201).err(), Some(Reply::Refused(Refusal::Wait)));
    let quick = table.share_as(others.first(), 200).unwrap();
    assert_ne!(quick.share.inputs, slow.share.inputs);
    let (shown, terms) = (table.world.shown(), quick.share.terms.mirrored());
    let (_, first) = others[0].wallet.propose(&shown, 0, terms, &quick.share, None).unwrap();
    assert!(matches!(table.settle(&quick, &first, true), Reply::Signed(_)));
    table.maker.flush(&mut table.world);
    // The maker's own payment finds other tokens.
    table.maker.place(&mut table.world, send(&others[0].wallet.receive(false).token_address, 5));

    let second = table.propose(&slow);
    assert!(matches!(table.settle(&slow, &second, true), Reply::Signed(_)));
    assert_eq!(table.trades().len(), 2);
}

#[test]
fn callers_who_never_finish_hold_at_most_half_the_stock_and_keep_nobody_out() {
    // The callers' coins, whether they exist, the tokens in each share, and the holds that result.
    for (coins, exist, tokens, holds) in
        [(8, true, 10, 4), (1, true, 10, 1), (8, false, 10, 0), (8, true, 70, 2)]
    {
        let mut table = Table::new(Side::Sell);
        let callers = table.spread(8, coins);
        let flood = |table: &mut Table| {
            callers.iter().cycle().take(20).for_each(|it| drop(table.share_as(Some(it), tokens)));
        };
        flood(&mut table);
        assert_eq!(table.share(100).err(), Some(Reply::Refused(Refusal::Wait)));
        table.linger(exist);
        table
            .counter
            .expire(&mut table.maker.wallet, Now { elapsed: table.elapsed, unix: Duration::ZERO });
        flood(&mut table);

        // An honest taker gets all that is not held, however many have just asked for it.
        let free = 300 - holds * tokens;
        assert!(table.share(free + 1).is_err(), "{coins} {exist} {tokens}");
        let firm = table.share(free).unwrap();
        flood(&mut table);
        let proposal = table.propose(&firm);
        assert!(matches!(table.settle(&firm, &proposal, true), Reply::Signed(_)));
    }
}

#[test]
fn a_wallet_with_base_coin_alone_lists_a_bid_and_buys() {
    let mut table = Table::new(Side::Buy);
    table.maker = Trader::new(&mut table.world, 3);
    table.world.pay(&table.maker.wallet.receive(false).coin_script, 90_000, 0);
    table.world.mine(1);
    [&mut table.maker, &mut table.taker].into_iter().for_each(|it| it.sync(&mut table.world));
    table.maker.restart(&table.world);
    let posting = Posting::new(table.terms, Tokens(10), 60);
    table.quote = table.maker.wallet.quote(&table.world.shown(), 0, &posting).unwrap();

    let sheet = table.sheet(1);
    let (mut unproven, mut moved, mut older) = (sheet.clone(), sheet.clone(), sheet.clone());
    unproven.voucher.proof = None;
    moved.voucher.outpoint.vout += 1;
    older.voucher.proof.as_mut().unwrap().height -= 1;
    for forged in [unproven, moved, older] {
        assert!(table.book(vec![listing(forged)]).book().is_empty());
    }
    let gossip = table.book(vec![listing(sheet)]);
    assert_eq!(gossip.book().rows(Side::Buy, Duration::ZERO).len(), 1);
    let firm = table.share(100).unwrap();
    let proposal = table.propose(&firm);
    table.settle(&firm, &proposal, true);
    assert_eq!(table.trades(), [(100, 10_000)]);
}

#[test]
fn a_taken_offer_is_a_trade_and_other_transfers_are_not() {
    let mut table = Table::new(Side::Sell);
    let (_, offer) = table.maker.list(&mut table.world, 400, 50_000);
    table.taker.sync(&mut table.world);
    let to = table.taker.wallet.receive(false).token_address;
    table.maker.place(&mut table.world, send(&to, 5));
    table.maker.place(&mut table.world, sell(7, 9_000));
    table.taker.place(&mut table.world, Action::Take(offer));
    assert_eq!(table.trades(), [(400, 50_000)]);
}

/// The fills of a wish if every one goes through, after the limit that they keep to.
fn fills_of(mut wish: Wish, gossip: &Gossip) -> (u64, Vec<kestrel_market::Fill>) {
    let next = || wish.next(gossip.book(), Duration::ZERO).inspect(|fill| wish.filled(fill));
    let fills = std::iter::from_fn(next).collect();
    (wish.limit(), fills)
}

#[test]
fn an_order_takes_the_best_rows_that_fit_within_its_limit_counting_fees() {
    let mut table = Table::new(Side::Sell);
    let mut listings = Vec::new();
    for (tokens, price) in [(1, 1), (200, 16_000), (150, 13_500), (50, 6_000)] {
        let (_, offer) = table.maker.list(&mut table.world, tokens, price);
        listings.push(Listing::offer(offer, table.world.shown().block().height));
    }
    table.taker.sync(&mut table.world);
    listings.push(listing(table.sheet(1)));
    let gossip = table.book(listings);
    let mut plan = |tokens: u64, limit: Option<u64>| {
        let order = Order {
            tokens: tokens.into(),
            limit: limit.map(Into::into),
            dry_run: true,
            ..Order::default()
        };
        let wish =
            Wish::new(&mut table.taker.wallet, &table.world.shown(), Side::Buy, &order).unwrap();
        let (limit, fills) = fills_of(wish, &gossip);
        (
            limit,
            fills.iter().map(|fill| (fill.terms.tokens.0, fill.terms.price)).collect::<Vec<_>>(),
        )
    };
    assert_eq!(plan(300, None), (30_000, vec![(200, 16_000), (100, 10_000)]));
    assert_eq!(plan(400, Some(36_000)), (36_000, vec![(200, 16_000), (150, 13_500), (1, 1)]));
    assert_eq!(plan(199, Some(17_909)).1, [(1, 1)]);
}

#[test]
fn an_order_waits_only_for_rows_that_could_beat_its_choice() {
    let mut table = Table::new(Side::Sell);
    let sheet = listing(table.sheet(0));
    let gossip = table.book(vec![sheet]);
    let mut waits = |limit: u64, cut: u64| {
        let order = Order { tokens: 100_u64.into(), limit: Some(limit.into()), ..Order::default() };
        let wish =
            Wish::new(&mut table.taker.wallet, &table.world.shown(), Side::Buy, &order).unwrap();
        let fill = wish.clone().next(gossip.book(), Duration::ZERO);
        let cut = Terms { side: Side::Sell, tokens: Tokens(1), price: cut };
        [Coverage::Unknown, Coverage::UpTo(cut), Coverage::Whole]
            .map(|known| wish.may_be_beaten(fill.as_ref(), known))
    };
    // The one row asks 100 for a token.
    assert_eq!(waits(20_000, 110), [true, false, false]);
    assert_eq!(waits(20_000, 90), [true, true, false]);
    assert_eq!(waits(9_500, 90), [true, true, false]);
    assert_eq!(waits(8_000, 90), [true, false, false]);
}

#[test]
fn a_sale_from_one_output_goes_into_every_bid_that_it_needs() {
    let mut table = Table::new(Side::Buy);
    let crumb = Terms { side: Side::Buy, tokens: Tokens(19), price: 19_000 };
    table.maker.wallet.quote(&table.world.shown(), 0, &Posting::new(crumb, Tokens(1), 60)).unwrap();
    let plan = |table: &mut Table, tokens: u64| {
        let sheet = listing(table.sheet(0));
        let order = Order { tokens: tokens.into(), dry_run: true, ..Order::default() };
        let wish = Wish::new(&mut table.taker.wallet, &table.world.shown(), Side::Sell, &order);
        let (_, fills) = fills_of(wish.unwrap(), &table.book(vec![sheet]));
        let (intents, shown): (Vec<_>, _) =
            (fills.iter().map(|it| it.intent()).collect(), table.world.shown());
        let (last, earlier) = intents.split_last().unwrap();
        table.taker.wallet.rehearse(&shown, earlier, last, None, None).unwrap();
        fills.iter().map(|fill| fill.terms.tokens.0).collect::<Vec<_>>()
    };
    assert_eq!(
        [19, 40, 400].map(|tokens| plan(&mut table, tokens)),
        [vec![19], vec![19, 21], vec![19, 300]]
    );
}

/// Each way to change one byte of a message, for a few values of it.
fn damaged<T: serde::Serialize + serde::de::DeserializeOwned>(
    message: &T,
) -> impl Iterator<Item = T> {
    let bytes = encode(message);
    (0..bytes.len() * 3).filter_map(move |nth| {
        let mut bytes = bytes.clone();
        bytes[nth / 3] ^= [1, 0x80, 0xff][nth % 3];
        decode(&bytes)
    })
}

#[test]
fn no_damaged_proposal_or_share_gets_a_signature_on_other_terms() {
    for side in [Side::Buy, Side::Sell] {
        let mut table = Table::new(side);
        let (firm, shown) = (table.share(100).unwrap(), table.world.shown());
        let asked = table.request(&table.taker, firm.ticket, 100);
        let terms = firm.share.terms.mirrored();
        table.taker.save();
        for share in damaged(&firm.share) {
            if let Ok((id, _)) = table.taker.wallet.propose(&shown, 0, terms, &share, None) {
                let (item, sign) = (
                    table.taker.wallet.activity(id).unwrap(),
                    if side == Side::Sell { 1 } else { -1 },
                );
                assert!(
                    item.tokens.unwrap().0 >= sign * 100 && item.coin.unwrap().0 >= -sign * 10_000,
                    "{item:?}"
                );
                table.taker.restart(&table.world);
            }
        }

        let proposal = table.propose(&firm);
        table.maker.save();
        let whole = Request::Settle { ticket: firm.ticket, proposal: proposal.serialize() };
        // A proposal ends its firm, whether it is signed or refused, so each gets a new one.
        let renew = |table: &mut Table| {
            (table.counter, table.tickets) = (Maker::new(KEY), 0);
            assert_eq!(table.ask(asked.clone(), true), Reply::Firm(firm.share.clone().into()));
        };
        for request in damaged(&whole) {
            renew(&mut table);
            if let Reply::Signed(raw) = table.ask(request, true) {
                let signed: bitcoin::Transaction = bitcoin::consensus::deserialize(&raw).unwrap();
                assert_eq!(signed.compute_txid(), proposal.unsigned_tx.compute_txid());
                table.maker.restart(&table.world);
            }
        }
        renew(&mut table);
        let reply = table.ask(whole, true);
        assert!(matches!(reply, Reply::Signed(_)), "damage was not why it refused: {reply:?}");
    }
}

#[test]
fn a_row_that_fails_is_left_out_for_longer_each_time() {
    let mut table = Table::new(Side::Sell);
    let sheet = listing(table.sheet(0));
    let mut gossip = table.book(vec![sheet]);
    let order = Order { tokens: 100_u64.into(), dry_run: true, ..Order::default() };
    let wish = Wish::new(&mut table.taker.wallet, &table.world.shown(), Side::Buy, &order).unwrap();
    let next = |gossip: &Gossip| wish.clone().next(gossip.book(), Duration::ZERO);
    let fill = next(&gossip).unwrap();
    for (serial, is_forgiven) in [(1, true), (2, true), (3, false)] {
        gossip.book_mut().shun(&fill, false);
        assert_eq!(next(&gossip), None);
        let sheet = listing(table.sheet(serial));
        table.give(&mut gossip, vec![sheet]);
        assert_eq!(next(&gossip).is_some(), is_forgiven);
    }
    for (blocks, is_shown) in [(7, false), (1, true)] {
        table.world.mine(blocks);
        gossip.follow(&table.world.shown(), Duration::ZERO);
        assert_eq!(next(&gossip).is_some(), is_shown);
    }
}

/// Whether one chain can't hold both shares' swaps.
fn conflict(a: &Firm, b: &Firm) -> bool {
    a.share.outpoints().any(|input| b.share.spends(&input))
}

#[test]
fn a_share_under_a_lowered_amount_conflicts_with_the_older_ones_that_could_use_it_up() {
    let mut table = Table::new(Side::Sell);
    let callers = table.spread(6, 2);
    let [first, second] = [0, 1].map(|nth| table.share_as(Some(&callers[nth]), 60).unwrap());
    table.linger(false);
    // The next share would rather take this output.
    table.world.pay(&table.maker.wallet.receive(false).token_script, 546, 400);
    table.world.pay(&table.maker.wallet.receive(false).token_script, 546, 500);
    table.world.mine(1);
    table.maker.sync(&mut table.world);
    let change = Requote { tokens: Some(Units(130)), price: Units(13_000), ..Requote::default() };
    table.maker.wallet.requote(&table.world.shown(), 0, table.quote, &change).unwrap();
    let third = table.share(50).unwrap();
    assert!(!conflict(&first, &second) && (conflict(&third, &first) || conflict(&third, &second)));
}

#[test]
fn no_share_displaces_another_without_the_coin_that_a_fork_has_left_unconfirmed() {
    let mut table = Table::new(Side::Sell);
    let pocket = table.maker.wallet.receive(false).token_script;
    table.world.pay(&pocket, 546, 300);
    table.world.mine(1);
    table.maker.sync(&mut table.world);
    let split = Action::Split { asset: Holding::Tokens, output: None, parts: 2 };
    let split = table.maker.place(&mut table.world, split).txid.unwrap();
    table.world.mine(1);
    [&mut table.maker, &mut table.taker].into_iter().for_each(|it| it.sync(&mut table.world));
    let slow = table.share(300).unwrap();
    assert!(slow.share.outpoints().any(|input| input.txid == split));
    table.linger(false);
    // The wallet forgets the providers' verdict on the split.
    table.world.mine(1);
    table.maker.sync(&mut table.world);
    table.world.reorganise(2, Vec::new());
    table.maker.observe(&table.world, &table.world.shown());
    table.maker.search(&table.world, crate::trader::HONEST, true);
    assert_eq!(table.share(300).err(), Some(Reply::Refused(Refusal::Wait)));
    table.maker.sync(&mut table.world);
    assert!(conflict(&table.share(300).unwrap(), &slow));
}

#[test]
fn takers_who_come_together_pay_different_keys() {
    for side in [Side::Sell, Side::Buy] {
        let mut table = Table::new(side);
        let split = Action::Split { asset: Holding::Coin, output: None, parts: 4 };
        table.maker.place(&mut table.world, split);
        table.world.mine(1);
        table.maker.sync(&mut table.world);
        let callers = table.spread(4, 3);
        let shares = callers.iter().map(|caller| table.share_as(Some(caller), 20).unwrap().share);
        let outputs = Vec::from_iter(shares.flat_map(|share| share.outputs));
        let keys =
            std::collections::BTreeSet::from_iter(outputs.iter().map(|it| &it.0.script_pubkey));
        assert_eq!((outputs.len(), keys.len()), (6, 6));
    }
}

#[test]
fn a_share_shuts_out_each_of_six_slow_takers_whose_parts_it_takes() {
    let mut table = Table::new(Side::Sell);
    let callers = table.spread(6, 6);
    let slow = Vec::from_iter(callers.iter().map(|it| table.share_as(Some(it), 50).unwrap()));
    table.linger(false);
    let winner = table.share(300).unwrap();
    assert!(slow.iter().all(|firm| conflict(&winner, firm)));
}
