"""Comparisons that record a mismatch and continue, so that one run reports all of them."""

BODY = {"messages": [{"role": "user", "content": "abcde"}], "simulation": {"output_tokens": 3}}
failures: list[str] = []


def expect(name: str, actual: object, expected: object) -> None:
    if actual == expected:
        print("ok  ", name)
    else:
        failures.append(f"{name}: got {actual!r:.300}, expected {expected!r:.300}")
        print("FAIL", failures[-1])
