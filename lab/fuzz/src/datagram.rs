//! A question to a responder, or a reply to a node.

use std::sync::Arc;
use std::time::Duration;

use kestrel_chain::Chain;
use kestrel_protocol::*;

use crate::Target;
use crate::files::key;
use crate::fixture::FIXTURE;
use crate::machine::{now, rules};
use crate::peers::Honest;

/// All that a responder sends for one datagram from a stranger.
fn replies(word: Word, bytes: &[u8]) -> Vec<Vec<u8>> {
    let (at, remote) = (Duration::from_secs(1), ([192, 0, 2, 1], 7413).into());
    let briefing = Briefing {
        rules: Arc::new(rules()),
        word: Some(word),
        tip: Some(tip().clone()),
        at,
        checked_at: at,
        rate: 1 << 20,
        referrals: vec![remote],
        invites: Some(Invitees::Anyone),
        wants_relays: true,
        unfollowed: Some(FIXTURE.genesis.block),
    };
    let mut responder = Responder::new(key(), [0; 32]);
    responder.brief(Some(briefing.clone()));
    responder.receive(at, Asker { remote, local: None }, bytes);
    responder.brief(Some(briefing));
    assert!(responder.poll_tally(at).is_none_or(|tally| tally.registered.is_empty()));
    std::iter::from_fn(|| responder.poll(at)).map(Reply::finish).collect()
}

fn tip() -> &'static Chain {
    &FIXTURE.below_tip(0).chain
}

fn words() -> [Word; 2] {
    let claim =
        Honest { tip: FIXTURE.below_tip(0), now: now(Duration::ZERO) }.statement(0, None).claim;
    let (block, outages) = (claim.block, vec![Outage::default()]);
    let report = OutageReport {
        unproved: Default::default(),
        root: claim.root(),
        nonce: [0; 16],
        time: 0,
        outages,
        least_work: 1,
        heaviest: block,
        parent: block,
        headers: Vec::new(),
    };
    [Word::Claim(claim), Word::Report(report)]
}

fn run(bytes: &[u8]) {
    let question = match Datagram::decode(bytes) {
        Some(Datagram::Question(question)) => {
            Some(question).filter(|it| it.network == rules().network)
        }
        Some(_) => {
            return assert!(
                Datagram::is_one(bytes) && replies(words()[0].clone(), bytes).is_empty()
            );
        }
        None => None,
    };
    for word in words() {
        match (&replies(word, bytes)[..], &question) {
            ([], None) => {}
            ([reply], Some(question)) => {
                let Some(Datagram::Answer(answer)) = Datagram::decode(reply) else {
                    panic!("{reply:?}")
                };
                assert!(answer.tag == question.tag() && reply.len() < 2 * bytes.len());
            }
            other => panic!("{other:?}"),
        }
    }
}

fn seeds() -> Vec<Vec<u8>> {
    let known = [None, tip().ancestor(tip().height() - 1).map(Chain::id)];
    let ask = |cookie| {
        Question { network: rules().network, nonce: [1; 16], cookie, waits: true, known }.encode()
    };
    let mut seeds = vec![ask(None), ask(Some([2; 8])), Datagram::encode_cookie([1; 8], [2; 8])];
    seeds.push(Registration { cookie: [2; 8], port: 7413 }.encode());
    seeds.extend(words().into_iter().flat_map(|word| replies(word, &ask(None))));
    seeds
}

pub const DATAGRAM: Target = Target { name: "datagram", run, seeds };
