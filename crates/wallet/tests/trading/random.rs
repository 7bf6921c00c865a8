//! Random trading under crashes, missed blocks and reorganisations. Whatever happens, each
//! wallet's balances equal the chain's, and its history adds up to them. A copy of it agrees.

use std::collections::BTreeSet;

use bitcoin::OutPoint;
use kestrel_ledger::Tokens;
use kestrel_wallet::api::{Activity, Kind, Listed, State, Units};
use kestrel_wallet::{Action, Error, Ledger, Posting, ProviderKey, Side, Terms};
use proptest::prelude::*;

use crate::searching::is_pruned;
use crate::trader::{Folder, HONEST, LIAR, Trader, likely_tokens, sell, send};
use crate::truth::{Truth, has_moved, sums};
use crate::world::World;

#[derive(Clone, Copy, Debug)]
enum Move {
    SendTokens,
    SendCoin,
    Sell,
    Take,
    Swap(Side),
    Stall,
    Bump,
    Cancel,
    Deposit,
    Mine,
    Reorganise,
    Restart,
    MissBlocks,
    Sync,
}

pub fn config() -> ProptestConfig {
    let usual = ProptestConfig::default();
    ProptestConfig { cases: usual.cases / 4, ..usual }
}

fn moves() -> impl Strategy<Value = Vec<(Move, usize, u64)>> {
    use Move::*;
    let all = [
        SendTokens,
        SendCoin,
        Sell,
        Sell,
        Take,
        Take,
        Swap(Side::Buy),
        Swap(Side::Sell),
        Stall,
        Bump,
        Cancel,
        Deposit,
        Mine,
        Mine,
        Mine,
        Reorganise,
        Restart,
        MissBlocks,
        Sync,
    ];
    prop::collection::vec((prop::sample::select(all.to_vec()), 0..3usize, 1..300u64), 10..60)
}

fn play(
    world: &mut World,
    [me, you]: [&mut Trader; 2],
    what: Move,
    size: u64,
) -> Result<(), Error> {
    let recent = (me.items().len() as u64).saturating_sub(size % 3).max(1);
    let action = match what {
        Move::SendTokens => send(&you.wallet.receive(size.is_multiple_of(2)).token_address, size),
        Move::SendCoin => send(&you.wallet.receive(false).coin_address, 330 * size),
        Move::Sell => sell(size, 100 * size),
        Move::Take => Action::Take(you.wallet.open_offers().pop().ok_or(Error::OfferUnknown)?),
        Move::Bump => Action::Bump(recent),
        Move::Cancel => Action::Cancel(recent),
        Move::Swap(_) | Move::Stall => {
            let side = if let Move::Swap(side) = what { side } else { Side::Sell };
            let terms = Terms { side, tokens: Tokens(size), price: 10 * size };
            me.sync(world);
            you.sync(world);
            let id = you.wallet.quote(&world.shown(), 0, &Posting::new(terms, terms.tokens, 60))?;
            let swap = you
                .wallet
                .share(&world.shown(), 0, (id, terms.tokens), &Default::default())
                .and_then(|share| {
                    let (_, psbt) =
                        me.wallet.propose(&world.shown(), 0, terms.mirrored(), &share, None)?;
                    Ok((share, psbt))
                });
            me.save();
            world.proposed.extend(swap.iter().map(|(_, psbt)| psbt.unsigned_tx.clone()));
            match swap {
                Ok((share, psbt)) if matches!(what, Move::Swap(_)) => {
                    drop(you.wallet.accept(&world.shown(), 0, &share, psbt)?)
                }
                _ => drop(you.order(world, Action::Cancel(id))?),
            }
            return Ok(());
        }
        _ => {
            match what {
                Move::Deposit => {
                    world.pay(&me.wallet.receive(true).coin_script, 1_000 * size, 0);
                }
                Move::Mine => world.mine(1 + (size % 3) as u32),
                Move::Reorganise => world.reorganise(1 + (size % 8) as u32, Vec::new()),
                Move::Restart => me.restart(world),
                Move::MissBlocks => me.skip(world),
                _ => drop(me.audit(world)),
            }
            return Ok(());
        }
    };
    me.sync(world);
    // An order does just what its preview said, and is refused just as its preview was.
    let shown = crate::orders::preview(me, world, action.clone());
    let agreed = shown.as_ref().map(|it| it.agreed.clone()).unwrap_or_default();
    let is_take = matches!(action, Action::Take(_));
    let placed = me.order(world, kestrel_wallet::Order { agreed, ..action.into() }).map(drop);
    // Taking an offer again gives the first purchase, whatever a second would have cost.
    assert!(placed == shown.map(drop) || is_take && placed.is_ok(), "{placed:?}");
    me.balance(world);
    placed
}

/// What befalls a copy of the first trader's wallet, which does not trade.
#[derive(Clone, Copy, Debug)]
enum Fate {
    FromWords,
    FromBackup,
    /// From words, beside a provider that has pruned the older blocks.
    Late,
    /// A data folder from some earlier step is put back.
    OldFolder,
    Rescan,
    Replay,
    Skip,
    Search,
    Restart,
    /// A liar that hides some blocks is quicker than the honest providers.
    Outrun,
    /// Only that liar answers. No node can tell all that it hides until another is heard.
    Misled,
}

fn fates() -> impl Strategy<Value = Vec<(Fate, u32)>> {
    use Fate::*;
    let usual = prop::sample::select(vec![Replay, Replay, Skip, Search, Search, Restart, Outrun]);
    let rare = prop::sample::select(vec![FromWords, FromBackup, Late, OldFolder, Rescan, Misled]);
    prop::collection::vec((prop_oneof![6 => usual, 1 => rare], any::<u32>()), 60)
}

/// A copy of the first trader's wallet, whose providers are `honest` and one liar.
struct Copy<'a> {
    trader: Trader,
    honest: &'a [ProviderKey],
    /// The first trader's writes and ledger, at each step so far.
    folders: Vec<Folder>,
    /// The liar has had the last word, with no honest provider in reach.
    is_misled: bool,
}

impl Copy<'_> {
    fn befall(&mut self, world: &World, first: &Trader, (fate, draw): (Fate, u32)) {
        let Self { trader: copy, honest, folders, is_misled } = self;
        folders.push(first.folder());
        match fate {
            Fate::FromWords => *copy = first.restored_unsynced(world, 0),
            Fate::FromBackup => *copy = first.backed_up(world),
            Fate::Late => {
                *copy = first.restored_unsynced(world, 0);
                copy.wallet.follow(&world.shown());
                let (all, height) =
                    ([honest, &[LIAR][..]].concat(), draw % world.shown().block().height);
                all.iter().for_each(|provider| _ = is_pruned(copy, *provider, height));
                copy.wallet.conclude(&all, &[], &all, 0);
            }
            Fate::OldFolder => copy.put_back(world, &folders[draw as usize % folders.len()]),
            Fate::Rescan => copy.wallet.rescan(draw % world.shown().block().height),
            Fate::Replay => copy.observe(world, &world.shown()),
            Fate::Skip => copy.skip(world),
            Fate::Restart => copy.restart(world),
            Fate::Search | Fate::Outrun | Fate::Misled => {}
        }
        if !matches!(fate, Fate::Restart) {
            copy.wallet.follow(&world.shown());
        }
        let all = [honest, &[LIAR][..]].concat();
        match fate {
            Fate::Search => {
                let height = copy.wallet.scanned() + draw % 12;
                honest.iter().for_each(|provider| copy.search_to(world, *provider, true, height));
                copy.wallet.conclude(&all, &[], honest, 0);
            }
            Fate::Outrun | Fate::Misled => {
                copy.search_some(world, LIAR, |height| draw >> (height % 32) & 1 == 1, u32::MAX);
                let awaited = if let Fate::Outrun = fate { &all[..] } else { &[LIAR] };
                copy.wallet.conclude(&all, &[], awaited, u32::MAX);
            }
            _ => {}
        }
        copy.save();
        *is_misled = match fate {
            Fate::Misled => true,
            Fate::Rescan | Fate::Replay | Fate::Skip | Fate::Restart => *is_misled,
            // What it concluded meanwhile holds until the honest providers have caught up.
            Fate::Search | Fate::Outrun => {
                *is_misled && copy.wallet.info().rescanning_from.is_some()
            }
            _ => false,
        };
    }
}

/// What each order of a wallet's has spent or offered, in all of its versions.
#[derive(Default)]
struct Inputs(BTreeSet<(u64, OutPoint)>);

impl Inputs {
    fn note(&mut self, world: &World, trader: &Trader) {
        let is_ordered = |it: &Activity| !matches!(it.state, State::Cancelling | State::Cancelled);
        for item in trader.items().into_iter().filter(is_ordered) {
            let lot = item.offer.map(|offer| offer.outpoint);
            let spent = lot.map(|it| it.txid).or(item.txid).map(|txid| world.inputs(txid));
            self.0.extend(spent.into_iter().flatten().chain(lot).map(|from| (item.id, from)));
        }
    }
}

/// Whatever the copy states of a mined transaction or an offer is what the original does.
fn assert_agrees(world: &World, copy: &Trader, first: &Trader, inputs: &Inputs) {
    let (truth, chain) = (first.items(), Truth::of(world, first));
    let was_opened = |offer: &Listed| chain.effect(offer.outpoint.txid).is_some();
    for item in copy.items() {
        let context = || format!("{item:#?} among {truth:#?}");
        if let Some(offer) = &item.offer {
            // A copy can't know of a cancellation that is not yet mined, so the ledger decides.
            let is_listed = world.shown().at.ledger.entries.contains_key(&offer.outpoint);
            let is_open = is_listed && item.state != State::Cancelling;
            assert_eq!(offer.open, is_open, "{}", context());
        }
        if !has_moved(&item) {
            continue;
        }
        let Some(same) = truth.iter().find(|it| it.txid == item.txid) else {
            // An item may need two cancellations, of which it names one and counts both fees.
            let cost =
                |it: &Activity| it.txid.and_then(|it| chain.effect(it)).map_or(0, |it| -it.1);
            let spent = world.inputs(item.txid.unwrap());
            let has_paid = |it: &Activity| {
                matches!(it.state, State::Cancelling | State::Cancelled)
                    && spent.iter().any(|from| inputs.0.contains(&(it.id, *from)))
                    && it.fee >= Some(Units(cost(it) + cost(&item)))
            };
            let moves_nothing = [item.tokens, item.coin].iter().flatten().all(|leg| leg.0 == 0);
            let is_payment = matches!(item.kind, Kind::Send | Kind::Unknown);
            assert!(is_payment && moves_nothing && truth.iter().any(has_paid), "{}", context());
            continue;
        };
        // The chain does not tell a cancelled payment or swap from a payment to oneself.
        let (kind, state, tokens) = match same.state {
            // Nor does it show an offer whose opening was replaced.
            State::Cancelled if !same.offer.as_ref().is_some_and(was_opened) => {
                (Kind::Send, item.state, Some(Units(0)))
            }
            // A search that began late has the cancellation of an offer that it lacks.
            State::Cancelled if item.kind == Kind::Unknown => {
                (item.kind, item.state, Some(Units(0)))
            }
            _ => (same.kind, same.state, same.tokens),
        };
        let stated = if item.kind == Kind::Unknown { kind } else { item.kind };
        assert_eq!(
            (stated, item.state, item.tokens.or(tokens)),
            (kind, state, tokens),
            "{}",
            context()
        );
    }
}

/// Syncs, and makes again the cancellations that were lost, as a node does.
fn tend(world: &mut World, trader: &mut Trader) {
    trader.sync(world);
    crate::steps::reconcile(world, trader);
    trader.flush(world);
}

fn trade_beside_a_copy(
    honest: &[ProviderKey],
    steps: impl IntoIterator<Item = ((Move, usize, u64), (Fate, u32))>,
) {
    let mut world = World::new();
    let mut traders = [1, 2].map(|number| Trader::funded(&mut world, number));
    world.mine(10);
    let trader = traders[0].backed_up(&world);
    let mut twin = Copy { trader, honest, folders: Vec::new(), is_misled: false };
    let mut inputs = Inputs::default();
    for ((what, who, size), fate) in steps {
        let pair = traders.get_disjoint_mut([who % 2, 1 - who % 2]).unwrap();
        let _ = play(&mut world, pair, what, size);
        traders[0].sync(&mut world);
        traders[1].flush(&mut world);
        inputs.note(&world, &traders[0]);
        twin.befall(&world, &traders[0], fate);
        let (copy, chain) = (&mut twin.trader, Truth::of(&world, &traders[0]));
        chain.check_searched(&world, &mut traders[0]);
        let listed_at = copy.wallet.history(None, 1, false).block;
        if !twin.is_misled && listed_at == Some(world.shown().block()) {
            assert_agrees(&world, copy, &traders[0], &inputs);
        }
        // Asking for a balance moves a wallet to the tip, which a restart is not to do.
        if !matches!(fate.0, Fate::Restart) {
            chain.check_tokens(&world, copy, &mut traders[0]);
            if !twin.is_misled {
                chain.check_searched(&world, copy);
            }
        }
        copy.audit_events();
        let truth = traders[0].items();
        for item in copy.items().into_iter().filter(|item| has_moved(item) && item.tokens.is_some())
        {
            let same = truth.iter().find(|same| has_moved(same) && same.txid == item.txid);
            assert!(same.is_none_or(|same| same.tokens == item.tokens), "{item:?}, not {same:?}");
        }
    }
    for _ in 0..3 {
        world.mine(3);
        traders.iter_mut().for_each(|trader| tend(&mut world, trader));
    }
    let mut copy = twin.trader;
    copy.sync(&mut world);
    Truth::of(&world, &traders[0]).check_searched(&world, &mut copy);
    assert_agrees(&world, &copy, &traders[0], &inputs);
    assert!(copy.items().iter().all(|item| !has_moved(item) || item.kind != Kind::Unknown));
    let [theirs, ours] = [&mut copy, &mut traders[0]].map(|trader| trader.balance(&world));
    assert_eq!((theirs.coin.total, theirs.tokens.offered), (ours.coin.total, ours.tokens.offered));
    assert_eq!(sums(&copy.wallet.csv().unwrap()), (ours.tokens.total, ours.coin.total.unwrap()));
    let done = copy.items().into_iter().filter(has_moved);
    assert_eq!(done.map(|item| likely_tokens(&item).unwrap().0).sum::<i128>(), ours.tokens.total.0);
}

fn trade(moves: &[(Move, usize, u64)]) {
    let mut world = World::new();
    let mut traders = [1, 2, 3].map(|number| Trader::funded(&mut world, number));
    world.mine(10);
    for &(what, who, size) in moves {
        let pair = traders.get_disjoint_mut([who, (who + 1 + size as usize % 2) % 3]).unwrap();
        let outcome = play(&mut world, pair, what, size);
        assert!(!matches!(outcome, Err(Error::Unsafe(_))), "honest wallets agree: {outcome:?}");
        traders.iter_mut().for_each(|trader| trader.flush(&mut world));
    }
    for _ in 0..3 {
        world.mine(1);
        traders.iter_mut().for_each(|trader| trader.sync(&mut world));
    }
    world.mine(7);
    let holdings = traders.each_mut().map(|trader| trader.audit(&mut world));
    assert_eq!(holdings.iter().map(|(tokens, _)| tokens).sum::<i128>(), 3_000);
    for (trader, holding) in traders.iter().zip(holdings) {
        assert_eq!(trader.restored(&mut world, 0).audit(&mut world), holding);
    }
}

#[test]
fn a_child_that_was_to_speed_up_a_lost_swap_costs_nothing() {
    use Move::*;
    trade(&[(SendTokens, 0, 1), (Swap(Side::Sell), 0, 63), (Cancel, 0, 22), (Bump, 2, 273)]);
}

#[test]
fn speeding_up_what_rests_on_a_removed_deposit_that_was_never_replayed_is_not_called_unsafe() {
    use Move::*;
    let paid = [(Sell, 0, 1), (SendTokens, 0, 228), (Mine, 0, 1), (MissBlocks, 1, 1)];
    trade(&[&paid[..], &[(Sell, 1, 1), (Take, 0, 1), (Reorganise, 0, 1), (Bump, 1, 12)]].concat());
}

#[test]
fn cancelling_an_offer_that_rests_on_a_removed_purchase_is_not_called_unsafe() {
    use Move::*;
    let bought = [(Sell, 1, 133), (Mine, 0, 9), (SendTokens, 1, 1), (Take, 0, 104), (Mine, 0, 168)];
    let removed = [(Sell, 0, 2), (SendTokens, 0, 2), (Reorganise, 0, 1), (Cancel, 0, 94)];
    trade(&[&bought[..], &removed].concat());
}

#[test]
fn what_providers_take_on_top_of_a_removed_swap_is_expected_though_its_signature_is_lacking() {
    use Move::*;
    let sold = [(Swap(Side::Buy), 1, 33), (Mine, 0, 1), (Sell, 1, 1), (Cancel, 1, 21)];
    let built = [(SendTokens, 0, 1), (Swap(Side::Buy), 0, 34), (Reorganise, 0, 1), (Sync, 1, 1)];
    trade(&[sold, built].concat());
}

#[test]
fn an_event_tells_of_an_item_that_is_no_longer_final_in_a_history_that_is_held() {
    use {Fate::*, Move::*};
    let pay = [(SendTokens, 0, 1); 5];
    let first = [&[(Move::Restart, 0, 1)][..], &pay, &[(Reorganise, 0, 230)]].concat();
    let moves = [&first[..], &pay, &[(Mine, 0, 6), (Reorganise, 0, 1)]].concat();
    let fates = [
        (Replay, 0),
        (Replay, 2046309927),
        (Search, 1426436373),
        (Fate::Restart, 2067530978),
        (OldFolder, 407612186),
        (Replay, 3399041809),
        (Replay, 668354220),
        (Replay, 3580132547),
        (Search, 809734897),
        (Outrun, 1081907580),
        (Outrun, 1711349786),
        (Fate::Restart, 3071942035),
        (Skip, 3179490014),
        (Replay, 518775752),
    ];
    for honest in 1..=2 {
        trade_beside_a_copy(&[HONEST, [3; 32]][..honest], moves.iter().copied().zip(fates));
    }
}

#[test]
fn a_sale_has_one_item_if_it_is_found_before_another_copys_version_of_its_opening() {
    use {Fate::*, Move::*};
    let listed = [(Bump, 0, 1), (Sell, 2, 1), (Bump, 0, 9), (SendTokens, 0, 1), (Mine, 0, 1)];
    let pay = (SendTokens, 0, 1);
    let moves = [listed, [(Take, 1, 1), pay, (Mine, 0, 1), pay, pay]].concat();
    let old = [(OldFolder, 329105251), (Rescan, 283414643), (Skip, 0), (Replay, 0)];
    let fates = [&[(Replay, 0); 4][..], &old, &[(Outrun, 3045482190), (Search, 147594144)]];
    trade_beside_a_copy(&[HONEST], moves.into_iter().zip(fates.concat()));
}

#[test]
fn an_offer_whose_opening_a_liar_hides_is_open_after_a_restart() {
    use {Fate::*, Move::*};
    let moves = [&[(Sell, 0, 1), (Mine, 0, 1)][..], &[(Sync, 1, 1); 5]].concat();
    let hidden = [(Fate::Restart, 0), (Misled, 0), (Fate::Restart, 0), (Outrun, 0)];
    let fates = [&[(Replay, 0), (OldFolder, 0)][..], &hidden, &[(Fate::Restart, 0)]].concat();
    trade_beside_a_copy(&[HONEST], moves.into_iter().zip(fates));
}

#[test]
fn a_revived_swap_says_so_if_providers_refuse_the_order_that_has_taken_its_coin() {
    use Move::*;
    let stalled = [(Deposit, 2, 3), (Stall, 0, 33), (Sell, 1, 1), (SendTokens, 2, 1)];
    let paid = [(SendTokens, 0, 1), (Mine, 0, 1), (Swap(Side::Buy), 1, 1), (Take, 2, 85)];
    let raced = [(SendTokens, 1, 1), (Take, 0, 66), (Reorganise, 0, 1), (Sync, 0, 1)];
    trade(&[stalled, paid, raced].concat());
}

#[test]
fn a_restore_does_not_say_that_a_sale_which_a_fork_has_removed_moved_no_tokens() {
    use {Fate::*, Move::*};
    let steps = [
        ((Sell, 0, 1), (Replay, 3099237852)),
        ((Swap(Side::Buy), 2, 33), (Late, 3459766247)),
        ((SendTokens, 0, 1), (Search, 3293038996)),
        ((SendTokens, 0, 1), (Search, 2900748476)),
        ((SendTokens, 0, 1), (Outrun, 220821489)),
        ((SendTokens, 0, 1), (Search, 3061611739)),
        ((Mine, 0, 5), (Search, 4054589916)),
        ((Mine, 0, 2), (Replay, 1116125258)),
        ((SendTokens, 0, 1), (Search, 979665735)),
        ((Mine, 0, 1), (Skip, 2386068481)),
        ((Take, 0, 1), (Skip, 921634372)),
        ((SendTokens, 0, 1), (Outrun, 46064600)),
        ((Take, 1, 1), (Outrun, 1734104278)),
        ((SendTokens, 0, 1), (Skip, 1271993116)),
        ((SendTokens, 0, 76), (Rescan, 23239838)),
        ((Swap(Side::Buy), 0, 30), (Fate::Restart, 174343608)),
        ((Take, 2, 184), (Replay, 18387361)),
        ((Sync, 0, 121), (Search, 1852709480)),
        ((Deposit, 1, 283), (Outrun, 954867225)),
        ((Take, 0, 96), (Replay, 1702508052)),
        ((Mine, 0, 261), (Outrun, 2209609905)),
        ((MissBlocks, 2, 160), (Replay, 1803855250)),
        ((Stall, 2, 67), (Fate::Restart, 928367551)),
        ((Mine, 1, 48), (FromWords, 3686057321)),
        ((Take, 2, 205), (Outrun, 3085542070)),
        ((Sell, 1, 153), (Skip, 3431858638)),
        ((Move::Restart, 1, 180), (Replay, 3662504263)),
        ((SendCoin, 1, 224), (Outrun, 1779849545)),
        ((Reorganise, 1, 95), (Replay, 3629368985)),
    ];
    trade_beside_a_copy(&[HONEST], steps);
}

#[test]
fn a_swap_that_a_fork_has_revived_says_so_if_providers_lack_its_rival() {
    use Move::*;
    let paid = [(SendCoin, 0, 1), (SendTokens, 0, 1), (Deposit, 1, 3), (SendTokens, 0, 1)];
    let bumped = [(SendTokens, 0, 1), (Bump, 0, 1), (SendTokens, 0, 1), (SendTokens, 0, 1)];
    let lost = [(Mine, 0, 1), (Stall, 1, 33), (Sell, 0, 1), (Swap(Side::Sell), 1, 222)];
    let built = [(Mine, 0, 24), (Bump, 0, 1), (Swap(Side::Sell), 2, 95), (Reorganise, 2, 236)];
    let moves = [&paid[..], &bumped, &lost, &built, &[(Cancel, 2, 292), (Sync, 1, 17)]].concat();
    trade_beside_a_copy(&[HONEST], moves.into_iter().map(|it| (it, (Fate::Replay, 0))));
}

proptest! {
    #![proptest_config(config())]

    #[test]
    fn every_wallet_ends_with_what_its_history_says(moves in moves()) {
        trade(&moves);
    }

    #[test]
    fn a_copy_of_a_wallet_never_contradicts_it(moves in moves(), fates in fates(), honest in 1..=2usize) {
        trade_beside_a_copy(&[HONEST, [3; 32]][..honest], moves.into_iter().zip(fates));
    }
}

#[test]
fn a_stalled_swap_is_not_expected_once_the_other_side_has_put_its_coins_into_another() {
    use Move::*;
    let paid = [(SendCoin, 2, 6), (SendTokens, 2, 1), (SendTokens, 0, 1), (Deposit, 2, 2)];
    let swaps = [(Swap(Side::Buy), 2, 120), (Swap(Side::Sell), 2, 120)];
    let moves = [&paid[..], &[(Stall, 1, 33), (Mine, 0, 1)], &swaps, &[(Sync, 1, 1)]].concat();
    trade_beside_a_copy(&[HONEST], moves.into_iter().map(|it| (it, (Fate::Replay, 0))));
}

#[test]
fn an_offer_two_steps_from_a_refused_swap_costs_nothing() {
    use Move::*;
    let bought = [(Deposit, 0, 1), (Sell, 0, 1), (Swap(Side::Buy), 0, 33), (Mine, 0, 1)];
    let built = [(SendTokens, 1, 1), (Reorganise, 0, 1), (Sell, 1, 1)];
    let lost = [(Cancel, 0, 82), (Cancel, 1, 43), (Bump, 2, 97), (Reorganise, 0, 1), (Sync, 1, 1)];
    let moves = [&bought[..], &built, &lost].concat();
    trade_beside_a_copy(&[HONEST], moves.into_iter().map(|it| (it, (Fate::Replay, 0))));
}

#[test]
fn pending_is_the_sum_of_the_unmined_items_after_a_fork_has_removed_swaps() {
    use Move::*;
    let swap = Swap(Side::Sell);
    let first =
        [(SendTokens, 0, 1), (Bump, 0, 10), (SendTokens, 0, 1), (swap, 2, 33), (Mine, 0, 1)];
    let second = [(swap, 2, 291), (Mine, 0, 1), (Sell, 2, 291), (Cancel, 0, 45), (swap, 1, 153)];
    let moves = [&first[..], &second, &[(Reorganise, 2, 254), (Sync, 0, 260)]].concat();
    trade_beside_a_copy(&[HONEST], moves.into_iter().map(|it| (it, (Fate::Replay, 0))));
}

#[test]
fn an_offer_that_rests_on_a_swap_ends_once_the_lost_cancellation_of_that_is_made_again() {
    use Move::*;
    let bought = [(Swap(Side::Buy), 1, 204), (Mine, 0, 1), (SendTokens, 2, 95)];
    let built =
        [(Swap(Side::Sell), 1, 110), (SendTokens, 0, 66), (SendTokens, 0, 44), (Sell, 2, 44)];
    let cancelled = [(Cancel, 2, 221), (Swap(Side::Buy), 1, 33), (Cancel, 2, 71)];
    let moves = [&bought[..], &built, &cancelled].concat();
    trade_beside_a_copy(&[HONEST], moves.into_iter().map(|it| (it, (Fate::Replay, 0))));
}

#[test]
fn a_copy_calls_an_offer_open_that_the_ledger_holds() {
    use {Fate::*, Move::*};
    let steps = [
        ((SendTokens, 0, 245), (Search, 1434314428)),
        ((Deposit, 2, 268), (Search, 760800700)),
        ((Sell, 2, 86), (Outrun, 1148814227)),
        ((SendTokens, 0, 102), (Outrun, 253872684)),
        ((Swap(Side::Sell), 2, 252), (Outrun, 2759839577)),
        ((Stall, 1, 176), (Outrun, 645944336)),
        ((Deposit, 0, 17), (Search, 2334433773)),
        ((SendTokens, 2, 277), (Outrun, 1734842118)),
        ((Reorganise, 1, 8), (Rescan, 3535895627)),
        ((Take, 2, 247), (Replay, 7595525)),
        ((Mine, 2, 65), (Skip, 3920872469)),
        ((Cancel, 2, 270), (Search, 460465015)),
        ((Sync, 1, 233), (Replay, 2984223170)),
        ((Move::Restart, 1, 227), (Replay, 241479875)),
        ((Sell, 0, 132), (Replay, 1848400364)),
        ((Cancel, 1, 267), (Late, 1866024233)),
        ((Sync, 0, 143), (Search, 4111830298)),
        ((Cancel, 1, 265), (Replay, 2935412093)),
        ((Sync, 2, 299), (Replay, 2984528731)),
        ((Stall, 0, 257), (Outrun, 3179640514)),
        ((Mine, 0, 273), (Fate::Restart, 4175994876)),
        ((Mine, 1, 78), (Search, 2039989316)),
        ((Deposit, 1, 296), (OldFolder, 3264457522)),
        ((Take, 1, 93), (Outrun, 471662931)),
        ((Stall, 0, 27), (Replay, 1647605208)),
        ((Reorganise, 1, 196), (Outrun, 179177863)),
        ((Swap(Side::Buy), 1, 213), (FromBackup, 3328306705)),
        ((Mine, 0, 62), (OldFolder, 1517834493)),
        ((Stall, 0, 160), (Misled, 412107346)),
        ((Sync, 0, 192), (Skip, 1206709544)),
        ((SendCoin, 0, 47), (Fate::Restart, 3981927630)),
        ((MissBlocks, 1, 239), (Replay, 3181654265)),
        ((Stall, 2, 223), (Replay, 2394228980)),
        ((MissBlocks, 1, 98), (Replay, 2849769771)),
        ((Stall, 1, 39), (Search, 1384481220)),
        ((Take, 0, 90), (Skip, 53262455)),
        ((Cancel, 0, 22), (Replay, 469789678)),
        ((Swap(Side::Sell), 2, 133), (Fate::Restart, 3143251051)),
        ((Move::Restart, 1, 131), (Fate::Restart, 473267675)),
        ((Swap(Side::Sell), 0, 105), (Fate::Restart, 3706430881)),
        ((MissBlocks, 1, 132), (Replay, 1531702759)),
        ((Take, 1, 133), (Fate::Restart, 2726844072)),
        ((SendCoin, 1, 134), (Replay, 790569945)),
        ((Cancel, 1, 189), (Fate::Restart, 3768325683)),
        ((Mine, 0, 236), (Search, 1832824425)),
        ((Cancel, 1, 156), (Fate::Restart, 443211333)),
        ((Reorganise, 2, 30), (Replay, 1970009326)),
        ((Take, 2, 108), (OldFolder, 3648060384)),
        ((Mine, 2, 63), (Search, 1147138541)),
    ];
    trade_beside_a_copy(&[HONEST, [3; 32]], steps);
}

#[test]
fn a_copy_whose_search_began_late_calls_no_cancelled_offer_sold() {
    use Move::*;
    let replay = (Fate::Replay, 0);
    let moves = [
        ((Mine, 1, 166), replay),
        ((Sell, 0, 83), replay),
        ((Mine, 2, 237), (Fate::Late, 1_267_987_694)),
        ((Cancel, 2, 174), replay),
        ((Mine, 1, 237), replay),
        ((Swap(Side::Sell), 2, 233), replay),
        ((MissBlocks, 0, 182), (Fate::Outrun, 3_927_492_035)),
        ((Reorganise, 2, 16), replay),
        ((Bump, 0, 55), replay),
        ((Sell, 2, 160), replay),
    ];
    trade_beside_a_copy(&[HONEST], moves);
}
