//! A trader at a node: the product's wallet and wallet file, and a client that swaps.
//!
//! Transactions go to the providers through the swarm. Its search reads blocks straight from the
//! chain, as if from one honest provider that answers at once.

use std::collections::VecDeque;

use bitcoin::hashes::Hash as _;
use kestrel_chain::BlockId;
use kestrel_scenario::{Hash, Host, HostEvent, Seen, SwapEntry, WalletHistory};
use kestrel_traders::{Lot, SPARE_COINS, Statement};
use kestrel_traffic::Payment;
use kestrel_wallet::api::{Kind, Outcome};
use kestrel_wallet::{
    Action, Error, Ledger, Network, Offer, Origin, Parcel, ProviderKey, Seed, Signer, Subject,
    Vault, Wallet,
};
use kestrel_worker::wallet::{Shown, WalletFile};

use crate::computer::{Context, Note};
use crate::market::{Bot, Carriers};
use crate::oracle::hash_of;
use crate::world::{EPOCH, SECOND, World};

/// What one swap trades, in the smallest units, and a coin that covers it with its fees.
/// The least that a vault may take to open.
const KDF_MEMORY_MIB: u32 = 8;
const LOT_TOKENS: u64 = 1_000_000;
const LOT_PRICE_SATS: u64 = 100_000;
pub const LOT: Lot = Lot { tokens: LOT_TOKENS, price: LOT_PRICE_SATS };
const COIN_SATS: u64 = 2 * LOT_PRICE_SATS;
/// What each payment of a `pay` step sends.
const PAYMENT_TOKENS: u64 = 1;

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
    /// Reads the balance and the history as they stand, with no search of the chain.
    Look,
    /// Gives a statement for the audit, once every move in the market is over.
    Audit,
    Fund,
    Pay(u32),
    Restore {
        words_of: u32,
    },
}

impl Errand {
    /// The errand that a step asks of the trader at `who`, if it asks one.
    pub fn of(event: &HostEvent, who: Host) -> Option<Self> {
        Some(match (event, who) {
            (HostEvent::Swap {}, _) => Self::Swap,
            (HostEvent::Fund {}, _) => Self::Fund,
            (&HostEvent::Pay { payments }, _) => Self::Pay(payments),
            // A restore takes no notice of a height, so a late one is no different.
            (&HostEvent::Restore { words_of, .. }, Host::Node(node)) => {
                Self::Restore { words_of: words_of.unwrap_or(node) }
            }
            _ => return None,
        })
    }
}

/// What a trader asks of the world.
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
    pub bot: Bot,
    /// Numbers the submissions of a node that has no market service.
    pub last_call: u64,
}

impl Trader {
    pub fn learn(&mut self, offers: Vec<Offer>) {
        self.wanted.extend(offers);
    }

    /// Returns the transactions to send.
    pub fn run(
        &mut self,
        errand: Errand,
        node: u32,
        file: &mut WalletFile,
        ledger: &Shown<'_>,
        context: &mut Context,
    ) -> Vec<Parcel> {
        let world = context.world;
        let time = EPOCH.as_secs() + context.now / SECOND;
        if matches!(file.wallet(), Err(Error::NoWallet)) {
            set_up(errand, node, ledger.block().height, file, context);
        }
        let (mut parcels, mut sights) = (Vec::new(), Vec::new());
        let work = |wallet: &mut Wallet| {
            // A real search takes time, during which a client may ask.
            sights.extend(look(node, wallet, ledger));
            if !matches!(errand, Errand::Look) {
                search(wallet, ledger, world, |_| true);
                sights.extend(look(node, wallet, ledger));
            }
            match errand {
                Errand::Prepare { buys, sells } => {
                    let spare = if world.carriers == Carriers::Nobody { 0 } else { SPARE_COINS };
                    self.prepare((buys, sells, spare), wallet, ledger, time)
                }
                Errand::Swap => self.swap(node, wallet, ledger, time),
                Errand::Review => Ok(history(node, wallet)),
                Errand::Audit if self.bot.is_busy() => Ok(None),
                Errand::Audit => {
                    let (balance, descriptors) =
                        (wallet.balance(ledger)?, wallet.info().descriptors);
                    let items = wallet.history(None, usize::MAX, false).items;
                    Ok(Some(Note::Statement(Box::new(Statement { balance, items, descriptors }))))
                }
                Errand::Fund => Ok(Some(funds(wallet, 1, 1))),
                Errand::Pay(count) => {
                    let to = world.watched.outsider();
                    let pay = Action::Send { to, amount: Some(PAYMENT_TOKENS.into()) }.into();
                    (0..count).try_for_each(|_| wallet.place(ledger, time, &pay).map(drop)).ok();
                    Ok(None)
                }
                Errand::Look | Errand::Restore { .. } => Ok(None),
            }
        };
        let is_swap = matches!(errand, Errand::Swap);
        let result = file.run(ledger, work, |parcel| parcels.push(parcel));
        // A call that fails gives no figures.
        let sights = sights.into_iter().filter(|_| result.is_ok());
        sights.for_each(|seen| context.note(Note::Seen(seen)));
        match result {
            Ok(Some(note)) => context.note(note),
            Err(_) if is_swap => context.note(Note::Seen(Seen::Swap { node, sent: 0, txid: None })),
            Err(error @ Error::BadFile(_)) => {
                let (host, cause) = (world.host(context.id), format!("lost its wallet: {error}"));
                context.note(Note::Seen(Seen::Died { host, cause }));
            }
            _ => {}
        }
        parcels
    }

    fn prepare(
        &mut self,
        (buys, sells, spare): (usize, usize, usize),
        wallet: &mut Wallet,
        ledger: &dyn Ledger,
        time: u64,
    ) -> Result<Option<Note>, Error> {
        if wallet.history(None, 1, false).items.is_empty() {
            return Ok(Some(funds(wallet, sells + spare, buys + sells + spare + 1)));
        }
        while self.offered < sells {
            let sell = Action::Sell {
                tokens: LOT_TOKENS.into(),
                price: LOT_PRICE_SATS.into(),
                seconds: None,
            };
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

/// Makes or restores the wallet, if that is the errand.
fn set_up(errand: Errand, node: u32, height: u32, file: &mut WalletFile, context: &mut Context) {
    let world = context.world;
    match errand {
        Errand::Prepare { .. } => {
            let wallet = create(node, Origin::New { height }, world);
            context.note(Note::Wallet(wallet.info().descriptors));
            file.install(wallet, Vec::new()).expect("the disk is sound");
        }
        Errand::Restore { words_of } => {
            // A full disk refuses the restore, and the node goes on without a wallet.
            file.install(create(words_of, Origin::Restored, world), Vec::new()).ok();
        }
        _ => {}
    }
}

fn create(trader: u32, origin: Origin, world: &World) -> Wallet {
    wallet_of(world.draw("wallet", world.id(Host::Node(trader)), 0), "", world.coin, origin)
}

pub fn wallet_of(secret: [u8; 32], passphrase: &str, network: Network, origin: Origin) -> Wallet {
    let seed = Seed::from_entropy(*secret.first_chunk().expect("a draw has 32 bytes"));
    let vault =
        Vault::seal(&seed, passphrase, KDF_MEMORY_MIB, [0; 24]).expect("the cost is allowed");
    Wallet::create(network, vault, Signer::new(&seed, network.coin_type), origin)
}

/// Asks for this many outputs of tokens and of base coin.
fn funds(wallet: &mut Wallet, lots: usize, coins: usize) -> Note {
    let to = wallet.receive(false);
    let tokens = Payment { script: to.token_script, sats: 0, tokens: 2 * LOT_TOKENS };
    let coin = Payment { script: to.coin_script, sats: COIN_SATS, tokens: 0 };
    Note::Need(Need::Funds([vec![tokens; lots], vec![coin; coins]].concat()))
}

fn look(node: u32, wallet: &mut Wallet, ledger: &dyn Ledger) -> impl Iterator<Item = Seen> + use<> {
    let balance =
        wallet.balance(ledger).map(|it| Seen::WalletBalance { node, balance: (&it).into() });
    let history = WalletHistory::of(&wallet.history(None, usize::MAX, false));
    balance.into_iter().chain(history.map(|history| Seen::WalletHistory { node, history }))
}

/// It passes over the blocks that `may_pay` rules out.
pub fn search(
    wallet: &mut Wallet,
    ledger: &dyn Ledger,
    world: &World,
    may_pay: impl Fn(BlockId) -> bool,
) -> Option<()> {
    let tip = world.commons.catalogue.get(ledger.block());
    wallet.estimated(SEARCHED_WITH, tip.and_then(|tip| tip.fee_rate));
    loop {
        let height = wallet.progress().cursor(&SEARCHED_WITH) + 1;
        let is_next = ledger.is_synced() && wallet.is_at(ledger);
        let block = ledger.hash_at(height).filter(|_| is_next).map(|hash| BlockId { height, hash });
        if let Some(block) = block {
            if may_pay(block) {
                wallet.read_block(ledger, height, world.commons.catalogue.get(block)?.indexed())?;
            }
            // A payment can widen the keys, which sends the search back.
            if wallet.progress().cursor(&SEARCHED_WITH) + 1 == height {
                wallet.passed(SEARCHED_WITH, height);
            }
            continue;
        }
        wallet.conclude(&[SEARCHED_WITH], &[], &[SEARCHED_WITH], 0);
        if wallet.progress().cursor(&SEARCHED_WITH) + 1 >= height {
            return Some(());
        }
    }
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
