//! `kestrel access`: API tokens that can only read, receive or trade.

use kestrel_node::api::{Bounds, Grant, IssuedToken, Scope, ScopedTokens};
use kestrel_wallet::Asset;
use kestrel_wallet::api::Units;
use serde_json::json;

use crate::cli::{Context, table};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print a new token that reads balances, the history, deposits, metrics and the market
    Read { name: String },
    /// Print a new token that gives out addresses and reads deposits
    Receive { name: String },
    /// Print a new token that reads, and trades within two prices
    Trade {
        name: String,
        #[command(flatten)]
        terms: Terms,
    },
    /// Show the tokens' names, and what each can do
    List,
    /// End a token, such as a paired phone's. Its open orders stay
    Revoke { name: String },
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("prices").required(true).multiple(true))]
pub struct Terms {
    /// The most base coin that it may pay for one KST. Without this it can't buy
    #[arg(long, value_name = "COIN", group = "prices", value_parser = coin)]
    buy_at_most: Option<Units>,
    /// The least that it may take for one, which can't be lower. Without this it can't sell
    #[arg(long, value_name = "COIN", group = "prices", value_parser = coin)]
    sell_at_least: Option<Units>,
    /// Those prices are for this many KST
    #[arg(long, value_name = "TOKENS", value_parser = |text: &str| Units::parse(text, Asset::TOKEN))]
    per: Option<Units>,
    /// It places nothing new while the last 24 hours' trades have cost this much base coin in fees
    #[arg(long, value_name = "COIN", value_parser = coin)]
    daily_fees: Units,
}

impl From<Terms> for Bounds {
    fn from(Terms { buy_at_most, sell_at_least, per, daily_fees }: Terms) -> Self {
        Self { buy_at_most, sell_at_least, per, daily_fees }
    }
}

fn coin(text: &str) -> Result<Units, kestrel_wallet::Error> {
    Units::parse(text, Asset::COIN)
}

pub fn run(command: Command, context: &Context) -> anyhow::Result<()> {
    let client = context.client()?;
    let (name, scope, bounds) = match command {
        Command::Read { name } => (name, Scope::Read, None),
        Command::Receive { name } => (name, Scope::Receive, None),
        Command::Trade { name, terms } => (name, Scope::Trade, Some(terms.into())),
        Command::List => return context.show(&client.get("/v1/tokens", &[])?, describe),
        Command::Revoke { name } => {
            let left = client.post("/v1/tokens/revoke", &json!({ "name": name }))?;
            let said = |left: &ScopedTokens| match left.tokens.is_empty() {
                true => format!("The token {name} is revoked. No scoped token is left."),
                false => {
                    format!("The token {name} is revoked. These are left:\n{}", describe(left))
                }
            };
            return context.show(&left, said);
        }
    };
    let issued: IssuedToken = client.post("/v1/tokens", &Grant { name, scope, bounds })?;
    context.show(&issued, |issued| issued.token.clone())
}

fn describe(ScopedTokens { tokens }: &ScopedTokens) -> String {
    let terms = |bounds: Bounds| {
        let per = bounds.per.unwrap_or(Units(1)).named(Asset::TOKEN);
        let prices =
            [("buys", "at most", bounds.buy_at_most), ("sells", "at least", bounds.sell_at_least)];
        let prices = prices.into_iter().filter_map(|(verb, bound, price)| {
            Some(format!("{verb} {per} for {bound} {}, ", price?.named(Asset::COIN)))
        });
        format!(
            "{}{} of fees a day",
            String::from_iter(prices),
            bounds.daily_fees.named(Asset::COIN)
        )
    };
    let row = |it: &Grant| {
        [it.name.clone(), it.scope.to_string(), it.bounds.map(terms).unwrap_or_default()]
    };
    if tokens.is_empty() {
        "There is no scoped token.".into()
    } else {
        table(tokens.iter().map(row))
    }
}
