"""What a rule is."""

from collections.abc import Callable, Iterator
from typing import NamedTuple

from ..record import Call, Change, Event
from .case import Case


class Check(NamedTuple):
    """One time that a rule was put to the test. `facts` are shown if it fails."""

    holds: bool
    where: Call | Change | Event | str
    facts: object = None


Rule = Callable[[Case], Iterator[Check]]
