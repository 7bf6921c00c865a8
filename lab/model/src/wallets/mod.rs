//! The wallet that every node of a home world has in use. It is the product's, and so is its search
//! for base coin, which goes over the swarm.
//!
//! All nodes have a copy of one wallet, since deriving a ring takes 160 ms. It has handed out
//! addresses and is paid only base coin, so it needs no store.

mod archive;
mod open;
mod relay;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};

use kestrel_chain::{BlockHash, BlockId, Chain, Header, OutPoint, TxMerkleNode};
use kestrel_ledger::{Entry, Owner, View};
use kestrel_wallet::{Ledger, Network, Origin, Wallet};

pub use self::archive::Answers;
pub use self::open::OpenWallet;
pub use self::relay::RelayService;
use crate::trader;
use crate::world::World;

/// Each write that a node's wallet has saved. It outlives the node's processes.
#[derive(Clone, Default)]
pub struct WalletFile(Vec<Arc<[u8]>>);

impl WalletFile {
    fn save(&mut self, wallet: &mut Wallet) {
        let Ok(()) = wallet.save(|write| {
            self.0.push(write.into());
            Ok::<_, std::convert::Infallible>(())
        });
    }
}

/// What the wallets of the fleet have in common.
pub struct Common {
    /// With the product's own ring, which sets the size of a lookup.
    network: Network,
    /// The file of a wallet that was last used at each block, and that wallet, whose keys all share.
    files: Mutex<BTreeMap<BlockId, (WalletFile, Arc<Wallet>)>>,
    pub answers: Answers,
}

impl Common {
    pub fn new(network: Network) -> Self {
        Self { network, files: Mutex::default(), answers: Answers::default() }
    }

    /// Another copy, which begins at this height.
    pub fn create(&self, height: u32, world: &World) -> Wallet {
        let secret = world.draw("common wallet", 0, 0);
        trader::wallet_of(secret, "passphrase", self.network, Origin::New { height })
    }

    /// Opens a node's wallet, which at its first start is as old as its ledger. It stays locked.
    fn open(&self, file: &mut WalletFile, tip: &Chain, world: &World) -> Wallet {
        let make = || {
            let mut wallet = self.create(tip.height(), world);
            wallet.receive(false);
            wallet.follow(&Headers { tip, is_synced: true, world });
            let mut file = WalletFile::default();
            file.save(&mut wallet);
            (file, Arc::new(wallet))
        };
        let mut files = self.files.lock().unwrap_or_else(PoisonError::into_inner);
        if file.0.is_empty() {
            *file = files.entry(tip.id()).or_insert_with(make).0.clone();
        }
        let (_, original) = files.values().next().expect("every file was made here").clone();
        drop(files);
        let writes: Vec<_> = file.0.iter().map(|write| write.to_vec()).collect();
        let mut wallet = Wallet::open(self.network, &writes).expect("the wallet wrote it");
        wallet.share_keys_with(&original);
        wallet
    }
}

/// A node's ledger, as it looks to a wallet that holds nothing.
struct Headers<'a> {
    tip: &'a Chain,
    is_synced: bool,
    world: &'a World,
}

impl View for Headers<'_> {
    fn entry(&self, _: &OutPoint) -> Option<Entry> {
        None
    }

    fn genesis_height(&self) -> u32 {
        self.world.coin.genesis_height
    }

    fn merkle_root(&self, height: u32) -> Option<TxMerkleNode> {
        self.header(height).map(|header| header.merkle_root)
    }
}

impl Ledger for Headers<'_> {
    fn block(&self) -> BlockId {
        self.tip.id()
    }

    fn is_synced(&self) -> bool {
        self.is_synced
    }

    fn header(&self, height: u32) -> Option<Header> {
        self.tip.ancestor(height).map(|block| *block.header())
    }

    fn hash_at(&self, height: u32) -> Option<BlockHash> {
        self.tip.ancestor(height).map(Chain::hash)
    }

    fn recent_chain(&self) -> Option<&Chain> {
        Some(self.tip)
    }

    fn entries_of(&self, _: &Owner) -> Vec<(OutPoint, Entry)> {
        Vec::new()
    }
}
