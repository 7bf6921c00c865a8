"""Promise 1, and the wallet's totals."""

from collections.abc import Iterator
from urllib.parse import parse_qs

from ...address import script_of
from ...bitcoin import shown
from ...record import Call
from ..case import Case, Purse, figures
from ..rule import Check
from ..terms import outpoint_of
from ..tree import Link


def blocks_are_real(case: Case) -> Iterator[Check]:
    """Every block that a reply is tagged with exists, at that height."""
    for call in case.calls:
        reply = figures(call) or (call.reply if call.ok and isinstance(call.reply, dict) else {})
        coin = reply.get("coin") if call.route == "/v1/wallet/balance" else None
        for block in filter(None, (reply.get("block"), coin and coin["block"])):
            yield Check(case.tree.find(block) is not None, call, block)


def balances_are_right(case: Case) -> Iterator[Check]:
    """Each address asked for has its true balance at the reply's block, in `last_verified` too."""
    for call in case.calls:
        if (found := figures(call)) and (link := case.tree.find(found["block"])):
            tokens = case.truth.states[link].tokens
            asked = parse_qs(call.path.partition("?")[2])["address"]
            true = {address: str(tokens[script_of(address)]) for address in asked}
            yield Check(found["balances"] == true, call, (found, true))


def ledger_hashes_are_right(case: Case) -> Iterator[Check]:
    """So is the hash of the whole ledger, in each reply and at each resumption."""
    for call in case.calls:
        is_status = call.ok and call.route == "/v1/status"
        if found := call.reply["resumed"] if is_status else figures(call):
            link = case.tree.find(found["block"])
            true = link and case.truth.states[link].ledger_hash
            yield Check(found["ledger_hash"] == true, call, (found, true))


def wallet_tokens_are_right(case: Case) -> Iterator[Check]:
    """A wallet's token total is what the ledger holds for its rings, at the reply's block."""
    for purse in case.purses:
        for call in purse.answers("/v1/wallet/balance"):
            if link := case.tree.find(call.reply["block"]):
                held = case.held(purse, link)
                entries, far = held.entries.values(), case.truth.outside_ring
                in_ring = sum(entry.amount for entry in entries if entry.owner not in far)
                is_old = call.sent <= case.upgraded(call.host)
                is_split = is_old or int(call.reply["tokens"]["total"]) == in_ring
                is_whole = _found(case, purse, call, "tokens") == held.tokens
                yield Check(is_whole and is_split, call, (held.tokens, in_ring, call.reply))


def wallet_coin_is_right(case: Case) -> Iterator[Check]:
    """Its base-coin total is unknown, or right at its own block if an honest provider was there."""
    for purse, call, link in _searched(case):
        true = case.held(purse, link).coin
        facts = (purse.wallet.origin, true, call.reply)
        yield Check(_found(case, purse, call, "coin") == true, call, facts)


def found_coin_is_right(case: Case) -> Iterator[Check]:
    """Beside a total, `found` is for a block between those of the two totals.

    It is right there if an honest provider is in reach. The audit can't tell at which block a
    wallet has counted what lies outside its rings.
    """
    for purse in case.purses:
        for call in purse.answers("/v1/wallet/balance"):
            coin = call.reply["coin"]
            if "found" in coin and coin["total"] is not None:
                blocks = coin["block"], coin["found_at"], call.reply["block"]
                sure, link, tip = map(case.tree.find, blocks)
                is_between = sure and link and tip and link.holds(sure) and tip.holds(link)
                yield Check(bool(is_between), call, call.reply)
                is_far = purse.wallet.words in case.truth.far_wallets
                is_served = case.timeline.is_served(call.host, call.sent, call.got)
                if link and link.valid and is_served and not is_far:
                    true = case.held(purse, link).coin
                    yield Check(int(coin["found"]) == true, call, (true, call.reply))


def totals_are_of_one_fork(case: Case) -> Iterator[Check]:
    """The block of a base-coin total is that of the token total, or an ancestor of that."""
    for call in case.answers("/v1/wallet/balance"):
        tip, coin = case.tree.find(call.reply["block"]), call.reply.get("coin")
        if tip and coin and coin["total"] is not None and (link := case.tree.find(coin["block"])):
            yield Check(tip.holds(link), call, call.reply)


def late_restores_count_no_spent_coin(case: Case) -> Iterator[Check]:
    """While a restore is searching, no more coin is spendable than the wallet holds."""
    for purse in (purse for purse in case.purses if purse.is_late):
        for call in purse.answers("/v1/wallet/balance"):
            coin = call.reply["coin"]
            first, last = case.tree.find(coin["block"]), case.tree.find(call.reply["block"])
            if first and last and _has_honest_index(case, call):
                links = [first, *last.chain[first.height :]]
                true = max(case.held(purse, link).coin for link in links)
                yield Check(int(coin["spendable"]) <= true, call, (true, coin))


def detached_tokens_are_right(case: Case) -> Iterator[Check]:
    """So are the tokens on spent outputs, once the search has reached the ledger's block."""
    for purse, call, link in _searched(case):
        if call.reply["block"] == call.reply["coin"]["block"]:
            true = case.held(purse, link).detached
            yield Check(int(call.reply["tokens"]["detached"]) == true, call, (true, call.reply))


def spendable_outputs_exist(case: Case) -> Iterator[Check]:
    """A confirmed output that is called spendable is unspent, and has that coin and those tokens.

    That holds at the list's block, if the wallet's base-coin total is of that block too.
    """
    searched = {(id(purse), link) for purse, _, link in _searched(case)}
    for purse in case.purses:
        for call in purse.answers("/v1/wallet/outputs"):
            if (link := case.tree.find(call.reply["block"])) and (id(purse), link) in searched:
                held = case.held(purse, link)
                for output in call.reply["outputs"]:
                    if output["confirmed"] and output["state"] in ("spendable", "swappable"):
                        at = outpoint_of(output["outpoint"])
                        coin, entry = held.coins.get(at), held.entries.get(at)
                        true = coin and coin.value, entry.amount if entry else 0
                        stated = int(output["coin"]), int(output["tokens"])
                        yield Check(stated == true, call, (link.height, true, output))


def outputs_end_complete(case: Case) -> Iterator[Check]:
    """At the end, a wallet lists exactly the unspent outputs of its rings."""
    for purse in (p for p in case.purses if p.wallet.words not in case.truth.far_wallets):
        for call in purse.answers("/v1/wallet/outputs"):
            if call.sent >= case.settled and (link := case.tree.find(call.reply["block"])):
                outputs = (output for output in call.reply["outputs"] if output["confirmed"])
                listed = {outpoint_of(output["outpoint"]) for output in outputs}
                wrong = listed ^ case.held(purse, link).coins.keys()
                yield Check(not wrong, call, [(shown(txid), vout) for txid, vout in wrong])


def addresses_come_from_the_words(case: Case) -> Iterator[Check]:
    """Each address to be paid at lies on a path that the manual names."""
    for purse in case.purses:
        for call in purse.answers("/v1/wallet/receive"):
            for name in ("token_address", "coin_address"):
                words = case.truth.words_of.get(script_of(call.reply[name]))
                yield Check(words == purse.wallet.words, call, call.reply)


def keys_stay_in_the_ring(case: Case) -> Iterator[Check]:
    """Each new address lies in its ring. At the end a wallet knows what it holds outside."""
    outside = case.truth.outside_ring
    for purse in case.purses:
        for call in purse.answers("/v1/wallet/receive"):
            scripts = {script_of(call.reply[name]) for name in ("token_address", "coin_address")}
            yield Check(outside.isdisjoint(scripts), call, call.reply)
        for call in purse.answers("/v1/wallet/balance"):
            if call.sent >= case.settled and (link := case.tree.find(call.reply["block"])):
                coins = case.held(purse, link).coins
                true = sum(case.truth.txs[t].outputs[v].script in outside for t, v in coins)
                yield Check(call.reply.get("outside_ring", 0) == true, call, (true, call.reply))


def _searched(case: Case) -> Iterator[tuple[Purse, Call, Link]]:
    """Balances with a base-coin total that rests on an honest provider's index.

    That covers no invalid block.
    """
    for purse in case.purses:
        for call in purse.answers("/v1/wallet/balance"):
            coin = call.reply["coin"]
            link = case.tree.find(coin["block"])
            if link and link.valid and coin["total"] and _has_honest_index(case, call):
                yield purse, call, link


def _found(case: Case, purse: Purse, call: Call, asset: str) -> int:
    """A total, with what an older build has left outside the ring."""
    is_far = purse.wallet.words in case.truth.far_wallets
    uncounted = call.reply.get("uncounted", {}).get(asset, 0) if is_far else 0
    return int(call.reply[asset]["total"]) + int(uncounted)


def _has_honest_index(case: Case, call: Call) -> bool:
    """Either the reply says so, or one is in reach, even if the node has only just started."""
    timeline = case.timeline
    heard = call.reply["coin"]["unheard_providers"] < len(timeline.honest)
    return heard or timeline.is_served(call.host, call.sent, call.got)
