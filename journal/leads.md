# Leads

Each was seen once or read from the code by a model that tested Kestrel, and has not been reproduced. Those about money come first.

- One node of a recorded load died of a SIGHUP. No code of Kestrel sends or handles that signal, so it is a crash like any other. The kernel sends it to an orphaned process group that has a stopped member, and that load paused nodes.
- Three quotes read `cancelled` after deep forks, with no withdrawal. A revived fill may have used up the rest.
- A copy's `/v1/wallet/outputs` once listed a coin as spendable that was spent in the block that it named.
- An honest maker called a swap unsound after its taker had signed, so the taker began a paid cancellation. Both had chains of unconfirmed transactions, and 50 further orders did not repeat it.
- After a fork, a `pending` payment was in no mempool and showed no refusal. In 3,200 random cases the wallet always had one after a block. A node ignores the refusals of providers that are behind, and a mempool can drop what it has accepted; either leaves a payment so until the next block sends it again.
- After `outcome_unknown` from making a wallet, `/words` gave the words of a wallet that other routes called missing, and a second try replaced it. No address had been given out.
- A provider that is far behind and has lapsed is never searched again, even if it is the only one that is not pruned.
- With one provider paused and two full nodes at 3 s a call, a start took 17 s. Two balance calls took 3.7 s just after an upgrade, on a loaded machine.

Not tried: disk faults while a false release's ledger is discarded, a keyed repeat after `outcome_unknown`, providers that disagree on mempool policy, and false proofs on real nodes.
