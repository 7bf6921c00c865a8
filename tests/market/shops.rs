//! A shop asks for a payment with a link, and knows who has paid.

use kestrel_wallet::api::{Activity, Addresses, History, Labels, PaymentLink, Preview, Units};
use serde_json::{Value, json};

use crate::floor::Floor;
use crate::programs::refuses;

#[test]
fn a_customer_pays_a_link_and_the_shop_sees_whose_deposit_it_is() {
    let floor = Floor::new();
    let [shop, customer] = floor.traders(["shop", "customer"]);
    let to = shop.run::<Addresses>("receive --fresh --only token --label Ann").token_address;
    assert_ne!(shop.run::<Addresses>("receive").token_address, to);
    assert_eq!(shop.run::<Addresses>("receive --index 30 --label Bob").coin_index, Some(30));
    refuses(&mut shop.command("receive --index 30 --label Eve"), "has another label");
    assert!(shop.text("receive --fresh --resume-from 70").unwrap().contains("has index 70"));
    let PaymentLink { link, .. } = shop.run(&format!("link {to} 40 --message order#7"));
    assert_eq!(link, format!("kestrel:{to}?amount=40&message=order%237"));
    let shown = customer.text(&format!("link {link} --qr")).unwrap();
    assert!(shown.contains("40 KST") && shown.contains("    █▀▀▀▀▀█ "), "{shown}");

    refuses(&mut customer.command(&format!("send {link} 41 --yes")), "asks for 40 KST");
    refuses(&mut customer.command(&format!("send {to} --yes")), "give the amount");
    let paid: Activity = customer.run(&format!("send {link} --yes --key order-7"));
    assert_eq!(customer.run::<Activity>(&format!("send {to} 40 --yes --key order-7")).id, paid.id);
    floor.mine(1);
    shop.holdings();
    let item = shop.run::<History>("history").items.remove(0);
    assert_eq!((&item.received[0].address, item.received[0].tokens), (&to, Some(Units(40))));
    for line in [format!("history {}", item.id), "outputs".into()] {
        assert!(shop.text(&line).unwrap().contains(&format!("{to}  \"Ann\"")), "{line}");
    }

    shop.text(&format!("label set {} shipped", item.id)).unwrap();
    let (labels, file) = (shop.run::<Labels>("label list"), shop.text("label export").unwrap());
    let bob: Addresses = shop.run("receive --index 30");
    for subject in [to, bob.token_address, bob.coin_address, item.id.to_string()] {
        shop.text(&format!("label remove {subject}")).unwrap();
    }
    assert_eq!(shop.run::<Labels>("label list").labels, []);
    // PowerShell saves a command's output as UTF-16.
    let saved = Vec::from_iter(format!("\u{feff}{file}").encode_utf16().flat_map(u16::to_le_bytes));
    std::fs::write(shop.folder().join("labels.jsonl"), saved).unwrap();
    assert!(shop.text("label import labels.jsonl").unwrap().contains("Imported: 4."));
    assert_eq!(shop.run::<Labels>("label list"), labels);
}

#[test]
fn the_list_of_deposits_gives_its_cursor_a_line_of_its_own() {
    let floor = Floor::new();
    let [shop] = floor.traders(["shop"]);
    let text = shop.text("deposits list").unwrap();
    assert!(text.starts_with("index") && text.contains("\nFor later changes: --after "), "{text}");
}

#[test]
fn a_preview_says_what_has_paid_a_link_or_a_lists_payees_before() {
    let floor = Floor::new();
    let [shop, customer] = floor.traders(["shop", "customer"]);
    let [ann, bob] = [(); 2].map(|()| shop.run::<Addresses>("receive --fresh").token_address);
    let warning = |path, mut order: Value| {
        order["dry_run"] = true.into();
        customer.post::<Preview>(path, order).advice.warning.unwrap_or_default()
    };
    let of_link = || warning("/v1/wallet/send", json!({ "to": format!("kestrel:{bob}?amount=3") }));
    let of_list = |list: &str| warning("/v1/wallet/send-many", json!({ "list": list }));
    let list = format!("{ann},2\n{bob},3");
    assert_eq!([of_link(), of_list(&list)], ["", ""]);
    assert_eq!(
        of_list(&format!("{list}\n{ann},4\n{bob},3")),
        "Payees 2 and 4 of this list have the same address and amount."
    );

    let Activity { id, .. } = customer.post("/v1/wallet/send-many", json!({ "list": list }));
    let unmined = format!("Item {id} is not mined yet, but may still pay this amount to");
    assert_eq!(of_link(), format!("{unmined} this link's address."));
    floor.mine(1);
    customer.holdings();
    let mined = format!("Item {id} has already paid this amount to");
    assert_eq!(of_link(), format!("{mined} this link's address."));
    assert_eq!(of_list(&list), format!("{mined} payee 1 of this list. 1 more is a repeat too."));
    assert_eq!(of_list(&format!("{ann},5\n{bob},3")), format!("{mined} payee 2 of this list."));
}
