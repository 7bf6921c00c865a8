//! A maker that starts again, from its own data folder or from an older copy of it.

use kestrel_market::Role;
use kestrel_market::limits::SHEET_BLOCKS;

use super::*;

impl Floor {
    /// Starts the maker's market anew, once its last sheet has lapsed.
    fn start_maker(&mut self, providers: &[Habit]) {
        self.world.mine(SHEET_BLOCKS + 1);
        let maker = &mut self.nodes[MAKER];
        (maker.trading, maker.gossip) = (
            Trading::new([99; 32]),
            Gossip::new(Book::new(self.world.network, 100), Role::Carrier),
        );
        maker.providers = providers.into();
        self.mine();
        self.run(seconds(5.0));
    }

    fn first_quote(&self) -> kestrel_wallet::api::Activity {
        self.nodes[MAKER].trader.items().into_iter().rfind(|it| it.kind == Kind::Sell).unwrap()
    }
}

#[test]
fn a_folder_that_is_put_back_lists_no_quote_that_was_withdrawn_or_changed_since() {
    let changes: [fn(&mut Floor); 3] = [
        |floor| drop(floor.nodes[MAKER].trader.wallet.withdraw_all()),
        |floor| floor.reprice(120),
        |floor| {
            // The fill stays with its two parties.
            floor.nodes.iter_mut().for_each(|node| node.is_sending = true);
            floor.buy(Duration::ZERO).unwrap().unwrap();
            floor.nodes.truncate(1);
        },
    ];
    for change in changes {
        let mut floor = Floor::new();
        floor.nodes[MAKER].trader.save();
        let folder = floor.nodes[MAKER].trader.folder();
        change(&mut floor);
        floor.turn(MAKER);
        floor.run(seconds(1.0));
        floor.nodes[MAKER].trader.put_back(&floor.world, &folder);
        floor.start_maker(&[Habit::Garbling, Habit::Silent, Habit::Honest]);
        assert!(floor.first_quote().paused.unwrap().contains("restarted"));
        assert!(floor.sheets.book().rows(Side::Sell, floor.now).is_empty());
    }
}

#[test]
fn a_restart_pauses_a_quote_until_its_owner_resumes_or_changes_it() {
    let resumptions: [fn(&mut Floor); 2] = [
        |floor| assert_eq!(floor.nodes[MAKER].trader.wallet.resume_all(0).len(), 1),
        |floor| floor.reprice(100),
    ];
    for resume in resumptions {
        let mut floor = Floor::new();
        let id = floor.first_quote().id;
        // The taker still has the sheet, and reaches the maker by it.
        floor.is_gossiping = false;
        floor.nodes[MAKER].trader.restart_paused(&floor.world);
        assert!(floor.buy(seconds(30.0)).unwrap().is_err());
        floor.is_gossiping = true;
        floor.start_maker(&[Habit::Honest]);
        let item = floor.first_quote();
        assert_eq!((item.id, item.state), (id, State::Negotiating));
        assert!(item.live.unwrap().needs_resume);
        assert!(floor.sheets.book().rows(Side::Sell, floor.now).is_empty());

        resume(&mut floor);
        floor.settle();
        assert_eq!(floor.first_quote().paused, None);
        assert_eq!(floor.buy(seconds(5.0)).unwrap().unwrap().price.unwrap(), Units(10_000));
    }
}

#[test]
fn a_new_quote_resumes_no_other() {
    let mut floor = Floor::new();
    floor.nodes[MAKER].trader.restart_paused(&floor.world);
    floor.start_maker(&[Habit::Honest]);
    let terms = Terms { side: Side::Sell, tokens: Tokens(100), price: 20_000 };
    let posting = Posting::new(terms, Tokens(100), 600);
    let new = floor.nodes[MAKER].trader.wallet.quote(&floor.world.shown(), 0, &posting).unwrap();
    floor.settle();
    let rows = floor.sheets.book().rows(Side::Sell, floor.now);
    assert_eq!(Vec::from_iter(rows.iter().map(|row| row.id.quote)), [Some(new)]);
}

#[test]
fn a_maker_that_stops_takes_its_quotes_off_the_book_first() {
    let mut floor = Floor::new();
    floor.nodes[MAKER].trading.close(1);
    floor.run(Duration::ZERO);
    assert!(floor.sheets.book().rows(Side::Sell, floor.now).is_empty());
    floor.mine();
    floor.run(seconds(5.0));
    assert!(floor.sheets.book().rows(Side::Sell, floor.now).is_empty());
    assert_eq!(
        (floor.first_quote().state, floor.drained),
        (State::Negotiating, vec![seconds(2.0)])
    );
}

#[test]
fn a_copy_that_runs_beside_the_maker_never_lists_a_withdrawn_quote() {
    let mut floor = Floor::new();
    floor.nodes[MAKER].trader.save();
    floor.nodes[TAKER].trader = floor.nodes[MAKER].trader.copied(&floor.world);
    floor.nodes[TAKER].trading = Trading::new([98; 32]);
    floor.nodes[MAKER].trader.wallet.withdraw_all();
    for _ in 0..SHEET_BLOCKS {
        floor.mine();
        floor.run(seconds(1.0));
        assert!(floor.sheets.book().rows(Side::Sell, floor.now).is_empty());
    }
}

#[test]
fn a_clock_that_is_set_back_neither_prolongs_a_quote_nor_ends_it() {
    for (step, restarts) in [(30.0, false), (3_600.0, true), (200_000.0, false)] {
        for (wait, is_open) in [(15.0, true), (21.0, false)] {
            let mut floor = Floor::new();
            let maker = &mut floor.nodes[MAKER];
            maker.lead = seconds(step);
            maker.trader.wallet.withdraw_all();
            let terms = Terms { side: Side::Sell, tokens: Tokens(100), price: 10_000 };
            let posting = Posting::new(terms, Tokens(100), 20);
            maker.trader.wallet.quote(&floor.world.shown(), step as u64, &posting).unwrap();
            floor.settle();
            floor.nodes[MAKER].lead = Duration::ZERO;
            floor.mine();
            if restarts {
                floor.nodes[MAKER].trader.restart_paused(&floor.world);
                floor.nodes[MAKER].trader.wallet.resume_all(0);
            }
            floor.run(seconds(wait));
            floor.mine();
            assert_eq!(floor.buy(seconds(30.0)).unwrap().is_ok(), is_open, "{step} {wait}");
        }
    }
}

#[test]
fn a_change_that_could_not_be_saved_does_not_end_a_quote_at_the_next_start() {
    let mut floor = Floor::new();
    floor.nodes[MAKER].is_disk_full = true;
    floor.buy(seconds(30.0));
    floor.nodes[MAKER].trader.restart_paused(&floor.world);
    floor.start_maker(&[Habit::Honest]);
    assert_eq!(floor.first_quote().state, State::Negotiating);
}

#[test]
fn a_backup_that_is_restored_elsewhere_leaves_the_makers_quote_alone() {
    let mut floor = Floor::new();
    floor.nodes[MAKER].trader.save();
    floor.nodes[TAKER].trader = floor.nodes[MAKER].trader.backed_up(&floor.world);
    floor.nodes[TAKER].trading = Trading::new([98; 32]);
    floor.mine();
    floor.run(seconds(5.0));
    assert_eq!(floor.sheets.book().rows(Side::Sell, floor.now).len(), 1);
    floor.nodes[MAKER].trader.restart_paused(&floor.world);
    floor.start_maker(&[Habit::Honest]);
    assert_eq!(floor.first_quote().state, State::Negotiating);
}

#[test]
fn a_second_restore_in_one_run_leaves_the_makers_quote_alone() {
    let mut floor = Floor::new();
    floor.nodes[MAKER].trader.save();
    floor.nodes[TAKER].trader = floor.nodes[MAKER].trader.backed_up(&floor.world);
    floor.mine();
    floor.run(seconds(5.0));
    assert_eq!(floor.sheets.book().rows(Side::Sell, floor.now).len(), 1);
    floor.nodes[MAKER].trader.restart_paused(&floor.world);
    floor.start_maker(&[Habit::Honest]);
    assert_eq!(floor.first_quote().state, State::Negotiating);
}

#[test]
fn a_maker_that_restarts_with_its_clock_set_back_replaces_its_old_sheet() {
    let mut floor = Floor::new();
    floor.nodes[MAKER].lead = seconds(300.0);
    floor.reprice(99);
    floor.run(seconds(1.0));
    let maker = &mut floor.nodes[MAKER];
    maker.trader.restart_paused(&floor.world);
    maker.trader.sync(&mut floor.world);
    maker.trader.wallet.resume_all(0);
    (maker.trading, maker.gossip) =
        (Trading::new([99; 32]), Gossip::new(Book::new(floor.world.network, 100), Role::Leaf));
    maker.lead = Duration::ZERO;
    floor.turn(MAKER);
    floor.run(seconds(5.0));
    assert_eq!(floor.buy(seconds(30.0)).unwrap().unwrap().price.unwrap(), Units(9_900));
}

#[test]
fn a_taker_whose_older_folder_is_put_back_does_not_repeat_a_keyed_order() {
    for is_standing in [false, true] {
        let mut floor = Floor::new();
        if is_standing {
            let maker = &mut floor.nodes[MAKER].trader;
            let (_, offer) = maker.list(&mut floor.world, 100, 9_000);
            floor.mine();
            floor.run(seconds(5.0));
            assert!(floor.world.base.utxo(&offer.outpoint, true).is_some());
        }
        let folder = floor.nodes[TAKER].trader.folder();
        let price = floor.buy(seconds(5.0)).unwrap().unwrap().price.unwrap();
        assert_eq!(price, Units(if is_standing { 9_000 } else { 10_000 }));
        let held = floor.tokens();
        floor.nodes[TAKER].trader.put_back(&floor.world, &folder);
        floor.mine();
        let refusal = floor.buy(seconds(5.0)).unwrap().unwrap_err();
        assert!(matches!(refusal, OrderError::Wallet(Error::KeyUsedElsewhere(_))), "{refusal}");
        assert_eq!(floor.tokens(), held);
    }
}

#[test]
fn an_older_folder_does_not_repeat_an_order_of_which_only_the_second_swap_went_through() {
    let mut floor = Floor::new();
    let (_, offer) = floor.nodes[MAKER].trader.list(&mut floor.world, 100, 9_000);
    floor.mine();
    let (taker, shown) = (&mut floor.nodes[TAKER].trader, floor.world.shown());
    // Every swap of an order has the tag of the order's key.
    let folder = taker.folder();
    let ties = kestrel_wallet::Ties { key: Some("key".into()), ..Default::default() };
    taker.wallet.take(&shown, (0, &ties), &offer, None.into()).unwrap();
    taker.flush(&mut floor.world);
    taker.put_back(&floor.world, &folder);
    floor.mine();
    let refusal = floor.buy(seconds(5.0)).unwrap().unwrap_err();
    assert!(matches!(refusal, OrderError::Wallet(Error::KeyUsedElsewhere(_))), "{refusal}");
}

#[test]
fn a_locked_wallet_takes_only_a_change_that_gives_takers_less() {
    let mut floor = Floor::new();
    floor.use_lockable_maker();
    let (wallet, shown) = (&mut floor.nodes[MAKER].trader.wallet, floor.world.shown());
    let id = wallet.quote_items()[0];
    wallet.lock();
    let at = |price| Requote { price: Units(price), per: Some(Units(1)), ..Requote::default() };
    let (more, longer) = (
        Requote { tokens: Some(Units(301)), ..at(120) },
        Requote { seconds: Some(601), ..at(120) },
    );
    for change in [at(99), more, longer] {
        assert_eq!(wallet.requote(&shown, 0, id, &change), Err(Error::Locked));
    }
    assert_eq!(wallet.requote(&shown, 0, id, &at(120)), Ok(id));
}

#[test]
fn a_share_lapses_during_a_pause_that_only_the_wall_clock_counts() {
    for (pause, tokens) in [(0.0, 900), (700.0, 1_000)] {
        let mut floor = Floor::new();
        floor.nodes[TAKER].delay = seconds(1.0);
        assert_eq!(floor.buy(seconds(2.5)), None);
        floor.nodes[MAKER].lead = seconds(pause);
        floor.run(seconds(30.0));
        assert_eq!(floor.tokens()[MAKER], tokens);
    }
}

#[test]
fn a_stop_waits_for_the_swap_that_an_order_has_signed_and_the_order_signs_no_other() {
    for rest in [None, Some(Default::default())] {
        let (mut floor, _) = super::losers::floor_with(&[(100, 8_000); 3]);
        let order =
            Order { tokens: Units(300), limit: Some(Units(24_000)), rest, ..Order::default() };
        floor.nodes[TAKER].is_sending = true;
        floor.nodes[TAKER].trading.order(Side::Buy, order, None);
        floor.run(Duration::ZERO);
        floor.nodes[TAKER].trading.close(1);
        floor.run(seconds(5.0));
        assert!(floor.drained.is_empty());
        let traded = floor.deliver();
        assert_eq!((traded.tokens, floor.drained.len()), (Units(100), 1));
        assert!(traded.skipped[0].contains("the node is stopping"), "{traded:?}");
        assert_eq!(floor.tokens()[1], 1_100);
    }
}

#[test]
fn a_locked_maker_takes_its_quotes_off_the_book_after_a_crash() {
    for was_withdrawing in [false, true] {
        let mut floor = Floor::new();
        floor.use_lockable_maker();
        floor.reprice(120);
        floor.run(seconds(1.0));
        if was_withdrawing {
            floor.nodes[MAKER].trader.wallet.withdraw_all();
            floor.turn(MAKER);
            floor.effects.clear();
        }
        assert_eq!(floor.sheets.book().rows(Side::Sell, floor.now).len(), 1);
        let maker = &mut floor.nodes[MAKER];
        maker.trader.restart_paused(&floor.world);
        assert_eq!(maker.trader.wallet.check_unlocked(), Err(Error::Locked));
        (maker.trading, maker.gossip) = (
            Trading::new([98; 32]),
            Gossip::new(Book::new(floor.world.network, 100), Role::Carrier),
        );
        floor.settle();
        assert!(floor.sheets.book().rows(Side::Sell, floor.now).is_empty(), "{was_withdrawing}");
    }
}
