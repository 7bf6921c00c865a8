//! A maker that starts again, from its own data folder or from an older copy of it.

use kestrel_market::limits::SHEET_BLOCKS;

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
