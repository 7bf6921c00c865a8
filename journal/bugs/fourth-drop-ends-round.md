# fourth-drop-ends-round: a fourth drop of the node's line costs a slow provider its say

- **State:** open
- **Test:** `crates/protocol/tests/rules/outages.rs::no_number_of_drops_that_the_system_reports_costs_a_provider_its_say`, `crates/protocol/tests/rules/outages.rs::a_fourth_drop_of_the_line_costs_no_provider_its_say`
- **Found by:** a model that read the limits of the promises

A node starts beside two stale providers and an honest one that takes 7 s to dial. Its line drops four times, 5 s apart. It then reads `synced` on the stale tip until the honest provider answers. This was not run on real processes.

**Cause.** A round begins again at most three times, because [a peer can feign a drop](../own-outage.md) and could otherwise hold a node for as long as one provider is down. The 30 s for which a node believes a firewall have the same reason.

**Fixed.** A drop that the system reports always begins the round again, and both limits start afresh.

**What remains** is drops that show only as errors on connections, and the second test is its expected failure. In one world the line drops every 5 s, and the missing provider is honest and takes 7 s to dial.
In the other the line is sound, the providers that answered are honest, and the missing one is a liar that has every connection to itself and to its relays end as unreachable. The node has the same bytes, and one liar must not stop it. So some count must end the wait, as some time must in [K9](K9.md).

| Option | Why it fails |
|---|---|
| Believe a drop that ends several connections at once | One liar can run several relays, and liars can act together. The node need have no open connection to an honest host |
| Test the line at each such error | The node does. A short drop is over by then |
| A higher count | It only moves the line, and one liar then delays every start for longer |

## Left to try

A second reader refuted that argument, since the node chooses which connections it has. While a round waits, it could keep and ping its connection to every provider that has answered, and count no drop that ends them all.
If all of those feign one, no honest provider has answered, and the node may stay unsynced. Each visit would then last up to 10 s while any provider is missing, which adds to the providers' load in a storm of starts. That has not been built or measured.
