//! Watch-only wallets, and the orders that an outside signer signs for them.

use bitcoin::bip32::Xpriv;
use bitcoin::key::Secp256k1;
use bitcoin::{Amount, NetworkKind, Psbt, Sequence, TapSighashType};
use kestrel_ledger::{Payload, find_nonce};
use kestrel_wallet::api::{Activity, Holding, Outcome, Placement, State, Units, UnsignedOrder};
use kestrel_wallet::limits::{FINAL_DEPTH, MAX_UNSIGNED_ORDERS};
use kestrel_wallet::{Action, Error, Order, Returned, Review, Signer, read_psbts};

use crate::replacing::at;
use crate::steps::{deposit, signed, stranger, wait};
use crate::trader::{COIN, TOKENS, Trader, market, offer_of, sell, send};
use crate::world::{MARK, World};

const NOW: u64 = 1_800_000_000;

/// A watch-only wallet, its original, and another trader.
fn watched_market() -> (World, Trader, Trader, Trader) {
    let (mut world, owner, other) = market();
    let watcher = owner.watched(&mut world);
    (world, watcher, owner, other)
}

impl Trader {
    pub fn ask(&mut self, world: &World, order: impl Into<Order>) -> Result<Placement, Error> {
        let (order, shown): (Order, _) = (order.into(), world.shown());
        let proposal = kestrel_wallet::Proposal::new(&mut self.wallet, &shown, NOW, &order);
        let placement = proposal.and_then(|mut proposal| match order.dry_run {
            true => Ok(Outcome::Preview(proposal.preview()?).into()),
            false => proposal.place(true),
        });
        self.save();
        placement
    }

    #[track_caller]
    fn prepare(&mut self, world: &World, order: impl Into<Order>) -> UnsignedOrder {
        let Placement::Unsigned(unsigned) = self.ask(world, order).unwrap() else {
            panic!("placed")
        };
        unsigned
    }

    pub fn sign(&self, world: &World, order: &UnsignedOrder) -> Vec<Psbt> {
        let (signer, mut psbts) = (Signer::new(&self.seed(), 1), psbts_of(order));
        psbts.iter_mut().for_each(|psbt| signer.sign_psbt(&world.network, psbt).unwrap());
        psbts
    }

    fn signed(&mut self, world: &World, order: impl Into<Order>) -> Vec<Psbt> {
        let unsigned = self.prepare(world, order);
        self.sign(world, &unsigned)
    }

    fn submit(&mut self, world: &mut World, psbts: &[Psbt]) -> Result<Activity, Error> {
        let outcome = match self.wallet.identify(psbts, None, None)? {
            Returned::Placed(id) => return self.wallet.activity(id),
            Returned::Waiting { number, .. } => {
                self.wallet.place_signed(&world.shown(), NOW + 60, number, psbts)
            }
        };
        self.flush(world);
        let Outcome::Placed(item) = outcome? else { panic!("a preview") };
        self.wallet.activity(item.id).inspect(|item| assert_eq!(item.rejected, None))
    }

    /// The node restarts while the signer has the order.
    fn place_outside(&mut self, world: &mut World, order: impl Into<Order>) -> Activity {
        let psbts = self.signed(world, order);
        self.restart(world);
        self.sync(world);
        self.submit(world, &psbts).unwrap()
    }
}

fn psbts_of(order: &UnsignedOrder) -> Vec<Psbt> {
    read_psbts(&order.psbts.join("\n")).unwrap()
}

/// What a signer could send by itself.
pub fn finished(psbt: &Psbt) -> bitcoin::Transaction {
    let mut tx = psbt.unsigned_tx.clone();
    for (input, signed) in tx.input.iter_mut().zip(&psbt.inputs) {
        input.witness = bitcoin::Witness::p2tr_key_spend(&signed.tap_key_sig.unwrap());
    }
    tx
}

fn timed_offer(seconds: u32) -> Action {
    Action::Sell { tokens: Units(50), price: Units(7_000), seconds: Some(seconds) }
}

#[track_caller]
fn assert_refused<T>(result: Result<T, Error>, code: &str, cause: &str) {
    let error = result.err().expect(cause);
    assert!(error.code() == code && error.to_string().contains(cause), "{cause}: {error:?}");
}

type Tampering = fn(&mut Psbt);

#[test]
fn a_watch_only_wallet_has_the_balances_of_its_original_and_no_seed() {
    let (mut world, mut owner, mut other) = market();
    let to = other.wallet.receive(false);
    owner.place(&mut world, send(&to.token_address, 70));
    let (_, offer) = owner.list(&mut world, 100, 9_000);
    let mut watcher = owner.watched(&mut world);
    assert_eq!(watcher.balance(&world), owner.balance(&world));

    other.sync(&mut world);
    other.place(&mut world, Action::Take(offer));
    owner.place(&mut world, send(&to.coin_address, 5_000));
    world.mine(1);
    owner.sync(&mut world);
    watcher.restart(&world);
    for mut watcher in [watcher.backed_up(&world), watcher] {
        watcher.sync(&mut world);
        assert_eq!(watcher.balance(&world), owner.balance(&world));
        assert_eq!(watcher.wallet.info().descriptors, owner.wallet.info().descriptors);
        assert_eq!(watcher.wallet.vault(), Err(Error::WatchOnly));
        assert_eq!(watcher.order(&mut world, send(&to.token_address, 1)), Err(Error::WatchOnly));
    }
}

#[test]
fn every_kind_of_order_is_signed_outside() {
    let (mut world, mut watcher, mut owner, mut other) = watched_market();
    let (world, to) = (&mut world, other.wallet.receive(false));
    let (_, offer) = other.list(world, 100, 9_000);
    watcher.sync(world);
    let split = Action::Split { asset: Holding::Coin, output: None, parts: 3 };
    let merge = Action::Merge { asset: Holding::Coin, outputs: Vec::new() };
    let orders = [
        send(&to.token_address, 70),
        send(&to.coin_address, 5_000),
        Action::Take(offer),
        split,
        merge,
        sell(30, 4_000),
        timed_offer(600),
    ];
    let [.., sold, timed] = orders.map(|order| {
        let first = watcher.place_outside(world, order);
        let bumped = watcher.place_outside(world, Action::Bump(first.id));
        assert!(bumped.id == first.id && bumped.fee > first.fee);
        world.mine(1);
        watcher.sync(world);
        bumped
    });
    other.sync(world);
    other.place(world, Action::Take(offer_of(&sold)));
    let ending = watcher.wallet.open_endings().pop().unwrap();
    let cancelled = [sell(20, 4_000), send(&to.token_address, 1)].map(|order| {
        let id = watcher.place_outside(world, order).id;
        watcher.place_outside(world, Action::Cancel(id));
        world.mine(10);
        watcher.sync(world);
        id
    });
    world.send(ending.transaction().clone()).unwrap();
    world.mine(1);
    owner.sync(world);
    watcher.sync(world);
    assert_eq!(
        [cancelled[0], cancelled[1], timed.id].map(|id| watcher.state(id)),
        [State::Cancelled; 3]
    );
    assert_eq!(watcher.balance(world).tokens.spendable, TOKENS.into());
    assert_eq!(watcher.balance(world), owner.balance(world));
}

#[test]
fn an_altered_or_unsigned_psbt_is_refused_and_loses_nothing() {
    let (mut world, mut watcher, _, mut other) = watched_market();
    let unsigned = watcher.prepare(&world, sell(70, 9_000));
    let (good, sent) = (watcher.sign(&world, &unsigned), world.offered.len());
    let tamperings: [(usize, Tampering, &str); 9] = [
        (
            0,
            |psbt| psbt.unsigned_tx.output[3].value -= Amount::ONE_SAT,
            "output 3 has another amount",
        ),
        (0, |psbt| psbt.unsigned_tx.output.swap(0, 1), "output 0 pays another address"),
        (
            0,
            |psbt| psbt.unsigned_tx.output[2].script_pubkey.as_mut_bytes()[8] ^= 1,
            "token amounts",
        ),
        (0, |psbt| psbt.unsigned_tx.input[0].previous_output.vout += 7, "other coins"),
        (0, |psbt| psbt.unsigned_tx.input[0].sequence = Sequence::MAX, "sequence"),
        (0, |psbt| psbt.inputs[1].witness_utxo = psbt.inputs[0].witness_utxo.clone(), "misstates"),
        (
            0,
            |psbt| psbt.inputs[1].tap_key_sig = psbt.inputs[0].tap_key_sig,
            "input 1 of PSBT 1 is not this",
        ),
        (1, |psbt| psbt.unsigned_tx.output[0].value = Amount::ONE_SAT, "another amount"),
        (
            1,
            |psbt| psbt.inputs[0].tap_key_sig.as_mut().unwrap().sighash_type = TapSighashType::All,
            "PSBT 2",
        ),
    ];
    for (at, tamper, cause) in tamperings {
        let mut psbts = good.clone();
        tamper(&mut psbts[at]);
        assert_refused(watcher.submit(&mut world, &psbts), "altered_psbt", cause);
    }
    let mut wrong_type = good.clone();
    let input = &mut wrong_type[0].inputs[0];
    (input.tap_key_sig, input.sighash_type) = (None, Some(TapSighashType::None.into()));
    let master = Xpriv::new_master(NetworkKind::Test, &*watcher.seed().bytes()).unwrap();
    wrong_type[0].sign(&master, &Secp256k1::new()).unwrap();
    assert_refused(watcher.submit(&mut world, &wrong_type), "altered_psbt", "was asked for");
    assert_refused(watcher.submit(&mut world, &psbts_of(&unsigned)), "bad_psbt", "is not signed");
    assert_refused(watcher.submit(&mut world, &good[..1]), "bad_psbt", "number 2 is missing");
    assert_refused(other.submit(&mut world, &good), "other_order", "no unsigned order");
    let second = watcher.prepare(&world, sell(71, 9_000)).unsigned;
    assert_refused(watcher.wallet.identify(&good, Some(second), None), "other_order", "not for 2");
    assert_eq!(world.offered.len(), sent);
    watcher.submit(&mut world, &good).unwrap();
    assert_refused(
        watcher.wallet.identify(&good, Some(second), None),
        "other_order",
        "has placed item",
    );
}

#[test]
fn a_psbt_outlasts_blocks_deposits_and_orders_on_other_coins() {
    let (mut world, mut watcher, _, mut other) = watched_market();
    let to = other.wallet.receive(false).coin_address;
    let first = watcher.signed(&world, send(&to, 5_000));
    for coin in [COIN / 10, 2 * COIN] {
        world.pay(&watcher.wallet.receive(false).coin_script, coin, 0);
    }
    world.mine(20);
    watcher.sync(&mut world);
    let second = watcher.signed(&world, send(&to, COIN / 2));
    for psbts in [second, first] {
        assert_eq!(watcher.submit(&mut world, &psbts).unwrap().state, State::Pending);
    }
}

#[test]
fn a_stale_psbt_is_refused_with_the_cause() {
    let (mut world, mut watcher, mut owner, mut other) = watched_market();
    let (world, to) = (&mut world, other.wallet.receive(false).coin_address);
    let stale = |watcher: &mut Trader, world: &mut World, psbts: &[Psbt], cause| {
        watcher.sync(world);
        assert_refused(watcher.submit(world, psbts), "stale_psbt", cause);
        assert!(world.transaction(psbts[0].unsigned_tx.compute_txid()).is_none());
    };
    let (listed, offer) = other.list(world, 100, 9_000);
    watcher.sync(world);
    let [purchase, ended, rival] = [Action::Take(offer), timed_offer(30), send(&to, 6_000)]
        .map(|order| watcher.signed(world, order));
    other.place(world, Action::Cancel(listed));
    world.mine(1);
    stale(&mut watcher, world, &purchase, "taken, cancelled");
    stale(&mut watcher, world, &ended, "was to end");

    let payment = watcher.place_outside(world, send(&to, 5_000)).id;
    stale(&mut watcher, world, &rival, "would now replace");
    let child = watcher.signed(world, send(&to, 7_000));
    watcher.place_outside(world, Action::Bump(payment));
    stale(&mut watcher, world, &child, "has been replaced");
    world.mine(1);
    watcher.sync(world);
    let payment = watcher.place_outside(world, send(&to, 5_000)).id;
    let [bump, cancellation] =
        [Action::Bump(payment), Action::Cancel(payment)].map(|order| watcher.signed(world, order));
    watcher.place_outside(world, send(&to, 8_000));
    stale(&mut watcher, world, &cancellation, "would now replace");
    world.mine(1);
    stale(&mut watcher, world, &bump, "is mined");

    let overtaken = watcher.signed(world, send(&to, 9_000));
    owner.sync(world);
    owner.place(world, send(&to, 10_000));
    world.mine(1);
    stale(&mut watcher, world, &overtaken, "is mined");
}

#[test]
fn a_key_holds_before_and_after_the_signature_and_in_the_original() {
    let (mut world, mut watcher, mut owner, mut other) = watched_market();
    let to = other.wallet.receive(true);
    let payment = Order::from(send(&to.coin_address, 5_000));
    let preview =
        watcher.wallet.place(&world.shown(), NOW, &Order { dry_run: true, ..payment.clone() });
    let Ok(Outcome::Preview(preview)) = preview else { panic!("{preview:?}") };
    watcher.wallet.declare_only_copy(&world.shown()).unwrap();
    for key in [preview.key.unwrap().to_string(), "rent".into()] {
        let order = Order { key: Some(key), ..payment.clone() };
        let unsigned = watcher.prepare(&world, order.clone());
        watcher.restart(&world);
        watcher.sync(&mut world);
        assert_eq!(watcher.prepare(&world, order.clone()), unsigned);
        let another = Order { action: send(&to.coin_address, 5_001), ..order.clone() };
        assert_eq!(watcher.ask(&world, another), Err(Error::KeyReused));
        let psbts = watcher.sign(&world, &unsigned);
        let item = watcher.submit(&mut world, &psbts).unwrap();
        assert_eq!(watcher.submit(&mut world, &psbts), Ok(item.clone()));
        assert_eq!(watcher.ask(&world, order), Ok(Outcome::Placed(item).into()));
        world.mine(1);
        watcher.sync(&mut world);
    }
    owner.sync(&mut world);
    owner.place(&mut world, Order { key: preview.key.map(String::from), ..payment });
    world.mine(1);
    assert_eq!(world.payments_to(&to.coin_script), 2);
}

#[test]
fn only_so_many_orders_wait_and_a_discarded_one_is_not_placed() {
    let (mut world, mut watcher, ..) = watched_market();
    let first = watcher.signed(&world, sell(1, 9_000));
    for tokens in 2..=MAX_UNSIGNED_ORDERS as u64 {
        watcher.prepare(&world, sell(tokens, 9_000));
    }
    assert_refused(watcher.ask(&world, sell(99, 9_000)), "wrong_state", "discard some");
    watcher.wallet.discard_unsigned(1).unwrap();
    assert_refused(watcher.submit(&mut world, &first), "stale_psbt", "order 1 was discarded");
    watcher.prepare(&world, sell(99, 9_000));
}

#[test]
fn the_signer_shows_what_a_lying_node_hides_or_refuses_it() {
    let (world, mut watcher, _, mut other) = watched_market();
    let (signer, to) = (Signer::new(&watcher.seed(), 1), other.wallet.receive(false));
    let review = |psbt: &Psbt| signer.review(&world.network, psbt);
    let leaving = |psbt: &Psbt| {
        let Ok(Review::Transaction { outputs, fee, .. }) = review(psbt) else { panic!("refused") };
        (
            Vec::from_iter(
                outputs
                    .into_iter()
                    .filter(|paid| !paid.own)
                    .map(|paid| (paid.address, paid.tokens.0)),
            ),
            fee,
        )
    };
    let unsigned = watcher.prepare(&world, send(&to.token_address, 70));
    let payment = psbts_of(&unsigned).remove(0);
    assert_eq!(leaving(&payment), (vec![(to.token_address.clone(), 70)], unsigned.fee));
    let mut false_change = payment.clone();
    false_change.unsigned_tx.output[1].script_pubkey = to.token_script;
    find_nonce(&mut false_change.unsigned_tx, MARK).unwrap();
    assert_eq!(leaving(&false_change).0[1], (to.token_address, 930));

    let offer = psbts_of(&watcher.prepare(&world, sell(30, 4_000))).remove(1);
    assert!(matches!(
        review(&offer),
        Ok(Review::Offer { tokens: Units(30), price: Units(4_000), .. })
    ));
    let give_remainder: Tampering = |psbt| {
        let amounts = vec![(1, kestrel_ledger::Tokens(1))];
        psbt.unsigned_tx.output[2].script_pubkey =
            Payload::Transfer { amounts, remainder: 0 }.script(0);
        find_nonce(&mut psbt.unsigned_tx, MARK).unwrap();
    };
    let tamperings: [(&Psbt, Tampering, &str); 8] = [
        (&payment, give_remainder, "would leave this wallet"),
        (&payment, |psbt| _ = find_nonce(&mut psbt.unsigned_tx, !MARK), "mark"),
        (&payment, |psbt| psbt.unsigned_tx.output[2].value = Amount::ONE_SAT, "burns"),
        (
            &payment,
            |psbt| psbt.inputs[0].tap_key_origins.clear(),
            "neither this wallet's nor signed",
        ),
        (
            &payment,
            |psbt| psbt.inputs[0].sighash_type = Some(TapSighashType::None.into()),
            "kind of signature",
        ),
        (
            &offer,
            |psbt| psbt.unsigned_tx.output[0].script_pubkey.as_mut_bytes()[9] ^= 1,
            "would not go to this wallet",
        ),
        (
            &offer,
            |psbt| psbt.inputs[0].non_witness_utxo.as_mut().unwrap().input.clear(),
            "how many tokens",
        ),
        (&offer, |psbt| psbt.inputs[0].tap_key_origins.clear(), "none of its inputs"),
    ];
    for (psbt, tamper, cause) in tamperings {
        let mut psbt = psbt.clone();
        tamper(&mut psbt);
        assert_refused(signer.sign_psbt(&world.network, &mut psbt), "unsafe", cause);
    }
}

#[test]
fn the_signer_does_not_take_the_wallets_own_offer_for_a_strangers() {
    let (world, mut watcher, _, mut other) = watched_market();
    let (signer, to) = (Signer::new(&watcher.seed(), 1), other.wallet.receive(false));
    let offer = watcher.signed(&world, sell(30, 4_000)).remove(1);
    let payment = psbts_of(&watcher.prepare(&world, send(&to.coin_address, 70_000))).remove(0);
    for payout in [offer.outputs[0].clone(), Default::default()] {
        let (mut psbt, lot) = (payment.clone(), &offer.inputs[0]);
        let tx = &mut psbt.unsigned_tx;
        tx.input.insert(0, offer.unsigned_tx.input[0].clone());
        tx.output[1].value -= Amount::from_sat(4_000);
        tx.output.insert(0, offer.unsigned_tx.output[0].clone());
        let hidden = bitcoin::psbt::Input {
            witness_utxo: lot.witness_utxo.clone(),
            final_script_witness: lot.tap_key_sig.as_ref().map(bitcoin::Witness::p2tr_key_spend),
            ..Default::default()
        };
        psbt.inputs.insert(0, hidden);
        psbt.outputs.insert(0, payout);
        assert_refused(signer.sign_psbt(&world.network, &mut psbt), "unsafe", "own offer");
    }
}

#[test]
fn a_psbt_is_stale_only_while_a_reorganisation_has_removed_its_coin() {
    let (mut world, mut watcher, _, mut other) = watched_market();
    let deposit = world.pay(&watcher.wallet.receive(false).coin_script, 3 * COIN, 0);
    world.mine(1);
    watcher.sync(&mut world);
    let psbts = watcher.signed(&world, send(&other.wallet.receive(false).coin_address, 2 * COIN));
    assert_eq!(psbts[0].unsigned_tx.input[0].previous_output, deposit);
    world.reorganise(1, Vec::new());
    watcher.sync(&mut world);
    assert_eq!(watcher.balance(&world).coin.spendable, COIN.into());
    assert_eq!(watcher.submit(&mut world, &psbts).unwrap_err().code(), "stale_psbt");
    world.mine(1);
    watcher.sync(&mut world);
    assert_eq!(watcher.submit(&mut world, &psbts).unwrap().state, State::Pending);
}

#[test]
fn an_order_that_its_signer_has_had_mined_gets_that_item() {
    let (mut world, mut watcher, _, mut other) = watched_market();
    for order in [send(&other.wallet.receive(false).token_address, 5), timed_offer(600)] {
        let psbts = watcher.signed(&world, order);
        world.send(finished(&psbts[0])).unwrap();
        world.mine(1);
        watcher.sync(&mut world);
        let found = watcher.items()[0].id;
        assert_eq!(watcher.submit(&mut world, &psbts).unwrap().id, found);
        assert_eq!(watcher.wallet.unsigned_orders(&world.shown(), NOW).unwrap().orders, []);
    }
    assert_eq!(watcher.wallet.open_endings().len(), 1);
    other.sync(&mut world);
    other.place(&mut world, Action::Take(offer_of(&watcher.items()[0])));
}

#[test]
fn two_equal_orders_are_not_both_acknowledged_by_one_payment() {
    let (mut world, mut watcher, _, mut other) = watched_market();
    let to = other.wallet.receive(true);
    let first = watcher.signed(&world, send(&to.coin_address, 5_000));
    let second = watcher.signed(&world, send(&to.coin_address, 5_000));
    watcher.submit(&mut world, &first).unwrap();
    assert_refused(watcher.submit(&mut world, &second), "stale_psbt", "would now replace");
    watcher.place_outside(&mut world, send(&to.coin_address, 5_000));
    world.mine(1);
    assert_eq!(world.payments_to(&to.coin_script), 2);
}

#[test]
fn a_bare_key_whose_psbt_has_gone_stale_pays_once_if_its_signer_sends_that() {
    let (mut world, mut watcher, _, mut other) = watched_market();
    let [earlier, to] = [(); 2].map(|()| other.wallet.receive(true));
    watcher.wallet.declare_only_copy(&world.shown()).unwrap();
    let parent = watcher.place_outside(&mut world, send(&earlier.coin_address, 1_000));
    world.mine(1);
    watcher.sync(&mut world);
    let order = Order { key: Some("rent".into()), ..send(&to.coin_address, 5_000).into() };
    let first = watcher.signed(&world, order.clone()).remove(0);
    // A fork returns the coin's parent to the mempools, and providers lie about that.
    world.pay(&watcher.wallet.receive(false).coin_script, COIN, 0);
    world.reorganise(1, vec![world.sent.last().unwrap().clone()]);
    watcher.sync(&mut world);
    watcher.wallet.submitted(parent.txid.unwrap(), Some("txn-mempool-conflict"));
    if let Ok(Placement::Unsigned(again)) = watcher.ask(&world, order) {
        let psbts = watcher.sign(&world, &again);
        watcher.submit(&mut world, &psbts).unwrap();
    }
    world.send(finished(&first)).unwrap();
    world.mine(1);
    assert_eq!(world.payments_to(&to.coin_script), 1);
}

#[test]
fn a_bare_key_pays_once_if_a_fork_frees_the_coin_of_its_stale_psbt() {
    for is_undone in [true, false] {
        let (mut world, mut watcher, _, mut other) = watched_market();
        let [rival, to] = [(); 2].map(|()| other.wallet.receive(true));
        watcher.wallet.declare_only_copy(&world.shown()).unwrap();
        let order = Order { key: Some("rent".into()), ..send(&to.coin_address, 5_000).into() };
        let first = watcher.signed(&world, order.clone()).remove(0);
        let rival = watcher.signed(&world, send(&rival.coin_address, 1_000));
        deposit(&mut world, &mut watcher, 50_000);
        watcher.submit(&mut world, &rival).unwrap();
        wait(&mut world, &mut watcher, if is_undone { 1 } else { 1 + FINAL_DEPTH });
        if let Ok(Placement::Unsigned(again)) = watcher.ask(&world, order) {
            let psbts = watcher.sign(&world, &again);
            watcher.submit(&mut world, &psbts).unwrap();
        }
        if is_undone {
            world.reorganise(1, vec![finished(&first)]);
        }
        wait(&mut world, &mut watcher, 1);
        assert_eq!(world.payments_to(&to.coin_script), 1);
    }
}

#[test]
fn the_key_of_a_discarded_order_stays_bound_to_its_terms_and_its_coin() {
    let (mut world, mut watcher, _, mut other) = watched_market();
    let [to, wrong] = [(); 2].map(|()| other.wallet.receive(true));
    watcher.wallet.declare_only_copy(&world.shown()).unwrap();
    let keyed = |key: &str, action: Action| Order { key: Some(key.into()), ..action.into() };
    let rent = keyed("rent", send(&to.coin_address, 5_000));
    let first = watcher.signed(&world, rent.clone()).remove(0);
    watcher.prepare(&world, keyed("lot", sell(100, 1_000)));
    (1..=2).for_each(|number| watcher.wallet.discard_unsigned(number).unwrap());
    deposit(&mut world, &mut watcher, 50_000);
    watcher.restart(&world);
    watcher.sync(&mut world);
    for order in [keyed("rent", send(&wrong.coin_address, 5_000)), keyed("lot", sell(100, 9_000))] {
        assert_eq!(watcher.ask(&world, order), Err(Error::KeyReused));
    }
    let id = watcher.place_outside(&mut world, Order { fee_rate: Some(9.0), ..rent }).id;
    world.mine_only(vec![finished(&first)]);
    wait(&mut world, &mut watcher, 1);
    assert_eq!((world.payments_to(&to.coin_script), watcher.state(id)), (1, State::Confirmed));
}

#[test]
fn an_order_that_its_signer_has_sent_is_recorded_like_any_other() {
    for gets_tokens in [(|_| false) as fn(u32) -> bool, |nth| nth == 0] {
        let (mut world, mut watcher, ..) = watched_market();
        watcher.wallet.declare_only_copy(&world.shown()).unwrap();
        let payees = crate::batches::payees(&mut watcher, 2, gets_tokens);
        let order = Order { key: Some("list".into()), ..Action::SendMany(payees.clone()).into() };
        let psbts = watcher.signed(&world, order.clone());
        world.send(finished(&psbts[0])).unwrap();
        wait(&mut world, &mut watcher, 1);
        let item = watcher.items().remove(0);
        assert_eq!((&item.payees, watcher.wallet.info().other_copy), (&payees, None));
        assert_eq!(watcher.wallet.unsigned_orders(&world.shown(), NOW).unwrap().orders, []);
        assert_eq!(watcher.ask(&world, order), Ok(Outcome::Placed(item.clone()).into()));
        assert_eq!(watcher.submit(&mut world, &psbts), Ok(item.clone()));

        world.reorganise(1, Vec::new());
        world.base.forget_pending();
        watcher.sync(&mut world);
        assert_eq!(watcher.submit(&mut world, &psbts).unwrap().id, item.id);
        wait(&mut world, &mut watcher, 1);
        assert_eq!(watcher.state(item.id), State::Confirmed);
    }
}

#[test]
fn a_bare_key_gives_the_item_of_a_signers_transaction_that_was_never_tied_to_it() {
    let (mut world, mut watcher, _, mut other) = watched_market();
    watcher.wallet.declare_only_copy(&world.shown()).unwrap();
    let to = other.wallet.receive(true).coin_address;
    let rent = |amount| Order { key: Some("rent".into()), ..send(&to, amount).into() };
    let psbts = watcher.signed(&world, rent(5_000));
    watcher.wallet.discard_unsigned(1).unwrap();
    world.send(finished(&psbts[0])).unwrap();
    wait(&mut world, &mut watcher, 1);
    let item = watcher.items().remove(0);
    assert_eq!(watcher.ask(&world, rent(5_000)), Ok(Outcome::Placed(item).into()));
    assert_eq!(watcher.ask(&world, rent(6_000)).unwrap_err().code(), "key_reused");
}

#[test]
fn a_waiting_order_is_previewed_as_it_is_and_held_to_what_was_agreed() {
    let (world, mut watcher, _, mut other) = watched_market();
    let payment =
        crate::replacing::at(200.0, send(&other.wallet.receive(true).coin_address, 5_000));
    let dear = crate::preview_keys::with_key(&world, &mut watcher, payment);
    let cheap = Order { fee_rate: Some(2.0), ..dear.clone() };
    let agreed = crate::orders::preview(&mut watcher, &world, cheap.clone()).unwrap().agreed;
    let unsigned = watcher.prepare(&world, dear);
    let shown = watcher.ask(&world, Order { dry_run: true, ..cheap.clone() }).unwrap();
    let Placement::Done(shown) = shown else { panic!("a dry run has prepared it") };
    assert!(matches!(*shown, Outcome::Preview(shown) if shown.fee == unsigned.fee));
    let cheap = Order { agreed, ..cheap };
    assert_refused(watcher.ask(&world, cheap.clone()), "changed", "the fee");
    watcher.wallet.discard_unsigned(unsigned.unsigned).unwrap();
    assert_eq!(Some(watcher.prepare(&world, cheap.clone()).fee), cheap.agreed.fee);
}

#[test]
fn a_placed_orders_psbts_do_not_pass_for_those_of_an_order_that_waits_no_more() {
    let (mut world, mut watcher, ..) = watched_market();
    watcher.wallet.declare_only_copy(&world.shown()).unwrap();
    let first = watcher.signed(&world, sell(1, 9_000));
    watcher.prepare(&world, Order { key: Some("lot".into()), ..sell(2, 9_000).into() });
    watcher.submit(&mut world, &first).unwrap();
    watcher.wallet.discard_unsigned(2).unwrap();
    for (named, key) in
        [(Some(2), None), (Some(7), None), (None, Some("lot")), (Some(1), Some("lot"))]
    {
        assert_refused(watcher.wallet.identify(&first, named, key), "other_order", "has placed");
    }
    assert!(matches!(watcher.wallet.identify(&first, Some(1), None), Ok(Returned::Placed(_))));
}

#[test]
fn an_offer_whose_end_has_passed_is_not_listed_though_its_signer_has_sent_the_opening() {
    let (mut world, mut watcher, ..) = watched_market();
    let psbts = watcher.signed(&world, timed_offer(30));
    world.send(finished(&psbts[0])).unwrap();
    wait(&mut world, &mut watcher, 1);
    assert_refused(watcher.submit(&mut world, &psbts), "stale_psbt", "was to end");
    assert_eq!(watcher.wallet.open_offers(), []);
}

#[test]
fn recoveries_that_wait_for_the_signer_never_name_one_entry_twice() {
    for entries in [2, 1] {
        let (mut world, mut owner, _) = market();
        let cheat = crate::cheat::Cheat::new(&owner);
        for tokens in 1..=entries {
            let entry = world.pay(&owner.wallet.receive(true).token_script, 546, tokens);
            world.mine(1);
            let coin = cheat.coin(&world);
            cheat.spend_plainly(&mut world, entry, coin);
            world.mine(1);
        }
        deposit(&mut world, &mut owner, COIN / 2);
        world.mine(101);
        let mut watcher = owner.watched(&mut world);
        let signed = [(); 2].map(|()| watcher.signed(&world, Action::Reattach));
        let placed = signed.map(|psbts| watcher.submit(&mut world, &psbts).is_ok());
        assert_eq!(placed, [true, entries == 2]);
        wait(&mut world, &mut watcher, 1);
        assert_eq!(watcher.balance(&world).tokens.detached, Units(0));
    }
}

#[test]
fn a_block_with_only_its_parent_leaves_a_signed_bump_or_cancellation_valid() {
    for amend in [Action::Bump, Action::Cancel] {
        let (mut world, mut watcher, ..) = watched_market();
        let [parent, payment] = [2.0, 10.0]
            .map(|rate| watcher.place_outside(&mut world, at(rate, send(&stranger(1).0, 1_000))));
        let psbts = watcher.signed(&world, at(12.0, amend(payment.id)));
        world.mine_only(vec![signed(&world, &parent)]);
        watcher.sync(&mut world);
        assert_eq!(watcher.submit(&mut world, &psbts).unwrap().id, payment.id);
    }
}

#[test]
fn an_offer_can_be_cancelled_however_many_orders_wait() {
    let (mut world, mut watcher, owner, mut other) = watched_market();
    let unsigned = watcher.prepare(&world, sell(100, 9_000));
    let psbts = owner.sign(&world, &unsigned);
    let id = watcher.submit(&mut world, &psbts).unwrap().id;
    wait(&mut world, &mut watcher, 1);
    let to = other.wallet.receive(false).coin_address;
    (0..MAX_UNSIGNED_ORDERS).for_each(|_| _ = watcher.prepare(&world, send(&to, 1_000)));
    let cancellation = watcher.prepare(&world, Action::Cancel(id));
    assert!(watcher.ask(&world, Action::Cancel(id)).is_err());
    let psbts = owner.sign(&world, &cancellation);
    assert_eq!(watcher.submit(&mut world, &psbts).unwrap().state, State::Cancelling);
}

#[test]
fn orders_that_wait_together_have_their_own_change_addresses() {
    let (mut world, mut watcher, mut owner, mut other) = watched_market();
    deposit(&mut world, &mut owner, COIN);
    watcher.sync(&mut world);
    let change = [(); 2].map(|()| {
        let order = watcher.prepare(&world, send(&other.wallet.receive(true).coin_address, 5_000));
        psbts_of(&order)[0].unsigned_tx.output.last().unwrap().script_pubkey.clone()
    });
    assert!(owner.scripts().contains(&change[0]) && change[0] != change[1]);
}

#[test]
fn a_signer_may_use_sighash_all_where_the_psbt_names_no_type() {
    let (mut world, mut watcher, owner, mut other) = watched_market();
    let to = other.wallet.receive(true);
    let mut psbts = psbts_of(&watcher.prepare(&world, send(&to.coin_address, 5_000)));
    psbts[0].inputs[0].sighash_type = Some(TapSighashType::All.into());
    let master = Xpriv::new_master(NetworkKind::Test, &*owner.seed().bytes()).unwrap();
    psbts[0].sign(&master, &Secp256k1::new()).unwrap();
    watcher.submit(&mut world, &psbts).unwrap();
    world.mine(1);
    assert_eq!(world.payments_to(&to.coin_script), 1);
}

#[test]
fn a_backup_does_not_wait_for_the_signature_of_an_offer_that_has_ended() {
    let (mut world, mut watcher, ..) = watched_market();
    let psbts = watcher.signed(&world, sell(100, 9_000));
    let mut backup = watcher.backed_up(&world);
    let id = watcher.submit(&mut world, &psbts).unwrap().id;
    wait(&mut world, &mut watcher, 1);
    watcher.place_outside(&mut world, Action::Cancel(id));
    wait(&mut world, &mut backup, 1);
    assert_eq!(backup.wallet.unsigned_orders(&world.shown(), NOW).unwrap().orders, []);
}

/// A signer sends a payment and an offer's opening, and a fork drops them again.
fn submit_around_a_fork(is_replayed: bool, is_late: bool) {
    let (mut world, mut watcher, _, mut other) = watched_market();
    world.pay(&watcher.wallet.receive(true).token_script, 546, 500);
    deposit(&mut world, &mut watcher, COIN);
    let to = other.wallet.receive(true);
    let orders = [send(&to.token_address, 10), sell(50, 9_000)].map(|action| {
        let key = crate::orders::preview(&mut watcher, &world, action.clone()).unwrap().key;
        watcher.signed(&world, Order { key: key.map(String::from), ..action.into() })
    });
    orders.iter().for_each(|psbts| world.send(finished(&psbts[0])).unwrap());
    world.mine(1);
    if !is_replayed {
        watcher.skip(&world);
    }
    for is_after_fork in [false, true] {
        if is_after_fork {
            world.reorganise(1, Vec::new());
            world.base.forget_pending();
        }
        watcher.sync(&mut world);
        if is_after_fork == is_late {
            orders.iter().for_each(|psbts| _ = watcher.submit(&mut world, psbts).unwrap());
        }
    }
    let tokens = watcher.balance(&world).tokens;
    assert_eq!((tokens.pending.0, tokens.offered.0), (-10, 50));
    wait(&mut world, &mut watcher, 1);
    assert_eq!((world.payments_to(&to.token_script), watcher.wallet.open_offers().len()), (1, 1));
    watcher.audit(&mut world);
}

#[test]
fn signatures_that_come_after_a_fork_get_the_order_sent_and_the_offer_listed() {
    [true, false].into_iter().for_each(|is_replayed| submit_around_a_fork(is_replayed, true));
}

#[test]
fn a_signers_orders_that_only_the_search_found_count_after_a_fork() {
    submit_around_a_fork(false, false);
}

#[test]
fn a_signers_cancellation_is_sent_again_if_its_signatures_come_after_a_fork() {
    let (mut world, mut watcher, ..) = watched_market();
    let offer = watcher.place_outside(&mut world, sell(50, 9_000)).id;
    wait(&mut world, &mut watcher, 1);
    let psbts = watcher.signed(&world, Action::Cancel(offer));
    world.send(finished(&psbts[0])).unwrap();
    wait(&mut world, &mut watcher, 1);
    world.reorganise(1, Vec::new());
    world.base.forget_pending();
    watcher.sync(&mut world);
    watcher.submit(&mut world, &psbts).unwrap();
    wait(&mut world, &mut watcher, 1);
    assert_eq!(watcher.state(offer), State::Cancelled);
}

#[test]
fn an_unsigned_opening_its_ending_and_the_next_order_share_no_key() {
    let (world, mut watcher, ..) = watched_market();
    let offer = psbts_of(&watcher.prepare(&world, timed_offer(3_600)));
    let next = psbts_of(&watcher.prepare(&world, sell(10, 2_000)));
    let outputs = [&offer[0], &offer[2], &next[0]].map(|psbt| &psbt.unsigned_tx.output);
    let keys = outputs.into_iter().flatten().map(|to| &to.script_pubkey).filter(|it| it.is_p2tr());
    let keys = Vec::from_iter(keys);
    assert_eq!((keys.len(), std::collections::BTreeSet::from_iter(keys).len()), (8, 8));
}

/// The node says that the wallet's 1,000 tokens are 1,001, which voids the payment.
#[test]
fn the_signer_says_that_a_payment_which_counts_out_too_many_tokens_detaches_them() {
    let (world, mut watcher, _, mut other) = watched_market();
    let (signer, to) = (Signer::new(&watcher.seed(), 1), other.wallet.receive(false));
    let warnings = |psbt: &Psbt| match signer.review(&world.network, psbt) {
        Ok(Review::Transaction { warnings, .. }) => warnings.join(" "),
        other => panic!("{other:?}"),
    };
    let mut void = psbts_of(&watcher.prepare(&world, send(&to.token_address, 70))).remove(0);
    void.unsigned_tx.output[2] = crate::cheat::payload(&[(0, 70), (1, 931)], 3);
    find_nonce(&mut void.unsigned_tx, MARK).unwrap();
    assert!(warnings(&void).contains("detached"), "{:?}", warnings(&void));
    assert_eq!(warnings(&psbts_of(&watcher.prepare(&world, send(&to.coin_address, 900)))[0]), "");
}
