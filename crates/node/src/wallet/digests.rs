//! Providers' signed filter hashes for a new block, by way of relays.
//!
//! Every node ranks its relays in the same way for one provider and block, and asks its first. So
//! the questions gather at a few relays, and only those visit the provider. A relay can only
//! withhold a digest, and then the wallet goes to the provider itself.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use kestrel_chain::BlockId;
use kestrel_protocol::{Callee, PeerId};
use kestrel_wallet::limits::{DIGEST_HOPS, DIGEST_PATIENCE, LAGGARD_PAUSE, LAGGARD_TRIES};
use kestrel_wallet::query::{self, Answer, Query};
use kestrel_wallet::searcher::Relay;
use kestrel_wallet::{Digest, ProviderKey};
use tokio::sync::OnceCell;
use tokio::time::{sleep, timeout};

use super::Purse;
use crate::Call;
use crate::limits::DIGEST_BLOCKS;

/// One fetch for each number of hops left, so that relays that ask each other don't wait on each
/// other. A failure is kept too, which bounds the work that callers can cause.
type Fetches = [OnceCell<Option<Digest>>; DIGEST_HOPS as usize];

/// What a relay has fetched for the newest blocks.
#[derive(Default)]
pub(super) struct Rack(Mutex<BTreeMap<(BlockId, ProviderKey), Arc<Fetches>>>);

/// Answers in the background, and in time to free the caller's place for another call.
pub(super) fn serve(purse: Purse, call: Call, provider: ProviderKey, block: BlockId, hops: u8) {
    if hops >= DIGEST_HOPS || !purse.0.handle.is_relaying() {
        return;
    }
    tokio::spawn(async move {
        let digest =
            timeout(DIGEST_PATIENCE * (u32::from(hops) + 1), obtain(purse, provider, block, hops));
        if let Ok(Some(digest)) = digest.await {
            call.answer(query::encode(&Answer::Digest(Some(digest))).into());
        }
    });
}

async fn obtain(purse: Purse, provider: ProviderKey, block: BlockId, hops: u8) -> Option<Digest> {
    let id = purse.provider_id(provider)?;
    // The caller may be a moment ahead.
    let tip = purse.0.handle.wait_for(|view| view.ledger.chain().contains(block)).await.block();
    let is_new = |block: &BlockId| block.height + DIGEST_BLOCKS > tip.height;
    let fetches = {
        let mut rack = purse.0.rack.0.lock().expect("nothing panics under this lock");
        rack.retain(|(block, _), _| is_new(block));
        is_new(&block).then(|| rack.entry((block, provider)).or_default().clone())?
    };
    if let Some(digest) = fetches.iter().find_map(|fetch| fetch.get()?.clone()) {
        return Some(digest);
    }
    // It outlasts this call, since later callers will want the same.
    let fetch = tokio::spawn(async move {
        let fetch = async || {
            if let Some(digest) = ask_relay(&purse, provider, block, hops).await {
                return Some(digest);
            }
            for _ in 0..LAGGARD_TRIES {
                match ask(&purse, Callee::Provider(id), provider, block, 0).await? {
                    None => sleep(LAGGARD_PAUSE).await,
                    digest => return digest,
                }
            }
            None
        };
        fetches[usize::from(hops)].get_or_init(fetch).await.clone()
    });
    fetch.await.ok()?
}

/// Through at most `relays` relays.
async fn ask_relay(
    purse: &Purse,
    provider: ProviderKey,
    block: BlockId,
    relays: u8,
) -> Option<Digest> {
    let hops = relays.checked_sub(1)?;
    let peer = PeerId(Relay::first_for(&purse.relays(), &provider, block)?);
    let answer = ask(purse, Callee::Peer(peer), provider, block, hops);
    timeout(DIGEST_PATIENCE * relays.into(), answer).await.ok()??
}

/// None if the callee fails or forges, and otherwise its answer.
async fn ask(
    purse: &Purse,
    callee: Callee,
    provider: ProviderKey,
    block: BlockId,
    hops: u8,
) -> Option<Option<Digest>> {
    let Answer::Digest(digest) =
        purse.ask(callee, &Query::Digest { provider, block, hops }).await?
    else {
        return None;
    };
    let is_sound = digest.iter().all(|it| it.is_for(&purse.network().id, &provider, block));
    is_sound.then_some(digest)
}
