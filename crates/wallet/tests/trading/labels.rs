//! Deposits name their addresses, and labels follow them.

use kestrel_wallet::Action;
use kestrel_wallet::api::{Addresses, ImportedLabels, Label, Receive, Units};

use crate::trader::{Trader, market, send};

fn address_for(shop: &mut Trader, payer: &str) -> Addresses {
    let to = shop.wallet.addresses(Receive {
        fresh: true,
        label: Some(payer.into()),
        ..Receive::default()
    });
    shop.save();
    to.unwrap()
}

fn label_item(trader: &mut Trader, id: u64, label: &str) {
    trader.wallet.set_label(Label { address: None, item: Some(id), label: label.into() }).unwrap();
    trader.save();
}

#[test]
fn deposits_and_their_labels_come_back_from_the_words_and_a_bip329_file() {
    let (mut world, mut shop, mut payer) = market();
    let (ann, bob) = (address_for(&mut shop, "Ann"), address_for(&mut shop, "Bob \"Ö\""));
    assert_ne!(shop.wallet.receive(false).token_address, bob.token_address);
    payer.place(&mut world, send(&ann.token_address, 40));
    payer.place(&mut world, send(&bob.coin_address, 7_000));
    // One customer withdraws to another's deposit address.
    let own = shop.place(&mut world, send(&bob.token_address, 3));
    label_item(&mut shop, own.id, "withdrawal 9");
    shop.place(&mut world, Action::Bump(own.id));
    world.mine(1);
    shop.sync(&mut world);
    shop.restart(&world);

    let deposits = |trader: &Trader| {
        let all = trader.items().into_iter().flat_map(|item| item.received);
        let mut all = Vec::from_iter(all.filter_map(|it| Some((it.tokens, it.label?, it.address))));
        all.sort();
        all
    };
    let expected = [
        (Some(Units(0)), "Bob \"Ö\"".to_owned(), bob.coin_address),
        (Some(Units(3)), "Bob \"Ö\"".to_owned(), bob.token_address),
        (Some(Units(40)), "Ann".to_owned(), ann.token_address.clone()),
    ];
    assert_eq!(deposits(&shop), expected);
    assert_eq!(shop.wallet.activity(own.id).unwrap().received.len(), 1, "change is no deposit");
    let outputs = shop.wallet.outputs(&world.shown()).unwrap().outputs;
    let output = outputs.iter().find(|output| output.tokens == Units(40)).unwrap();
    assert_eq!((&output.address, output.label.as_deref()), (&ann.token_address, Some("Ann")));

    // The file passes through another wallet's library on its way.
    let theirs = bip329::Labels::try_from_str(&shop.wallet.export_labels()).unwrap();
    let mut found = shop.restored(&mut world, 0);
    assert_eq!(deposits(&found), []);
    let counts = found.wallet.import_labels(&theirs.export().unwrap());
    assert_eq!(counts, Ok(ImportedLabels { imported: 5, conflicting: 0, skipped: 0 }));
    assert_eq!(deposits(&found), expected);
    let labelled = found.items().into_iter().find(|item| item.label.is_some()).unwrap();
    assert_eq!(labelled.txid, shop.wallet.activity(own.id).unwrap().txid);
    assert_eq!(shop.backed_up(&world).wallet.labels(), shop.wallet.labels());
}

#[test]
fn an_import_replaces_no_label_and_a_bad_file_adds_none() {
    let (_, mut shop, mut other) = market();
    let (ann, payee) = (address_for(&mut shop, "Ann"), other.wallet.receive(true).coin_address);
    let line = |kind: &str, to: &str, label: &str| {
        format!("{{\"type\":\"{kind}\",\"ref\":\"{to}\",\"label\":\"{label}\",\"height\":5}}\r\n")
    };
    let file = [
        "\u{feff}".into(),
        line("addr", &payee, "landlord"),
        line("addr", &ann.coin_address, "Eve"),
        line("tx", &"ab".repeat(32), "another wallet's"),
        line("xpub", "xpub6", "cold") + "\r\n",
    ]
    .concat();
    let before = shop.wallet.labels();
    for bad in ["a,b", r#"{"type":"addr"}"#] {
        let refusal = shop.wallet.import_labels(&(file.clone() + bad)).unwrap_err();
        assert!(refusal.to_string().contains("line 6"), "{refusal}");
        assert_eq!(shop.wallet.labels(), before);
    }
    let counts = shop.wallet.import_labels(&file);
    assert_eq!(counts, Ok(ImportedLabels { imported: 1, conflicting: 1, skipped: 2 }));
    let mut labels = Vec::from_iter(shop.wallet.labels().into_iter().map(|it| it.label));
    labels.sort();
    assert_eq!(labels, ["Ann", "Ann", "landlord"]);
}

#[test]
fn a_label_stays_text_in_the_csv() {
    let (_, mut shop, _) = market();
    for (label, cell) in [
        ("a, \"b\"\r\nc", "a, \"b\" c"),
        ("\t=1+1", "'=1+1"),
        ("@SUM(A1)", "'@SUM(A1)"),
        ("x; -2+3", "x;' -2+3"),
    ] {
        label_item(&mut shop, 1, label);
        let file = shop.wallet.csv().unwrap();
        let row = csv::Reader::from_reader(file.as_bytes()).records().next().unwrap().unwrap();
        let address = &shop.wallet.activity(1).unwrap().received[0].address;
        assert_eq!([&row[13], &row[14]], [address, cell]);
    }
}

#[test]
fn an_import_past_the_limit_of_a_file_is_refused() {
    let mut shop = crate::trader::Trader::new(&mut crate::world::World::new(), 1);
    let most = " ".repeat(kestrel_wallet::limits::MAX_LABELS_FILE_BYTES);
    shop.wallet.import_labels(&most).unwrap();
    assert!(shop.wallet.import_labels(&(most + " ")).unwrap_err().to_string().contains("8 MiB"));
}

#[test]
fn an_import_shortens_a_long_label_and_joins_those_of_one_subject() {
    let (_, mut shop, mut other) = market();
    let [long, twice] = [(); 2].map(|()| other.wallet.receive(true).coin_address);
    let line =
        |to, label: &str| format!("{{\"type\":\"addr\",\"ref\":\"{to}\",\"label\":\"{label}\"}}\n");
    let file = line(&twice, "invoice")
        + &line(&long, &"é".repeat(256))
        + &line(&twice, "Order 7").repeat(2);
    for _ in 0..2 {
        let counts = shop.wallet.import_labels(&file);
        assert_eq!(counts, Ok(ImportedLabels { imported: 2, conflicting: 0, skipped: 0 }));
    }
    let mut labels = Vec::from_iter(shop.wallet.labels().into_iter().map(|it| it.label));
    labels.sort();
    assert_eq!(labels, ["invoice, Order 7".into(), "é".repeat(254) + "…"]);
}

#[test]
fn a_list_shows_its_payees_labels() {
    let (mut world, mut shop, mut other) = market();
    let payees = ["Bob", "", "Ann"].map(|label| {
        let to = other.wallet.receive(true).coin_address;
        shop.wallet
            .set_label(Label { address: Some(to.clone()), item: None, label: label.into() })
            .unwrap();
        kestrel_wallet::api::Payee { to, amount: Units(5_000) }
    });
    let item = shop.place(&mut world, Action::SendMany(payees.into()));
    assert_eq!(item.caption().as_deref(), Some("Ann, Bob"));
}
