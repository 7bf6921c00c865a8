# K14: a taker can pay for a cancellation although its maker is at work

- **State:** open
- **Test:** `crates/market/tests/market/trading/faults.rs::a_taker_pays_nothing_if_the_makers_owner_locks_it_during_the_swap`
- **Found by:** a model that read the project's journal and docs

Three cases are fixed:

- A beaten taker cancelled if a single provider still called the maker's coins unspent. It now goes by most of those that answer
  (`one_provider_that_misses_the_rival_costs_a_beaten_taker_nothing`).
- The quote went to another taker from other coins, so the slow taker's signed swap was still valid. A share that takes the part of a slower one now spends
  a coin of that one too, which shuts it out for free (`a_slow_taker_pays_nothing_if_the_quote_goes_to_another_from_other_coins`). Its taker pays for up to
  three more inputs, within what its preview showed.
- A timed lock cut a swap short. A maker now pauses its quotes 15 s before it (`a_maker_begins_no_swap_that_its_timed_lock_would_cut_short`).

What is left costs the taker at most its swap's fee. The taker has signed, and a maker that has dropped the swap sends the same refusal as one that keeps it
as an option:

- The owner locks the wallet during a swap. To complete the swap, the node would have to sign after it was told to forget its keys.
- One share takes the parts of more than three slower ones. Asking for a share is free, so a higher limit would let anyone raise every taker's fee.
- The signed swap takes so long to arrive that the maker's 10 s are over, and the quote has gone.
