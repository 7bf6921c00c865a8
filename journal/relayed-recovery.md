# A recovery that default Litecoin nodes relay

**This is a design. It is not built,** because it changes the token rules.

## The problem

A [recovery](../docs/spec/protocol.md#recovery) carries about 1 KB of proof in one data output. Providers' full nodes are set to relay that, but a miner's node with Litecoin Core's defaults refuses it. So `reattach` waits for a miner that has raised `datacarriersize`.

No form within today's rules will do. The payload must hold two transactions of at least 51 bytes each, and the default allows 80 bytes.

## What the policy allows

[`attempts/recovery-policy.py`](attempts/recovery-policy.py) asked `testmempoolaccept` of Litecoin Core 0.21.2.1, on regtest with the standardness checks on. The data was random, and no token took part.

| Where the proof rides | Verdict |
|---|---|
| One data output of 80 bytes | Relayed |
| One of 81, or of 1,000 | `scriptpubkey` |
| Two of 80 | `multi-op-return` |
| 1,024 bytes as the programs of 32 outputs, each of 3,300 base units | Relayed, in 1,605 bytes. With 3,299 it is `dust` |
| 1,040 bytes in the script of one P2SH input | Relayed, in 1,348 bytes |
| 1,424 bytes there, as pushes of 520, 520 and 384 | Relayed. With 16 more it is `scriptsig-size`, and a push of 521 is refused too |
| 58 such inputs, with 82 KB | Relayed. With 60 it is `tx-size` |

## Options

| Option | Verdict |
|---|---|
| A witness | The txid does not cover it, and lite nodes get none |
| A chain of 80-byte outputs | It takes 14 transactions, and the ledger would have to hold half-told proofs |
| False outputs | One transaction, but it burns 105,600 base units and leaves 32 outputs in every full node for good |
| No proof, only the owner's signature | An entry could then leave an unspent output, and an offer's buyer could pay for nothing |
| Handing it to a miner | It needs no new rule and works today, but only for whoever knows one |
| **Inputs' scripts** | Chosen. The txid covers them, so bundles already carry them, and nothing is burnt. It takes a second transaction |

## The design

Kind 3 has the body `varint32` vout, `varint32` *count*. Its proof is the rest of a kind 2 body, read from the first *count* inputs: in each script, which must be only pushes, all but the first push and the last, joined in order. All five conditions and the effect are those of kind 2.
So the ledger, its hash and the 100-block lock stay as they are, and a transaction still does the same on every fork.

The wallet first pays one P2SH output for each 1,424 bytes. Its script checks the SHA-256 of each piece, and then the wallet's signature. The recovery spends those outputs at once, with no wait for a block.
A miner can still re-encode a script, which changes the txid and nearly always unmarks it. That costs the fee and moves nothing, and the wallet would try again.

## What building it takes

- Old nodes ignore kind 3, so it must start at a height that the network file names. A node that has not upgraded by then would compute another ledger, and must stop.
- The validator, the reference validator and the run proofs all get the rule. The proofs need a new version.
- The signature is ECDSA, which the wallet and its outside signers don't make today. The signature covers the nonce, so marking signs about 256 times.
- A restored wallet can't derive the P2SH outputs from its words alone, so they must hold no more than the fee.

It would lower the largest proof from 99 KB to about 82 KB, so kind 2 stays. [N14](bugs/N14.md) stays too.
