//! `kestrel offer`: the book, and taking, changing and cancelling offers.

use std::path::Path;

use anyhow::Context as _;
use kestrel_market::Offer;
use kestrel_market::api::{Resume, Resumed, Withdrawn};
use kestrel_wallet::api::{Activity, Options, Sell, State, Take};

use super::history::Amend;
use super::order::Consent;
use super::secret::read_text;
use crate::cli::Context;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show who is selling and buying, best first
    List(super::book::Args),
    /// Buy all of an offer
    Take {
        /// The offer's text (kstoffer1...), a file that holds it, or `-` for standard input
        #[arg(required = true)]
        offer: Vec<String>,
        #[command(flatten)]
        consent: Consent,
    },
    /// Withdraw one of this wallet's offers, with a transaction, a live quote, for free, or all that is left of a limit order
    Cancel(Amend),
    /// Cancel every standing offer, and print the transactions for any full node to send. It works while the node is unsynced
    CancelAll(super::cancel_all::Args),
    /// Cancel a standing offer, and offer the same tokens again at its price. That gives an offer from before 0.5.0 a reserve for its cancellation
    #[command(mut_arg("key", |arg| arg.hide(true).conflicts_with("id")))]
    Remake {
        /// The offer's id in `kestrel history`
        id: u64,
        /// List at its price even if the other side of the book has a better one
        #[arg(long)]
        allow_crossing: bool,
        #[command(flatten)]
        consent: Consent,
    },
    /// Change a live quote in one step. A swap that is under way completes at the old price
    Change(super::market::Change),
    /// Replace this wallet's ladder of up to 64 live quotes in one step
    Ladder(super::ladder::Args),
    /// List the live quotes again that a restart has paused
    Resume {
        /// Only the quote with this number in the history
        id: Option<u64>,
        /// List at this price even if the other side of the book has a better one
        #[arg(long)]
        allow_crossing: bool,
    },
    /// End all of this wallet's live quotes, for free
    WithdrawAll,
}

pub fn run(command: Command, context: &Context) -> anyhow::Result<()> {
    match command {
        Command::List(args) => super::book::run(&args, context),
        Command::Take { offer, consent } => {
            // A text that mail has broken into lines arrives as several arguments.
            let offer = offer.join(" ");
            let is_file = offer == "-" || Path::new(&offer).exists();
            let offer = if is_file { read_text(offer.as_ref())?.to_string() } else { offer };
            consent.trade(context, "/v1/wallet/take", |Options { fee_rate, dry_run, agreed }| {
                Take { offer: offer.clone(), fee_rate, dry_run, agreed }
            })
        }
        Command::Cancel(amend) => amend.run("cancel", context),
        Command::CancelAll(args) => super::cancel_all::run(args, context),
        Command::Remake { id, allow_crossing, consent } => {
            remake(id, allow_crossing, &consent, context)
        }
        Command::Change(change) => change.run(context),
        Command::Ladder(ladder) => ladder.run(context),
        Command::Resume { id: Some(id), allow_crossing } => {
            let item = context
                .client()?
                .post(&format!("/v1/market/quotes/{id}/resume"), &Resume { allow_crossing })?;
            context.show(&item, super::text::item)
        }
        Command::Resume { id: None, allow_crossing } => {
            let resumed =
                context.client()?.post("/v1/market/quotes/resume", &Resume { allow_crossing })?;
            context.show(&resumed, |Resumed { items }| match items.is_empty() {
                true => "No live quote was waiting to be resumed.".into(),
                false => items.iter().map(super::text::item).collect(),
            })
        }
        Command::WithdrawAll => {
            let withdrawn = context.client()?.post("/v1/market/quotes/withdraw", &())?;
            context.show(&withdrawn, |Withdrawn { items }| match items.is_empty() {
                true => "No live quote was open.".into(),
                false => items.iter().map(super::text::item).collect(),
            })
        }
    }
}

/// It needs no key. A repeat goes on where this stopped, and the cancellation's tokens fund only one offer.
fn remake(
    id: u64,
    allow_crossing: bool,
    consent: &Consent,
    context: &Context,
) -> anyhow::Result<()> {
    let path = format!("/v1/wallet/history/{id}");
    let item: Activity = context.client()?.get(&path, &[])?;
    let text = item.offer.and_then(|offer| offer.text);
    let old: Offer =
        text.with_context(|| format!("item {id} is no offer with a known price"))?.parse()?;
    if !matches!(item.state, State::Cancelling | State::Cancelled) {
        eprintln!("This cancels the offer. A second order then offers its tokens again.");
        consent.place(context, &format!("{path}/cancel"), |options| options)?;
        if consent.dry_run {
            return Ok(());
        }
    }
    let sell = |Options { fee_rate, dry_run, agreed }| Sell {
        tokens: old.tokens.0.into(),
        price: old.price.into(),
        seconds: None,
        replaces: Some(id),
        allow_crossing,
        fee_rate,
        dry_run,
        agreed,
    };
    consent.trade(context, "/v1/wallet/sell", sell).with_context(|| {
        format!("this has not made the new offer, and `kestrel offer remake {id}` tries that again")
    })
}
