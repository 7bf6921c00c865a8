//! A purchase in a busy market, whose best offers are taken but still listed.

use std::collections::BTreeSet;
use std::time::Duration;

use bitcoin::consensus::serialize;
use bitcoin::{OutPoint, Transaction, TxIn};
use kestrel_market::api::Order;
use kestrel_market::limits::BEST_LISTINGS;
use kestrel_market::limits::SHORTLIST_ROWS;
use kestrel_market::message::{Call, Shortlist, decode, encode};
use kestrel_market::{Book, Effect, Gossip, Listing, OwnSwaps, Role, Situation, Trading};
use kestrel_messages::outspend::{Outspend, OutspendQuery, Outspends};
use kestrel_poll::{MAX_PROVIDERS, ProviderSet};
use kestrel_protocol::{Callee, Now, Service};
use kestrel_wallet::api::Kind;
use kestrel_wallet::query::{self, Answer, Query};
use kestrel_wallet::{Ledger, Side};

use crate::swarm::give;
use crate::trader::{Trader, market};
use crate::world::World;

const PROVIDERS: u8 = 5;
/// The first two are taken. The next three are nearly tied.
const PRICES: [u64; 6] = [90_000, 95_000, 100_000, 100_010, 100_020, 110_000];

struct Scene {
    world: World,
    buyer: Trader,
    /// The book of every honest provider.
    provider: Gossip,
    listings: Vec<Listing>,
    taken: BTreeSet<OutPoint>,
    /// The tokens of each purchase, and whether the buyer has all of the book.
    wanted: u64,
    has_book: bool,
    /// Providers give no shortlist before this time.
    unsure_until: Duration,
    /// Whether their full nodes answer in time for a shortlist, and how often buyers have asked apart.
    vouches: bool,
    checks: usize,
    /// Whether the buyer previews its order first, and whether liars sit on each call for listings.
    previews: bool,
    stalls: bool,
    /// The calls for shortlists, the bytes of the longest answer, and the listings that were sent whole.
    polls: usize,
    longest: usize,
    fetched: usize,
    /// When the last order ended.
    took: Duration,
}

impl Scene {
    fn new(taken: usize) -> Self {
        Self::with(taken, &PRICES.map(|price| (100, price)), &[])
    }

    /// The first `taken` of the seller's lots are taken, and the buyer has lots of its `own`.
    fn with(taken: usize, lots: &[(u64, u64)], own: &[(u64, u64)]) -> Self {
        let (mut world, mut seller, mut buyer) = market();
        let mut list = |trader: &mut Trader, lots: &[(u64, u64)]| {
            trader.sync(&mut world);
            Vec::from_iter(lots.iter().map(|lot| trader.list(&mut world, lot.0, lot.1).1))
        };
        let offers = [list(&mut seller, lots), list(&mut buyer, own)].concat();
        buyer.sync(&mut world);
        let (shown, mut provider) =
            (world.shown(), Gossip::new(Book::new(world.network, 100), Role::Carrier));
        let listings =
            Vec::from_iter(offers.into_iter().map(|it| Listing::offer(it, shown.block().height)));
        listings.iter().for_each(|it| provider.publish(it.clone(), &shown, Duration::ZERO));
        for listing in &listings[..taken] {
            let input = vec![TxIn { previous_output: listing.outpoint(), ..TxIn::default() }];
            let (version, lock_time) =
                (bitcoin::transaction::Version::TWO, bitcoin::absolute::LockTime::ZERO);
            let swap = Transaction { version, lock_time, input, output: Vec::new() };
            provider.note_accepted(&serialize(&swap), Duration::ZERO);
        }
        buyer.save();
        let taken = listings[..taken].iter().map(Listing::outpoint).collect();
        Self {
            world,
            buyer,
            provider,
            listings,
            taken,
            wanted: 100,
            has_book: false,
            unsure_until: Duration::ZERO,
            vouches: false,
            checks: 0,
            previews: false,
            stalls: false,
            polls: 0,
            longest: 0,
            fetched: 0,
            took: Duration::ZERO,
        }
    }

    /// The price that a buyer pays at its first try, if the first `liars` providers answer with `lie`.
    /// Its node has heard nothing from its peers, and has no time to.
    fn price(&mut self, seed: u8, liars: u8, lie: &Shortlist) -> i128 {
        self.buyer.restart(&self.world);
        let (shown, mut trading) = (self.world.shown(), Trading::new([seed; 32]));
        let mut gossip = Gossip::new(Book::new(self.world.network, 100), Role::Leaf);
        if self.has_book {
            gossip.set_role(Role::Carrier);
            give(&mut gossip, self.listings.clone(), &shown, Duration::ZERO);
        }
        let now = Now { elapsed: Duration::ZERO, unix: Duration::ZERO };
        let mut situation = Situation {
            run: Default::default(),
            boots: Default::default(),
            current: ProviderSet::all(MAX_PROVIDERS),
            now,
            target: 0,
            roster: vec![[0; 32]; PROVIDERS.into()],
            dialled: Vec::new(),
            locks_at: None,
        };
        let order = Order {
            tokens: self.wanted.into(),
            limit: Some(200_000_u64.into()),
            ..Order::default()
        };
        let mut is_preview = self.previews;
        trading.order(Side::Buy, Order { dry_run: is_preview, ..order.clone() }, None);
        loop {
            match self.buyer.items().into_iter().find(|item| item.kind == Kind::Buy) {
                Some(swap) => self.buyer.wallet.submitted(swap.txid.unwrap(), None),
                None if situation.now.elapsed < self.unsure_until || self.stalls => {
                    situation.now.elapsed = situation.now.elapsed.max(trading.deadline().unwrap())
                }
                None => {
                    assert_eq!(trading.deadline(), Some(Duration::ZERO), "the order has to wait")
                }
            }
            trading.turn(&mut self.buyer.wallet, &shown, &mut gossip, &situation);
            for effect in trading.commit(Ok(())) {
                let (call, body) = match effect {
                    Effect::Traded { .. } if std::mem::take(&mut is_preview) => {
                        trading.order(Side::Buy, order.clone(), None);
                        continue;
                    }
                    Effect::Traded { result, .. } => {
                        self.took = situation.now.elapsed;
                        return result.unwrap().price.unwrap().0;
                    }
                    Effect::ReadSwaps(call) => (call, encode(&OwnSwaps::default())),
                    Effect::Ask { call, service: Service::Wallet, body, .. } => {
                        let Some(Query::Outspends(asked)) = query::decode(&body) else { panic!() };
                        assert!(
                            !self.has_book
                                || asked.outputs.iter().all(|it| !self.taken.contains(&it.0)),
                            "it is taken"
                        );
                        self.checks += 1;
                        (call, query::encode(&Answer::Outspends(all_unspent(&asked))))
                    }
                    Effect::Ask { call, .. } if situation.now.elapsed < self.unsure_until => {
                        (call, Vec::new())
                    }
                    Effect::Ask { call, body, to: Callee::Provider(id), .. }
                        if let Some(Call::Listings(ids)) = decode(&body) =>
                    {
                        if self.stalls && id < liars {
                            continue;
                        }
                        self.fetched += ids.len();
                        let named = self.listings.iter().filter(|it| ids.contains(&it.id()));
                        (call, encode(&Vec::from_iter(named)))
                    }
                    Effect::Ask { call, to: Callee::Provider(id), .. } if id < liars => {
                        (call, encode(lie))
                    }
                    Effect::Ask { call, body, .. } => {
                        let Some(Call::Shortlist(tokens, draw)) = decode(&body) else { panic!() };
                        let draft =
                            self.provider.shortlist((tokens, draw), &shown, now.elapsed).unwrap();
                        let found =
                            draft.query().filter(|_| self.vouches).map(|asked| all_unspent(&asked));
                        let answer = encode(&draft.finish(found));
                        (self.polls, self.longest) =
                            (self.polls + 1, self.longest.max(answer.len()));
                        (call, answer)
                    }
                    _ => continue,
                };
                trading.answered(call, Some(body));
            }
        }
    }

    fn prices(&mut self, liars: u8, lie: &Shortlist) -> Vec<i128> {
        let prices: BTreeSet<_> = (0..24).map(|seed| self.price(seed, liars, lie)).collect();
        prices.into_iter().collect()
    }
}

fn all_unspent(asked: &OutspendQuery) -> Outspends {
    Outspends { outputs: vec![Outspend::Unspent; asked.outputs.len()], shortfall: Some(0) }
}

fn naming(listings: &[Listing]) -> Shortlist {
    Shortlist {
        listings: listings.iter().map(Listing::id).collect(),
        cut: None,
        is_contested: true,
        crowd: u32::MAX,
        unspent: listings.iter().map(Listing::id).collect(),
    }
}

#[test]
fn a_lone_buyer_gets_the_best_offer_and_a_crowd_spreads_over_the_best_that_are_left() {
    assert_eq!(Scene::new(0).prices(0, &naming(&[])), [90_000]);
    assert_eq!(Scene::new(2).prices(0, &naming(&[])), [100_000, 100_010, 100_020]);
}

#[test]
fn an_order_takes_every_one_of_the_cheapest_lots_whichever_it_draws() {
    let lots = [&[(100, 10_000); 7][..], &[(100, 15_000); 3]].concat();
    let mut scene = Scene { vouches: true, wanted: 600, ..Scene::with(1, &lots, &[]) };
    assert_eq!(scene.prices(0, &naming(&[])), [60_000]);
}

#[test]
fn a_minority_of_providers_can_neither_hide_better_offers_nor_recommend_taken_ones() {
    let mut scene = Scene::new(2);
    for named in [0..0, 5..6, 0..2] {
        let lie = naming(&scene.listings[named]);
        assert_eq!(scene.prices(2, &lie), [100_000, 100_010, 100_020]);
    }
}

#[test]
fn the_draw_is_among_the_offers_that_suit_the_order() {
    let lots = [(100, 90_000), (100, 100_000), (100, 150_000)];
    let mut with_own = Scene::with(1, &lots, &[(100, 100_000); 4]);
    assert_eq!(with_own.prices(0, &naming(&[])), [100_000]);
    let mut with_crumbs = Scene::with(1, &[&lots[..], &[(1, 1_000); 4]].concat(), &[]);
    assert_eq!(with_crumbs.prices(0, &naming(&[])), [100_000]);
}

#[test]
fn the_draw_takes_no_smaller_lot_that_would_leave_the_order_short() {
    let lots = [(100, 100_000), (100, 100_000), (99, 99_000), (99, 99_000), (99, 99_000)];
    assert_eq!(Scene::with(1, &lots, &[]).prices(0, &naming(&[])), [100_000]);
}

#[test]
fn a_buyer_tries_no_taken_offer_among_more_equal_ones_than_a_shortlist_holds() {
    let mut scene = Scene::with(30, &[(10, 10_000); 30 + SHORTLIST_ROWS + 1], &[]);
    (scene.wanted, scene.has_book) = (10, true);
    assert_eq!(scene.prices(0, &naming(&[])), [10_000]);
}

#[test]
fn a_large_crowd_spreads_past_the_shortlist_and_no_further_than_its_size_allows() {
    // Thirty-two takers make the reach 0.3%, which is 10 steps.
    let lots = Vec::from_iter((0..72).map(|nth| (10, 99_040 + 30 * nth)));
    let mut scene = Scene::with(32, &lots, &[]);
    scene.wanted = 10;
    let prices = scene.prices(2, &naming(&scene.listings[60..]));
    assert!(
        prices.len() > 6 && prices.iter().all(|it| (100_000..=100_300).contains(it)),
        "{prices:?}"
    );
}

#[test]
fn a_buyer_that_knows_no_row_asks_again_while_providers_change_branch() {
    let mut scene = Scene { unsure_until: Duration::from_secs(1), ..Scene::new(0) };
    assert_eq!(scene.prices(0, &naming(&[])), [90_000]);
}

#[test]
fn a_buyer_asks_nothing_more_about_an_offer_that_most_shortlists_call_unspent() {
    for vouches in [false, true] {
        let mut scene = Scene { vouches, ..Scene::new(0) };
        assert_eq!(scene.prices(2, &naming(&scene.listings)), [90_000]);
        assert_eq!(scene.checks == 0, vouches);
    }
}

#[test]
fn a_majority_that_calls_every_offer_taken_stops_no_purchase() {
    assert_eq!(Scene::new(0).prices(PROVIDERS - 1, &naming(&[])), [90_000]);
}

#[test]
#[should_panic(expected = "open bug N24")]
fn a_lying_majority_steers_no_purchase_to_a_worse_row() {
    let mut scene = Scene::new(0);
    let lie = naming(&scene.listings[5..6]);
    assert_eq!(scene.prices(PROVIDERS - 1, &lie), [90_000], "open bug N24");
}

#[test]
fn a_preview_and_its_order_ask_providers_once_and_get_each_listing_once_at_most() {
    let lots = Vec::from_iter((0..40).map(|nth| (10, 99_000 + 30 * nth)));
    for (taken, has_book) in [(0, false), (0, true), (3, false)] {
        let mut scene = Scene::with(taken, &lots, &[]);
        (scene.wanted, scene.has_book, scene.vouches, scene.previews) = (10, has_book, true, true);
        scene.price(1, 0, &naming(&[]));
        assert_eq!((scene.polls, scene.checks), (PROVIDERS.into(), 0));
        assert_eq!(scene.fetched, if has_book { 0 } else { SHORTLIST_ROWS });
        assert!(scene.longest < 512, "{} bytes", scene.longest);
    }
}

#[test]
fn providers_that_name_the_best_offers_and_sit_on_them_hide_none() {
    let mut scene = Scene { stalls: true, ..Scene::new(0) };
    let lie = naming(&scene.listings);
    assert_eq!(scene.prices(2, &lie), [90_000]);
    assert!(scene.took < Duration::from_millis(500), "{:?}", scene.took);
    assert_eq!(scene.prices(PROVIDERS - 1, &lie), [90_000]);
}

#[test]
fn small_lots_at_the_top_of_the_book_leave_an_order_the_swaps_to_finish() {
    let small = [(5, 2_500); 10];
    // Seven small lots would leave a rest that the large one does not fit.
    let mut scene =
        Scene { has_book: true, ..Scene::with(0, &[&small[..], &[(90, 171_000)]].concat(), &[]) };
    assert_eq!(scene.prices(0, &naming(&[])), [2 * 2_500 + 171_000]);
}

#[test]
fn an_order_that_the_best_lots_would_finish_takes_no_dearer_one() {
    let lots = [(40, 40_000), (30, 30_100), (30, 30_100), (50, 52_000), (100, 109_000)];
    let mut scene = Scene { has_book: true, ..Scene::with(0, &lots, &[]) };
    assert_eq!(scene.prices(0, &naming(&[])), [100_200]);
}

#[test]
fn with_no_crowd_a_first_draw_stays_among_the_rows_that_peers_give_a_buyer() {
    let lots = Vec::from_iter((0..BEST_LISTINGS as u64 + 16).map(|nth| (10, 100_000 + nth)));
    let scene = Scene::with(1, &lots, &[]);
    let further = Vec::from_iter(scene.listings[1 + BEST_LISTINGS..].iter().map(Listing::id));
    let reaches_further = |losses| {
        (0..20).any(|seed| {
            let wanted = (kestrel_ledger::Tokens(10), kestrel_market::Draw { seed, losses });
            let draft = scene.provider.shortlist(wanted, &scene.world.shown(), Duration::ZERO);
            draft.unwrap().finish(None).listings.iter().any(|id| further.contains(id))
        })
    };
    assert_eq!([0, 1].map(reaches_further), [false, true]);
}

#[test]
fn an_order_finds_the_only_lots_that_make_up_its_amount() {
    let lots = [(45, 45_000), (40, 40_100), (34, 34_100), (33, 33_100), (33, 33_100)];
    let mut scene = Scene { has_book: true, ..Scene::with(0, &lots, &[]) };
    assert_eq!(scene.prices(0, &naming(&[])), [100_300]);
}
