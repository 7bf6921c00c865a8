//! Orders that lose the race for a row, and sign for the next.

use bitcoin::Transaction;
use kestrel_wallet::Offer;

use super::*;

pub(super) const RIVAL: usize = TAKER + 1;

/// Standing offers of these sizes and prices, and a live quote at 100 for each token. The taker has
/// small coins too, so that a free choice would pay for each row with another.
pub(super) fn floor_with(lots: &[(u64, u64)]) -> (Floor, Vec<Offer>) {
    let terms = Terms { side: Side::Sell, tokens: Tokens(300), price: 30_000 };
    let posting = Posting { fee_budget: Some(Units(0)), ..Posting::new(terms, Tokens(10), 600) };
    let mut floor = Floor::with(2, posting);
    let list = |lot: &(u64, u64)| floor.nodes[MAKER].trader.list(&mut floor.world, lot.0, lot.1).1;
    let offers = lots.iter().map(list).collect();
    for sats in (8_000..14_000).step_by(400) {
        floor.world.pay(&floor.nodes[TAKER].trader.wallet.receive(false).coin_script, sats, 0);
    }
    floor.mine();
    floor.run(seconds(5.0));
    (floor, offers)
}

fn hundred_for(limit: u64) -> Order {
    Order { tokens: Units(100), limit: Some(limit.into()), ..Order::default() }
}

impl Floor {
    /// The taker signs, and the rival's swap for `offer` reaches the provider first.
    pub(super) fn outrun(&mut self, order: Order, key: Option<String>, offer: &Offer) {
        self.nodes[TAKER].is_sending = true;
        self.nodes[TAKER].trading.order(Side::Buy, order, key);
        self.run(Duration::ZERO);
        self.nodes[RIVAL].trader.place(&mut self.world, Action::Take(offer.clone()));
    }

    pub(super) fn deliver(&mut self) -> Box<Traded> {
        self.nodes[TAKER].is_sending = false;
        self.turn(TAKER);
        self.run(seconds(5.0));
        self.results.pop().unwrap().unwrap()
    }

    /// The swap that the taker has signed, and that has yet to reach the provider.
    pub(super) fn unsent_swap(&mut self) -> Transaction {
        let trader = &mut self.nodes[TAKER].trader;
        trader.save();
        let swap = trader.wallet.poll_send().unwrap().transactions.pop().unwrap();
        trader.wallet.resend();
        swap
    }

    /// The states and the tokens of the taker's swaps after the next block, oldest first.
    fn swaps(&mut self) -> Vec<(State, i128)> {
        self.mine();
        let items = self.nodes[TAKER].trader.items().into_iter().rev();
        let swaps = items.filter(|item| item.kind != Kind::Receive);
        swaps.map(|item| (item.state, item.tokens.unwrap().0)).collect()
    }

    fn preview(&mut self, order: &Order) -> (Box<Traded>, Option<String>) {
        self.nodes[TAKER].trading.order(Side::Buy, Order { dry_run: true, ..order.clone() }, None);
        self.run(Duration::ZERO);
        let preview = self.results.pop().unwrap().unwrap();
        let key = preview.key.map(|key| key.issued([1; 8], [2; 8]).to_string());
        (preview, key)
    }
}

#[test]
fn a_loser_buys_the_next_offer_or_quote_in_the_same_item_and_its_key_gives_that() {
    for (second, price) in [(9_500, 9_500), (20_000, 10_000)] {
        let (mut floor, offers) = floor_with(&[(100, 8_000), (100, second)]);
        let (_, key) = floor.preview(&hundred_for(10_000));
        let folder = floor.nodes[TAKER].trader.folder();
        floor.outrun(hundred_for(10_000), key.clone(), &offers[0]);
        let traded = floor.deliver();
        assert_eq!((traded.price, traded.undecided), (Some(Units(price)), Units(0)));
        assert_eq!(floor.swaps(), [(State::Confirmed, 100)]);
        for is_copy in [false, true] {
            if is_copy {
                floor.nodes[TAKER].trader.put_back(&floor.world, &folder);
                floor.settle();
            }
            floor.nodes[TAKER].trading.order(Side::Buy, hundred_for(10_000), key.clone());
            let txid = |traded: &Traded| traded.fills[0].item.as_ref().unwrap().txid;
            assert_eq!(txid(&floor.deliver()), txid(&traded));
        }
        assert_eq!(floor.tokens()[1], 1_100);
    }
}

/// The price of a purchase among offers for 8,000 and `second`, and the whole seconds that it takes.
fn bought(second: u64, is_best_taken: bool, providers: &[Habit], dry_run: bool) -> (i128, u64) {
    let (mut floor, offers) = floor_with(&[(100, 8_000), (100, second)]);
    floor.nodes[TAKER].providers = providers.to_vec();
    if is_best_taken {
        floor.nodes[RIVAL].trader.place(&mut floor.world, Action::Take(offers[0].clone()));
    }
    floor.nodes[TAKER].trading.order(Side::Buy, Order { dry_run, ..hundred_for(9_900) }, None);
    let began = floor.now;
    while floor.results.is_empty() {
        floor.run(seconds(0.1));
    }
    let price = floor.results.pop().unwrap().unwrap().price.unwrap();
    (price.0, (floor.now - began).as_secs())
}

#[test]
fn a_hung_provider_holds_up_no_order_whose_offer_is_gone_if_the_next_is_a_near_tie() {
    let providers = [Habit::Honest, Habit::Honest, Habit::Slow(seconds(60.0))];
    for dry_run in [false, true] {
        assert_eq!(bought(8_004, true, &providers, dry_run), (8_004, 0));
        assert_eq!(bought(8_004, false, &providers, dry_run), (8_000, 0));
        assert_eq!(bought(8_100, true, &providers, dry_run), (8_100, 3));
    }
}

#[test]
fn quick_liars_move_an_order_only_if_they_are_most_and_only_to_a_near_tie() {
    let (liar, honest) = (Habit::DenyingFirst, Habit::Slow(seconds(1.5)));
    assert_eq!(bought(8_004, false, &[liar, honest, honest], false), (8_000, 1));
    assert_eq!(bought(8_100, false, &[liar, liar, honest], false), (8_000, 1));
    assert_eq!(bought(8_004, false, &[liar, liar, honest], false), (8_004, 0));
}

#[test]
fn a_lost_swap_that_is_mined_after_all_shuts_out_all_that_the_order_signed_since() {
    for has_key in [false, true] {
        let (mut floor, offers) = floor_with(&[(100, 8_000), (60, 5_200), (20, 1_000)]);
        let key = floor.preview(&hundred_for(10_000)).1.filter(|_| has_key);
        floor.nodes[RIVAL].trader.place(&mut floor.world, Action::Take(offers[2].clone()));
        floor.outrun(hundred_for(10_000), key, &offers[0]);
        let lost = floor.unsent_swap();
        let tokens = Vec::from_iter(floor.deliver().fills.iter().map(|fill| fill.tokens.0));
        assert_eq!(tokens, [60, 40]);
        floor.world.mine_only(vec![lost]);
        assert_eq!(floor.swaps(), [(State::Confirmed, 100), (State::Conflicted, 40)]);
        assert_eq!(floor.tokens()[1], 1_100);
    }
}

#[test]
fn a_loser_keeps_to_its_limit_its_fees_and_its_preview_and_says_that_it_has_lost() {
    for bound in 0..3 {
        let (mut floor, offers) = floor_with(&[(100, 8_000)]);
        let (preview, _) = floor.preview(&Order { tolerance: Some(0.0), ..hundred_for(10_000) });
        let order = match bound {
            0 => hundred_for(9_999),
            1 => Order { max_fee: preview.max_fee, ..hundred_for(10_000) },
            _ => Order { agreed: preview.agreed, ..hundred_for(10_000) },
        };
        floor.outrun(order, None, &offers[0]);
        let traded = floor.deliver();
        assert_eq!((traded.price, traded.undecided), (Some(Units(8_000)), Units(100)));
        assert!(traded.skipped.iter().any(|why| why.contains("lost a race")), "{traded:?}");
        assert_eq!(floor.swaps(), [(State::Conflicted, 100)]);
    }
}

#[test]
fn a_loser_whose_rival_is_mined_at_once_goes_on_in_a_new_item_with_the_same_coins() {
    let (mut floor, offers) = floor_with(&[(100, 8_000), (100, 9_500)]);
    floor.outrun(hundred_for(10_000), Some("key".into()), &offers[0]);
    let lost = floor.unsent_swap();
    floor.mine();
    let traded = floor.deliver();
    assert_eq!((traded.tokens, traded.price), (Units(100), Some(Units(9_500))));
    let inputs = floor.world.inputs(traded.fills[1].item.as_ref().unwrap().txid.unwrap());
    assert!(inputs.contains(&lost.input[1].previous_output));
    assert_eq!(floor.swaps(), [(State::Conflicted, 100), (State::Confirmed, 100)]);
    assert_eq!(floor.buy(Duration::ZERO).unwrap().unwrap().tokens, Units(100));
}

#[test]
fn a_restart_between_two_versions_sends_the_one_that_was_saved_and_adds_none() {
    for is_replaced in [false, true] {
        let (mut floor, offers) = floor_with(&[(100, 8_000), (100, 9_500)]);
        floor.outrun(hundred_for(10_000), Some("key".into()), &offers[0]);
        floor.nodes[TAKER].trader.flush(&mut floor.world);
        if is_replaced {
            floor.turn(TAKER);
            floor.run(Duration::ZERO);
        }
        floor.nodes[TAKER].trader.save();
        floor.nodes[TAKER].trader.restart(&floor.world);
        (floor.nodes[TAKER].trading, floor.nodes[TAKER].is_sending) =
            (Trading::new([9; 32]), false);
        floor.turn(TAKER);
        let repeat = floor.buy(seconds(5.0)).unwrap().unwrap();
        let (state, undecided) =
            if is_replaced { (State::Confirmed, 0) } else { (State::Conflicted, 100) };
        assert_eq!((floor.swaps(), repeat.undecided), (vec![(state, 100)], Units(undecided)));
    }
}

#[test]
fn a_loser_replaces_no_payment_that_has_taken_its_coins() {
    let (mut floor, offers) = floor_with(&[(100, 8_000), (100, 9_500)]);
    floor.outrun(hundred_for(10_000), None, &offers[0]);
    let coin = floor.unsent_swap().input[1].previous_output;
    let taker = &mut floor.nodes[TAKER].trader;
    taker.flush(&mut floor.world);
    // Providers have yet to hear of the payment, so only the wallet can tell.
    let split = Action::Split { asset: Holding::Coin, output: Some(coin), parts: 2 };
    taker.wallet.place(&floor.world.shown(), 0, &split.into()).unwrap();
    floor.turn(TAKER);
    floor.run(Duration::ZERO);
    assert_eq!(floor.deliver().price, Some(Units(8_000)));
    assert_eq!(floor.swaps(), [(State::Conflicted, 100), (State::Confirmed, 0)]);
}

#[test]
fn a_taker_that_loses_the_last_of_a_quote_trades_with_the_next_row_and_cancels_nothing() {
    let terms = Terms { side: Side::Sell, tokens: Tokens(100), price: 9_000 };
    let mut floor = Floor::with(2, Posting::new(terms, Tokens(100), 600));
    floor.nodes[RIVAL].trader.list(&mut floor.world, 100, 10_000);
    floor.mine();
    floor.run(seconds(5.0));
    floor.nodes[TAKER].delay = seconds(2.0);
    assert!(floor.buy(Duration::ZERO).is_none());
    while floor.nodes[TAKER].trader.items().iter().all(|item| item.kind != Kind::Buy) {
        floor.run(seconds(0.1));
    }
    floor.run(seconds(1.0));
    floor.nodes[TAKER].delay = Duration::ZERO;
    floor.nodes[RIVAL].trading.order(Side::Buy, hundred_for(9_000), None);
    floor.run(seconds(5.0));
    assert_eq!(floor.results.pop().unwrap().unwrap().price, Some(Units(10_000)));
    assert_eq!(floor.swaps(), [(State::Confirmed, 100)]);
}

#[test]
fn a_loser_whose_next_maker_stalls_cancels_both_versions() {
    let (mut floor, offers) = floor_with(&[(100, 8_000)]);
    floor.outrun(hundred_for(10_000), None, &offers[0]);
    let lost = floor.unsent_swap();
    (floor.nodes[TAKER].is_sending, floor.nodes[TAKER].delay) = (false, seconds(0.5));
    floor.turn(TAKER);
    while floor.nodes[TAKER].trader.items()[0].state != State::Signed {
        assert!(floor.results.is_empty(), "{:?}", floor.results);
        floor.run(seconds(0.1));
    }
    floor.hosts.iter_mut().for_each(|host| host.1 = Habit::Silent);
    floor.run(seconds(30.0));
    assert_eq!(floor.swaps(), [(State::Cancelled, 100)]);
    assert!(floor.world.base.utxo(&lost.input[1].previous_output, false).is_none());
}

#[test]
fn a_seller_that_signs_again_for_more_keeps_its_inputs_and_adds_tokens() {
    let bid = Terms { side: Side::Buy, tokens: Tokens(1_400), price: 140_000 };
    let mut floor = Floor::with(1, Posting::new(bid, Tokens(400), 600));
    floor.world.pay(&floor.nodes[TAKER].trader.wallet.receive(false).token_script, 546, 500);
    floor.mine();
    let (shown, mut ties, mut spent) =
        (floor.world.shown(), kestrel_wallet::Ties::default(), Vec::new());
    for tokens in [400, 1_400] {
        let maker = &mut floor.nodes[MAKER].trader.wallet;
        let part = (maker.open_quotes(0)[0].id, Tokens(tokens));
        let share = maker.share(&shown, 0, part, &Default::default()).unwrap();
        let (taker, terms) = (&mut floor.nodes[TAKER].trader.wallet, share.terms.mirrored());
        let (id, _) = taker.propose_tied(&shown, (0, &ties), terms, &share, None.into()).unwrap();
        let kept = std::mem::replace(&mut spent, taker.coins_to_keep(id).unwrap());
        assert!(kept.iter().all(|coin| spent.contains(coin)));
        assert_eq!(*ties.replaces.get_or_insert(id), id);
        assert_eq!(taker.activity(id).unwrap().tokens, Some(Units(-i128::from(tokens))));
    }
}

#[test]
fn a_second_order_leaves_a_loser_its_coins() {
    let (mut floor, offers) = floor_with(&[(100, 8_000), (100, 8_001), (50, 8_002)]);
    floor.outrun(hundred_for(9_000), None, &offers[0]);
    // An order for one row needs no shortlist, so it is ready to sign before the loser.
    let row = Some(kestrel_market::RowId { outpoint: offers[2].outpoint, quote: None }.to_string());
    let taker = &mut floor.nodes[TAKER];
    taker.trading.order(Side::Buy, Order { tokens: Units(50), row, ..hundred_for(9_000) }, None);
    floor.deliver();
    let mut swaps = floor.swaps();
    swaps.sort_by_key(|(_, tokens)| *tokens);
    assert_eq!(swaps, [(State::Confirmed, 50), (State::Confirmed, 100)]);
}

#[test]
fn a_second_order_waits_for_the_change_of_a_loser_that_has_the_only_large_coin() {
    let (mut floor, offers) = floor_with(&[(100, 300_000), (100, 300_001), (50, 300_002)]);
    floor.reprice(9_000);
    floor.run(seconds(5.0));
    floor.outrun(hundred_for(400_000), None, &offers[0]);
    let row = Some(kestrel_market::RowId { outpoint: offers[2].outpoint, quote: None }.to_string());
    let second = Order { tokens: Units(50), row, ..hundred_for(400_000) };
    floor.nodes[TAKER].trading.order(Side::Buy, second, None);
    floor.deliver();
    assert_eq!(floor.swaps(), [(State::Confirmed, 100), (State::Confirmed, 50)]);
}

#[test]
fn every_kind_of_replacement_spends_the_losers_coin_within_the_agreed_fee() {
    for (second, is_capped) in [(9_500, false), (20_000, false), (9_500, true)] {
        let (mut floor, offers) = floor_with(&[(100, 8_000), (100, second)]);
        // The usual tolerance leaves room for a replacement's higher fee.
        let wish = Order { tolerance: is_capped.then_some(0.0), ..hundred_for(10_000) };
        let max_fee = floor.preview(&wish).0.max_fee;
        floor.outrun(Order { max_fee, ..hundred_for(10_000) }, None, &offers[0]);
        let coin = floor.unsent_swap().input[1].previous_output;
        floor.deliver();
        floor.mine();
        assert_eq!(floor.world.base.utxo(&coin, false).is_some(), is_capped);
    }
}

#[test]
fn a_swap_that_is_refused_for_its_fee_is_not_replaced() {
    let (mut floor, _) = floor_with(&[(100, 8_000), (100, 9_500)]);
    floor.nodes[TAKER].is_sending = true;
    assert!(floor.buy(Duration::ZERO).is_none());
    let txid = floor.unsent_swap().compute_txid();
    floor.nodes[TAKER].trader.wallet.submitted(txid, Some("mempool min fee not met"));
    floor.turn(TAKER);
    floor.run(seconds(30.0));
    assert_eq!(floor.results.pop().unwrap().unwrap().price, Some(Units(8_000)));
}

#[test]
fn one_provider_that_calls_a_winner_lost_gets_no_second_signature() {
    let (mut floor, _) = floor_with(&[(100, 8_000), (100, 9_000), (100, 9_500)]);
    floor.nodes[TAKER].providers = vec![Habit::Garbling, Habit::Honest, Habit::Honest];
    floor.nodes[TAKER].is_sending = true;
    assert!(floor.buy(Duration::ZERO).is_none());
    let txid = floor.unsent_swap().compute_txid();
    let taker = &mut floor.nodes[TAKER].trader;
    taker.flush(&mut floor.world);
    // The honest providers have the swap, but only the liar has answered in time.
    taker.wallet.submitted(txid, Some("txn-mempool-conflict"));
    let sent = floor.world.offered.len();
    let traded = floor.deliver();
    assert_eq!((floor.world.offered.len(), traded.price), (sent, Some(Units(8_000))));
    assert_eq!(floor.swaps(), [(State::Confirmed, 100)]);
}

#[test]
fn no_live_swap_follows_a_replacement_without_spending_its_change() {
    // Paying for this lot takes so many coins that no maker would look at the swap as a parent.
    let (mut floor, offers) = floor_with(&[(60, crate::trader::COIN + 3_200_000)]);
    let script = floor.nodes[TAKER].trader.wallet.receive(false).coin_script;
    for _ in 0..22 {
        (0..15).for_each(|nth| _ = floor.world.pay(&script, 10_000 + nth, 0));
        floor.mine();
    }
    let (shown, mut ties) = (floor.world.shown(), kestrel_wallet::Ties::default());
    let maker = &mut floor.nodes[MAKER].trader.wallet;
    let part = (maker.open_quotes(0)[0].id, Tokens(40));
    let share = maker.share(&shown, 0, part, &Default::default()).unwrap();
    let taker = &mut floor.nodes[TAKER].trader.wallet;
    let id = taker.take(&shown, (0, &ties), &offers[0], None.into()).unwrap();
    ties.follows = Some(taker.newest_swap(id).unwrap());
    let next = taker.propose_tied(&shown, (0, &ties), share.terms.mirrored(), &share, None.into());
    assert!(next.map(drop).unwrap_err().to_string().contains("change of the order's last swap"));
}

#[test]
fn a_bump_in_mid_race_does_not_revive_the_lost_version_whatever_providers_say() {
    let (mut floor, offers) = floor_with(&[(100, 8_000), (60, 5_200)]);
    floor.outrun(hundred_for(10_000), None, &offers[0]);
    let lost = floor.unsent_swap().compute_txid();
    floor.nodes[TAKER].trader.flush(&mut floor.world);
    floor.turn(TAKER);
    floor.run(Duration::ZERO);
    let taker = &mut floor.nodes[TAKER].trader;
    let item = taker.items().remove(0);
    assert_eq!(item.tokens, Some(Units(60)));
    taker.wallet.submitted(lost, None);
    taker.wallet.submitted(item.txid.unwrap(), Some("txn-mempool-conflict"));
    let bump = kestrel_wallet::Order { fee_rate: Some(50.0), ..Action::Bump(item.id).into() };
    taker.wallet.place(&floor.world.shown(), 0, &bump).unwrap();
    assert_eq!(floor.deliver().tokens, Units(60));
    assert_eq!(floor.tokens()[1], 1_060);
}

#[test]
fn an_item_has_the_figures_of_the_version_that_is_mined() {
    let (mut floor, offers) = floor_with(&[(100, 8_000)]);
    floor.outrun(hundred_for(10_000), None, &offers[0]);
    let figures = |floor: &Floor| {
        let item = floor.nodes[TAKER].trader.items().remove(0);
        (item.id, item.txid, item.tokens, item.coin, item.fee)
    };
    let (lost, first) = (floor.unsent_swap(), figures(&floor));
    assert_eq!(floor.deliver().price, Some(Units(10_000)));
    floor.mine();
    floor.world.reorganise(1, vec![lost]);
    assert_eq!((floor.swaps(), figures(&floor)), (vec![(State::Confirmed, 100)], first));
}

#[test]
fn a_loser_that_is_mined_in_mid_race_is_not_replaced_whatever_providers_say() {
    let (mut floor, offers) = floor_with(&[(100, 8_000), (100, 9_500)]);
    floor.outrun(hundred_for(10_000), None, &offers[0]);
    let lost = floor.unsent_swap();
    floor.nodes[TAKER].providers = vec![Habit::Garbling];
    floor.nodes[TAKER].trader.flush(&mut floor.world);
    floor.turn(TAKER);
    floor.world.mine_only(vec![lost]);
    floor.settle();
    let traded = floor.deliver();
    assert!(traded.skipped.iter().all(|why| !why.contains("lost a race")), "{traded:?}");
    assert!(traded.skipped.iter().any(|why| why.contains("has spent the coins")), "{traded:?}");
    assert_eq!(floor.swaps(), [(State::Confirmed, 100)]);
}

#[test]
fn an_offer_that_is_taken_by_its_text_in_mid_race_is_paid_with_other_coins() {
    let (mut floor, offers) = floor_with(&[(100, 8_000), (100, 9_500), (50, 8_002)]);
    floor.outrun(hundred_for(10_000), None, &offers[0]);
    let taker = &mut floor.nodes[TAKER].trader;
    taker.flush(&mut floor.world);
    taker.place(&mut floor.world, Action::Take(offers[2].clone()));
    floor.deliver();
    assert_eq!(floor.swaps(), [(State::Confirmed, 100), (State::Confirmed, 50)]);
}

#[test]
fn a_cancellation_in_mid_race_ends_the_order() {
    let (mut floor, offers) = floor_with(&[(100, 8_000), (100, 9_500)]);
    floor.outrun(hundred_for(10_000), None, &offers[0]);
    floor.nodes[TAKER].trader.flush(&mut floor.world);
    floor.turn(TAKER);
    let taker = &mut floor.nodes[TAKER].trader;
    let cancel = Action::Cancel(taker.items()[0].id);
    taker.wallet.place(&floor.world.shown(), 0, &cancel.into()).unwrap();
    floor.run(Duration::ZERO);
    assert_eq!(floor.deliver().fills[0].price, Some(Units(8_000)));
    assert_eq!(floor.tokens()[1], 1_000);
}

/// The taker signs for the live quote, whose maker then hears nothing more.
fn stall(floor: &mut Floor, limit: u64) {
    floor.nodes[TAKER].delay = seconds(0.5);
    floor.nodes[TAKER].trading.order(Side::Buy, hundred_for(limit), None);
    while floor.nodes[TAKER].trader.items()[0].state != State::Signed {
        assert!(floor.results.is_empty(), "{:?}", floor.results);
        floor.run(seconds(0.1));
    }
    floor.hosts.iter_mut().for_each(|host| host.1 = Habit::Silent);
}

#[test]
fn an_order_whose_maker_stalls_takes_the_next_row() {
    for (limit, state, tokens) in
        [(15_000, State::Confirmed, 1_100), (14_999, State::Cancelled, 1_000)]
    {
        let (mut floor, _) = floor_with(&[(100, 15_000)]);
        stall(&mut floor, limit);
        floor.run(seconds(30.0));
        assert_eq!((floor.swaps(), floor.tokens()[1]), (vec![(state, 100)], tokens));
        assert_eq!(floor.nodes[TAKER].trader.wallet.stalled_swaps(), []);
    }
}

#[test]
fn a_stalled_swap_is_cancelled_if_its_replacement_loses_too() {
    let (mut floor, offers) = floor_with(&[(100, 15_000)]);
    stall(&mut floor, 15_000);
    floor.nodes[TAKER].is_sending = true;
    let id = floor.nodes[TAKER].trader.items()[0].id;
    let stalled = floor.nodes[TAKER].trader.wallet.newest_swap(id);
    while floor.nodes[TAKER].trader.wallet.newest_swap(id) == stalled {
        assert!(floor.results.is_empty(), "{:?}", floor.results);
        floor.run(seconds(0.1));
    }
    floor.nodes[RIVAL].trader.place(&mut floor.world, Action::Take(offers[0].clone()));
    floor.deliver();
    assert_eq!(floor.swaps(), [(State::Cancelled, 100)]);
}

#[test]
fn an_order_that_is_outbid_after_its_reply_ends_for_free_and_signs_no_more() {
    let (mut floor, offers) = floor_with(&[(100, 8_000), (100, 9_500)]);
    let rival = &mut floor.nodes[RIVAL].trader;
    rival.wallet.place(&floor.world.shown(), 0, &Action::Take(offers[0].clone()).into()).unwrap();
    rival.save();
    let outbidding = rival.wallet.poll_send().unwrap().transactions;
    assert_eq!(floor.buy(seconds(5.0)).unwrap().unwrap().undecided, Units(0));
    floor.world.mine_only(outbidding);
    floor.settle();
    floor.run(seconds(5.0));
    assert_ended_for_free(floor);
}

#[test]
fn a_repeat_after_a_restart_adds_no_swap_to_an_order_that_has_lost() {
    let (mut floor, offers) = floor_with(&[(100, 8_000), (100, 9_500)]);
    floor.outrun(hundred_for(10_000), Some("key".into()), &offers[0]);
    let taker = &mut floor.nodes[TAKER];
    taker.trader.save();
    taker.trader.restart(&floor.world);
    (taker.trading, taker.is_sending) = (Trading::new([9; 32]), false);
    floor.turn(TAKER);
    floor.buy(seconds(5.0)).unwrap().unwrap();
    assert_ended_for_free(floor);
}

/// A client that then orders again, as the manual says, buys once.
#[track_caller]
fn assert_ended_for_free(mut floor: Floor) {
    assert_eq!(floor.tokens()[1], 1_000);
    let item = floor.nodes[TAKER].trader.items().remove(0);
    assert_eq!((item.state, item.fee), (State::Conflicted, Some(Units(0))));
    floor.nodes[TAKER].trading.order(Side::Buy, hundred_for(10_000), None);
    floor.run(seconds(5.0));
    assert_eq!(floor.tokens()[1], 1_100);
}

#[test]
fn a_refused_swap_that_can_still_be_mined_shows_the_fee_that_it_would_pay() {
    let (mut floor, offers) = floor_with(&[(100, 8_000)]);
    floor.outrun(hundred_for(8_000), None, &offers[0]);
    let lost = floor.unsent_swap();
    let traded = floor.deliver();
    let refused = floor.nodes[TAKER].trader.items().remove(0);
    floor.world.mine_only(vec![lost]);
    floor.settle();
    let item = floor.nodes[TAKER].trader.items().remove(0);
    assert_eq!((traded.undecided, item.state), (Units(100), State::Confirmed));
    assert_eq!((refused.fee_if_mined, item.fee_if_mined), (item.fee, None));
    assert_eq!(traded.fee, item.fee);
}

#[test]
fn a_purchase_that_is_outbid_between_blocks_reads_as_refused_within_a_minute() {
    let (mut floor, offers) = floor_with(&[(100, 8_000)]);
    floor.nodes[TAKER].trading.order(Side::Buy, hundred_for(8_000), None);
    let bought = floor.deliver().fills.remove(0).item.unwrap();
    assert_eq!((bought.state, &bought.refusal), (State::Pending, &None));
    floor.run(seconds(45.0));
    let take = Action::Take(offers[0].clone()).into();
    let dear = kestrel_wallet::Order { fee_rate: Some(50.0), ..take };
    floor.nodes[RIVAL].trader.place(&mut floor.world, dear);
    floor.run(seconds(60.0));
    let trader = &mut floor.nodes[TAKER].trader;
    assert!(trader.wallet.activity(bought.id).unwrap().refusal.is_some());
    assert_eq!(trader.balance(&floor.world).tokens.pending, Units(0));
}
