# reset-visit-waits-for-last-call: one reset visit beside a hung provider makes a wake take 10 s

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/monitors.rs::a_provider_that_hangs_up_beside_one_that_is_reported_down_is_called_once_more_at_once`
- **Found by:** a model that traced the slowest naps of a bad day

A tip round called a failed provider again only once the visits to all the missing had failed. A visit to a hung provider takes 8 s to fail, though monitors had excused that provider after one.
So a node whose visit to a live provider was reset made no second call until the last one, at 8.5 s. The dialler's own retry was held back too, by the datagram that still awaited that provider.

It needs a node that gets no datagram from that provider. In the model it struck 3 of 700 naps, all without UDP. A real nap once took 10.06 s on the same day, and its logs were not kept.

The round now calls such providers once more as soon as it waits for nobody else. If that visit is refused or reset, the round goes on. If it hangs for 8 s, it counts like any visit that has timed out.
