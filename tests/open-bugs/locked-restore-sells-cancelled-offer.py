"""A wallet is restored, and locked before its search has found an offer's cancellation. A fork replaces the deposit that paid for that cancellation.
The offer must not be sold, unless the wallet had asked to be unlocked. CONTROL=1: the wallet is locked only after its search."""

from rig_wallet import *
from rig_doubts import *


def case(r):
    issuer = r.launch()
    a = funded(r, issuer, "a", coins=(0.01,))
    b = Node(r, "b")
    offer = order(a, "sell", tokens="100", price="100000")
    raw(r, offer["offer"]["outpoint"][:64])
    r.mine(1)
    settle(a)
    text = a.item(offer)["offer"]["text"]
    r.confirm(order(a, "send", to=coin_payee(), all=True), a)
    (deposit,) = fund(r, a, 0.001)
    rival = rival_of(r, deposit)
    r.mine(1)
    settle(a)
    raw(r, cancel(a, offer, fee_rate=150)["txid"])
    r.mine(1)
    settle(a)
    kill(a)
    time.sleep(1)
    # The provider's pause stands for a search of real length.
    r.provider.send_signal(signal.SIGSTOP)
    b.post("/v1/wallet/restore", words=a.words, passphrase="a long passphrase")
    if not CONTROL:
        b.post("/v1/wallet/lock")
    r.provider.send_signal(signal.SIGCONT)
    settle(b)
    time.sleep(5)
    b.post("/v1/wallet/lock")
    item = must(lambda: next((it for it in history(b) if it["state"] == "cancelled"), None), "the cancelled offer")
    said = " ".join([item["paused"] or "", b.cli("balance")[1], b.cli("history")[1], b.cli("wallet", "info")[1]])
    say(said)
    if any("unlock" in line.lower() and "cancel" in line.lower() for line in said.splitlines()):
        return True, "the wallet asks to be unlocked"
    fork(r, 2, [[rival], [], []])
    settle(b, issuer)
    until(lambda: mempool(r), 15)
    r.mine(1)
    settle(b, issuer)
    between = b.item(item)
    status, taken = attempt(issuer, "take", offer=text)
    if status == 200:
        r.pooled(taken["txid"])
    r.mine(7)
    settle(b)
    total = b.balance()["tokens"]["total"]
    return (
        total == "1000",
        f"the offer read cancelled, after the fork {between['state']} ({between['paused']}), and now {b.item(item)['state']}; the wallet has {total} of 1000 KST",
    )


run(case)
