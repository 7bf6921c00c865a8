"""500 clients, under the limit of 512, resume the event stream 9,600 events back, under the limit of 10,000, and read slowly.
The node's memory must stay modest. In the control they resume at the newest event."""

from rig_fleet import *

STREAMS = 500


def case(r):
    t = launch(r)
    fund(r, t, 10)
    old = t.get("/v1/wallet/history")["cursor"]
    for i in range(150):
        quotes = [{"side": "sell", "tokens": "100", "price": str(2000000 + i + 1000 * n)} for n in range(64)]
        must(lambda: t.post("/v1/market/quotes/ladder", quotes=quotes), "a ladder")
    after, before, streams = t.get("/v1/wallet/history")["cursor"] if CONTROL else old, memory_mb(t.proc), []
    for _ in range(STREAMS):
        s = socket.socket()
        s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        s.settimeout(300)
        s.connect(("127.0.0.1", t.api))
        s.sendall(
            f"GET /v1/wallet/events?after={after} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token(t)}\r\n\r\n".encode()
        )
        streams.append(s)
    time.sleep(1)
    wait = timed(lambda: raw(t, "GET", "/v1/wallet/balance", timeout=300))[0]
    served = sum(b" 200 " in s.recv(64) for s in streams)
    must(lambda: (cpu := cpu_s(t.proc), time.sleep(2)) and cpu_s(t.proc) < cpu + 0.1, "the node to be idle", 300)
    held = memory_mb(t.proc)
    return (
        held < before + 400,
        f"{served} of {STREAMS} streams were served; the node went from {before} to {held} MB, and a balance call waited {wait} s",
    )


run(case)
