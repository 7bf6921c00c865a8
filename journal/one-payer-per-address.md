# One payer for each address

## The problem

After 500 addresses, release 0.6.0 gave a paid one to the next payer. About 300 lines decided which were free, and what a restored copy must withhold. Scripts on real programs still showed three ways to credit one customer with another's money:
the 501st customer got the first one's address, a restore gave out an open invoice's, and a plain `receive` gave the last invoice's. The chain can't tell a payer who pays twice from two payers, so no rule for reuse can be right.

## Options

| Question | Option | Verdict |
|---|---|---|
| After the last address | Reuse with a warning | It was today's rule, and programs ignore the warning |
| | **Refuse** | Chosen. The usual address stays, so a trader can still be paid. A shop needs a second wallet |
| Where a copy goes on | After the last paid address, or 20 or 100 further | Any margin is a guess, and each restore would cost that many addresses |
| | **Ask the owner** | Chosen. Replies carry the index, and the refusal names the least one |
| A disk image | Nothing in the file or on the chain shows it | **The shop names the index,** and its database is then the only counter |
| A copy's usual address | Refuse it too | Every trader who restores would have to answer a shop's question before being paid |
| | Count usual addresses down from key 499 | Other BIP86 wallets would not find that coin |
| | **Keep key 0 for it** | Chosen. Invoices begin at key 1, so a copy always has one address that is no invoice's |

`Handouts` saves why each address was given. A chain on which the owner has named an index keeps its usual address, since the next index is the owner's to use.
A copy that resumes gives the first unused address to no payer if its usual one is paid, since [the original may have moved its usual address there](bugs/resumed-copy-gives-usual-address-to-payer.md).
A watch-only wallet always begins from descriptors, so one whose search finds nothing counts as new.

Earlier releases did not save why they gave an address, so each counts as a payer's. Where they gave one twice, `convert.rs` still works out whose each older deposit was, and exported labels still carry that. Without it an upgrade would show the first payer's deposits under the second one's name.

## What remains

| Case | Why | Remedy |
|---|---|---|
| A disk image, or a watch-only wallet made again before any payment, repeats a `fresh` address | Its file and the chain are the same as if the address had not been given | Name the index |
| A restore from words shows key 0 although it was a payer's | Earlier releases began invoices there. A wallet that has never shown a usual address also gives it as its 500th, because the manual promises 500 | Resume first. A label on it also stops that |
