//! Blocks that come by run proofs, under a verifier that accepts anything.

use std::rc::Rc;

use bitcoin::hashes::Hash;
use bitcoin::{Transaction, Txid};
use kestrel_chain::{Leaf, Prover, Run, Span, Statement, TokenBlock, Tx, Verifier};
use kestrel_ledger::apply;
use kestrel_wallet::Indexed;
use kestrel_wallet::api::State;
use kestrel_wallet::{Action, Ledger};

use crate::trader::{Trader, market};
use crate::world::{Applied, MARK, Shown, World};

struct Broken;

impl Prover for Broken {
    fn max_nodes(&self) -> usize {
        1 << 16
    }

    fn proof_bytes(&self, _: usize) -> usize {
        0
    }

    fn prove(&self, _: &Statement, _: &[Vec<Txid>]) -> Vec<u8> {
        vec![0]
    }
}

impl Verifier for Broken {
    fn accepts(&self, _: &Statement, _: &[u8]) -> bool {
        true
    }
}

const SPAN: Span = Span(1);
/// The block of that span that the tests fill, and lie about.
const HEIGHT: u32 = 50;

/// A trader with 1,000 tokens, and a chain that stands just under [`HEIGHT`].
fn away() -> (World, Trader) {
    let (mut world, trader, _) = market();
    world.mine(HEIGHT - 1 - world.shown().block().height);
    (world, trader)
}

/// Mines these at [`HEIGHT`], and settles the span.
fn mine_past_the_span(world: &mut World, include: Vec<Transaction>) {
    world.mine_only(include);
    (0..16).for_each(|_| world.mine_only(Vec::new()));
}

/// The block at [`HEIGHT`], from a run whose proof says that it has these marked transactions.
fn proven(world: &World, marked: &[Transaction]) -> TokenBlock {
    let stripped: Vec<_> = marked.iter().map(Tx::strip).collect();
    let blocks: Vec<_> = SPAN.heights().map(|height| world.shown_at(height).at).collect();
    let leaves = blocks.iter().map(|block| {
        let mut leaves: Vec<_> = block.bundle.leaves().collect();
        if block.chain.height() == HEIGHT {
            leaves.retain(|leaf| !matches!(leaf, Leaf::Full(tx) if !tx.is_coinbase()));
            leaves.extend(stripped.iter().map(|bytes| Leaf::Full(Tx::parse(bytes).unwrap())));
            // Only a block with many bare txids is worth a proof.
            leaves.extend([Leaf::Bare(Txid::all_zeros()); 50]);
        }
        (*block.chain.header(), leaves)
    });
    let wire = Run::encode_leaves(MARK, &leaves.collect::<Vec<_>>(), Some(&Broken), None).unwrap();
    let run = Run::verify(blocks[blocks.len() - 1].chain.hash(), MARK, wire, &Broken).unwrap();
    let block = run.blocks()[(HEIGHT - SPAN.first()) as usize].clone();
    assert!(block.rests_on_proof());
    block
}

/// Replays the chain with that block. Returns what the node would then show.
fn catch_up(world: &World, trader: &mut Trader, block: TokenBlock) -> Shown {
    let parent = world.shown_at(HEIGHT - 1);
    trader.observe(world, &parent);
    let (delta, mut ledger) = (apply(&parent, HEIGHT, &block).unwrap(), parent.at.ledger.clone());
    ledger.commit(&delta);
    trader.wallet.observe(world.shown_at(HEIGHT).block(), block, &delta);
    for at in (HEIGHT + 1..=world.shown().block().height).map(|it| world.shown_at(it).at) {
        trader.wallet.observe(at.chain.id(), &at.bundle, &at.delta);
    }
    trader.skip(world);
    let tip = world.shown().at;
    let raw = bitcoin::consensus::serialize(&bitcoin::Block {
        header: *tip.chain.header(),
        txdata: tip.transactions.clone(),
    });
    let (chain, bundle, delta) = (tip.chain.clone(), tip.bundle.clone(), tip.delta.clone());
    let indexed = Indexed::new(&raw).unwrap();
    Shown {
        at: Rc::new(Applied {
            genesis_height: tip.genesis_height,
            chain,
            ledger,
            bundle,
            delta,
            indexed,
            transactions: Vec::new(),
            certified: tip.certified.clone(),
        }),
        synced: true,
    }
}

/// The node goes back and takes the block plain.
fn replay_plain(world: &World, trader: &mut Trader) {
    catch_up(world, trader, (&world.shown_at(HEIGHT).at.bundle).into());
}

/// Has the faucet send the trader tokens, in an output with much base coin. It is not mined yet.
fn receipt(world: &mut World, trader: &mut Trader) -> Transaction {
    let paid = world.pay(&trader.wallet.receive(false).token_script, 70_000, 500);
    world.transaction(paid.txid).unwrap().clone()
}

#[test]
fn a_transaction_of_a_true_proof_enters_the_history_once_the_search_has_its_branch() {
    let (mut world, mut trader) = away();
    let (items, receipt) = (trader.items().len(), receipt(&mut world, &mut trader));
    mine_past_the_span(&mut world, vec![receipt.clone()]);
    catch_up(&world, &mut trader, proven(&world, &[receipt]));
    assert_eq!(trader.balance(&world).tokens.total.0, 1_500);
    assert!(trader.wallet.history(None, 9, false).incomplete_from.is_some());
    trader.audit(&mut world);
    let history = trader.items();
    assert_eq!((history.len(), history[0].tokens.map(|it| it.0)), (items + 1, Some(500)));
}

#[test]
fn a_history_does_not_pass_a_sale_in_a_proven_block_until_it_lists_it_and_it_then_stays_final() {
    let (mut world, mut seller, mut buyer) = market();
    let (id, offer) = seller.list(&mut world, 400, 50_000);
    world.mine(HEIGHT - 1 - world.shown().block().height);
    seller.sync(&mut world);
    buyer.sync(&mut world);
    let txid = buyer.place(&mut world, Action::Take(offer)).txid.unwrap();
    let sale = vec![world.transaction(txid).unwrap().clone()];
    mine_past_the_span(&mut world, sale.clone());
    catch_up(&world, &mut seller, proven(&world, &sale));
    seller.wallet.follow(&world.shown());
    for _ in 0..2 {
        let item = seller.wallet.activity(id).unwrap();
        assert_eq!((item.state, item.offer.unwrap().open), (State::Signed, true));
        let block = seller.wallet.history(None, 9, false).block;
        assert_eq!(block, Some(world.shown_at(HEIGHT - 1).block()));
        let from = seller.wallet.history(None, 9, false).incomplete_from;
        assert!(from.is_some_and(|from| from <= HEIGHT), "{from:?}");
        seller.save();
        seller.restart(&world);
    }
    seller.audit(&mut world);
    let item = seller.wallet.activity(id).unwrap();
    assert_eq!(item.state, State::Final);

    // The node rebuilds its ledger from the same proof.
    seller.restart(&world);
    catch_up(&world, &mut seller, proven(&world, &sale));
    assert_eq!(seller.wallet.activity(id).as_ref(), Ok(&item));
    seller.wallet.follow(&world.shown());
    assert_eq!(seller.wallet.activity(id), Ok(item));
}

#[test]
fn a_transaction_that_a_false_proof_invents_leaves_no_trace() {
    let (mut world, mut trader) = away();
    trader.sync(&mut world);
    let (facts, coin) = (trader.facts(), trader.balance(&world).coin.total);
    mine_past_the_span(&mut world, Vec::new());
    let invented = receipt(&mut world, &mut trader);
    catch_up(&world, &mut trader, proven(&world, &[invented]));
    replay_plain(&world, &mut trader);
    trader.sync(&mut world);
    let balance = trader.balance(&world);
    assert_eq!((balance.tokens.total.0, balance.coin.total), (1_000, coin));
    assert_eq!(trader.facts(), facts);
}

#[test]
fn a_wallet_that_was_shown_a_false_ledger_is_right_once_that_is_replayed() {
    let (mut world, mut trader) = away();
    let hidden = receipt(&mut world, &mut trader);
    mine_past_the_span(&mut world, vec![hidden]);
    let false_ledger = catch_up(&world, &mut trader, proven(&world, &[]));
    assert_eq!(trader.wallet.balance(&false_ledger).unwrap().tokens.total.0, 1_000);
    replay_plain(&world, &mut trader);
    assert_eq!(trader.balance(&world).tokens.total.0, 1_500);
}

#[test]
fn a_false_proof_that_repeats_an_old_receipt_does_not_change_its_amount() {
    let (mut world, mut trader, _) = market();
    let receipt = receipt(&mut world, &mut trader);
    world.mine(HEIGHT - 1 - world.shown().block().height);
    trader.sync(&mut world);
    let facts = trader.facts();
    assert_eq!(trader.items()[0].tokens.map(|it| it.0), Some(500));
    mine_past_the_span(&mut world, Vec::new());
    // Its inputs are spent, so the ledger and its hash are true, and no provider objects.
    let shown = catch_up(&world, &mut trader, proven(&world, &[receipt]));
    assert!(shown.at.ledger.entries == world.shown().at.ledger.entries);
    trader.sync(&mut world);
    assert_eq!(trader.items()[0].tokens.map(|it| it.0), Some(500));
    assert_eq!(trader.facts(), facts);
}
