//! Keeps the wallet's offers and quotes listed, and cancels what has stalled or must be cancelled again.
//!
//! The wallet's file is the only record. What is listed is worked out from it again after every
//! change, and so after a crash too.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_chain::OutPoint;
use kestrel_market::limits::{MAX_ROUTES, SHEET_BLOCKS};
use kestrel_market::message::{Call, Slot, encode};
use kestrel_market::{Host, Listing, Route, Sheet, Stall};
use kestrel_protocol::{Callee, PeerId, Service, Target};
use kestrel_wallet::api::Outcome;
use kestrel_wallet::{Action, Error, Order, Quote};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::Market;
use crate::limits::{LODGE_TIMEOUT, STALLED_BLOCKS, STALLED_TIME};
use crate::platform::random;

#[derive(Default)]
struct Keeper {
    /// The hosts that pass calls on, oldest first.
    lodged: Vec<(PeerId, Route)>,
    /// The last sheet published.
    sheet: Option<Sheet>,
    /// The empty sheet that withdraws it, signed ahead for when the wallet is locked.
    withdrawal: Option<Sheet>,
    /// The restored offers for whose prices the book has been fetched.
    sought: Vec<OutPoint>,
    /// The height and the elapsed time at which each swap was first seen to have stalled.
    stalled: BTreeMap<u64, (u32, Duration)>,
}

pub(super) async fn run(market: Market) {
    let (handle, mut progress) = (&market.0.handle, market.0.purse.progress());
    let _ = progress.wait_for(Option::is_some).await;
    let (mut keeper, mut peers) = (Keeper::default(), handle.peers());
    let mut unlocked = market.0.purse.unlocked();
    loop {
        let view = handle.wait_for(|view| view.is_synced()).await;
        progress.mark_unchanged();
        peers.mark_unchanged();
        unlocked.mark_unchanged();
        let next_expiry = keeper.tend(&market, view.block().height).await.ok().flatten();
        tokio::select! {
            _ = handle.changed(&view) => {}
            _ = progress.changed() => {}
            _ = unlocked.changed() => {}
            _ = peers.changed(), if next_expiry.is_some() => {}
            () = sleep(next_expiry.unwrap_or_default()), if next_expiry.is_some() => {}
        }
    }
}

impl Keeper {
    /// Gives the time until a quote expires, if any is open.
    async fn tend(&mut self, market: &Market, height: u32) -> Result<Option<Duration>, Error> {
        let (purse, last_stake) =
            (&market.0.purse, self.sheet.as_ref().map(|it| it.voucher.outpoint));
        let time = purse.time();
        let (offers, mut quotes, stake, stalled, lost, unpriced) = purse
            .with(move |wallet, _| {
                let quotes = wallet.open_quotes(time);
                let has_stall = !quotes.is_empty() || last_stake.is_some();
                let stake = has_stall.then(|| wallet.stake(last_stake)).flatten();
                let (stalled, lost) = (wallet.stalled_swaps(), wallet.lost_cancellations());
                Ok((wallet.open_offers(), quotes, stake, stalled, lost, wallet.unpriced_offers()))
            })
            .await?;
        for id in lost {
            market.cancel(id, "its last cancellation was lost").await;
        }
        if !offers.is_empty() {
            market
                .publish(offers.into_iter().map(|offer| Listing::offer(offer, height)).collect())
                .await;
        }
        let next_expiry =
            quotes.iter().map(|quote| Duration::from_secs(quote.seconds.into())).min();
        quotes.retain(|quote| quote.least <= quote.most);
        if let Some(stake) = stake {
            self.advertise(market, stake, quotes, height).await?;
        }
        self.cancel_stalled(market, stalled, height).await;
        // An offer that the book lacks must not keep a laptop following the book for ever.
        if unpriced.iter().any(|offer| !self.sought.contains(offer)) {
            market.attend().await;
        } else if !unpriced.is_empty() {
            market.find_own().await;
        }
        self.sought = unpriced;
        Ok(next_expiry)
    }

    /// Publishes a sheet if the last one is out of date. An empty one withdraws it.
    async fn advertise(
        &mut self,
        market: &Market,
        stake: OutPoint,
        quotes: Vec<Quote>,
        height: u32,
    ) -> Result<(), Error> {
        let last = self.sheet.as_ref().filter(|sheet| sheet.voucher.outpoint == stake);
        let is_fresh = |sheet: &Sheet| {
            (SHEET_BLOCKS / 2..=SHEET_BLOCKS).contains(&sheet.until.saturating_sub(height))
        };
        let mut stall = Stall::default();
        if quotes.is_empty() && last.is_none_or(|sheet| sheet.stall == stall) {
            self.sheet = None;
            return Ok(());
        }
        let last = last.filter(|sheet| is_fresh(sheet)).map(|sheet| sheet.stall.clone());
        if let Some(counter) = market.counter().filter(|_| !quotes.is_empty()) {
            self.lodge(market, last.is_none()).await;
            let routes = self.lodged.iter().map(|(_, route)| *route).collect();
            stall = Stall { key: counter.key.public(), routes, quotes };
        }
        if last.is_some_and(|last| last.is_like(&stall)) {
            return Ok(());
        }
        // The book may hold a sheet from before a restart, and the clock may have been set back.
        let listed = market.read(move |gossip, _, _| match gossip.book().at(&stake) {
            Some(Listing::Sheet(sheet)) => sheet.serial.saturating_add(1),
            _ => 0,
        });
        let serial = listed.await.max(market.now().unix.as_millis() as u64);
        let sign = market.0.purse.with(move |wallet, _| {
            let sign = |stall, serial| Sheet::sign(wallet, stake, stall, height, serial);
            Ok(sign(stall, serial).zip(sign(Stall::default(), serial.saturating_add(1))))
        });
        (self.sheet, self.withdrawal) = match sign.await? {
            Some((sheet, withdrawal)) => (Some(sheet), Some(withdrawal)),
            None => (self.withdrawal.take(), None),
        };
        market
            .publish(self.sheet.iter().map(|sheet| Listing::Sheet(sheet.clone().into())).collect())
            .await;
        Ok(())
    }

    /// Finds hosts among the peers that this node dialled. With `rotate` the oldest gives way, so
    /// that a few bad ones can't cut the maker off for good.
    async fn lodge(&mut self, market: &Market, rotate: bool) {
        let handle = &market.0.handle;
        let peers = handle.peers().borrow().clone();
        self.lodged.retain(|(peer, _)| peers.contains_key(peer));
        let mut hosts: Vec<_> = (peers.iter())
            .filter(|(peer, _)| self.lodged.iter().all(|(lodged, _)| lodged != *peer))
            .filter_map(|(&peer, about)| match about.dialled? {
                Target::Relay(address) => Some((Host::Relay(address), random::<32>().ok()?, peer)),
                Target::Provider(id) => Some((Host::Provider(id), random::<32>().ok()?, peer)),
                Target::Punched { .. } | Target::Probe(_) | Target::Source => None,
            })
            .collect();
        if rotate && self.lodged.len() == MAX_ROUTES && !hosts.is_empty() {
            self.lodged.remove(0);
        }
        // Providers have enough to do. The secrets put the rest in a random order.
        hosts.sort_by_key(|&(host, secret, _)| (matches!(host, Host::Provider(_)), secret));
        let mut calls = JoinSet::new();
        for (host, secret, peer) in hosts.into_iter().take(MAX_ROUTES - self.lodged.len()) {
            let (handle, body) = (handle.clone(), encode(&Call::Lodge(secret)).into());
            calls.spawn(async move {
                timeout(LODGE_TIMEOUT, handle.ask(Callee::Peer(peer), Service::Market, body))
                    .await
                    .ok()??;
                Some((peer, Route { host, slot: Slot::of(&secret) }))
            });
        }
        self.lodged.extend(calls.join_all().await.into_iter().flatten());
    }

    /// Ends the free option that the other side of a stalled swap holds. The wait lets a swap that
    /// was completed after all, unknown to this node, reach a block first.
    async fn cancel_stalled(&mut self, market: &Market, stalled: Vec<u64>, height: u32) {
        let now = market.now().elapsed;
        self.stalled.retain(|id, _| stalled.contains(id));
        for id in stalled {
            let (first_height, first_time) = *self.stalled.entry(id).or_insert((height, now));
            if height >= first_height + STALLED_BLOCKS && now >= first_time + STALLED_TIME {
                market.cancel(id, "the live swap has stalled").await;
            }
        }
    }
}

impl Market {
    pub(super) async fn cancel(&self, id: u64, why: &str) {
        let time = self.0.purse.time();
        let cancel = self.0.purse.with(move |wallet, ledger| {
            // Only swaps build on a swap, and none of them can be mined without it.
            let mut order = Order { dry_run: true, ..Action::Cancel(id).into() };
            if let Outcome::Preview(preview) = wallet.place(ledger, time, &order)? {
                order.agreed = preview.agreed;
            }
            wallet.place(ledger, time, &Order { dry_run: false, ..order })
        });
        match cancel.await {
            Ok(_) => tracing::info!(id, "cancelling an item, because {why}"),
            Err(error) => {
                tracing::warn!(id, %error, "cannot yet cancel an item, though {why}")
            }
        }
    }
}
