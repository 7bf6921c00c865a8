//! Headers, blocks, bundles, slices and token transactions.

use std::sync::LazyLock;

use bitcoin::consensus::{deserialize, serialize};
use bitcoin::hashes::Hash;
use bytes::Bytes;
use kestrel_chain::{
    Bundle, Chain, Checkpoint, Header, Leaf, Outline, Params, Pool, Reader, Slice, Tx, is_marked,
    merkle_root,
};
use kestrel_index::BlockTable;
use kestrel_ledger::{Payload, SpendProof, apply};
use kestrel_messages::Indexed;
use kestrel_reference::Validator;

use crate::Target;
use crate::fixture::{FIXTURE, MARK};

/// Parameters and a checkpoint as a file may give them, then headers, linked so that they get far.
pub const HEADERS: Target = Target {
    name: "headers",
    run: |data| {
        let Ok(((params, point), rest)) = postcard::take_from_bytes::<(Params, Checkpoint)>(data)
        else {
            return;
        };
        let _ = params.validate();
        let mut chain = Chain::from_checkpoint(point);
        for header in rest.chunks_exact(Header::SIZE).take(16).flat_map(deserialize::<Header>) {
            let header = Header { prev_blockhash: chain.hash(), ..header };
            let checked = chain.extend(&params, &header);
            let Ok(next) = chain.extend_trusted(&params, &header) else { return };
            assert!(
                checked.is_err()
                    || checked.map(|chain| chain.checkpoint()) == Ok(next.checkpoint())
            );
            assert!(next.work() >= chain.work() && next.trimmed(2).contains(chain.id()));
            chain = next;
        }
    },
    seeds: || {
        let headers: Vec<u8> =
            FIXTURE.main[1..].iter().flat_map(|known| serialize(known.chain.header())).collect();
        let start =
            |params| postcard::to_stdvec(&(params, FIXTURE.main[0].chain.checkpoint())).unwrap();
        [FIXTURE.params.clone(), Params::litecoin()]
            .map(|params| [start(params), headers.clone()].concat())
            .into()
    },
};

/// What a full node gives a provider, what providers give each other, and what `inspect` reads.
pub const RAW_BLOCK: Target = Target {
    name: "raw_block",
    run: |data| {
        let Ok(mut block) = deserialize::<bitcoin::Block>(data) else {
            let _ = (Indexed::new(data), BlockTable::of_block(1, data));
            return;
        };
        block.header.merkle_root = block.compute_merkle_root().unwrap_or(block.header.merkle_root);
        let raw = serialize(&block);
        let Ok(bundle) = Bundle::from_block(&raw, MARK) else { return };
        assert!(
            bundle
                .leaves()
                .map(|leaf| leaf.txid())
                .eq(block.txdata.iter().map(|tx| tx.compute_txid()))
        );
        assert_travels_whole(&bundle);
        let (table, _) = BlockTable::of_block(1, &raw).unwrap();
        let asked: Vec<_> =
            table.entries().iter().step_by(7).map(|(fingerprint, _)| *fingerprint).collect();
        let (proofs, _) = Indexed::new(&raw).unwrap().proofs(&asked, 0);
        assert!(proofs.verify(&block.header).is_some());
    },
    seeds: || [0, 1].map(|depth| FIXTURE.below_tip(depth).raw.to_vec()).into(),
};

/// Checks that a bundle is the same after a trip as one piece, and as slices.
fn assert_travels_whole(bundle: &Bundle) {
    let header = bundle.header();
    assert!(Bundle::verify(header, MARK, bundle.wire()).unwrap().leaves().eq(bundle.leaves()));
    let outline = Outline::verify(header, &bundle.outline()).unwrap();
    let slice =
        |index| Slice::verify(header, &outline, MARK, index, bundle.slice(index).unwrap()).unwrap();
    let joined = Bundle::from_slices(&outline, (0..outline.slices()).map(slice).collect()).unwrap();
    assert!(joined.leaves().eq(bundle.leaves()));
}

static POOL: LazyLock<Pool> = LazyLock::new(|| {
    let mut pool = Pool::new(1 << 20);
    FIXTURE.below_tip(0).bundle.marked().step_by(2).for_each(|tx| pool.add_transaction(tx));
    pool
});

/// The bytes as a bundle, an outline, and each slice, full and thin. Whatever passes is the truth.
pub const BUNDLE: Target = Target {
    name: "bundle",
    run: |data| {
        let (truth, wire) = (&FIXTURE.below_tip(0).bundle, Bytes::copy_from_slice(data));
        let header = truth.header();
        if let Ok(bundle) = Bundle::verify(header, MARK, wire.clone()) {
            assert!(bundle.leaves().eq(truth.leaves()));
            assert_travels_whole(&bundle);
        }
        if let Ok(outline) = Outline::verify(header, data) {
            assert_eq!(outline.transactions(), truth.transactions());
        }
        let outline = Outline::verify(header, &truth.outline()).unwrap();
        for index in 0..truth.slices() {
            let full = Slice::verify(header, &outline, MARK, index, wire.clone());
            let thin = Slice::verify_thin(header, &outline, MARK, index, wire.clone(), &POOL);
            for slice in [full, thin].into_iter().flatten() {
                assert!(slice.leaves().eq(truth.leaves().skip(128 * index).take(128)));
            }
        }
    },
    seeds: || {
        let truth = &FIXTURE.below_tip(0).bundle;
        let slices = (0..truth.slices())
            .flat_map(|index| [truth.slice(index), truth.thin_slice(index, &POOL)]);
        [truth.wire(), truth.outline()].into_iter().chain(slices.flatten()).map(Vec::from).collect()
    },
};

static REFERENCE: LazyLock<Validator> = LazyLock::new(|| {
    let genesis = &FIXTURE.genesis;
    let mut reference = Validator::new(
        MARK,
        &FIXTURE.main[0].raw,
        genesis.block.height,
        genesis.txid.to_byte_array(),
    )
    .unwrap();
    FIXTURE.main[1..FIXTURE.main.len() - 1]
        .iter()
        .for_each(|known| reference.add_block(&known.raw).unwrap());
    reference
});

/// Any transactions, marked and mined. The node and the reference validator must agree on them.
pub const TRANSACTIONS: Target = Target {
    name: "transactions",
    run: |data| {
        let (parent, like) = (FIXTURE.below_tip(1), &FIXTURE.below_tip(0).bundle);
        let mut reader = Reader::new(data);
        let marked: Vec<_> =
            std::iter::from_fn(|| Tx::read(&mut reader)).take(32).map(with_mark).collect();
        let txs: Vec<_> = [like.coinbase()]
            .into_iter()
            .chain(marked.iter().flat_map(|bytes| Tx::parse(bytes)))
            .collect();
        let header = Header {
            merkle_root: merkle_root(txs.iter().map(Tx::txid)).unwrap(),
            ..*like.header()
        };
        let leaves: Vec<_> = txs.iter().copied().map(Leaf::Full).collect();
        // Equal neighbours make a block that no bundle can show.
        let Ok(bundle) = Bundle::from_leaves(&header, MARK, &leaves) else { return };
        assert_travels_whole(&bundle);

        let id =
            kestrel_chain::BlockId { height: parent.chain.height() + 1, hash: header.block_hash() };
        let delta = apply(&parent.ledger, id.height, &bundle).unwrap();
        let mut reference = REFERENCE.clone();
        let txdata = txs.iter().map(Tx::to_transaction).collect();
        reference.add_block(&serialize(&bitcoin::Block { header, txdata })).unwrap();
        assert_eq!(
            Some(parent.hash.next(id, &delta).0),
            reference.ledger_hash(id.hash.to_byte_array())
        );
    },
    seeds: || {
        let truth = &FIXTURE.below_tip(0).bundle;
        let mut recovery = truth.marked().next().unwrap().to_transaction();
        let proof = SpendProof::new(1, truth, &recovery).unwrap();
        recovery.output.last_mut().unwrap().script_pubkey =
            Payload::Recovery { vout: 0, input: 0, proof }.script(0);
        let all = truth.marked().flat_map(|tx| tx.bytes()).copied().collect();
        truth.marked().map(|tx| tx.bytes().to_vec()).chain([all, Tx::strip(&recovery)]).collect()
    },
};

/// The transaction, with another lock time if it needs one to be marked.
fn with_mark(tx: Tx<'_>) -> Vec<u8> {
    let (mut bytes, at) = (tx.bytes().to_vec(), tx.bytes().len() - 4);
    if !is_marked(tx.txid(), MARK) {
        bytes[at..].copy_from_slice(&tx.marking_nonce(at, MARK).unwrap().0.to_le_bytes());
    }
    bytes
}
