//! A trader at a node: the product's wallet and wallet file, and a client that swaps.
//!
//! Transactions go to the providers through the swarm. Filters and proofs come straight from the
//! chain, as if from one honest provider that answers at once.

use std::collections::VecDeque;

use bitcoin::hashes::Hash as _;
use kestrel_protocol::{Callee, Command, ProviderId, Service};
use kestrel_scenario::{Hash, Seen, SwapEntry};
use kestrel_traffic::Payment;
use kestrel_wallet::api::{Kind, Outcome};
use kestrel_wallet::{
    Action, Error, Ledger, Offer, Origin, ProviderKey, Seed, Signer, Step, Vault, Wallet, filter,
    query,
};
use kestrel_worker::wallet::{Shown, WalletFile};

use crate::catalogue::Catalogue;
use crate::computer::{Context, Note};
use crate::oracle::hash_of;
use crate::world::{EPOCH, SECOND, World};

/// What one swap trades, in the smallest units, and a coin that covers it with its fees.
const LOT_TOKENS: u64 = 1_000_000;
const LOT_PRICE_SATS: u64 = 100_000;
const COIN_SATS: u64 = 2 * LOT_PRICE_SATS;

const SEARCHED_WITH: ProviderKey = [0; 32];

/// What a trader is told to do.
#[derive(Clone, Copy, Debug)]
pub enum Errand {
    /// Takes the next step towards having `sells` open offers and the coin for `buys`.
    Prepare {
        buys: usize,
        sells: usize,
    },
    Swap,
    /// The node has confirmed a block.
    Review,
}

/// What a trader that is preparing asks of the world.
pub enum Need {
    Funds(Vec<Payment>),
    /// It is ready, and these want a buyer.
    Buyer(Vec<Offer>),
}

/// The client's memory, which outlives the node's processes.
#[derive(Default)]
pub struct Trader {
    wanted: VecDeque<Offer>,
    offered: usize,
    calls: u64,
}

impl Trader {
    pub fn learn(&mut self, offers: Vec<Offer>) {
        self.wanted.extend(offers);
    }

    /// Returns the calls that send the wallet's transactions to every provider.
    pub fn run(
        &mut self,
        errand: Errand,
        node: u32,
        file: &mut WalletFile,
        ledger: &Shown<'_>,
        context: &mut Context,
    ) -> Vec<Command> {
        let world = context.world;
        let time = EPOCH.as_secs() + context.now / SECOND;
        if matches!(errand, Errand::Prepare { .. }) && matches!(file.wallet(), Err(Error::NoWallet))
        {
            let created = create(context.id, ledger.block().height, world);
            created.and_then(|wallet| file.install(wallet, Vec::new())).expect("the disk is sound");
        }
        let mut parcels = Vec::new();
        let work = |wallet: &mut Wallet| {
            search(wallet, ledger, world);
            match errand {
                Errand::Prepare { buys, sells } => self.prepare(buys, sells, wallet, ledger, time),
                Errand::Swap => self.swap(node, wallet, ledger, time),
                Errand::Review => Ok(history(node, wallet)),
            }
        };
        let is_swap = matches!(errand, Errand::Swap);
        match file.run(ledger, work, |parcel| parcels.push(parcel)) {
            Ok(Some(note)) => context.note(note),
            Err(_) if is_swap => context.note(Note::Seen(Seen::Swap { node, sent: 0, txid: None })),
            Err(error @ Error::BadFile(_)) => {
                let (host, cause) = (world.host(context.id), format!("lost its wallet: {error}"));
                context.note(Note::Seen(Seen::Died { host, cause }));
            }
            _ => {}
        }
        let bodies = parcels.iter().map(|parcel| query::encode(&parcel.query()).into());
        let mut calls = Vec::new();
        for body in bodies.collect::<Vec<bytes::Bytes>>() {
            for provider in 0..world.keys.len() as ProviderId {
                self.calls += 1;
                let (call, to) = (self.calls, Callee::Provider(provider));
                calls.push(Command::Ask { call, to, service: Service::Wallet, body: body.clone() });
            }
        }
        calls
    }

    fn prepare(
        &mut self,
        buys: usize,
        sells: usize,
        wallet: &mut Wallet,
        ledger: &dyn Ledger,
        time: u64,
    ) -> Result<Option<Note>, Error> {
        if wallet.history(None, 1, false).items.is_empty() {
            let to = wallet.receive(false);
            let tokens = Payment { script: to.token_script, sats: 0, tokens: 2 * LOT_TOKENS };
            let coin = Payment { script: to.coin_script, sats: COIN_SATS, tokens: 0 };
            let payments = [vec![tokens; sells], vec![coin; buys + sells + 1]].concat();
            return Ok(Some(Note::Need(Need::Funds(payments))));
        }
        while self.offered < sells {
            let sell = Action::Sell { tokens: LOT_TOKENS.into(), price: LOT_PRICE_SATS.into() };
            wallet.place(ledger, time, &sell.into())?;
            self.offered += 1;
        }
        let offers = wallet.open_offers();
        Ok((offers.len() == sells).then_some(Note::Need(Need::Buyer(offers))))
    }

    fn swap(
        &mut self,
        node: u32,
        wallet: &mut Wallet,
        ledger: &dyn Ledger,
        time: u64,
    ) -> Result<Option<Note>, Error> {
        let Some(offer) = self.wanted.pop_front() else { return Ok(None) };
        let txid = match wallet.place(ledger, time, &Action::Take(offer).into())? {
            Outcome::Placed(purchase) => purchase.txid.map(|txid| Hash(txid.to_byte_array())),
            Outcome::Preview(_) => None,
        };
        Ok(Some(Note::Seen(Seen::Swap { node, sent: 0, txid })))
    }
}

fn create(host: u32, height: u32, world: &World) -> Result<Wallet, Error> {
    let secret = world.draw("wallet", host, 0);
    let seed = Seed::from_entropy(*secret.first_chunk().expect("a draw has 32 bytes"));
    let (vault, signer) =
        (Vault::seal(&seed, "", 0, [0; 24])?, Signer::new(&seed, world.coin.coin_type));
    Ok(Wallet::create(world.coin, vault, signer, Origin::New { height }))
}

fn search(wallet: &mut Wallet, ledger: &dyn Ledger, world: &World) -> Option<()> {
    let catalogue: &Catalogue = &world.commons.catalogue;
    let indexed = |block| Some(catalogue.get(block)?.indexed(world.commons.mark));
    while ledger.is_synced() && wallet.is_unsearched(ledger, &SEARCHED_WITH) {
        let claim = |block| Some((block, filter::hash(indexed(block)?.filter())));
        let claims: Vec<_> =
            wallet.unsearched(ledger, &SEARCHED_WITH).into_iter().map_while(claim).collect();
        claims.first()?;
        let mut done = None;
        while let Some(step) = wallet.search(ledger, SEARCHED_WITH, &claims, done.as_ref()) {
            match &step {
                Step::Filter(block) => wallet.read_filter(*block, indexed(*block)?.filter())?,
                Step::Proofs(block, tags) => {
                    let mut from = Some(0);
                    while let Some(position) = from {
                        let proofs;
                        (proofs, from) = indexed(*block)?.proofs(tags, position);
                        wallet.found(ledger, *block, proofs)?;
                    }
                }
            }
            done = Some(step);
        }
        wallet.conclude(&[SEARCHED_WITH], &[], &[SEARCHED_WITH], 0);
    }
    wallet.conclude(&[SEARCHED_WITH], &[], &[SEARCHED_WITH], 0).map(drop)
}

fn history(node: u32, wallet: &Wallet) -> Option<Note> {
    let history = wallet.history(None, usize::MAX, false);
    let swaps = history.items.iter().filter(|item| matches!(item.kind, Kind::Buy | Kind::Sell));
    let swaps = swaps.filter_map(|item| {
        let txid = Hash(item.txid?.to_byte_array());
        Some(SwapEntry { txid, height: item.depth.and(item.block).map(|block| block.height) })
    });
    let block = hash_of(history.block?.hash);
    Some(Note::Seen(Seen::History { node, block, swaps: swaps.collect() }))
}
