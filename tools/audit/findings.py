"""Collects what an audit stage found."""

from collections import Counter
from dataclasses import dataclass, field

MAX_EXAMPLE_COUNT = 3
# Kinds with this prefix are missed time limits, which an overloaded machine can also cause.
TIMING_PREFIX = "timing:"


@dataclass
class Findings:
    """Counts of broken promises by kind, a few examples of each, and figures for the reader."""

    counts: Counter[str] = field(default_factory=Counter)
    examples: list[str] = field(default_factory=list)
    notes: list[str] = field(default_factory=list)

    def add(self, kind: str, description: str) -> None:
        self.counts[kind] += 1
        if self.counts[kind] <= MAX_EXAMPLE_COUNT:
            self.examples.append(f"{kind}: {description}")

    def require(self, condition: object, kind: str, description: str) -> None:
        if not condition:
            self.add(kind, description)
