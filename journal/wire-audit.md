# What travels unsigned, and what bounds each reply

A host that keeps or passes on another's data must check it whole, or have its author's signature over it. Five bugs broke that rule or lacked a bound, so a model read the message types of wire 7 and their handlers for more.
It was a reading of the code, and no attack on real nodes.

## Kept or passed on for another

| Data | Fields that no signature covers | What holds them |
|---|---|---|
| Statements, also as false dissents | None. A list leaves out a repeated block, hash and annex, which are put back before the check | |
| Past hashes, a release's signatures, a monitor's report, an addendum | None | |
| A roster, a provider's addresses, a release's notice | None. The monitors travel apart from their roster, and are put back before the check | |
| Headers | All | Proof of work |
| Bundles, outlines, slices, runs, evidence of a false proof, base blocks between providers | All | Each is checked against its header before it is kept or served |
| A release's pieces | All | The pin |
| A filter and its digest | All | They hash to a signed annex |
| An offer | `tokens`, `network` and `until` | The ledger's entry and the node's own network fix the first two. Anyone may renew `until`, within a window and on the offer's phase, since the offer itself never expires |
| A maker's sheet | The proof of a stake in base coin | It is checked against the header, and no other proof lets an older sheet replace a newer |
| A proof that a listing is spent | All | It is checked against the header |
| An offer's ending | Its witness | Its form allows no input script, and a provider checks the signature |
| A live swap's request and reply | The slot that routes it | Noise covers the rest. A wrong slot only loses the call |
| Referrals, `Peers`, `Holders`, `Move`, `Introduction`, `Expect`, `also_at`, and the runs that a relay says it holds | All | They are only hints at whom to dial. Whatever comes from there is checked, and a node falls back on the providers |

`Hello`, `Welcome`, `Holds`, `Have`, `Load`, `Rate`, `Pong`, a book's summary and its cuts speak only for their sender, and are passed on to nobody.

## Bounds

Every frame has at most 4,800,000 bytes, and a market's note 96,000. These are the lists and texts within them.

| Reply | What is kept |
|---|---|
| Statements, dissents, headers, locators, holders, offered runs, false dissents | A reply over its limit is refused |
| Referrals and `Peers`, a probed relay's runs, a version's text, a refusal's reason, stale tips, tags | Cut to a limit |
| A monitor's outages | One for each provider |
| A release's signatures | One is checked for each provider |
| Parts of a bundle | They end at the largest bundle |
| Submitted transactions, ancestors, an opening's leaves and sketches | Counted while they are decoded |
| **Filters, and a page of proofs** | Counted only after decoding, which was [a bug](bugs/empty-items-swell-answers.md). Now as the row above |
| Filter hashes, outspends | No more are read than were asked for |
| A whole block, an unmined transaction | Only the frame bounds them. Each must hash to what was asked for |
| Ids, listings, best rows, shortlists, claims for room, taken offers | Cut to a limit, or refused |

A list of addresses or of hits still decodes to about five times its bytes before it is cut, and is freed at once.

## Fuzzing

The parsers that had come since a42652a4 with no target now have one: `votes_file`, `attestations`, `sums`, `wallet_text` and `ending`. `text` has gained previews' keys, cursors and rows, and `wallet_query` a stored trie.
Two have none: the node's own count of traffic, and the order that a provider gives its own prover.
