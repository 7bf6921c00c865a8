//! A shop that gives each customer an address.

use std::collections::BTreeSet;

use bitcoin::ScriptBuf;
use kestrel_ledger::Owner;
use kestrel_wallet::api::{AddressKind, Addresses, Label, Receive};
use kestrel_wallet::limits::FINAL_DEPTH;
use kestrel_wallet::{Error, Signer, backup};
use proptest::prelude::*;

use crate::reach::script_at;
use crate::trader::Trader;
use crate::world::World;

fn ask(shop: &mut Trader, request: Receive) -> Result<Addresses, Error> {
    let addresses = shop.wallet.addresses(request);
    shop.save();
    addresses
}

fn fresh(shop: &mut Trader, only: Option<AddressKind>) -> Result<Addresses, Error> {
    ask(shop, Receive { fresh: true, only, ..Receive::default() })
}

fn named(shop: &mut Trader, index: u32, label: &str) -> Result<Addresses, Error> {
    ask(shop, Receive { index: Some(index), label: Some(label.into()), ..Receive::default() })
}

fn usual(shop: &mut Trader) -> Addresses {
    ask(shop, Receive::default()).unwrap()
}

fn resume(shop: &mut Trader, from: u32) -> Result<Addresses, Error> {
    ask(shop, Receive { resume_from: Some(from), ..Receive::default() })
}

fn pay(world: &mut World, shop: &mut Trader, to: &ScriptBuf) {
    world.pay(to, 546, 5);
    world.mine(FINAL_DEPTH + 1);
    shop.sync(world);
}

/// A shop that has handed out all its addresses.
fn exhausted() -> (World, Trader, Vec<Addresses>) {
    let mut world = World::new();
    let mut shop = Trader::new(&mut world, 1);
    let given = Vec::from_iter((0..200).map_while(|_| fresh(&mut shop, None).ok()));
    (world, shop, given)
}

#[track_caller]
fn assert_none_left(shop: &mut Trader, only: Option<AddressKind>) {
    assert!(matches!(fresh(shop, only), Err(Error::NoFreshAddress { .. })));
}

#[test]
fn no_address_comes_again_however_it_is_paid() {
    let ((mut world, mut shop, given), token) = (exhausted(), Some(AddressKind::Token));
    let distinct = BTreeSet::from_iter(given.iter().map(|to| &to.token_address));
    assert_eq!([given.len(), distinct.len()], [world.network.ring_keys as usize; 2]);
    assert!(given.iter().all(|to| !to.token_reused && !to.coin_reused));
    let mut image = shop.copied(&world);
    for paid in [37, 2, 37] {
        pay(&mut world, &mut shop, &given[paid].token_script);
        assert_none_left(&mut shop, token);
        shop.restart(&world);
        assert_none_left(&mut shop, token);
    }
    image.sync(&mut world);
    assert_none_left(&mut image, token);
    assert!(matches!(ask(&mut shop, Receive::default()), Err(Error::NoFreshAddress { .. })));
}

#[test]
fn the_usual_address_is_no_invoices_and_changes_once_paid_until_none_is_left() {
    let mut world = World::new();
    let mut shop = Trader::new(&mut world, 1);
    let mut seen = BTreeSet::from([fresh(&mut shop, None).unwrap().token_address]);
    let first = usual(&mut shop);
    assert!(seen.insert(first.token_address.clone()));
    assert!(seen.insert(fresh(&mut shop, None).unwrap().token_address));
    assert_eq!(usual(&mut shop), first);
    pay(&mut world, &mut shop, &first.token_script);
    let second = usual(&mut shop);
    assert!(seen.insert(second.token_address.clone()) && !second.token_reused);
    while let Ok(invoice) = fresh(&mut shop, Some(AddressKind::Token)) {
        assert!(seen.insert(invoice.token_address));
    }
    assert_eq!(seen.len(), world.network.ring_keys as usize);
    pay(&mut world, &mut shop, &second.token_script);
    assert_eq!(usual(&mut shop), Addresses { token_reused: true, ..second });
}

#[test]
fn every_known_copy_refuses_until_it_is_told_where_to_resume() {
    let mut world = World::new();
    let mut shop = Trader::new(&mut world, 1);
    let (backup, mut folder) = (shop.backed_up(&world), shop.copied(&world));
    folder.wallet.mark_as_copy();
    let invoices = [(); 3].map(|()| fresh(&mut shop, None).unwrap());
    pay(&mut world, &mut shop, &invoices[0].token_script);
    let mut early = shop.restored_unsynced(&world, 0);
    assert!(matches!(resume(&mut early, 4), Err(Error::Rescanning(_))));
    let mut copies = [early, shop.watched(&mut world), backup, folder];
    pay(&mut world, &mut shop, &script_at(&copies[0], 2, 0));
    for copy in &mut copies {
        copy.sync(&mut world);
        let refusal = Err(Error::ResumeRequired { kind: AddressKind::Token, next: 2 });
        assert_eq!(fresh(copy, None), refusal);
        let own = usual(copy);
        assert_eq!((own.token_index, own.token_reused), (Some(0), true));
        copy.restart(&world);
        assert_eq!(fresh(copy, None), refusal);
        assert_eq!(resume(copy, 4).unwrap().token_index, Some(4));
        copy.restart(&world);
        let next = fresh(copy, None).unwrap();
        assert_eq!((next.token_index, next.coin_index), (Some(5), Some(5)));
        let mut again = copy.backed_up(&world);
        again.sync(&mut world);
        assert!(matches!(fresh(&mut again, None), Err(Error::ResumeRequired { next: 6, .. })));
    }
}

#[test]
fn a_copy_that_resumes_after_the_last_invoice_gives_no_payer_the_originals_usual_address() {
    let mut world = World::new();
    let mut shop = Trader::new(&mut world, 1);
    let first = usual(&mut shop);
    let backup = shop.backed_up(&world);
    let resume_from = fresh(&mut shop, None).unwrap().token_index.map(|last| last + 1);
    pay(&mut world, &mut shop, &first.token_script);
    assert_eq!(usual(&mut shop).token_index, Some(2));
    for mut copy in [shop.restored(&mut world, 0), backup] {
        copy.sync(&mut world);
        let next = ask(&mut copy, Receive { fresh: true, resume_from, ..Receive::default() });
        // The usual base-coin address is unpaid, but the original may have labelled it.
        assert_eq!(next.map(|it| (it.token_index, it.coin_index)), Ok((Some(3), Some(3))));
    }
}

#[test]
fn skipping_to_the_last_index_costs_no_wallet_its_usual_address() {
    let mut world = World::new();
    let last = world.network.ring_keys - 1;
    let mut shop = Trader::new(&mut world, 1);
    named(&mut shop, last, "Ann").unwrap();
    assert_none_left(&mut shop, None);
    assert_eq!(usual(&mut shop).token_index, Some(0));
}

/// A limit. An image has the same file and chain whether or not an address was given after it was made.
#[test]
fn a_disk_image_or_a_second_watcher_repeats_an_unpaid_fresh_address_but_no_named_one() {
    let mut world = World::new();
    let shop = Trader::new(&mut world, 1);
    let watchers = [(); 2].map(|()| shop.watched(&mut world));
    for [mut first, mut second] in [[shop.copied(&world), shop], watchers] {
        assert_eq!(fresh(&mut first, None).unwrap(), fresh(&mut second, None).unwrap());
        assert_ne!(named(&mut first, 7, "Ann").unwrap(), named(&mut second, 8, "Bob").unwrap());
    }
}

/// A limit. The words and the chain don't say whom key 0 was given to.
#[test]
fn a_restore_shows_a_payers_key_0_as_its_usual_address_until_it_is_labelled() {
    let (mut world, shop, given) = exhausted();
    let (mut copy, last) = (shop.restored(&mut world, 0), given.last().unwrap());
    assert_eq!(&usual(&mut copy), last);
    let address = Some(last.token_address.clone());
    copy.wallet.set_label(Label { address, item: None, label: "Ann".into() }).unwrap();
    assert!(matches!(ask(&mut copy, Receive::default()), Err(Error::ResumeRequired { .. })));
}

#[test]
fn a_watch_only_wallet_with_no_past_needs_no_resuming() {
    let mut world = World::new();
    let mut watcher = Trader::new(&mut world, 1).watched(&mut world);
    assert_eq!(fresh(&mut watcher, None).unwrap().token_index, Some(1));
    let mut copy = watcher.backed_up(&world);
    copy.sync(&mut world);
    assert!(matches!(fresh(&mut copy, None), Err(Error::ResumeRequired { .. })));
}

#[test]
fn a_named_index_gives_one_address_in_every_copy_and_to_nobody_else() {
    let mut world = World::new();
    let mut shop = Trader::new(&mut world, 1);
    let (own, taken) = (usual(&mut shop), fresh(&mut shop, None).unwrap());
    let mut copies = [shop.copied(&world), shop.restored_unsynced(&world, 0)];
    let ann = named(&mut shop, 7, "Ann").unwrap();
    assert_eq!(ann.token_script, script_at(&shop, 2, 7));
    for copy in copies.iter_mut().chain([&mut shop]) {
        assert_eq!(named(copy, 7, "Ann").as_ref(), Ok(&ann));
    }
    for (index, cause) in [
        (7, "has another label"),
        (taken.token_index.unwrap(), "without an index"),
        (0, "from 1 to 49"),
        (50, "from 1 to 49"),
    ] {
        let refusal = named(&mut shop, index, "Bob").unwrap_err().to_string();
        assert!(refusal.contains(cause), "{refusal}");
    }
    // The next index is the shop's to name, so the usual address stays.
    pay(&mut world, &mut shop, &own.token_script);
    assert_eq!(usual(&mut shop).token_address, own.token_address);
    assert_eq!(fresh(&mut shop, None).unwrap().token_index, Some(8));
}

#[test]
fn a_labelled_address_is_given_to_nobody_else() {
    let mut shop = Trader::new(&mut World::new(), 1);
    let (only, label) = (Some(AddressKind::Coin), || Some("Ann".to_owned()));
    let address = Some(usual(&mut shop).coin_address);
    shop.wallet.set_label(Label { address, item: None, label: "Bob".into() }).unwrap();
    let labelled = || Receive { fresh: true, only, label: label(), ..Receive::default() };
    while shop.wallet.addresses(labelled()).is_ok() {}
    let usual = shop.wallet.addresses(Receive::default());
    assert!(matches!(usual, Err(Error::NoFreshAddress { kind: AddressKind::Coin, .. })));
    // That refusal uses up no token address.
    assert_none_left(&mut shop, None);
    let for_tokens = fresh(&mut shop, Some(AddressKind::Token)).unwrap();
    assert!(for_tokens.token_index == Some(1) && for_tokens.coin_address.is_empty());
}

#[test]
fn a_payees_token_address_stays_one_through_an_export_of_the_labels() {
    let mut world = World::new();
    let [mut shop, mut ann] = [1, 2].map(|number| Trader::new(&mut world, number));
    let address = Some(ann.wallet.receive(false).token_address);
    shop.wallet.set_label(Label { address, item: None, label: "Ann".into() }).unwrap();
    let mut restored = shop.restored_unsynced(&world, 0);
    restored.wallet.import_labels(&shop.wallet.export_labels()).unwrap();
    assert_eq!(restored.wallet.labels()[0].address, shop.wallet.labels()[0].address);
}

#[test]
fn a_watch_only_wallet_of_the_last_release_needs_no_resumption_unless_it_began_with_a_past() {
    for has_past in [false, true] {
        let mut world = World::new();
        let mut shop = Trader::new(&mut world, 1);
        if has_past {
            let invoice = fresh(&mut shop, None).unwrap();
            pay(&mut world, &mut shop, &invoice.token_script);
        }
        let mut watcher = shop.watched(&mut world);
        // That release's record of a token address that it has given out.
        watcher.append_record(&(41u8, 2u8, 3u32));
        watcher.restart(&world);
        watcher.sync(&mut world);
        let refusal = Error::ResumeRequired { kind: AddressKind::Token, next: 4 };
        let given = fresh(&mut watcher, None).map(|it| it.token_index);
        assert_eq!(given, if has_past { Err(refusal) } else { Ok(Some(4)) });
    }
}

/// Release a72569ad made the fixtures in this world. In the first it gave out every address, and then
/// Ann's again to Bob. The second is a restore of that wallet, which has given out one more.
#[test]
fn a_wallet_that_went_round_its_ring_keeps_each_payers_deposits_and_gives_no_address_again() {
    let mut world = World::new();
    let mut shop = Trader::new(&mut world, 1);
    for tokens in [40, 5] {
        world.pay(&script_at(&shop, 2, 7), 546, tokens);
        world.mine(FINAL_DEPTH + 1);
    }
    let mut open = |fixture| {
        shop.writes = backup::decode(fixture).unwrap();
        shop.restart(&world);
        shop.sync(&mut world);
        assert_eq!(shop.balance(&world).tokens.total.0, 45);
        shop.copied(&world)
    };
    let mut successor = open(include_str!("../fixtures/a72569ad/taken-over.backup"));
    let mut shop = open(include_str!("../fixtures/a72569ad/second-lap.backup"));
    // That release never asked where the original had stopped.
    let refusal = Err(Error::ResumeRequired { kind: AddressKind::Token, next: 9 });
    assert_eq!(fresh(&mut successor, Some(AddressKind::Token)), refusal);
    resume(&mut successor, 12).unwrap();
    successor.restart(&world);
    assert_eq!(fresh(&mut successor, Some(AddressKind::Token)).unwrap().token_index, Some(13));
    assert_none_left(&mut shop, Some(AddressKind::Token));
    assert!(matches!(ask(&mut shop, Receive::default()), Err(Error::NoFreshAddress { .. })));
    successor.wallet.import_labels(&shop.wallet.export_labels()).unwrap();
    successor.save();
    successor.restart(&world);
    for mut copy in [shop, successor] {
        copy.sync(&mut world);
        let deposits = copy.items().into_iter().flat_map(|item| item.received);
        let outputs = copy.wallet.outputs(&world.shown()).unwrap().outputs;
        let expected = BTreeSet::from([(40, Some("Ann".into())), (5, Some("Bob".into()))]);
        assert_eq!(
            BTreeSet::from_iter(deposits.map(|it| (it.tokens.unwrap().0, it.label))),
            expected
        );
        assert_eq!(
            BTreeSet::from_iter(outputs.into_iter().map(|it| (it.tokens.0, it.label))),
            expected
        );
    }
}

#[test]
fn payers_of_each_kind_in_turn_get_every_address_of_both_rings() {
    let mut world = World::new();
    let mut shop = Trader::new(&mut world, 1);
    for turn in 0..2 * world.network.ring_keys {
        let only = Some([AddressKind::Token, AddressKind::Coin][turn as usize % 2]);
        shop.wallet
            .addresses(Receive {
                fresh: true,
                only,
                label: Some("payer".into()),
                ..Receive::default()
            })
            .unwrap();
    }
}

#[test]
fn an_early_payers_deposit_costs_none_of_the_last_addresses() {
    let mut world = World::new();
    let (mut shop, coin) = (Trader::new(&mut world, 1), Some(AddressKind::Coin));
    let given =
        Vec::from_iter((5..world.network.ring_keys).map(|_| fresh(&mut shop, coin).unwrap()));
    for payer in [given.last().unwrap(), &given[0]] {
        world.pay(&payer.coin_script, 5_000, 0);
        world.mine(1);
        shop.sync(&mut world);
    }
    assert_eq!((0..9).map_while(|_| fresh(&mut shop, coin).ok()).count(), 5);
}

#[test]
fn a_signer_knows_its_receiving_addresses_and_no_others() {
    let mut world = World::new();
    let [mut shop, mut other] = [1, 2].map(|number| Trader::new(&mut world, number));
    let (signer, network) = (Signer::new(&shop.seed(), 1), &world.network);
    let own = named(&mut shop, 49, "Ann").unwrap();
    for (kind, address) in
        [(AddressKind::Token, own.token_address), (AddressKind::Coin, own.coin_address)]
    {
        assert_eq!(signer.find_address(network, &address), Ok((kind, 49)));
        assert_eq!([49, 50].map(|at| signer.address(network, kind, at)), [Some(address), None]);
    }
    let as_coin = |chain, index| {
        let script = script_at(&shop, chain, index);
        bitcoin::Address::from_script(&script, bitcoin::Network::Regtest).unwrap().to_string()
    };
    let as_token = Owner::from_script(own.coin_script.as_bytes()).unwrap().to_string();
    for wrong in
        [usual(&mut other).token_address, as_token, as_coin(2, 3), as_coin(1, 3), as_coin(0, 50)]
    {
        let refusal = signer.find_address(network, &wrong).unwrap_err().to_string();
        assert!(refusal.contains("none of these keys"), "{refusal}");
    }
}

proptest! {
    #![proptest_config(crate::random::config())]

    /// The shop's books know only the highest index that it has been given.
    #[test]
    fn no_invoices_address_is_given_again_across_payments_forks_and_restores(
        steps in prop::collection::vec((0..10u8, any::<prop::sample::Index>()), 1..60),
    ) {
        let mut world = World::new();
        let mut shop = Trader::new(&mut world, 1);
        let (mut backup, mut highest) = (shop.backed_up(&world), 0);
        let (mut invoices, mut given) = (BTreeSet::new(), Vec::new());
        for (step, pick) in steps {
            match step {
                // Resuming gives out the usual address too.
                0..5 | 9 => {
                    let (is_invoice, resume_from) = (step < 3, (step == 9).then_some(highest + 1));
                    let request = Receive { fresh: is_invoice, resume_from, ..Receive::default() };
                    let Ok(to) = ask(&mut shop, request) else { continue };
                    prop_assert!(!invoices.contains(&to.token_script));
                    prop_assert!(!is_invoice || !given.contains(&to.token_script));
                    highest = highest.max(to.token_index.unwrap());
                    invoices.extend(is_invoice.then(|| to.token_script.clone()));
                    given.push(to.token_script);
                }
                5 if !given.is_empty() => pay(&mut world, &mut shop, pick.get(&given)),
                6 => {
                    world.mine(1);
                    world.reorganise(1, Vec::new());
                }
                7 => shop = shop.restored(&mut world, 0),
                8 => (backup, shop) = (shop.backed_up(&world), backup),
                _ => {}
            }
            shop.sync(&mut world);
        }
    }
}

#[test]
fn a_copy_gives_no_payer_the_usual_address_that_followed_a_labelled_one() {
    for resumes_apart in [false, true] {
        let mut world = World::new();
        let mut shop = Trader::new(&mut world, 1);
        let address = Some(usual(&mut shop).token_address);
        let last = fresh(&mut shop, None).unwrap().token_index.unwrap();
        shop.wallet.set_label(Label { address, item: None, label: "Ann".into() }).unwrap();
        assert_eq!(usual(&mut shop).token_index, Some(last + 1));
        let mut copy = shop.restored(&mut world, 0);
        if resumes_apart {
            resume(&mut copy, last + 1).unwrap();
            copy.restart(&world);
        }
        let request = Receive { fresh: true, resume_from: Some(last + 1), ..Receive::default() };
        assert_eq!(ask(&mut copy, request).unwrap().token_index, Some(last + 2));
    }
}

#[test]
fn a_copy_that_resumes_as_it_shows_an_old_invoice_gives_no_payer_the_originals_usual_address() {
    let mut world = World::new();
    let mut shop = Trader::new(&mut world, 1);
    let first = usual(&mut shop);
    let last = fresh(&mut shop, None).unwrap().token_index.unwrap();
    pay(&mut world, &mut shop, &first.token_script);
    assert_eq!(usual(&mut shop).token_index, Some(last + 1));
    let mut copy = shop.restored(&mut world, 0);
    let invoice = Receive { index: Some(last), resume_from: Some(last + 1), ..Receive::default() };
    ask(&mut copy, invoice).unwrap();
    assert_eq!(fresh(&mut copy, None).unwrap().token_index, Some(last + 2));
}
