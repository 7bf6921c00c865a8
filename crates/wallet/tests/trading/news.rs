//! The last word of the news about each item is true, and comes once.

use std::collections::BTreeMap;

use kestrel_wallet::api::{Activity, Cursor, Happening, Holding, Kind, Notice, State, Units};
use kestrel_wallet::{Action, Ledger, Order, Subject};
use proptest::prelude::*;

use crate::cheat::output;
use crate::large_blocks::{block_on, extend_paying};
use crate::steps::{deposit, fork, signed, stranger, wait};
use crate::trader::{COIN, HONEST, Trader, market, offer_of, sell, send};
use crate::truth::has_moved;
use crate::world::World;

use Happening::*;

const NOW: u64 = 1_800_000_000;
const DAY: u64 = 86_400;

/// Marks as seen whatever it reads, as the node does for the program of `on_event`.
struct Listener {
    cursor: Cursor,
    time: u64,
}

impl Listener {
    fn of(trader: &Trader) -> Self {
        Self { cursor: trader.wallet.cursor(), time: NOW }
    }

    /// Oldest first.
    fn read(&mut self, trader: &mut Trader) -> Vec<Notice> {
        trader.save();
        let news = trader.wallet.news(Some(self.cursor), self.time);
        assert!(trader.wallet.resume_at(&self.cursor.to_string()).is_ok());
        self.cursor = news.cursor;
        news.notices.into_iter().rev().collect()
    }

    fn hear(&mut self, trader: &mut Trader) -> Vec<(u64, Happening)> {
        self.read(trader).iter().map(|notice| (notice.item.id, notice.what)).collect()
    }
}

fn skip_blocks(world: &mut World, trader: &mut Trader, count: u32) {
    for _ in 0..count {
        world.mine_only(Vec::new());
        trader.sync(world);
    }
}

#[test]
fn a_sale_that_a_fork_undoes_is_told_whoever_has_cancelled() {
    for seller_cancels in [false, true] {
        let (mut world, mut seller, mut buyer) = market();
        let (id, offer) = seller.list(&mut world, 400, 50_000);
        buyer.sync(&mut world);
        let purchase = buyer.place(&mut world, Action::Take(offer));
        let rival = match seller_cancels {
            true => seller.copied(&world).cancellation(&world, id),
            false => buyer.copied(&world).cancellation(&world, purchase.id),
        };
        let mut owner = Listener::of(&seller);
        wait(&mut world, &mut seller, 1);
        assert_eq!(owner.hear(&mut seller), [(id, Sold)]);
        fork(&mut world, &mut seller, 1, vec![rival]);
        assert_eq!(owner.hear(&mut seller), [(id, Undone)]);
        wait(&mut world, &mut seller, 8);
        assert_eq!(owner.hear(&mut seller), []);
    }
}

#[test]
fn a_stuck_split_is_told_and_so_is_its_end() {
    let (mut world, mut owner, _) = market();
    let mut listener = Listener::of(&owner);
    let split = Action::Split { asset: Holding::Coin, output: None, parts: 2 };
    let id = owner.place(&mut world, split).id;
    skip_blocks(&mut world, &mut owner, 3);
    let [notice] = &listener.read(&mut owner)[..] else { panic!("not one notice") };
    assert_eq!(notice.text, format!("The split is stuck; raise its fee (item {id})."));
    wait(&mut world, &mut owner, 8);
    assert_eq!(listener.hear(&mut owner), [(id, Mined)]);
}

#[test]
fn a_failed_payment_that_a_fork_mines_at_once_is_told() {
    let (mut world, mut payer, _) = market();
    let rival = payer.copied(&world).place(&mut world, send(&stranger(1).0, 1_000));
    let rival = signed(&world, &rival);
    world.base.forget_pending();
    let payment = payer.place(&mut world, send(&stranger(2).0, 2_000));
    let mut owner = Listener::of(&payer);
    world.mine_only(vec![rival]);
    payer.sync(&mut world);
    assert!(owner.hear(&mut payer).contains(&(payment.id, Failed)));
    let paid = signed(&world, &payment);
    fork(&mut world, &mut payer, 1, vec![paid]);
    assert!(owner.hear(&mut payer).contains(&(payment.id, Mined)));
}

#[test]
fn a_deposit_is_named_once_though_a_fork_has_it_searched_again() {
    let (mut world, mut shop, _) = market();
    let mut owner = Listener::of(&shop);
    deposit(&mut world, &mut shop, 9_000);
    let item = shop.items().remove(0);
    world.reorganise(1, vec![signed(&world, &item)]);
    shop.observe(&world, &world.shown());
    shop.wallet.follow(&world.shown());
    assert_eq!(shop.wallet.activity(item.id).unwrap().kind, Kind::Unknown);
    let [notice] = &owner.read(&mut shop)[..] else { panic!("not one notice") };
    assert_eq!(notice.text, format!("Received 0.00009 coin (item {}).", item.id));
    assert_eq!((notice.what, notice.item.coin), (Received, Some(Units(9_000))));
    wait(&mut world, &mut shop, 8);
    assert_eq!(owner.hear(&mut shop), []);
}

#[test]
fn a_deposit_is_not_told_again_when_its_first_event_is_no_longer_kept() {
    let (mut world, mut shop, _) = market();
    let mut owner = Listener::of(&shop);
    deposit(&mut world, &mut shop, 9_000);
    assert_eq!(owner.hear(&mut shop), [(shop.items()[0].id, Received)]);
    const CHANGED: u32 = 14;
    for _ in 0..2 {
        let event = (CHANGED, 1u64, shop.state(1), Some(world.shown().block()));
        (0..6_000).for_each(|_| shop.append_record(&event));
        shop.restart(&world);
        owner.cursor = shop.wallet.cursor();
    }
    wait(&mut world, &mut shop, 8);
    assert_eq!(owner.hear(&mut shop), []);
}

#[test]
fn a_restore_tells_of_its_last_week_and_of_all_that_comes_later() {
    let (mut world, mut shop, _) = market();
    world.mine_at((NOW + 30 * DAY) as u32, Vec::new());
    deposit(&mut world, &mut shop, 9_000);
    let mut restored = shop.restored_unsynced(&world, 0);
    restored.wallet.renumber_events(NOW + 31 * DAY);
    // However long the reader is away.
    let mut program = Listener { time: NOW + 99 * DAY, ..Listener::of(&restored) };
    restored.sync(&mut world);
    let told = Vec::from_iter(program.read(&mut restored).into_iter().map(|it| it.item.coin));
    assert_eq!(told, [Some(Units(9_000))]);
}

#[test]
fn a_step_back_fails_no_reward_and_makes_no_news_until_another_block_takes_its_place() {
    for is_replaced in [false, true] {
        let (mut world, mut miner, _) = market();
        let payout = output(COIN, &miner.wallet.receive(false).coin_script);
        let first = extend_paying(&world, vec![payout.clone()], Vec::new());
        let mut coinbase = first.at.transactions[0].clone();
        coinbase.output = vec![payout; 2];
        let second = block_on(&first.at, vec![coinbase]);
        let mut owner = Listener::of(&miner);
        for shown in [&first, &second] {
            miner.wallet.follow(shown);
            miner.wallet.found(shown, shown.block(), shown.at.proofs(0)).unwrap();
            miner.wallet.passed(HONEST, shown.block().height);
        }
        let rewards = Vec::from_iter(owner.hear(&mut miner).into_iter().map(|(id, _)| id));
        let states = |miner: &Trader| Vec::from_iter(rewards.iter().map(|&id| miner.state(id)));
        assert_eq!(states(&miner), [State::Confirmed; 2]);

        miner.wallet.follow(&world.shown());
        for _ in 0..2 {
            assert_eq!((states(&miner), owner.hear(&mut miner)), (vec![State::Reorged; 2], vec![]));
            miner.restart(&world);
        }
        if is_replaced {
            wait(&mut world, &mut miner, 1);
            assert_eq!(states(&miner), [State::Conflicted; 2]);
            assert_eq!(owner.hear(&mut miner), [(rewards[0], Failed), (rewards[1], Failed)]);
        } else {
            miner.wallet.follow(&second);
            assert_eq!(
                (states(&miner), owner.hear(&mut miner)),
                (vec![State::Confirmed; 2], vec![])
            );
        }
        miner.audit_events();
    }
}

#[derive(Clone, Copy, Debug)]
enum Move {
    Deposit,
    Pay,
    /// Another copy of the wallet pays, perhaps from the same coin.
    PayElsewhere,
    Sell,
    Take,
    Cancel,
    BuyerCancels,
    Mine,
    MineNothing,
    /// A miner takes any transaction that was ever signed and is valid.
    MineAny,
    Fork,
    StepBack,
    /// The node shows the tip, and its search has yet to get there.
    Follow,
    Sync,
    Restart,
    Read,
}

fn moves() -> impl Strategy<Value = Vec<(Move, usize)>> {
    use Move::*;
    let orders = vec![Deposit, Pay, PayElsewhere, Sell, Take, Take, Cancel, BuyerCancels];
    let blocks = vec![Mine, Mine, MineNothing, MineAny, Fork];
    let node = vec![StepBack, Follow, Follow, Sync, Sync, Restart, Read, Read, Read];
    let [orders, blocks, node] = [orders, blocks, node].map(prop::sample::select);
    prop::collection::vec((prop_oneof![1 => orders, 1 => blocks, 2 => node], 0..60usize), 20..80)
}

/// Mines any transaction that could be the first in a block on top of the tip.
fn mine_any(world: &mut World, choice: usize) {
    let is_unspent = |from: &bitcoin::TxIn| world.base.utxo(&from.previous_output, false).is_some();
    let valid = world.offered.iter().filter(|tx| tx.input.iter().all(is_unspent));
    let block = Vec::from_iter(valid.cycle().nth(choice).cloned());
    block.iter().for_each(|tx| world.note_sent(tx.clone()));
    world.mine_only(block);
}

/// Whether the last notice of an item, or the lack of one, leaves its owner knowing how it stands.
fn is_true(item: &Activity, is_ordered: bool, last: Option<&Notice>) -> bool {
    let by_kind = match item.kind {
        Kind::Receive => Received,
        Kind::Sell => Sold,
        _ => Spent,
    };
    let said = |words| last.is_some_and(|notice| notice.text.contains(words));
    match (last.map(|notice| notice.what), item.state) {
        (what, _) if has_moved(item) && (!is_ordered || item.offer.is_some()) => {
            what == Some(by_kind)
        }
        (None, State::Conflicted) => item.payee_paid_by.is_some(),
        (None, _) => true,
        (_, _) if has_moved(item) => said("is mined"),
        (Some(what), State::Conflicted) => what == Failed || item.payee_paid_by.is_some(),
        (Some(what), State::Cancelled) => what == Failed || said("is cancelled"),
        (Some(what), _) => matches!(what, Undone | Stuck),
    }
}

fn listen(moves: &[(Move, usize)]) {
    let (mut world, mut me, mut buyer) = market();
    for _ in 0..2 {
        deposit(&mut world, &mut me, COIN / 2);
    }
    let (first, earlier) = (world.height(), me.items().len());
    let mut copy = me.copied(&world);
    // One reads after every move, and the other only now and then.
    let mut readers = [(); 2].map(|()| (Listener::of(&me), BTreeMap::<u64, Notice>::new()));
    // A third looks after every move, and marks nothing as seen.
    let (seen, mut glimpsed) = (me.wallet.cursor(), BTreeMap::new());
    let (mut ordered, mut offers, mut purchases) = (Vec::new(), Vec::new(), Vec::new());
    let mut has_forked = false;
    let ending = [(Move::Sync, 0), (Move::Mine, 0), (Move::Sync, 0), (Move::Read, 0)];
    for (step, &(next, choice)) in moves.iter().chain(&ending).enumerate() {
        let dear = |action: Action| Order { fee_rate: Some(30.0), ..action.into() };
        let payment = send(&stranger(step as u8).0, 1_000 + step as u64);
        match next {
            Move::Deposit => {
                let to = me.wallet.receive(false);
                let script = [to.coin_script, to.token_script][choice % 2].clone();
                world.pay(&script, 9_000, choice as u64 % 2);
            }
            Move::Pay | Move::Sell => {
                me.sync(&mut world);
                let action = if let Move::Pay = next { payment } else { sell(10, 5_000) };
                if let Ok(item) = me.order(&mut world, action) {
                    ordered.push(item.id);
                    offers.extend(item.offer.as_ref().map(|_| offer_of(&item)));
                }
            }
            Move::PayElsewhere => {
                copy.sync(&mut world);
                _ = copy.order(&mut world, payment);
            }
            Move::Take if let Some(offer) = offers.iter().cycle().nth(choice) => {
                buyer.sync(&mut world);
                purchases
                    .extend(buyer.order(&mut world, Action::Take(offer.clone())).map(|it| it.id));
            }
            Move::Cancel if let Some(&id) = ordered.iter().cycle().nth(choice) => {
                _ = me.order(&mut world, dear(Action::Cancel(id)));
            }
            Move::BuyerCancels if let Some(&id) = purchases.last() => {
                _ = buyer.order(&mut world, dear(Action::Cancel(id)));
            }
            Move::Mine => world.mine(1 + choice as u32 % 2 * 6),
            Move::MineNothing => world.mine_only(Vec::new()),
            Move::MineAny => mine_any(&mut world, choice),
            Move::Fork => {
                world.reorganise((1 + choice as u32 % 3).min(world.height() - first), Vec::new());
                mine_any(&mut world, choice);
                has_forked = true;
            }
            Move::StepBack => {
                let shown = world.shown_at(first.max(world.height() - 2));
                me.observe(&world, &world.shown());
                me.wallet.follow(&shown);
            }
            Move::Follow => {
                me.observe(&world, &world.shown());
                me.wallet.follow(&world.shown());
            }
            Move::Sync => me.sync(&mut world),
            Move::Restart => me.restart(&world),
            Move::Take | Move::Cancel | Move::BuyerCancels | Move::Read => {}
        }
        let count = if let Move::Read = next { 2 } else { 1 };
        for (listener, heard) in &mut readers[..count] {
            for notice in listener.read(&mut me) {
                assert!(has_forked || notice.what != Undone, "{notice:?}");
                let clause = |it: &Notice| it.text.split(" (item").next().map(String::from);
                let is_repeat = heard.get(&notice.item.id).map(clause) == Some(clause(&notice));
                assert!(!is_repeat || notice.what == Stuck, "told twice: {notice:?}");
                heard.insert(notice.item.id, notice);
            }
        }
        let unseen = me.wallet.unseen_news(Some(seen), usize::MAX, NOW).notices;
        glimpsed.extend(unseen.into_iter().map(|notice| (notice.item.id, notice)));
    }
    for item in me.items().iter().filter(|item| item.id > earlier as u64) {
        for heard in readers.iter().map(|(_, heard)| heard).chain([&glimpsed]) {
            let last = heard.get(&item.id);
            let text = last.map(|notice| &notice.text);
            assert!(is_true(item, ordered.contains(&item.id), last), "{text:?} of {item:?}");
        }
    }
}

proptest! {
    #![proptest_config(crate::random::config())]

    #[test]
    fn the_last_word_about_each_item_is_true_and_comes_once(moves in moves()) {
        listen(&moves);
    }
}

#[test]
fn a_payment_is_not_told_again_if_the_history_is_held_after_a_step_back() {
    use Move::*;
    listen(&[PayElsewhere, MineAny, Sell, StepBack, Mine, Cancel].map(|next| (next, 0)));
}

#[test]
fn a_deposit_that_is_mined_again_past_the_horizon_is_told_as_undone_in_between() {
    use Move::*;
    let told = [(Pay, 0), (Deposit, 1), (Mine, 30), (Follow, 0), (Read, 0), (Fork, 0)];
    let held = [(StepBack, 0), (Mine, 1), (Cancel, 0), (StepBack, 0), (Mine, 0), (Read, 0)];
    listen(&[told, held].concat());
}

/// What a phone, a notification or `news --keep` tells, none of which moves the owner's place.
fn glance(trader: &mut Trader, seen: Cursor, limit: usize) -> Vec<(u64, Happening)> {
    trader.save();
    let notices = trader.wallet.unseen_news(Some(seen), limit, NOW).notices;
    notices.iter().map(|notice| (notice.item.id, notice.what)).collect()
}

#[test]
fn a_reader_who_marks_nothing_hears_that_a_deposit_is_undone_and_is_back() {
    let (mut world, mut shop, _) = market();
    let seen = shop.wallet.cursor();
    deposit(&mut world, &mut shop, 9_000);
    let item = shop.items().remove(0);
    assert_eq!(glance(&mut shop, seen, 9), [(item.id, Received)]);
    let (seen_mined, paid) = (shop.wallet.cursor(), signed(&world, &item));
    fork(&mut world, &mut shop, 1, Vec::new());
    assert_eq!([seen, seen_mined].map(|it| glance(&mut shop, it, 9)), [[(item.id, Undone)]; 2]);
    world.mine_only(vec![paid]);
    shop.sync(&mut world);
    assert_eq!(glance(&mut shop, seen, 9), [(item.id, Received)]);
    assert_eq!(glance(&mut shop, seen_mined, 9), [(item.id, Mined)]);
}

#[test]
fn an_owner_who_has_seen_a_sale_hears_that_it_is_undone_though_the_offer_has_ended_since() {
    let (mut world, mut seller, mut buyer) = market();
    let (id, offer) = seller.list(&mut world, 400, 50_000);
    buyer.sync(&mut world);
    buyer.place(&mut world, Action::Take(offer));
    let ending = seller.copied(&world).cancellation(&world, id);
    wait(&mut world, &mut seller, 1);
    seller.save();
    let seen = seller.wallet.cursor();
    fork(&mut world, &mut seller, 1, Vec::new());
    assert_eq!(glance(&mut seller, seen, 9), [(id, Undone)]);
    world.mine_only(vec![ending]);
    seller.sync(&mut world);
    assert_eq!(glance(&mut seller, seen, 9), [(id, Undone)]);
}

#[test]
fn a_reader_who_marks_nothing_hears_that_a_failed_payment_is_mined_after_all() {
    let (mut world, mut payer, _) = market();
    let rival = payer.copied(&world).place(&mut world, send(&stranger(1).0, 1_000));
    let rival = signed(&world, &rival);
    world.base.forget_pending();
    let payment = payer.place(&mut world, send(&stranger(2).0, 2_000));
    let seen = payer.wallet.cursor();
    world.mine_only(vec![rival]);
    payer.sync(&mut world);
    assert!(glance(&mut payer, seen, 9).contains(&(payment.id, Failed)));
    let paid = signed(&world, &payment);
    fork(&mut world, &mut payer, 1, vec![paid]);
    assert!(glance(&mut payer, seen, 9).contains(&(payment.id, Mined)));
}

#[test]
fn newer_deposits_crowd_no_warning_out_of_the_news() {
    let (mut world, mut owner, _) = market();
    let seen = owner.wallet.cursor();
    owner.copied(&world).place(&mut world, send(&stranger(1).0, 1_000));
    wait(&mut world, &mut owner, 1);
    wait(&mut world, &mut owner, 8);
    (0..4).for_each(|_| deposit(&mut world, &mut owner, 9_000));
    let told = Vec::from_iter(glance(&mut owner, seen, 2).into_iter().map(|(_, what)| what));
    assert_eq!(told, [Received, Received, Spent]);
    assert!(owner.wallet.unseen_news(Some(seen), 2, NOW).more);
}

#[test]
fn a_deposit_that_nobody_has_heard_of_is_not_told_while_the_node_has_stepped_back_from_its_block() {
    for returns in [true, false] {
        let (mut world, mut shop, _) = market();
        let (mut hook, seen) = (Listener::of(&shop), shop.wallet.cursor());
        deposit(&mut world, &mut shop, 9_000);
        let id = shop.items()[0].id;
        shop.wallet.follow(&world.shown_at(world.height() - 1));
        assert_eq!(shop.state(id), State::Reorged);
        assert_eq!((hook.hear(&mut shop), glance(&mut shop, seen, 9)), (vec![], vec![]));
        let marked = shop.wallet.unseen_news(Some(seen), 9, NOW).cursor;
        match returns {
            true => shop.sync(&mut world),
            false => fork(&mut world, &mut shop, 1, Vec::new()),
        }
        assert_eq!(hook.hear(&mut shop), Vec::from_iter(returns.then_some((id, Received))));
        assert_eq!(glance(&mut shop, marked, 9), [(id, if returns { Received } else { Undone })]);
    }
}
