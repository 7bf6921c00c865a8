# K14: a taker can pay for a cancellation although its maker is at work

- **State:** no fix possible
- **Test:** `crates/market/tests/market/trading/faults/races.rs::a_taker_pays_nothing_if_its_signed_swap_comes_after_the_quote_has_ended`
- **Found by:** a model that read the project's journal and docs

Six cases are fixed:

- A beaten taker cancelled if a single provider still called the maker's coins unspent. It now goes by most of those that answer
  (`one_provider_that_misses_the_rival_costs_a_beaten_taker_nothing`).
- The quote went to another taker from other coins, so the slow taker's signed swap was still valid. A share that takes the part of a slower one now spends
  a coin of that one too, which shuts it out for free (`a_slow_taker_pays_nothing_if_the_quote_goes_to_another_from_other_coins`). Its taker pays for those
  inputs, within what its preview showed.
- A timed lock cut a swap short. A maker now pauses its quotes 15 s before it (`a_maker_begins_no_swap_that_its_timed_lock_would_cut_short`).
- So did [a lock by the owner](lock-cuts-swap-short.md).
- So did a clean stop of the maker's node, in 3 of 18 swaps on real nodes. A stop now gives no further share, waits for those that are out, and gives the last signed swap 2 s to leave
  (`a_node_that_is_stopped_during_a_swap_first_completes_it`, `a_stopping_maker_completes_the_swap_under_way_and_begins_no_other`). A stop can so take 15 s.
- The maker gave a share although no provider would give it a verdict on the taker's coins. It now first asks them about a made-up coin, and says `Wait` unless one answers
  (`a_prompt_taker_pays_nothing_if_the_makers_providers_give_no_verdict`). A swap so takes one more round trip from the maker to its quickest provider, with the time to connect. Each provider gets at most one more lookup a second from a maker.

Each case that is left costs the taker at most its swap's fee, and nothing if its order [has another row](stalled-order-stops.md).

No fix is possible if the maker crashes, or loses every honest provider, between its answer from them and the signed swap. The maker hears the same before its share whether or not that will happen.
Afterwards it hears nothing whether the taker's coins exist or are made up, and signing for made-up ones would let a free request use up its quote and its fee budget.

Nor is one possible for a taker that is too slow. Its signed swap comes after the maker's 10 s, when the quote has gone, or more such takers lose their parts to one share than its 12 inputs can shut out.

The maker can't wait for it. In one world the taker is slow, and in the other it has asked for a share and will never finish. The maker hears the same until the swap comes. If it waited without a bound,
free requests would hold up its quote, its withdrawal and its lock.

The taker can't save the cancellation either. In one world the maker has dropped its signed swap, and in the other it keeps that as an option. Both send the same refusal, and only a transaction ends the option.

**Why it is a limit.** In an exchange of two signatures, whoever signs last has an option, and only a transaction takes that away. An [independent reading](../changed-checks.md) found two parts that this leaves out.

- A share shut out only three slow takers. It now shuts out as many as it has inputs for (`a_share_shuts_out_each_of_six_slow_takers_whose_parts_it_takes`). The cost is that free requests can raise an honest taker's fee to the most that its preview showed.
- A maker that crashes and is back within 10 s has forgotten its shares. Saving them would let it sign, but after a restart no quote may trade until its owner resumes it, since the folder may be a disk image. Each free request would also cost a write. It was not built.
