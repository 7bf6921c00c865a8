# outage-dials-keep-provider-overloaded: nodes took an overloaded provider for their own outage, and dialled it every second

- **State:** fixed
- **Test:** `lab/model/tests/model.rs::nodes_that_an_overloaded_provider_refuses_do_not_keep_it_overloaded`
- **Found by:** `lab faults`, in 6 of 2,400 fresh seeds of the family `crowd`. No release had it

A node that hears nobody dials a provider every second, to find the end of its own outage. Only a hang-up stopped that, and any later failure undid it. A provider that shed callers by refusing them therefore drew
about 80 dials a second from a few hundred nodes. Its answers then queued for 8 s, and it greeted nobody for good.

A refusal that takes longer than the pause between two dials now also stops them, until the node hears somebody. Counting every refusal was tried first, and failed the test of a line's return: a laptop's own router refuses too, but at once.
