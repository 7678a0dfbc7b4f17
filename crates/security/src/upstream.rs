//! TLS towards a PostgreSQL, whose certificate is judged as libpq would judge it.

use std::sync::{Arc, LazyLock};

use anyhow::Result;
use ring::digest::{SHA256, SHA384, SHA512, digest};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::{
    WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature,
    verify_tls13_signature_with_raw_key,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme,
};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use x509_cert::Certificate;
use x509_cert::der::oid::ObjectIdentifier;
use x509_cert::der::{Any, Decode, Encode, SliceReader};
use x509_cert::ext::pkix::ExtendedKeyUsage;
use x509_cert::spki::AlgorithmIdentifierOwned;

use crate::old_certificates::{decode_old, has_signed, verify_chain};
use crate::tls::provider;

const COMMON_NAME: ObjectIdentifier = ObjectIdentifier::new_unwrap("2.5.4.3");
const ALTERNATIVE_NAMES: ObjectIdentifier = ObjectIdentifier::new_unwrap("2.5.29.17");
const NAME_CONSTRAINTS: ObjectIdentifier = ObjectIdentifier::new_unwrap("2.5.29.30");
const RSA_PSS: ObjectIdentifier = ObjectIdentifier::new_unwrap("1.2.840.113549.1.1.10");
const FOR_SERVERS: ObjectIdentifier = ObjectIdentifier::new_unwrap("1.3.6.1.5.5.7.3.1");

/// Which servers are accepted. Authorities are in PEM.
#[derive(Clone, Copy)]
pub enum Trust<'a> {
    /// libpq's `sslmode=require`: the traffic is encrypted, but the server is not identified.
    Anyone,
    /// Any that has its certificate's key. A login that is bound to the certificate then identifies it.
    KeyHolder,
    /// `verify-ca`: any that these vouch for.
    Authority(&'a str),
    /// `verify-full`: one that these vouch for under the host's name.
    Host(&'a str),
    /// The same, by the authorities of this machine.
    System,
}

/// Read once, since each relayed client needs them. `SSL_CERT_FILE` and `SSL_CERT_DIR` replace them.
static SYSTEM: LazyLock<Vec<CertificateDer<'static>>> = LazyLock::new(|| {
    let mut found = rustls_native_certs::load_native_certs().certs;
    found.retain(|authority| RootCertStore::empty().add(authority.clone()).is_ok());
    found
});

/// Starts TLS on a connection to `host`.
pub async fn encrypt_to<S: AsyncRead + AsyncWrite + Unpin>(
    stream: S,
    host: &str,
    trust: Trust<'_>,
) -> Result<TlsStream<S>> {
    let connector = TlsConnector::from(Arc::new(client_config(trust)?));
    Ok(connector.connect(ServerName::try_from(host.to_owned())?, stream).await?)
}

/// What binds a login to a server's certificate: `tls-server-end-point`, of RFC 5929. It is a hash
/// by the function that the certificate is signed with, so there is none for Ed25519, say.
pub fn end_point(certificate: &[u8]) -> Option<Vec<u8>> {
    let signed_with = Certificate::from_der(certificate).ok()?.signature_algorithm;
    let name = match (signed_with.oid, &signed_with.parameters) {
        (RSA_PSS, Some(parameters)) => {
            // They begin with the function, unless that is SHA-1.
            let first = Any::decode(&mut SliceReader::new(parameters.value()).ok()?).ok()?;
            AlgorithmIdentifierOwned::from_der(first.value()).ok()?.oid
        }
        (name, _) => name,
    };
    // By RSA, by ECDSA, and alone. SHA-256 stands in for MD5 and SHA-1.
    let function = match &*name.to_string() {
        "1.2.840.113549.1.1.4" | "1.2.840.113549.1.1.5" | "1.2.840.10045.4.1" => &SHA256,
        "1.2.840.113549.1.1.11" | "1.2.840.10045.4.3.2" | "2.16.840.1.101.3.4.2.1" => &SHA256,
        "1.2.840.113549.1.1.12" | "1.2.840.10045.4.3.3" | "2.16.840.1.101.3.4.2.2" => &SHA384,
        "1.2.840.113549.1.1.13" | "1.2.840.10045.4.3.4" | "2.16.840.1.101.3.4.2.3" => &SHA512,
        _ => return None,
    };
    Some(digest(function, certificate).as_ref().to_vec())
}

pub(crate) fn client_config(trust: Trust) -> Result<ClientConfig> {
    let config =
        ClientConfig::builder_with_provider(provider()).with_safe_default_protocol_versions()?;
    let judge = Arc::new(Judge::new(trust)?);
    Ok(config.dangerous().with_custom_certificate_verifier(judge).with_no_client_auth())
}

#[derive(Debug)]
struct Judge {
    algorithms: WebPkiSupportedAlgorithms,
    /// `None` accepts anyone.
    authorities: Option<Vec<CertificateDer<'static>>>,
    checks_key: bool,
    checks_name: bool,
}

impl Judge {
    fn new(trust: Trust) -> Result<Judge> {
        let authorities = match trust {
            Trust::Anyone | Trust::KeyHolder => None,
            Trust::System => Some(SYSTEM.clone()),
            Trust::Authority(pem) | Trust::Host(pem) => {
                Some(CertificateDer::pem_slice_iter(pem.as_bytes()).collect::<Result<_, _>>()?)
            }
        };
        let algorithms = provider().signature_verification_algorithms;
        let checks_key = !matches!(trust, Trust::Anyone);
        Ok(Judge {
            algorithms,
            authorities,
            checks_key,
            checks_name: matches!(trust, Trust::Host(_) | Trust::System),
        })
    }

    /// Where any certificate will do, so will one that the library cannot read.
    fn check_handshake(
        &self,
        certificate: &CertificateDer,
        (message, signed): (&[u8], &DigitallySignedStruct),
        is_tls13: bool,
    ) -> Result<HandshakeSignatureValid, Error> {
        let algorithms = &self.algorithms;
        match (decode_old(certificate), is_tls13) {
            _ if !self.checks_key => Ok(HandshakeSignatureValid::assertion()),
            (None, false) => verify_tls12_signature(message, certificate, signed, algorithms),
            (None, true) => verify_tls13_signature(message, certificate, signed, algorithms),
            (Some(old), false) => {
                let mut schemes = algorithms.mapping.iter().filter(|it| it.0 == signed.scheme);
                let is_valid =
                    schemes.any(|it| has_signed(&old, (message, signed.signature()), it.1));
                let invalid = CertificateError::BadSignature.into();
                is_valid.then(HandshakeSignatureValid::assertion).ok_or(invalid)
            }
            (Some(old), true) => {
                let key = old.tbs_certificate.subject_public_key_info.to_der();
                let key = key.map_err(|_| CertificateError::BadEncoding)?.into();
                verify_tls13_signature_with_raw_key(message, &key, signed, algorithms)
            }
        }
    }
}

pub(crate) fn decode(certificate: &CertificateDer) -> Result<Certificate, Error> {
    Certificate::from_der(certificate).map_err(|_| CertificateError::BadEncoding.into())
}

pub(crate) fn check_dates(certificate: &Certificate, now: UnixTime) -> Result<(), Error> {
    let validity = &certificate.tbs_certificate.validity;
    match now.as_secs() {
        now if now < validity.not_before.to_unix_duration().as_secs() => {
            Err(CertificateError::NotValidYet.into())
        }
        now if now > validity.not_after.to_unix_duration().as_secs() => {
            Err(CertificateError::Expired.into())
        }
        _ => Ok(()),
    }
}

fn has_extension(certificate: &Certificate, id: ObjectIdentifier) -> bool {
    certificate.tbs_certificate.extensions.iter().flatten().any(|it| it.extn_id == id)
}

/// Whether nobody else has issued it, and a server may use it.
fn stands_alone(certificate: &Certificate) -> bool {
    let certificate = &certificate.tbs_certificate;
    let purposes = certificate.get::<ExtendedKeyUsage>();
    certificate.issuer == certificate.subject
        && purposes.is_ok_and(|it| it.is_none_or(|(_, it)| it.0.contains(&FOR_SERVERS)))
}

/// A chain's check holds only alternative names to an authority's limits, so under one that has
/// any, a common name proves nothing.
pub(crate) fn may_limit_names(authority: &CertificateDer) -> bool {
    decode(authority).ok().is_none_or(|it| has_extension(&it, NAME_CONSTRAINTS))
}

/// The common name counts only in a certificate that has no other, like that of PostgreSQL's manual.
pub(crate) fn has_common_name(certificate: &Certificate, host: &str) -> bool {
    let mut parts = certificate.tbs_certificate.subject.0.iter().flat_map(|part| part.0.iter());
    let name = parts.find(|part| part.oid == COMMON_NAME);
    !has_extension(certificate, ALTERNATIVE_NAMES)
        && name.is_some_and(|name| name.value.value().eq_ignore_ascii_case(host.as_bytes()))
}

impl ServerCertVerifier for Judge {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        intermediates: &[CertificateDer],
        host: &ServerName,
        _: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let Some(authorities) = &self.authorities else {
            return Ok(ServerCertVerified::assertion());
        };
        if let Some(old) = decode_old(certificate) {
            verify_chain(&old, intermediates, authorities, self.algorithms.all, now)?;
            let is_named = !self.checks_name || has_common_name(&old, &host.to_str());
            let misnamed = CertificateError::NotValidForName.into();
            return is_named.then(ServerCertVerified::assertion).ok_or(misnamed);
        }
        let parsed = ParsedCertificate::try_from(certificate)?;
        // One that is its own authority needs no chain. The handshake proves that the server has its key.
        if authorities.contains(certificate) && stands_alone(&decode(certificate)?) {
            check_dates(&decode(certificate)?, now)?;
        } else {
            let (mut roots, algorithms) = (RootCertStore::empty(), self.algorithms.all);
            authorities.iter().try_for_each(|authority| roots.add(authority.clone()))?;
            verify_server_cert_signed_by_trust_anchor(
                &parsed,
                &roots,
                intermediates,
                now,
                algorithms,
            )?;
        }
        if self.checks_name
            && let Err(error) = verify_server_name(&parsed, host)
            && (!has_common_name(&decode(certificate)?, &host.to_str())
                || authorities.iter().chain(intermediates).any(may_limit_names))
        {
            return Err(error);
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.check_handshake(certificate, (message, signed), false)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.check_handshake(certificate, (message, signed), true)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}

#[cfg(test)]
mod tests {
    use rcgen::{
        BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, GeneralSubtree, IsCa,
        Issuer, KeyPair, NameConstraints,
    };

    use super::*;

    /// As `openssl req -x509` makes them.
    fn self_signed(names: &[&str]) -> (rcgen::Certificate, Issuer<'static, KeyPair>) {
        let names: Vec<_> = names.iter().map(|name| name.to_string()).collect();
        let (mut params, key) =
            (CertificateParams::new(names).unwrap(), KeyPair::generate().unwrap());
        params.distinguished_name.push(DnType::CommonName, "db");
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        (params.self_signed(&key).unwrap(), Issuer::new(params, key))
    }

    fn accepts(trust: Trust, certificate: &rcgen::Certificate, host: &str, now: UnixTime) -> bool {
        let (judge, host) = (Judge::new(trust).unwrap(), host.try_into().unwrap());
        judge.verify_server_cert(certificate.der(), &[], &host, &[], now).is_ok()
    }

    #[test]
    fn only_verify_full_checks_the_name_and_both_check_the_authority() {
        let ((authority, issuer), now) = (self_signed(&[]), UnixTime::now());
        let (ours, other) = (authority.pem(), self_signed(&[]).0.pem());
        let params = CertificateParams::new(["db".to_owned()]).unwrap();
        let server = params.signed_by(&KeyPair::generate().unwrap(), &issuer).unwrap();
        assert!(accepts(Trust::Host(&ours), &server, "db", now));
        assert!(accepts(Trust::Authority(&ours), &server, "10.0.0.1", now));
        assert!(!accepts(Trust::Host(&ours), &server, "10.0.0.1", now));
        for trust in [Trust::Host(&other), Trust::Authority(&other), Trust::Authority("")] {
            assert!(!accepts(trust, &server, "db", now));
        }
    }

    #[test]
    fn a_certificate_may_be_its_own_authority() {
        let ((plain, _), (named, _), now) =
            (self_signed(&[]), self_signed(&["x"]), UnixTime::now());
        assert!(accepts(Trust::Host(&plain.pem()), &plain, "db", now));
        assert!(accepts(Trust::Host(&named.pem()), &named, "x", now));
        assert!(!accepts(Trust::Host(&plain.pem()), &plain, "x", now));
        assert!(!accepts(Trust::Host(&named.pem()), &named, "db", now));
        assert!(!accepts(Trust::Authority(&plain.pem()), &named, "x", now));
        for seconds in [0, 1 << 40] {
            let then = UnixTime::since_unix_epoch(std::time::Duration::from_secs(seconds));
            assert!(!accepts(Trust::Host(&plain.pem()), &plain, "db", then));
        }
    }

    fn of_common_name(name: &str) -> CertificateParams {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, name);
        params
    }

    #[test]
    fn a_common_name_does_not_escape_the_names_that_its_authority_is_held_to() {
        let (mut params, key) = (of_common_name("authority"), KeyPair::generate().unwrap());
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        let permitted_subtrees = vec![GeneralSubtree::DnsName("theirs.example".into())];
        params.name_constraints =
            Some(NameConstraints { permitted_subtrees, excluded_subtrees: Vec::new() });
        let (root, by_root) = self_signed(&[]);
        let bound = params.signed_by(&key, &by_root).unwrap();
        let (issuer, key) = (Issuer::new(params, key), KeyPair::generate().unwrap());
        let server = of_common_name("db.ours.example").signed_by(&key, &issuer).unwrap();
        let (host, now) = ("db.ours.example".try_into().unwrap(), UnixTime::now());
        for (pem, chain) in [(bound.pem(), vec![]), (root.pem(), vec![bound.der().clone()])] {
            let judge = Judge::new(Trust::Host(&pem)).unwrap();
            assert!(judge.verify_server_cert(server.der(), &chain, &host, &[], now).is_err());
        }
        let free = of_common_name("db.ours.example").signed_by(&key, &by_root).unwrap();
        assert!(accepts(Trust::Host(&root.pem()), &free, "db.ours.example", now));
    }

    #[test]
    fn only_a_servers_own_signature_stands_for_a_chain() {
        let (key, now) = (KeyPair::generate().unwrap(), UnixTime::now());
        let issued = of_common_name("x").signed_by(&key, &self_signed(&[]).1).unwrap();
        assert!(!accepts(Trust::Host(&issued.pem()), &issued, "x", now));
        use ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
        for purposes in [vec![ClientAuth], vec![ClientAuth, ServerAuth]] {
            let (mut params, is_server) = (of_common_name("x"), purposes.contains(&ServerAuth));
            params.extended_key_usages = purposes;
            let own = params.self_signed(&key).unwrap();
            assert_eq!(accepts(Trust::Host(&own.pem()), &own, "x", now), is_server);
        }
    }

    /// Whether a handshake succeeds with a server that shows `certificate` and signs with `key`.
    fn shakes_hands(trust: Trust, certificate: Vec<u8>, key: &KeyPair) -> [bool; 2] {
        use rustls::sign::{CertifiedKey, SingleCertAndKey};
        use rustls::{ClientConnection, Connection, ServerConfig, ServerConnection, version};
        let key = provider().key_provider.load_private_key(key.serialize_der().try_into().unwrap());
        let shown = CertifiedKey::new(vec![certificate.into()], key.unwrap());
        let shown = Arc::new(SingleCertAndKey::from(shown));
        [&version::TLS12, &version::TLS13].map(|version| {
            let server = ServerConfig::builder_with_provider(provider());
            let server = server.with_protocol_versions(&[version]).unwrap().with_no_client_auth();
            let server = ServerConnection::new(Arc::new(server.with_cert_resolver(shown.clone())));
            let client = Arc::new(client_config(trust).unwrap());
            let client = ClientConnection::new(client, "db".try_into().unwrap());
            let (mut from, mut to): (Connection, Connection) =
                (client.unwrap().into(), server.unwrap().into());
            while from.is_handshaking() || to.is_handshaking() {
                let mut bytes = Vec::new();
                from.write_tls(&mut bytes).unwrap();
                to.read_tls(&mut &bytes[..]).unwrap();
                if to.process_new_packets().is_err() {
                    return false;
                }
                std::mem::swap(&mut from, &mut to);
            }
            true
        })
    }

    /// The same as version 1, signed by `key`.
    fn aged(certificate: &rcgen::Certificate, key: &KeyPair) -> Vec<u8> {
        use rcgen::SigningKey;
        let mut old = decode(certificate.der()).unwrap();
        old.tbs_certificate.version = x509_cert::Version::V1;
        old.tbs_certificate.extensions = None;
        let signature = key.sign(&old.tbs_certificate.to_der().unwrap()).unwrap();
        old.signature = x509_cert::der::asn1::BitString::from_bytes(&signature).unwrap();
        old.to_der().unwrap()
    }

    #[test]
    fn a_server_must_have_its_key_unless_any_certificate_will_do() {
        let (key, other) = (KeyPair::generate().unwrap(), KeyPair::generate().unwrap());
        let own = of_common_name("db").self_signed(&key).unwrap();
        for trust in [Trust::Host(&own.pem()), Trust::Authority(&own.pem()), Trust::KeyHolder] {
            for shown in [own.der().to_vec(), aged(&own, &key)] {
                assert_eq!(shakes_hands(trust, shown.clone(), &key), [true; 2]);
                assert_eq!(shakes_hands(trust, shown, &other), [false; 2]);
            }
        }
        assert_eq!(shakes_hands(Trust::Anyone, aged(&own, &key), &key), [true; 2]);
    }

    #[test]
    fn a_certificate_of_version_1_needs_a_sound_chain_and_its_name() {
        let ((root, by_root), now) = (self_signed(&[]), UnixTime::now());
        let key = KeyPair::generate().unwrap();
        let passes = |pem: &str, chain: &[Vec<u8>], host: &str, now| {
            let chain: Vec<_> = chain.iter().cloned().map(CertificateDer::from).collect();
            let (judge, host) = (Judge::new(Trust::Host(pem)).unwrap(), host.try_into().unwrap());
            judge.verify_server_cert(&chain[0], &chain[1..], &host, &[], now).is_ok()
        };
        let server = of_common_name("x").signed_by(&key, &by_root).unwrap();
        let chain = [aged(&server, by_root.key())];
        assert!(passes(&root.pem(), &chain, "x", now));
        assert!(!passes(&root.pem(), &chain, "y", now));
        assert!(!passes(&self_signed(&[]).0.pem(), &chain, "x", now));
        assert!(!passes(&root.pem(), &[aged(&server, &key)], "x", now));
        assert!(!passes(&root.pem(), &chain, "x", UnixTime::since_unix_epoch(Default::default())));

        type Change = fn(&mut CertificateParams);
        let changes: [(Change, bool); 6] = [
            (|_| {}, true),
            (|it| it.is_ca = IsCa::ExplicitNoCa, false),
            (|it| it.not_after = rcgen::date_time_ymd(2000, 1, 1), false),
            (|it| it.key_usages = vec![rcgen::KeyUsagePurpose::DigitalSignature], false),
            (|it| it.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth], false),
            (
                |it| {
                    let permitted_subtrees = vec![GeneralSubtree::DnsName("y".into())];
                    it.name_constraints =
                        Some(NameConstraints { permitted_subtrees, excluded_subtrees: Vec::new() });
                },
                false,
            ),
        ];
        for (at, (change, is_sound)) in changes.into_iter().enumerate() {
            let (mut params, its_key) = (of_common_name("between"), KeyPair::generate().unwrap());
            params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
            change(&mut params);
            let between = params.signed_by(&its_key, &by_root).unwrap();
            let issuer = Issuer::new(params, its_key);
            let server = aged(&of_common_name("x").signed_by(&key, &issuer).unwrap(), issuer.key());
            let chain = [server.clone(), between.der().to_vec()];
            assert_eq!(passes(&root.pem(), &chain, "x", now), is_sound, "{at}");
            // One of version 1 does not say that it is an authority.
            assert!(!passes(&root.pem(), &[server, aged(&between, by_root.key())], "x", now));
        }
    }
}
