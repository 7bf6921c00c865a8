//! The store against redb, on the same made-up blocks: `embedded tables|redb CACHE_MB SEED`.
//!
//! Both keep entries, balances and entries by owner, and are durable at every hundredth block.
//! All work is on one thread, the store's upkeep and both sides' syncs included.

use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use bitcoin::hashes::Hash;
use kestrel_chain::{BlockHash, Chain, Checkpoint, Header, OutPoint, Params, TxMerkleNode, Txid};
use kestrel_ledger::{Allocation, Delta, Entry, Genesis, Owner, Tokens, View};
use kestrel_store::{Folder, Options, Store};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use redb::{Database, Durability, ReadableDatabase, ReadableTable, TableDefinition};

const ENTRIES: TableDefinition<[u8; 36], [u8; Entry::BYTES]> = TableDefinition::new("entries");
const BALANCES: TableDefinition<[u8; 34], u64> = TableDefinition::new("balances");
const OWNED: TableDefinition<([u8; 8], [u8; 36]), ()> = TableDefinition::new("owned");

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

enum Ledger {
    Tables(Box<Store>),
    Redb(Database),
}

fn key(outpoint: &OutPoint) -> [u8; 36] {
    bitcoin::consensus::serialize(outpoint).try_into().unwrap()
}

impl Ledger {
    fn open(kind: &str, cache_mb: usize, path: &Path, options: &Options) -> Result<Ledger> {
        Ok(match kind {
            "redb" => Ledger::Redb(
                Database::builder().set_cache_size(cache_mb << 20).create(path.join("db"))?,
            ),
            _ => Ledger::Tables(Box::new(Store::open(
                Arc::new(Folder::open(path)?),
                options.clone(),
            )?)),
        })
    }

    fn apply(&mut self, block: &Chain, delta: &Arc<Delta>) -> Result<()> {
        let inputs: Vec<_> = delta.spent.iter().map(|(outpoint, _)| *outpoint).collect();
        let mut found = Vec::new();
        match self {
            Ledger::Tables(store) => {
                store.read(|view| view.entries(&inputs, &mut found))?;
                store.commit(block, delta.clone())?;
                store.run_tasks()?;
            }
            Ledger::Redb(database) => {
                let mut write = database.begin_write()?;
                if !block.height().is_multiple_of(100) {
                    write.set_durability(Durability::None)?;
                }
                let (mut entries, mut balances) =
                    (write.open_table(ENTRIES)?, write.open_table(BALANCES)?);
                let mut owned = write.open_table(OWNED)?;
                let spent = delta.spent.iter().map(|change| (change, false));
                for ((outpoint, entry), created) in
                    spent.chain(delta.created.iter().map(|change| (change, true)))
                {
                    let owner = *entry.owner.as_bytes();
                    let posting = (owner[2..10].try_into()?, key(outpoint));
                    let before = balances.get(owner)?.map_or(0, |found| found.value());
                    let after = if created {
                        entries.insert(key(outpoint), entry.to_bytes())?;
                        owned.insert(posting, ())?;
                        before + entry.amount.0
                    } else {
                        found.push(
                            entries
                                .remove(key(outpoint))?
                                .and_then(|old| Entry::from_bytes(&old.value())),
                        );
                        owned.remove(posting)?;
                        before - entry.amount.0
                    };
                    if after == 0 {
                        balances.remove(owner)?
                    } else {
                        balances.insert(owner, after)?
                    };
                }
                drop((entries, balances, owned));
                write.commit()?;
            }
        }
        assert!(found.into_iter().eq(delta.spent.iter().map(|(_, entry)| Some(*entry))));
        Ok(())
    }

    fn balance(&self, owner: &Owner) -> Result<u64> {
        Ok(match self {
            Ledger::Tables(store) => store.view().balance(owner)?.0,
            Ledger::Redb(database) => {
                let balances = database.begin_read()?.open_table(BALANCES)?;
                balances.get(owner.as_bytes())?.map_or(0, |found| found.value())
            }
        })
    }
}

fn owner(number: u32) -> Owner {
    Owner::from_script(&[&[0x51, 32][..], blake3::hash(&number.to_le_bytes()).as_bytes()].concat())
        .unwrap()
}

fn main() -> Result<()> {
    let args: Vec<String> = std::env::args().collect();
    let (kind, cache_mb, mut random) =
        (&args[1], args[2].parse()?, SmallRng::seed_from_u64(args[3].parse()?));
    let params = Params::bitcoin_regtest();
    let (prev_blockhash, merkle_root) = (BlockHash::all_zeros(), TxMerkleNode::all_zeros());
    let header = Header {
        version: Default::default(),
        prev_blockhash,
        merkle_root,
        time: 1,
        bits: params.limit(),
        nonce: 0,
    };
    let mut chain = Chain::from_checkpoint(Checkpoint::genesis(header));
    let allocations = vec![Allocation { vout: 0, amount: Tokens(1), owner: owner(u32::MAX) }];
    let genesis = Genesis { block: chain.id(), txid: Txid::all_zeros(), allocations };
    let (options, folder) =
        (Options::new(params.clone(), genesis, chain.checkpoint()), tempfile::tempdir()?);

    let (mut live, mut balances) = (Vec::<(OutPoint, u32)>::new(), vec![0u64; 1_000_000]);
    let mut ledger = Ledger::open(kind, 2048, folder.path(), &options)?;
    print!("{kind} {cache_mb}:");
    for (phase, blocks, spends, creations) in
        [("grow", 100, 0, 20_000), ("mean", 1000, 210, 210), ("full", 100, 4200, 4200)]
    {
        let mut seconds = 0.0;
        for _ in 0..blocks {
            let mut delta = Delta::default();
            for _ in 0..spends {
                let (outpoint, number) = live.swap_remove(random.random_range(0..live.len()));
                balances[number as usize] -= 5;
                delta.spent.push((outpoint, Entry::new(Tokens(5), owner(number))));
            }
            for _ in 0..creations {
                let owners = if random.random_ratio(15, 100) { 8 } else { 1_000_000 };
                let (outpoint, number) = (
                    OutPoint::new(Txid::from_byte_array(random.random()), 1),
                    random.random_range(0..owners),
                );
                balances[number as usize] += 5;
                live.push((outpoint, number));
                delta.created.push((outpoint, Entry::new(Tokens(5), owner(number))));
            }
            chain = chain
                .extend_trusted(&params, &Header { prev_blockhash: chain.hash(), ..header })?;
            let started = Instant::now();
            ledger.apply(&chain, &Arc::new(delta))?;
            seconds += started.elapsed().as_secs_f64();
        }
        print!(
            " {phase} {:.2} us/change;",
            seconds * 1e6 / f64::from(blocks * (spends + creations))
        );
        drop(ledger);
        let started = Instant::now();
        ledger = Ledger::open(kind, cache_mb, folder.path(), &options)?;
        assert_eq!(ledger.balance(&owner(0))?, balances[0]);
        print!(" open {:.1} ms;", started.elapsed().as_secs_f64() * 1e3);
    }
    let mut times = Vec::new();
    for number in (0..20_000).map(|_| random.random_range(0..1_000_000)) {
        let (owner, started) = (owner(number), Instant::now());
        assert_eq!(ledger.balance(&owner)?, balances[number as usize]);
        times.push(started.elapsed());
    }
    times.sort();
    let bytes: u64 =
        std::fs::read_dir(folder.path())?.map(|file| file.unwrap().metadata().unwrap().len()).sum();
    println!(" balance p99 {:?}; {} MB", times[times.len() * 99 / 100], bytes / 1_000_000);
    Ok(())
}
