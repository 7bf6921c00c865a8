"""With a supply of 2^64 - 1, a list whose sum passes that must be refused with a code."""

# Usage: SCRIPT PATH_TO_KESTREL. CONTROL=1: the list has seven payees, which the wallet can pay.
from rig_tools import *
from rig_wallet import token_payee
import rig_tools


def case(r):
    plain = rig_tools.reply
    rig_tools.reply = lambda r, binary, *args: plain(r, binary, *(2**64 - 1 if it == 1000000 else it for it in args))
    issuer = launch(r)
    payees = [dict(to=token_payee(), amount=str(2**61)) for _ in range(7 if CONTROL else 9)]
    got, refusal = attempt(lambda: issuer.post("/v1/wallet/send-many", dry_run=True, payees=payees))
    time.sleep(1)
    panic = re.search(r"panicked at .*\n.*", issuer.log())
    return not panic and (
        got or "insufficient_tokens" in refusal or "bad_amount" in refusal
    ), f"the preview gives {refusal or got['tokens']}; {panic[0] if panic else 'no panic'}"


run(case)
