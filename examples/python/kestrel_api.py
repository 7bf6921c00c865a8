"""A client of a node's HTTP API, with only the standard library."""

import json
import os
import urllib.error
import urllib.parse
import urllib.request
from typing import Any


class RefusalError(Exception):
    """The node has answered with an error. Programs go by its `code`."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(f"{code}: {message}")
        self.code = code


class Node:
    def __init__(self) -> None:
        # Other accounts can read a program's arguments, so the token is not one of them.
        self.token = os.environ["KESTREL_TOKEN"]
        self.address = os.environ.get("KESTREL_API", "127.0.0.1:7412")
        # A proxy in the environment must not get the token.
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def get(self, path: str, **query: str | int) -> Any:
        return self._call(f"{path}?{urllib.parse.urlencode(query)}", None)

    def post(self, path: str, **body: Any) -> Any:
        return self._call(path, json.dumps(body).encode())

    def _call(self, path: str, body: bytes | None) -> Any:
        headers = {"Authorization": f"Bearer {self.token}"}
        request = urllib.request.Request(f"http://{self.address}{path}", body, headers)
        try:
            with self.opener.open(request, timeout=120) as reply:
                return json.load(reply)
        except urllib.error.HTTPError as error:
            refusal = json.load(error)
            raise RefusalError(refusal["code"], refusal["message"]) from None
