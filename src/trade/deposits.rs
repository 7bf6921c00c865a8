//! `kestrel deposits`: a desk's lasting addresses, and what has been paid to them.

use kestrel_wallet::api::{
    DepositAddresses, DepositRow, Deposits, NewCustomer, NewCustomers, OpenDeposits,
};

use super::order::Consent;
use super::text;
use super::wallet::Waiting;
use crate::cli::{Context, table};

const PAGE: &str = "10000";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make deposit addresses for this many customers, and search the chain for them
    Open {
        /// Up to 200000. It can be raised later, for another search
        count: u32,
        #[command(flatten)]
        waiting: Waiting,
    },
    /// Give a customer a KST address and a base-coin address for good
    Address {
        /// The customer's number, which always gives the same addresses [default: the next unused one]
        #[arg(long)]
        index: Option<u32>,
        /// Label the addresses, for example with a name
        #[arg(long, value_name = "TEXT")]
        label: Option<String>,
        /// Tell a restored, copied or watch-only wallet the first index that no other copy has given out
        #[arg(long, value_name = "INDEX")]
        resume_from: Option<u32>,
    },
    /// Show each deposit with its state, oldest first
    List {
        /// Show only what has changed since an earlier list printed this
        #[arg(long, value_name = "CURSOR")]
        after: Option<String>,
    },
    /// Move final deposits into the balance
    Sweep(Consent),
}

pub fn run(command: Command, context: &Context) -> anyhow::Result<()> {
    let client = context.client()?;
    match command {
        Command::Open { count, waiting } => {
            let info = client.post("/v1/wallet/deposits/open", &OpenDeposits { count })?;
            context.show(&waiting.search(&client, info)?, |_| {
                format!(
                    "The wallet has deposit addresses for {count} customers. Keep that number with \
                     its words: after a restore from those, run `kestrel deposits open {count}` again."
                )
            })
        }
        Command::Address { index, label, resume_from } => {
            let request =
                NewCustomers { customers: vec![NewCustomer { index, label }], resume_from };
            let given: DepositAddresses = client.post("/v1/wallet/deposits/addresses", &request)?;
            let customer = given.customers.first();
            let customer = customer.ok_or_else(|| anyhow::anyhow!("the node gave no address"))?;
            context.show(customer, |it| {
                let (index, token, coin) = (it.index, &it.token_address, &it.coin_address);
                format!("index      {index}\nKST        {token}\nbase coin  {coin}")
            })
        }
        Command::List { after } => {
            let page = |after: &str| {
                client.get::<Deposits>("/v1/wallet/deposits", &[("after", after), ("limit", PAGE)])
            };
            let mut all = page(after.as_deref().unwrap_or("0"))?;
            while all.more {
                let mut next = page(&all.cursor)?;
                next.deposits.splice(..0, all.deposits);
                all = Deposits { restarted: all.restarted || next.restarted, ..next };
            }
            context.show(&all, describe)
        }
        Command::Sweep(consent) => consent.place(context, "/v1/wallet/deposits/sweep", |it| it),
    }
}

fn describe(feed: &Deposits) -> String {
    let row = |row: &DepositRow| {
        let index = if row.deposit_address { row.index.to_string() } else { "-".into() };
        [
            index,
            row.state.to_string(),
            row.deposit.outpoint.to_string(),
            text::deposit(&row.deposit),
        ]
    };
    let heading = ["index", "state", "output", "deposit"].map(String::from);
    let rows = match feed.deposits.is_empty() {
        true => "No deposit is new.".into(),
        false => table([heading].into_iter().chain(feed.deposits.iter().map(row))),
    };
    let restarted = "That cursor is not from this wallet as it is now, so the list begins again.\n";
    format!(
        "{}{rows}\n{}For later changes: --after {}",
        if feed.restarted { restarted } else { "" },
        feed.incomplete.as_ref().map(|why| format!("{why}\n")).unwrap_or_default(),
        feed.cursor
    )
}
