//! Two funded wallets, one with a standing offer and a live quote, and the ledger that they see.

use std::convert::Infallible;
use std::sync::LazyLock;

use bitcoin::consensus::serialize;
use bitcoin::{Amount, Block, Transaction, TxIn, TxOut};
use kestrel_chain::{BlockId, Bundle, Header, OutPoint, TxMerkleNode};
use kestrel_ledger::{Entry, MemoryLedger, Owner, Payload, Tokens, View, apply, find_nonce};
use kestrel_messages::Indexed;
use kestrel_wallet::api::Outcome;
use kestrel_wallet::{
    Action, Ledger, Network, Offer, Origin, Posting, Seed, Side, Signer, Terms, Vault, Wallet,
};

use crate::fixture::{END_TIME, FIXTURE, MARK};

pub const TIME: u64 = END_TIME as u64;
pub const TERMS: Terms = Terms { side: Side::Sell, tokens: Tokens(100), price: 50_000 };

#[derive(Clone)]
pub struct Shown {
    pub is_synced: bool,
    pub ledger: MemoryLedger,
    /// From height 1.
    pub headers: Vec<Header>,
}

impl View for Shown {
    fn entry(&self, outpoint: &OutPoint) -> Option<Entry> {
        self.ledger.entry(outpoint)
    }

    fn merkle_root(&self, height: u32) -> Option<TxMerkleNode> {
        self.header(height).map(|header| header.merkle_root)
    }

    fn genesis_height(&self) -> u32 {
        1
    }
}

impl Ledger for Shown {
    fn block(&self) -> BlockId {
        BlockId {
            height: self.headers.len() as u32,
            hash: self.headers[self.headers.len() - 1].block_hash(),
        }
    }

    fn is_synced(&self) -> bool {
        self.is_synced
    }

    fn certified(&self) -> Option<BlockId> {
        Some(self.block())
    }

    fn header(&self, height: u32) -> Option<Header> {
        self.headers.get(height.checked_sub(1)? as usize).copied()
    }

    fn entries_of(&self, owner: &Owner) -> Vec<(OutPoint, Entry)> {
        self.ledger
            .entries
            .iter()
            .filter(|(_, entry)| entry.owner == *owner)
            .map(|(at, entry)| (*at, *entry))
            .collect()
    }
}

impl Shown {
    /// Adds a block of one transaction, which needs no work or signatures, and shows it to the wallets.
    fn mine(&mut self, transaction: Transaction, wallets: &mut [Wallet]) -> Indexed {
        let like = &FIXTURE.below_tip(0).bundle;
        let header = Header { prev_blockhash: self.block().hash, ..*like.header() };
        let mut block =
            Block { header, txdata: vec![like.coinbase().to_transaction(), transaction] };
        block.header.merkle_root = block.compute_merkle_root().unwrap();
        let bundle = Bundle::from_block(&serialize(&block), MARK).unwrap();
        let delta = apply(self, self.block().height + 1, &bundle).unwrap();
        self.ledger.commit(&delta);
        self.headers.push(block.header);
        for wallet in wallets {
            wallet.observe(self.block(), &bundle, &delta);
            wallet.follow(self);
        }
        Indexed::new(&serialize(&block)).unwrap()
    }
}

pub struct Traders {
    pub shown: Shown,
    /// The last block, which splits off the offer's tokens.
    pub indexed: Indexed,
    pub offer: Offer,
    pub quote: u64,
    /// What each wallet has saved.
    pub maker_file: Vec<Vec<u8>>,
    taker_file: Vec<Vec<u8>>,
    /// The maker's, from before it saw any block.
    empty_file: Vec<Vec<u8>>,
}

pub static TRADERS: LazyLock<Traders> = LazyLock::new(Traders::new);

pub fn network() -> Network {
    Network::new([7; 32], "bcrt", MARK, 1).unwrap()
}

fn saved(wallet: &mut Wallet) -> Vec<Vec<u8>> {
    let mut writes = Vec::new();
    let Ok(()) = wallet.save(|bytes| {
        writes.push(bytes.to_vec());
        Ok::<_, Infallible>(())
    });
    writes
}

/// Gives each wallet base coin and 1,000 tokens, out of the ledger's richest entry.
fn funding(ledger: &MemoryLedger, wallets: &mut [Wallet]) -> Transaction {
    let (&previous_output, rich) =
        ledger.entries.iter().max_by_key(|(_, entry)| entry.amount).unwrap();
    let addresses = wallets.iter_mut().map(|wallet| wallet.receive(false));
    let paid = addresses.flat_map(|to| [(546, to.token_script), (1_000_000, to.coin_script)]);
    let payload =
        Payload::Transfer { amounts: vec![(0, Tokens(1_000)), (2, Tokens(1_000))], remainder: 4 };
    let outputs = paid.chain([(546, rich.owner.script().to_owned()), (0, payload.script(0))]);
    let mut transaction = Transaction {
        input: vec![TxIn { previous_output, ..TxIn::default() }],
        output: outputs
            .map(|(sats, script_pubkey)| TxOut { value: Amount::from_sat(sats), script_pubkey })
            .collect(),
        ..FIXTURE.below_tip(0).bundle.coinbase().to_transaction()
    };
    find_nonce(&mut transaction, MARK).unwrap();
    transaction
}

impl Traders {
    fn new() -> Self {
        let headers = FIXTURE.main.iter().map(|known| *known.chain.header()).collect();
        let mut shown =
            Shown { is_synced: true, ledger: FIXTURE.below_tip(0).ledger.clone(), headers };
        let mut wallets = [1, 2].map(|number| {
            let (seed, origin) =
                (Seed::from_entropy([number; 16]), Origin::New { height: shown.block().height });
            let vault = Vault::seal(&seed, "", 0, [number; 24]).unwrap();
            let mut wallet = Wallet::create(network(), vault, Signer::new(&seed, 1), origin);
            wallet.follow(&shown);
            wallet
        });
        let empty_file = saved(&mut wallets[0]);
        shown.mine(funding(&shown.ledger, &mut wallets), &mut wallets);

        let sell = Action::Sell { tokens: 300u64.into(), price: 90_000u64.into(), seconds: None };
        let Ok(Outcome::Placed(item)) = wallets[0].place(&shown, TIME, &sell.into()) else {
            panic!("no offer")
        };
        let mut maker_file = [empty_file.clone(), saved(&mut wallets[0])].concat();
        let split = wallets[0].poll_send().unwrap().transactions.remove(0);
        let indexed = shown.mine(split, &mut wallets);
        let offer =
            wallets[0].activity(item.id).unwrap().offer.unwrap().text.unwrap().parse().unwrap();
        let quote = wallets[0].quote(&shown, TIME, &Posting::new(TERMS, Tokens(1), 600)).unwrap();
        maker_file.extend(saved(&mut wallets[0]));
        Self {
            shown,
            indexed,
            offer,
            quote,
            maker_file,
            empty_file,
            taker_file: saved(&mut wallets[1]),
        }
    }

    pub fn open(&self, file: &[Vec<u8>]) -> Option<Wallet> {
        let mut wallet = Wallet::open(network(), file).ok()?;
        wallet.follow(&self.shown);
        wallet.resume_all(TIME);
        Some(wallet)
    }

    pub fn maker(&self) -> Wallet {
        self.open(&self.maker_file).unwrap()
    }

    pub fn restored_maker(&self) -> Wallet {
        self.open(&self.empty_file).unwrap()
    }

    pub fn taker(&self) -> Wallet {
        self.open(&self.taker_file).unwrap()
    }
}
