# down-provider-delays-every-wake: with one provider down, each start and wake waits 45 s for its base-coin total

- **State:** fixed
- **Test:** `lab/model/tests/bad_days.rs::a_provider_that_has_long_been_down_holds_no_balance_for_long`
- **Found by:** a model that measured bad days

A node that wakes can't tell a provider that is down from a slow one that may be the only honest one, so it times the outage anew. One that hangs also holds the start's round for 8 to 10 s.
No figure was wrong.

[Monitors](../monitors.md) now time each outage once, for all nodes. A network whose roster lists fewer than two still has the wait.
