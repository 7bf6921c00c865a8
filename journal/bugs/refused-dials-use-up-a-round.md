# refused-dials-use-up-a-round: a firewall that refuses dials for a few seconds lets an invalid block be shown

- **State:** open
- **Test:** `crates/protocol/tests/rules/outages.rs::a_round_does_not_count_the_time_in_which_the_nodes_own_firewall_refuses_dials`
- **Found by:** a model that put 3,000 random outages into rounds

Two of five providers back an invalid block, and no relay brings the statements of the other three. The node's own network refuses new connections from 2 s into the round until 9 s, and passes the open ones.
The node shows the block after 10 s. If a dial takes 2 s, an outage of 3 s is enough.

The test of the line is refused too, but only a local error stops the round's clock. The failed visits are not made again until the last call, 1.5 s before the deadline.

Counting a refused test as a cut line was tried, and is not enough. Any statement over an open connection begins the round again while dials still fail, which uses up its three restarts.
The round should probably begin again only once a test of the line has made its connection.
