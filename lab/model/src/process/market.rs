//! Gives a process's market service its ledger and its client.

use kestrel_protocol::{Input, Now, State};
use kestrel_worker::wallet::Shown;

use super::{Hardware, Process, Work};
use crate::computer::{Context, Note};
use crate::engine::{NEVER, Nanos};
use crate::market::{Carriers, Client, FullNodeCall, Marketplace, Shopper};
use crate::storage::Jobs;

impl Process {
    pub fn open_market(&mut self, host: &Hardware, context: &Context) -> &mut Marketplace {
        let (world, id) = (context.world, context.id);
        let seed = world.draw("market", id, host.sockets.run().wrapping_add(context.now as u32));
        self.market.get_or_insert_with(|| Marketplace::new(id, seed, world).into())
    }

    /// A node makes one purchase at a time.
    pub fn add_shopper(&mut self, shopper: Shopper, context: &mut Context) {
        match self.shopper {
            Some(_) => shopper.give_up(context),
            None => self.shopper = Some(Box::new((shopper, None))),
        }
    }

    pub fn end_purchase(&mut self, context: &mut Context) {
        self.shopper.take().into_iter().for_each(|shopper| shopper.0.give_up(context));
    }

    pub(super) fn market_due(&self, host: &Hardware) -> Nanos {
        let Some(market) = self.market.as_ref().filter(|_| self.has_view) else { return NEVER };
        let bot = host.trader.as_ref().map_or(NEVER, |trader| trader.bot.due());
        self.at(market.deadline()).min(bot)
    }

    /// Whether the node is synced, and its wallet, if it has one, would sign an order.
    fn is_ready(&self) -> bool {
        let signs =
            |block| self.wallet.as_ref().is_none_or(|wallet| wallet.signs_at == Some(block));
        matches!(self.replied, Some((State::Synced, Some(block))) if signs(block))
    }

    /// Runs the market if it is due, and returns whether it was.
    pub(super) fn run_market(
        &mut self,
        now: Now,
        host: &mut Hardware,
        context: &mut Context,
    ) -> bool {
        let world = context.world;
        if self.shopper.as_ref().is_some_and(|shopper| shopper.1.is_none()) && self.is_ready() {
            self.open_market(host, context).stir();
            self.shopper.iter_mut().for_each(|shopper| shopper.1 = Some(shopper.0.open(world)));
        }
        let Some(status) = self.status.filter(|_| self.market.is_some()) else { return false };
        let (view, own_file) = match &mut self.jobs {
            Jobs::Own(own) => {
                let view = own.shown.as_ref().unwrap_or(own.worker.store().view());
                (Some(view), Some(&mut own.wallet))
            }
            Jobs::Shared(_) => {
                (world.commons.catalogue.get(status.block).and_then(|it| it.view.as_ref()), None)
            }
        };
        self.has_view = view.is_some();
        let Some((view, market)) = view.zip(self.market.as_mut()) else { return false };
        let bot = host.trader.as_mut().map(|trader| &mut trader.bot);
        if bot.as_ref().is_some_and(|bot| bot.due() <= context.now) {
            market.stir();
        }
        if market.deadline() > now.elapsed {
            return false;
        }
        let is_synced = || status.reason_at(now.elapsed).state() == State::Synced;
        let ledger = Shown::new(view.clone(), world.coin.genesis_height, &is_synced)
            .with_certified(status.certified);
        let client: Option<(_, &mut dyn Client)> =
            match (self.shopper.as_deref_mut(), own_file, bot) {
                (Some((shopper, Some(file))), ..) => Some((file, shopper)),
                (_, Some(file), Some(bot)) => Some((file, bot)),
                _ => None,
            };
        for (delay, command) in market.poll((&ledger, status, now), client, context) {
            host.sockets.later(context.now + delay, Work::Input(Input::Command(command)), context);
        }
        for (peer, call, query) in market.checks.drain(..) {
            let call = FullNodeCall { run: host.sockets.run(), peer, call, query };
            context.note(Note::FullNode(Box::new(call)));
        }
        if self.shopper.take_if(|shopper| shopper.0.is_done).is_some()
            && world.carriers != Carriers::Everyone
        {
            self.market = None;
        }
        self.repair_if(ledger.is_damaged(), host, context);
        true
    }
}
