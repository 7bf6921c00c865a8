# fourth-drop-ends-round: a fourth drop of the node's line costs a slow provider its say

- **State:** open
- **Test:** `crates/protocol/tests/rules/outages.rs::a_fourth_drop_of_the_line_costs_no_provider_its_say`
- **Found by:** a model that read the limits of the promises

A node starts beside two stale providers and an honest one that takes 7 s to dial. Its line drops four times, 5 s apart. It then reads `synced` on the stale tip until the honest provider answers. This was not run on real processes.

**Cause.** A round begins again at most three times, because [a peer can feign a drop](../own-outage.md) and could otherwise hold a node for as long as one provider is down. The 30 s for which a node believes a firewall have the same reason.

**Left to try.** Count a drop against the limit only if a single peer's connection showed it. A drop that ends several connections at once, or that the system reports, is beyond one liar.

## Second reading

Nothing shows that a fix is impossible. A drop that the system reports is safe to believe. Several connections that end at once are not, since one liar can run several relays, and liars can act together.
