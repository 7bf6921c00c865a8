"""When a wallet signs, and what."""

from collections import defaultdict
from collections.abc import Iterator

from ...bitcoin import Tx, unshown
from ...keys import is_for_tokens
from ...record import Call
from ..case import LIST, SIGNING, Case
from ..rule import Check
from ..terms import lot
from ..timeline import LAG_S

_PREVIEWS_KEY = "kstkey1"
_UNLOCKING = ("/v1/wallet", "/v1/wallet/restore", "/v1/wallet/unlock")


def cut_off_nodes_sign_no_swap(case: Case) -> Iterator[Check]:
    """From the moment that no provider can answer, a node lists, takes and trades nothing."""
    timeline = case.timeline
    for purse in case.purses:
        for call in (c for c in purse.new_signings() if c.route != "/v1/wallet/send"):
            cuts = (cut for cut in timeline.lives[call.host].cuts if not cut.detail)
            is_cut = any(cut.covers(call.sent - LAG_S, call.got) for cut in cuts)
            if is_cut or all(life.is_gone(call.sent, call.got) for life in timeline.providers):
                yield Check(not call.ok or call.reply.get("fills") == [], call, call.reply)


def bare_keys_need_a_declaration(case: Case) -> Iterator[Check]:
    """A new, restored or copied wallet takes no bare key until it is declared the only copy."""
    for purse in (purse for purse in case.purses if purse.wallet.origin not in ("twin", "rescan")):
        since = case.upgraded(purse.wallet.host)
        declared = [c.sent for c in purse.calls if c.route.endswith("/only-copy") and c.got > since]
        for key, (call, *_) in purse.orders.items():
            is_bare = call.route in (*SIGNING, LIST) and not key.startswith(_PREVIEWS_KEY)
            if is_bare and call.status and not any(at < call.got for at in declared):
                yield Check(not call.ok, call, (purse.wallet.origin, key, call.reply))


def restarts_lock_the_wallet(case: Case) -> Iterator[Check]:
    """After a start, a wallet that has a passphrase is locked until a client gives that."""
    openings = defaultdict(list)
    for call in case.calls:
        if call.command or (call.route in _UNLOCKING and call.body is not None):
            openings[call.host].append(call)
    for purse in case.purses:
        for call in (call for call in purse.readings if call.reply.get("encrypted")):
            started = case.timeline.lives[call.host].last(["start"], call.sent)
            if not any(c.got > started and c.sent < call.got for c in openings[call.host]):
                yield Check(call.reply["locked"], call, call.reply)


def orders_keep_to_what_was_agreed(case: Case) -> Iterator[Check]:
    """An order's legs are no worse than `agreed`, and a market order trades no more."""
    for call in _agreements(case):
        agreed, reply = call.body["agreed"], call.reply
        if isinstance(agreed, list):
            holds = int(reply["tokens"]) <= sum(int(part["tokens"]) for part in agreed)
        else:
            legs = [leg for leg in ("tokens", "coin") if agreed[leg] is not None]
            holds = all(int(reply[leg]) >= int(agreed[leg]) for leg in legs)
        yield Check(holds, call, (agreed, reply))


def transactions_pay_their_fee_rate(case: Case) -> Iterator[Check]:
    """A payment, an offer's opening or its purchase pays at least the rate that was ordered."""
    txs = case.truth.txs | case.pooled_txs
    for call in _agreements(case):
        item = call.reply
        if call.route.startswith("/v1/wallet/") and "fee_rate" in call.body:
            tx = txs.get(unshown(item["txid"]) if item["txid"] else lot(item)[0])
            if tx and all(txid in txs for (txid, _), _ in tx.inputs):
                spent = sum(txs[txid].outputs[vout].value for (txid, vout), _ in tx.inputs)
                fee, size = spent - sum(output.value for output in tx.outputs), _least_size(tx)
                yield Check(fee >= int(call.body["fee_rate"] * size), call, (fee, size, call.body))


def tokens_stay_in_their_account(case: Case) -> Iterator[Check]:
    """No wallet puts its tokens on a key of base coin, where other software would strand them."""
    truth = case.truth
    leaves = [link for link in truth.states if link.valid and not link.children]
    wallets = (held for leaf in leaves for held in truth.states[leaf].wallets.values())
    signed = (it for held in wallets for it in held.moves.items() if it[1].spent)
    for txid, vout in {(txid, vout) for txid, move in signed for vout in move.lots}:
        chain = truth.chain_of[truth.txs[unshown(txid)].outputs[vout].script]
        yield Check(is_for_tokens(chain), f"{txid}:{vout}", chain)


def _agreements(case: Case) -> Iterator[Call]:
    """The orders that name `agreed`, and that their first attempt placed as new items."""
    for purse in case.purses:
        for call in purse.new_signings():
            is_new = call.ok and call.reply.get("id") not in purse.listed_before(call)
            if is_new and call.body.get("agreed") and not case.signed_elsewhere(call):
                yield call


def _least_size(tx: Tx) -> float:
    """Its virtual bytes, if each input is a taproot key's with the shortest signature."""
    outputs = sum(9 + len(output.script) for output in tx.outputs)
    return 10 + 41 * len(tx.inputs) + outputs + (2 + 66 * len(tx.inputs)) / 4
