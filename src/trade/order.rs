//! What every command that signs shares: a preview, consent, and unlocking.

use std::io::{IsTerminal, Write, stderr, stdin};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{bail, ensure};
use kestrel_wallet::api::{Advice, Info, Lock, Options, Outcome, Placement, Preview, Unlock};
use kestrel_wallet::{Asset, Error, PreviewKey};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{secret, text};
use crate::cli::{ApiError, Client, Context, parse};

/// Long enough for one order, if the command dies before it can lock the wallet again.
const UNLOCK_S: u32 = 60;
/// An order relies on no unlocking that ends sooner than this.
const ORDER_TIME: Duration = Duration::from_secs(30);
/// How often other orders may take the coin of a command's key, before the command gives up.
const KEY_RENEWALS: u32 = 100;
/// `changed` mostly means that the terms have changed, which no key mends.
const KEY_RENEWALS_AFTER_CHANGE: u32 = 3;
/// The repeat of a provisional preview waits for all providers, unless a block has come between the two.
const PREVIEW_REPEATS: u32 = 3;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("unasked").args(["yes", "dry_run"]).multiple(true))]
pub struct Consent {
    /// Base units for a virtual byte [default: the providers' estimate]
    #[arg(long, value_name = "RATE", value_parser = kestrel_wallet::typed::fee_rate)]
    pub fee_rate: Option<f64>,
    /// Show the preview, and sign nothing
    #[arg(long)]
    pub dry_run: bool,
    /// Sign without asking
    #[arg(long, short)]
    pub yes: bool,
    /// Let --yes sign a trade whose price is far worse than recent swaps or the book
    #[arg(long)]
    pub allow_far_price: bool,
    /// An idempotency key: running the command again with it does nothing more. The key that --dry-run prints also holds in every other copy of the wallet
    #[arg(long, value_name = "TEXT", requires = "unasked", value_parser = parse::idempotency_key)]
    pub key: Option<String>,
}

#[derive(Clone, Copy, PartialEq)]
enum Priced {
    Yes,
    No,
}

impl Consent {
    /// Previews the order that `body` makes from the options, and places it if the trader agrees.
    pub fn place<B: Serialize>(
        &self,
        context: &Context,
        path: &str,
        body: impl Fn(Options) -> B,
    ) -> anyhow::Result<()> {
        self.place_as(Priced::No, context, path, body)
    }

    /// The same for an order that has a price.
    pub fn trade<B: Serialize>(
        &self,
        context: &Context,
        path: &str,
        body: impl Fn(Options) -> B,
    ) -> anyhow::Result<()> {
        self.place_as(Priced::Yes, context, path, body)
    }

    fn place_as<B: Serialize>(
        &self,
        priced: Priced,
        context: &Context,
        path: &str,
        body: impl Fn(Options) -> B,
    ) -> anyhow::Result<()> {
        let client = context.client()?;
        let mut options = Options { fee_rate: self.fee_rate, dry_run: true, ..Options::default() };
        let preview = self.preview::<Preview>(&client, path, &body(options.clone()));
        if self.dry_run {
            return self.show(context, &preview?, |preview| (describe(preview), preview.key));
        }
        // An order with a key keeps to no preview, but `--yes` agrees to what it stops all the same.
        options.agreed.stops = preview.as_ref().map_or(Vec::new(), |it| it.agreed.stops.clone());
        let mut key = None;
        if let Some(preview) = self.review_as(priced, preview, describe, |it| &it.advice)? {
            (options.fee_rate, options.agreed) = (Some(preview.fee_rate), preview.agreed);
            key = preview.key;
        }
        let body = body(Options { dry_run: false, ..options });
        match unlocked(&client, || self.order(&client, path, key, &body))? {
            Placement::Unsigned(order) => super::psbt::hand_out(&order, context)?,
            Placement::Quotes(_) => bail!("the node answered an order with quotes"),
            Placement::Done(outcome) => match *outcome {
                Outcome::Placed(item) => show_placed(context, &item, text::item),
                Outcome::Preview(_) => bail!("the node answered an order with a preview"),
            },
        }
        Ok(())
    }

    /// Posts a dry run with the trader's key, so that it shows an order which that key has placed.
    /// Where nobody will read its warnings, it repeats one that is provisional.
    pub fn preview<P: DeserializeOwned>(
        &self,
        client: &Client,
        path: &str,
        body: &impl Serialize,
    ) -> anyhow::Result<P> {
        let post = || client.preview::<serde_json::Value>(path, self.key.as_deref(), body);
        let mut preview = post()?;
        for _ in 0..PREVIEW_REPEATS {
            if self.guards_price() && preview["provisional"] == true {
                preview = post()?;
            }
        }
        Ok(serde_json::from_value(preview)?)
    }

    /// Whether nothing may be signed at a price that is far from the market's.
    pub fn guards_price(&self) -> bool {
        self.yes && !self.allow_far_price
    }

    /// Prints a dry run, of which `read` gives the text and the key. The trader's own key goes first.
    pub fn show<P: Serialize>(
        &self,
        context: &Context,
        preview: &P,
        read: impl FnOnce(&P) -> (String, Option<PreviewKey>),
    ) -> anyhow::Result<()> {
        let (text, previewed) = read(preview);
        let key = self.key.clone().or(previewed.map(String::from));
        let last_line = |key| format!("To place this at most once: --yes --key {key}\n");
        let shown = kestrel_node::api::with_key(preview, key.as_deref());
        context.show(&shown, |_| text + &key.map(last_line).unwrap_or_default())
    }

    /// Posts an order with the trader's key, or else with the one from its preview.
    pub fn order<T: DeserializeOwned>(
        &self,
        client: &Client,
        path: &str,
        mut previewed: Option<PreviewKey>,
        body: &impl Serialize,
    ) -> anyhow::Result<T> {
        let (mut renewals, mut changes) = (0, 0);
        loop {
            let key = self.key.clone().or(previewed.map(String::from));
            let error = match client.order(path, key.as_deref(), body) {
                Err(error) => error,
                placed => return placed,
            };
            // Another order may have taken the key's coin since the preview, while other coins are free.
            // Nobody else has seen this key, so after a clear refusal the same terms can have a new one.
            let is_changed = is_refusal(&error, &Error::Changed(String::new()));
            let is_taken = [Error::KeyUndecided("".into()), Error::KeyExpired]
                .iter()
                .any(|kind| is_refusal(&error, kind));
            (renewals, changes) = (renewals + 1, changes + u32::from(is_changed));
            let may_renew = (is_taken || is_changed)
                && renewals <= KEY_RENEWALS
                && changes <= KEY_RENEWALS_AFTER_CHANGE;
            if !(may_renew && previewed.is_some_and(|key| key.names_coin())) {
                return Err(with_doubt(error, &self.advice(previewed)));
            }
            previewed = new_key(client, path, body)
                .map_err(|cause| if is_changed { error } else { cause })?;
        }
    }

    /// What to do about an order that may have been placed.
    fn advice(&self, previewed: Option<PreviewKey>) -> String {
        match (&self.key, previewed) {
            (Some(_), _) => "repeat it with the same --key".into(),
            (None, Some(key)) => {
                format!("see `kestrel history`, or repeat it with --yes --key {key}")
            }
            (None, None) => "see `kestrel history` before you repeat it".into(),
        }
    }

    /// Shows a trade's preview, and gives it back once the trader has agreed. An order with a key may be a
    /// repeat, so it gets only the warnings and keeps to no preview.
    pub fn review<P>(
        &self,
        preview: anyhow::Result<P>,
        describe: impl Fn(&P) -> String,
        advice: impl Fn(&P) -> &Advice,
    ) -> anyhow::Result<Option<P>> {
        self.review_as(Priced::Yes, preview, describe, advice)
    }

    fn review_as<P>(
        &self,
        priced: Priced,
        preview: anyhow::Result<P>,
        describe: impl Fn(&P) -> String,
        advice: impl Fn(&P) -> &Advice,
    ) -> anyhow::Result<Option<P>> {
        let is_guarded = priced == Priced::Yes && self.guards_price();
        let is_unattended = priced == Priced::Yes && self.yes && self.fee_rate.is_none();
        match preview {
            Ok(preview) if is_guarded && advice(&preview).far_price => {
                eprint!("{}", describe(&preview));
                bail!(
                    "nothing was signed, because the price is far from the market's. --for is the base \
                     coin for the whole amount; if you mean this price, add --allow-far-price"
                );
            }
            Ok(preview) if is_guarded && advice(&preview).provisional => {
                eprint!("{}", describe(&preview));
                bail!(
                    "nothing was signed, because the node has yet to get the recent swaps, with which \
                     it checks the price; order again, or add --allow-far-price"
                );
            }
            Ok(preview) if is_unattended && advice(&preview).underpays => {
                eprint!("{}", describe(&preview));
                bail!(
                    "nothing was signed, because the fee is too low to be mined; give --fee-rate"
                );
            }
            // Whatever stopped the preview may have passed when the order arrives, with its price unchecked.
            Err(error) if is_guarded && !is_refusal(&error, &Error::AlreadyPlaced(0)) => {
                return Err(match self.key {
                    Some(_) => with_doubt(error, &self.advice(None)),
                    None => error,
                });
            }
            _ => {}
        }
        if self.key.is_some() {
            eprint!("{}", preview.map_or(String::new(), |preview| warnings(advice(&preview))));
            return Ok(None);
        }
        let preview = preview?;
        confirm(&describe(&preview), self.yes)?;
        Ok(Some(preview))
    }
}

/// The key of a new preview of an order.
fn new_key(
    client: &Client,
    path: &str,
    order: &impl Serialize,
) -> anyhow::Result<Option<PreviewKey>> {
    let mut order = serde_json::to_value(order)?;
    order["dry_run"] = true.into();
    let mut preview: serde_json::Value = client.post(path, &order)?;
    Ok(serde_json::from_value(preview["key"].take())?)
}

/// Adds `advice` to an order's error, unless that is a clear refusal.
pub fn with_doubt(error: anyhow::Error, advice: &str) -> anyhow::Error {
    match error.downcast_ref().is_none_or(ApiError::may_hide_order) {
        false => error,
        true => error.context(format!("the order may have been placed, so {advice}")),
    }
}

/// Shows what would be signed, and asks for consent unless `yes` has given it.
pub fn confirm(preview: &str, yes: bool) -> anyhow::Result<()> {
    eprint!("{preview}");
    if yes {
        return Ok(());
    }
    if !stdin().is_terminal() {
        bail!("nothing was signed; add --yes to sign without a terminal");
    }
    eprint!("Sign this? [y/N] ");
    stderr().flush()?;
    let mut answer = String::new();
    stdin().read_line(&mut answer)?;
    ensure!(matches!(answer.trim().to_lowercase().as_str(), "y" | "yes"), "nothing was signed");
    Ok(())
}

pub fn is_refusal(error: &anyhow::Error, kind: &Error) -> bool {
    error.downcast_ref().is_some_and(|refusal: &ApiError| refusal.has_code(kind.code()))
}

/// Prints an order's outcome. The command succeeds even if it can't, or a script would order again.
pub fn show_placed<T: Serialize>(context: &Context, placed: &T, text: impl FnOnce(&T) -> String) {
    if let Err(error) = context.show(placed, text) {
        let _ = writeln!(stderr(), "the order is placed; see `kestrel history` ({error:#})");
    }
}

/// Makes a call that signs. A locked wallet is unlocked for just that call.
pub fn unlocked<T>(client: &Client, call: impl Fn() -> anyhow::Result<T>) -> anyhow::Result<T> {
    // Another command may unlock the wallet meanwhile, and lock it again in the middle of this call.
    let Info { locked, held, locks_at, .. } = client.get("/v1/wallet", &[])?;
    let is_soon = |at| UNIX_EPOCH + Duration::from_secs(at) < SystemTime::now() + ORDER_TIME;
    let may_lock = held || locks_at.is_some_and(is_soon);
    let unlocks_first = (locked && secret::is_passphrase_set()) || (may_lock && secret::can_ask());
    if !unlocks_first {
        match call() {
            Err(error) if is_refusal(&error, &Error::Locked) => {}
            result => return result,
        }
    }
    with_passphrase(client, call)
}

/// Asks for the passphrase, and unlocks the wallet for just this call.
pub fn with_passphrase<T>(
    client: &Client,
    call: impl Fn() -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let (passphrase, holder) = (secret::passphrase("Passphrase: ")?, Some(getrandom::u64()?));
    let unlock = Unlock { passphrase, seconds: Some(UNLOCK_S), holder };
    client.post::<Info>("/v1/wallet/unlock", &unlock)?;
    let result = call();
    // The order's outcome matters more, and the timer locks the wallet anyway.
    let _ = client.post::<Info>("/v1/wallet/lock", &Lock { holder });
    result
}

fn describe(preview: &Preview) -> String {
    let fee =
        format!("{} ({} units a virtual byte)", preview.fee.named(Asset::COIN), preview.fee_rate);
    let lines = text::table([
        ("tokens", Some(text::change(Some(preview.tokens), Asset::TOKEN))),
        ("coin", Some(text::change(Some(preview.coin), Asset::COIN))),
        ("price", unit_price(&preview.advice)),
        ("fee", Some(fee)),
        ("fees in all", preview.total_fee.map(|it| it.named(Asset::COIN))),
        ("to", preview.to.clone()),
    ]);
    let (payees, warnings) = (text::payees(&preview.payees), warnings(&preview.advice));
    format!("Preview, checked at {}\n{payees}{lines}{warnings}", text::block(preview.block))
}

pub fn unit_price(advice: &Advice) -> Option<String> {
    advice.unit_price.map(|price| format!("{} coin per KST", kestrel_market::coins_each(price)))
}

pub fn warnings(advice: &Advice) -> String {
    advice.warnings.iter().map(|warning| format!("{warning}\n")).collect()
}
