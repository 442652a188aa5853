"""Recognizes a `secret` that an attacker on the network could guess."""

MIN_SECRET_LENGTH = 20
MANUAL_PLACEHOLDER = "64 random hexadecimal digits"
GUESSABLE_SECRET_MESSAGE = (
    f"`secret` is guessable: it needs at least {MIN_SECRET_LENGTH} random characters, such as the "
    "output of `openssl rand -hex 32`"
)


def is_guessable_secret(secret: str) -> bool:
    return len(secret) < MIN_SECRET_LENGTH or secret == MANUAL_PLACEHOLDER
