//! The two invariants that make swaps safe, over random histories.

use std::collections::BTreeMap;

use bitcoin::{Transaction, Txid};
use kestrel_ledger::{Delta, OutPoint, Payload, Tokens};
use proptest::prelude::*;
use proptest::sample::Index;

use crate::world::*;

/// A world that takes only what the base chain would: no double spends, and BIP68 enforced.
#[derive(Clone)]
struct Base {
    world: World,
    /// Unspent outputs that might hold tokens, and the heights of their blocks.
    unspent: BTreeMap<OutPoint, u32>,
    /// Each mined transaction and what it did.
    mined: Vec<(Transaction, Option<Delta>)>,
    coins_used: u32,
}

#[derive(Clone, Debug)]
enum Step {
    Transfer {
        inputs: Vec<Index>,
        amount: u64,
        locked: bool,
    },
    PlainSpend(Index),
    /// Two recoveries of one detached entry, and at once a spend of the winner if it is unlocked.
    Race {
        entry: Index,
        spend_unlocked: bool,
    },
    Wait(u32),
}

fn steps() -> impl Strategy<Value = Vec<Step>> {
    let inputs = prop::collection::vec(any::<Index>(), 1..4);
    let step = prop_oneof![
        4 => (inputs, 1..60u64, any::<bool>()).prop_map(|(inputs, amount, locked)| Step::Transfer { inputs, amount, locked }),
        2 => any::<Index>().prop_map(Step::PlainSpend),
        3 => any::<(Index, bool)>().prop_map(|(entry, spend_unlocked)| Step::Race { entry, spend_unlocked }),
        2 => prop_oneof![0..20u32, 95..102u32].prop_map(Step::Wait),
    ];
    prop::collection::vec(step, 5..30)
}

impl Base {
    fn new() -> Self {
        let world = World::new();
        let unspent = (0..3).map(|vout| (world.first(vout), GENESIS_HEIGHT)).collect();
        Self { world, unspent, mined: Vec::new(), coins_used: 0 }
    }

    fn allows(&self, tx: &Transaction) -> bool {
        tx.input.iter().all(|input| {
            let lock =
                if input.sequence.is_height_locked() { input.sequence.0 & 0xffff } else { 0 };
            let ripe = |&born: &u32| self.world.height() + 1 >= born + lock;
            input.previous_output.txid == coin(0).txid
                || self.unspent.get(&input.previous_output).is_some_and(ripe)
        })
    }

    /// Mines `tx` in a block of its own, if the base chain allows it now.
    fn offer(&mut self, tx: &Transaction) -> bool {
        if !self.allows(tx) {
            return false;
        }
        let delta = self.world.mine(std::slice::from_ref(tx));
        self.unspent
            .retain(|outpoint, _| tx.input.iter().all(|input| input.previous_output != *outpoint));
        self.unspent.extend(
            (0..tx.output.len() as u32 - 1).map(|vout| (out(tx, vout), self.world.height())),
        );
        self.mined.push((tx.clone(), Some(delta).filter(|delta| *delta != Delta::default())));
        true
    }

    fn pick(&self, indices: &[Index]) -> Vec<OutPoint> {
        let all: Vec<_> = self.unspent.keys().copied().collect();
        let mut picked: Vec<_> =
            indices.iter().filter(|_| !all.is_empty()).map(|index| *index.get(&all)).collect();
        picked.sort();
        picked.dedup();
        picked
    }

    fn coin(&mut self) -> OutPoint {
        self.coins_used += 1;
        coin(self.coins_used)
    }

    fn play(&mut self, step: &Step) {
        match step {
            Step::Wait(blocks) => self.world.wait(*blocks),
            Step::PlainSpend(index) => {
                for input in self.pick(&[*index]) {
                    self.offer(&plain_spend(input));
                }
            }
            Step::Transfer { inputs, amount, locked } => {
                let inputs = [self.pick(inputs), vec![self.coin()]].concat();
                let tx = transfer(&inputs, "aa", &[(0, *amount)], 1);
                self.offer(&if *locked { with_sequence(tx, 100) } else { tx });
            }
            Step::Race { entry, spend_unlocked } => {
                let detached = self.mined.iter().map(|(tx, _)| tx);
                let held = |tx: &Transaction| {
                    self.world.ledger.entries.get(&tx.input[0].previous_output).copied()
                };
                let detached: Vec<_> =
                    detached.filter_map(|tx| Some((tx.clone(), held(tx)?))).collect();
                let Some((spender, entry)) = (!detached.is_empty()).then(|| entry.get(&detached))
                else {
                    return;
                };
                let name =
                    ['a', 'b', 'c'].into_iter().find(|&name| owner(name) == entry.owner).unwrap();
                let proof = self.world.proof(spender);
                self.world.wait((proof.height + 99).saturating_sub(self.world.height()));
                let rivals =
                    [self.coin(), self.coin()].map(|coin| recovery(coin, name, proof.clone()));
                rivals.iter().for_each(|tx| assert!(self.offer(tx)));
                if *spend_unlocked {
                    assert!(self.offer(&transfer(&[out(&rivals[0], 0)], "a", &[], 0)));
                }
            }
        }
    }

    /// The same chain without its last `depth` blocks.
    fn rewound(&self, depth: u32) -> Self {
        let mut base = Self::new();
        let kept = self.world.blocks.len().saturating_sub(depth as usize).max(1);
        for block in &self.world.blocks[1..kept] {
            match block.txdata.get(1) {
                Some(tx) => assert!(base.offer(tx)),
                None => base.world.wait(1),
            }
        }
        base
    }

    fn transfers(&self) -> BTreeMap<Txid, &Option<Delta>> {
        let is_transfer =
            |tx| matches!(Payload::from_transaction(tx), Ok(Payload::Transfer { .. }));
        self.mined
            .iter()
            .filter(|(tx, _)| is_transfer(tx))
            .map(|(tx, did)| (tx.compute_txid(), did))
            .collect()
    }
}

fn history(steps: &[Step]) -> Base {
    let mut base = Base::new();
    steps.iter().for_each(|step| base.play(step));
    base
}

proptest! {
    /// The buyer sees a swap's effect at one tip. Then up to 99 blocks are replaced, and their
    /// transactions come back in any order and at any later time.
    #[test]
    fn a_transfer_does_the_same_on_every_fork(
        steps in steps(),
        swap_inputs in prop::collection::vec(any::<Index>(), 1..5),
        swap_locked: bool,
        depth in prop_oneof![1..100u32, Just(99)],
        order in prop::collection::vec((any::<Index>(), prop_oneof![Just(0), 0..110u32]), 40),
    ) {
        let mut seen = history(&steps);
        let mut fork = seen.rewound(depth);
        // A seller picks the inputs, so the youngest are always among them.
        let youngest = seen.unspent.iter().max_by_key(|(_, born)| **born).map(|(outpoint, _)| *outpoint);
        let mut inputs = [seen.pick(&swap_inputs), youngest.into_iter().collect(), vec![seen.coin()]].concat();
        inputs.sort();
        inputs.dedup();
        let swap = transfer(&inputs, "a", &[], 0);
        seen.offer(&if swap_locked { with_sequence(swap, 100) } else { swap });

        let mut waiting: Vec<_> = seen.mined[fork.mined.len()..].iter().map(|(tx, _)| tx.clone()).collect();
        for (index, delay) in order {
            if waiting.is_empty() {
                break;
            }
            fork.world.wait(delay);
            let ready: Vec<_> = (0..waiting.len()).filter(|&at| fork.allows(&waiting[at])).collect();
            if !ready.is_empty() {
                fork.offer(&waiting.remove(*index.get(&ready)));
            }
        }
        let expected = seen.transfers();
        for (txid, did) in fork.transfers() {
            prop_assert_eq!(did, expected[&txid]);
        }
    }

    /// Inputs that the buyer never saw, with any tokens or none, can only raise the remainder.
    #[test]
    fn surplus_never_voids_a_transfer(
        steps in steps(),
        known in prop::collection::vec(any::<Index>(), 1..4),
        hidden in prop::collection::vec(any::<Index>(), 1..4),
        amount in 1..40u64,
        locked: bool,
    ) {
        let base = history(&steps);
        let inputs = [base.pick(&known), base.pick(&hidden), vec![coin(0)]].concat();
        let tx = with_sequence(transfer(&inputs, "de", &[(0, amount)], 1), if locked { 100 } else { u32::MAX });
        let mut buyers = base.world.clone();
        buyers.ledger.entries.retain(|outpoint, _| base.pick(&known).contains(outpoint));
        if let Ok(expected) = buyers.preview(&tx) {
            let actual = base.world.preview(&tx).unwrap();
            prop_assert_eq!(actual.created[0], expected.created[0]);
            let remainder = |delta: &Delta| delta.created.get(1).map_or(Tokens::ZERO, |row| row.1.amount);
            prop_assert!(remainder(&actual) >= remainder(&expected));
        }
    }

    /// Blocks that no full node would take: children before parents, repeats and double spends.
    /// `World::mine` checks the supply and the undo.
    #[test]
    fn any_block_does_what_its_transactions_do_one_by_one(
        steps in steps(),
        picks in prop::collection::vec(any::<Index>(), 0..40),
    ) {
        let base = history(&steps);
        prop_assume!(!base.mined.is_empty());
        let mut txs: Vec<_> = picks.iter().map(|index| index.get(&base.mined).0.clone()).collect();
        // Filler keeps repeats from being siblings in the tree.
        txs = txs.into_iter().zip(1000..).flat_map(|(tx, n)| [tx, plain_spend(coin(n))]).collect();
        let mut whole = base.world.clone();
        whole.ledger.entries = World::new().ledger.entries;
        let mut one_by_one = whole.clone();
        for tx in &txs {
            let delta = one_by_one.preview(tx).unwrap_or_default();
            one_by_one.ledger.commit(&delta);
        }
        whole.mine(&txs);
        prop_assert_eq!(whole.ledger.entries, one_by_one.ledger.entries);
    }
}
