//! A provider keeps offers that can't be taken out of every book.

use bitcoin::key::{Keypair, Secp256k1, TapTweak};
use bitcoin::sighash::{Prevouts, SighashCache};
use bitcoin::{
    Amount, OutPoint, ScriptBuf, TapSighashType, Transaction, TxIn, TxOut, Witness, absolute,
    transaction,
};
use kestrel_basechain::Order;
use kestrel_ledger::Tokens;
use kestrel_market::Listing;
use kestrel_market::message::{Call, Shortlist, decode, encode};
use kestrel_messages::outspend::{Outspend, OutspendQuery, Purpose};
use kestrel_node::Node;
use kestrel_node::folder::read_token;
use kestrel_protocol::{Callee, Service};
use kestrel_provider::BaseNode;
use kestrel_traffic::Payment;
use kestrel_wallet::{Network, Offer};

use crate::bench::{Bench, LOAD, call, eventually, rpc};

#[test]
fn an_offer_whose_output_was_spent_before_it_was_listed_is_not_shown() {
    expect_spent_offer_to_go(false);
}

#[test]
fn an_offer_whose_output_was_spent_early_in_a_long_run_of_new_blocks_is_not_shown() {
    expect_spent_offer_to_go(true);
}

fn expect_spent_offer_to_go(is_listed_first: bool) {
    let (bench, secp) = (Bench::new(1), Secp256k1::new());
    let key = Keypair::from_seckey_slice(&secp, &[7; 32]).unwrap();
    let script = ScriptBuf::new_p2tr(&secp, key.x_only_public_key().0, None);
    let key = key.tap_tweak(&secp, None).to_keypair();
    let holding = |sats| TxOut { value: Amount::from_sat(sats), script_pubkey: script.clone() };
    let lot = Payment { script: script.clone(), sats: 50_000, tokens: 100 };
    let txid = bench.base.client().faucet(&[lot.clone(), lot]).unwrap();
    let [spent, kept] = [0, 1].map(|vout| OutPoint { txid, vout });
    bench.mine(Order::extend(1, LOAD));

    let mut plain = Transaction {
        version: transaction::Version::TWO,
        lock_time: absolute::LockTime::ZERO,
        input: vec![TxIn { previous_output: spent, ..TxIn::default() }],
        output: vec![holding(40_000)],
    };
    let digest = SighashCache::new(&plain).taproot_key_spend_signature_hash(
        0,
        &Prevouts::All(&[holding(50_000)]),
        TapSighashType::Default,
    );
    let signature = secp.sign_schnorr_no_aux_rand(&digest.unwrap().into(), &key);
    plain.input[0].witness = Witness::from_slice(&[signature.serialize()]);
    let outspends = || {
        let outputs = [
            (spent, 50_000),
            (OutPoint::new(plain.compute_txid(), 0), 40_000),
            (OutPoint::new(txid, u32::MAX), 1),
        ];
        let outputs = outputs.map(|(at, sats)| (at, holding(sats))).into();
        let query = OutspendQuery { outputs, purpose: Purpose::Swap { least_fee_rate: 100_000 } };
        let answer = BaseNode::new(rpc(&bench.base)).outspends(&query).unwrap();
        (answer.outputs, answer.shortfall)
    };
    let spend = || {
        use Outspend::{Gone, SpentInMempool, Unspent};
        bench.base.client().send_transaction(&plain).unwrap();
        let lacking = 100 * plain.vsize() as u64 - 10_000;
        assert_eq!(outspends(), (vec![SpentInMempool, Unspent, Gone], Some(lacking)));
        bench.mine(Order::extend(40, LOAD));
        assert_eq!(outspends(), (vec![Gone, Unspent, Gone], Some(0)));
    };
    if !is_listed_first {
        spend();
    }

    let (_provider, mut market) = (bench.provider(0), None);
    let seller = Node::start_with(bench.config("seller"), bench.hooks(), |setup| {
        market = Some(setup.market());
        Ok(())
    });
    let (seller, market) = (seller.unwrap(), market.unwrap());
    bench.expect_current(&seller);
    let (facts, height) = (&bench.network, bench.tip().height);
    let network = Network::new(facts.id(), &facts.coin_prefix, facts.mark, 0).unwrap();
    let offers = [spent, kept].map(|at| {
        let offer = Offer::new(&network, (at, &holding(50_000)), Tokens(100), 9_000, &script);
        Listing::offer(offer.signed(&network, &key), height)
    });
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    runtime.block_on(market.publish(offers.into()));
    assert_eq!(runtime.block_on(market.offers()), [spent, kept].into());
    let token = format!("Bearer {}", read_token(&bench.config("seller").folder).unwrap());
    assert_eq!(call(&seller, "/v1/market/book", &[("authorization", &token)]).0, 200);
    if is_listed_first {
        for _ in 0..3 {
            bench.mine(Order::extend(1, LOAD));
            bench.expect_current(&seller);
        }
        spend();
    }
    eventually(|| {
        bench.mine(Order::extend(1, LOAD));
        bench.expect_current(&seller);
        let offers = runtime.block_on(market.offers());
        (offers == [kept].into()).then_some(()).ok_or(format!("the book has {offers:?}"))
    });
}

#[test]
fn an_offer_that_misstates_its_outputs_value_is_in_no_shortlist() {
    let (bench, secp) = (Bench::new(1), Secp256k1::new());
    let key = Keypair::from_seckey_slice(&secp, &[7; 32]).unwrap();
    let script = ScriptBuf::new_p2tr(&secp, key.x_only_public_key().0, None);
    let lot = Payment { script: script.clone(), sats: 50_000, tokens: 100 };
    let txid = bench.base.client().faucet(&[lot.clone(), lot]).unwrap();
    bench.mine(Order::extend(1, LOAD));
    let (_provider, mut market) = (bench.provider(0), None);
    let seller = Node::start_with(bench.config("seller"), bench.hooks(), |setup| {
        market = Some((setup.market(), setup.handle()));
        Ok(())
    });
    let (seller, (market, handle)) = (seller.unwrap(), market.unwrap());
    bench.expect_current(&seller);
    let (facts, key) = (&bench.network, key.tap_tweak(&secp, None).to_keypair());
    let network = Network::new(facts.id(), &facts.coin_prefix, facts.mark, 0).unwrap();
    let offers = [(0, 50_001), (1, 50_000)].map(|(vout, sats)| {
        let output = TxOut { value: Amount::from_sat(sats), script_pubkey: script.clone() };
        let offer =
            Offer::new(&network, (OutPoint { txid, vout }, &output), Tokens(100), 9_000, &script);
        Listing::offer(offer.signed(&network, &key), bench.tip().height)
    });
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    runtime.block_on(market.publish(offers.to_vec()));
    let token = format!("Bearer {}", read_token(&bench.config("seller").folder).unwrap());
    eventually(|| {
        let book = call(&seller, "/v1/market/book", &[("authorization", &token)]).1;
        let is_right = book["ask_count"] == 1 && book["asks"][0]["id"] == format!("{txid}:1");
        is_right.then_some(()).ok_or(book.to_string())
    });
    // The second round comes after the first verdict has lapsed.
    for _ in 0..2 {
        eventually(|| {
            let call = encode(&Call::Shortlist(Tokens(100), Default::default())).into();
            let answer = runtime.block_on(handle.ask(Callee::Provider(0), Service::Market, call));
            let list = answer.and_then(|it| decode::<Shortlist>(&it)).ok_or("no answer")?;
            let is_right = list.is_contested
                && list.listings == [offers[1].id()]
                && list.unspent == [offers[1].id()];
            is_right.then_some(()).ok_or(format!("{list:?}"))
        });
        bench.mine(Order::extend(3, LOAD));
        bench.expect_current(&seller);
    }
}
