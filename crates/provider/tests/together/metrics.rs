//! What a provider's operator can put an alert on.

use kestrel_basechain::Order;
use kestrel_network::{Announcement, Signed, Version};
use kestrel_node::{Node, folder};
use kestrel_provider::{Login, Rpc};

use crate::bench::*;

fn expect(node: &Node, name: &str, holds: impl Fn(u32) -> bool) {
    eventually(|| {
        let (page, start): (String, _) = (get(node, "/metrics"), format!("kestrel_{name} "));
        let value = page.lines().find_map(|line| line.strip_prefix(&start)?.parse().ok());
        if value.is_some_and(&holds) { Ok(()) } else { Err(format!("{name} in {page}")) }
    });
}

#[test]
fn a_provider_gives_its_version_its_index_and_word_of_a_release() {
    let bench = Bench::new(1);
    let provider = bench.provider(0);
    let build = format!("build_info{{version=\"{}\"}}", env!("CARGO_PKG_VERSION"));
    expect(&provider, &build, |it| it == 1);
    for _ in 0..2 {
        bench.mine(Order::extend(2, LOAD));
        let blocks = bench.tip().height - bench.network.genesis.block.height + 1;
        expect(&provider, "index_blocks", |it| it == blocks);
        expect(&provider, "index_missing_blocks", |it| it == 0);
        expect(&provider, "rpc_calls_total", |it| it > blocks);
    }
    for name in ["index_pruned_blocks", "rpc_errors_total{cause=\"login\"}", "update_available"] {
        expect(&provider, name, |it| it == 0);
    }

    // A new snapshot alone is a later release.
    let version = Version::parse(concat!(env!("CARGO_PKG_VERSION"), "+20")).unwrap();
    let notice = Announcement { serial: 1, version, text: String::new() };
    let token = folder::read_token(&provider.handle().config().folder).unwrap();
    (agent().post(url(&provider, "/v1/notice")).header("authorization", format!("Bearer {token}")))
        .send_json(Signed::new(notice, &bench.network.id(), &maintainer()).unwrap())
        .unwrap();
    expect(&provider, "update_available", |it| it == 1);
}

#[test]
fn a_provider_that_waits_for_its_place_builds_its_index_and_keeps_it_up() {
    let bench = Bench::new(1);
    let (_listed, waiting) = (bench.provider(0), bench.provider(1));
    for _ in 0..2 {
        bench.mine(Order::extend(2, LOAD));
        let blocks = bench.tip().height - bench.network.genesis.block.height + 1;
        expect(&waiting, "index_blocks", |it| it == blocks);
    }
}

#[test]
fn a_wrong_password_shows_in_the_errors_and_the_index() {
    let bench = Bench::new(1);
    let login = Login::Password { user: "lab".into(), password: "wrong".into() };
    let rpc = Rpc::new(&bench.base.address().to_string(), login).unwrap();
    let provider = bench.provider_with(0, bench.config("p0"), rpc, bench.hooks());
    expect(&provider, "rpc_errors_total{cause=\"login\"}", |it| it > 0);
    expect(&provider, "rpc_errors_total{cause=\"malformed\"}", |it| it == 0);
    expect(&provider, "index_missing_blocks", |it| it == 1);
}
