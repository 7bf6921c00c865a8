//! Sheets of live quotes, a maker's answers, and the choice of rows.

use std::time::Duration;

use bitcoin::Psbt;
use kestrel_ledger::Tokens;
use kestrel_market::api::Order;
use kestrel_market::limits::{FIRM_FOR, HOLD_FOR, SHEET_BLOCKS};
use kestrel_market::message::{Refusal, Reply, Request, decode, encode};
use kestrel_market::{
    Book, Coverage, Firm, Gossip, Listing, Maker, Sheet, Stall, Step, Trade, Wish,
};
use kestrel_protocol::Now;
use kestrel_wallet::{Action, Ledger, Side, Terms};

use crate::swarm::give;
use crate::trader::{Trader, market, sell, send};
use crate::world::World;

struct Table {
    world: World,
    maker: Trader,
    taker: Trader,
    counter: Maker,
    quote: u64,
    elapsed: Duration,
}

impl Table {
    /// The maker quotes 300 tokens for 30,000.
    fn new(side: Side) -> Self {
        let (world, mut maker, taker) = market();
        let terms = Terms { side, tokens: Tokens(300), price: 30_000 };
        let quote = maker.wallet.quote(&world.shown(), 0, terms, Tokens(10), 60).unwrap();
        Self { world, maker, taker, counter: Maker::new([1; 32]), quote, elapsed: Duration::ZERO }
    }

    fn sheet(&mut self, serial: u64) -> Sheet {
        let stall = Stall { quotes: self.maker.wallet.open_quotes(0), ..Stall::default() };
        let (wallet, height) = (&self.maker.wallet, self.world.shown().block().height);
        Sheet::sign(wallet, wallet.stake(None).unwrap(), stall, height, serial).unwrap()
    }

    /// The taker's book, after a peer has given it these.
    fn book(&self, listings: Vec<Listing>) -> Gossip {
        let mut gossip = Gossip::new(Book::new(self.world.network, 100), true);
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
                settlement.settle(&mut self.maker.wallet, &shown, now, inputs_exist)
            }
        }
    }

    fn share(&mut self, insists: bool) -> Result<Box<Firm>, Reply> {
        let (quote, block) = (self.quote, self.world.shown().block());
        match self.ask(Request::Share { quote, tokens: Tokens(100), block, insists }, true) {
            Reply::Firm(firm) => Ok(firm),
            other => Err(other),
        }
    }

    fn propose(&mut self, firm: &Firm) -> Psbt {
        let terms = firm.share.terms.mirrored();
        self.taker.wallet.propose(&self.world.shown(), 0, terms, &firm.share, None).unwrap().1
    }

    fn settle(&mut self, firm: &Firm, proposal: &Psbt, inputs_exist: bool) -> Reply {
        self.ask(
            Request::Settle { firm: firm.clone().into(), proposal: proposal.serialize() },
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
    gossip.follow(&table.world.shown());
    assert!(gossip.book().is_empty());
}

#[test]
fn a_maker_signs_only_for_its_own_share_in_time_and_only_once() {
    for side in [Side::Buy, Side::Sell] {
        let mut table = Table::new(side);
        let firm = table.share(false).unwrap();
        let proposal = table.propose(&firm);
        let mut altered = firm.clone();
        altered.share.least_fee_rate = 0;
        assert_eq!(table.settle(&altered, &proposal, true), Reply::Refused(Refusal::Gone));
        assert_eq!(table.settle(&firm, &proposal, false), Reply::Refused(Refusal::Unsound));
        table.elapsed = FIRM_FOR * 2;
        assert_eq!(table.settle(&firm, &proposal, true), Reply::Refused(Refusal::Gone));

        table.elapsed = FIRM_FOR;
        let signed = table.settle(&firm, &proposal, true);
        assert!(matches!(signed, Reply::Signed(_)), "{signed:?}");
        assert_eq!(table.settle(&firm, &proposal, false), signed);
        assert_eq!(table.trades(), [(100, 10_000)]);
    }
}

#[test]
fn a_taker_that_never_signs_delays_others_but_cannot_keep_them_out() {
    let mut table = Table::new(Side::Sell);
    table.share(false).unwrap();
    assert_eq!(table.share(false), Err(Reply::Refused(Refusal::Wait)));
    table.share(true).unwrap();
    table.elapsed = HOLD_FOR;
    table.share(false).unwrap();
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
fn a_sale_spends_no_token_output_on_a_row_that_would_strand_the_rest() {
    let mut table = Table::new(Side::Buy);
    let crumb = Terms { side: Side::Buy, tokens: Tokens(19), price: 19_000 };
    table.maker.wallet.quote(&table.world.shown(), 0, crumb, Tokens(1), 60).unwrap();
    let plan = |table: &mut Table, tokens: u64| {
        let sheet = listing(table.sheet(0));
        let order = Order { tokens: tokens.into(), dry_run: true, ..Order::default() };
        let wish = Wish::new(&mut table.taker.wallet, &table.world.shown(), Side::Sell, &order);
        let (_, fills) = fills_of(wish.unwrap(), &table.book(vec![sheet]));
        fills.iter().map(|fill| fill.terms.tokens.0).collect::<Vec<_>>()
    };
    // The taker has one token output, whose change can't be sold before the next block.
    assert_eq!([19, 40, 400].map(|tokens| plan(&mut table, tokens)), [[19], [40], [300]]);

    table.world.pay(&table.taker.wallet.receive(true).token_script, 546, 25);
    table.world.mine(1);
    [&mut table.maker, &mut table.taker].into_iter().for_each(|it| it.sync(&mut table.world));
    assert_eq!(plan(&mut table, 40), [19, 21]);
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
        let (firm, shown) = (table.share(false).unwrap(), table.world.shown());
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
        let whole = Request::Settle { firm, proposal: proposal.serialize() };
        for request in damaged(&whole) {
            if let Reply::Signed(raw) = table.ask(request, true) {
                let signed: bitcoin::Transaction = bitcoin::consensus::deserialize(&raw).unwrap();
                assert_eq!(signed.compute_txid(), proposal.unsigned_tx.compute_txid());
                table.maker.restart(&table.world);
            }
        }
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
        gossip.follow(&table.world.shown());
        assert_eq!(next(&gossip).is_some(), is_shown);
    }
}
