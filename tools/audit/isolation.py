"""Calls a function in new network and PID namespaces, so that its packet loss and its processes end with it."""

import pickle
import subprocess
import sys
from collections.abc import Callable

from findings import Findings


def call_isolated(function: Callable[..., Findings], *arguments: object) -> Findings:
    command = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child", sys.executable, "-B", __file__]
    output = subprocess.run(command, input=pickle.dumps((function, arguments)), stdout=subprocess.PIPE, check=True).stdout
    findings: Findings = pickle.loads(output)
    return findings


def main() -> None:
    function, arguments = pickle.load(sys.stdin.buffer)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    pickle.dump(function(*arguments), sys.stdout.buffer)


if __name__ == "__main__":
    main()
