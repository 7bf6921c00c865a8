//! A maker that starts again, from its own data folder or from an older copy of it.

use kestrel_market::KeptStamp;
use kestrel_market::limits::{KEPT_STAMPS, SHEET_BLOCKS, STAMP_SECONDS};

use super::*;

impl Floor {
    /// Starts the maker's market anew, once its last sheet has lapsed.
    fn start_maker(&mut self, providers: &[Habit]) {
        self.world.mine(SHEET_BLOCKS + 1);
        let maker = &mut self.nodes[MAKER];
        (maker.trading, maker.gossip) =
            (Trading::new([99; 32]), Gossip::new(Book::new(self.world.network, 100), true));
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
        floor.nodes[MAKER].providers = vec![Habit::Honest; 3];
        floor.nodes[MAKER].trader.save();
        let folder = floor.nodes[MAKER].trader.folder();
        change(&mut floor);
        floor.turn(MAKER);
        floor.run(seconds(1.0));
        floor.nodes[MAKER].trader.put_back(&floor.world, &folder);
        floor.start_maker(&[Habit::Garbling, Habit::Silent, Habit::Honest]);
        assert_eq!(floor.first_quote().state, State::Cancelled);
        assert!(floor.sheets.book().rows(Side::Sell, floor.now).is_empty());
    }
}

#[test]
fn a_quote_survives_a_restart_whatever_a_lying_or_silent_provider_does() {
    let mut floor = Floor::new();
    floor.reprice(99);
    floor.run(seconds(1.0));
    floor.nodes[MAKER].trader.restart(&floor.world);
    floor.start_maker(&[Habit::Garbling, Habit::Silent, Habit::Honest]);
    assert_eq!(floor.buy(seconds(5.0)).unwrap().unwrap().price, Units(9_900));
}

#[test]
fn after_a_start_a_quote_is_paused_until_a_provider_has_answered() {
    let mut floor = Floor::new();
    floor.nodes[MAKER].trader.restart(&floor.world);
    floor.start_maker(&[Habit::Silent]);
    assert!(floor.first_quote().paused.unwrap().contains("asking the providers"));
    assert!(floor.buy(seconds(5.0)).unwrap().is_err());
    floor.nodes[MAKER].providers = vec![Habit::Honest];
    floor.run(seconds(5.0));
    assert!(floor.buy(Duration::ZERO).unwrap().is_ok());
}

#[test]
fn a_change_that_could_not_be_saved_does_not_end_a_quote_at_the_next_start() {
    let mut floor = Floor::new();
    floor.nodes[MAKER].is_disk_full = true;
    floor.buy(seconds(30.0));
    floor.nodes[MAKER].trader.restart(&floor.world);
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
    floor.nodes[MAKER].trader.restart(&floor.world);
    floor.start_maker(&[Habit::Honest]);
    assert_eq!(floor.first_quote().state, State::Negotiating);
}

#[test]
fn a_withdrawal_outlasts_an_older_folder_and_then_a_newer_one() {
    let mut floor = Floor::new();
    let folders = [120, 130].map(|price| {
        floor.reprice(price);
        floor.run(seconds(1.0));
        floor.nodes[MAKER].trader.save();
        floor.nodes[MAKER].trader.folder()
    });
    floor.nodes[MAKER].trader.wallet.withdraw_all();
    floor.turn(MAKER);
    floor.run(seconds(1.0));
    for folder in folders {
        floor.nodes[MAKER].trader.put_back(&floor.world, &folder);
        floor.start_maker(&[Habit::Honest]);
        assert_eq!(floor.first_quote().state, State::Cancelled);
        assert!(floor.sheets.book().rows(Side::Sell, floor.now).is_empty());
    }
}

/// Puts back a copy of the maker's folder from before `change`, and gives the state of its quote.
fn after_put_back(mut floor: Floor, providers: &[Habit], change: impl Fn(&mut Floor)) -> State {
    floor.nodes[MAKER].trader.save();
    let folder = floor.nodes[MAKER].trader.folder();
    change(&mut floor);
    floor.nodes[MAKER].trader.put_back(&floor.world, &folder);
    floor.nodes[MAKER].trader.unlock();
    floor.start_maker(providers);
    floor.nodes[MAKER].trader.items()[0].state
}

fn withdraw(floor: &mut Floor) {
    floor.nodes[MAKER].trader.wallet.withdraw_all();
    floor.turn(MAKER);
    floor.run(seconds(1.0));
}

#[test]
fn a_locked_wallets_withdrawal_outlasts_a_folder_that_is_put_back() {
    for (withdraws, state) in [(true, State::Cancelled), (false, State::Negotiating)] {
        let mut floor = Floor::new();
        floor.use_lockable_maker();
        let change = |floor: &mut Floor| {
            floor.nodes[MAKER].trader.restart(&floor.world);
            floor.start_maker(&[Habit::Honest]);
            assert!(floor.nodes[MAKER].trader.wallet.check_unlocked().is_err());
            withdraws.then(|| withdraw(floor));
        };
        assert_eq!(after_put_back(floor, &[Habit::Honest], change), state);
    }
}

#[test]
fn a_withdrawal_without_a_network_reaches_the_providers_after_a_restart() {
    let change = |floor: &mut Floor| {
        floor.nodes[MAKER].providers = vec![Habit::Silent];
        withdraw(floor);
        floor.nodes[MAKER].trader.restart(&floor.world);
        floor.start_maker(&[Habit::Honest]);
    };
    assert_eq!(after_put_back(Floor::new(), &[Habit::Honest], change), State::Cancelled);
}

#[test]
#[should_panic(expected = "open bug put-back-folder-forgets-a-silent-withdrawal")]
fn a_withdrawal_that_reached_no_provider_outlasts_a_folder_that_is_put_back() {
    let change = |floor: &mut Floor| {
        floor.nodes[MAKER].providers = vec![Habit::Silent];
        withdraw(floor);
    };
    let state = after_put_back(Floor::new(), &[Habit::Honest], change);
    assert_eq!(state, State::Cancelled, "open bug put-back-folder-forgets-a-silent-withdrawal");
}

#[test]
fn an_old_folder_is_noticed_though_it_changes_and_restarts_before_the_provider_answers() {
    for other in [Habit::Silent, Habit::Honest] {
        let mut floor = Floor::new();
        floor.nodes[MAKER].trader.save();
        let folder = floor.nodes[MAKER].trader.folder();
        withdraw(&mut floor);
        floor.nodes[MAKER].trader.put_back(&floor.world, &folder);
        for price in [120, 130] {
            floor.start_maker(&[Habit::Silent, other]);
            floor.reprice(price);
            floor.run(seconds(1.0));
            floor.nodes[MAKER].trader.restart(&floor.world);
        }
        floor.start_maker(&[Habit::Honest, other]);
        assert!(floor.nodes[MAKER].trader.wallet.running_quotes().is_empty());
    }
}

#[test]
fn a_quote_survives_changes_and_restarts_while_providers_come_and_go() {
    let (honest, silent, slow) = (Habit::Honest, Habit::Silent, Habit::Slow);
    let mut floor = Floor::new();
    let runs = [[silent; 2], [silent, honest], [slow, silent], [silent; 2], [honest; 2]];
    for (providers, price) in runs.iter().zip(95..) {
        floor.nodes[MAKER].trader.restart(&floor.world);
        floor.start_maker(providers);
        floor.reprice(price);
        floor.run(seconds(1.0));
    }
    floor.nodes[MAKER].trader.restart(&floor.world);
    floor.start_maker(&[honest; 2]);
    assert_eq!(floor.buy(seconds(5.0)).unwrap().unwrap().price, Units(9_900));
}

#[test]
fn a_provider_that_returns_to_the_roster_ends_no_quote() {
    let mut floor = Floor::new();
    floor.nodes[MAKER].trader.restart(&floor.world);
    floor.start_maker(&[Habit::Honest; 3]);
    for (providers, price) in [(3, 99), (2, 98), (3, 97)] {
        floor.nodes[MAKER].providers = vec![Habit::Honest; providers];
        floor.reprice(price);
        floor.run(seconds(1.0));
    }
    assert_eq!(floor.first_quote().state, State::Negotiating);
}

#[test]
fn a_slow_providers_answer_still_ends_the_quotes_of_an_old_folder() {
    let change = |floor: &mut Floor| {
        floor.nodes[MAKER].providers = vec![Habit::Silent, Habit::Honest];
        withdraw(floor);
    };
    let providers = [Habit::Honest, Habit::Slow];
    assert_eq!(after_put_back(Floor::new(), &providers, change), State::Cancelled);
}

#[test]
fn a_withdrawal_outlasts_the_output_that_its_quote_was_listed_on() {
    let mut floor = Floor::new();
    floor.buy(Duration::ZERO).unwrap().unwrap();
    floor.nodes[MAKER].trader.save();
    let folder = floor.nodes[MAKER].trader.folder();
    withdraw(&mut floor);
    floor.nodes[MAKER].trader.put_back(&floor.world, &folder);
    floor.start_maker(&[Habit::Honest]);
    assert!(floor.nodes[MAKER].trader.wallet.running_quotes().is_empty());
}

#[test]
fn a_withdrawal_outlasts_a_new_quote_from_a_still_older_folder() {
    let mut floor = Floor::new();
    withdraw(&mut floor);
    let oldest = floor.nodes[MAKER].trader.folder();
    let post = |floor: &mut Floor| {
        let terms = Terms { side: Side::Sell, tokens: Tokens(100), price: 10_000 };
        let posting = Posting::new(terms, Tokens(100), 600);
        floor.nodes[MAKER].trader.wallet.quote(&floor.world.shown(), 0, &posting).unwrap();
        floor.turn(MAKER);
        floor.run(seconds(1.0));
    };
    post(&mut floor);
    floor.reprice(120);
    let change = |floor: &mut Floor| {
        withdraw(floor);
        floor.nodes[MAKER].trader.put_back(&floor.world, &oldest);
        floor.start_maker(&[Habit::Honest]);
        post(floor);
        // The new quote is no older than anything that the providers hold.
        floor.nodes[MAKER].trader.restart(&floor.world);
        floor.start_maker(&[Habit::Honest]);
        assert_eq!(floor.nodes[MAKER].trader.items()[0].state, State::Negotiating);
    };
    assert_eq!(after_put_back(floor, &[Habit::Honest], change), State::Cancelled);
}

#[test]
fn an_old_folders_quotes_end_even_if_the_first_save_of_that_fails() {
    let mut floor = Floor::new();
    floor.nodes[MAKER].trader.save();
    let folder = floor.nodes[MAKER].trader.folder();
    withdraw(&mut floor);
    floor.nodes[MAKER].trader.put_back(&floor.world, &folder);
    floor.nodes[MAKER].is_disk_full = true;
    floor.start_maker(&[Habit::Honest]);
    floor.mine();
    assert!(!floor.nodes[MAKER].is_disk_full);
    assert_eq!(floor.first_quote().state, State::Cancelled);
}

#[test]
fn a_withdrawals_reply_waits_up_to_three_seconds_for_most_providers() {
    let (honest, slow) = (Habit::Honest, Habit::Slow);
    for (providers, wait) in [([honest, honest, slow], 0.0), ([honest, slow, slow], 3.0)] {
        let mut floor = Floor::new();
        floor.nodes[MAKER].providers = providers.into();
        floor.nodes[MAKER].trader.wallet.withdraw_all();
        floor.nodes[MAKER].trading.drain(1);
        floor.run(seconds(10.0));
        assert_eq!(floor.drained, [seconds(wait)]);
    }
}

#[test]
fn a_flood_of_stamps_takes_no_other_makers_place_and_a_stamp_lapses() {
    let wallet = &Floor::new().nodes[MAKER].trader.wallet;
    let stamp = |key: u32, revision| {
        let mut provider = [0; 32];
        provider[..4].copy_from_slice(&key.to_le_bytes());
        wallet.stamp(&provider, revision)
    };
    // The table is full, and its oldest stamps are the first that would go.
    let mut filler = stamp(1, 1);
    let saved = (1..KEPT_STAMPS as u32 - 3).map(|number| {
        filler.key[..4].copy_from_slice(&number.to_le_bytes());
        filler
    });
    let saved = [stamp(0, 9)].into_iter().chain(saved);
    let mut stamps = Stamps::new(saved.map(|stamp| KeptStamp { stamp, time: 0 }));
    let flooder = Origin::of([11, 0, 0, 1].into());
    (2..100).for_each(|key| _ = stamps.exchange(flooder, stamp(key, 1), 1).unwrap());
    assert_eq!(stamps.all().count(), KEPT_STAMPS);
    let mut forged = stamp(0, 1);
    forged.revision = 10;
    assert_eq!(stamps.exchange(flooder, forged, 1), None);
    assert_eq!(stamps.exchange(flooder, stamp(0, 1), 1).unwrap().stamp, stamp(0, 9));
    stamps.exchange(flooder, stamp(1, 1), STAMP_SECONDS + 2).unwrap();
    assert_eq!(stamps.all().count(), 1);
}

#[test]
fn a_copy_that_runs_beside_the_maker_ends_a_withdrawn_quote_at_the_next_block() {
    let mut floor = Floor::new();
    floor.nodes[MAKER].trader.save();
    floor.nodes[TAKER].trader = floor.nodes[MAKER].trader.copied(&floor.world);
    floor.nodes[TAKER].trading = Trading::new([98; 32]);
    let running = |floor: &mut Floor| {
        floor.mine();
        floor.run(seconds(1.0));
        [MAKER, TAKER].map(|index| floor.nodes[index].trader.wallet.running_quotes().len())
    };
    assert_eq!(running(&mut floor), [1, 1]);
    withdraw(&mut floor);
    assert_eq!(running(&mut floor), [0, 0]);
    let terms = Terms { side: Side::Sell, tokens: Tokens(100), price: 10_000 };
    let posting = Posting::new(terms, Tokens(100), 600);
    floor.nodes[MAKER].trader.wallet.quote(&floor.world.shown(), 0, &posting).unwrap();
    assert_eq!([(); 2].map(|()| running(&mut floor)), [[1, 0]; 2]);
}

#[test]
fn a_second_restore_in_one_run_leaves_the_makers_quote_alone() {
    let mut floor = Floor::new();
    floor.nodes[MAKER].trader.save();
    floor.nodes[TAKER].trader = floor.nodes[MAKER].trader.backed_up(&floor.world);
    floor.mine();
    floor.run(seconds(5.0));
    assert_eq!(floor.sheets.book().rows(Side::Sell, floor.now).len(), 1);
    floor.nodes[MAKER].trader.restart(&floor.world);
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
    maker.trader.restart(&floor.world);
    maker.trader.sync(&mut floor.world);
    (maker.trading, maker.gossip) =
        (Trading::new([99; 32]), Gossip::new(Book::new(floor.world.network, 100), false));
    maker.lead = Duration::ZERO;
    floor.turn(MAKER);
    floor.run(seconds(5.0));
    assert_eq!(floor.buy(seconds(30.0)).unwrap().unwrap().price, Units(9_900));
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
        let price = floor.buy(seconds(5.0)).unwrap().unwrap().price;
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
    let (folder, second) = (taker.folder(), format!("1\n{}", blake3::hash(b"key")));
    let take = kestrel_wallet::Action::Take(offer).into();
    taker.wallet.place_tagged(&shown, 0, &take, Some(&second)).unwrap();
    taker.flush(&mut floor.world);
    taker.put_back(&floor.world, &folder);
    floor.mine();
    let refusal = floor.buy(seconds(5.0)).unwrap().unwrap_err();
    assert!(matches!(refusal, OrderError::Wallet(Error::KeyUsedElsewhere(_))), "{refusal}");
}

#[test]
fn a_liar_that_has_kept_old_stamps_ends_no_quote_of_a_restored_wallet() {
    let mut floor = Floor::new();
    floor.run(seconds(10.0));
    (101..110).for_each(|price| floor.reprice(price));
    floor.run(seconds(10.0));
    let maker = &mut floor.nodes[MAKER];
    let old = maker.trader.wallet.stamp(&[0; 32], maker.trader.wallet.quotes_revision());
    maker.trader = maker.trader.restored(&mut floor.world, 0);
    floor.stamps.clear();
    floor.start_maker(&[Habit::Honest]);
    let terms = Terms { side: Side::Sell, tokens: Tokens(100), price: 10_000 };
    let posting = Posting::new(terms, Tokens(100), 600);
    floor.nodes[MAKER].trader.wallet.quote(&floor.world.shown(), 0, &posting).unwrap();
    floor.mine();
    floor.stamps.get_mut(&0).unwrap().exchange(Origin::own(1), old, 0).unwrap();
    floor.mine();
    assert_eq!(floor.nodes[MAKER].trader.items()[0].state, State::Negotiating);
}

#[test]
fn a_wallet_goes_on_quoting_after_a_stamp_with_the_highest_revision() {
    let mut floor = Floor::new();
    let highest = floor.nodes[MAKER].trader.wallet.stamp(&[0; 32], u64::MAX);
    floor.stamps.get_mut(&0).unwrap().exchange(Origin::own(1), highest, 0).unwrap();
    floor.mine();
    assert_eq!(floor.first_quote().state, State::Cancelled);
    let terms = Terms { side: Side::Sell, tokens: Tokens(100), price: 10_000 };
    let posting = Posting::new(terms, Tokens(100), 600);
    floor.nodes[MAKER].trader.wallet.quote(&floor.world.shown(), 0, &posting).unwrap();
    floor.mine();
    assert!(floor.buy(seconds(5.0)).unwrap().is_ok());
}
