"""Asks a private litecoind, with its default policy, which ways of carrying a proof it relays."""

import hashlib
import json
import os
import subprocess
import tempfile

N = 0xFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFEBAAEDCE6AF48A03BBFD25E8CD0364141
G = (
    0x79BE667EF9DCBBAC55A06295CE870B07029BFCDB2DCE28D959F2815B16F81798,
    0x483ADA7726A3C4655DA4FBFC0E1108A8FD17B448A68554199C47D08FFB10D4B8,
)
# The private key is 1, and so is each signature's nonce: this chain is thrown away.
KEY = b"\x02" + G[0].to_bytes(32)
FOLDER = tempfile.TemporaryDirectory()
PLACE = ["-regtest", f"-datadir={FOLDER.name}", "-rpcport=29443"]


def rpc(*words):
    words = [it if isinstance(it, str) else json.dumps(it) for it in words]
    command = ["litecoin-cli", *PLACE, "-rpcwait", "-stdin", words[0]]
    text = subprocess.check_output(command, input="\n".join(words[1:]), text=True).strip()
    return json.loads(text) if text[:1] in ("[", "{") else text


def sha(data):
    return hashlib.sha256(data).digest()


def push(data):
    size = len(data)
    head = [size] if size < 76 else [76, size] if size < 256 else [77, size % 256, size // 256]
    return bytes(head) + data


def count(number):
    return bytes([number]) if number < 253 else b"\xfd" + number.to_bytes(2, "little")


def tx(inputs, outputs):
    ins = [at + count(len(script)) + script + b"\xfd\xff\xff\xff" for at, script in inputs]
    outs = [value.to_bytes(8, "little") + count(len(script)) + script for value, script in outputs]
    return b"\2\0\0\0" + count(len(ins)) + b"".join(ins) + count(len(outs)) + b"".join(outs) + bytes(4)


def signature(unsigned):
    s = (int.from_bytes(sha(sha(unsigned + b"\1\0\0\0"))) + G[0]) % N
    numbers = [it.to_bytes(it.bit_length() // 8 + 1) for it in (G[0], min(s, N - s))]
    body = b"".join(b"\2" + push(it) for it in numbers)
    return b"\x30" + push(body) + b"\1"


def judge(name, pieces, outputs):
    """Each input reveals some pieces of data, to which its P2SH output has committed."""
    redeems = [
        b"".join(b"\xa8" + push(sha(it)) + b"\x88" for it in reversed(own)) + push(KEY) + b"\xac"
        for own in pieces
    ]
    addresses = [rpc("decodescript", it.hex())["p2sh"] for it in redeems]
    txid = rpc("sendmany", "", dict.fromkeys(addresses, 1))
    paid = rpc("getrawtransaction", txid, True)["vout"]
    paid = {it["scriptPubKey"]["addresses"][0]: it["n"] for it in paid}
    points = [bytes.fromhex(txid)[::-1] + paid[it].to_bytes(4, "little") for it in addresses]
    change = len(points) * 99_900_000 - sum(value for value, _ in outputs)
    outputs = [(change, b"\x51" + push(KEY[1:])), *outputs]
    inputs = []
    for point, own, redeem in zip(points, pieces, redeems, strict=True):
        signed = signature(tx([(it, redeem if it == point else b"") for it in points], outputs))
        inputs.append((point, b"".join(map(push, [signed, *own, redeem]))))
    raw = tx(inputs, outputs)
    verdict = rpc("testmempoolaccept", [raw.hex()], 0)[0]
    print(f"{name}: {len(raw)} bytes, {verdict.get('reject-reason', 'relayed')}")
    rpc("generatetoaddress", 1, REWARD)


def data(size):
    return (0, b"\x6a" + push(os.urandom(size)))


def pieces(*sizes):
    return [os.urandom(size) for size in sizes]


node = subprocess.Popen(
    ["litecoind", *PLACE, "-listen=0", "-acceptnonstdtxn=0", "-fallbackfee=0.0002"],
    stdout=subprocess.DEVNULL,
)
try:
    print(rpc("getnetworkinfo")["subversion"])
    rpc("createwallet", "miner")
    REWARD = rpc("getnewaddress")
    rpc("generatetoaddress", 110, REWARD)
    for size in (80, 81, 1000):
        judge(f"one data output of {size}", [[]], [data(size)])
    judge("two data outputs of 80", [[]], [data(80), data(80)])
    for value in (3299, 3300):
        fakes = [(value, b"\0" + push(it)) for it in pieces(*[32] * 32)]
        judge(f"1,024 in 32 outputs of {value} units", [[]], [data(16), *fakes])
    for sizes in [(520, 520), (520, 520, 384), (520, 520, 400), (521,)]:
        judge(f"pieces of {sizes} in one input", [pieces(*sizes)], [data(16)])
    for inputs in (58, 60):
        judge(f"1,424 in each of {inputs} inputs", [pieces(520, 520, 384) for _ in range(inputs)], [data(16)])
finally:
    node.terminate()
    node.wait()
