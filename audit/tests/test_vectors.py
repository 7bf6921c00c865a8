"""The audit's own ledger, keys and addresses, against published vectors."""

import json
import unittest
from pathlib import Path

from kestrel_audit.address import script_of, taproot_address
from kestrel_audit.bitcoin import MalformedError, Output, Reader, Tx, parse_block, shown
from kestrel_audit.judge.ledger import Ledger
from kestrel_audit.judge.payload import Transfer, payload, varint

VECTORS = json.loads((Path(__file__).parents[2] / "docs" / "spec" / "vectors.json").read_text())


class Vectors(unittest.TestCase):
    def test_addresses(self) -> None:
        for row in VECTORS["addresses"]:
            script = bytes.fromhex(row["script"])
            self.assertEqual(script_of(row["address"]), script)
            if script.startswith(b"\x51\x20"):
                self.assertEqual(taproot_address("kst", script[2:]), row["address"])

    def test_varints(self) -> None:
        for row in VECTORS["varints"]:
            try:
                value = str(varint(Reader(bytes.fromhex(row["bytes"]))))
            except MalformedError:
                value = None
            self.assertEqual(value, row["value"], row)

    def test_payloads(self) -> None:
        owners = [Output(0, b"\x51\x20" + bytes(32))] * 2
        for row in VECTORS["payloads"]:
            tx = Tx(b"", 2, [], [*owners, Output(0, bytes.fromhex(row["script"]))])
            true = (row["payload"] or {}).get("Transfer")
            amounts = {vout: int(amount) for vout, amount in true["amounts"]} if true else {}
            self.assertEqual(payload(tx), true and Transfer(true["remainder"], amounts), row)

    def test_a_chain_with_transfers_and_recoveries(self) -> None:
        chain = VECTORS["chain"]
        ledger = Ledger.at_genesis(int(VECTORS["mark"], 16), chain["genesis"])
        raw = (parse_block(bytes.fromhex(text)) for text in chain["blocks_from_genesis"])
        blocks = dict(enumerate(raw, ledger.genesis_height))
        height = ledger.genesis_height
        for true in chain["ledgers"]:
            while height < true["height"]:
                height += 1
                ledger.apply(blocks[height], height, lambda at: blocks[at].merkle_root)
            entries = {
                f"{shown(txid)}:{vout}": tuple(e) for (txid, vout), e in ledger.entries.items()
            }
            rows = {
                row["outpoint"]: (int(row["amount"]), script_of(row["owner"]), row["recovered"])
                for row in true["entries"]
            }
            self.assertEqual(
                (entries, ledger.hash.hex()), (rows, true["ledger_hash"]), true["case"]
            )
