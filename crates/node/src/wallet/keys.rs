//! Making, restoring, backing up and unlocking the wallet, over HTTP.

use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use kestrel_wallet::api::{Backup, Create, Created, Info, Rescan, Restore, Reveal, Units, Unlock};
use kestrel_wallet::limits::{DEFAULT_KDF_MEMORY_MIB, FINAL_DEPTH};
use kestrel_wallet::{Error, Ledger, Network, Origin, Seed, Signer, Vault, Wallet, backup};
use serde::Deserialize;
use tower::limit::GlobalConcurrencyLimitLayer;
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use zeroize::Zeroizing;

use super::Purse;
use super::http::{Body, Refusal, Reply, bad_request};
use crate::limits::{BACKUP_BYTES, PULSE};

pub(super) fn routes() -> OpenApiRouter<Purse> {
    OpenApiRouter::new()
        .routes(routes!(restore))
        // A backup takes several times its size in memory, so only one is read at a time.
        .layer(GlobalConcurrencyLimitLayer::new(1))
        .routes(routes!(info, create))
        .routes(routes!(extension))
        .routes(routes!(export))
        .routes(routes!(words))
        .routes(routes!(words_backed_up))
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

impl Purse {
    async fn stretch<T: Send + 'static>(
        &self,
        work: impl FnOnce(Network) -> T + Send + 'static,
    ) -> T {
        let (_alone, network) = (self.0.stretching.lock().await, self.0.network);
        crate::blocking(move || work(network)).await
    }

    async fn install(&self, wallet: Wallet, earlier: Vec<Vec<u8>>) -> Result<(), Error> {
        self.with_file(|purse, file| {
            file.install(wallet, earlier)?;
            purse.0.exists.store(true, Ordering::Release);
            purse.0.progress.send_replace(Some(0));
            Ok(())
        })
        .await
    }

    /// Describes the wallet, with what only the node knows: its lock and its files.
    async fn info(&self) -> Reply<Info> {
        let mut info = self.consult(|wallet, _| Ok(wallet.info())).await?;
        let (is_unlocked, orphans) =
            self.with_file(|_, file| (file.is_unlocked(), file.orphans())).await;
        info.locked = info.encrypted && !is_unlocked;
        let due = self.0.lock_due.borrow().filter(|_| info.encrypted && !info.locked);
        let left = due.map(|due| due.saturating_sub(self.0.handle.clock().elapsed()));
        info.locks_at = left.map(|left| (self.0.handle.unix_time() + left).as_secs());
        if !orphans.is_empty() {
            info.gaps.push(format!(
                "The wallet went back to an older copy of itself, so it has forgotten the idempotency keys and unmined orders that came after. To end this notice, move these files out of the data folder: {}.",
                orphans.join(", ")
            ));
        }
        Ok(Json(info))
    }

    async fn info_after(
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

/// Makes a wallet with a new seed, and leaves it unlocked.
#[utoipa::path(post, path = "/v1/wallet", tag = "wallet", request_body = Create, security(("token" = [])),
    responses((status = OK, body = Created), Refusal))]
async fn create(State(purse): State<Purse>, Body(body): Body<Create>) -> Reply<Created> {
    let seed = Seed::from_entropy(random()?);
    let height = purse.0.handle.view().block().height;
    let (words, origin) = (seed.words(), Origin::New { height });
    let wallet = purse.stretch(move |network| {
        from_seed(network, &seed, &body.passphrase, body.kdf_memory_mib, origin)
    });
    purse.install(wallet.await?, Vec::new()).await?;
    Ok(Json(Created { words, from_height: Some(height.saturating_sub(FINAL_DEPTH)) }))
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
    let restored = purse.stretch(move |network| {
        if let Some(words) = &body.words {
            let seed = Seed::from_words(words, body.extension.as_ref().map_or("", |text| text))?;
            let mut wallet =
                from_seed(network, &seed, &body.passphrase, body.kdf_memory_mib, Origin::Restored)?;
            wallet.mark_words_backed_up();
            return Ok((wallet, Vec::new()));
        }
        let writes = backup::decode(&body.backup.unwrap_or_default())?;
        let mut wallet = Wallet::restore(network, &writes)?;
        wallet.unlock(open_vault(network, wallet.vault(), &body.passphrase)?)?;
        Ok::<_, Error>((wallet, writes))
    });
    let (wallet, writes) = restored.await?;
    purse.install(wallet, writes).await?;
    purse.info().await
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
    /// It has no effect: every block since the token's genesis is searched.
    #[expect(dead_code, reason = "programs may give it, and unknown fields are refused")]
    from_height: Option<u32>,
}

/// Restores the same words again with another BIP39 extension, if the wallet has found nothing.
///
/// Any extension makes a valid wallet, so a mistyped one shows only as an empty wallet. That one is
/// kept as a backup file in the data folder.
#[utoipa::path(post, path = "/v1/wallet/extension", tag = "wallet", request_body = Extension, security(("token" = [])),
    responses((status = OK, body = Info), Refusal))]
async fn extension(State(purse): State<Purse>, Body(body): Body<Extension>) -> Reply<Info> {
    let vault = purse.vault().await?;
    let restored = purse.stretch(move |network| {
        let seed = vault.open(&body.passphrase)?.with_extension(&body.extension);
        let passphrase = if vault.is_encrypted() { body.passphrase.as_str() } else { "" };
        from_seed(network, &seed, passphrase, vault.memory_mib(), Origin::Restored)
    });
    let mut wallet = restored.await?;
    let replace = purse.with_file(move |purse, file| {
        let old = purse.with_ledger(|ledger| {
            let check = |old: &mut Wallet| require_empty(old, ledger).map(|()| old.info());
            file.run(ledger, check, |parcel| drop(purse.0.parcels.send(parcel)))
        });
        if old?.words_backed_up {
            wallet.mark_words_backed_up();
        }
        purse.0.lock_due.send_replace(None);
        file.replace(wallet, Vec::new(), purse.time())
    });
    replace.await?;
    purse.info().await
}

fn require_empty(wallet: &mut Wallet, ledger: &dyn Ledger) -> Result<(), Error> {
    let is_empty = wallet.balance(ledger)?.tokens.total == Units(0)
        && wallet.history(None, 1, false).items.is_empty();
    let in_use = "this wallet is in use; restore the other one into a new data folder";
    is_empty.then_some(()).ok_or_else(|| Error::WrongState(in_use.into()))
}

/// The whole wallet as text: the seed under its passphrase, the history and signed offers.
#[utoipa::path(get, path = "/v1/wallet/backup", tag = "wallet", security(("token" = [])), responses((status = OK, body = Backup), Refusal))]
async fn export(State(purse): State<Purse>) -> Reply<Backup> {
    purse.consult(|_, _| Ok(())).await?;
    let backup =
        purse.with_file(|_, file| file.read().map(|writes| backup::encode(&writes))).await?;
    Ok(Json(Backup { backup }))
}

/// The seed's words. It takes the passphrase even while the wallet is unlocked.
#[utoipa::path(post, path = "/v1/wallet/words", tag = "wallet", request_body = Reveal, security(("token" = [])),
    responses((status = OK, body = Created), Refusal))]
async fn words(
    State(purse): State<Purse>,
    Body(Reveal { passphrase }): Body<Reveal>,
) -> Reply<Created> {
    let vault = purse.vault().await?;
    Ok(Json(Created {
        words: purse.stretch(move |_| vault.open(&passphrase)).await?.words(),
        from_height: None,
    }))
}

/// Notes that the owner has written the words down, which ends the reminders.
#[utoipa::path(post, path = "/v1/wallet/words/backed-up", tag = "wallet", security(("token" = [])),
    responses((status = OK, body = Info), Refusal))]
async fn words_backed_up(State(purse): State<Purse>) -> Reply<Info> {
    let mark = purse.info_after(|wallet| {
        wallet.mark_words_backed_up();
        Ok(())
    });
    mark.await
}

/// Searches the chain again. Follow its progress at `GET /v1/wallet`.
#[utoipa::path(post, path = "/v1/wallet/rescan", tag = "wallet", request_body = Rescan, security(("token" = [])),
    responses((status = OK, body = Info), Refusal))]
async fn rescan(State(purse): State<Purse>, Body(body): Body<Rescan>) -> Reply<Info> {
    let rescan = purse.info_after(move |wallet| {
        wallet.rescan(body.from_height.unwrap_or(0));
        Ok(())
    });
    rescan.await
}

/// Decrypts the seed, so that orders can be signed.
#[utoipa::path(post, path = "/v1/wallet/unlock", tag = "wallet", request_body = Unlock, security(("token" = [])),
    responses((status = OK, body = Info), Refusal))]
async fn unlock(
    State(purse): State<Purse>,
    Body(Unlock { passphrase, seconds }): Body<Unlock>,
) -> Reply<Info> {
    let vault = purse.vault().await?;
    let signer = purse.stretch(move |network| open_vault(network, &vault, &passphrase)).await?;
    let now = purse.0.handle.clock().elapsed();
    let due = seconds.map(|seconds| now + Duration::from_secs(seconds.into()));
    purse.0.lock_due.send_replace(due);
    if let Some(due) = due {
        tokio::spawn(lock_later(purse.clone(), due));
    }
    purse.info_after(|wallet| wallet.unlock(signer)).await
}

/// Goes by the node's clock, which counts the time that a laptop sleeps.
async fn lock_later(purse: Purse, due: Duration) {
    loop {
        tokio::time::sleep(PULSE).await;
        if *purse.0.lock_due.borrow() != Some(due) {
            return;
        }
        if purse.0.handle.clock().elapsed() >= due {
            return purse.with_file(|_, file| file.lock()).await;
        }
    }
}

/// Forgets the decrypted seed. The wallet still follows the chain.
#[utoipa::path(post, path = "/v1/wallet/lock", tag = "wallet", security(("token" = [])), responses((status = OK, body = Info), Refusal))]
async fn lock(State(purse): State<Purse>) -> Reply<Info> {
    purse.with_file(|_, file| file.lock()).await;
    purse.info().await
}
