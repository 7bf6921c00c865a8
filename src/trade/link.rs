//! `kestrel link`: a payment link and its QR code.

use kestrel_wallet::api::{LinkRequest, PaymentLink, Units};

use super::text;
use crate::cli::{Client, Context};

#[derive(clap::Args)]
pub struct Args {
    /// An address from `kestrel receive`, or a payment link to read
    address: String,
    /// Whole tokens or coins, such as 250 or 0.015
    amount: Option<String>,
    /// Your name, for the payer to see
    #[arg(long, value_name = "TEXT")]
    name: Option<String>,
    /// What the payment is for
    #[arg(long, value_name = "TEXT")]
    message: Option<String>,
    /// Also draw the link's QR code
    #[arg(long)]
    qr: bool,
}

pub fn run(args: Args, context: &Context) -> anyhow::Result<()> {
    let client = context.client()?;
    let asset = read(&client, &args.address)?.asset.asset();
    let amount = args.amount.map(|amount| Units::parse(&amount, asset)).transpose()?;
    let request = LinkRequest { to: args.address, amount, label: args.name, message: args.message };
    context.show(&client.post("/v1/wallet/link", &request)?, |link: &PaymentLink| {
        let parts = text::table([
            ("to", Some(link.address.clone())),
            ("amount", link.amount.map(|amount| amount.named(asset))),
        ]);
        let code = match &link.qr {
            _ if !args.qr => String::new(),
            Some(rows) => draw(rows),
            None => "This link is too long for a QR code.".into(),
        };
        format!("{}\n{parts}{}{code}", link.link, claims(link))
    })
}

/// Has the node read an address or a link.
pub(super) fn read(client: &Client, to: &str) -> anyhow::Result<PaymentLink> {
    client.post("/v1/wallet/link", &LinkRequest { to: to.into(), ..LinkRequest::default() })
}

/// What a link says of itself, which anyone can have written.
pub(super) fn claims(link: &PaymentLink) -> String {
    let quoted = |text: &Option<String>| text.as_ref().map(|it| format!("\"{it}\", says the link"));
    text::table([("payee", quoted(&link.label)), ("for", quoted(&link.message))])
}

/// Two rows to a line, black on white whatever the terminal's colours, since many scanners need that.
pub fn draw(rows: &[String]) -> String {
    let line = |pair: &[String]| {
        let is_dark =
            |row: usize, x: usize| pair.get(row).is_some_and(|it| it.as_bytes()[x] == b'1');
        let cell =
            |x| [' ', '▀', '▄', '█'][usize::from(is_dark(0, x)) + 2 * usize::from(is_dark(1, x))];
        format!("\x1b[30;107m{}\x1b[0m\n", String::from_iter((0..rows.len()).map(cell)))
    };
    rows.chunks(2).map(line).collect()
}
