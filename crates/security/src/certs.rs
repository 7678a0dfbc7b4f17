//! The directory that `tributary certs` makes.
//!
//! Invariant: a secret is never readable by others, even for a moment, and a complete pair of files
//! is never replaced, unless to [add hosts](add_hosts). So running it again only makes what has been removed, and for the same hosts.
//! No certificate is written that the authority beside it would not vouch for.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File};
use std::io::Write;
use std::net::IpAddr;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use base64::prelude::*;
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose};
use ring::rand::SystemRandom;
use rustls::pki_types::ServerName;
use x509_cert::Certificate;
use x509_cert::der::Decode;
use x509_cert::ext::pkix::SubjectAltName;
use x509_cert::ext::pkix::name::GeneralName;

use crate::scram::Verifier;
use crate::tls;

pub const CA_CERTIFICATE: &str = "ca.crt";
const CA_KEY: &str = "ca.key";
pub const ADMIN_PASSWORD: &str = "admin.password";
pub(crate) const ADMIN_VERIFIER: &str = "admin.verifier";
/// It opens only `/metrics`.
pub const METRICS_PASSWORD: &str = "metrics.password";
pub(crate) const METRICS_VERIFIER: &str = "metrics.verifier";
/// Those of the last `node.crt`, one to a line.
const HOSTS: &str = "hosts";
/// Peers check a certificate for this name, not for an address, so that adding a node needs none.
pub(crate) const NODE_NAME: &str = "node.tributary.internal";
/// The common name of an operator's certificate, which has no other.
pub(crate) const ADMIN_NAME: &str = "Tributary admin";

const DAY: Duration = Duration::from_secs(24 * 60 * 60);
const CA_DAYS: u32 = 3650;
/// The longest that every browser accepts from a private authority.
const LEAF_DAYS: u32 = 824;

/// Makes whatever `dir` lacks, and returns the names of the new files. `hosts` are the names and
/// addresses, besides loopback, by which clients will know the nodes. If there are none, they are as before.
pub fn make(dir: &Path, hosts: &[String]) -> Result<Vec<String>> {
    let mut maker = Maker { dir, made: Vec::new() };
    let hosts = maker.hosts(hosts)?;
    let made = DirBuilder::new().recursive(true).mode(0o700).create(dir);
    made.with_context(|| format!("cannot make {}", dir.display()))?;
    // Its own name is in a directory that we may not be allowed to read, and then did not make it in.
    if let Ok(parent) = File::open(dir.join("..")) {
        _ = parent.sync_all();
    }
    maker.authority()?;
    maker.note_hosts(&hosts)?;
    maker.leaf("node", node_params(hosts)?)?;
    let mut admin = params(ADMIN_NAME, Vec::new(), LEAF_DAYS)?;
    admin.extended_key_usages = vec![ClientAuth];
    maker.leaf("admin", admin)?;
    maker.password(ADMIN_PASSWORD, ADMIN_VERIFIER)?;
    maker.password(METRICS_PASSWORD, METRICS_VERIFIER)?;
    Ok(maker.made)
}

/// Has `node.crt` name these `hosts` too. Its key stays, so that only one file has to change.
pub fn add_hosts(dir: &Path, hosts: &[String]) -> Result<()> {
    let (mut maker, named) = (Maker { dir, made: Vec::new() }, hosts_of(&dir.join("node.crt"))?);
    if hosts.iter().all(|host| named.contains(host)) {
        return Ok(());
    }
    let hosts = with_own_names(named.iter().chain(hosts))?;
    let key = KeyPair::from_pem(&read(dir, "node.key")?)?;
    let certificate = maker.issue("node", node_params(hosts.clone())?, &key)?;
    maker.note_hosts(&hosts)?;
    maker.write("node.crt", &certificate)
}

/// Whether `text` is a host's name or an IP address, and nothing more.
pub fn is_host(text: &str) -> bool {
    ServerName::try_from(text).is_ok()
}

/// The `hosts`, and those that every node's certificate has, each in one spelling.
fn with_own_names(hosts: impl IntoIterator<Item: AsRef<str>>) -> Result<Vec<String>> {
    let mut names = BTreeSet::from([NODE_NAME, "localhost", "127.0.0.1", "::1"].map(String::from));
    for host in hosts {
        let host = host.as_ref().trim();
        ensure!(
            is_host(host.strip_prefix("*.").unwrap_or(host)),
            "{host:?} is not a host's name or an IP address"
        );
        names.insert(host.parse().map_or(host.to_ascii_lowercase(), |ip: IpAddr| ip.to_string()));
    }
    Ok(names.into_iter().collect())
}

fn hosts_of(certificate: &Path) -> Result<Vec<String>> {
    let parsed = Certificate::from_der(&tls::certificates(certificate)?[0]);
    let names = parsed.and_then(|it| it.tbs_certificate.get::<SubjectAltName>()).ok().flatten();
    let (_, names) = names.with_context(|| format!("{} names no host", certificate.display()))?;
    let text = |name: &GeneralName| match name {
        GeneralName::DnsName(name) => Some(name.to_string()),
        GeneralName::IpAddress(ip) => {
            let v4 = <[u8; 4]>::try_from(ip.as_bytes()).map(IpAddr::from);
            Some(v4.or(<[u8; 16]>::try_from(ip.as_bytes()).map(IpAddr::from)).ok()?.to_string())
        }
        _ => None,
    };
    Ok(names.0.iter().filter_map(text).collect())
}

/// A text file of the directory, without its final line break.
pub fn read(dir: &Path, name: &str) -> Result<String> {
    let path = dir.join(name);
    let text = fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()));
    Ok(text?.trim_end_matches(['\r', '\n']).into())
}

fn params(common_name: &str, names: Vec<String>, days: u32) -> Result<CertificateParams> {
    let now = SystemTime::now();
    let mut params = CertificateParams::new(names).context("a host name is not valid")?;
    params.distinguished_name.push(DnType::CommonName, common_name);
    // From yesterday, for clocks that run behind.
    (params.not_before, params.not_after) = ((now - DAY).into(), (now + days * DAY).into());
    params.is_ca = IsCa::ExplicitNoCa;
    params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    params.use_authority_key_identifier_extension = true;
    Ok(params)
}

fn node_params(hosts: Vec<String>) -> Result<CertificateParams> {
    let mut params = params("Tributary node", hosts, LEAF_DAYS)?;
    params.extended_key_usages = vec![ServerAuth, ClientAuth];
    Ok(params)
}

fn authority_params() -> Result<CertificateParams> {
    let mut params = params("Tributary CA", Vec::new(), CA_DAYS)?;
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    Ok(params)
}

/// P-256, whose handshakes cost a fraction of those of the default curve.
fn new_key() -> Result<KeyPair> {
    Ok(KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?)
}

fn random<const N: usize>() -> Result<[u8; N]> {
    let bytes = ring::rand::generate::<[u8; 32]>(&SystemRandom::new());
    let bytes = bytes.map_err(|_| anyhow!("the system gives no random numbers"))?.expose();
    Ok(*bytes.first_chunk().expect("at most 32 bytes are asked for"))
}

struct Maker<'a> {
    dir: &'a Path,
    made: Vec<String>,
}

impl Maker<'_> {
    fn has(&self, name: &str) -> bool {
        self.dir.join(name).exists()
    }

    fn has_pair(&self, who: &str) -> bool {
        self.has(&format!("{who}.crt")) && self.has(&format!("{who}.key"))
    }

    /// All that `node.crt` is to name.
    fn hosts(&self, asked: &[String]) -> Result<Vec<String>> {
        let (dir, wanted) = (self.dir.display(), with_own_names(asked)?);
        if self.has("node.crt") && (asked.is_empty() || self.has("node.key")) {
            let advice = format!("{dir} has a node certificate for other hosts; remove node.crt");
            let named = with_own_names(hosts_of(&self.dir.join("node.crt"))?);
            named.ok().filter(|named| asked.is_empty() || *named == wanted).context(advice)
        } else if asked.is_empty() && self.has(HOSTS) {
            with_own_names(read(self.dir, HOSTS)?.lines())
        } else {
            ensure!(
                !asked.is_empty() || !self.has(ADMIN_VERIFIER),
                "{dir} does not say which hosts node.crt was for; pass --hosts, if only localhost"
            );
            Ok(wanted)
        }
    }

    fn note_hosts(&mut self, hosts: &[String]) -> Result<()> {
        let text = hosts.join("\n");
        if read(self.dir, HOSTS).is_ok_and(|it| it == text) {
            Ok(())
        } else {
            self.write(HOSTS, &text)
        }
    }

    fn write(&mut self, name: &str, text: &str) -> Result<()> {
        let (path, draft) = (self.dir.join(name), self.dir.join("draft"));
        let mode = if name.ends_with(".crt") { 0o644 } else { 0o600 };
        let write = || {
            _ = fs::remove_file(&draft);
            let mut file = File::options().write(true).create_new(true).mode(mode).open(&draft)?;
            writeln!(file, "{}", text.trim_end())?;
            file.sync_all()?;
            fs::rename(&draft, &path)?;
            // One by one, so that a power cut never leaves a certificate without its key.
            File::open(self.dir)?.sync_all()
        };
        write().with_context(|| format!("cannot write {}", path.display()))?;
        self.made.push(name.into());
        Ok(())
    }

    fn authority(&mut self) -> Result<()> {
        if self.has(CA_CERTIFICATE) {
            return Ok(());
        }
        ensure!(
            !["node.crt", "admin.crt"].iter().any(|name| self.has(name)),
            "{} has certificates but no {CA_CERTIFICATE}; restore it, or use an empty directory",
            self.dir.display()
        );
        // A key is here by itself if an earlier run was cut short, or if it is being kept apart.
        if !self.has(CA_KEY) {
            self.write(CA_KEY, &new_key()?.serialize_pem())?;
        }
        let key = KeyPair::from_pem(&read(self.dir, CA_KEY)?);
        let key =
            key.with_context(|| format!("cannot use the {CA_KEY} in {}", self.dir.display()))?;
        self.write(CA_CERTIFICATE, &authority_params()?.self_signed(&key)?.pem())
    }

    fn leaf(&mut self, who: &str, params: CertificateParams) -> Result<()> {
        if self.has_pair(who) {
            return Ok(());
        }
        let key = new_key()?;
        let certificate = self.issue(who, params, &key)?;
        self.write(&format!("{who}.key"), &key.serialize_pem())?;
        self.write(&format!("{who}.crt"), &certificate)
    }

    fn issue(&self, who: &str, params: CertificateParams, key: &KeyPair) -> Result<String> {
        let issuer = Issuer::new(authority_params()?, KeyPair::from_pem(&read(self.dir, CA_KEY)?)?);
        let certificate = params.signed_by(key, &issuer)?;
        tls::check_issuer(&self.dir.join(CA_CERTIFICATE), certificate.der()).with_context(|| {
            format!(
                "cannot make a {who}.crt that fits {CA_CERTIFICATE}; if that authority is your own, \
                 have it issue one"
            )
        })?;
        Ok(certificate.pem())
    }

    fn password(&mut self, password: &str, verifier: &str) -> Result<()> {
        if self.has(verifier) && self.has(password) {
            return Ok(());
        }
        if !self.has(password) {
            self.write(password, &BASE64_URL_SAFE_NO_PAD.encode(random::<24>()?))?;
        }
        self.write(verifier, &Verifier::new(&read(self.dir, password)?, random()?).encode())
    }
}
