# relays-ask-for-addenda-in-a-circle: no base-coin total came while a dissent held the tip

- **State:** fixed
- **Test:** `lab/model/tests/bad_days.rs::base_coin_is_counted_at_the_shown_block_while_a_dissent_holds_back_the_next`
- **Found by:** a model, in a large run

While a dissent holds the tip back, providers' annexes are for a later block than the one that nodes show. So wallets need an addendum from each. A relay asked the peer that had first announced the shown block.
But that block had become the target when a dissent ended, and not by an announcement, so relays asked each other in a circle and no provider was asked. Tokens took 64 s and both totals 127 s, or 190 s beside `false-lack`.

A relay now tells a peer that brought the target from one that only echoed it, and asks a provider if none brought it. Each retry goes to another peer. No release had the bug.
