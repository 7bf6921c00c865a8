# Leads

Each was seen once or read from the code by a model that tested Kestrel, and has not been reproduced. Those about money come first.

- A restored copy that repeats a market order's key gives `tokens` for the order and its fills from claims, while the fills' items have null. The one in `monitors` with seed 53 was true. The manual does not say that a receipt counts claims.
- `kestrel wallet restore BACKUP` ended about a second before the wallet gave a balance, in four tries of four. Ten later tries did not repeat it.
- Quotes ended unasked in three recorded loads. In one of them other copies of the wallet were trading, which ends quotes by design. The other two were not traced.
- A second `take` of an offer that the wallet has bought previews a new purchase, and then gives the first one, whose fee may differ. Nothing more is paid.
- A restored wallet's offer that a fork has dropped gets no `paused` text.
- After deep forks, two offers said that their cancellation was lost, for 1 s and 7 s.
- In random walks with restores, four histories differed from their originals in a fee alone, probably that of a cancellation.
- While a wallet searched old blocks again, probably for a refused swap's ancestors, two final swaps that another copy had signed lost their fees for under 0.2 s. The history said that it was incomplete.
- In 6 of 240 trials a maker that had just woken could not be reached, and the taker bought a dearer row within its limit.
- In a restored wallet, the page's order goes on after 20 s, though the survey may take 45 s. Its `cancel` waits those 20 s if a provider is dead.
- With one of three providers dead, a restored wallet's base-coin total once stood still for over 70 s, where the manual says 45 s.
- A wallet asks for the tags of at most 16,384 keys, which one from 5b2e521 can exceed. The rings and the keys that hold coins now go first, so it matters only with coins on over 13,000 keys outside the rings.
- A taker that was paused for 4 s during an order got `no_match` in 9 of 23 runs, with a note that it had not heard all of the book. It signed nothing.
- In recorded loads, some dead deposits read `reorged` for 18 to 22 blocks before they read `conflicted`. In two later loads, orders that rested on a replaced ancestor or a removed coinbase still read `pending`, `reorged` or `cancelling` eight tips on.
- If a synced node hears no current provider for 30 s, a keyed repeat of `sell` or `take` is only tried, and could get a refusal in place of its item. A node that hears none was always unsynced first.
- After a deep fork, four wallets made providers ask their full nodes for about 500 blocks a second. [One cause](bugs/refused-orders-rewalk-old-branch.md) is fixed. Each refused transaction still has its own walk, and a provider caches only 16 blocks.
- A provider shows its full node only 6 blocks of a heavier branch. One whose full node has no peers therefore dissents from a deeper valid fork. That probably stalled 6 of 63 wakes with one sound provider of three.
- For about 6 ms after a start, a preview used the fallback fee rate. A slow line may widen that.
- After forks of 20 blocks, on a loaded machine, two busy makers took up to 5.9 s to give a balance or a history.
- In one recorded load, 19 of 308 checks found a node with an honest provider in `awaiting_providers`. Those that were read came about 20 s into the load, three blocks behind.
- With an eightieth of a core, and a fiercer form of the test's QUIC flood, a provider did not get a connected node from the flood's own address through 122 blocks in 90 s, in 9 of 10 runs. In the tenth, only 9 handshakes ended. The node's connection stayed open in the log that was read. The flood's handshakes probably left the provider few turns for the bundles. It was not tried on separate processes.
- Once, a demo that was stopped on a loaded machine reported that five nodes showed a block "which nobody mined", all in its last moments. Its checker may not have read that block yet, or the machine's clock may have jumped.
- With one provider paused and two full nodes at 3 s a call, a start took 17 s. Two balance calls took 3.7 s just after an upgrade, on a loaded machine.
- In one run of `tests/deep_reorganisation.rs` on a loaded machine, one process had no API for 180 s, so it had ended or never finished starting. Its log was lost. Over 80 more runs, and over 200 restarts of all six processes after the fork, did not repeat it. A failure now prints each log and how each process ended.
- Twice on a loaded machine, a script's first node was not synced 60 s after it and its provider had started, and the logs are lost. That did not recur in 2,700 starts, 32 of them with pauses. The script could give two processes one port, about once in 1,600 starts. A provider that takes over 30 s to start would also do it, since the node then dials only every 30 s.
- One run of `home-reorg` reported a block that nobody mined, while the machine's wall clock jumped. The lab dates blocks by that clock, and replies by the monotonic one.
- A frozen provider [delays the base-coin total](earlier-figures.md#failures-trading-and-the-laptop) by 2 s for about 80 s. The likely cause is the wait for its filters while it still [counts in the search](whole-blocks.md).

Ruled out by reading: a key that stays `key_undecided` because its coin's parent is never mined. That parent may still be mined, and the order with it, so no expiry could make `key_expired` true.

Not tried: false proofs on real nodes, since the unchanged verifier accepts none; a very large mempool; and a laptop that really sleeps.

These concern a provider's [overload](overload.md). They come from reading the code, and none is measured:

- When a provider dies, every awake node sends it a datagram 15 to 17 s after its last heartbeat, and dials it a second later. One that returns just then meets them in step.
- The door knows nothing of the threads that answer lookups. If those are the limit, a provider greets callers whose lookups it then drops. It also goes on with queued calls whose callers have given up.
- `dialler/outage.rs` adds 1.1 dials a second for a node that has no peer and hears no provider, unless a dial was hung up on or slowly refused. Through a proxy a hang-up reads as `Local`, so such a node keeps that pace.

These concern laptops' networks:

- An awake node with only TCP took 7.8 s to be ready after a silent outage of 45 s.
- Behind a captive portal that hangs up, a node that never had a relay can wait up to 30 s.
- A node does not notice that UDP is throttled, if more than about 0.5 Mbit/s gets through.

These concern bad days and the lab:

- **Real wallets do worse than modelled ones when a provider is slow or ignores them.** Modelled wallets are never paid. These are single runs of 75 real nodes on a saturated machine, with seed 7302 and no proofs.
  In `day-ignoring` an awake node bought in 5.5 s, the slowest nap took 8.8 s, and most base-coin totals had not followed the reorganisation after 70 s. In `day-mix` an awake node bought in 2.7 s.
  Its KST took 2.4 s after a block, probably because `/v1/wallet/balance` waits up to 1.5 s for the search.
  At 4a23ba3a, `day-ignoring` bought as slowly, but every total followed the reorganisation within 5 s. So that stall is either chance or a later change's doing.
- With metered nodes in `day-mix`, one seed of three had a median of 4.1 s after the reorganisation, against 2.1 s without them.
- A provider that falsely says that it is busy keeps a book from hiding taken rows until the next block.
- **The model's processor is kinder than [measured](wake-ups.md#a-second-pass).** [A patch](attempts/measured-costs.patch) charges wake-ups, bytes and names as the profiles do. With it, 43 of the model's 63 tests passed and 19 did not finish. The expected failure in `overload.rs` did not fail, and it has not been run without the patch.
- When 40 real nodes start together, up to 6 of 11 leaves end with no provider, though providers have free places. One relay then sends up to 3 MB for a full block. 0.4.0 does that too, [perhaps less often](home-blocks.md#a-regression-that-did-not-repeat).

These concern [crowds that wake](large-model-runs.md#a-mondays-wakes):

- With four providers bad and [relays to spare](large-model-runs.md#the-slow-tail-of-a-crowd), cable nodes' p99 after a night is 3.2 s, against a target of 2.8 s.

These concern [the storms](large-model-runs.md#the-storms-with-the-gate) and real fleets on one machine:

- Twice, a scaled fleet's totals took [over 120 s after a fork of 20 blocks](gate.md#real-nodes), both times while the rig's lines ran 4 s late. A real delay of that length may do the same.
- **`home-fleet-outage` broke promise 2 in both of two runs** with 300 real nodes, some of which stayed unsynced for over two minutes. No answer was wrong, but most orders were refused, usually with `rescanning`.
  The load of the 32 cores was mostly 300 to 800, and processes stood still for up to 20 s. It has not been played on an idle machine since the gate. With 80 nodes it kept every promise in two runs, one with its full node slowed for a time, but [totals stood still](bugs/book-checks-hold-up-searches.md). `home-fleet` kept every promise with 400 nodes.

These come from [the runs on many machines](scale.md#the-run-with-traders-failed):

- With relays starved, 45% of hits of a live quote found the maker unreachable, although makers and takers had cores to spare. A third of the traders were cut off for a minute, and a third lost power twice.
- A provider that had just restarted said that it was waiting for itself, while it was synced.

These suspicions about the wallet's search are ruled out:

- `unheard_providers` counts a pruned provider for good. That is right: it may be the only honest one, and it was never searched over the blocks that it lacks.
- A deep fork's filters come from the swarm, which might let liars hide a deposit. Each provider's filters are still checked against a digest that it signed for a block of the node's chain. `liars_hide_no_deposit_in_a_surge_from_a_wallet_that_hears_a_slow_honest_provider` tries it.

This concerns the wallet's search:

- With 2,000 nodes, the first block that a new dissenter holds gets its base-coin total [5 s after its tokens](unhelpful-providers.md#frozen-providers-and-held-tips). Relays' first calls for addenda time out, probably in a circle. In the one trace that was read, the provider had closed the first relay's connection 0.2 s after the block, so that relay had no provider to ask.

A new user met these with releases and packages:

- A put-back with `cp -u` over a replaced wallet once opened the replacement.
- A pending migration's funds show both as pending and as not counted.

These concern orders, and were read from the code:

- A bare key that is repeated at another fee rate gets `key_reused`, and nothing is signed. Only a preview's key holds at other terms.

These come from models that tested the fixes of 0.6.0:

- A list's bump once paid 118,000 base units more, perhaps to outbid a refused cancellation.
- After a disk image, a quote read `cancelled` and stayed in another node's book. It could not be taken.
- Nobody has measured providers' load now that every wallet's previews ask them for unmined orders.

These come from three recorded loads of 2d56f174, with liars or fee spikes, on a loaded machine:

- A busy maker's quote was off the book for 4 s, and it told a limit purchase that the quote was gone. The order rested, and crossed the quote by 31,000 base units once that returned (seed 9103). [A paused quote is not compared](crossing.md), and a taker can't tell it from a withdrawn one.
- Twice a book had a maker's sheet without one of its quotes, for under 5 s, between two readings of its history as unpaused. A short pause probably fell between them.
- In two loads, a lost cancellation was not renewed for over 10 s, because its lot rested on more unmined transactions than full nodes relay.
- Each of these failed once, and was not traced: `offered` and the reserves against the outputs (9103), `pending` against the items (9102), and a watch-only payment that stayed `cancelling` to the end (9102).

These come from later tests of those fixes:

- Some `cancelling` items named a transaction that was in no mempool, with no refusal shown. A refused child that raises a fee stays `pending` for long.
- In a restored copy, a cancelled merge's key gives the cancellation as `final`. Once a copy signed a stopped merge anew.
- By reading: the example bot labels only a quote's first item, `cancel` on a quote's failed last fill leaves its successor live, and `offer ladder` does not pass back its previewed fee budget.
- By reading, `release version` ignores a known revocation if an old network file is named.
- Base-coin totals trailed for over 65 s after deep forks in four loaded runs. With one hung provider, the eighth quick nap took 12.8 s.
- If the monitors go out of reach before they prove a report, a trailing provider should be believed after its next block.

These come from seven recorded loads of 4dbae206, and from tests of the fixes after it:

- Two withdrawals of offers shared a change key. [The known cause](bugs/split-repeats-change-address.md) does not explain that, and one direct try did not repeat it.
- After a fork of 20 blocks, two lots said for 15 to 19 s that their cancellation was lost, and ended `conflicted`.
- In a watch-only wallet, a new payment once took the coin of a signer's reorganised payment, with no warning. A late `psbt submit` then succeeded, and the old payment ended `conflicted`.
- Once, a majority that had been barred before lost to one backer of 5 invalid blocks, while the valid chain gained nothing.
- By reading, a new listing is not compared with another copy's quotes, or with a revived offer. Easing a quote that is partly held back may cross too.
- By reading, a provider whose full node has lost blocks may take a relayed tag's coin for spent, and not look again. It would then [not show that order](bugs/disk-image-pays-bare-key-twice.md).
- By reading, a shipped correction is ignored if the folder's network file has a later roster. `snapshot gather` may judge replies otherwise one by one than together, after a rebuild with another ledger.
- A node that is upgraded before its providers says only that no provider has been heard.

## Since 0.6.0

None of these has a test yet.

- In the model's `storm-wake`, the slowest night on cable took 7 s in two seeds of three, where it took 3.3 to 5.2 s before the tables. The slowest nap of `day-ignoring` takes 5.17 s against its limit of 5, probably from the 3 s wait for a first relay.
- A node that is short of processor time has half as many turns, so beside 13 providers that withhold blocks it may be unsynced for over 120 s. No random family draws a poll window.
- Anyone who forges 170,000 questions can raise a small network's poll window to 13 s.
- An honest provider that loses its index while it owes a bisection is truthfully *unproved* for up to ten minutes. Liars can then hide what it has yet to rebuild, and the total is called unsure.
- The third monitor voids no false root if it answers after 3 s, is over two blocks behind, or has no index yet.
- A router that forgets a mapping in 10 to 22 s would drop quiet connections, now that keep-alives are rarer. The lab has no such router.
- At three times the scaled fleet, 88 of 165 orders failed, and one wait with seven providers down never ended. Those runs were void.
- Beside 0.6.0, the median reorganisation on a good day is 7 to 30% slower, in void runs. A node sends two to three times the bytes for a mean block. [Neither is cured](reorganisation-cost.md#why-070-seemed-slower).
- `home-fleet-outage` with 2,400 nodes on saturated machines left nodes unsynced for over 120 s 139 times.
- The lab's `host_loss` does not see a tunnel's loss.
- Fast blocks also leave a node unsynced while half of the providers have lost their full nodes. Promise 2's limit names only those that hang or are out of reach.
- In the model's `all-wake` at 10,000 nodes, a provider sent 228 copies of a block.
- Some notices are dated by their order.

## Since 0.7.0

Ids such as W47 are those of the testers' list of promises.

- For up to 30 s after a fill dies with its taker's parent, the maker offers that fill's change. The next taker gets `no_match` ("the maker's coins are spent"), and its book lacked the quote for over 20 s.
- Not traced: M16 "an open quote is listed" (seeds 81002 and 81003), W47's lag of over 8 tips (81002), and M11 in a wallet that was still restoring (81004).
- No time for: proofs beside a release snapshot or a pruned provider, disk faults while a node goes back below its proofs, and a shorter, heavier fork into proven blocks.
- An offer that a full book pushes out between blocks says nothing until the next block. No preview warns that a full book will not list a new offer, so its fee is paid for nothing.
- If `cancel` comes after an offer's end by median time, the provider's ending replaces it, and `offer remake` then fails or its new offer reads `conflicted`. It was seen only because regtest's median time ran ahead of the clock.
- Above 100 units, `buy --rest --yes` is refused as underpaying even if it would only post a free live bid.
- In a real spike, the call that api.md gives for `stuck` gets `changed` whenever the dropped item has a later child, since it needs `agreed.stops`.
- A restore from words, after the tokens have left, reads a deposit that came inside a purchase of the wallet's offer as a `sell` with no amount or claim. That blocks the tax export even with `--claims`.
- A full book drops dormant listings first, so a fork does not bring back an absent seller's offer (M30).
- T8/W46: in a watch-only copy, a limit order that had read `cancelled` became `reorged`, and gained two parts that another copy had signed.
- W47: a deposit whose ancestor, three transactions up, was replaced still read `reorged` 15 blocks later.
- W25: after a fork, a copy's own sale had a null `fee` for a moment, beside a coin leg that leaves the fee out. It may be the checker.
- W10: one balance took 3 s, on busy cores.
- `rescan --more-keys` in a copy that has replayed another copy's migration has the cause of opened-standby-proves-swept-deposit-empty. That may be the certainty lead "a migration that is counted twice".
- A node with no `news-seen.cursor` dates notices by their order, so it omits today's failure or end of an item that is over a week old.
- Going back to the *original* folder after its copy was used (`mv data old; cp -a old data`, and later the reverse) goes unnoticed, as the hard-link clone does.
- A market order that two copies race can list more than 8 fills when it is repeated. Its sums are right, but the audit's `fills_add_up` then fails, so `twins` can fail by chance.
- A restored desk with 20,000 deposits answers in 0.40 s, and the original in 0.05 s. Its exports and feed prove each row with a reader of their own.
- A wallet that is restored from words knows no ends, so its `remake` makes an offer with none.
- A step back still gives a `reorganisation` event and `reorged` rows. A payment from other software with several inputs, in a swap's shape, is still charted.
- A copy with too few deposit addresses can't tell a sweep that has no input which it knows. A restored desk that never swept exports without its unswept deposits.
- A label that changes sends no row.
- A disk image that is put back revives revoked tokens, as did a clone of hard links once. On Windows, a hung hook's children survive it, and a node in the foreground keeps the passphrase's variables.
- A mirror that keeps a marker of 0.5.0 may give the error of two journals after a change of passphrase.
- `roster drop` does not say when it leaves no provider to spare for a certificate.
- The page: a paused limit order's advice was reported to name the wrong cause and a missing button, which was not reproduced. A phone's preview does not check the day's fees.
- One pruned or dead provider may leave a payload's empty remainder null for good. A stuck provider's wait ignores the monitors' root.
- A revoked token's limit order works on for the rest of its hour, within those fees.
- A ladder's top-up is weighed against the book for the added amount only.
- A bump with a one-order unlock, or near the end of an order's hour, may promise new lots that can't be signed.
- With two of three providers lacking their full nodes, the total stayed one block behind for 150 s. The quorum explains that, but "Short gaps" in the search's spec says that the wallet reads such a block itself.

## Since the budget for the downlink

Totals and offers:

- A provider that starts after an offer's end, without its ending, can vouch for it for about a second. A restarted provider is sent every listed ending by each of the others, which was not measured with a full book.
- An earlier copy that `cp` writes into the old files, after a crash in a change of passphrase, can still be deleted. Its seed stays under the new passphrase.
- Without monitors, a restored wallet whose total a newcomer holds says "rescanning, block 0" of its exports.
- A wallet that has panicked can't run `cancel-all`.

Lines:

- A new node on 128 kbit/s had stored nothing of its snapshot after 500 s, and another took 1,157 s and 1.46 times the bytes. Both lacked the fix that keeps late headers. One made 230 connections in five minutes, mostly dials to providers.
- Relays that together trickle 112 kbit/s can pass for a line of that rate: 1.7 times the line's time on 256 kbit/s, with seven of eight bad.
- Stripes and advances count against the budget, but it never holds them back. The book's rows are outside it. Undo steps were not run on a slow line.
- On a slow line, up to 20 blocks come in a random order, so the ledger stands still until nearly all are here.
- The model books the processor while a message crosses the line, so its slow-line nodes seem short of processor time. It plays neither TCP's time-out of 1 s nor QUIC's smaller window.
- On a fast line, a provider's word that is over a second late still makes every wallet in use ask for the whole block.
- An honest answer of over four times the caller's guess can be taken for late on a thin line, and fetched twice.
- A slow line that drops packets and has no queue still turns to TCP for 2 minutes. A throttle on UDP's uplink alone is no longer noticed.
- With a round trip of 1.2 s a new node syncs in 48 to 60 s, against 37 to 43 before the budget, and one of eight carried 48 MB for a snapshot of 12.7.
- When all relays slowed late in a catch-up, it took 55 s against 17 to 42, in one run.

Wakes and crowds:

- A wake within seconds of a provider's hang waits the round's 9 s.
- Nodes dial again, within one catch-up, a relay that has just had no place for them. In `all-wake`, providers name sleeping relays.
- In the modelled scaled fleet, a block's median went from 1.21 to 1.39 s. At three times that fleet, the tokens' p99 after a wake went from 19, 31 and 29 s to 21, 44 and 40. Neither is traced.
- The model's buyer orders only once its node is ready, so no modelled figure has the early shortlists.
- A start without UDP dials the last twelve providers only after 0.49 s, which sets `day-mix`'s p99. A taken offer with no near tie still waits 3 s for a hung provider.
- Relays' offer of the bundles before their first proven run was tried only in the model.

Checks:

- `trading-unsaved-cancellation.patch` now ends `cancel-crashes` with "the history has no item", before any verdict, so the full `planted-faults.sh` would call it missed. It was not tried on an older commit.

## Since a fast clock corrects itself

Money and answers:

- A quote that was cancelled and withdrawn came back into every book for 44 s (M20, load 91003). A fork had removed the coin under its sheet while the maker was down, and that coin was mined again. No taker tried it.
- During the search after `deposits open`, only `incomplete_from` ignores the earlier search's height. By reading, a spent token deposit may read as a proved 0 until that search ends.
- A reader of the news, or an `on_event` program, that was told a revoked release's amount hears of no correction.
- `report_findings` names providers by the node's roster, which may differ from the search's for an instant. A conviction could then land on another provider.
- A crash between making a new journal marker and voiding the old one may let a backup of hard links pass as the original.
- By reading, `credit.py` can keep a false amount if it learns of a withdrawn release from one node, and then reads a standby that has yet to withdraw it.
- By reading, a phone that showed a sale and is off until the offer has ended hears only `ran_out`, if the owner never marked that sale as seen. One honest provider with no estimate now turns `underpays` off.
- `release verify` tells a trader to reach the providers when they answer but have the earlier network file. It counts the same providers as heard if they hold no older notice.
- `cancel-all` names the offers whose cancellations a full chain has no room for, and a buyer can still take those after the next block if the seller's node is off.
- Three change outputs shared a key within 4 s (W34, load 91003).
- By reading, a locked wallet can back off one quote but not a ladder, and an owner's bump of a token's lot may promise new lots that the daily fees then block.
- An order of 8 lots was refused for its unmined ancestors after six such orders, although confirmed outputs should have been free.

Waits:

- Once, at a load of 300, a trader in `traders_on_a_machine_that_dies_are_held_to_what_they_acknowledged` never gave both balances at the tip. It had lost power twice, beside a liar and with no monitors, and its logs are lost. A provider that lapses over a short gap may hold the total until the next block.
- One liar can hold a total for [a minute or two](bugs/slow-liar-holds-long-gap.md), against a target of 10 s. Junk on calls that are already open is still received.
- A monitor that has just started voids the others' reports of an outage for 45 s, so a short gap on a metered line still waits.
- The stall of 39 s and the flooded monitor have fixed causes that fit, but their first runs were not repeated.
- On shared links with 20% loss, a full block is [a fifth slower than in 0.7.0](large-checks.md), and QUIC's window is not the cause.
- A node with one callee, or with blocks on their way, never sounds its line after its round trip has grown. TCP's time-out of 1 s is tested only on a dialled socket.
- The model's `two_sound_monitors_are_enough_and_one_is_not` no longer has the case in which two monitors fail after all three have signed a root. That took 14 s, and wants a bound.
- A batch of known headers still restarts the providers' 5 s. A peer that sends forged notices of releases is no longer ignored, so each costs a check of a signature.
- On [a busy host](speed-on-a-busy-host.md), the slowest start was above 0.7.0's range in six runs of six, and the reorganisation in three of six. In the model, that comparison's `b.toml` gives no wait for its nap's purchases, before and after the changes.
- `provider check` blames the router when the running provider speaks wire 8.

The [large run](climb.md#twenty-thousand-nodes):

- A real run reads a provider's copies only at time zero, at a stop and at the end (`Member::count`). So `events.EVENT.copies` books the whole run's maximum under the last event, and the others have none. Liars count too, there and in `offered_mbit`.
- With 1,680 nodes, an honest provider sent 22 copies of a block that was mined while all slept, to members as they woke. Its line was not told apart from the liar's in that run's 125 Mbit/s.
- The timed sample had the eight slowest of 20,000 wakes (13 to 20 s, against 12 s outside it). The lab probably steers its dials to relays that are still asleep. Not traced.

Not tried by any tester: a book past its slots, a lying maker, false proofs, liars beside a release's pin, relays' bundles from before a proven run, and upgrades from 0.2.0 and 0.3.0 since the wire became 9.
