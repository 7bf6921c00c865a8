# K25: the manual disagreed with itself, and promised less than the five promises

- **State:** fixed
- **Test:** None, since it is a fault of the text
- **Found by:** a model that read the manual

A reading found twenty disagreements, and seventeen places where the manual promised less than the five promises. The page of promises had been narrowed after failing runs, and mixed them with what the lab's checker allows.

[That page](../../docs/promises.md) now quotes each promise, with only the limits that remain, and [the checks](../../docs/lab/checks.md) have a page of their own. Where the product still does less, that is a bug with its own file.

| Disagreement | Settled as |
|---|---|
| D1, D2, D7 | A liar can't forge or hide a token transfer. Base coin needs one honest provider that is heard, and the total waits for it |
| D3 | KST and base coin each name their own block |
| D4, D5 | A minority's dissent gives way at a lead of 3, and a tie is a conflict |
| D6 | [K7](K7.md) |
| D8 | The command line and the page hold each order to its preview. A program does so by passing back `agreed` |
| D9 | The loser of a race for a standing offer pays nothing. For live quotes, see [K14](K14.md) |
| D10 | An offer also ends if its tokens are spent |
| D11 | [K4](K4.md) |
| D12 | A release is built beside a provider, or a node that has taken no proofs |
| D13 | A node follows any reorganisation above the genesis |
| D14 | Only the ledger's files cost mere time. For the wallet's, see [K19](K19.md) |
| D15, D16 | A kill costs the replay since the last snapshot, and a start removes only the tables that no snapshot in use needs |
| D17 | [K20](K20.md) |
| D18 | Events tell of every change of state, and the manual names what makes none |
| D19 | A chain is quiet after 13 intervals and a minute |
| D20 | Bitcoin Core should work, and only Litecoin Core has been tested |

| Weaker promise | Now |
|---|---|
| L1 | [K12](K12.md) |
| L2 | [Fixed](hidden-coin-total-claims-to-be-right.md) wherever an honest provider is heard |
| L3, L4 | [K8](K8.md), [N8](N8.md) |
| L5 | [Fixed](K3.md) for a start. A block still takes time to reach a node |
| L6, L8 | [K9](K9.md), [K10](K10.md) |
| L7 | Kept. Where the second and third promises collide, a refusal costs no money |
| L9 | [K11](K11.md), [K13](K13.md) |
| L10, L11 | Kept. A node confirms nothing from a dead fork's snapshot, and a skipped snapshot was never complete |
| L12 | [Fixed](K2.md). A history names the block up to which it is right |
| L13 | Kept for the word `final`. A swap with 6 confirmations also stays for as long as its block does |
| L14, L15 | Kept. One copy that proves against the header does what several copies would, and a liar's delay is bounded |
| L16, L17 | Still true, and the README says so: 200,000 real nodes have not been run, and neither has macOS or Windows |
