# stale-provider-verifies-withdrawn-release: one stale provider got a withdrawn release called good

- **State:** fixed
- **Test:** `tests/operator/downloads.rs::a_minority_that_missed_a_withdrawal_gets_no_release_called_good`, `crates/provider/tests/together/roster.rs::a_poll_for_notices_tells_providers_with_a_later_wire_from_silent_ones`
- **Found by:** a model that tried to break a fix

A node reached one provider of three, which had missed the withdrawal. `release verify` said `Good`, with no warning. It did so on a synced node too, since a provider gets its blocks from its own full node.

**Cause.** [One provider's answer](synced-node-verifies-withdrawn-release.md) counted as having heard the notices.

**Fix.** The command refuses unless most of the roster answers, so it hears of any withdrawal that half of the roster has and will show. It warns unless all answer.
A provider that says that it speaks a later wire counts towards that majority. Otherwise one that upgrades late would bar the very upgrade that the node needs.

**Cost.** While half of the providers are out of reach, a package can be checked only with OpenSSH.

**What can't be closed** is [as before](unheard-withdrawal-verifies.md): if none that answers shows the withdrawal, the node has the same bytes as if there were none. That includes one stale provider beside enough that claim a later wire, which gives `Good` with the warning. To require every answer would let one dead or lying provider bar every upgrade.
