//! The index's objects, requests and openings, and a relay that serves it.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use bitcoin::hashes::Hash;
use bytes::Bytes;
use kestrel_chain::{BlockHash, BlockId};
use kestrel_index::{BlockTable, Comparison, Fingerprint, Index, Link, Lookup, Name, Node, Piece};
use kestrel_index::{Request, Root, Sketch, Table, compare};
use kestrel_messages::Wanted;
use kestrel_messages::query::{self, Answer, Query};
use kestrel_messages::relay::{Action, Caller, Relaying, Signed, Signer, Situation};

use crate::Target;

const BLOCKS: u32 = 310;

fn block(height: u32) -> BlockId {
    BlockId { height, hash: BlockHash::hash(&height.to_le_bytes()) }
}

/// Every block has the first few.
fn fingerprints(height: u32) -> Vec<Fingerprint> {
    let key = |number: u32| block(if number < 2 { number } else { height << 8 | number }).hash;
    let mut all = Vec::from_iter((0..5).map(|it| Fingerprint::script(key(it).as_byte_array())));
    all.sort_unstable();
    all
}

struct Honest {
    index: Index,
    root: Root,
    /// Of 240 blocks, of 30 and of one.
    peaks: Vec<Link>,
    /// The first peak's.
    table: Table,
}

static HONEST: LazyLock<Honest> = LazyLock::new(|| {
    let (mut index, tip) = (Index::default(), block(BLOCKS - 1));
    while let Some(id) = index.settle(0, tip).unwrap() {
        let table = BlockTable::new(id, fingerprints(id.height).into_iter().zip(1..).collect());
        index.insert(Piece::of_table(&table.unwrap(), block(id.height.wrapping_sub(1)).hash));
    }
    let (root, source) = (index.root(0, tip).unwrap(), |name: &Name| index.object(name).unwrap());
    let peaks = root.decode(&source(&Name::Peaks(root)).unwrap()).unwrap();
    Honest { table: peaks[0].table(&source).unwrap(), index, root, peaks }
});

fn honest(name: &Name) -> Option<Bytes> {
    HONEST.index.object(name).unwrap()
}

/// A liar's objects. It hashes them by the manual, so that any bytes reach their decoder.
#[derive(Default)]
struct Liar(BTreeMap<Name, Bytes>);

fn hash(kind: u8, link: Link, bytes: &[u8]) -> [u8; 32] {
    let (level, first) = <(u8, u32)>::from(link.range);
    blake3::hash(&[&[kind, level], &first.to_le_bytes()[..], link.last.as_ref(), bytes].concat())
        .into()
}

impl Liar {
    fn peaks(&mut self, bytes: &[u8]) -> Root {
        let heights = [0, BLOCKS - 1].map(u32::to_le_bytes);
        let hash = blake3::hash(&[&[0], heights.as_flattened(), bytes].concat()).into();
        let root = Root { hash, ..HONEST.root };
        self.0.insert(Name::Peaks(root), Bytes::copy_from_slice(bytes));
        root
    }

    /// The honest root, but with these bytes as the object of one peak.
    fn peak(&mut self, at: usize, bytes: &[u8]) -> Root {
        let link = HONEST.peaks[at];
        let link = Link { hash: hash(1 + u8::from(link.range.is_block()), link, bytes), ..link };
        self.0.insert(link.name(), Bytes::copy_from_slice(bytes));
        if let Some(table) = BlockTable::decode(link, bytes) {
            assert_eq!(BlockTable::new(table.block(), table.entries().to_vec()), Some(table));
        }
        let mut peaks = honest(&Name::Peaks(HONEST.root)).unwrap().to_vec();
        peaks[64 * at + 32..][..32].copy_from_slice(&link.hash);
        self.peaks(&peaks)
    }

    fn sketch(&mut self, bytes: &[u8]) -> Root {
        let (link, mut node) = (HONEST.peaks[0], honest(&HONEST.peaks[0].name()).unwrap().to_vec());
        node[16..48].copy_from_slice(&hash(3, link, bytes));
        let table = Node::decode(Link { hash: hash(1, link, &node), ..link }, &node).unwrap().table;
        Sketch::decode(table, bytes).map(|sketch| sketch.matches(&fingerprints(7)));
        self.0.insert(Name::Sketch(table), Bytes::copy_from_slice(bytes));
        self.peak(0, &node)
    }
}

/// Peaks, a node, a block's table or a sketch that a liar has signed.
pub const INDEX_OBJECT: Target = Target {
    name: "index_object",
    run: |data| {
        let (Some((kind, bytes)), mut liar) = (data.split_first(), Liar::default()) else { return };
        let root = match kind % 4 {
            0 => liar.peaks(bytes),
            1 => liar.peak(0, bytes),
            2 => liar.peak(HONEST.peaks.len() - 1, bytes),
            _ => liar.sketch(bytes),
        };
        let outcome = compare(HONEST.root, root, &|name: &Name| {
            liar.0.get(name).cloned().or_else(|| honest(name))
        });
        assert_ne!(outcome, Comparison::False(HONEST.root));
        liar.0.iter().for_each(|(name, bytes)| _ = name.links(bytes));
    },
    seeds: || {
        let Honest { root, peaks, table, .. } = &*HONEST;
        let names = [
            Name::Peaks(*root),
            peaks[0].name(),
            peaks[peaks.len() - 1].name(),
            Name::Sketch(*table),
        ];
        let seeds =
            (0..).zip(names).map(|(kind, name)| [&[kind], &honest(&name).unwrap()[..]].concat());
        let seeds = Vec::from_iter(seeds);
        // The manual's hashes are the product's.
        assert_eq!(Liar::default().sketch(&seeds[3][1..]), *root);
        assert_eq!(Liar::default().peak(peaks.len() - 1, &seeds[2][1..]), *root);
        seeds
    },
};

fn lookup() -> Lookup {
    Lookup::new(HONEST.table, &fingerprints(7))
}

fn top_step() -> Name {
    let name = HONEST.peaks[0].name();
    let mut links = name.links(&honest(&name).unwrap()).unwrap().into_iter();
    links.find(|link| matches!(link, Name::Step(_))).unwrap()
}

fn true_opening() -> Bytes {
    HONEST.index.opening(&lookup().request().unwrap()).unwrap().unwrap()
}

/// A name or a request that a provider gets, an opening or a step that it gives, or a piece on its disk.
pub const INDEX_LOOKUP: Target = Target {
    name: "index_lookup",
    run: |data| {
        if let Ok(name) = postcard::from_bytes::<Name>(data) {
            let _ = (
                name.leads_to(&top_step()),
                top_step().leads_to(&name),
                name.links(data),
                honest(&name),
            );
        }
        if let Ok(request) = postcard::from_bytes::<Request>(data) {
            HONEST.index.opening(&request).unwrap();
        }
        assert_eq!(lookup().accept(data).is_some(), true_opening() == data);
        assert_eq!(top_step().links(data).is_some(), honest(&top_step()).unwrap() == data);
        let id = HONEST.index.pieces().next().unwrap().id();
        let _ = Piece::open(id, Bytes::copy_from_slice(data)).map(|piece| piece.check());
    },
    seeds: || {
        let names = [Name::Peaks(HONEST.root), top_step(), Name::Sketch(HONEST.table)];
        let objects = [
            true_opening(),
            honest(&top_step()).unwrap(),
            HONEST.index.pieces().next().unwrap().bytes().clone(),
        ];
        let names = names.map(|name| postcard::to_stdvec(&name).unwrap());
        let request = postcard::to_stdvec(&lookup().request().unwrap()).unwrap();
        [&names[..], &objects.map(Vec::from), &[request]].concat()
    },
};

/// A stranger's question to a cold relay, and then what its provider replies to each request.
pub const RELAYING: Target = Target {
    name: "relaying",
    run: |data| {
        let Ok((query, answers)) = postcard::from_bytes::<(Query, Vec<Answer>)>(data) else {
            return;
        };
        let signed = Signed { root: HONEST.root, is_on_chain: true, via: None };
        let mut situation = Situation {
            target: BLOCKS - 1,
            is_relay: true,
            providers: vec![Signer { roots: vec![signed], ..Signer::default() }],
            ..Situation::default()
        };
        let (mut relaying, mut answers, mut replies) =
            (Relaying::default(), answers.into_iter(), 0);
        relaying.asked(0, Caller::Peer(0), query, situation.now);
        while let Some(due) = relaying.deadline() {
            situation.now = situation.now.max(due);
            for action in relaying.poll(&situation) {
                match action {
                    Action::Ask(query::Request { id, query: Query::Objects(wanted), .. }) => {
                        let is_signed = |it| matches!(it, &Name::Block(_)) || honest(it).is_some();
                        assert!(wanted.names.iter().all(is_signed));
                        relaying.answer(id, answers.next(), situation.now)
                    }
                    Action::Reply { answer, .. } => {
                        if let Some(Answer::Objects(all)) = answer {
                            assert!(all.into_iter().all(|(name, it)| honest(&name) == Some(it)));
                        }
                        replies += 1;
                    }
                    other => panic!("{other:?}"),
                }
            }
        }
        assert_eq!(replies, 1);
    },
    seeds: || {
        let asking = |name| Wanted::new(HONEST.root, vec![name]);
        let nap = Wanted::peaks(HONEST.root).with_tables_from(BLOCKS - 3);
        let path = [Name::Peaks(HONEST.root), HONEST.peaks[0].name(), top_step()].map(asking);
        let seed = |wanted: &[Wanted]| {
            let answers = Vec::from_iter(wanted.iter().filter_map(|it| it.answer(honest)));
            let query = Query::Objects(wanted[wanted.len() - 1].clone());
            postcard::to_stdvec(&(query, answers)).unwrap()
        };
        vec![seed(&[nap]), seed(&path)]
    },
};
