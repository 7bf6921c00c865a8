# fourth-drop-ends-round: a fourth drop of the node's line costs a slow provider its say

- **State:** no fix possible
- **Test:** `crates/protocol/tests/rules/outages.rs::no_number_of_drops_that_the_system_reports_costs_a_provider_its_say`, `crates/protocol/tests/rules/outages.rs::a_fourth_drop_of_the_line_costs_no_provider_its_say`, `crates/protocol/tests/rules/outages.rs::a_provider_that_hangs_up_before_each_drop_cuts_the_wait_short_only_from_the_fourth`
- **Found by:** a model that read the limits of the promises

A node starts beside two stale providers and an honest one that takes 7 s to dial. Its line drops four times, 5 s apart. It then reads `synced` on the stale tip until the honest provider answers.

**Cause.** A round begins again at most three times, because [a peer can feign a drop](../own-outage.md) and could otherwise hold a node for as long as one provider is down. The 30 s for which a node believes a firewall have the same reason.

**Fixed.** A drop that the system reports always begins the round again, and both limits start afresh.

A second reader found the cure for drops that show only as errors on connections. When a round that has seen a drop begins for the last time, it calls every provider and keeps those visits.
If a connection to each that has answered then ends for a local reason, the drop counts as reported. If all of them feign it, no honest provider has answered, and the node may stay unsynced.

**Cost.** Such a round makes one more visit to each provider, of up to 10 s. No other round changes, so a storm of starts pays nothing. A line that keeps dropping within 10 s keeps its node unsynced while a provider hangs.

**What remains** is a drop that finds one of those connections gone, or leaves it open. The third test is of that limit. In one world a liar hangs up just before a true drop, and the missing provider is honest.
In the other an honest provider sheds its visitor, and liars feign the drop. The node has the same bytes, and liars must not stop it. The 30 s for a firewall remain too.

| Option | Why it fails |
|---|---|
| Believe a drop that ends several connections at once | One liar can run several relays, and liars can act together. The node need have no open connection to an honest host |
| Test the line at each such error | The node does. A short drop is over by then |
| A higher count | It only moves the line, and one liar then delays every start for longer |
| Keep and ping the visits of every round | Each visit of a storm of starts would last 10 s while any provider is down, and hosts take no pings from visitors |

**Verdict.** A reader who wrote none of the new rule upheld what remains, over both transports. To call the provider again does not help, since a liar hangs up again. Datagrams show no drop at all.
The node corrects itself when the slow provider answers, which the test now asserts. Promise 2 states the limit.
