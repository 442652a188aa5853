"""Mutual TLS for etcd and Patroni, under a certificate authority derived from the cluster secret.

etcd's peer protocol has no other authentication. Each member derives the same key for the
authority, so no file has to be distributed.
"""

import ipaddress
from datetime import UTC, datetime

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from plas.deploy.member.context import LOOPBACK, MemberContext

# Valid at any setting of the clock.
VALID_FROM = datetime(1970, 1, 1, tzinfo=UTC)
VALID_UNTIL = datetime(9999, 1, 1, tzinfo=UTC)
KEY_HEX_DIGITS = 62
"""248 bits, which is always below the order of the curve."""


def write_certificates(context: MemberContext) -> None:
    seed = int(context.get_password("authority")[:KEY_HEX_DIGITS], 16)
    authority_key = ec.derive_private_key(seed, ec.SECP256R1())
    member_key = ec.generate_private_key(ec.SECP256R1())
    names = [_build_alternative_name(host) for host in {context.member.host, LOOPBACK}]
    authority = _sign(authority_key, authority_key, x509.BasicConstraints(True, None))
    certificate = _sign(member_key, authority_key, x509.SubjectAlternativeName(names))
    key = member_key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    context.write_private_file(context.authority_path, authority)
    context.write_private_file(context.certificate_path, key + certificate)


def _build_alternative_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _build_name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, common_name)])


def _sign(
    key: ec.EllipticCurvePrivateKey,
    authority_key: ec.EllipticCurvePrivateKey,
    extension: x509.ExtensionType,
) -> bytes:
    is_authority = key is authority_key
    usage = x509.KeyUsage(True, False, False, False, False, is_authority, False, False, False)
    return (
        x509.CertificateBuilder()
        .subject_name(_build_name("plas authority" if is_authority else "plas member"))
        .issuer_name(_build_name("plas authority"))
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(VALID_FROM)
        .not_valid_after(VALID_UNTIL)
        .add_extension(extension, critical=is_authority)
        .add_extension(usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
        .add_extension(
            x509.AuthorityKeyIdentifier.from_issuer_public_key(authority_key.public_key()),
            critical=False,
        )
        .sign(authority_key, hashes.SHA256())
        .public_bytes(serialization.Encoding.PEM)
    )
