//! Random live trading on top of unconfirmed transactions, under crashes and reorganisations, with
//! makers and takers who stall, back out, and bring back swaps that had failed.
//!
//! After every step, each swap on the chain has moved just what both sides agreed, no quote is filled
//! beyond its amount, and the mempool has no chain that full nodes would refuse.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use bitcoin::{Transaction, Txid};
use kestrel_ledger::Tokens;
use kestrel_wallet::api::{Activity, Holding, Kind, Requote, State, Units};
use kestrel_wallet::{Action, Error, FeeLimit, Ledger, Order, Posting, Side, Terms};
use proptest::prelude::*;

use crate::cheat::{Cheat, build, output, payload, prevout};
use crate::orders::preview;
use crate::trader::{TOKENS, Trader, sell, send};
use crate::truth::Truth;
use crate::world::World;

const TRADERS: usize = 4;
const QUOTED: u64 = 400;

#[derive(Clone, Copy, Debug)]
enum Move {
    Trade(Side, Ending),
    Reprice,
    Withdraw,
    Split,
    Merge,
    Pay,
    Offer,
    /// Spends an input of a swap in the mempool again, outside the wallet.
    BackOut,
    /// A miner takes a swap that both sides could sign, whatever the mempool holds.
    Revive,
    /// Makes the cancellations that a node would.
    Tend,
    Mine,
    MineNothing,
    Reorganise,
    Restart,
    MissBlocks,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Ending {
    Completed,
    ReplyLost,
    /// The maker keeps the taker's signature for later.
    Withheld,
    /// The same, after which the taker signs another version that the maker completes.
    Retried,
}

/// A swap that a taker has signed.
struct Agreement {
    /// With both sides' signatures.
    swap: Transaction,
    maker: usize,
    taker: usize,
    terms: Terms,
    fee: i128,
    /// The taker's item.
    item: u64,
    /// The quote, if the maker's wallet signed the swap.
    quote: Option<u64>,
}

struct Floor {
    /// Whether other software has moved each trader's tokens.
    has_foreign_transfer: [bool; TRADERS],
    world: World,
    traders: [Trader; TRADERS],
    agreements: BTreeMap<Txid, Agreement>,
}

fn moves() -> impl Strategy<Value = Vec<(Move, usize, u64)>> {
    use {Ending::*, Move::*};
    let side = prop::sample::select(vec![Side::Sell, Side::Sell, Side::Buy]);
    let ending = prop_oneof![5 => Just(Completed), 1 => Just(ReplyLost), 1 => Just(Withheld), 1 => Just(Retried)];
    let trade = (side, ending).prop_map(|(side, ending)| Trade(side, ending));
    let other = prop::sample::select(vec![
        Reprice,
        Withdraw,
        Split,
        Merge,
        Pay,
        Offer,
        BackOut,
        BackOut,
        BackOut,
        Revive,
        Revive,
        Tend,
        Tend,
        Mine,
        Mine,
        MineNothing,
        Reorganise,
        Reorganise,
        Restart,
        MissBlocks,
    ]);
    prop::collection::vec((prop_oneof![trade, other], 0..TRADERS, 1..300u64), 10..60)
}

impl Floor {
    fn cheat(&self, who: usize) -> &'static Cheat {
        static CHEATS: [OnceLock<Cheat>; TRADERS] = [const { OnceLock::new() }; TRADERS];
        CHEATS[who].get_or_init(|| Cheat::new(&self.traders[who]))
    }

    /// The first two traders are the makers.
    fn trade(&mut self, taker: usize, side: Side, ending: Ending, size: u64) -> Result<(), Error> {
        let maker = if taker < 2 { 1 - taker } else { size as usize % 2 };
        let cheat = self.cheat(maker);
        let (world, [you, me]) =
            (&mut self.world, self.traders.get_disjoint_mut([maker, taker]).unwrap());
        you.sync(world);
        me.sync(world);
        let shown = world.shown();
        let find = |you: &mut Trader| {
            you.wallet.open_quotes(0).into_iter().find(|it| it.rate.side == side)
        };
        if find(you).is_none() {
            let terms = Terms { side, tokens: Tokens(QUOTED), price: 100 * QUOTED };
            let fee_budget = Some(Units(if size.is_multiple_of(3) { 9_000 } else { 0 }));
            you.wallet.quote(
                &shown,
                0,
                &Posting { fee_budget, ..Posting::new(terms, Tokens(1), 60) },
            )?;
        }
        you.wallet.restock(&shown, 0)?;
        you.flush(world);
        // A failed fill that providers now take again may have used it up.
        let Some(quote) = find(you) else { return Ok(()) };
        let (tokens, mut item) = (Tokens(size).max(quote.least).min(quote.most), None);
        for withholds in [true, false] {
            if ending != Ending::Retried && withholds != (ending == Ending::Withheld) {
                continue;
            }
            let share = you.wallet.share(&shown, 0, (quote.id, tokens), &Default::default())?;
            let terms = share.terms.mirrored();
            let (id, psbt) = match item {
                None => me.wallet.propose(&shown, 0, terms, &share, None)?,
                Some(id) => {
                    me.wallet.propose_again(&shown, id, terms, &share, FeeLimit::default())?
                }
            };
            (item, _) = (Some(id), me.save());
            let fee = psbt.fee().unwrap().to_sat().into();
            world.proposed.push(psbt.unsigned_tx.clone());
            let swap = cheat.sign_with(&psbt);
            let agreement =
                Agreement { swap, maker, taker, terms: share.terms, fee, item: id, quote: None };
            let agreement =
                self.agreements.entry(psbt.unsigned_tx.compute_txid()).or_insert(agreement);
            if !withholds {
                let signed = you.wallet.accept(&shown, 0, &share, psbt)?;
                agreement.quote = Some(quote.id);
                if ending != Ending::ReplyLost {
                    me.wallet.complete(id, signed)?;
                }
            }
        }
        Ok(())
    }

    fn back_out(&mut self, who: usize, size: u64) -> Option<()> {
        let (world, scripts) = (&self.world, self.traders[who].scripts());
        let is_open = |it: &&Agreement| world.base.pending(&it.swap.compute_txid()).is_some();
        let swaps = self.agreements.values().filter(is_open).flat_map(|it| &it.swap.input);
        let own = swaps
            .map(|it| it.previous_output)
            .filter(|at| scripts.contains(&prevout(world, *at).script_pubkey));
        let from = *own
            .filter(|at| world.base.utxo(at, false).is_some())
            .collect::<Vec<_>>()
            .iter()
            .cycle()
            .nth(size as usize)?;
        let (spent, shown) = (prevout(world, from), world.shown());
        let (mut inputs, mut value, mut outputs) = (vec![from], spent.value.to_sat(), Vec::new());
        if let Some(entry) = shown.at.ledger.entries.get(&from) {
            let coin = self.cheat(who).coin(world);
            let pocket = prevout(world, coin);
            (!shown.at.ledger.entries.contains_key(&coin)).then(|| inputs.push(coin))?;
            let carrier = output(330, &spent.script_pubkey);
            value = (value + pocket.value.to_sat()).checked_sub(660)?;
            outputs = vec![carrier.clone(), payload(&[(0, entry.amount.0)], 2), carrier, pocket];
        } else {
            outputs.push(spent);
        }
        outputs.last_mut()?.value =
            bitcoin::Amount::from_sat(value.checked_sub(25_000).filter(|&it| it > 1_000)?);
        let rival = self.cheat(who).sign(world, build(&inputs, outputs));
        let is_transfer = rival.output.len() > 1;
        self.world.send(rival).ok()?;
        self.has_foreign_transfer[who] |= is_transfer;
        Some(())
    }

    fn revive(&mut self, size: u64) -> Option<()> {
        let world = &mut self.world;
        let is_valid = |swap: &&Transaction| {
            swap.input.iter().all(|it| world.base.utxo(&it.previous_output, false).is_some())
        };
        let valid: Vec<_> = self.agreements.values().map(|it| &it.swap).filter(is_valid).collect();
        let swap = (*valid.iter().cycle().nth(size as usize)?).clone();
        if world.transaction(swap.compute_txid()).is_none() {
            world.sent.push(swap.clone());
        }
        world.mine_only(vec![swap]);
        Some(())
    }

    fn tend(&mut self, who: usize) -> Result<(), Error> {
        let (world, me) = (&mut self.world, &mut self.traders[who]);
        me.sync(world);
        crate::steps::reconcile(world, me);
        let due = Vec::from_iter(me.wallet.stalled_swaps().into_iter().map(|(id, _)| id));
        let cancel = |id| {
            // The history asks the owner to cancel a fill that the quote's budget can't pay for.
            match me.wallet.activity(id)?.paused.is_some_and(|why| why.contains("fee budget")) {
                true => {
                    let agreed = preview(me, world, Action::Cancel(id))?.agreed;
                    let order = Order { agreed, ..Action::Cancel(id).into() };
                    me.wallet.place(&world.shown(), 0, &order).map(drop)
                }
                false => me.wallet.cancel_stalled_swap(&world.shown(), id),
            }
        };
        let results: Vec<_> = due.into_iter().map(cancel).collect();
        results.into_iter().find(|it| matches!(it, Err(Error::Unsafe(_)))).unwrap_or(Ok(()))
    }

    fn play(&mut self, what: Move, who: usize, size: u64) -> Result<(), Error> {
        let to = self.traders[(who + 1) % TRADERS].wallet.receive(false).token_address;
        let (world, me) = (&mut self.world, &mut self.traders[who]);
        let asset = if size.is_multiple_of(2) { Holding::Tokens } else { Holding::Coin };
        let mut order = |action: Action| {
            me.sync(world);
            me.order(world, action).map(drop)
        };
        match what {
            Move::Split => {
                return order(Action::Split { asset, output: None, parts: 2 + size as u32 % 5 });
            }
            Move::Merge => return order(Action::Merge { asset, outputs: Vec::new() }),
            Move::Pay => return order(send(&to, size)),
            Move::Offer => return order(sell(size, 100 * size)),
            Move::Trade(side, ending) => return self.trade(who, side, ending, size),
            Move::Tend => return self.tend(who),
            Move::Reprice => {
                me.sync(world);
                let change = Requote {
                    price: Units(50 + i128::from(size)),
                    per: Some(Units(1)),
                    ..Requote::default()
                };
                for quote in me.wallet.open_quotes(0) {
                    me.wallet.requote(&world.shown(), 0, quote.id, &change)?;
                }
            }
            Move::Withdraw => _ = me.wallet.withdraw_all(),
            Move::BackOut => _ = self.back_out(who, size),
            Move::Revive => _ = self.revive(size),
            Move::Mine => world.mine(1 + size as u32 % 3),
            Move::MineNothing => world.mine_only(Vec::new()),
            Move::Reorganise => world.reorganise(1 + size as u32 % 6, Vec::new()),
            Move::Restart => me.restart(world),
            Move::MissBlocks => me.skip(world),
        }
        Ok(())
    }

    fn check_chain(&self) {
        let truths = self.traders.each_ref().map(|trader| Truth::of(&self.world, trader));
        let (mut filled, mut items) = (BTreeMap::new(), BTreeMap::new());
        for (&txid, &Agreement { maker, taker, terms, fee, item, quote, .. }) in &self.agreements {
            let Some(effect) = truths[maker].effect(txid) else { continue };
            let sign = if terms.side == Side::Buy { 1 } else { -1 };
            let (tokens, coin) =
                (sign * i128::from(terms.tokens.0), -sign * i128::from(terms.price));
            assert_eq!(
                (effect, truths[taker].effect(txid)),
                ((tokens, coin), Some((-tokens, -coin - fee)))
            );
            assert_eq!(items.insert((taker, item), txid), None, "two versions of one order");
            let sum = filled.entry((maker, quote)).or_insert(0);
            *sum += terms.tokens.0;
            assert!(
                quote.is_none() || *sum <= QUOTED,
                "quote {quote:?} of trader {maker} is overfilled"
            );
        }
    }
}

fn trade(moves: &[(Move, usize, u64)]) {
    let mut world = World::new();
    let traders = std::array::from_fn(|index| Trader::funded(&mut world, 1 + index as u8));
    world.mine(10);
    let mut floor = Floor {
        world,
        traders,
        agreements: BTreeMap::new(),
        has_foreign_transfer: [false; TRADERS],
    };
    for &(what, who, size) in moves {
        let outcome = floor.play(what, who, size);
        assert!(!matches!(outcome, Err(Error::Unsafe(_))), "honest wallets agree: {outcome:?}");
        floor.traders.iter_mut().for_each(|trader| trader.flush(&mut floor.world));
        floor.check_chain();
        // A reorganisation can put any number of transactions back.
        let is_undone = moves.iter().any(|it| matches!(it.0, Move::Reorganise));
        assert!(is_undone || floor.world.longest_chain() <= 25);
    }
    for _ in 0..5 {
        floor.world.mine(1);
        (0..TRADERS).for_each(|who| floor.tend(who).unwrap());
        floor.traders.iter_mut().for_each(|trader| trader.flush(&mut floor.world));
    }
    floor.world.mine(7);
    floor.check_chain();
    let Floor { world, traders, agreements, has_foreign_transfer } = &mut floor;
    let signers = agreements.iter().flat_map(|(txid, it)| {
        [Some(it.taker), it.quote.map(|_| it.maker)].into_iter().flatten().map(|who| (who, *txid))
    });
    let (signed, mut total) = (Vec::from_iter(signers), 0);
    for (who, trader) in traders.iter_mut().enumerate() {
        let holdings = trader.audit(world);
        let (balance, items) = (trader.balance(world), trader.items());
        assert_eq!((balance.tokens.detached, balance.block), (Units(0), world.shown().block()));
        let is_option = |item: &&Activity| {
            matches!(item.state, State::Signed | State::Pending | State::Reorged)
                && matches!((item.kind, &item.offer), (Kind::Buy | Kind::Sell, None))
                && signed.contains(&(who, item.txid.unwrap()))
        };
        assert_eq!(items.iter().find(is_option), None, "{items:#?}");
        trader.restart(world);
        assert_eq!((trader.audit(world), trader.items()), (holdings, items));
        // Only a transfer by other software may leave a restore without an amount.
        let original = if has_foreign_transfer[who] { trader.items() } else { Vec::new() };
        assert_eq!(trader.restored(world, 0).audit_with(world, &original), holdings);
        total += holdings.0;
    }
    assert_eq!(total, TRADERS as i128 * i128::from(TOKENS));
}

#[test]
fn a_swap_that_was_signed_outside_the_wallet_counts_for_nothing_once_a_fork_removes_it() {
    use {Ending::*, Move::*};
    let sale = (Trade(Side::Sell, Completed), 0, 1);
    let early = [(Trade(Side::Buy, Completed), 3, 101), (Trade(Side::Sell, Withheld), 1, 22)];
    let mined = [(Revive, 0, 1), (Revive, 0, 1), sale, (Reorganise, 0, 55)];
    trade(&[&early[..], &mined, &[sale; 3], &[(BackOut, 1, 1)]].concat());
}

#[test]
fn a_rival_that_was_signed_outside_the_wallet_costs_nothing_once_a_fork_removes_it() {
    use {Ending::*, Move::*};
    let sale = (Trade(Side::Sell, Completed), 0, 1);
    let early = [(Trade(Side::Sell, Retried), 0, 100), sale, (BackOut, 0, 1), (Mine, 0, 1), sale];
    let forks = [(Reorganise, 0, 1), (Revive, 0, 1), (Reorganise, 0, 1), (BackOut, 1, 1), sale];
    trade(&[early, forks].concat());
}

#[test]
fn no_swap_is_signed_that_conflicts_with_its_own_ancestor() {
    use {Ending::*, Move::*};
    let [buy, sell] = [Side::Buy, Side::Sell].map(|side| Trade(side, Completed));
    let early = [(buy, 3, 101), (buy, 1, 130), (BackOut, 1, 1), (buy, 0, 1), (sell, 1, 1)];
    let late = [(Restart, 0, 1), (sell, 0, 1), (Revive, 0, 1), (sell, 0, 1), (sell, 0, 1)];
    trade(&[early, late].concat());
}

#[test]
fn swaps_that_lost_their_parent_are_cancelled_though_they_tie_up_all_the_coin() {
    use {Ending::*, Move::*};
    let [buy, sell] = [Side::Buy, Side::Sell].map(|side| Trade(side, Completed));
    let early = [(Trade(Side::Sell, Withheld), 0, 91), (sell, 2, 204), (Split, 1, 14)];
    let mined = [(buy, 2, 198), (Mine, 0, 1), (sell, 2, 75), (Revive, 0, 1)];
    let late = [(sell, 1, 1), (sell, 2, 238), (Reorganise, 0, 2), (Revive, 0, 2)];
    trade(&[&early[..], &mined, &late].concat());
}

#[test]
fn a_swap_on_a_parent_that_its_seller_has_spent_again_ends() {
    use {Ending::*, Move::*};
    trade(&[
        (Trade(Side::Sell, Completed), 2, 191),
        (Reprice, 0, 1),
        (Trade(Side::Sell, Completed), 2, 31),
        (Revive, 0, 1),
        (Trade(Side::Sell, Withheld), 0, 1),
        (Trade(Side::Sell, Retried), 1, 18),
        (Trade(Side::Sell, Completed), 0, 1),
        (Reorganise, 0, 1),
        (BackOut, 1, 1),
        (Trade(Side::Sell, Completed), 0, 1),
    ]);
}

#[test]
fn a_swap_on_a_withheld_parent_that_a_fork_has_removed_ends() {
    use {Ending::*, Move::*};
    trade(&[
        (Trade(Side::Buy, Retried), 2, 8),
        (Mine, 0, 1),
        (Trade(Side::Sell, Completed), 1, 10),
        (Trade(Side::Buy, Withheld), 1, 1),
        (Trade(Side::Sell, Completed), 0, 1),
        (Reorganise, 0, 19),
        (BackOut, 2, 1),
        (Trade(Side::Sell, Completed), 0, 1),
        (Trade(Side::Sell, Completed), 0, 1),
        (Trade(Side::Sell, Completed), 0, 1),
    ]);
}

#[test]
fn a_restart_changes_no_item_that_rests_on_what_forks_have_removed() {
    use {Ending::*, Move::*};
    trade(&[
        (Trade(Side::Sell, Completed), 2, 88),
        (Trade(Side::Buy, Completed), 0, 280),
        (Trade(Side::Sell, Completed), 0, 12),
        (Trade(Side::Sell, Completed), 0, 1),
        (Trade(Side::Sell, Completed), 0, 1),
        (BackOut, 1, 1),
        (Trade(Side::Sell, Completed), 0, 1),
        (Revive, 0, 1),
        (Mine, 0, 22),
        (Trade(Side::Sell, Completed), 0, 1),
        (Trade(Side::Sell, Completed), 0, 1),
        (Reorganise, 0, 7),
        (Revive, 0, 1),
        (Reorganise, 0, 112),
        (Trade(Side::Sell, Completed), 0, 1),
        (BackOut, 0, 77),
    ]);
}

#[test]
fn a_swap_on_a_revived_swap_is_not_called_unsafe() {
    use {Ending::*, Move::*};
    trade(&[
        (Trade(Side::Sell, Completed), 0, 33),
        (BackOut, 0, 1),
        (Trade(Side::Sell, Retried), 2, 44),
        (Revive, 0, 67),
        (Trade(Side::Sell, Completed), 3, 88),
        (Trade(Side::Sell, Completed), 2, 253),
        (Trade(Side::Sell, Withheld), 0, 31),
        (Trade(Side::Sell, Retried), 0, 99),
        (Reorganise, 0, 1),
        (Trade(Side::Sell, Completed), 0, 1),
        (Revive, 0, 162),
        (Trade(Side::Buy, Completed), 1, 1),
    ]);
}

proptest! {
    #![proptest_config(crate::random::config())]

    #[test]
    fn every_swap_moves_what_was_agreed_or_nothing(moves in moves()) {
        trade(&moves);
    }
}

#[test]
fn an_owner_can_end_a_fill_that_the_fee_budget_cannot() {
    use {Ending::*, Move::*, Side::*};
    trade(&[
        (Trade(Buy, Retried), 0, 1),
        (Trade(Sell, Completed), 3, 21),
        (Trade(Buy, Withheld), 1, 1),
        (Mine, 0, 1),
        (Trade(Sell, Completed), 3, 20),
        (Trade(Sell, Completed), 0, 1),
        (Move::Offer, 0, 33),
        (Reorganise, 2, 77),
        (BackOut, 3, 168),
        (MineNothing, 3, 13),
    ]);
}

#[test]
fn a_swap_ends_although_a_fork_has_removed_its_unsigned_version() {
    use {Ending::*, Move::*, Side::*};
    trade(&[
        (Trade(Sell, Completed), 2, 62),
        (Trade(Sell, Completed), 2, 64),
        (Mine, 0, 1),
        (Trade(Sell, Retried), 1, 183),
        (Revive, 0, 50),
        (Trade(Sell, Completed), 0, 1),
        (Reorganise, 0, 2),
        (BackOut, 2, 1),
        (Trade(Sell, Completed), 0, 1),
        (Trade(Sell, Completed), 0, 1),
    ]);
}

#[test]
fn a_restore_claims_no_tokens_for_a_cancellation_beside_other_softwares_transfer() {
    use {Ending::*, Move::*, Side::*};
    trade(&[
        (Trade(Sell, Completed), 1, 1),
        (BackOut, 0, 1),
        (MineNothing, 2, 192),
        (Trade(Sell, Withheld), 3, 59),
        (Trade(Buy, Completed), 3, 94),
        (Tend, 1, 185),
        (Mine, 0, 198),
        (Trade(Sell, Completed), 1, 214),
        (Reorganise, 0, 126),
        (Trade(Sell, Completed), 2, 161),
        (Tend, 0, 259),
        (Mine, 3, 2),
        (Trade(Buy, Completed), 0, 15),
    ]);
}
