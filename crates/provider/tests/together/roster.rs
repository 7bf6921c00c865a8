//! Providers move and are replaced while nodes keep their old network file.

use kestrel_basechain::Order;
use kestrel_network::{Roster, Signed, SigningKey};
use kestrel_node::api::ProvidersReply;
use kestrel_node::{Config, Node, folder};
use kestrel_protocol::Standing;

use crate::bench::*;

fn expect_standing(node: &Node, name: &str, standing: Standing) {
    eventually(|| {
        let reply: ProvidersReply = get(node, "/v1/providers");
        let found = reply.providers.iter().any(|it| it.name == name && it.standing == standing);
        if found { Ok(()) } else { Err(format!("{reply:?}")) }
    });
}

/// Gives the reply's status.
pub fn publish(node: &Node, roster: &Signed<Roster>) -> u16 {
    let token = folder::read_token(&node.handle().config().folder).unwrap();
    let request =
        agent().post(url(node, "/v1/roster")).header("authorization", format!("Bearer {token}"));
    request.send_json(roster).unwrap().status().as_u16()
}

#[test]
fn nodes_find_a_provider_that_has_moved() {
    let bench = Bench::new(2);
    let (stayed, node) = (bench.provider(0), bench.node("trader"));
    let config = Config {
        provider_key: Some(key(1)),
        addresses: vec![address(7).into()],
        ..bench.config("p1")
    };
    let _moved = bench.provider_with(7, config, rpc(&bench.base), bench.hooks());
    eventually(|| {
        match node.handle().roster().providers[1].addresses.contains(&address(7).into()) {
            true => Ok(()),
            false => Err("the new address has not come".into()),
        }
    });

    // Only the node's own disk can tell it now.
    node.stop().unwrap();
    bench.stop(stayed);
    bench.mine(Order::extend(1, LOAD));
    bench.expect_current(&bench.node("trader"));
}

#[test]
fn a_signed_roster_replaces_a_provider_and_an_old_one_is_refused() {
    let bench = Bench::new(2);
    // Provider 2 is not in the roster yet, and provider 1 is about to take provider 0's place.
    let [dropped, kept, added] = [0, 1, 2].map(|index| bench.provider(index));
    bench.expect_current(&added);

    let publish = |number, providers: &[u8], signer: &SigningKey| {
        let roster = Roster { number, providers: providers.iter().copied().map(listed).collect() };
        publish(&kept, &Signed::new(roster, &bench.network.id(), signer).unwrap())
    };
    assert_eq!(publish(3, &[0], &key(0)), 400);
    assert_eq!(publish(3, &[1, 2], &maintainer()), 200);
    assert_eq!(publish(2, &[0], &maintainer()), 409);
    assert_eq!(publish(3, &[0], &maintainer()), 409);
    expect_standing(&kept, "p2", Standing::Current);
    bench.stop(dropped);

    // This node starts from the first roster, of which only one provider is left, in another place.
    let late = bench.node("late");
    expect_standing(&late, "p2", Standing::Current);
    bench.mine(Order::extend(1, LOAD));
    bench.expect_current(&late);
}
