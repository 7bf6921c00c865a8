//! What wallets and markets take from providers, peers, counterparties and files.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bitcoin::consensus::deserialize;
use kestrel_chain::BlockId;
use kestrel_ledger::Tokens;
use kestrel_market::message::{Call, Note, Reply, Request, Ticket, decode, encode};
use kestrel_market::{Book, Gossip, Listing, Maker, Sheet, Stall, Step};
use kestrel_messages::Ending;
use kestrel_protocol::{Now, PeerId};
use kestrel_wallet::commitment::{Commitment, Opening, Trie};
use kestrel_wallet::filter;
use kestrel_wallet::lookup::{FINGERPRINT_BITS, Listing as Hits, Lookup};
use kestrel_wallet::query::{self, Answer, Query};
use kestrel_wallet::searcher::{Provider, Searcher, Situation};
use kestrel_wallet::{Action, Annex, Digest, Excerpt, Ledger, Share, Wallet};

use crate::Target;
use crate::fixture::FIXTURE;
use crate::traders::{Shown, TERMS, TIME, TRADERS, network};

const NOW: Now = Now { elapsed: Duration::ZERO, unix: Duration::from_secs(TIME) };
const PEER: PeerId = PeerId(1);

/// What the trader may ask next, whatever the wallet has taken in.
fn use_wallet(wallet: &mut Wallet) {
    let _ = (wallet.balance(&TRADERS.shown), wallet.info(), wallet.csv());
    let _ = wallet.place(
        &TRADERS.shown,
        TIME,
        &Action::Sell { tokens: 1u64.into(), price: 9_000u64.into(), seconds: None }.into(),
    );
}

/// A wallet's writes, from its own file or from a backup, whose checksum anyone can make.
pub const WALLET_FILE: Target = Target {
    name: "wallet_file",
    run: |data| {
        let file = postcard::from_bytes::<Vec<Vec<u8>>>(data).unwrap_or_default();
        TRADERS.open(&file).as_mut().map(use_wallet);
    },
    seeds: || vec![postcard::to_stdvec(&TRADERS.maker_file).unwrap()],
};

/// A file or a paste that a wallet reads: labels, a list of payees or a payment link.
pub const WALLET_TEXT: Target = Target {
    name: "wallet_text",
    run: |data| {
        let _ = kestrel_os::text::decode(data);
        let (text, mut wallet) = (kestrel_os::text::decode_lossy(data), TRADERS.taker());
        let network = crate::traders::network();
        let _ = (network.read_payees(&text), network.payment(text.to_string(), None, false));
        let _ = wallet.import_labels(&text);
        use_wallet(&mut wallet);
    },
    seeds: || {
        let to = FIXTURE.genesis.allocations[0].owner.to_string();
        let list = format!("address,amount,label\r\n{to},1.5,\"rent, May\"\r\n");
        let wide = [0xfeff].into_iter().chain(list.encode_utf16()).flat_map(u16::to_le_bytes);
        let label = format!(r#"{{"type":"tx","ref":"{}","label":"rent"}}"#, "11".repeat(32));
        let link = format!("kestrel:{to}?amount=1.5&amp;label=a%20b");
        vec![wide.collect(), list.into(), label.into(), link.into()]
    },
};

/// The cancellation that a seller leaves with a provider.
pub const ENDING: Target = Target {
    name: "ending",
    run: |data| {
        if let Some(ending) = Ending::decode(data) {
            let _ = (ending.lot(), ending.time());
            assert_eq!(ending.encode(), data);
        }
    },
    seeds: || {
        let witness = bitcoin::Witness::from_slice(&[[1; 64]]);
        let sequence = bitcoin::Sequence::ZERO;
        let tx = bitcoin::Transaction {
            version: bitcoin::transaction::Version::TWO,
            lock_time: bitcoin::absolute::LockTime::from_consensus(1_800_000_000),
            input: vec![bitcoin::TxIn { witness, sequence, ..Default::default() }],
            output: vec![bitcoin::TxOut::NULL],
        };
        vec![Ending::new(tx).expect("it has the form").encode()]
    },
};

/// A wallet's query to a provider, or a provider's answers to a wallet that searches the whole chain
/// or its last block.
pub const WALLET_QUERY: Target = Target {
    name: "wallet_query",
    run: |data| {
        match query::decode(data) {
            Some(Query::Proofs { fingerprints, from, .. }) => {
                _ = TRADERS.indexed.proofs(&fingerprints, from)
            }
            Some(Query::Submit(submission)) => _ = submission.decode(),
            Some(Query::Lookup(lookup)) => {
                let ranges = lookup.ranges().unwrap_or_default();
                let hits = TRADERS.indexed.hits(lookup.first, &ranges).collect();
                lookup.listing(hits, lookup.last, |_| None);
            }
            _ => {}
        }
        Trie::from_bytes(7, BlockId { height: 7, ..TRADERS.shown.block() }, data);
        if let Some((commitment, lookup, opening)) = query::decode::<(_, _, Opening)>(data) {
            opening.verify(commitment, &lookup);
        }
        let Some((from, answers)) = query::decode::<(u32, Vec<Answer>)>(data) else { return };
        let (mut wallet, mut searcher) = (TRADERS.taker(), Searcher::default());
        wallet.rescan(from);
        // The provider has signed whatever digest comes first, as a liar may.
        let annex = answers.iter().find_map(|answer| match answer {
            Answer::Excerpt(it) => {
                Some(Annex { block: TRADERS.shown.block(), digest: it.digest.hash() })
            }
            _ => None,
        });
        let mut answers = answers.into_iter();
        for seconds in 0..8 {
            let now = Duration::from_secs(seconds);
            let providers =
                vec![Provider { key: [0; 32], heard_at: Some(now), annex, ..Provider::default() }];
            // The chain is too short for a lookup, unless the node seems to be catching up.
            let ledger = Shown { is_synced: from > 0 || seconds > 2, ..TRADERS.shown.clone() };
            let situation = Situation {
                now,
                attended_at: now,
                online_since: Duration::ZERO,
                is_metered: false,
                target: 17,
                providers,
                next: None,
            };
            for request in searcher.poll(&mut wallet, &ledger, &situation) {
                searcher.answer(request.id, answers.next());
            }
        }
        use_wallet(&mut wallet);
    },
    seeds: || {
        let (block, indexed) = (TRADERS.shown.block(), &TRADERS.indexed);
        let hits: Vec<_> = indexed.hits(block.height, &[0..=1 << FINGERPRINT_BITS]).collect();
        let fingerprints: Vec<_> = hits.iter().map(|hit| hit.fingerprint).collect();
        let (proofs, fee_rate) = (indexed.prove(&fingerprints, 0), Some(2_000));
        let by_filter = vec![
            Answer::Hashes { hashes: vec![filter::hash(indexed.filter())], fee_rate },
            Answer::Filters(vec![indexed.filter().to_vec()]),
            proofs.clone(),
        ];
        let (digest, filter) =
            (Digest(vec![filter::hash(indexed.filter())]), indexed.filter().to_vec().into());
        let by_annex = vec![Answer::Excerpt(Excerpt { digest, filter }), proofs.clone()];
        let by_lookup =
            vec![Answer::Listing { listing: Hits { last: block, hits }, fee_rate }, proofs];
        let source = |range: RangeInclusive<_>| Some(indexed.hits(7, &[range]).collect());
        let trie = |_| Trie::build(7, BlockId { height: 7, ..block }, source).map(Arc::new);
        let (commitment, lookup) =
            (Commitment::at(7..7, 11, trie).unwrap(), Lookup::new(7..=7, 1, &fingerprints));
        let opening = commitment.open(7, &lookup, trie, |_| Some(source)).unwrap();
        vec![
            query::encode(&(commitment, lookup, opening)),
            query::encode(&Query::Lookup(Lookup::new(1..=99, 99, &fingerprints))),
            query::encode(&Query::Proofs { height: 1, hash: None, fingerprints, from: 0 }),
            query::encode(&(block.height, by_filter)),
            query::encode(&(block.height, by_annex)),
            query::encode(&(0u32, by_lookup)),
        ]
    },
};

/// Gives a note to a relay that has asked for whatever listings it holds.
fn gossip(note: Note) -> Gossip {
    let (mut gossip, shown) = (Gossip::new(Book::new(network(), 16), true), &TRADERS.shown);
    gossip.set_peers(&[(PEER, true)].into());
    if let Note::Listings(listings) = &note {
        let ids = listings.iter().map(Listing::id).collect();
        gossip.receive(PEER, Note::Have { height: 1, ids }, shown, NOW.elapsed);
        gossip.advance(shown, NOW.elapsed);
    } else {
        gossip.publish(
            Listing::offer(TRADERS.offer.clone(), shown.block().height),
            shown,
            NOW.elapsed,
        );
    }
    gossip.receive(PEER, note, shown, NOW.elapsed);
    gossip.advance(shown, NOW.elapsed);
    gossip
}

fn listings() -> Vec<Listing> {
    let (offer, height) = (&TRADERS.offer, TRADERS.shown.block().height);
    let spends = TRADERS
        .indexed
        .hits(0, &[0..=1 << FINGERPRINT_BITS])
        .map(|hit| hit.fingerprint)
        .collect::<Vec<_>>();
    let (proofs, _) = TRADERS.indexed.proofs(&spends, 1);
    let proofs: Vec<_> = proofs.transactions.iter().flat_map(|it| proofs.single(0, it)).collect();
    vec![
        Listing::offer(offer.clone(), height),
        Listing::Sheet(
            Sheet::sign(&TRADERS.maker(), offer.outpoint, Stall::default(), height, 1)
                .unwrap()
                .into(),
        ),
        Listing::Spent { outpoint: offer.outpoint, proof: proofs[0].clone().into() },
    ]
}

/// A peer's note about the book. No offer but the seller's own gets in.
pub const BOOK: Target = Target {
    name: "book",
    run: |data| {
        let _ = decode::<Call>(data);
        let Some(gossip) = decode(data).map(gossip) else { return };
        if let Some(Listing::Offer { offer, .. }) = gossip.book().at(&TRADERS.offer.outpoint) {
            assert_eq!(offer.price, TRADERS.offer.price);
        }
    },
    seeds: || {
        let ids = vec![listings()[0].id()];
        let notes = [
            Note::Compare { summary: vec![1; 64], back: true },
            Note::Want(ids.clone()),
            Note::Differences { height: 1, ids, more: true, is_sure: true },
        ];
        listings()
            .into_iter()
            .map(|listing| Note::Listings(vec![listing]))
            .chain(notes)
            .map(|note| encode(&note))
            .collect()
    },
};

const TICKET: Ticket = Ticket([1; 32]);

/// A maker's wallet, with the firms that it has given.
struct Counter(Wallet, Maker);

impl Counter {
    /// It has given one share, for [`TICKET`].
    fn new() -> (Self, Box<Share>) {
        let mut counter = Self(TRADERS.maker(), Maker::new([0; 32]));
        let Reply::Firm(share) = counter.answer(ask(TICKET)) else {
            panic!("the maker gives no share")
        };
        (counter, share)
    }

    fn answer(&mut self, request: Request) -> Reply {
        let Self(wallet, maker) = self;
        match maker.answer(wallet, &TRADERS.shown, NOW, request) {
            Step::Reply(reply) => reply,
            Step::Settle(settlement) => {
                maker.settle(wallet, &TRADERS.shown, NOW, *settlement, true)
            }
        }
    }
}

fn ask(ticket: Ticket) -> Request {
    let bond = TRADERS.taker().bond(&ticket.bond_text(&[0; 32]), None).unwrap().into();
    Request::Share { ticket, quote: TRADERS.quote, terms: TERMS.part(Tokens(100)), bond }
}

fn propose(taker: &mut Wallet, share: &Share) -> Option<(u64, Request)> {
    let (id, proposal) = taker.propose(&TRADERS.shown, TIME, TERMS.mirrored(), share, None).ok()?;
    Some((id, Request::Settle { ticket: TICKET, proposal: proposal.serialize() }))
}

/// A taker's request to a maker, and a maker's reply to a taker.
pub const LIVE_SWAP: Target = Target {
    name: "live_swap",
    run: |data| {
        if let Some(request) = decode(data) {
            let (mut counter, _) = Counter::new();
            counter.answer(request);
            use_wallet(&mut counter.0);
        }
        match decode(data) {
            Some(Reply::Firm(share)) => {
                let mut taker = TRADERS.taker();
                propose(&mut taker, &share);
                use_wallet(&mut taker);
            }
            Some(Reply::Signed(bytes)) => {
                let Ok(signed) = deserialize(&bytes) else { return };
                let mut taker = TRADERS.taker();
                let (id, _) = propose(&mut taker, &Counter::new().1).unwrap();
                let _ = taker.complete(id, signed);
                use_wallet(&mut taker);
            }
            _ => {}
        }
    },
    seeds: || {
        let (mut counter, share) = Counter::new();
        let (_, settle) = propose(&mut TRADERS.taker(), &share).unwrap();
        let signed = counter.answer(settle.clone());
        assert!(matches!(signed, Reply::Signed(_)), "the seed's swap must go through");
        // The next share spends the change of that swap, and so carries it as a parent.
        let Reply::Signed(parent) = &signed else { unreachable!() };
        let txid = deserialize::<bitcoin::Transaction>(parent).unwrap().compute_txid();
        let mut chained = Share { parents: vec![parent.clone()], ..*share.clone() };
        chained.inputs[0].0 = bitcoin::OutPoint::new(txid, 2);
        let firms = [share, chained.into()].map(|share| encode(&Reply::Firm(share)));
        [encode(&ask(Ticket([2; 32]))), encode(&settle), encode(&signed)]
            .into_iter()
            .chain(firms)
            .collect()
    },
};

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_seeds_offer_and_sheet_get_into_a_book() {
        for listing in listings().into_iter().take(2) {
            assert_eq!(
                gossip(Note::Listings(vec![listing.clone()])).book().get(&listing.id()),
                Some(&listing)
            );
        }
    }
}
