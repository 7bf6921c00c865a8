//! An exhaustive search of a small world, for a rule by which a repeated order is never paid twice,
//! and an order that has ended stays ended.
//!
//! It tests rules, and none of the wallet's code. Signers have no memory, and each sees any set of
//! transactions that don't conflict. That covers stale views, unmined orders, hidden parents, and forks
//! that remove a deposit or bring it back. Miners may end on any such set that has all of its parents.

use std::collections::BTreeSet;

/// What the order is for. A payment pays it at once, and a market order may take a swap for each unit.
const ORDERED: u8 = 2;
/// The wallet has two deposits, and the key names the coin of the first.
const DEPOSITS: usize = 2;
const NAMED: Coin = (0, 0);
const MOST_SIGNED: usize = 4;

/// A transaction's place in the world, and one of its outputs.
type Coin = (usize, u8);

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Tx {
    inputs: Vec<Coin>,
    /// How many outputs go back to the wallet.
    outputs: u8,
    /// Whether its last output is another party's, as in a maker's swap.
    ends_with_stranger: bool,
    /// How much of the order it carries out.
    pays: u8,
    is_tagged: bool,
}

impl Tx {
    /// Its last output, if that is the wallet's.
    fn change(&self) -> Option<u8> {
        self.outputs.checked_sub(1).filter(|_| !self.ends_with_stranger)
    }
}

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Scope {
    Payments,
    /// Also orders of two swaps.
    Swaps,
    /// Also bumps by other software, which drop the tag.
    OtherSoftware,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// Sign unless a transaction with the key's tag is in view. The next seven rules add to this one.
    TagsAlone,
    /// Spend the newest coin.
    DeterministicCoins,
    /// Join all coins first, and spend the result.
    SweepFirst,
    /// Spend the named coin, or any coin once another order has taken that.
    AnyCoinOnceSpent,
    /// Spend the named coin, or any output of the transaction that took it.
    AnyOutputInherits,
    /// The first swap spends the named coin, and the second any.
    FirstSwapOnly,
    /// The key names a coin for each swap.
    CoinForEachSwap,
    /// Kestrel's rule: spend the named coin or nothing. A second swap spends the change of the first.
    NamedCoinOnly,
    /// The key passes to the last output of whatever spends its coin without its tag.
    TagsMarkTheLine,
    /// The same, unless that spender pays the order's payee.
    ChangeInherits,
}

/// Transactions that don't conflict.
#[derive(Clone, Copy)]
struct View<'a> {
    world: &'a [Tx],
    members: u32,
}

impl<'a> View<'a> {
    fn all(world: &'a [Tx]) -> Vec<Self> {
        let mut views = vec![Self { world, members: 0 }];
        for (place, tx) in world.iter().enumerate() {
            let fit = views
                .iter()
                .filter(|view| tx.inputs.iter().all(|&coin| view.spender(coin).is_none()));
            let longer = fit.map(|view| Self { world, members: view.members | 1 << place });
            views.extend(Vec::from_iter(longer));
        }
        views
    }

    fn txs(self) -> impl Iterator<Item = (usize, &'a Tx)> {
        self.world.iter().enumerate().filter(move |(place, _)| self.members >> place & 1 == 1)
    }

    fn spender(self, coin: Coin) -> Option<(usize, &'a Tx)> {
        self.txs().find(|(_, tx)| tx.inputs.contains(&coin))
    }

    fn is_chain(self) -> bool {
        self.txs().flat_map(|(_, tx)| &tx.inputs).all(|coin| self.members >> coin.0 & 1 == 1)
    }

    /// Whether a transaction or one of its ancestors conflicts with this view.
    fn shuts_out(self, place: usize) -> bool {
        self.world[place].inputs.iter().any(|&coin| {
            self.spender(coin).is_some_and(|(other, _)| other != place) || self.shuts_out(coin.0)
        })
    }

    fn paid(self) -> u8 {
        self.txs().map(|(_, tx)| tx.pays).sum()
    }

    /// Whether some copy reports the order as cancelled or conflicted on this chain. A copy may know no
    /// version but its own.
    fn has_ended_order(self) -> bool {
        let is_dead = |place: usize| self.world[place].pays > 0 && self.shuts_out(place);
        self.paid() == 0 && (0..self.world.len()).any(is_dead)
    }

    /// The spenders of the named coin and of its heirs.
    fn line(self) -> impl Iterator<Item = &'a Tx> {
        let next = move |&(place, tx): &(usize, &Tx)| self.spender((place, tx.change()?));
        std::iter::successors(self.spender(NAMED), next).map(|(_, tx)| tx)
    }

    fn coins(self) -> Vec<Coin> {
        let made = self.txs().flat_map(|(place, tx)| (0..tx.outputs).map(move |n| (place, n)));
        made.filter(|&coin| self.spender(coin).is_none()).collect()
    }

    /// The unspent coins that `coin` has become, through every output or only through last ones.
    fn heirs(self, coin: Coin, is_last_only: bool) -> Vec<Coin> {
        let Some((place, tx)) = self.spender(coin) else { return vec![coin] };
        let outputs = (0..tx.outputs).filter(|&n| !is_last_only || Some(n) == tx.change());
        outputs.flat_map(|n| self.heirs((place, n), is_last_only)).collect()
    }

    /// Every choice of one or two coins that has one of `required`.
    fn fundings(self, required: &[Coin]) -> Vec<Vec<Coin>> {
        let coins = self.coins();
        let pairs = coins.iter().flat_map(|&a| coins.iter().map(move |&b| vec![a, b]));
        let all = coins.iter().map(|&coin| vec![coin]).chain(pairs.filter(|two| two[0] < two[1]));
        all.filter(|inputs| inputs.iter().any(|coin| required.contains(coin))).collect()
    }
}

impl Rule {
    fn finds_order(self, view: View) -> bool {
        match self {
            Self::TagsMarkTheLine => view.line().any(|tx| tx.is_tagged),
            Self::ChangeInherits => view.line().any(|tx| tx.is_tagged || tx.pays > 0),
            _ => view.txs().any(|(_, tx)| tx.is_tagged),
        }
    }

    /// The coins of which the order's first or second transaction must spend one.
    fn required(self, view: View, is_second: bool) -> Vec<Coin> {
        match (self, is_second) {
            (Self::TagsAlone, _) | (Self::FirstSwapOnly, true) => view.coins(),
            (Self::DeterministicCoins | Self::SweepFirst, _) => Vec::from_iter(view.coins().pop()),
            (Self::AnyCoinOnceSpent, _) if view.spender(NAMED).is_some() => view.coins(),
            (Self::AnyOutputInherits, _) => view.heirs(NAMED, false),
            (Self::CoinForEachSwap, true) => vec![(1, 0)],
            (Self::TagsMarkTheLine | Self::ChangeInherits, _) | (Self::NamedCoinOnly, true) => {
                view.heirs(NAMED, true)
            }
            _ => vec![NAMED],
        }
    }
}

struct Search {
    rule: Rule,
    scope: Scope,
    worlds: u64,
    /// Whether some chain pays the whole order although another has taken the named coin.
    pays_after_another: bool,
    /// Whether later blocks carry out an order that had ended with its key's coin spent.
    revives_with_coin_spent: bool,
    /// The same for one that had ended with that coin free.
    revives_with_coin_free: bool,
}

impl Search {
    /// Gives a world in which some chain pays more than was ordered, if there is one.
    fn run(rule: Rule, scope: Scope) -> (Self, Option<Vec<Tx>>) {
        let deposit =
            Tx { inputs: Vec::new(), outputs: 1, pays: 0, is_tagged: false, ..Tx::default() };
        let mut search = Self {
            rule,
            scope,
            worlds: 0,
            pays_after_another: false,
            revives_with_coin_spent: false,
            revives_with_coin_free: false,
        };
        let overpaid = search.explore(&vec![deposit; DEPOSITS]);
        println!("{rule:?}: {} worlds, {overpaid:?}", search.worlds);
        (search, overpaid)
    }

    fn explore(&mut self, world: &[Tx]) -> Option<Vec<Tx>> {
        self.worlds += 1;
        let views = View::all(world);
        let chains = Vec::from_iter(views.iter().filter(|view| view.is_chain()));
        for view in &chains {
            let mut longer = chains.iter().filter(|later| view.members & !later.members == 0);
            if view.has_ended_order() && longer.any(|later| later.paid() > 0) {
                match view.spender(NAMED) {
                    Some(_) => self.revives_with_coin_spent = true,
                    None => self.revives_with_coin_free = true,
                }
            }
            let paid = view.paid();
            if paid > ORDERED {
                return Some(world.to_vec());
            }
            self.pays_after_another |=
                paid == ORDERED && view.spender(NAMED).is_some_and(|(_, tx)| tx.pays == 0);
        }
        let room = DEPOSITS + MOST_SIGNED - world.len();
        let signers = views.iter().filter(|_| room > 0);
        let steps =
            signers.flat_map(|&view| [self.repeats(view), other_steps(view, self.scope)].concat());
        let steps = BTreeSet::from_iter(steps.filter(|step| step.len() <= room));
        steps.iter().find_map(|step| self.explore(&[world, step].concat()))
    }

    /// All that a signer with this view may sign when it is given the key.
    fn repeats(&self, view: View) -> Vec<Vec<Tx>> {
        if self.rule.finds_order(view) || view.coins().is_empty() {
            return Vec::new();
        }
        let versions = |view: View, is_second, pays| {
            let fundings = view.fundings(&self.rule.required(view, is_second)).into_iter();
            fundings.map(move |inputs| Tx {
                inputs,
                outputs: 1,
                pays,
                is_tagged: true,
                ..Tx::default()
            })
        };
        let after = |first: Tx, pays| {
            let world = [view.world, std::slice::from_ref(&first)].concat();
            let view = View { world: &world, members: view.members | 1 << view.world.len() };
            Vec::from_iter(versions(view, true, pays).map(|second| vec![first.clone(), second]))
        };
        if self.rule == Rule::SweepFirst {
            let sweep =
                Tx { inputs: view.coins(), outputs: 1, pays: 0, is_tagged: false, ..Tx::default() };
            return after(sweep, ORDERED);
        }
        let halves = versions(view, false, 1).filter(|_| self.scope >= Scope::Swaps);
        let whole = versions(view, false, ORDERED).map(|tx| vec![tx]);
        whole.chain(halves.flat_map(|first| after(first, 1))).collect()
    }
}

/// Other orders, and the bumps and cancellations of any transaction that is not in view.
fn other_steps(view: View, scope: Scope) -> Vec<Vec<Tx>> {
    let (coins, mut txs) = (view.coins(), Vec::new());
    for inputs in view.fundings(&coins) {
        let other = |outputs| Tx {
            inputs: inputs.clone(),
            outputs,
            pays: 0,
            is_tagged: false,
            ..Tx::default()
        };
        txs.extend((0..=2).map(other));
        txs.push(Tx { ends_with_stranger: true, ..other(1) });
    }
    let is_open = |tx: &&Tx| tx.inputs.iter().all(|coin| coins.contains(coin));
    for old in view.world[DEPOSITS..].iter().filter(is_open) {
        // A bump needs no key: it keeps every input as it is, and may add one.
        // A cancellation needs only one of them.
        for &coin in &coins {
            let inputs = BTreeSet::from_iter(old.inputs.iter().copied().chain([coin]));
            txs.push(Tx { inputs: Vec::from_iter(inputs), ..old.clone() });
        }
        if scope == Scope::OtherSoftware {
            txs.push(Tx { is_tagged: false, ..old.clone() });
        }
        let cancel = |&coin| Tx { inputs: vec![coin], outputs: 1, pays: 0, ..old.clone() };
        txs.extend(old.inputs.iter().map(cancel));
    }
    txs.into_iter().map(|tx| vec![tx]).collect()
}

#[test]
fn a_key_that_stays_with_its_coin_pays_at_most_once_and_ends_with_that_coin() {
    let (search, overpaid) = Search::run(Rule::NamedCoinOnly, Scope::OtherSoftware);
    assert_eq!(overpaid, None);
    assert!(!search.pays_after_another && !search.revives_with_coin_spent);
    // An order can also fail by another of its inputs. That is why the next order takes its key's coin.
    assert!(search.revives_with_coin_free);
}

#[test]
fn a_key_that_passes_to_the_change_of_its_coin_carries_out_an_order_that_had_ended() {
    let (search, overpaid) = Search::run(Rule::ChangeInherits, Scope::OtherSoftware);
    assert_eq!(overpaid, None);
    assert!(search.pays_after_another && search.revives_with_coin_spent);
}

#[test]
fn the_rejected_rules_make_a_payment_twice() {
    use Rule::*;
    for rule in [TagsAlone, DeterministicCoins, SweepFirst, AnyCoinOnceSpent, AnyOutputInherits] {
        assert!(Search::run(rule, Scope::Payments).1.is_some(), "{rule:?}");
    }
}

#[test]
fn swaps_that_do_not_rest_on_each_other_trade_more_than_was_ordered() {
    for rule in [Rule::FirstSwapOnly, Rule::CoinForEachSwap] {
        assert_eq!(Search::run(rule, Scope::Payments).1, None, "{rule:?}");
        assert!(Search::run(rule, Scope::Swaps).1.is_some(), "{rule:?}");
    }
}

#[test]
fn a_key_that_goes_only_by_tags_pays_twice_after_a_bump_by_other_software() {
    assert_eq!(Search::run(Rule::TagsMarkTheLine, Scope::Swaps).1, None);
    assert!(Search::run(Rule::TagsMarkTheLine, Scope::OtherSoftware).1.is_some());
}
