//! What wallets and markets take from providers, peers, counterparties and files.

use std::sync::LazyLock;
use std::time::Duration;

use bitcoin::consensus::deserialize;
use kestrel_chain::{BlockHash, BlockId};
use kestrel_index::{BlockTable, Index, Piece};
use kestrel_ledger::Tokens;
use kestrel_market::message::{Call, Note, Reply, Request, Ticket, decode, encode};
use kestrel_market::{Book, Gossip, Listing, Maker, Role, Sheet, Stall, Step};
use kestrel_messages::Ending;
use kestrel_protocol::{Now, PeerId};
use kestrel_wallet::query::{self, Answer, Query};
use kestrel_wallet::searcher::{Provider, Searcher, Situation};
use kestrel_wallet::{Action, Archive, Indexed, Ledger, Share, Subject, Wallet};

use crate::Target;
use crate::fixture::FIXTURE;
use crate::traders::{TERMS, TIME, TRADERS, network};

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

/// A provider of the traders' chain, whose last block alone has any entries.
struct Host(Index);

static HOST: LazyLock<Host> = LazyLock::new(|| {
    let (mut index, tip) = (Index::default(), TRADERS.shown.block());
    while let Some(block) = index.settle(1, tip).unwrap() {
        let table = match block == tip {
            true => BlockTable::of_checked(block, TRADERS.indexed.raw()),
            false => BlockTable::new(block, Vec::new()),
        };
        let parent = TRADERS.shown.header(block.height).unwrap().prev_blockhash;
        index.insert(Piece::of_table(&table.unwrap(), parent));
    }
    Host(index)
});

impl Archive for Host {
    fn block_at(&self, height: u32) -> Option<BlockId> {
        Some(BlockId { height, hash: TRADERS.shown.hash_at(height)? })
    }

    fn indexed(&self, block: BlockHash) -> Option<&Indexed> {
        (block == TRADERS.shown.block().hash).then(|| &TRADERS.indexed)
    }

    fn blocks(&self) -> Vec<BlockId> {
        Vec::new()
    }

    fn index(&self) -> &Index {
        &self.0
    }
}

/// A search from height `from` by a new wallet with the maker's words, with these answers.
fn search(from: u32, mut answer: impl FnMut(&Query) -> Option<Answer>) -> Wallet {
    let (mut wallet, mut searcher) = (TRADERS.restored_maker(), Searcher::default());
    let tip = TRADERS.shown.block();
    wallet.rescan(from);
    for now in (0..8).map(Duration::from_secs) {
        let roots = HOST.0.root(1, tip).into_iter().collect();
        let situation = Situation {
            full_line_time: Duration::ZERO,
            pin: None,
            monitors_root: None,
            relayed_root: None,
            unanimous_root: None,
            now,
            attended_at: now,
            online_since: Duration::ZERO,
            is_metered: false,
            target: tip.height,
            providers: vec![Provider { heard_at: Some(now), roots, ..Provider::default() }],
        };
        for request in searcher.poll(&mut wallet, &TRADERS.shown, &situation) {
            searcher.answer(request.id, answer(&request.query));
        }
    }
    wallet
}

/// A wallet's query to a provider, or the answers to a wallet that searches the whole chain or its last block.
pub const WALLET_QUERY: Target = Target {
    name: "wallet_query",
    run: |data| {
        match query::decode(data) {
            Some(Query::Submit(submission)) => _ = submission.decode(),
            Some(query) => _ = HOST.answer(&query),
            None => {}
        }
        let Some((from, answers)) = query::decode::<(u32, Vec<Answer>)>(data) else { return };
        let mut answers = answers.into_iter();
        use_wallet(&mut search(from, |_| answers.next()));
    },
    seeds: || {
        let (mut seeds, tip) = (Vec::new(), TRADERS.shown.block().height);
        for from in [0, tip] {
            let mut answers = Vec::new();
            let wallet = search(from, |query| {
                seeds.push(query::encode(query));
                HOST.answer(query).inspect(|answer| answers.push(answer.clone()))
            });
            assert!(answers.iter().any(|answer| matches!(answer, Answer::Proofs { .. })));
            assert_eq!(wallet.progress().front(), tip);
            seeds.push(query::encode(&(from, answers)));
        }
        seeds
    },
};

/// Gives a note to a relay that has asked for whatever listings it holds.
fn gossip(note: Note) -> Gossip {
    let (mut gossip, shown) =
        (Gossip::new(Book::new(network(), 16), Role::Carrier), &TRADERS.shown);
    gossip.set_peers(&[(PEER, Role::Carrier)].into());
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
    let table = BlockTable::of_checked(TRADERS.shown.block(), TRADERS.indexed.raw()).unwrap();
    let spends = Vec::from_iter(table.entries().iter().map(|(fingerprint, _)| *fingerprint));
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
