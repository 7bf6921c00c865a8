//! `kestrel page`: the link that opens the node's web page.

use anyhow::Context as _;
use serde_json::json;

use crate::cli::Context;

pub fn run(context: &Context) -> anyhow::Result<()> {
    let client = context.client()?;
    client.get::<serde_json::Value>("/v1/status", &[])?;
    let link = client.page_link().context("cannot read api.token in the node's data folder")?;
    if !context.json {
        eprintln!("Open this in a browser. It gives access to the wallet, so keep it to yourself.");
    }
    context.show(&json!({ "link": link }), |_| link.clone())
}
