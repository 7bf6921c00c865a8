# made-up-proofs-fill-memory: proofs under a made-up header filled the memory during a catch-up

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/figures/costs.rs::proofs_under_made_up_headers_take_a_few_megabytes_in_a_catch_up_and_fewer_in_the_next`
- **Found by:** a model that tested the release, with a lying provider of its own

The room for unverified proofs was checked only before a call's first page, and 40 more followed. Now every page counts when it comes, whether or not it is kept, and the count starts again only once the node is synced.
What then proves to be invented counts against its sender, who is not asked for a time. In the case the node takes 38 MB on the eight calls that were open, and its memory goes from 49 to 87 MB.
