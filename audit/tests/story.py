"""A short record in which every promise is put to the test and kept. Its times are whole seconds.

One wallet is paid, pays, lists an offer, buys, and has a quote filled. Then a liar backs an invalid
branch, the node is killed and paused, and all providers go away. The liar is the first to return.
Long after the last readings, the full nodes are pruned and the chain grows old.
"""

from base64 import b64encode
from copy import deepcopy
from dataclasses import replace
from itertools import islice

from kestrel_audit import record
from kestrel_audit.address import letters_of, taproot_address
from kestrel_audit.bitcoin import sha256d, shown, unshown
from kestrel_audit.judge.tree import Tree
from kestrel_audit.judge.truth import Truth
from kestrel_audit.keys import RING_KEYS, TOKEN_RECEIVING, output_keys, output_script
from kestrel_audit.record import FEED, LABELS, PAGE, POLL_S, Call, Change, Event, Json, Line, What

from .toy_chain import MARK, ToyChain, transaction

WORDS = "any words will do"
PROVIDERS = ["p0", "p1", "liar"]
HISTORIES = ["history", "history again", "last history"]
TIP, INVALID, UNSHARED = 13, 95, 375
EXPORT = "tokens,coin,fee\n1000,0.00099,0\n-10,0,0.0000051\n"
BANK, PAYEE, DEALER = (b"\x51\x20" + bytes([byte] * 32) for byte in (1, 2, 3))
RING, COIN_RING = (
    [output_script(key) for key in islice(output_keys(WORDS, chain), RING_KEYS)]
    for chain in (TOKEN_RECEIVING, (0, 0))
)
OURS = RING[:11]
FAR = output_script(next(output_keys(WORDS, TOKEN_RECEIVING, RING_KEYS)))


def address(script: bytes) -> str:
    return taproot_address("kst", script[2:])


def psbts(raw: bytes) -> list[str]:
    return [b64encode(b"psbt\xff\x01\x00" + bytes([len(raw)]) + raw).decode()]


def preview_key(txid: str, vout: int) -> str:
    """As much of a preview's key as names its coin, with any checksum."""
    return f"kstkey1{letters_of(bytes([2, 1, 32]) + unshown(txid) + bytes([vout]))}qqqqqqkstkey1"


class Story:
    def __init__(self) -> None:
        self.chain = ToyChain()
        self.ids = self.chain.ids
        self.lines: list[Line] = []
        # The calls that forgeries change.
        self.calls: dict[str, Call] = {}
        self.items = self._trade()
        self.late_wallet = record.Wallet(230, "late", WORDS, "late_words")
        genesis = {"vout": 0, "amount": "10000", "owner": address(BANK)}
        network = {
            "mark": f"{MARK:x}",
            "chain": {"spacing_s": 63},
            "genesis": {"txid": "11" * 32, "block": self.ids[1], "allocations": [genesis]},
        }
        self._tree = Tree(self.chain.blocks)
        self._truth = Truth(self._tree, network, set(), [])
        self.lines += [record.World(network, PROVIDERS, ["node"]), *self.chain.blocks]
        self.lines += [record.Wallet(1, "node", WORDS, "new"), record.Settled(500)]
        self._order()
        self._fail()
        self._look()
        self._restore()
        self._restore_late()
        self._linger()
        self._keep_shop()
        self._restart_a_maker()
        self._order_with_limits()
        self._order_beside_the_book()
        self._be_refused()
        self._pay_a_list()
        self._sign_outside()
        self._look_back()
        self._ask_a_monitor()
        self._agree()
        self._keep_books()
        self._lose_items()

    def item(self, call: str, number: int) -> Json:
        return next(item for item in self.calls[call].reply["items"] if item["id"] == number)

    def drop(self, call: str, number: int) -> None:
        self.calls[call].reply["items"].remove(self.item(call, number))

    def change(self, at: float, host: str, *whats: What, detail: tuple[str, ...] = ()) -> None:
        self.lines += [Change(at, host, what, list(detail)) for what in whats]

    def call(
        self,
        name: str,
        at: float,
        path: str,
        reply: Json,
        status: int = 200,
        body: Json = None,
        key: str | None = None,
    ) -> Call:
        call = Call("node", at, at + 0.1, path, status, deepcopy(reply), deepcopy(body), key)
        self.calls[name] = call
        self.lines.append(call)
        return call

    def balances(self, name: str, at: float, block: int | None = TIP) -> None:
        """A synced reply at a block from after the trading, or with None an unsynced one."""
        figures = self.figures(block or TIP) | {"balances": {address(PAYEE): "40"}}
        unsynced = {"state": "unsynced", "code": "starting", "reason": "", "last_verified": figures}
        synced = {"state": "synced", "reason": "", "certified": dict(self.ids[TIP])}
        reply = figures | synced if block else unsynced
        self.call(name, at, f"/v1/balances?address={address(PAYEE)}", reply, 200 if block else 503)

    def figures(self, block: int) -> Json:
        state = self._truth.states[self._tree.links[self.ids[block]["hash"]]]
        return {"block": self.ids[block], "ledger_hash": state.ledger_hash}

    def _trade(self) -> list[Json]:
        chain, dust = self.chain, 330
        chain.mine(0)
        chain.mine(1)
        paid = chain.transfer(
            2, [("11" * 32, 0)], 1000, {OURS[0]: dust, BANK: dust, OURS[1]: 100_000}
        )
        sent = chain.transfer(
            3, [(paid, 0), (paid, 2)], 40, {PAYEE: dust, OURS[2]: dust, OURS[3]: 99_500}
        )
        listed = chain.transfer(
            4, [(sent, 1), (sent, 2)], 100, {OURS[4]: dust, OURS[5]: dust, OURS[6]: 99_000}
        )
        bought = chain.transfer(
            5,
            [(paid, 1), (listed, 2)],
            50,
            {OURS[7]: dust, BANK: dust, OURS[8]: 96_500, DEALER: 2000},
        )
        sold = chain.transfer(
            6, [(bought, 0), (bought, 3)], 20, {BANK: dust, OURS[9]: dust, OURS[10]: 1000}
        )
        for at in range(7, TIP + 1):
            chain.mine(at)
        chain.mine(INVALID, parent=TIP, valid=False)
        chain.mine(INVALID + 1, valid=False)
        chain.mine(INVALID + 2, valid=False)
        chain.mine(UNSHARED, parent=TIP - 1)
        offer = {"text": "kstoffer1", "open": True, "outpoint": f"{listed}:0"}
        received = [
            {"outpoint": f"{paid}:0", "address": address(OURS[0]), "tokens": "1000", "coin": "330"},
            {"outpoint": f"{paid}:2", "address": address(OURS[1]), "tokens": "0", "coin": "100000"},
        ]
        receipt = {"txid": paid, "received": received, **self._mined(2)}
        outbid = transaction([(paid, 1)], [(DEALER, 100)])
        self.lines.append(record.Mempool(4, [], [outbid.hex()]))
        rows: list[tuple[str, str, int, int, int, Json]] = [
            ("receive", "final", 1000, 100_330, 0, receipt),
            (
                "send",
                "final",
                -40,
                -dust,
                170,
                {"txid": sent, "to": address(PAYEE), **self._mined(3)},
            ),
            ("sell", "signed", -100, 5000, 170, {"offer": offer}),
            ("buy", "final", 50, -2000, 170, {"txid": bought, "part_of": 9, **self._mined(5)}),
            ("sell", "final", -20, 1000, 0, {"txid": sold, **self._mined(6)}),
            ("buy", "cancelled", 10, -100, 0, {}),
            ("buy", "conflicted", 10, -100, 0, {"txid": shown(sha256d(outbid))}),
        ]
        blank = dict.fromkeys(["block", "depth", "txid", "to", "offer", "rejected"])
        return [
            blank
            | {"id": number, "kind": kind, "state": state}
            | {"tokens": str(tokens), "coin": str(coin), "fee": str(fee)}
            | more
            for number, (kind, state, tokens, coin, fee, more) in enumerate(rows, 1)
        ]

    def _mined(self, block: int) -> Json:
        return {"block": self.ids[block], "depth": TIP - block, "certified": True}

    def _order(self) -> None:
        _, send, offer, buy, quote, withdrawn, _ = self.items
        payment = {"to": address(PAYEE), "amount": "40"}
        orders = {
            "send": ("/v1/wallet/send", payment, send),
            "sell": ("/v1/wallet/sell", {"tokens": "100", "price": "5000"}, offer),
            "buy": (
                "/v1/market/buy",
                {"tokens": "100", "limit": "4000"},
                {"tokens": "50", "price": "2000", "fills": [{"kind": "live", "item": buy}]},
            ),
            "quote": (
                "/v1/market/quotes",
                {"side": "sell", "tokens": "20", "price": "1000"},
                quote,
            ),
            "withdraw": ("/v1/market/quotes/6/withdraw", {}, withdrawn),
        }
        for name, (path, body, reply) in orders.items():
            self.call(name, 80 if name == "buy" else 20, path, reply, body=body, key=name)
        preview = {"tokens": "50", "price": "2000", "fills": [{"tokens": "50", "price": "2000"}]}
        self.call(
            "preview", 19, "/v1/market/buy", preview, body=orders["buy"][1] | {"dry_run": True}
        )
        self.calls["buy"].preview = {"fee": "170"}
        self.lines += [record.Mempool(at, [send["txid"]], []) for at in (90, 110)]
        self.call("send again", 170, "/v1/wallet/send", send, body=payment, key="send")
        self.call(
            "lonely sell",
            360,
            "/v1/wallet/sell",
            {"code": "unsynced"},
            503,
            orders["sell"][1],
            "late",
        )
        for item in self.items:
            data = {
                "number": item["id"],
                "type": "activity",
                "id": item["id"],
                "state": item["state"],
                "block": self.ids[TIP],
            }
            self.lines.append(Event("node", 2, 21, data))

    def _fail(self) -> None:
        for host in [*PROVIDERS, "node"]:
            self.change(0, host, "start", "up")
        self.change(90, "liar", "lie", detail=("invalid-blocks",))
        self.change(130, "liar", "honest")
        self.change(150, "node", "kill", "down")
        self.change(151, "node", "start", "up")
        self.change(160, "node", "pause", "frozen")
        self.change(165, "node", "resume")
        for host in PROVIDERS:
            self.change(300, host, "kill", "down")
            self.change(370 if host == "liar" else 400, host, "start", "up")
        self.change(365, "liar", "lie", detail=("wrong-ledger-hash",))
        self.change(400, "liar", "honest")

    def _restore(self) -> None:
        """Another host gets the wallet from a backup, and has searched the chain by the end."""
        self.lines.append(record.Wallet(200, "copy", WORDS, "backup"))
        self.change(200, "copy", "new_folder", "start")
        self.change(201, "copy", "up")
        self.call(
            "no token yet", 200, "/v1/wallet/history", {"code": "bad_token"}, 401
        ).host = "copy"
        info: Json = {"block": self.ids[TIP], "scanned": TIP, "rescanning_from": None, "gaps": []}
        self.call("copy's search", 210, "/v1/wallet", info).host = "copy"
        offer = self.calls["sell"]
        self.call(
            "copy's offer", 205, offer.path, offer.reply, 200, offer.body, "again"
        ).host = "copy"
        for name, order, status, reply in (
            ("send elsewhere", self.calls["send"], 200, self.calls["send"].reply),
            ("buy elsewhere", self.calls["buy"], 200, self.calls["buy"].reply),
            ("quote elsewhere", self.calls["quote"], 409, {"code": "key_unverifiable"}),
        ):
            call = self.call(name, 206, order.path, reply, status, order.body, order.key)
            call.host, call.elsewhere = "copy", True
        self.lines += [
            replace(line, host="copy", opened=200, got=210)
            for line in self.lines
            if isinstance(line, Event)
        ]
        for name, at in (
            ("earlier wallet", 219),
            ("history", 220),
            ("last history", 501),
            ("wallet", 501),
        ):
            original = self.calls[name]
            self.call(f"copy's {name}", at, original.path, original.reply).host = "copy"

    def _restore_late(self) -> None:
        """A third host searches from the purchase on, and so misses the coin that paid for it."""
        self.lines += [self.late_wallet, record.Wallet(250, "late", WORDS, "words")]
        self.change(230, "late", "start", "up")
        bought, sold = self.items[3:5]
        items = [bought | {"coin": None, "fee": None}, sold]
        history = {"block": self.ids[TIP], "event": 2, "items": items, "next": None}
        history |= {"incomplete_from": 1, "incomplete": "the restore began too late"}
        self.call("late history", 240, "/v1/wallet/history", history).host = "late"
        balance = self.call("late balance", 240, "/v1/wallet/balance", self.calls["wallet"].reply)
        balance.host = "late"
        balance.reply["coin"] |= {"total": None, "spendable": "0", "unknown": "it began too late"}
        self.call(
            "late wallet", 501, "/v1/wallet/balance", self.calls["wallet"].reply
        ).host = "late"

    def _keep_shop(self) -> None:
        """The wallet hands out all of its addresses but the usual ones."""
        for number in range(1, len(RING)):
            script, coin = RING[number], COIN_RING[number]
            reply = {"token_address": address(script), "coin_address": address(coin)}
            self.call(f"fresh {number}", 30, "/v1/wallet/receive", reply, body={"fresh": True})
        refusal = {"code": "no_fresh_address"}
        self.call("none fresh", 31, "/v1/wallet/receive", refusal, 409, {"fresh": True})

    def _restart_a_maker(self) -> None:
        """Another wallet posts a quote, which is paused after a restart until it is resumed."""
        self.lines.append(record.Wallet(180, "maker", "other words", "new"))
        self.change(180, "maker", "start", "up")
        self.change(185, "maker", "kill", "down", "start", "up")
        quote = self.items[5] | {"id": 1, "state": "negotiating", "live": {"needs_resume": False}}
        paused = quote | {"live": {"needs_resume": True}}
        history = self.calls["history"].reply | {"event": 1, "items": [quote]}
        terms = {"side": "buy", "tokens": "10", "price": "100"}
        lines = {"total": "0", "pending": "0", "spendable": "0"}
        empty: Json = {"block": self.ids[TIP], "tokens": lines | {"detached": "0"}}
        empty["certified"] = self.ids[TIP]
        empty["coin"] = {**lines, "block": self.ids[TIP], "unheard_providers": 0}
        for call in (
            self.call("bid", 182, "/v1/market/quotes", quote, body=terms, key="bid"),
            self.call("paused", 186, "/v1/wallet/history", history | {"items": [paused]}),
            self.call("still paused", 187, "/v1/wallet/history", history | {"items": [paused]}),
            self.call("resume", 188, "/v1/market/quotes/resume", {"items": [quote]}, body={}),
            self.call("listed again", 189, "/v1/wallet/history", history),
            self.call("maker's wallet", 501, "/v1/wallet/balance", empty),
        ):
            call.host = "maker"

    def _order_with_limits(self) -> None:
        """The purchase is also a limit order. An offer ends before 0, the time of all blocks."""
        reply: Json = {"tokens": "0", "price": "0", "fills": [], "order": {"id": 9}}
        body = {"tokens": "50", "limit": "2000", "max_fee": "170", "rest": {"kind": "standing"}}
        for name, at in (("limit", 21), ("limit again", 22)):
            self.call(name, at, "/v1/market/buy", reply, body=body, key="limit")
        cancelled = {"id": 9, "order": {"parts": [4]}}
        self.call("cancel limit", 23, "/v1/wallet/history/9/cancel", cancelled, 200, {}, "cancel")
        offer = {"text": None, "open": False, "outpoint": f"{'33' * 32}:0", "ends": -1}
        self.item("copy's last history", 6)["offer"] = offer
        self.call("lone limit", 190, "/v1/market/sell", reply, 200, body, "lone").host = "maker"
        order = {"side": "buy", "tokens": "50", "limit": "2000", "unplaced": "0", "parts": [4]}
        order["confirmed"] = "50"
        item = {"id": 9, "kind": "order", "state": "final", "paused": None, "order": order}
        event = {"number": 8, "type": "activity", "id": 9, "state": "final", "block": None}
        self.lines.append(Event("node", 2, 24, event))
        for name in HISTORIES:
            self.calls[name].reply["items"].append(deepcopy(item))
            self.calls[name].reply["event"] = event["number"]

    def _order_beside_the_book(self) -> None:
        """A wallet that is never read again bids under a lot, and buys a cheaper one."""
        self.lines.append(record.Wallet(170, "maker", "a third wallet", "new"))
        ask = {"id": "dear", "offer": "kstoffer1", "tokens": "100", "price": "5000", "own": False}
        book = self.calls["book"].reply | {"asks": [ask], "ask_count": 1}
        bid = {"side": "buy", "tokens": "100", "price": "4000"}
        bought = self.items[6] | {"id": 2, "state": "pending", "tokens": "100", "coin": "-4500"}
        terms = {"tokens": "100", "price": "4500"}
        traded = terms | {"fills": [terms | {"row": "cheap", "kind": "live", "item": bought}]}
        wish = {"tokens": "100", "limit": "9000"}
        for call in (
            self.call("book before", 171, "/v1/market/book", book),
            self.call("low bid", 172, "/v1/market/quotes", self.items[5], 200, bid, "low"),
            self.call("best buy", 172, "/v1/market/buy", traded, 200, wish, "best"),
            self.call("book after", 173, "/v1/market/book", book),
        ):
            call.host = "maker"

    def _be_refused(self) -> None:
        """A key names the coin that the payment took, and a bid is above the book's lot."""
        key = preview_key(self.items[0]["txid"], 2)
        refusal, body = {"code": "key_undecided"}, {"to": address(DEALER), "amount": "1"}
        self.call("undecided", 101, "/v1/wallet/send", refusal, 409, body, key)
        bid = {"side": "buy", "tokens": "100", "price": "6000"}
        call = self.call("crossed", 172, "/v1/market/quotes", {"code": "crossed"}, 409, bid, "high")
        call.host = "maker"

    def _pay_a_list(self) -> None:
        """The payment is also a list of one payee."""
        body = {"payees": [self.calls["send"].body]}
        self.call("list", 20, "/v1/wallet/send-many", self.items[1], 200, body, "list")
        for name in HISTORIES:
            self.item(name, 2).update(deepcopy(body))

    def _sign_outside(self) -> None:
        raw = transaction([("44" * 32, 0)], [(DEALER, 1000)])
        unsigned, item = (
            {"psbts": psbts(raw)},
            {"id": 1, "offer": None, "txid": shown(sha256d(raw))},
        )
        for name in ("unsigned", "unsigned again"):
            self.call(name, 40, "/v1/wallet/outputs/split", unsigned, 202, {}, "cold")
        self.call("watch", 39, "/v1/wallet/watch", {}, body={})
        for name in ("signed", "signed again"):
            self.call(name, 41, "/v1/wallet/signed", item, body=unsigned)

    def _look_back(self) -> None:
        """A copy has searched only to before the sale, and has just a claim for the payment."""
        self.lines.append(record.Wallet(240, "behind", WORDS, "words"))
        self.change(240, "behind", "start", "up")
        receipt, sent, offer, bought, sold = self.items[:5]
        items = [receipt, sent | {"tokens": None, "claimed_tokens": "-40"}, offer, bought]
        items = [item | {"state": "confirmed"} if item["block"] else item for item in items]
        items = [i | {"depth": 5 - i["block"]["height"]} if i["block"] else i for i in items]
        items.append(sold | {"state": "pending", "block": None, "depth": None, "certified": False})
        history = {"block": self.ids[5], "event": 5, "items": items, "next": None}
        history |= {"incomplete_from": None, "unknown": "an amount can't be proved"}
        self.call("early history", 241, "/v1/wallet/history", history).host = "behind"
        balance = self.calls["wallet"]
        self.call("caught up", 501, balance.path, balance.reply).host = "behind"

    def _ask_a_monitor(self) -> None:
        """It is asked while all are well, and after the liar has died."""
        self.change(0, "monitor", "start", "up")
        self.change(1055, "liar", "kill", "down")
        well: Json = {"outage": None, "outage_s": None, "index": None}
        dead = well | {"outage": "unheard", "outage_s": 37}
        for name, at, last in (("all well", 80, well), ("one dead", 1095, dead)):
            reply = {"providers": [dict(well), dict(well), last]}
            self.call(name, at, "/v1/monitor", reply).host = "monitor"

    def _agree(self) -> None:
        """The wallet is declared the only copy. A new one refuses a bare key, and then locks."""
        self.call("declared", 9, "/v1/wallet/only-copy", {}, body={})
        terms = {"fee_rate": 0.5, "agreed": {"tokens": "-40", "coin": "-330"}}
        for name in ("send", "send again", "send elsewhere"):
            self.calls[name].body |= terms
        self.calls["buy"].body["agreed"] = [{"tokens": "50"}]
        for at, host in ((171, "maker"), (181, "maker"), (204, "copy")):
            self.call("declaration", at, "/v1/wallet/only-copy", {}, body={}).host = host
        refusal, body = {"code": "bare_key"}, self.calls["sell"].body
        self.call("bare", 202, "/v1/wallet/sell", refusal, 409, body, "bare").host = "copy"
        info = self.calls["copy's search"].reply | {"encrypted": True, "locked": True}
        self.call("locked", 153, "/v1/wallet", info)

    def _keep_books(self) -> None:
        """A clerk labels, polls, pages and follows the feed. The dealer is a customer."""
        label = {"address": address(PAYEE), "label": "Ann"}
        self.call("label", 50, LABELS, label, body=label)
        self.call("labels", 155, LABELS, {"labels": [label]})
        status = self.calls["status"].reply | {"cursor": "same"}
        self.call("poll", 141, "/v1/status?after=same", status).got += POLL_S
        for at in (142, 145):
            self.call(f"look at {at}", at, "/v1/status", status)
        history = self.calls["history"].reply
        items = history["items"][::-1]
        self.call("page", 100.5, PAGE, history | {"items": items[:4], "next": 5})
        self.call("last page", 101, f"{PAGE}&before=5", history | {"items": items[4:]})
        for event in (line for line in self.lines if isinstance(line, Event)):
            event.data["cursor"] = f"{event.data['number']}-hash"
        for call in self.calls.values():
            if call.route == "/v1/wallet/history" and "event" in call.reply:
                call.reply["cursor"] = f"{call.reply['event']}-hash"
        customer = {"token_address": address(DEALER), "coin_address": address(DEALER)}
        self.call("customers", 50, f"{FEED}/addresses", {"customers": [customer]}, body={})
        self.calls["earlier wallet"].reply["deposits"] = {"tokens": "0", "coin": "0"}
        rows = [row | {"block": self.ids[2]} for row in self.items[0]["received"]]
        swept = {"outpoint": f"{self.items[3]['txid']}:3", "address": address(DEALER)}
        rows.append(swept | {"tokens": None, "coin": "2000", "block": self.ids[5]})
        feed = {"block": self.ids[TIP], "restarted": False, "more": False, "incomplete_from": None}
        self.call("feed", 50, FEED, feed | {"deposits": [r | {"state": "final"} for r in rows]})
        self.call("later feed", 100, FEED, feed | {"deposits": [], "final_to": 2})
        self.call("last feed", 501, FEED, feed | {"deposits": []})

    def _lose_items(self) -> None:
        """Another wallet's offer and payment have lost a race. A copy's deposit is reorged."""
        offer = {"text": None, "open": False, "outpoint": f"{'33' * 32}:0", "ends": 222}
        ended = self.items[6] | {"id": 2, "kind": "sell", "offer": offer}
        body = {"tokens": "10", "price": "9000", "seconds": 60}
        self.lines.append(record.Wallet(160, "maker", "a fourth wallet", "new"))
        self.call("declaration", 161, "/v1/wallet/only-copy", {}, body={}).host = "maker"
        self.call("timed", 162, "/v1/wallet/sell", ended, 200, body, "timed").host = "maker"
        lost = self.items[6] | {"id": 3, "kind": "send"}
        history = self.calls["listed again"].reply | {"items": [ended, lost]}
        self.call("lost items", 163, "/v1/wallet/history", history).host = "maker"
        self.reorged = {"number": 9, "type": "activity", "id": 1, "state": "reorged"}
        self.reorged["block"] = self.ids[1]
        self.lines.append(Event("behind", 241, 242, self.reorged))
        listing = self.items[2]["offer"]["outpoint"][:64]
        bought, sold = (item["txid"] for item in self.items[3:5])
        unspent = [(listing, 0), (listing, 1), (bought, 2), (sold, 1), (sold, 2)]
        outputs = [{"outpoint": f"{txid}:{vout}"} for txid, vout in unspent]
        listed = [output | {"confirmed": True, "state": "waiting"} for output in outputs]
        reply = {"block": self.ids[TIP], "outputs": listed}
        self.call("last outputs", 501, "/v1/wallet/outputs", reply)

    def _linger(self) -> None:
        self.lines.append(record.Played("everything", 0, 500, None))
        self.change(510, "node", "memory", detail=("50000",))
        self.change(510, "node", "proofs")
        for host in PROVIDERS:
            self.change(600, host, "prune", detail=("5",))
            self.change(1100, host, "kill", "down")
        check = self.call("check", 610, "check", [{"message": "it has pruned old blocks"}])
        check.host, check.command = "p0", ["provider", "check"]
        info = self.calls["copy's search"].reply | {
            "rescanning_from": 1,
            "gaps": ["all are pruned"],
        }
        self.call("held-up search", 700, "/v1/wallet", info).host = "late"
        self.call("repaired", 1050, "/v1/providers", self.calls["providers"].reply)
        self.calls["repaired"].reply["providers"][2]["standing"] = "current"
        self.balances("old chain", 7000, None)

    def _look(self) -> None:
        tip = self.ids[TIP]
        for name, at in (("served", 100), ("quiet", 235), ("unserved", 310), ("last", 501)):
            self.balances(name, at)
        for name, at in (("woken", 161), ("catching up", 290), ("lonely", 360), ("tempted", 380)):
            self.balances(name, at, None)
        self.balances("outrun", 120, None)
        self.balances("provider's", 200)
        self.calls["provider's"].host = "p0"
        for name, at, resumed in (("status", 140, None), ("resumed", 152, self.figures(10))):
            status = {"state": "synced", "block": tip, "snapshot": self.ids[10], "resumed": resumed}
            self.call(name, at, "/v1/status", status)
        for name, at in (("history", 100), ("history again", 102), ("last history", 501)):
            history = {"block": tip, "event": len(self.items), "items": self.items, "next": None}
            self.call(name, at, "/v1/wallet/history", history | {"incomplete_from": None})
        for name, at in (("export", 101), ("last export", 502)):
            self.call(name, at, "/v1/wallet/history.csv", EXPORT)
        coin = {"block": tip, "total": "98490", "pending": "0", "unheard_providers": 0}
        coin |= {"spendable": "97500", "with_tokens": "990"}
        tokens = {"total": "990", "pending": "-10", "spendable": "880", "offered": "100"}
        balance = {"block": tip, "tokens": tokens | {"detached": "0"}, "coin": coin}
        balance["certified"] = dict(tip)
        self.call("wallet", 501, "/v1/wallet/balance", balance)
        self.call("earlier wallet", 99, "/v1/wallet/balance", balance)
        newer = {"block": self.ids[TIP - 1], "found": coin["total"], "found_at": tip}
        self.call("newer coin", 98, "/v1/wallet/balance", balance | {"coin": coin | newer})
        output = {"outpoint": f"{self.items[3]['txid']}:2", "tokens": "0", "coin": "96500"}
        outputs = [output | {"confirmed": True, "state": "spendable"}]
        self.call("outputs", 100, "/v1/wallet/outputs", {"block": tip, "outputs": outputs})
        addresses = {"token_address": address(OURS[0]), "coin_address": address(COIN_RING[0])}
        self.call("receive", 100, "/v1/wallet/receive", addresses)
        ask = {"offer": "kstoffer1", "tokens": "100", "price": "5000", "own": True}
        asks = [ask, {"offer": None, "tokens": "10", "price": "600"}]
        book = {"block": tip, "synced": True, "complete": True, "asks": asks, "bids": []}
        book["ask_count"] = len(asks)
        self.call("book", 100, "/v1/market/book", book)
        trade = {
            "block": self.ids[5],
            "txid": self.items[3]["txid"],
            "tokens": "50",
            "price": "330",
        }
        self.call("trades", 100, "/v1/market/trades", {"block": tip, "trades": [trade]})
        self.call("roster", 100, "/v1/roster", {"roster": 2})
        for name, at in (("providers", 120), ("later providers", 290), ("last providers", 501)):
            entries = [{"blame": None}, {"blame": None}, {"blame": "an invalid block"}]
            self.call(name, at, "/v1/providers", {"roster": 2, "providers": entries})
        early = {"roster": 1, "providers": [{"blame": None} for _ in PROVIDERS]}
        self.call("early providers", 50, "/v1/providers", early)
        self.call("guard", 100, "/v1/wallet", {"code": "bad_token"}, 401).expect = "bad_token"
