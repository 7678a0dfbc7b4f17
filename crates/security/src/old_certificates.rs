//! Certificates of X.509 version 1, which the library does not read. The commands in PostgreSQL's
//! manual make them, with an OpenSSL before 3.2.
//!
//! Only the server's own may be that old. It has no extensions, so its chain comes down to names,
//! dates and signatures.
//!
//! Invariant: a chain with anything in it that could limit an authority is refused, unless that limit
//! is checked here.

use rustls::pki_types::{CertificateDer, SignatureVerificationAlgorithm, UnixTime};
use rustls::{CertificateError, Error};
use x509_cert::der::Encode;
use x509_cert::der::oid::AssociatedOid;
use x509_cert::ext::pkix::{
    AuthorityKeyIdentifier, BasicConstraints, KeyUsage, SubjectKeyIdentifier,
};
use x509_cert::spki::AlgorithmIdentifierOwned;
use x509_cert::{Certificate, Version};

use crate::upstream::{check_dates, decode, may_limit_names};

type Algorithms<'a> = &'a [&'static dyn SignatureVerificationAlgorithm];

/// As many as the library allows.
const MAX_INTERMEDIATES: usize = 6;

/// `None` for any other.
pub fn decode_old(certificate: &CertificateDer) -> Option<Certificate> {
    let decoded = decode(certificate).ok()?;
    let signed = &decoded.tbs_certificate;
    (signed.version == Version::V1 && signed.extensions.is_none()).then_some(decoded)
}

/// Whether one of the `algorithms` finds `signature` to be of `message`, by the key of `signer`.
pub fn has_signed(
    signer: &Certificate,
    (message, signature): (&[u8], &[u8]),
    algorithms: Algorithms,
) -> bool {
    let info = &signer.tbs_certificate.subject_public_key_info;
    let Some(key) = info.subject_public_key.as_bytes() else { return false };
    algorithms.iter().any(|algorithm| {
        is_named(&info.algorithm, &algorithm.public_key_alg_id())
            && algorithm.verify_signature(key, message, signature).is_ok()
    })
}

fn is_named(algorithm: &AlgorithmIdentifierOwned, name: &[u8]) -> bool {
    use x509_cert::der::EncodeValue;
    let mut encoded = Vec::new();
    algorithm.encode_value(&mut encoded).is_ok() && encoded == name
}

fn has_issued(issuer: &Certificate, certificate: &Certificate, algorithms: Algorithms) -> bool {
    let signed = &certificate.tbs_certificate;
    let (Ok(message), Some(signature)) = (signed.to_der(), certificate.signature.as_bytes()) else {
        return false;
    };
    let is_used = |it: &&dyn SignatureVerificationAlgorithm| {
        is_named(&signed.signature, &it.signature_alg_id())
    };
    let used: Vec<_> = algorithms.iter().copied().filter(is_used).collect();
    issuer.tbs_certificate.subject == signed.issuer
        && signed.signature == certificate.signature_algorithm
        && has_signed(issuer, (&message, signature), &used)
}

/// Whether an intermediate may vouch for a server through `below` others.
fn may_issue(intermediate: &Certificate, below: usize) -> bool {
    let known = [
        BasicConstraints::OID,
        KeyUsage::OID,
        SubjectKeyIdentifier::OID,
        AuthorityKeyIdentifier::OID,
    ];
    let signed = &intermediate.tbs_certificate;
    let Ok(Some((_, constraints))) = signed.get::<BasicConstraints>() else { return false };
    constraints.ca
        && constraints.path_len_constraint.is_none_or(|most| below <= most.into())
        && signed.get::<KeyUsage>().is_ok_and(|it| it.is_none_or(|(_, it)| it.key_cert_sign()))
        && signed.extensions.iter().flatten().all(|it| known.contains(&it.extn_id))
}

/// The `intermediates` must be in order, from the server's issuer up.
pub fn verify_chain(
    server: &Certificate,
    intermediates: &[CertificateDer],
    authorities: &[CertificateDer],
    algorithms: Algorithms,
    now: UnixTime,
) -> Result<(), Error> {
    let unlimited = authorities.iter().filter(|it| !may_limit_names(it));
    let authorities = unlimited.map(decode).collect::<Result<Vec<_>, _>>()?;
    let mut last = server.clone();
    for below in 0..=MAX_INTERMEDIATES {
        check_dates(&last, now)?;
        if authorities.iter().any(|authority| has_issued(authority, &last, algorithms)) {
            return Ok(());
        }
        match intermediates.get(below).map(decode).transpose()? {
            Some(next) if may_issue(&next, below) && has_issued(&next, &last, algorithms) => {
                last = next;
            }
            _ => break,
        }
    }
    Err(CertificateError::UnknownIssuer.into())
}
