//! `kestrel providers`: each provider's tip, its standing and the reason.

use kestrel_node::api::{ProviderEntry, ProvidersReply};

use crate::cli::{Context, table};

/// The end of a block's hash tells blocks apart; its start is mostly zeros.
const SHORT_HASH: usize = 8;

pub fn run(context: &Context) -> anyhow::Result<()> {
    context.show(&context.client()?.get("/v1/providers", &[])?, describe)
}

fn describe(reply: &ProvidersReply) -> String {
    let heading = ["PROVIDER", "TIP", "HEARD", "STANDING", "REASON"].map(String::from);
    let rows = table(std::iter::once(heading).chain(reply.providers.iter().map(row)));
    let ProvidersReply { condition, block, roster, .. } = reply;
    format!("{condition}\nblock {} ({}), roster {roster}\n\n{rows}", block.height, block.hash)
}

fn row(provider: &ProviderEntry) -> [String; 5] {
    let tip = provider.tip.map_or("unknown".into(), |tip| {
        let hash = tip.hash.to_string();
        format!("{} ..{}", tip.height, &hash[hash.len() - SHORT_HASH..])
    });
    let heard = provider.heard_ms_ago.map_or("never".into(), |ms| format!("{} s ago", ms / 1_000));

    let mut notes = vec![provider.reason.clone()];
    let fork =
        provider.fork_height.filter(|shared| provider.tip.is_some_and(|tip| tip.height > *shared));
    notes.extend(fork.map(|shared| format!("on a fork after block {shared}")));
    notes.extend(
        provider
            .dissents
            .iter()
            .map(|block| format!("says that block {} is invalid", block.height)),
    );
    let lapsed = provider.blame.as_ref().filter(|blame| blame.reason != provider.reason);
    notes.extend(lapsed.map(|blame| format!("earlier it {}", blame.reason)));
    [
        provider.name.clone(),
        tip,
        heard,
        match provider.checking {
            true => "checking".into(),
            false => format!("{:?}", provider.standing).to_lowercase(),
        },
        notes.join("; "),
    ]
}
