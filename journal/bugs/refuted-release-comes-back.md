# refuted-release-comes-back: a release that the node's own replay had refuted was used once that ledger was lost

- **State:** fixed
- **Test:** `crates/provider/tests/together/release/corrections.rs::a_release_that_a_nodes_own_replay_has_refuted_stays_so_when_that_ledger_is_lost`, `crates/store/tests/store/false_release.rs::a_refuted_release_does_not_take_the_place_of_the_ledger_that_refuted_it`
- **Found by:** a model that read the code

A node that had replayed from the genesis logged a release as false. After it lost its tables, it started from that release. Meanwhile it called the release `signed`, and kept its pin of the index.

**Cause.** The verdict was reached anew at each opening, from tables that a fault or a fork can remove.

**Fix.** The store notes the verdict in an empty file, `refuted-PIN`, and stands on nothing that descends from that release. The node treats it as revoked: it uses no pin of the index, fetches and undoes nothing, and the wallet drops the amounts that may rest on it.

**Cost.** A node whose own replay was wrong, as from bad memory, replays the whole history in place of taking the true release, unless its owner deletes that file.
