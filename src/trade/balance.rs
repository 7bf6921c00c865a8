//! `kestrel balance`: the wallet's holdings, or the tokens at any addresses.

use kestrel_node::api::ConfirmedBalances;
use kestrel_wallet::Asset;
use kestrel_wallet::api::{Balance, Sweeping, Units};

use super::text;
use crate::cli::{Context, uncertified_line, waiting_line};

#[derive(clap::Args)]
pub struct Args {
    /// Token addresses to look up, in place of the wallet
    addresses: Vec<String>,
}

pub fn run(Args { addresses }: Args, context: &Context) -> anyhow::Result<()> {
    let client = context.client()?;
    if addresses.is_empty() {
        return context.show(&client.get("/v1/wallet/balance", &[])?, describe);
    }
    let query: Vec<_> = addresses.iter().map(|address| ("address", address.as_str())).collect();
    context.show(&client.get("/v1/balances", &query)?, |ConfirmedBalances { figures, .. }| {
        let line = |(address, tokens): (&String, &kestrel_ledger::Tokens)| {
            format!("{address}  {}\n", Units::from(tokens.0).named(Asset::TOKEN))
        };
        format!(
            "{}at {}{}",
            figures.balances.iter().map(line).collect::<String>(),
            text::block(figures.block.into()),
            uncertified_line(figures.block.into(), figures.certified.map(Into::into)),
        )
    })
}

fn describe(balance: &Balance) -> String {
    let Balance { block, tokens, coin, offer_reserves, outside_ring, not_counted, .. } = balance;
    let some = |units: Units| Some(units).filter(|units| units.0 != 0);
    let part = |units, asset, note: &str| some(units).map(|units| units.named(asset) + note);
    let token = Asset::TOKEN;
    let waits = match coin.total {
        None => ", free once the search of the chain has found them",
        Some(_) => ", free after the next block, or once the search has caught up",
    };
    let swaps = |can: Units, spendable, asset| match can == spendable {
        true => String::new(),
        false => format!("; a swap can use {}", can.named(asset)),
    };
    let token_parts = text::table([
        ("pending", some(tokens.pending).map(|units| text::change(Some(units), token))),
        (
            "spendable",
            Some(tokens.spendable.named(token) + &swaps(tokens.swappable, tokens.spendable, token)),
        ),
        ("waiting", part(tokens.waiting, token, waits)),
        ("offered", part(tokens.offered, token, "")),
        (
            "detached",
            part(tokens.detached, token, ", spent as plain coin; `kestrel reattach` recovers them"),
        ),
        ("maturing", part(tokens.maturing, token, ", spendable 100 blocks after their recovery")),
        ("pruned", part(tokens.pruned, token, ", spendable once a provider has their blocks")),
    ]);
    let reserved = some(*offer_reserves).map_or_else(String::new, |units| {
        format!(", of which offers hold {} for their cancellations", units.named(Asset::COIN))
    });
    let coin_parts = text::table([
        ("pending", some(coin.pending).map(|units| text::change(Some(units), Asset::COIN))),
        (
            "spendable",
            Some(
                coin.spendable.named(Asset::COIN)
                    + &swaps(coin.swappable, coin.spendable, Asset::COIN),
            ),
        ),
        ("waiting", part(coin.waiting, Asset::COIN, waits)),
        ("with KST", part(coin.with_tokens, Asset::COIN, &reserved)),
        (
            "maturing",
            part(coin.maturing, Asset::COIN, ", which full nodes don't let you spend yet"),
        ),
    ]);
    let coin_total = match coin.total {
        Some(total) => format!("{} at {}", total.named(Asset::COIN), text::block(coin.block)),
        None => format!("Base coin: unknown. {}", coin.unknown.as_deref().unwrap_or_default()),
    };
    let found = coin.found_at.filter(|&at| coin.total.is_none() || at != coin.block);
    let found = found.map_or_else(String::new, |at| {
        let (found, at) = (coin.found.named(Asset::COIN), text::block(at));
        format!("\nFound so far, which is no sure total: {found} at {at}")
    });
    let uncertified = uncertified_line(*block, balance.certified);
    let waiting = waiting_line(&balance.waiting_for);
    let unheard = match coin.unheard_providers {
        1.. if coin.total.is_some() => format!(
            "\nThis total is sure without the word of {} of the providers{}.",
            coin.unheard_providers,
            if balance.unheard.is_empty() {
                String::new()
            } else {
                format!(" ({})", balance.unheard.join(", "))
            },
        ),
        _ => String::new(),
    };
    let migration = (*outside_ring > 0).then(|| {
        format!("{outside_ring} outputs are on addresses outside the wallet's range; `kestrel wallet migrate` moves them.\n")
    });
    let deposits = balance.deposits.map_or_else(String::new, |held| {
        let coin = held.coin.map_or("unknown base coin".into(), |it| it.named(Asset::COIN));
        let tokens = held.tokens.named(Asset::TOKEN);
        match held.sweeping {
            Sweeping { tokens: Units(0), coin: Units(0) } => format!(
                "Deposit addresses also hold {tokens} and {coin}; `kestrel deposits sweep` moves that in.\n"
            ),
            swept => format!(
                "Deposit addresses hold {tokens} and {coin}. An unmined sweep moves {} and {} of that, which the lines above count already.\n",
                swept.tokens.named(Asset::TOKEN),
                swept.coin.named(Asset::COIN)
            ),
        }
    });
    format!(
        "{} at {}{uncertified}\n{token_parts}{coin_total}{waiting}{unheard}{found}\n{coin_parts}{deposits}{}{}",
        tokens.total.named(Asset::TOKEN),
        text::block(*block),
        migration.unwrap_or_default(),
        not_counted.as_ref().map(|what| format!("{what}\n")).unwrap_or_default(),
    )
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn at(height: u32) -> serde_json::Value {
        json!({ "height": height, "hash": "00".repeat(32) })
    }

    fn described(unheard: u32, certified: Option<u32>) -> String {
        describe(&serde_json::from_value(reply(unheard, certified)).unwrap())
    }

    fn reply(unheard: u32, certified: Option<u32>) -> serde_json::Value {
        let block = at(9);
        let mut figures = json!({ "block": block, "unheard_providers": unheard });
        let lines = "total pending spendable swappable waiting with_tokens maturing offered detached pruned";
        lines.split(' ').for_each(|line| figures[line] = "0".into());
        json!({
            "block": block, "tokens": figures, "coin": figures, "offer_reserves": "0",
            "outside_ring": 0, "counted_from": 1, "waiting_for": [], "certified": certified.map(at)
        })
    }

    #[test]
    fn what_has_been_found_is_shown_only_beside_an_older_total() {
        let is_shown = |height| {
            let mut balance = reply(0, Some(9));
            balance["coin"]["found_at"] = at(height);
            describe(&serde_json::from_value(balance).unwrap()).contains("Found so far")
        };
        assert_eq!([9, 12].map(is_shown), [false, true]);
    }

    #[test]
    fn a_total_counts_the_unheard_providers_and_claims_no_voucher() {
        assert_eq!(
            [0, 2].map(|unheard| described(unheard, Some(9)).contains("without the word of 2")),
            [false, true]
        );
        // They may be proved to lie, or the wallet may have read the blocks.
        assert!(!described(2, Some(9)).contains("monitors"));
    }

    #[test]
    fn a_balance_is_marked_unless_its_own_block_is_certified() {
        let is_marked = |certified| described(0, certified).contains("not certified");
        assert_eq!([Some(9), Some(8), None].map(is_marked), [false, true, true]);
    }
}
