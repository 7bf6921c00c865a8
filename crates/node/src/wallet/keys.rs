//! Making, restoring, backing up and unlocking the wallet, over HTTP.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use axum::Json;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use kestrel_market::limits::SWAP_TIME;
use kestrel_wallet::api::{
    Backup, ChangePassphrase, Create, Created, Info, Lock, Nothing, Rescan, Restore, Reveal,
    Unlock, Watch,
};
use kestrel_wallet::limits::{DEFAULT_KDF_MEMORY_MIB, SEARCH_GRACE};
use kestrel_wallet::{Error, Ledger, Network, Origin, Seed, Signer, Vault, Wallet, backup};
use kestrel_worker::wallet::WalletFile;
use serde::Deserialize;
use tokio::sync::Mutex;
use tower::limit::GlobalConcurrencyLimitLayer;
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use zeroize::Zeroizing;

use super::Purse;
use super::http::{Body, Refusal, Reply, bad_request};
use crate::api::ApiError;
use crate::limits::{BACKUP_BYTES, LOCK_POLL};

/// How long a wallet that has just been made or restored stays unlocked, unless the call says.
const FIRST_UNLOCK_S: u32 = 15 * 60;

pub(super) fn routes() -> OpenApiRouter<Purse> {
    OpenApiRouter::new()
        .routes(routes!(restore))
        // A backup takes several times its size in memory, so only one is read at a time.
        .layer(GlobalConcurrencyLimitLayer::new(1))
        .routes(routes!(info, create))
        .routes(routes!(watch))
        .routes(routes!(extension))
        .routes(routes!(change_passphrase))
        .routes(routes!(export))
        .routes(routes!(words))
        .routes(routes!(words_backed_up))
        .routes(routes!(only_copy))
        .routes(routes!(rescan))
        .routes(routes!(unlock))
        .routes(routes!(lock))
}

fn random<const N: usize>() -> Result<[u8; N], Error> {
    crate::platform::random().map_err(|error| Error::Storage(error.to_string()))
}

fn from_seed(
    network: Network,
    seed: &Seed,
    passphrase: &str,
    memory_mib: Option<u32>,
    origin: Origin,
) -> Result<Wallet, Error> {
    let vault =
        Vault::seal(seed, passphrase, memory_mib.unwrap_or(DEFAULT_KDF_MEMORY_MIB), random()?)?;
    Ok(Wallet::create(network, vault, Signer::new(seed, network.coin_type), origin))
}

fn open_vault(network: Network, vault: &Vault, passphrase: &str) -> Result<Signer, Error> {
    Ok(Signer::new(&vault.open(passphrase)?, network.coin_type))
}

/// The turn goes with the work, which outlives a caller that hangs up.
async fn in_turn<T: Send + 'static>(
    turns: Arc<Mutex<()>>,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    let turn = turns.lock_owned().await;
    crate::blocking(move || (work(), turn).0).await
}

impl Purse {
    /// Runs work that stretches a passphrase.
    async fn stretch<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let purse = self.clone();
        in_turn(self.0.stretching.clone(), move || work(&purse)).await
    }

    /// Makes `wallet` this node's. With `may_replace`, that is in place of a restored and empty one.
    fn install(
        &self,
        wallet: Wallet,
        earlier: Vec<Vec<u8>>,
        may_replace: bool,
        unlock_seconds: Option<u32>,
    ) -> Result<(), Error> {
        self.use_file(|file| {
            if may_replace && file.wallet().is_ok_and(|old| old.info().restored) {
                self.require_empty(file)?;
                file.replace(wallet, earlier, self.time())?;
            } else {
                file.install(wallet, earlier)?;
            }
            self.0.exists.store(true, Ordering::Release);
            self.0.progress.send_replace(Some(0));
            self.0.unlocking.send_replace(Default::default());
            self.grant(None, unlock_seconds.or(Some(FIRST_UNLOCK_S)));
            Ok(())
        })
    }

    /// Call it under the file's lock.
    fn grant(&self, holder: Option<u64>, seconds: Option<u32>) {
        let now = self.0.handle.clock().elapsed();
        self.0.unlocking.send_modify(|unlocking| unlocking.grant(holder, now, seconds));
    }

    /// Keeps the next change of the unlocking from cutting short a swap with the wallet's quotes.
    fn keep_for_swaps(&self, file: &mut WalletFile) {
        let now = self.0.handle.clock().elapsed();
        let is_bound = file.loaded().is_some_and(|it| it.is_encrypted() && it.is_bound(now));
        let over_by = is_bound.then_some(now + SWAP_TIME);
        self.0.unlocking.send_modify(|unlocking| unlocking.keep_for_swaps(over_by));
    }

    /// Refuses unless the wallet has searched all that it can, and found nothing.
    fn require_empty(&self, file: &mut WalletFile) -> Result<Info, Error> {
        let check = |wallet: &mut Wallet, ledger: &dyn Ledger| {
            let balance = wallet.balance(ledger)?;
            let (history, info) = (wallet.history(None, 1, false), wallet.info());
            let lags = history
                .incomplete_from
                .is_some_and(|from| info.gaps.is_empty() || from < ledger.genesis_height());
            if balance.tokens.total.0 + balance.uncounted.tokens.0 != 0 || !history.items.is_empty()
            {
                let in_use = "this wallet is in use; restore the other one into a new data folder";
                Err(Error::WrongState(in_use.into()))
            } else if lags || info.rescanning_from.is_some() {
                Err(Error::Rescanning(info.scanned))
            } else {
                Ok(info)
            }
        };
        self.with_ledger(|ledger| {
            file.run(ledger, |old| check(old, ledger), |parcel| drop(self.0.parcels.send(parcel)))
        })
    }

    /// Gives a search that is about to end the time to show whether the wallet is empty.
    async fn let_search_end(&self) {
        self.let_search_catch_up().await;
        self.let_search_finish(SEARCH_GRACE).await;
    }

    /// Ends an unlocking, and says whether swaps under way still keep the wallet from locking. A repeat
    /// only looks at that again, so that it ends no unlocking which has been granted since.
    async fn release(&self, holder: Option<u64>, is_first: bool) -> bool {
        let release = self.with_file(move |purse, file| {
            let unlocking = &purse.0.unlocking;
            if is_first || unlocking.borrow().is_closing() {
                purse.keep_for_swaps(file);
                unlocking
                    .send_modify(|unlocking| _ = unlocking.release(holder).then(|| file.lock()));
            }
            unlocking.borrow().is_closing()
        });
        release.await
    }

    /// Describes the wallet, with what only the node knows: its lock and its files.
    async fn info(&self) -> Reply<Info> {
        let mut info = self.consult(|wallet, _| Ok(wallet.info())).await?;
        let lock = self.with_file(|purse, file| {
            let unlocking = purse.0.unlocking.borrow();
            (file.is_unlocked(), unlocking.due(), unlocking.is_held())
        });
        let (is_unlocked, due, is_held) = lock.await;
        info.locked = info.encrypted && !is_unlocked;
        info.held = info.encrypted && is_unlocked && is_held;
        let due = due.filter(|_| info.encrypted && is_unlocked);
        let left = due.map(|due| due.saturating_sub(self.0.handle.clock().elapsed()));
        info.locks_at = left.map(|left| (self.0.handle.unix_time() + left).as_secs());
        let orphans = self.with_file(|_, file| file.orphans()).await;
        if !orphans.is_empty() {
            info.gaps.push(format!(
                "The wallet went back to an older copy: one was put back over the data folder, or the disk lost its last writes. It may have forgotten later idempotency keys and unmined orders. Some files did not fit this wallet, and may hold another one's keys. To end this notice, move these files out of the data folder: {}.",
                orphans.join(", ")
            ));
        }
        Ok(Json(info))
    }

    pub(super) async fn info_after(
        &self,
        change: impl FnOnce(&mut Wallet) -> Result<(), Error> + Send + 'static,
    ) -> Reply<Info> {
        let Json(()) = self.reply(|wallet, _| change(wallet)).await?;
        self.info().await
    }

    async fn vault(&self) -> Result<Vault, Error> {
        self.with_file(|_, file| file.vault()).await
    }
}

/// The wallet's lock, its progress along the chain, and any gaps that a restore has left.
#[utoipa::path(get, path = "/v1/wallet", tag = "wallet", security(("token" = [])), responses((status = OK, body = Info), Refusal))]
async fn info(State(purse): State<Purse>) -> Reply<Info> {
    purse.info().await
}

/// Makes a wallet with a new seed, and leaves it unlocked for a time.
#[utoipa::path(post, path = "/v1/wallet", tag = "wallet", request_body = Create, security(("token" = [])),
    responses((status = OK, body = Created), Refusal))]
async fn create(State(purse): State<Purse>, Body(body): Body<Create>) -> Reply<Created> {
    Vault::check_new_passphrase(&body.passphrase)?;
    let seed = Seed::from_entropy(random()?);
    let words = seed.words();
    let made = purse.stretch(move |purse| {
        let Create { passphrase, kdf_memory_mib, unlock_seconds } = body;
        let wallet = purse.with_ledger(|ledger| {
            let (network, height) = (purse.0.network, ledger.block().height);
            let origin = Origin::New { height };
            let mut wallet = from_seed(network, &seed, &passphrase, kdf_memory_mib, origin)?;
            wallet.made_on(ledger);
            Ok::<_, Error>(wallet)
        })?;
        purse.install(wallet, Vec::new(), false, unlock_seconds)
    });
    made.await?;
    Ok(Json(Created { words, has_extension: false }))
}

/// Restores a wallet from its words or from a backup, and starts to search the chain.
#[utoipa::path(post, path = "/v1/wallet/restore", tag = "wallet", request_body = Restore, security(("token" = [])),
    responses((status = OK, body = Info), Refusal))]
async fn restore(
    State(purse): State<Purse>,
    Body(body): Body<Restore, BACKUP_BYTES>,
) -> Reply<Info> {
    if body.words.is_some() == body.backup.is_some() {
        return Err(bad_request("give either `words` or `backup`"));
    }
    if body.replace {
        purse.let_search_end().await;
    }
    let restored = purse.stretch(move |purse| {
        let (may_replace, unlock_seconds) = (body.replace, body.unlock_seconds);
        let (mut wallet, writes) = restored(purse.0.network, body)?;
        wallet.renumber_events(purse.time());
        purse.install(wallet, writes, may_replace, unlock_seconds)
    });
    restored.await?;
    purse.info().await
}

/// Follows a wallet from its descriptors alone, and starts to search the chain.
#[utoipa::path(post, path = "/v1/wallet/watch", tag = "wallet", request_body = Watch, security(("token" = [])),
    responses((status = OK, body = Info), Refusal))]
async fn watch(State(purse): State<Purse>, Body(body): Body<Watch>) -> Reply<Info> {
    let installer = purse.clone();
    let watched = crate::blocking(move || {
        let mut wallet = Wallet::watch(installer.0.network, &body.descriptors.joined())?;
        wallet.renumber_events(installer.time());
        installer.install(wallet, Vec::new(), false, None)
    });
    watched.await?;
    purse.info().await
}

/// The wallet, and the writes that it was opened from.
fn restored(network: Network, body: Restore) -> Result<(Wallet, Vec<Vec<u8>>), Error> {
    let extension = body.extension.unwrap_or_default();
    if let Some(words) = &body.words {
        Vault::check_new_passphrase(&body.passphrase)?;
        let seed = Seed::from_words(words, &extension)?;
        let mut wallet =
            from_seed(network, &seed, &body.passphrase, body.kdf_memory_mib, Origin::Restored)?;
        wallet.mark_words_backed_up();
        return Ok((wallet, Vec::new()));
    }
    let refuse = |cause: &str| Err(Error::BadRequest(cause.into()));
    if !extension.is_empty() {
        return refuse("a backup holds its own extension, so give none");
    }
    let (writes, signer) =
        backup::open(&body.backup.unwrap_or_default(), &network, &body.passphrase)?;
    let mut wallet = Wallet::restore(network, &writes)?;
    if !wallet.is_encrypted() && !body.passphrase.is_empty() {
        return refuse(
            "this backup has no passphrase, and a restore can't give it one; leave that empty, or restore from the words",
        );
    }
    if let Some(signer) = signer {
        wallet.unlock(signer)?;
    }
    Ok((wallet, writes))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Extension {
    /// The wallet's own passphrase, which stays the same.
    #[schema(value_type = String)]
    passphrase: Zeroizing<String>,
    /// The BIP39 passphrase to try. The empty string is none.
    #[schema(value_type = String)]
    extension: Zeroizing<String>,
}

/// Restores the same words again with another BIP39 extension, if the wallet has found nothing.
///
/// Any extension makes a valid wallet, so a mistyped one shows only as an empty wallet. That one is
/// kept as a backup file in the data folder. The new one is locked or unlocked as that one was.
#[utoipa::path(post, path = "/v1/wallet/extension", tag = "wallet", request_body = Extension, security(("token" = [])),
    responses((status = OK, body = Info), Refusal))]
async fn extension(State(purse): State<Purse>, Body(body): Body<Extension>) -> Reply<Info> {
    let vault = purse.vault().await?;
    purse.let_search_end().await;
    let replaced = purse.stretch(move |purse| {
        let seed = vault.open(&body.passphrase)?.with_extension(&body.extension);
        let passphrase = if vault.is_encrypted() { body.passphrase.as_str() } else { "" };
        let mut wallet =
            from_seed(purse.0.network, &seed, passphrase, vault.memory_mib(), Origin::Restored)?;
        purse.use_file(|file| {
            let old = purse.require_empty(file)?;
            if old.words_backed_up {
                wallet.mark_words_backed_up();
            }
            wallet.renumber_events(purse.time());
            if old.locked {
                wallet.lock();
            }
            file.replace(wallet, Vec::new(), purse.time())
        })
    });
    replaced.await?;
    purse.info().await
}

/// Puts the seed under another passphrase. Earlier backups keep the old one.
///
/// A wallet that had no passphrase is then locked. Any other stays as it was.
#[utoipa::path(post, path = "/v1/wallet/passphrase", tag = "wallet", request_body = ChangePassphrase, security(("token" = [])),
    responses((status = OK, body = Info), Refusal))]
async fn change_passphrase(
    State(purse): State<Purse>,
    Body(body): Body<ChangePassphrase>,
) -> Reply<Info> {
    Vault::check_new_passphrase(&body.new_passphrase)?;
    let changed = purse.stretch(move |purse| {
        let old = purse.use_file(|file| file.wallet()?.vault().cloned())?;
        let seed = old.open(&body.passphrase)?;
        let memory_mib = body.kdf_memory_mib.or(old.memory_mib()).unwrap_or(DEFAULT_KDF_MEMORY_MIB);
        let vault = Vault::seal(&seed, &body.new_passphrase, memory_mib, random()?)?;
        purse.use_file(|file| {
            let is_encrypted = vault.is_encrypted();
            let reseal_other = |other: &Vault| match other.open(&body.passphrase) {
                Ok(seed) => {
                    Vault::seal(&seed, &body.new_passphrase, memory_mib, random()?).map(Some)
                }
                Err(_) => Ok(None),
            };
            file.reseal((vault, Signer::new(&seed, purse.0.network.coin_type)), reseal_other)?;
            if is_encrypted != old.is_encrypted() {
                purse.0.unlocking.send_replace(Default::default());
            }
            if is_encrypted && !old.is_encrypted() {
                // It locks as one does whose unlocking had no end.
                purse.grant(None, None);
                purse.keep_for_swaps(file);
                purse.grant(None, Some(0));
            }
            Ok::<_, Error>(())
        })
    });
    changed.await?;
    purse.info().await
}

/// The whole wallet as text: the seed, the history and signed offers. It is all under the passphrase, if there is one.
#[utoipa::path(get, path = "/v1/wallet/backup", tag = "wallet", security(("token" = [])), responses((status = OK, body = Backup), Refusal))]
async fn export(State(purse): State<Purse>) -> Result<Response, ApiError> {
    let saved = purse.consult(|_, _| Ok(())).await;
    let writes = purse.with_file(|_, file| match file.has_fault() {
        true => Ok(file.read()?.into_iter().map(Into::into).collect()),
        false => saved.and_then(|()| file.map()),
    });
    let writes = writes.await?;
    // Of a backup's characters, JSON escapes only the line ends.
    let text = backup::export(writes, random()?)?.map(|piece| piece.replace('\n', "\\n"));
    let json = [r#"{"backup":""#.into()].into_iter().chain(text).chain([r#""}"#.into()]);
    let body =
        axum::body::Body::from_stream(futures_util::stream::iter(json.map(Ok::<_, Infallible>)));
    Ok(([(CONTENT_TYPE, "application/json")], body).into_response())
}

/// The seed's words. It takes the passphrase even while the wallet is unlocked.
#[utoipa::path(post, path = "/v1/wallet/words", tag = "wallet", request_body = Reveal, security(("token" = [])),
    responses((status = OK, body = Created), Refusal))]
async fn words(
    State(purse): State<Purse>,
    Body(Reveal { passphrase }): Body<Reveal>,
) -> Reply<Created> {
    let vault = purse.vault().await?;
    let seed = purse.stretch(move |_| vault.open(&passphrase)).await?;
    Ok(Json(Created { words: seed.words(), has_extension: seed.has_extension() }))
}

/// Notes that the owner has written the words down, which ends the reminders.
#[utoipa::path(post, path = "/v1/wallet/words/backed-up", tag = "wallet", security(("token" = [])),
    responses((status = OK, body = Info), Refusal))]
async fn words_backed_up(State(purse): State<Purse>, _: Body<Option<Nothing>>) -> Reply<Info> {
    let mark = purse.info_after(|wallet| {
        wallet.mark_words_backed_up();
        Ok(())
    });
    mark.await
}

/// Declares that every other copy of the wallet is gone, and that this disk is never copied or rolled back.
///
/// The wallet then takes bare keys. If the declaration is false, an order that is repeated with one may be paid twice.
#[utoipa::path(post, path = "/v1/wallet/only-copy", tag = "wallet", security(("token" = [])),
    responses((status = OK, body = Info), Refusal))]
async fn only_copy(State(purse): State<Purse>, _: Body<Option<Nothing>>) -> Reply<Info> {
    let Json(()) = purse.reply(|wallet, ledger| wallet.declare_only_copy(ledger)).await?;
    purse.info_after(|_| Ok(())).await
}

/// Searches the chain again. Follow its progress at `GET /v1/wallet`.
#[utoipa::path(post, path = "/v1/wallet/rescan", tag = "wallet", request_body = Rescan, security(("token" = [])),
    responses((status = OK, body = Info), Refusal))]
async fn rescan(State(purse): State<Purse>, Body(body): Body<Rescan>) -> Reply<Info> {
    let (from, target) = (body.from_height.unwrap_or(0), purse.0.handle.view().target.height);
    let rescan = purse.info_after(move |wallet| {
        let newest = wallet.info().block.map_or(target, |block| block.height.max(target));
        if from > newest {
            return Err(Error::BadRequest(format!("block {from} is past the newest, {newest}")));
        }
        body.more_keys.map(|count| wallet.look_further(count)).transpose()?;
        wallet.rescan(from);
        Ok(())
    });
    rescan.await
}

/// Decrypts the seed, so that orders can be signed.
#[utoipa::path(post, path = "/v1/wallet/unlock", tag = "wallet", request_body = Unlock, security(("token" = [])),
    responses((status = OK, body = Info), Refusal))]
async fn unlock(
    State(purse): State<Purse>,
    Body(Unlock { passphrase, seconds, holder }): Body<Unlock>,
) -> Reply<Info> {
    let vault = purse.vault().await?;
    let signer = purse.stretch(move |it| open_vault(it.0.network, &vault, &passphrase)).await?;
    let unlock = purse.with_file(move |purse, file| {
        let wallet = file.wallet()?;
        wallet.unlock(signer)?;
        if wallet.is_encrypted() {
            purse.keep_for_swaps(file);
            purse.grant(holder, seconds);
        }
        Ok::<_, Error>(())
    });
    unlock.await?;
    purse.info().await
}

/// Forgets the decrypted seed. The wallet still follows the chain.
///
/// If takers have swaps under way with its quotes, it first waits for those, which takes 15 s at most.
#[utoipa::path(post, path = "/v1/wallet/lock", tag = "wallet", request_body = Lock, security(("token" = [])),
    responses((status = OK, body = Info), Refusal))]
async fn lock(State(purse): State<Purse>, Body(body): Body<Option<Lock>>) -> Reply<Info> {
    let holder = body.unwrap_or_default().holder;
    let mut is_first = true;
    while purse.release(holder, std::mem::take(&mut is_first)).await {
        tokio::time::sleep(LOCK_POLL).await;
    }
    purse.info().await
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn work_keeps_its_turn_after_its_caller_has_hung_up() {
        let (turns, (finish, finished)) = (Arc::new(Mutex::new(())), std::sync::mpsc::channel());
        assert!(in_turn(turns.clone(), move || finished.recv()).now_or_never().is_none());
        assert!(turns.try_lock().is_err());
        finish.send(()).unwrap();
        in_turn(turns, || ()).await;
    }
}
